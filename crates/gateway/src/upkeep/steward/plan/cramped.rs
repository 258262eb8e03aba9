//! Which rewrites the nodes that are too full for any other work can do, to free some room.

use std::collections::BTreeMap;

use skyweave_ledger::{NodeId, Nodes, Segment};
use skyweave_sky::Cell;

use super::Scene;

/// What each node may yet write for the rewrites that have been planned.
pub(super) type Unwritten = BTreeMap<NodeId, u64>;

/// The nodes that are to rewrite `old` for `cell`, in their reserves if need be. A full node takes
/// part only if it has the segment, for any other would not get its room back.
pub(super) fn nodes_to_free(
    scene: &Scene,
    cell: Cell,
    old: &Segment,
    unwritten: &Unwritten,
) -> Option<Nodes> {
    let members = &scene.state.members;
    let has_room = |node: NodeId| {
        let spare_bytes = scene.census.of(node).usage.spare_bytes;
        match unwritten.get(&node) {
            // What is left of it may be far smaller. That is worth a try once no more room is coming.
            None => old.bytes <= spare_bytes || (spare_bytes > 0 && !scene.state.has_retired()),
            Some(others) => others + old.bytes <= spare_bytes,
        }
    };
    if members.having(&old.holders).into_iter().any(|node| scene.is_awaited(node)) {
        return None;
    }
    let mut having = scene.census.sources(members, old);
    having.retain(|node| scene.is_open(*node) || (has_room(*node) && !scene.has_failed(*node)));
    Some(scene.wanted(&Segment { cell, ..old.clone() }, &having)).filter(|it| members.is_safe(it))
}
