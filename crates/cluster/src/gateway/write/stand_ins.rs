//! The nodes that an order names beside its stops, so that a slow one needs no word from a gateway.

use skyweave_ledger::{Members, NodeId, Nodes, Placement};
use skyweave_sky::Cell;

/// With these, an order outlives the loss of a rack and a node.
const SPARES: usize = 2;

/// Nodes of the stops' pod, whose links are warm. No node is named twice.
pub(super) struct StandIns {
    /// In racks apart from the stops and from one another.
    pub(super) spares: Nodes,
    /// Only if those are too few: for each stop, another node of its rack.
    pub(super) rack_mates: Vec<Option<NodeId>>,
}

impl StandIns {
    pub(super) fn choose(
        cell: Cell,
        stops: &[NodeId],
        members: &Members,
        is_suspect: impl Fn(NodeId) -> bool,
    ) -> Self {
        let mut open = members.pods().around(stops).to_vec();
        open.retain(|node| !stops.contains(node));
        open.sort_by_cached_key(|&node| Placement::affinity(cell, node));
        let mut take = |suits: &dyn Fn(NodeId) -> bool| {
            let place = open.iter().position(|&node| suits(node) && !is_suspect(node))?;
            Some(open.remove(place))
        };
        let rack = |node| &members.get(node).rack;
        let mut spares = Nodes::new();
        while spares.len() < SPARES
            && let Some(spare) =
                take(&|node| stops.iter().chain(&spares).all(|&other| rack(other) != rack(node)))
        {
            spares.push(spare);
        }
        let in_need = if spares.len() < SPARES { stops } else { &[] };
        let rack_mates =
            in_need.iter().map(|&stop| take(&|node| rack(node) == rack(stop))).collect();
        Self { spares, rack_mates }
    }
}

#[cfg(test)]
mod tests {
    use skyweave_ledger::{Entry, Member, Position, State};
    use skyweave_store::DiskId;

    use super::*;

    /// For the first `stops` of `nodes` that are dealt out to `racks`, of which `silent` is suspect.
    fn chosen(nodes: u32, racks: u32, stops: u32, silent: u32) -> (usize, Vec<Option<u32>>) {
        let member = |node: u32| {
            let (name, rack) = (node.to_string(), (node % racks).to_string());
            Member { address: name.clone(), name, rack, disk: DiskId(Default::default()) }
        };
        let mut state = State::default();
        state.apply(Position(1), Entry::Join((0..nodes).map(member).collect())).unwrap();
        let stops: Nodes = (0..stops).map(NodeId).collect();
        let StandIns { spares, rack_mates } =
            StandIns::choose(Cell::point(0), &stops, &state.members, |node| node.0 == silent);
        (spares.len(), rack_mates.into_iter().map(|mate| Some(mate?.0)).collect())
    }

    #[test]
    fn stops_have_rack_mates_that_answer_only_where_spares_are_short() {
        assert_eq!(chosen(6, 3, 3, 4), (0, vec![Some(3), None, Some(5)]));
        assert_eq!(chosen(8, 4, 3, 7), (1, vec![Some(4), Some(5), Some(6)]));
        assert_eq!(chosen(10, 5, 3, 9), (2, vec![]));
    }

    #[test]
    fn two_stops_in_a_rack_do_not_share_a_mate() {
        assert_eq!(chosen(6, 2, 4, 9), (0, vec![Some(4), Some(5), None, None]));
    }
}
