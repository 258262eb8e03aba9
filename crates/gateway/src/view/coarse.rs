//! Where a catalog is so sparse that one segment should serve many cells.
//!
//! All catalogs share the tiling, so a small one would leave a segment of a few rows in each cell that
//! it touches. A *coarse* segment is cut for an ancestor of those cells. Queries read it just as they
//! do one whose cell has split, and the steward does not divide it. See journal/0970.

use std::collections::{BTreeMap, BTreeSet};

use skyweave_ledger::{Catalog, OwnerId, Segment, SegmentIndex, State};
use skyweave_sky::{Cell, Tiling};

use super::debt::{FEWEST_MERGED, SMALL_BYTES};
use crate::Upkeep;

/// A coarse segment serves at least this many cells of the tiling.
const FEWEST_CELLS: usize = 16;

/// With less than this in a cell, a segment costs more to name and to store than its rows do.
const TINY_BYTES: u64 = 4 << 10;

/// A query looks for its rows in each of those cells, so at least one in so many must have any.
const MOST_CELLS_PER_FILLED_CELL: usize = 8;

/// It is divided only once it has outgrown the limits this many times, so the two never alternate.
const SLACK: u64 = 4;

/// Whether the store would have too many segments if each catalog had one in each cell. Until then
/// none is coarse, for a match is quickest where both sides are on the same nodes.
pub(crate) fn is_crowded(state: &State, upkeep: &Upkeep) -> bool {
    let catalogs = state.catalogs.kept().filter(|catalog| !catalog.layout.is_saved()).count();
    3 * state.tiling.splits() * catalogs >= upkeep.most_fine_segments
}

/// The catalogs that are not coarse even in a crowded store. Batches are matched with them, or they have
/// hidden rows, or they belong to another catalog, as its objects do. A receipt is quick only if its
/// rows are on the nodes of its cells.
#[derive(Default)]
pub struct Matched {
    /// Each catalog as it last was, and the names that its latest batches were matched with.
    by_catalog: BTreeMap<OwnerId, (Catalog, BTreeSet<String>)>,
    /// The catalogs that are none of those, if the store is crowded.
    others: BTreeSet<OwnerId>,
}

impl Matched {
    /// Those of `state`.
    pub fn of(state: &State, upkeep: &Upkeep) -> Self {
        let mut matched = Self::default();
        matched.catch_up(state, upkeep);
        matched
    }

    /// Takes in what has changed up to `state`, and gives the catalogs that have come or gone.
    pub(crate) fn catch_up(&mut self, state: &State, upkeep: &Upkeep) -> Vec<OwnerId> {
        let mut earlier = std::mem::take(&mut self.by_catalog);
        for catalog in state.catalogs.iter() {
            let known = earlier.remove(&catalog.id());
            let known = known.filter(|(was, _)| was.unfiled.ptr_eq(&catalog.unfiled));
            let names = known.map_or_else(|| names_matched(catalog), |(_, names)| names);
            self.by_catalog.insert(catalog.id(), (catalog.clone(), names));
        }
        let names = BTreeSet::from_iter(self.by_catalog.values().flat_map(|(_, names)| names));
        let is_crowded = is_crowded(state, upkeep);
        let is_matched = |catalog: &Catalog| {
            catalog.name.contains('@')
                || catalog.has_tombstones()
                || catalog.layout.is_saved()
                || (catalog.dropped.is_none() && names.contains(&catalog.name))
        };
        let others = state.catalogs.kept().filter(|of| is_crowded && !is_matched(of));
        let earlier = std::mem::replace(&mut self.others, others.map(Catalog::id).collect());
        earlier.symmetric_difference(&self.others).copied().collect()
    }

    pub(crate) fn contains(&self, catalog: &Catalog) -> bool {
        !self.others.contains(&catalog.id())
    }

    /// Whether the segments that `catalog` has for `cell` are to be divided among smaller cells.
    pub fn awaits_division(&self, tiling: &Tiling, catalog: &Catalog, cell: Cell) -> bool {
        let is_sparse = || {
            let heap = Heap::within(&catalog.segments, cell, SLACK, usize::MAX);
            heap.and_then(|heap| heap.cells_served(tiling, SLACK)).is_some()
        };
        catalog.dropped.is_none()
            && tiling.is_split(cell)
            && (self.contains(catalog) || !is_sparse())
    }
}

fn names_matched(catalog: &Catalog) -> BTreeSet<String> {
    let matches = catalog.unfiled.values().flat_map(|batch| batch.matches.iter());
    BTreeSet::from_iter(matches.map(|of| &of.catalog)).into_iter().cloned().collect()
}

/// All the segments that a catalog has for one cell and for the cells within it.
pub(crate) struct Heap<'a> {
    cell: Cell,
    pub(crate) segments: Vec<&'a Segment>,
    bytes: u64,
}

impl<'a> Heap<'a> {
    /// None if they are more than `most_segments`, or than so many `times` a small segment.
    fn within(
        index: &'a SegmentIndex,
        cell: Cell,
        times: u64,
        most_segments: usize,
    ) -> Option<Self> {
        let mut heap = Self { cell, segments: Vec::new(), bytes: 0 };
        for segment in index.cut_within(cell) {
            heap.bytes += segment.bytes;
            heap.segments.push(segment);
            if heap.bytes > times * SMALL_BYTES || heap.segments.len() > most_segments {
                return None;
            }
        }
        Some(heap)
    }

    /// Those within `cell`, if they should become one.
    pub(crate) fn to_gather(
        (index, most_segments): (&'a SegmentIndex, usize),
        tiling: &Tiling,
        cell: Cell,
    ) -> Option<Self> {
        Self::within(index, cell, 1, most_segments).filter(|heap| heap.is_worth_gathering(tiling))
    }

    /// How many cells one segment would serve, unless it would be too large or too empty for them.
    fn cells_served(&self, tiling: &Tiling, times: u64) -> Option<usize> {
        let rows: usize = self.segments.iter().map(|of| of.home_rows as usize).sum();
        let most = MOST_CELLS_PER_FILLED_CELL * rows;
        let cells = tiling.cells_in(self.cell).take(most + 1).count();
        let is_tiny = self.bytes <= times * TINY_BYTES * cells as u64;
        (is_tiny && (FEWEST_CELLS..=most).contains(&cells)).then_some(cells)
    }

    fn is_worth_gathering(&self, tiling: &Tiling) -> bool {
        let mut parts = Vec::from_iter(self.segments.iter().map(|of| of.cell));
        parts.dedup();
        let filled = || {
            let count = |&of| if tiling.is_split(of) { tiling.cells_in(of).count() } else { 1 };
            MOST_CELLS_PER_FILLED_CELL * parts.iter().map(count).sum::<usize>()
        };
        parts.len() >= FEWEST_MERGED
            && self.cells_served(tiling, 1).is_some_and(|cells| cells <= filled())
    }
}

/// The ancestors of `cells` whose segments should become one. Some may lie within others.
pub(crate) fn cells_to_gather(
    (index, most_segments): (&SegmentIndex, usize),
    tiling: &Tiling,
    cells: impl Iterator<Item = Cell>,
) -> BTreeSet<Cell> {
    let (mut seen, mut found) = (BTreeSet::new(), BTreeSet::new());
    for cell in cells {
        let unseen = cell.ancestors().rev().take_while(|&ancestor| seen.insert(ancestor));
        let heaps = unseen.map_while(|ancestor| Heap::within(index, ancestor, 1, most_segments));
        found.extend(heaps.filter(|heap| heap.is_worth_gathering(tiling)).map(|heap| heap.cell));
    }
    found
}
