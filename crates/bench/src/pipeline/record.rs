//! What one sender saw of a load, as it is kept in a file.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use skyweave_error::Error;

use super::shares::Share;
use crate::costs::{Costs, Memory};
use crate::digest::{Claim, Digest};

/// All that one sender saw while a plan was played. It has not been checked.
#[derive(Clone, Serialize, Deserialize)]
pub struct Played {
    /// The plan's name.
    pub(super) load: String,
    pub(super) share: Share,
    /// When it began, as a Unix time.
    pub(super) start: Duration,
    /// One for each of its parts.
    pub(super) parts: Vec<Answered>,
    /// One for each of its questions.
    pub(super) questions: Vec<Answered>,
    /// The names of the phases in its receipts.
    pub(super) phases: Vec<String>,
    pub(super) stored: ReadBack,
    /// What the nodes spent, and the gateways.
    pub(super) costs: [Costs; 2],
    /// The servers' memory at the end of each period.
    pub(super) memory: Vec<Memory>,
    /// If there was trouble, seconds from the start, each with the servers' processor time until then.
    pub(super) cpu_seconds_by_time: Vec<(f64, f64)>,
    pub(super) sender_cpu_seconds: f64,
    pub(super) ledger_cpu_seconds: Option<f64>,
}

/// What became of a batch or a question.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Answered {
    /// When it was due, from the start.
    pub(super) due_seconds: f64,
    /// How long after it was due it was handed to the client. This is part of its wait.
    pub(super) late_ms: f64,
    /// From when it was due until its last column was held; none if it failed.
    pub(super) wait_ms: Option<f64>,
    /// From when it was due until it was answered or had failed.
    pub(super) ended_ms: f64,
    /// Where a batch's time went, by its receipt. Each number is a place in [`Played::phases`].
    pub(super) phases_ms: Vec<(u8, f32)>,
    /// The version of a batch that was stored, or of a question's answer.
    pub(super) version: Option<u64>,
    /// Whether it is still unknown if a batch was stored.
    pub(super) is_in_doubt: bool,
    /// For a batch, one for each table that was wanted. For a question, its count or rows or both.
    pub(super) claims: Vec<Claim>,
    /// For a batch, the object of each row, if those were wanted and came.
    pub(super) objects: Vec<i64>,
    /// What was seen to be wrong without the reference.
    pub(super) mistake: Option<String>,
    pub(super) error: Option<Error>,
}

impl Answered {
    pub(super) fn due_at(due: Duration) -> Self {
        Self { due_seconds: due.as_secs_f64(), ..Self::default() }
    }

    /// When it was answered or had failed, from the start.
    pub(super) fn end_seconds(&self) -> f64 {
        self.due_seconds + self.ended_ms / 1e3
    }
}

/// The detections, as they were read after the load.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum ReadBack {
    /// Why they were not read.
    Failed(String),
    /// What was wrong with them.
    Wrong(String),
    Read {
        /// Each user's rows, in the fields that this sender read.
        by_user: Vec<Digest>,
        /// How many rows the users' catalogs have in all.
        counted: u64,
    },
}

impl ReadBack {
    /// What two senders read between them.
    pub(super) fn and(self, other: Self) -> Self {
        match (self, other) {
            (Self::Read { mut by_user, counted }, Self::Read { by_user: more, .. }) => {
                by_user.iter_mut().zip(more).for_each(|(sum, more)| *sum += more);
                Self::Read { by_user, counted }
            }
            (wrong @ Self::Wrong(_), _) | (_, wrong @ Self::Wrong(_)) => wrong,
            (failed @ Self::Failed(_), _) | (_, failed) => failed,
        }
    }
}

impl Played {
    /// When each batch that was answered was, in seconds from the start.
    pub(super) fn answer_times(&self) -> impl Iterator<Item = f64> + Clone {
        self.parts.iter().filter(|it| it.wait_ms.is_some()).map(Answered::end_seconds)
    }

    /// For each kind of error, how many batches or questions failed with it, when, and an example.
    pub fn failures(&self) -> Vec<String> {
        let mut lines = Vec::new();
        for (calls, name) in [(&self.parts, "batches"), (&self.questions, "questions")] {
            let failed = calls.iter().filter_map(|it| Some((it.error.as_ref()?, it.due_seconds)));
            let mut kinds: Vec<(&Error, usize, f64, f64)> = Vec::new();
            for (error, due) in failed {
                let is_alike =
                    |other| std::mem::discriminant(other) == std::mem::discriminant(error);
                match kinds.iter_mut().find(|(example, ..)| is_alike(*example)) {
                    Some((_, count, _, last)) => (*count, *last) = (*count + 1, due),
                    None => kinds.push((error, 1, due, due)),
                }
            }
            lines.extend(kinds.into_iter().map(|(example, count, first, last)| {
                format!("{count} {name} that were due from second {first:.1} to {last:.1} failed like this: {example:?}")
            }));
        }
        lines
    }
}
