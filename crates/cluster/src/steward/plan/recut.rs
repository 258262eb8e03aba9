//! Which segments to merge, and which to divide among the children of a cell that has split.

use skyweave_batch::Recipe;
use skyweave_ledger::{Catalog, NodeId, Nodes, Segment, State, Version};
use skyweave_sky::{Cell, Tiling};
use skyweave_store::StagingId;

use super::Scene;

/// Merging fewer would rewrite each row too many times.
const FEWEST_MERGED: usize = 4;

/// A cell that is still getting rows is left alone until it has this many to merge.
const MOST_UNMERGED: usize = 24;

/// Segments smaller than this cost more to name and open than to rewrite.
const SMALL_BYTES: u64 = 256 << 10;

/// How much one node rewrites in a round, all of which is in memory at once.
const BYTES_PER_NODE: u64 = 32 << 20;
const MOST_REWRITES: usize = 2048;
const MOST_MERGED: usize = 512;

/// A cell that has split further is divided in steps, each into 64 cells at most.
const ORDERS_PER_STEP: u8 = 3;

/// An embedded store is merged as it opens, once that would rid it of this many segments.
const UNTIDY_SEGMENTS: usize = 256;

/// A node with this many segments waiting spends more on naming and opening them than on merging.
/// A whole night that is left unmerged gives a node of a small cluster about half as many.
const MOST_WAITING: usize = 20_000;

/// One round's rewrites.
pub(in crate::steward) struct Rewrites {
    pub(in crate::steward) all: Vec<Rewrite>,
    /// The nodes on which merging has fallen far behind.
    pub(in crate::steward) behind: Vec<NodeId>,
}

/// A recipe, and the nodes that are each to follow it.
pub(in crate::steward) struct Rewrite {
    pub(in crate::steward) owner: Version,
    pub(in crate::steward) recipe: Recipe,
    pub(in crate::steward) nodes: Nodes,
}

/// What one round may take on.
#[derive(Clone, Copy)]
pub(in crate::steward) struct Scope {
    /// A cell with rows newer than this may be about to get more.
    pub(in crate::steward) settled: Version,
    /// Whether to divide the segments of cells that have split.
    pub(in crate::steward) divides: bool,
    /// The most rewrites for any node.
    pub(in crate::steward) per_node: usize,
}

/// What to rewrite now. The new segments are numbered in `staging`.
pub(in crate::steward) fn recut(scene: &Scene, scope: Scope, staging: StagingId) -> Rewrites {
    let state = &scene.state;
    let mut candidates = Vec::new();
    for (catalog, of_cell) in by_cell(state) {
        let is_settled = of_cell.iter().all(|segment| segment.versions.newest <= scope.settled);
        if scope.divides && catalog.dropped.is_none() && state.tiling.is_split(of_cell[0].cell) {
            let count = fitting(&of_cell, |_, _| true).max(1);
            candidates.push((true, catalog, of_cell[..count].to_vec()));
        } else {
            let old = mergeable(&of_cell);
            if old.len() >= if is_settled { FEWEST_MERGED } else { MOST_UNMERGED } {
                candidates.push((false, catalog, old.to_vec()));
            }
        }
    }
    candidates.sort_by_key(|(_, _, old)| std::cmp::Reverse(old.len()));
    let behind = behind(state, candidates.iter().map(|(_, _, old)| &old[..]));

    let mut shares = vec![(0, 0); state.members.iter().len()];
    let (mut rewrites, mut numbers) = (Vec::new(), 0..);
    for (is_division, catalog, old) in candidates {
        let is_full = |node: &NodeId| {
            let (count, bytes) = shares[node.0 as usize];
            count >= scope.per_node || bytes >= BYTES_PER_NODE
        };
        // In a backlog this rules out nearly all, without a look at each segment.
        if state.placement.nodes(old[0].cell).is_some_and(|own| own.iter().any(is_full)) {
            continue;
        }
        let Some(nodes) = nodes_for(scene, &old).filter(|of| !of.iter().any(is_full)) else {
            continue;
        };
        let bytes: u64 = old.iter().map(|segment| segment.bytes).sum();
        for node in &nodes {
            let share = &mut shares[node.0 as usize];
            *share = (share.0 + 1, share.1 + bytes);
        }
        let cell = old[0].cell;
        let cells =
            if is_division { parts(&state.tiling, cell, ORDERS_PER_STEP) } else { vec![cell] };
        let mut recipe = Recipe {
            layout: catalog.layout.clone(),
            old: old.into_iter().cloned().collect(),
            new: cells
                .into_iter()
                .zip(&mut numbers)
                .map(|(of, at)| (of, staging.segment(at)))
                .collect(),
            purged: catalog.retracted_by(state.calendar.horizon),
        };
        let versions = recipe.versions();
        recipe.purged.retain(|&version| versions.contains(version));
        rewrites.push(Rewrite { owner: catalog.created, recipe, nodes });
        if rewrites.len() == MOST_REWRITES {
            break;
        }
    }
    Rewrites { all: rewrites, behind }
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
pub(in crate::steward) fn is_untidy(state: &State) -> bool {
    let merged = by_cell(state).map(|(_, of_cell)| mergeable(&of_cell).len());
    state.has_retired()
        || merged.filter(|&count| count >= FEWEST_MERGED).sum::<usize>() >= UNTIDY_SEGMENTS
}

/// The segments that each catalog has for each cell, the smallest first.
fn by_cell(state: &State) -> impl Iterator<Item = (&Catalog, Vec<&Segment>)> {
    state.catalogs.kept().flat_map(|catalog| {
        let mut segments = catalog.cut_segments().peekable();
        std::iter::from_fn(move || {
            let cell = segments.peek()?.cell;
            let same = std::iter::from_fn(|| segments.next_if(|segment| segment.cell == cell));
            let mut of_cell: Vec<_> = same.collect();
            of_cell.sort_by_key(|segment| segment.bytes);
            Some((catalog, of_cell))
        })
    })
}

/// The most that can be merged so that each row's segment at least doubles, unless it is small.
/// A row is then rewritten a number of times that grows only as the logarithm of the nights.
fn mergeable<'a, 'b>(of_cell: &'a [&'b Segment]) -> &'a [&'b Segment] {
    &of_cell[..fitting(of_cell, |largest, others| largest <= others.max(SMALL_BYTES))]
}

/// The most of the first `segments` that fit in one, and are `alike` in their bytes.
fn fitting(segments: &[&Segment], alike: impl Fn(u64, u64) -> bool) -> usize {
    let (mut count, mut bytes) = (0, 0);
    for (index, segment) in segments.iter().take(MOST_MERGED).enumerate() {
        if bytes + segment.bytes > BYTES_PER_NODE {
            break;
        }
        if alike(segment.bytes, bytes) {
            count = index + 1;
        }
        bytes += segment.bytes;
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

/// Where `old` are to be rewritten, unless that had better wait for a node to come back.
fn nodes_for(scene: &Scene, old: &[&Segment]) -> Option<Nodes> {
    let (members, cell) = (&scene.state.members, old[0].cell);
    let is_awaited = |&node: &_| scene.is_awaited(node);
    if scene.state.placement.nodes(cell).is_some_and(|own| own.iter().any(is_awaited))
        || old.iter().any(|segment| scene.census.sources(members, segment).is_empty())
    {
        return None;
    }
    let mut having = scene.census.sources(members, old.last()?);
    having.retain(|node| scene.is_open(*node));
    Some(scene.wanted(cell, &having)).filter(|nodes| members.is_safe(nodes))
}
