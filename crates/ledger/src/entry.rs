//! The entries of the log.
//!
//! The log takes any entry. Whether it takes effect is decided as it is applied, by every follower
//! alike, from the entries before it. One that no longer fits is void.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use skyweave_sky::Cell;
use skyweave_store::{ClusterId, Epoch, SegmentId};

use crate::key_files::Filing;
use crate::{
    Aged, Beat, Change, ChangeRequest, Contents, Doubt, Holders, Leaps, Level, Member, News,
    NodeId, Nodes, OwnerId, Position, Publish, Queueing, Reservation, Segment, SegmentKey, Term,
    Time, Version,
};

/// Something that is proposed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Entry {
    /// Has all later entries judged by the rules of this level, unless the ledger has reached it already.
    Raise(Level),
    /// Names the cluster, or tells of nodes that have joined, moved or may have lost copies.
    Nodes(News),
    /// These cells are about to get this many bytes, and need nodes if they have none yet.
    Place(Vec<(Cell, u64)>),
    /// Makes batches visible, or adds a part to a bulk load.
    Publish(Box<Publish>),
    /// Something that a user or an operator asks for.
    Change(ChangeRequest),
    /// Work that began in this epoch goes on, and still needs what it has staged or planned on.
    Hold(Epoch),
    /// The process with this name takes over as steward, if the term is still as it saw it.
    Claim(String, Term),
    /// A decision of the steward.
    Decide {
        /// It is void if the term with this number has ended.
        term: u64,
        /// What has been decided.
        decision: Decision,
        /// The copies that it names were confirmed after the log had reached this position.
        since: Position,
    },
    /// Makes a back-up visible, if there is no version yet.
    Restore {
        /// What was backed up.
        contents: Contents,
        /// The last of these is its own.
        leaps: Leaps,
        /// When its segments were staged.
        epoch: Epoch,
        /// The copies that it names were confirmed after the log had reached this position.
        since: Position,
    },
    /// The senders of the batches with these versions waited so long for their receipts.
    Waits(Vec<(Version, Duration)>),
    /// Puts new files in the place of what has the same rows or records, all at once or not at all.
    Replace {
        /// What goes, and what comes.
        swap: Swap,
        /// When the new files were written.
        epoch: Epoch,
        /// The copies that it names were confirmed after the log had reached this position.
        since: Position,
    },
    /// Changes the queue of the calls that change the same objects or rows.
    Turn(Queueing),
    /// Voids all further attempts of the call with this number, which was made as of this version.
    Close(u64, Version),
    /// Retracts the batches of a catalog that are older than it keeps them.
    Lapse(Aged),
    /// Brings nothing but its [stamp](crate::Stamp), so that all further versions are later than that.
    Tick,
    /// Keeps some ids of a catalog free for a withdrawal of release 0.6, or ends that.
    Reserve(Reservation),
    /// Has the copy of an embedded store go on from far higher numbers, as a restored one does.
    Leap {
        /// When the copy was first changed.
        time: Time,
        /// A random number, which decides instead if that time is not credible.
        chance: u64,
    },
}

impl Entry {
    /// Whether it may make a version.
    pub fn may_make_a_version(&self) -> bool {
        match self {
            Self::Change(ChangeRequest { change, .. }) => {
                !matches!(change, Change::Expire(_) | Change::Drain(_) | Change::Serve(_))
            }
            _ => matches!(self, Self::Publish(_) | Self::Lapse(_) | Self::Restore { .. }),
        }
    }

    /// The entry that names the cluster.
    pub fn found(cluster: ClusterId) -> Self {
        Self::Nodes(News { cluster: Some(cluster), level: Some(Level::own()), ..News::default() })
    }

    /// The entry that adds these `members`, if the ledger has none of their names.
    pub fn join(members: Vec<Member>) -> Self {
        let greeted = members.into_iter().map(|member| (None, member)).collect();
        Self::Nodes(News { greeted, ..News::default() })
    }

    /// The entry that has nothing but these `doubts`.
    pub fn doubt(doubts: Vec<Doubt>) -> Self {
        Self::Nodes(News { doubts, ..News::default() })
    }

    /// The entry of a `change` that belongs to no call and no user.
    pub fn change(change: Change, as_of: Version) -> Self {
        Self::Change(ChangeRequest::new(change, as_of))
    }

    /// The entry of a `decision`. If that names copies, it must also be told [since](Self::since) when.
    pub fn decide(term: u64, decision: Decision) -> Self {
        Self::Decide { term, decision, since: Position::default() }
    }

    /// The entry of a `swap`, which must also be told [since](Self::since) when its copies stand.
    pub fn replace(epoch: Epoch, swap: Swap) -> Self {
        Self::Replace { swap, epoch, since: Position::default() }
    }

    /// This entry, for what was confirmed or asked for after the log had reached `position`.
    /// Copies on nodes that have been doubted since then do not count.
    #[must_use]
    pub fn since(mut self, position: Position) -> Self {
        match &mut self {
            Self::Change(ChangeRequest { since, .. })
            | Self::Decide { since, .. }
            | Self::Replace { since, .. }
            | Self::Restore { since, .. } => *since = position,
            Self::Publish(entry) => entry.since = position,
            _ => {}
        }
        self
    }
}

/// What an [`Entry::Replace`] replaces.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Swap {
    /// Log segments give way to ordinary ones with the same rows.
    Flush(Replacement),
    /// Records move from the ledger to files, or such files are merged.
    File(Filing),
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
