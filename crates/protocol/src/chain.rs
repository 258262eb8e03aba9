//! Storing rows on several nodes by sending them once.
//!
//! A visit's sender, or a gateway that has a group of small batches, sends the rows to one stop of a
//! [`Chain`]. That node passes them on to the others, or to stand-ins for those that are slow, and
//! answers with all the holders. If the first stop is slow itself, the rows go to another as well.

use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};
use skyweave_ledger::Holder;
use skyweave_store::{DiskId, Epoch, StagingId};

use crate::{Node, Peer, Sealable, Sealed};

/// The nodes that are to store some rows, and those that may take their places.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Chain {
    /// Nodes that are safe together. Any one of them may be the first.
    pub stops: Vec<Stop>,
    /// Stand-ins, each in a rack that no other stop or spare is in, and so as good as any stop.
    pub spares: Vec<Stop>,
    /// If spares are short, a node for each stop's place alone: it is in the same rack, and so as safe.
    pub rack_mates: Vec<Option<Stop>>,
}

impl Chain {
    /// The node that has `disk`, if it may take the rows. Only a stop may be the first.
    pub fn find(&self, disk: DiskId, is_first: bool) -> Option<&Stop> {
        let stand_ins = self.spares.iter().chain(self.rack_mates.iter().flatten());
        self.stops.iter().chain(stand_ins.filter(|_| !is_first)).find(|stop| stop.disk == disk)
    }

    /// For each stop but `here`, the nodes to ask in turn for its copy: itself, the spares, and its
    /// rack mate. Each begins with another spare, so that two that fail seldom take the same one.
    pub fn candidates_beside(&self, here: &Stop) -> impl Iterator<Item = Vec<Stop>> {
        let others = self.stops.iter().enumerate().filter(|(_, stop)| stop.disk != here.disk);
        others.enumerate().map(|(seat, (number, stop))| {
            let spares = self.spares.iter().cycle().skip(seat).take(self.spares.len());
            let rack_mate = self.rack_mates.get(number).into_iter().flatten();
            [stop].into_iter().chain(spares).chain(rack_mate).cloned().collect()
        })
    }
}

/// A node that a chain names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stop {
    /// Where it is.
    pub address: String,
    /// The disk that the commit will name. A node that now has another refuses.
    pub disk: DiskId,
    /// The same, as the ledger numbers it.
    pub holder: Holder,
    /// Whether it is one of the cells' own nodes, which have what the rows are matched with.
    pub is_own: bool,
}

impl Stop {
    /// Which of `stops` is the one that `peer` reaches.
    pub fn at<'a>(stops: &'a [Self], peer: &Peer<dyn Node>) -> Result<&'a Self> {
        let stop = stops.iter().find(|stop| stop.address == peer.address());
        stop.ok_or_else(|| Error::internal("no such stop"))
    }
}

/// A gateway's word that some nodes are to store a staging. A node takes none from another without it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Relay {
    /// When the attempt began.
    pub epoch: Epoch,
    /// The attempt.
    pub staging: StagingId,
    /// Where the rows are to go.
    pub chain: Chain,
}

impl Sealable for Relay {
    const KIND: u8 = 9;
}

/// How a staging comes to one node of its chain.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Relayed {
    /// The gateway's word.
    pub relay: Sealed<Relay>,
    /// Whether it comes from the gateway. If not, the rows are only to be stored.
    pub is_first: bool,
    /// The stops that the gateway tried before this one, and found slow.
    pub slow: Vec<DiskId>,
}
