//! Moving the rows of log segments to their cells, in bulk.
//!
//! No row passes through the gateway. It works out from the footprints which cells may get any, and
//! has their nodes make the segments. If the replicas agree, one entry swaps those for the log
//! segments. Two flushes that race do no harm, for the second is void.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use skyweave_batch::Recipe;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Entry, Layout, NodeId, Replacement, Segment, SegmentIndex, State, Swap};
use skyweave_protocol::{Errand, Made, Patience};
use skyweave_runtime::peers::NodePeer;
use skyweave_sky::{Cell, Radius, TilingPolicy};
use skyweave_store::SegmentId;
use tokio::time::{sleep, timeout};

use super::Keeper;
use super::districts::Flush;
use super::steward::errand;
use crate::replication::staging::Staging;

/// While a flush is under way, it asks this often whether its log segments can still be read.
const CHECK_LOGS_EVERY: Duration = Duration::from_secs(5);

/// A node must fetch rows before it can store them, so it is given as long for each segment as if
/// that had so many bytes more.
const BYTES_FOR_FETCHING: u64 = 2 << 20;

/// What a cell may get from a flush.
#[derive(Default)]
struct Share {
    /// The numbers of the log segments that may have rows for it or for its margin.
    logs: BTreeSet<usize>,
    /// About how much.
    bytes: u64,
}

/// What each cell may get from `logs`, once the tiling has been refined for their rows.
fn shares(
    logs: &[Segment],
    margin: Radius,
    state: &State,
    policy: Option<TilingPolicy>,
) -> Vec<(Cell, Share)> {
    let index = SegmentIndex::from_iter(logs.iter().cloned());
    let new_rows = |cell| index.estimate_rows(cell).max(index.overlaps(cell).into());
    let other_rows = |cell| state.estimate_rows(cell).saturating_sub(new_rows(cell));
    let refined = policy.map(|policy| policy.refine(&state.tiling, new_rows, other_rows));
    let tiling = refined.as_ref().unwrap_or(&state.tiling);

    let mut homes: BTreeMap<Cell, Vec<usize>> = BTreeMap::new();
    for (number, log) in logs.iter().enumerate() {
        log.homes().iter().for_each(|&home| homes.entry(home).or_default().push(number));
    }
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
pub(super) struct Flushed(Arc<Staging>, Replacement);

impl Keeper {
    pub(super) async fn stage_flush(self: &Arc<Self>, flush: Flush) -> Result<Option<Flushed>> {
        let state = self.view.roster.ledger.known();
        let staging = Staging::new(self.view.roster.lease(&state), state.position);
        let Some(first) = flush.logs.first() else { return Ok(None) };
        let layout = flush.catalog.layout_of(first.shape);
        let packing = layout.compressed();
        staging.pack_with(move |_| packing);
        let (shares, state) = self.place_shares(&flush.logs, layout.margin, state).await?;

        let until_any_is_lost = async {
            sleep(CHECK_LOGS_EVERY).await;
            while !self.put_off_unreadable(&flush.logs, &state).await {
                sleep(CHECK_LOGS_EVERY).await;
            }
        };
        let made = tokio::select! {
            biased;
            made = self.make_segments(&staging, (&flush, layout), &shares, &state) => made,
            () = until_any_is_lost => {
                return Err(Error::Unavailable("a log segment cannot be read".into()));
            }
        };
        if made.is_err() {
            self.put_off_unreadable(&flush.logs, &state).await;
        }
        let old = Vec::from_iter(flush.logs.iter().map(Segment::key));
        let flushed = Replacement { owner: flush.catalog.id(), old, new: made? };
        Ok(Some(Flushed(staging, flushed)))
    }

    pub(super) async fn commit_flush(self: Arc<Self>, staged: Option<Flushed>) -> Result<()> {
        let Some(Flushed(staging, flushed)) = staged else { return Ok(()) };
        let logs = flushed.old.len() as u64;
        self.stager
            .propose(&staging, Entry::replace(staging.lease.epoch, Swap::Flush(flushed)))
            .await?;
        metrics::counter!("skyweave_logs_flushed_total").increment(logs);
        Ok(())
    }

    /// The cells that may get rows of `logs`, and a state in which they all have nodes.
    async fn place_shares(
        &self,
        logs: &[Segment],
        margin: Radius,
        mut state: State,
    ) -> Result<(Vec<(Cell, Share)>, State)> {
        let share_out = async |state: State, policy| {
            let logs = logs.to_vec();
            self.view
                .workers
                .lane(true)
                .compute(move || Ok(shares(&logs, margin, &state, policy)))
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

    /// Has the nodes of each cell, or else stand-ins, make its segment. Gives those that have rows.
    async fn make_segments(
        &self,
        staging: &Arc<Staging>,
        (Flush { logs, is_behind, .. }, layout): (&Flush, &Arc<Layout>),
        shares: &[(Cell, Share)],
        state: &State,
    ) -> Result<Vec<Segment>> {
        let (shape, name) = (logs[0].shape, |number: usize| staging.id.segment(number as u32));
        let all_made: Arc<Mutex<BTreeMap<(NodeId, SegmentId), Made>>> = Arc::default();
        let request = |node, peer: NodePeer, numbers: &[usize]| {
            let near = BTreeSet::from_iter(numbers.iter().flat_map(|&it| &shares[it].1.logs));
            let old = || near.iter().map(|&&number| &logs[number]);
            let recipe = Recipe {
                layout: layout.clone(),
                shape,
                places: Vec::new(),
                old: old().cloned().collect(),
                new: numbers.iter().map(|&number| (shares[number].0, name(number))).collect(),
                purged: Vec::new(),
            };
            let errand =
                Errand { is_pressing: *is_behind, ..errand(state, node, vec![recipe], old()) };
            let all_made = all_made.clone();
            async move {
                let made = peer.far.recut(errand).await?.pop().flatten();
                let unread = || Error::Unavailable("a node cannot read a log segment".into());
                let made = made.ok_or_else(unread)?.into_iter().map(|it| ((node, it.id), it));
                all_made.lock().extend(made);
                Ok(())
            }
        };
        let planned = shares.iter().enumerate().map(|(number, &(cell, ref share))| {
            let (id, bytes) = (name(number), share.bytes + BYTES_FOR_FETCHING);
            let (versions, home_rows, margin_rows, holders, log) = Default::default();
            Segment { id, cell, versions, shape, home_rows, margin_rows, bytes, holders, log }
        });
        let secured =
            self.stager.secure(staging, planned.collect(), state, Patience::LONG, &[], request);
        let secured = secured.await?;
        let all_made = all_made.lock();
        secured.into_iter().filter_map(|segment| agreed(segment, &all_made).transpose()).collect()
    }

    /// Asks the holders of `logs` for them, and puts off those that none has. Says if there were any.
    async fn put_off_unreadable(&self, logs: &[Segment], state: &State) -> bool {
        let mut by_node: BTreeMap<NodeId, Vec<SegmentId>> = BTreeMap::new();
        for log in logs {
            log.holders.iter().for_each(|it| by_node.entry(it.node).or_default().push(log.id));
        }
        let ask = |(node, names): (NodeId, Vec<SegmentId>)| async move {
            let peer = self.view.roster.peer(&state.members, node).ok()?;
            let held = peer.watch(peer.far.holds(names.iter().map(|&id| (id, None)).collect()));
            let held = match timeout(CHECK_LOGS_EVERY, held).await {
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
        held.len() < logs.len()
    }
}

/// The segment that all its holders made in place of the `planned` one, unless its cell got no rows.
fn agreed(
    planned: Segment,
    all_made: &BTreeMap<(NodeId, SegmentId), Made>,
) -> Result<Option<Segment>> {
    let mut each = planned.holders.iter().map(|holder| all_made.get(&(holder.node, planned.id)));
    let contents = |made: Option<&Made>| {
        made.map(|made| (made.versions, made.home_rows, made.margin_rows, made.checksum))
    };
    let first = each.next().flatten();
    if each.any(|other| contents(other) != contents(first)) {
        return Err(Error::internal("the nodes of a cell did not flush the same rows"));
    }
    Ok(first.map(|&Made { versions, home_rows, margin_rows, bytes, .. }| Segment {
        versions,
        home_rows,
        margin_rows,
        bytes,
        ..planned
    }))
}
