//! Moving the rows of log segments to their cells, in bulk.
//!
//! The gateway works out from the footprints which cells may get any rows. One node then makes all
//! their segments, others check those, and the cells' nodes store its bytes: see
//! [the steps](super::flush_steps). One entry swaps the new segments for the log segments. Two
//! flushes that race do no harm, for the second is void.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use skyweave_batch::Recipe;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Entry, NodeId, Replacement, Segment, SegmentIndex, State, Swap};
use skyweave_protocol::Patience;
use skyweave_runtime::workers::start_at;
use skyweave_sky::{Cell, Radius, TilingPolicy};
use skyweave_store::SegmentId;
use tokio::time::timeout;

use super::Keeper;
use super::districts::Due;
use super::flush_steps::Steps;
use crate::replication::staging::Staging;

/// A holder has this long to say whether its log segments can still be read.
const TIME_TO_CHECK: Duration = Duration::from_secs(5);

/// What a cell may get from a flush.
#[derive(Default)]
struct Share {
    /// The numbers of the log segments that may have rows for it or for its margin.
    logs: BTreeSet<usize>,
    /// About how much.
    bytes: u64,
}

/// The most log segments that lie over one place in `cell`, given those of each of their `homes`.
fn layers(homes: &BTreeMap<Cell, Vec<usize>>, cell: Cell) -> u64 {
    let around = cell.ancestors().filter_map(|larger| homes.get(&larger));
    let within = homes.range(cell..).take_while(|(home, _)| cell.contains(**home));
    let most_within = within.map(|(_, logs)| logs.len()).max().unwrap_or(0);
    (around.map(Vec::len).sum::<usize>() + most_within).max(1) as u64
}

/// What each cell may get from `logs`, once the tiling has been refined for their rows.
fn shares(
    Due { catalog, logs, .. }: &Due,
    margin: Radius,
    state: &State,
    policy: Option<TilingPolicy>,
) -> Vec<(Cell, Share)> {
    let mut homes: BTreeMap<Cell, Vec<usize>> = BTreeMap::new();
    for (number, log) in logs.iter().enumerate() {
        log.homes().iter().for_each(|&home| homes.entry(home).or_default().push(number));
    }

    // Visits that were too thin to split a cell must not do so by being flushed together. So what is
    // new is one layer of the log segments. See journal/1052-a-flush-splits-no-more-than-a-visit.md.
    let index = SegmentIndex::from_iter(logs.iter().cloned());
    let all_rows = |cell| index.estimate_rows(cell).max(index.overlaps(cell).into());
    let new_rows = |cell| all_rows(cell).div_ceil(layers(&homes, cell));
    let other_rows = |cell| {
        // Each layer of the states of objects, or of their tombstones, hides the one before.
        let lasting =
            if catalog.is_tallied() || catalog.is_tombstones() { 0 } else { all_rows(cell) };
        state.estimate_rows(cell).max(lasting).saturating_sub(new_rows(cell))
    };
    let refined = policy.map(|policy| policy.refine(&state.tiling, new_rows, other_rows));
    let tiling = refined.as_ref().unwrap_or(&state.tiling);

    let mut shares: BTreeMap<Cell, Share> = BTreeMap::new();
    for (home, numbers) in homes {
        let around = home.surroundings(margin.angle()).flat_map(|near| tiling.cells_in(near));
        for cell in BTreeSet::from_iter(around) {
            if cell.may_be_within(margin.angle(), home) {
                shares.entry(cell).or_default().logs.extend(&numbers);
            }
        }
    }
    for (&cell, share) in &mut shares {
        share.bytes = share.logs.iter().map(|&it| logs[it].share_of(logs[it].bytes, cell)).sum();
    }
    shares.into_iter().collect()
}

/// The segments that a flush has stored, and has yet to commit.
pub(super) struct Staged(Arc<Staging>, Replacement);

impl Keeper {
    /// Stores the rows of log segments that all have the same columns, and that fit in one flush.
    pub(super) async fn stage_flush(&self, due: &Due) -> Result<Staged> {
        let (Due { catalog, logs, .. }, state) = (due, self.view.roster.ledger.known());
        let staging = Staging::new(self.view.roster.lease(&state), state.position);
        let (shape, layout) = (logs[0].shape, catalog.layout_of(logs[0].shape).clone());
        let packing = layout.compressed();
        staging.pack_with(move |_| packing);
        let (shares, state) = self.place_shares(due, layout.margin, state).await?;
        let named = |(number, (cell, share)): (u32, (Cell, Share))| {
            ((cell, staging.id.segment(number)), share.logs)
        };
        let (new, sources) = (0..).zip(shares).map(named).unzip();
        let (places, purged, purged_through, sifting) = Default::default();
        let old = logs.clone();
        let recipe = Recipe {
            layout,
            shape,
            places,
            old,
            new,
            purged,
            purged_through,
            sifting,
            merges: None,
        };

        // Each step keeps what the last has done, and only its priority may differ.
        let priority = || self.priority_of(due);
        let checked = async {
            let steps =
                Steps::new(&self.view.roster, state.clone(), (recipe, sources), due.failures);
            let steps = Arc::new(steps?);
            let made = start_at(priority(), steps.clone().make()).await?;
            Ok((start_at(priority(), steps.clone().check(made)).await?, steps))
        };
        let checked = checked.await;
        if matches!(checked, Err(Error::Unavailable(_))) {
            self.put_off_unreadable(logs, &state).await;
        }
        let (made, steps) = checked?;
        let new = start_at(priority(), steps.store(self.stager.clone(), staging.clone(), made));
        let (new, old) = (new.await?, logs.iter().map(Segment::key).collect());
        Ok(Staged(staging, Replacement { owner: catalog.id(), old, new }))
    }

    pub(super) async fn commit_flush(
        self: Arc<Self>,
        Staged(staging, flushed): Staged,
    ) -> Result<()> {
        let logs = flushed.old.len() as u64;
        self.stager
            .propose(&staging, Entry::replace(staging.lease.epoch, Swap::Flush(flushed)))
            .await?;
        metrics::counter!("skyweave_logs_flushed_total").increment(logs);
        Ok(())
    }

    /// The cells that may get rows of what is `due`, and a state in which they all have nodes.
    async fn place_shares(
        &self,
        due: &Due,
        margin: Radius,
        mut state: State,
    ) -> Result<(Vec<(Cell, Share)>, State)> {
        let share_out = async |state: State, policy| {
            let due = due.clone();
            self.view
                .workers
                .lane(true)
                .compute(move || Ok(shares(&due, margin, &state, policy)))
                .await
        };
        let are_placed = |shares: &[(Cell, Share)], state: &State| {
            shares.iter().all(|(cell, _)| state.placement.nodes(*cell).is_some())
        };
        let mut shares = share_out(state.clone(), Some(self.view.tiling_policy(&state))).await?;
        if !are_placed(&shares, &state) {
            let sizes = shares.iter().map(|(cell, share)| (*cell, share.bytes)).collect();
            state = self.view.roster.record(&Entry::Place(sizes)).await?;
            if !are_placed(&shares, &state) {
                // Another batch got there first, with smaller cells. All of them are placed now.
                shares = share_out(state.clone(), None).await?;
            }
        }
        Ok((shares, state))
    }

    /// Asks the holders of `logs` for them, and puts off those that none has.
    async fn put_off_unreadable(&self, logs: &[Segment], state: &State) {
        let mut by_node: BTreeMap<NodeId, Vec<SegmentId>> = BTreeMap::new();
        for log in logs {
            log.holders.iter().for_each(|it| by_node.entry(it.node).or_default().push(log.id));
        }
        let ask = |(node, names): (NodeId, Vec<SegmentId>)| async move {
            let peer = self.view.roster.peer(&state.members, node).ok()?;
            let held = peer.watch(peer.far.holds(names.iter().map(|&id| (id, None)).collect()));
            let held = match timeout(TIME_TO_CHECK, held).await {
                Ok(held) => held.ok()?,
                // A node that is only slow most likely has them.
                Err(_) => vec![!peer.is_suspect(Patience::LONG); names.len()],
            };
            Some(names.into_iter().zip(held).filter_map(|(id, is_held)| is_held.then_some(id)))
        };
        let held = join_all(by_node.into_iter().map(ask)).await;
        let held = BTreeSet::from_iter(held.into_iter().flatten().flatten());
        for log in logs.iter().filter(|log| !held.contains(&log.id)) {
            tracing::warn!(segment = %log.id, "cannot read a log segment");
            self.flushing.waiting.lock().put_off(log.id);
        }
    }
}
