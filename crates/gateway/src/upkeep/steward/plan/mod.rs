//! What the steward should do, as plain functions of what it sees.

mod amiss;
mod backlog;
mod board;
mod cramped;
mod evening;
mod gather;
mod of_cell;
mod rearrange;
mod recut;
mod repair;
mod returns;
mod sifting;
#[cfg(test)]
mod tests;
mod weights;

use std::time::Duration;

use skyweave_ledger::{NodeId, Nodes, Placement, Segment, State, Status};
use skyweave_sky::TilingPolicy;
use tokio::time::Instant;

use self::amiss::Amiss;
pub(super) use self::backlog::Backlog;
pub(super) use self::rearrange::{Mood, rearrange};
pub(super) use self::recut::{
    MOST_REWRITES, Rewrite, Rewrites, ToPurge, UnderWay, Urgency, is_untidy, is_worth_merging,
    recut,
};
pub(super) use self::repair::{Mend, Noticed, out_of_reach, repair};
pub(super) use self::sifting::to_sift;
pub(super) use self::weights::Weights;
use super::Upkeep;
use crate::view::census::Census;

/// A node that fails an errand gets no other for this long, so that it cannot hold up every round.
const SHUNNED_FOR: Duration = Duration::from_secs(30);

/// All that a plan may depend on.
pub(super) struct Scene {
    pub(super) state: State,
    pub(super) census: Census,
    pub(super) now: Instant,
    pub(super) upkeep: Upkeep,
    pub(super) tiling: TilingPolicy,
}

impl Scene {
    fn answers(&self, node: NodeId) -> bool {
        self.census.of(node).absence.is_none()
    }

    /// Whether `node` answers, or has been silent for less than `patience`.
    fn is_expected(&self, node: NodeId, patience: Duration) -> bool {
        self.census.of(node).absence.as_ref().is_none_or(|(_, since)| self.now - *since < patience)
    }

    /// Whether `node` can be given more to store.
    fn is_open(&self, node: NodeId) -> bool {
        self.answers(node)
            && self.state.members.status(node) == Status::Serving
            && !self.census.of(node).is_cramped()
            && !self.has_failed(node)
    }

    /// Whether `node` has lately failed an errand.
    fn has_failed(&self, node: NodeId) -> bool {
        self.census.of(node).failing.is_some_and(|(_, last)| self.now - last < SHUNNED_FOR)
    }

    fn merges_slowly(&self, node: NodeId) -> bool {
        self.census.of(node).merging.is_slow(self.now)
    }

    /// Whether `node` is silent or failing, but not for so long that others should stand in for it.
    fn is_awaited(&self, node: NodeId) -> bool {
        let patience = self.upkeep.repair_after;
        if !self.answers(node) {
            return self.is_expected(node, patience);
        }
        let failing = self.census.of(node).failing;
        self.has_failed(node) && failing.is_some_and(|(first, _)| self.now - first < patience)
    }

    /// Whether `segment` can be merged or divided. One that cannot must hold nothing else up.
    fn can_rewrite(&self, segment: &Segment) -> bool {
        !self.census.is_unmergeable(segment)
            && !self.census.sources(&self.state.members, segment).is_empty()
    }

    /// Where `segment` should be, given the nodes that can be `counted` on to have it:
    /// on its own nodes, and on the same stand-ins as a new batch would choose.
    fn wanted(&self, segment: &Segment, counted: &[NodeId]) -> Nodes {
        self.wanted_among(segment, counted, |_| true)
    }

    /// The same, if only those nodes may be given a copy that `have_time`.
    fn wanted_among(
        &self,
        segment: &Segment,
        counted: &[NodeId],
        have_time: impl Fn(NodeId) -> bool,
    ) -> Nodes {
        let members = &self.state.members;
        let will_do = |node: NodeId| {
            (self.is_open(node) && have_time(node))
                || (counted.contains(&node) && members.status(node) == Status::Serving)
        };
        let (cell, own) = (segment.cell, &self.state.own_nodes(segment).unwrap_or_default());
        let mut wanted: Nodes = own.iter().copied().filter(|&node| will_do(node)).collect();
        members.make_safe(&mut wanted, counted.iter().chain(members.pods().around(own)), |node| {
            will_do(node).then(|| (!counted.contains(&node), Placement::affinity(cell, node)))
        });
        wanted
    }
}
