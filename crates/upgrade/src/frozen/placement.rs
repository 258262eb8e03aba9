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

use super::teams::Teams;
use super::{Fill, Members, NodeId, Nodes};

/// Announcing this much at once is the sign of a bulk load.
const BYTES_OF_A_LOAD: u64 = 32 << 20;

/// A load that brings a part of a cell this many times what it had gives it nodes afresh. Whoever
/// placed the cell may have seen only its edge, or only have had a margin there.
const DWARFING: u64 = 4;

/// Disjoint cells and their nodes. When a cell splits, its children mostly stay where it is.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Placement {
    /// With the bytes that have been announced for each.
    cells: OrdMap<Cell, (Nodes, u64)>,
    bytes_on_node: Vector<u64>,
    last_load: Option<Epoch>,
}

impl Placement {
    /// Even an empty cell weighs something, so that the sparse sky is spread too: visits go there.
    pub(crate) const BYTES_OF_AN_EMPTY_CELL: u64 = 5000;

    /// The nodes of `cell`, if it lies within one placed cell.
    pub(crate) fn nodes(&self, cell: Cell) -> Option<&Nodes> {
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
    pub(crate) fn affinity(cell: Cell, node: NodeId) -> u64 {
        xxh3_64_with_seed(&cell.keys().start.to_le_bytes(), node.0.into())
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
        teams_of: fn(&Members) -> Option<Teams>,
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
        let teams = is_load.then(|| teams_of(members)).flatten();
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
