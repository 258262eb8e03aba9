//! A group or a flush leaves each committed row at home in just one segment.
//!
//! Queries show this too, but only where one happens to be asked before the segments are merged.

use skyweave_ledger::{Entry, OwnerId, Segment, State, Swap, Version};
use skyweave_store::Epoch;

use super::Promise;
use crate::history::Step;
use crate::world::World;

pub(crate) fn on_step(world: &World, step @ Step { entry, is_void, before, after, .. }: &Step) {
    let violate =
        |how| world.trace.violate(Promise::Exactness, format_args!("{how} at {}", after.position));
    match entry {
        Entry::Publish(_) => {
            let mut logs = logs_taken(step, after).into_iter();
            if logs.any(|(_, log)| !is_as_sent(world, after, log)) {
                violate("a log segment has other rows or versions than were committed");
            }
        }
        Entry::Replace { swap: Swap::Flush(flushed), .. } if !is_void => {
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
pub(crate) fn logs_taken<'a>(step: &Step, state: &'a State) -> Vec<(Epoch, &'a Segment)> {
    let Some(group) = step.group() else { return Vec::new() };
    let logs =
        state.catalogs.segments().filter(|(_, log)| group.segments().any(|new| new.id == log.id));
    logs.map(|(_, log)| (group.epoch, log)).collect()
}

fn tail(state: &State, owner: OwnerId) -> impl Iterator<Item = &Segment> {
    state.catalogs.kept().filter(move |of| of.id() == owner).flat_map(|of| of.segments.tail())
}

/// Whether `log` has as many rows as were sent in its versions, and gives each batch its own version.
fn is_as_sent(world: &World, state: &State, log: &Segment) -> bool {
    let catalogs = world.history.lock().at(log.versions.newest);
    let own = state.catalogs.iter().filter(|of| of.segments.get(log.key()).is_some());
    let own = Vec::from_iter(own);
    if let Some(hidden) = own.first().and_then(|tombstones| state.catalogs.hidden_by(tombstones)) {
        // No object goes when it moves, so each new state of an old one has a tombstone.
        let (history, name) = (world.history.lock(), &hidden.name);
        let [before, after] = [Version(log.versions.oldest.0 - 1), log.versions.newest]
            .map(|at| history.rows(name, at).len());
        let new = catalogs[name].values().filter(|of| log.versions.contains(of.version));
        return new.flat_map(|of| of.rows()).count() == after - before + log.rows() as usize;
    }
    let own = own.into_iter();
    let batches = own.filter_map(|of| catalogs.get(&of.name)).flat_map(|batches| batches.values());
    let batches = Vec::from_iter(batches.filter(|of| log.versions.contains(of.version)));
    let numbering = &log.log.as_ref().expect("it is a log segment").numbering;
    let numbers = 0..(batches.len() + numbering.void.len()) as u64;
    let versions = Vec::from_iter(numbers.filter_map(|number| numbering.version(number)));
    let rows: usize = batches.iter().map(|of| of.rows().count()).sum();
    rows == log.committed_rows() as usize && batches.iter().all(|of| versions.contains(&of.version))
}
