//! How a cluster and its processes are doing.

use serde::{Deserialize, Serialize};
use skyweave_ledger::Member;

/// How a cluster is, as one gateway sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Health {
    /// Every node that has joined.
    pub nodes: Vec<NodeHealth>,
    /// How many segments lack the copies, on disks that answer, to survive a rack and a node.
    pub endangered_segments: u64,
}

/// How one node is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeHealth {
    /// Who it is.
    pub member: Member,
    /// Whether it answered just now, with that disk.
    pub is_answering: bool,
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
