//! The density of a catalog that has too few rows in one pixel to be measured there.
//!
//! A pixel is looked at because it has a candidate. If that is all it has, its count says nothing of
//! the catalog, so larger pixels are counted for as long as the rows seem to be spread evenly over them.
//! journal/0713-the-density-of-a-sparse-catalog.md has the other ways that were considered.

use skyweave_error::Result;

use crate::probability::square_degrees;
use crate::{Cell, Prior};

/// A pixel is not an even part of a larger one if so many rows, or so few, have less than this chance.
const LEAST_CHANCE: f64 = 1.0 / 40.0;

impl Prior {
    /// So many rows give their pixel's density to about a quarter.
    pub const ENOUGH_ROWS: u64 = 16;

    /// With a condition, every row of a larger pixel must be tested, and a dense catalog has millions.
    /// So a pixel of this order or below is the last to be counted if it has so many rows, passing or not.
    pub const LAST_TESTED: (u8, u64) = (5, 1 << 14);

    /// The order of the largest pixels in which rows may be counted. Whoever has chosen an order gets that one.
    pub fn coarsest_order(&self) -> u8 {
        if self.order == Self::USUAL_ORDER { 0 } else { self.order }
    }
}

/// The rows per square degree around `pixel`, unless that is best measured in the pixel itself.
///
/// `count` gives the rows of a larger pixel, unless they are too dear to count.
pub(crate) fn density_around(
    (pixel, rows): (Cell, u64),
    coarsest_order: u8,
    mut count: impl FnMut(Cell) -> Result<Option<u64>>,
) -> Result<Option<f64>> {
    // The candidate is left out of each count, for it would be there at any density.
    let mut others = vec![rows.saturating_sub(1)];
    for larger in pixel.ancestors().rev().take_while(|larger| larger.order() >= coarsest_order) {
        if others.last().is_some_and(|last| last + 1 >= Prior::ENOUGH_ROWS) {
            break;
        }
        let Some(all) = count(larger)?.map(|all| all.saturating_sub(1)) else { break };
        let mut parts = others.iter().rev().zip(1..);
        if !parts.all(|(&part, steps)| is_even(part, all, 0.25_f64.powi(steps))) {
            break;
        }
        others.push(all);
    }
    let steps = others.len() - 1;
    let area = square_degrees(pixel.order() - steps as u8);
    Ok((steps > 0).then(|| others[steps].max(1) as f64 / area))
}

/// Whether chance could well put just `part` of `all` the rows in this `share` of their area.
fn is_even(part: u64, all: u64, share: f64) -> bool {
    let (mut exactly, mut fewer) = (libm::pow(1.0 - share, all as f64), 0.0);
    for rows in 0..part {
        fewer += exactly;
        exactly *= all.saturating_sub(rows) as f64 / (rows + 1) as f64 * share / (1.0 - share);
    }
    fewer + exactly >= LEAST_CHANCE && 1.0 - fewer >= LEAST_CHANCE
}
