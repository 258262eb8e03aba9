//! Counting what the ledger's entries did, so that a run which did nothing cannot pass for a test.

use skyweave_ledger::{
    ChangeRequest, Decision, Entry, Filing, Move, News, NodeId, Publish, Queueing, Segment, State,
    Swap,
};

use crate::history::Step;
use crate::world::World;

pub(crate) fn on_step(world: &World, step @ Step { entry, is_void, before, after, .. }: &Step) {
    let (trace, position, version) = (&world.trace, after.position, after.version());
    let [pods_before, pods] = [before, after].map(|state| state.members.pods().iter().len());
    if pods > pods_before.max(1) {
        trace.note(if version.0 == 0 { "pods at the start" } else { "pods formed later" }, pods);
    }
    if let Some(batch) = step.batch() {
        return match batch {
            (entry, commit) if world.history.lock().keepsake_of(commit).is_some() => {
                let what = match (*is_void, version > before.version()) {
                    (true, _) if entry.epoch < before.calendar.fence => "commits of saves fenced",
                    (true, _) => "commits of saves otherwise void",
                    (false, true) => on_save(world, entry, after),
                    (false, false) => "commits of saves repeated",
                };
                trace.note(what, format_args!("{} at {position}, version {version}", commit.key));
            }
            (entry, commit) => {
                let what = match (*is_void, version > before.version()) {
                    (true, _) if entry.epoch < before.calendar.fence => "commits fenced",
                    (true, _) => "commits otherwise void",
                    (false, true) => "commits",
                    (false, false) => "commits repeated",
                };
                trace.note(what, format_args!("{} at {position}, version {version}", commit.key));
                let layout =
                    |of: &State| of.catalogs.get(&entry.catalog).map(|of| of.layout.clone());
                let has_changed = layout(before).is_some() && layout(before) != layout(after);
                trace.count("changes of columns", has_changed.into());
            }
        };
    }
    match entry {
        Entry::Decide { term, .. } if *term != before.term.number => {
            trace.note("decisions of former stewards", position);
        }
        Entry::Decide { .. } if *is_void => trace.note("decisions fenced", position),
        Entry::Replace { swap: Swap::Flush(_), .. } if *is_void => {
            trace.note("flushes void", position)
        }
        Entry::Publish(group) if group.objects.is_some() && *is_void => {
            trace.note("associations void", position)
        }
        Entry::Publish(group) if group.objects.is_some() => trace.note("associations", position),
        Entry::Publish(_) if *is_void => trace.note("groups void", position),
        Entry::Replace { swap: Swap::File(_), .. } if *is_void => {
            trace.note("filings void", position)
        }
        _ if *is_void => {}
        Entry::Replace { swap: Swap::File(Filing { old, new, .. }), .. } => {
            world.history.lock().last_work_ms = trace.now_ms();
            trace.note(if old.is_empty() { "filings" } else { "key files merged" }, position);
            trace.count("indexes divided", (!old.is_empty() && new.len() > 1).into());
        }
        Entry::Replace { swap: Swap::Flush(flushed), .. } => {
            world.history.lock().last_work_ms = trace.now_ms();
            trace.note("flushes", format_args!("{:?} at {position}", flushed.old));
            trace.count("flushes of several logs", (flushed.old.len() > 1).into());
        }
        Entry::Publish(group) => {
            let void = step.unstored;
            let committed = group.batches.len() - void;
            trace.note("groups", position);
            trace.count("groups of several", (committed > 1).into());
            trace.count("logs with void rows", (committed > 0 && void > 0).into());
        }
        Entry::Turn(Queueing::Ask(turn)) if turn.ids.is_some() => {
            trace.note("reservations of ids", position)
        }
        Entry::Turn(Queueing::Ask(_)) => trace.note("turns asked for", position),
        Entry::Turn(Queueing::End(_)) => trace.note("turns ended with no commit", position),
        Entry::Claim(name, _) => trace.note("terms", name),
        Entry::Change(ChangeRequest { change, .. }) => {
            trace.note("changes", format_args!("{change:?}, {version}"))
        }
        Entry::Close(..) => trace.note("calls closed", position),
        Entry::Reserve(_) => trace.note("reservations of release 0.6", position),
        Entry::Hold(_) => trace.count("holds", 1),
        Entry::Lapse(_) => trace.note("lapses", version),
        Entry::Tick => trace.count("ticks", 1),
        Entry::Nodes(News { greeted, doubts, .. }) => {
            if !greeted.is_empty() {
                trace.note("joins", format_args!("{greeted:?}"));
            }
            if !doubts.is_empty() {
                trace.note("doubts", format_args!("{doubts:?}"));
            }
        }
        Entry::Decide { decision: Decision::Beat(_), .. } => {
            trace.count("expiries", (after.calendar.horizon > before.calendar.horizon).into());
        }
        Entry::Decide { decision: Decision::Seen(_, missing), .. } => {
            trace.note("replacements seen", missing.len())
        }
        Entry::Decide { decision, .. } => {
            world.history.lock().last_work_ms = trace.now_ms();
            tracing::debug!("{decision:?}");
            on_decision(world, decision, before, after);
        }
        Entry::Place(_)
        | Entry::Raise(_)
        | Entry::Leap { .. }
        | Entry::Restore { .. }
        | Entry::Waits(_) => {}
    }
}

fn on_save(world: &World, entry: &Publish, state: &State) -> &'static str {
    for segment in entry.own_segments() {
        let is_stored = world.requests.lock().stored.contains(&segment.id);
        let how =
            if is_stored { "saved segments made on nodes" } else { "saved segments gathered" };
        world.trace.count(how, 1);
        let is_placeless = state.placement.nodes(segment.cell).is_none();
        world.trace.count("saved segments in no placed cell", is_placeless.into());
    }
    "commits of saves"
}

fn on_decision(world: &World, decision: &Decision, before: &State, after: &State) {
    let count = |what| world.trace.count(what, 1);
    match decision {
        Decision::Move(_, moves) => {
            for moved in moves {
                let Some(segment) = moved_in(before, moved) else { continue };
                let holders = before.members.having(&segment.holders);
                world
                    .trace
                    .count("copies of saved segments changed", segment.cell.is_point().into());
                count(match moved.added.first().filter(|_| moved.removed.is_empty()) {
                    None => "copies let go",
                    Some(added) if holders.contains(&added.node) => "copies mended in place",
                    Some(added) if is_own(before, segment, added.node) => "copies sent home",
                    Some(_) => "copies made on stand-ins",
                });
            }
        }
        Decision::Replace(_, replacements) => {
            for replacement in replacements {
                let is_merge = replacement.new.iter().all(|new| new.cell == replacement.old[0].0);
                let is_gathering = replacement.old.iter().any(|old| old.0 != replacement.old[0].0);
                count(match (is_gathering, is_merge) {
                    (true, _) => "gatherings",
                    (_, true) => "merges",
                    _ => "divisions",
                });
            }
        }
        Decision::Assign(cells, _) => {
            world.trace.count("cells moved", cells.len());
            let cells = |state: &State| state.tiling.cells(|_| true).count();
            world.trace.count("splits for traffic", (cells(after) - cells(before)) / 3);
        }
        Decision::Release(node) => world.trace.note("nodes drained", node.0),
        Decision::Beat(_) | Decision::Seen(..) => {}
    }
}

fn is_own(state: &State, segment: &Segment, node: NodeId) -> bool {
    state.own_nodes(segment).is_some_and(|own| own.contains(&node))
}

/// The segment that a move is about, if it is still there.
pub(crate) fn moved_in<'a>(state: &'a State, moved: &Move) -> Option<&'a Segment> {
    let is_meant = |(_, segment): &(_, &Segment)| segment.id == moved.segment.1;
    state.catalogs.segments().find(is_meant).map(|(_, segment)| segment)
}
