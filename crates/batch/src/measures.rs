//! The values of some rows' epochs, motions and errors: reading them in one set of units, and checking them.

use std::ops::RangeInclusive;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::buffer::ScalarBuffer;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Float64Type};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{GIVE_A_YEAR, Layout};
use skyweave_sky::{Astrometry, Quantity, YEARS, are_all_within};

use crate::units::is_degrees;
use crate::{YEAR_SECONDS, degrees_per_unit, dimension_of, is_known_base, mas_per_year, unit_of};

/// Columns in the units that [`Quantity`] gives, with NaN for each null.
#[derive(Default)]
pub struct Measures(pub Vec<(Quantity, ScalarBuffer<f64>)>);

impl Measures {
    /// Each quantity of `layout` that `is_wanted`, from the columns that `read` gives.
    pub fn read(
        layout: &Layout,
        is_wanted: impl Fn(Quantity) -> bool,
        read: impl Fn(usize) -> Result<ArrayRef>,
    ) -> Result<Self> {
        let wanted = layout.motion.columns.iter().filter(|(quantity, _)| is_wanted(**quantity));
        let measure = |(&quantity, &column): (&Quantity, &usize)| {
            let scale = scale_of(quantity, layout.schema.field(column))?;
            Ok((quantity, scaled_numbers(&read(column)?, scale)))
        };
        wanted.map(measure).collect::<Result<_>>().map(Self)
    }

    /// The same, as the geometry takes them.
    pub fn astrometry(&self) -> Astrometry<'_> {
        self.0.iter().map(|(quantity, values)| (*quantity, &values[..])).collect()
    }

    /// Whether a `row` has a value that may be refused.
    pub fn may_refuse(&self, row: usize) -> bool {
        self.0.iter().any(|(quantity, values)| !rule_of(*quantity).0.contains(&values[row]))
    }

    /// The first of the `selected` rows that has a bad value, and what is wrong with it. A row that
    /// does not move may lack an epoch, unless each `needs_epoch`.
    pub fn first_fault(
        &self,
        layout: &Layout,
        needs_epoch: bool,
        selected: Option<&[bool]>,
    ) -> Option<(usize, Error)> {
        use Quantity::*;
        let astrometry = self.astrometry();
        let speed = |row: usize| {
            [PmEast, PmNorth].map(|half| astrometry[half].get(row).map_or(0.0, |it: &f64| it.abs()))
        };
        let moves = |row| speed(row).iter().sum::<f64>() > 0.0;
        let is_excused = |quantity, row: usize, value: f64| match quantity {
            _ if selected.is_some_and(|selected: &[bool]| !selected[row]) => true,
            Epoch => !needs_epoch && !moves(row),
            PmEast | PmNorth => value.is_nan(),
            PmErrorEast | PmErrorNorth => value.is_nan() && !moves(row),
            _ => false,
        };
        let fault = |&(quantity, ref values): &(Quantity, ScalarBuffer<f64>)| {
            let (allowed, ..) = rule_of(quantity);
            if are_all_within(values, &allowed, matches!(quantity, PmEast | PmNorth)) {
                return None;
            }
            let is_bad = |&row: &usize| {
                !allowed.contains(&values[row]) && !is_excused(quantity, row, values[row])
            };
            let row = (0..values.len()).find(is_bad)?;
            let (error, names) = (check_value(quantity, values[row]).err()?, layout.motion_names());
            Some((row, error.within(format_args!("column '{}'", names.get(&quantity)?))))
        };
        self.0.iter().filter_map(fault).min_by_key(|(row, _)| *row)
    }
}

/// The values that a quantity may have, what a message calls it, and the remedy for any other.
/// The limits are far beyond any real value, and keep all arithmetic finite.
fn rule_of(quantity: Quantity) -> (RangeInclusive<f64>, &'static str, &'static str) {
    use Quantity::*;
    match quantity {
        Epoch => (YEARS, "epoch", GIVE_A_YEAR),
        PmEast | PmNorth => {
            (-1e9..=1e9, "proper motion", "give at most 1e9 mas/yr, or a null if it is unknown")
        }
        Error | ErrorEast | ErrorNorth | Major | Minor => (
            1e-12..=648_000.0,
            "error in arcseconds",
            "give a positive one of at most 180 degrees, or leave the row out",
        ),
        Correlation => (
            (-1.0_f64).next_up()..=1.0_f64.next_down(),
            "correlation",
            "give one that is above -1 and below 1",
        ),
        Direction => (-360.0..=360.0, "angle of the ellipse", "give degrees from -360 to 360"),
        PmErrorEast | PmErrorNorth => (
            0.0..=1e9,
            "error of the proper motion",
            "give mas/yr from 0 to 1e9, unless the row has no motion",
        ),
    }
}

/// Succeeds if any row may have this `value`.
pub(crate) fn check_value(quantity: Quantity, value: f64) -> Result<()> {
    match rule_of(quantity) {
        (allowed, ..) if allowed.contains(&value) => Ok(()),
        (_, what, remedy) if value.is_nan() => Err(invalid!("the {what} is null or NaN; {remedy}")),
        (_, what, remedy) if value.abs() < 1e9 && value.fract() == 0.0 => {
            Err(invalid!("the {what} is {value}; {remedy}"))
        }
        (_, what, remedy) => Err(invalid!("the {what} is {value:?}; {remedy}")),
    }
}

/// What the values of `field` are multiplied by to be in the unit of `quantity`. If it declares no unit,
/// [`unit_for`](crate::unit_for) must have allowed it the usual one.
pub fn scale_of(quantity: Quantity, field: &Field) -> Result<f64> {
    use Quantity::*;
    let (per_degree, usual) = match quantity {
        Epoch => return check_is_in_years(field).map(|()| 1.0),
        Correlation => return Ok(1.0),
        PmEast | PmNorth | PmErrorEast | PmErrorNorth => return mas_per_year(field),
        Error | ErrorEast | ErrorNorth | Major | Minor => (3600.0, "arcsec"),
        Direction => (1.0, "deg"),
    };
    let Some(unit) = unit_of(field).filter(|unit| *unit != usual) else { return Ok(1.0) };
    let degrees = if is_degrees(unit) { Some(1.0) } else { degrees_per_unit(field) };
    let scale = degrees.map(|degrees| degrees * per_degree);
    scale.filter(|scale| scale.is_normal() && *scale > 0.0).ok_or_else(|| {
        invalid!("column '{}' is in '{unit}', which is no angle; give it in {usual}", field.name())
    })
}

/// A count of days or seconds cannot be converted, for nothing says from when it counts.
fn check_is_in_years(epochs: &Field) -> Result<()> {
    let known = dimension_of(epochs).filter(|it| it.powers.keys().all(|base| is_known_base(base)));
    let Some(unit) =
        known.filter(|it| it.size != YEAR_SECONDS && !it.powers.is_empty()).and(unit_of(epochs))
    else {
        return Ok(());
    };
    Err(invalid!("column '{}' is in '{unit}', not in years; {GIVE_A_YEAR}", epochs.name()))
}

/// The values of a column times `scale`, with NaN for each that is null or no number.
pub fn scaled_numbers(values: &ArrayRef, scale: f64) -> ScalarBuffer<f64> {
    let Ok(all) = cast(values, &DataType::Float64) else {
        return vec![f64::NAN; values.len()].into();
    };
    let numbers = all.as_primitive::<Float64Type>().values();
    if all.null_count() == 0 && scale == 1.0 {
        return numbers.clone();
    }
    let mut numbers = Vec::from_iter(numbers.iter().map(|number| number * scale));
    if let Some(nulls) = all.nulls() {
        (!nulls.inner()).set_indices().for_each(|row| numbers[row] = f64::NAN);
    }
    numbers.into()
}
