//! A short outage moves no segment that was on its cell's own nodes.

use skyweave_ledger::{Decision, Entry};

use super::{Promise, durability};
use crate::history::Step;
use crate::setup::Scenario;
use crate::tally::moved_in;
use crate::world::World;

pub(crate) fn on_step(world: &World, Step { entry, before, .. }: &Step) {
    let (Scenario::Blips, Entry::Decide { decision: Decision::Move(planned, moves), .. }) =
        (world.setup.scenario, entry)
    else {
        return;
    };
    let copied = moves.iter().filter(|moved| moved.removed.is_empty());
    for segment in copied.filter_map(|moved| moved_in(before, moved)) {
        let (own, holders) = (before.own_nodes(segment), before.members.having(&segment.holders));
        // A copy that was planned for a drain may land just after the drain is called off.
        let is_serving = |node| {
            before.members.serving().any(|other| other == node)
                && world
                    .history
                    .lock()
                    .recalled
                    .get(&node)
                    .is_none_or(|recalled| recalled < planned)
        };
        let anywhere = durability::placeless_home(before, segment);
        if own
            .or(anywhere)
            .is_some_and(|own| own.iter().all(|&of| holders.contains(&of) && is_serving(of)))
        {
            world.trace.violate(Promise::Patience, format_args!("{segment:?} was copied"));
        }
    }
}
