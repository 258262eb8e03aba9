//! Finding the pairs of a group's batches together, with one request to each node.
//!
//! This follows the commit, so every version is known and no pair can be out of date. It is only a
//! short cut: a batch whose pairs it does not bring is matched by itself, as any other would be.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, UInt32Array};
use arrow::compute::{concat_batches, take_record_batch};
use arrow::datatypes::UInt64Type;
use futures::future::try_join_all;
use skyweave_batch::committed_rows;
use skyweave_error::{Error, Result};
use skyweave_ledger::{
    Commit, Layout, Match, NodeId, Numbering, Places, Segment, Snapshot, State, Version, Versions,
};
use skyweave_protocol::Work;
use skyweave_query::{PIECE_BYTES, Piece, Plan, Task, Unit};
use skyweave_sky::{Cell, rows_in};
use skyweave_store::{SegmentId, StagingId, batch_bytes, nameless};
use tokio::sync::oneshot;

use crate::gateway::Gateway;
use crate::gateway::dispatch::Job;
use crate::gateway::routing::try_once;
use crate::peers::PATIENCE;

/// The group finds the pairs of this many different matches, those that most batches ask for.
const MOST_MATCHES: usize = 32;

/// A batch's pairs wait in memory until its sender reads them. If it has more than this with one
/// catalog, it is matched by itself, as fast as its sender reads.
const MOST_BYTES_OF_A_BATCH: usize = 512 << 10;

/// Where the keys are among the columns that a match reads.
const KEY_COLUMN: usize = 3;

/// A batch's pairs with one catalog, if its group finds them.
pub(super) type SharedPairs = oneshot::Receiver<RecordBatch>;

/// What the batches of a group are to be matched with.
pub(super) struct GroupMatches {
    catalog: String,
    /// The id, RA, declination, key, place and number of each row of the log segment.
    columns: Vec<ArrayRef>,
    numbering: Numbering,
    /// A retraction in the midst of the group gives its batches different rows of their own catalog.
    has_retraction: bool,
    wanted: Vec<Wanted>,
}

/// One match, and the batches that ask for it.
struct Wanted {
    asked: Match,
    batches: BTreeMap<Version, oneshot::Sender<RecordBatch>>,
}

/// The rows of some batches, as a segment for each cell that requests can carry.
struct Left {
    snapshot: Snapshot,
    rows: HashMap<SegmentId, RecordBatch>,
}

/// A match that is under way.
struct Matching {
    wanted: Wanted,
    job: Job,
    left: Arc<Left>,
}

impl GroupMatches {
    pub(super) fn new(
        catalog: &str,
        log: &RecordBatch,
        layout: &Layout,
        numbering: Numbering,
    ) -> Self {
        let read =
            [layout.id, layout.ra, layout.dec, layout.key(), layout.place(), layout.version()];
        let columns = read.map(|column| log.column(column).clone()).into();
        Self {
            catalog: catalog.into(),
            columns,
            numbering,
            has_retraction: false,
            wanted: Vec::new(),
        }
    }

    /// Asks for the matches of the batch with this `number`, unless it was stored before.
    pub(super) fn add(&mut self, number: u64, commit: &Commit) -> Vec<SharedPairs> {
        let Some(version) = self.numbering.version(number) else { return Vec::new() };
        self.has_retraction |= !commit.replaces.is_empty();
        let ask = |asked: &Match| {
            let is_same = |of: &Wanted| of.asked == *asked;
            let place = self.wanted.iter().position(is_same).unwrap_or_else(|| {
                self.wanted.push(Wanted { asked: asked.clone(), batches: BTreeMap::new() });
                self.wanted.len() - 1
            });
            let (sender, pairs) = oneshot::channel();
            self.wanted[place].batches.insert(version, sender);
            pairs
        };
        commit.matches.iter().map(ask).collect()
    }

    /// The rows of the batches with these `versions`, which are in order.
    fn left(&self, versions: &[Version], state: &State) -> Result<Left> {
        let is_wanted = |version| versions.binary_search(&version).is_ok();
        let all = nameless(committed_rows(&self.columns, &self.numbering, is_wanted)?)?;
        let keys = all.column(KEY_COLUMN).as_primitive::<UInt64Type>().values();
        let versions = Versions { oldest: versions[0], newest: versions[versions.len() - 1] };
        let snapshot = Snapshot { versions, ..Snapshot::default() };
        let (mut left, staging, mut next) =
            (Left { snapshot, rows: HashMap::new() }, StagingId::fresh(), 0);
        while let Some(&key) = keys.get(next) {
            let (cell, id) = (state.tiling.home(key), staging.segment(next as u32));
            let rows = all.slice(next, rows_in(keys, cell.keys()).len());
            next += rows.num_rows();
            left.snapshot.segments.insert(Segment { versions, ..Segment::saved(id, cell, &rows) });
            left.rows.insert(id, rows);
        }
        Ok(left)
    }
}

impl Wanted {
    /// Gives each batch its own of the `pairs`, whose last column has the version of the left row.
    fn deal_out(self, task: &Task, pairs: &[RecordBatch]) -> Result<()> {
        let mut pairs = concat_batches(task.schema(), pairs).map_err(Error::internal)?;
        let versions = pairs.remove_column(pairs.num_columns() - 1);
        let mut rows: HashMap<u64, Vec<u32>> = HashMap::new();
        for (row, &version) in (0..).zip(versions.as_primitive::<UInt64Type>().values()) {
            rows.entry(version).or_default().push(row);
        }
        for (version, sender) in self.batches {
            let own = UInt32Array::from(rows.remove(&version.0).unwrap_or_default());
            let own = take_record_batch(&pairs, &own).map_err(Error::internal)?;
            if batch_bytes(&own) <= MOST_BYTES_OF_A_BATCH {
                let _ = sender.send(own);
            }
        }
        Ok(())
    }
}

impl Gateway {
    /// Finds what it can of a group's pairs. `state` has the group.
    pub(super) async fn match_group(self: &Arc<Self>, mut group: GroupMatches, state: &State) {
        let mut all = std::mem::take(&mut group.wanted);
        all.retain(|of| of.asked.catalog != group.catalog || !group.has_retraction);
        all.sort_by_key(|wanted| Reverse(wanted.batches.len()));
        all.truncate(MOST_MATCHES);
        let (mut local, mut lefts) = (Vec::new(), BTreeMap::new());
        for wanted in all {
            match self.plan_match(&group, wanted, &mut lefts, state) {
                Ok(of)
                    if of.wanted.asked.radius.angle()
                        <= of.job.plan.task.binding().layouts[1].margin.angle() =>
                {
                    local.push(of);
                }
                // A match that is wider than the margin fetches rows. Neither the other matches nor the
                // next group should wait for that.
                Ok(wide) => {
                    drop(tokio::spawn(self.clone().try_together(vec![wide], state.clone())))
                }
                Err(error) => tracing::debug!(%error, "cannot plan a group's match"),
            }
        }
        self.clone().try_together(local, state.clone()).await;
    }

    async fn try_together(self: Arc<Self>, matchings: Vec<Matching>, state: State) {
        if let Err(error) = self.match_together(matchings, &state).await {
            tracing::warn!(%error, "the batches of a group are matched one by one");
        }
    }

    fn plan_match(
        &self,
        group: &GroupMatches,
        wanted: Wanted,
        lefts: &mut BTreeMap<Vec<Version>, Arc<Left>>,
        state: &State,
    ) -> Result<Matching> {
        let versions = Vec::from_iter(wanted.batches.keys().copied());
        let left = match lefts.get(&versions) {
            Some(left) => left.clone(),
            None => Arc::new(group.left(&versions, state)?),
        };
        lefts.insert(versions, left.clone());
        // No other entry comes between a group's batches, and none of them changes any columns.
        let Versions { oldest, newest } = left.snapshot.versions;
        let own = state.catalogs.at(&group.catalog, newest)?;
        let right = state.catalogs.at(&wanted.asked.catalog, newest)?;
        let sides = [own, right].map(|of| (&of.name[..], of.layout_at(newest)));
        let task = Task::of_receipt(sides[0], &wanted.asked, sides[1].1, oldest)?.for_group()?;
        let sources = vec![left.snapshot.clone(), right.at(newest)];
        let plan = Plan { task: Arc::new(task), tiling: state.tiling.clone(), sources };
        Ok(Matching { wanted, job: self.job(plan, state, self.desk.issue_for_receipt()), left })
    }

    /// Asks each node once, for its share of all the `matchings`.
    async fn match_together(&self, matchings: Vec<Matching>, state: &State) -> Result<()> {
        let mut of_cells: BTreeMap<Cell, Vec<(usize, Vec<Unit>)>> = BTreeMap::new();
        for (number, Matching { job, left, .. }) in matchings.iter().enumerate() {
            let places = Arc::new(Places::of_roles(&job.plan.task.binding().layouts[0]));
            for cell in left.snapshot.segments.iter().map(|segment| segment.cell) {
                let mut units = job.plan.units(cell);
                units.iter_mut().for_each(|unit| unit.left.places = Some(places.clone()));
                if !units.is_empty() {
                    of_cells.entry(cell).or_default().push((number, units));
                }
            }
        }
        let mut shares: BTreeMap<NodeId, BTreeMap<usize, Vec<Unit>>> = BTreeMap::new();
        for of_cell in of_cells.into_values() {
            let all = of_cell.iter().flat_map(|(_, units)| units);
            let node = self.node_for(all, state, |node| shares.contains_key(&node))?;
            let share = shares.entry(node).or_default();
            of_cell.into_iter().for_each(|(at, units)| share.entry(at).or_default().extend(units));
        }
        let Some(first) = matchings.first() else { return Ok(()) };
        let bytes_of = |share: &BTreeMap<usize, Vec<Unit>>| {
            let each = || share.iter().map(|(&at, units)| (&matchings[at].job.plan.task, units));
            let pieces: usize = each().map(|(task, units)| task.piece_bytes(units)).sum();
            let request: usize = each().map(|(task, of)| task.binding().request_bytes(of)).sum();
            request + pieces.min(2 * PIECE_BYTES)
        };
        let _room = first.job.ticket.window(0).room(shares.values().map(bytes_of).sum()).await;
        let asks = shares.into_iter().map(|(node, share)| self.ask_node(node, share, &matchings));
        let answers = try_join_all(asks).await?;
        let mut pieces: Vec<Vec<Piece>> = matchings.iter().map(|_| Vec::new()).collect();
        answers.into_iter().flatten().for_each(|(number, piece)| pieces[number].push(piece));
        for (Matching { wanted, job, .. }, pieces) in matchings.into_iter().zip(pieces) {
            if pieces.iter().all(|piece| piece.rest.is_empty()) {
                let pairs = Vec::from_iter(pieces.into_iter().flat_map(|piece| piece.batches));
                wanted.deal_out(&job.plan.task, &pairs)?;
            }
        }
        Ok(())
    }

    /// A node that has the largest segment that `units` read, and if possible one that `is_asked` already.
    fn node_for<'a>(
        &self,
        units: impl Iterator<Item = &'a Unit>,
        state: &State,
        is_asked: impl Fn(NodeId) -> bool,
    ) -> Result<NodeId> {
        let slices = units.flat_map(|unit| unit.right.iter());
        let largest = slices.max_by_key(|slice| (slice.numbering.is_none(), slice.rows.len()));
        let rank = |&node: &NodeId| {
            let peer = self.roster.peer(&state.members, node);
            peer.map_or((true, true, 0), |of| {
                (of.is_suspect(PATIENCE), !is_asked(node), of.calls())
            })
        };
        let holders = largest.into_iter().flat_map(|slice| &slice.holders);
        holders.map(|of| of.node).min_by_key(rank).ok_or_else(|| Error::internal("no holders"))
    }

    /// The pieces for the units of each matching, by its number.
    /// If `node` fails, each cell goes to whichever other node can answer it.
    async fn ask_node(
        &self,
        node: NodeId,
        share: BTreeMap<usize, Vec<Unit>>,
        matchings: &[Matching],
    ) -> Result<Vec<(usize, Piece)>> {
        let carried = |number: usize, units: &[Unit]| {
            let rows = |id| (id, matchings[number].left.rows[&id].clone());
            units.iter().map(|unit| rows(unit.left.segment)).collect()
        };
        let work = |(&number, units): (&usize, &Vec<Unit>)| {
            let job = &matchings[number].job;
            Ok(self.address(job, units.clone(), Some(node), carried(number, units))?.0)
        };
        let works = share.iter().map(work).collect::<Result<Vec<Work>>>()?;
        let peer = self.roster.peer(&matchings[0].job.members, node)?;
        Ok(match try_once(&peer, PATIENCE, peer.far.answer_all(works)).await {
            Some(Ok(pieces)) if pieces.len() == share.len() => {
                share.into_keys().zip(pieces).collect()
            }
            Some(answered) => {
                return Err(answered.err().unwrap_or(Error::internal("pieces went astray")));
            }
            None => {
                metrics::counter!("skyweave_failovers_total").increment(1);
                let units = share
                    .into_iter()
                    .flat_map(|(at, all)| all.into_iter().map(move |of| (at, vec![of])));
                let send = async |(number, units): (usize, Vec<Unit>)| {
                    let carried = carried(number, &units);
                    Ok::<_, Error>((
                        number,
                        self.send(&matchings[number].job, units, None, carried).await?,
                    ))
                };
                try_join_all(Vec::from_iter(units.map(send))).await?
            }
        })
    }
}
