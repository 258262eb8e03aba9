//! How many rows a node reads for each cell, so that the steward can split the busy ones.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_query::Unit;
use skyweave_sky::Cell;

/// Longer than any one query keeps a cell busy.
const WINDOW_SECONDS: u64 = 10;

const CELLS_REPORTED: usize = 16;

#[derive(Default)]
pub(super) struct Traffic {
    rows_so_far: Mutex<BTreeMap<Cell, u64>>,
    busiest: Mutex<Vec<(Cell, u64)>>,
}

impl Traffic {
    /// Counts a bundle of units, in which those of each cell are together.
    pub(super) fn count(&self, units: &[Unit]) {
        units.chunk_by(|a, b| a.left.keys == b.left.keys).for_each(|units| self.count_cell(units));
    }

    fn count_cell(&self, units: &[Unit]) {
        let Some(cell) = units.first().map(Unit::cell) else { return };
        let mut seen = BTreeSet::new();
        let slices = units.iter().flat_map(Unit::slices).filter(|(_, of)| seen.insert(of.segment));
        let rows: u64 = slices.map(|(_, slice)| slice.rows.len() as u64).sum();
        *self.rows_so_far.lock().entry(cell).or_default() += rows;
    }

    /// The busiest cells of the last whole window, with their rows a second.
    pub(super) fn busiest(&self) -> Vec<(Cell, u64)> {
        self.busiest.lock().clone()
    }

    pub(super) async fn keep_measuring(&self) {
        loop {
            tokio::time::sleep(Duration::from_secs(WINDOW_SECONDS)).await;
            let counted = std::mem::take(&mut *self.rows_so_far.lock()).into_iter();
            let mut rates: Vec<_> = counted.map(|(of, rows)| (of, rows / WINDOW_SECONDS)).collect();
            rates.sort_by_key(|&(_, rate)| std::cmp::Reverse(rate));
            rates.truncate(CELLS_REPORTED);
            *self.busiest.lock() = rates;
        }
    }
}
