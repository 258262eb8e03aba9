//! A run is cancelled only if somebody cancelled it, and times out only if it had a deadline.

use std::time::Duration;

use skyweave_error::Error;

use crate::world::World;

pub(crate) fn on_cancel(world: &World, id: &str) {
    world.history.lock().cancelled.push(id.to_owned());
}

/// Whether `error` is an ending that a client asked for, of a run that had this `time_left`.
pub(crate) fn was_asked_for(world: &World, time_left: Option<Duration>, error: &Error) -> bool {
    match error {
        Error::Cancelled(why) => world.history.lock().cancelled.iter().any(|id| why.contains(id)),
        Error::Unavailable(why) => time_left.is_some() && why.contains("allowing it longer"),
        _ => false,
    }
}
