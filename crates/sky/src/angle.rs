//! Angles on the sky, and the radii that a match accepts.

use std::f64::consts::PI;
use std::ops::Add;

use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result, invalid};

const RADIANS_PER_ARCSEC: f64 = PI / 648_000.0;

/// An angle between two directions.
///
/// It is held in arcseconds, the unit of radii and of reported separations, so that a pair's
/// reported separation, used as a radius, finds that pair again.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct Angle(f64);

impl Angle {
    /// Windows of keys, and a cell's surroundings, are proven to hold everything only up to this distance.
    pub const WIDEST_WINDOW: Self = Self(7200.0);

    /// An angle of `arcsec` arcseconds.
    pub const fn from_arcsec(arcsec: f64) -> Self {
        Self(arcsec)
    }

    /// An angle of `degrees` degrees. Rounding never makes it read back as more than that.
    pub const fn from_degrees(degrees: f64) -> Self {
        let nearest = Self(degrees * 3600.0);
        if nearest.degrees() > degrees { Self(nearest.0.next_down()) } else { nearest }
    }

    /// The widest angle that reads back as at most `degrees` degrees. Use this for a radius, which
    /// then takes in exactly the rows whose reported distance in degrees is no greater.
    ///
    /// Two neighbouring numbers of arcseconds can round to one number of degrees, but three cannot.
    pub const fn up_to_degrees(degrees: f64) -> Self {
        let angle = Self::from_degrees(degrees);
        let wider = Self(angle.0.next_up());
        if degrees > 0.0 && wider.degrees() <= degrees { wider } else { angle }
    }

    /// An angle of `radians` radians.
    pub const fn from_radians(radians: f64) -> Self {
        Self(radians * (1.0 / RADIANS_PER_ARCSEC))
    }

    /// The angle in arcseconds.
    pub const fn arcsec(self) -> f64 {
        self.0
    }

    /// The angle in degrees.
    pub const fn degrees(self) -> f64 {
        self.0 / 3600.0
    }

    /// The angle in radians.
    pub const fn radians(self) -> f64 {
        self.0 * RADIANS_PER_ARCSEC
    }

    /// The smaller of two angles.
    #[must_use]
    pub const fn min(self, other: Self) -> Self {
        Self(self.0.min(other.0))
    }
}

impl Add for Angle {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

/// The radius of a match, or the width of a margin: from 0 to 3,600 arcseconds, inclusive.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
#[serde(try_from = "f64", into = "f64")]
pub struct Radius(Angle);

impl Radius {
    /// Only the very same position is this near.
    pub const ZERO: Self = Self(Angle::from_arcsec(0.0));

    /// The margin of a new catalog, unless its store is told otherwise.
    pub const USUAL_MARGIN: Self = Self(Angle::from_arcsec(10.0));

    /// Takes in the whole sky. Only a match that has some other limit, or finds the nearest, may have this radius.
    pub const UNLIMITED: Self = Self(Angle::from_arcsec(648_000.001));

    /// No other radius is wider.
    pub const WIDEST: Self = Self(Angle::from_arcsec(3600.0));

    /// Checks a radius in arcseconds.
    pub fn from_arcsec(arcsec: f64) -> Result<Self> {
        if (0.0..=Self::WIDEST.0.arcsec()).contains(&arcsec) {
            Ok(Self(Angle::from_arcsec(arcsec)))
        } else {
            Err(invalid!("radius is {arcsec} arcseconds; give one from 0 to 3600"))
        }
    }

    /// The radius as an angle.
    pub const fn angle(self) -> Angle {
        self.0
    }
}

impl TryFrom<f64> for Radius {
    type Error = Error;

    fn try_from(arcsec: f64) -> Result<Self> {
        if arcsec == Self::UNLIMITED.0.0 { Ok(Self::UNLIMITED) } else { Self::from_arcsec(arcsec) }
    }
}

impl From<Radius> for f64 {
    fn from(radius: Radius) -> Self {
        radius.0.arcsec()
    }
}
