//! Bounding the memory that the records of all batches take, for every gateway keeps them all.
//!
//! Even an empty batch has a record, which holds its key for as long as its catalog is kept, and
//! each part of an unfinished load has a fingerprint. As
//! with [columns](super::headings), it is the gateways that refuse, and the ledger takes what it is given.

use parking_lot::Mutex;
use skyweave_error::{Result, invalid};
use skyweave_ledger::{Batch, Catalogs, Load, Match};

use crate::gateway::Gateway;

/// The records are counted again after one entry or version for so much of their limit. At the
/// usual limit that is 2,048 of them, which can add only some tens of megabytes.
const BYTES_PER_UNCOUNTED_ENTRY: usize = 512 << 10;

/// What a key or a name takes besides its text.
const BYTES_PER_NAME: usize = 48;

/// What a batch's place in its catalog's [digests](skyweave_ledger::Digest) takes.
const BYTES_PER_DIGEST: usize = 32;

/// What its place in its catalog's history takes, besides a second copy of its key.
const BYTES_PER_EVENT: usize = 80;

/// A back-up writes all the records out at once and then copies that, and so does a checkpoint. So a
/// record that is mostly text or fingerprints, and hardly shrinks when written, counts so many times.
const COPIES_WHILE_WRITTEN: usize = 3;

/// The last count: how many entries and versions the ledger had, and how many bytes there were.
#[derive(Default)]
pub(super) struct Records(Mutex<Option<(u64, usize)>>);

impl Gateway {
    /// Succeeds if there is room for the record of another batch.
    pub(super) async fn check_room_for_record(&self) -> Result<()> {
        let (most, state) = (self.settings.limits.most_record_bytes(), self.roster.ledger.known());
        // One entry may bring a whole group of records.
        let now = state.position.0 + state.version().0;
        let is_fresh = |&(counted_at, bytes): &(u64, usize)| {
            let uncounted = if bytes < most { most / BYTES_PER_UNCOUNTED_ENTRY } else { 0 };
            now.saturating_sub(counted_at) <= uncounted as u64
        };
        let known = {
            let mut last = self.writing.records.0.lock();
            let known = last.filter(is_fresh);
            // Until the new count is made, other commits go by the old one.
            last.iter_mut().filter(|_| known.is_none()).for_each(|last| last.0 = now);
            known
        };
        let bytes = match known {
            Some((_, bytes)) => bytes,
            None => {
                let catalogs = state.catalogs;
                let bytes = self.workers.blocking(move || Ok(bytes_of_all(&catalogs))).await?;
                self.writing.records.0.lock().insert((now, bytes)).1
            }
        };
        if bytes >= most {
            return Err(invalid!(
                "the keys and records of all batches take over {} MiB on every gateway; have some catalogs \
                 dropped and their versions expired, or give the gateways more --working-memory",
                most >> 20
            ));
        }
        Ok(())
    }
}

fn bytes_of_all(catalogs: &Catalogs) -> usize {
    let batches = catalogs.kept().flat_map(|catalog| catalog.batches.iter());
    let loads = catalogs.loads().filter_map(|(name, key)| catalogs.load(name, key));
    let of_batches = batches.map(|(key, batch)| bytes_of(key, batch));
    of_batches.chain(loads.map(Load::bytes_of_parts)).sum()
}

fn bytes_of(key: &str, batch: &Batch) -> usize {
    let names: usize = batch.matches.iter().flat_map(Match::texts).map(String::len).sum();
    let written = key.len() + names + size_of_val(&*batch.parts) + size_of_val(&*batch.shapes);
    // The nodes of the map that it is in are about half full.
    let besides = 2 * size_of::<Batch>()
        + BYTES_PER_DIGEST
        + (BYTES_PER_EVENT + key.len())
        + BYTES_PER_NAME * (1 + batch.matches.len())
        + size_of_val(&*batch.footprint);
    (written + besides).max(COPIES_WHILE_WRITTEN * written)
}
