//! What the ledger knows of segments, and how a catalog's are found by cell.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::RecordBatch;
use imbl::OrdMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use skyweave_sky::{Angle, Cell};
use skyweave_store::{SegmentId, batch_bytes};

use crate::footprints::{Block, Footprints};
use crate::{Holders, Logged, Shape, Sifted, Version, Versions};

/// Some rows of one cell, and of its margin. The segments of a cell share no row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    /// Its name on any disk.
    pub id: SegmentId,
    /// The cell that it was cut for, which may since have split.
    pub cell: Cell,
    /// The versions that committed its rows. If they are mixed, a last column has each row's.
    pub versions: Versions,
    /// Which of its catalog's layouts it was written with.
    pub shape: Shape,
    /// How many of its rows are at home in the cell.
    pub home_rows: u32,
    /// How many are copies of rows that are at home nearby.
    pub margin_rows: u32,
    /// About how large it is.
    pub bytes: u64,
    /// The disks that have confirmed it.
    pub holders: Holders,
    /// Set if it is a log segment. Its cell is then only a point, and its rows are elsewhere.
    pub log: Option<Arc<Logged>>,
    /// What is known of which of its rows are hidden.
    #[serde(default)]
    pub sifted: Sifted,
    /// A rewrite has given its rows the objects that the [merges](crate::Merges) up to this version left them.
    #[serde(default)]
    pub merged_through: Version,
}

/// Finds a segment in its index.
pub type SegmentKey = (Cell, SegmentId);

impl Segment {
    /// A segment of a saved result, filed under `point`, that no disk has confirmed yet.
    pub fn saved(id: SegmentId, point: Cell, rows: &RecordBatch) -> Self {
        let (home_rows, bytes) = (rows.num_rows() as u32, batch_bytes(rows) as u64);
        let (versions, shape, margin_rows, holders, log, sifted, merged_through) =
            Default::default();
        let cell = point;
        Self {
            id,
            cell,
            versions,
            shape,
            home_rows,
            margin_rows,
            bytes,
            holders,
            log,
            sifted,
            merged_through,
        }
    }

    /// Whether a last column tells the batches of its rows apart.
    pub fn has_version_column(&self) -> bool {
        self.versions.is_mixed() || self.log.is_some()
    }

    /// How many of its home rows are of batches that were committed.
    pub fn committed_rows(&self) -> u32 {
        self.home_rows.saturating_sub(self.log.as_ref().map_or(0, |log| log.void_rows))
    }

    /// Cells that hold all its home rows, in order and apart.
    pub fn homes(&self) -> &[Cell] {
        self.log.as_ref().map_or(std::slice::from_ref(&self.cell), |log| &log.footprint)
    }

    /// The part of `amount` that falls in `cell`, taking its rows to be evenly spread.
    pub fn share_of(&self, amount: u64, cell: Cell) -> u64 {
        let homes = self.homes();
        let later = &homes[homes.partition_point(|home| home.keys().end <= cell.keys().start)..];
        let overlapping = later.iter().take_while(|home| home.keys().start < cell.keys().end);
        let share = |home: &Cell| amount >> (2 * cell.order().saturating_sub(home.order()));
        overlapping.map(share).sum::<u64>() / homes.len().max(1) as u64
    }

    /// How many rows it has, margin included.
    pub fn rows(&self) -> u32 {
        self.home_rows + self.margin_rows
    }

    /// What finds it.
    pub fn key(&self) -> SegmentKey {
        (self.cell, self.id)
    }
}

/// Segments, found by where their rows are. Cloning is cheap.
#[derive(Clone, Debug, Default)]
pub struct SegmentIndex {
    /// The nodes of a tree are often half empty, and are copied when they change. So they hold only pointers.
    pub(crate) cut: OrdMap<SegmentKey, Arc<Segment>>,
    pub(crate) tail: OrdMap<SegmentKey, Arc<Segment>>,
    footprints: Footprints,
}

impl SegmentIndex {
    /// Adds a segment.
    pub fn insert(&mut self, segment: Segment) {
        let key = segment.key();
        if segment.log.is_none() {
            self.cut.insert(key, Arc::new(segment));
        } else {
            self.footprints.insert(key, segment.homes());
            self.tail.insert(key, Arc::new(segment));
        }
    }

    /// The same without its log segments. This takes no time.
    #[must_use]
    pub fn without_tail(&self) -> Self {
        Self { cut: self.cut.clone(), ..Self::default() }
    }

    /// The segment that `key` finds.
    pub fn get(&self, key: SegmentKey) -> Option<&Segment> {
        self.cut.get(&key).or_else(|| self.tail.get(&key)).map(Arc::as_ref)
    }

    /// Takes out the segment that `key` finds.
    pub fn remove(&mut self, key: SegmentKey) -> Option<Segment> {
        let Some(log) = self.tail.remove(&key) else {
            return self.cut.remove(&key).map(Arc::unwrap_or_clone);
        };
        self.footprints.remove(key, log.homes());
        Some(Arc::unwrap_or_clone(log))
    }

    /// The segments that were cut for `cell` or for a cell that contains it. Between them they have
    /// each row of the cell and of its margin exactly once, but for those that are in the tail.
    pub fn containing(&self, cell: Cell) -> impl Iterator<Item = &Segment> {
        cell.ancestors().chain([cell]).flat_map(|cell| self.cut_for(cell))
    }

    /// The segments that were cut for just this `cell`.
    pub fn cut_for(&self, cell: Cell) -> impl Iterator<Item = &Segment> {
        self.from(cell).take_while(move |segment| segment.cell == cell)
    }

    /// Whether any segment may have rows at home in `cell`.
    pub fn overlaps(&self, cell: Cell) -> bool {
        self.cut_overlapping(cell).next().is_some() || self.footprints.over(cell).next().is_some()
    }

    /// The segments that may have rows at home in `cell`, log segments included.
    pub fn overlapping(&self, cell: Cell) -> impl Iterator<Item = &Segment> {
        self.cut_overlapping(cell).chain(self.tail_overlapping(cell))
    }

    /// The same, with only log segments.
    pub fn tail_overlapping(&self, cell: Cell) -> impl Iterator<Item = &Segment> {
        self.logs(self.footprints.over(cell))
    }

    /// Those that overlap any of `cells`, each once.
    pub fn tail_overlapping_any(&self, cells: BTreeSet<Cell>) -> impl Iterator<Item = &Segment> {
        self.logs(self.footprints.over_any(cells.into_iter()))
    }

    /// The segments that may have rows at home in `cell`, but for log segments.
    pub fn cut_overlapping(&self, cell: Cell) -> impl Iterator<Item = &Segment> {
        let around = self.containing(cell).filter(move |segment| segment.cell != cell);
        around.chain(self.cut_within(cell))
    }

    /// The segments that were cut for `cell` or for a cell within it, in order of cell.
    pub fn cut_within(&self, cell: Cell) -> impl Iterator<Item = &Segment> {
        self.from(cell).take_while(move |segment| cell.contains(segment.cell))
    }

    /// The log segments that may have rows within `distance` of `cell`, each once. They have no
    /// margins, so whoever relies on the margins of other segments must ask this too.
    pub fn tail_near(&self, cell: Cell, distance: Angle) -> impl Iterator<Item = &Segment> {
        let around = (!self.tail.is_empty()).then(|| cell.surroundings(distance));
        let mut tested = BTreeMap::new();
        self.logs(self.footprints.over_any(around.into_iter().flatten()).filter(
            move |(block, _)| {
                let is_near = |home: Cell| {
                    *tested.entry(home).or_insert_with(|| home.may_be_within(distance, cell))
                };
                block.cells().any(is_near)
            },
        ))
    }

    /// The segments that may have rows at home within `distance` of `cell`, however far that is, each
    /// once. This visits only the cells that have segments, and not all those that a segment serves.
    pub fn homes_near(&self, cell: Cell, distance: Angle) -> Vec<&Segment> {
        let is_near = |other: &Cell| other.may_be_within(distance, cell);
        let (mut near, mut pending) = (Vec::new(), Vec::from_iter(Cell::faces()));
        while let Some(other) = pending.pop() {
            let mut within = self.cut_within(other).peekable();
            if within.peek().is_some() && is_near(&other) {
                near.extend(self.cut_for(other));
                if within.any(|segment| segment.cell != other) {
                    pending.extend(other.children());
                }
            }
        }
        near.extend(self.tail().filter(|log| log.homes().iter().any(is_near)));
        near.retain(|segment| segment.home_rows > 0);
        near
    }

    /// How many segments there are. This takes no time.
    pub fn count(&self) -> usize {
        self.cut.len() + self.tail.len()
    }

    /// Every segment: the [cut](Self::cut) ones, and then the [tail](Self::tail).
    pub fn iter(&self) -> impl Iterator<Item = &Segment> {
        self.cut().chain(self.tail())
    }

    /// All but the log segments, in order of cell.
    pub fn cut(&self) -> impl Iterator<Item = &Segment> {
        self.cut.values().map(Arc::as_ref)
    }

    /// The log segments.
    pub fn tail(&self) -> impl ExactSizeIterator<Item = &Segment> {
        self.tail.values().map(Arc::as_ref)
    }

    /// About how many rows are at home in `cell`, taking those of a larger cell to be evenly spread.
    pub fn estimate_rows(&self, cell: Cell) -> u64 {
        self.overlapping(cell).map(|of| of.share_of(of.committed_rows().into(), cell)).sum()
    }

    fn from(&self, cell: Cell) -> impl Iterator<Item = &Segment> {
        self.cut.range((cell, SegmentId::LOWEST)..).map(|(_, segment)| &**segment)
    }

    fn logs(
        &self,
        found: impl Iterator<Item = (Block, SegmentKey)>,
    ) -> impl Iterator<Item = &Segment> {
        let keys = BTreeSet::from_iter(found.map(|(_, key)| key));
        keys.into_iter().filter_map(|key| self.tail.get(&key).map(Arc::as_ref))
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
