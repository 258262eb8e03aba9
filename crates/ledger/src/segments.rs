//! What the ledger knows of segments, and how a catalog's are found by cell.

use std::ops::Bound;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use skyweave_sky::Cell;
use skyweave_store::SegmentId;

use crate::{Holders, Version};

/// The rows of one batch for one cell. A crowded cell has several segments, which share no row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    /// Its name on any disk.
    pub id: SegmentId,
    /// The cell that it was cut for, which may since have split.
    pub cell: Cell,
    /// How many of its rows are at home in the cell.
    pub home_rows: u32,
    /// How many are copies of rows that are at home nearby.
    pub margin_rows: u32,
    /// The disks that had confirmed it when it was committed.
    pub holders: Holders,
}

/// Segments with the versions that committed them. Cloning is cheap.
#[derive(Clone, Debug, Default)]
pub struct SegmentIndex(OrdMap<(Cell, Version, SegmentId), Segment>);

impl SegmentIndex {
    /// Adds a segment that is visible from `version` on.
    pub fn insert(&mut self, version: Version, segment: Segment) {
        self.0.insert((segment.cell, version, segment.id), segment);
    }

    /// The segments that were cut for `cell` or for a cell that contains it. Between them they have
    /// each row of the cell and of its margin exactly once.
    pub fn containing(&self, cell: Cell) -> impl Iterator<Item = (Version, &Segment)> {
        let cut_for = |cell| self.from(cell).take_while(move |(_, segment)| segment.cell == cell);
        cell.ancestors().chain([cell]).flat_map(cut_for)
    }

    /// The segments whose cells share any key with `cell`.
    pub fn overlapping(&self, cell: Cell) -> impl Iterator<Item = (Version, &Segment)> {
        let inside = self.from(cell).take_while(move |(_, segment)| cell.contains(segment.cell));
        self.containing(cell).filter(move |(_, segment)| segment.cell != cell).chain(inside)
    }

    /// Every segment, in order of cell.
    pub fn iter(&self) -> impl Iterator<Item = (Version, &Segment)> {
        self.0.iter().map(|((_, version, _), segment)| (*version, segment))
    }

    /// About how many rows are at home in `cell`, taking those of a larger cell to be evenly spread.
    pub fn estimate_rows(&self, cell: Cell) -> u64 {
        let share = |segment: &Segment| {
            u64::from(segment.home_rows) >> (2 * cell.order().saturating_sub(segment.cell.order()))
        };
        self.overlapping(cell).map(|(_, segment)| share(segment)).sum()
    }

    fn from(&self, cell: Cell) -> impl Iterator<Item = (Version, &Segment)> {
        let start = Bound::Included((cell, Version(0), SegmentId::LOWEST));
        self.0
            .range((start, Bound::Unbounded))
            .map(|((_, version, _), segment)| (*version, segment))
    }
}
