//! Which nodes hold each cell, for every catalog alike.
//!
//! Placing is part of reading the log. Loaders announce their cells and rows, every follower works
//! out the same nodes from the same entries, and so any number can load at once without contending.

use std::cmp::Reverse;

use imbl::{OrdMap, Vector};
use skyweave_sky::{Cell, Tiling};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Members, NodeId, Nodes};

/// Even an empty cell weighs something, so that the sparse sky is spread too: visits go there.
const ROWS_OF_AN_EMPTY_CELL: u64 = 100;

/// Disjoint cells and their nodes. When a cell splits, its children stay where it is.
#[derive(Clone, Debug, Default)]
pub struct Placement {
    cells: OrdMap<Cell, Nodes>,
    rows_on_node: Vector<u64>,
}

impl Placement {
    /// The nodes of `cell`, if it lies within one placed cell.
    pub fn nodes(&self, cell: Cell) -> Option<&Nodes> {
        self.cells
            .get_prev(&cell)
            .filter(|(placed, _)| placed.contains(cell))
            .map(|(_, nodes)| nodes)
    }

    /// A fixed order of the nodes for each cell, which settles ties and picks stand-ins. It differs
    /// from cell to cell, so a lost node's work falls on all the others and not on a few.
    pub fn affinity(cell: Cell, node: NodeId) -> u64 {
        xxh3_64_with_seed(&cell.keys().start.to_le_bytes(), node.0.into())
    }

    /// Gives each unplaced cell, the fullest first, the emptiest nodes that make it safe.
    pub(crate) fn place(
        &mut self,
        announced: Vec<(Cell, u64)>,
        tiling: &mut Tiling,
        members: &Members,
    ) {
        announced.iter().for_each(|&(cell, _)| tiling.refine_to(cell));
        // Another loader may have split a cell since this one chose it.
        let mut cells = Vec::new();
        for (whole, rows) in announced {
            let parts = tiling.cells(|cell| cell.contains(whole) || whole.contains(cell));
            cells.extend(parts.map(|cell| (cell, rows >> (2 * (cell.order() - whole.order())))));
        }
        cells.sort_unstable_by_key(|&(cell, rows)| {
            (self.nodes(cell).is_none(), Reverse(rows), cell)
        });

        let mut load: Vec<u64> = self.rows_on_node.iter().copied().collect();
        load.resize(members.iter().len(), 0);
        for (cell, mut rows) in cells {
            if self.nodes(cell).is_none() {
                let mut nodes = Nodes::new();
                members.make_safe(&mut nodes, |node| {
                    Some((load[node.0 as usize], Self::affinity(cell, node)))
                });
                self.cells.insert(cell, nodes);
                rows += ROWS_OF_AN_EMPTY_CELL;
            }
            self.nodes(cell).into_iter().flatten().for_each(|node| load[node.0 as usize] += rows);
        }
        self.rows_on_node = load.into();
    }
}
