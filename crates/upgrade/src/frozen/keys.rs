//! Finding a batch by its key, when the ledger holds only the records of the latest batches.
//!
//! Older records are in files on the nodes. A gateway reads those, and *recalls*
//! what it has found into its own copy of the state. An entry carries the same findings as a
//! `Lookup`, so that every follower can judge it without reading a file. To ask about a key that
//! nobody has looked up is an error, so no key can pass for unused by mistake.

use std::sync::Arc;

use super::{Result, Void};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Batch, Catalog, Catalogs, OwnerId, Record, Version};

/// What some keys of one catalog had been used for, at some version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Lookup {
    /// The catalog.
    pub(crate) owner: OwnerId,
    /// That a key was unused counts only while the ledger holds every record after this version.
    pub(crate) through: Version,
    /// The keys, each with its record if it had one.
    pub(crate) found: Vec<(Arc<str>, Option<Record>)>,
}

/// What has been read from a catalog's files. The state that the log builds never keeps any of it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Recalled {
    keys: OrdMap<Arc<str>, Option<Record>>,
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
    pub(crate) fn batch(&self, key: &str) -> Result<Option<&Batch>> {
        Ok(self.record(key)?.map(|record| &*record.batch))
    }

    pub(crate) fn record(&self, key: &str) -> Result<Option<&Record>> {
        if let Some(batch) = self.unfiled.get(key) {
            let record = self.unfiled_record(batch.version);
            return record.map(Some).ok_or(Void);
        }
        if self.filed.totals.batches == 0 || self.filed.highest.rules_out(key) {
            return Ok(None);
        }
        self.recalled.keys.get(key).map(Option::as_ref).ok_or(Void)
    }
}

impl Catalogs {
    /// Takes in as much of `lookup` as still holds.
    pub(crate) fn recall(&mut self, Lookup { owner, through, found }: Lookup) {
        let Some(catalog) = self.by_creation.get_mut(&owner) else { return };
        // Otherwise the key may have been used after the look-up, and filed already.
        let is_fresh = catalog.filed.through() <= through;
        catalog.recalled.keys.extend(found.into_iter().filter(|(_, of)| of.is_some() || is_fresh));
    }

    pub(crate) fn forget_recalled(&mut self, owner: OwnerId) {
        if let Some(catalog) = self.by_creation.get_mut(&owner) {
            catalog.recalled = Recalled::default();
        }
    }
}
