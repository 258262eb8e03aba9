//! What one sender saw of a night, as it is kept in a file.

use serde::{Deserialize, Serialize};
use skyweave_client::Part;

use crate::{Costs, Haul};

/// One sender's night.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    /// The seed, scale and patch of the sky.
    pub sky: String,
    /// The night's number.
    pub night: u16,
    /// Which sender this is.
    pub sender: Part,
    /// Its visits, in order.
    pub visits: Vec<VisitRecord>,
    /// Its queries, in order.
    pub queries: Vec<QueryRecord>,
    /// What the user who joined the whole sky got done, if there was one.
    pub join: Option<Haul>,
    /// What the user who flooded the cluster got done, if there was one.
    pub flood: Option<Haul>,
    /// What the whole cluster spent meanwhile, on all the senders.
    pub costs: Costs,
    /// The sender's own processor time, which includes an embedded store's.
    pub sender_cpu_seconds: f64,
    /// What the check found.
    pub checked: Checked,
}

/// One visit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VisitRecord {
    /// Its place in the night's schedule.
    pub index: usize,
    /// When it was due to be sent.
    pub scheduled_unix_seconds: f64,
    /// How many detections it has.
    pub rows: usize,
    /// Why the telescope pointed there.
    pub pointing: String,
    /// From when it was due until its receipt and matches were held; none if it failed.
    pub wait_ms: Option<f64>,
    /// The version in its receipt.
    pub version: Option<u64>,
    /// Where the gateway's time went, in the attempt that succeeded.
    pub phases_ms: Vec<(String, f64)>,
    /// Why it failed.
    pub error: Option<String>,
}

/// One astronomer's query.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QueryRecord {
    /// `field`, `tonight`, `cone` or `upload`.
    pub kind: String,
    /// Whether it asked for little.
    #[serde(default)]
    pub is_small: bool,
    /// When it was due to be sent.
    pub scheduled_unix_seconds: f64,
    /// From then until the whole answer was held; none if it failed.
    pub wait_ms: Option<f64>,
    /// How many rows the answer has.
    pub rows: u64,
    /// The version that it is the answer for.
    pub version: Option<u64>,
    /// The newest version that this sender had had acknowledged before the query began.
    pub version_acknowledged: u64,
    /// Why it failed.
    pub error: Option<String>,
}

/// What was compared with the reference, and what differed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Checked {
    /// The pairs in the visits' receipts.
    pub visit_pairs: u64,
    /// The rows that queries downloaded.
    pub query_rows: u64,
    /// The queries that were only counted.
    pub counts: u64,
    /// The rows that rounding could put in or leave out.
    pub borderline: u64,
    /// How long the check took.
    pub seconds: f64,
    /// Each thing that was wrong.
    pub mistakes: Vec<String>,
}
