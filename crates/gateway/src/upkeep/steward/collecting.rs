//! Freeing what nothing can need any more: garbage on the nodes, and old entries in the ledger.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::TryFutureExt;
use skyweave_error::Result;
use skyweave_ledger::{
    Checkpoint, Decision, Entry, Member, Members, NodeId, Placement, Segment, State,
};
use skyweave_protocol::Sweep;
use skyweave_runtime::stagger::{staggered, staggered_by_size};
use skyweave_store::{Epoch, SegmentId};
use tokio::time::{Instant, sleep, timeout};

use super::Steward;
use super::errands::attend;
use crate::view::census::{list_by_node, sighted, take_stock};
use crate::view::listing::{Told, list_kept};
use crate::view::roster::Sightings;

/// Listing the segments for a sweep gets only this part of the steward's processor time.
const REST_PER_LISTING: u32 = 50;

/// A node goes on with a long sweep by itself, and nothing depends on the result.
const SWEEP_TIMEOUT: Duration = Duration::from_secs(2);

/// A node is asked to check about this much at a time, so that no visit waits long behind it.
const BYTES_PER_READ: u64 = 8 << 20;
const LEAST_BYTES_PER_SEGMENT: u64 = 16 << 10;

/// The log grows as large as the last checkpoint before it is folded. If the state has since lost a
/// third of its size, that is too long, so the steward looks this often for such a loss.
const WEIGH_STATE_EVERY: Duration = Duration::from_secs(300);

/// The members keep the log in memory, so it is folded promptly however long garbage is kept.
const LONGEST_BETWEEN_LOOKS_AT_THE_LOG: Duration = Duration::from_secs(30);

impl Steward {
    /// Apart from the rounds, since nothing is in a hurry for a sweep.
    pub(super) async fn keep_sweeping(&self, term: u64) {
        let mut took = Duration::ZERO;
        loop {
            sleep((self.upkeep.collect_after / 2).max(took * REST_PER_LISTING)).await;
            took = self.sweep(term).await.unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot sweep");
                Duration::ZERO
            });
        }
    }

    /// Reads the segments that have replaced others. Gives a state in which the old ones are garbage,
    /// wherever a copy of the new ones has passed its checksums.
    pub(super) async fn see_replacements(&self, term: u64, state: State) -> Result<State> {
        let (roster, members) = (&self.roster, &state.members);
        let Some(awaited) = state.replacements_to_see() else { return Ok(state) };
        let lists =
            list_by_node(members, awaited.iter().map(|of| (of.id, members.having(&of.holders))));
        let (sightings, mut looks) = (roster.sightings(), Vec::new());
        for ((node, member), list) in members.iter().zip(lists) {
            if list.count() > 0 && sighted(member, members.status(node), &sightings).is_ok() {
                looks.push((list.bytes(), async move {
                    let lacking =
                        take_stock(roster, members, node, list.clone().into()).await.ok()?.lacking;
                    Some((node, &BTreeSet::from_iter(list.iter()) - &BTreeSet::from_iter(lacking)))
                }));
            }
        }
        let found = staggered_by_size(looks).await.into_iter().flatten().collect();
        let seen = self.read_one_copy(members, &awaited, found).await;
        let missing: Vec<_> =
            awaited.iter().map(|of| of.id).filter(|id| !seen.contains(id)).collect();
        if let Some(first) = missing.first() {
            let count = missing.len();
            metrics::counter!("skyweave_merges_unseen_total").increment(1);
            tracing::warn!(count, %first, "merged segments are sound on no disk that answers, so their originals are kept");
        }
        if !state.frees_any_without(&missing) {
            return Ok(state);
        }
        roster.record(&Entry::decide(term, Decision::Seen(state.calendar.fence, missing))).await
    }

    /// Those of `segments` that are sound on one of the nodes where they were `found`.
    async fn read_one_copy(
        &self,
        members: &Members,
        segments: &[&Segment],
        mut found: BTreeMap<NodeId, BTreeSet<SegmentId>>,
    ) -> BTreeSet<SegmentId> {
        let mut sound = BTreeSet::new();
        loop {
            let mut shares: BTreeMap<NodeId, Vec<&Segment>> = BTreeMap::new();
            for &segment in segments.iter().filter(|segment| !sound.contains(&segment.id)) {
                let mut nodes = members.having(&segment.holders);
                nodes.sort_by_key(|&node| Placement::affinity(segment.cell, node));
                let is_untried =
                    |node: &NodeId| found.get_mut(node).is_some_and(|all| all.remove(&segment.id));
                if let Some(node) = nodes.into_iter().find(is_untried) {
                    shares.entry(node).or_default().push(segment);
                }
            }
            if shares.is_empty() {
                return sound;
            }
            let reads = shares.iter().map(|(&node, share)| self.read_on(members, node, share));
            sound.extend(staggered(reads.collect()).await.into_iter().flatten());
        }
    }

    /// Those of `segments` that pass their checksums on `node`, until it fails to answer.
    async fn read_on(
        &self,
        members: &Members,
        node: NodeId,
        mut segments: &[&Segment],
    ) -> Vec<SegmentId> {
        let mut sound = Vec::new();
        let Ok(peer) = self.roster.peer(members, node) else { return sound };
        while !segments.is_empty() {
            let (mut wanted, mut bytes) = (Vec::new(), 0);
            while bytes < BYTES_PER_READ
                && let Some(segment) = segments.split_off_first()
            {
                wanted.push((segment.id, None));
                bytes += segment.bytes.max(LEAST_BYTES_PER_SEGMENT);
            }
            let Ok(held) = attend(&peer, bytes, peer.far.holds(wanted.clone())).await else {
                break;
            };
            sound.extend(
                wanted.iter().zip(held).filter(|(_, is_held)| *is_held).map(|(of, _)| of.0),
            );
        }
        sound
    }

    /// Begins a new epoch of an embedded store, and moves the fence as near to `epoch` as this
    /// process's leases allow. No other process may have work that began before that.
    pub(crate) async fn move_fence_towards(&self, epoch: Epoch) -> Result<State> {
        let last = self.roster.call_roll().await?.term;
        // The state may have a rival's later claim too. Beats add up, so no two may share a term.
        let term = last.number + 1;
        let state = self.roster.record(&Entry::Claim(self.name.clone(), last)).await?;
        let fence = self.roster.oldest_lease().map_or(epoch, |oldest| oldest.min(epoch));
        let beat = Decision::Beat(self.beat(1, (state.calendar.now.0 + 1).saturating_sub(fence.0)));
        self.see_replacements(term, self.roster.record(&Entry::decide(term, beat)).await?).await
    }

    /// Says how much processor time it took to list what stays.
    async fn sweep(&self, term: u64) -> Result<Duration> {
        let sightings = self.roster.sightings();
        let state = self.see_replacements(term, self.roster.latest().await?).await?;
        let nodes = Vec::from_iter(state.members.iter().map(|(node, _)| node));
        self.sweep_nodes(sightings, state, self.roster.listings.of(&nodes)).await
    }

    /// Sweeps the nodes that the steward's sweeps do not reach, while this process is not the steward.
    /// Other gateways may go on filling such a node. A sweep needs no office, only a recent state.
    pub(crate) async fn keep_sweeping_the_neglected(&self, is_in_office: &AtomicBool) {
        let (Steward { roster, upkeep, .. }, mut took) = (self, Duration::ZERO);
        loop {
            sleep((upkeep.collect_after / 2).max(took * REST_PER_LISTING)).await;
            let (mut sightings, fence) = (roster.sightings(), roster.ledger.known().calendar.fence);
            let overdue = Epoch(fence.0.saturating_sub(2 * upkeep.collect_after.as_secs()));
            sightings.retain(|_, last| last.answer.as_ref().is_ok_and(|said| said.swept < overdue));
            if sightings.is_empty() || is_in_office.load(Relaxed) {
                continue;
            }
            let sweep = async {
                let state = roster.latest().await?;
                roster.check_witnesses()?;
                self.sweep_nodes(sightings, state, BTreeMap::new()).await
            };
            took = sweep.await.unwrap_or_default();
        }
    }

    /// Has the nodes that answered in `sightings` free what a later `state` does not keep. Each is
    /// sent the changes to the list that a census has `told` it, if any has.
    async fn sweep_nodes(
        &self,
        sightings: Sightings,
        state: State,
        told: BTreeMap<NodeId, Told>,
    ) -> Result<Duration> {
        let Steward { roster, workers, .. } = self;
        let (members, fence) = (state.members.clone(), state.calendar.fence);
        let answers = |&(node, member): &(NodeId, &Member)| {
            sighted(member, members.status(node), &sightings).is_ok()
        };
        let nodes = Vec::from_iter(members.iter().filter(answers).map(|(node, _)| node));
        let inventory = roster.inventory.clone();
        let list = move || {
            let purged = state.catalogs.last_removal_by(state.calendar.horizon);
            let kept = list_kept((&state, &inventory), &nodes, told);
            (Vec::from_iter(nodes.into_iter().zip(kept)), purged)
        };
        let ((kept, purged), took) = workers.costed_in_background(list).await?;
        // This may have been paused for any time since it looked at the ledger.
        roster.latest().await?;
        if roster.is_out_of_touch() {
            return Ok(took);
        }
        let mut sweeps = Vec::new();
        for (node, kept) in kept {
            let peer = roster.peer(&members, node)?;
            let sweep = Sweep { disk: members.get(node).disk_in_calls(), fence, kept, purged };
            // And the later sweeps may be sent after another pause.
            sweeps.push((sweep.kept.bytes(), async move {
                if !roster.is_out_of_touch() {
                    let _ = timeout(SWEEP_TIMEOUT, peer.far.sweep(sweep)).await;
                }
            }));
        }
        staggered_by_size(sweeps).await;
        Ok(took)
    }

    /// A large checkpoint is stored slowly, and that is no reason to put off repairs.
    pub(super) async fn keep_folding(&self) {
        let (mut last_bytes, mut weighed) = (0, Instant::now());
        loop {
            sleep(LONGEST_BETWEEN_LOOKS_AT_THE_LOG.min(self.upkeep.collect_after / 2)).await;
            let is_weighing = last_bytes > 0 && weighed.elapsed() >= WEIGH_STATE_EVERY;
            let fold = async |state| match self.fold().await? {
                None if is_weighing => self.fold_if_under(state, last_bytes / 3 * 2).await,
                folded => Ok(folded),
            };
            // Like any write, a fold must not go to a ledger that has lost entries.
            match self.roster.latest().and_then(fold).await {
                Ok(Some(bytes)) => (last_bytes, weighed) = (bytes, Instant::now()),
                Ok(None) if is_weighing => weighed = Instant::now(),
                Ok(None) => {}
                Err(error) => tracing::warn!(%error, "cannot fold the ledger"),
            }
        }
    }

    /// Folds the log if that is due, and gives the size of its checkpoint.
    pub(super) async fn fold(&self) -> Result<Option<usize>> {
        let ledger = &self.roster.ledger;
        let is_long = ledger.unfolded_bytes() > self.upkeep.most_unfolded_bytes / 2;
        let due = ledger.due_for_folding(self.upkeep.least_fold_bytes);
        match due.or_else(|| is_long.then(|| ledger.known())) {
            Some(state) => self.fold_if_under(state, usize::MAX).await,
            None => Ok(None),
        }
    }

    async fn fold_if_under(&self, state: State, most_bytes: usize) -> Result<Option<usize>> {
        let checkpoint = self.workers.in_background(move || Checkpoint::of(&state)).await?;
        let (position, bytes) = (checkpoint.position.0, checkpoint.state.len());
        if bytes >= most_bytes {
            return Ok(None);
        }
        self.roster.ledger.fold(checkpoint).await?;
        metrics::gauge!("skyweave_checkpoint_bytes").set(bytes as f64);
        tracing::info!(position, bytes, "folded the ledger");
        Ok(Some(bytes))
    }
}
