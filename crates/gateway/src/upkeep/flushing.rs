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
use crate::view::debt::{Backlog, TailLimits};

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// The nodes do the work, so this only keeps a gateway from asking for very much at once.
/// The first is for the rows of live batches, and the second for those of backlogs.
const FLUSHES_AT_ONCE: [usize; 2] = [8, 4];

/// A flush gives way to visits, so it is slow on a node that they fill. Once one has taken this long,
/// its remaining steps have their priority, and for a while so have all other flushes.
/// That is not so for a backlog's rows, which wait in their sender instead.
const LONGEST_GIVING_WAY: Duration = Duration::from_secs(3);
const PRESSING_FOR: Duration = Duration::from_secs(60);

pub(crate) struct Flushing {
    pub(super) waiting: Mutex<Waiting>,
    turns: [Semaphore; 2],
    /// When a flush last gave way for too long.
    last_starved: Mutex<Option<Instant>>,
}

impl Default for Flushing {
    fn default() -> Self {
        let (waiting, last_starved) = Default::default();
        Self { waiting, turns: FLUSHES_AT_ONCE.map(Semaphore::new), last_starved }
    }
}

impl Flushing {
    /// Notes that this gateway wrote `log`, which the ledger has now.
    pub(crate) fn note_own(&self, log: SegmentId) {
        self.waiting.lock().own.insert(log, Priority::current());
    }

    /// The priority of the next step of a flush, if its catalog has such a `tail`.
    fn priority(&self, written_at: Priority, tail: Backlog) -> Priority {
        let was_starved = written_at == Priority::High
            && self.last_starved.lock().is_some_and(|at| at.elapsed() < PRESSING_FOR);
        if tail.is_pressing(written_at) || was_starved { Priority::High } else { Priority::Low }
    }

    /// Runs a `flush` to its end in its turn, and notes if it gave way for too long.
    async fn in_turn<T>(
        &self,
        written_at: Priority,
        priority: impl FnOnce() -> Priority,
        flush: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let _turn = self.turns[written_at as usize].acquire().await.map_err(Error::internal)?;
        let mut flush = Box::pin(flush);
        if priority() == Priority::Low {
            if written_at == Priority::Low {
                return flush.await;
            } else if let Ok(flushed) = timeout(LONGEST_GIVING_WAY, &mut flush).await {
                return flushed;
            }
            *self.last_starved.lock() = Some(Instant::now());
        }
        metrics::counter!("skyweave_pressing_flushes_total").increment(1);
        flush.await
    }
}

impl Keeper {
    /// The priority of the next step of a flush, by its catalog's tail as that is now.
    pub(super) fn priority_of(&self, due: &Due) -> Priority {
        let state = self.view.roster.ledger.known();
        let catalog = state.catalogs.iter().find(|it| it.id() == due.catalog.id());
        let limits = TailLimits::of(&state, &self.view.settings.upkeep);
        self.flushing.priority(due.written_at, limits.used_by(catalog.unwrap_or(&due.catalog)))
    }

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
        let (written_at, priority) = (due.written_at, || self.priority_of(&due));
        let stage = |part: Due| {
            let keeper = self.clone();
            let stage = async move { keeper.stage_flush(&part).await };
            let staged = async { start_at(Priority::High, stage).await };
            self.flushing.in_turn(written_at, priority, staged)
        };
        let commit = |staged| start_at(Priority::High, self.clone().commit_flush(staged));
        let mut parts = due.in_parts().into_iter();
        let Some(oldest) = parts.next() else { return };
        let others = join_all(parts.map(|part| stage(part).and_then(commit)));
        let (oldest, mut outcomes) = join(stage(oldest), others).await;
        outcomes.push(async { commit(oldest?).await }.await);
        let errors = Vec::from_iter(outcomes.into_iter().filter_map(Result::err));
        for error in &errors {
            if !matches!(error, Error::Conflict(_)) {
                tracing::warn!(%error, "cannot flush");
            }
        }
        self.flushing.waiting.lock().end(&due.logs, &errors);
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

    /// Whether each of the two steps of a slow flush is pressing, while this part of the tail is used.
    async fn pressed(flushing: &Flushing, written_at: Priority, used: f64) -> [bool; 2] {
        let priority = || flushing.priority(written_at, Backlog(used));
        let two_steps = async {
            let first = priority();
            sleep(2 * LONGEST_GIVING_WAY).await;
            Ok([first, priority()].map(|step| step == Priority::High))
        };
        flushing.in_turn(written_at, priority, two_steps).await.unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn a_flush_that_visits_starve_goes_on_but_stops_giving_way_for_a_while() {
        let (flushing, mut all) = (Flushing::default(), Vec::new());
        for rest in [Duration::ZERO, PRESSING_FOR, Duration::ZERO] {
            all.push(pressed(&flushing, Priority::High, 0.0).await);
            sleep(rest).await;
        }
        assert_eq!(all, [[false, true], [true, true], [false, true]]);
    }

    #[tokio::test(start_paused = true)]
    async fn the_flushes_of_a_backlog_give_way_until_live_batches_would_be_slowed() {
        let flushing = Flushing::default();
        assert_eq!(pressed(&flushing, Priority::Low, 0.45).await, [false; 2]);
        assert_eq!(pressed(&flushing, Priority::High, 0.0).await, [false, true]);
        assert_eq!(pressed(&flushing, Priority::Low, 0.45).await, [false; 2]);
        assert_eq!(pressed(&flushing, Priority::Low, 0.55).await, [true; 2]);
    }
}
