//! How many rows a node reads for each cell, so that the steward can split the busy ones.
//!
//! A split is for good, and moves rows. So the queries of a cell's heaviest user are left out: it
//! takes visits, or several astronomers, to make a cell busy.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_protocol::User;
use skyweave_query::{Task, Unit, slices_of};
use skyweave_sky::Cell;

/// Longer than any one query keeps a cell busy.
const WINDOW_SECONDS: u64 = 10;

const CELLS_REPORTED: usize = 16;

#[derive(Default)]
pub(super) struct Traffic {
    rows_so_far: Mutex<BTreeMap<Cell, Rows>>,
    busiest: Mutex<Vec<(Cell, u64)>>,
}

/// The rows that were read of one cell.
#[derive(Default)]
struct Rows {
    for_visits: u64,
    for_users: BTreeMap<User, u64>,
}

impl Rows {
    fn that_count(&self) -> u64 {
        let users = || self.for_users.values();
        self.for_visits + users().sum::<u64>() - users().max().unwrap_or(&0)
    }
}

impl Traffic {
    /// Counts a bundle of units, in which those of each cell are together.
    pub(super) fn count(&self, task: &Task, units: &[Unit], user: &User) {
        // A saved result's segment is never divided, so no split would spread the reading of it.
        if task.binding().layouts.iter().any(|layout| layout.is_saved()) {
            return;
        }
        let user = (!task.is_receipt()).then_some(user);
        units.chunk_by(|a, b| a.keys() == b.keys()).for_each(|units| self.count_cell(units, user));
    }

    fn count_cell(&self, units: &[Unit], user: Option<&User>) {
        let Some(cell) = units.first().map(Unit::cell) else { return };
        let mut seen = BTreeSet::new();
        let slices = slices_of(units).filter(|(_, of)| seen.insert(of.segment));
        let rows: u64 = slices.map(|(_, slice)| slice.rows.len() as u64).sum();
        let mut so_far = self.rows_so_far.lock();
        let Rows { for_visits, for_users } = so_far.entry(cell).or_default();
        *user.map_or(for_visits, |user| for_users.entry(user.clone()).or_default()) += rows;
    }

    /// The busiest cells of the last whole window, with their rows a second.
    pub(super) fn busiest(&self) -> Vec<(Cell, u64)> {
        self.busiest.lock().clone()
    }

    pub(super) async fn keep_measuring(&self) {
        loop {
            tokio::time::sleep(Duration::from_secs(WINDOW_SECONDS)).await;
            let counted = std::mem::take(&mut *self.rows_so_far.lock()).into_iter();
            let mut rates: Vec<_> =
                counted.map(|(of, rows)| (of, rows.that_count() / WINDOW_SECONDS)).collect();
            rates.sort_by_key(|&(_, rate)| std::cmp::Reverse(rate));
            rates.truncate(CELLS_REPORTED);
            *self.busiest.lock() = rates;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::datatypes::{DataType, Field, Schema};
    use skyweave_ledger::Layout;
    use skyweave_query::{Binding, Query, Slice, Source};
    use skyweave_sky::EVERY_KEY;
    use skyweave_store::SegmentId;

    use super::*;

    #[test]
    fn reading_a_saved_result_makes_no_cell_busy() {
        let schema = Schema::new(vec![Field::new("pairs", DataType::Int64, true)]);
        let query = Query::search(Source::Catalog("saved".into()));
        let (is_of_batches, is_count, pushdown, versions, shown, holders) = Default::default();
        let layouts = vec![Arc::new(Layout::saved(schema.into()))];
        let task = Task::new(Binding {
            is_for_group: false,
            is_spread: false,
            query,
            layouts,
            is_of_batches,
            is_count,
            pushdown,
        })
        .unwrap();
        let (segment, keys) = (SegmentId::LOWEST, EVERY_KEY);
        let left = Slice {
            numbering: None,
            near: None,
            usage: None,
            merged: None,
            segment,
            versions,
            shown,
            keys,
            rows: 0..1000,
            holders,
            places: None,
        };
        let unit = Unit { left, right: [].into(), rivals: [].into(), is_for_unmatched: false };
        let traffic = Traffic::default();
        traffic.count(&task, &[unit], &User::default());
        assert!(traffic.rows_so_far.lock().is_empty());
    }

    #[test]
    fn no_one_user_can_make_a_cell_busy() {
        let for_users = [("a".into(), 20), ("flooder".into(), 1 << 40), ("b".into(), 300)].into();
        assert_eq!(Rows { for_visits: 1, for_users }.that_count(), 321);
    }
}
