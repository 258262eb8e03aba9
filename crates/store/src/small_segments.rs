//! What an open pack remembers of its segments that have only one block.
//!
//! A node may hold tens of thousands of those, with a hundred columns each. Decoded, their entries
//! would take more memory than all open packs may have, and so each read would open the packs again.
//! They have no index to remember, so each entry is kept as it was stored, and decoded when it is used.

use std::ops::Deref;

use crate::pack::Directory;
use crate::stored::{Entry, Form, StoredColumn};

pub(crate) struct SmallSegment {
    pub(crate) number: u32,
    /// Where it is in the pack.
    start: u64,
    pub(crate) bytes: u64,
    entries: Box<[u8]>,
    /// Where each column's entry begins among those, and where its bytes begin in the segment.
    places: Box<[[u32; 2]]>,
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

impl SmallSegment {
    pub(crate) fn column_count(&self) -> usize {
        self.places.len()
    }

    pub(crate) fn column(&self, column: usize) -> Option<StoredColumn> {
        let [entry, start] = *self.places.get(column)?;
        let (entry, _) = postcard::take_from_bytes(&self.entries[entry as usize..]).ok()?;
        Some(StoredColumn::at(self.start + u64::from(start), entry))
    }

    pub(crate) fn memory_bytes(&self) -> u64 {
        (size_of::<Self>() + self.entries.len() + size_of_val(&*self.places)) as u64
    }
}

/// The larger segments of a stored `listing`, and the small ones. Both are in order of number.
pub(crate) fn split(listing: &[u8]) -> Option<(Directory, Vec<SmallSegment>)> {
    let (mut larger, mut small, mut start) = (Directory::default(), Vec::new(), 0);
    let (segments, mut rest) = postcard::take_from_bytes::<usize>(listing).ok()?;
    for _ in 0..segments {
        let (whole, (number, columns)): (_, (u32, usize));
        (whole, ((number, columns), rest)) = (rest, postcard::take_from_bytes(rest).ok()?);
        let mut places = Vec::with_capacity(columns.min(rest.len()));
        let (mut bytes, mut is_small) = (0, true);
        for _ in 0..columns {
            places.push([(whole.len() - rest.len()) as u32, bytes as u32]);
            let entry: Entry;
            (entry, rest) = postcard::take_from_bytes(rest).ok()?;
            is_small &= entry.index.is_none() && !matches!(entry.form, Form::Stream);
            bytes += entry.bytes;
        }
        let entries = &whole[..whole.len() - rest.len()];
        if is_small && u32::try_from(bytes).is_ok() {
            let (entries, places) = (entries.into(), places.into());
            small.push(SmallSegment { number, start, bytes, entries, places });
        } else {
            let (_, entries): (u32, _) = postcard::from_bytes(entries).ok()?;
            larger.add_at(start, number, entries);
        }
        start += bytes;
    }
    Some((larger, small))
}
