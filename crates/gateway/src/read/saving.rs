//! Storing each piece of an answer that is being saved on the node that made it, and copying it from there.
//!
//! So its rows stay off the gateway, unless a piece is too small to be a segment, the gateway made
//! them itself, or [the nodes cannot reach one another](super::piece_copies).

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use arrow::datatypes::Schema;
use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Layout, NodeId, Segment, State};
use skyweave_protocol::{Destination, Errand, Patience, Work};
use skyweave_query::{Efforts, Piece, Unit};
use skyweave_runtime::peers::NodePeer;
use skyweave_sky::Cell;
use skyweave_store::SegmentId;
use tokio_util::sync::CancellationToken;

use super::Reader;
use super::piece_copies::{Copying, Detours};
use crate::replication::staging::Staging;
use crate::view::leases::Lease;

/// A piece waits its turn to be copied, so one that is slow is seldom worth making again elsewhere.
pub(crate) const SAVING_PATIENCE: Patience = Patience {
    silence: Duration::from_secs(1),
    at_most: Duration::from_secs(60),
    ..Patience::BRIEF
};

/// A node that is slow to copy a piece because it is busy is not helped by more copying.
const COPYING_PATIENCE: Patience =
    Patience { while_busy: Duration::from_secs(10), ..SAVING_PATIENCE };

/// One attempt to save a result.
pub(crate) struct Saving {
    pub(crate) layout: Arc<Layout>,
    pub(crate) state: State,
    pub(crate) staging: Arc<Staging>,
    /// Each try at a piece has a number of its own, for two nodes need not make the same rows.
    numbers: AtomicU32,
    /// How large the pieces are so far, so that a result which passes a quota is ended early.
    bytes: AtomicU64,
    pub(crate) efforts: Mutex<Efforts>,
    stored: Mutex<Vec<Segment>>,
    detours: Mutex<Detours>,
}

impl Saving {
    pub(crate) fn new(layout: Arc<Layout>, lease: Lease, state: State) -> Arc<Self> {
        let (staging, packing) = (Staging::new(lease, state.position), layout.compressed());
        staging.pack_with(move |_| packing);
        let (numbers, bytes, efforts, stored, detours) = Default::default();
        Arc::new(Self { layout, state, staging, numbers, bytes, efforts, stored, detours })
    }

    /// Counts in rows that came to the gateway, and says how large the result is so far.
    pub(crate) fn add_bytes(&self, bytes: u64) -> u64 {
        bytes + self.bytes.fetch_add(bytes, Relaxed)
    }

    /// The segments that the nodes have stored.
    pub(crate) fn take_stored(&self) -> Vec<Segment> {
        std::mem::take(&mut self.stored.lock())
    }

    /// Whether rows of `schema` can be stored just as a node makes them.
    pub(crate) fn takes(&self, schema: &Schema) -> bool {
        let mut fields = schema.fields().iter().zip(self.layout.schema.fields());
        fields.all(|(made, stored)| made.data_type() == stored.data_type())
    }

    /// Counts in the segment of a piece that is part of the answer, as one that lost a race is not.
    pub(crate) fn accept(&self, piece: &mut Piece) {
        self.bytes.fetch_add(piece.stored.as_ref().map_or(0, |of| of.bytes), Relaxed);
        self.stored.lock().extend(piece.stored.take());
    }

    pub(crate) fn fresh_segment(&self) -> SegmentId {
        self.staging.id.segment(self.numbers.fetch_add(1, Relaxed))
    }

    /// Of the cells that a piece was made from, a point in the one whose nodes have done least.
    fn choose_point(&self, units: &[Unit], maker: NodeId) -> Option<Cell> {
        let others = |point| {
            let own = self.state.placement.nodes(point).into_iter().flatten();
            own.copied().filter(move |&node| node != maker)
        };
        let points = units.iter().map(|unit| Cell::point(unit.left.keys.start));
        self.efforts.lock().begin_copying(points, others)
    }
}

impl Reader {
    /// Has `node` answer `work` and keep the piece, and then has other nodes copy it.
    pub(crate) async fn answer_and_store(
        &self,
        saving: &Saving,
        &(node, ref peer): &(NodeId, NodePeer),
        work: Work,
    ) -> Result<Piece> {
        let Saving { state, staging, .. } = saving;
        let (members, epoch, units) = (&state.members, staging.lease.epoch, work.units.clone());
        let (disk, segment) = (members.get(node).disk_in_calls(), saving.fresh_segment());
        staging.involve(node, peer);
        let least_bytes = self.view.settings.limits.least_stored_bytes;
        let destination = Some(Destination { disk, epoch, segment, least_bytes });
        let mut piece = peer.far.answer(Work { destination, ..work }).await?;
        saving.efforts.lock().end_making(node, piece.clock.take());
        let Some(mut segment) = piece.stored.take() else { return Ok(piece) };
        segment.cell = saving.choose_point(&units, node).unwrap_or(segment.cell);
        segment.holders.push(members.holder(node));

        // Once the only copy is out of reach, asking one stand-in after another would be in vain.
        let is_lost = CancellationToken::new();
        let copy = |taker: NodeId, taker_peer: NodePeer, _: &[usize]| {
            let copying = Copying {
                errand: Errand {
                    disk: members.get(taker).disk_in_calls(),
                    epoch,
                    items: vec![segment.clone()],
                    packings: saving.staging.packings([&segment]),
                    addresses: vec![(node, members.get(node).address.clone())],
                    is_pressing: false,
                },
                maker: peer.clone(),
                taker: taker_peer,
                are_cut_off: [node, taker].map(|of| saving.detours.lock().is_cut_off(of)),
                is_lost: is_lost.clone(),
            };
            copying.run(self.view.workers.lane(false))
        };
        let secured =
            self.stager.secure(staging, vec![segment.clone()], state, COPYING_PATIENCE, &[], copy);
        let secured = is_lost.run_until_cancelled(secured).await.ok_or_else(|| {
            Error::unavailable(format!("node {} lost a piece", members.get(node).name))
        })?;
        let stored = secured?.pop();
        let takers = stored.iter().flat_map(|of| &of.holders).filter(|of| of.node != node);
        takers.for_each(|taker| saving.efforts.lock().end_copying(taker.node));
        Ok(Piece { stored, ..piece })
    }
}
