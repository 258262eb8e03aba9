//! Which segments to merge, and which to divide among the children of a cell that has split.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use skyweave_batch::{Recipe, Sifting};
use skyweave_ledger::{
    Catalog, Merges, NodeId, Nodes, Owner, OwnerId, Segment, Shape, State, Version,
};
use skyweave_sky::{Cell, Tiling};
use skyweave_store::{SegmentId, StagingId};

use super::Scene;
use super::backlog::{Backlog, Place, sorters};
use super::cramped::{Unwritten, nodes_to_free};
use super::gather::gather;
use super::of_cell::{BYTES_PER_NODE, MOST_UNMERGED, OVERHEAD_PER_NODE, OfCell};
use super::sifting::{sifting, to_sift};
use crate::view::debt::{Debt, FEWEST_MERGED};

/// The most that one plan has.
pub(in crate::upkeep::steward) const MOST_REWRITES: usize = 2048;

/// Merges give way to visits and queries, but a cell that has waited for this long is merged without rests.
const LONGEST_GIVING_WAY: Duration = Duration::from_secs(300);

/// A cell that has split further is divided in steps, each into 64 cells at most.
const ORDERS_PER_STEP: u8 = 3;

/// An embedded store is merged as it opens, once that would rid it of this many segments.
const UNTIDY_SEGMENTS: usize = 256;

/// One that is taking batches is merged sooner, for each of their matches opens the small segments.
const UNTIDY_SEGMENTS_IN_USE: usize = 32;

/// What is replaced meanwhile stays on the disk, so larger segments are left for the next opening.
const LARGEST_MERGED_IN_USE: u64 = 4 << 20;

/// Each match in a cell with this many segments to merge spends most of its time on opening them.
/// The longest run of visits to one field in an ordinary night leaves about half as many.
const SEGMENTS_OF_A_CROWDED_CELL: usize = 200;

/// One plan's rewrites.
pub(in crate::upkeep::steward) struct Rewrites {
    pub(in crate::upkeep::steward) all: Vec<Rewrite>,
    /// The nodes on which merging has fallen far behind.
    pub(in crate::upkeep::steward) behind: Vec<NodeId>,
    /// Whether some cell had to wait for want of room, or is so crowded that it will need another turn.
    pub(in crate::upkeep::steward) has_more: bool,
}

/// A recipe, and the nodes that are each to follow it.
pub(in crate::upkeep::steward) struct Rewrite {
    pub(in crate::upkeep::steward) owner: OwnerId,
    pub(in crate::upkeep::steward) recipe: Recipe,
    pub(in crate::upkeep::steward) nodes: Nodes,
    /// What it takes of each node.
    pub(in crate::upkeep::steward) share: Share,
    /// Whether its nodes are to do it without rests, even while visits come.
    pub(in crate::upkeep::steward) is_pressing: bool,
}

/// The rewrites of earlier plans that are not over.
#[derive(Default)]
pub(in crate::upkeep::steward) struct UnderWay {
    pub(in crate::upkeep::steward) places: BTreeSet<Place>,
    /// What each node has yet to be sent.
    pub(in crate::upkeep::steward) shares: BTreeMap<NodeId, Share>,
    pub(in crate::upkeep::steward) unwritten: Unwritten,
}

/// The segments that are rewritten even if there is nothing to merge them with.
pub(in crate::upkeep::steward) type ToPurge = BTreeMap<SegmentId, Place>;

/// What one plan may take on.
#[derive(Clone, Copy)]
pub(in crate::upkeep::steward) struct Scope {
    /// A cell with rows newer than this may be about to get more.
    pub(in crate::upkeep::steward) settled: Version,
    /// Whether to divide the segments of cells that have split, and to gather tiny ones.
    pub(in crate::upkeep::steward) divides: bool,
    /// If this is set, only the smaller segments of that catalog are merged, and none newer than `settled`.
    pub(in crate::upkeep::steward) only: Option<OwnerId>,
}

/// Why the steward is merging.
#[derive(Clone, Copy)]
pub(in crate::upkeep::steward) enum Urgency {
    /// It has nothing more urgent to do.
    Usual,
    /// Endangered segments are being copied. Only cells with many segments are merged, or their
    /// queries would grow ever slower.
    BesideRepair,
    /// Nobody else is using the store, or it is full, so no cell is about to get more rows.
    Tidying,
    /// An embedded store is taking batches for this catalog. One of them waits for the merging, which
    /// leaves out what came after this version, or other senders could keep it going for ever.
    InUse(OwnerId, Version),
}

impl Urgency {
    pub(in crate::upkeep::steward) fn scope(self, a_moment_ago: Version) -> Scope {
        let (settled, divides) = match self {
            Self::Usual => (a_moment_ago, true),
            Self::BesideRepair => (Version(0), false),
            Self::Tidying => (Version(u64::MAX), false),
            Self::InUse(_, through) => (through, false),
        };
        let only = if let Self::InUse(catalog, _) = self { Some(catalog) } else { None };
        Scope { settled, divides, only }
    }
}

/// Some of one node's next errand.
#[derive(Clone, Copy, Default)]
pub(in crate::upkeep::steward) struct Share {
    rewrites: usize,
    bytes: u64,
    pub(super) overhead_bytes: usize,
}

impl Share {
    pub(in crate::upkeep::steward) fn add(&mut self, other: Self) {
        self.rewrites += other.rewrites;
        self.bytes += other.bytes;
        self.overhead_bytes += other.overhead_bytes;
    }
}

/// What to rewrite now, beside what is under way. The new segments are numbered in `staging`.
pub(in crate::upkeep::steward) fn recut(
    (scene, debt): (&Scene, &Debt),
    (backlog, mut under_way): (&mut Backlog, UnderWay),
    scope: Scope,
    to_purge: &ToPurge,
    staging: StagingId,
) -> Rewrites {
    let Scene { state, census, now, .. } = scene;
    backlog.catch_up(scene, to_purge.values().copied().collect());
    let (behind, mut sorters) = (backlog.behind(), sorters(state));
    let mut names = (0..).map(|at| staging.segment(at));
    let (mut all, mut has_more) = match scope.divides {
        true => gather(scene, (backlog, &mut under_way), &mut sorters, scope.settled, &mut names),
        false => Default::default(),
    };
    let UnderWay { places, mut shares, mut unwritten } = under_way;
    let is_full = |shares: &BTreeMap<NodeId, Share>, node: &NodeId| {
        shares.get(node).is_some_and(|share| {
            share.rewrites >= census.of(*node).merging.pace.items
                || share.bytes >= BYTES_PER_NODE
                || share.overhead_bytes >= OVERHEAD_PER_NODE
        })
    };
    for (place @ (id, cell), waiting) in backlog.in_order(*now) {
        // In a backlog this rules out nearly all, without a look at each segment.
        let is_in_the_way = |node: &NodeId| is_full(&shares, node) && !scene.merges_slowly(*node);
        if all.len() >= MOST_REWRITES
            || state.placement.nodes(cell).is_some_and(|own| own.iter().any(is_in_the_way))
        {
            has_more = true;
            continue;
        }
        let is_free = !is_taken(&places, place) && scope.only.is_none_or(|only| only == id);
        let Some(sorter) = sorters.get_mut(&id).filter(|_| is_free) else { continue };
        let (owner, slows_senders) = (sorter.owner, debt.is_pressing(sorter.owner.name));
        let is_division = scope.divides && waiting.divides;
        let will_do = |segment: &&Segment| {
            let is_early = segment.versions.newest <= scope.settled;
            let is_small = segment.bytes <= LARGEST_MERGED_IN_USE;
            // Expired tombstones are about to go. A copy would outlast them, in a pack that counts as purged.
            let is_spent = owner.catalog.is_some_and(Catalog::is_tombstones)
                && segment.versions.newest <= state.calendar.horizon;
            (scope.only.is_none() || (is_early && (is_small || to_purge.contains_key(&segment.id))))
                && !is_spent
                && scene.can_rewrite(segment)
        };
        for kind in sorter.kinds(owner.segments.cut_for(cell).filter(will_do)) {
            // An unfinished load is always about to get more rows.
            let is_settled = owner.catalog.is_some()
                && kind.segments.iter().all(|segment| segment.versions.newest <= scope.settled);
            let enough = if is_settled || slows_senders { FEWEST_MERGED } else { MOST_UNMERGED };
            let alone = kind.segments.iter().find(|segment| to_purge.contains_key(&segment.id));
            let old = if is_division {
                &kind.segments[..kind.fitting(|_, _| true).max(1)]
            } else if kind.mergeable().len() >= enough.min(kind.most_merged()) {
                kind.mergeable()
            } else {
                let Some(alone) = alone else { continue };
                std::slice::from_ref(alone)
            };
            let is_crowded =
                owner.catalog.is_some() && kind.segments.len() >= SEGMENTS_OF_A_CROWDED_CELL;
            let usual =
                nodes_for(scene, cell, old, is_crowded || slows_senders).map(|it| (old, it));
            let to_free_room = || {
                let nodes = nodes_to_free(scene, cell, alone?, &unwritten)?;
                Some((std::slice::from_ref(alone?), nodes))
            };
            let Some((old, nodes)) = usual.or_else(to_free_room) else { continue };
            let has_room = !nodes.iter().any(|node| is_full(&shares, node));
            has_more |= is_crowded || !has_room;
            if !has_room {
                continue;
            }
            let cells =
                if is_division { parts(&state.tiling, cell, ORDERS_PER_STEP) } else { vec![cell] };
            let new = Vec::from_iter(cells.into_iter().zip(&mut names));
            let sifting = sifting(state, owner, old, names.by_ref().take(new.len()));
            let (recipe, share) = recipe(state, owner, (&kind, old), (new, sifting));
            if !recipe.sources().skip(old.len()).all(|tombstones| scene.can_rewrite(tombstones)) {
                continue;
            }
            nodes.iter().for_each(|&node| shares.entry(node).or_default().add(share));
            let is_pressing = is_crowded
                || nodes.iter().any(|node| behind.contains(node))
                || (*now - waiting.since >= LONGEST_GIVING_WAY && old.len() >= MOST_UNMERGED);
            let rewrite = Rewrite { owner: id, recipe, nodes, share, is_pressing };
            rewrite.add_to(&mut unwritten);
            all.push(rewrite);
        }
    }
    all.iter().for_each(|rewrite| backlog.note_planned(rewrite.place(), *now));
    Rewrites { all, behind, has_more }
}

impl Rewrite {
    pub(in crate::upkeep::steward) fn add_to(&self, unwritten: &mut Unwritten) {
        self.nodes.iter().for_each(|&node| *unwritten.entry(node).or_default() += self.share.bytes);
    }

    pub(in crate::upkeep::steward) fn place(&self) -> Place {
        (self.owner, self.recipe.gathered_cell().unwrap_or(self.recipe.old[0].cell))
    }
}

/// Whether one of the `places` that are being rewritten is this one, or contains it.
pub(super) fn is_taken(places: &BTreeSet<Place>, (owner, cell): Place) -> bool {
    cell.ancestors().chain([cell]).any(|cell| places.contains(&(owner, cell)))
}

/// How to make `new` segments of `old` ones of this `kind`, and what that takes of a node.
pub(super) fn recipe(
    state: &State,
    owner: Owner<'_>,
    (kind, old): (&OfCell<'_>, &[&Segment]),
    (new, sifting): (Vec<(Cell, SegmentId)>, Option<Sifting>),
) -> (Recipe, Share) {
    let shape = merged_shape(owner, old);
    let are_alike = old.iter().all(|segment| segment.shape == shape);
    let bytes: u64 = match are_alike {
        true => old.iter().map(|segment| segment.bytes).sum(),
        false => kind.grown_bytes[..old.len()].iter().sum(),
    };
    let overhead_bytes = (old.len() + new.len()) * kind.overhead_bytes;
    let mut recipe = Recipe {
        layout: owner.shapes.get(shape, owner.layout).clone(),
        shape,
        places: old.iter().filter(|_| !are_alike).map(|of| owner.shapes.places(of.shape)).collect(),
        old: old.iter().copied().cloned().collect(),
        new,
        purged: Vec::new(),
        purged_through: None,
        sifting,
        merges: None,
    };
    if let Some(catalog) = owner.catalog {
        let lapsed = catalog.retention.lapsed_by(state.calendar.horizon).through;
        recipe.purged_through = Some(lapsed).filter(|&last| recipe.versions().oldest <= last);
        recipe.purged = catalog.retracted_by(state.calendar.horizon, recipe.versions());
        let due = catalog.merges_due().filter(|&due| old.iter().any(|of| of.versions.oldest < due));
        // Its catalog's last merge may be earlier, but the new segments are to say that they have them all.
        recipe.merges =
            due.and_then(|through| Some(Merges { through, ..catalog.merges_by(through)? }));
    }
    (recipe, Share { rewrites: 1, bytes, overhead_bytes })
}

/// The columns to rewrite `old` with: their own if they agree, or else the first that hold them all.
fn merged_shape(owner: Owner<'_>, old: &[&Segment]) -> Shape {
    if old.iter().all(|segment| segment.shape == old[0].shape) {
        return old[0].shape;
    }
    // The segments of a load have no versions yet.
    let newest = owner.catalog.and(old.iter().map(|segment| segment.versions.newest).max());
    owner.shapes.at(newest.unwrap_or(Version(u64::MAX)))
}

/// Whether a store has enough to merge or to free to be worth a pause.
pub(in crate::upkeep::steward) fn is_untidy(state: &State) -> bool {
    state.has_retired() || mergeable_segments(state, None) >= UNTIDY_SEGMENTS
}

/// Whether a catalog that is taking batches has enough to merge to hold one of them up.
pub(in crate::upkeep::steward) fn is_worth_merging(state: &State, catalog: OwnerId) -> bool {
    mergeable_segments(state, Some(catalog)) >= UNTIDY_SEGMENTS_IN_USE
        || !to_sift(state, Some(catalog)).is_empty()
}

fn mergeable_segments(state: &State, only: Option<OwnerId>) -> usize {
    let mut count = 0;
    for (id, mut sorter) in sorters(state) {
        let all = sorter.owner.segments.cut().take_while(|_| only.is_none_or(|only| only == id));
        let all =
            Vec::from_iter(all.filter(|of| only.is_none() || of.bytes <= LARGEST_MERGED_IN_USE));
        for of_cell in all.chunk_by(|a, b| a.cell == b.cell).filter(|of| of.len() >= FEWEST_MERGED)
        {
            let kinds = sorter.kinds(of_cell.iter().copied());
            let merged = kinds.iter().map(|kind| kind.mergeable().len());
            count += merged.filter(|&merged| merged >= FEWEST_MERGED).sum::<usize>();
        }
    }
    count
}

/// The tiling's cells within `cell`, down to this many more `orders`.
fn parts(tiling: &Tiling, cell: Cell, orders: u8) -> Vec<Cell> {
    if orders == 0 || !tiling.is_split(cell) {
        return vec![cell];
    }
    cell.children().flat_map(|child| parts(tiling, child, orders - 1)).collect()
}

/// Where `old` are to be rewritten, unless that had better wait for a node to come back. A
/// merge that `is_pressing`, because senders or matches are slowed, waits for no node: stand-ins do it.
/// They also do the work of a slow node, wherever there are enough of them.
pub(super) fn nodes_for(
    scene: &Scene,
    cell: Cell,
    old: &[&Segment],
    is_pressing: bool,
) -> Option<Nodes> {
    let (members, new) = (&scene.state.members, Segment { cell, ..old[0].clone() });
    let is_awaited = |&node: &_| !is_pressing && scene.is_awaited(node);
    if scene.state.placement.nodes(cell).is_some_and(|own| own.iter().any(is_awaited)) {
        return None;
    }
    let sources = scene.census.sources(members, old.last()?);
    [false, true].into_iter().find_map(|may_be_slow| {
        let will_do = |node| scene.is_open(node) && (may_be_slow || !scene.merges_slowly(node));
        let having = Nodes::from_iter(sources.iter().copied().filter(|&node| will_do(node)));
        Some(scene.wanted_among(&new, &having, will_do)).filter(|nodes| members.is_safe(nodes))
    })
}
