//! Which nodes hold each cell, for every catalog alike.
//!
//! Placing is part of reading the log. Loaders announce their cells and sizes, every follower works
//! out the same nodes from the same entries, and so any number can load at once without contending.

use std::cmp::Reverse;

use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};
use skyweave_sky::{Cell, Tiling};
use skyweave_store::Epoch;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Members, NodeId, Nodes};

/// Announcing this much at once is the sign of a bulk load.
const BYTES_OF_A_LOAD: u64 = 32 << 20;

/// Disjoint cells and their nodes. When a cell splits, its children stay where it is.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Placement {
    cells: OrdMap<Cell, Nodes>,
    bytes_on_node: Vector<u64>,
    last_load: Option<Epoch>,
}

impl Placement {
    /// Even an empty cell weighs something, so that the sparse sky is spread too: visits go there.
    pub const BYTES_OF_AN_EMPTY_CELL: u64 = 5000;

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

    /// Whether a bulk load has been announced since `epoch`, and so may have rows on their way.
    pub fn is_loading_since(&self, epoch: Epoch) -> bool {
        self.last_load.is_some_and(|announced| announced >= epoch)
    }

    /// Whether any cell is on `node`.
    pub(crate) fn names(&self, node: NodeId) -> bool {
        self.cells.values().any(|nodes| nodes.contains(&node))
    }

    /// Puts cells on other nodes. The rest of a larger cell that one lies in stays where it is.
    pub(crate) fn assign(
        &mut self,
        cells: Vec<(Cell, Nodes)>,
        bytes_on_node: Vec<u64>,
        tiling: &mut Tiling,
    ) {
        for (cell, nodes) in cells {
            for ancestor in cell.ancestors() {
                if let Some(theirs) = self.cells.remove(&ancestor) {
                    self.cells.extend(ancestor.children().map(|child| (child, theirs.clone())));
                }
            }
            if let Some(placed) = self.cells.get_mut(&cell) {
                *placed = nodes;
                tiling.refine_to(cell);
            }
        }
        self.bytes_on_node = bytes_on_node.into();
    }

    /// Gives each unplaced cell, the fullest first, the emptiest nodes that make it safe.
    pub(crate) fn place(
        &mut self,
        announced: Vec<(Cell, u64)>,
        now: Epoch,
        tiling: &mut Tiling,
        members: &Members,
    ) {
        if announced.iter().map(|(_, bytes)| bytes).sum::<u64>() >= BYTES_OF_A_LOAD {
            self.last_load = Some(now);
        }
        announced.iter().for_each(|&(cell, _)| tiling.refine_to(cell));
        // Another loader may have split a cell since this one chose it.
        let mut cells = Vec::new();
        for (whole, bytes) in announced {
            let parts = tiling.cells(|cell| cell.contains(whole) || whole.contains(cell));
            cells.extend(parts.map(|cell| (cell, bytes >> (2 * (cell.order() - whole.order())))));
        }
        cells.sort_unstable_by_key(|&(cell, bytes)| {
            (self.nodes(cell).is_none(), Reverse(bytes), cell)
        });

        let mut load: Vec<u64> = self.bytes_on_node.iter().copied().collect();
        load.resize(members.iter().len(), 0);
        for (cell, mut bytes) in cells {
            if self.nodes(cell).is_none() {
                let mut nodes = Nodes::new();
                members.make_safe(&mut nodes, |node| {
                    Some((load[node.0 as usize], Self::affinity(cell, node)))
                });
                self.cells.insert(cell, nodes);
                bytes += Self::BYTES_OF_AN_EMPTY_CELL;
            }
            self.nodes(cell).into_iter().flatten().for_each(|node| load[node.0 as usize] += bytes);
        }
        self.bytes_on_node = load.into();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn skewed_rows_are_spread_safely_and_evenly() {
        let rows = |index: u64| {
            if index.is_multiple_of(10) { 25_000_000 - 5000 * index } else { 50 * index }
        };
        let cells: Vec<_> =
            (0..3072).map(|index| (Cell::new(4, index).unwrap(), rows(index))).collect();
        for racks in [&[4, 4, 4][..], &[5, 4, 3, 2, 1], &[6, 6], &[9]] {
            let (members, mut placement) = (Members::in_racks(racks), Placement::default());
            for of_loader in cells.chunks(1024) {
                placement.place(of_loader.to_vec(), Epoch(0), &mut Tiling::default(), &members);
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
        placement.place(vec![(cell, 1000)], Epoch(0), &mut tiling, &members);
        let nodes = placement.nodes(cell).cloned().unwrap();
        placement.place(
            cell.children().map(|child| (child, 9000)).collect(),
            Epoch(0),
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
        placement.place(vec![(Cell::new(3, 9).unwrap(), 1000)], Epoch(0), &mut tiling, &members);
        placement.place(vec![(face, 1000)], Epoch(0), &mut tiling, &members);
        assert_eq!(placement.nodes(face), None);
        let parts = tiling.cells(|cell| face.contains(cell));
        assert_eq!(parts.filter(|&part| placement.nodes(part).is_some()).count(), 10);
    }
}
