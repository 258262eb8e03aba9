//! Finding the tables of a stored batch's receipt.
//!
//! Its group may bring them. A small batch that had none is made a group of one, if that saves work. Any
//! tables that are left are each found as a query would be, as fast as the sender reads.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::future::{FutureExt, TryFutureExt, join_all, ready};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use skyweave_error::Result;
use skyweave_ledger::{Batch, Catalog, State};
use skyweave_protocol::Sequel;
use skyweave_query::{Plan, Task};
use skyweave_sky::{Cell, Extremes};

use super::Receipts;
use super::group_matches::{Searches, SharedPairs, table_of};
use super::left::Left;
use crate::read::Replies;
use crate::read::dispatch::Job;
use crate::read::region_sets::look_up;
use crate::sharing::{Room, Ticket};
use crate::view::leases::Lease;

/// A batch may name any number of catalogs, and each that is being matched holds a piece or more.
const CATALOGS_AT_ONCE: usize = 4;

/// More rows are better shared among many cores than sent in few requests.
const MOST_ROWS_OF_A_GROUP: u64 = 20_000;

/// A group of one asks each node twice, for its rows and for their pairs. So do this many tables.
const MOST_TABLES_ALONE: usize = 2;

/// Whole tables by their numbers, and the memory that was set aside for them.
type Found = (BTreeMap<usize, RecordBatch>, Option<Room>);

/// The tables that a batch's sender is waiting for.
pub(super) struct Tables {
    pub(super) catalog: String,
    /// The batch's record, with the matches that this sender has asked for.
    pub(super) batch: Batch,
    /// The task of each table. It lacks one only if the columns changed just as the batch was stored.
    pub(super) tasks: Vec<Result<Arc<Task>>>,
}

/// The same, with what it takes to find them.
pub(super) struct Finding {
    pub(super) receipts: Arc<Receipts>,
    pub(super) tables: Tables,
    /// For each table, the largest radii of its right rows, if they have their own.
    pub(super) radii: Vec<Result<Option<Arc<Extremes>>>>,
    /// For each table, the cells whose left rows' pairs the sender has already, in order.
    pub(super) settled: Vec<Vec<Cell>>,
    pub(super) state: State,
    pub(super) ticket: Arc<Ticket>,
    pub(super) _lease: Lease,
}

impl Finding {
    /// The pairs of all the tables. If the batch had a group, that has `shared` some or all of them.
    pub(super) fn pairs(mut self, shared: Vec<SharedPairs>) -> BoxStream<'static, Result<Sequel>> {
        let pairs = async move {
            for task in &self.tables.tasks {
                let at = (&self.state, self.tables.batch.version);
                self.radii.push(match task {
                    Ok(task) => self.receipts.radii_for(task, at).await,
                    Err(_) => Ok(None),
                });
            }
            let (found, room) = match shared.is_empty() {
                false => from_group(shared).await,
                true => self.as_a_group().await.unwrap_or_else(|error| {
                    tracing::warn!(%error, "the tables of a receipt are found one by one");
                    Found::default()
                }),
            };
            let others =
                Vec::from_iter((0..self.tables.tasks.len()).filter(|of| !found.contains_key(of)));
            let others = stream::iter(others).map(move |number| self.alone(number));
            // The memory is let go with the last of these, before the others ask for any.
            let (room, found) =
                (Arc::new(room), found.into_iter().filter(|(_, of)| of.num_rows() > 0));
            let found = Vec::from_iter(
                found.map(|(number, of)| (Sequel::Pairs(number, vec![of]), room.clone())),
            );
            let found = stream::iter(found).map(|(pairs, _)| Ok(pairs));
            found.chain(others.flatten_unordered(CATALOGS_AT_ONCE))
        };
        pairs.flatten_stream().boxed()
    }

    fn alone(&self, number: usize) -> BoxStream<'static, Result<Sequel>> {
        let replies =
            stream::iter([self.replies(number)]).try_flatten().try_filter(|of| ready(of.rows > 0));
        let mut has_failed = false;
        let until_failed =
            replies.take_while(move |of| ready(!std::mem::replace(&mut has_failed, of.is_err())));
        until_failed.map(move |reply| Sequel::of_reply(number, reply)).boxed()
    }

    fn replies(&self, number: usize) -> Result<Replies> {
        let (reader, task) = (self.receipts.reader.clone(), self.tables.tasks[number].clone()?);
        let (job, cells) = self.job(number)?;
        if task.left_search().is_none() {
            return Ok(reader.carry_out(job, cells));
        }
        let set =
            reader.regions_for(&task, (&self.state, self.tables.batch.version), &self.ticket)?;
        let replies = set.map_ok(move |set| {
            let lane = reader.lane_of(&job);
            look_up(task, set, reader.dispatch(job, cells), lane)
        });
        Ok(replies.try_flatten_stream().boxed())
    }

    /// The tables of which nothing is settled, if they are many or any of them needs log segments.
    async fn as_a_group(&self) -> Result<Found> {
        let Self { receipts, state, tables: Tables { catalog, batch, tasks }, .. } = self;
        let is_open = |&number: &usize| {
            self.settled.get(number).is_none_or(Vec::is_empty)
                && batch.matches[number].within.is_none()
        };
        let is_small = (1..=MOST_ROWS_OF_A_GROUP).contains(&batch.fingerprint.rows);
        let open = Vec::from_iter((0..tasks.len()).filter(|of| is_small && is_open(of)));
        let has_logs_near = |&number: &usize| {
            let right = state.catalogs.at(&batch.matches[number].catalog, batch.version);
            let has_any = |of: &Catalog, cell| of.segments.tail_overlapping(cell).next().is_some();
            right.is_ok_and(|right| batch.footprint.iter().any(|&cell| has_any(right, cell)))
        };
        if open.len() <= MOST_TABLES_ALONE && !open.iter().any(has_logs_near) {
            return Ok(Found::default());
        }
        let mut searches = Searches::new(receipts, state, self.ticket.clone());
        let (mut lefts, mut of_groups) = (BTreeMap::new(), BTreeMap::new());
        for number in open {
            let (job, cells) = self.job(number)?;
            let left = match lefts.entry(job.plan.task.columns_carried()) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(new) => {
                    let rows = receipts.reader.left_rows(&job, &cells).await?;
                    new.insert(
                        rows.map(|(rows, held)| (Left::of_carried(&job.plan.task, &rows), held)),
                    )
                }
            };
            let Some((left, _)) = left else { continue };
            let (asked, at) = ((&catalog[..], &batch.matches[number]), (state, batch.version));
            let search = receipts.search_for(asked, vec![batch.version], at).await?;
            of_groups.insert(number, search.task.clone());
            searches.add(number, left, search).await;
        }
        let (found, room) = searches.make().await?;
        let table = move |(number, answers): (usize, Vec<RecordBatch>)| {
            let mut pairs = table_of(&of_groups[&number], &answers)?;
            pairs.remove_column(pairs.num_columns() - 1);
            Ok((number, pairs))
        };
        let tables = move || found.into_iter().map(table).collect();
        Ok((receipts.view.workers.lane(true).compute(tables).await?, room))
    }

    /// The job for one table, and the cells that are not settled. A match with regions only searches.
    fn job(&self, number: usize) -> Result<(Job, Vec<Cell>)> {
        let Self { state, tables: Tables { catalog, batch, tasks }, .. } = self;
        let [own, right] = [catalog, &batch.matches[number].catalog]
            .map(|name| state.catalogs.at(name, batch.version));
        let sources = vec![
            state.catalogs.rows_of_batch(own?, batch, batch.version),
            state.catalogs.rows_at(right?, batch.version),
        ];
        let mut plan = Plan { task: tasks[number].clone()?, tiling: state.tiling.clone(), sources };
        if let Some(radii) = self.radii[number].clone()? {
            plan.sources[1].shapes.extremes = Some(radii);
        }
        if let Some(search) = plan.task.left_search().cloned() {
            plan.task = search;
            plan.sources.truncate(1);
        }
        let settled = self.settled.get(number).map_or(&[][..], Vec::as_slice);
        // Another attempt may have committed the batch, and cut it less finely.
        settled.iter().for_each(|&cell| plan.tiling.refine_to(cell));
        let is_settled = |cell: Cell| {
            let before = &settled[..settled.partition_point(|&of| of <= cell)];
            before.last().is_some_and(|of| of.contains(cell))
        };
        let cells = plan.cells_but(is_settled);
        Ok((self.receipts.reader.job(plan, state, self.ticket.clone()), cells))
    }
}

async fn from_group(shared: Vec<SharedPairs>) -> Found {
    let (count, each) = (shared.len(), join_all(shared).await.into_iter().enumerate());
    let found = BTreeMap::from_iter(each.filter_map(|(number, pairs)| Some((number, pairs.ok()?))));
    if found.len() < count {
        metrics::counter!("skyweave_matches_alone_total").increment((count - found.len()) as u64);
    }
    (found, None)
}
