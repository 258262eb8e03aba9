//! Retracting the batches that are older than their catalog keeps them.
//!
//! The steward does this in a cluster. Nothing runs in the background of an embedded store, so there a
//! call does it before it reads. Two that race do no harm. A copy retracts nothing until it has been
//! changed, for it may be a mirror, whose versions must stay those of its original.

use std::time::Duration;

use skyweave_error::Result;
use skyweave_ledger::{Aged, Catalog, Entry, Record, State, Time};
use tokio::time::Instant;

use super::View;

/// An embedded store looks no more often than this.
const BETWEEN_LOOKS_IF_EMBEDDED: Duration = Duration::from_secs(1);

impl View {
    /// Retracts all that is due. A catalog whose records cannot be read holds up no other.
    pub(crate) async fn retract_old_batches(&self) {
        let (state, mut faults) = (self.roster.ledger.known(), Vec::new());
        for catalog in state.catalogs.iter().filter(|of| of.retention.span.is_some()) {
            if let Err(error) = self.retract_old_batches_of(catalog).await {
                tracing::warn!(%error, catalog = catalog.name, "cannot retract old batches");
                faults.push(format!("the old batches of '{}' stay: {error}", catalog.name));
            }
        }
        *self.retention_faults.lock() = faults;
    }

    /// What has kept an embedded store from retracting all that is due.
    pub(crate) async fn retention_faults(&self) -> Vec<String> {
        let is_retracting = self.retract_old_batches_if_embedded().await;
        if is_retracting { self.retention_faults.lock().clone() } else { Vec::new() }
    }

    /// Does that if this is an embedded store, and it is time to. Says whether it has.
    pub(crate) async fn retract_old_batches_if_embedded(&self) -> bool {
        let has_retention =
            || self.roster.ledger.known().catalogs.iter().any(|of| of.retention.span.is_some());
        if !(self.is_embedded() && has_retention()) || self.roster.is_copy() {
            return false;
        }
        let mut last = self.last_retracted.lock().await;
        // The machine's clock goes on while it sleeps.
        let now = (Instant::now(), self.roster.clock.own());
        if last.is_none_or(|(at, time)| {
            (now.0 - at).max(now.1.since(time)) >= BETWEEN_LOOKS_IF_EMBEDDED
        }) {
            Box::pin(self.retract_old_batches()).await;
            *last = Some(now);
        }
        true
    }

    async fn retract_old_batches_of(&self, catalog: &Catalog) -> Result<()> {
        let Some(now) = catalog.retention.span.and_then(|span| self.roster.surely_past(span))
        else {
            return Ok(());
        };
        if self.would_be_first_to_use_a_doubtful_time(now) {
            return Ok(());
        }
        loop {
            let state = self.roster.ledger.known();
            let timeline = &state.catalogs.timeline;
            let span = catalog.retention.span;
            let is_same =
                |other: &&Catalog| (other.id(), other.retention.span) == (catalog.id(), span);
            let Some(catalog) = state.catalogs.iter().find(is_same) else { return Ok(()) };
            let was_old = |record: &Record, then: Time| {
                let stored = record.batch.time.or(timeline.began());
                stored.zip(span).is_some_and(|(time, span)| time.plus(span) <= then)
            };
            let is_old = |record: &Record| was_old(record, now);
            // Whoever restores batches that are too old already may have come for just those.
            let restored = state.unused_since_restore(catalog);
            let is_due = |record: &Record| {
                is_old(record) && !restored.is_some_and(|then| was_old(record, then))
            };
            if !self.oldest_left(&state, catalog, 1).await?.iter().any(is_due) {
                return Ok(());
            }
            let oldest = self.oldest_left(&state, catalog, Aged::MOST_BATCHES).await?;
            let Some(last) = oldest.iter().take_while(|record| is_old(record)).last() else {
                return Ok(());
            };
            self.roster.record(&Entry::Lapse(Aged::new(catalog, last))).await?;
            tracing::debug!(
                catalog = catalog.name,
                through = last.batch.version.0,
                "retracted old batches"
            );
        }
    }

    /// Whether an embedded store's clock has jumped past what is `sure`, and no version has such a time yet.
    /// An entry would be given one, and so a mere reader could put all later batches in the future.
    ///
    /// Every restart is such a jump, so some machines are never free of one. A jump is therefore accepted if
    /// the store has surely been idle for at least as long.
    pub(super) fn would_be_first_to_use_a_doubtful_time(&self, sure: Time) -> bool {
        let latest = self.roster.ledger.look_at(|state| state.catalogs.timeline.latest());
        let accepted = sure.since(latest).max(BETWEEN_LOOKS_IF_EMBEDDED);
        latest <= sure
            && self.roster.surroundings().is_some_and(|store| store.now().since(sure) > accepted)
    }

    async fn oldest_left(
        &self,
        state: &State,
        catalog: &Catalog,
        count: usize,
    ) -> Result<Vec<Record>> {
        self.keys.next_records(state, catalog, catalog.retention.lapsed().through, count).await
    }
}
