//! No fault may cause an internal error, which is also how a panic in a spawned task shows.

use skyweave_error::Result;

use super::Promise;
use crate::world::World;

pub(crate) fn on_reply<T>(world: &World, reply: &Result<T>) {
    if let Err(error) = reply
        && error.to_string().contains("internal error")
    {
        world.trace.violate(Promise::Composure, error);
    }
}
