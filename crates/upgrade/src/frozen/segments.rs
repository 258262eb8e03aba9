//! What the ledger knows of segments, and how a catalog's are found by cell.

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use skyweave_sky::Cell;
use skyweave_store::SegmentId;

use super::{Holders, Logged, Shape, Versions};

/// Some rows of one cell, and of its margin. The segments of a cell share no row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Segment {
    /// Its name on any disk.
    pub(crate) id: SegmentId,
    /// The cell that it was cut for, which may since have split.
    pub(crate) cell: Cell,
    /// The versions that committed its rows. If they are mixed, a last column has each row's.
    pub(crate) versions: Versions,
    /// Which of its catalog's layouts it was written with.
    pub(crate) shape: Shape,
    /// How many of its rows are at home in the cell.
    pub(crate) home_rows: u32,
    /// How many are copies of rows that are at home nearby.
    pub(crate) margin_rows: u32,
    /// About how large it is.
    pub(crate) bytes: u64,
    /// The disks that have confirmed it.
    pub(crate) holders: Holders,
    /// Set if it is a log segment. Its cell is then only a point, and its rows are elsewhere.
    pub(crate) log: Option<Arc<Logged>>,
}

/// Finds a segment in its index.
pub(crate) type SegmentKey = (Cell, SegmentId);

impl Segment {
    /// Whether a last column tells the batches of its rows apart.
    pub(crate) fn has_version_column(&self) -> bool {
        self.versions.is_mixed() || self.log.is_some()
    }

    /// How many of its home rows are of batches that were committed.
    pub(crate) fn committed_rows(&self) -> u32 {
        self.home_rows.saturating_sub(self.log.as_ref().map_or(0, |log| log.void_rows))
    }

    /// Cells that hold all its home rows, in order and apart.
    pub(crate) fn homes(&self) -> &[Cell] {
        self.log.as_ref().map_or(std::slice::from_ref(&self.cell), |log| &log.footprint)
    }

    /// How many rows it has, margin included.
    pub(crate) fn rows(&self) -> u32 {
        self.home_rows + self.margin_rows
    }

    /// What finds it.
    pub(crate) fn key(&self) -> SegmentKey {
        (self.cell, self.id)
    }
}

/// Segments, found by where their rows are. Cloning is cheap.
#[derive(Clone, Debug, Default)]
pub(crate) struct SegmentIndex {
    cut: OrdMap<SegmentKey, Segment>,
    tail: OrdMap<SegmentKey, Segment>,
    /// Each cell of each log segment's footprint.
    footprints: OrdSet<(Cell, Option<SegmentKey>)>,
}

impl SegmentIndex {
    /// Adds a segment.
    pub(crate) fn insert(&mut self, segment: Segment) {
        let key = segment.key();
        if segment.log.is_none() {
            self.cut.insert(key, segment);
        } else {
            self.footprints.extend(segment.homes().iter().map(|&home| (home, Some(key))));
            self.tail.insert(key, segment);
        }
    }

    /// The segment that `key` finds.
    pub(crate) fn get(&self, key: SegmentKey) -> Option<&Segment> {
        self.cut.get(&key).or_else(|| self.tail.get(&key))
    }

    /// Takes out the segment that `key` finds.
    pub(crate) fn remove(&mut self, key: SegmentKey) -> Option<Segment> {
        let Some(log) = self.tail.remove(&key) else { return self.cut.remove(&key) };
        for &home in log.homes() {
            self.footprints.remove(&(home, Some(key)));
        }
        Some(log)
    }

    /// The segments that were cut for `cell` or for a cell that contains it. Between them they have
    /// each row of the cell and of its margin exactly once, but for those that are in the tail.
    pub(crate) fn containing(&self, cell: Cell) -> impl Iterator<Item = &Segment> {
        let cut_for = |cell| self.from(cell).take_while(move |segment| segment.cell == cell);
        cell.ancestors().chain([cell]).flat_map(cut_for)
    }

    /// The segments that may have rows at home in `cell`, log segments included.
    pub(crate) fn overlapping(&self, cell: Cell) -> impl Iterator<Item = &Segment> {
        self.cut_overlapping(cell).chain(self.tail_overlapping(cell))
    }

    /// The same, with only log segments.
    pub(crate) fn tail_overlapping(&self, cell: Cell) -> impl Iterator<Item = &Segment> {
        self.logs(self.footprints_over(cell))
    }

    /// The same, without log segments.
    pub(crate) fn cut_overlapping(&self, cell: Cell) -> impl Iterator<Item = &Segment> {
        let inside = self.from(cell).take_while(move |segment| cell.contains(segment.cell));
        self.containing(cell).filter(move |segment| segment.cell != cell).chain(inside)
    }

    /// How many segments there are. This takes no time.
    pub(crate) fn count(&self) -> usize {
        self.cut.len() + self.tail.len()
    }

    /// Every segment: the cut ones, and then the tail.
    pub(crate) fn iter(&self) -> impl Iterator<Item = &Segment> {
        self.cut().chain(self.tail())
    }

    /// All but the log segments, in order of cell.
    pub(crate) fn cut(&self) -> impl Iterator<Item = &Segment> {
        self.cut.values()
    }

    /// The log segments.
    pub(crate) fn tail(&self) -> impl ExactSizeIterator<Item = &Segment> {
        self.tail.values()
    }

    fn from(&self, cell: Cell) -> impl Iterator<Item = &Segment> {
        self.cut.range((cell, SegmentId::LOWEST)..).map(|(_, segment)| segment)
    }

    /// The cells of footprints that share any key with `cell`, each with its log segment.
    fn footprints_over(&self, cell: Cell) -> impl Iterator<Item = (Cell, Option<SegmentKey>)> {
        let from = |cell| self.footprints.range((cell, None)..).copied();
        let ancestors = cell.ancestors().filter(|_| !self.tail.is_empty());
        let around =
            ancestors.flat_map(move |of| from(of).take_while(move |(home, _)| *home == of));
        around.chain(from(cell).take_while(move |(home, _)| cell.contains(*home)))
    }

    fn logs(
        &self,
        homes: impl Iterator<Item = (Cell, Option<SegmentKey>)>,
    ) -> impl Iterator<Item = &Segment> {
        let keys = BTreeSet::from_iter(homes.filter_map(|(_, key)| key));
        keys.into_iter().filter_map(|key| self.tail.get(&key))
    }
}

impl FromIterator<Segment> for SegmentIndex {
    fn from_iter<I: IntoIterator<Item = Segment>>(segments: I) -> Self {
        let mut index = Self::default();
        segments.into_iter().for_each(|segment| index.insert(segment));
        index
    }
}

impl Serialize for SegmentIndex {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.iter().collect::<Vec<_>>().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for SegmentIndex {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Vec::<Segment>::deserialize(deserializer)?.into_iter().collect())
    }
}
