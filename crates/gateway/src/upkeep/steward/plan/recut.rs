//! Which segments to merge, and which to divide among the children of a cell that has split.

use std::collections::{BTreeMap, BTreeSet};

use arrow::datatypes::DataType;
use skyweave_batch::{Growth, Recipe};
use skyweave_ledger::{Layout, NodeId, Nodes, Owner, OwnerId, Segment, Shape, State, Version};
use skyweave_sky::{Cell, Tiling};
use skyweave_store::{SegmentId, StagingId};

use super::Scene;
use crate::view::debt::{Debt, FEWEST_MERGED, SMALL_BYTES, cut_by_the_tiling};

/// A cell that is still getting rows is left alone until it has this many to merge.
const MOST_UNMERGED: usize = 24;

/// How much one node rewrites in a round, all of which is in memory at once.
const BYTES_PER_NODE: u64 = 32 << 20;
/// What the columns of those segments may take besides their values. See `Layout::overhead_bytes`.
const OVERHEAD_PER_NODE: usize = 128 << 20;
/// A segment that newer columns could swell to over this size, and to so many times its own, is merged
/// only with others that have its own columns. It would leave no room in a merge for the rest.
const SWOLLEN_BYTES: u64 = BYTES_PER_NODE / MOST_UNMERGED as u64;
const SWOLLEN_TIMES: u64 = 4;
const MOST_REWRITES: usize = 2048;
const MOST_MERGED: usize = 512;

/// A cell that has split further is divided in steps, each into 64 cells at most.
const ORDERS_PER_STEP: u8 = 3;

/// An embedded store is merged as it opens, once that would rid it of this many segments.
const UNTIDY_SEGMENTS: usize = 256;

/// One that is taking batches is merged sooner, for each of their matches opens the small segments.
const UNTIDY_SEGMENTS_IN_USE: usize = 32;

/// What is replaced meanwhile stays on the disk, so larger segments are left for the next opening.
const LARGEST_MERGED_IN_USE: u64 = 4 << 20;

/// A node with this many segments waiting spends more on naming and opening them than on merging.
/// A whole night that is left unmerged gives a node of a small cluster about half as many.
const MOST_WAITING: usize = 20_000;

/// Each match in a cell with this many segments to merge spends most of its time on opening them.
/// The longest run of visits to one field in an ordinary night leaves about half as many.
const SEGMENTS_OF_A_CROWDED_CELL: usize = 200;

/// One round's rewrites.
pub(in crate::upkeep::steward) struct Rewrites {
    pub(in crate::upkeep::steward) all: Vec<Rewrite>,
    /// The nodes on which merging has fallen far behind.
    pub(in crate::upkeep::steward) behind: Vec<NodeId>,
    /// The nodes that are to merge a crowded cell.
    pub(in crate::upkeep::steward) crowded: BTreeSet<NodeId>,
}

/// A recipe, and the nodes that are each to follow it.
pub(in crate::upkeep::steward) struct Rewrite {
    pub(in crate::upkeep::steward) owner: OwnerId,
    pub(in crate::upkeep::steward) recipe: Recipe,
    pub(in crate::upkeep::steward) nodes: Nodes,
}

/// What one round may take on.
#[derive(Clone, Copy)]
pub(in crate::upkeep::steward) struct Scope {
    /// A cell with rows newer than this may be about to get more.
    pub(in crate::upkeep::steward) settled: Version,
    /// Whether to divide the segments of cells that have split.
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
    /// Nobody else is using the store, so no cell is about to get more rows.
    Tidying,
    /// An embedded store is taking batches for this catalog. One of them waits for the merging, which
    /// leaves out what came after this version, or other senders could keep it going for ever.
    InUse(OwnerId, Version),
}

impl Urgency {
    pub(in crate::upkeep::steward) fn scope(self, a_round_ago: Version) -> Scope {
        let (settled, divides) = match self {
            Self::Usual => (a_round_ago, true),
            Self::BesideRepair => (Version(0), false),
            Self::Tidying => (Version(u64::MAX), false),
            Self::InUse(_, through) => (through, false),
        };
        let only = if let Self::InUse(catalog, _) = self { Some(catalog) } else { None };
        Scope { settled, divides, only }
    }
}

/// What one node has been given in a round.
#[derive(Clone, Copy, Default)]
struct Share {
    rewrites: usize,
    bytes: u64,
    overhead_bytes: usize,
}

/// What to rewrite now. The new segments are numbered in `staging`.
/// Those `to_purge` are rewritten even if there is nothing to merge them with.
pub(in crate::upkeep::steward) fn recut(
    scene: &Scene,
    scope: Scope,
    to_purge: &BTreeSet<SegmentId>,
    staging: StagingId,
) -> Rewrites {
    let state = &scene.state;
    let debt = Debt::count(state, &scene.upkeep);
    let is_pressing = |owner: Owner<'_>| debt.is_pressing(owner.name);
    let mut candidates = Vec::new();
    let will_do = move |segment: &Segment| {
        (scope.only.is_none() || segment.versions.newest <= scope.settled)
            && scene.can_rewrite(segment)
    };
    for of_cell in by_cell(state, scope.only, will_do) {
        let OfCell { owner, ref segments, .. } = of_cell;
        let is_live = owner.catalog.is_some_and(|catalog| catalog.dropped.is_none());
        if scope.divides && is_live && state.tiling.is_split(segments[0].cell) {
            let count = of_cell.fitting(|_, _| true).max(1);
            candidates.push((true, segments[..count].to_vec(), of_cell));
            continue;
        }
        // An unfinished load is always about to get more rows.
        let is_settled = owner.catalog.is_some()
            && segments.iter().all(|segment| segment.versions.newest <= scope.settled);
        let enough = if is_settled || is_pressing(owner) { FEWEST_MERGED } else { MOST_UNMERGED };
        let old = of_cell.mergeable();
        if old.len() >= enough.min(of_cell.most_merged()) {
            candidates.push((false, old.to_vec(), of_cell));
        } else if let Some(&alone) = segments.iter().find(|segment| to_purge.contains(&segment.id))
        {
            candidates.push((false, vec![alone], of_cell));
        }
    }
    // A merge takes only so many, so it is the cell's own count that says how far behind it is.
    candidates
        .sort_by_key(|(_, old, of_cell)| std::cmp::Reverse((old.len(), of_cell.segments.len())));
    let behind = behind(state, candidates.iter().map(|(_, old, _)| &old[..]));

    let mut shares = vec![Share::default(); state.members.iter().len()];
    let (mut rewrites, mut numbers, mut crowded) = (Vec::new(), 0.., BTreeSet::new());
    for (is_division, old, OfCell { owner, overhead_bytes, segments, grown_bytes }) in candidates {
        let is_full = |node: &NodeId| {
            let share = shares[node.0 as usize];
            share.rewrites >= scene.census.of(*node).merging.pace.items
                || share.bytes >= BYTES_PER_NODE
                || share.overhead_bytes >= OVERHEAD_PER_NODE
        };
        // In a backlog this rules out nearly all, without a look at each segment.
        let is_in_the_way = |node: &NodeId| is_full(node) && !scene.merges_slowly(*node);
        if state.placement.nodes(old[0].cell).is_some_and(|own| own.iter().any(is_in_the_way)) {
            continue;
        }
        let is_crowded = owner.catalog.is_some() && segments.len() >= SEGMENTS_OF_A_CROWDED_CELL;
        let nodes = nodes_for(scene, &old, is_crowded || is_pressing(owner));
        let Some(nodes) = nodes.filter(|of| !of.iter().any(is_full)) else { continue };
        crowded.extend(nodes.iter().filter(|_| is_crowded));
        let cell = old[0].cell;
        let cells =
            if is_division { parts(&state.tiling, cell, ORDERS_PER_STEP) } else { vec![cell] };
        let shape = merged_shape(owner, &old);
        let are_alike = old.iter().all(|segment| segment.shape == shape);
        let bytes: u64 = match are_alike {
            true => old.iter().map(|segment| segment.bytes).sum(),
            false => grown_bytes[..old.len()].iter().sum(),
        };
        for node in &nodes {
            let share = &mut shares[node.0 as usize];
            share.rewrites += 1;
            share.bytes += bytes;
            share.overhead_bytes += (old.len() + cells.len()) * overhead_bytes;
        }
        let mut recipe = Recipe {
            layout: owner.shapes.get(shape, owner.layout).clone(),
            shape,
            places: old
                .iter()
                .filter(|_| !are_alike)
                .map(|of| owner.shapes.places(of.shape))
                .collect(),
            old: old.into_iter().cloned().collect(),
            new: cells
                .into_iter()
                .zip(&mut numbers)
                .map(|(of, at)| (of, staging.segment(at)))
                .collect(),
            purged: Vec::new(),
        };
        if let Some(catalog) = owner.catalog {
            recipe.purged = catalog.retracted_by(state.calendar.horizon, recipe.versions());
        }
        rewrites.push(Rewrite { owner: owner.id, recipe, nodes });
        if rewrites.len() == MOST_REWRITES {
            break;
        }
    }
    Rewrites { all: rewrites, behind, crowded }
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

/// How the rows of each `shape` grow when they are given their catalog's latest columns.
fn growth(owner: Owner<'_>, shape: Shape) -> Growth {
    let as_struct = |layout: &Layout| DataType::Struct(layout.schema.fields().clone());
    Growth::between(&as_struct(owner.shapes.get(shape, owner.layout)), &as_struct(owner.layout))
}

/// The nodes that have too many of the segments that are `waiting` to be rewritten together.
fn behind<'a>(state: &State, waiting: impl Iterator<Item = &'a [&'a Segment]>) -> Vec<NodeId> {
    let mut counts = vec![0; state.members.iter().len()];
    for old in waiting {
        let nodes = state.members.having(&old[0].holders);
        nodes.iter().for_each(|node| counts[node.0 as usize] += old.len());
    }
    let nodes = state.members.iter().map(|(node, _)| node);
    nodes.filter(|node| counts[node.0 as usize] >= MOST_WAITING).collect()
}

/// Whether a store has enough to merge or to free to be worth a pause.
pub(in crate::upkeep::steward) fn is_untidy(state: &State) -> bool {
    state.has_retired() || mergeable_segments(state, None) >= UNTIDY_SEGMENTS
}

/// Whether a catalog that is taking batches has enough to merge to hold one of them up.
pub(in crate::upkeep::steward) fn is_worth_merging(state: &State, catalog: OwnerId) -> bool {
    mergeable_segments(state, Some(catalog)) >= UNTIDY_SEGMENTS_IN_USE
}

fn mergeable_segments(state: &State, only: Option<OwnerId>) -> usize {
    let merged = by_cell(state, only, |_| true).map(|of_cell| of_cell.mergeable().len());
    merged.filter(|&count| count >= FEWEST_MERGED).sum()
}

/// The segments that a catalog or a load has for one cell and may merge together, the smallest first.
struct OfCell<'a> {
    owner: Owner<'a>,
    /// What each takes in memory besides its values.
    overhead_bytes: usize,
    segments: Vec<&'a Segment>,
    /// The most that each can grow to, if it is merged with any that have other columns.
    grown_bytes: Vec<u64>,
}

/// The segments that `will_do`, by catalog or load and by cell. See [`Scope::only`].
fn by_cell<'a>(
    state: &'a State,
    only: Option<OwnerId>,
    will_do: impl Fn(&Segment) -> bool + Copy + 'a,
) -> impl Iterator<Item = OfCell<'a>> {
    let will_do =
        move |of: &Segment| (only.is_none() || of.bytes <= LARGEST_MERGED_IN_USE) && will_do(of);
    let is_meant = move |owner: &Owner<'_>| only.is_none_or(|id| owner.id == id);
    cut_by_the_tiling(state).filter(is_meant).flat_map(move |owner| {
        let overhead_bytes = owner.layout.overhead_bytes();
        let mut all = owner.segments.cut().filter(move |segment| will_do(segment)).peekable();
        let mut growths = BTreeMap::new();
        let cells = std::iter::from_fn(move || {
            let (cell, mut kinds) = (all.peek()?.cell, BTreeMap::<_, Vec<_>>::new());
            while let Some(segment) = all.next_if(|segment| segment.cell == cell) {
                let &Segment { shape, bytes, .. } = segment;
                let growth = growths.entry(shape).or_insert_with(|| growth(owner, shape));
                let grown_bytes = bytes.saturating_add(growth.most_bytes(segment.rows(), bytes));
                let is_swollen = grown_bytes > SWOLLEN_BYTES.max(SWOLLEN_TIMES * bytes);
                kinds.entry(is_swollen.then_some(shape)).or_default().push((segment, grown_bytes));
            }
            Some(kinds.into_values())
        });
        cells.flatten().map(move |mut kind| {
            kind.sort_by_key(|(segment, _)| segment.bytes);
            let (segments, grown_bytes) = kind.into_iter().unzip();
            OfCell { owner, overhead_bytes, segments, grown_bytes }
        })
    })
}

impl<'a> OfCell<'a> {
    /// The most that can be merged so that each row's segment at least doubles, unless it is small.
    /// A row is then rewritten a number of times that grows only as the logarithm of the nights.
    fn mergeable(&self) -> &[&'a Segment] {
        &self.segments[..self.fitting(|largest, others| largest <= others.max(SMALL_BYTES))]
    }

    /// The most of the first segments that fit in one, and are `alike` in their bytes.
    fn fitting(&self, alike: impl Fn(u64, u64) -> bool) -> usize {
        let (mut count, mut bytes, mut grown_bytes, mut are_alike) = (0, 0, 0_u64, true);
        for (index, segment) in self.segments.iter().take(self.most_merged()).enumerate() {
            are_alike &= segment.shape == self.segments[0].shape;
            grown_bytes = grown_bytes.saturating_add(self.grown_bytes[index]);
            if (if are_alike { bytes + segment.bytes } else { grown_bytes }) > BYTES_PER_NODE {
                break;
            }
            if alike(segment.bytes, bytes) {
                count = index + 1;
            }
            bytes += segment.bytes;
        }
        count
    }

    /// How many segments with so many columns a node can have in memory at once.
    fn most_merged(&self) -> usize {
        (OVERHEAD_PER_NODE / self.overhead_bytes).clamp(FEWEST_MERGED, MOST_MERGED)
    }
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
fn nodes_for(scene: &Scene, old: &[&Segment], is_pressing: bool) -> Option<Nodes> {
    let (members, cell) = (&scene.state.members, old[0].cell);
    let is_awaited = |&node: &_| !is_pressing && scene.is_awaited(node);
    if scene.state.placement.nodes(cell).is_some_and(|own| own.iter().any(is_awaited)) {
        return None;
    }
    let sources = scene.census.sources(members, old.last()?);
    [false, true].into_iter().find_map(|may_be_slow| {
        let will_do = |node| scene.is_open(node) && (may_be_slow || !scene.merges_slowly(node));
        let having = Nodes::from_iter(sources.iter().copied().filter(|&node| will_do(node)));
        Some(scene.wanted_among(cell, &having, will_do)).filter(|nodes| members.is_safe(nodes))
    })
}
