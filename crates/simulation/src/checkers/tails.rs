//! A group or a flush leaves each committed row at home in just one segment.
//!
//! Queries show this too, but only where one happens to be asked before the segments are merged.

use skyweave_ledger::{Entry, Segment, State, Version};
use skyweave_store::Epoch;

use super::Promise;
use crate::history::Step;
use crate::world::World;

pub(crate) fn on_step(world: &World, Step { entry, is_void, before, after }: &Step) {
    let violate =
        |how| world.trace.violate(Promise::Exactness, format_args!("{how} at {}", after.position));
    match entry {
        Entry::Group(_) | Entry::Associate(_) => {
            let mut logs = logs_taken(entry, after).into_iter();
            if logs.any(|(_, log)| u64::from(log.committed_rows()) != rows_sent(world, log)) {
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

/// The log segments of `entry` that `state` has, each with the epoch in which it was staged.
pub(crate) fn logs_taken<'a>(entry: &Entry, state: &'a State) -> Vec<(Epoch, &'a Segment)> {
    let (group, founded) = match entry {
        Entry::Group(group) => (group, None),
        Entry::Associate(both) => (&both.group, both.founded.as_ref().map(|log| log.id)),
        _ => return Vec::new(),
    };
    let is_new = |log: &Segment| log.id == group.log.id || Some(log.id) == founded;
    let logs = state.catalogs.segments().filter(|(_, log)| is_new(log));
    logs.map(|(_, log)| (group.commits[0].0.epoch, log)).collect()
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
