//! The one ledger entry that makes a batch visible.

use skyweave_error::Result;
use skyweave_ledger::{Commit, Entry, Fingerprint, Segment, State, Target, Version, WriteError};
use skyweave_protocol::Ingest;
use skyweave_store::Epoch;

use super::Gateway;
use super::staging::{Fate, Staging};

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
    pub(super) async fn commit(&self, staging: &Staging, commit: Commit) -> Result<Stored> {
        // A load may have begun while these rows came, and other columns would now shut it out.
        if let Target::Like(layout) = &commit.target {
            let catalogs = self.roster.latest().await?.catalogs;
            if catalogs.get(&commit.catalog).is_none() {
                catalogs.check_layout(&commit.catalog, &commit.key, layout)?;
            }
        }
        let rows = commit.fingerprint.rows;
        let (version, state) = self.publish(staging, &Entry::Commit(commit)).await?;
        Ok(Stored { state, version, rows })
    }

    /// Proposes an entry that names what was staged, and so settles the staging's fate.
    pub(super) async fn publish(
        &self,
        staging: &Staging,
        entry: &Entry,
    ) -> Result<(Version, State)> {
        let _room = match entry {
            Entry::Commit(commit) => self.room_for_heading(commit)?,
            _ => None,
        };
        staging.meet(Fate::InDoubt);
        let proposed = self.roster.propose(entry).await;
        staging.meet(match &proposed {
            Ok((_, state)) => Fate::Committed(state.position),
            Err(WriteError::InDoubt(_)) => Fate::InDoubt,
            Err(WriteError::Refused(_)) => Fate::Garbage,
        });
        Ok(proposed?)
    }
}
