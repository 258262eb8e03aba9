//! Once the faults stop, the cluster heals with nobody watching, tidies up, and comes to rest.

use std::iter::repeat;

use skyweave_gateway::Matched;
use skyweave_ledger::{Checkpoint, State, Status};

use super::{collection, durability};
use crate::setup::node_called;
use crate::world::World;

/// Longer than any wait of the steward's, so that it is resting and not just pausing.
const REST_MS: u64 = 15_000;

/// How many entries a fold may leave behind, so that appends in flight can still be recognised.
const ENTRIES_LEFT_BY_A_FOLD: usize = 128;

/// What a follower counts for each entry, besides its bytes.
const BYTES_PER_ENTRY: usize = 200;

/// What the cluster has yet to do, if anything.
pub(crate) fn unfinished(world: &World) -> Option<String> {
    let (state, last_work_ms) = {
        let history = world.history.lock();
        (history.state.clone(), history.last_work_ms)
    };
    if world.trace.now_ms() < last_work_ms + REST_MS {
        return Some("the steward does not rest".into());
    }
    if !durability::is_whole(world, &state) {
        return Some("copies are lacking".into());
    }
    super::times::unfinished(&state)
        .or_else(|| misplaced(world, &state))
        .or_else(|| garbage(world, &state))
        .or_else(|| unfolded(world, &state))
}

fn misplaced(world: &World, state: &State) -> Option<String> {
    let members = &state.members;
    if let Some((_, node)) = members.iter().find(|(of, _)| members.status(*of) == Status::Draining)
    {
        return Some(format!("{} is still draining", node.name));
    }
    if let Some(log) = state.catalogs.iter().find_map(|catalog| catalog.segments.tail().next()) {
        return Some(format!("{log:?} has not been flushed"));
    }
    // The segments of a dropped catalog or an unfinished load are not worth dividing.
    let (all, matched) = (state.catalogs.iter(), Matched::of(state, &world.setup.settings.upkeep));
    all.flat_map(|of| of.segments.iter().zip(repeat(of))).find_map(|(segment, catalog)| {
        let (own, holders) =
            (state.placement.nodes(segment.cell), members.having(&segment.holders));
        // A saved result's point may be in no placed cell, and nor may a coarse segment. Any three racks will do then.
        let anywhere = durability::placeless_home(state, segment);
        let is_home = own.or(anywhere.as_ref()).is_some_and(|own| {
            own.len() == segment.holders.len() && own.iter().all(|node| holders.contains(node))
        });
        // This much does not rely on the steward's own rule.
        let must_be_fine = world.setup.settings.upkeep.most_fine_segments == usize::MAX
            || catalog.name.contains('@')
            || catalog.has_tombstones()
            || segment.bytes > 1 << 20;
        let is_undivided = must_be_fine && state.tiling.is_split(segment.cell);
        (!is_home || is_undivided || matched.awaits_division(&state.tiling, catalog, segment.cell))
            .then(|| format!("{segment:?} is not in its place, {own:?}"))
    })
}

fn garbage(world: &World, state: &State) -> Option<String> {
    if state.has_retired() {
        return Some("replaced copies are still kept".into());
    }
    if let Some(tombstones) = super::withdrawals::left_over(state) {
        return Some(format!("{tombstones:?} has expired, and is still kept"));
    }
    let kept = collection::kept(world, state);
    state.members.serving().find_map(|node| {
        let node = node_called(&state.members.get(node).name);
        let packs = world.disks.lock().packs(node, "");
        let dead = packs.iter().find(|(_, sound)| !sound.iter().any(|of| kept[node].contains(of)));
        dead.map(|(name, _)| format!("node{node} still has {name}"))
    })
}

/// The log keeps the entries since the checkpoint before last, so twice as many as bring on a fold.
fn unfolded(world: &World, state: &State) -> Option<String> {
    let checkpoint_bytes = Checkpoint::of(state).expect("a state can be encoded").state.len();
    let fold_bytes = checkpoint_bytes.max(world.setup.settings.upkeep.least_fold_bytes);
    let members = world.ledger.lock().each_ref().map(|machine| machine.member.clone());
    let entries = members.iter().flatten().map(|member| member.entry_count()).max().unwrap_or(0);
    (entries > ENTRIES_LEFT_BY_A_FOLD + 2 * fold_bytes / BYTES_PER_ENTRY)
        .then(|| format!("the log still has {entries} entries"))
}
