//! What a gateway asks of nodes in a flush. Any of it may arrive late, or twice.

use serde::{Deserialize, Serialize};
use skyweave_batch::Recipe;
use skyweave_store::{DiskId, Epoch, SegmentId, StagingId};

use crate::Addresses;

/// Log segments, and the cells that may get their rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Flush {
    /// Each log segment lists its holders in the order in which to ask them.
    pub recipe: Recipe,
    /// Where those are.
    pub addresses: Addresses,
}

/// Some of the images that a node has made, and keeps in memory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Images {
    /// The name under which it keeps them.
    pub hold: StagingId,
    /// Which of them.
    pub segments: Vec<SegmentId>,
}

/// Images to store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Transfer {
    /// The disk that the ledger will name. A node that now has another refuses.
    pub disk: DiskId,
    /// When the flush began.
    pub epoch: Epoch,
    /// The address of the node that has them.
    pub maker: String,
    /// Which they are.
    pub images: Images,
}
