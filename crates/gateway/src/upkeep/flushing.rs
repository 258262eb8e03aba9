//! Starting [flushes](super::flush): in the background of a gateway, or between the batches of an
//! embedded store.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_ledger::Catalog;
use skyweave_protocol::Priority;
use skyweave_runtime::workers::start_at;
use skyweave_store::SegmentId;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use super::Keeper;
use super::districts::{Due, Waiting};

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// The nodes do the work, so this only keeps a gateway from asking for very much at once.
const FLUSHES_AT_ONCE: usize = 8;

/// A flush gives way to visits, so it is slow on a node that they fill. Once one has taken this long,
/// its remaining steps have their priority, and for a while so have all other flushes.
const LONGEST_GIVING_WAY: Duration = Duration::from_secs(3);
const PRESSING_FOR: Duration = Duration::from_secs(60);

pub(crate) struct Flushing {
    pub(super) waiting: Mutex<Waiting>,
    turns: Semaphore,
    /// When a flush last gave way for too long.
    last_starved: Mutex<Option<Instant>>,
}

impl Default for Flushing {
    fn default() -> Self {
        let (waiting, last_starved) = Default::default();
        Self { waiting, turns: Semaphore::new(FLUSHES_AT_ONCE), last_starved }
    }
}

impl Flushing {
    /// Notes that this gateway wrote `log`, which the ledger has now.
    pub(crate) fn note_own(&self, log: SegmentId) {
        self.waiting.lock().own.insert(log);
    }

    /// The priority of a flush's next step.
    pub(super) fn priority(&self, is_pressing: bool) -> Priority {
        let was_starved = self.last_starved.lock().is_some_and(|at| at.elapsed() < PRESSING_FOR);
        if is_pressing || was_starved { Priority::High } else { Priority::Low }
    }

    /// Runs a `flush` to its end in its turn, and notes if it gave way for too long.
    async fn in_turn<T>(
        &self,
        is_pressing: bool,
        flush: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let _turn = self.turns.acquire().await.map_err(Error::internal)?;
        let mut flush = Box::pin(flush);
        if self.priority(is_pressing) == Priority::Low {
            if let Ok(flushed) = timeout(LONGEST_GIVING_WAY, &mut flush).await {
                return flushed;
            }
            *self.last_starved.lock() = Some(Instant::now());
        }
        metrics::counter!("skyweave_pressing_flushes_total").increment(1);
        flush.await
    }
}

impl Keeper {
    /// Flushes the log segments that are due, for as long as the process lives.
    pub(crate) async fn keep_flushing(self: &Arc<Self>, is_steward: &AtomicBool) {
        let (waiting, upkeep) = (&self.flushing.waiting, &self.view.settings.upkeep);
        let mut running = FuturesUnordered::new();
        loop {
            // The state is read under the lock, so that it has every log segment that is noted.
            let (ledger, is_steward) = (&self.view.roster.ledger, is_steward.load(Relaxed));
            let due = waiting.lock().begin(&ledger.known(), upkeep, is_steward);
            running.extend(due.into_iter().map(|due| self.flush_in_parts(due)));
            let next_look = Instant::now() + LOOK_EVERY;
            while let Ok(Some(())) = timeout_at(next_look, running.next()).await {}
            sleep_until(next_look).await;
        }
    }

    /// Each part is committed by itself, whatever becomes of the others. The oldest comes last, for
    /// until then the other gateways leave all these log segments alone.
    async fn flush_in_parts(self: &Arc<Self>, due: Due) {
        let stage = |part: Due| {
            let (keeper, is_pressing) = (self.clone(), part.is_pressing);
            let stage = async move { keeper.stage_flush(&part).await };
            self.flushing.in_turn(is_pressing, async { start_at(Priority::High, stage).await })
        };
        let commit = |staged| start_at(Priority::High, self.clone().commit_flush(staged));
        let mut parts = due.in_parts().into_iter();
        let Some(oldest) = parts.next() else { return };
        let others = join_all(parts.map(|part| stage(part).and_then(commit)));
        let (oldest, mut outcomes) = join(stage(oldest), others).await;
        outcomes.push(async { commit(oldest?).await }.await);
        for error in outcomes.iter().filter_map(|outcome| outcome.as_ref().err()) {
            if !matches!(error, Error::Conflict(_)) {
                tracing::warn!(%error, "cannot flush");
            }
        }
        self.flushing.waiting.lock().end(&due.logs, outcomes.iter().any(Result::is_err));
    }

    /// Flushes the whole tail of `catalog`, whoever wrote it, if it has `enough` log segments.
    pub(super) async fn flush_tail(self: &Arc<Self>, catalog: &Catalog, enough: usize) {
        if catalog.segments.tail().len() < enough {
            return;
        }
        for part in Due::new(catalog, catalog.segments.tail()).in_parts() {
            let staged = self.view.enrol().and_then(|()| self.stage_flush(&part));
            if let Err(error) = staged.and_then(|staged| self.clone().commit_flush(staged)).await {
                return tracing::warn!(%error, "cannot flush");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_flush_that_visits_starve_goes_on_but_stops_giving_way_for_a_while() {
        let (flushing, mut pressed) = (Flushing::default(), Vec::new());
        for rest in [Duration::ZERO, PRESSING_FOR, Duration::ZERO] {
            let two_steps = async {
                let first = flushing.priority(false);
                sleep(2 * LONGEST_GIVING_WAY).await;
                Ok([first, flushing.priority(false)].map(|step| step == Priority::High))
            };
            pressed.push(flushing.in_turn(false, two_steps).await.unwrap());
            sleep(rest).await;
        }
        assert_eq!(pressed, [[false, true], [true, true], [false, true]]);
    }
}
