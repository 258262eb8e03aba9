//! Where some rows are, finely enough to tell a camera's neighbouring detectors apart.
//!
//! Every follower of the ledger compares these, so the comparison uses only integers.

use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};
use skyweave_sky::{Cell, Key, Radius, rows_in};

/// At two or three bytes each, this keeps an entry under 100 kB.
const MOST_CELLS: usize = 16_384;

/// Two sets are first compared in cells of this order, which are about half as wide as a detector.
const ROUGH_ORDER: u8 = 9;

/// Three in four cells have all their neighbours in their ancestor of so many orders up.
const ORDERS_TO_A_BLOCK: u8 = 4;

/// Cells of one order that hold some rows. Each is wider than the radius that they were made for.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "Steps", try_from = "Steps")]
pub struct Spots {
    order: u8,
    /// The first key of each cell, in order.
    keys: Arc<[Key]>,
    /// Rough cells that hold those and their neighbours, in order, once a comparison has needed them.
    around: OnceLock<Arc<[Cell]>>,
}

impl PartialEq for Spots {
    fn eq(&self, other: &Self) -> bool {
        (self.order, &self.keys) == (other.order, &other.keys)
    }
}

impl Eq for Spots {}

/// The order, and how far each cell's index is from the one before.
type Steps = (u8, Vec<u64>);

impl Spots {
    /// Those of the rows with these `keys`, which are in order.
    pub fn of(keys: &[Key], radius: Radius) -> Self {
        let order = Cell::point(0).surroundings(radius.angle()).map(Cell::order).min();
        Self::within(keys, order.unwrap_or(0), MOST_CELLS)
    }

    /// Those of rows that may be anywhere.
    pub fn everywhere() -> Self {
        Self::within(&Vec::from_iter(Cell::faces().map(|face| face.keys().start)), 0, MOST_CELLS)
    }

    /// The finest cells, of this `order` or larger, of which the `keys` need at `most` so many.
    fn within(keys: &[Key], finest: u8, most: usize) -> Self {
        // How many keys are in another cell than the one before, from each order on.
        let mut partings = [0; Cell::DEEPEST_ORDER as usize + 1];
        for (key, next) in keys.iter().zip(keys.iter().skip(1)).filter(|_| keys.len() > most) {
            let Some(bit) = (key ^ next).checked_ilog2() else { continue };
            partings[usize::from(Cell::DEEPEST_ORDER.saturating_sub(bit as u8 / 2))] += 1;
        }
        let fits = |order: &u8| partings[..=usize::from(*order)].iter().sum::<usize>() < most;
        let order = (0..=finest).rev().find(fits).unwrap_or(0);
        let mut keys =
            Vec::from_iter(keys.iter().map(|&key| Cell::containing(key, order).keys().start));
        keys.dedup();
        Self { order, keys: keys.into(), around: OnceLock::new() }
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
        let Self { order, keys, .. } = self.in_at_most(64);
        let around = keys.iter().flat_map(|&key| Cell::containing(key, order).with_neighbours());
        let mut around = Vec::from_iter(around);
        around.sort_unstable();
        around.dedup();
        around
    }

    /// False only if no row of these is within either's radius of a row of the `other`.
    ///
    /// The two lists leap over each other, so the work grows only with their common border.
    /// If one set is compared with many, it should be `self`.
    pub fn are_near(&self, other: &Self) -> bool {
        if other.order < self.order {
            return other.are_near(self);
        }
        let (mut around, mut theirs) = (self.around(), &other.keys[..]);
        while let Some(&next) = theirs.first() {
            around = &around[around.partition_point(|cell| cell.keys().end <= next)..];
            let Some(cell) = around.first() else { break };
            let inside = rows_in(theirs, cell.keys());
            if theirs[inside.clone()].iter().any(|&key| self.touches(key)) {
                return true;
            }
            theirs = &theirs[inside.end..];
        }
        false
    }

    /// Whether the cell of its order that has `key` is one of its own, or touches one.
    fn touches(&self, key: Key) -> bool {
        let has_any = |cell: Cell| !rows_in(&self.keys, cell.keys()).is_empty();
        let cell = Cell::containing(key, self.order);
        surrounding(cell, self.order.saturating_sub(ORDERS_TO_A_BLOCK)).is_none_or(has_any)
            && cell.with_neighbours().any(has_any)
    }

    fn around(&self) -> &[Cell] {
        self.around.get_or_init(|| {
            let (order, mut around) = (self.order.min(ROUGH_ORDER), Vec::new());
            for cell in self.keys.iter().map(|&key| Cell::containing(key, self.order)) {
                let rough = |near: Cell| Cell::containing(near.keys().start, order);
                match surrounding(cell, order) {
                    Some(own) if around.last() == Some(&own) => {}
                    Some(own) => around.push(own),
                    None => around.extend(cell.with_neighbours().map(rough)),
                }
            }
            around.sort_unstable();
            around.dedup();
            around.into()
        })
    }
}

/// The ancestor of `cell` that has this `order`, if all the cell's neighbours are in that too.
fn surrounding(cell: Cell, order: u8) -> Option<Cell> {
    // An index has the bits of the cell's column and its row in turn.
    let last = 0x5555_5555_5555_5555 & ((1_u64 << (2 * (cell.order() - order))) - 1);
    let is_at_an_edge = |bits: u64| bits & last == 0 || bits & last == last;
    let is_inside = !is_at_an_edge(cell.index()) && !is_at_an_edge(cell.index() >> 1);
    is_inside.then(|| Cell::containing(cell.keys().start, order))
}

impl From<Spots> for Steps {
    fn from(Spots { order, keys, .. }: Spots) -> Self {
        let indices = keys.iter().map(|&key| Cell::containing(key, order).index());
        let steps = indices.scan(0, |last, index| Some(index - std::mem::replace(last, index)));
        (order, steps.collect())
    }
}

impl TryFrom<Steps> for Spots {
    type Error = Error;

    fn try_from((order, steps): Steps) -> Result<Self> {
        // The cells are in order, so if the last exists, all do.
        let last = steps.iter().fold(0, |sum, &step| step.saturating_add(sum));
        let keys = Cell::new(order, last)?.keys();
        let (width, mut index) = (keys.end - keys.start, 0);
        let key = |step| {
            index += step;
            index * width
        };
        Ok(Self { order, keys: steps.into_iter().map(key).collect(), around: OnceLock::new() })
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
    fn too_many_spots_become_the_finest_cells_of_which_there_are_few_enough() {
        let hash = |row: u64| xxhash_rust::xxh3::xxh3_64(&row.to_le_bytes()) >> (4 + row % 40);
        let mut keys = Vec::from_iter((0..500).map(hash));
        keys.sort_unstable();
        for most in 1..600 {
            let Spots { order, keys: kept, .. } = Spots::within(&keys, 20, most);
            assert!(kept.len() <= most || order == 0);
            assert!(order == 20 || Spots::within(&keys, order + 1, 500).cell_count() > most);
        }
    }

    #[test]
    fn cells_are_near_just_if_they_touch_even_at_the_edges_of_rough_cells_and_faces() {
        let mut counts = [0; 2];
        for (order, index) in [(0, 4), (3, 77), (9, 4095), (12, 1 << 24), (17, (9 << 30) - 1)] {
            let mut cells = vec![Cell::new(order, index).unwrap()];
            for _ in 0..4 {
                cells = cells.into_iter().flat_map(Cell::with_neighbours).collect();
                cells.sort_unstable();
                cells.dedup();
            }
            for (ours, theirs) in cells.iter().flat_map(|a| cells.iter().map(move |b| (a, b))) {
                let do_touch = ours.with_neighbours().any(|near| near == *theirs);
                let ours = Spots::within(&[ours.keys().start], order, 1);
                let theirs = Spots::within(&[theirs.keys().end - 1], order + 2, 1);
                assert_eq!([ours.are_near(&theirs), theirs.are_near(&ours)], [do_touch; 2]);
                counts[usize::from(do_touch)] += 1;
            }
        }
        assert!(counts.iter().all(|&count| count > 1000), "{counts:?}");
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
