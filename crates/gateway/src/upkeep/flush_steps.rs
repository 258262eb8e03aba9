//! The three steps of a [flush](super::flush) on the nodes: making, checking and storing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use skyweave_batch::{Digest, Flushed, Recipe};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Holders, NodeId, Placement, Segment, State};
use skyweave_protocol::{Flush, Images, Patience, Transfer, race};
use skyweave_runtime::peers::NodePeer;
use skyweave_sky::Cell;
use skyweave_store::{Image, SegmentId, StagingId};
use tokio::sync::Notify;
use tokio::time::timeout;

use super::steward::errand;
use crate::replication::Stager;
use crate::replication::staging::Staging;
use crate::view::roster::Roster;

/// A node that answers is waited for, but a step that is stuck must not keep its turn for ever.
const LONGEST_STEP: Duration = Duration::from_secs(120);

/// If a node is to store no more than this, the gateway brings it. That costs less than opening a
/// link to the maker, and a few rows that are spread over many cells would open very many.
const MOST_CARRIED_BYTES: u64 = 64 << 10;

/// A node may have to fetch its images, and gives way to visits meanwhile.
const PATIENCE: Patience = Patience { to_store: Duration::from_secs(10), ..Patience::LONG };

/// One attempt at a flush.
pub(super) struct Steps {
    roster: Arc<Roster>,
    state: State,
    /// Each log segment lists its holders with the maker, or else the maker's source, first.
    recipe: Recipe,
    /// For each new segment, the numbers of the log segments that may have rows for it.
    sources: Vec<BTreeSet<usize>>,
    maker: Arc<Maker>,
}

/// The node that makes the images. It may drop them when this is dropped.
struct Maker {
    node: NodeId,
    peer: NodePeer,
    hold: StagingId,
    /// Told if the images cannot be had, in which case no stand-in could store them either.
    has_failed: Notify,
}

impl Drop for Maker {
    fn drop(&mut self) {
        self.peer.far.settle(self.hold, None);
    }
}

impl Maker {
    async fn read(&self, segments: Vec<SegmentId>) -> Result<Vec<Image>> {
        let images = Images { hold: self.hold, segments: segments.clone() };
        let read = self.peer.watch(self.peer.far.read_images(images)).await.and_then(|images| {
            images.iter().zip(segments).try_for_each(|(image, id)| image.check(id))?;
            Ok(images)
        });
        read.inspect_err(|_| self.has_failed.notify_one())
    }
}

impl Steps {
    /// The maker is a holder of the oldest log segment, and every gateway chooses the same. After
    /// `failures`, the nodes have other parts, in case one of them is at fault.
    pub(super) fn new(
        roster: &Arc<Roster>,
        state: State,
        (mut recipe, sources): (Recipe, Vec<BTreeSet<usize>>),
        failures: u32,
    ) -> Result<Self> {
        let members = &state.members;
        let oldest = recipe.old.first().ok_or_else(|| Error::internal("a flush has no rows"))?;
        let seed = Cell::point(oldest.cell.keys().start ^ u64::from(failures));
        let is_suspect =
            |node| roster.peer(members, node).map_or(true, |it| it.is_suspect(Patience::LONG));
        let rank = |node| (is_suspect(node), Placement::affinity(seed, node));
        let holders = recipe.old.iter().flat_map(|log| members.having(&log.holders));
        let ranks =
            BTreeMap::from_iter(BTreeSet::from_iter(holders).into_iter().map(|it| (it, rank(it))));
        let best =
            |log: &Segment| members.having(&log.holders).into_iter().min_by_key(|node| ranks[node]);
        let node = recipe.old.iter().filter_map(best).min_by_key(|node| ranks[node].0);
        let node = node.ok_or_else(|| Error::unavailable("a log segment cannot be read"))?;
        for log in &mut recipe.old {
            log.holders.sort_by_key(|it| {
                (it.node != node, ranks.get(&it.node).unwrap_or(&(true, u64::MAX)))
            });
        }
        let (peer, hold) = (roster.peer(members, node)?, StagingId::fresh());
        let maker = Arc::new(Maker { node, peer, hold, has_failed: Notify::new() });
        Ok(Self { roster: roster.clone(), state, recipe, sources, maker })
    }

    /// Has the maker read every log segment, and make the image of each new segment.
    pub(super) async fn make(self: Arc<Self>) -> Result<Vec<Flushed>> {
        let (Maker { peer, hold, .. }, flush) = (&*self.maker, self.addressed(self.recipe.clone()));
        in_time(peer.watch(peer.far.make_images(*hold, flush))).await
    }

    /// Fails unless what was `made` has the rows that other copies of the log segments have.
    pub(super) async fn check(self: Arc<Self>, made: Vec<Flushed>) -> Result<Vec<Flushed>> {
        let members = &self.state.members;
        let mut by_witness: BTreeMap<NodeId, BTreeMap<usize, Segment>> = BTreeMap::new();
        for (number, log) in self.recipe.old.iter().enumerate() {
            let mut log = log.clone();
            // The maker has read the first, so only the want of any other makes that a witness.
            log.holders.rotate_left(1);
            let is_well = |&node: &NodeId| {
                self.roster.peer(members, node).is_ok_and(|it| !it.is_suspect(Patience::LONG))
            };
            let witness = members.having(&log.holders).into_iter().find(is_well);
            by_witness.entry(witness.unwrap_or(self.maker.node)).or_default().insert(number, log);
        }
        let ask = async |(witness, logs): (NodeId, BTreeMap<usize, Segment>)| {
            let is_near =
                |sources: &BTreeSet<usize>| sources.iter().any(|it| logs.contains_key(it));
            let near = self.recipe.new.iter().zip(&self.sources).filter(|(_, of)| is_near(of));
            let new = near.map(|(name, _)| *name).collect();
            let old = Vec::from_iter(logs.into_values());
            // Any node can stand in for a witness, by fetching what it lacks.
            let others = members.having(&old[0].holders).into_iter().filter(|&it| it != witness);
            let peers = [witness].into_iter().chain(others).map(|it| self.roster.peer(members, it));
            let peers = peers.collect::<Result<_>>()?;
            let Recipe { layout, shape, .. } = &self.recipe;
            let (layout, places, purged) = (layout.clone(), Vec::new(), Vec::new());
            let flush = &self.addressed(Recipe {
                layout,
                shape: *shape,
                places,
                old,
                new,
                purged,
                purged_through: None,
                sifting: Default::default(),
                merges: None,
            });
            race(
                peers,
                Patience::LONG,
                |peer| async move { peer.far.digest_logs(flush.clone()).await },
            )
            .await
        };
        let mut expected: BTreeMap<SegmentId, Digest> = BTreeMap::new();
        for (id, part) in in_time(try_join_all(by_witness.into_iter().map(ask))).await?.concat() {
            expected.entry(id).and_modify(|sum| *sum = sum.with(part)).or_insert(part);
        }
        if !made.iter().map(|new| (new.id, new.digest)).eq(expected) {
            metrics::counter!("skyweave_unsound_flushes_total").increment(1);
            let maker = &members.get(self.maker.node).name;
            return Err(Error::unavailable(format!(
                "node {maker} flushed other rows than the other holders of the log segments have"
            )));
        }
        Ok(made)
    }

    /// Has the nodes of each cell, or else stand-ins, store what was `made`.
    pub(super) async fn store(
        self: Arc<Self>,
        stager: Stager,
        staging: Arc<Staging>,
        made: Vec<Flushed>,
    ) -> Result<Vec<Segment>> {
        let (Self { state, maker, .. }, shape) = (&*self, self.recipe.shape);
        let cells = BTreeMap::from_iter(self.recipe.new.iter().map(|&(cell, id)| (id, cell)));
        let describe = |&Flushed { id, digest, bytes, .. }: &Flushed| {
            let (Digest { versions, home_rows, margin_rows, .. }, cell) = (digest, cells[&id]);
            let (holders, log) = (Holders::new(), None);
            Segment {
                id,
                cell,
                versions,
                shape,
                home_rows,
                margin_rows,
                bytes,
                holders,
                log,
                sifted: Default::default(),
                merged_through: Default::default(),
            }
        };
        let segments = Vec::from_iter(made.iter().map(describe));
        let carried = in_time(self.read_small(&made, &segments)).await?;
        let request = |node, peer: NodePeer, numbers: &[usize]| {
            let segments = Vec::from_iter(numbers.iter().map(|&number| made[number].id));
            let sent = segments.iter().map(|id| carried.get(id).cloned()).collect::<Option<_>>();
            let transfer = Transfer {
                disk: state.members.get(node).disk_in_calls(),
                epoch: staging.lease.epoch,
                maker: maker.peer.address().to_owned(),
                images: Images { hold: maker.hold, segments: segments.clone() },
            };
            // A request may outlive the flush, and must not keep the images in memory then.
            let maker = Arc::downgrade(maker);
            async move {
                if peer.far.store_images(transfer.clone(), sent.unwrap_or_default()).await? {
                    return Ok(());
                }
                let failed = || Error::unavailable("a node could not get what was flushed");
                let sent = in_time(maker.upgrade().ok_or_else(failed)?.read(segments)).await?;
                peer.far.store_images(transfer, sent).await?.then_some(()).ok_or_else(failed)
            }
        };
        tokio::select! {
            biased;
            () = maker.has_failed.notified() => Err(Error::unavailable("what was flushed is gone")),
            stored = stager.secure(&staging, segments, state, PATIENCE, &[], request) => stored,
        }
    }

    /// The images of the nodes that are to store little.
    async fn read_small(
        &self,
        made: &[Flushed],
        segments: &[Segment],
    ) -> Result<BTreeMap<SegmentId, Image>> {
        let mut by_node: BTreeMap<NodeId, Vec<&Flushed>> = BTreeMap::new();
        for (new, segment) in made.iter().zip(segments) {
            for &node in self.state.placement.nodes(segment.cell).into_iter().flatten() {
                by_node.entry(node).or_default().push(new);
            }
        }
        by_node.retain(|&node, own| {
            let bytes: u64 = own.iter().map(|new| new.image_bytes).sum();
            node != self.maker.node && bytes <= MOST_CARRIED_BYTES
        });
        let small = BTreeSet::from_iter(by_node.into_values().flatten().map(|new| new.id));
        if small.is_empty() {
            return Ok(BTreeMap::new());
        }
        let images = self.maker.read(small.iter().copied().collect()).await?;
        Ok(small.into_iter().zip(images).collect())
    }

    fn addressed(&self, recipe: Recipe) -> Flush {
        let to_read = errand(&self.state, self.maker.node, Vec::<()>::new(), recipe.old.iter());
        Flush { addresses: to_read.addresses, recipe }
    }
}

async fn in_time<T>(step: impl Future<Output = Result<T>>) -> Result<T> {
    let stuck = |_| Error::unavailable("a node is stuck in its part of a flush");
    timeout(LONGEST_STEP, step).await.map_err(stuck)?
}
