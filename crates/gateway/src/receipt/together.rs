//! Answering several small matches with one request to each node.
//!
//! This is only a short cut. Whoever asks must be ready to find any of the answers by itself.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use futures::future::{FusedFuture, FutureExt, try_join, try_join_all};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Members, NodeId};
use skyweave_protocol::Work;
use skyweave_query::{Carried, PIECE_BYTES, Piece, Task, Unit, slices_of};
use skyweave_runtime::peers::PATIENCE;
use skyweave_runtime::shelf::{Fetched, Shelf};
use skyweave_sky::{Cell, Radius};
use skyweave_store::SegmentId;

use super::Receipts;
use crate::read::dispatch::Job;
use crate::read::routing::try_once;
use crate::read::spreading::Charged;
use crate::sharing::{Holding, Room};

/// The units of one request, by the numbers of their matchings.
type Share = BTreeMap<usize, Vec<Unit>>;

/// One of the matches that are answered together.
pub(crate) struct Matching {
    job: Job,
    /// The units of each cell that has any.
    units: Vec<(Cell, Vec<Unit>)>,
    /// The left rows, unless they are read from the nodes' disks.
    left: Arc<Carried>,
    /// If those were spread, the task whose answer is made where the cells' answers meet.
    meeting: Option<Arc<Task>>,
}

impl Matching {
    pub(crate) fn new(job: Job, cells: &[Cell], left: Arc<Carried>) -> Self {
        let units = cells.iter().map(|&cell| (cell, job.plan.units(cell)));
        Self { units: units.filter(|(_, of)| !of.is_empty()).collect(), job, left, meeting: None }
    }

    /// About how large its answer is.
    pub(crate) fn expected_bytes(&self) -> usize {
        let each = self.units.iter().map(|(_, units)| self.job.plan.task.expected_bytes(units));
        each.fold(0, usize::saturating_add)
    }

    /// How large it may be in a deep field.
    pub(crate) fn bytes_with_curves(&self) -> usize {
        let each = self.units.iter().map(|(_, units)| self.job.plan.task.bytes_with_curves(units));
        each.fold(0, usize::saturating_add)
    }

    fn carried_by(&self, units: &[Unit]) -> HashMap<SegmentId, RecordBatch> {
        let rows = |id| Some((id, self.left.rows.get(&id)?.clone()));
        slices_of(units).filter_map(|(_, slice)| rows(slice.segment)).collect()
    }

    /// The whole answer, unless one of its `pieces` was cut short.
    fn answer(&self, pieces: Vec<Piece>) -> Result<Option<RecordBatch>> {
        if pieces.iter().any(|piece| !piece.rest.is_empty()) {
            return Ok(None);
        }
        let batches = Vec::from_iter(pieces.into_iter().flat_map(|piece| piece.batches));
        let (task, batches) = match &self.meeting {
            Some(task) => (task, task.meet(&batches)?.batches),
            None => (&self.job.plan.task, batches),
        };
        concat_batches(task.schema(), &batches).map(Some).map_err(Error::internal)
    }
}

/// Left rows in the order of their keys. Matches that have the same radius share their copies.
pub(crate) struct Left {
    rows: RecordBatch,
    spreads: Vec<(Radius, Arc<Carried>)>,
    held: Vec<Holding>,
}

impl From<Charged<RecordBatch>> for Left {
    fn from((rows, held): Charged<RecordBatch>) -> Self {
        Self { rows, spreads: Vec::new(), held }
    }
}

impl Receipts {
    /// `job` with its `left` rows spread from their `homes`, unless the copies would be too many.
    pub(crate) async fn spread_matching(
        &self,
        job: &Job,
        homes: &[Cell],
        left: &mut Left,
    ) -> Result<Option<Matching>> {
        let Some(radius) = job.plan.wide_radius() else { return Ok(None) };
        let spread = match left.spreads.iter().find(|(of, _)| *of == radius) {
            Some((_, spread)) => spread.clone(),
            None => {
                let Some((spread, held)) = self.reader.spread(job, &left.rows).await? else {
                    return Ok(None);
                };
                let spread = Arc::new(spread);
                left.held.extend(held);
                left.spreads.push((radius, spread.clone()));
                spread
            }
        };
        let step = job.step(job.plan.spread(&spread, homes)?, HashMap::new());
        let meeting = Some(job.plan.task.clone());
        Ok(Some(Matching { meeting, ..Matching::new(step, &spread.cells(), spread) }))
    }

    /// Asks each node once, for its share of all the `matchings`. Gives each answer that came whole,
    /// and the memory that was set aside for them.
    pub(crate) async fn match_together(
        &self,
        mut matchings: Vec<Matching>,
    ) -> Result<(Vec<Option<RecordBatch>>, Option<Room>)> {
        let (mut of_cells, mut here) =
            (BTreeMap::<Cell, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        for (number, matching) in matchings.iter_mut().enumerate() {
            for (cell, units) in std::mem::take(&mut matching.units) {
                // Where the catalog has nothing, no node is needed to say that rows are unmatched.
                if slices_of(&units).all(|(_, slice)| slice.holders.is_empty()) {
                    here.entry(number).or_default().extend(units);
                } else {
                    of_cells.entry(cell).or_default().push((number, units));
                }
            }
        }
        let Some(first) = matchings.first() else { return Ok((Vec::new(), None)) };
        let shares = self.share_among_nodes(of_cells.into_values(), &first.job.members, None)?;
        let bytes_of = |share: &Share| {
            let each = || share.iter().map(|(&at, units)| (&matchings[at].job.plan.task, units));
            let pieces: usize = each().map(|(task, units)| task.piece_bytes(units)).sum();
            let request: usize = each().map(|(task, of)| task.binding().request_bytes(of)).sum();
            request + pieces.min(2 * PIECE_BYTES)
        };
        let room = first.job.ticket.window(0).room(shares.values().map(bytes_of).sum()).await;
        let asks = shares.into_iter().map(|(node, share)| self.ask_node(node, share, &matchings));
        let answer_here = |(number, units): (usize, Vec<Unit>)| {
            let matching = &matchings[number];
            let shelf = Shelf::new(None, matching.carried_by(&units), Fetched::new());
            let piece = shelf.answer(
                self.reader.lane_of(&matching.job),
                matching.job.plan.task.clone(),
                units,
            );
            async move { Ok((number, piece.await?)) }
        };
        let (of_nodes, here) =
            try_join(try_join_all(asks), try_join_all(here.into_iter().map(answer_here))).await?;
        let mut pieces: Vec<Vec<Piece>> = matchings.iter().map(|_| Vec::new()).collect();
        of_nodes.into_iter().flatten().chain(here).for_each(|(at, piece)| pieces[at].push(piece));
        let lane = self.reader.lane_of(&first.job);
        let answers =
            move || matchings.iter().zip(pieces).map(|(of, all)| of.answer(all)).collect();
        Ok((lane.compute(answers).await?, Some(room)))
    }

    /// Gives the units of each of the `cells` to a node that has the largest segment that they read.
    /// If possible, that is one which is asked already, and not the one to `avoid`.
    fn share_among_nodes(
        &self,
        cells: impl Iterator<Item = Vec<(usize, Vec<Unit>)>>,
        members: &Members,
        avoid: Option<NodeId>,
    ) -> Result<BTreeMap<NodeId, Share>> {
        let mut shares = BTreeMap::<NodeId, Share>::new();
        for of_cell in cells {
            let units = of_cell.iter().flat_map(|(_, units)| units);
            let slices = units.flat_map(|unit| unit.right.iter().chain([&unit.left]));
            let slices = slices.filter(|slice| !slice.holders.is_empty());
            let largest = slices.max_by_key(|slice| (slice.numbering.is_none(), slice.rows.len()));
            let rank = |&node: &NodeId| {
                let (is_avoided, is_new) = (avoid == Some(node), !shares.contains_key(&node));
                self.view.roster.peer(members, node).map_or((true, true, true, 0), |of| {
                    (of.is_suspect(PATIENCE), is_avoided, is_new, of.calls())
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

    /// The pieces for the units of each matching, by its number.
    ///
    /// If `node` fails or is slow, its share goes to as few other holders as possible. A call for
    /// each unit is the last resort, for that would multiply the load just when it is too much.
    async fn ask_node(
        &self,
        node: NodeId,
        share: Share,
        matchings: &[Matching],
    ) -> Result<Vec<(usize, Piece)>> {
        let ask_alone = |(number, units): (usize, Vec<Unit>)| async move {
            let (job, carried) = (&matchings[number].job, matchings[number].carried_by(&units));
            Ok::<_, Error>((number, self.reader.send(job, units, None, carried).await?))
        };
        let ask_other = |(other, share): (NodeId, Share)| async move {
            let alone = async { try_join_all(each_unit(&share).into_iter().map(ask_alone)).await };
            self.ask_or_else(other, &share, matchings, alone).await
        };
        let ask_others = async {
            let units = each_unit(&share).into_iter().map(|unit| vec![unit]);
            let shares = self.share_among_nodes(units, &matchings[0].job.members, Some(node))?;
            let pieces = try_join_all(shares.into_iter().map(ask_other)).await?;
            Ok(Vec::from_iter(pieces.into_iter().flatten()))
        };
        self.ask_or_else(node, &share, matchings, ask_others).await
    }

    /// Asks `node` for a `share`, and awaits the `fallback` as well once that is overdue or has failed.
    async fn ask_or_else(
        &self,
        node: NodeId,
        share: &Share,
        matchings: &[Matching],
        fallback: impl Future<Output = Result<Vec<(usize, Piece)>>>,
    ) -> Result<Vec<(usize, Piece)>> {
        let work = |(&number, units): (&usize, &Vec<Unit>)| {
            let (job, carried) = (&matchings[number].job, matchings[number].carried_by(units));
            Ok(self.reader.address(job, units.clone(), Some(node), carried)?.0)
        };
        let works = share.iter().map(work).collect::<Result<Vec<Work>>>()?;
        let peer = self.view.roster.peer(&matchings[0].job.members, node)?;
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
