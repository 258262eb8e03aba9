//! Telling the ledger how long senders waited, many at a time and off their path.

use std::time::Duration;

use parking_lot::Mutex;
use skyweave_ledger::{Entry, Tonight, Version};
use skyweave_protocol::{SLOW_VISIT, Timings};
use tokio::time::Instant;

use super::Receipts;

const HISTOGRAM: &str = "skyweave_visit_seconds";

/// In an overload every batch is slow, and a line for each would add to it.
const BETWEEN_LINES_OF_SLOW_BATCHES: Duration = Duration::from_millis(100);

const REPORT_EVERY: Duration = Duration::from_secs(2);

/// The waits that this gateway has seen, and the ledger has not.
#[derive(Default)]
pub(super) struct Waits(
    Mutex<Vec<(Version, Duration)>>,
    /// When a slow batch of a group last got a line in the log.
    Mutex<Option<Instant>>,
);

/// A sender's wait that has not ended yet.
pub(crate) struct Wait {
    before: Duration,
    arrived: Instant,
    is_stored: bool,
}

impl Wait {
    /// That of a batch which arrives now, and had waited `before` that.
    pub(crate) fn begin(before: Duration) -> Self {
        Self { before, arrived: Instant::now(), is_stored: false }
    }

    /// From now on it is counted, however it ends. Its sender may leave before the last pair.
    pub(super) fn note_stored(&mut self) {
        self.is_stored = true;
    }

    fn so_far(&self) -> Duration {
        self.before.saturating_add(self.arrived.elapsed())
    }
}

impl Drop for Wait {
    fn drop(&mut self) {
        if self.is_stored {
            metrics::histogram!(HISTOGRAM).record(self.so_far());
        }
    }
}

impl Waits {
    /// Notes that the batch of `version` has had its last pair. Gives when it arrived.
    pub(super) fn end(&self, wait: Wait, version: Version) -> Instant {
        self.note(version, wait.so_far());
        wait.arrived
    }

    /// A group's line is written at its commit, when nobody knows yet whether its batches will be slow.
    pub(super) fn log_slow(&self, version: u64, timings: &Timings, machines: &[String]) {
        let mut last = self.1.lock();
        if last.is_none_or(|at| at.elapsed() >= BETWEEN_LINES_OF_SLOW_BATCHES) {
            *last = Some(Instant::now());
            drop(last);
            tracing::info!(version, %timings, waited_for = machines.join(" "), "a batch was slow");
        }
    }

    fn note(&self, version: Version, wait: Duration) {
        let mut waits = self.0.lock();
        if waits.len() < Tonight::MOST_ARRIVALS {
            waits.push((version, wait));
        }
    }
}

impl Receipts {
    /// What a batch that `arrived` then has waited for, if it was slow.
    pub(super) fn waited_for(&self, arrived: Instant, timings: &Timings) -> Option<Vec<String>> {
        if arrived.elapsed() < SLOW_VISIT || self.view.is_embedded() {
            return None;
        }
        let nodes =
            match timings.0.iter().max_by_key(|(_, took)| *took).map(|(phase, _)| phase.as_str()) {
                Some("commit") => vec!["ledger".to_owned()],
                Some("admit" | "check" | "sort" | "cut") => Vec::new(),
                _ => self.view.roster.waited_for(arrived),
            };
        Some(if nodes.is_empty() { vec![self.view.settings.name.clone()] } else { nodes })
    }

    /// Makes the histogram of waits show before the first batch, so that a scraper sees that one too.
    pub(crate) fn measure(&self) {
        drop(metrics::histogram!(HISTOGRAM));
    }

    /// Reports its batches' waits for every gateway's [`Tonight`], while the process lives.
    pub(crate) async fn report_waits(&self) {
        loop {
            tokio::time::sleep(REPORT_EVERY).await;
            let waits = std::mem::take(&mut *self.waits.0.lock());
            if !waits.is_empty()
                && self.view.roster.record(&Entry::Waits(waits.clone())).await.is_err()
            {
                waits.into_iter().for_each(|(version, wait)| self.waits.note(version, wait));
            }
        }
    }
}
