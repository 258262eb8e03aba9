//! Finding the largest radii of a statement's join before it is planned, if its rows have their own.

use std::sync::Arc;

use futures::stream::TryStreamExt;
use skyweave_error::Result;
use skyweave_query::{Plan, Side};
use skyweave_sky::Extremes;

use super::dispatch::Job;
use crate::gateway::Gateway;

impl Gateway {
    /// Gives each side of `job` that has radii of its own the extremes of those.
    pub(super) async fn scout(self: &Arc<Self>, job: &mut Job) -> Result<()> {
        for side in [Side::Left, Side::Right] {
            let Some(plan) = job.plan.scout(side)? else { continue };
            let (search, cells) = self.with_cells(job.step(plan, job.uploads.clone())).await?;
            let (mut replies, mut extremes) = (self.dispatch(search, cells), Extremes::default());
            while let Some(reply) = replies.try_next().await? {
                reply.batches.iter().for_each(|found| Plan::note_scouted(&mut extremes, found));
            }
            job.plan.sources[side as usize].shapes.extremes = Some(Arc::new(extremes));
        }
        Ok(())
    }
}
