//! Putting a batch's segments on enough disks before it is committed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use skyweave_batch::Cuts;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Holders, Members, NodeId, Nodes, Placement, Position, Segment, State};
use skyweave_protocol::{Patience, Stage};
use skyweave_sky::Cell;
use skyweave_store::{StagingId, batch_bytes};
use tokio::task::JoinHandle;

use super::Gateway;
use crate::leases::Lease;
use crate::peers::NodePeer;
use crate::workers::start;

/// Segments are built and sent this many bytes at a time. A visit is one group, and so costs each
/// of its nodes one request and one sync.
pub(super) const GROUP_BYTES: usize = 32 << 20;

/// A group is in memory once, and twice more for each of three nodes: packed, and then framed.
const COPIES_ON_THE_WIRE: usize = 7;

/// A node that answers greetings is slow only after a second, plus this long for each megabyte:
/// during a bulk load, it shares its link among many loaders.
const PATIENCE_PER_MEGABYTE: Duration = Duration::from_secs(2);

/// Segments that are named in one staging, and their rows.
pub(super) type Group = Vec<(Segment, RecordBatch)>;

/// One attempt to store a batch. Unless a commit may name them, its segments go when it does.
pub(super) struct Staging {
    pub(super) id: StagingId,
    pub(super) lease: Lease,
    peers: Mutex<BTreeMap<NodeId, NodePeer>>,
    fate: Mutex<Fate>,
}

#[derive(Clone, Copy)]
pub(super) enum Fate {
    /// No commit has been sent, or the ledger has shown it to be void.
    Garbage,
    /// A commit has been sent. Age proves nothing, so the segments stay until the fence settles it.
    InDoubt,
    /// The ledger had the batch by this position. If another attempt put it there, this is collected.
    Committed(Position),
}

impl Staging {
    pub(super) fn new(lease: Lease) -> Arc<Self> {
        Arc::new(Self {
            id: StagingId::fresh(),
            lease,
            peers: Mutex::default(),
            fate: Mutex::new(Fate::Garbage),
        })
    }

    pub(super) fn meet(&self, fate: Fate) {
        *self.fate.lock() = fate;
    }
}

impl Drop for Staging {
    fn drop(&mut self) {
        let position = match *self.fate.get_mut() {
            Fate::Garbage => None,
            Fate::InDoubt => return,
            Fate::Committed(position) => Some(position),
        };
        self.peers.get_mut().values().for_each(|peer| peer.far.settle(self.id, position));
    }
}

/// Where the copies of one segment stand.
#[derive(Default)]
struct Copies {
    confirmed: Nodes,
    /// Asked, and neither failed nor overdue.
    expected: Nodes,
    asked: Nodes,
}

impl Copies {
    /// Whom else to ask, so that the copies will be safe: the cell's own nodes while they answer,
    /// then stand-ins, and only if all that falls short, nodes that have been silent.
    fn next(
        &self,
        cell: Cell,
        own: &[NodeId],
        members: &Members,
        is_suspect: impl Fn(NodeId) -> bool,
    ) -> Nodes {
        let mut planned: Nodes = self.confirmed.iter().chain(&self.expected).copied().collect();
        let counted = planned.len();
        if members.is_safe(&planned) {
            return Nodes::new();
        }
        planned.extend(
            own.iter().copied().filter(|&node| !self.asked.contains(&node) && !is_suspect(node)),
        );
        for asks_suspects in [false, true] {
            let is_open =
                |node| !self.asked.contains(&node) && (asks_suspects || !is_suspect(node));
            let cost = |node| {
                is_open(node).then(|| (!own.contains(&node), Placement::affinity(cell, node)))
            };
            members.make_safe(&mut planned, cost);
        }
        planned[counted..].into()
    }
}

/// News of a request to one node for some of a group's segments.
struct News {
    node: NodeId,
    segments: Vec<usize>,
    /// None if the request is only overdue.
    outcome: Option<Result<()>>,
}

impl Gateway {
    /// Stages every segment of `cuts`, whose cells `state` has placed, and says where each is.
    pub(super) async fn stage(
        self: &Arc<Self>,
        staging: &Arc<Staging>,
        cuts: &Arc<Cuts>,
        state: &State,
        is_visit: bool,
    ) -> Result<Vec<Segment>> {
        let begin = |group: Range<usize>| {
            let bytes = cuts.cuts[group.clone()].iter().map(|cut| cut.bytes).sum();
            let (cuts, id) = (cuts.clone(), staging.id);
            let build = move |number: usize| {
                let segment =
                    cuts.cuts[number].as_segment(id.segment(number as u32), Holders::new());
                // A cut only guesses its size from the mean row, and the steward budgets by this.
                let rows = cuts.segment(number)?;
                Ok((Segment { bytes: batch_bytes(&rows) as u64, ..segment }, rows))
            };
            Ok((bytes, move || group.map(build).collect()))
        };
        let groups = stream::iter(cuts.groups(GROUP_BYTES)).map(begin).boxed();
        self.stage_groups(staging, groups, state, is_visit).await
    }

    /// Stages groups of segments, each of which comes as its bytes and a way to build it. Gives the
    /// segments with their holders, in any order.
    pub(super) async fn stage_groups<Build: FnOnce() -> Result<Group> + Send + 'static>(
        self: &Arc<Self>,
        staging: &Arc<Staging>,
        groups: BoxStream<'_, Result<(usize, Build)>>,
        state: &State,
        is_visit: bool,
    ) -> Result<Vec<Segment>> {
        let copies = if state.members.iter().len() > 1 { COPIES_ON_THE_WIRE } else { 1 };
        let begin = |(bytes, build): (usize, Build)| {
            let (gateway, staging, state) = (self.clone(), staging.clone(), state.clone());
            async move {
                let lane = gateway.workers.lane(is_visit);
                let memory = lane.reserve(copies * bytes).await?;
                Ok(start(async move {
                    let group = lane.compute(build).await?;
                    gateway
                        .stage_group(&staging, group, &state, is_visit)
                        .await
                        .inspect(|_| drop(memory))
                }))
            }
        };
        groups.and_then(begin).try_buffer_unordered(usize::MAX).try_concat().await
    }

    async fn stage_group(
        &self,
        staging: &Arc<Staging>,
        group: Group,
        state: &State,
        is_visit: bool,
    ) -> Result<Vec<Segment>> {
        let members = &state.members;
        let patience = if is_visit { Patience::BRIEF } else { Patience::LONG };
        let is_suspect =
            |node| self.roster.peer(members, node).map_or(true, |peer| peer.is_suspect(patience));

        let mut copies: Vec<Copies> = group.iter().map(|_| Copies::default()).collect();
        let mut requests = stream::SelectAll::new();
        let mut unsettled: BTreeSet<usize> = (0..group.len()).collect();
        let mut changed: Vec<usize> = (0..group.len()).collect();
        let mut failure = None;
        while !unsettled.is_empty() {
            let mut asks: BTreeMap<NodeId, Vec<usize>> = BTreeMap::new();
            for segment in changed {
                let cell = group[segment].0.cell;
                let own = match state.placement.nodes(cell) {
                    Some(own) => &own[..],
                    // A restored segment waits on stand-ins until the steward has divided it.
                    None if state.tiling.is_split(cell) => &[],
                    None => return Err(Error::internal("a cell was not placed")),
                };
                for node in copies[segment].next(cell, own, members, is_suspect) {
                    metrics::counter!("skyweave_stand_ins_total")
                        .increment((!own.contains(&node)).into());
                    copies[segment].asked.push(node);
                    copies[segment].expected.push(node);
                    asks.entry(node).or_default().push(segment);
                }
            }
            for (node, segments) in asks {
                let numbered = |&index: &usize| (group[index].0.id.number, group[index].1.clone());
                let stage = Stage {
                    disk: members.get(node).disk,
                    epoch: staging.lease.epoch,
                    staging: staging.id,
                    segments: segments.iter().map(numbered).collect(),
                };
                let peer = self.roster.peer(members, node)?;
                requests.push(ask(staging, node, peer, stage, segments, patience));
            }
            let Some(News { node, segments, outcome }) = requests.next().await else {
                let failure = failure
                    .unwrap_or_else(|| Error::Unavailable("too few nodes have joined".into()));
                return Err(
                    failure.within("nothing was applied, for the rows could not be stored safely")
                );
            };
            for &segment in &segments {
                copies[segment].expected.retain(|expected| *expected != node);
                if outcome == Some(Ok(())) {
                    copies[segment].confirmed.push(node);
                    if members.is_safe(&copies[segment].confirmed) {
                        unsettled.remove(&segment);
                    }
                }
            }
            failure = failure.or(outcome.and_then(Result::err));
            changed = segments;
        }
        let held = |((segment, _), copies): ((Segment, RecordBatch), Copies)| {
            let holders = copies.confirmed.iter().map(|&node| members.holder(node)).collect();
            Segment { holders, ..segment }
        };
        Ok(group.into_iter().zip(copies).map(held).collect())
    }
}

/// Sends one request. Its news is its outcome and, before that, perhaps that it is overdue.
fn ask(
    staging: &Arc<Staging>,
    node: NodeId,
    peer: NodePeer,
    stage: Stage,
    segments: Vec<usize>,
    mut patience: Patience,
) -> BoxStream<'static, News> {
    staging.peers.lock().insert(node, peer.clone());
    let megabytes =
        stage.segments.iter().map(|(_, rows)| batch_bytes(rows)).sum::<usize>() as f64 / 1e6;
    patience.at_most = Duration::from_secs(1) + PATIENCE_PER_MEGABYTE.mul_f64(megabytes);
    // The request outlives its caller and holds the staging, so that garbage is discarded after it.
    let (staging, called) = (staging.clone(), peer.clone());
    let request = tokio::spawn(async move {
        called.watch(called.far.stage(stage)).await.inspect(|()| drop(staging))
    });
    let next = move |(request, is_overdue): (Option<JoinHandle<Result<()>>>, bool)| {
        let (peer, segments) = (peer.clone(), segments.clone());
        async move {
            let mut request = request?;
            let outcome = tokio::select! {
                biased;
                joined = &mut request => Some(joined.map_err(Error::internal).flatten()),
                () = peer.overdue(patience), if !is_overdue => None,
            };
            let rest = outcome.is_none().then_some(request);
            Some((News { node, segments, outcome }, (rest, true)))
        }
    };
    stream::unfold((Some(request), false), next).boxed()
}
