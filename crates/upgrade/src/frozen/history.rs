//! A catalog's history: its batches and retractions in the order of their versions, and what they
//! add up to.
//!
//! The indexes here are not stored, but are made again when a checkpoint or a back-up is read.

use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::{Batch, Catalog, Numbers, PackedMap, Stretches, Version};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// To take one batch out of a catalog's stretches costs about as much as to read so many in order.
const READS_PER_REMOVAL: usize = 128;

/// What a catalog's batches up to some version come to, the retracted ones included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Totals {
    /// The version of the last of them, or 0 if there are none.
    pub(crate) last: Version,
    /// How many they are.
    pub(crate) batches: u64,
    /// How many rows they have.
    pub(crate) rows: u64,
    /// What they add to a digest.
    pub(crate) sum: u64,
}

/// A batch with its key, as a file has it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Record {
    /// Its key.
    pub(crate) key: Arc<str>,
    /// What is remembered of it.
    pub(crate) batch: Arc<Batch>,
    /// The totals of all earlier batches of its catalog.
    pub(crate) before: Totals,
}

/// What the ledger keeps of a retracted batch, even once its record is filed.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Withdrawn {
    /// The version of the catalog's batch before it.
    pub(crate) previous: Version,
    pub(crate) rows: u64,
}

impl Numbers for Withdrawn {
    fn numbers(&mut self) -> impl Iterator<Item = &mut u64> {
        [&mut self.previous.0, &mut self.rows].into_iter()
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct History {
    /// The records that are not filed.
    arrivals: OrdMap<Version, Record>,
    /// The version of each retraction, with that of its batch.
    retractions: PackedMap<(Version, Version), ()>,
    stretches: Stretches,
    retracted_rows: u64,
    totals: Totals,
}

impl Record {
    pub(crate) fn withdrawn(&self) -> Withdrawn {
        Withdrawn { previous: self.before.last, rows: self.batch.fingerprint.rows }
    }
}

impl History {
    /// That of its batches alone. Its retractions are yet to be added.
    pub(crate) fn of(catalog: &Catalog) -> Self {
        let mut history = Self { totals: catalog.filed.totals, ..Self::default() };
        let mut batches = Vec::from_iter(&catalog.unfiled);
        batches.sort_unstable_by_key(|(_, batch)| batch.version);
        batches.into_iter().for_each(|(key, batch)| history.add_batch(key.clone(), batch.clone()));
        history
    }

    pub(crate) fn add_batch(&mut self, key: Arc<str>, batch: Arc<Batch>) {
        let before = self.totals;
        self.totals = Totals {
            last: batch.version,
            batches: before.batches + 1,
            rows: before.rows.saturating_add(batch.fingerprint.rows),
            sum: before.sum.wrapping_add(hash_batch(&key, &batch)),
        };
        let record = Record { key, batch, before };
        self.arrivals.insert(self.totals.last, record);
    }

    pub(crate) fn add_retraction(
        &mut self,
        batch: Version,
        at: Version,
        withdrawn: &PackedMap<Version, Withdrawn>,
    ) {
        self.retractions.insert((at, batch), ());
        self.stretches.add(batch, withdrawn);
        self.count_retraction(batch, withdrawn);
    }

    /// Adds all of a catalog's retractions at once.
    pub(crate) fn set_retractions(
        &mut self,
        retracted: &PackedMap<Version, Version>,
        withdrawn: &PackedMap<Version, Withdrawn>,
    ) {
        let mut in_order = Vec::from_iter(retracted.iter().map(|(batch, at)| ((at, batch), ())));
        in_order.sort_unstable();
        self.retractions = in_order.into_iter().collect();
        self.stretches = Stretches::of(retracted.iter().map(|(batch, _)| batch), withdrawn);
        retracted.iter().for_each(|(batch, _)| self.count_retraction(batch, withdrawn));
    }

    fn count_retraction(&mut self, batch: Version, withdrawn: &PackedMap<Version, Withdrawn>) {
        let rows = withdrawn.get(&batch).map_or(0, |batch| batch.rows);
        self.retracted_rows = self.retracted_rows.wrapping_add(rows);
    }
}

impl Catalog {
    /// The records that the ledger still holds, oldest first.
    pub(crate) fn unfiled_records(&self) -> impl DoubleEndedIterator<Item = &Record> {
        self.history.arrivals.values()
    }

    /// The one of them that has `version`.
    pub(crate) fn unfiled_record(&self, version: Version) -> Option<&Record> {
        self.history.arrivals.get(&version)
    }

    /// The totals of all its batches.
    pub(crate) fn totals(&self) -> Totals {
        self.history.totals
    }

    /// How many rows it has at `version`, when its batches came to `totals`.
    pub(crate) fn rows_shown(&self, totals: Totals, version: Version) -> u64 {
        let later = self.retracted_after(version).filter_map(|(_, of)| self.withdrawn.get(&of));
        let gone = later.fold(self.history.retracted_rows, |rows, of| rows.wrapping_sub(of.rows));
        totals.rows.saturating_sub(gone)
    }

    /// The version of each retraction after `version`, in order, with that of its batch.
    pub(crate) fn retracted_after(
        &self,
        version: Version,
    ) -> impl Iterator<Item = (Version, Version)> {
        let later = (Excluded((version, Version(u64::MAX))), Unbounded);
        self.history.retractions.range(later).map(|(retraction, ())| retraction)
    }

    /// The batches that had been retracted by `version`.
    pub(crate) fn stretches_retracted_by(&self, version: Version) -> Stretches {
        if self.retracted_after(version).nth(self.retracted.len() / READS_PER_REMOVAL).is_some() {
            let gone = self.retracted.iter().filter(|(_, at)| *at <= version);
            return Stretches::of(gone.map(|(batch, _)| batch), &self.withdrawn);
        }
        let mut stretches = self.history.stretches.clone();
        self.retracted_after(version).for_each(|(_, of)| stretches.remove(of, &self.withdrawn));
        stretches
    }

    /// The version of its latest batch or retraction.
    pub(crate) fn last_changed(&self) -> Version {
        let retracted = self.history.retractions.last().map_or(self.created, |((at, _), ())| at);
        retracted.max(self.totals().last)
    }

    /// Forgets the records up to version `through`, which are in files now.
    pub(crate) fn give_up_records(&mut self, through: Version) {
        let History { arrivals, totals, .. } = &mut self.history;
        while let Some(&(version, _)) = arrivals.get_min().filter(|(of, _)| *of <= through)
            && let Some(record) = arrivals.remove(&version)
        {
            self.filed.highest.note(&record.key);
            self.unfiled.remove(&record.key);
        }
        self.filed.totals = arrivals.get_min().map_or(*totals, |(_, next)| next.before);
    }
}

fn hash_batch(key: &str, Batch { version, fingerprint, .. }: &Batch) -> u64 {
    let numbers = [version.0, fingerprint.rows, fingerprint.hash].map(u64::to_le_bytes);
    xxh3_64_with_seed(numbers.as_flattened(), xxh3_64(key.as_bytes()))
}
