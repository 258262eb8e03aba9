//! Choosing the nodes for a segment's copies, by either route: its cell's own, or else stand-ins.

use std::collections::BTreeMap;

use skyweave_ledger::{Members, NodeId, Nodes, Placement, Segment, State};
use skyweave_protocol::{Chain, Stop};
use skyweave_sky::Cell;

/// With these, a chain outlives the loss of a rack and a node.
const SPARES: usize = 2;

/// Counts, for each node, how many of the `segments` belong on it, and how many of those it has not got.
/// On a busy cluster every node misses a few. One that is slow or full misses most.
pub(super) fn count_missed_copies<'a>(state: &State, segments: impl Iterator<Item = &'a Segment>) {
    let mut counts = BTreeMap::<NodeId, (u64, u64)>::new();
    for segment in segments {
        for node in state.own_nodes(segment).unwrap_or_default() {
            let (due, missed) = counts.entry(node).or_default();
            *due += 1;
            *missed += u64::from(segment.holders.iter().all(|holder| holder.node != node));
        }
    }
    for (node, (due, missed)) in counts {
        let label = [("node", state.members.get(node).name.clone())];
        metrics::counter!("skyweave_copies_due_total", &label).increment(due);
        metrics::counter!("skyweave_copies_missed_total", &label).increment(missed);
    }
}

/// Chooses the nodes for the copies of one cell's segments.
pub(crate) struct Chooser<'a, IsSuspect> {
    pub(crate) cell: Cell,
    /// The cell's own nodes.
    pub(crate) own: &'a [NodeId],
    pub(crate) members: &'a Members,
    pub(crate) is_suspect: IsSuspect,
}

impl<IsSuspect: Fn(NodeId) -> bool> Chooser<'_, IsSuspect> {
    /// The order of preference among nodes that are equally safe.
    fn rank(&self, node: NodeId) -> impl Ord + use<IsSuspect> {
        (!self.own.contains(&node), Placement::affinity(self.cell, node))
    }

    /// Whom to ask beside the `counted` nodes, so that the copies will be safe. Those are the cell's
    /// own nodes while they answer, and then stand-ins, from their pod if it has any. Only if all that
    /// falls short are suspects asked. Nobody who has been `asked` is asked again.
    pub(crate) fn to_complete(&self, counted: Nodes, asked: &[NodeId]) -> Nodes {
        let Self { own, members, is_suspect, .. } = self;
        if members.is_safe(&counted) {
            return Nodes::new();
        }
        let (before, mut planned) = (counted.len(), counted);
        let is_open =
            |node, asks_suspects| !asked.contains(&node) && (asks_suspects || !is_suspect(node));
        planned.extend(own.iter().copied().filter(|&node| is_open(node, false)));
        for asks_suspects in [false, true] {
            let cost = |node| is_open(node, asks_suspects).then(|| self.rank(node));
            members.make_safe(&mut planned, own.iter().chain(members.pods().around(own)), cost);
        }
        planned[before..].into()
    }

    /// The chain of these `stops`. Its stand-ins are chosen before it is known which will be slow, so that
    /// a node needs no word from a gateway. They are of the stops' pod, whose links are open.
    pub(crate) fn chain(&self, stops: &[NodeId]) -> Chain {
        let Self { own, members, is_suspect, .. } = self;
        let mut open = members.pods().around(stops).to_vec();
        open.retain(|node| !stops.contains(node));
        open.sort_by_cached_key(|&node| self.rank(node));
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
        let stop = |node: NodeId| {
            let (member, holder) = (members.get(node), members.holder(node));
            let (address, is_own) = (member.address.clone(), own.contains(&node));
            Stop { address, disk: member.disk_in_calls(), holder, is_own }
        };
        let mate = |&of: &NodeId| take(&|node| rack(node) == rack(of)).map(stop);
        let rack_mates = in_need.iter().map(mate).collect();
        let [stops, spares] = [stops, &spares].map(|all| all.iter().copied().map(stop).collect());
        Chain { stops, spares, rack_mates }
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
        state.apply(Position(1), Entry::join((0..nodes).map(member).collect())).unwrap();
        let stops: Nodes = (0..stops).map(NodeId).collect();
        let (members, is_suspect) = (&state.members, |node: NodeId| node.0 == silent);
        let chooser = Chooser { cell: Cell::point(0), own: &stops, members, is_suspect };
        let Chain { spares, rack_mates, .. } = chooser.chain(&stops);
        (spares.len(), rack_mates.into_iter().map(|mate| Some(mate?.holder.node.0)).collect())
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
