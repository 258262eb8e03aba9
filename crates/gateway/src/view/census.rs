//! What is really on the nodes' disks, as against what the ledger says was put there.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use skyweave_error::{Error, Result};
use skyweave_ledger::{Doubt, Member, Members, NodeId, Nodes, Segment, State, Status};
use skyweave_protocol::{Expected, Greeting, SegmentList, Stock};
use skyweave_runtime::Workers;
use skyweave_runtime::stagger::staggered_by_size;
use skyweave_sky::Cell;
use skyweave_store::{DiskId, SegmentId, StagingId, Usage};
use tokio::time::{Instant, timeout};

use super::listing::{Told, list};
use super::roster::{Roster, Sightings};
use super::speed::Speed;

/// Taking stock reads no rows, so a node that needs longer has a disk that is stuck.
const STOCK_TIMEOUT: Duration = Duration::from_secs(5);

/// It does look at each file, beside the visits, and may first wait for another asker's look.
const STOCK_TIMEOUT_PER_SEGMENT: Duration = Duration::from_micros(100);

/// Replicas that disagree on a merge will most likely do so again, so it is not tried for this long.
const SET_ASIDE_FOR: Duration = Duration::from_secs(600);

/// On a disk with less free than this, the steward only frees room. What is left is for the night.
pub(crate) const LEAST_FREE_BYTES: u64 = 64 << 20;

/// What is known of each node.
#[derive(Clone, Default)]
pub(crate) struct Census(Vec<Finding>);

/// What is known of one node.
#[derive(Clone, Default)]
pub(crate) struct Finding {
    /// Why it does not answer with the disk that the ledger knows, and since when.
    pub(crate) absence: Option<(Error, Instant)>,
    /// Segments that the ledger takes it to have, and that it has not.
    pub(crate) lacking: BTreeSet<SegmentId>,
    /// As [`Stock::has_unsigned_packs`].
    pub(crate) has_unsigned_packs: bool,
    /// Segments that it has lately failed to merge or divide.
    pub(crate) unmergeable: BTreeSet<SegmentId>,
    /// Those of them that it rewrote, but not as the other nodes did, and when.
    set_aside: BTreeMap<SegmentId, Instant>,
    pub(crate) usage: Usage,
    pub(crate) traffic: Vec<(Cell, u64)>,
    /// When it began to fail the steward's errands, and when it last did, unless it has done one since.
    pub(crate) failing: Option<(Instant, Instant)>,
    pub(crate) merging: Speed,
    pub(crate) copying: Speed,
    /// Of which process and disk stock was last taken, and when.
    stocked: Option<((u64, DiskId), Instant)>,
    /// Whether the ledger has been told of its present absence.
    pub(crate) is_written_off: bool,
}

impl Census {
    /// Takes stock of each node that has restarted, or whose last stock is older than `lasts`.
    pub(crate) async fn update(
        &mut self,
        roster: &Roster,
        workers: &Workers,
        sightings: &Sightings,
        state: &State,
        lasts: Duration,
    ) -> Result<()> {
        let members = &state.members;
        self.0.resize_with(members.iter().len(), Finding::default);
        let mut due = Vec::new();
        for ((node, member), finding) in members.iter().zip(&mut self.0) {
            match sighted(member, members.status(node), sightings) {
                Ok(greeting) => {
                    let process = (greeting.incarnation, greeting.disk);
                    let is_known = finding.absence.is_none()
                        && finding.usage.unchecked_bytes == 0
                        && finding
                            .stocked
                            .is_some_and(|(of, at)| of == process && at.elapsed() < lasts);
                    due.extend((!is_known).then_some(node));
                }
                Err((error, since)) => finding.note_absence(error, since),
            }
        }
        if due.is_empty() {
            return Ok(());
        }
        let mut stocks =
            take_stocks(roster, workers, state, &due, roster.listings.of(&due)).await?;
        let has_no_list = |node: &NodeId| stocks[node].as_ref().is_ok_and(|of| of.has_no_list);
        let forgetful = Vec::from_iter(due.iter().copied().filter(has_no_list));
        if !forgetful.is_empty() {
            stocks.extend(take_stocks(roster, workers, state, &forgetful, BTreeMap::new()).await?);
        }
        for (node, stock) in stocks {
            let finding = self.of_mut(node);
            match stock {
                Ok(Stock {
                    disk,
                    incarnation,
                    lacking,
                    unmergeable,
                    has_unsigned_packs,
                    usage,
                    traffic,
                    has_no_list: _,
                }) => {
                    let process = (incarnation, disk);
                    // Errands that failed because it died are not held against it when it is back.
                    finding
                        .failing
                        .take_if(|_| finding.stocked.is_some_and(|(of, _)| of != process));
                    (finding.absence, finding.stocked) = (None, Some((process, Instant::now())));
                    (finding.usage, finding.traffic) = (usage, traffic);
                    finding.has_unsigned_packs = has_unsigned_packs;
                    finding.lacking = lacking.into_iter().collect();
                    finding.set_aside.retain(|_, at| at.elapsed() < SET_ASIDE_FOR);
                    finding.unmergeable = finding.set_aside.keys().copied().collect();
                    finding.unmergeable.extend(unmergeable);
                    finding.is_written_off = false;
                }
                Err(error) => finding.note_absence(error, Instant::now()),
            }
        }
        Ok(())
    }

    /// What this found on the disks, with who answers and how full they are taken from later `sightings`.
    pub(crate) fn as_greeted(&self, members: &Members, sightings: &Sightings) -> Self {
        let mut census = self.clone();
        census.0.resize_with(members.iter().len(), Finding::default);
        for ((node, member), finding) in members.iter().zip(&mut census.0) {
            match sighted(member, members.status(node), sightings) {
                Ok(greeting) => (finding.absence, finding.usage) = (None, greeting.usage),
                Err((error, since)) => finding.note_absence(error, since),
            }
        }
        census
    }

    /// Whether it has a finding for each of `members`.
    pub(crate) fn covers(&self, members: &Members) -> bool {
        self.0.len() >= members.iter().len()
    }

    /// The nodes that are [cramped](Finding::is_cramped).
    pub(crate) fn cramped(&self) -> BTreeSet<NodeId> {
        (0..).zip(&self.0).filter(|(_, of)| of.is_cramped()).map(|(node, _)| NodeId(node)).collect()
    }

    /// Whether any node has been found to lack some segments, or to be unable to merge them.
    pub(crate) fn names_segments(&self) -> bool {
        self.0.iter().any(|of| !(of.lacking.is_empty() && of.unmergeable.is_empty()))
    }

    /// Whether a node that has `segment` has lately failed to merge or divide it.
    pub(crate) fn is_unmergeable(&self, segment: &Segment) -> bool {
        segment.holders.iter().any(|holder| self.of(holder.node).unmergeable.contains(&segment.id))
    }

    /// Takes segments that were not rewritten alike by all their nodes to be unmergeable for a
    /// while, so that the rest of their cell is merged.
    pub(crate) fn set_aside(&mut self, segments: &[Segment]) {
        for Segment { id, holders, .. } in segments {
            for holder in holders {
                let finding = self.of_mut(holder.node);
                finding.unmergeable.insert(*id);
                finding.set_aside.insert(*id, Instant::now());
            }
        }
    }

    /// Why the ledger should no longer count on what `node` has staged, if there is a new reason.
    pub(crate) fn doubt(&self, state: &State, node: NodeId) -> Option<Doubt> {
        match self.of(node) {
            _ if state.members.status(node) == Status::Left => None,
            Finding { absence: None, stocked: Some(((incarnation, _), _)), .. } => (!state
                .knows_start(node, *incarnation))
            .then_some(Doubt::Started(node, *incarnation)),
            _ => Some(Doubt::Silent(node)),
        }
    }

    /// Whether `node` was found to have lost or damaged its copy of `segment`.
    pub(crate) fn lacks(&self, node: NodeId, segment: SegmentId) -> bool {
        self.0.get(node.0 as usize).is_some_and(|finding| finding.lacking.contains(&segment))
    }

    pub(crate) fn of(&self, node: NodeId) -> &Finding {
        &self.0[node.0 as usize]
    }

    pub(crate) fn of_mut(&mut self, node: NodeId) -> &mut Finding {
        &mut self.0[node.0 as usize]
    }

    /// The nodes that answer, and have a copy of `segment` that is not known to be damaged.
    pub(crate) fn sources(&self, members: &Members, segment: &Segment) -> Nodes {
        let mut nodes = members.having(&segment.holders);
        nodes.retain(|node| {
            self.of(*node).absence.is_none() && !self.of(*node).lacking.contains(&segment.id)
        });
        nodes
    }
}

impl Finding {
    /// Whether it answers, and its disk is too full for any of the steward's work but freeing room.
    pub(crate) fn is_cramped(&self) -> bool {
        self.absence.is_none() && self.usage.free_bytes < LEAST_FREE_BYTES
    }

    pub(crate) fn note_errand(&mut self, has_failed: bool) {
        let now = Instant::now();
        self.failing = has_failed.then(|| (self.failing.map_or(now, |(first, _)| first), now));
    }

    fn note_absence(&mut self, error: Error, since: Instant) {
        let since = self.absence.as_ref().map_or(since, |(_, earlier)| *earlier);
        (self.absence, self.usage) = (Some((error, since)), Usage::default());
        self.traffic.clear();
    }
}

/// Takes stock of `nodes`, given the lists that they were `told` before.
async fn take_stocks(
    roster: &Roster,
    workers: &Workers,
    state: &State,
    nodes: &[NodeId],
    told: BTreeMap<NodeId, Told>,
) -> Result<BTreeMap<NodeId, Result<Stock>>> {
    let (known, asked) = (state.clone(), nodes.to_vec());
    let lists = workers.in_background(move || Ok(list(&known, &asked, told))).await?;
    let ask = |(&node, (expected, told)): (&NodeId, (Expected, Told))| {
        (expected.bytes(), async move {
            let stock = take_stock(roster, &state.members, node, expected).await;
            if stock.as_ref().is_ok_and(|stock| !stock.has_no_list) {
                roster.listings.note(told);
            }
            (node, stock)
        })
    };
    let stocks: Vec<_> = nodes.iter().zip(lists).map(ask).collect();
    Ok(staggered_by_size(stocks).await.into_iter().collect())
}

/// Each member's share of these `copies`, in order. That makes it short, and quick to look through.
pub(crate) fn list_by_node(
    members: &Members,
    copies: impl Iterator<Item = (SegmentId, Nodes)>,
) -> Vec<SegmentList> {
    let mut by_staging: BTreeMap<StagingId, Vec<(NodeId, u32)>> = BTreeMap::new();
    for (SegmentId { staging, number }, nodes) in copies {
        by_staging.entry(staging).or_default().extend(nodes.iter().map(|&node| (node, number)));
    }
    let mut lists = vec![SegmentList::default(); members.iter().len()];
    for (staging, mut copies) in by_staging {
        copies.sort_unstable_by_key(|&(_, number)| number);
        copies.iter().for_each(|&(node, at)| lists[node.0 as usize].push(staging.segment(at)));
    }
    lists
}

/// The member's last greeting, if that came with the name and the disk that the ledger knows.
pub(crate) fn sighted<'a>(
    member: &Member,
    status: Status,
    all: &'a Sightings,
) -> Result<&'a Greeting, (Error, Instant)> {
    let unseen = |why: &str| (Error::unavailable(why), Instant::now());
    if status == Status::Left {
        return Err(unseen("it has left"));
    }
    let sighting = all.get(&member.address).ok_or_else(|| unseen("it has not been greeted"))?;
    match &sighting.answer {
        Ok(greeting) if greeting.name != member.name => {
            Err(unseen(&format!("node {} answers at its address", greeting.name)))
        }
        Ok(greeting) if greeting.disk == member.disk => Ok(greeting),
        Ok(_) => Err(unseen(
            "it has a disk that the ledger does not know yet, or this gateway still finds a replaced machine under its host name",
        )),
        Err(error) => Err((error.clone(), sighting.since)),
    }
}

pub(crate) async fn take_stock(
    roster: &Roster,
    members: &Members,
    node: NodeId,
    expected: Expected,
) -> Result<Stock> {
    let peer = roster.peer(members, node)?;
    let patience =
        STOCK_TIMEOUT + STOCK_TIMEOUT_PER_SEGMENT.mul_f64(expected.digest.count() as f64);
    match timeout(patience, peer.far.take_stock(expected)).await {
        Ok(Ok(stock)) if stock.disk != members.get(node).disk => {
            Err(Error::Unavailable("it has a disk that the ledger does not know yet".into()))
        }
        Ok(stock) => stock,
        Err(_) => Err(Error::Unavailable("it does not say what its disk holds".into())),
    }
}

#[cfg(test)]
impl From<Vec<Finding>> for Census {
    fn from(findings: Vec<Finding>) -> Self {
        Self(findings)
    }
}
