//! Moving records from the ledger to files, and merging those files.
//!
//! The steward does this in a cluster, and an embedded store does it at the start of a batch. Two
//! that race do no harm, for the second is void.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{
    Catalog, Entry, Filing, KeyFile, Load, NewFile, OwnerId, Position, Record, State, Version,
};
use skyweave_protocol::Patience;
use skyweave_store::StagingId;
use tokio::time::sleep;

use crate::gateway::Gateway;
use crate::gateway::write::staging::Staging;

const SHORTEST_REST: Duration = Duration::from_millis(500);

/// One filing takes records of no more memory than this. That is some 30,000 of a camera's.
const MOST_BYTES_AT_ONCE: usize = 24 << 20;

/// With this part of their limit in use, records are filed however few of them a catalog has.
const PRESSING_PART: usize = 4;

/// An embedded store that has failed to file tries again after so many entries.
const ENTRIES_AFTER_A_FAILURE: u64 = 32;

/// A retraction is packed into about a quarter of this. The rest is for writing a checkpoint.
pub(in crate::gateway) const BYTES_PER_RETRACTION: usize = 64;

pub(in crate::gateway) fn retractions(state: &State) -> usize {
    state.catalogs.kept().map(|catalog| catalog.retracted.len()).sum()
}

fn unfiled_bytes(state: &State) -> usize {
    state.catalogs.kept().map(Catalog::unfiled_bytes).sum()
}

impl Gateway {
    /// Files and merges whenever this gateway is the steward, for as long as the process lives.
    pub(in crate::gateway) async fn keep_filing(&self, is_steward: &AtomicBool) {
        loop {
            // To file a later batch would void the look-ups of those that are being stored.
            let settled = self.roster.ledger.known().version();
            sleep(self.settings.upkeep.flush_after.max(SHORTEST_REST)).await;
            if is_steward.load(Relaxed) {
                while self.file_records(settled).await.is_some_and(|count| count > 0) {}
                self.merge_key_files().await;
            }
        }
    }

    /// Nothing runs in the background of an embedded store, so a batch does this before it begins.
    pub(in crate::gateway) async fn file_if_embedded(&self) {
        let Some(Ok(mut next)) = self.opening.get().map(|_| self.keys.next_filing.try_lock())
        else {
            return;
        };
        let State { position, catalogs, .. } = self.roster.ledger.known();
        if position < *next && self.check_room_for_record().is_ok() {
            return;
        }
        // This comes first, so that a sender who gives up meanwhile gets through the next time.
        *next = Position(position.0 + ENTRIES_AFTER_A_FAILURE);
        let filed = self.file_records(catalogs.version).await;
        if filed.is_some() {
            *next = position;
        }
        if filed.is_some_and(|count| count > 0) {
            self.merge_key_files().await;
        }
    }

    /// Succeeds if there is room for the record of another batch or part.
    pub(in crate::gateway) fn check_room_for_record(&self) -> Result<()> {
        let (most, state) = (self.settings.limits.most_record_bytes(), self.roster.ledger.known());
        let loads = state.catalogs.loads().filter_map(|(name, key)| state.catalogs.load(name, key));
        let of_parts: usize = loads.map(Load::bytes_of_parts).sum();
        if of_parts + unfiled_bytes(&state) < most {
            return Ok(());
        }
        if of_parts >= most / 2 {
            return Err(invalid!(
                "the parts of unfinished loads take over {} MiB on every gateway; finish or retract \
                 some of those loads, or give the gateways more --working-memory",
                of_parts >> 20
            ));
        }
        metrics::counter!("skyweave_overloads_total").increment(1);
        Err(Error::overloaded(
            "too many records of batches are waiting to be moved to the nodes; try again",
        ))
    }

    /// Succeeds if there is room for `count` more retractions. Unlike records, they are never filed.
    pub(in crate::gateway) fn check_room_for_retractions(
        &self,
        state: &State,
        count: usize,
    ) -> Result<()> {
        let most = self.settings.limits.most_record_bytes() / BYTES_PER_RETRACTION;
        if count == 0 || retractions(state) + count <= most {
            return Ok(());
        }
        Err(invalid!(
            "all catalogs together may have {most} retracted or replaced batches; give the gateways \
             more --working-memory, or have a catalog that has many dropped, and its versions expired"
        ))
    }

    /// Files some records of each catalog that has too many, up to the `settled` version. Says how
    /// many those were, unless any could not be filed.
    async fn file_records(&self, settled: Version) -> Option<usize> {
        let (state, mut count) = (self.roster.ledger.known(), Some(0));
        let bytes = unfiled_bytes(&state);
        metrics::gauge!("skyweave_unfiled_record_bytes").set(bytes as f64);
        let is_pressing = bytes >= self.settings.limits.most_record_bytes() / PRESSING_PART;
        let kept = if is_pressing { 1 } else { self.settings.upkeep.unfiled_batches.max(1) };
        let due = state.catalogs.kept().map(|of| (of.id(), records_due(of, kept, settled)));
        for (owner, records) in Vec::from_iter(due.filter(|(_, records)| !records.is_empty())) {
            let filed = records.len();
            let make = move |staging| KeyFile::of(owner, &records, staging);
            match self.store_key_files(owner, &[], make).await {
                Ok(()) => {
                    metrics::counter!("skyweave_records_filed_total").increment(filed as u64);
                    count = count.map(|count| count + filed);
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot file the records of batches");
                    count = None;
                }
            }
        }
        count
    }

    /// Makes the merges that are due. One that fails holds up no other.
    async fn merge_key_files(&self) {
        let (state, mut due) = (self.roster.ledger.known(), Vec::new());
        for catalog in state.catalogs.iter() {
            due.extend(catalog.filed.merges_due().into_iter().map(|old| (catalog.id(), old)));
        }
        for (owner, old) in due {
            if let Err(error) = self.merge_these(&state, owner, &old).await {
                tracing::warn!(%error, "cannot merge key files");
            }
        }
    }

    async fn merge_these(&self, state: &State, owner: OwnerId, old: &[Arc<KeyFile>]) -> Result<()> {
        let (_lease, mut read) = (self.roster.lease(state), Vec::new());
        for file in old {
            let rows = self.read_whole(&state.members, file.kind.layout(), &file.segment).await?;
            read.push((file.clone(), rows));
        }
        let most_hashes = self.settings.upkeep.most_hashes_per_file;
        let make = move |staging| KeyFile::merge(owner, &read, most_hashes, staging);
        self.store_key_files(owner, old, make).await
    }

    /// Stores the files that `make` gives, and has the ledger take them in the place of the `old`.
    async fn store_key_files(
        &self,
        owner: OwnerId,
        old: &[Arc<KeyFile>],
        make: impl FnOnce(StagingId) -> Result<Vec<NewFile>> + Send + 'static,
    ) -> Result<()> {
        self.enrol().await?;
        let state = self.roster.ledger.known();
        let staging = Staging::new(self.roster.lease(&state), state.position);
        let id = staging.id;
        let files = self.workers.blocking(move || make(id)).await?;
        let group = files.iter().map(|(file, rows)| (file.segment.clone(), rows.clone())).collect();
        let staged = self.stager.stage_group(&staging, group, &state, Patience::BRIEF).await?;
        let new = files.into_iter().zip(staged).map(|((of, _), segment)| KeyFile { segment, ..of });
        let old = old.iter().map(|file| file.segment.key()).collect();
        let filing = Filing { owner, old, new: new.collect() };
        self.publish(&staging, Entry::File(staging.lease.epoch, filing)).await.map(drop)
    }
}

/// The oldest records of `catalog` up to the `settled` version, but for the `kept` newest.
/// There are none until they are enough for a file.
fn records_due(catalog: &Catalog, kept: usize, settled: Version) -> Vec<Record> {
    let spare = catalog.unfiled.len().saturating_sub(kept);
    if spare < kept {
        return Vec::new();
    }
    let (mut records, mut bytes) = (Vec::new(), 0);
    for record in catalog.unfiled_records().take(spare) {
        if record.batch.version > settled {
            break;
        }
        records.push(record.clone());
        bytes += record.bytes_after(records.iter().nth_back(1));
        if bytes >= MOST_BYTES_AT_ONCE {
            return records;
        }
    }
    if records.len() < kept { Vec::new() } else { records }
}
