//! Which tiny segments of many cells to make into [coarse](crate::view::coarse) ones.

use std::collections::BTreeMap;

use skyweave_ledger::{NodeId, OwnerId, Version};
use skyweave_store::SegmentId;

use super::Scene;
use super::backlog::Backlog;
use super::of_cell::{OVERHEAD_PER_NODE, Sorter};
use super::recut::{Rewrite, UnderWay, is_taken, nodes_for, recipe};
use crate::view::coarse::Heap;

/// Nearly all of the old segments must be fetched, so a node takes on only this part of as many as it merges.
const PART_OF_AN_ERRAND: usize = 64;

/// Each look at a cell goes through hundreds of segments, so a plan ends once so many have had to wait.
const MOST_PUT_OFF: usize = 64;

/// The rewrites, which are added to what is `under_way`, and whether more are waiting for room.
pub(super) fn gather(
    scene: &Scene,
    (backlog, under_way): (&mut Backlog, &mut UnderWay),
    sorters: &mut BTreeMap<OwnerId, Sorter<'_>>,
    settled: Version,
    names: &mut impl Iterator<Item = SegmentId>,
) -> (Vec<Rewrite>, bool) {
    let (Scene { state, census, .. }, UnderWay { places, shares, .. }) = (scene, under_way);
    let (mut all, mut needless, mut put_off) = (Vec::new(), Vec::new(), 0);
    for &place @ (id, cell) in &backlog.to_gather {
        let next = places.range(place..).next();
        if is_taken(places, place) || next.is_some_and(|of| of.0 == id && cell.contains(of.1)) {
            continue;
        }
        let sorter = sorters.get_mut(&id).filter(|of| backlog.may_be_coarse(of.owner));
        let found = sorter.and_then(|sorter| {
            let owner = sorter.owner;
            let heap =
                Heap::to_gather((owner.segments, sorter.most_merged()), &state.tiling, cell)?;
            // If any were left out, a row could be in the new segment and in one of its parts too.
            let [kind] = sorter.kinds(heap.segments.into_iter()).try_into().ok()?;
            (kind.fitting(|_, _| true) == kind.segments.len()).then_some((owner, kind))
        });
        let Some((owner, kind)) = found else {
            needless.push(place);
            continue;
        };
        let old = &kind.segments[..];
        if old.iter().any(|of| of.versions.newest > settled || !scene.can_rewrite(of)) {
            continue;
        }
        let Some(nodes) = nodes_for(scene, cell, old, false) else { continue };
        let is_busy = |node: &NodeId| {
            let most = OVERHEAD_PER_NODE / PART_OF_AN_ERRAND;
            shares.get(node).is_some_and(|share| share.overhead_bytes >= most)
        };
        if nodes.iter().any(is_busy) {
            put_off += 1;
            if put_off == MOST_PUT_OFF {
                break;
            }
            continue;
        }
        let new = [cell].into_iter().zip(&mut *names).collect();
        let (mut recipe, share) = recipe(state, owner, (&kind, old), (new, None));
        for old in &mut recipe.old {
            let sources = census.sources(&state.members, old);
            old.holders.retain(|holder| sources.contains(&holder.node));
        }
        nodes.iter().for_each(|&node| shares.entry(node).or_default().add(share));
        places.insert(place);
        all.push(Rewrite { owner: id, recipe, nodes, share, is_pressing: false });
    }
    needless.iter().for_each(|place| _ = backlog.to_gather.remove(place));
    (all, put_off > 0)
}
