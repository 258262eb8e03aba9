//! Letting concurrent batches of one catalog share a search of its index.
//!
//! Every gateway asks the same three nodes, so searches must get fewer when those get slower.

use std::sync::Arc;

use skyweave_error::{Error, Result};
use skyweave_ledger::{Catalog, OwnerId, State, Version, not_looked_up};
use skyweave_protocol::Priority;
use tokio::sync::oneshot;

use super::Keys;
use crate::view::gathering::{Gathering, Traits};

/// Who waits for the next search, by the catalog's first version and whether they are urgent.
pub(super) type Probes = Gathering<(OwnerId, bool), Probe>;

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
        let ((answer, answered), keys, owner) = (oneshot::channel(), self.clone(), catalog.id());
        let (kind, bytes) = ((owner, Priority::current() == Priority::High), size_of_val(&*hashes));
        let probe = Probe { state: state.clone(), hashes, answer };
        self.probes.join(kind, probe, Traits { bytes, ..Traits::default() }, move |probes| {
            keys.clone().search(owner, probes)
        });
        let mut versions = answered.await.map_err(|_| not_looked_up(&catalog.name))??;
        // The search may have gone by another sender's later state.
        versions.retain(|version| *version <= catalog.filed.through());
        Ok(versions)
    }

    /// Searches the files of the latest of the probes' states, which have all that the others' have.
    async fn search(self: Arc<Self>, owner: OwnerId, probes: Vec<Probe>) {
        let latest = probes.iter().map(|probe| &probe.state).max_by_key(|state| state.position);
        let Some(state) = latest else { return };
        let Some(catalog) = state.catalogs.kept().find(|of| of.id() == owner) else { return };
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
