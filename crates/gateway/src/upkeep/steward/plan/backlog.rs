//! The queue of cells that may have segments to merge, to divide or to gather.
//!
//! A cell enters when its segments change or it splits, and leaves once it is found to need nothing.
//! So a plan costs as much as there is to do, however many other segments there are. See journal/0863.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use skyweave_ledger::{Catalogs, NodeId, Nodes, Owner, OwnerId, State};
use skyweave_sky::{Cell, Tiling};
use tokio::time::Instant;

use super::Scene;
use super::of_cell::Sorter;
use crate::view::coarse::{Matched, cells_to_gather};
use crate::view::debt::{FEWEST_MERGED, cut_by_the_tiling};

/// A node with this many segments waiting spends more on naming and opening them than on merging.
/// A whole night that is left unmerged gives a node of a small cluster about half as many.
const MOST_WAITING: usize = 20_000;

/// One cell of one catalog or load.
pub(in crate::upkeep::steward) type Place = (OwnerId, Cell);

#[derive(Default)]
pub(in crate::upkeep::steward) struct Backlog {
    catalogs: Catalogs,
    tiling: Tiling,
    matched: Matched,
    waiting: BTreeMap<Place, Waiting>,
    /// The cells within which a catalog's segments may be worth making into one.
    pub(super) to_gather: BTreeSet<Place>,
}

pub(super) struct Waiting {
    /// How many segments it has, and how many of those one rewrite could take.
    pub(super) segments: usize,
    pub(super) ready: usize,
    /// Whether its cell has split, and its segments are to be divided.
    pub(super) divides: bool,
    /// The nodes that have the first of them.
    nodes: Nodes,
    /// When it entered the queue, or was last rewritten.
    pub(super) since: Instant,
}

impl Backlog {
    /// Takes in what has changed up to the `scene`, and the cells that are `to_purge`.
    pub(super) fn catch_up(&mut self, scene: &Scene, to_purge: BTreeSet<Place>) {
        let (state, now) = (&scene.state, scene.now);
        let mut changed = to_purge.clone();
        state.catalogs.differences_from(&self.catalogs, |difference| {
            changed
                .extend(difference.is_cut.then_some((difference.owner, difference.segment.cell)));
        });
        let mut sorters = sorters(state);
        for owner in self.matched.catch_up(state, &scene.upkeep) {
            let all = sorters.get(&owner).into_iter().flat_map(|of| of.owner.segments.cut());
            changed.extend(all.map(|segment| (owner, segment.cell)));
        }
        self.look_around(state, &sorters, &mut changed);
        for cell in with_ancestors(state.tiling.split_since(&self.tiling)) {
            let has_any = |owner: &Owner<'_>| owner.segments.cut_for(cell).next().is_some();
            changed.extend(cut_by_the_tiling(state).filter(has_any).map(|owner| (owner.id, cell)));
        }
        (self.catalogs, self.tiling) = (state.catalogs.clone(), state.tiling.clone());
        for place @ (owner, cell) in changed {
            let since = self.waiting.remove(&place).map_or(now, |before| before.since);
            let Some(sorter) = sorters.get_mut(&owner) else { continue };
            let segments = Vec::from_iter(sorter.owner.segments.cut_for(cell));
            let Some(first) = segments.first() else { continue };
            let divides = (sorter.owner.catalog)
                .is_some_and(|catalog| self.matched.awaits_division(&state.tiling, catalog, cell));
            let is_due = divides || to_purge.contains(&place);
            if !is_due && segments.len() < FEWEST_MERGED {
                continue;
            }
            let kinds = sorter.kinds(segments.iter().copied());
            let ready = kinds.iter().map(|kind| match divides {
                true => kind.fitting(|_, _| true),
                false => kind.mergeable().len(),
            });
            let ready = ready.max().unwrap_or(0);
            if is_due || ready >= FEWEST_MERGED {
                let nodes = state.members.having(&first.holders);
                let segments = segments.len();
                self.waiting.insert(place, Waiting { segments, ready, divides, nodes, since });
            }
        }
    }

    /// A change within a cell may make it worth gathering, or its coarse segments worth dividing.
    fn look_around(
        &mut self,
        state: &State,
        sorters: &BTreeMap<OwnerId, Sorter<'_>>,
        changed: &mut BTreeSet<Place>,
    ) {
        for places in Vec::from_iter(changed.iter().copied()).chunk_by(|a, b| a.0 == b.0) {
            let sorter = sorters.get(&places[0].0).filter(|of| self.may_be_coarse(of.owner));
            let Some(sorter @ &Sorter { owner, .. }) = sorter else { continue };
            let cells = || places.iter().map(|&(_, cell)| cell);
            let found =
                cells_to_gather((owner.segments, sorter.most_merged()), &state.tiling, cells());
            self.to_gather.extend(found.into_iter().map(|cell| (owner.id, cell)));
            let has_any = |&cell: &Cell| owner.segments.cut_for(cell).next().is_some();
            let around = with_ancestors(cells()).into_iter().filter(has_any);
            changed.extend(around.map(|cell| (owner.id, cell)));
        }
    }

    /// The rows of a load have no versions yet, which tell them apart.
    pub(super) fn may_be_coarse(&self, owner: Owner<'_>) -> bool {
        owner.catalog.is_some_and(|catalog| !self.matched.contains(catalog))
    }

    /// The cells with most to merge come first. Each second of waiting counts as a segment, so none starves.
    pub(super) fn in_order(&self, now: Instant) -> Vec<(Place, &Waiting)> {
        let mut all = Vec::from_iter(self.waiting.iter().map(|(place, of)| (*place, of)));
        // A merge takes only so many, so it is the cell's own count that says how far behind it is.
        all.sort_by_cached_key(|(_, of)| {
            Reverse((of.ready + (now - of.since).as_secs() as usize, of.segments))
        });
        all
    }

    /// Notes that `place` has had its turn.
    pub(super) fn note_planned(&mut self, place: Place, now: Instant) {
        self.waiting.entry(place).and_modify(|waiting| waiting.since = now);
    }

    /// The nodes that have too many segments waiting to be rewritten together.
    pub(super) fn behind(&self) -> Vec<NodeId> {
        let mut counts = BTreeMap::<NodeId, usize>::new();
        for Waiting { ready, nodes, .. } in self.waiting.values() {
            nodes.iter().for_each(|&node| *counts.entry(node).or_default() += ready);
        }
        counts.retain(|_, count| *count >= MOST_WAITING);
        counts.into_keys().collect()
    }
}

pub(super) fn sorters(state: &State) -> BTreeMap<OwnerId, Sorter<'_>> {
    cut_by_the_tiling(state).map(|owner| (owner.id, Sorter::new(owner, &state.catalogs))).collect()
}

fn with_ancestors(cells: impl Iterator<Item = Cell>) -> BTreeSet<Cell> {
    let mut all = BTreeSet::new();
    for cell in cells {
        _ = cell.ancestors().chain([cell]).rev().all(|cell| all.insert(cell));
    }
    all
}
