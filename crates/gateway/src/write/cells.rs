//! Staging a batch that comes through the gateway as segments of its own, one for each cell.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use skyweave_batch::Cuts;
use skyweave_error::Result;
use skyweave_ledger::{Entry, Segment, State};
use skyweave_protocol::{Ingest, Stopwatch, Withdraws};

use super::Writer;
use super::commit::Route;
use super::pacing::Credit;
use crate::replication::staging::Staging;
use crate::sorting::Sorted;
use crate::view::coarse::is_crowded;

/// A batch of this many rows that asks for no matches may never be merged, and nor may a catalog's
/// first. So those are compressed at once.
const LEAST_ROWS_OF_A_LOAD: u64 = 200_000;

impl Writer {
    /// Cuts the `sorted` rows, gives their cells nodes, and stores them there.
    pub(super) async fn stage_alone<'a>(
        &'a self,
        ingest: &'a Ingest,
        sorted: &Sorted,
        stopwatch: &mut Stopwatch,
    ) -> Result<Route<'a>> {
        // A slow sender may have taken any time.
        let state = self.view.roster.ledger.known();
        let is_first = state.catalogs.get(&ingest.catalog).is_none();
        let is_load = is_first || sorted.fingerprint.rows >= LEAST_ROWS_OF_A_LOAD;
        let is_packed = !sorted.is_visit || (is_load && ingest.matches.is_empty());
        self.stage_in_cells((ingest, sorted), state, is_packed, stopwatch).await.map(
            |(staging, segments, _credit)| Route::Alone {
                epoch: staging.lease.epoch,
                staging,
                segments,
                _credit,
            },
        )
    }

    /// The route of a commit that has no rows, or none yet.
    pub(super) async fn stage_nothing<'a>(
        &'a self,
        ingest: &'a Ingest,
        state: &State,
    ) -> Result<Route<'a>> {
        let staging = Staging::new(self.view.roster.lease(state), state.position);
        let (epoch, _credit) =
            (staging.lease.epoch, self.grant_credit(ingest, [].into_iter()).await?);
        Ok(Route::Alone { staging, segments: Vec::new(), epoch, _credit })
    }

    /// Stages any rows that `ingest` brings. They are compressed if `is_packed` is set.
    pub(super) async fn stage_in_cells<'a>(
        &'a self,
        (ingest, sorted): (&'a Ingest, &Sorted),
        state: State,
        is_packed: bool,
        stopwatch: &mut Stopwatch,
    ) -> Result<(Arc<Staging>, Vec<Segment>, Credit<'a>)> {
        let staging = Staging::new(self.view.roster.lease(&state), state.position);
        staging.has_only_tombstones.store(ingest.withdraws == Withdraws::Listed, Relaxed);
        let layout = &sorted.layout;
        if is_packed {
            let packing = layout.compressed();
            staging.pack_with(move |_| packing);
        }
        let cuts = self.sorter.cut(sorted, &state, &state.tiling).await?;
        // The steward would gather these at once. An embedded store has none to divide them again.
        let is_plain = state.catalogs.get(&ingest.catalog).is_none()
            && ingest.matches.is_empty()
            && ingest.part.is_none()
            && !self.view.is_embedded();
        let coarse = match is_plain && is_crowded(&state, &self.view.settings.upkeep) {
            true => self.sorter.cut_coarsely(sorted, &state, &cuts).await?,
            false => None,
        };
        let sizes =
            coarse.as_ref().unwrap_or(&cuts).cuts.iter().map(|of| (of.cell, of.bytes as u64));
        let credit = self.grant_credit(ingest, sizes).await?;
        let (cuts, state) = self.place_cuts(sorted, cuts, state).await?;
        let cuts = coarse.unwrap_or(cuts);
        stopwatch.lap("cut");
        let overhead_bytes = layout.overhead_bytes();
        let segments =
            self.stager.stage(&staging, &cuts, overhead_bytes, &state, sorted.is_visit).await?;
        self.sorter.confirm(sorted).await?;
        stopwatch.lap("stage");
        Ok((staging, segments, credit))
    }

    /// Gives nodes to the cells of `cuts`, and cuts the batch again if those cells have split.
    pub(super) async fn place_cuts(
        &self,
        sorted: &Sorted,
        mut cuts: Arc<Cuts>,
        mut state: State,
    ) -> Result<(Arc<Cuts>, State)> {
        let is_placed = |cuts: &Cuts, state: &State| {
            cuts.cuts.iter().all(|cut| state.placement.nodes(cut.cell).is_some())
        };
        // A bulk load is announced even if its cells are placed, so that later cells avoid its nodes.
        if !sorted.is_visit || !is_placed(&cuts, &state) {
            let sizes = cuts.cuts.iter().map(|cut| (cut.cell, cut.bytes as u64));
            state = self.view.roster.record(&Entry::Place(sizes.collect())).await?;
            if !is_placed(&cuts, &state) {
                // Another batch got there first, with smaller cells. All of them are placed now.
                cuts = self.sorter.cut(sorted, &state, &state.tiling).await?;
            }
        }
        Ok((cuts, state))
    }
}
