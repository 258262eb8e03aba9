//! Addressing an errand to a node, and not waiting for ever for it.

use std::collections::BTreeSet;
use std::time::Duration;

use skyweave_error::{Error, Result};
use skyweave_ledger::{NodeId, Segment, State};
use skyweave_protocol::Errand;
use tokio::time::timeout;

use crate::peers::NodePeer;

/// A node that answers pings may still have a disk that is stuck.
const PATIENCE: Duration = Duration::from_secs(15);
const SLOWEST_BYTES_PER_SECOND: u64 = 2 << 20;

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
        disk: state.members.get(node).disk,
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
    let overdue = |_| Error::Unavailable(format!("a node took over {patience:?} on an errand"));
    timeout(patience, peer.watch(call)).await.map_err(overdue)?
}
