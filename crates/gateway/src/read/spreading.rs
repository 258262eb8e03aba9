//! Carrying out a match whose left rows are [spread](skyweave_query::Task::spread) over the cells.
//!
//! This is a short cut, and gives no row until it is sure to finish. If it would take too much of the
//! gateway's memory, the left rows are matched in their own cells, whose nodes fetch what they lack.

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use skyweave_error::{Error, Result};
use skyweave_ledger::Segment;
use skyweave_protocol::Reply;
use skyweave_query::{Carried, Join, MOST_SPREAD_BYTES, Piece};
use skyweave_runtime::lane::Lane;
use skyweave_runtime::shelf::Kept;
use skyweave_sky::{Angle, Cell};
use skyweave_store::batch_bytes;

use super::Reader;
use super::dispatch::Job;
use crate::sharing::{Holding, Ticket};

/// So many left rows are spread or joined in a millisecond or two at such a radius. That is not worth another thread.
pub(crate) const MOST_QUICK_ROWS: usize = 4096;
pub(crate) const WIDEST_QUICK_RADIUS: Angle = Angle::from_arcsec(60.0);

/// So much is copied in less time than it takes to hand the work to another thread.
const SMALL_UPLOAD_BYTES: usize = 512 << 10;

type Replies = BoxStream<'static, Result<Reply>>;

/// Something that is charged to its user's share of the gateway's memory.
pub(crate) type Charged<T> = (T, Vec<Holding>);

impl Reader {
    /// The answer for the left rows of `cells`, by whichever way moves fewer rows.
    pub(crate) fn carry_out(self: &Arc<Self>, job: Job, cells: Vec<Cell>) -> Replies {
        let Some(rounds) = job.plan.rounds(&cells).filter(|_| job.saving.is_none()) else {
            return self.dispatch(job, cells);
        };
        let (reader, job, count) = (self.clone(), Arc::new(job), rounds.len() as f64);
        let round = move |(before, cells): (usize, Vec<Cell>)| {
            let (reader, job) = (reader.clone(), job.clone());
            async move {
                let replies = reader.try_spreading(&job, &cells).await?.unwrap_or_else(|| {
                    reader.dispatch(job.step(job.plan.clone(), job.uploads.clone()), cells)
                });
                let overall = move |of: Reply| Reply {
                    progress: (before as f64 + of.progress) / count,
                    ..of
                };
                Ok::<_, Error>(replies.map_ok(overall))
            }
        };
        stream::iter(rounds.into_iter().enumerate()).then(round).try_flatten().boxed()
    }

    async fn try_spreading(self: &Arc<Self>, job: &Job, cells: &[Cell]) -> Result<Option<Replies>> {
        let Some(rows) = self.left_rows(job, cells).await? else { return Ok(None) };
        let Some((left, held)) = self.spread(job, &rows.0).await? else { return Ok(None) };
        drop(rows);
        let kept = |rows: &RecordBatch| Kept {
            rows: rows.clone().into(),
            scratch: self.sorter.scratch.share(),
        };
        let carried = left.rows.iter().map(|(id, rows)| (*id, Arc::new(kept(rows)))).collect();
        let replies =
            self.dispatch(job.step(job.plan.spread(&left, cells)?, carried), left.cells());
        let task = job.plan.task.clone();
        if task.binding().query.join.as_ref().is_some_and(Join::is_every_pair) {
            let while_held = move |_: &Result<Reply>| {
                let _held = &held;
            };
            return Ok(Some(replies.inspect(while_held).boxed()));
        }
        let Some((answers, held)) = collect(replies, &job.ticket).await? else { return Ok(None) };
        let Piece { batches, rows, .. } =
            self.lane_of(job).compute(move || task.meet(&answers)).await?;
        let reply = Reply { batches, rows, progress: 1.0, ..Reply::default() };
        Ok(Some(stream::iter([(reply, held)]).map(|(reply, _)| Ok(reply)).boxed()))
    }

    /// The left rows of `cells`, as they are carried, unless they are too many to hold.
    pub(crate) async fn left_rows(
        self: &Arc<Self>,
        job: &Job,
        cells: &[Cell],
    ) -> Result<Option<Charged<RecordBatch>>> {
        if let Some(rows) = small_upload(job, cells)? {
            return Ok(job.ticket.hold_rows(batch_bytes(&rows)).map(|held| (rows, vec![held])));
        }
        let search = job.step(job.plan.left_rows()?, job.uploads.clone());
        let (task, replies) = (search.plan.task.clone(), self.dispatch(search, cells.to_vec()));
        let Some((batches, held)) = collect(replies, &job.ticket).await? else { return Ok(None) };
        Ok(Some((
            self.lane_of(job).compute(move || Carried::in_order(&task, &batches)).await?,
            held,
        )))
    }

    /// A segment of the left `rows` for each cell that they reach, unless the copies are too many.
    pub(crate) async fn spread(
        &self,
        job: &Job,
        rows: &RecordBatch,
    ) -> Result<Option<Charged<Carried>>> {
        let Some(radius) = job.plan.wide_radius() else { return Ok(None) };
        let (rows, versions, tiling) =
            (rows.clone(), job.plan.sources[0].versions, job.plan.tiling.clone());
        let is_quick = rows.num_rows() <= MOST_QUICK_ROWS && radius.angle() <= WIDEST_QUICK_RADIUS;
        let spread = move || Carried::spread(&rows, versions, &tiling, radius);
        let spread = if is_quick { spread() } else { self.lane_of(job).compute(spread).await };
        Ok(spread?.and_then(|left| {
            let held = job.ticket.hold_rows(left.rows.values().map(batch_bytes).sum())?;
            Some((left, vec![held]))
        }))
    }

    pub(crate) fn lane_of(&self, job: &Job) -> Lane {
        self.view.workers.lane(job.plan.task.is_receipt()).on_behalf_of(&job.asker())
    }
}

/// The left rows of `cells`, if they are whole segments of a small upload, and so need no search.
fn small_upload(job: &Job, cells: &[Cell]) -> Result<Option<RecordBatch>> {
    let Some(segments) = job.plan.whole_uploads(cells) else { return Ok(None) };
    let (mut parts, mut bytes) = (Vec::new(), 0);
    for segment in &segments {
        let Some(Kept { rows, .. }) = job.uploads.get(&segment.id).map(Arc::as_ref) else {
            return Ok(None);
        };
        bytes += rows.bytes();
        if rows.is_spilled() || bytes > SMALL_UPLOAD_BYTES {
            return Ok(None);
        }
        parts.push(rows.load()?);
    }
    let join =
        |first: &&Segment| Carried::end_to_end(&job.plan.task, &parts, first.versions.oldest);
    segments.first().map(join).transpose()
}

/// All the rows of `replies`, unless they are too many to hold.
async fn collect(
    mut replies: Replies,
    ticket: &Ticket,
) -> Result<Option<Charged<Vec<RecordBatch>>>> {
    let (mut all, mut held, mut all_bytes) = (Vec::new(), Vec::new(), 0);
    while let Some(Reply { batches, .. }) = replies.try_next().await? {
        let bytes: usize = batches.iter().map(batch_bytes).sum();
        all_bytes += bytes;
        // They are copied twice: once to be joined up, and once to be put in order.
        match ticket.hold_rows(3 * bytes).filter(|_| all_bytes <= MOST_SPREAD_BYTES) {
            Some(holding) => held.push(holding),
            None => return Ok(None),
        }
        all.extend(batches);
    }
    Ok(Some((all, held)))
}
