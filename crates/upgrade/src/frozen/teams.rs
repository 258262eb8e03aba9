//! Keeping the cells of the crowded sky on a few fixed sets of nodes.
//!
//! A visit makes one order for each set of nodes that its cells are on, and each order costs three
//! calls, three files and their syncs. A crowded field has about 200 cells. If each could be on any
//! three nodes, every node would take part in several orders of every visit. So the nodes of a pod
//! form teams, and a crowded cell is put on one team. Other cells are still scattered, so that many
//! nodes share the repair of a lost one. See journal/0320-crowded-cells-go-to-fixed-teams.md.

use skyweave_sky::Cell;

use super::{Fill, Members, NodeId, Nodes, Placement};

/// A field of ten square degrees has about 50 cells of this order.
const CROWDED_ORDER: u8 = 7;

/// In a pod with fewer teams, one slow team would have too large a share of each visit.
const FEWEST_TEAMS: usize = 5;

const COPIES: usize = 3;

/// Sets of three or four nodes, each within one pod and in as many racks. No node is in two.
pub(crate) struct Teams(Vec<Vec<NodeId>>);

impl Teams {
    /// None if some pod is too small, or has too many nodes in one rack.
    pub(crate) fn of(members: &Members) -> Option<Self> {
        let rack = |node: &NodeId| &members.get(*node).rack;
        let mut teams = Vec::new();
        for pod in members.pods().iter() {
            let (mut pod, count) = (pod.to_vec(), pod.len() / COPIES);
            pod.sort_by_key(rack);
            let most_in_a_rack = pod.chunk_by(|a, b| rack(a) == rack(b)).map(<[_]>::len).max()?;
            if count < FEWEST_TEAMS.max(most_in_a_rack) {
                return None;
            }
            let team = |first: usize| pod[first..].iter().step_by(count).copied().collect();
            teams.extend((0..count).map(team));
        }
        Some(Self(teams))
    }

    /// The emptiest three nodes that are of one team, unless `cell` is not crowded.
    pub(crate) fn nodes_for(&self, cell: Cell, fill: &Fill) -> Option<Nodes> {
        if cell.order() < CROWDED_ORDER {
            return None;
        }
        let cost = |&node: &NodeId| (fill.of(node), Placement::affinity(cell, node));
        let emptiest = |team: &Vec<NodeId>| {
            let mut nodes = Nodes::from_slice(team);
            nodes.sort_unstable_by_key(cost);
            nodes.truncate(COPIES);
            nodes
        };
        let mut nodes = self.0.iter().map(emptiest).min_by_key(|nodes| nodes.last().map(cost))?;
        // Cells share an order only if they list their nodes alike.
        nodes.sort_unstable();
        Some(nodes)
    }
}
