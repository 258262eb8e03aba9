//! Putting a batch's segments on enough disks before it is committed.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use arrow::array::RecordBatch;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use skyweave_batch::Cuts;
use skyweave_error::Result;
use skyweave_ledger::{Holders, NodeId, Position, Segment, State};
use skyweave_protocol::{Patience, Stage};
use skyweave_runtime::peers::NodePeer;
use skyweave_runtime::workers::start_at;
use skyweave_store::{Packing, StagingId, batch_bytes};
use tokio::task::JoinHandle;

use super::Stager;
use crate::view::leases::Lease;

/// Segments are built and sent this many bytes at a time. A visit is one group, and so costs each
/// of its nodes one request and one sync.
pub(crate) const GROUP_BYTES: usize = 32 << 20;

/// A group is in memory once, and twice more for each of three nodes: packed, and then framed.
const COPIES_ON_THE_WIRE: usize = 7;

/// Segments that are named in one staging, and their rows.
pub(crate) type Group = Vec<(Segment, RecordBatch)>;

/// One attempt to store a batch. Unless a commit may name them, its segments go when it does.
pub(crate) struct Staging {
    pub(crate) id: StagingId,
    pub(crate) lease: Lease,
    /// The ledger had reached this before any of its copies was confirmed.
    pub(crate) since: Position,
    /// Set if it is a withdrawal's. See [`Stage::are_tombstones`].
    pub(crate) has_only_tombstones: AtomicBool,
    settlement: Arc<Settlement>,
    /// How to store the segment with each number. Until this is set, none is compressed.
    packing: OnceLock<Box<dyn Fn(u32) -> Packing + Send + Sync>>,
}

/// Tells the nodes what became of a staging, when it is dropped. A request to a node may keep this
/// for as long as that node is stuck, so the lease is no part of it.
struct Settlement {
    id: StagingId,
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
    pub(crate) fn new(lease: Lease, since: Position) -> Arc<Self> {
        let id = StagingId::fresh();
        let settlement =
            Settlement { id, peers: Mutex::default(), fate: Mutex::new(Fate::Garbage) };
        Arc::new(Self {
            id,
            lease,
            since,
            has_only_tombstones: AtomicBool::default(),
            settlement: Arc::new(settlement),
            packing: OnceLock::new(),
        })
    }

    /// Says how to store each segment, by its number. Only the first call counts.
    pub(crate) fn pack_with(&self, packing: impl Fn(u32) -> Packing + Send + Sync + 'static) {
        self.packing.get_or_init(|| Box::new(packing));
    }

    /// What to tell a node that is to store these `segments`.
    pub(crate) fn packings<'a>(
        &self,
        segments: impl IntoIterator<Item = &'a Segment>,
    ) -> Vec<Packing> {
        let Some(packing) = self.packing.get() else { return Vec::new() };
        segments.into_iter().map(|segment| packing(segment.id.number)).collect()
    }

    /// Notes that `node` may come to have some of it.
    pub(crate) fn involve(&self, node: NodeId, peer: &NodePeer) {
        self.settlement.peers.lock().insert(node, peer.clone());
    }

    /// Makes a call that stores some of it. The call outlives its caller and delays the settlement, so
    /// that garbage goes after it.
    pub(super) fn request<T: Send + 'static>(
        &self,
        peer: NodePeer,
        call: impl Future<Output = Result<T>> + Send + 'static,
    ) -> JoinHandle<Result<T>> {
        let settlement = self.settlement.clone();
        tokio::spawn(async move { peer.watch(call).await.inspect(|_| drop(settlement)) })
    }

    /// Notes that it is about to be named by the entry of another staging.
    pub(crate) fn note_proposed(&self) {
        self.meet(Fate::InDoubt);
    }

    /// Notes that the ledger has refused that entry, or has taken it by some `position`.
    pub(crate) fn note_refused(&self) {
        self.meet(Fate::Garbage);
    }

    pub(crate) fn note_committed(&self, position: Position) {
        self.meet(Fate::Committed(position));
    }

    pub(super) fn meet(&self, fate: Fate) {
        *self.settlement.fate.lock() = fate;
    }
}

impl Drop for Settlement {
    fn drop(&mut self) {
        let position = match *self.fate.get_mut() {
            Fate::Garbage => None,
            Fate::InDoubt => return,
            Fate::Committed(position) => Some(position),
        };
        self.peers.get_mut().values().for_each(|peer| peer.far.settle(self.id, position));
    }
}

impl Stager {
    /// Stages every segment of `cuts`, whose cells `state` has placed, and says where each is.
    /// Each takes `overhead_bytes` of memory besides its values.
    pub(crate) async fn stage(
        &self,
        staging: &Arc<Staging>,
        cuts: &Arc<Cuts>,
        overhead_bytes: usize,
        state: &State,
        is_visit: bool,
    ) -> Result<Vec<Segment>> {
        let begin = |group: Range<usize>| {
            let bytes = cuts.cuts[group.clone()].iter().map(|cut| cut.bytes + overhead_bytes).sum();
            let (cuts, id) = (cuts.clone(), staging.id);
            let build = move |number: usize| {
                let segment =
                    cuts.cuts[number].as_segment(id.segment(number as u32), Holders::new());
                let rows = cuts.segment(number)?;
                // A cut only estimates its size, and the steward budgets by this.
                Ok((Segment { bytes: batch_bytes(&rows) as u64, ..segment }, rows))
            };
            Ok((bytes, move || group.map(build).collect()))
        };
        let groups =
            stream::iter(cuts.groups_with_overhead(GROUP_BYTES, overhead_bytes)).map(begin).boxed();
        self.stage_groups(staging, groups, state, is_visit).await
    }

    /// Stages groups of segments, each of which comes as its bytes and a way to build it. Gives the
    /// segments with their holders, in any order.
    pub(crate) async fn stage_groups<Build: FnOnce() -> Result<Group> + Send + 'static>(
        &self,
        staging: &Arc<Staging>,
        groups: BoxStream<'_, Result<(usize, Build)>>,
        state: &State,
        is_visit: bool,
    ) -> Result<Vec<Segment>> {
        // A lone node gains nothing from more groups than keep its cores and its disk busy.
        let (copies, at_once) = match state.members.iter().len() {
            1 => (1, self.workers.cores() + 2),
            _ => (COPIES_ON_THE_WIRE, usize::MAX),
        };
        let patience = if is_visit { Patience::BRIEF } else { Patience::LONG };
        let begin = |(bytes, build): (usize, Build)| {
            let (stager, staging, state) = (self.clone(), staging.clone(), state.clone());
            async move {
                let lane = stager.workers.lane(is_visit);
                let memory = lane.reserve(copies * bytes).await?;
                Ok(start_at(lane.priority, async move {
                    let group = lane.compute(build).await?;
                    stager
                        .stage_group(&staging, group, &state, patience)
                        .await
                        .inspect(|_| drop(memory))
                }))
            }
        };
        groups.and_then(begin).try_buffer_unordered(at_once).try_concat().await
    }

    /// Stages segments that are in memory already, with one request to each node.
    pub(crate) async fn stage_group(
        &self,
        staging: &Arc<Staging>,
        group: Group,
        state: &State,
        patience: Patience,
    ) -> Result<Vec<Segment>> {
        let send = |node, peer: NodePeer, segments: &[usize]| {
            let numbered = |&index: &usize| (group[index].0.id.number, group[index].1.clone());
            let stage = Stage {
                disk: state.members.get(node).disk_in_calls(),
                epoch: staging.lease.epoch,
                staging: staging.id,
                segments: segments.iter().map(numbered).collect(),
                packings: staging.packings(segments.iter().map(|&index| &group[index].0)),
                relay: None,
                packed_rows: None,
                are_tombstones: staging.has_only_tombstones.load(Relaxed),
            };
            async move { peer.far.stage(stage).await.map(drop) }
        };
        let segments =
            group.iter().map(|(of, _)| Segment { holders: Holders::new(), ..of.clone() });
        self.secure(staging, segments.collect(), state, patience, &[], send).await
    }
}
