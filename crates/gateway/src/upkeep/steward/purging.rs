//! Finding the segments that may still have rows of a batch whose retraction has expired.
//!
//! Every rewrite leaves such rows out. The name of its staging is marked with the oldest version that
//! could then be read, so any later steward can tell which retractions a segment is already rid of.
//! Only segments near a batch are rewritten for it, which its record tells.
//!
//! A retention takes all the batches up to some version, so a segment's own versions say whether it has any.

use std::collections::{BTreeMap, BTreeSet};

use skyweave_error::Result;
use skyweave_ledger::{Catalog, Leaps, NodeId, OwnerId, Segment, State, Version, Versions};
use skyweave_sky::Cell;
use skyweave_store::StagingId;
use tokio::time::Instant;

use super::Steward;
use super::plan::{ToPurge, to_sift};

/// So many of a catalog's retractions are taken up in a round, and none while so many are pending.
const BATCHES_PER_ROUND: usize = 1024;
const MOST_PENDING: usize = 16 * BATCHES_PER_ROUND;

/// A retention takes a few more batches all the time, so a cluster rewrites a segment only once this
/// part of its versions has gone, unless a node that has it needs the room.
const LAPSED_PART: u64 = 4;

/// To find those takes a look at every segment, so it gets only this part of the steward's time.
const REST_PER_LOOK: u32 = 50;

/// A staging for rewrites that leave out all that has expired in `state`.
pub(super) fn staging_for(state: &State) -> StagingId {
    StagingId::marked(state.calendar.horizon.0)
}

/// What a steward has found out about the batches whose retractions have expired.
#[derive(Default)]
pub(super) struct Purging {
    /// Those that some segment may still have rows of, with their footprints.
    pending: BTreeMap<(OwnerId, Version), Vec<Cell>>,
    /// Those that are pending, or have been.
    taken_up: BTreeSet<(OwnerId, Version)>,
    /// Those that had been retracted by this version are known to have left nothing.
    done_through: Version,
    /// The segments that are due for what a retention has taken, and when to look for those again.
    lapsed: ToPurge,
    next_look: Option<Instant>,
    /// Whether the last look found segments to sift.
    has_hidden_rows: bool,
}

impl Purging {
    pub(super) fn after(done_through: Version) -> Self {
        Self { done_through, ..Self::default() }
    }

    /// As [`Self::due`], for a store that has no later round. It looks on until it finds some.
    pub(super) async fn next_due(&mut self, steward: &Steward, state: &State) -> Result<ToPurge> {
        self.lapsed = lapsed_segments(state, |_| u64::MAX);
        loop {
            let (before, due) = (self.taken_up.len(), self.found_due(steward, state).await?);
            if !due.is_empty() || self.taken_up.len() == before {
                return Ok(due);
            }
        }
    }

    /// Whether the last look found that no expired retraction of `state` has left anything.
    pub(super) fn is_done(&self, state: &State) -> bool {
        self.pending.is_empty()
            && self.lapsed.is_empty()
            && !self.has_hidden_rows
            && state.catalogs.kept().all(|catalog| self.waiting(state, catalog).is_empty())
    }

    /// The segments to rewrite, for their retracted rows or for their hidden ones.
    pub(super) async fn due(
        &mut self,
        steward: &Steward,
        state: &State,
        cramped: BTreeSet<NodeId>,
    ) -> Result<ToPurge> {
        if state.catalogs.kept().any(|catalog| catalog.retention.lapsed().batches > 0)
            && self.next_look.is_none_or(|next| next <= Instant::now())
        {
            let state = state.clone();
            let part =
                move |of: &Segment| match of.holders.iter().any(|it| cramped.contains(&it.node)) {
                    true => u64::MAX,
                    false => LAPSED_PART,
                };
            let look = move || lapsed_segments(&state, part);
            let (lapsed, took) = steward.workers.costed_in_background(look).await?;
            (self.lapsed, self.next_look) = (lapsed, Some(Instant::now() + took * REST_PER_LOOK));
        }
        self.found_due(steward, state).await
    }

    async fn found_due(&mut self, steward: &Steward, state: &State) -> Result<ToPurge> {
        let mut due = self.with_retracted_rows(steward, state).await?;
        if state.catalogs.iter().any(|catalog| catalog.merges_due().is_some()) {
            let state = state.clone();
            due.extend(steward.workers.in_background(move || Ok(lacking_merges(&state))).await?);
        }
        self.has_hidden_rows = state.catalogs.iter().any(Catalog::has_tombstones);
        if self.has_hidden_rows {
            let state = state.clone();
            let to_sift = steward.workers.in_background(move || Ok(to_sift(&state, None))).await?;
            self.has_hidden_rows = !to_sift.is_empty();
            due.extend(to_sift);
        }
        Ok(due)
    }

    async fn with_retracted_rows(&mut self, steward: &Steward, state: &State) -> Result<ToPurge> {
        for catalog in state.catalogs.kept() {
            // A key file that cannot be read must not stop merging.
            if let Err(error) = self.take_up(steward, state, catalog).await {
                tracing::debug!(%error, "cannot find out where retracted batches lay");
            }
        }
        if self.pending.is_empty() {
            return Ok(self.lapsed.clone());
        }
        let (mut pending, mut due, state) =
            (self.pending.clone(), self.lapsed.clone(), state.clone());
        let find = move || {
            let catalogs = BTreeMap::from_iter(state.catalogs.kept().map(|kept| (kept.id(), kept)));
            pending.retain(|(owner, batch), footprint| {
                let Some(catalog) = catalogs.get(owner) else { return false };
                let found = remnants(catalog, *batch, footprint);
                // A log segment is rewritten once it has been flushed.
                let cut = found.iter().filter(|segment| segment.log.is_none());
                due.extend(cut.map(|segment| (segment.id, (*owner, segment.cell))));
                !found.is_empty()
            });
            Ok((pending, due))
        };
        let due;
        (self.pending, due) = steward.workers.in_background(find).await?;
        Ok(due)
    }

    /// The batches that are yet to be taken up, each after the version of its retraction.
    fn waiting(&self, state: &State, catalog: &Catalog) -> Vec<(Version, Version)> {
        let later = catalog.retracted_after(self.done_through);
        let expired =
            later.take_while(|(at, _)| *at <= state.calendar.horizon && !catalog.layout.is_saved());
        expired.filter(|(_, batch)| !self.taken_up.contains(&(catalog.id(), *batch))).collect()
    }

    /// Looks up where some more batches lay, those first that were retracted last.
    async fn take_up(&mut self, steward: &Steward, state: &State, catalog: &Catalog) -> Result<()> {
        if self.pending.len() >= MOST_PENDING {
            return Ok(());
        }
        let (owner, new) = (catalog.id(), self.waiting(state, catalog));
        let batches =
            new.into_iter().rev().take(BATCHES_PER_ROUND).map(|(_, batch)| batch).collect();
        for record in steward.keys.records(state, catalog, batches).await? {
            let batch = &record.batch;
            self.taken_up.insert((owner, batch.version));
            if batch.fingerprint.rows > 0 {
                self.pending.insert((owner, batch.version), batch.footprint.clone());
            }
        }
        Ok(())
    }
}

/// Some segments in which at least their `part` of the versions has lapsed, and can no longer be asked for.
fn lapsed_segments(state: &State, part: impl Fn(&Segment) -> u64) -> ToPurge {
    let part = &part;
    let each = state.catalogs.kept().flat_map(|catalog| {
        let last = catalog.retention.lapsed_by(state.calendar.horizon).through;
        let leaps = &state.catalogs.leaps;
        let is_due =
            move |segment: &&Segment| has_lost(part(segment), segment.versions, last, leaps);
        let segments = catalog.segments.cut().take_while(move |_| last > Version(0));
        segments.filter(is_due).map(|segment| (segment.id, (catalog.id(), segment.cell)))
    });
    each.take(MOST_PENDING).collect()
}

/// Whether this `part` of `versions` is up to the `last` that has gone. Numbers that were leapt over do not count.
fn has_lost(part: u64, versions: Versions, last: Version, leaps: &Leaps) -> bool {
    let [last, oldest, newest] =
        [last, versions.oldest, versions.newest].map(|of| leaps.place_of(of));
    (last + 1).saturating_sub(oldest).saturating_mul(part) > newest - oldest
}

/// Some segments that are yet to be given the merges of objects that are due.
fn lacking_merges(state: &State) -> ToPurge {
    let due = state.catalogs.iter().filter_map(|catalog| Some((catalog, catalog.merges_due()?)));
    let each = due.flat_map(|(catalog, due)| {
        let lacking = catalog.segments.cut().filter(move |of| of.lacks_merges_through(due));
        lacking.map(|segment| (segment.id, (catalog.id(), segment.cell)))
    });
    each.take(MOST_PENDING).collect()
}

/// The segments that may have rows of a retracted `batch`, at home or in their margins.
fn remnants<'a>(catalog: &'a Catalog, batch: Version, footprint: &[Cell]) -> Vec<&'a Segment> {
    let Some(retracted) = catalog.retracted.get(&batch) else { return Vec::new() };
    let may_have = |segment: &&Segment| {
        segment.versions.contains(batch) && segment.id.staging.mark() < retracted.0
    };
    // A batch that has lost its footprint may lie anywhere.
    if footprint.is_empty() {
        return catalog.segments.iter().filter(may_have).collect();
    }
    let margin = catalog.layout.margin.angle();
    let mut found = Vec::new();
    for &home in footprint {
        let around = home.surroundings(margin);
        let around =
            around.flat_map(|cell| catalog.segments.cut_overlapping(cell)).filter(may_have);
        found.extend(around.filter(|segment| segment.cell.may_be_within(margin, home)));
        found.extend(catalog.segments.tail_overlapping(home).filter(may_have));
    }
    found
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_segment_that_spans_a_restore_is_due_once_a_quarter_of_its_batches_have_gone() {
        let leaps = Leaps::default().with_restore(Version(6), Duration::ZERO, 0);
        let versions = Versions { oldest: Version(1), newest: Version(6 + (1 << 40) + 6) };
        let is_due = |last| has_lost(LAPSED_PART, versions, Version(last), &leaps);
        assert_eq!([2, 3].map(is_due), [false, true]);
    }
}
