//! Asking each node once, for its share of all the parts of a [search](super::search).

use std::collections::BTreeMap;

use futures::future::{FusedFuture, FutureExt, try_join_all};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Members, NodeId, Placement};
use skyweave_protocol::Work;
use skyweave_query::{PIECE_BYTES, Piece, Unit};
use skyweave_runtime::peers::PATIENCE;
use skyweave_sky::Cell;

use super::Receipts;
use super::search::Part;
use crate::read::routing::try_once;
use crate::sharing::Room;

/// The units of one request, by the numbers of their parts.
type Share = BTreeMap<usize, Vec<Unit>>;

impl Receipts {
    /// The pieces for all the `parts`, each with the number of its part, and the memory that was set aside for them.
    pub(super) async fn ask_nodes(
        &self,
        parts: &[Part],
    ) -> Result<(Vec<(usize, Piece)>, Option<Room>)> {
        let mut of_cells = BTreeMap::<Cell, Vec<_>>::new();
        for (number, part) in parts.iter().enumerate() {
            for (cell, units) in &part.units {
                of_cells.entry(*cell).or_default().push((number, units.clone()));
            }
        }
        let Some(first) = parts.first().filter(|_| !of_cells.is_empty()) else {
            return Ok((Vec::new(), None));
        };
        let shares = self.share_among_nodes(of_cells.into_values(), first, None)?;
        let bytes_of = |share: &Share| {
            let each = || share.iter().map(|(&at, units)| (&parts[at].job.plan.task, units));
            let pieces: usize = each().map(|(task, units)| task.piece_bytes(units)).sum();
            let request: usize = each().map(|(task, of)| task.binding().request_bytes(of)).sum();
            request + pieces.min(2 * PIECE_BYTES)
        };
        let room = first.job.ticket.window(0).room(shares.values().map(bytes_of).sum()).await;
        let asks = shares.into_iter().map(|(node, share)| self.ask_node(node, share, parts));
        Ok((try_join_all(asks).await?.into_iter().flatten().collect(), Some(room)))
    }

    /// Gives the units of each of the `cells` to a node that has the largest segment that they read.
    /// If possible, that is one which is asked already, and not the one to `avoid`.
    ///
    /// The groups of one visit are in the same few cells, and no gateway knows whom the others ask.
    /// So ties are settled by where the left rows of the `first` part are, and all copies get work.
    fn share_among_nodes(
        &self,
        cells: impl Iterator<Item = Vec<(usize, Vec<Unit>)>>,
        first: &Part,
        avoid: Option<NodeId>,
    ) -> Result<BTreeMap<NodeId, Share>> {
        let (members, place): (&Members, _) = (&first.job.members, first.place());
        let mut shares = BTreeMap::<NodeId, Share>::new();
        for of_cell in cells {
            let units = of_cell.iter().flat_map(|(_, units)| units);
            let slices = units.flat_map(|unit| unit.right.iter().chain([&unit.left]));
            let slices = slices.filter(|slice| !slice.holders.is_empty());
            let largest = slices.max_by_key(|slice| (slice.numbering.is_none(), slice.rows.len()));
            let rank = |&node: &NodeId| {
                let (is_avoided, is_new) = (avoid == Some(node), !shares.contains_key(&node));
                let affinity = Placement::affinity(place, node);
                self.view.roster.peer(members, node).map_or((true, true, true, 0, 0), |of| {
                    (of.is_suspect(PATIENCE), is_avoided, is_new, of.calls(), affinity)
                })
            };
            let holders = largest.into_iter().flat_map(|slice| &slice.holders);
            let node = holders.map(|of| of.node).min_by_key(rank);
            let share =
                shares.entry(node.ok_or_else(|| Error::internal("no holders"))?).or_default();
            of_cell.into_iter().for_each(|(at, units)| share.entry(at).or_default().extend(units));
        }
        Ok(shares)
    }

    /// The pieces for the units of each part, by its number.
    ///
    /// If `node` fails or is slow, its share goes to as few other holders as possible. A call for
    /// each unit is the last resort, for that would multiply the load just when it is too much.
    async fn ask_node(
        &self,
        node: NodeId,
        share: Share,
        parts: &[Part],
    ) -> Result<Vec<(usize, Piece)>> {
        let ask_alone = |(number, units): (usize, Vec<Unit>)| async move {
            let (job, carried) = (&parts[number].job, parts[number].carried_by(&units));
            Ok::<_, Error>((number, self.reader.send(job, units, None, carried).await?))
        };
        let ask_other = |(other, share): (NodeId, Share)| async move {
            let alone = async { try_join_all(each_unit(&share).into_iter().map(ask_alone)).await };
            self.ask_or_else(other, &share, parts, alone).await
        };
        let ask_others = async {
            let units = each_unit(&share).into_iter().map(|unit| vec![unit]);
            let shares = self.share_among_nodes(units, &parts[0], Some(node))?;
            let pieces = try_join_all(shares.into_iter().map(ask_other)).await?;
            Ok(Vec::from_iter(pieces.into_iter().flatten()))
        };
        self.ask_or_else(node, &share, parts, ask_others).await
    }

    /// Asks `node` for a `share`, and awaits the `fallback` as well once that is overdue or has failed.
    async fn ask_or_else(
        &self,
        node: NodeId,
        share: &Share,
        parts: &[Part],
        fallback: impl Future<Output = Result<Vec<(usize, Piece)>>>,
    ) -> Result<Vec<(usize, Piece)>> {
        let work = |(&number, units): (&usize, &Vec<Unit>)| {
            let (job, carried) = (&parts[number].job, parts[number].carried_by(units));
            Ok(self.reader.address(job, units.clone(), Some(node), carried)?.0)
        };
        let works = share.iter().map(work).collect::<Result<Vec<Work>>>()?;
        let peer = self.view.roster.peer(&parts[0].job.members, node)?;
        let mut call = peer.far.answer_all(works).fuse();
        let pieces = match try_once(&peer, PATIENCE, &mut call).await {
            Some(answered) => answered?,
            None => {
                metrics::counter!("skyweave_failovers_total").increment(1);
                let is_under_way = !call.is_terminated();
                tokio::select! {
                    biased;
                    Ok(pieces) = peer.watch(call), if is_under_way => pieces,
                    pieces = fallback => return pieces,
                }
            }
        };
        if pieces.len() != share.len() {
            return Err(Error::internal("pieces went astray"));
        }
        Ok(share.keys().copied().zip(pieces).collect())
    }
}

fn each_unit(share: &Share) -> Vec<(usize, Vec<Unit>)> {
    share.iter().flat_map(|(&at, all)| all.iter().map(move |of| (at, vec![of.clone()]))).collect()
}
