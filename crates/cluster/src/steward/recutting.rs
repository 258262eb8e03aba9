//! Having each replica merge or divide its own segments, and putting the results in their place.

use std::collections::BTreeMap;

use futures::future::join_all;
use skyweave_batch::Recipe;
use skyweave_error::Result;
use skyweave_ledger::{Decision, NodeId, Replacement, Segment, State};
use skyweave_protocol::Made;
use skyweave_store::StagingId;
use tokio::time::Instant;

use super::Shift;
use super::errands::{attend, errand};
use super::plan::{self, Rewrite, Scope};

/// Keeps each entry small enough not to hold up commits.
const REPLACEMENTS_PER_ENTRY: usize = 256;

impl Shift<'_> {
    /// Says how many rewrites took effect. Cells that have split are divided only if it `divides`.
    pub(super) async fn recut(&mut self, state: &State, divides: bool) -> Result<usize> {
        let (settled, staging) = (self.settled, StagingId::fresh());
        let scope = Scope { settled, divides, per_node: self.recutting.items };
        let rewrites = self.plan(state, move |scene| plan::recut(scene, scope, staging)).await?;
        if rewrites.is_empty() {
            return Ok(0);
        }
        let mut shares: BTreeMap<NodeId, Vec<usize>> = BTreeMap::new();
        for (number, rewrite) in rewrites.iter().enumerate() {
            rewrite.nodes.iter().for_each(|&node| shares.entry(node).or_default().push(number));
        }
        let divisions = rewrites.iter().filter(|rewrite| rewrite.recipe.new.len() > 1).count();
        tracing::info!(merges = rewrites.len() - divisions, divisions, "rewriting");
        let run = |(&node, numbers): (&NodeId, &Vec<usize>)| {
            self.run(state, node, numbers.iter().map(|&at| &rewrites[at].recipe).collect())
        };
        let calls: Vec<_> = shares.iter().map(run).collect();
        let (sent, all_outcomes) = (Instant::now(), join_all(calls).await);
        self.recutting.note(shares.values().map(Vec::len).max().unwrap_or(0), sent.elapsed());
        let mut made: Vec<Vec<Vec<Made>>> = vec![Vec::new(); rewrites.len()];
        for ((&node, numbers), outcomes) in shares.iter().zip(all_outcomes) {
            self.census.of_mut(node).note_errand(outcomes.is_err());
            let outcomes = outcomes.unwrap_or_else(|error| {
                tracing::warn!(node = state.members.get(node).name, %error, "cannot rewrite");
                Vec::new()
            });
            numbers
                .iter()
                .zip(outcomes)
                .for_each(|(&number, outcome)| made[number].extend(outcome));
        }
        let agreed =
            rewrites.iter().zip(&made).filter_map(|(of, made)| replacement(state, of, made));
        let replacements: Vec<_> = agreed.collect();
        for some in replacements.chunks(REPLACEMENTS_PER_ENTRY) {
            self.decide(Decision::Replace(state.calendar.now, some.to_vec())).await?;
            let replaced = some.iter().map(|replacement| replacement.old.len() as u64).sum();
            metrics::counter!("skyweave_segments_replaced_total").increment(replaced);
        }
        Ok(replacements.len())
    }

    async fn run(
        &self,
        state: &State,
        node: NodeId,
        recipes: Vec<&Recipe>,
    ) -> Result<Vec<Option<Vec<Made>>>> {
        let old = || recipes.iter().flat_map(|recipe| &recipe.old);
        let errand = errand(state, node, recipes.iter().copied().cloned().collect(), old());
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
    let shape = |made: &Made| (made.id, made.home_rows, made.margin_rows);
    if made.iter().any(|other| !other.iter().map(shape).eq(first.iter().map(shape)))
        || (recipe.purged.is_empty() && rows_after != rows_before)
    {
        tracing::error!(cell = ?recipe.old[0].cell, "rewritten segments do not tally, and are not used");
        return None;
    }
    let segment = |&Made { id, cell, home_rows, margin_rows, bytes }: &Made| {
        let holders = nodes.iter().map(|&node| state.members.holder(node)).collect();
        Segment { id, cell, versions: recipe.versions(), home_rows, margin_rows, bytes, holders }
    };
    let old = recipe.old.iter().map(Segment::key).collect();
    Some(Replacement { owner: *owner, old, new: first.iter().map(segment).collect() })
}
