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
    known: Mutex<BTreeMap<String, NodePeer>>,
}

impl Peers {
    /// None so far.
    pub fn new(connect: Connect) -> Self {
        Self { connect, known: Mutex::default() }
    }

    /// Those that have been silent for longer than `patience` allows.
    pub fn suspects(&self, patience: Patience) -> Vec<NodePeer> {
        self.known.lock().values().filter(|peer| peer.is_suspect(patience)).cloned().collect()
    }

    /// The node at `address`, without waiting to reach it.
    pub fn get(&self, address: &str) -> Result<NodePeer> {
        let mut known = self.known.lock();
        if let Some(peer) = known.get(address) {
            return Ok(peer.clone());
        }
        let peer = Peer::new(address, (self.connect)(address)?);
        known.insert(address.to_owned(), peer.clone());
        Ok(peer)
    }
}

/// Reads from the first of `holders` that can answer, leaving those that have been silent for last.
pub async fn read_from(mut holders: Vec<NodePeer>, wanted: &Wanted) -> Result<Vec<ArrayRef>> {
    holders.sort_by_key(|peer| peer.is_suspect(PATIENCE));
    race(holders, PATIENCE, |peer| async move { peer.far.read(wanted.clone()).await }).await
}
