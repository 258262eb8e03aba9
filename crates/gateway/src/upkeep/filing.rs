//! Moving records from the ledger to files, and merging those files.
//!
//! The steward does this in a cluster, and an embedded store does it at the start of a batch. Two
//! that race do no harm, for the second is void.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use skyweave_error::Result;
use skyweave_ledger::{
    Catalog, Entry, Filing, KeyFile, NewFile, OwnerId, Position, Record, State, Swap, Version,
};
use skyweave_protocol::Patience;
use skyweave_store::StagingId;
use tokio::time::sleep;

use super::Keeper;
use crate::replication::staging::Staging;
use crate::view::room::unfiled_bytes;

const SHORTEST_REST: Duration = Duration::from_millis(500);

/// One filing takes records of no more memory than this. That is some 30,000 of a camera's.
const MOST_BYTES_AT_ONCE: usize = 24 << 20;

/// With this part of their limit in use, records are filed however few of them a catalog has.
const PRESSING_PART: usize = 4;

/// An embedded store that has failed to file tries again after so many entries.
const ENTRIES_AFTER_A_FAILURE: u64 = 32;

impl Keeper {
    /// Files and merges whenever this gateway is the steward, for as long as the process lives.
    pub(crate) async fn keep_filing(&self, is_steward: &AtomicBool) {
        loop {
            // To file a later batch would void the look-ups of those that are being stored.
            let settled = self.view.roster.ledger.known().version();
            sleep(self.view.settings.upkeep.flush_after.max(SHORTEST_REST)).await;
            if is_steward.load(Relaxed) {
                while self.file_records(settled).await.is_some_and(|count| count > 0) {}
                self.merge_key_files().await;
            }
        }
    }

    /// Nothing runs in the background of an embedded store, so a batch does this before it begins.
    pub async fn file_between_batches(&self) {
        let Ok(mut next) = self.next_filing.try_lock() else { return };
        let State { position, catalogs, .. } = self.view.roster.ledger.known();
        if position < *next && self.view.check_room_for_record().is_ok() {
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

    /// Files some records of each catalog that has too many, up to the `settled` version. Says how
    /// many those were, unless any could not be filed.
    async fn file_records(&self, settled: Version) -> Option<usize> {
        let (state, mut count) = (self.view.roster.ledger.known(), Some(0));
        let bytes = unfiled_bytes(&state);
        metrics::gauge!("skyweave_unfiled_record_bytes").set(bytes as f64);
        let is_pressing = bytes >= self.view.settings.limits.most_record_bytes() / PRESSING_PART;
        let kept = if is_pressing { 1 } else { self.view.settings.upkeep.unfiled_batches.max(1) };
        // One record may have a million ids, so not even the last is kept then if it has any.
        let kept = |catalog: &Catalog| match catalog.unfiled_records().next_back() {
            Some(last) if is_pressing && last.batch.hidden.ids.is_some() => 0,
            _ => kept,
        };
        let due = state.catalogs.kept().map(|of| (of.id(), records_due(of, kept(of), settled)));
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
        let (state, mut due) = (self.view.roster.ledger.known(), Vec::new());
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
        let (_lease, mut read) = (self.view.roster.lease(state), Vec::new());
        for file in old {
            let rows =
                self.view.read_whole(&state.members, file.kind.layout(), &file.segment).await?;
            read.push((file.clone(), rows));
        }
        let most_hashes = self.view.settings.upkeep.most_hashes_per_file;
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
        self.view.enrol().await?;
        let state = self.view.roster.ledger.known();
        let staging = Staging::new(self.view.roster.lease(&state), state.position);
        let id = staging.id;
        let files = self.view.workers.blocking(move || make(id)).await?;
        let group = files.iter().map(|(file, rows)| (file.segment.clone(), rows.clone())).collect();
        let staged = self.stager.stage_group(&staging, group, &state, Patience::BRIEF).await?;
        let new = files.into_iter().zip(staged).map(|((of, _), segment)| KeyFile { segment, ..of });
        let old = old.iter().map(|file| file.segment.key()).collect();
        let filing = Filing { owner, old, new: new.collect() };
        self.stager
            .propose(&staging, Entry::replace(staging.lease.epoch, Swap::File(filing)))
            .await
            .map(drop)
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
