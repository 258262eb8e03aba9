//! The records of older batches, which are in [files](skyweave_ledger::KeyFile) on the nodes.
//!
//! Whatever needs such a record first *recalls* it into its own copy of the ledger's state, and
//! then goes on as if the ledger had kept it. [`reading`] reads the files, and [`probing`] lets
//! concurrent batches share a look-up. The gateway's upkeep writes and merges the files.

mod lapsed;
mod probing;
mod reading;

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::try_join_all;
use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_ledger::{
    Catalog, Change, Event, Fingerprint, Lookup, OwnerId, Record, State, Totals, Version,
};

use self::probing::Probes;
use super::roster::Roster;

/// This is far more than a gateway has batches under way, each of which asks about its key twice.
const LEAST_REMEMBERED: usize = 4096;

/// One batch with the same rows is enough to refuse a rerun. The others allow for equal hashes.
const MOST_LOOKALIKES: usize = 16;

/// A gateway's access to the files, and the little that it remembers of them.
pub(crate) struct Keys {
    roster: Arc<Roster>,
    probes: Probes,
    /// Keys by their catalogs' first versions, and a version at which each was still unused.
    unused: Mutex<Latest<(OwnerId, Arc<str>), Version>>,
    /// The totals of catalogs, by their first versions, at some old versions.
    totals: Mutex<Latest<(OwnerId, Version), Totals>>,
}

/// A map that forgets all but its latest items.
struct Latest<K, V>([BTreeMap<K, V>; 2]);

impl<K, V> Default for Latest<K, V> {
    fn default() -> Self {
        Self(Default::default())
    }
}

impl<K: Ord, V: Copy> Latest<K, V> {
    fn get(&self, key: &K) -> Option<V> {
        self.0.iter().find_map(|map| map.get(key)).copied()
    }

    fn insert(&mut self, key: K, value: V) {
        if self.0[0].len() >= LEAST_REMEMBERED {
            self.0[1] = std::mem::take(&mut self.0[0]);
        }
        self.0[0].insert(key, value);
    }
}

/// The catalog that had `name` at `version`, or else the one that has it now.
fn meant<'a>(state: &'a State, (name, version): (&str, Version)) -> Option<&'a Catalog> {
    state.catalogs.called(name, version).or_else(|| state.catalogs.get(name))
}

impl Keys {
    pub(crate) fn new(roster: Arc<Roster>) -> Self {
        let (probes, unused, totals) = Default::default();
        Self { roster, probes, unused, totals }
    }

    /// The same state, which can now say what `keys` were used for. They are of the `catalog` that
    /// had a name at some version, or else has it now.
    pub(crate) async fn recall(
        self: &Arc<Self>,
        mut state: State,
        catalog: (&str, Version),
        keys: &[&str],
    ) -> Result<State> {
        let Some(catalog) = meant(&state, catalog) else { return Ok(state) };
        let (owner, through) = (catalog.id(), state.version());
        let unknown = keys.iter().filter(|key| catalog.batch(key).is_err());
        let mut found = BTreeMap::from_iter(unknown.map(|&key| (Arc::<str>::from(key), None)));
        if found.is_empty() {
            return Ok(state);
        }
        let may_be_filed = |key: &&Arc<str>| {
            let unused_at = self.unused.lock().get(&(owner, Arc::clone(key)));
            unused_at.is_none_or(|version| version < catalog.filed.through())
        };
        let sought = Vec::from_iter(found.keys().filter(may_be_filed).cloned());
        if !sought.is_empty() {
            let records = self.find(&state, catalog, &sought).await?;
            found.extend(records.into_iter().map(|record| (record.key.clone(), Some(record))));
            for key in sought.into_iter().filter(|key| found[key].is_none()) {
                self.unused.lock().insert((owner, key), through);
            }
        }
        state.catalogs.recall(Lookup { owner, through, found: found.into_iter().collect() });
        Ok(state)
    }

    /// The filed records whose keys hash as `keys` do, and those of the batches that replaced them.
    async fn find(
        self: &Arc<Self>,
        state: &State,
        catalog: &Catalog,
        keys: &[Arc<str>],
    ) -> Result<Vec<Record>> {
        let _lease = self.roster.lease(state);
        let hashes = keys.iter().map(|key| Record::hash_of_key(key)).collect();
        let versions = self.probe(state, catalog, hashes).await?;
        let successors = versions.iter().filter_map(|of| catalog.retracted.get(of)).collect();
        self.records_of(state, catalog, versions, successors).await
    }

    /// The records of the `batches` that have these versions, whether or not they are filed.
    pub(crate) async fn records(
        &self,
        state: &State,
        catalog: &Catalog,
        mut batches: Vec<Version>,
    ) -> Result<Vec<Record>> {
        let unfiled = batches.iter().filter_map(|&batch| catalog.unfiled_record(batch));
        let mut records = Vec::from_iter(unfiled.cloned());
        batches.retain(|&batch| catalog.unfiled_record(batch).is_none());
        if !batches.is_empty() {
            records.extend(self.records_of(state, catalog, batches, Vec::new()).await?);
        }
        Ok(records)
    }

    /// Recalls all that decides the fate of a batch, given its catalog, its key and those that it replaces.
    pub(crate) async fn recall_batch(
        self: &Arc<Self>,
        state: State,
        (name, key, replaces): (&str, &str, &[String]),
    ) -> Result<State> {
        let catalogs = state.catalogs.clone();
        self.recall(state, (name, catalogs.version), &catalogs.keys_of(name, key, replaces)).await
    }

    /// Recalls all that the receipt for `key` needs.
    pub(crate) async fn recall_receipt(
        self: &Arc<Self>,
        state: &State,
        catalog: (&str, Version),
        key: &str,
    ) -> Result<State> {
        let state = self.recall(state.clone(), catalog, &[key]).await?;
        let batch = meant(&state, catalog).map_or(Ok(None), |catalog| catalog.batch(key))?;
        match batch.map(|batch| batch.version).filter(|of| *of >= state.calendar.horizon) {
            Some(version) => self.recall_totals(state, version).await,
            None => Ok(state),
        }
    }

    /// Recalls the batch that `change` retracts, if any. Also gives what its entry must carry.
    pub(crate) async fn recall_change(
        self: &Arc<Self>,
        state: State,
        change: &Change,
        as_of: Version,
    ) -> Result<(State, Option<Lookup>)> {
        let Change::Retract { catalog: name, key } = change else { return Ok((state, None)) };
        let state = self.recall(state, (name, as_of), &[key]).await?;
        let catalog = meant(&state, (name, as_of));
        let lookup = catalog.map_or(Ok(None), |catalog| state.catalogs.lookup(catalog, &[key]))?;
        Ok((state, lookup))
    }

    /// Recalls every catalog's totals at `version`, which its digest needs.
    pub(crate) async fn recall_totals(&self, mut state: State, version: Version) -> Result<State> {
        let is_filed = |of: &&Catalog| version < of.filed.through() && of.is_in(version);
        let reads = state.catalogs.kept().filter(is_filed);
        let reads = Vec::from_iter(reads.map(|catalog| self.totals_at(&state, catalog, version)));
        for (owner, totals) in try_join_all(reads).await? {
            state.catalogs.recall_totals(owner, version, totals);
        }
        Ok(state)
    }

    async fn totals_at(
        &self,
        state: &State,
        catalog: &Catalog,
        version: Version,
    ) -> Result<(OwnerId, Totals)> {
        let owner = catalog.id();
        if let Some(totals) = self.totals.lock().get(&(owner, version)) {
            return Ok((owner, totals));
        }
        let next = self.records_after(state, catalog, version, 1).await?;
        let totals = next.first().ok_or_else(reading::lacking)?.before;
        self.totals.lock().insert((owner, version), totals);
        Ok((owner, totals))
    }

    /// The events that have these `versions`, each of which comes with that of its batch. Some of
    /// their records may be among those that were `read` already.
    pub(crate) async fn events(
        &self,
        state: &State,
        catalog: &Catalog,
        versions: &[(Version, Version)],
        read: Vec<Record>,
    ) -> Result<Vec<Event>> {
        let by_version = |record: Record| (record.batch.version, record);
        let mut filed = BTreeMap::from_iter(read.into_iter().map(by_version));
        let is_unread = |of: &Version| *of <= catalog.filed.through() && !filed.contains_key(of);
        let unread = versions.iter().map(|(_, batch)| *batch).filter(is_unread).collect();
        let retracted = self.records_of(state, catalog, unread, Vec::new()).await?;
        filed.extend(retracted.into_iter().map(by_version));
        let event = |&(version, batch): &(Version, Version)| {
            let record = catalog.unfiled_record(batch).or(filed.get(&batch));
            Ok::<_, Error>(catalog.event_at(record.ok_or_else(reading::lacking)?, version))
        };
        versions.iter().map(event).collect()
    }

    /// A few filed batches that are not retracted, and may have one of these `fingerprints`.
    pub(crate) async fn shown_with(
        self: &Arc<Self>,
        state: &State,
        catalog: &Catalog,
        fingerprints: &[Fingerprint],
    ) -> Result<Vec<Record>> {
        let hashes = fingerprints.iter().map(|fingerprint| fingerprint.hash).collect();
        let mut versions = self.probe(state, catalog, hashes).await?;
        versions.retain(|version| !catalog.is_retracted(*version));
        versions.truncate(MOST_LOOKALIKES);
        self.records_of(state, catalog, versions, Vec::new()).await
    }
}
