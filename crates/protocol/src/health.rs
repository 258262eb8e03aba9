//! How a cluster and its processes are doing.

use serde::{Deserialize, Serialize};
use skyweave_ledger::{Member, Status, Version};
use skyweave_store::Usage;

/// How a cluster is, as one gateway sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Health {
    /// Every node that has joined.
    pub nodes: Vec<NodeHealth>,
    /// The addresses of the ledger's members that are not serving.
    pub absent_ledger_members: Vec<String>,
    /// Each node or gateway whose disk refuses writes or stands still, with what is wrong. A gateway
    /// lists the nodes, and the client adds the gateways that it knows.
    pub faulty_disks: Vec<String>,
    /// The gateway that is the steward, or last was.
    pub steward: Option<String>,
    /// The latest version.
    pub version: Version,
    /// The oldest version that can be asked for.
    pub oldest_version: Version,
    /// The catalog and the key of each bulk load that awaits parts. It is kept until retracted.
    pub unfinished_loads: Vec<(String, String)>,
    /// For how long a call that is still under way has held up garbage collection, and so drains.
    pub held_up_seconds: u64,
    /// How many segments there are.
    pub segments: u64,
    /// How many lack the sound copies, on disks that answer, to survive a rack and a node.
    pub endangered_segments: u64,
    /// How many have no such copy at all.
    pub unreachable_segments: u64,
    /// How many small segments are waiting to be merged.
    pub unmerged_segments: u64,
    /// How many are small, and have too few others of their catalog in their cell to be merged.
    pub scattered_segments: u64,
    /// How many a node has lately tried to merge or divide, and could not.
    pub unmergeable_segments: u64,
    /// How many small batches of the last minute took over a second. This is the first sign of an overload.
    pub late_batches: u64,
    /// The catalogs whose senders are slowed or refused, until more of their segments are merged.
    pub slowed_catalogs: Vec<String>,
    /// The addresses of the ledger's members that run a release from before the last upgrade was finished.
    #[serde(default)]
    pub outdated_ledger_members: Vec<String>,
}

impl Health {
    /// Whether all data is fully replicated, on disks that have been checked since they came back,
    /// and no server that answers has a faulty disk.
    pub fn is_healthy(&self) -> bool {
        self.endangered_segments == 0
            && self.absent_ledger_members.is_empty()
            && self.outdated_ledger_members.is_empty()
            && self.faulty_disks.is_empty()
            && self.nodes.iter().all(|node| node.usage.unchecked_bytes == 0)
    }
}

/// How one node is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeHealth {
    /// Who it is.
    pub member: Member,
    /// What it is there for.
    pub status: Status,
    /// Why it did not answer just now with that disk, if it did not.
    pub trouble: Option<String>,
    /// How full its disk is.
    pub usage: Usage,
    /// How many rows its disk holds, margins included.
    pub rows: u64,
}

/// The counters of one process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Metrics {
    /// The node's name, or none for the gateway.
    pub node: Option<String>,
    /// The counters, in Prometheus's text format.
    pub text: String,
}

impl Metrics {
    /// The value of the unlabelled counter or gauge called `name`, which is 0 until it is first set.
    pub fn value(&self, name: &str) -> f64 {
        let value = |line: &str| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok();
        self.text.lines().find_map(value).unwrap_or(0.0)
    }
}
