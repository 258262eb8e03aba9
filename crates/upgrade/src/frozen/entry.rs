//! The entries of the log.
//!
//! The log takes any entry. Whether it takes effect is decided as it is applied, by every follower
//! alike, from the entries before it. One that no longer fits is void.

use std::iter::Sum;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use skyweave_sky::Cell;
use skyweave_store::{ClusterId, Epoch, SegmentId};

use super::key_files::Filing;
use super::keys::Lookup;
use super::{
    Amendment, Association, Author, Beat, Charges, Contents, Doubt, Grant, Group, Holders, Ids,
    Layout, Leaps, Look, MatchList, Member, NodeId, Nodes, OwnerId, Position, Segment, SegmentKey,
    Term, Turn, Version,
};

/// Something that is proposed.
#[derive(Clone, Debug, Deserialize)]
pub(crate) enum Entry {
    /// Names the cluster, unless it has a name.
    Found(ClusterId),
    /// These nodes joined, or came back at another address or with another disk.
    Join(Vec<Member>),
    /// These cells are about to get this many bytes, and need nodes if they have none yet.
    Place(Vec<(Cell, u64)>),
    /// Makes a batch visible, or adds a part to a bulk load, which its last part makes visible.
    Commit(Commit),
    /// Something that a user or an operator asks for, of what there was at this version.
    Change(Change, Version),
    /// Work that began in this epoch goes on, and still needs what it has staged or planned on.
    Hold(Epoch),
    /// The process with this name takes over as steward, if the term is still as it saw it.
    Claim(String, Term),
    /// A decision of the steward, if the term with this number has not ended.
    Decide(u64, Decision),
    /// Makes a back-up visible, if there is no version yet. Its segments were staged in this epoch.
    /// The last of the leaps is its own. Those of format 11 and earlier made none.
    Restore(Contents, Epoch, Leaps, Charges),
    /// The senders of the batches with these versions waited so long for their receipts.
    Waits(Vec<(Version, Duration)>),
    /// These nodes may have lost what they confirmed before now.
    Doubt(Vec<Doubt>),
    /// An entry that names copies, all of which were confirmed after the log had reached this
    /// position. Those on nodes that have been doubted since do not count. Only logs of format 9
    /// have such entries without this around them.
    Since(Position, Box<Entry>),
    /// A `Change::Drop` as a log of format 9 has it, which must still do just what it did then.
    /// It took effect even if its name had passed to a newer catalog. Nothing proposes one any more.
    DropOfFormat9(String, Version),
    /// An `Entry::Place` of format 9 or 10, which must still choose the nodes that it chose then.
    /// It scattered crowded cells like any others. Nothing proposes one any more.
    PlaceOfFormat10(Vec<(Cell, u64)>),
    /// A `Change::Drain` that is void unless at least this many racks would still serve.
    Drain(String, usize),
    /// Makes several small batches visible, each by itself.
    Group(Group),
    /// Log segments give way to ordinary ones with the same rows, written in this epoch.
    Flush(Epoch, Replacement),
    /// Records move from the ledger to files, or such files are merged. They were written in this epoch.
    File(Epoch, Filing),
    /// An entry that depends on records which are in files, with what was found there.
    LookedUp(Lookup, Box<Entry>),
    /// Makes some batches visible, together with the objects that they found.
    Associate(Box<Association>),
    /// Puts a group in the queue of those that found objects in the same places.
    AskTurn(Turn),
    /// Takes the turn with this id out of that queue.
    EndTurn(u128),
    /// An entry of format 11 or earlier, which is judged by the rules of that time.
    /// Nothing proposes one: this is put around it as it is read.
    OfFormat11(Box<Entry>),
    /// A change, with the number of the call that asks for it, and who does.
    Asked(Option<u64>, Option<Author>, Box<Entry>),
    /// Voids all further attempts of the call with this number, which was made as of this version.
    Close(u64, Version),
    /// An `Entry::Join` of what greetings found. Each node comes after what the ledger had of it before
    /// it was greeted, and is left out if that has changed since, for the greeting may be the older news.
    Greeted(Vec<(Option<Member>, Member)>),
    /// An entry that brings batches, with the look of each.
    Looks(Vec<Option<Arc<Look>>>, Box<Entry>),
}

impl Entry {
    /// This entry, for copies that were confirmed after the log had reached `position`.
    #[must_use]
    pub(crate) fn since(self, position: Position) -> Self {
        Self::Since(position, Box::new(self))
    }

    /// What it proposes, without saying who asks, when its copies were confirmed or what was looked up.
    pub(crate) fn bare(&self) -> &Self {
        match self {
            Self::Since(_, entry)
            | Self::LookedUp(_, entry)
            | Self::Looks(_, entry)
            | Self::OfFormat11(entry)
            | Self::Asked(.., entry) => entry.bare(),
            bare => bare,
        }
    }
}

/// A batch whose segments, margins included, are all safely staged.
#[derive(Clone, Debug, Deserialize)]
pub(crate) struct Commit {
    /// The catalog's name.
    pub(crate) catalog: String,
    /// The sender's name for the batch, unique in its catalog.
    pub(crate) key: String,
    /// Set if these rows are only one part of the batch.
    pub(crate) part: Option<Part>,
    /// A version that its sender knew of. It is void if the catalog was dropped after that.
    pub(crate) as_of: Version,
    /// Which columns the segments were cut with.
    pub(crate) target: Target,
    /// Tells a batch that is sent again from another with the same key.
    pub(crate) fingerprint: Fingerprint,
    /// When the segments were staged. Once the fence has passed that, they may have been collected.
    pub(crate) epoch: Epoch,
    /// The batch's segments, whose versions and shapes are yet to be set.
    pub(crate) segments: Vec<Segment>,
    /// The tables of its receipt.
    pub(crate) matches: MatchList,
    /// How its columns fit the catalog's. Without this, they must be the very same.
    pub(crate) fit: Option<Fit>,
    /// The keys of the batches to retract in the version that first shows this one, in order.
    pub(crate) replaces: Vec<String>,
    /// Who sent it, unless that was the store itself or its only user.
    pub(crate) author: Option<Author>,
    /// The random number of its sender's call, which all the attempts of that call share.
    pub(crate) call: Option<u64>,
    /// Set if its sender has looked for its rows in the catalog. Only `Entry::with_looks` writes this.
    #[serde(skip)]
    pub(crate) look: Option<Arc<Look>>,
}

/// A gateway's word that a batch fits the columns of its catalog, once these have been amended.
#[derive(Clone, Debug, Default, Deserialize)]
pub(crate) struct Fit {
    /// The version whose columns the gateway looked at. The commit is void if they have changed.
    pub(crate) judged_at: Version,
    /// The change to the batch's load. A whole batch is a load of one part, which it begins.
    pub(crate) load: Option<Amendment>,
    /// The change to the catalog, if there is one already. It is made only if the load is now whole.
    pub(crate) catalog: Option<Amendment>,
    /// What the files have under its key and those that it replaces, if its catalog has any files.
    pub(crate) lookup: Option<Lookup>,
    /// How fast and how vague its rows are, if that is news. Unlike an amendment, it voids no other commit.
    pub(crate) extremes: Option<Arc<skyweave_sky::Extremes>>,
}

/// One of the parts of a bulk load, which different machines may send at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Part {
    /// Which part this is, from 0.
    pub(crate) index: u32,
    /// How many parts the load has.
    pub(crate) count: u32,
}

/// The catalog that a batch was cut for.
#[derive(Clone, Debug, Deserialize)]
pub(crate) enum Target {
    /// Any that these columns fit. If there is none of the name, the batch creates it.
    Like(Arc<Layout>),
    /// The one that was created at the first version, with the columns that it had at the second.
    Existing(Version, Version),
}

/// A summary of a batch's values and their order, blind to how they were chunked.
#[derive(Clone, Copy, Debug, Default, Eq, Serialize, Deserialize)]
pub(crate) struct Fingerprint {
    /// How many rows the batch has.
    pub(crate) rows: u64,
    /// The sum of a hash of each row with its place.
    pub(crate) hash: u64,
    /// The range of its ids.
    pub(crate) ids: Ids,
}

/// The hash covers the ids, whether or not their range is known.
impl PartialEq for Fingerprint {
    fn eq(&self, other: &Self) -> bool {
        (self.rows, self.hash) == (other.rows, other.hash)
    }
}

impl Sum for Fingerprint {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self { rows: 0, hash: 0, ids: Ids::NONE }, |sum, part| Self {
            rows: sum.rows + part.rows,
            hash: sum.hash.wrapping_add(part.hash),
            ids: sum.ids.spanning(part.ids),
        })
    }
}

/// A change that brings no rows. Making one twice is the same as making it once.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub(crate) enum Change {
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
        /// The user, or `EVERYONE`.
        user: String,
        /// What they may do from now on.
        grant: Option<Grant>,
    },
    /// Gives the catalog with the first name to the user with the second.
    Transfer(String, String),
    /// Gives the saved result with the first name the second instead.
    Rename(String, String),
    /// Sets the bytes that this user's private space may hold, or that of `EVERYONE` else.
    Quota(String, u64),
}

/// What the steward decides. Each item of a list stands or falls alone.
#[derive(Clone, Debug, Deserialize)]
pub(crate) enum Decision {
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
#[derive(Clone, Debug, Deserialize)]
pub(crate) struct Move {
    /// The segment's catalog or load.
    pub(crate) owner: OwnerId,
    /// The segment.
    pub(crate) segment: SegmentKey,
    /// Disks that have just confirmed it, whether or not they had it before.
    pub(crate) added: Holders,
    /// Disks that may give it up, provided that those which have just confirmed it are safe.
    pub(crate) removed: Holders,
}

/// Segments of one cell that were merged or divided among its children, or log segments that were flushed.
#[derive(Clone, Debug, Deserialize)]
pub(crate) struct Replacement {
    /// Their catalog or load.
    pub(crate) owner: OwnerId,
    /// The segments that go, all of which must still be there.
    pub(crate) old: Vec<SegmentKey>,
    /// The segments that come, all of which must be safe.
    pub(crate) new: Vec<Segment>,
}
