//! Finding a batch by its key, when the ledger holds only the records of the latest batches.
//!
//! Older records are in [files](crate::KeyFile) on the nodes. A gateway reads those, and *recalls*
//! what it has found into its own copy of the state. An entry carries the same findings as a
//! [`Lookup`], so that every follower can judge it without reading a file. To ask about a key that
//! nobody has looked up is an error, so no key can pass for unused by mistake.

use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result, Stale};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Batch, Catalog, Catalogs, Hidden, IdList, OwnerId, Record, Totals, Version};

/// What some keys of one catalog had been used for, at some version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lookup {
    /// The catalog.
    pub owner: OwnerId,
    /// That a key was unused counts only while the ledger holds every record after this version.
    pub through: Version,
    /// The keys, each with its record if it had one.
    pub found: Vec<(Arc<str>, Option<Record>)>,
}

/// What has been read from a catalog's files. The state that the log builds never keeps any of it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Recalled {
    keys: OrdMap<Arc<str>, Option<Record>>,
    pub(crate) totals: OrdMap<Version, Totals>,
}

/// The highest numbers that filed keys have had, for each of a few patterns such as `visit-#/#`.
///
/// A camera's keys rise, so this shows that they are new without a look at any file.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Highest(OrdMap<u64, Numbers>);

/// The first few numbers in a key.
type Numbers = [u64; 6];

impl Highest {
    /// Patterns are never forgotten, so one that is here has been noted from its first key on.
    const MOST_PATTERNS: usize = 32;

    pub(crate) fn note(&mut self, key: &str) {
        let (pattern, numbers) = Self::parse(key);
        if let Some(highest) = self.0.get_mut(&pattern) {
            *highest = numbers.max(*highest);
        } else if self.0.len() < Self::MOST_PATTERNS {
            self.0.insert(pattern, numbers);
        }
    }

    fn rules_out(&self, key: &str) -> bool {
        let (pattern, numbers) = Self::parse(key);
        self.0.get(&pattern).is_some_and(|highest| numbers > *highest)
    }

    /// Stores keep what this gives, so it must never change.
    fn parse(key: &str) -> (u64, Numbers) {
        let (mut pattern, mut numbers) = (0, Numbers::default());
        let mut unset = numbers.iter_mut();
        for run in key.as_bytes().chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit()) {
            if !run[0].is_ascii_digit() {
                pattern = xxh3_64_with_seed(run, pattern);
            } else if let Some(number) = unset.next() {
                for digit in run {
                    *number = number.saturating_mul(10).saturating_add((digit - b'0').into());
                }
            }
        }
        (pattern, numbers)
    }
}

impl Catalog {
    /// The batch with `key`, even if it is retracted. This fails if the key must be looked up first.
    pub fn batch(&self, key: &str) -> Result<Option<&Batch>> {
        Ok(self.record(key)?.map(|record| &*record.batch))
    }

    pub(crate) fn record(&self, key: &str) -> Result<Option<&Record>> {
        if let Some(batch) = self.unfiled.get(key) {
            let record = self.unfiled_record(batch.version);
            return record.map(Some).ok_or_else(|| Error::internal("a catalog has no history"));
        }
        if self.filed.totals.batches == 0 || self.filed.highest.rules_out(key) {
            return Ok(None);
        }
        self.recalled.keys.get(key).map(Option::as_ref).ok_or_else(|| not_looked_up(&self.name))
    }

    /// The records that are not filed, and those that have been recalled.
    pub fn records_at_hand(&self) -> impl Iterator<Item = &Record> {
        self.recalled.keys.values().flatten().chain(self.unfiled_records())
    }
}

impl Record {
    /// The same, with only what a verdict depends on. Of a batch that is being replaced, that is little.
    fn for_entry(&self, needs_parts: bool) -> Self {
        let Batch { version, fingerprint, ref parts, ref shapes, .. } = *self.batch;
        let (parts, shapes) =
            if needs_parts { (parts.clone(), shapes.clone()) } else { Default::default() };
        let (matches, footprint, time) = Default::default();
        let Hidden { rows, ids } = &self.batch.hidden;
        let hidden = Hidden { rows: *rows, ids: ids.as_ref().map(|_| IdList::default()) };
        let batch = Arc::new(Batch {
            version,
            fingerprint,
            parts,
            shapes,
            matches,
            footprint,
            time,
            hidden,
            identities: Default::default(),
        });
        Self { batch, ..self.clone() }
    }
}

impl Catalogs {
    /// Takes in as much of `lookup` as still holds.
    pub fn recall(&mut self, Lookup { owner, through, found }: Lookup) {
        let Some(catalog) = self.by_creation.get_mut(&owner) else { return };
        // Otherwise the key may have been used after the look-up, and filed already.
        let is_fresh = catalog.filed.through() <= through;
        catalog.recalled.keys.extend(found.into_iter().filter(|(_, of)| of.is_some() || is_fresh));
    }

    /// Takes in the `totals` that the catalog `owner` had at `version`.
    pub fn recall_totals(&mut self, owner: OwnerId, version: Version, totals: Totals) {
        if let Some(catalog) = self.by_creation.get_mut(&owner) {
            catalog.recalled.totals.insert(version, totals);
        }
    }

    pub(crate) fn forget_recalled(&mut self, owner: OwnerId) {
        if let Some(catalog) = self.by_creation.get_mut(&owner) {
            catalog.recalled = Recalled::default();
        }
    }

    /// The keys that the verdict on a batch depends on: its own, and those that it `replaces`.
    pub fn keys_of<'a>(&'a self, name: &str, key: &'a str, replaces: &'a [String]) -> Vec<&'a str> {
        let named_earlier = self.load(name, key).map_or(&[][..], |load| &load.replaces);
        let others = if replaces.is_empty() { named_earlier } else { replaces };
        [key].into_iter().chain(others.iter().map(String::as_str)).collect()
    }

    /// What is known here of some `keys` of `catalog`, for an entry. One that has no files needs none.
    /// The first key is the entry's own, and any others are those that it replaces.
    pub fn lookup(&self, catalog: &Catalog, keys: &[&str]) -> Result<Option<Lookup>> {
        if catalog.filed.totals.batches == 0 {
            return Ok(None);
        }
        let find = |(place, &key): (usize, &&str)| {
            Ok((key.into(), catalog.record(key)?.map(|record| record.for_entry(place == 0))))
        };
        let found = keys.iter().enumerate().map(find).collect::<Result<_>>()?;
        Ok(Some(Lookup { owner: catalog.id(), through: self.version, found }))
    }
}

/// The verdict on an entry whose look-up is too old, because more records have been filed since.
pub fn not_looked_up(catalog: &str) -> Error {
    Error::stale(
        Stale::KeyLookup,
        format!(
            "the keys of catalog '{catalog}' were moved to files while one was being looked up; try again"
        ),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_key_above_all_others_of_its_pattern_is_ruled_out() {
        let mut highest = Highest::default();
        let many = (0..100).map(|count| format!("{}7", "x".repeat(count)));
        let few = ["visit-9/188", "visit-10/3", "visit-010/2", "first", "n99999999999999999999999"];
        let filed = Vec::from_iter(few.map(String::from).into_iter().chain(many));
        filed.iter().for_each(|key| highest.note(key));
        assert!(!filed.iter().any(|key| highest.rules_out(key)));
        let others = ["visit-10/4", "visit-11/0", "visit-10/1", "other-11/0"];
        assert_eq!(others.map(|key| highest.rules_out(key)), [true, true, false, false]);
    }
}
