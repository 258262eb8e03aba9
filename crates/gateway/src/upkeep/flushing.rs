//! Starting [flushes](super::flush): in the background of a gateway, or between the batches of an
//! embedded store.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryFutureExt};
use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_ledger::Catalog;
use skyweave_protocol::Priority;
use skyweave_runtime::workers::start_at;
use skyweave_store::SegmentId;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use super::Keeper;
use super::districts::{Flush, Waiting};

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// The nodes do the work, so this only keeps a gateway from asking for very much at once.
const FLUSHES_AT_ONCE: usize = 8;

/// A flush gives way to visits, so it gets nowhere on a gateway or a node that they fill. The tail
/// would then grow, and make each visit more work. So one that has taken this long is begun again with
/// their priority, and for a while the next ones have that at once.
const LONGEST_GIVING_WAY: Duration = Duration::from_secs(3);
const PRESSING_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Flushing {
    pub(super) waiting: Mutex<Waiting>,
    /// When a flush last gave way for too long.
    last_starved: Mutex<Option<Instant>>,
}

impl Flushing {
    /// Notes that this gateway wrote `log`, which the ledger has now.
    pub(crate) fn note_own(&self, log: SegmentId) {
        self.waiting.lock().own.insert(log);
    }

    /// Runs a `flush` at the lowest priority that gets it done.
    async fn get_done<T, Flushed: Future<Output = Result<T>>>(
        &self,
        is_behind: bool,
        flush: impl Fn(Priority) -> Flushed,
    ) -> Result<T> {
        let was_starved = self.last_starved.lock().is_some_and(|at| at.elapsed() < PRESSING_FOR);
        if !is_behind && !was_starved {
            if let Ok(flushed) = timeout(LONGEST_GIVING_WAY, flush(Priority::Low)).await {
                return flushed;
            }
            *self.last_starved.lock() = Some(Instant::now());
        }
        metrics::counter!("skyweave_pressing_flushes_total").increment(1);
        flush(Priority::High).await
    }
}

impl Keeper {
    /// Flushes the log segments that are due, for as long as the process lives.
    pub(crate) async fn keep_flushing(self: &Arc<Self>, is_steward: &AtomicBool) {
        let (waiting, patience) = (&self.flushing.waiting, self.view.settings.upkeep.flush_after);
        let (mut running, mut busy) = (FuturesUnordered::new(), BTreeSet::new());
        loop {
            // The state is read under the lock, so that it has every log segment that is noted.
            let due = waiting.lock().due(
                &self.view.roster.ledger.known(),
                patience,
                is_steward.load(Relaxed),
            );
            for (district, flush) in due {
                if busy.len() < FLUSHES_AT_ONCE && busy.insert(district) {
                    let is_behind = flush.is_behind;
                    let run = move |priority| {
                        let flush =
                            Flush { is_behind: priority == Priority::High, ..flush.clone() };
                        let keeper = self.clone();
                        start_at(priority, async move { keeper.stage_flush(flush).await })
                    };
                    // A slow ledger is no reason to begin again, so the commit has no such limit.
                    let commit =
                        |staged| start_at(Priority::High, self.clone().commit_flush(staged));
                    let flushed = self.flushing.get_done(is_behind, run).and_then(commit);
                    running.push(flushed.map(move |flushed| (district, is_behind, flushed)));
                }
            }
            let (next_look, mut is_behind) = (Instant::now() + LOOK_EVERY, false);
            while !is_behind && let Ok(Some(ended)) = timeout_at(next_look, running.next()).await {
                let (district, was_behind, flushed) = ended;
                busy.remove(&district);
                is_behind = flushed.is_ok() && was_behind;
                match flushed {
                    Ok(()) => {}
                    Err(Error::Conflict(_)) => waiting.lock().give_back(district),
                    Err(error) => tracing::warn!(%error, "cannot flush"),
                }
            }
            if !is_behind {
                sleep_until(next_look).await;
            }
        }
    }

    /// Flushes the whole tail of `catalog`, whoever wrote it, if it has `enough` log segments.
    pub(super) async fn flush_tail(self: &Arc<Self>, catalog: &Catalog, enough: usize) {
        let mut logs = Vec::from_iter(catalog.segments.tail());
        if logs.len() < enough {
            return;
        }
        logs.sort_by_key(|log| log.versions.oldest);
        while !logs.is_empty() {
            let flush = Flush::of(catalog, logs.clone());
            logs.retain(|log| flush.logs.iter().all(|taken| taken.id != log.id));
            let staged = self.view.enrol().and_then(|()| self.stage_flush(flush));
            if let Err(error) = staged.and_then(|staged| self.clone().commit_flush(staged)).await {
                return tracing::warn!(%error, "cannot flush");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_flush_that_visits_starve_stops_giving_way_for_a_while() {
        let (flushing, tried) = (Flushing::default(), Mutex::new(Vec::new()));
        let starved = async |priority| {
            tried.lock().push(priority == Priority::High);
            if priority == Priority::Low { std::future::pending().await } else { Ok(()) }
        };
        for rest in [Duration::ZERO, PRESSING_FOR, Duration::ZERO] {
            flushing.get_done(false, &starved).await.unwrap();
            tokio::time::sleep(rest).await;
        }
        assert_eq!(*tried.lock(), [false, true, true, false, true]);
    }
}
