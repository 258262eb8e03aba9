//! The nodes that a process has called, by address.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::ArrayRef;
use parking_lot::Mutex;
use skyweave_error::Result;
use skyweave_protocol::{Connect, Node, Patience, Peer, Wanted, race};

/// A read that takes this long is raced even though its node answers, for its disk may be stuck.
pub const PATIENCE: Patience = Patience { at_most: Duration::from_secs(3), ..Patience::BRIEF };

/// A query's units may wait their turn on a node for longer than that.
pub const PATIENCE_IN_A_QUEUE: Patience =
    Patience { while_busy: Duration::from_secs(60), ..PATIENCE };

/// A node, with what has been seen of how it answers.
pub type NodePeer = Arc<Peer<dyn Node>>;

/// The nodes that have been called, each with what has been seen of it.
pub struct Peers {
    connect: Connect,
    /// Beyond so many, those that have been unused for longest are let go, with their links.
    most: usize,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    /// Each with the number of the look-up that last gave it.
    by_address: BTreeMap<String, (NodePeer, u64)>,
    look_ups: u64,
}

impl Peers {
    /// None so far. Every node that is called is remembered.
    pub fn new(connect: Connect) -> Self {
        Self::at_most(usize::MAX, connect)
    }

    /// The same for a process that may keep links to only the `most` nodes, besides those that it is calling.
    pub fn at_most(most: usize, connect: Connect) -> Self {
        Self { connect, most, known: Mutex::default() }
    }

    /// How many of a cluster's `nodes` it can remember at once.
    pub fn room_among(&self, nodes: usize) -> usize {
        self.most.min(nodes)
    }

    /// Those that are [out of reach](Peer::is_out_of_reach).
    pub fn out_of_reach(&self) -> Vec<NodePeer> {
        let known = self.known.lock();
        known
            .by_address
            .values()
            .map(|(peer, _)| peer)
            .filter(|peer| peer.is_out_of_reach())
            .cloned()
            .collect()
    }

    /// The addresses of those that have kept visits waiting `since` some time.
    pub fn waited_for(&self, since: tokio::time::Instant) -> Vec<String> {
        skyweave_protocol::waited_for(
            self.known.lock().by_address.values().map(|(peer, _)| &**peer),
            since,
        )
    }

    /// The node at `address`, without waiting to reach it.
    pub fn get(&self, address: &str) -> Result<NodePeer> {
        let Known { by_address, look_ups } = &mut *self.known.lock();
        *look_ups += 1;
        if let Some((peer, last_used)) = by_address.get_mut(address) {
            *last_used = *look_ups;
            return Ok(peer.clone());
        }
        while by_address.len() >= self.most {
            // A silent node goes last, or each visit would have to find it out again.
            let idle = by_address.values().filter(|(peer, _)| peer.calls() == 0);
            let oldest =
                idle.min_by_key(|(peer, last_used)| (peer.is_suspect(Patience::LONG), *last_used));
            let Some(oldest) = oldest.map(|(peer, _)| peer.address().to_owned()) else { break };
            by_address.remove(&oldest);
        }
        let peer = Peer::new(address, (self.connect)(address)?);
        by_address.insert(address.to_owned(), (peer.clone(), *look_ups));
        Ok(peer)
    }
}

/// Reads from the first of `holders` that can answer, leaving those that have been silent for last.
pub async fn read_from(mut holders: Vec<NodePeer>, wanted: &Wanted) -> Result<Vec<ArrayRef>> {
    holders.sort_by_key(|peer| peer.is_suspect(PATIENCE));
    race(holders, PATIENCE, |peer| async move { peer.far.read(wanted.clone()).await }).await
}
