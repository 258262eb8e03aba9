//! Letting concurrent batches of one catalog share a search of its index.
//!
//! A search leaves at once if none is under way. Whoever comes meanwhile is part of the next.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Catalog, State, Version, not_looked_up};
use skyweave_protocol::Priority;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::Keys;

/// A slow node holds up the next search for no longer than this.
const LONGEST_GAP: Duration = Duration::from_millis(25);

/// After a search that had so many senders, the next waits a little, so that it serves more of them.
const SENDERS_OF_A_CROWD: usize = 3;
const GAP_IN_A_CROWD: Duration = Duration::from_millis(4);

/// Who waits for the next search, by the catalog's first version and whether they are urgent.
/// There is an item for just as long as a task is serving it.
pub(super) type Probes = Mutex<BTreeMap<(Version, bool), Vec<Probe>>>;

pub(super) struct Probe {
    state: State,
    hashes: Vec<u64>,
    answer: oneshot::Sender<Result<Vec<Version>>>,
}

impl Keys {
    /// The versions of the batches that `catalog` has filed under any of these `hashes`.
    pub(super) async fn probe(
        self: &Arc<Self>,
        state: &State,
        catalog: &Catalog,
        hashes: Vec<u64>,
    ) -> Result<Vec<Version>> {
        let (priority, (answer, answered)) = (Priority::current(), oneshot::channel());
        let queue = (catalog.created, priority == Priority::High);
        let probe = Probe { state: state.clone(), hashes, answer };
        match self.probes.lock().entry(queue) {
            Entry::Occupied(waiting) => waiting.into_mut().push(probe),
            Entry::Vacant(idle) => {
                idle.insert(vec![probe]);
                priority.runtime().spawn(self.clone().serve(queue));
            }
        }
        let mut versions = answered.await.map_err(|_| not_looked_up(&catalog.name))??;
        // The search may have gone by another sender's later state.
        versions.retain(|version| *version <= catalog.filed.through());
        Ok(versions)
    }

    async fn serve(self: Arc<Self>, queue: (Version, bool)) {
        while let Some(probes) = self.take_waiting(queue) {
            let is_crowd = probes.len() >= SENDERS_OF_A_CROWD;
            let search = tokio::spawn(self.clone().search(queue.0, probes));
            if is_crowd {
                sleep(GAP_IN_A_CROWD).await;
            }
            let _ = timeout(LONGEST_GAP, search).await;
        }
    }

    fn take_waiting(&self, queue: (Version, bool)) -> Option<Vec<Probe>> {
        let mut all = self.probes.lock();
        let probes = all.remove(&queue).filter(|probes| !probes.is_empty())?;
        all.insert(queue, Vec::new());
        Some(probes)
    }

    /// Searches the files of the latest of the probes' states, which have all that the others' have.
    async fn search(self: Arc<Self>, owner: Version, probes: Vec<Probe>) {
        let latest = probes.iter().map(|probe| &probe.state).max_by_key(|state| state.position);
        let Some(state) = latest else { return };
        let Some(catalog) = state.catalogs.kept().find(|of| of.created == owner) else { return };
        let _lease = self.roster.lease(state);
        let hashes = probes.iter().flat_map(|probe| &probe.hashes).copied().collect();
        let found = self.search_index(&state.members, catalog, hashes).await;
        for Probe { hashes, answer, .. } in probes {
            let own = found.as_ref().map(|rows| versions_under(&hashes, rows));
            let _ = answer.send(own.map_err(Error::clone));
        }
    }
}

fn versions_under(hashes: &[u64], rows: &[(u64, Version)]) -> Vec<Version> {
    let under = |&hash: &u64| {
        let later = &rows[rows.partition_point(|(other, _)| *other < hash)..];
        later.iter().take_while(move |(other, _)| *other == hash)
    };
    hashes.iter().flat_map(under).map(|(_, version)| *version).collect()
}
