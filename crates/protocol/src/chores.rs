//! What the steward asks of a node. Any of it may arrive late, twice, or from a former steward.

use serde::{Deserialize, Serialize};
use skyweave_ledger::{Version, Versions};
use skyweave_sky::Cell;
use skyweave_store::{DiskId, Epoch, Packing, SegmentId, StagingId, Usage};

use crate::Addresses;

/// A node writes this many of an errand's files side by side.
pub const WRITES_AT_ONCE: usize = 8;

/// How a node's disk is, and what it has been busy with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stock {
    /// The disk.
    pub disk: DiskId,
    /// The node's [incarnation](crate::Greeting::incarnation), after this look.
    pub incarnation: u64,
    /// The expected segments that are not on it, or are known to be damaged.
    pub lacking: Vec<SegmentId>,
    /// The expected segments that it has lately read, and then failed to merge or divide.
    pub unmergeable: Vec<SegmentId>,
    /// Whether some of what it lacks may only be waiting to be [proven](crate::Node::prove).
    pub has_unsigned_packs: bool,
    /// How full it is.
    pub usage: Usage,
    /// The cells that the node has lately read most rows for, and how many a second.
    pub traffic: Vec<(Cell, u64)>,
    /// Whether it no longer has the list that it was to change. It has then looked for nothing.
    pub has_no_list: bool,
}

/// What two copies of a segment share if they have the same rows, however those are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RowsDigest {
    /// How many rows there are.
    pub rows: u64,
    /// A hash of their values.
    pub hash: u64,
}

/// Segments to write, by copying or by recutting.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Errand<Item> {
    /// The disk that the ledger will name. A node that now has another refuses.
    pub disk: DiskId,
    /// When the errand began.
    pub epoch: Epoch,
    /// What to write.
    pub items: Vec<Item>,
    /// How to store each copy. Those that this leaves out are not compressed. A recipe needs none.
    pub packings: Vec<Packing>,
    /// Where the holders of the segments to read are.
    pub addresses: Addresses,
    /// Whether so much is waiting for this node that it should not rest, nor give way to queries.
    pub is_pressing: bool,
}

/// A segment that a node has made.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Made {
    /// Its name.
    pub id: SegmentId,
    /// Its cell.
    pub cell: Cell,
    /// The versions that it may have rows of.
    pub versions: Versions,
    /// How many of its rows are at home there.
    pub home_rows: u32,
    /// How many are margin copies.
    pub margin_rows: u32,
    /// About how large it is.
    pub bytes: u64,
    /// A hash of its rows.
    pub checksum: u64,
    /// What is known of which of its rows are hidden.
    #[serde(default)]
    pub sifted: skyweave_ledger::Sifted,
}

/// What is garbage on a disk. It stays garbage, so no delay makes this unsafe.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sweep {
    /// The disk.
    pub disk: DiskId,
    /// Whatever was written before this is garbage,
    pub fence: Epoch,
    /// unless it is one of these. A node that cannot make out the whole list deletes nothing.
    pub kept: crate::Expected,
    /// The last retraction or drop that has expired. Files from before that may still have its rows.
    pub purged: Version,
}

/// The names of many segments. Those of one staging that come together take a byte or two each.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SegmentList(Vec<(StagingId, Vec<u32>)>);

impl SegmentList {
    /// Adds one at the end.
    pub fn push(&mut self, SegmentId { staging, number }: SegmentId) {
        match self.0.last_mut() {
            Some((last, numbers)) if *last == staging => numbers.push(number),
            _ => self.0.push((staging, vec![number])),
        }
    }

    /// All of them, as they were added.
    pub fn iter(&self) -> impl Iterator<Item = SegmentId> {
        self.0.iter().flat_map(|(staging, numbers)| numbers.iter().map(|&at| staging.segment(at)))
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.0.iter().map(|(_, numbers)| numbers.len()).sum()
    }

    /// About how large the list is on the wire.
    pub fn bytes(&self) -> usize {
        18 * self.0.len() + 2 * self.count()
    }
}

impl FromIterator<SegmentId> for SegmentList {
    fn from_iter<I: IntoIterator<Item = SegmentId>>(segments: I) -> Self {
        let mut list = Self::default();
        segments.into_iter().for_each(|segment| list.push(segment));
        list
    }
}
