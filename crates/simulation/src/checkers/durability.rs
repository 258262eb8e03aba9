//! An acknowledged ingest survives the loss of any one rack and any one more node, both at once.
//!
//! Nothing waits for that loss to happen. Whatever has been lost so far, every way of losing the
//! rest of a rack and a node must leave each segment on a disk, in bytes that have been synced.

use std::collections::BTreeSet;

use skyweave_ledger::{Decision, Entry, Nodes, Segment, State, Status, Swap};

use super::Promise;
use super::tails::logs_taken;
use crate::history::Step;
use crate::setup::{Host, Scenario, node_called};
use crate::tally::moved_in;
use crate::world::World;

/// The nodes that the ledger names for `segment`, and that truly have it.
pub(crate) fn copies(world: &World, state: &State, segment: &Segment) -> BTreeSet<usize> {
    let named = segment.holders.iter().map(|of| node_called(&state.members.get(of.node).name));
    named.filter(|&node| world.disks.lock().has(node, segment.id)).collect()
}

/// Whether one rack and one more node can take in all these nodes.
pub(crate) fn can_be_lost(world: &World, nodes: &BTreeSet<usize>) -> bool {
    let outside = |rack| nodes.iter().filter(move |&&of| world.setup.rack(Host::Node(of)) != rack);
    (0..world.setup.racks).any(|rack| outside(rack).count() <= 1)
}

/// The holders of a saved result's segment, if they are as good as a cell's own: three, and safe.
pub(crate) fn placeless_home(state: &State, segment: &Segment) -> Option<Nodes> {
    let (members, holders) = (&state.members, state.members.having(&segment.holders));
    let are_serving = holders.iter().all(|&node| members.status(node) == Status::Serving);
    let is_placeless = segment.cell.is_point() || state.tiling.is_split(segment.cell);
    (is_placeless && holders.len() == 3 && are_serving && members.is_safe(&holders))
        .then_some(holders)
}

fn check(world: &World, state: &State, segment: &Segment, excused: &BTreeSet<usize>) {
    let copies = copies(world, state, segment);
    if world.setup.scenario != Scenario::Ruin && can_be_lost(world, &(&copies | excused)) {
        let how = format!("{segment:?} is only on nodes {copies:?}, after harm to {excused:?}");
        world.trace.violate(Promise::Durability, how);
    }
}

pub(crate) fn on_step(world: &World, step @ Step { entry, is_void, before, after, .. }: &Step) {
    let (harmed, last_harm) = {
        let disks = world.disks.lock();
        (disks.harmed.clone(), disks.last_harm)
    };
    // Copies that were written or checked after the last harm have no excuse but rot.
    let excused = |epoch| {
        let is_excused =
            |&node: &usize| Some(epoch) <= last_harm || world.disks.lock().bays[node].has_rot;
        harmed.iter().copied().filter(is_excused).collect()
    };
    match entry {
        Entry::Publish(entry) if step.number.is_some() && after.version() > before.version() => {
            entry
                .own_segments()
                .iter()
                .for_each(|new| check(world, after, new, &excused(entry.epoch)));
            if let Some(withdrawal) = step.batch().and_then(|(_, of)| of.withdrawal.as_ref()) {
                let excused = excused(withdrawal.epoch);
                withdrawal.tombstones.iter().for_each(|new| check(world, after, new, &excused));
            }
        }
        Entry::Publish(_) => {
            for (epoch, log) in logs_taken(step, after) {
                check(world, after, log, &excused(epoch));
            }
        }
        Entry::Replace { swap: Swap::File(filing), epoch, .. } if !is_void => {
            filing.new.iter().for_each(|new| check(world, after, &new.segment, &excused(*epoch)));
        }
        Entry::Replace { swap: Swap::Flush(flushed), epoch, .. } if !is_void => {
            flushed.new.iter().for_each(|new| check(world, after, new, &excused(*epoch)));
        }
        Entry::Decide { decision: Decision::Replace(epoch, replacements), .. } => {
            let new: BTreeSet<_> =
                replacements.iter().flat_map(|of| &of.new).map(|of| of.id).collect();
            let taken = after.catalogs.segments().filter(|(_, segment)| new.contains(&segment.id));
            taken.for_each(|(_, segment)| check(world, after, segment, &excused(*epoch)));
        }
        Entry::Decide { decision: Decision::Move(epoch, moves), .. } => {
            for moved in moves.iter().filter(|moved| !moved.removed.is_empty()) {
                if let Some(left) = moved_in(after, moved)
                    && Some(left) != moved_in(before, moved)
                {
                    check(world, after, left, &excused(*epoch));
                }
            }
        }
        _ => {}
    }
}

/// Checks every segment. If all are whole again, the faults may once more take a rack and a node.
pub(crate) fn inspect(world: &World) {
    let (state, harmed) = (world.history.lock().state.clone(), world.disks.lock().harmed.clone());
    state.catalogs.segments().for_each(|(_, segment)| check(world, &state, segment, &harmed));
    // Until the fence has passed the harm, an entry may yet land that counts on what was lost.
    let is_past = world.disks.lock().last_harm.is_some_and(|harm| harm < state.calendar.fence);
    if !harmed.is_empty() && is_past && is_whole(world, &state) {
        world.trace.note("recoveries from harm", format_args!("{harmed:?}"));
        let mut disks = world.disks.lock();
        disks.harmed.clear();
        disks.bays.iter_mut().for_each(|bay| bay.has_rot = false);
    }
}

/// Whether every segment is fully replicated, and on every disk that the ledger counts on for it.
pub(crate) fn is_whole(world: &World, state: &State) -> bool {
    state.catalogs.segments().all(|(_, segment)| {
        let (copies, counted) =
            (copies(world, state, segment), state.members.having(&segment.holders));
        !can_be_lost(world, &copies)
            && counted.iter().all(|&of| copies.contains(&node_called(&state.members.get(of).name)))
    })
}
