//! Having each replica merge or divide its own segments, and putting the results in their place.

use std::collections::{BTreeMap, BTreeSet};

use skyweave_batch::Recipe;
use skyweave_error::Result;
use skyweave_ledger::{Decision, NodeId, Replacement, Segment, State, Version};
use skyweave_protocol::{Errand, Made};
use skyweave_runtime::stagger::staggered_by_size;
use tokio::time::Instant;

use super::errands::{attend, errand};
use super::plan;
use super::plan::{Rewrite, Rewrites, Urgency};
use super::purging::{Purging, staging_for};
use super::{Planning, Shift};
use crate::view::speed::Timing;

/// A recipe carries its catalog's columns.
const BYTES_PER_RECIPE: usize = 1280;

/// Errands may then take this many times as long, or most of a round would go on looking and planning.
const LONGER_WHILE_BEHIND: u32 = 3;

/// What merging remembers from round to round.
#[derive(Default)]
pub(super) struct Recutting {
    pub(super) planning: Planning,
    pub(super) purging: Purging,
    /// The latest version a round ago.
    settled: Version,
    /// Whether the last round merged a crowded cell, and so the next should follow at once.
    pub(super) is_crowded: bool,
}

impl Shift<'_> {
    /// Does one round's rewrites, and says how many took effect.
    pub(super) async fn recut(
        &self,
        Recutting { planning, purging, settled, is_crowded }: &mut Recutting,
        state: &State,
        urgency: Urgency,
    ) -> Result<usize> {
        let staging = staging_for(state);
        let to_purge = match urgency {
            Urgency::Usual => purging.due(self.steward, state).await?,
            Urgency::Tidying => purging.next_due(self.steward, state).await?,
            _ => BTreeSet::new(),
        };
        let settled = std::mem::replace(settled, state.version());
        let scope = urgency.scope(settled);
        let Rewrites { all: rewrites, behind, crowded } = self
            .plan(planning, state, move |scene| plan::recut(scene, scope, &to_purge, staging))
            .await?;
        self.behind.lock().clone_from(&behind);
        *is_crowded = !crowded.is_empty();
        if rewrites.is_empty() {
            return Ok(0);
        }
        let mut shares: BTreeMap<NodeId, Vec<usize>> = BTreeMap::new();
        for (number, rewrite) in rewrites.iter().enumerate() {
            rewrite.nodes.iter().for_each(|&node| shares.entry(node).or_default().push(number));
        }
        let divisions = rewrites.iter().filter(|rewrite| rewrite.recipe.new.len() > 1).count();
        tracing::info!(
            merges = rewrites.len() - divisions,
            divisions,
            behind = behind.len(),
            "rewriting"
        );
        let longer = if scope.divides && !behind.is_empty() { LONGER_WHILE_BEHIND } else { 1 };
        let run = |(&node, numbers): (&NodeId, &Vec<usize>)| {
            let recipes = Vec::from_iter(numbers.iter().map(|&at| &rewrites[at].recipe));
            let is_pressing = behind.contains(&node) || crowded.contains(&node);
            (recipes.len() * BYTES_PER_RECIPE, async move {
                let sent = Instant::now();
                let outcomes = self.run(state, node, &recipes, is_pressing).await;
                let old = recipes.iter().flat_map(|recipe| &recipe.old);
                (outcomes, (node, Timing::new(recipes.len(), old, sent.elapsed() / longer)))
            })
        };
        let calls: Vec<_> = shares.iter().map(run).collect();
        let (all_outcomes, timings): (Vec<_>, BTreeMap<_, _>) =
            staggered_by_size(calls).await.into_iter().unzip();
        let mut made: Vec<Vec<Vec<Made>>> = vec![Vec::new(); rewrites.len()];
        for ((&node, numbers), outcomes) in shares.iter().zip(all_outcomes) {
            // Nodes that have the same cells are about as busy with visits, so it is held against those.
            let mut partners =
                BTreeSet::from_iter(numbers.iter().flat_map(|&at| &rewrites[at].nodes));
            partners.remove(&node);
            let others = Vec::from_iter(partners.into_iter().map(|partner| timings[partner]));
            let mut census = self.census.lock().await;
            census.of_mut(node).note_errand(outcomes.is_err());
            census.of_mut(node).merging.note(timings[&node], &others);
            let outcomes = outcomes.unwrap_or_else(|error| {
                tracing::warn!(node = state.members.get(node).name, %error, "cannot rewrite");
                Vec::new()
            });
            numbers
                .iter()
                .zip(outcomes)
                .for_each(|(&number, outcome)| made[number].extend(outcome));
        }
        let mut replacements = Vec::new();
        for (rewrite, made) in rewrites.iter().zip(&made) {
            match replacement(state, rewrite, made) {
                Some(agreed) => replacements.push(agreed),
                None if made.len() == rewrite.nodes.len() => {
                    self.census.lock().await.set_aside(&rewrite.recipe.old);
                }
                None => {}
            }
        }
        let (count, epoch) = (replacements.len(), state.calendar.now);
        let replaced = replacements.iter().map(|of| of.old.len() as u64).sum();
        // A new segment takes about twice the bytes that naming an old one does.
        let size = |of: &Replacement| of.old.len() + 2 * of.new.len();
        self.decide_each(state, replacements, size, |some| Decision::Replace(epoch, some)).await?;
        metrics::counter!("skyweave_segments_replaced_total").increment(replaced);
        Ok(count)
    }

    async fn run(
        &self,
        state: &State,
        node: NodeId,
        recipes: &[&Recipe],
        is_pressing: bool,
    ) -> Result<Vec<Option<Vec<Made>>>> {
        let old = || recipes.iter().flat_map(|recipe| &recipe.old);
        let errand = errand(state, node, recipes.iter().copied().cloned().collect(), old());
        let errand = Errand { is_pressing, ..errand };
        let peer = self.steward.roster.peer(&state.members, node)?;
        attend(&peer, old().map(|segment| segment.bytes).sum(), peer.far.recut(errand)).await
    }
}

/// What to put in the ledger, if every node made the same segments, and they have every home row.
fn replacement(state: &State, rewrite: &Rewrite, made: &[Vec<Made>]) -> Option<Replacement> {
    let Rewrite { owner, recipe, nodes } = rewrite;
    let first = made.first().filter(|_| made.len() == nodes.len())?;
    let rows_before: u64 = recipe.old.iter().map(|old| u64::from(old.home_rows)).sum();
    let rows_after: u64 = first.iter().map(|new| u64::from(new.home_rows)).sum();
    let shape = |made: &Made| (made.id, made.home_rows, made.margin_rows, made.checksum);
    if made.iter().any(|other| !other.iter().map(shape).eq(first.iter().map(shape)))
        || (recipe.purged.is_empty() && rows_after != rows_before)
    {
        metrics::counter!("skyweave_merges_disagreed_total").increment(1);
        tracing::error!(cell = ?recipe.old[0].cell, "rewritten segments do not tally, and are not used");
        return None;
    }
    let segment = |&Made { id, cell, versions, home_rows, margin_rows, bytes, .. }: &Made| {
        let holders = nodes.iter().map(|&node| state.members.holder(node)).collect();
        let shape = recipe.shape;
        Segment { id, cell, versions, shape, home_rows, margin_rows, bytes, holders, log: None }
    };
    let old = recipe.old.iter().map(Segment::key).collect();
    Some(Replacement { owner: *owner, old, new: first.iter().map(segment).collect() })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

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
            }]
        };
        let (layout, old) = (
            Arc::new(Layout::saved(Arc::new(Schema::empty()))),
            vec![Segment::saved(id, cell, &rows)],
        );
        let (shape, places, purged) = Default::default();
        let recipe = Recipe { layout, shape, places, old, new: vec![(cell, id)], purged };
        let rewrite = Rewrite {
            owner: skyweave_ledger::OwnerId(1),
            recipe,
            nodes: [0, 1].map(NodeId).into_iter().collect(),
        };
        assert!(replacement(&state, &rewrite, &[made(1), made(1)]).is_some());
        assert!(replacement(&state, &rewrite, &[made(1), made(2)]).is_none());
    }
}
