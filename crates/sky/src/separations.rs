//! The separations of many pairs at once, with the same bits as [`Position::separation`] gives each.

use crate::trigonometry::SMALL;
use crate::{Angle, Position, with_vectors};

/// So many pairs fill several vectors, whose long chains of multiplications then overlap.
pub(crate) const PAIRS_AT_ONCE: usize = 64;

/// Writes the separation in arcseconds of each of `pairs`, of which there are [`PAIRS_AT_ONCE`] at most.
/// They are expected to be up to about `radius` apart, which matters only to speed.
#[inline]
pub(crate) fn measure(
    pairs: impl Iterator<Item = [Position; 2]>,
    radius: Angle,
    arcsec: &mut [f64],
) {
    let mut columns = Columns::ZEROS;
    for (number, pair) in (0..PAIRS_AT_ONCE).zip(pairs) {
        columns.set(number, pair);
    }
    columns.measure(radius, arcsec);
}

/// One number for each of some pairs.
pub(crate) type Column = [f64; PAIRS_AT_ONCE];

/// The RA and the declination of one side of each pair, and then those of the other.
pub(crate) struct Columns([[Column; 2]; 2]);

impl Columns {
    pub(crate) const ZEROS: Self = Self([[[0.0; PAIRS_AT_ONCE]; 2]; 2]);

    pub(crate) fn side_mut(&mut self, side: usize) -> &mut [Column; 2] {
        &mut self.0[side]
    }

    /// The same as [`measure`], for the pairs that are here.
    #[inline(always)]
    pub(crate) fn measure(&self, radius: Angle, arcsec: &mut [f64]) {
        let usual = if radius.radians() < 2.0 * SMALL {
            with_vectors(
                #[inline(always)]
                || self.usual_separations(),
            )
        } else {
            [f64::NAN; PAIRS_AT_ONCE]
        };
        for (number, (arcsec, usual)) in arcsec.iter_mut().zip(&usual).enumerate() {
            *arcsec = if usual.is_nan() { self.separation(number) } else { *usual };
        }
    }

    #[inline(always)]
    fn set(&mut self, number: usize, pair: [Position; 2]) {
        for (side, Position { ra_deg, dec_deg }) in pair.into_iter().enumerate() {
            (self.0[side][0][number], self.0[side][1][number]) = (ra_deg, dec_deg);
        }
    }

    #[inline(always)]
    fn position(&self, number: usize, side: usize) -> Position {
        Position { ra_deg: self.0[side][0][number], dec_deg: self.0[side][1][number] }
    }

    #[inline(always)]
    fn usual_separations(&self) -> [f64; PAIRS_AT_ONCE] {
        let mut all = [0.0; PAIRS_AT_ONCE];
        for (number, arcsec) in all.iter_mut().enumerate() {
            *arcsec = self.position(number, 0).usual_separation(self.position(number, 1)).arcsec();
        }
        all
    }

    fn separation(&self, number: usize) -> f64 {
        self.position(number, 0).separation(self.position(number, 1)).arcsec()
    }
}
