//! Proper motion: where a row is after a step to the east and to the north.

use crate::Position;
use crate::position::wrap_ra;
use crate::trigonometry::{cosine, sine_of_any};

impl Position {
    /// Where a row is once its unit vector has gone so many radians east and north, along a straight
    /// line. That is as true at a pole as anywhere else.
    pub(crate) fn moved(self, step: [f64; 2]) -> Self {
        if step == [0.0; 2] {
            return self;
        }
        let Self { ra_deg, dec_deg } = self.turned(step, libm::atan2);
        Self { ra_deg: wrap_ra(ra_deg), dec_deg: dec_deg.clamp(-90.0, 90.0) }
    }

    /// The same for a small step that does not cross the seam. Any other gives an RA of NaN. It has no
    /// branch, so the compiler can do many at once.
    #[inline(always)]
    pub(crate) fn moved_a_little(self, step: [f64; 2]) -> Self {
        let Self { ra_deg, dec_deg } = self.turned(step, small_angle);
        let is_sound = (0.0..360.0).contains(&ra_deg) & (dec_deg.abs() <= 90.0);
        Self { ra_deg: if is_sound { ra_deg } else { f64::NAN }, dec_deg }
    }

    #[inline(always)]
    fn turned(self, [east, north]: [f64; 2], angle_of: impl Fn(f64, f64) -> f64) -> Self {
        // The axes are turned so that the stored position has an RA of zero.
        let (sin_dec, cos_dec) = (sine_of_any(self.dec_deg), cosine(self.dec_deg));
        let outward = cos_dec - north * sin_dec;
        // A step to the east also takes the row this much farther from the axis.
        let aside = (outward * outward + east * east).sqrt() - outward;
        let upward = angle_of(north - aside * sin_dec, 1.0 + aside * cos_dec);
        Self {
            ra_deg: self.ra_deg + angle_of(east, outward).to_degrees(),
            dec_deg: self.dec_deg + upward.to_degrees(),
        }
    }
}

/// The angle of the point `(x, y)` if it is so small that three terms of a series are exact, or else NaN.
#[inline(always)]
fn small_angle(y: f64, x: f64) -> f64 {
    let tangent = y / x;
    let square = tangent * tangent;
    let angle = tangent * (1.0 - square * (1.0 / 3.0 - square * 0.2));
    if y.abs() < 1e-3 * x { angle } else { f64::NAN }
}
