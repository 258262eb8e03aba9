//! Calls to a node, always over mutual TLS.

mod client;
mod plan;
mod server;
mod worker;

use serde::{Deserialize, Serialize};
use skyweave_batch::Recipe;
use skyweave_ledger::Segment;
use skyweave_protocol::{Errand, Hello, Sweep, Wanted};
use skyweave_store::{DiskId, Epoch, SegmentId, StagingId};

pub use client::connect_to_nodes;
pub use server::serve_node;

/// The note of a call's only parcel.
#[derive(Serialize, Deserialize)]
enum Request {
    Ping,
    Greet(Hello),
    /// The parcel has a batch for each number.
    Stage {
        disk: DiskId,
        epoch: Epoch,
        staging: StagingId,
        numbers: Vec<u32>,
    },
    Discard(StagingId),
    Read(Wanted),
    /// The reply says which are there, and has a batch for each of those.
    ReadAll(Vec<SegmentId>),
    Holds(Vec<Wanted>),
    TakeStock(Vec<SegmentId>),
    Copy(Errand<Segment>),
    Recut(Errand<Recipe>),
    Sweep(Sweep),
    Metrics,
}
