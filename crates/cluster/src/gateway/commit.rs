//! The one ledger transaction that makes a batch visible.

use std::sync::Arc;

use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Commit, Entry, Fingerprint, Layout, Segment, State, Target, Version};
use skyweave_protocol::Ingest;

use super::Gateway;
use super::staging::{Fate, Staging};

/// A batch that is safely on its disks or, if its key was known to be used, only fingerprinted.
pub(super) struct Staged {
    pub(super) layout: Arc<Layout>,
    pub(super) fingerprint: Fingerprint,
    pub(super) segments: Vec<Segment>,
    pub(super) staging: Arc<Staging>,
}

impl Gateway {
    /// Commits a batch or a part, unless the same is there already, and gives a state that has it.
    pub(super) async fn commit(&self, ingest: &Ingest, staged: Staged) -> Result<State> {
        let unread = |error| {
            Error::OutcomeUnknown(format!(
                "the batch is stored, but the ledger is not answering ({error}); send the same key again"
            ))
        };
        let mut state = self.ledger.known();
        while let Some(entry) = entry_for(&state, ingest, &staged)? {
            staged.staging.meet(Fate::InDoubt);
            let proposed = self.ledger.propose(&entry).await;
            staged.staging.meet(match proposed {
                Ok(Some(version)) => Fate::Committed(version),
                Err(Error::OutcomeUnknown(_)) => Fate::InDoubt,
                Ok(None) | Err(_) => Fate::Garbage,
            });
            state = match proposed? {
                Some(version) => self.ledger.through(version).await.map_err(unread)?,
                // What came first may be this very batch, sent twice.
                None => self.after_refusal(&state).await.map_err(|error| {
                    Error::OutcomeUnknown(format!("{error}; send the same key again"))
                })?,
            };
        }
        while let Some(entry) = publication(&state, ingest)? {
            state = match self.ledger.propose(&entry).await.map_err(unread)? {
                Some(version) => self.ledger.through(version).await,
                None => self.after_refusal(&state).await,
            }
            .map_err(unread)?;
        }
        Ok(state)
    }

    /// A state that has whichever entry made the ledger refuse one that fitted `before`.
    async fn after_refusal(&self, before: &State) -> Result<State> {
        let state = self.latest().await?;
        if state.version == before.version {
            return Err(Error::internal("the ledger refused an entry for no reason"));
        }
        Ok(state)
    }
}

/// The batch, or the part of one, that was committed under the same key.
pub(super) fn earlier<'a>(state: &'a State, ingest: &Ingest) -> Option<&'a (Version, Arc<Commit>)> {
    match ingest.part {
        None => state.batch(&ingest.catalog, &ingest.key),
        Some(part) => state.load(&ingest.catalog, &ingest.key)?.parts.get(&part.index),
    }
}

pub(super) fn conflict(ingest: &Ingest) -> Error {
    let Ingest { catalog, key, .. } = ingest;
    Error::Conflict(format!(
        "key '{key}' of catalog '{catalog}' was used with other data; choose a new key"
    ))
}

/// What to propose for a staged batch, or nothing if `state` already has the same.
fn entry_for(state: &State, ingest: &Ingest, staged: &Staged) -> Result<Option<Entry>> {
    let load = state.load(&ingest.catalog, &ingest.key);
    let is_same_shape = match ingest.part {
        Some(part) => load.map_or(state.batch(&ingest.catalog, &ingest.key).is_none(), |load| {
            load.count == part.count
        }),
        None => load.is_none(),
    };
    match earlier(state, ingest) {
        _ if !is_same_shape => return Err(conflict(ingest)),
        Some((_, commit)) if commit.fingerprint == staged.fingerprint => return Ok(None),
        Some(_) => return Err(conflict(ingest)),
        None => {}
    }
    let parent = match ingest.part {
        Some(_) => load.map(|load| (load.created, &load.layout)),
        None => {
            state.catalogs.get(&ingest.catalog).map(|catalog| (catalog.created, &catalog.layout))
        }
    };
    let commit = Arc::new(Commit {
        catalog: ingest.catalog.clone(),
        target: target(parent, &staged.layout, ingest)?,
        key: ingest.key.clone(),
        fingerprint: staged.fingerprint,
        segments: staged.segments.clone(),
        matches: ingest.matches.clone(),
    });
    Ok(Some(ingest.part.map_or(Entry::Commit(commit.clone()), |part| Entry::Stage(part, commit))))
}

/// The entry that makes a bulk load visible, if all its parts are in and it is not visible yet.
fn publication(state: &State, ingest: &Ingest) -> Result<Option<Entry>> {
    let Ingest { catalog, key, .. } = ingest;
    let Some(load) = state.load(catalog, key).filter(|load| load.parts_awaited() == 0) else {
        return Ok(None);
    };
    if state.batch(catalog, key).is_some() {
        return Ok(None);
    }
    let parent = state.catalogs.get(catalog).map(|catalog| (catalog.created, &catalog.layout));
    Ok(Some(Entry::Publish {
        catalog: catalog.clone(),
        key: key.clone(),
        target: target(parent, &load.layout, ingest)?,
    }))
}

/// Segments can join a catalog or a load only if they were cut with its very columns.
fn target(
    parent: Option<(Version, &Arc<Layout>)>,
    layout: &Arc<Layout>,
    ingest: &Ingest,
) -> Result<Target> {
    match parent {
        None => Ok(Target::New(layout.clone())),
        Some((created, theirs)) if theirs == layout => Ok(Target::Existing(created)),
        Some((_, theirs)) => Err(invalid!(
            "catalog '{}' was created meanwhile with other columns ({}); send the batch again with those",
            ingest.catalog,
            theirs.column_names()
        )),
    }
}
