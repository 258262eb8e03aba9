//! The little geometry that making a sky needs, on `libm` so that every machine gets the same bits.

use std::f64::consts::TAU;

use libm::{asin, atan2, cos, sin, sincos};
use skyweave_error::{Result, invalid};

use crate::draws::Draws;

pub(crate) type Vector = [f64; 3];

/// No scatter goes farther than this many sigmas: the root of twice the largest exponential draw.
pub(crate) const FARTHEST_SIGMAS: f64 = 8.7;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Position {
    pub(crate) ra_deg: f64,
    pub(crate) dec_deg: f64,
}

impl Position {
    pub(crate) fn new(ra_deg: f64, dec_deg: f64) -> Self {
        // The remainder of a tiny negative angle rounds up to 360.
        let ra_deg = ra_deg.rem_euclid(360.0);
        Self { ra_deg: if ra_deg < 360.0 { ra_deg } else { 0.0 }, dec_deg }
    }

    pub(crate) fn towards([x, y, z]: Vector) -> Self {
        Self::new(atan2(y, x).to_degrees(), atan2(z, (x * x + y * y).sqrt()).to_degrees())
    }

    pub(crate) fn vector(self) -> Vector {
        let (sin_ra, cos_ra) = sincos(self.ra_deg.to_radians());
        let (sin_dec, cos_dec) = sincos(self.dec_deg.to_radians());
        [cos_dec * cos_ra, cos_dec * sin_ra, sin_dec]
    }

    /// Moved by a Gaussian error of `sigma_arcsec` along each axis.
    pub(crate) fn scattered(self, sigma_arcsec: f64, draws: &mut Draws) -> Self {
        let sigmas = (2.0 * draws.exponential()).sqrt();
        self.moved((sigmas * sigma_arcsec / 3600.0).to_radians(), draws)
    }

    /// Moved along a great circle in a random direction.
    fn moved(self, distance_rad: f64, draws: &mut Draws) -> Self {
        let (across, along) = sincos(distance_rad);
        let (east, north) = sincos(draws.between(0.0, TAU));
        let (sin_dec, cos_dec) = sincos(self.dec_deg.to_radians());
        let (x, y) = (along * cos_dec - across * north * sin_dec, across * east);
        let z = along * sin_dec + across * north * cos_dec;
        let dec_deg = atan2(z, (x * x + y * y).sqrt()).to_degrees();
        Self::new(self.ra_deg + atan2(y, x).to_degrees(), dec_deg)
    }
}

/// A circle on the sky.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Cone {
    centre: Position,
    axis: Vector,
    radius_deg: f64,
    chord_squared: f64,
}

impl Cone {
    /// The circle of this radius around this position.
    pub fn new(ra_deg: f64, dec_deg: f64, radius_deg: f64) -> Result<Self> {
        if ra_deg.is_finite() && dec_deg.abs() <= 90.0 && radius_deg > 0.0 && radius_deg <= 180.0 {
            return Ok(Self::around(Position::new(ra_deg, dec_deg), radius_deg));
        }
        Err(invalid!(
            "({ra_deg}, {dec_deg}, {radius_deg}) is not a cone; give a finite RA, \
             a Dec from -90 to 90 and a radius above 0 and at most 180, all in degrees"
        ))
    }

    pub(crate) fn around(centre: Position, radius_deg: f64) -> Self {
        let radius_deg = radius_deg.min(180.0);
        let chord = 2.0 * sin(radius_deg.to_radians() / 2.0);
        Self { centre, axis: centre.vector(), radius_deg, chord_squared: chord * chord }
    }

    pub(crate) fn whole_sky() -> Self {
        Self::around(Position::new(0.0, 90.0), 180.0)
    }

    /// The centre, as (RA, Dec).
    pub fn centre_deg(&self) -> (f64, f64) {
        (self.centre.ra_deg, self.centre.dec_deg)
    }

    /// The radius.
    pub fn radius_deg(&self) -> f64 {
        self.radius_deg
    }

    /// The area in square degrees.
    pub fn area_deg2(&self) -> f64 {
        (TAU / 2.0 * self.chord_squared).to_degrees().to_degrees()
    }

    /// Whether a patch of this cone would keep a row at this position.
    pub fn holds(&self, ra_deg: f64, dec_deg: f64) -> bool {
        self.contains(Position::new(ra_deg, dec_deg))
    }

    pub(crate) fn widened(&self, by_deg: f64) -> Self {
        Self::around(self.centre, self.radius_deg + by_deg)
    }

    /// The share of this cone's area that is nearer its centre than `vector`: above one outside.
    pub(crate) fn share_inside(&self, vector: Vector) -> f64 {
        let chord = [0, 1, 2].map(|axis| vector[axis] - self.axis[axis]);
        dot(chord, chord) / self.chord_squared
    }

    pub(crate) fn contains(&self, position: Position) -> bool {
        self.share_inside(position.vector()) <= 1.0
    }

    /// Whether a circle overlaps this one. It may err towards yes.
    pub(crate) fn touches(&self, centre: Position, radius_deg: f64) -> bool {
        let reach_deg = (self.radius_deg + radius_deg).min(180.0);
        dot(centre.vector(), self.axis) >= cos(reach_deg.to_radians()) - 1e-14
    }

    /// A position drawn evenly from inside.
    pub(crate) fn draw(&self, draws: &mut Draws) -> Position {
        let chord = (self.chord_squared * draws.unit()).sqrt();
        self.centre.moved(2.0 * asin(chord / 2.0), draws)
    }
}

pub(crate) fn dot(a: Vector, b: Vector) -> f64 {
    a[0] * b[0] + a[1] * b[1] + a[2] * b[2]
}
