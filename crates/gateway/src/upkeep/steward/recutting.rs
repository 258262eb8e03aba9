//! Having each replica merge or divide its own segments, and putting the results in their place.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::mpsc::unbounded;
use futures::{FutureExt, StreamExt};
use skyweave_batch::Recipe;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Decision, NodeId, Replacement, Segment, State, Version};
use skyweave_protocol::{Errand, Made};
use skyweave_runtime::stagger::staggered;
use tokio::time::{Instant, sleep};

use super::errands::{attend, errand};
use super::pipeline::Job;
use super::plan::{Backlog, Rewrite, Rewrites, ToPurge, UnderWay, Urgency};
use super::purging::{Purging, staging_for};
use super::{Planning, Repairs, Shift, plan};
use crate::view::debt::Debt;
use crate::view::speed::Timing;

/// A cell that has had no rows for about this long is not about to get more.
const SETTLING: Duration = Duration::from_secs(1);

/// Plans come no closer than this, for each one's segments take a file of their own on a node.
const BETWEEN_PLANS: Duration = Duration::from_millis(200);

/// Rewrites that end within this time share an entry.
const GATHERING: Duration = Duration::from_millis(20);

/// What merging remembers from plan to plan.
#[derive(Default)]
pub(super) struct Recutting {
    pub(super) purging: Purging,
    planning: Planning,
    backlog: Backlog,
    /// The latest version a moment ago, and the one that is to follow it from some time on.
    settled: Version,
    settling: Option<(Version, Instant)>,
}

impl Shift<'_> {
    /// Plans, has each node work through its queue, and enters the results, all side by side.
    pub(super) async fn keep_merging(&self) {
        let (start, started) = unbounded();
        let keep_planning = async {
            let mut recutting = Recutting::default();
            loop {
                let planned = self.plan_beside_repair(&mut recutting).await;
                let has_more = planned.map(|(idle, has_more)| {
                    let _ = start.unbounded_send(self.set_to_work(idle).boxed());
                    has_more
                });
                tokio::join!(recutting.planning.rest_after(has_more), sleep(BETWEEN_PLANS));
            }
        };
        let keep_entering = async {
            loop {
                self.pipeline.until_any_has_finished().await;
                sleep(GATHERING).await;
                if let Err(error) = self.enter_finished().await {
                    tracing::warn!(%error, "cannot enter rewritten segments");
                }
            }
        };
        let keep_working = started.buffer_unordered(usize::MAX).collect::<()>().boxed();
        tokio::join!(keep_planning, keep_working, keep_entering);
    }

    /// Does one plan from end to end, for a store that has no background. Says how many rewrites took effect.
    pub(super) async fn recut(
        &self,
        recutting: &mut Recutting,
        state: State,
        urgency: Urgency,
    ) -> Result<usize> {
        let (idle, _) = self.queue(recutting, (state, UnderWay::default()), urgency).await?;
        self.set_to_work(idle).await;
        self.enter_finished().await
    }

    /// Merging gives way to repair, and wholly so while any segment is down to its last copy.
    async fn plan_beside_repair(&self, recutting: &mut Recutting) -> Result<(Vec<NodeId>, bool)> {
        let Repairs { is_urgent, has_last_copies, .. } = *self.repairs.lock();
        if is_urgent && has_last_copies {
            return Ok(Default::default());
        }
        // In this order, whatever is no longer under way is in the state.
        let Some(under_way) = self.pipeline.under_way() else { return Ok((Vec::new(), true)) };
        let state = self.steward.roster.latest().await?;
        if !self.census.lock().await.covers(&state.members) {
            return Ok(Default::default());
        }
        let urgency = if is_urgent { Urgency::BesideRepair } else { Urgency::Usual };
        self.queue(recutting, (state, under_way), urgency).await
    }

    /// Plans some rewrites, and queues them. Gives the nodes that are yet to be set to work, and
    /// whether the next plan should follow soon.
    async fn queue(
        &self,
        Recutting { planning, purging, backlog, settled, settling }: &mut Recutting,
        (state, under_way): (State, UnderWay),
        urgency: Urgency,
    ) -> Result<(Vec<NodeId>, bool)> {
        let (roster, staging) = (&self.steward.roster, staging_for(&state));
        let lease = roster.lease(&state);
        let to_purge = match urgency {
            Urgency::Usual => {
                let cramped = self.census.lock().await.cramped();
                purging.due(self.steward, &state, cramped).await?
            }
            Urgency::Tidying => purging.next_due(self.steward, &state).await?,
            Urgency::InUse(catalog, _) => plan::to_sift(&state, Some(catalog)),
            Urgency::BesideRepair => ToPurge::new(),
        };
        if let Some((version, _)) = settling.take_if(|(_, from)| *from <= Instant::now()) {
            *settled = version;
        }
        settling.get_or_insert_with(|| (state.version(), Instant::now() + SETTLING));
        let (scope, inventory, mut cells) =
            (urgency.scope(*settled), roster.inventory.clone(), std::mem::take(backlog));
        let plan = move |scene: &plan::Scene| {
            let debt =
                inventory.at(&scene.state, |all| Debt::count(&scene.state, all, &scene.upkeep));
            (plan::recut((scene, &debt), (&mut cells, under_way), scope, &to_purge, staging), cells)
        };
        let (Rewrites { all, behind, has_more }, cells) = self.plan(planning, &state, plan).await?;
        if !all.is_empty() {
            let divisions = all.iter().filter(|rewrite| rewrite.recipe.new.len() > 1).count();
            let merges = all.len() - divisions;
            tracing::info!(merges, divisions, behind = behind.len(), "rewriting");
        }
        (*backlog, *self.behind.lock()) = (cells, behind);
        Ok((self.pipeline.add(all, &Arc::new((state, lease))), has_more))
    }

    /// Ends once each of `nodes` has found its queue empty.
    async fn set_to_work(&self, nodes: Vec<NodeId>) {
        let all =
            Vec::from_iter(nodes.into_iter().map(|node| self.work_through_queue(node).boxed()));
        staggered(all).await;
    }

    async fn work_through_queue(&self, node: NodeId) {
        let mut has_failed = false;
        while let Some(mut jobs) = self.pipeline.next_for(node) {
            // A busy node hands back what it has done in time, and is then sent the rest.
            while !jobs.is_empty() {
                let outcomes = if has_failed { None } else { self.run(node, &jobs).await };
                has_failed = outcomes.is_none();
                let outcomes = outcomes.unwrap_or_else(|| vec![None; jobs.len()]);
                for (job, made) in jobs.drain(..outcomes.len()).zip(outcomes) {
                    self.pipeline.note(job, made);
                }
            }
        }
    }

    /// What `node` has made for the first of `jobs`, and for at least one, unless it has failed.
    async fn run(&self, node: NodeId, jobs: &[Arc<Job>]) -> Option<Vec<Option<Vec<Made>>>> {
        let (state, _) = &*jobs.last()?.planned;
        let old = |count| jobs.iter().take(count).flat_map(|job| job.rewrite.recipe.sources());
        let mut recipes = Vec::from_iter(jobs.iter().map(|job| job.rewrite.recipe.clone()));
        Recipe::list_merges_once(&mut recipes);
        let is_pressing = jobs.iter().any(|job| job.rewrite.is_pressing);
        let errand = Errand { is_pressing, ..errand(state, node, recipes, old(jobs.len())) };
        let (bytes, sent) = (old(jobs.len()).map(|segment| segment.bytes).sum(), Instant::now());
        let call = async {
            let peer = self.steward.roster.peer(&state.members, node)?;
            let outcomes = attend(&peer, bytes, peer.far.recut(errand)).await?;
            let is_some = (1..=jobs.len()).contains(&outcomes.len());
            is_some.then_some(outcomes).ok_or_else(|| Error::internal("a node followed no recipe"))
        };
        let outcomes = call.await;
        let done = outcomes.as_ref().map_or(jobs.len(), Vec::len);
        let timing = Timing::new(done, old(done), sent.elapsed());
        // Nodes that have the same cells are about as busy with visits, so it is held against those.
        let mut partners = BTreeSet::from_iter(jobs.iter().flat_map(|job| &job.rewrite.nodes));
        partners.remove(&node);
        let mut census = self.census.lock().await;
        let others = Vec::from_iter(partners.iter().filter_map(|of| census.of(**of).merging.last));
        census.of_mut(node).note_errand(outcomes.is_err());
        // Until the next census says how full it is.
        let made = outcomes.iter().flatten().flatten().flatten();
        let spare_bytes = &mut census.of_mut(node).usage.spare_bytes;
        *spare_bytes = spare_bytes.saturating_sub(made.map(|new| new.bytes).sum());
        census.of_mut(node).merging.note(timing, &others);
        let name = &state.members.get(node).name;
        outcomes.inspect_err(|error| tracing::warn!(node = name, %error, "cannot rewrite")).ok()
    }

    /// Enters the rewrites that all their nodes have done alike, and says how many those were.
    async fn enter_finished(&self) -> Result<usize> {
        let (jobs, mut replacements) = (self.pipeline.take_finished(), Vec::new());
        let mut oldest: Option<&State> = None;
        for job in &jobs {
            let (rewrite, (state, _)) = (&job.rewrite, &*job.planned);
            let made = Vec::from_iter(job.made.lock().drain(..).flatten());
            match replacement(state, rewrite, &made) {
                Some(agreed) => {
                    replacements.push(agreed);
                    oldest = oldest.filter(|of| of.position < state.position).or(Some(state));
                }
                None if made.len() == rewrite.nodes.len() => {
                    self.census.lock().await.set_aside(&rewrite.recipe.old);
                }
                None => {}
            }
        }
        let Some(state) = oldest else { return Ok(0) };
        let (count, epoch) = (replacements.len(), state.calendar.now);
        let replaced = replacements.iter().map(|of| of.old.len() as u64).sum();
        // A new segment takes about twice the bytes that naming an old one does.
        let size = |of: &Replacement| of.old.len() + 2 * of.new.len();
        self.decide_each(state, replacements, size, |some| Decision::Replace(epoch, some)).await?;
        metrics::counter!("skyweave_segments_replaced_total").increment(replaced);
        Ok(count)
    }
}

/// What to put in the ledger, if every node made the same segments, and they have every home row.
fn replacement(state: &State, rewrite: &Rewrite, made: &[Vec<Made>]) -> Option<Replacement> {
    let Rewrite { owner, recipe, nodes, .. } = rewrite;
    let first = made.first().filter(|_| made.len() == nodes.len())?;
    let rows_before: u64 = recipe.old.iter().map(|old| u64::from(old.home_rows)).sum();
    let rows_after: u64 = first.iter().map(|new| u64::from(new.home_rows)).sum();
    let shape =
        |made: &Made| (made.id, made.home_rows, made.margin_rows, made.checksum, made.sifted);
    if made.iter().any(|other| !other.iter().map(shape).eq(first.iter().map(shape)))
        || (!recipe.purges() && rows_after != rows_before)
    {
        metrics::counter!("skyweave_merges_disagreed_total").increment(1);
        tracing::error!(cell = ?recipe.old[0].cell, "rewritten segments do not tally, and are not used");
        return None;
    }
    let segment =
        |&Made { id, cell, versions, home_rows, margin_rows, bytes, sifted, .. }: &Made| {
            let holders = nodes.iter().map(|&node| state.members.holder(node)).collect();
            let shape = recipe.shape;
            Segment {
                id,
                cell,
                versions,
                shape,
                home_rows,
                margin_rows,
                bytes,
                holders,
                log: None,
                sifted,
                merged_through: recipe.merges.as_ref().map_or(Version(0), |all| all.through),
            }
        };
    let old = recipe.old.iter().map(Segment::key).collect();
    Some(Replacement { owner: *owner, old, new: first.iter().map(segment).collect() })
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, Float64Array, RecordBatch};
    use arrow::datatypes::Schema;
    use skyweave_ledger::{Entry, Layout, Member, Position};
    use skyweave_sky::Cell;
    use skyweave_store::{DiskId, SegmentId, fresh_id};

    use super::*;

    #[test]
    fn replicas_that_made_as_many_rows_but_not_the_same_replace_nothing() {
        let member = |name: &str| Member {
            name: name.into(),
            rack: name.into(),
            address: name.into(),
            disk: DiskId(fresh_id()),
        };
        let mut state = State::default();
        state.apply(Position(1), Entry::join(vec![member("a"), member("b")])).unwrap();
        let (id, cell) = (SegmentId::LOWEST, Cell::point(0));
        let ra = Arc::new(Float64Array::from(vec![1.0])) as ArrayRef;
        let rows = RecordBatch::try_from_iter([("ra", ra)]).unwrap();
        let made = |checksum| {
            vec![Made {
                id,
                cell,
                versions: Default::default(),
                home_rows: 1,
                margin_rows: 0,
                bytes: 8,
                checksum,
                sifted: Default::default(),
            }]
        };
        let (layout, old) = (
            Arc::new(Layout::saved(Arc::new(Schema::empty()))),
            vec![Segment::saved(id, cell, &rows)],
        );
        let (shape, places, purged) = Default::default();
        let recipe = Recipe {
            layout,
            shape,
            places,
            old,
            new: vec![(cell, id)],
            purged,
            purged_through: None,
            sifting: Default::default(),
            merges: None,
        };
        let rewrite = Rewrite {
            owner: skyweave_ledger::OwnerId(1),
            recipe,
            nodes: [0, 1].map(NodeId).into_iter().collect(),
            share: Default::default(),
            is_pressing: false,
        };
        assert!(replacement(&state, &rewrite, &[made(1), made(1)]).is_some());
        assert!(replacement(&state, &rewrite, &[made(1), made(2)]).is_none());
    }
}
