//! What clients ask of members and members of each other, and the trait that carries it.

use std::collections::BTreeMap;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::record::{Base, Content, End, Identity, Mark, Name, Roster, Slot, blob};
use crate::run::Run;
use crate::tenancy::{Occupant, Tenancy};

/// The way to one member.
#[async_trait]
pub trait Link: Send + Sync {
    /// What messages call the member.
    fn name(&self) -> &str;

    /// Sends a request once, and waits for its reply. That may be for ever.
    async fn call(&self, request: &Request) -> Reply;

    /// Sends a request that has no reply, or drops it. It never waits.
    fn send(&self, request: Request);

    /// Has the next call go to whatever is at the member's address now. A connection that is still
    /// being made is left alone, or else one that is slow to make would never open.
    fn reconnect(&self) {}

    /// When it last carried a part of a message that is slow to get through. A caller that would
    /// then give up, or send the same again, would only begin anew behind what is on its way.
    fn last_progress(&self) -> Option<Instant> {
        None
    }
}

/// What comes of a request.
pub type Reply = Result<Answer, Failure>;

/// Why one copy of a request has no answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Failure {
    /// This copy has had no effect, and never will. Another may succeed.
    Refused(String),
    /// This copy may have taken effect, or may yet.
    Lost(String),
    /// This copy has had no effect, and it is of no use to send another.
    Hopeless(String),
}

pub(crate) fn refused<T>(reason: &str) -> Result<T, Failure> {
    Err(Failure::Refused(reason.into()))
}

/// Something that a member is asked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request(pub(crate) Ask);

impl Request {
    /// Asks a member what it is doing. [`Answer::into_status`] reads the reply.
    pub fn status() -> Self {
        Self(Ask::Status)
    }

    /// Whether it asks for something to be appended.
    pub fn is_proposal(&self) -> bool {
        matches!(self.0, Ask::Propose(_))
    }

    /// Whether a gateway may send this. All else must come from a member.
    pub fn is_open_to_clients(&self) -> bool {
        matches!(
            self.0,
            Ask::Status
                | Ask::Propose(_)
                | Ask::Read { .. }
                | Ask::Piece { .. }
                | Ask::Follow { .. }
        )
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Ask {
    Status,
    Propose(Proposal),
    /// Confirms that the member is up to date, and reads from it.
    Read {
        seen: Option<Seen>,
        wanted: Wanted,
    },
    /// The data of one slot of a large value.
    Piece(Mark),

    /// One of Raft's own messages, in protobuf.
    Raft {
        ledger: u64,
        epoch: u32,
        from: usize,
        #[serde(with = "blob")]
        message: Bytes,
        /// How long a commit would take if the sender led.
        commit_time: Duration,
    },
    /// A client's proposal, which a follower passes to its leader.
    Forwarded(Proposal),
    /// Asks the leader for an index that covers everything committed before now.
    Confirm {
        ledger: u64,
    },
    /// Asks for the slots after the last of these `marks` that the member has too.
    Copy {
        ledger: u64,
        marks: Vec<Mark>,
        pledged: Option<u32>,
    },
    /// Asks a member to call the address that it has for a place, and see who answers.
    Vouch {
        place: usize,
        identity: Identity,
    },
    /// Asks the leader to put one identity in the place of another.
    Admit {
        place: usize,
        old: Identity,
        new: Identity,
        occupant: Occupant,
    },
    /// Asks a waiting member to take part in a new epoch.
    Pledge {
        identity: Identity,
        pledge: Pledge,
        /// Whether the founder's log shows the member's disk to be old.
        is_outdated: bool,
    },

    /// A client's read that waits a little for an entry beyond `after`, and may be slightly behind.
    Follow {
        seen: Seen,
        after: u64,
        wanted: Wanted,
    },
}

/// How far a client has seen which ledger get.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Seen {
    pub(crate) ledger: u64,
    /// The slot of the newest entry.
    pub(crate) mark: Mark,
    /// That entry's position.
    pub(crate) head: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Proposal {
    pub(crate) name: Name,
    /// What the client had seen before it sent any copy, so no copy can be that early in the log.
    pub(crate) seen: Seen,
    /// The only run in which it may be appended, if its client has named one.
    pub(crate) run: Option<Run>,
    pub(crate) content: Content,
    #[serde(with = "blob")]
    pub(crate) data: Bytes,
    pub(crate) wanted: Wanted,
}

/// Which entries are to come back with an answer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Wanted {
    Nothing,
    /// The first of those after this position, unless some have been trimmed.
    After(u64),
    /// The first of those between two positions, after a checkpoint if that is needed.
    Between(u64, u64),
}

/// What a member replies.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer(pub(crate) Said);

impl Answer {
    /// The same answer which, if it is a status, says what `build` its member is.
    #[must_use]
    pub fn with_build(mut self, build: impl FnOnce() -> Vec<u8>) -> Self {
        if let Said::Status(status) = &mut self.0 {
            status.build = build();
        }
        self
    }

    /// The status that this is, if it is one.
    pub fn into_status(self) -> Option<Status> {
        if let Said::Status(status) = self.0 { Some(*status) } else { None }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Said {
    Done,
    Status(Box<Status>),
    Proposed {
        outcome: Outcome,
        news: News,
        was_forwarded: bool,
    },
    Read(News),
    /// The piece is gone if it is `None`.
    Piece(Option<Value>),
    /// A read index, and the term of its slot.
    Confirmed(u64, u64),
    Copy(Box<Copy>),
    Vouched(bool),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Outcome {
    /// It is committed, in the slot with this index.
    Placed(u64),
    /// It is committed, but its pieces had been cut away, so it has no effect.
    Void,
    /// This copy was not appended, for the log has been cut beyond what its client had seen.
    Overtaken,
    /// This copy was not appended, for it was meant for another run.
    OtherRun,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct News {
    pub(crate) seen: Seen,
    pub(crate) run: Run,
    pub(crate) checkpoint_position: u64,
    pub(crate) page: Option<Page>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Page {
    pub(crate) checkpoint: Option<Value>,
    pub(crate) entries: Vec<Value>,
    /// No entry up to this position is left out.
    pub(crate) through: u64,
}

/// An entry or a checkpoint: the data of its pieces, which must be fetched, and then `data`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Value {
    pub(crate) position: u64,
    pub(crate) pieces: Vec<Mark>,
    #[serde(with = "blob")]
    pub(crate) data: Bytes,
}

/// Some of a running member's log, for one that is waiting.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Copy {
    /// Given if the two logs have none of the marks in common.
    pub(crate) base: Option<Base>,
    /// The slot that the others come after.
    pub(crate) after: Mark,
    pub(crate) slots: Vec<Slot>,
    pub(crate) committed: u64,
    /// Who votes after the last of these slots. It is given only if there are no more to copy.
    pub(crate) roster: Option<Roster>,
}

/// A process's word that it will run in no epoch below this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pledge {
    pub(crate) ledger: u64,
    pub(crate) epoch: u32,
    pub(crate) founder: Identity,
    /// Whether the ledger is a new one, so that an empty disk lacks nothing.
    pub(crate) is_founding: bool,
}

/// What a member is doing, and what its disk holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    pub(crate) place: usize,
    /// A hash of all the members' names, without which places could not be compared.
    pub(crate) names: u64,
    pub(crate) identity: Identity,
    pub(crate) occupant: Occupant,
    /// The turn in which its folder last served.
    pub(crate) tenancy: Option<Tenancy>,
    /// Who last took each place, by the whole of its log.
    pub(crate) tenancies: BTreeMap<usize, Tenancy>,
    pub(crate) disk: DiskStatus,
    pub(crate) pledge: Option<Pledge>,
    pub(crate) running: Option<RunningStatus>,
    pub(crate) may_found: bool,
    pub(crate) excuse: Excuse,
    /// Those of its [`Heritage`](crate::Heritage), if that is what its disk offers.
    pub(crate) digests: Vec<(u64, u64)>,
    /// How long its disk takes over a save.
    pub(crate) save_time: Duration,
    /// Whether a later turn than `tenancy` shows its folder to be old. It does not once the member
    /// has asked for one on a folder that was sound.
    pub(crate) is_last_turn: bool,
    /// Which build it is. Nothing here looks inside. It ends the message, and release 0.5 sends none.
    #[serde(deserialize_with = "unless_absent")]
    pub(crate) build: Vec<u8>,
}

fn unless_absent<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Vec<u8>, D::Error> {
    Ok(Vec::deserialize(from).unwrap_or_default())
}

impl Status {
    /// Whether the member has caught up, votes, knows of a leader and can write to its disk.
    pub fn is_voting(&self) -> bool {
        self.disk.is_writable && self.running.as_ref().is_some_and(|running| running.is_voting)
    }

    /// Whether this process runs in Raft, or has done so.
    pub(crate) fn has_run(&self) -> bool {
        self.running.is_some() || self.tenancy.is_some_and(|held| held.occupant == self.occupant)
    }

    /// Whether these records show that another machine has taken this one's place.
    pub(crate) fn is_replaced_in(&self, tenancies: &BTreeMap<usize, Tenancy>) -> bool {
        let newest = tenancies.get(&self.place);
        newest.is_some_and(|newest| newest.has_replaced(self.occupant, self.tenancy))
    }

    /// Whether these records show that the member has had a turn on some other folder since this one's.
    pub(crate) fn is_outdated_in(&self, tenancies: &BTreeMap<usize, Tenancy>) -> bool {
        let both = self.tenancy.zip(tenancies.get(&self.place)).filter(|_| self.is_last_turn);
        both.is_some_and(|(held, newest)| held.since < newest.since)
    }

    /// Whether it believes that it leads.
    pub fn is_leader(&self) -> bool {
        self.running.as_ref().is_some_and(|running| running.is_leader)
    }

    /// The position at which its epoch began, if it is running. Any later entry is of that epoch.
    pub fn epoch_began(&self) -> Option<u64> {
        self.running.as_ref().map(|running| running.roster.began)
    }

    /// Its identity in Raft, if it is running there. Every start of a member has another.
    pub fn running_identity(&self) -> Option<u64> {
        self.running.as_ref().map(|_| self.identity)
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DiskStatus {
    pub(crate) ledger: Option<u64>,
    /// Where its log ends. There is none if the disk is empty or damaged, or is still being filled.
    pub(crate) end: Option<End>,
    /// The same, without any beginnings of epochs that nothing follows. Old files have none.
    pub(crate) end_before_epochs: Option<End>,
    /// Whether it shows that the ledger has ever had a leader, or may have shown that.
    pub(crate) has_history: bool,
    pub(crate) is_damaged: bool,
    pub(crate) is_writable: bool,
    /// The highest epoch that it has on record as pledged.
    pub(crate) promised: u32,
    /// Where its old files end, even if it no longer offers them or they have been outvoted.
    pub(crate) old_end: Option<End>,
    /// The latest end of old files that its log has taken into account, unless it offers those.
    pub(crate) converted: Option<End>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RunningStatus {
    pub(crate) roster: Roster,
    pub(crate) applied: u64,
    pub(crate) is_voting: bool,
    pub(crate) is_leader: bool,
}

/// The places that an operator has told a member not to wait for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Excuse {
    pub(crate) named: Vec<usize>,
    /// The one that alone has been absent for long enough, by the site's standing setting.
    pub(crate) overdue: Option<usize>,
}
