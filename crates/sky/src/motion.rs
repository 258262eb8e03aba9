//! Proper motion: where a row is at another epoch than its own.

use crate::position::wrap_ra;
use crate::trigonometry::{cosine, sine};
use crate::{Angle, Position};

/// When a row was at its stored position, and how it moves from there.
#[derive(Clone, Copy, Debug)]
pub struct Track {
    /// The epoch in Julian years. It may be NaN if the row is still and nothing is moved to it.
    pub epoch: f64,
    /// The motion to the east, already times cos dec, and to the north. Both are finite.
    pub mas_per_year: [f64; 2],
}

impl Track {
    /// Whether the row stays where it is.
    #[inline]
    pub fn is_still(self) -> bool {
        self.mas_per_year[0] == 0.0 && self.mas_per_year[1] == 0.0
    }

    /// How far at most the row is from its stored position, from the `first` year to the `last`.
    #[inline]
    pub fn drift(self, [first, last]: [f64; 2]) -> Angle {
        let [east, north] = self.mas_per_year;
        let years = (first - self.epoch).abs().max((last - self.epoch).abs());
        if self.is_still() || years == 0.0 {
            return Angle::default();
        }
        Angle::from_arcsec((east * east + north * north).sqrt() * years / 1000.0)
    }

    /// Where a row that is `stored` at some position is in `year`.
    ///
    /// Its unit vector moves along a straight line, which is as true at a pole as anywhere else.
    #[inline]
    pub fn position_in(self, year: f64, stored: Position) -> Position {
        if self.is_still() || year == self.epoch {
            return stored;
        }
        let step = |speed: f64| Angle::from_arcsec(speed * (year - self.epoch) / 1000.0).radians();
        let [east, north] = self.mas_per_year.map(step);
        // The axes are turned so that the stored position has an RA of zero.
        let (sin_dec, cos_dec) = (sine(stored.dec_deg), cosine(stored.dec_deg));
        let outward = cos_dec - north * sin_dec;
        // A step to the east also takes the row this much farther from the axis.
        let aside = (outward * outward + east * east).sqrt() - outward;
        let ra_deg = stored.ra_deg + angle_deg(east, outward);
        let dec_deg = stored.dec_deg + angle_deg(north - aside * sin_dec, 1.0 + aside * cos_dec);
        Position { ra_deg: wrap_ra(ra_deg), dec_deg: dec_deg.clamp(-90.0, 90.0) }
    }
}

/// The angle of the point `(x, y)`. Most are so small that three terms of a series are exact.
#[inline]
fn angle_deg(y: f64, x: f64) -> f64 {
    if y.abs() >= 1e-3 * x {
        return libm::atan2(y, x).to_degrees();
    }
    let tangent = y / x;
    let square = tangent * tangent;
    (tangent * (1.0 - square * (1.0 / 3.0 - square * 0.2))).to_degrees()
}
