//! Carrying out a match that keeps the rows of both sides, as [two matches](skyweave_query::Plan::halves).

use std::sync::Arc;

use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use skyweave_error::{Result, invalid};
use skyweave_protocol::{Reply, Want};
use skyweave_sky::Cell;

use super::Reader;
use super::dispatch::Job;
use super::saving::Saving;

impl Reader {
    /// The jobs whose answers add up to that of `job`. For any other query, that is the job itself.
    pub(super) async fn in_parts(&self, job: Job, want: Want) -> Result<Vec<Job>> {
        if !job.plan.task.binding().keeps_both() {
            return Ok(vec![job]);
        } else if want == Want::Survey {
            return Err(invalid!(
                "a match that keeps both sides cannot be partial; keep 'left', or allow no partial answer"
            ));
        }
        let plan = job.plan.clone();
        let halves = self.lane_of(&job).compute(move || plan.halves()).await?;
        Ok(halves.map(|half| job.step(half, job.uploads.clone())).into())
    }

    /// The answers for the cells of each of `parts`, one after the other.
    pub(super) fn carry_out_parts(
        self: &Arc<Self>,
        parts: Vec<(Job, Vec<Cell>)>,
        saving: Option<Arc<Saving>>,
    ) -> BoxStream<'static, Result<Reply>> {
        let count = parts.len() as f64;
        let answer = |(before, (job, cells)): (usize, (Job, _))| {
            let overall = move |reply: Reply| Reply {
                progress: (before as f64 + reply.progress) / count,
                ..reply
            };
            self.carry_out(job.storing_for(saving.clone()), cells).map_ok(overall)
        };
        stream::iter(Vec::from_iter(parts.into_iter().enumerate().map(answer))).flatten().boxed()
    }
}
