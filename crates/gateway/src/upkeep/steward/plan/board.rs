//! The placement as it would be after the moves that have been thought of so far.

use std::collections::{BTreeMap, BTreeSet};

use skyweave_ledger::{Decision, Fill, NodeId, Nodes, Placement};
use skyweave_sky::Cell;

use super::{Scene, Weights};

/// Keeps one decision small enough not to hold up commits.
const MOST_MOVES: usize = 2048;

pub(super) struct Board<'a> {
    pub(super) scene: &'a Scene,
    /// Each cell of the tiling that has nodes, and its bytes.
    pub(super) cells: BTreeMap<Cell, (Nodes, u64)>,
    pub(super) fill: Fill<'a>,
    pub(super) moved: BTreeSet<Cell>,
}

impl<'a> Board<'a> {
    pub(super) fn new(scene: &'a Scene, weights: &Weights) -> Self {
        let state = &scene.state;
        let placed = |cell| {
            Some((cell, (state.placement.nodes(cell)?.clone(), Placement::BYTES_OF_AN_EMPTY_CELL)))
        };
        let mut cells: BTreeMap<_, _> = state.tiling.cells(|_| true).filter_map(placed).collect();
        for (&cell, more) in &weights.bytes {
            // A saved result's segment is filed under a point.
            let cell = if cell.is_point() { state.tiling.home(cell.keys().start) } else { cell };
            cells.entry(cell).and_modify(|(_, bytes)| *bytes += more);
        }
        let mut fill = Fill::new(&state.members, []);
        cells.values().for_each(|(nodes, bytes)| fill.add(nodes, *bytes));
        Self { scene, cells, fill, moved: BTreeSet::new() }
    }

    /// Counts the rows of cells that have split as if they had been divided, and evenly.
    pub(super) fn share_out_the_undivided(&mut self, weights: &Weights) {
        for (whole, total) in weights.undivided(&self.scene.state) {
            let parts = self.cells.range_mut(whole..).take_while(|(of, _)| whole.contains(**of));
            for (cell, (nodes, bytes)) in parts {
                let share = total >> (2 * (cell.order() - whole.order()));
                *bytes += share;
                self.fill.add(nodes, share);
            }
        }
    }

    pub(super) fn has_room(&self) -> bool {
        self.moved.len() < MOST_MOVES
    }

    /// `nodes` and the emptiest others, of `pod` if it has any, that make them safe for `cell`.
    pub(super) fn complete(&self, cell: Cell, mut nodes: Nodes, pod: &[NodeId]) -> Option<Nodes> {
        let members = &self.scene.state.members;
        members.make_safe(&mut nodes, pod, |node| self.cost(cell, node)).then_some(nodes)
    }

    pub(super) fn cost(&self, cell: Cell, node: NodeId) -> Option<(u64, u64)> {
        self.scene.is_open(node).then(|| (self.fill.of(node), Placement::affinity(cell, node)))
    }

    pub(super) fn put(&mut self, cell: Cell, nodes: Nodes) {
        let Some((own, bytes)) = self.cells.get_mut(&cell) else { return };
        self.fill.remove(own, *bytes);
        self.fill.add(&nodes, *bytes);
        *own = nodes;
        self.moved.insert(cell);
    }

    pub(super) fn into_decision(self) -> Option<Decision> {
        let cells = self.moved.iter().map(|cell| (*cell, self.cells[cell].0.clone())).collect();
        (!self.moved.is_empty()).then(|| Decision::Assign(cells, self.fill.into_bytes()))
    }
}
