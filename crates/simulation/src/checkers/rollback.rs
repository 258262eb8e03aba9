//! A ledger that is behind what an answering node has heard of stops commits, reads and collection.

use skyweave_protocol::Sweep;

use super::Promise;
use crate::setup::Host;
use crate::world::World;

/// What a gateway had decided before the ledger went back may take this long to be sent.
const UNDER_WAY_MS: u64 = 1000;

/// Says whether the log has been rolled back, so that nothing may be appended to it.
pub(crate) fn on_append(world: &World) -> bool {
    let is_rolled_back = world.history.lock().rolled_back_ms.is_some();
    if is_rolled_back {
        world.trace.violate(Promise::Rollback, "an entry was appended");
    }
    is_rolled_back
}

pub(crate) fn on_read(world: &World, began_ms: u64) {
    if world.history.lock().rolled_back_ms.is_some_and(|at_ms| at_ms < began_ms) {
        world.trace.violate(Promise::Rollback, "a read of the latest version was answered");
    }
}

pub(crate) fn on_sweep(world: &World, from: Host, sweep: &Sweep) {
    let rolled_back_ms = world.history.lock().rolled_back_ms;
    if rolled_back_ms.is_some_and(|at_ms| at_ms + UNDER_WAY_MS < world.trace.now_ms()) {
        world.trace.violate(Promise::Rollback, format_args!("{from} swept up to {}", sweep.fence));
    }
}
