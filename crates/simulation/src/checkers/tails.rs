//! A group or a flush leaves each committed row at home in just one segment.
//!
//! Queries show this too, but only where one happens to be asked before the segments are merged.

use skyweave_ledger::{Entry, Segment, State, Version};

use super::Promise;
use crate::history::Step;
use crate::world::World;

pub(crate) fn on_step(world: &World, Step { entry, is_void, before, after }: &Step) {
    let violate =
        |how| world.trace.violate(Promise::Exactness, format_args!("{how} at {}", after.position));
    match entry {
        Entry::Group(group) => {
            let log = after.catalogs.segments().find(|(_, segment)| segment.id == group.log.id);
            if log.is_some_and(|(_, log)| u64::from(log.committed_rows()) != rows_sent(world, log))
            {
                violate("a log segment has other rows than were committed");
            }
        }
        Entry::Flush(_, flushed) if !is_void => {
            let versions = |segment: &Segment| [segment.versions.oldest, segment.versions.newest];
            let is_flushed = |version: &Version| {
                tail(before, flushed.owner).any(|log| log.versions.contains(*version))
                    && tail(after, flushed.owner).all(|log| !log.versions.contains(*version))
            };
            if !flushed.new.iter().flat_map(versions).all(|version| is_flushed(&version)) {
                violate("a flush brought rows that it did not take from the tail");
            }
        }
        _ => {}
    }
}

fn tail(state: &State, owner: Version) -> impl Iterator<Item = &Segment> {
    state.catalogs.kept().filter(move |of| of.created == owner).flat_map(|of| of.segments.tail())
}

/// How many rows the senders of the batches with the versions of `log` sent.
fn rows_sent(world: &World, log: &Segment) -> u64 {
    let catalogs = world.history.lock().at(log.versions.newest);
    let batches = catalogs.values().flat_map(|batches| batches.values());
    batches.filter(|of| log.versions.contains(of.version)).map(|of| of.rows().count() as u64).sum()
}
