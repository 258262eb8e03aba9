//! Telling the ledger how long senders waited, many at a time and off their path.

use std::time::Duration;

use parking_lot::Mutex;
use skyweave_ledger::{Entry, Tonight, Version};
use tokio::time::Instant;

use super::Receipts;

const REPORT_EVERY: Duration = Duration::from_secs(2);

/// The waits that this gateway has seen, and the ledger has not.
#[derive(Default)]
pub(super) struct Waits(Mutex<Vec<(Version, Duration)>>);

/// A sender's wait that has not ended yet.
pub(crate) struct Wait {
    before: Duration,
    arrived: Instant,
}

impl Wait {
    /// That of a batch which arrives now, and had waited `before` that.
    pub(crate) fn begin(before: Duration) -> Self {
        Self { before, arrived: Instant::now() }
    }
}

impl Waits {
    /// Notes that the batch of `version` has had its last pair.
    pub(super) fn end(&self, Wait { before, arrived }: Wait, version: Version) {
        self.note(version, before.saturating_add(arrived.elapsed()));
    }

    fn note(&self, version: Version, wait: Duration) {
        let mut waits = self.0.lock();
        if waits.len() < Tonight::MOST_ARRIVALS {
            waits.push((version, wait));
        }
    }
}

impl Receipts {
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
