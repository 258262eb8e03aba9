//! One product of columns and constants, and which others it may meet.
//!
//! A constant factor may be a conversion, as in `error / 1000`, or a multiple, as in `3 * error`. So two
//! terms that measure the same thing may meet if some choice among their factors converts the one unit
//! into the other. Any other two may meet only if something in them could carry the units that they
//! differ by, as the constant of `4.74 * pm / parallax` does.

use std::collections::BTreeMap;
use std::f64::consts::PI;

use arrow::datatypes::Field;
use skyweave_batch::{
    DEGREE, Dimension, HOUR_SECONDS, MAGNITUDE, METRE, SECOND, Topic, YEAR_SECONDS, dimension_of,
    in_unit, is_known_base, named_unit, unit_of,
};
use skyweave_error::{Error, Result, invalid};
use skyweave_sky::Quantity;

pub(super) const ARCSECOND: f64 = 1.0 / 3600.0;
const RADIAN: f64 = 180.0 / PI;

/// The units in which a distance or a position may be wanted, in degrees.
const ANGLES: [(f64, &str); 5] = [
    (1.0, "degrees"),
    (1.0 / 60.0, "arcminutes"),
    (ARCSECOND, "arcseconds"),
    (ARCSECOND / 1000.0, "milliarcseconds"),
    (RADIAN, "radians"),
];

/// People write 365 days for a year, and 0.00028 degrees for an arcsecond.
const TOLERANCE: f64 = 1e-2;

/// They also write that the Sun is 1000 Jupiters and Jupiter 300 Earths, which is 6% out.
const ROUGHEST_CONVERSION: f64 = 1.06;

/// Nobody means so many sigma. A factor beyond this is a conversion, perhaps times a small whole number.
const LARGEST_MULTIPLE: f64 = 100.0;

/// This bounds the work for a long expression.
const MOST_FACTORS: usize = 64;

const LOGARITHM: &str = "log10";

/// A product of columns, distances and constants, or a function of one.
#[derive(Clone)]
pub(super) struct Term {
    /// The product's unit is this size times these powers of bases, if none of its constants is a conversion.
    size: f64,
    powers: BTreeMap<String, f64>,
    /// The product of each choice among its constants.
    factors: Vec<f64>,
    /// The product of them all.
    total: f64,
    /// A column in it that declares a unit. A distance or a position needs no declaration.
    column: Option<Declared>,
    /// Whether it has several columns or distances.
    is_compound: bool,
    has_parsecs: bool,
    leeway: Leeway,
    /// The function that has been taken of the product, and the constant by which that is multiplied.
    function: Option<(String, f64)>,
}

#[derive(Clone)]
struct Declared {
    name: String,
    unit: String,
    power: f64,
    is_logarithm: bool,
}

/// What a product has that could stand for a unit which is not declared.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Leeway {
    None,
    /// A constant such as 3 or 0.5, which may be so many years, but is hardly a conversion.
    Multiple,
    /// Any other constant, the 1 by which an author vouches for a column, or a column with no unit.
    Free,
}

impl Term {
    pub(super) fn angle(degrees: f64) -> Self {
        Self { size: degrees, powers: [(DEGREE.to_owned(), 1.0)].into(), ..Self::number() }
    }

    fn number() -> Self {
        Self {
            size: 1.0,
            powers: BTreeMap::new(),
            factors: vec![1.0],
            total: 1.0,
            column: None,
            is_compound: false,
            has_parsecs: false,
            leeway: Leeway::None,
            function: None,
        }
    }

    /// That of a column whose unit is declared, or ends its name.
    pub(super) fn declared_by(field: &Field) -> Option<Self> {
        let named =
            [Quantity::Error, Quantity::PmEast].into_iter().find_map(|it| named_unit(it, field));
        let named = named.map(|unit| in_unit(field, &unit));
        let field = named.as_ref().unwrap_or(field);
        let Dimension { size, powers, has_parsecs, is_logarithm } =
            dimension_of(field).filter(|_| !field.data_type().is_temporal())?;
        let (name, unit) = (field.name().clone(), unit_of(field)?.to_owned());
        Some(Self {
            size,
            powers: powers.into_iter().map(|(base, power)| (base, power.into())).collect(),
            column: Some(Declared { name, unit, power: 1.0, is_logarithm }),
            has_parsecs,
            // The unit of a text is mostly its format, such as `h:m:s`.
            leeway: if field.data_type().is_string() { Leeway::Free } else { Leeway::None },
            function: is_logarithm.then(|| (LOGARITHM.into(), 1.0)),
            ..Self::number()
        })
    }

    pub(super) fn is_declared(&self) -> bool {
        self.column.is_some()
    }

    pub(super) fn is_angle(&self) -> bool {
        self.measures(DEGREE)
    }

    /// The kind of unit that it is in, if it is an angle but not in arcseconds, or a rate but not in mas/yr.
    pub(super) fn other_unit(&self) -> Option<Topic> {
        let rate = Self { size: ARCSECOND / 1000.0 / YEAR_SECONDS, ..Self::angle(1.0) };
        let rate = rate.times(&Self { powers: [(SECOND.into(), -1.0)].into(), ..Self::number() });
        let (usual, topic) = match self.is_angle() {
            true if self.size / self.total >= 0.5 => {
                (Self::angle(ARCSECOND), Topic::ErrorsInDegrees)
            }
            true => (Self::angle(ARCSECOND), Topic::SmallAngles),
            false if self.function.is_none() && self.powers == rate.powers => (rate, Topic::Rates),
            false => return None,
        };
        // It may have been converted, or converted back.
        let multiple = away_from_one(self.total * usual.size / self.size);
        let is_usual = self.check_meets(&usual).is_ok() && multiple <= 10.0 * (1.0 + TOLERANCE);
        (self.is_declared() && !is_usual).then_some(topic)
    }

    fn measures(&self, base: &str) -> bool {
        self.function.is_none() && self.powers.len() == 1 && self.powers.get(base) == Some(&1.0)
    }

    /// Whether it may meet just the terms that `other` may.
    pub(super) fn is_like(&self, other: &Self) -> bool {
        let [ours, theirs] = [self, other].map(|it| {
            (
                it.size,
                &it.powers,
                &it.factors,
                it.total,
                it.is_declared(),
                it.is_compound,
                it.leeway,
                &it.function,
            )
        });
        ours == theirs
    }

    /// Itself, unless it is a function's result. In a product, that is only a number.
    pub(super) fn if_plain(&self) -> Option<Self> {
        self.function.is_none().then(|| self.clone())
    }

    /// The result of a `function` of it.
    pub(super) fn inside(&self, function: &str) -> Option<Self> {
        Some(Self { function: Some((function.into(), 1.0)), ..self.if_plain()? })
    }

    pub(super) fn logarithm(&self, base: f64) -> Option<Self> {
        Some(Self { function: Some((LOGARITHM.into(), 1.0 / base.log10())), ..self.if_plain()? })
    }

    /// The multiple of a decimal logarithm that it is.
    fn slope(&self) -> Option<f64> {
        self.function.as_ref().filter(|(name, _)| name == LOGARITHM).map(|(_, slope)| *slope)
    }

    /// `base` to the power of it, if it is a logarithm.
    pub(super) fn without_logarithm(&self, base: f64) -> Option<Self> {
        let power = Some(self.slope()? * base.log10()).filter(|power| power.is_normal())?;
        // Without this, two powers that should be the same would differ in their last bits.
        let mut undone = self.power((power * 1e6).round() / 1e6);
        undone.function = None;
        undone.column.iter_mut().for_each(|column| column.is_logarithm = false);
        Some(undone)
    }

    pub(super) fn negated(&self) -> Self {
        Self { function: self.function.clone().map(|(name, slope)| (name, -slope)), ..self.clone() }
    }

    /// It plus a constant. Beside a logarithm that is a factor, as a magnitude's zero point is.
    pub(super) fn shifted(&self, offset: f64) -> Self {
        let factor = self.slope().map(|slope| 10_f64.powf(offset / slope));
        let Some(factor) = factor.filter(|factor| factor.is_normal()) else { return self.clone() };
        Self { factors: products(&self.factors, &[1.0, factor, 1.0 / factor]), ..self.freed() }
    }

    /// It times a value that declares no unit.
    pub(super) fn freed(&self) -> Self {
        Self { leeway: Leeway::Free, ..self.clone() }
    }

    /// It times a constant, unless nothing is left of it then.
    pub(super) fn scaled(&self, signed: f64) -> Option<Self> {
        let factor = Some(signed.abs()).filter(|factor| factor.is_normal())?;
        if signed == 1.0 {
            return Some(self.freed());
        } else if let Some((name, slope)) = &self.function {
            return Some(Self { function: Some((name.clone(), slope * signed)), ..self.clone() });
        }
        let is_multiple = factor <= 10.0 && (2.0 * factor).fract() == 0.0;
        let leeway = self.leeway.max(if is_multiple { Leeway::Multiple } else { Leeway::Free });
        Some(match self.angle_after(factor) {
            // `distance(...) * 3600` is in arcseconds, and nothing else.
            Some((size, _)) if self.column.is_none() => Self { size, ..self.clone() },
            _ => Self {
                factors: products(&self.factors, &[1.0, factor]),
                total: self.total * factor,
                leeway,
                ..self.clone()
            },
        })
    }

    pub(super) fn times(&self, other: &Self) -> Self {
        let mut powers = self.powers.clone();
        for (base, power) in &other.powers {
            *powers.entry(base.clone()).or_default() += power;
        }
        powers.retain(|_, power| power.abs() > 1e-9);
        let column = match (&self.column, &other.column) {
            (Some(one), Some(other)) if one.unit == other.unit => {
                Some(Declared { power: one.power + other.power, ..one.clone() })
                    .filter(|both| both.power != 0.0)
            }
            (one, other) => one.as_ref().or(other.as_ref()).cloned(),
        };
        Self {
            size: self.size * other.size,
            powers,
            factors: products(&self.factors, &other.factors),
            total: self.total * other.total,
            column,
            is_compound: true,
            has_parsecs: self.has_parsecs || other.has_parsecs,
            leeway: self.leeway.max(other.leeway),
            function: self.function.clone(),
        }
    }

    pub(super) fn power(&self, power: f64) -> Self {
        // A law such as `lum = power(mass, 3.5)` is fitted to the numbers, in whatever units they are.
        let is_fitted = power.fract() != 0.0 && power.abs() > 0.5;
        Self {
            leeway: if is_fitted { Leeway::Free } else { self.leeway },
            size: self.size.powf(power),
            powers: self.powers.iter().map(|(base, own)| (base.clone(), own * power)).collect(),
            factors: self.factors.iter().map(|factor| factor.powf(power)).collect(),
            total: self.total.powf(power),
            column: self.column.clone().map(|it| Declared { power: it.power * power, ..it }),
            ..self.clone()
        }
    }

    /// Hours that stand for an angle are those of an RA. With a factor, they may be a time at some rate.
    pub(super) fn among_angles(&self) -> Self {
        match self.measures(SECOND) && self.size == HOUR_SECONDS && self.factors == [1.0] {
            true => Self { column: self.column.clone(), leeway: self.leeway, ..Self::angle(15.0) },
            false => self.clone(),
        }
    }

    /// The usual unit of angle that it would be in after a conversion by `factor`.
    fn angle_after(&self, factor: f64) -> Option<(f64, &'static str)> {
        ANGLES.into_iter().find(|(size, _)| self.is_angle() && are_close(self.size / factor, *size))
    }

    /// Whether the two products are under the same function, or under none, and so meet as they are.
    /// A constant inside a function such as `exp` is the scale of its argument, and has a unit.
    fn has_function_of(&self, other: &Self) -> bool {
        match (&self.function, &other.function) {
            (Some((ours, slope)), Some((theirs, other_slope))) => {
                let is_bare = self.leeway.max(other.leeway) == Leeway::None;
                ours == theirs
                    && are_close(slope.abs(), other_slope.abs())
                    && (ours == LOGARITHM || is_bare)
            }
            (ours, theirs) => ours == theirs,
        }
    }

    /// Itself with the bases of `other`, if the two measure the same thing. A parsec is counted as a
    /// length for each angle, and where the two differ only by that angle, it is a radian.
    pub(super) fn beside(&self, other: &Self) -> Option<Self> {
        // Twice a logarithm is that of the square.
        if let Some((ours, theirs)) = self.slope().zip(other.slope())
            && let power = (ours / theirs).abs()
            && power.is_normal()
            && !are_close(power, 1.0)
        {
            return Self { function: other.function.clone(), ..self.power(power) }.beside(other);
        }
        let apart = Some(other.times(&self.power(-1.0))).filter(|_| self.has_function_of(other))?;
        let is_of_parsecs = apart.has_parsecs && self.powers.contains_key(METRE);
        match Vec::from_iter(apart.powers)[..] {
            [] => Some(self.clone()),
            [(ref base, power)] if base == DEGREE && is_of_parsecs => {
                Some(self.times(&Self::angle(RADIAN).power(power)))
            }
            _ => None,
        }
    }

    pub(super) fn check_is_in_degrees(&self) -> Result<()> {
        self.among_angles().check_meets(&Self::angle(1.0))
    }

    /// Refuses a column that measures what is `wanted` in another unit, and has not been converted.
    pub(super) fn check_meets(&self, wanted: &Self) -> Result<()> {
        let Some(term) = self.beside(wanted) else { return Ok(()) };
        let Some(column) = &term.column else { return Ok(()) };
        let needed = term.size / wanted.size;
        let converts = |factor: f64| {
            let multiple = away_from_one(factor / needed);
            // A luminosity is 4π times a flux times the square of a distance.
            let is_small = multiple.round() <= 10.0 && are_close(multiple, multiple.round())
                || are_close(multiple, 4.0 * PI);
            are_close(multiple, 1.0)
                || factor != 1.0 && multiple < ROUGHEST_CONVERSION
                || is_small && away_from_one(factor) > LARGEST_MULTIPLE
                // Half a diameter in arcminutes is 30 times as many arcseconds.
                || are_close(multiple, 2.0) && away_from_one(factor) > 10.0
        };
        let has_conversion =
            |ours: &f64| wanted.factors.iter().any(|theirs| converts(ours / theirs));
        match term.factors.iter().any(has_conversion) || !needed.is_normal() {
            true => Ok(()),
            false => {
                // A ratio is compared with a constant.
                let has_constant =
                    term.factors.len().max(wanted.factors.len()) > 1 || term.powers.is_empty();
                Err(column.unconverted(needed.powf(1.0 / column.power), wanted, has_constant))
            }
        }
    }

    /// Refuses two terms that are not known to measure the same thing, unless they have the leeway.
    pub(super) fn check_is_of_a_kind_with(&self, other: &Self) -> Result<()> {
        let (ours, theirs) = if self.is_declared() { (self, other) } else { (other, self) };
        let Some(column) = &ours.column else { return Ok(()) };
        let apart = ours.times(&theirs.power(-1.0));
        let is_sound = if !ours.has_function_of(theirs) {
            // A function's result is only a number, but one must not overlook that a column is a logarithm.
            let is_overlooked = |logarithm: &Self, plain: &Self| {
                logarithm.column.as_ref().is_some_and(|it| it.is_logarithm)
                    && plain.function.is_none()
            };
            !(apart.powers.is_empty() || apart.has_unknown_base())
                || apart.leeway == Leeway::Free
                || !(is_overlooked(ours, theirs) || is_overlooked(theirs, ours))
        } else if ours.slope().is_some() {
            ours.beside(theirs).is_some() || !apart.may_be_one_kind_over_itself()
        } else {
            let both = |test: &dyn Fn(&Self) -> bool| test(ours) && test(theirs);
            // These are a variance beside its counts, and a magnitude beside a surface brightness.
            let has_same_unit = theirs.column.as_ref().is_some_and(|it| it.unit == column.unit);
            let needed = if apart.has_unknown_base() { Leeway::Free } else { Leeway::Multiple };
            ours.beside(theirs).is_some()
                || both(&|term| term.among_angles().is_angle())
                || !both(&|term| !term.powers.is_empty())
                || has_same_unit
                || apart.is_a_parallax_times_its_distance()
                || both(&|term| term.powers.contains_key(MAGNITUDE))
                || apart.leeway >= needed
        };
        if is_sound { Ok(()) } else { Err(column.unconvertible(&theirs.place())) }
    }

    /// Whether it is one AU or its reciprocal, so that `1 / parallax` in mas may meet a distance in kpc.
    fn is_a_parallax_times_its_distance(&self) -> bool {
        const AU_METRES: f64 = 1.496e11;
        let is_an_au = |it: &Self| it.measures(METRE) && are_close(it.size, AU_METRES);
        self.has_parsecs && (is_an_au(self) || is_an_au(&self.power(-1.0)))
    }

    fn has_unknown_base(&self) -> bool {
        self.powers.keys().any(|base| !is_known_base(base))
    }

    /// Whether a unit that is not known stands over or under one that it may be a multiple of. Over a
    /// time or an area, it is taken for a rate or a density.
    fn may_be_one_kind_over_itself(&self) -> bool {
        let bases = self.powers.iter();
        let bases =
            bases.filter(|(base, _)| ![SECOND, DEGREE, MAGNITUDE, "pix"].contains(&&***base));
        let mut unknown = bases.clone().filter(|(base, _)| !is_known_base(base));
        self.leeway < Leeway::Free
            && unknown.any(|(_, power)| bases.clone().any(|(_, other)| power * other < 0.0))
    }

    /// A ratio that is compared, as in `flux / error > 5`, must be a pure number if it may be one.
    pub(super) fn check_ratio(&self) -> Result<()> {
        let Some(column) = self.column.as_ref().filter(|_| self.is_compound) else { return Ok(()) };
        if self.may_be_one_kind_over_itself() {
            return Err(column.unconvertible("is in a ratio with a column in another unit"));
        }
        let mut ratio = Self { function: None, ..self.clone() };
        // A size over a distance is an angle if it is in a usual unit, or has been scaled to one.
        let is_meant =
            |angle: &Self| angle.leeway == Leeway::Free || angle.angle_after(1.0).is_some();
        for power in [1.0, -1.0] {
            let angle = ratio.power(power);
            if self.has_parsecs && angle.is_angle() && !is_meant(&angle) {
                ratio = ratio.times(&Self::angle(RADIAN).power(-power));
            }
        }
        ratio.check_meets(&Self::number())
    }

    /// What a column does that meets it.
    fn place(&self) -> String {
        match (&self.column, self.angle_after(1.0)) {
            (Some(its), _) => format!("meets '{:.80}', which is in '{:.40}'", its.name, its.unit),
            (None, Some((_, angles))) => format!("stands where {angles} are wanted"),
            (None, None) => "meets a value in another unit".into(),
        }
    }
}

impl Declared {
    fn unconverted(&self, conversion: f64, wanted: &Term, has_constant: bool) -> Error {
        let (Self { name, unit, .. }, place) = (self, wanted.place());
        let (signs, amount) = match self.is_logarithm {
            true => (['+', '-'], away_from_one(conversion).log10()),
            false => (['*', '/'], away_from_one(conversion)),
        };
        let [sign, back] = [conversion < 1.0, conversion >= 1.0].map(|it| signs[usize::from(it)]);
        let amount: f64 = format!("{amount:.9e}").parse().unwrap_or(amount);
        let converted = format!("{name:.80} {sign} {amount:?}");
        // Only its author knows whether `50 * parallax` is fifty parallaxes, or 50,000 AU.
        let remedy = match has_constant {
            true => format!(
                "if the constant beside it does not convert it, write '{converted}' in its place, \
                 and if it does, say so with '{converted} {back} {amount:?}'"
            ),
            false => format!("convert it, as in '{converted}'"),
        };
        invalid!("column '{name:.80}' is in '{unit:.40}', but {place}; {remedy}")
    }

    fn unconvertible(&self, place: &str) -> Error {
        let Self { name, unit, .. } = self;
        invalid!(
            "column '{name:.80}' is in '{unit:.40}', but {place}, and no factor between the two is known; \
             convert it yourself, and write '1 * {name:.80}' to say that the numbers may meet"
        )
    }
}

fn products(ours: &[f64], theirs: &[f64]) -> Vec<f64> {
    let mut all = Vec::new();
    for product in theirs.iter().flat_map(|one| ours.iter().map(move |other| one * other)) {
        if all.len() == MOST_FACTORS {
            break;
        } else if !all.contains(&product) {
            all.push(product);
        }
    }
    all
}

fn away_from_one(ratio: f64) -> f64 {
    ratio.max(1.0 / ratio)
}

fn are_close(one: f64, other: f64) -> bool {
    (one / other - 1.0).abs() < TOLERANCE
}
