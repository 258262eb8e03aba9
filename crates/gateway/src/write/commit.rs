//! The one ledger entry that makes a batch visible.

use std::collections::BTreeSet;
use std::sync::Arc;

use skyweave_batch::Noted;
use skyweave_error::{Error, Result};
use skyweave_ledger::{
    Commit, Entry, Fingerprint, Fit, Segment, State, Target, Version, columns_changed,
    not_looked_up,
};
use skyweave_protocol::Ingest;
use skyweave_store::Epoch;

use super::Writer;
use crate::receipt::Stored;
use crate::replication::staging::Staging;

/// Each time, another sender has changed the columns. After so many, this one had better begin again.
pub(super) const MOST_FITTINGS: usize = 100;

/// The commit of `ingest`, whose segments were staged in `epoch`, by either route.
pub(super) fn commit_of(
    ingest: &Ingest,
    target: Target,
    fingerprint: Fingerprint,
    epoch: Epoch,
    segments: Vec<Segment>,
) -> Commit {
    let (replaces, fit) = (replaced_by(ingest), None);
    let Ingest { catalog, key, matches, part, as_of, author, call, .. } = ingest.clone();
    Commit {
        catalog,
        key,
        part,
        as_of,
        target,
        fingerprint,
        epoch,
        segments,
        matches,
        fit,
        replaces,
        author,
        call,
        look: ingest.look.as_ref().map(|look| Arc::new(look.checked())),
    }
}

/// The keys that `ingest` replaces, in order and once each.
pub(super) fn replaced_by(ingest: &Ingest) -> Vec<String> {
    BTreeSet::from_iter(&ingest.replaces).into_iter().cloned().collect()
}

/// How `commit` fits the columns that `state` has.
fn fit_in(state: &State, commit: &Commit, seen: &Noted, may_evolve: bool) -> Result<Fit> {
    let Commit { catalog, key, part, as_of, .. } = commit;
    state.check_attempt(catalog, key, *part, *as_of)?;
    state.catalogs.check_name(catalog, false)?;
    let keys = state.catalogs.keys_of(catalog, key, &commit.replaces);
    let lookup =
        state.catalogs.get(catalog).map_or(Ok(None), |of| state.catalogs.lookup(of, &keys))?;
    if state.catalogs.earlier(catalog, key, *part)?.is_some() {
        // Another attempt got there first, so this one can only be told whether it is the same.
        return Ok(Fit { judged_at: state.version(), lookup, ..Fit::default() });
    }
    // Epochs and motions are checked only once they are declared, which was after these rows were cut.
    let is_declared =
        state.catalogs.layout_to_fit(catalog, key).is_some_and(|layout| layout.motion.is_declared);
    if seen.has_doubtful_motion
        && is_declared
        && !state.catalogs.layout_of(commit)?.motion.is_declared
    {
        return Err(columns_changed(catalog));
    }
    Ok(Fit { lookup, ..skyweave_batch::fit(&state.catalogs, commit, seen, may_evolve)? })
}

/// Whether a commit to `catalog` was refused only because its fit was out of date.
pub(super) fn needs_another_fit(refusal: &Error, catalog: &str) -> bool {
    *refusal == columns_changed(catalog) || *refusal == not_looked_up(catalog)
}

impl Writer {
    /// How `commit`, whose columns have `seen` such values, fits those of its catalog.
    pub(super) async fn fit(&self, commit: &Commit, seen: &Noted, may_evolve: bool) -> Result<Fit> {
        let fit = async |state| {
            let batch = (&commit.catalog[..], &commit.key[..], &commit.replaces[..]);
            let state = self.view.keys.recall_batch(state, batch).await?;
            let fit = fit_in(&state, commit, seen, may_evolve)?;
            if !commit.replaces.is_empty()
                && state.catalogs.earlier(batch.0, batch.1, commit.part)?.is_none()
            {
                self.view.check_room_for_retractions(&state, commit.replaces.len())?;
            }
            self.check_matches_of(commit, &state).await.map(|()| fit)
        };
        // A stale state may not refuse a batch.
        match fit(self.view.roster.ledger.known()).await {
            Err(_) => fit(self.view.roster.latest().await?).await,
            fit => fit,
        }
    }

    /// The state that admitted a batch may have had another catalog under a name that it matches.
    async fn check_matches_of(&self, commit: &Commit, state: &State) -> Result<()> {
        let Commit { catalog, key, part, matches, as_of, .. } = commit;
        if matches.is_empty() || state.catalogs.earlier(catalog, key, *part)?.is_some() {
            return Ok(());
        }
        let mut others = matches.iter().filter(|wanted| wanted.catalog != *catalog);
        others.try_for_each(|wanted| state.catalogs.check_matchable(&wanted.catalog, *as_of))?;
        let own = (&catalog[..], state.catalogs.layout_of(commit)?);
        self.receipts.tasks_of(own, matches, (state, state.version())).await.map(drop)
    }

    /// Proposes a commit. Every follower checks it at its place in the log, where it is void unless
    /// its key is unused, its catalog the same, its staging unfenced and its copies still safe.
    ///
    /// It is void too if another batch has just changed the columns. The same segments are then
    /// fitted to the new columns and proposed again. Their columns have `seen` such values.
    pub(super) async fn commit(
        &self,
        staging: &Arc<Staging>,
        mut commit: Commit,
        seen: &Noted,
        may_evolve: bool,
    ) -> Result<Stored> {
        let (rows, mut fittings) = (commit.fingerprint.rows, 1);
        loop {
            commit.fit = Some(self.fit(&commit, seen, may_evolve).await?);
            let refusal = match self.publish(staging, Entry::Commit(commit.clone())).await {
                Ok((version, state)) => return Ok(Stored::new(state, version, rows)),
                Err(refusal) => refusal,
            };
            if fittings == MOST_FITTINGS || !needs_another_fit(&refusal, &commit.catalog) {
                return Err(refusal);
            }
            fittings += 1;
        }
    }

    /// Proposes an entry that brings batches, if the gateway has room for them.
    pub(super) async fn publish(
        &self,
        staging: &Arc<Staging>,
        entry: Entry,
    ) -> Result<(Version, State)> {
        let commits = commits_in(&entry);
        let reserve = || {
            if !commits.is_empty() {
                self.check_room_in_the_log()?;
                self.view.check_room_for_record()?;
            }
            commits.iter().map(|commit| self.room_for_heading(commit)).collect()
        };
        let _room: Vec<_> = match reserve() {
            // A stale state may not refuse a batch.
            Err(Error::InvalidInput(_)) => {
                self.view.roster.latest().await.and_then(|_| reserve())?
            }
            room => room?,
        };
        self.stager.propose(staging, entry).await
    }

    /// Only batches wait for a checkpoint, for it may take any other entry to get a steward to make one.
    fn check_room_in_the_log(&self) -> Result<()> {
        if self.view.roster.ledger.unfolded_bytes() <= self.view.settings.upkeep.most_unfolded_bytes
        {
            return Ok(());
        }
        metrics::counter!("skyweave_overloads_total").increment(1);
        Err(Error::overloaded(
            "the ledger's members are full until the steward has made a checkpoint; try again",
        ))
    }
}

/// The batches that an entry brings, by whichever route they came.
fn commits_in(entry: &Entry) -> Vec<&Commit> {
    let group = match entry {
        Entry::Commit(commit) => return vec![commit],
        Entry::Group(group) => group,
        Entry::Associate(both) => &both.group,
        _ => return Vec::new(),
    };
    group.commits.iter().map(|(commit, _)| commit).collect()
}
