//! What the slots of the replicated log hold, and the checksums that tie each to the one before.

use std::collections::BTreeMap;

use bytes::Bytes;
use raft::eraftpb::{ConfState, Entry, EntryType};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::tenancy::{Occupant, Tenancy};

/// What one process is called in Raft. It is random, and is never used again.
pub(crate) type Identity = u64;

/// What tells one proposal from all others: its client, and that client's count.
pub(crate) type Name = (u128, u64);

/// The first term of an epoch. Only its founder writes in that term, and no leader has it.
pub(crate) fn first_term(epoch: u32) -> u64 {
    u64::from(epoch) << 32
}

/// Where a log ends. Of two logs, the one with the greater end is the newer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct End {
    /// The term of the last slot.
    pub term: u64,
    /// Its index.
    pub index: u64,
}

/// A slot, by which a log can be recognised. Two logs that share one share all that precedes it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub(crate) index: u64,
    pub(crate) checksum: u64,
}

/// One place in the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Slot {
    pub(crate) mark: Mark,
    pub(crate) term: u64,
    /// Whether `data` is a change of Raft's voters.
    is_change: bool,
    /// A [`Record`], or nothing in the slot with which a leader begins its term.
    #[serde(with = "blob")]
    record: Bytes,
    #[serde(with = "blob")]
    pub(crate) data: Bytes,
}

impl Slot {
    /// The slot that comes after `previous`, and holds this record.
    pub(crate) fn new(previous: Mark, term: u64, record: &Record, data: Bytes) -> Self {
        let record = record.encode();
        Self { mark: Mark::default(), term, is_change: false, record, data }.placed_after(previous)
    }

    pub(crate) fn of_entry(previous: Mark, entry: Entry) -> Self {
        let is_change = entry.entry_type == EntryType::EntryConfChangeV2;
        let Entry { term, context: record, data, .. } = entry;
        Self { mark: Mark::default(), term, is_change, record, data }.placed_after(previous)
    }

    fn placed_after(self, previous: Mark) -> Self {
        Self { mark: self.mark_after(previous), ..self }
    }

    fn mark_after(&self, previous: Mark) -> Mark {
        let index = previous.index + 1;
        let place = [index, self.term, self.is_change.into()].map(u64::to_le_bytes);
        let parts = [place.as_flattened(), &self.record, &self.data];
        let checksum = parts.iter().fold(previous.checksum, |sum, of| xxh3_64_with_seed(of, sum));
        Mark { index, checksum }
    }

    /// Whether this slot is undamaged, and belongs right after `previous`.
    pub(crate) fn follows(&self, previous: Mark) -> bool {
        self.mark == self.mark_after(previous) || planted!(IgnoresChecksums)
    }

    pub(crate) fn to_entry(&self) -> Entry {
        let kind =
            if self.is_change { EntryType::EntryConfChangeV2 } else { EntryType::EntryNormal };
        let (context, data) = (self.record.clone(), self.data.clone());
        let (term, index) = (self.term, self.mark.index);
        Entry { entry_type: kind, term, index, context, data, ..Entry::default() }
    }

    pub(crate) fn record(&self) -> Option<Record> {
        Record::decode(&self.record)
    }

    /// About how much room it takes in a file or a message.
    pub(crate) fn bytes(&self) -> usize {
        64 + self.record.len() + self.data.len()
    }
}

/// What a slot means. This is stored, so variants may only be added at the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Record {
    /// An epoch begins, with one voter for each member.
    Epoch {
        epoch: u32,
        voters: Vec<Identity>,
        /// There is none for a member that takes no part in the beginning.
        occupants: Vec<Option<Occupant>>,
    },
    /// A member gets a new identity. Until the next `Settle`, a quorum is needed with either.
    Swap {
        place: usize,
        identity: Identity,
        occupant: Occupant,
    },
    Settle,
    /// What a client proposed.
    Proposed {
        name: Name,
        content: Content,
    },
    /// What an earlier kind of ledger held. An entry is at `position`, and not at its slot's index.
    Inherited {
        position: u64,
        content: Content,
    },
}

impl Record {
    pub(crate) fn encode(&self) -> Bytes {
        encode(self).into()
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }
}

/// What a slot's data is. A large value is the data of its `pieces`, which are earlier slots, and
/// then the data of its own slot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Content {
    Piece,
    Entry { pieces: Vec<u64> },
    Checkpoint { position: u64, pieces: Vec<u64> },
}

/// Who votes. A member's *place* is that of its name among all the names, in their order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Roster {
    pub(crate) epoch: u32,
    /// The index of the slot that began the epoch.
    pub(crate) began: u64,
    /// The index of the last change.
    pub(crate) changed: u64,
    pub(crate) voters: Vec<Identity>,
    /// The identity that is being replaced, and its place.
    pub(crate) outgoing: Option<(usize, Identity)>,
    /// Who last took each place, in this epoch or an earlier one.
    pub(crate) tenancies: BTreeMap<usize, Tenancy>,
}

impl Roster {
    pub(crate) fn apply(&mut self, index: u64, record: &Record) {
        match *record {
            Record::Epoch { epoch, ref voters, ref occupants } => {
                (self.epoch, self.began, self.outgoing) = (epoch, index, None);
                self.voters.clone_from(voters);
                self.tenancies.extend(occupants.iter().enumerate().filter_map(
                    |(place, occupant)| {
                        Some((place, Tenancy { occupant: (*occupant)?, since: (epoch, index) }))
                    },
                ));
            }
            Record::Swap { place, identity, occupant } => {
                self.tenancies.insert(place, Tenancy { occupant, since: (self.epoch, index) });
                let old = std::mem::replace(&mut self.voters[place], identity);
                self.outgoing = Some((place, old));
            }
            Record::Settle => self.outgoing = None,
            Record::Proposed { .. } | Record::Inherited { .. } => return,
        }
        self.changed = index;
    }

    /// The voters before the change that is under way, if there is one.
    pub(crate) fn former_voters(&self) -> Option<Vec<Identity>> {
        let (place, old) = self.outgoing?;
        let mut voters = self.voters.clone();
        voters[place] = old;
        Some(voters)
    }

    pub(crate) fn place_of(&self, identity: Identity) -> Option<usize> {
        let outgoing = self.outgoing.filter(|(_, old)| *old == identity).map(|(place, _)| place);
        self.voters.iter().position(|voter| *voter == identity).or(outgoing)
    }

    pub(crate) fn has(&self, identity: Identity) -> bool {
        self.place_of(identity).is_some()
    }

    /// Orders rosters from older to newer.
    pub(crate) fn age(&self) -> (u32, u64) {
        (self.epoch, self.changed)
    }

    pub(crate) fn to_conf_state(&self) -> ConfState {
        let voters_outgoing = self.former_voters().unwrap_or_default();
        ConfState { voters: self.voters.clone(), voters_outgoing, ..ConfState::default() }
    }
}

/// What stands for the slots that have been cut from the front of a log. It is Raft's snapshot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Base {
    /// The last slot that is gone.
    pub(crate) mark: Mark,
    pub(crate) term: u64,
    pub(crate) roster: Roster,
    /// The entries through this position are gone.
    pub(crate) trimmed: u64,
    /// The slot of the checkpoint that covers them. A log that ends before it is of no use yet.
    pub(crate) needs: u64,
    /// If the log was converted from old files, the latest end of all those that were compared.
    pub(crate) converted: Option<End>,
}

/// The bytes of one of this crate's own values.
pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    encode_onto(value, Vec::new())
}

#[allow(clippy::expect_used, reason = "postcard refuses only sequences of unknown length")]
pub(crate) fn encode_onto(value: &impl Serialize, bytes: Vec<u8>) -> Vec<u8> {
    postcard::to_extend(value, bytes).expect("every length is known")
}

/// Has serde copy [`Bytes`] whole, and not byte by byte.
pub(crate) mod blob {
    use bytes::Bytes;
    use serde::{Deserialize, Deserializer, Serializer};

    pub(crate) fn serialize<S: Serializer>(bytes: &Bytes, out: S) -> Result<S::Ok, S::Error> {
        out.serialize_bytes(bytes)
    }

    pub(crate) fn deserialize<'a, D: Deserializer<'a>>(input: D) -> Result<Bytes, D::Error> {
        <&[u8]>::deserialize(input).map(Bytes::copy_from_slice)
    }
}
