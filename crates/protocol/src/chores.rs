//! What the steward asks of a node. Any of it may arrive late, twice, or from a former steward.

use serde::{Deserialize, Serialize};
use skyweave_sky::Cell;
use skyweave_store::{DiskId, Epoch, SegmentId, Usage};

use crate::Addresses;

/// How a node's disk is, and what it has been busy with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stock {
    /// The disk.
    pub disk: DiskId,
    /// The expected segments that are not on it, or are known to be damaged.
    pub lacking: Vec<SegmentId>,
    /// How full it is.
    pub usage: Usage,
    /// The cells that the node has lately read most rows for, and how many a second.
    pub traffic: Vec<(Cell, u64)>,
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
    /// Where the holders of the segments to read are.
    pub addresses: Addresses,
}

/// A segment that a node has made.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Made {
    /// Its name.
    pub id: SegmentId,
    /// Its cell.
    pub cell: Cell,
    /// How many of its rows are at home there.
    pub home_rows: u32,
    /// How many are margin copies.
    pub margin_rows: u32,
    /// About how large it is.
    pub bytes: u64,
}

/// What is garbage on a disk. It stays garbage, so no delay makes this unsafe.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sweep {
    /// The disk.
    pub disk: DiskId,
    /// Whatever was written before this is garbage,
    pub fence: Epoch,
    /// unless it is one of these.
    pub kept: Vec<SegmentId>,
}
