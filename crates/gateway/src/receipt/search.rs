//! The one short cut by which batches find their partners, for their receipts and for their objects.
//!
//! Positions go to the stored rows, with one request to each node for all the matches. The gateway
//! searches the [log segments](super::tail) itself meanwhile, so no node has to fetch those.
//! Whoever asks must be ready to find any of the answers as a query would.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use arrow::array::RecordBatch;
use futures::future::try_join;
use skyweave_error::Result;
use skyweave_ledger::{Footprint, Segment, Shapes, Side, Snapshot, Spots, State, Version};
use skyweave_query::{Carried, PIECE_BYTES, Piece, Plan, Task, Unit, slices_of};
use skyweave_runtime::shelf::{Fetched, Shelf};
use skyweave_sky::{Angle, Cell};
use skyweave_store::{SegmentId, batch_bytes};

use super::Receipts;
use super::left::{Chosen, Left, keys_in};
use super::tail::{Needs, Tail};
use crate::read::dispatch::Job;
use crate::read::spreading::{MOST_QUICK_ROWS, WIDEST_QUICK_RADIUS};
use crate::sharing::{Holding, Room, Ticket};

/// At a wider radius, nearly any log segment whose footprint is near has a row within reach.
const WIDEST_SPOTS: Angle = Angle::from_arcsec(60.0);

/// One match of some batches.
pub(crate) struct Search {
    /// It must be [for a group](Task::for_group).
    pub(crate) task: Arc<Task>,
    /// The versions of those batches, in order.
    pub(crate) versions: Vec<Version>,
    /// Those of their catalog.
    pub(crate) shapes: Shapes,
    pub(crate) right: Snapshot,
    /// Whether it only adds to an earlier search of older rows, which has told of every left row.
    pub(crate) is_supplement: bool,
}

/// The answers of a search's parts, which have yet to [meet](Task::meet). None if it was given up.
pub(crate) type Found = Option<Vec<RecordBatch>>;

/// A search that is ready to be made.
pub(crate) struct Planned {
    on_nodes: Option<Part>,
    in_tail: Option<Part>,
    held: Vec<Holding>,
}

/// The units that search some of the right side's segments.
pub(super) struct Part {
    pub(super) job: Job,
    /// The units of each cell that has any.
    pub(super) units: Vec<(Cell, Vec<Unit>)>,
    left: Arc<Carried>,
}

impl Part {
    /// None if it has no units.
    fn new(
        mut job: Job,
        units: Vec<(Cell, Vec<Unit>)>,
        left: &Arc<Carried>,
    ) -> Result<Option<Self>> {
        if !job.plan.task.binding().is_spread {
            job.plan.task = job.plan.task.for_part()?;
        }
        Ok((!units.is_empty()).then(|| Self { job, units, left: left.clone() }))
    }

    /// The left rows that `units` name.
    pub(super) fn carried_by(&self, units: &[Unit]) -> HashMap<SegmentId, RecordBatch> {
        let rows = |id| Some((id, self.left.rows.get(&id)?.clone()));
        slices_of(units).filter_map(|(_, slice)| rows(slice.segment)).collect()
    }

    /// A small cell that has its first left row.
    pub(super) fn place(&self) -> Cell {
        let first = self.left.snapshot.segments.iter().next();
        let keys = first.and_then(|segment| self.left.rows.get(&segment.id)).map(keys_in);
        let key = keys.and_then(<[_]>::first).copied().unwrap_or_default();
        Cell::containing(key, Footprint::ORDER)
    }

    /// Takes out the units of the cells whose units pass `is_taken`.
    fn take(&mut self, is_taken: impl Fn(&[Unit]) -> bool) -> Vec<Unit> {
        let taken = self.units.extract_if(.., |(_, units)| is_taken(units));
        taken.flat_map(|(_, units)| units).collect()
    }

    fn add_needs(&self, needs: &mut Needs) {
        let slices = self.units.iter().flat_map(|(_, units)| slices_of(units));
        for (side, slice) in slices.filter(|(_, slice)| !slice.holders.is_empty()) {
            let holders = || (Vec::new(), slice.holders.iter().map(|of| of.node).collect());
            let (columns, _) = needs.entry(slice.segment).or_insert_with(holders);
            columns.extend(self.job.plan.task.columns_of(side, slice));
            columns.sort_unstable();
            columns.dedup();
        }
    }
}

impl Planned {
    /// The sum of what `size` says of each cell's units.
    pub(super) fn bytes(&self, size: impl Fn(&Task, &[Unit]) -> usize) -> usize {
        let of_part = |part: &Part| {
            let each = part.units.iter().map(|(_, units)| size(&part.job.plan.task, units));
            each.fold(0, usize::saturating_add)
        };
        self.on_nodes.iter().chain(&self.in_tail).map(of_part).fold(0, usize::saturating_add)
    }
}

/// What a row takes in the columns that `task` reads on the right, if those all have fixed widths.
fn row_bytes(task: &Task) -> Option<usize> {
    let fields = task.binding().layouts[Side::Right as usize].schema.fields();
    let width = |column: usize| match fields.get(column) {
        Some(field) => field.data_type().primitive_width(),
        None => Some(size_of::<u64>()),
    };
    task.columns_read(Side::Right).into_iter().chain([usize::MAX]).map(width).sum()
}

/// Whether `units` are answered in about the time that it takes to hand them to another thread.
fn is_quick(task: &Task, units: &[Unit]) -> bool {
    let query = &task.binding().query;
    let rows = |side| slices_of(units).filter(move |(of, _)| *of == side);
    let [left, right] = [Side::Left, Side::Right]
        .map(|side| rows(side).map(|(_, slice)| slice.rows.len()).sum::<usize>());
    // The size of a piece bounds the search for every pair, but not that for the nearest.
    let finds_all = query.join.as_ref().is_some_and(|join| join.is_every_pair());
    query.conditions.is_empty()
        && task.plain_radius().is_some_and(|radius| radius.angle() <= WIDEST_QUICK_RADIUS)
        && left <= MOST_QUICK_ROWS
        && right <= if finds_all { 8 * MOST_QUICK_ROWS } else { 0 }
}

impl Receipts {
    /// Divides a `search` between the nodes and this gateway, unless it takes too many copies of `left`.
    pub(crate) async fn plan_search(
        &self,
        left: &mut Left,
        Search { task, versions, shapes, right, is_supplement }: Search,
        (state, ticket): (&State, &Arc<Ticket>),
    ) -> Result<Option<Planned>> {
        let left = left.choose(&task, versions, &state.tiling)?;
        let sources = vec![Snapshot { shapes, ..left.at_home.snapshot.clone() }, right];
        let (row_bytes, mut room_bytes) = (row_bytes(&task), self.tail.most_bytes_of_a_match());
        let (mut plan, mut held) =
            (Plan { task, tiling: state.tiling.clone(), sources }, Vec::new());
        // The nodes get any log segments for which there is no room here.
        let has_room = |log: &Segment| {
            let bytes = Tail::bytes_of(log, row_bytes).filter(|&bytes| bytes <= room_bytes);
            let Some(bytes) = bytes else { return false };
            room_bytes -= bytes;
            // One that is in memory already takes no more, however many groups are reading it.
            self.tail.has(log.id) || ticket.hold_rows(bytes).map(|room| held.push(room)).is_some()
        };
        // Most log segments nearby are of neighbouring detectors, which share no star with these.
        let (keys, own_spots) = (keys_in(&left.rows), OnceLock::new());
        let radius = plan.task.plain_radius().filter(|of| of.angle() <= WIDEST_SPOTS);
        let may_be_near = |log: &Segment| {
            let theirs = radius.zip(self.view.roster.ledger.spots_of(log.id));
            theirs.is_none_or(|(radius, theirs)| {
                own_spots.get_or_init(|| Spots::of(keys, radius)).are_near(&theirs)
            })
        };
        let units = plan.take_logs(keys, may_be_near, has_room);
        let job = |plan| self.reader.job(plan, state, ticket.clone());
        let in_tail = if units.is_empty() {
            None
        } else {
            Part::new(job(plan.clone()), units, &left.at_home)?
        };
        if is_supplement && !plan.may_have_partners(&left.at_home.cells()) {
            return Ok(Some(Planned { on_nodes: None, in_tail, held }));
        }
        let Some((job, carried)) = self.bring_left_rows(job(plan), left).await? else {
            return Ok(None);
        };
        let each = carried.cells().into_iter().map(|cell| (cell, job.plan.units_of_part(cell)));
        let is_needed = |unit: &Unit| !is_supplement || !unit.right.is_empty();
        let units = each.filter(|(_, units)| units.first().is_some_and(is_needed)).collect();
        Ok(Some(Planned { on_nodes: Part::new(job, units, &carried)?, in_tail, held }))
    }

    /// The `left` rows in each cell that needs them for `job`, unless the copies would be too many.
    async fn bring_left_rows(
        &self,
        job: Job,
        left: &mut Chosen,
    ) -> Result<Option<(Job, Arc<Carried>)>> {
        let Some(radius) = job.plan.wide_radius() else {
            return Ok(Some((job, left.at_home.clone())));
        };
        let spread = match left.spreads.iter().find(|(of, _)| *of == radius) {
            Some((_, spread)) => spread.clone(),
            None => {
                let Some((spread, held)) = self.reader.spread(&job, &left.rows).await? else {
                    return Ok(None);
                };
                let spread = Arc::new(spread);
                left.held.extend(held);
                left.spreads.push((radius, spread.clone()));
                spread
            }
        };
        let plan = job.plan.spread(&spread, &left.at_home.cells())?;
        Ok(Some((job.step(plan, HashMap::new()), spread)))
    }

    /// Makes all the `searches` at once. Gives what each found, and the memory that was set aside for that.
    pub(crate) async fn search(
        &self,
        searches: Vec<Planned>,
    ) -> Result<(Vec<Found>, Option<Room>)> {
        let mut found = vec![Some(Vec::new()); searches.len()];
        let (mut on_nodes, mut in_tail, mut held) = (Vec::new(), Vec::new(), Vec::new());
        for (number, planned) in searches.into_iter().enumerate() {
            on_nodes.extend(planned.on_nodes.map(|part| (number, part)));
            in_tail.extend(planned.in_tail.map(|part| (number, part)));
            held.extend(planned.held);
        }
        let (numbers, mut on_nodes): (Vec<_>, Vec<_>) = on_nodes.into_iter().unzip();
        // Where the catalog has nothing, no node is needed to say that rows are unmatched.
        let is_empty = |units: &[Unit]| slices_of(units).all(|(_, of)| of.holders.is_empty());
        let unmatched = Vec::from_iter(on_nodes.iter_mut().map(|part| part.take(is_empty)));
        let here = async {
            let (mut needs, mut pieces) = (Needs::new(), Vec::new());
            in_tail.iter().for_each(|(_, part)| part.add_needs(&mut needs));
            let logs = match in_tail.first() {
                Some((_, part)) => self.read_logs(needs, &part.job.members).await?,
                None => Fetched::new(),
            };
            for (number, part) in &mut in_tail {
                let units = part.take(|_| true);
                pieces.push((*number, self.answer_here(part, units, &logs).await));
            }
            for ((&number, part), units) in numbers.iter().zip(&on_nodes).zip(unmatched) {
                pieces.push((number, self.answer_here(part, units, &Fetched::new()).await));
            }
            Ok(pieces)
        };
        let ((of_nodes, room), here) = try_join(self.ask_nodes(&on_nodes), here).await?;
        let whole = |piece: Piece| piece.rest.is_empty().then_some(piece.batches);
        let of_nodes = of_nodes.into_iter().map(|(part, piece)| (numbers[part], whole(piece)));
        for (number, batches) in of_nodes.chain(here) {
            found[number] = found[number].take().zip(batches).map(|(all, new)| [all, new].concat());
        }
        Ok((found, room))
    }

    /// The answer to some `units` of `part`, unless it fails or is larger than a node would send.
    async fn answer_here(&self, part: &Part, mut units: Vec<Unit>, logs: &Fetched) -> Found {
        let (mut all, mut bytes) = (Vec::new(), 0);
        while !units.is_empty() {
            let shelf = Shelf::new(None, part.carried_by(&units), logs.clone());
            let task = &part.job.plan.task;
            let piece = match all.is_empty() && is_quick(task, &units) {
                true => shelf.confirmed(task, &units),
                false => shelf.answer(self.reader.lane_of(&part.job), task.clone(), units).await,
            };
            let Piece { batches, rows, rest, .. } = piece.ok()?;
            bytes += batches.iter().map(batch_bytes).sum::<usize>();
            if !rest.is_empty() && (rows == 0 || bytes > PIECE_BYTES) {
                return None;
            }
            all.extend(batches);
            units = rest;
        }
        Some(all)
    }
}
