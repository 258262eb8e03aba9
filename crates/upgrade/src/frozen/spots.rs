//! Where some rows are, finely enough to tell a camera's neighbouring detectors apart.
//!
//! Every follower of the ledger compares these, so the comparison uses only integers.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};
use skyweave_sky::{Cell, Key, rows_in};

/// Cells of one order that hold some rows. Each is wider than the radius that they were made for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Steps", try_from = "Steps")]
pub(crate) struct Spots {
    order: u8,
    /// The first key of each cell, in order.
    keys: Arc<[Key]>,
}

/// The order, and how far each cell's index is from the one before.
type Steps = (u8, Vec<u64>);

impl Spots {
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
    pub(crate) fn are_near(&self, other: &Self) -> bool {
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
    match theirs {
        [] => false,
        &[only] => Cell::containing(only, order).with_neighbours().any(has_ours),
        _ => {
            cell.with_neighbours().any(has_ours)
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
