//! Positions on the sphere, and the one test of separation that decides every pair.

use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result, invalid};

use crate::trigonometry::{SMALL, arcsine, arcsine_of_small, cosine, sine, sine_of_small};
use crate::{Angle, Cell, Key, with_vectors};

/// An ICRS position, with RA in `[0, 360)` and declination in `[-90, 90]` degrees.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "[f64; 2]", into = "[f64; 2]")]
pub struct Position {
    pub(crate) ra_deg: f64,
    pub(crate) dec_deg: f64,
}

impl Position {
    /// Checks a position in degrees. Any finite RA is taken modulo 360.
    #[inline]
    pub fn new(ra_deg: f64, dec_deg: f64) -> Result<Self> {
        if !ra_deg.is_finite() {
            return Err(invalid!("RA is {ra_deg}; give a finite number of degrees"));
        }
        if !(-90.0..=90.0).contains(&dec_deg) {
            return Err(invalid!("declination is {dec_deg}; give degrees from -90 to 90"));
        }
        // Adding zero turns -0 into 0, so that equal positions have equal bits.
        Ok(Self { ra_deg: wrap_ra(ra_deg) + 0.0, dec_deg: dec_deg + 0.0 })
    }

    /// Checks a position that a table gives. An RA that is over a turn outside 0 to 360 is refused,
    /// for it is a placeholder such as -999, or is not in degrees.
    #[inline]
    pub fn of_row(ra_deg: f64, dec_deg: f64) -> Result<Self> {
        if ra_deg.is_finite() && !(-360.0..=720.0).contains(&ra_deg) {
            return Err(invalid!("RA is {ra_deg}; give decimal degrees from 0 to 360"));
        }
        Self::new(ra_deg, dec_deg)
    }

    /// Whether [`Position::new`] would accept every one of these rows, and change no bit of any.
    pub fn are_all_as_checked(ra_deg: &[f64], dec_deg: &[f64]) -> bool {
        // Floats that have no sign are in the order of their bits. With no early exit, the loop is vectorised.
        let is_usual = |ra: f64, dec: f64| {
            (ra.to_bits() < 360_f64.to_bits())
                & (dec.abs() <= 90.0)
                & (dec.to_bits() != (-0_f64).to_bits())
        };
        with_vectors(
            #[inline(always)]
            || ra_deg.iter().zip(dec_deg).fold(true, |all, (&ra, &dec)| all & is_usual(ra, dec)),
        )
    }

    /// The right ascension in degrees.
    pub const fn ra_deg(self) -> f64 {
        self.ra_deg
    }

    /// The declination in degrees.
    pub const fn dec_deg(self) -> f64 {
        self.dec_deg
    }

    /// The NESTED order-29 HEALPix index, by which rows are sorted and cut into cells.
    #[inline]
    pub fn key(self) -> Key {
        cdshealpix::nested::get(Cell::DEEPEST_ORDER)
            .hash(self.ra_deg.to_radians(), self.dec_deg.to_radians())
    }

    /// The great-circle distance to `other`: symmetric, and the same bits on every machine.
    ///
    /// This is the haversine formula. It subtracts coordinates before it rounds anything, so a
    /// small separation keeps its relative precision and mirrored neighbours tie exactly.
    #[inline]
    pub fn separation(self, other: Self) -> Angle {
        let (across_deg, along_deg) = self.differences_deg(other);
        // On a meridian or the equator, a trip through sine and arcsine could only add error.
        if across_deg == 0.0 || (self.dec_deg == 0.0 && other.dec_deg == 0.0) {
            return Angle::from_degrees(across_deg + along_deg);
        }
        let (across, along) = (sine(across_deg / 2.0), sine(along_deg / 2.0));
        let narrowing = cosine(self.dec_deg) * cosine(other.dec_deg);
        if narrowing == 0.0 {
            return Angle::from_degrees(along_deg);
        }
        Angle::from_radians(2.0 * arcsine((along * along + narrowing * (across * across)).sqrt()))
    }

    /// The [separation](Self::separation) of two near positions that are no special case, and NaN for
    /// any others. It takes the same steps with no branch, so the compiler can do many at once.
    #[inline(always)]
    pub(crate) fn usual_separation(self, other: Self) -> Angle {
        let (across_deg, along_deg) = self.differences_deg(other);
        let (across, along) = (sine_of_small(across_deg / 2.0), sine_of_small(along_deg / 2.0));
        let narrowing = cosine(self.dec_deg) * cosine(other.dec_deg);
        let sine = (along * along + narrowing * (across * across)).sqrt();
        let is_small = |degrees: f64| degrees / 2.0 < SMALL.to_degrees();
        let is_near = is_small(across_deg) & is_small(along_deg) & (sine < SMALL);
        let is_special = (across_deg == 0.0) | (self.dec_deg == 0.0) | (narrowing == 0.0);
        let radians = 2.0 * arcsine_of_small(sine);
        Angle::from_radians(if is_near & !is_special { radians } else { f64::NAN })
    }

    /// How far apart two positions are in RA, the shorter way round, and in declination.
    #[inline(always)]
    fn differences_deg(self, other: Self) -> (f64, f64) {
        let (west, east) = (self.ra_deg.min(other.ra_deg), self.ra_deg.max(other.ra_deg));
        ((east - west).min((360.0 - east) + west), (self.dec_deg - other.dec_deg).abs())
    }

    /// The direction of the sum of some positions' unit vectors, each times its weight. That is the
    /// `first` itself if the `others` are all there too, or if they cancel it.
    pub fn mean(first: (Self, f64), others: impl Iterator<Item = (Self, f64)> + Clone) -> Self {
        if others.clone().all(|(other, _)| other == first.0) {
            return first.0;
        }
        let mut sum = [0.0; 3];
        for (position, weight) in [first].into_iter().chain(others) {
            sum.iter_mut().zip(position.unit_vector()).for_each(|(all, it)| *all += weight * it);
        }
        let [x, y, z] = sum;
        let (ra_deg, dec_deg) =
            (y.atan2(x).to_degrees(), z.atan2((x * x + y * y).sqrt()).to_degrees());
        Self::new(ra_deg, dec_deg).ok().filter(|_| sum != [0.0; 3]).unwrap_or(first.0)
    }

    /// The direction as a vector of length 1.
    pub(crate) fn unit_vector(self) -> [f64; 3] {
        let from_axis = cosine(self.dec_deg);
        let sine_ra = cosine(if self.ra_deg > 270.0 { 450.0 } else { 90.0 } - self.ra_deg);
        [-from_axis * cosine(self.ra_deg - 180.0), from_axis * sine_ra, sine(self.dec_deg)]
    }
}

impl TryFrom<[f64; 2]> for Position {
    type Error = Error;

    fn try_from([ra_deg, dec_deg]: [f64; 2]) -> Result<Self> {
        Self::new(ra_deg, dec_deg)
    }
}

impl From<Position> for [f64; 2] {
    fn from(position: Position) -> Self {
        [position.ra_deg, position.dec_deg]
    }
}

/// Takes a finite RA modulo 360.
#[inline]
pub(crate) fn wrap_ra(ra_deg: f64) -> f64 {
    if (0.0..360.0).contains(&ra_deg) {
        return ra_deg;
    }
    // The remainder of a tiny negative RA rounds up to 360 itself.
    ra_deg.rem_euclid(360.0) % 360.0
}

pub(crate) type Vector = [f64; 3];

pub(crate) fn dot(a: Vector, b: Vector) -> f64 {
    a[0] * b[0] + a[1] * b[1] + a[2] * b[2]
}

pub(crate) fn cross(a: Vector, b: Vector) -> Vector {
    [a[1] * b[2] - a[2] * b[1], a[2] * b[0] - a[0] * b[2], a[0] * b[1] - a[1] * b[0]]
}
