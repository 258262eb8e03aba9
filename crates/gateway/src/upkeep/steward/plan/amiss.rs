//! Finding the segments that are not just where they should be.
//!
//! While the nodes and their cells stay as they are, only a segment that has changed can have gone
//! amiss. So all are gone through only after something has happened to a node. See journal/0862.

use std::collections::BTreeSet;
use std::sync::Arc;

use skyweave_ledger::{
    Catalogs, Holder, Holders, Members, NodeId, Nodes, OwnerId, Segment, SegmentKey, Status,
};
use skyweave_store::SegmentId;

use super::Scene;

/// To look up more than this many would be no quicker than to go through all.
const MOST_REMEMBERED: usize = 100_000;

/// What the last look found, and what it went by.
#[derive(Default)]
pub(super) struct Amiss(Option<Look>);

struct Look {
    catalogs: Catalogs,
    /// The ledger makes a new copy of these whenever a node changes, or a placed cell gets other nodes.
    members: Arc<Members>,
    /// Whether each node answered, and what it lacked.
    findings: Vec<(bool, BTreeSet<SegmentId>)>,
    found: BTreeSet<(OwnerId, SegmentKey)>,
}

impl Amiss {
    /// The segments that are not on just their own nodes, or of whose nodes one is unwell.
    pub(super) fn find<'a>(&mut self, scene: &'a Scene) -> Vec<(OwnerId, &'a Segment)> {
        let (catalogs, members) = (&scene.state.catalogs, &scene.state.members);
        let finding = |(node, _)| (scene.answers(node), scene.census.of(node).lacking.clone());
        let findings = Vec::from_iter(members.iter().map(finding));
        let holds = |look: &Look| Arc::ptr_eq(&look.members, members) && look.findings == findings;
        let amiss = match self.0.take().filter(holds) {
            None => among(scene, catalogs.segments()),
            Some(Look { catalogs: earlier, mut found, .. }) => {
                catalogs.differences_from(&earlier, |it| {
                    _ = found.insert((it.owner, it.segment.key()))
                });
                let stored = |(owner, key)| Some((owner, catalogs.stored_by(owner, key)?));
                among(scene, found.into_iter().filter_map(stored))
            }
        };
        self.0 = (amiss.len() <= MOST_REMEMBERED).then(|| {
            let found = amiss.iter().map(|(owner, segment)| (*owner, segment.key())).collect();
            Look { catalogs: catalogs.clone(), members: members.clone(), findings, found }
        });
        amiss
    }
}

fn among<'a>(
    scene: &Scene,
    segments: impl Iterator<Item = (OwnerId, &'a Segment)>,
) -> Vec<(OwnerId, &'a Segment)> {
    let mut last = None;
    let is_amiss = |(_, segment): &(OwnerId, &Segment)| {
        // Nearly all are where they should be, and those of one cell come together.
        let place = (segment.cell, segment.log.is_some());
        last.take_if(|(other, _)| *other != place);
        let (_, own) = last.get_or_insert_with(|| {
            (place, scene.state.own_nodes(segment).map(|own| proper_holders(scene, own)))
        });
        // One that has no nodes of its own may get them when a cell is first placed, and no look is due to that.
        let Some(proper) = own else { return true };
        let is_held = |holder: &Holder| {
            segment.holders.contains(holder) && !scene.census.lacks(holder.node, segment.id)
        };
        proper.len() != segment.holders.len() || !proper.iter().all(is_held)
    };
    segments.filter(is_amiss).collect()
}

/// The disks of these `nodes`, if all of those serve and answer and are safe. Otherwise none.
fn proper_holders(scene: &Scene, nodes: Nodes) -> Holders {
    let members = &scene.state.members;
    let is_well = |&node: &NodeId| scene.answers(node) && members.status(node) == Status::Serving;
    let own = Some(nodes).filter(|own| own.iter().all(is_well) && members.is_safe(own));
    own.into_iter().flatten().map(|node| members.holder(node)).collect()
}
