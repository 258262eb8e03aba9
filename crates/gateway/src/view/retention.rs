//! Retracting the batches that are older than their catalog keeps them.
//!
//! The steward does this in a cluster. Nothing runs in the background of an embedded store, so there a
//! call does it before it reads. Two that race do no harm.

use std::time::Duration;

use skyweave_error::Result;
use skyweave_ledger::{Aged, Catalog, Entry, Record, State};
use tokio::time::Instant;

use super::View;

/// An embedded store looks no more often than this.
const BETWEEN_LOOKS_IF_EMBEDDED: Duration = Duration::from_secs(1);

impl View {
    /// Retracts all that is due. A catalog whose records cannot be read holds up no other.
    pub(crate) async fn retract_old_batches(&self) {
        let state = self.roster.ledger.known();
        for catalog in state.catalogs.iter().filter(|of| of.retention.span.is_some()) {
            if let Err(error) = self.retract_old_batches_of(catalog).await {
                tracing::warn!(%error, catalog = catalog.name, "cannot retract old batches");
            }
        }
    }

    /// Does that if this is an embedded store, and it is time to. Says whether it has.
    pub(crate) async fn retract_old_batches_if_embedded(&self) -> bool {
        let has_retention =
            || self.roster.ledger.known().catalogs.iter().any(|of| of.retention.span.is_some());
        if !(self.is_embedded() && has_retention()) {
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
        let Some(now) = self.roster.clock.surely_past() else { return Ok(()) };
        loop {
            let state = self.roster.ledger.known();
            let Some(catalog) = state.catalogs.iter().find(|other| other.id() == catalog.id())
            else {
                return Ok(());
            };
            let is_old = |record: &Record| {
                let stored = record.batch.time.or(state.catalogs.timeline.began());
                stored
                    .zip(catalog.retention.span)
                    .is_some_and(|(time, span)| time.plus(span) <= now)
            };
            if !self.oldest_left(&state, catalog, 1).await?.iter().any(is_old) {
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

    async fn oldest_left(
        &self,
        state: &State,
        catalog: &Catalog,
        count: usize,
    ) -> Result<Vec<Record>> {
        self.keys.next_records(state, catalog, catalog.retention.lapsed().through, count).await
    }
}
