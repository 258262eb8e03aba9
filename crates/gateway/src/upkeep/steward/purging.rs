//! Finding the segments that may still have rows of a batch whose retraction has expired.
//!
//! Every rewrite leaves such rows out. The name of its staging is marked with the oldest version that
//! could then be read, so any later steward can tell which retractions a segment is already rid of.
//! Only segments near a batch are rewritten for it, which its record tells.

use std::collections::{BTreeMap, BTreeSet};

use skyweave_error::Result;
use skyweave_ledger::{Catalog, OwnerId, Segment, State, Version};
use skyweave_sky::Cell;
use skyweave_store::StagingId;

use super::Steward;
use super::plan::ToPurge;

/// So many of a catalog's retractions are taken up in a round, and none while so many are pending.
const BATCHES_PER_ROUND: usize = 1024;
const MOST_PENDING: usize = 16 * BATCHES_PER_ROUND;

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
}

impl Purging {
    pub(super) fn after(done_through: Version) -> Self {
        Self { done_through, ..Self::default() }
    }

    /// As [`Self::due`], for a store that has no later round. It looks on until it finds some.
    pub(super) async fn next_due(&mut self, steward: &Steward, state: &State) -> Result<ToPurge> {
        loop {
            let (before, due) = (self.taken_up.len(), self.due(steward, state).await?);
            if !due.is_empty() || self.taken_up.len() == before {
                return Ok(due);
            }
        }
    }

    /// Whether the last look found that no expired retraction of `state` has left anything.
    pub(super) fn is_done(&self, state: &State) -> bool {
        self.pending.is_empty()
            && state.catalogs.kept().all(|catalog| self.waiting(state, catalog).is_empty())
    }

    /// The segments to rewrite.
    pub(super) async fn due(&mut self, steward: &Steward, state: &State) -> Result<ToPurge> {
        for catalog in state.catalogs.kept() {
            // A key file that cannot be read must not stop merging.
            if let Err(error) = self.take_up(steward, state, catalog).await {
                tracing::debug!(%error, "cannot find out where retracted batches lay");
            }
        }
        if self.pending.is_empty() {
            return Ok(ToPurge::new());
        }
        let (mut pending, state) = (self.pending.clone(), state.clone());
        let find = move || {
            let catalogs = BTreeMap::from_iter(state.catalogs.kept().map(|kept| (kept.id(), kept)));
            let mut due = ToPurge::new();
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
