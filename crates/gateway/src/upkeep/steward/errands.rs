//! Addressing an errand to a node, not waiting for ever for it, and judging whose fault it is if many fail.

use std::collections::BTreeSet;
use std::time::Duration;

use skyweave_error::{Error, Result};
use skyweave_ledger::{Member, Members, NodeId, Segment, State, Status};
use skyweave_protocol::Errand;
use skyweave_runtime::peers::NodePeer;
use skyweave_store::DiskCondition;
use tokio::time::timeout;

use crate::view::census::{Census, Finding, sighted};
use crate::view::roster::Sightings;
use crate::view::speed::PATIENCE;

const SLOWEST_BYTES_PER_SECOND: u64 = 2 << 20;

/// Trouble with a node counts once it has lasted this long, which takes two failed errands.
const LASTING_TROUBLE: Duration = Duration::from_secs(30);

/// A node that is still needed is tried again sooner than this. Older failures say nothing.
const STALE_TROUBLE: Duration = Duration::from_secs(120);

/// An errand for `node`, with the addresses of whoever holds the segments that it must `read`.
pub(crate) fn errand<'a, Item>(
    state: &State,
    node: NodeId,
    items: Vec<Item>,
    read: impl Iterator<Item = &'a Segment>,
) -> Errand<Item> {
    let holders: BTreeSet<_> = read.flat_map(|of| &of.holders).map(|holder| holder.node).collect();
    let address = |node| (node, state.members.get(node).address.clone());
    let addresses = holders.into_iter().map(address).collect();
    Errand {
        disk: state.members.get(node).disk_in_calls(),
        epoch: state.calendar.now,
        items,
        packings: Vec::new(),
        addresses,
        is_pressing: false,
    }
}

/// The result of a `call` that has about this many `bytes` to read or write.
pub(super) async fn attend<T>(
    peer: &NodePeer,
    bytes: u64,
    call: impl Future<Output = Result<T>>,
) -> Result<T> {
    let patience = PATIENCE + Duration::from_secs(bytes / SLOWEST_BYTES_PER_SECOND);
    let overdue = |_| Error::unavailable(format!("a node took over {patience:?} on an errand"));
    timeout(patience, peer.watch(call)).await.map_err(overdue)?
}

/// Whether the steward can get no work done on more than a rack and a node, although some of them
/// answer its greetings and say that they are well. One bad link of its own is then the likelier cause.
pub(super) fn are_thwarted(members: &Members, census: &Census, sightings: &Sightings) -> bool {
    let is_useless = |&(node, _): &(NodeId, &Member)| match census.of(node) {
        _ if members.status(node) == Status::Left => false,
        Finding { absence: Some((_, since)), .. } if since.elapsed() >= LASTING_TROUBLE => true,
        Finding { failing, .. } => failing.is_some_and(|(first, last)| {
            last - first >= LASTING_TROUBLE && last.elapsed() < STALE_TROUBLE
        }),
    };
    let seems_well = |(node, member): (NodeId, &Member)| {
        let greeting = sighted(member, members.status(node), sightings);
        greeting.is_ok_and(|greeting| greeting.condition == DiskCondition::Sound)
    };
    let useless = || members.iter().filter(is_useless);
    // Copies on these would be safe just if no rack and node take them all.
    useless().any(seems_well) && members.is_safe(&Vec::from_iter(useless().map(|(node, _)| node)))
}
