//! What a gateway asks of a node, and one node of another.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use skyweave_error::Result;
use skyweave_ledger::{NodeId, Version};
use skyweave_query::{Piece, Task, Unit};
use skyweave_store::{DiskId, SegmentId, StagingId};

use crate::Ping;

/// A node, near or far. It knows nothing of the ledger or of other nodes but what a call tells it.
#[async_trait]
pub trait Node: Ping {
    /// Tells the node a version that the ledger has reached, and asks who it is.
    async fn greet(&self, version: Version) -> Result<Greeting>;

    /// Stores segments, so that they survive a loss of power.
    async fn stage(&self, stage: Stage) -> Result<()>;

    /// Says how a staging ended: with a commit at this version, or with none and no chance of one.
    /// Nothing depends on this arriving.
    fn settle(&self, staging: StagingId, version: Option<Version>);

    /// Answers units from exactly the segments that they name, or fails.
    async fn answer(&self, work: Work) -> Result<Piece>;

    /// The chosen columns of a segment on this node's disk.
    async fn read(&self, segment: SegmentId, columns: Vec<usize>) -> Result<Vec<ArrayRef>>;

    /// For each segment, whether its chosen columns are on this node's disk and sound.
    async fn holds(&self, segments: Vec<(SegmentId, Vec<usize>)>) -> Result<Vec<bool>>;

    /// Its process's metrics, in Prometheus's text format.
    async fn metrics(&self) -> Result<String>;
}

/// Gives the node at an address, without waiting to reach it.
pub type Connect = Arc<dyn Fn(&str) -> Result<Arc<dyn Node>> + Send + Sync>;

/// Who a node is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Greeting {
    /// Its name.
    pub name: String,
    /// Its rack.
    pub rack: String,
    /// The disk that it has now.
    pub disk: DiskId,
    /// The highest version that it has ever been told of.
    pub highest_version: Version,
}

/// Segments to store.
#[derive(Clone, Debug)]
pub struct Stage {
    /// The disk that the commit will name. A node that now has another refuses.
    pub disk: DiskId,
    /// The attempt that they belong to.
    pub staging: StagingId,
    /// Each segment's number and rows.
    pub segments: Vec<(u32, RecordBatch)>,
}

/// Units to answer.
#[derive(Clone, Debug)]
pub struct Work {
    /// What to do.
    pub task: Arc<Task>,
    /// Which rows to do it for.
    pub units: Vec<Unit>,
    /// The uploaded segments that the units name.
    pub carried: HashMap<SegmentId, RecordBatch>,
    /// Where the holders of the other segments are, the likeliest to answer first.
    pub addresses: Vec<(NodeId, String)>,
}
