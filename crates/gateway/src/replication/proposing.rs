//! Proposing the entry that names what was staged.

use std::sync::Arc;

use skyweave_error::{Result, Stale};
use skyweave_ledger::{Entry, Outcome, Replacement, Segment, State, Swap, WriteError};

use super::Stager;
use super::staging::{Fate, Staging};
use super::stand_ins::count_missed_copies;

/// Nodes may fail during a renewal too. After so many, the sender had better begin again.
const MOST_RENEWALS: usize = 3;

impl Stager {
    /// Proposes an entry that names what was staged, and so settles the staging's fate. If it is
    /// void because too few of its copies still count, they are renewed and it is proposed again.
    pub(crate) async fn propose(
        &self,
        staging: &Arc<Staging>,
        mut entry: Entry,
    ) -> Result<(Outcome, State)> {
        let (mut since, mut renewals, mut unsteady) = (staging.since, 0, Vec::new());
        loop {
            staging.meet(Fate::InDoubt);
            let refusal = match self.roster.propose(&entry.clone().since(since)).await {
                Ok((outcome, state)) => {
                    staging.meet(Fate::Committed(state.position));
                    if let Entry::Publish(publish) = &entry {
                        count_missed_copies(&state, publish.segments());
                    }
                    return Ok((outcome, state));
                }
                Err(WriteError::Refused(refusal)) => refusal,
                Err(doubt) => return Err(doubt.into()),
            };
            staging.meet(Fate::Garbage);
            let (state, staged) = (self.roster.ledger.known(), staged_by(&entry));
            let is_curable =
                refusal.what_is_stale() == Some(Stale::Copies) && state.position > since;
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

/// The segments that an entry brings.
fn staged_by(entry: &Entry) -> Vec<Segment> {
    match entry {
        Entry::Publish(publish) => publish.segments().cloned().collect(),
        Entry::Restore { contents, .. } => contents.segments().map(|(_, of)| of.clone()).collect(),
        Entry::Replace { swap: Swap::Flush(flushed), .. } => flushed.new.clone(),
        Entry::Replace { swap: Swap::File(filing), .. } => {
            filing.new.iter().map(|file| file.segment.clone()).collect()
        }
        _ => Vec::new(),
    }
}

/// The same entry, with `segments` in the place of those.
fn with_staged(entry: Entry, segments: Vec<Segment>) -> Entry {
    match entry {
        Entry::Publish(mut publish) => {
            publish.segments_mut().zip(segments).for_each(|(old, renewed)| *old = renewed);
            Entry::Publish(publish)
        }
        Entry::Restore { contents, leaps, epoch, since } => {
            let contents = contents.map_segments(|place, _| segments[place].clone());
            Entry::Restore { contents, leaps, epoch, since }
        }
        Entry::Replace { swap: Swap::Flush(flushed), epoch, .. } => {
            Entry::replace(epoch, Swap::Flush(Replacement { new: segments, ..flushed }))
        }
        Entry::Replace { swap: Swap::File(mut filing), epoch, .. } => {
            filing.new.iter_mut().zip(segments).for_each(|(file, renewed)| file.segment = renewed);
            Entry::replace(epoch, Swap::File(filing))
        }
        other => other,
    }
}
