//! `health` never says that all data is fully replicated while the disks say otherwise.

use std::collections::BTreeSet;

use skyweave_ledger::State;
use skyweave_protocol::Health;

use super::Promise;
use super::durability::can_be_lost;
use crate::disks::Disks;
use crate::world::World;

/// What was so when a cluster was asked how it is.
pub(crate) struct Enquiry {
    state: State,
    harms: Vec<u64>,
    rotten: Vec<bool>,
}

impl Enquiry {
    pub(crate) fn now(world: &World) -> Self {
        let state = world.history.lock().state.clone();
        let (harms, rotten) =
            world.disks.lock().bays.iter().map(|of| (of.harms, of.has_rot)).unzip();
        Self { state, harms, rotten }
    }

    pub(crate) fn on_health(self, world: &World, health: &Health) {
        if !health.is_healthy() {
            return world.trace.count("reports of ill health", 1);
        }
        world.trace.count("reports of good health", 1);
        let state = world.history.lock().state.clone();
        let live: BTreeSet<_> = state.catalogs.segments().map(|(_, segment)| segment.id).collect();
        let mut disks = world.disks.lock();
        for (_, segment) in self.state.catalogs.segments().filter(|(_, of)| live.contains(&of.id)) {
            // Rot that no scrub has reached, and harm since the question, cannot be known.
            let may_have = |&node: &usize| {
                self.rotten[node]
                    || disks.bays[node].harms > self.harms[node]
                    || disks.has(node, segment.id)
            };
            let copies = (0..world.setup.nodes).filter(may_have).collect();
            if can_be_lost(world, &copies) {
                let how = format!("it is healthy with {segment:?} only on nodes {copies:?}");
                world.trace.violate(Promise::Candour, how);
            }
        }
        // The cluster has been healthy since any earlier harm, which therefore excuses nothing more.
        let Disks { harmed, bays, .. } = &mut *disks;
        let before = harmed.len();
        harmed.retain(|&node| bays[node].has_rot || bays[node].harms > self.harms[node]);
        world.trace.count("harms that good health has cleared", before - harmed.len());
    }
}
