//! Which nodes hold each cell, for every catalog alike.
//!
//! Placing is part of reading the log. Loaders announce their cells and sizes, every follower works
//! out the same nodes from the same entries, and so any number can load at once without contending.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};
use skyweave_sky::{Cell, Tiling};
use skyweave_store::Epoch;
use smallvec::{SmallVec, smallvec};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::teams::Teams;
use crate::{Fill, Members, NodeId, Nodes};

/// Announcing this much at once is the sign of a bulk load.
const BYTES_OF_A_LOAD: u64 = 32 << 20;

/// A load that brings a part of a cell this many times what it had gives it nodes afresh. Whoever
/// placed the cell may have seen only its edge, or only have had a margin there.
const DWARFING: u64 = 4;

/// Disjoint cells and their nodes. When a cell splits, its children mostly stay where it is.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Placement {
    /// With the bytes that have been announced for each.
    cells: OrdMap<Cell, (Nodes, u64)>,
    bytes_on_node: Vector<u64>,
    last_load: Option<Epoch>,
}

impl Placement {
    /// Even an empty cell weighs something, so that the sparse sky is spread too: visits go there.
    pub const BYTES_OF_AN_EMPTY_CELL: u64 = 5000;

    /// The nodes of `cell`, if it lies within one placed cell.
    pub fn nodes(&self, cell: Cell) -> Option<&Nodes> {
        self.around(cell).map(|(_, (nodes, _))| nodes)
    }

    fn around(&self, cell: Cell) -> Option<(&Cell, &(Nodes, u64))> {
        self.cells.get_prev(&cell).filter(|(placed, _)| placed.contains(cell))
    }

    /// Divides the placed cell that `cell` lies in, if any, until `cell` is one of the parts.
    fn single_out(&mut self, cell: Cell) -> Option<&mut (Nodes, u64)> {
        let order = self.around(cell)?.0.order();
        for ancestor in cell.ancestors().skip(order.into()) {
            let (nodes, bytes) = self.cells.remove(&ancestor)?;
            self.cells.extend(ancestor.children().map(|child| (child, (nodes.clone(), bytes / 4))));
        }
        self.cells.get_mut(&cell)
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
        self.cells.values().any(|(nodes, _)| nodes.contains(&node))
    }

    /// Puts cells on other nodes. The rest of a larger cell that one lies in stays where it is.
    pub(crate) fn assign(
        &mut self,
        cells: Vec<(Cell, Nodes)>,
        bytes_on_node: Vec<u64>,
        tiling: &mut Tiling,
    ) {
        for (cell, nodes) in cells {
            if let Some((placed, _)) = self.single_out(cell) {
                *placed = nodes;
                tiling.refine_to(cell);
            }
        }
        self.bytes_on_node = bytes_on_node.into();
    }

    /// Gives each unplaced cell, the fullest first, the emptiest nodes of the emptiest pod that make
    /// it safe. The crowded cells of a load go to the emptiest team, if there are teams.
    ///
    /// Gives the nodes that have lost a cell.
    pub(crate) fn place(
        &mut self,
        announced: Vec<(Cell, u64)>,
        now: Epoch,
        tiling: &mut Tiling,
        members: &Members,
    ) -> BTreeSet<NodeId> {
        let is_load = announced.iter().map(|(_, bytes)| bytes).sum::<u64>() >= BYTES_OF_A_LOAD;
        if is_load {
            self.last_load = Some(now);
        }
        announced.iter().for_each(|&(cell, _)| tiling.refine_to(cell));
        let mut coming: BTreeMap<Cell, u64> = BTreeMap::new();
        for (cell, bytes) in announced.into_iter().flat_map(|whole| parts(tiling, whole)) {
            *coming.entry(cell).or_default() += bytes;
        }
        let mut fill = Fill::new(members, self.bytes_on_node.iter().copied());
        let stays = |&(cell, bytes): &(Cell, u64)| {
            self.around(cell).is_some_and(|(placed, (_, had))| {
                let share = had >> (2 * (cell.order() - placed.order()));
                !is_load || bytes <= DWARFING * share.max(Self::BYTES_OF_AN_EMPTY_CELL)
            })
        };
        let (staying, mut unplaced): (Vec<_>, Vec<_>) = coming.into_iter().partition(stays);
        let mut vacated = BTreeSet::new();
        for (cell, bytes) in &mut unplaced {
            vacated.extend(self.single_out(*cell).iter().flat_map(|(nodes, _)| nodes));
            *bytes += Self::BYTES_OF_AN_EMPTY_CELL;
        }
        for (cell, bytes) in staying {
            if let Some((_, (nodes, had))) = self.cells.get_prev_mut(&cell) {
                fill.add(nodes, bytes);
                *had += bytes;
            }
        }
        unplaced.sort_by_key(|&(_, bytes)| Reverse(bytes));
        let teams = is_load.then(|| Teams::of(members)).flatten();
        for (cell, bytes) in unplaced {
            let of_a_team = teams.as_ref().and_then(|teams| teams.nodes_for(cell, &fill));
            let mut nodes = of_a_team.unwrap_or_default();
            members.make_safe(&mut nodes, fill.emptiest_pod(|_| true), |node| {
                Some((fill.of(node), Self::affinity(cell, node)))
            });
            fill.add(&nodes, bytes);
            self.cells.insert(cell, (nodes, bytes));
        }
        self.bytes_on_node = fill.into_bytes().into();
        vacated
    }
}

/// Another loader may have split a cell since this one chose it. Its parts then share its bytes.
fn parts(tiling: &Tiling, (cell, bytes): (Cell, u64)) -> SmallVec<[(Cell, u64); 1]> {
    if !tiling.is_split(cell) {
        return smallvec![(cell, bytes)];
    }
    cell.children().flat_map(|child| parts(tiling, (child, bytes / 4))).collect()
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
        for racks in [&[4, 4, 4][..], &[5, 4, 3, 2, 1], &[6, 6], &[9], &[17, 14, 12, 9, 7, 3, 1]] {
            let (members, mut placement) = (Members::in_racks(racks), Placement::default());
            for of_loader in cells.chunks(1024) {
                placement.place(of_loader.to_vec(), Epoch(0), &mut Tiling::default(), &members);
            }
            let mut load = vec![0; members.iter().len()];
            for &(cell, rows) in &cells {
                let nodes = placement.nodes(cell).unwrap();
                assert!(members.is_safe(nodes) && members.pods().hold_together(nodes));
                nodes.iter().for_each(|node| load[node.0 as usize] += rows);
            }
            let (least, most) = (load.iter().min().unwrap(), load.iter().max().unwrap());
            assert!(most - least <= most / 20, "{racks:?} holds {load:?}");
        }
    }

    #[test]
    fn crowded_cells_share_few_sets_of_nodes_and_still_fill_all_evenly() {
        let cells = || (0..3000).map(|index| Cell::new(8, index).unwrap());
        for (racks, most_sets) in [(&[9; 10][..], 46), (&[4; 5], 12), (&[7; 3], 7)] {
            let (members, mut placement) = (Members::in_racks(racks), Placement::default());
            let announced = Vec::from_iter(cells().map(|cell| (cell, 9 << 20)));
            for piece in announced.chunks(30) {
                placement.place(piece.to_vec(), Epoch(0), &mut Tiling::default(), &members);
            }
            let sets = BTreeSet::from_iter(cells().map(|cell| placement.nodes(cell).unwrap()));
            assert!(sets.len() <= most_sets, "{racks:?} has {} sets", sets.len());
            assert!(
                sets.iter().all(|set| members.is_safe(set) && members.pods().hold_together(set))
            );
            let bytes = &placement.bytes_on_node;
            let (least, most) = (bytes.iter().min().unwrap(), bytes.iter().max().unwrap());
            assert!(most - least <= most / 20, "{racks:?} holds {bytes:?}");
        }
    }

    #[test]
    fn a_thousand_nodes_share_the_cells_of_a_hundred_evenly() {
        let order = |nodes| skyweave_sky::TilingPolicy::default().on_nodes(nodes).shallowest_order;
        assert_eq!([1, 10, 90, 100, 1000].map(order), [0, 3, 4, 5, 5]);
        let (members, mut placement) = (Members::in_racks(&[100; 10]), Placement::default());
        let bytes = |index: u64| if index.is_multiple_of(10) { 25 << 20 } else { 300 * index };
        let cell = |index| (Cell::new(order(1000), index).unwrap(), bytes(index));
        for piece in Vec::from_iter((0..12_288).map(cell)).chunks(64) {
            placement.place(piece.to_vec(), Epoch(0), &mut Tiling::default(), &members);
        }
        let bytes = &placement.bytes_on_node;
        let (mean, most) = (bytes.iter().sum::<u64>() / 1000, *bytes.iter().max().unwrap());
        assert!(most < mean + mean / 4, "{most} against {mean}");
    }

    #[test]
    fn a_pod_that_lacks_a_rack_borrows_it() {
        let (members, mut placement) = (Members::in_racks(&[30, 30, 2]), Placement::default());
        let cells = || (0..192).map(|index| Cell::new(2, index).unwrap());
        let announced = cells().map(|cell| (cell, 1000)).collect();
        placement.place(announced, Epoch(0), &mut Tiling::default(), &members);
        let nodes = || cells().map(|cell| placement.nodes(cell).unwrap());
        assert!(nodes().all(|nodes| nodes.len() == 3 && members.is_safe(nodes)));
        assert!(nodes().any(|nodes| !members.pods().hold_together(nodes)));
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
    fn a_load_spreads_over_a_cell_of_which_another_saw_only_the_edge() {
        let (members, mut tiling) = (Members::in_racks(&[4, 4, 4]), Tiling::default());
        let (cell, mut placement) = (Cell::new(2, 7).unwrap(), Placement::default());
        let mut place = |cells| placement.place(cells, Epoch(0), &mut tiling, &members);
        place(vec![(cell, 1000)]);
        let vacated = place(cell.children().skip(1).map(|child| (child, 20 << 20)).collect());
        let grandchildren = cell.children().skip(1).flat_map(Cell::children);
        assert!(place(grandchildren.map(|of| (of, 15 << 20)).collect()).is_empty());
        let nodes = Vec::from_iter(cell.children().map(|child| placement.nodes(child).unwrap()));
        assert_eq!(vacated, nodes[0].iter().copied().collect());
        assert_eq!(nodes.into_iter().flatten().collect::<BTreeSet<_>>().len(), 12);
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
