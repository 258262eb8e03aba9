//! The entries of the log.
//!
//! The log takes any entry. Whether it takes effect is decided as it is applied, by every follower
//! alike, from the entries before it. One that no longer fits is void.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use skyweave_sky::Cell;
use skyweave_store::{ClusterId, Epoch, SegmentId};

use crate::key_files::Filing;
use crate::keys::Lookup;
use crate::{
    Author, Beat, Contents, Doubt, Grant, Holders, Leaps, Level, Member, NodeId, Nodes, OwnerId,
    Position, Publish, Segment, SegmentKey, Term, Turn, Version,
};

/// Something that is proposed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Entry {
    /// Has all later entries judged by the rules of this level, unless the ledger has reached it already.
    Raise(Level),
    /// Names the cluster, unless it has a name.
    Found(ClusterId),
    /// These nodes joined, or came back at another address or with another disk.
    Join(Vec<Member>),
    /// These cells are about to get this many bytes, and need nodes if they have none yet.
    Place(Vec<(Cell, u64)>),
    /// Makes batches visible, or adds a part to a bulk load.
    Publish(Box<Publish>),
    /// Something that a user or an operator asks for, of what there was at this version.
    Change(Change, Version),
    /// Work that began in this epoch goes on, and still needs what it has staged or planned on.
    Hold(Epoch),
    /// The process with this name takes over as steward, if the term is still as it saw it.
    Claim(String, Term),
    /// A decision of the steward, if the term with this number has not ended.
    Decide(u64, Decision),
    /// Makes a back-up visible, if there is no version yet. Its segments were staged in this epoch.
    /// The last of the leaps is its own.
    Restore(Contents, Epoch, Leaps),
    /// The senders of the batches with these versions waited so long for their receipts.
    Waits(Vec<(Version, Duration)>),
    /// These nodes may have lost what they confirmed before now.
    Doubt(Vec<Doubt>),
    /// An entry that names copies, all of which were confirmed after the log had reached this
    /// position. Those on nodes that have been doubted since do not count.
    Since(Position, Box<Entry>),
    /// A [`Change::Drain`] that is void unless at least this many racks would still serve.
    Drain(String, usize),
    /// Log segments give way to ordinary ones with the same rows, written in this epoch.
    Flush(Epoch, Replacement),
    /// Records move from the ledger to files, or such files are merged. They were written in this epoch.
    File(Epoch, Filing),
    /// An entry that depends on records which are in files, with what was found there.
    LookedUp(Lookup, Box<Entry>),
    /// Puts a group in the queue of those that found objects in the same places.
    AskTurn(Turn),
    /// Takes the turn with this id out of that queue.
    EndTurn(u128),
    /// A change, with the number of the call that asks for it, and who does.
    Asked(Option<u64>, Option<Author>, Box<Entry>),
    /// Voids all further attempts of the call with this number, which was made as of this version.
    Close(u64, Version),
    /// An [`Entry::Join`] of what greetings found. Each node comes after what the ledger had of it before
    /// it was greeted, and is left out if that has changed since, for the greeting may be the older news.
    Greeted(Vec<(Option<Member>, Member)>),
}

impl Entry {
    /// This entry, for copies that were confirmed after the log had reached `position`.
    #[must_use]
    pub fn since(self, position: Position) -> Self {
        match self {
            Self::Publish(entry) => Self::Publish(Publish { since: position, ..*entry }.into()),
            other => Self::Since(position, Box::new(other)),
        }
    }

    /// What it proposes, without saying who asks, when its copies were confirmed or what was looked up.
    pub fn bare(&self) -> &Self {
        match self {
            Self::Since(_, entry) | Self::LookedUp(_, entry) | Self::Asked(.., entry) => {
                entry.bare()
            }
            bare => bare,
        }
    }
}

/// A change that brings no rows. Making one twice is the same as making it once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Takes a batch out of all later versions, or gives up a bulk load that is not whole yet.
    Retract {
        /// The catalog's name.
        catalog: String,
        /// The batch's key, which stays used.
        key: String,
    },
    /// Takes the catalog with this name out of all later versions, which frees the name.
    Drop(String),
    /// Forgets the versions before this one, without waiting for them to grow old.
    Expire(Version),
    /// Has the node with this name emptied, so that it can be taken away.
    Drain(String),
    /// Puts the node with this name back in service, if it is draining or has left.
    Serve(String),
    /// Lets another user read or write a table, or no longer.
    Share {
        /// The table's name.
        catalog: String,
        /// The user, or [`EVERYONE`](crate::EVERYONE).
        user: String,
        /// What they may do from now on.
        grant: Option<Grant>,
    },
    /// Gives the catalog with the first name to the user with the second.
    Transfer(String, String),
    /// Gives the saved result with the first name the second instead.
    Rename(String, String),
    /// Sets the bytes that this user's private space may hold, or that of [`EVERYONE`](crate::EVERYONE) else.
    Quota(String, u64),
}

/// What the steward decides. Each item of a list stands or falls alone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Decision {
    /// Time has passed.
    Beat(Beat),
    /// Segments have new copies, written in this epoch, or can do without some.
    Move(Epoch, Vec<Move>),
    /// Segments give way to others with the same rows, written in this epoch.
    Replace(Epoch, Vec<Replacement>),
    /// Cells get other nodes, after which each node is to hold about this many bytes.
    Assign(Vec<(Cell, Nodes)>, Vec<u64>),
    /// A node that was draining holds nothing any more.
    Release(NodeId),
    /// The segments that replaced others before this epoch have been seen on a disk, except these.
    Seen(Epoch, Vec<SegmentId>),
}

/// A change to the disks that hold a segment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Move {
    /// The segment's catalog or load.
    pub owner: OwnerId,
    /// The segment.
    pub segment: SegmentKey,
    /// Disks that have just confirmed it, whether or not they had it before.
    pub added: Holders,
    /// Disks that may give it up, provided that those which have just confirmed it are safe.
    pub removed: Holders,
}

/// Segments of one cell that were merged or divided among its children, or log segments that were flushed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Replacement {
    /// Their catalog or load.
    pub owner: OwnerId,
    /// The segments that go, all of which must still be there.
    pub old: Vec<SegmentKey>,
    /// The segments that come, all of which must be safe.
    pub new: Vec<Segment>,
}
