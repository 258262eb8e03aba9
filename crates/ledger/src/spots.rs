//! Where some rows are, finely enough to tell a camera's neighbouring detectors apart.
//!
//! Every follower of the ledger compares these, so the comparison uses only integers.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};
use skyweave_sky::{Cell, Key, Radius, rows_in};

/// At two or three bytes each, this keeps an entry under 100 kB.
const MOST_CELLS: usize = 16_384;

/// Cells of one order that hold some rows. Each is wider than the radius that they were made for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Steps", try_from = "Steps")]
pub struct Spots {
    order: u8,
    /// The first key of each cell, in order.
    keys: Arc<[Key]>,
}

/// The order, and how far each cell's index is from the one before.
type Steps = (u8, Vec<u64>);

impl Spots {
    /// Those of the rows with these `keys`, which are in order.
    pub fn of(keys: &[Key], radius: Radius) -> Self {
        let order = Cell::point(0).surroundings(radius.angle()).map(Cell::order).min();
        Self::within(keys, order.unwrap_or(0), MOST_CELLS)
    }

    /// The finest cells, of this `order` or larger, of which the `keys` need at `most` so many.
    fn within(keys: &[Key], mut order: u8, most: usize) -> Self {
        let mut keys = keys.to_vec();
        loop {
            keys.iter_mut().for_each(|key| *key = Cell::containing(*key, order).keys().start);
            keys.dedup();
            if keys.len() <= most || order == 0 {
                return Self { order, keys: keys.into() };
            }
            order -= 1;
        }
    }

    /// The same rows in larger cells, of which there are at `most` so many.
    pub(crate) fn in_at_most(&self, most: usize) -> Self {
        Self::within(&self.keys, self.order, most)
    }

    pub(crate) fn cell_count(&self) -> usize {
        self.keys.len()
    }

    /// A few hundred cells that hold everything within the radius of the rows.
    pub(crate) fn rough_surroundings(&self) -> Vec<Cell> {
        let Self { order, keys } = self.in_at_most(64);
        let around = keys.iter().flat_map(|&key| Cell::containing(key, order).with_neighbours());
        let mut around = Vec::from_iter(around);
        around.sort_unstable();
        around.dedup();
        around
    }

    /// False only if no row of these is within either's radius of a row of the `other`.
    pub fn are_near(&self, other: &Self) -> bool {
        let order = self.order.min(other.order);
        Cell::faces().any(|face| touch(face, &other.keys, &self.keys, order))
    }
}

/// Whether, inside `cell`, a cell of `order` with one of `theirs` is or touches one with one of `ours`.
///
/// It descends only where both have rows nearby, so the work grows with their common border.
fn touch(cell: Cell, theirs: &[Key], ours: &[Key], order: u8) -> bool {
    let theirs = &theirs[rows_in(theirs, cell.keys())];
    let has_ours = |near: Cell| !rows_in(ours, near.keys()).is_empty();
    // Finding a cell's neighbours is most of the work, and the cell itself usually settles it.
    let is_beside_ours = |cell: Cell| has_ours(cell) || cell.with_neighbours().any(has_ours);
    match theirs {
        [] => false,
        &[only] => is_beside_ours(Cell::containing(only, order)),
        _ => {
            is_beside_ours(cell)
                && (cell.order() == order
                    || cell.children().any(|child| touch(child, theirs, ours, order)))
        }
    }
}

impl From<Spots> for Steps {
    fn from(Spots { order, keys }: Spots) -> Self {
        let indices = keys.iter().map(|&key| Cell::containing(key, order).index());
        let steps = indices.scan(0, |last, index| Some(index - std::mem::replace(last, index)));
        (order, steps.collect())
    }
}

impl TryFrom<Steps> for Spots {
    type Error = Error;

    fn try_from((order, steps): Steps) -> Result<Self> {
        let mut index = 0_u64;
        let key = |step| {
            index = index.saturating_add(step);
            Ok(Cell::new(order, index)?.keys().start)
        };
        Ok(Self { order, keys: steps.into_iter().map(key).collect::<Result<_>>()? })
    }
}

#[cfg(test)]
mod tests {
    use skyweave_sky::Position;

    use super::*;

    /// Rows within some arcseconds of a point, which look random.
    fn scattered(seed: u64, (ra_deg, dec_deg): (f64, f64)) -> Vec<Position> {
        let offset_deg = |draw: u64| {
            let hash = xxhash_rust::xxh3::xxh3_64_with_seed(&draw.to_le_bytes(), seed);
            (hash as f64 / u64::MAX as f64 - 0.5) * 40.0 / 3600.0
        };
        let row = |row: u64| {
            let ra_deg = ra_deg + offset_deg(2 * row) / dec_deg.to_radians().cos();
            Position::new(ra_deg.rem_euclid(360.0), dec_deg + offset_deg(2 * row + 1)).unwrap()
        };
        (0..4).map(row).collect()
    }

    fn spots(rows: &[Position], radius_arcsec: f64) -> Spots {
        let mut keys = Vec::from_iter(rows.iter().map(|row| row.key()));
        keys.sort_unstable();
        let spots = Spots::of(&keys, Radius::from_arcsec(radius_arcsec).unwrap());
        Spots::try_from(Steps::from(spots)).unwrap()
    }

    #[test]
    fn rows_within_either_radius_are_near_and_those_a_few_radii_apart_are_not() {
        let (mut near, mut far) = (0, 0);
        for field in [(10.0, 20.0), (0.0, 0.0), (90.0, 41.810_314_9), (45.0, 89.99)] {
            for seed in 0..2000 {
                let [ours, theirs] = [0, 1].map(|side| scattered(2 * seed + side, field));
                let pairs = ours.iter().flat_map(|a| theirs.iter().map(|&b| a.separation(b)));
                let least_arcsec = pairs.map(|apart| apart.arcsec()).fold(f64::MAX, f64::min);
                let (ours, theirs) = (spots(&ours, 1.0), spots(&theirs, 0.1));
                let are_near = ours.are_near(&theirs);
                assert_eq!(are_near, theirs.are_near(&ours));
                assert!(if are_near { least_arcsec < 15.0 } else { least_arcsec > 1.0 });
                near += usize::from(least_arcsec <= 1.0);
                far += usize::from(least_arcsec >= 15.0);
            }
        }
        assert!(near > 100 && far > 20, "{near} and {far}");
    }
}
