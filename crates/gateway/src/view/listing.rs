//! Telling each node which segments it should have, by what has changed since it was last told.
//!
//! The node keeps the list, and both ends work out its digest. So a list that has gone astray is
//! found out, and is then sent whole. See journal/0862.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use skyweave_ledger::{Catalogs, Holder, Holders, NodeId, State};
use skyweave_protocol::{Expected, ListDigest};
use skyweave_store::SegmentId;
use tokio::time::Instant;

use super::census::list_by_node;
use super::inventory::Inventory;

/// What this gateway last told each node.
#[derive(Default)]
pub(crate) struct Listings(Mutex<BTreeMap<NodeId, (Told, Instant)>>);

/// The list of what these `catalogs` have on one disk.
#[derive(Clone)]
pub(crate) struct Told {
    holder: Holder,
    digest: ListDigest,
    catalogs: Arc<Catalogs>,
}

impl Listings {
    pub(crate) fn of(&self, nodes: &[NodeId]) -> BTreeMap<NodeId, Told> {
        let all = self.0.lock();
        nodes.iter().filter_map(|node| Some((*node, all.get(node)?.0.clone()))).collect()
    }

    /// Notes that a node has taken this list.
    pub(super) fn note(&self, told: Told) {
        self.0.lock().insert(told.holder.node, (told, Instant::now()));
    }

    /// Forgets the lists that the nodes have forgotten, for each keeps an old state in memory.
    pub(crate) fn forget_old(&self) {
        self.0.lock().retain(|_, (_, at)| at.elapsed() < Expected::KEPT_FOR);
    }
}

/// What each of `nodes` should have in `state`, as against what it was `told` before, if anything.
pub(crate) fn list(
    State { catalogs, members, .. }: &State,
    nodes: &[NodeId],
    mut told: BTreeMap<NodeId, Told>,
) -> Vec<(Expected, Told)> {
    told.retain(|node, told| told.holder == members.holder(*node));
    let (nothing, now) = (Arc::default(), Arc::new(catalogs.clone()));
    // Most nodes were told at the same moment, and so one comparison does for them all.
    let mut bases: Vec<(&Arc<Catalogs>, BTreeSet<Holder>)> = Vec::new();
    for &node in nodes {
        let base = told.get(&node).map_or(&nothing, |told| &told.catalogs);
        match bases.iter_mut().find(|(other, _)| Arc::ptr_eq(other, base)) {
            Some((_, holders)) => drop(holders.insert(members.holder(node))),
            None => bases.push((base, [members.holder(node)].into())),
        }
    }
    let mut changes: Vec<[Vec<SegmentId>; 2]> = vec![Default::default(); members.iter().len()];
    for (base, holders) in bases {
        catalogs.differences_from(base, |difference| {
            for holder in difference.segment.holders.iter().filter(|of| holders.contains(of)) {
                let lists = &mut changes[holder.node.0 as usize];
                lists[usize::from(difference.has_come)].push(difference.segment.id);
            }
        });
    }
    let listed = |&node: &NodeId| {
        let base = told.get(&node).map(|told| told.digest).unwrap_or_default();
        let [gone, come] = std::mem::take(&mut changes[node.0 as usize]);
        let expected = Expected::after(base, gone, come);
        let digest = expected.digest;
        (expected, Told { holder: members.holder(node), digest, catalogs: now.clone() })
    };
    nodes.iter().map(listed).collect()
}

/// The same for a sweep: every copy that each of `nodes` [must keep](State::kept). The changes are
/// sent only if they give the list that comes of going through all the segments.
pub(crate) fn list_kept(
    (state, inventory): (&State, &Inventory),
    nodes: &[NodeId],
    told: BTreeMap<NodeId, Told>,
) -> Vec<Expected> {
    let members = &state.members;
    // What a node confirmed on an earlier disk is in no list. Repair soon leaves none of that.
    let is_earlier = |holder: &Holder| members.holder(holder.node) != *holder;
    let has_any = inventory.at(state, |all| all.by_holders.keys().flatten().any(is_earlier));
    let live = state.catalogs.segments().take_while(|_| has_any);
    let earlier = live.map(|(_, of)| {
        (of.id, of.holders.iter().filter(|of| is_earlier(of)).map(|of| of.node).collect())
    });
    let all = |holders: &Holders| holders.iter().map(|holder| holder.node).collect();
    let replaced = state.kept_for_a_while().map(|(id, holders)| (id, all(holders)));
    let more = list_by_node(members, replaced.chain(earlier));
    let lists = list(state, nodes, told).into_iter().zip(nodes);
    // One change that a comparison had missed would cost all the copies of a segment.
    let whole = list_by_node(members, state.kept_segments().map(|(id, of)| (id, all(of))));
    let checked = |((held, _), node): ((Expected, Told), &NodeId)| {
        let (changes, whole) = (held.and(&more[node.0 as usize]), &whole[node.0 as usize]);
        if changes.digest == ListDigest::of(whole.iter()) { changes } else { whole.clone().into() }
    };
    lists.map(checked).collect()
}
