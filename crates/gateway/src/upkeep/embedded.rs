//! The upkeep that an embedded store asks for, since nothing runs in its background.

use std::sync::Arc;

use skyweave_error::Result;
use skyweave_ledger::{Catalog, State, Version};
use skyweave_store::Epoch;

use super::Keeper;

/// An embedded store flushes a catalog that has so many log segments.
const ENOUGH_SEGMENTS_IF_EMBEDDED: usize = 16;

impl Keeper {
    /// The ledger's state as this process last read it.
    pub fn known_state(&self) -> State {
        self.view.roster.ledger.known()
    }

    /// The state with every entry so far, of whichever process.
    pub async fn latest_state(&self) -> Result<State> {
        self.view.roster.latest().await
    }

    /// What keeps the store from retracting the batches that have come of age, such as a full disk.
    pub async fn retention_faults(&self) -> Vec<String> {
        self.view.retention_faults().await
    }

    /// Whether a batch can be taken without any records being filed first.
    pub fn has_room_for_records(&self) -> bool {
        self.view.check_room_for_record().is_ok()
    }

    /// Flushes and merges `catalog` if that is worthwhile, while other calls and processes use it.
    pub async fn tidy_in_use(self: &Arc<Self>, catalog: &Catalog) {
        self.flushing.waiting.lock().own.clear();
        // A merge applies only the tombstones that have been flushed.
        let catalogs = self.known_state().catalogs;
        for catalog in catalogs.tombstones_of(catalog).into_iter().chain([catalog]) {
            self.flush_tail(catalog, ENOUGH_SEGMENTS_IF_EMBEDDED).await;
            if let Err(error) = self.steward().merge_while_in_use(catalog.id()).await {
                tracing::warn!(%error, "cannot merge");
            }
        }
    }

    /// Flushes and merges a store that nobody else has open, and gives its state afterwards.
    /// It is rid of the rows that were retracted by version `purged`, which this brings up to date.
    pub async fn tidy_alone(self: &Arc<Self>, purged: &mut Version) -> Result<State> {
        Box::pin(self.flush_before_tidying()).await;
        self.steward().tidy_alone(purged).await
    }

    /// Rewrites what has expired rows in a store that is full, so that a collection can free those.
    /// Says whether it found any, in which case more may fit after that collection.
    pub async fn make_room(self: &Arc<Self>) -> bool {
        Box::pin(self.flush_before_tidying()).await;
        Box::pin(self.steward().purge_while_in_use()).await.unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot rewrite segments that have expired rows");
            false
        })
    }

    /// Begins a new epoch, and moves the fence as near to `epoch` as this process's leases allow.
    pub async fn move_fence_towards(&self, epoch: Epoch) -> Result<State> {
        self.steward().move_fence_towards(epoch).await
    }

    /// Flushes an embedded store that has just been opened, or is full. If it has garbage, it is about to be
    /// written to anyway, and so even the shortest tail is flushed.
    async fn flush_before_tidying(self: &Arc<Self>) {
        let state = self.view.roster.ledger.known();
        let has_garbage = state.has_retired();
        for catalog in state.catalogs.iter() {
            // Expired rows leave a log segment only by a flush.
            let horizon = state.calendar.horizon;
            let tombstones = state.catalogs.tombstones_at(catalog, horizon);
            let has_expired_rows = catalog.segments.tail().any(|log| {
                let mut later = catalog.retracted_after(log.versions.oldest);
                log.versions.oldest <= catalog.retention.lapsed_by(horizon).through
                    || later.any(|(at, batch)| at <= horizon && log.versions.contains(batch))
                    || tombstones.as_ref().is_some_and(|all| !all.over(log, None).is_empty())
                    || catalog.merges_due().is_some_and(|due| log.lacks_merges_through(due))
                    || catalog.is_tombstones() && log.versions.oldest <= horizon
            });
            let enough =
                if has_garbage || has_expired_rows { 1 } else { ENOUGH_SEGMENTS_IF_EMBEDDED };
            self.flush_tail(catalog, enough).await;
        }
    }
}
