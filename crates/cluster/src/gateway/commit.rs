//! The one ledger entry that makes a batch visible.

use std::sync::Arc;

use skyweave_error::Result;
use skyweave_ledger::{Commit, Entry, Fingerprint, Segment, State, Target, Version, WriteError};
use skyweave_protocol::Ingest;
use skyweave_store::Epoch;

use super::Gateway;
use super::staging::{Fate, Staging};

/// Nodes may fail during a renewal too. After so many, the sender had better begin again.
const MOST_RENEWALS: usize = 3;

/// A batch, or a part of one, that the ledger has.
pub(super) struct Stored {
    /// A state that has it, or had.
    pub(super) state: State,
    /// The first version that has it.
    pub(super) version: Version,
    pub(super) rows: u64,
}

/// The commit of `ingest`, whose segments were staged in `epoch`, by either route.
pub(super) fn commit_of(
    ingest: &Ingest,
    target: Target,
    fingerprint: Fingerprint,
    epoch: Epoch,
    segments: Vec<Segment>,
) -> Commit {
    let Ingest { catalog, key, matches, part, as_of, .. } = ingest.clone();
    Commit { catalog, key, part, as_of, target, fingerprint, epoch, segments, matches }
}

impl Gateway {
    /// Proposes a commit. Every follower checks it at its place in the log, where it is void unless
    /// its key is unused, its catalog the same, its staging unfenced and its copies still safe.
    pub(super) async fn commit(&self, staging: &Arc<Staging>, commit: Commit) -> Result<Stored> {
        let rows = commit.fingerprint.rows;
        let (version, state) = self.publish(staging, Entry::Commit(commit)).await?;
        Ok(Stored { state, version, rows })
    }

    /// Proposes an entry that names what was staged, and so settles the staging's fate. If it is
    /// void because too few of its copies still count, they are renewed and it is proposed again.
    pub(super) async fn publish(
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
            let refusal = match self.roster.propose(&entry.clone().since(since)).await {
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
            let renewed = self.renew(staging, staged, since, &state, &unsteady).await;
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
