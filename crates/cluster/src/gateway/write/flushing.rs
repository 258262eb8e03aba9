//! Starting [flushes](super::flush): in the background of a gateway, or between the batches of an
//! embedded store.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryFutureExt};
use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Catalog, OwnerId, Position};
use skyweave_protocol::{Ingest, Priority};
use skyweave_store::SegmentId;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use super::districts::{Flush, Waiting};
use crate::gateway::Gateway;
use crate::workers::start_at;

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// The nodes do the work, so this only keeps a gateway from asking for very much at once.
const FLUSHES_AT_ONCE: usize = 8;

/// A flush gives way to visits, so it gets nowhere on a gateway or a node that they fill. The tail
/// would then grow, and make each visit more work. So one that has taken this long is begun again with
/// their priority, and for a while the next ones have that at once.
const LONGEST_GIVING_WAY: Duration = Duration::from_secs(3);
const PRESSING_FOR: Duration = Duration::from_secs(60);

/// An embedded store sees whether it needs tidying after so many entries, and then flushes a
/// catalog that has so many log segments.
const ENTRIES_BETWEEN_TIDYINGS: u64 = 32;
const ENOUGH_SEGMENTS_IF_EMBEDDED: usize = 16;

/// Other senders wait once they have added so many, or each tidying could leave more for the next.
const MOST_ENTRIES_BESIDE_A_TIDYING: u64 = 256;

#[derive(Default)]
pub(super) struct Flushing {
    pub(super) waiting: Mutex<Waiting>,
    /// When a flush last gave way for too long.
    last_starved: Mutex<Option<Instant>>,
    /// Where the ledger of an embedded store stood when each catalog was last tidied. This is held meanwhile.
    last_tidied: tokio::sync::Mutex<BTreeMap<OwnerId, Position>>,
    /// Where it stood when that was last taken.
    tidying_since: AtomicU64,
}

impl Flushing {
    /// Notes that this gateway wrote `log`, which the ledger has now.
    pub(super) fn note_own(&self, log: SegmentId) {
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

impl Gateway {
    /// Flushes the log segments that are due, for as long as the process lives.
    pub(in crate::gateway) async fn keep_flushing(self: &Arc<Self>, is_steward: &AtomicBool) {
        let (waiting, patience) =
            (&self.writing.flushing.waiting, self.settings.upkeep.flush_after);
        let (mut running, mut busy) = (FuturesUnordered::new(), BTreeSet::new());
        loop {
            // The state is read under the lock, so that it has every log segment that is noted.
            let due =
                waiting.lock().due(&self.roster.ledger.known(), patience, is_steward.load(Relaxed));
            for (district, flush) in due {
                if busy.len() < FLUSHES_AT_ONCE && busy.insert(district) {
                    let is_behind = flush.is_behind;
                    let run = move |priority| {
                        let flush =
                            Flush { is_behind: priority == Priority::High, ..flush.clone() };
                        let gateway = self.clone();
                        start_at(priority, async move { gateway.stage_flush(flush).await })
                    };
                    // A slow ledger is no reason to begin again, so the commit has no such limit.
                    let commit =
                        |staged| start_at(Priority::High, self.clone().commit_flush(staged));
                    let flushed = self.writing.flushing.get_done(is_behind, run).and_then(commit);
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

    /// Now and then flushes and merges the catalog that `ingest` is for, if the store is embedded.
    /// Nothing runs in the background there, so its files change only while a call is under way.
    pub(super) async fn tidy_if_embedded(self: &Arc<Self>, ingest: &Ingest) {
        let Flushing { waiting, last_tidied, tidying_since, .. } = &self.writing.flushing;
        let Some((collector, ledger_check)) =
            self.collector.get().zip(self.roster.ledger_check.get())
        else {
            return;
        };
        ledger_check.run_if_due().await;
        let Ok(mut last_tidied) = last_tidied.try_lock() else {
            let position = self.roster.ledger.known().position.0;
            if position > tidying_since.load(Relaxed) + MOST_ENTRIES_BESIDE_A_TIDYING {
                drop(last_tidied.lock().await);
            }
            return;
        };
        let state = self.roster.ledger.known();
        tidying_since.store(state.position.0, Relaxed);
        let is_due = |catalog: &&Catalog| {
            let last = last_tidied.get(&catalog.id()).map_or(0, |last| last.0);
            ingest.part.is_none() && state.position.0 >= last + ENTRIES_BETWEEN_TIDYINGS
        };
        if let Some(catalog) = state.catalogs.get(&ingest.catalog).filter(is_due) {
            // This comes first, so that a sender who gives up meanwhile gets through the next time.
            last_tidied.insert(catalog.id(), state.position);
            waiting.lock().own.clear();
            self.flush_tail(catalog, ENOUGH_SEGMENTS_IF_EMBEDDED).await;
            if let Err(error) = self.steward().merge_while_in_use(catalog.id()).await {
                tracing::warn!(%error, "cannot merge");
            }
        } else if !collector.is_short_of_room() {
            // A batch that finds no room adds no entry, so a full store is never due.
            return;
        }
        if let Err(error) = collector.collect(&self.steward()).await {
            tracing::warn!(%error, "cannot delete replaced files");
        }
    }

    /// Flushes an embedded store that has just been opened. If it has garbage, it is about to be
    /// written to anyway, and so even the shortest tail is flushed.
    pub(crate) async fn flush_on_opening(self: &Arc<Self>) {
        let state = self.roster.ledger.known();
        let has_garbage = state.has_retired();
        for catalog in state.catalogs.iter() {
            // The rows of an expired retraction leave a log segment only by a flush.
            let has_expired_rows = catalog.segments.tail().any(|log| {
                let mut later = catalog.retracted_after(log.versions.oldest);
                later
                    .any(|(at, batch)| at <= state.calendar.horizon && log.versions.contains(batch))
            });
            let enough =
                if has_garbage || has_expired_rows { 1 } else { ENOUGH_SEGMENTS_IF_EMBEDDED };
            self.flush_tail(catalog, enough).await;
        }
    }

    /// Flushes the whole tail of `catalog`, whoever wrote it, if it has `enough` log segments.
    async fn flush_tail(self: &Arc<Self>, catalog: &Catalog, enough: usize) {
        let mut logs = Vec::from_iter(catalog.segments.tail());
        if logs.len() < enough {
            return;
        }
        logs.sort_by_key(|log| log.versions.oldest);
        while !logs.is_empty() {
            let flush = Flush::of(catalog, logs.clone());
            logs.retain(|log| flush.logs.iter().all(|taken| taken.id != log.id));
            let staged = self.enrol().and_then(|()| self.stage_flush(flush));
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
