//! How long a group stays open, by how busy its catalog is at the other gateways.
//!
//! With many gateways, each gets only a few of a visit's batches, and cannot tell from those that
//! more are coming. But every gateway applies every group's entry, and every match nearby reads its
//! log segment. So the ledger's count of batches decides. See journal/0411-one-group-for-a-patch.md.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_ledger::Version;
use tokio::time::Instant;

/// A few senders who each wait for their receipts do not reach this, and so are never held up.
const BUSY_BATCHES_PER_SECOND: f64 = 300.0;

/// The parts of one visit reach a gateway within about this time.
const OPEN_WHILE_BUSY: Duration = Duration::from_millis(50);

/// When storing is slow, a group stays open twice as long as that takes, so that there are fewer.
const LONGEST_OPEN: Duration = Duration::from_millis(400);

const JUDGE_EVERY: Duration = Duration::from_secs(1);
const FORGET_AFTER: Duration = Duration::from_secs(60);

/// The catalogs that have lately had small batches here, by their first versions.
#[derive(Default)]
pub(super) struct Traffic(Mutex<BTreeMap<Version, Count>>);

struct Count {
    since: Instant,
    /// The batches that the catalog had then, and those that have come to this gateway since.
    known: u64,
    is_busy: bool,
}

impl Traffic {
    /// Notes a batch for the catalog that was `created` then, and has so many `batches`. Says how
    /// long it should wait for others at least, if `storing` a group usually takes so long.
    pub(super) fn note(&self, created: Version, batches: u64, storing: Duration) -> Duration {
        let (mut counts, now) = (self.0.lock(), Instant::now());
        if !counts.contains_key(&created) {
            counts.retain(|_, count| now - count.since < FORGET_AFTER);
        }
        let fresh = |is_busy| Count { since: now, known: batches, is_busy };
        let count = counts.entry(created).or_insert(fresh(false));
        if now - count.since >= JUDGE_EVERY {
            let elsewhere = batches.saturating_sub(count.known) as f64;
            *count =
                fresh(elsewhere >= BUSY_BATCHES_PER_SECOND * (now - count.since).as_secs_f64());
        }
        count.known += 1;
        if count.is_busy {
            (2 * storing).clamp(OPEN_WHILE_BUSY, LONGEST_OPEN)
        } else {
            Duration::ZERO
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_batch_waits_only_while_other_gateways_take_many() {
        let (traffic, mut batches, mut waits) = (Traffic::default(), 1_000_000, Vec::new());
        for (here, elsewhere) in [(1000, 0), (1, 200), (10, 1000), (10, 0), (1, 0)] {
            waits.extend(
                (0..here)
                    .map(|_| traffic.note(Version(1), batches, Duration::ZERO).as_millis())
                    .max(),
            );
            batches += here + elsewhere;
            tokio::time::advance(JUDGE_EVERY).await;
        }
        assert_eq!(waits, [0, 0, 0, 50, 0]);
    }
}
