//! With fewer than five racks, nothing is stored unless somebody has accepted the weaker promise.

use super::Promise;
use crate::history::Step;
use crate::setup::Scenario;
use crate::world::World;

pub(crate) fn on_step(world: &World, step: &Step) {
    if world.setup.scenario == Scenario::ShortOfRacks && step.after.version().0 > 0 {
        let racks = world.setup.racks;
        world.trace.violate(Promise::Racks, format_args!("a version was made on {racks} racks"));
    }
}
