//! What a computed value inherits from its columns: the signs that it may not be ICRS degrees.
//!
//! A frame's mark passes through everything, and a unit's through everything but a function such as
//! `sin`. Only two things end a mark: the very factor that converts its unit, and `1 * x`, by which the
//! author vouches for `x`. journal/0900-marks-and-units-pass-by-default.md has the reasons.

use std::collections::BTreeSet;
use std::f64::consts::PI;

use arrow::datatypes::{DataType, Field};
use skyweave_error::Result;
use skyweave_sky::Quantity;

use crate::frames::{OTHER_FRAME, check_frame, implied_frame};
use crate::labels::{names_an_axis, unit_in_name};
use crate::remarks::{add_marks, remarked_frame};
use crate::stated::PositionUnit;
use crate::topics::topics_in;
use crate::{
    FILLS_SKY_IN, RemarkedUnits, Remarks, Topic, VALUES_ALLOW, degrees_per_unit, is_degrees,
    may_name_a_motion, other_units, unit_of,
};

/// The other units that a position may be in, with their sizes in degrees.
const SIZES: [(Topic, PositionUnit, f64); 2] = [
    (Topic::Hours, PositionUnit::Hours, 15.0),
    (Topic::Radians, PositionUnit::Radians, 180.0 / PI),
];

/// The key of a field's metadata that marks a value which was computed from angles, and is none itself.
pub const NO_ANGLE: &str = "no_angle";

/// The factors by which an author ends each doubt about an error, a radius or a motion.
const CONVERSIONS: [(Topic, &[f64]); 3] = [
    (Topic::SmallAngles, &[1e-3, 1e-6, 60.0]),
    (Topic::ErrorsInDegrees, &[3600.0, 206_265.0]),
    (Topic::Rates, &[1e3, 1e-3, 3.6e6]),
];

/// The marks of one value.
#[derive(Clone, Debug, Default)]
pub struct Marks {
    /// The first of its columns that has any.
    column: String,
    /// Whether it is more than that column, which has its own labels.
    is_computed: bool,
    is_constant: bool,
    /// The unit that all its columns declare, for as long as it is in that unit.
    unit: Option<String>,
    declared_frame: Option<String>,
    /// The frame that a name, a UCD or a description shows.
    implied_frame: Option<String>,
    /// What it may be in, before its `scale`.
    doubts: BTreeSet<Topic>,
    /// Whether those of a unit are about this very position, and not about any column of its table.
    are_pointed: bool,
    /// Whether some rows may be in such a unit even if others rule it out.
    is_mixed: bool,
    /// Whether it is known to be in degrees, before its `scale`.
    is_in_degrees: bool,
    /// Whether it is a sine or the like, or a multiple of one, as a star's X, Y and Z are.
    is_no_angle: bool,
    /// The product of the constants that it has been multiplied by, if there are any.
    scale: Option<f64>,
}

impl Marks {
    /// Those of a constant.
    pub fn of_constant() -> Self {
        Self { is_constant: true, ..Self::default() }
    }

    /// Those of a column.
    pub fn of(field: &Field) -> Self {
        let (labels, unit) = (field.metadata(), unit_of(field));
        let mut doubts = BTreeSet::from_iter(remarked_frame(field));
        let blank = Field::new("", DataType::Null, true);
        let named = unit_in_name([field, &blank]).or_else(|| unit_in_name([&blank, field]));
        let by_range = labels.get(FILLS_SKY_IN).filter(|_| unit.is_none());
        let by_range = by_range.and_then(|unit| unit.parse::<PositionUnit>().ok());
        let own = named.map(|(_, unit)| unit).or(by_range);
        let [remarked, declared] =
            [RemarkedUnits::of([field; 2]), RemarkedUnits::of_bare([field; 2])];
        for (topic, other, _) in SIZES {
            doubts.extend(
                (own == Some(other) || remarked.has(other) || declared.has(other)).then_some(topic),
            );
        }
        if unit.is_none() {
            doubts.extend(other_units(Quantity::Error, field));
            // Any angle in the name of a motion casts a doubt, and most such names are not of motions.
            let is_rate =
                Remarks::of_column(field).has(Topic::Rates) || may_name_a_motion(field.name());
            doubts.extend(other_units(Quantity::PmEast, field).into_iter().filter(|_| is_rate));
        }
        doubts.extend(Remarks::marked_on(field).has(Topic::Motions).then_some(Topic::Motions));
        let allowed = labels.get(VALUES_ALLOW).filter(|_| unit.is_none());
        Self {
            column: field.name().clone(),
            unit: unit.map(String::from),
            declared_frame: labels.get(OTHER_FRAME).cloned(),
            implied_frame: implied_frame(field),
            doubts,
            are_pointed: (own.is_some() || degrees_per_unit(field).is_some())
                && names_an_axis(field.name()),
            is_no_angle: labels.contains_key(NO_ANGLE),
            is_mixed: allowed.is_some_and(|unit| !unit.is_empty()),
            is_in_degrees: unit.is_some_and(is_degrees) || allowed.is_some_and(String::is_empty),
            ..Self::default()
        }
    }

    /// Those of half of a catalog's own position, which was judged when it was stored.
    pub fn of_position(field: &Field) -> Self {
        let (column, unit) = (field.name().clone(), unit_of(field).filter(|it| is_degrees(it)));
        Self { column, unit: unit.map(String::from), is_in_degrees: true, ..Self::default() }
    }

    /// The same for a field of a structure, to which the marks of the `whole` apply too.
    #[must_use]
    pub fn within(&self, whole: &Self) -> Self {
        Self::joined(&[self, whole], |_| self.unit.is_none())
    }

    /// Whether there is anything to remember of the value.
    pub fn are_any(&self) -> bool {
        self.is_constant || self.unit.is_some() || self.is_in_degrees || self.cast_doubt()
    }

    fn cast_doubt(&self) -> bool {
        self.declared_frame.is_some() || self.implied_frame.is_some() || !self.doubts.is_empty()
    }

    /// Those of a value that is any one of these `choices`, or is rounded or averaged from them.
    pub fn any_of<'a>(choices: impl IntoIterator<Item = &'a Self>) -> Self {
        let choices = Vec::from_iter(choices);
        let mut all = Self::joined(&choices, |_| true);
        let variable = || choices.iter().filter(|it| !it.is_constant);
        all.is_mixed |= variable().any(|it| it.doubted_unit() != all.doubted_unit());
        all.is_in_degrees &= variable().all(|it| it.is_in_degrees);
        all.unit = all.unit.filter(|unit| variable().all(|it| it.unit.as_ref() == Some(unit)));
        all
    }

    /// Those of any other arithmetic on these `operands`. The first is taken for the position, so a remark
    /// about a whole table does not count for the offsets and weights that follow it.
    pub fn of_arithmetic(operands: &[&Self]) -> Self {
        Self { unit: None, ..Self::joined(operands, |later| later.are_pointed) }
    }

    /// Those of a product or a quotient of these `operands`.
    pub fn of_product(operands: &[&Self]) -> Self {
        let is_no_angle = operands.iter().any(|it| it.is_no_angle);
        Self { is_no_angle, ..Self::of_arithmetic(operands) }
    }

    /// Those of a function such as `atan2` of these `operands`, which gives an angle again.
    pub fn of_inverse(operands: &[&Self]) -> Self {
        Self { is_no_angle: false, ..Self::of_arithmetic(operands) }
    }

    /// The same with more `doubts`, which its answer's column will need to be told of.
    #[must_use]
    pub fn with(mut self, doubts: impl IntoIterator<Item = Topic>) -> Self {
        self.doubts.extend(doubts);
        self
    }

    /// Those of a function such as `sin` of these `operands`, which has used up their unit.
    pub fn of_trigonometry(operands: &[&Self]) -> Self {
        let mut all = Self { is_in_degrees: false, scale: None, ..Self::of_arithmetic(operands) };
        all.doubts.retain(|topic| topic.is_frame());
        Self { is_no_angle: true, ..all }
    }

    /// Those of the value times a constant `factor`.
    pub fn times(&self, factor: f64) -> Self {
        let scale = self.scale.unwrap_or(1.0) * factor.abs();
        let mut scaled = Self { is_computed: true, unit: None, scale: Some(scale), ..self.clone() };
        let doubted = CONVERSIONS.iter().filter(|(topic, _)| self.doubts.contains(topic));
        if doubted
            .flat_map(|(_, all)| *all)
            .any(|&it| are_close(it, factor) || are_close(it, scale))
        {
            scaled.doubts.retain(|topic| !topic.is_of_measures());
        }
        scaled
    }

    /// Those of `1 * x`. It still has the unit that it declares.
    pub fn vouched_for(&self) -> Self {
        let (column, unit) = (self.column.clone(), self.unit.clone());
        Self { column, unit, is_computed: true, is_constant: self.is_constant, ..Self::default() }
    }

    /// The first of `operands` that is no constant, with the frames of the others, and the units of those that count.
    fn joined(operands: &[&Self], counts: impl Fn(&Self) -> bool) -> Self {
        let mut variable = operands.iter().filter(|it| !it.is_constant).map(|it| it.settled());
        let Some(first) = variable.next() else {
            return Self { is_constant: !operands.is_empty(), ..Self::default() };
        };
        variable.fold(Self { is_computed: true, ..first }, |mut all, later| {
            if !all.cast_doubt() && later.cast_doubt() {
                all.column.clone_from(&later.column);
            }
            if counts(&later) && later.doubted_unit().is_some() && all.doubted_unit().is_none() {
                (all.scale, all.are_pointed) = (later.scale, later.are_pointed);
                all.is_in_degrees = false;
            }
            all.is_mixed |= later.is_mixed;
            all.is_no_angle &= later.is_no_angle;
            let is_passed = |it: &&Topic| it.is_frame() || it.is_of_measures() || counts(&later);
            all.doubts.extend(later.doubts.iter().filter(is_passed));
            all.declared_frame = all.declared_frame.or(later.declared_frame);
            all.implied_frame = all.implied_frame.or(later.implied_frame);
            all
        })
    }

    /// The same, with what its `scale` has converted from or to.
    fn settled(&self) -> Self {
        let (mut settled, Some(scale)) = (self.clone(), self.scale) else { return self.clone() };
        let doubted = SIZES.iter().filter(|(topic, ..)| self.doubts.contains(topic));
        let sizes = doubted.map(|(.., size)| *size).chain(self.is_in_degrees.then_some(1.0));
        for size in sizes.map(|size| size / scale) {
            let other = SIZES.into_iter().find(|(.., other)| are_close(size, *other));
            if other.is_some() && !are_close(scale, 1.0) || are_close(size, 1.0) {
                settled.doubts.retain(|topic| !SIZES.iter().any(|(of_size, ..)| of_size == topic));
                settled.doubts.extend(other.map(|(topic, ..)| topic));
                (settled.scale, settled.is_in_degrees) = (None, other.is_none());
                settled.is_mixed = false;
                break;
            }
        }
        settled
    }

    fn doubted_unit(&self) -> Option<PositionUnit> {
        let doubts = self.settled().doubts;
        SIZES.into_iter().find(|(topic, ..)| doubts.contains(topic)).map(|(_, unit, _)| unit)
    }

    /// The frame that it is named as being in, or none for a constant, which may be in any.
    pub fn named_frame(&self) -> Option<Option<&str>> {
        (!self.is_constant).then_some(self.implied_frame.as_deref())
    }

    /// A column that stands for it, as an RA or a declination that is given to a function of the sky.
    /// A declared unit is left out, for that is followed exactly elsewhere.
    pub fn as_half(&self) -> Result<Field> {
        let mut half = Field::new("", DataType::Float64, true);
        let settled = Self { unit: None, implied_frame: None, is_computed: true, ..self.settled() };
        settled.label(&mut half);
        if settled.is_in_degrees && settled.doubted_unit().is_none() {
            half.metadata_mut().insert(VALUES_ALLOW.into(), String::new());
        }
        half.set_name(&self.column);
        check_frame(&half).map(|()| half)
    }

    /// Puts them on the `field` under which the value is in an answer.
    pub fn label(&self, field: &mut Field) {
        let is_itself = !self.is_computed && *field.name() == self.column;
        if is_itself && !field.metadata().contains_key(FILLS_SKY_IN) {
            // Its table may have said more of it than its own labels do.
            let own = Self::of(field).doubts;
            let is_open = |topic: &&Topic| !topic.is_unit() || self.unit.is_none();
            return add_marks(self.doubts.difference(&own).filter(is_open).copied(), field);
        }
        let Self { unit, mut declared_frame, implied_frame: implied, mut doubts, is_mixed, .. } =
            self.settled();
        if let Some(lost) = implied.filter(|_| implied_frame(field).is_none()) {
            match topics_in(&lost).into_iter().find(|topic| topic.is_frame()) {
                Some(topic) => drop(doubts.insert(topic)),
                None => declared_frame = declared_frame.or(Some(lost)),
            }
        }
        let is_number = field.data_type().is_numeric();
        let labels = field.metadata_mut();
        labels.extend(declared_frame.map(|frame| (OTHER_FRAME.into(), frame)));
        labels.extend(unit.filter(|_| is_number).map(|unit| ("unit".into(), unit)));
        if labels.contains_key("unit") {
            doubts.retain(|topic| !topic.is_unit());
        } else if let Some(unit) = self.doubted_unit().filter(|_| is_mixed) {
            labels.insert(VALUES_ALLOW.into(), unit.option().into());
        }
        labels.extend(
            (self.is_no_angle && self.cast_doubt()).then(|| (NO_ANGLE.into(), String::new())),
        );
        add_marks(doubts, field);
    }
}

fn are_close(one: f64, other: f64) -> bool {
    (one / other - 1.0).abs() < 1e-2
}
