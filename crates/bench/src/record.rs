//! What one sender saw of a night, as it is kept in a file.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use skyweave_client::Part;

use crate::{Claim, Costs, Digest, Haul, Survey};

/// One sender's night.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    /// The sky, and the size of its nights.
    pub survey: Survey,
    /// The night's number.
    pub night: u16,
    /// When it was due to begin, as a Unix time.
    pub start: Duration,
    /// The visits were due evenly over this time.
    pub duration: Duration,
    /// How often the astronomers asked, all senders together.
    pub queries_per_second: f64,
    /// Which sender this is.
    pub sender: Part,
    /// Its visits, in order.
    pub visits: Vec<VisitRecord>,
    /// Its queries, in order.
    pub queries: Vec<QueryRecord>,
    /// The catalog of detections, just before.
    pub catalog_before: Reading,
    /// That catalog afterwards and a search for this night's rows in it, or why there are none.
    pub readings_after: Result<(Reading, Reading), String>,
    /// The Unix time of a fault that was made on purpose.
    pub fault: Option<Duration>,
    /// What the user who joined the whole sky got done, if there was one.
    pub join: Option<Haul>,
    /// What the user who flooded the cluster got done, if there was one.
    pub flood: Option<Haul>,
    /// What the whole cluster spent meanwhile, on all the senders.
    pub costs: Costs,
    /// The sender's own processor time, which includes an embedded store's.
    pub sender_cpu_seconds: f64,
    /// What the check found, once it has been made.
    pub checked: Option<Checked>,
}

impl Record {
    pub(crate) fn is_of_same_night(&self, other: &Self) -> bool {
        let night = |of: &Self| (of.survey.key(), of.night, of.start, of.sender.count);
        night(self) == night(other)
    }
}

/// A number of rows, and the version that has them.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Reading {
    /// The version.
    pub version: u64,
    /// How many rows.
    pub rows: u64,
}

/// One visit.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct VisitRecord {
    /// Its place in the night's schedule.
    pub index: usize,
    /// When it was due to be sent.
    pub scheduled_unix_seconds: f64,
    /// How many detections it has.
    pub rows: usize,
    /// Why the telescope pointed there.
    pub pointing: String,
    /// How long after that time it was handed to the client. This is part of its wait.
    pub late_ms: f64,
    /// From when it was due until its receipt and matches were held; none if it failed.
    pub wait_ms: Option<f64>,
    /// The version in its receipt. If it failed, that was looked up after the night.
    pub version: Option<u64>,
    /// Its matches with optical and with infrared, unless it failed.
    pub matches: Vec<Digest>,
    /// Where the time went, by its receipt, in the attempt that succeeded.
    pub phases_ms: Vec<(String, f64)>,
    /// Why it failed.
    pub error: Option<String>,
}

/// One astronomer's query.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct QueryRecord {
    /// `field`, `tonight`, `cone` or `upload`.
    pub kind: String,
    /// Whether it asked for little.
    pub is_small: bool,
    /// When it was due to be sent.
    pub scheduled_unix_seconds: f64,
    /// From then until the whole answer was held; none if it failed.
    pub wait_ms: Option<f64>,
    /// From then until it was counted, if it was.
    pub count_ms: Option<f64>,
    /// From then until its first rows were held, if it was downloaded.
    pub first_rows_ms: Option<f64>,
    /// Why its download broke off and had to begin again, if it did.
    pub restarted_after: Option<String>,
    /// Its count or its rows or both, unless it failed.
    pub claims: Vec<Claim>,
    /// How many rows the answer has.
    pub rows: u64,
    /// The version that it is the answer for.
    pub version: Option<u64>,
    /// The newest version that this sender had had acknowledged before the query began.
    pub version_acknowledged: u64,
    /// Why it failed.
    pub error: Option<String>,
}

/// What the check of a record found.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Checked {
    /// The rows that rounding could put in or leave out.
    pub borderline: u64,
    /// How long the check took, with that of any other records.
    pub seconds: f64,
    /// Each thing that was wrong.
    pub mistakes: Vec<String>,
}
