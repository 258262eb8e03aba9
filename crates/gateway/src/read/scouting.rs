//! Finding the largest radii of a join before it is planned, if its rows have their own.

use std::ops::Range;
use std::sync::Arc;

use futures::stream::TryStreamExt;
use skyweave_error::Result;
use skyweave_protocol::Want;
use skyweave_query::{Plan, Side, Source};
use skyweave_sky::{Cell, Extremes, Key};

use super::Reader;
use super::dispatch::Job;

impl Reader {
    /// Gives each side of `job` that has radii of its own the extremes of those.
    ///
    /// A left catalog's rows that are `missing` from the answer need none. Every right row does, for
    /// it might reach a left row anywhere.
    pub(super) async fn scout(
        self: &Arc<Self>,
        job: &mut Job,
        want: Want,
        missing: &[Range<Key>],
    ) -> Result<()> {
        for side in [Side::Left, Side::Right] {
            let Some(plan) = job.plan.scout(side)? else { continue };
            let (search, mut cells) = self.with_cells(job.step(plan, job.uploads.clone())).await?;
            if let (Side::Left, Source::Catalog(_)) = (side, &job.plan.task.binding().query.left) {
                let missing = match want {
                    Want::Survey => &self.survey(&search, cells.clone()).await?,
                    _ => missing,
                };
                cells.retain(|cell| !is_wholly_in(*cell, missing));
            }
            let extremes = self.add_scouted(Extremes::default(), search, cells).await?;
            job.plan.sources[side as usize].shapes.extremes = Some(Arc::new(extremes));
        }
        Ok(())
    }

    /// `extremes` with all that a `scout` finds in these `cells`.
    pub(crate) async fn add_scouted(
        self: &Arc<Self>,
        mut extremes: Extremes,
        scout: Job,
        cells: Vec<Cell>,
    ) -> Result<Extremes> {
        scout.plan.check_unit_of_radii()?;
        let mut replies = self.dispatch(scout, cells);
        while let Some(reply) = replies.try_next().await? {
            reply.batches.iter().for_each(|found| Plan::note_scouted(&mut extremes, found));
        }
        Ok(extremes)
    }
}

fn is_wholly_in(cell: Cell, ranges: &[Range<Key>]) -> bool {
    let Range { start, end } = cell.keys();
    let next = ranges.get(ranges.partition_point(|keys| keys.end <= start));
    next.is_some_and(|keys| keys.start <= start && end <= keys.end)
}
