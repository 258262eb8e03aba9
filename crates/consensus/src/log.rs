//! A member's log, as it is in memory. The files follow it, and are read only at a start.

use std::collections::{BTreeMap, HashMap, VecDeque};

use bytes::Bytes;
use raft::eraftpb::{Entry, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};

use crate::record::{Base, End, Mark, Name, Record, Roster, Slot, encode};
use crate::view::View;

#[derive(Default)]
pub(crate) struct Log {
    /// Which ledger this is the log of, if of any yet.
    pub(crate) ledger: Option<u64>,
    pub(crate) base: Base,
    slots: VecDeque<Slot>,
    /// The index of each proposal that is among the slots.
    names: HashMap<Name, u64>,
    /// The changes of voters that are among the slots, by their indexes.
    changes: BTreeMap<u64, Record>,
    /// What the committed slots amount to.
    pub(crate) view: View,
    /// The files may differ from this index on.
    pub(crate) unsaved_from: u64,
    /// How many bytes of slots have ever been put, so that a backlog can be measured.
    pub(crate) bytes_put: usize,
    /// What Raft is to start from.
    pub(crate) start: RaftState,
}

impl Log {
    /// A log that has nothing yet, and whose first checksum will name its `ledger`.
    pub(crate) fn empty(ledger: u64) -> Self {
        Self::on(ledger, Base { mark: Mark { index: 0, checksum: ledger }, ..Base::default() })
    }

    /// A log that has no slots after its `base`.
    pub(crate) fn on(ledger: u64, base: Base) -> Self {
        Self { ledger: Some(ledger), view: View::at(&base), base, ..Self::default() }
    }

    /// Drops every slot, and begins again from another base.
    pub(crate) fn restore(&mut self, base: Base) {
        let old = std::mem::replace(self, Self::on(0, base));
        (self.ledger, self.bytes_put) = (old.ledger, old.bytes_put);
        if planted!(KeepsOldChangesOfVoters) {
            self.changes = old.changes;
        }
    }

    pub(crate) fn slot(&self, index: u64) -> Option<&Slot> {
        self.slots.get(usize::try_from(index.checked_sub(self.base.mark.index + 1)?).ok()?)
    }

    /// The slots after an index, or all of them if that is before the base.
    pub(crate) fn slots_after(&self, index: u64) -> impl Iterator<Item = &Slot> {
        let skipped = index.saturating_sub(self.base.mark.index).min(self.slots.len() as u64);
        self.slots.range(skipped as usize..)
    }

    pub(crate) fn mark_at(&self, index: u64) -> Option<Mark> {
        let base = Some(self.base.mark).filter(|base| base.index == index);
        self.slot(index).map(|slot| slot.mark).or(base)
    }

    pub(crate) fn has(&self, mark: Mark) -> bool {
        self.mark_at(mark.index) == Some(mark)
    }

    pub(crate) fn last(&self) -> Mark {
        self.slots.back().map_or(self.base.mark, |slot| slot.mark)
    }

    pub(crate) fn end(&self) -> End {
        let term = self.slots.back().map_or(self.base.term, |slot| slot.term);
        End { term, index: self.last().index }
    }

    /// Its end as a cold start should count it. It has nothing if it lacks its checkpoint.
    pub(crate) fn usable_end(&self) -> End {
        if self.lacks_its_checkpoint() { End::default() } else { self.end() }
    }

    /// Goes back from `end` past the slots that only begin epochs, and so hold nobody's entry.
    pub(crate) fn before_epochs(&self, mut end: End) -> End {
        while let Some(slot) = self.slot(end.index).filter(|slot| slot.term == end.term)
            && matches!(self.changes.get(&slot.mark.index), Some(Record::Epoch { .. }))
        {
            let index = end.index - 1;
            end = End { term: self.slot(index).map_or(self.base.term, |slot| slot.term), index };
        }
        end
    }

    pub(crate) fn lacks_its_checkpoint(&self) -> bool {
        self.last().index < self.base.needs
    }

    /// Whether it has more than the beginnings of epochs that never had a leader.
    pub(crate) fn has_history(&self) -> bool {
        self.base.mark.index > 0 || self.slots.iter().any(|slot| slot.term as u32 != 0)
    }

    /// Who votes after the last slot, whether or not that is committed.
    pub(crate) fn last_roster(&self) -> Roster {
        let mut roster = self.base.roster.clone();
        self.changes.iter().for_each(|(index, change)| roster.apply(*index, change));
        roster
    }

    pub(crate) fn index_of(&self, name: Name) -> Option<u64> {
        self.names.get(&name).copied()
    }

    /// Adds a slot of this member's own making at the end, and gives its index.
    pub(crate) fn push(&mut self, term: u64, record: &Record, data: Bytes) -> u64 {
        self.put(Slot::new(self.last(), term, record, data));
        self.last().index
    }

    /// Takes what Raft has appended, which never leaves a gap.
    pub(crate) fn put_entry(&mut self, entry: Entry) {
        let previous = self.mark_at(entry.index - 1);
        #[allow(clippy::expect_used, reason = "to go on could acknowledge what is not stored")]
        self.put(Slot::of_entry(previous.expect("Raft leaves no gap"), entry));
    }

    /// Puts a slot in its place. If another is there, that one goes, with all that follow it.
    pub(crate) fn put(&mut self, slot: Slot) {
        let index = slot.mark.index;
        if index <= self.view.applied {
            // Only a loss beyond the promise leads here: the ledger has gone on from an older copy.
            self.view = View::at(&self.base);
        }
        while let Some(dropped) = self.slots.pop_back_if(|last| last.mark.index >= index) {
            self.forget(&dropped);
        }
        match slot.record() {
            Some(Record::Proposed { name, .. }) => drop(self.names.insert(name, index)),
            Some(Record::Inherited { .. }) | None => {}
            Some(change) => drop(self.changes.insert(index, change)),
        }
        self.unsaved_from = self.unsaved_from.min(index);
        self.bytes_put += slot.bytes();
        self.slots.push_back(slot);
    }

    /// Lets the slots through `index` go, and with them the entries through `trimmed`.
    pub(crate) fn cut(&mut self, index: u64, trimmed: u64, needs: u64) {
        while let Some(slot) = self.slots.pop_front_if(|first| first.mark.index <= index) {
            self.forget(&slot);
            if let Some(record) = slot.record() {
                self.base.roster.apply(slot.mark.index, &record);
            }
            (self.base.mark, self.base.term) = (slot.mark, slot.term);
        }
        (self.base.trimmed, self.base.needs) = (trimmed, needs);
    }

    fn forget(&mut self, slot: &Slot) {
        self.changes.remove(&slot.mark.index);
        if let Some(Record::Proposed { name, .. }) = slot.record() {
            self.names.remove(&name);
        }
    }
}

/// As many of `slots` as fit in `most_bytes`, and at least one.
pub(crate) fn page<'a>(
    slots: impl Iterator<Item = &'a Slot>,
    most_bytes: usize,
) -> impl Iterator<Item = &'a Slot> {
    let mut bytes = 0;
    slots.take_while(move |slot| {
        let is_first = bytes == 0;
        bytes += slot.bytes();
        is_first || bytes <= most_bytes
    })
}

impl raft::Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.start.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        most_bytes: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.base.mark.index {
            return Err(StorageError::Compacted.into());
        }
        let slots = self.slots_after(low - 1).take_while(|slot| slot.mark.index < high);
        let most_bytes = most_bytes.into().and_then(|bytes| bytes.try_into().ok());
        Ok(page(slots, most_bytes.unwrap_or(usize::MAX)).map(Slot::to_entry).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match self.slot(index) {
            Some(slot) => Ok(slot.term),
            None if index == self.base.mark.index => Ok(self.base.term),
            None if index < self.base.mark.index => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.mark.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last().index)
    }

    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        if self.base.roster.voters.is_empty() {
            return Err(StorageError::SnapshotTemporarilyUnavailable.into());
        }
        let mut snapshot = Snapshot { data: encode(&self.base).into(), ..Snapshot::default() };
        let metadata = snapshot.mut_metadata();
        (metadata.index, metadata.term) = (self.base.mark.index, self.base.term);
        metadata.set_conf_state(self.base.roster.to_conf_state());
        Ok(snapshot)
    }
}
