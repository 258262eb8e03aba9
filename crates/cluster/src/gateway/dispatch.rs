//! Sending each bundle of units to the node that has its segments, or failing that to another.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use arrow::array::RecordBatch;
use futures::stream::{BoxStream, StreamExt, TryStreamExt};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Members, NodeId, Placement, State};
use skyweave_protocol::{Reply, Work, race};
use skyweave_query::{PIECE_BYTES, Piece, Plan, Unit, schedule};
use skyweave_sky::Cell;
use skyweave_store::{SegmentId, batch_bytes};

use super::Gateway;
use super::sharing::{Room, Ticket, Window};
use crate::leases::Lease;
use crate::peers::{NodePeer, PATIENCE};
use crate::shelf::{Fetched, Kept, Shelf};
use crate::workers::start;

/// Any node can fetch what it lacks, so if this many fail, the data is what is unreachable.
const MOST_ATTEMPTS: usize = 4;

/// More pieces of rows than this would only queue for the gateway's link.
const MOST_PIECES_OF_ROWS: usize = 48;

/// A plan, with what it takes to carry it out.
pub(super) struct Job {
    pub(super) plan: Plan,
    pub(super) members: Arc<Members>,
    pub(super) uploads: HashMap<SegmentId, Arc<Kept>>,
    pub(super) ticket: Arc<Ticket>,
    window: Window,
    _lease: Lease,
}

impl Gateway {
    /// A job whose segments, as `state` has them, stay where they are for as long as it lives.
    pub(super) fn job(&self, plan: Plan, state: &State, ticket: Arc<Ticket>) -> Job {
        let (members, uploads) = (state.members.clone(), HashMap::new());
        let window = ticket.window(if plan.task.binding().is_count { 0 } else { PIECE_BYTES });
        Job { plan, members, uploads, ticket, window, _lease: self.roster.lease(state) }
    }

    /// The answer for the left rows of `cells`.
    pub(super) fn dispatch(
        self: &Arc<Self>,
        job: Job,
        cells: Vec<Cell>,
    ) -> BoxStream<'static, Result<Reply>> {
        let mut width = 2 * self.workers.cores().max(job.members.iter().len());
        if !job.plan.task.binding().is_count {
            width = width.min(MOST_PIECES_OF_ROWS);
        }
        let (gateway, job) = (self.clone(), Arc::new(job));
        let (total, begun) = (cells.len(), Arc::new(AtomicUsize::new(0)));
        let (planned, counted) = (job.clone(), begun.clone());
        let bundles = cells.into_iter().flat_map(move |cell| {
            counted.fetch_add(1, Relaxed);
            planned.plan.bundles(cell)
        });
        let pieces = schedule(bundles, width, move |units| {
            start(gateway.clone().answer(job.clone(), units))
        });
        let reply = move |(piece, room): (Piece, Room)| {
            let progress = begun.load(Relaxed) as f64 / total as f64;
            room.until_taken(Reply {
                batches: piece.batches,
                rows: piece.rows,
                missing: Vec::new(),
                progress,
            })
        };
        pieces.map_ok(reply).try_flatten().boxed()
    }

    async fn answer(self: Arc<Self>, job: Arc<Job>, units: Vec<Unit>) -> Result<(Piece, Room)> {
        let room = job.window.room().await;
        let named = units.iter().flat_map(Unit::slices).map(|(_, slice)| slice.segment);
        let uploads: HashMap<_, _> = named
            .filter_map(|segment| Some((segment, job.uploads.get(&segment)?.clone())))
            .collect();
        let carried = uploads.iter().map(|(segment, kept)| (*segment, kept.rows.clone())).collect();
        let piece = self.send(&job, units, carried).await?;
        if uploads.values().any(|kept| kept.scratch.has_spilled()) {
            let confirm = move || uploads.values().try_for_each(|kept| kept.scratch.confirm());
            self.workers.blocking(confirm).await?;
        }
        let room = job.window.fit(room, piece.batches.iter().map(batch_bytes).sum());
        Ok((piece, room))
    }

    async fn send(
        &self,
        job: &Job,
        units: Vec<Unit>,
        carried: HashMap<SegmentId, RecordBatch>,
    ) -> Result<Piece> {
        let mut rows_held: BTreeMap<NodeId, usize> = BTreeMap::new();
        for (_, slice) in units.iter().flat_map(Unit::slices) {
            for &holder in &slice.holders {
                let is_same_disk = job.members.holder(holder.node) == holder;
                *rows_held.entry(holder.node).or_default() +=
                    if is_same_disk { slice.rows.len() } else { 0 };
            }
        }
        let task = job.plan.task.clone();
        if rows_held.is_empty() {
            return self
                .workers
                .lane(false)
                .compute(move || Shelf::new(None, carried, Fetched::new()).answer(&task, &units))
                .await;
        }

        let sky = units.first().map_or(0..0, |unit| unit.left.keys.clone());
        let mut ranked = Vec::new();
        for (node, rows) in rows_held {
            let peer = self.roster.peer(&job.members, node)?;
            let affinity =
                Placement::affinity(Cell::containing(sky.start, Cell::DEEPEST_ORDER), node);
            ranked.push((
                (peer.is_suspect(PATIENCE), Reverse(rows), peer.calls(), affinity),
                node,
                peer,
            ));
        }
        ranked.sort_unstable_by_key(|(rank, ..)| *rank);
        let addresses = ranked
            .iter()
            .map(|(_, node, _)| (*node, job.members.get(*node).address.clone()))
            .collect();
        let work = Work { task, units, carried, addresses, user: job.ticket.user.clone() };
        let peers = ranked.into_iter().take(MOST_ATTEMPTS).map(|(_, _, peer)| peer).collect();
        let call = |peer: NodePeer| {
            let work = work.clone();
            async move { peer.far.answer(work).await }
        };
        race(peers, PATIENCE, call).await.map_err(|error| match error {
            Error::Unavailable(_) => error.within(format_args!(
                "the sky at keys [{}, {}) is unreachable",
                sky.start, sky.end
            )),
            other => other,
        })
    }
}
