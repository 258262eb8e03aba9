//! The one ledger entry that makes a batch visible.

use std::collections::BTreeSet;
use std::sync::Arc;

use skyweave_error::{Error, Result};
use skyweave_ledger::{
    Commit, Entry, Fingerprint, Fit, Group, Position, Seen, Segment, State, Target, Version,
    WriteError, columns_changed,
};
use skyweave_protocol::Ingest;
use skyweave_store::{Epoch, StagingId};
use tokio::sync::oneshot;

use super::staging::{Fate, Staging};
use crate::gateway::Gateway;
use crate::roster::Roster;

/// Nodes may fail during a renewal too. After so many, the sender had better begin again.
const MOST_RENEWALS: usize = 3;

/// Each time, another sender has changed the columns. After so many, this one had better begin again.
const MOST_FITTINGS: usize = 100;

/// A batch, or a part of one, that the ledger has.
pub(in crate::gateway) struct Stored {
    /// A state that has it, or had.
    pub(in crate::gateway) state: State,
    /// The first version that has it.
    pub(in crate::gateway) version: Version,
    pub(in crate::gateway) rows: u64,
}

/// The commit of `ingest`, whose segments were staged in `epoch`, by either route.
pub(in crate::gateway) fn commit_of(
    ingest: &Ingest,
    target: Target,
    fingerprint: Fingerprint,
    epoch: Epoch,
    segments: Vec<Segment>,
) -> Commit {
    let (replaces, fit) = (replaced_by(ingest), None);
    let Ingest { catalog, key, matches, part, as_of, .. } = ingest.clone();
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
    }
}

/// The keys that `ingest` replaces, in order and once each.
pub(in crate::gateway) fn replaced_by(ingest: &Ingest) -> Vec<String> {
    BTreeSet::from_iter(&ingest.replaces).into_iter().cloned().collect()
}

/// How `commit` fits the columns that `state` has.
fn fit_in(state: &State, commit: &Commit, seen: &[Seen], may_evolve: bool) -> Result<Fit> {
    let Commit { catalog, key, part, as_of, .. } = commit;
    state.check_attempt(catalog, key, *part, *as_of)?;
    state.catalogs.check_name(catalog, false)?;
    if state.catalogs.earlier(catalog, key, *part)?.is_some() {
        // Another attempt got there first, so this one can only be told whether it is the same.
        return Ok(Fit { judged_at: state.version(), load: None, catalog: None });
    }
    skyweave_batch::fit(&state.catalogs, commit, seen, may_evolve)
}

/// A commit that waits to share an entry.
pub(super) struct Proposal {
    since: Position,
    commit: Commit,
    verdict: oneshot::Sender<Result<(Version, State), WriteError>>,
}

fn forgotten() -> WriteError {
    WriteError::InDoubt(Error::Unavailable("the log has moved on".into()))
}

async fn propose_together(roster: Arc<Roster>, proposals: Vec<Proposal>) {
    let (commits, senders): (_, Vec<_>) =
        proposals.into_iter().map(|of| ((of.since, of.commit), of.verdict)).unzip();
    let name = StagingId::fresh();
    let proposed = roster.propose(&Entry::Group(Group { name, commits })).await;
    for (number, sender) in senders.into_iter().enumerate() {
        let _ = sender.send(proposed.clone().and_then(|(_, state)| {
            let verdict = state.verdicts_of(name).ok_or_else(forgotten)?[number].clone();
            Ok((verdict.map_err(WriteError::Refused)?, state))
        }));
    }
}

impl Gateway {
    async fn propose(&self, entry: Entry, since: Position) -> Result<(Version, State), WriteError> {
        let Entry::Commit(commit) = entry else {
            return self.roster.propose(&entry.since(since)).await;
        };
        let ((verdict, told), roster) = (oneshot::channel(), self.roster.clone());
        let bytes = size_of_val(&*commit.segments);
        let run = move |proposals| propose_together(roster.clone(), proposals);
        self.writing.proposals.join((), (Proposal { since, commit, verdict }, bytes), run);
        told.await.map_err(|_| forgotten())?
    }

    /// Proposes a commit. Every follower checks it at its place in the log, where it is void unless
    /// its key is unused, its catalog the same, its staging unfenced and its copies still safe.
    ///
    /// It is void too if another batch has just changed the columns. The same segments are then
    /// fitted to the new columns and proposed again. Their columns have `seen` such values.
    pub(in crate::gateway) async fn commit(
        &self,
        staging: &Arc<Staging>,
        mut commit: Commit,
        seen: &[Seen],
        may_evolve: bool,
    ) -> Result<Stored> {
        let (rows, mut fittings) = (commit.fingerprint.rows, 1);
        loop {
            // A stale state may not refuse a batch.
            let fit = match fit_in(&self.roster.ledger.known(), &commit, seen, may_evolve) {
                Err(_) => fit_in(&self.roster.latest().await?, &commit, seen, may_evolve)?,
                Ok(fit) => fit,
            };
            commit.fit = Some(fit);
            let refusal = match self.publish(staging, Entry::Commit(commit.clone())).await {
                Ok((version, state)) => return Ok(Stored { state, version, rows }),
                Err(refusal) => refusal,
            };
            if fittings == MOST_FITTINGS || refusal != columns_changed(&commit.catalog) {
                return Err(refusal);
            }
            fittings += 1;
        }
    }

    /// Proposes an entry that names what was staged, and so settles the staging's fate. If it is
    /// void because too few of its copies still count, they are renewed and it is proposed again.
    pub(in crate::gateway) async fn publish(
        &self,
        staging: &Arc<Staging>,
        mut entry: Entry,
    ) -> Result<(Version, State)> {
        let _room = match &entry {
            Entry::Commit(commit) => {
                self.check_room_for_record().await?;
                self.room_for_heading(commit)?
            }
            _ => None,
        };
        let (mut since, mut renewals, mut unsteady) = (staging.since, 0, Vec::new());
        loop {
            staging.meet(Fate::InDoubt);
            let refusal = match self.propose(entry.clone(), since).await {
                Ok((version, state)) => {
                    staging.meet(Fate::Committed(state.position));
                    return Ok((version, state));
                }
                Err(WriteError::Refused(refusal)) => refusal,
                Err(doubt) => return Err(doubt.into()),
            };
            staging.meet(Fate::Garbage);
            let (state, staged) = (self.roster.ledger.known(), staged_by(&entry));
            let is_curable = refusal.may_pass()
                && state.position > since
                && !staged.iter().all(|segment| state.are_safe(&segment.holders, since));
            if !is_curable || renewals == MOST_RENEWALS {
                return Err(refusal);
            }
            // A node that was doubted during a renewal is likely to be so during the next too.
            if renewals > 0 {
                unsteady.extend(state.doubted(since));
            }
            let renewed = self.stager.renew(staging, staged, since, &state, &unsteady).await;
            let renewed = renewed.map_err(|error| {
                tracing::warn!(%error, "cannot renew staged copies");
                refusal
            })?;
            metrics::counter!("skyweave_renewals_total").increment(1);
            (entry, since, renewals) = (with_staged(entry, renewed), state.position, renewals + 1);
        }
    }
}

/// The segments that a commit or a restore names.
fn staged_by(entry: &Entry) -> Vec<Segment> {
    match entry {
        Entry::Commit(commit) => commit.segments.clone(),
        Entry::Restore(contents, _) => contents.segments().map(|(_, of)| of.clone()).collect(),
        _ => Vec::new(),
    }
}

/// The same entry, with `segments` in the place of those.
fn with_staged(entry: Entry, segments: Vec<Segment>) -> Entry {
    match entry {
        Entry::Commit(commit) => Entry::Commit(Commit { segments, ..commit }),
        Entry::Restore(contents, epoch) => {
            Entry::Restore(contents.map_segments(|place, _| segments[place].clone()), epoch)
        }
        other => other,
    }
}
