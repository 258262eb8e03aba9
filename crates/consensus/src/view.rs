//! What the committed slots amount to: the entries, the newest checkpoint, and who votes.
//!
//! An entry's position is the index of its slot, so positions have gaps. A checkpoint is in the log
//! too, after the position that it covers. So cutting the front of the log never takes it away.

use std::collections::VecDeque;

use crate::log::Log;
use crate::protocol::{Page, Value};
use crate::record::{Base, Content, Mark, Record, Roster};

#[derive(Default)]
pub(crate) struct View {
    /// The slots through here are committed, and are accounted for.
    pub(crate) applied: u64,
    pub(crate) roster: Roster,
    entries: VecDeque<Filed>,
    checkpoint: Option<Filed>,
}

/// Where an entry or a checkpoint is among the slots.
#[derive(Clone, Copy)]
struct Filed {
    position: u64,
    index: u64,
    /// Its first piece, or its own slot if it has none.
    first: u64,
}

impl View {
    pub(crate) fn at(base: &Base) -> Self {
        Self { applied: base.mark.index, roster: base.roster.clone(), ..Self::default() }
    }

    /// The position of the newest entry, or 0 if there has been none.
    pub(crate) fn head(&self) -> u64 {
        self.entries.back().or(self.checkpoint.as_ref()).map_or(0, |filed| filed.position)
    }

    pub(crate) fn checkpoint_position(&self) -> u64 {
        self.checkpoint.map_or(0, |checkpoint| checkpoint.position)
    }

    pub(crate) fn has_entry(&self, position: u64) -> bool {
        self.entries.binary_search_by_key(&position, |entry| entry.position).is_ok()
    }

    pub(crate) fn entry_count(&self) -> usize {
        self.entries.len()
    }
}

impl Log {
    /// Takes account of the slots through `index`, which must be committed.
    pub(crate) fn apply_through(&mut self, index: u64) {
        while self.view.applied < index {
            self.view.applied += 1;
            let index = self.view.applied;
            match self.slot(index).and_then(|slot| slot.record()) {
                Some(Record::Proposed { content, .. }) => self.file(index, index, content),
                Some(Record::Inherited { position, content }) => {
                    self.file(index, position, content)
                }
                Some(change) => self.view.roster.apply(index, &change),
                None => {}
            }
        }
    }

    /// A value whose pieces have been cut away is void. That is the same on every member, because
    /// no cut takes a piece of an entry that is kept.
    fn file(&mut self, index: u64, position: u64, content: Content) {
        let (position, pieces, is_checkpoint) = match content {
            Content::Piece => return,
            Content::Entry { pieces } => (position, pieces, false),
            Content::Checkpoint { position, pieces } => (position, pieces, true),
        };
        let filed = Filed { position, index, first: pieces.into_iter().fold(index, u64::min) };
        if filed.first <= self.base.mark.index {
            return;
        }
        if !is_checkpoint {
            self.view.entries.extend(Some(filed).filter(|_| position > self.base.trimmed));
        } else if position > self.view.checkpoint_position()
            && let Some(older) = self.view.checkpoint.replace(filed)
            // The base is itself the result of the checkpoints up to the one that it needs.
            && index > self.base.needs
        {
            self.trim(older.position, filed);
        }
    }

    /// The entries since the older checkpoint are kept, for followers that are a little behind.
    fn trim(&mut self, position: u64, checkpoint: Filed) {
        let entries = &mut self.view.entries;
        entries.drain(..entries.partition_point(|entry| entry.position <= position));
        let needed = entries.iter().map(|entry| entry.first).fold(checkpoint.first, u64::min);
        self.cut(position.min(needed - 1), position, checkpoint.index);
    }

    /// The slot of the newest entry. A client remembers this, to notice a log that has gone back.
    pub(crate) fn head_mark(&self) -> Mark {
        let newest = self.view.entries.back().and_then(|entry| self.mark_at(entry.index));
        newest.unwrap_or(self.base.mark)
    }

    /// The beginning of what takes a follower at `after` to `through`.
    pub(crate) fn read(&self, after: u64, through: u64, most_bytes: usize) -> Page {
        let checkpoint = self.view.checkpoint.filter(|_| after == 0 || after < self.base.trimmed);
        let after = checkpoint.map_or(after, |checkpoint| checkpoint.position);
        let mut page = self.entries_between(after, through, most_bytes);
        page.checkpoint = checkpoint.and_then(|checkpoint| self.value(checkpoint));
        page
    }

    /// The first of the entries between two positions. None of them may have been trimmed.
    pub(crate) fn entries_between(&self, after: u64, through: u64, most_bytes: usize) -> Page {
        let entries = &self.view.entries;
        let later = entries.range(entries.partition_point(|entry| entry.position <= after)..);
        let through = through.min(self.view.head()).max(after);
        let (mut page, mut bytes) = (Page { checkpoint: None, entries: Vec::new(), through }, 0);
        let values = later.take_while(|entry| entry.position <= through);
        for value in values.filter_map(|entry| self.value(*entry)) {
            if bytes >= most_bytes {
                page.through = value.position - 1;
                break;
            }
            bytes += 32 + value.data.len() + 8 * value.pieces.len();
            page.entries.push(value);
        }
        page
    }

    fn value(&self, Filed { position, index, first }: Filed) -> Option<Value> {
        let slot = self.slot(index)?;
        let pieces = match (first < index).then(|| slot.record()).flatten() {
            Some(Record::Proposed { content, .. } | Record::Inherited { content, .. }) => {
                match content {
                    Content::Entry { pieces } | Content::Checkpoint { pieces, .. } => pieces,
                    Content::Piece => Vec::new(),
                }
            }
            _ => Vec::new(),
        };
        let pieces = pieces.into_iter().map(|piece| self.mark_at(piece)).collect::<Option<_>>()?;
        Some(Value { position, pieces, data: slot.data.clone() })
    }
}
