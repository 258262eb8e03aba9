//! Telling the ledger how long senders waited, many at a time and off their path.

use std::time::Duration;

use parking_lot::Mutex;
use skyweave_ledger::{Entry, Tonight, Version};
use tokio::time::Instant;

use super::Receipts;

const HISTOGRAM: &str = "skyweave_visit_seconds";

const REPORT_EVERY: Duration = Duration::from_secs(2);

/// The waits that this gateway has seen, and the ledger has not.
#[derive(Default)]
pub(super) struct Waits(Mutex<Vec<(Version, Duration)>>);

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
    /// Notes that the batch of `version` has had its last pair.
    pub(super) fn end(&self, wait: Wait, version: Version) {
        self.note(version, wait.so_far());
    }

    fn note(&self, version: Version, wait: Duration) {
        let mut waits = self.0.lock();
        if waits.len() < Tonight::MOST_ARRIVALS {
            waits.push((version, wait));
        }
    }
}

impl Receipts {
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
