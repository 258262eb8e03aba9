//! The nodes that a process has called, by address.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_error::Result;
use skyweave_protocol::{Connect, Node, Patience, Peer};

/// A read that takes this long is raced even though its node answers, for its disk may be stuck.
pub(crate) const PATIENCE: Patience =
    Patience { at_most: Duration::from_secs(3), ..Patience::BRIEF };

pub(crate) type NodePeer = Arc<Peer<dyn Node>>;

pub(crate) struct Peers {
    connect: Connect,
    known: Mutex<HashMap<String, NodePeer>>,
}

impl Peers {
    pub(crate) fn new(connect: Connect) -> Self {
        Self { connect, known: Mutex::default() }
    }

    pub(crate) fn get(&self, address: &str) -> Result<NodePeer> {
        let mut known = self.known.lock();
        if let Some(peer) = known.get(address) {
            return Ok(peer.clone());
        }
        let peer = Peer::new(address, (self.connect)(address)?);
        known.insert(address.to_owned(), peer.clone());
        Ok(peer)
    }
}
