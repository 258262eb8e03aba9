//! How a gateway is set up, and how it keeps the cluster when it is the steward.

use std::time::Duration;

use skyweave_protocol::{Live, Seal};
use skyweave_sky::TilingPolicy;

use crate::Limits;

/// How a gateway is set up.
#[derive(Clone, Debug)]
pub struct Settings {
    /// What it is called when it is the steward.
    pub name: String,
    /// The addresses of nodes. A new cluster takes no batch until all of them have joined.
    pub nodes: Vec<String>,
    /// When cells split. A large cluster splits them sooner than this says.
    pub tiling: TilingPolicy,
    /// How it keeps the cluster when it is the steward.
    pub upkeep: Upkeep,
    /// How many batches it works on at once. It refuses more.
    pub most_batches: usize,
    /// What it has for queries.
    pub limits: Limits,
    /// Whether to take batches with too few racks to survive the loss of one rack and one node.
    pub accepts_weaker_promise: bool,
    /// Without this, every visit is relayed by a gateway.
    pub direct: Option<DirectRoute>,
}

/// What a gateway needs to let visits go straight to the nodes.
#[derive(Clone, Debug)]
pub struct DirectRoute {
    /// The seal that the nodes have too.
    pub seal: Seal,
    /// The authority of the nodes' certificates.
    pub authority_pem: Live<Vec<u8>>,
}

/// How the steward keeps a cluster. None of this changes an answer.
#[derive(Clone, Copy, Debug)]
pub struct Upkeep {
    /// The copies on a node that has been silent for this long are made again elsewhere.
    pub repair_after: Duration,
    /// How long garbage stays, in case a process that is out of touch still needs it. A steward
    /// that has been silent for half of this is replaced.
    pub collect_after: Duration,
    /// For how long a version can be asked for after the next was made.
    pub keep_versions: Duration,
    /// A cell splits, and its children scatter, when this many rows a second are read for it.
    pub traffic_per_cell: u64,
    /// The log is not folded into a checkpoint until its entries come to this many bytes.
    pub least_fold_bytes: usize,
    /// Batches are refused while the members hold more entries than this. At half of it, the log is
    /// folded however large its checkpoints are.
    pub most_unfolded_bytes: usize,
    /// How many small segments may wait to be merged. One catalog may have half of them. Each node,
    /// up to 400, adds a hundredth to this.
    pub most_unmerged: usize,
    /// With this many small segments that cannot be merged, a batch that would scatter over a
    /// thousand more across the sky is refused. Nodes add to this in the same way.
    pub most_scattered: usize,
    /// Once the cells times the catalogs come to this, one segment of a sparse catalog may serve many cells.
    pub most_fine_segments: usize,
    /// The rows of small batches are moved to their cells after this long. That is sooner if they are
    /// many, and later while more keep coming to the same place.
    pub flush_after: Duration,
    /// The ledger keeps the records of so many of a catalog's latest batches. When it has twice as
    /// many, the others move to files.
    pub unfiled_batches: usize,
    /// A file of the index of keys is divided when it would have more rows than this.
    pub most_hashes_per_file: usize,
    /// How many log segments of one catalog may wait to be flushed, for each of the first eight pods.
    pub most_tail_segments: usize,
    /// How many bytes those may have.
    pub most_tail_bytes: u64,
}

impl Default for Upkeep {
    fn default() -> Self {
        Self {
            repair_after: Duration::from_secs(120),
            collect_after: Duration::from_secs(60),
            keep_versions: Duration::from_hours(30 * 24),
            // About a quarter of what one slow core can join.
            traffic_per_cell: 10_000_000,
            least_fold_bytes: 1 << 20,
            most_unfolded_bytes: 512 << 20,
            most_unmerged: 200_000,
            most_scattered: 400_000,
            most_fine_segments: 100_000,
            flush_after: Duration::from_secs(10),
            unfiled_batches: 1024,
            most_hashes_per_file: 200_000,
            most_tail_segments: 4096,
            most_tail_bytes: 1 << 30,
        }
    }
}
