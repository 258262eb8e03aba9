//! How a segment is to be stored, and segments that have been encoded ahead of their write.

use std::io::{self, Write};

use arrow::array::{ArrayRef, RecordBatch};
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};

use crate::batch_bytes;
use crate::encoding::write_column;
use crate::kind::Kind;
use crate::stored::{Entry, Form};

/// Whether to spend time on making a segment small. No choice changes what a read returns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Packing {
    /// For rows that somebody is waiting for, and that will soon be merged.
    #[default]
    Quick,
    /// For rows that will be kept as they are. The columns of a saved result have no roles.
    Compressed(Option<Roles>),
    /// For a large visit. Its numbers lose the bits that they do not use, which takes about as long as
    /// writing those would. See journal/0852-the-bytes-of-a-night.md.
    Trimmed,
}

/// Where a segment has the columns that matches and look-ups use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roles {
    /// The ids.
    pub id: usize,
    /// Right ascension.
    pub ra: usize,
    /// Declination.
    pub dec: usize,
    /// The keys, which follow all the columns that users see.
    pub key: usize,
}

/// How one column is to be stored.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Treatment {
    /// Numbers stay as they are, and can be read in place.
    Quick,
    /// Coded, but without zstd.
    Trimmed,
    Compressed,
    /// Compressed, and with a table of its values if they are integers in no order.
    Searchable,
    /// Text is compressed and gets a table. Integers stay plain, since every match returns ids, and
    /// get a table if they are in no order.
    Id,
}

impl Packing {
    /// Writes the column with this `number`, and returns what the pack's directory must say of it.
    fn write(self, number: usize, column: &ArrayRef, out: &mut dyn Write) -> io::Result<Entry> {
        let is_for_matches = matches!(
            self, Self::Compressed(Some(it)) if [it.id, it.ra, it.dec, it.key].contains(&number)
        );
        Ok(Entry { is_for_matches, ..write_column(column, self.of_column(number), out)? })
    }

    fn of_column(self, column: usize) -> Treatment {
        match self {
            Self::Quick => Treatment::Quick,
            Self::Trimmed => Treatment::Trimmed,
            // Every join reads all of these.
            Self::Compressed(Some(it)) if [it.key, it.ra, it.dec].contains(&column) => {
                Treatment::Quick
            }
            Self::Compressed(Some(roles)) if column == roles.id => Treatment::Id,
            Self::Compressed(Some(roles)) if column < roles.key => Treatment::Searchable,
            Self::Compressed(_) => Treatment::Compressed,
        }
    }
}

/// The bytes that a pack is to have for a segment. They are made one column at a time, on any thread.
pub struct Encoded {
    pub(crate) packing: Packing,
    pub(crate) bytes: Vec<u8>,
    pub(crate) entries: Vec<Entry>,
}

impl Encoded {
    /// A segment that has no columns yet.
    pub fn new(packing: Packing) -> Self {
        Self { packing, bytes: Vec::new(), entries: Vec::new() }
    }

    /// Adds the next column. If its bytes depend on nothing but its values, this gives their checksum.
    pub fn push(&mut self, column: &ArrayRef) -> Result<Option<u32>> {
        let entry = self
            .packing
            .write(self.entries.len(), column, &mut self.bytes)
            .map_err(Error::internal)?;
        let is_canonical = match &entry.form {
            Form::Plain { has_nulls, .. } => !has_nulls,
            Form::Coded { kind, .. } => !matches!(kind, Kind::Streams),
            Form::Stream => false,
        };
        let checksum = is_canonical.then_some(u32::from_le_bytes(entry.checksum));
        self.entries.push(entry);
        Ok(checksum)
    }
}

/// A segment that is to be written.
pub enum NewSegment {
    /// Rows that are encoded as they are written.
    Rows(RecordBatch, Packing),
    /// Rows that only need writing.
    Encoded(Encoded),
}

impl NewSegment {
    /// The memory that it takes, which is also about the most that it will take on a disk.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Rows(rows, _) => batch_bytes(rows),
            Self::Encoded(encoded) => encoded.bytes.len(),
        }
    }

    /// The same segment, with any compressing done now.
    pub fn compressed_ahead(self) -> Result<Self> {
        let Self::Rows(rows, packing @ Packing::Compressed(_)) = self else { return Ok(self) };
        let mut encoded = Encoded::new(packing);
        rows.into_parts().1.into_iter().try_for_each(|column| encoded.push(&column).map(drop))?;
        Ok(Self::Encoded(encoded))
    }

    /// Writes its columns, and returns what the pack's directory must say of them.
    pub(crate) fn write(&self, out: &mut dyn Write) -> io::Result<Vec<Entry>> {
        match self {
            Self::Rows(rows, packing) => (rows.columns().iter().enumerate())
                .map(|(number, column)| packing.write(number, column, out))
                .collect(),
            Self::Encoded(it) => out.write_all(&it.bytes).map(|()| it.entries.clone()),
        }
    }
}
