//! Making the copies that are wanted, and letting go of those that are not.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use skyweave_error::{Error, Result};
use skyweave_ledger::{Decision, Holders, Move, NodeId, Segment, State};
use skyweave_protocol::Errand;
use skyweave_runtime::stagger::staggered;
use skyweave_store::{Packing, SegmentId};
use tokio::time::Instant;

use super::errands::{attend, errand};
use super::plan;
use super::plan::Mend;
use super::{Planning, Shift};
use crate::view::speed::Timing;

/// An errand takes a node's link for a fifth of a second, so that no visit waits long behind it.
const BYTES_PER_ERRAND: u64 = 8 << 20;

/// After this long the steward looks again, for another fault may have changed what is most urgent.
const COPYING_PER_ROUND: Duration = Duration::from_secs(5);

/// How much of one node's disk is checked in a round, before other copies are let go.
const BYTES_CHECKED_PER_ROUND: u64 = 256 << 20;
const SEGMENTS_RELEASED_PER_ROUND: usize = 4096;

/// What a round of repairs came to.
#[derive(Clone, Copy, Default)]
pub(super) struct Repairs {
    /// Whether anything was copied or let go.
    pub(super) is_repairing: bool,
    /// Whether an endangered segment was among them, so that more may be waiting.
    pub(super) is_urgent: bool,
    /// Whether a segment that had only one copy is still waiting.
    pub(super) has_last_copies: bool,
}

/// A copy is compressed, unless it is of a log segment, which is about to be flushed.
fn packing_of(state: &State, Mend { owner, segment, .. }: &Mend) -> Packing {
    let owner = state.catalogs.owners().find(|it| it.id == *owner && segment.log.is_none());
    owner.map_or(Packing::Quick, |owner| match owner.catalog {
        Some(catalog) => catalog.layout_stored(segment).compressed(),
        None => owner.shapes.get(segment.shape, owner.layout).compressed(),
    })
}

impl Shift<'_> {
    pub(super) async fn repair(&self, planning: &mut Planning, state: &State) -> Result<Repairs> {
        let mut noticed = std::mem::take(&mut *self.noticed.lock());
        let plan = move |scene: &plan::Scene| (plan::repair(scene, &mut noticed), noticed);
        let (mends, noticed) = self.plan(planning, state, plan).await?;
        *self.noticed.lock() = noticed;
        let endangered = mends.iter().filter(|mend| mend.is_endangered).count();
        metrics::gauge!("skyweave_segments_to_repair").set(endangered as f64);
        if mends.is_empty() {
            let (roster, inventory) = (&self.steward.roster, self.steward.roster.inventory.clone());
            let plan = move |scene: &plan::Scene| plan::out_of_reach(scene, &inventory);
            roster.note_out_of_reach(self.plan(planning, state, plan).await?);
            return Ok(Repairs::default());
        }
        let mut queues: BTreeMap<NodeId, Vec<&Mend>> = BTreeMap::new();
        for mend in &mends {
            mend.copy_to.iter().for_each(|&node| queues.entry(node).or_default().push(mend));
        }
        if !queues.is_empty() {
            tracing::info!(segments = mends.len(), endangered, nodes = queues.len(), "repairing");
        }
        let fills: Vec<_> = queues.iter().map(|(&node, of)| self.fill(state, node, of)).collect();
        let mut all_copied = BTreeSet::new();
        for (node, (copied, has_failed)) in queues.keys().zip(staggered(fills).await) {
            let mut census = self.census.lock().await;
            let finding = census.of_mut(*node);
            copied.iter().for_each(|segment| _ = finding.lacking.remove(segment));
            finding.note_errand(has_failed);
            all_copied.extend(copied);
        }
        let is_urgent = mends[..endangered].iter().any(|of| all_copied.contains(&of.segment.id));
        let is_alone =
            |of: &Mend| of.segment.holders.len() == 1 && !all_copied.contains(&of.segment.id);
        let has_last_copies = mends[..endangered].iter().any(is_alone);
        let has_released = !is_urgent && self.release(state, &mends).await?;
        let is_repairing = has_released || !all_copied.is_empty();
        Ok(Repairs { is_repairing, is_urgent, has_last_copies })
    }

    /// Has `node` fetch as much of `queue` as a round has time for. Gives that, and whether it failed.
    async fn fill(
        &self,
        state: &State,
        node: NodeId,
        mut queue: &[&Mend],
    ) -> (Vec<SegmentId>, bool) {
        let (began, mut copied) = (Instant::now(), Vec::new());
        while !queue.is_empty() && began.elapsed() < COPYING_PER_ROUND {
            let (speed, mut bytes) = (self.census.lock().await.of(node).copying, 0);
            let segments = queue.iter().map(|mend| (mend.segment.id.staging, mend.segment.bytes));
            let fitting = queue.iter().take(speed.most_to_copy(segments)).take_while(|mend| {
                bytes += mend.segment.bytes + mend.overhead_bytes;
                bytes <= BYTES_PER_ERRAND
            });
            let mends;
            (mends, queue) = queue.split_at(fitting.count().max(1));
            let sent = Instant::now();
            let outcome = self.copy(state, node, mends).await;
            let read = mends.iter().map(|mend| &mend.segment);
            let timing = Timing::new(mends.len(), read, sent.elapsed());
            self.note_copying(state, node, timing).await;
            let moves = match outcome {
                Ok(moves) => moves,
                Err(error) => {
                    tracing::warn!(node = state.members.get(node).name, %error, "cannot copy");
                    return (copied, true);
                }
            };
            let segments: Vec<_> = moves.iter().map(|moved| moved.segment.1).collect();
            if self.decide_moves(state, moves).await.is_err() {
                break;
            }
            copied.extend(segments);
        }
        (copied, false)
    }

    /// A slow node is soon the only one in its rounds, so it is held against the others' last errands.
    async fn note_copying(&self, state: &State, node: NodeId, timing: Timing) {
        let mut census = self.census.lock().await;
        let others = state.members.serving().filter(|&other| other != node);
        let others = Vec::from_iter(others.filter_map(|other| census.of(other).copying.last));
        census.of_mut(node).copying.note(timing, &others);
    }

    async fn copy(&self, state: &State, node: NodeId, mends: &[&Mend]) -> Result<Vec<Move>> {
        let segments = || mends.iter().map(|mend| &mend.segment);
        let errand = errand(state, node, segments().cloned().collect(), segments());
        let packings = mends.iter().map(|mend| packing_of(state, mend)).collect();
        let errand = Errand { packings, ..errand };
        let peer = self.steward.roster.peer(&state.members, node)?;
        let bytes = segments().map(|segment| segment.bytes).sum();
        let outcomes = attend(&peer, bytes, peer.far.copy(errand)).await?;
        let moved = |(mend, _): (&&Mend, bool)| {
            metrics::counter!("skyweave_bytes_copied_total").increment(mend.segment.bytes);
            let added = [state.members.holder(node)].into_iter().collect();
            Move { owner: mend.owner, segment: mend.segment.key(), added, removed: Holders::new() }
        };
        // Another node may reach the sources, and this one would meet the same segments each round.
        if !outcomes.contains(&true) {
            return Err(Error::Unavailable("it could fetch none of the segments".into()));
        }
        Ok(mends.iter().zip(outcomes).filter(|(_, is_copied)| *is_copied).map(moved).collect())
    }

    /// Lets go of spare copies, once those that stay have passed their checksums just now.
    async fn release(&self, state: &State, mends: &[Mend]) -> Result<bool> {
        let mut checks: BTreeMap<NodeId, (u64, Vec<&Segment>)> = BTreeMap::new();
        let mut releasing: BTreeMap<SegmentId, &Mend> = BTreeMap::new();
        for mend in mends.iter().filter(|mend| !mend.spare.is_empty()) {
            let is_full = |node| checks.get(node).is_some_and(|of| of.0 > BYTES_CHECKED_PER_ROUND);
            if releasing.len() < SEGMENTS_RELEASED_PER_ROUND && !mend.wanted.iter().any(is_full) {
                releasing.insert(mend.segment.id, mend);
                for &node in &mend.wanted {
                    let (bytes, segments) = checks.entry(node).or_default();
                    *bytes += mend.segment.bytes;
                    segments.push(&mend.segment);
                }
            }
        }
        let roster = &self.steward.roster;
        let check = |(&node, (bytes, segments)): (&NodeId, &(u64, Vec<&Segment>))| {
            let (bytes, wanted) = (*bytes, segments.iter().map(|of| of.id).collect());
            async move {
                let peer = roster.peer(&state.members, node)?;
                let disk = state.members.get(node).disk_in_calls();
                attend(&peer, bytes, peer.far.confirm(disk, state.calendar.now, wanted)).await
            }
        };
        let calls: Vec<_> = checks.iter().map(check).collect();
        for ((node, (_, segments)), held) in checks.iter().zip(staggered(calls).await) {
            for (index, segment) in segments.iter().enumerate() {
                let is_held = held.as_ref().ok().and_then(|held| held.get(index).copied());
                if is_held != Some(true) {
                    releasing.remove(&segment.id);
                }
                if is_held == Some(false) {
                    self.census.lock().await.of_mut(*node).lacking.insert(segment.id);
                }
            }
        }
        if releasing.is_empty() {
            return Ok(false);
        }
        let release = |mend: &Mend| Move {
            owner: mend.owner,
            segment: mend.segment.key(),
            added: mend.wanted.iter().map(|&node| state.members.holder(node)).collect(),
            removed: mend.spare.clone(),
        };
        let moves = releasing.into_values().map(release).collect();
        self.decide_moves(state, moves).await.map(|()| true)
    }

    async fn decide_moves(&self, state: &State, moves: Vec<Move>) -> Result<()> {
        self.decide_each(state, moves, |_| 1, |some| Decision::Move(state.calendar.now, some)).await
    }
}
