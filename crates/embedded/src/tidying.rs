//! What the store does between calls, where a cluster would do it in the background.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use async_trait::async_trait;
use skyweave_error::{Error, Result};
use skyweave_gateway::{Gateway, Host, Keeper};
use skyweave_ledger::{Catalog, OwnerId, Position, companion_name};
use skyweave_protocol::{Health, Ingest};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;

use crate::collector::Collector;
use crate::ledger_check::LedgerCheck;
use crate::{closing, on_disk};

/// The store sees whether a catalog needs tidying after so many entries.
const ENTRIES_BETWEEN_TIDYINGS: u64 = 32;

/// Other senders wait once they have added so many, or each tidying could leave more for the next.
const MOST_ENTRIES_BESIDE_A_TIDYING: u64 = 256;

/// The store reads up to so much before it says how it is. More is left to its scrub.
const MOST_BYTES_CHECKED_FOR_HEALTH: u64 = 256 << 20;

/// The host of a store that is served. Its process outlives its calls, so no batch need wait for upkeep.
pub(crate) struct InBackground {
    tidying: Arc<Tidying>,
    /// This is held while upkeep runs.
    turn: Arc<Mutex<()>>,
}

pub(crate) struct Tidying {
    folder: PathBuf,
    keeper: Arc<Keeper>,
    collector: Collector,
    ledger_check: Arc<LedgerCheck>,
    /// Where the ledger stood when each catalog was last tidied. This is held meanwhile.
    last_tidied: Mutex<BTreeMap<OwnerId, Position>>,
    /// Where it stood when that was last taken.
    since: AtomicU64,
}

impl Tidying {
    pub(crate) fn new(
        folder: PathBuf,
        keeper: Arc<Keeper>,
        collector: Collector,
        ledger_check: Arc<LedgerCheck>,
    ) -> Self {
        Self {
            folder,
            keeper,
            collector,
            ledger_check,
            last_tidied: Mutex::default(),
            since: AtomicU64::default(),
        }
    }

    pub(crate) fn in_background(self) -> InBackground {
        InBackground { tidying: self.into(), turn: Arc::default() }
    }

    fn is_far_behind(&self) -> bool {
        let position = self.keeper.known_state().position.0;
        position > self.since.load(Relaxed) + MOST_ENTRIES_BESIDE_A_TIDYING
    }

    /// Now and then flushes and merges the catalog called `name`, unless the batch `is_a_part`.
    async fn tidy(&self, name: &str, is_a_part: bool) {
        self.ledger_check.run_if_due().await;
        let Ok(mut last_tidied) = self.last_tidied.try_lock() else {
            if self.is_far_behind() {
                drop(self.last_tidied.lock().await);
            }
            return;
        };
        let state = self.keeper.known_state();
        self.since.store(state.position.0, Relaxed);
        let is_due = |catalog: &&Catalog| {
            let last = last_tidied.get(&catalog.id()).map_or(0, |last| last.0);
            !is_a_part && state.position.0 >= last + ENTRIES_BETWEEN_TIDYINGS
        };
        if let Some(catalog) = state.catalogs.get(name).filter(is_due) {
            // This comes first, so that a sender who gives up meanwhile gets through the next time.
            last_tidied.insert(catalog.id(), state.position);
            self.keeper.tidy_in_use(catalog).await;
        } else if !self.collector.is_short_of_room() {
            // A batch that finds no room adds no entry, so a full store is never due.
            return;
        }
        if let Err(error) = self.collector.collect(&self.keeper).await {
            tracing::warn!(%error, "cannot delete replaced files");
        }
    }

    /// The gateway's look finds the files that other processes have added, so this reads those at once.
    async fn assess(&self, gateway: &Gateway) -> Result<Health> {
        let health = gateway.assess().await?;
        let found_bytes = health.nodes.iter().map(|node| node.usage.unchecked_bytes).sum();
        if !(1..=MOST_BYTES_CHECKED_FOR_HEALTH).contains(&found_bytes) {
            return Ok(health);
        }
        let store = self.collector.store();
        let unchecked_bytes =
            spawn_blocking(move || store.check_unchecked()).await.map_err(Error::internal)?;
        // This may find further files, but those were written after the call began.
        let mut health = gateway.assess().await?;
        health.nodes.iter_mut().for_each(|node| node.usage.unchecked_bytes = unchecked_bytes);
        Ok(health)
    }
}

#[async_trait]
impl Host for Tidying {
    async fn before_batch(&self, ingest: &Ingest) {
        self.keeper.file_between_batches().await;
        self.tidy(&ingest.catalog, ingest.part.is_some()).await;
        if ingest.associate.is_some() {
            self.tidy(&companion_name(&ingest.catalog), false).await;
        }
    }

    async fn close_to_others(&self) -> Result<()> {
        on_disk(&self.folder, closing::close_to_others).await
    }

    async fn health(&self, gateway: &Gateway) -> Result<Health> {
        let fault = self.ledger_check.run().await.err();
        let mut health = self.assess(gateway).await?;
        health.faulty_disks.extend(fault.map(|error| format!("ledger: {error}")));
        health.faulty_disks.extend(self.keeper.retention_faults().await);
        Ok(health)
    }
}

#[async_trait]
impl Host for InBackground {
    async fn before_batch(&self, ingest: &Ingest) {
        let tidying = self.tidying.clone();
        // Without room on the disk or for its record, a batch would be refused until that is done.
        if tidying.collector.is_short_of_room() || !tidying.keeper.has_room_for_records() {
            tidying.before_batch(ingest).await;
        } else if let Ok(turn) = self.turn.clone().try_lock_owned() {
            let ingest = ingest.clone();
            tokio::spawn(async move {
                tidying.before_batch(&ingest).await;
                drop(turn);
            });
        } else if tidying.is_far_behind() {
            drop(tidying.last_tidied.lock().await);
        }
    }

    async fn close_to_others(&self) -> Result<()> {
        self.tidying.close_to_others().await
    }

    async fn health(&self, gateway: &Gateway) -> Result<Health> {
        self.tidying.health(gateway).await
    }
}
