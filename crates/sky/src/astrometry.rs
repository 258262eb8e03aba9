//! What rows say of their positions: when they were measured, how they move, and how well they are known.

use std::ops::{Index, Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::covariance::Covariance;
use crate::{Angle, with_vectors};

/// The Julian years that an epoch may be. Any other number is a Julian date or a placeholder.
pub const YEARS: RangeInclusive<f64> = 1000.0..=3000.0;

/// Rows are bounded this many at a time, a column after another, so that the loops use vectors.
pub(crate) const ROWS_AT_ONCE: usize = 256;

/// One of the numbers that a row may have besides its position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Quantity {
    /// When the row was at its stored position, in Julian years.
    Epoch,
    /// Its motion to the east in mas/yr, already times cos dec. With NaN here, it stays where it is.
    PmEast,
    /// The same to the north.
    PmNorth,
    /// The standard deviation of its position along any axis, in arcseconds.
    Error,
    /// The same to the east only.
    ErrorEast,
    /// The same to the north only.
    ErrorNorth,
    /// The correlation of those two.
    Correlation,
    /// The major semi-axis of its error ellipse, in arcseconds.
    Major,
    /// The minor semi-axis.
    Minor,
    /// The direction of the major axis, in degrees from north through east.
    Direction,
    /// The standard deviation of its motion to the east, in mas/yr. NaN counts as 0.
    PmErrorEast,
    /// The same to the north.
    PmErrorNorth,
}

impl Quantity {
    /// Whether it says how well something is known, and not where a row is.
    pub fn is_of_errors(self) -> bool {
        self >= Self::Error
    }

    /// Whether it matters only when rows are compared at an epoch.
    pub fn is_of_time(self) -> bool {
        !self.is_of_errors() || self >= Self::PmErrorEast
    }
}

/// A column of each quantity that some rows have. The others are empty.
///
/// In a join, rows that all have the same epoch may give it only once.
#[derive(Clone, Copy, Debug, Default)]
pub struct Astrometry<'a>([&'a [f64]; Quantity::PmErrorNorth as usize + 1]);

impl<'a> FromIterator<(Quantity, &'a [f64])> for Astrometry<'a> {
    fn from_iter<I: IntoIterator<Item = (Quantity, &'a [f64])>>(columns: I) -> Self {
        let mut all = Self::default();
        columns.into_iter().for_each(|(quantity, values)| all.0[quantity as usize] = values);
        all
    }
}

impl Index<Quantity> for Astrometry<'_> {
    type Output = [f64];

    #[inline(always)]
    fn index(&self, quantity: Quantity) -> &[f64] {
        self.0[quantity as usize]
    }
}

/// Whether each of `values` is `allowed`, or else is NaN and `may_be_nan`.
pub fn are_all_within(values: &[f64], allowed: &RangeInclusive<f64>, may_be_nan: bool) -> bool {
    let (least, most) = (*allowed.start(), *allowed.end());
    let is_sound = |value: f64| (least <= value) & (value <= most) | value.is_nan() & may_be_nan;
    with_vectors(
        #[inline(always)]
        || values.iter().fold(true, |all, &value| all & is_sound(value)),
    )
}

/// Up to 9% more than the length of `(x, y)`, and never less. A root would be most of the cost of a row's bound.
#[inline(always)]
pub(crate) fn at_least_hypot(x: f64, y: f64) -> f64 {
    let (x, y) = (x.abs(), y.abs());
    if x > y { x + 0.4143 * y } else { y + 0.4143 * x }
}

/// How many radians east and north a row goes in so many `years`. With NaN anywhere, it stays put.
#[inline(always)]
pub(crate) fn step([east, north]: [f64; 2], years: f64) -> [f64; 2] {
    let scale = years * Angle::from_arcsec(1e-3).radians();
    let (east, north) = (east * scale, north * scale);
    let known = |part: f64| if (east + north).is_nan() { 0.0 } else { part };
    [known(east), known(north)]
}

/// How fast and how vague a row is, or a bound on that for many rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Extent {
    /// Its speed, or a little more.
    pub mas_per_year: f64,
    /// The major semi-axis of its error at its own epoch.
    pub error_arcsec: f64,
    /// The larger error of its motion.
    pub error_mas_per_year: f64,
}

/// The extents of [`ROWS_AT_ONCE`] rows, as columns.
pub(crate) struct Extents([[f64; ROWS_AT_ONCE]; 3]);

impl Extents {
    pub(crate) const ZEROS: Self = Self([[0.0; ROWS_AT_ONCE]; 3]);

    #[inline(always)]
    pub(crate) fn of(&self, row: usize) -> Extent {
        let [speeds, errors, pm_errors] = &self.0;
        let (mas_per_year, error_arcsec) = (speeds[row], errors[row]);
        Extent { mas_per_year, error_arcsec, error_mas_per_year: pm_errors[row] }
    }
}

impl Astrometry<'_> {
    /// Some `rows` of a column, or none if there is no such column.
    #[inline(always)]
    pub(crate) fn part(&self, quantity: Quantity, rows: &Range<usize>) -> &[f64] {
        self[quantity].get(rows.clone()).unwrap_or_default()
    }

    /// Writes the extents of `rows`. What these rows do not have is left as it was.
    #[inline(always)]
    pub(crate) fn write_extents(&self, rows: &Range<usize>, extents: &mut Extents) {
        use Quantity::*;
        let Extents([speeds, errors, pm_errors]) = extents;
        let both = |one, other| self.part(one, rows).iter().zip(self.part(other, rows));
        for (speed, (east, north)) in speeds.iter_mut().zip(both(PmEast, PmNorth)) {
            *speed = at_least_hypot(*east, *north).max(0.0);
        }
        for (error, circle) in errors.iter_mut().zip(self.part(Error, rows)) {
            *error = *circle;
        }
        for axes in [both(ErrorEast, ErrorNorth), both(Major, Minor)] {
            errors.iter_mut().zip(axes).for_each(|(error, (one, other))| *error = one.max(*other));
        }
        let correlated = both(ErrorEast, ErrorNorth).zip(self.part(Correlation, rows));
        for (error, ((&east, &north), &correlation)) in errors.iter_mut().zip(correlated) {
            *error = Covariance::of_axes(east, north, correlation).major_arcsec();
        }
        for (error, (east, north)) in pm_errors.iter_mut().zip(both(PmErrorEast, PmErrorNorth)) {
            *error = east.max(*north).max(0.0);
        }
    }

    /// The epoch of all the rows, if it is given only once.
    #[inline(always)]
    pub(crate) fn common_epoch(&self) -> Option<f64> {
        if let [epoch] = self[Quantity::Epoch] { Some(epoch) } else { None }
    }

    /// One row's value of a quantity that the rows have.
    #[inline(always)]
    pub fn value(&self, quantity: Quantity, row: usize) -> f64 {
        let common = self.common_epoch().filter(|_| quantity == Quantity::Epoch);
        common.unwrap_or_else(|| self[quantity][row])
    }

    /// Whether any row may move.
    pub(crate) fn has_motion(&self) -> bool {
        !self[Quantity::PmEast].is_empty()
    }

    /// How many radians east and north a row goes from its own epoch to `year`.
    #[inline(always)]
    pub(crate) fn step(&self, row: usize, year: f64) -> [f64; 2] {
        if !self.has_motion() {
            return [0.0; 2];
        }
        let motion = [self[Quantity::PmEast][row], self[Quantity::PmNorth][row]];
        step(motion, year - self.value(Quantity::Epoch, row))
    }

    /// How well a row's position is known in `year`, or else at its own epoch.
    #[inline(always)]
    pub(crate) fn covariance(&self, row: usize, year: Option<f64>) -> Covariance {
        use Quantity::*;
        let value = |quantity: Quantity| self[quantity].get(row).copied().unwrap_or_default();
        let own = if let Some(&error) = self[Error].get(row) {
            Covariance::of_axes(error, error, 0.0)
        } else if let Some(&major) = self[Major].get(row) {
            Covariance::of_ellipse(major, value(Minor), value(Direction))
        } else {
            Covariance::of_axes(value(ErrorEast), value(ErrorNorth), value(Correlation))
        };
        let Some(year) = year.filter(|_| !self[PmErrorEast].is_empty()) else { return own };
        let years = year - self.common_epoch().unwrap_or_else(|| value(Epoch));
        let grown = |quantity| (value(quantity) * years * 1e-3).abs().max(0.0);
        own + Covariance::of_axes(grown(PmErrorEast), grown(PmErrorNorth), 0.0)
    }
}
