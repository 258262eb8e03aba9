//! What an open pack remembers of its segments.
//!
//! A node may hold tens of thousands, with a hundred columns each, of which a match reads a few. So each
//! column's entry is kept as it was stored, and decoded when it is used. A segment of several blocks then
//! keeps that column, with its index. One of a single block has no index to remember.

use std::ops::Deref;
use std::sync::OnceLock;

use crate::pack::memory_of_a_column;
use crate::stored::{Entry, Form, StoredColumn};

pub(crate) struct OpenSegment {
    pub(crate) number: u32,
    /// Where it is in the pack.
    start: u64,
    pub(crate) bytes: u64,
    entries: Box<[u8]>,
    /// Where each column's entry begins among those, and where its bytes begin in the segment.
    places: Box<[(u32, u64)]>,
    /// The columns that have been used. This is empty if it has only one block.
    used: Box<[OnceLock<Box<StoredColumn>>]>,
    /// What those would take if all were.
    most_used_bytes: u64,
}

/// A column of an open pack.
pub(crate) enum OpenColumn<'a> {
    Kept(&'a StoredColumn),
    Decoded(StoredColumn),
}

impl Deref for OpenColumn<'_> {
    type Target = StoredColumn;

    fn deref(&self) -> &StoredColumn {
        match self {
            Self::Kept(column) => column,
            Self::Decoded(column) => column,
        }
    }
}

impl OpenSegment {
    pub(crate) fn column_count(&self) -> usize {
        self.places.len()
    }

    pub(crate) fn column(&self, column: usize) -> Option<OpenColumn<'_>> {
        self.kept(column)
            .map(OpenColumn::Kept)
            .or_else(|| self.decode(column).map(OpenColumn::Decoded))
    }

    /// None if it has only one block.
    pub(crate) fn kept(&self, column: usize) -> Option<&StoredColumn> {
        let used = self.used.get(column)?;
        if used.get().is_none() {
            let _ = used.set(Box::new(self.decode(column)?));
        }
        used.get().map(|column| &**column)
    }

    /// Its columns, if it has several blocks. None is remembered.
    pub(crate) fn large_columns(&self) -> Vec<StoredColumn> {
        (0..self.used.len()).filter_map(|column| self.decode(column)).collect()
    }

    fn decode(&self, column: usize) -> Option<StoredColumn> {
        let (entry, start) = *self.places.get(column)?;
        let (entry, _) = postcard::take_from_bytes(&self.entries[entry as usize..]).ok()?;
        Some(StoredColumn::at(self.start + start, entry))
    }

    pub(crate) fn memory_bytes(&self) -> u64 {
        (size_of::<Self>() + self.entries.len() + size_of_val(&*self.places)) as u64
            + self.most_used_bytes
    }
}

/// The segments of a stored `listing`, in order of number.
pub(crate) fn list(listing: &[u8]) -> Option<Vec<OpenSegment>> {
    let (mut all, mut start) = (Vec::new(), 0);
    let (segments, mut rest) = postcard::take_from_bytes::<usize>(listing).ok()?;
    for _ in 0..segments {
        let (whole, (number, columns)): (_, (u32, usize));
        (whole, ((number, columns), rest)) = (rest, postcard::take_from_bytes(rest).ok()?);
        let mut places = Vec::with_capacity(columns.min(rest.len()));
        let (mut bytes, mut used_bytes, mut is_small) = (0, 0, true);
        for _ in 0..columns {
            places.push(((whole.len() - rest.len()) as u32, bytes));
            let entry: Entry;
            (entry, rest) = postcard::take_from_bytes(rest).ok()?;
            is_small &= entry.index.is_none() && !matches!(entry.form, Form::Stream);
            bytes += entry.bytes;
            used_bytes += memory_of_a_column(&entry);
        }
        let (entries, places) = (whole[..whole.len() - rest.len()].into(), places.into());
        let (kept, most_used_bytes) = if is_small { (0, 0) } else { (columns, used_bytes) };
        let used = (0..kept).map(|_| OnceLock::new()).collect();
        all.push(OpenSegment { number, start, bytes, entries, places, used, most_used_bytes });
        start += bytes;
    }
    Some(all)
}
