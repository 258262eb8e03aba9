//! Where to cut the sky, so that a client can read a large answer through several gateways at once.

use skyweave_ledger::{State, Version};
use skyweave_query::{Query, Source};
use skyweave_sky::{Cell, Key, Overlap};

use super::Gateway;

/// So many can be dealt evenly to two, three or four gateways.
const STRIPES: u64 = 12;

/// A query with fewer left rows than this many full cells is not worth more than one place.
const LEAST_FULL_CELLS: u64 = 8;

/// The cuts change no answer, so a sample of the cells is good enough to place them.
const MOST_CELLS_WEIGHED: usize = 512;

impl Gateway {
    /// The keys that divide the left rows of `query` about evenly, or none if they are few.
    pub(super) fn cuts_for(&self, query: &Query, state: &State, version: Version) -> Vec<Key> {
        let (Source::Catalog(name), None) = (&query.left, &query.batch) else { return Vec::new() };
        let left = state.catalogs.at(name, version).ok().filter(|left| !left.layout.is_saved());
        // These are chosen outside any turn, so they must be quick to find.
        let Some(left) = left.filter(|_| !query.has_costly_region()) else { return Vec::new() };
        let is_wanted =
            |cell| query.region.as_ref().is_none_or(|region| region.overlap(cell) != Overlap::None);
        let cells: Vec<Cell> = state.tiling.cells(is_wanted).collect();
        let (step, mut rows) = (cells.len() / MOST_CELLS_WEIGHED + 1, 0);
        let weigh = |&cell: &Cell| {
            rows += left.segments.estimate_rows(cell) * step as u64;
            (cell.keys().end, rows)
        };
        let rows_before: Vec<(Key, u64)> = cells.iter().step_by(step).map(weigh).collect();
        if rows / LEAST_FULL_CELLS < self.settings.tiling.rows_per_cell {
            return Vec::new();
        }
        let cut =
            |number| rows_before.iter().find(|(_, before)| *before >= rows * number / STRIPES);
        (1..STRIPES).filter_map(cut).map(|(key, _)| *key).collect()
    }
}
