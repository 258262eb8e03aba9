//! Running totals of the ledger's segments, which are kept up to date from what has changed.
//!
//! The debt and `health` read these, so neither goes through every segment. See journal/0862.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use skyweave_ledger::{Catalogs, Difference, Holders, OwnerId, State};
use skyweave_sky::Cell;

use super::debt::{FEWEST_MERGED, SMALL_BYTES};

/// One gateway's totals, for all its parts. Use it only on a thread that may wait.
#[derive(Default)]
pub(crate) struct Inventory(Mutex<(Catalogs, Totals)>);

impl Inventory {
    /// What `read` makes of the totals of `state`, which need not be the latest that they have seen.
    pub(crate) fn at<T>(&self, state: &State, read: impl FnOnce(&Totals) -> T) -> T {
        let (counted, totals) = &mut *self.0.lock();
        state.catalogs.differences_from(counted, |difference| totals.note(difference));
        counted.clone_from(&state.catalogs);
        read(totals)
    }
}

#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Totals {
    /// What each set of disks has in common. There are about as many sets as cells, at most.
    pub(crate) by_holders: BTreeMap<Holders, Holding>,
    /// Only the catalogs and loads that have small segments.
    pub(crate) small: BTreeMap<OwnerId, Small>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Holding {
    pub(crate) segments: u64,
    pub(crate) rows: u64,
}

/// The small segments of one catalog or load.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Small {
    in_cell: BTreeMap<Cell, u32>,
    /// How many cells have each number of them.
    cells_with: BTreeMap<u32, u32>,
}

impl Totals {
    fn note(&mut self, Difference { owner, segment, has_come, is_cut }: Difference<'_>) {
        let step = |total: u64, by: u64| if has_come { total + by } else { total - by };
        change(&mut self.by_holders, segment.holders.clone(), |Holding { segments, rows }| {
            (*segments, *rows) = (step(*segments, 1), step(*rows, segment.rows().into()));
        });
        if is_cut && segment.bytes <= SMALL_BYTES {
            change(&mut self.small, owner, |small| small.note(segment.cell, has_come));
        }
    }
}

impl Small {
    fn note(&mut self, cell: Cell, has_come: bool) {
        change(&mut self.in_cell, cell, |count| {
            if *count > 0 {
                change(&mut self.cells_with, *count, |cells| *cells -= 1);
            }
            *count = if has_come { *count + 1 } else { *count - 1 };
            if *count > 0 {
                change(&mut self.cells_with, *count, |cells| *cells += 1);
            }
        });
    }

    /// How many share their cell with too few others to be merged, and how many do not.
    pub(crate) fn scattered_and_unmerged(&self) -> [usize; 2] {
        let mut sums = [0; 2];
        for (&count, &cells) in &self.cells_with {
            sums[usize::from(count as usize >= FEWEST_MERGED)] += count as usize * cells as usize;
        }
        sums
    }

    /// The most that wait to be merged in one cell.
    pub(crate) fn most_unmerged_in_a_cell(&self) -> usize {
        let most = self.cells_with.last_key_value().map(|(&count, _)| count as usize);
        most.filter(|&count| count >= FEWEST_MERGED).unwrap_or(0)
    }
}

/// Changes a value of a map that leaves out those which are empty.
pub(crate) fn change<Key: Ord + Clone, Value: Default + PartialEq>(
    map: &mut BTreeMap<Key, Value>,
    key: Key,
    how: impl FnOnce(&mut Value),
) {
    let value = map.entry(key.clone()).or_default();
    how(value);
    if *value == Value::default() {
        map.remove(&key);
    }
}
