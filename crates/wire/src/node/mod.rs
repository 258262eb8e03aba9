//! Calls to a node, always over mutual TLS.

mod client;
mod plan;
mod server;
mod worker;

use serde::{Deserialize, Serialize};
use skyweave_ledger::Version;
use skyweave_store::{DiskId, SegmentId, StagingId};

pub use client::connect_to_nodes;
pub use server::serve_node;

/// The note of a call's only parcel.
#[derive(Serialize, Deserialize)]
enum Request {
    Ping,
    Greet(Version),
    /// The parcel has a batch for each number.
    Stage {
        disk: DiskId,
        staging: StagingId,
        numbers: Vec<u32>,
    },
    Discard(StagingId),
    Read(SegmentId, Vec<usize>),
    Holds(Vec<(SegmentId, Vec<usize>)>),
    Metrics,
}
