//! Storing a row only if its catalog has never had it, as the consumer of Kafka does with alerts.
//!
//! The sender looks for its rows, and sends those that it did not find. Its commit has the identity of
//! each, which the batch's record keeps for as long as the catalog lasts. That serves two checks.
//! The ledger voids the commit if a batch that came after the look has one of the same rows. And a
//! gateway can tell that a row was withdrawn or retracted, even when the row itself is long gone.
//! journal/1130-the-commit-decides-whether-an-alert-is-new.md has the other designs.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skyweave_sky::Key;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Catalog, Catalogs, Commit, Version, Versions};

/// A hash of the id and the position of each row of a batch, in order. Cloning is cheap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identities(#[serde(with = "crate::whole_bytes")] Arc<[u8]>);

impl Identities {
    /// That of the row with this `id`, as text, and this `key`. Stores keep it, so it must never change.
    pub fn of_row(id: &str, key: Key) -> u64 {
        xxh3_64_with_seed(id.as_bytes(), key)
    }

    /// Each of them.
    pub fn iter(&self) -> impl Iterator<Item = u64> {
        self.0.as_chunks().0.iter().map(|bytes| u64::from_be_bytes(*bytes))
    }

    /// Whether `identity` is among them.
    pub fn contains(&self, identity: u64) -> bool {
        self.0.as_chunks().0.binary_search(&identity.to_be_bytes()).is_ok()
    }

    /// Whether there are none, as for every batch whose sender did not ask for them.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// How much memory they take.
    pub fn bytes(&self) -> usize {
        self.0.len()
    }
}

impl FromIterator<u64> for Identities {
    fn from_iter<I: IntoIterator<Item = u64>>(identities: I) -> Self {
        Self(BTreeSet::from_iter(identities).into_iter().flat_map(u64::to_be_bytes).collect())
    }
}

impl Catalog {
    /// Stretches of the versions `among` some, in order, with every batch that is retracted or has had rows withdrawn.
    pub fn batches_that_lost_rows(&self, among: Versions) -> Vec<Versions> {
        let all = || among.oldest..=among.newest;
        let retracted = self.retracted.range(all()).map(|(batch, _)| batch);
        let thinned = self.hiding.rows_by_batch.range(all()).map(|(batch, _)| batch);
        self.with_aged(among, retracted.chain(thinned))
    }

    /// The same, with every withdrawal and upsert that took any rows.
    pub fn batches_that_withdrew_rows(&self, among: Versions) -> Vec<Versions> {
        let withdrawals = self.hiding.rows_by_withdrawal.range(among.oldest..=among.newest);
        self.with_aged(among, withdrawals.map(|(batch, _)| batch))
    }

    /// The ledger does not list the batches that a retention has retracted, so all of those are added.
    fn with_aged(&self, among: Versions, listed: impl Iterator<Item = Version>) -> Vec<Versions> {
        let last_aged = self.retention.lapsed().through;
        let younger = BTreeSet::from_iter(listed.filter(|batch| *batch > last_aged));
        let aged = among.shared_with(Versions::through(last_aged));
        aged.into_iter().chain(younger.into_iter().map(Versions::only)).collect()
    }
}

impl Catalogs {
    /// Whether `catalog` cannot have got any row of `commit` since its sender `looked_at` a version.
    pub(crate) fn has_got_none_of(
        &self,
        catalog: &Catalog,
        Commit { fingerprint, identities, .. }: &Commit,
        looked_at: Version,
    ) -> bool {
        // After a restore or a rename, the look may have been at other rows altogether.
        let saw_this_catalog = looked_at <= self.version
            && self.leaps.check_not_lost(looked_at).is_ok()
            && catalog.named_since() <= looked_at;
        let batches = catalog.unfiled_records().rev().map(|record| &record.batch);
        let mut rivals = batches
            .take_while(|batch| batch.version > looked_at)
            .filter(|batch| !batch.fingerprint.ids.shared_with(fingerprint.ids).is_empty());
        saw_this_catalog
            && catalog.filed.through() <= looked_at
            && !rivals.any(|batch| batch.identities.iter().any(|row| identities.contains(row)))
    }
}
