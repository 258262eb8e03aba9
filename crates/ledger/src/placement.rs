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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn skewed_rows_are_spread_safely_and_evenly() {
        let rows =
            |index: u64| if index.is_multiple_of(10) { 500_000 - 100 * index } else { index };
        let cells: Vec<_> =
            (0..3072).map(|index| (Cell::new(4, index).unwrap(), rows(index))).collect();
        for racks in [&[4, 4, 4][..], &[5, 4, 3, 2, 1], &[6, 6], &[9]] {
            let (members, mut placement) = (Members::in_racks(racks), Placement::default());
            for of_loader in cells.chunks(1024) {
                placement.place(of_loader.to_vec(), &mut Tiling::default(), &members);
            }
            let mut load = vec![0; members.iter().len()];
            for &(cell, rows) in &cells {
                let nodes = placement.nodes(cell).unwrap();
                assert!(members.is_safe(nodes));
                nodes.iter().for_each(|node| load[node.0 as usize] += rows);
            }
            let (least, most) = (load.iter().min().unwrap(), load.iter().max().unwrap());
            assert!(most - least <= most / 20, "{racks:?} holds {load:?}");
        }
    }

    #[test]
    fn the_children_of_a_placed_cell_stay_where_it_is() {
        let (members, mut tiling) = (Members::in_racks(&[4, 4, 4]), Tiling::default());
        let (cell, mut placement) = (Cell::new(2, 7).unwrap(), Placement::default());
        placement.place(vec![(cell, 1000)], &mut tiling, &members);
        let nodes = placement.nodes(cell).cloned().unwrap();
        placement.place(
            cell.children().map(|child| (child, 9000)).collect(),
            &mut tiling,
            &members,
        );
        assert!(cell.children().all(|child| placement.nodes(child) == Some(&nodes)));
        assert_eq!(placement.nodes(Cell::new(2, 8).unwrap()), None);
    }

    #[test]
    fn a_cell_that_another_loader_has_split_is_placed_in_its_parts() {
        let (members, mut tiling) = (Members::in_racks(&[4, 4, 4]), Tiling::default());
        let (face, mut placement) = (Cell::new(0, 0).unwrap(), Placement::default());
        placement.place(vec![(Cell::new(3, 9).unwrap(), 1000)], &mut tiling, &members);
        placement.place(vec![(face, 1000)], &mut tiling, &members);
        assert_eq!(placement.nodes(face), None);
        let parts = tiling.cells(|cell| face.contains(cell));
        assert_eq!(parts.filter(|&part| placement.nodes(part).is_some()).count(), 10);
    }
}
