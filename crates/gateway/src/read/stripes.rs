//! Where to cut the sky, so that a client can read a large answer through several gateways at once.

use skyweave_ledger::{State, Version};
use skyweave_query::{Query, Source};
use skyweave_sky::{Cell, Key, Overlap};

use super::Reader;

/// So many can be dealt evenly to two, three or four gateways.
const STRIPES: u64 = 12;

/// A query with fewer left rows than this many full cells is not worth more than one place.
const LEAST_FULL_CELLS: u64 = 8;

/// The cuts change no answer, so a sample of the cells is good enough to place them.
const MOST_CELLS_WEIGHED: usize = 512;

impl Reader {
    /// The keys that divide the left rows of `query` about evenly, into so many `partitions`. Without
    /// those, they are for stripes, and there are none if the rows are few.
    pub(super) fn cuts_for(
        &self,
        query: &Query,
        state: &State,
        version: Version,
        partitions: Option<u16>,
    ) -> Vec<Key> {
        let (Source::Catalog(name), None) = (&query.left, &query.batch) else { return Vec::new() };
        let Ok(left) = state.catalogs.at(name, version) else { return Vec::new() };
        // These are chosen outside any turn, so they must be quick to find.
        let is_costly = query.has_costly_region();
        if partitions.is_none() && (is_costly || left.layout.is_saved()) {
            return Vec::new();
        }
        let (parts, mut rows) = (partitions.map_or(STRIPES, u64::from), 0);
        let mut add = |cell: Cell, more: u64| {
            rows += more;
            (cell.keys().end, rows)
        };
        let rows_before: Vec<(Key, u64)> = if left.layout.is_saved() {
            let home = |point: Cell| state.tiling.home(point.keys().start);
            left.segments.iter().map(|of| add(home(of.cell), of.home_rows.into())).collect()
        } else {
            let region = query.region.as_ref().filter(|_| !is_costly);
            let is_wanted =
                |cell| region.is_none_or(|region| region.overlap(cell) != Overlap::None);
            let cells: Vec<Cell> = state.tiling.cells(is_wanted).collect();
            let step = cells.len() / MOST_CELLS_WEIGHED.max(4 * parts as usize) + 1;
            let weigh = |&cell: &Cell| add(cell, left.segments.estimate_rows(cell) * step as u64);
            cells.iter().step_by(step).map(weigh).collect()
        };
        if partitions.is_none() && rows / LEAST_FULL_CELLS < self.view.settings.tiling.rows_per_cell
        {
            return Vec::new();
        }
        let cut = |number| {
            rows_before.get(rows_before.partition_point(|(_, sum)| *sum < rows * number / parts))
        };
        (1..parts).filter_map(cut).map(|(key, _)| *key).collect()
    }
}
