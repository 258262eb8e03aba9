//! What the ledger knows of segments, and how a catalog's are found by cell.

use arrow::array::RecordBatch;
use imbl::OrdMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use skyweave_sky::Cell;
use skyweave_store::{SegmentId, batch_bytes};

use crate::{Holders, Shape, Versions};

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
}

/// Finds a segment in its index.
pub type SegmentKey = (Cell, SegmentId);

impl Segment {
    /// A segment of a saved result, filed under `point`, that no disk has confirmed yet.
    pub fn saved(id: SegmentId, point: Cell, rows: &RecordBatch) -> Self {
        let (home_rows, bytes) = (rows.num_rows() as u32, batch_bytes(rows) as u64);
        let (versions, shape, margin_rows, holders) = Default::default();
        Self { id, cell: point, versions, shape, home_rows, margin_rows, bytes, holders }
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

/// Segments in order of cell. Cloning is cheap.
#[derive(Clone, Debug, Default)]
pub struct SegmentIndex(OrdMap<SegmentKey, Segment>);

impl SegmentIndex {
    /// Adds a segment.
    pub fn insert(&mut self, segment: Segment) {
        self.0.insert(segment.key(), segment);
    }

    /// The segment that `key` finds.
    pub fn get(&self, key: SegmentKey) -> Option<&Segment> {
        self.0.get(&key)
    }

    pub(crate) fn remove(&mut self, key: SegmentKey) -> Option<Segment> {
        self.0.remove(&key)
    }

    /// The segments that were cut for `cell` or for a cell that contains it. Between them they have
    /// each row of the cell and of its margin exactly once.
    pub fn containing(&self, cell: Cell) -> impl Iterator<Item = &Segment> {
        let cut_for = |cell| self.from(cell).take_while(move |segment| segment.cell == cell);
        cell.ancestors().chain([cell]).flat_map(cut_for)
    }

    /// The segments whose cells share any key with `cell`.
    pub fn overlapping(&self, cell: Cell) -> impl Iterator<Item = &Segment> {
        let inside = self.from(cell).take_while(move |segment| cell.contains(segment.cell));
        self.containing(cell).filter(move |segment| segment.cell != cell).chain(inside)
    }

    /// How many segments there are. This takes no time.
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Every segment, in order of cell.
    pub fn iter(&self) -> impl Iterator<Item = &Segment> {
        self.0.values()
    }

    /// About how many rows are at home in `cell`, taking those of a larger cell to be evenly spread.
    pub fn estimate_rows(&self, cell: Cell) -> u64 {
        let share = |segment: &Segment| {
            u64::from(segment.home_rows) >> (2 * cell.order().saturating_sub(segment.cell.order()))
        };
        self.overlapping(cell).map(share).sum()
    }

    fn from(&self, cell: Cell) -> impl Iterator<Item = &Segment> {
        self.0.range((cell, SegmentId::LOWEST)..).map(|(_, segment)| segment)
    }
}

impl FromIterator<Segment> for SegmentIndex {
    fn from_iter<I: IntoIterator<Item = Segment>>(segments: I) -> Self {
        Self(segments.into_iter().map(|segment| (segment.key(), segment)).collect())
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
