//! Which copies to make, in what order, and which can go.
//!
//! One comparison covers a lost disk, a stand-in, a drain and a move alike: where a segment should
//! be, against where it is.

use std::collections::{BTreeMap, BTreeSet};

use skyweave_ledger::{Holders, NodeId, Nodes, OwnerId, Placement, Segment, Status};

use super::returns::Returns;
use super::{Amiss, Scene};
use crate::view::inventory::Inventory;
use crate::view::speed::BYTES_PER_SEGMENT;

/// With one copy left that answers, the steward waits only this part as long for the others.
const HASTE: u32 = 4;

/// About what one node can fetch in a round.
const BYTES_PER_ROUND: u64 = 128 << 20;

/// More than the ledger is told of in a round. Planning for the rest would only delay these.
const MOST_MENDS: usize = 65_536;

/// What one segment needs.
pub(in crate::upkeep::steward) struct Mend {
    pub(in crate::upkeep::steward) owner: OwnerId,
    /// The segment, with only the holders that it can be fetched from, in the order to try them.
    pub(in crate::upkeep::steward) segment: Segment,
    /// What it takes on the way, besides its values.
    pub(in crate::upkeep::steward) overhead_bytes: u64,
    /// Whether it would not survive a rack and a node as it is.
    pub(in crate::upkeep::steward) is_endangered: bool,
    /// The nodes that have it, or that had and are expected back.
    counted: Nodes,
    pub(in crate::upkeep::steward) wanted: Nodes,
    pub(in crate::upkeep::steward) copy_to: Nodes,
    /// The copies that can go, for all that are wanted are there.
    pub(in crate::upkeep::steward) spare: Holders,
}

/// What one plan of repairs leaves for the next.
#[derive(Default)]
pub(in crate::upkeep::steward) struct Noticed {
    amiss: Amiss,
    returns: Returns,
}

/// The segments that need something, those with fewest copies first. Otherwise those of a staging
/// come together, for then they share a file and a sync.
pub(in crate::upkeep::steward) fn repair<'a>(scene: &'a Scene, noticed: &mut Noticed) -> Vec<Mend> {
    let segments = noticed.amiss.find(scene).into_iter();
    let unsettled = noticed.returns.unsettled(scene);
    let members = &scene.state.members;
    let ranked = |(owner, segment): (OwnerId, &'a Segment)| {
        let sources = scene.census.sources(members, segment);
        ((members.is_safe(&sources), sources.len() as u8, segment.id), owner, segment)
    };
    let mut amiss: Vec<_> = segments.map(ranked).collect();
    amiss.sort_unstable_by_key(|(rank, ..)| *rank);
    let owners = scene.state.catalogs.owners().filter(|_| !amiss.is_empty());
    let overheads: BTreeMap<_, _> =
        owners.map(|owner| (owner.id, owner.layout.overhead_bytes() as u64)).collect();
    let mends = amiss
        .into_iter()
        .filter_map(|(_, owner, of)| mend(scene, (owner, of), overheads[&owner], &unsettled));
    let mut mends: Vec<_> = mends.take(MOST_MENDS).collect();
    mends.sort_by_key(|mend| !mend.is_endangered);
    spread(scene, &mut mends);
    mends
}

/// The nodes that have long been silent, and that hold segments of which no other copy answers.
pub(in crate::upkeep::steward) fn out_of_reach(
    scene: &Scene,
    inventory: &Inventory,
) -> BTreeSet<NodeId> {
    let members = &scene.state.members;
    let is_gone = |node: &NodeId| {
        members.status(*node) != Status::Left
            && !scene.is_expected(*node, scene.upkeep.repair_after)
    };
    if !members.iter().any(|(node, _)| is_gone(&node)) {
        return BTreeSet::new();
    }
    // Segments on the same disks fare alike, unless a disk lacks some of its own.
    if !scene.census.names_segments() {
        return inventory.at(&scene.state, |totals| {
            let sets = totals.by_holders.keys().map(|holders| members.having(holders));
            let unreachable = sets.filter(|nodes| !nodes.iter().any(|&node| scene.answers(node)));
            unreachable.flatten().filter(is_gone).collect()
        });
    }
    let segments = scene.state.catalogs.segments().map(|(_, segment)| segment);
    let unreachable = segments.filter(|segment| scene.census.sources(members, segment).is_empty());
    unreachable.flat_map(|segment| members.having(&segment.holders)).filter(is_gone).collect()
}

/// An empty disk would take all its copies through its one link, and they would be in danger for
/// as long. So what it has no time for this round goes to stand-ins, who hand it back later.
/// A slow node has time for none.
fn spread(scene: &Scene, mends: &mut [Mend]) {
    let members = &scene.state.members;
    let mut queued_bytes = vec![0; members.iter().len()];
    for mend in mends.iter_mut().take_while(|mend| mend.is_endangered) {
        let has_time = |node: NodeId| {
            queued_bytes[node.0 as usize] < BYTES_PER_ROUND
                && !scene.census.of(node).copying.is_slow(scene.now)
        };
        if !mend.copy_to.iter().copied().all(has_time) {
            let wanted = scene.wanted_among(&mend.segment, &mend.counted, has_time);
            if members.is_safe(&wanted) {
                mend.copy_to =
                    wanted.iter().copied().filter(|of| !mend.counted.contains(of)).collect();
            }
        }
        for node in &mend.copy_to {
            queued_bytes[node.0 as usize] += mend.segment.bytes + BYTES_PER_SEGMENT;
        }
    }
}

fn mend(
    scene: &Scene,
    (owner, segment): (OwnerId, &Segment),
    overhead_bytes: u64,
    unsettled: &[NodeId],
) -> Option<Mend> {
    let members = &scene.state.members;
    let mut sources = scene.census.sources(members, segment);
    let patience = scene.upkeep.repair_after / if sources.len() > 1 { 1 } else { HASTE };
    let mut counted = members.having(&segment.holders);
    counted.retain(|&mut node| {
        sources.contains(&node) || (!scene.answers(node) && scene.is_expected(node, patience))
    });
    let wanted = scene.wanted(segment, &counted);
    let copy_to: Nodes = wanted.iter().copied().filter(|node| !counted.contains(node)).collect();

    // A silent node of the cell's own stays on the list, so that its return moves nothing.
    let own = scene.state.own_nodes(segment);
    let mut spare = segment.holders.clone();
    spare.retain(|holder| {
        let is_own = own.as_ref().is_some_and(|own| own.contains(&holder.node));
        *holder != members.holder(holder.node) || !(is_own || wanted.contains(&holder.node))
    });
    let will_keep_it = |node| sources.contains(node) && !unsettled.contains(node);
    if !(wanted.iter().all(will_keep_it) && members.is_safe(&wanted)) {
        spare.clear();
    }
    if sources.is_empty() || (copy_to.is_empty() && spare.is_empty()) {
        return None;
    }
    sources.sort_by_key(|&node| Placement::affinity(segment.cell, node));
    let holders = sources.iter().map(|&node| members.holder(node)).collect();
    let (segment, is_endangered) =
        (Segment { holders, ..segment.clone() }, !members.is_safe(&counted));
    Some(Mend { owner, segment, overhead_bytes, is_endangered, counted, wanted, copy_to, spare })
}
