//! Finding the tables of a stored batch's receipt.
//!
//! Its group may bring them. Otherwise the small ones are found [together](super::together). Any that
//! are left are each found as a query would be, as fast as the sender reads.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::future::{FutureExt, join_all, ready};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use skyweave_error::Result;
use skyweave_ledger::{Batch, State};
use skyweave_protocol::Sequel;
use skyweave_query::{PIECE_BYTES, Plan, Task};
use skyweave_sky::Cell;

use super::Receipts;
use super::group_matches::SharedPairs;
use super::together::{Left, Matching};
use crate::read::dispatch::Job;
use crate::sharing::{Room, Ticket};
use crate::view::leases::Lease;

/// A batch may name any number of catalogs, and each that is being matched holds a piece or more.
const CATALOGS_AT_ONCE: usize = 4;

/// More rows, or more pairs, are better shared among many cores than sent in few requests.
const MOST_ROWS_TOGETHER: u64 = 20_000;
const MOST_BYTES_TOGETHER: usize = PIECE_BYTES;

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
    /// For each table, the cells whose left rows' pairs the sender has already, in order.
    pub(super) settled: Vec<Vec<Cell>>,
    pub(super) state: State,
    pub(super) ticket: Arc<Ticket>,
    pub(super) _lease: Lease,
}

impl Finding {
    /// The pairs of all the tables. If the batch had a group, that has `shared` some or all of them.
    pub(super) fn pairs(self, shared: Vec<SharedPairs>) -> BoxStream<'static, Result<Sequel>> {
        let pairs = async move {
            let (found, room) = match shared.is_empty() {
                false => from_group(shared).await,
                true => self.together().await.unwrap_or_else(|error| {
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
            self.job(number).map(|(job, cells)| self.receipts.reader.carry_out(job, cells));
        let replies = stream::iter([replies]).try_flatten().try_filter(|of| ready(of.rows > 0));
        let mut has_failed = false;
        let until_failed =
            replies.take_while(move |of| ready(!std::mem::replace(&mut has_failed, of.is_err())));
        until_failed.map(move |reply| Sequel::of_reply(number, reply)).boxed()
    }

    async fn together(&self) -> Result<Found> {
        let Self { receipts, tables: Tables { batch, tasks, .. }, .. } = self;
        if tasks.len() < 2 || batch.fingerprint.rows > MOST_ROWS_TOGETHER {
            return Ok(Found::default());
        }
        let (mut lefts, mut room_bytes) = (BTreeMap::new(), MOST_BYTES_TOGETHER);
        let (mut numbers, mut matchings) = (Vec::new(), Vec::new());
        for number in 0..tasks.len() {
            let (job, cells) = self.job(number)?;
            let matching = if job.plan.wide_radius().is_none() {
                Some(Matching::new(job, &cells, Arc::default()))
            } else if self.settled.get(number).is_some_and(|settled| !settled.is_empty()) {
                None
            } else {
                // No cell of these wide matches is settled, so all of them have the same left rows.
                let left = match lefts.entry(job.plan.task.columns_carried()) {
                    Entry::Occupied(known) => known.into_mut(),
                    Entry::Vacant(new) => {
                        new.insert(receipts.reader.left_rows(&job, &cells).await?.map(Left::from))
                    }
                };
                let Some(left) = left else { continue };
                receipts.spread_matching(&job, &cells, left).await?
            };
            if let Some(matching) = matching
                && let Some(rest) = room_bytes.checked_sub(matching.expected_bytes())
            {
                room_bytes = rest;
                numbers.push(number);
                matchings.push(matching);
            }
        }
        let (answers, room) = receipts.match_together(matchings).await?;
        let whole = numbers.into_iter().zip(answers).filter_map(|(at, pairs)| Some((at, pairs?)));
        Ok((whole.collect(), room))
    }

    /// The job for one table, and the cells that are not settled.
    fn job(&self, number: usize) -> Result<(Job, Vec<Cell>)> {
        let Self { state, tables: Tables { catalog, batch, tasks }, .. } = self;
        let [own, right] = [catalog, &batch.matches[number].catalog]
            .map(|name| state.catalogs.at(name, batch.version));
        let sources = vec![own?.only(batch), right?.at(batch.version)];
        let mut plan = Plan { task: tasks[number].clone()?, tiling: state.tiling.clone(), sources };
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
