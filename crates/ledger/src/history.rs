//! A catalog's history: its batches and retractions in the order of their versions, and what they
//! add up to.
//!
//! The indexes here are not stored, but are made again when a checkpoint or a back-up is read.

use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use imbl::OrdMap;
use postcard::experimental::serialized_size;
use serde::{Deserialize, Serialize};
use skyweave_error::Result;

use crate::digest::{hash_batch, hash_retraction};
use crate::{
    Batch, Catalog, IdList, Numbers, PackedMap, Stretches, Time, Version, Versions, not_looked_up,
};

/// What a record takes in memory, with its places in the indexes, besides its key and its parts.
const BYTES_PER_RECORD: usize = 500;

/// A key or a part is in memory once, and twice more while a checkpoint or a back-up is written.
const COPIES_WHILE_WRITTEN: usize = 3;

/// To take one batch out of a catalog's stretches costs about as much as to read so many in order.
const READS_PER_REMOVAL: usize = 128;

/// The arrival of a batch in its catalog, or its retraction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// The first version that has the batch or, for a retraction, that no longer has it.
    pub version: Version,
    /// The batch's key.
    pub key: String,
    /// How many rows the batch brought or, for a retraction, how many of those were left to take.
    pub rows: u64,
    /// Whether this is its retraction.
    pub is_retraction: bool,
    /// When the batch was stored, unless that was before times were kept.
    #[serde(default)]
    pub time: Option<Time>,
    /// If it is a withdrawal or an upsert, the ids that had rows.
    #[serde(default)]
    pub withdrawn: IdList,
}

/// What a catalog's batches up to some version come to, the retracted ones included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// The version of the last of them, or 0 if there are none.
    pub last: Version,
    /// How many they are.
    pub batches: u64,
    /// How many rows they have brought, less those that they have hidden.
    pub rows: u64,
    /// What they add to a [digest](crate::Digest).
    pub(crate) sum: u64,
}

/// A batch with its key, as a file has it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    /// Its key.
    pub key: Arc<str>,
    /// What is remembered of it.
    pub batch: Arc<Batch>,
    /// The totals of all earlier batches of its catalog.
    pub before: Totals,
}

/// What the ledger keeps of a retracted batch, even once its record is filed.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(rename = "packed")]
pub(crate) struct Withdrawn {
    /// The version of the catalog's batch before it.
    pub(crate) previous: Version,
    /// How many of its rows were not hidden already.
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
    /// What the retractions add to the digest.
    retracted_sum: u64,
    totals: Totals,
    unfiled_bytes: usize,
}

impl Record {
    /// About how much memory it takes until it is filed. It may share its matches with the `previous`.
    pub fn bytes_after(&self, previous: Option<&Self>) -> usize {
        let Batch { parts, shapes, matches, hidden, .. } = &*self.batch;
        let mut written = self.key.len() + size_of_val(&**parts) + size_of_val(&**shapes);
        written += hidden.ids.as_ref().map_or(0, IdList::bytes) + self.batch.identities.bytes();
        let differ = |theirs| !Arc::ptr_eq(theirs, matches) && theirs != matches;
        if previous.is_none_or(|previous| differ(&previous.batch.matches)) {
            written += size_of_val(&**matches) + serialized_size(matches).unwrap_or_default();
        }
        BYTES_PER_RECORD + COPIES_WHILE_WRITTEN * written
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
            rows: (before.rows.saturating_add(batch.fingerprint.rows))
                .saturating_sub(batch.hidden.rows),
            sum: before.sum.wrapping_add(hash_batch(&key, &batch)),
        };
        let record = Record { key, batch, before };
        self.unfiled_bytes += record.bytes_after(self.arrivals.get(&before.last));
        self.arrivals.insert(self.totals.last, record);
    }

    /// The `new` batches are in order, and are among the `withdrawn` already.
    pub(crate) fn add_retractions(
        &mut self,
        new: &[(Version, Withdrawn)],
        at: Version,
        withdrawn: &PackedMap<Version, Withdrawn>,
    ) {
        self.retractions.insert_all(new.iter().map(|&(batch, _)| ((at, batch), ())));
        new.iter().for_each(|&(batch, of)| self.count_retraction(batch, at, of.rows));
        let runs = new.chunk_by(|earlier, later| later.1.previous == earlier.0);
        if runs.clone().nth(1 + withdrawn.len() / READS_PER_REMOVAL).is_some() {
            self.stretches = Stretches::of(withdrawn.iter().map(|(batch, _)| batch), withdrawn);
            return;
        }
        for run in runs {
            let run = Versions { oldest: run[0].0, newest: run[run.len() - 1].0 };
            self.stretches.add(run, withdrawn);
        }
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
        for (batch, at) in retracted.iter() {
            self.count_retraction(batch, at, withdrawn.get(&batch).map_or(0, |batch| batch.rows));
        }
    }

    fn count_retraction(&mut self, batch: Version, at: Version, rows: u64) {
        self.retracted_sum = self.retracted_sum.wrapping_add(hash_retraction(batch, at));
        self.retracted_rows = self.retracted_rows.wrapping_add(rows);
    }
}

impl Catalog {
    /// The arrival of one of its batches or, if `version` is not that batch's own, its retraction.
    pub fn event_at(&self, Record { key, batch, .. }: &Record, version: Version) -> Event {
        let (key, time, is_retraction) = (key.to_string(), batch.time, version != batch.version);
        let (mut rows, mut withdrawn) = (batch.fingerprint.rows, IdList::default());
        if is_retraction {
            let left = rows.saturating_sub(self.rows_withdrawn_from(batch.version).unwrap_or(0));
            rows = self.withdrawn.get(&batch.version).map_or(left, |by_name| by_name.rows);
        } else if let Some(ids) = &batch.hidden.ids {
            withdrawn = ids.clone();
        }
        Event { version, key, rows, is_retraction, time, withdrawn }
    }

    /// The records that the ledger still holds, oldest first.
    pub fn unfiled_records(&self) -> impl DoubleEndedIterator<Item = &Record> {
        self.history.arrivals.values()
    }

    /// The one of them that has `version`.
    pub fn unfiled_record(&self, version: Version) -> Option<&Record> {
        self.history.arrivals.get(&version)
    }

    /// About how much memory they take.
    pub fn unfiled_bytes(&self) -> usize {
        self.history.unfiled_bytes
    }

    /// The totals of all its batches.
    pub fn totals(&self) -> Totals {
        self.history.totals
    }

    /// The same at `version`. If later batches are filed, these must have been recalled.
    pub fn totals_at(&self, version: Version) -> Result<Totals> {
        if version < self.filed.through() {
            let recalled = self.recalled.totals.get(&version);
            return recalled.copied().ok_or_else(|| not_looked_up(&self.name));
        }
        let next = self.history.arrivals.range((Excluded(version), Unbounded)).next();
        Ok(next.map_or(self.totals(), |(_, record)| record.before))
    }

    /// How many rows it has at `version`, when its batches came to `totals`.
    pub fn rows_shown(&self, totals: Totals, version: Version) -> u64 {
        let later = self.retracted_after(version).filter_map(|(_, of)| self.withdrawn.get(&of));
        let gone = later.fold(self.history.retracted_rows, |rows, of| rows.wrapping_sub(of.rows));
        totals.rows.saturating_sub(gone).saturating_sub(self.retention.lapsed_by(version).rows)
    }

    /// The version of each retraction after `version`, in order, with that of its batch.
    /// Like all here that lists batches, this leaves out those that its [retention](crate::Retention) took.
    pub fn retracted_after(&self, version: Version) -> impl Iterator<Item = (Version, Version)> {
        let later = (Excluded((version, Version(u64::MAX))), Unbounded);
        self.history.retractions.range(later).map(|(retraction, ())| retraction)
    }

    /// What its retractions up to `version` add to the digest.
    pub(crate) fn sum_of_retractions(&self, version: Version) -> u64 {
        let later = self.retracted_after(version).map(|(at, batch)| hash_retraction(batch, at));
        let lapse = Some(self.retention.lapsed_by(version)).filter(|of| of.at > Version(0));
        let lapsed = lapse.map_or(0, |lapse| !hash_retraction(lapse.through, lapse.at));
        later.fold(self.history.retracted_sum.wrapping_add(lapsed), u64::wrapping_sub)
    }

    /// The version and the number of rows of each batch that had been retracted by `version`.
    pub fn rows_retracted_by(&self, version: Version) -> impl Iterator<Item = (Version, u64)> {
        let gone = self.retracted.iter().filter(move |(_, at)| *at <= version);
        gone.filter_map(|(batch, _)| Some((batch, self.withdrawn.get(&batch)?.rows)))
    }

    /// The batches that had been retracted by `version`.
    pub(crate) fn stretches_retracted_by(&self, version: Version) -> Stretches {
        self.stretches_named_by(version).and_all_through(self.retention.lapsed_by(version).through)
    }

    /// Those of them that were retracted or replaced by name.
    fn stretches_named_by(&self, version: Version) -> Stretches {
        if self.retracted_after(version).nth(self.retracted.len() / READS_PER_REMOVAL).is_some() {
            let gone = self.retracted.iter().filter(|(_, at)| *at <= version);
            return Stretches::of(gone.map(|(batch, _)| batch), &self.withdrawn);
        }
        let mut stretches = self.history.stretches.clone();
        self.retracted_after(version).for_each(|(_, of)| stretches.remove(of, &self.withdrawn));
        stretches
    }

    /// The version of its newest batch that is not retracted, or else that of its first.
    pub fn newest_shown(&self) -> Version {
        let mut version = self.totals().last;
        if let Some(last) = self.history.stretches.around(version) {
            version = self.withdrawn.get(&last.oldest).map_or(last.oldest, |first| first.previous);
        }
        if version > self.retention.lapsed().through { version } else { self.created }
    }

    /// The version of its latest batch or retraction.
    pub fn last_changed(&self) -> Version {
        let retracted = self.history.retractions.last().map_or(self.created, |((at, _), ())| at);
        retracted.max(self.totals().last).max(self.retention.lapsed().at)
    }

    /// A version up to `at` since which it had not changed by then. It is the earliest, if that is known.
    pub fn last_changed_by(&self, at: Version) -> Version {
        match self.totals_at(at) {
            _ if self.last_changed() <= at => self.last_changed(),
            Ok(totals) if !self.has_retracted_between(totals.last, at) => totals.last,
            _ => at,
        }
    }

    /// The versions of the events after `version`, in order, each with the version of its batch.
    /// Within a version, retractions come first.
    ///
    /// `filed` has the filed records that come next. If it stops short of the last that is filed,
    /// then this must not be read beyond it.
    pub fn events_after<'a>(
        &'a self,
        version: Version,
        filed: &'a [Record],
    ) -> impl Iterator<Item = (Version, Version)> {
        let History { arrivals, retractions, .. } = &self.history;
        let unfiled = arrivals.range((Excluded(version), Unbounded)).map(|(_, record)| record);
        let arrivals = filed.iter().chain(unfiled).map(|of| (of.batch.version, of.batch.version));
        let retractions = retractions.range((Excluded((version, version)), Unbounded));
        let (mut arrivals, mut retractions) =
            (arrivals.peekable(), retractions.map(|(event, ())| event).peekable());
        std::iter::from_fn(move || {
            let is_first = |event: &_| arrivals.peek().is_none_or(|arrival| event < arrival);
            retractions.next_if(is_first).or_else(|| arrivals.next())
        })
    }

    /// Forgets the records up to version `through`, which are in files now.
    pub(crate) fn give_up_records(&mut self, through: Version) {
        let History { arrivals, unfiled_bytes, totals, .. } = &mut self.history;
        let mut previous = None;
        while let Some(&(version, _)) = arrivals.get_min().filter(|(of, _)| *of <= through)
            && let Some(record) = arrivals.remove(&version)
        {
            *unfiled_bytes = unfiled_bytes.saturating_sub(record.bytes_after(previous.as_ref()));
            self.filed.highest.note(&record.key);
            self.unfiled.remove(&record.key);
            previous = Some(record);
        }
        if let Some((_, next)) = arrivals.get_min() {
            *unfiled_bytes += next.bytes_after(None) - next.bytes_after(previous.as_ref());
        }
        self.filed.totals = arrivals.get_min().map_or(*totals, |(_, next)| next.before);
    }
}
