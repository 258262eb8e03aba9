//! Sending a bundle of units to the node that has its segments, or failing that to another.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use arrow::array::RecordBatch;
use skyweave_error::{Error, Result};
use skyweave_ledger::{NodeId, Placement};
use skyweave_protocol::{Patience, Work, race};
use skyweave_query::{Assignment, Piece, Unit, slices_of};
use skyweave_runtime::peers::{NodePeer, PATIENCE, PATIENCE_IN_A_QUEUE};
use skyweave_runtime::turns::Asker;
use skyweave_sky::Cell;
use skyweave_store::SegmentId;

use super::Reader;
use super::dispatch::Job;
use super::saving::SAVING_PATIENCE;

/// Any node can fetch what it lacks, so if this many fail, the data is what is unreachable.
const MOST_ATTEMPTS: usize = 4;

impl Reader {
    /// The piece for `units`, from the node that `assignment` names if it can give it.
    pub(crate) async fn send(
        &self,
        job: &Job,
        units: Vec<Unit>,
        assignment: Option<Assignment>,
        carried: HashMap<SegmentId, RecordBatch>,
    ) -> Result<Piece> {
        let chosen = assignment.as_ref().and_then(|assignment| assignment.node);
        let (sky, cell) =
            units.first().map_or((0..0, Cell::point(0)), |unit| (unit.keys(), unit.cell()));
        let (work, holders) = self.address(job, units, chosen, carried)?;
        let (first, first_peer) = holders.first().ok_or_else(|| Error::internal("no holders"))?;
        let call = async |peer: NodePeer| {
            let holder = holders.iter().find(|(_, of)| Arc::ptr_eq(of, &peer));
            match job.saving.as_ref().zip(holder) {
                Some((saving, holder)) => self.answer_and_store(saving, holder, work.clone()).await,
                None => peer.far.answer(work.clone()).await,
            }
        };
        let patience = match job.saving {
            Some(_) => SAVING_PATIENCE,
            None if work.task.is_receipt() => PATIENCE,
            None => PATIENCE_IN_A_QUEUE,
        };

        // No other node has all of several cells. If the chosen one fails, each goes its own way.
        if assignment.as_ref().is_some_and(|assignment| assignment.cells.len() > 1) {
            if chosen == Some(*first)
                && let Some(answered) =
                    try_once(first_peer, patience, call(first_peer.clone())).await
            {
                return answered;
            }
            metrics::counter!("skyweave_failovers_total").increment(1);
            return Ok(Piece { rest: work.units, ..Piece::default() });
        }
        let peers = holders.iter().take(MOST_ATTEMPTS).map(|(_, peer)| peer.clone()).collect();
        race(peers, patience, &call).await.map_err(|error| match error {
            Error::Unavailable(_) => {
                let place = cell.centre();
                let tried = holders.iter().take(MOST_ATTEMPTS);
                let names = Vec::from_iter(tried.map(|(node, _)| &*job.members.get(*node).name));
                error.within(format_args!(
                    "the sky at keys [{}, {}), near RA {:.2} and Dec {:.2}, is unreachable on {}",
                    sky.start,
                    sky.end,
                    place.ra_deg(),
                    place.dec_deg(),
                    names.join(", ")
                ))
            }
            other => other,
        })
    }

    /// The request for `units`, and the nodes that it could go to, with the `chosen` one first.
    pub(crate) fn address(
        &self,
        job: &Job,
        units: Vec<Unit>,
        chosen: Option<NodeId>,
        carried: HashMap<SegmentId, RecordBatch>,
    ) -> Result<(Work, Vec<(NodeId, NodePeer)>)> {
        let (task, holders) = (job.plan.task.clone(), self.rank(job, &units, chosen)?);
        let address = |(node, _): &(NodeId, _)| (*node, job.members.get(*node).address.clone());
        let addresses = holders.iter().map(address).collect();
        let (Asker { user, job, expected_time }, destination) = (job.asker(), None);
        Ok((
            Work { task, units, carried, addresses, user, job, expected_time, destination },
            holders,
        ))
    }

    /// The nodes that hold any of the segments of `units`, the best to ask first.
    fn rank(
        &self,
        job: &Job,
        units: &[Unit],
        chosen: Option<NodeId>,
    ) -> Result<Vec<(NodeId, NodePeer)>> {
        let mut rows_held: BTreeMap<NodeId, usize> = BTreeMap::new();
        for (_, slice) in slices_of(units) {
            for &holder in &slice.holders {
                let is_same_disk = job.members.holder(holder.node) == holder;
                *rows_held.entry(holder.node).or_default() +=
                    if is_same_disk { slice.rows.len() } else { 0 };
            }
        }
        let point = Cell::point(units.first().map_or(0, |unit| unit.keys().start));
        let peer = |&node: &NodeId| Ok((node, self.view.roster.peer(&job.members, node)?));
        let mut ranked = rows_held.keys().map(peer).collect::<Result<Vec<_>>>()?;
        ranked.sort_by_cached_key(|(node, peer)| {
            let (rows, affinity) = (Reverse(rows_held[node]), Placement::affinity(point, *node));
            (peer.is_suspect(PATIENCE), chosen != Some(*node), rows, peer.calls(), affinity)
        });
        Ok(ranked)
    }
}

/// The result of `call`, unless it is overdue or fails in a way that another node might not.
pub(crate) async fn try_once<T>(
    peer: &NodePeer,
    patience: Patience,
    call: impl Future<Output = Result<T>>,
) -> Option<Result<T>> {
    tokio::select! {
        biased;
        answered = peer.watch(call) => Some(answered).filter(|of| !of.as_ref().is_err_and(Error::may_pass)),
        () = peer.overdue(patience) => None,
    }
}
