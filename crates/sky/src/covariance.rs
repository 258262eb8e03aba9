//! The errors of positions, and how many standard deviations apart two rows are.

use std::ops::Add;

use crate::position::{Vector, cross, dot, wrap_ra};
use crate::trigonometry::{cosine, sine};
use crate::{Angle, Position};

/// Axes that are turned by under this many radians change a circle's variance by under 1e-10 of it.
const FLAT_RADIANS: f64 = 1e-5;

/// Two unit vectors that are closer than this differ only by rounding.
const SAME_RADIANS: f64 = 1e-15;

/// A variance of under this part of the other axis's is lost in rounding. The axes are then ten million to one.
const THINNEST_VARIANCE: f64 = 1e-14;

/// A covariance along two axes at right angles, in square arcseconds. A row's own are east and north.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Covariance {
    first: f64,
    second: f64,
    mixed: f64,
}

impl Covariance {
    #[inline(always)]
    pub(crate) fn of_axes(east: f64, north: f64, correlation: f64) -> Self {
        Self { first: east * east, second: north * north, mixed: correlation * east * north }
    }

    pub(crate) fn of_ellipse(major: f64, minor: f64, direction_deg: f64) -> Self {
        let (east, north) = sine_and_cosine(wrap_ra(direction_deg));
        Self::of_axes(major, minor, 0.0).along([[east, north], [north, -east]])
    }

    /// The greatest standard deviation in any direction.
    #[inline(always)]
    pub(crate) fn major_arcsec(self) -> f64 {
        let (mean, half) = ((self.first + self.second) / 2.0, (self.first - self.second) / 2.0);
        (mean + (half * half + self.mixed * self.mixed).sqrt()).sqrt()
    }

    /// The covariance along two other axes, each of which is given in terms of these.
    fn along(self, [one, other]: [[f64; 2]; 2]) -> Self {
        let between = |[a, b]: [f64; 2], [c, d]: [f64; 2]| {
            a * c * self.first + (a * d + b * c) * self.mixed + b * d * self.second
        };
        Self { first: between(one, one), second: between(other, other), mixed: between(one, other) }
    }

    #[inline(always)]
    fn determinant(self) -> f64 {
        self.first * self.second - self.mixed * self.mixed
    }

    /// The same, unless it is so thin that rounding could make its width zero or negative.
    #[inline(always)]
    fn with_some_width(self) -> Self {
        let trace = self.first + self.second;
        let least = THINNEST_VARIANCE * trace;
        match self.determinant() < least * trace {
            true => self + Self { first: least, second: least, mixed: 0.0 },
            false => self,
        }
    }

    fn is_circular(self) -> bool {
        self.first == self.second && self.mixed == 0.0
    }
}

impl Add for Covariance {
    type Output = Self;

    fn add(self, Self { first, second, mixed }: Self) -> Self {
        Self { first: self.first + first, second: self.second + second, mixed: self.mixed + mixed }
    }
}

/// One row of a pair, at the epoch at which the two are compared.
#[derive(Clone, Copy)]
pub(crate) struct Estimate {
    pub(crate) stored: Position,
    /// How many radians it has gone east and north from there.
    pub(crate) step: [f64; 2],
    /// This is along the axes of the stored position.
    pub(crate) covariance: Covariance,
}

impl Estimate {
    /// Where it has moved to, and the directions of east and north where it is stored.
    fn vectors(self) -> [Vector; 3] {
        let (sin_ra, cos_ra) = sine_and_cosine(self.stored.ra_deg);
        let (sin_dec, cos_dec) = (sine(self.stored.dec_deg), cosine(self.stored.dec_deg));
        let out = [cos_dec * cos_ra, cos_dec * sin_ra, sin_dec];
        let (east, north) =
            ([-sin_ra, cos_ra, 0.0], [-sin_dec * cos_ra, -sin_dec * sin_ra, cos_dec]);
        let moved =
            |axis: usize| out[axis] + self.step[0] * east[axis] + self.step[1] * north[axis];
        [normalised([0, 1, 2].map(moved)), east, north]
    }
}

/// How a pair's separation compares with the errors of its two rows.
#[derive(Clone, Copy, Debug)]
pub struct Agreement {
    /// The Mahalanobis distance between them.
    pub sigma: f64,
    /// The root of the determinant of their summed covariance, in square arcseconds.
    pub(crate) area: f64,
}

impl Agreement {
    /// False only if the rows are more than `sigma` apart. This is far quicker than [`Self::of`].
    #[inline(always)]
    pub(crate) fn may_be_within(
        sigma: f64,
        [one, other]: [Estimate; 2],
        separation: Angle,
    ) -> bool {
        // No direction has more variance than this, and projecting onto another plane adds none.
        let most = |Covariance { first, second, mixed }| first.max(second) + mixed.abs();
        let variance = most(one.covariance) + most(other.covariance);
        // The extra thousandth is far more than rounding can take away.
        separation.arcsec().powi(2) <= 1.001 * sigma * sigma * variance
    }

    /// This is symmetric, and has the same bits on every machine.
    #[inline]
    pub(crate) fn of(rows: [Estimate; 2], separation: Angle) -> Self {
        let is_simple = |Estimate { step: [east, north], covariance, .. }: Estimate| {
            covariance.is_circular()
                && east.abs() + north.abs() + separation.radians() < FLAT_RADIANS
        };
        let sum = match rows.into_iter().all(is_simple) {
            true => rows[0].covariance + rows[1].covariance,
            false => summed_at_midpoint(rows),
        };
        let sum = sum.with_some_width();
        let determinant = sum.determinant();
        Self {
            sigma: separation.arcsec() * (sum.second / determinant).sqrt(),
            area: determinant.sqrt(),
        }
    }
}

/// The sum of two rows' covariances on the plane that touches the sphere between them. Its first axis
/// runs from one row to the other.
fn summed_at_midpoint(rows: [Estimate; 2]) -> Covariance {
    let vectors = rows.map(Estimate::vectors);
    let [[one, ..], [other, ..]] = vectors;
    let middle = normalised([0, 1, 2].map(|axis| one[axis] + other[axis]));
    let mut across = cross(middle, [0, 1, 2].map(|axis| other[axis] - one[axis]));
    if dot(across, across) < SAME_RADIANS * SAME_RADIANS {
        across =
            cross(middle, if middle[2].abs() < 0.5 { [0.0, 0.0, 1.0] } else { [1.0, 0.0, 0.0] });
    }
    let across = normalised(across);
    let projected = |side: usize| {
        let [_, east, north] = vectors[side];
        let axes = [cross(across, middle), across].map(|axis| [dot(axis, east), dot(axis, north)]);
        rows[side].covariance.along(axes)
    };
    projected(0) + projected(1)
}

/// The angle is from 0 to 360 degrees.
fn sine_and_cosine(degrees: f64) -> (f64, f64) {
    (cosine(if degrees > 270.0 { 450.0 } else { 90.0 } - degrees), -cosine(degrees - 180.0))
}

fn normalised(vector: Vector) -> Vector {
    let scale = 1.0 / dot(vector, vector).sqrt();
    vector.map(|part| part * scale)
}
