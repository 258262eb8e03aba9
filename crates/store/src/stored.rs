//! A column in a pack, and how to read all of it or only some of its blocks.
//!
//! ```text
//! blocks | table of ids, if any | padding | index
//! ```
//!
//! The index has each block's checksum and its least and greatest values. The pack's directory has
//! the checksum of the index, and is signed. So a block counts as sound only in its own place, in its
//! own column, in its own pack. The directory also has a checksum of the whole column, for those who
//! read all of it. A column of one block needs no other, and has no index.

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use arrow::array::ArrayRef;
use arrow::buffer::{BooleanBuffer, Buffer, MutableBuffer, NullBuffer};
use arrow::datatypes::DataType;
use serde::{Deserialize, Serialize};

use crate::block::Decoded;
use crate::codec::misshapen;
use crate::column::{Column, judge};
use crate::kind::{Kind, Number, array_of};
use crate::lookup::Lookup;
use crate::outline::rows_of_block;
use crate::{IdSet, Mapping, Outline, pick_blocks};

/// What a pack's directory says of a column. It begins where the one before it ends.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub(crate) bytes: u64,
    pub(crate) checksum: [u8; 4],
    pub(crate) form: Form,
    /// The length and the checksum of its index.
    pub(crate) index: Option<(u64, u32)>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Form {
    /// Numbers as they are in memory, so that they can be used in place.
    Plain { kind: Kind, rows: usize, has_nulls: bool },
    /// Blocks that must be decoded.
    Coded { kind: Kind, rows: usize, decoded_bytes: u64 },
    /// One Arrow stream, for the few types that cannot be cut.
    Stream,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Index {
    pub(crate) checksums: Vec<u32>,
    /// Where each block ends, unless they are plain.
    pub(crate) ends: Vec<u64>,
    /// The least and the greatest ordinals, if the column holds numbers.
    pub(crate) bounds: Option<(Vec<u64>, Vec<u64>)>,
    pub(crate) lookup: Option<Lookup>,
}

pub(crate) struct StoredColumn {
    pub(crate) whole: Column,
    pub(crate) entry: Entry,
    /// Whether its plain numbers have passed their checksum once.
    was_sound: AtomicBool,
    /// Its index, once that has been read.
    opened: OnceLock<Box<(Index, Option<Arc<Outline>>)>>,
}

/// Where a block of plain numbers is among their column's values, and among its bits for nulls.
pub(crate) fn plain_parts(
    block: usize,
    rows: usize,
    number: Number,
    has_nulls: bool,
) -> [Range<usize>; 2] {
    let Range { start, end } = rows_of_block(block, rows);
    let bits = if has_nulls { start / 8..end.div_ceil(8) } else { 0..0 };
    [start * number.width..end * number.width, bits]
}

impl StoredColumn {
    pub(crate) fn at(start: u64, entry: Entry) -> Self {
        let whole = Column::new(start..start + entry.bytes, u32::from_le_bytes(entry.checksum));
        Self { whole, entry, was_sound: AtomicBool::new(false), opened: OnceLock::new() }
    }

    /// About how much memory a copy takes.
    pub(crate) fn decoded_bytes(&self) -> u64 {
        match self.entry.form {
            Form::Coded { decoded_bytes, .. } => decoded_bytes.max(self.entry.bytes),
            Form::Plain { .. } | Form::Stream => self.entry.bytes,
        }
    }

    /// Its values. If they are in place, this also gives what must be verified after they are used.
    pub(crate) fn view(&self, file: &Mapping) -> io::Result<(ArrayRef, Option<Column>)> {
        match &self.entry.form {
            Form::Stream => Ok((self.whole.view(file)?, self.whole.if_in_place())),
            Form::Coded { .. } => Ok((self.copy(file)?, None)),
            Form::Plain { kind, rows, has_nulls } => {
                if !self.was_sound.load(Relaxed) {
                    self.whole.verify(file)?;
                    self.was_sound.store(true, Relaxed);
                }
                let values = plain(kind, *rows, *has_nulls, &file.part(&self.whole.bytes)?)?;
                Ok((values, Some(Column::new(self.whole.bytes.clone(), self.whole.checksum))))
            }
        }
    }

    /// Its values, checked and in memory of their own.
    pub(crate) fn copy(&self, file: &Mapping) -> io::Result<ArrayRef> {
        match &self.entry.form {
            Form::Stream => self.whole.copy(file),
            Form::Coded { .. } if self.entry.index.is_some() => {
                let blocks = self.opened(file)?.0.checksums.len();
                self.copy_blocks(file, &Vec::from_iter(0..blocks as u32))
            }
            Form::Plain { .. } | Form::Coded { .. } => self.decode(self.whole.copy_bytes(file)?),
        }
    }

    /// Its values, given a copy of all its bytes that has passed their checksum. It is either plain,
    /// or a single block.
    fn decode(&self, bytes: Buffer) -> io::Result<ArrayRef> {
        match &self.entry.form {
            Form::Plain { kind, rows, has_nulls } => plain(kind, *rows, *has_nulls, &bytes),
            Form::Coded { kind, rows, decoded_bytes } => {
                let mut decoded = Decoded::new(kind, *rows, *decoded_bytes as usize)?;
                decoded.add(&bytes, *rows).and_then(|()| decoded.finish())
            }
            Form::Stream => Err(misshapen()),
        }
    }

    /// The rows of some `blocks` end to end, checked and in memory of their own. If the column has an
    /// index, no other block is touched.
    pub(crate) fn copy_blocks(&self, file: &Mapping, blocks: &[u32]) -> io::Result<ArrayRef> {
        if self.entry.index.is_none() {
            let (all, in_place) = self.view(file)?;
            let picked = pick_blocks(&all, blocks).map_err(io::Error::other)?;
            return in_place.map_or(Ok(()), |whole| whole.verify(file)).map(|()| picked);
        }
        let ((index, _), source) = (self.opened(file)?, file.part(&self.whole.bytes)?);
        if let Some(block) = blocks.iter().find(|&&block| block as usize >= index.checksums.len()) {
            return Err(io::Error::other(format!("it has no block {block}")));
        }
        let blocks = blocks.iter().map(|&block| block as usize);
        let count = |rows| blocks.clone().map(|it| rows_of_block(it, rows).len()).sum::<usize>();
        match &self.entry.form {
            Form::Plain { kind, rows, has_nulls } => {
                let ((_, number), count) = (number_of(kind)?, count(*rows));
                let mut values =
                    MutableBuffer::with_capacity(count * number.width + count.div_ceil(8));
                let mut bits = Vec::new();
                for block in blocks {
                    let [of_values, of_bits] = plain_parts(block, *rows, number, *has_nulls);
                    let starts = (values.len(), bits.len());
                    values.extend_from_slice(&source[of_values]);
                    bits.extend_from_slice(&source[rows * number.width..][of_bits]);
                    judge(file, &[&values[starts.0..], &bits[starts.1..]], index.checksums[block])?;
                }
                values.extend_from_slice(&bits);
                plain(kind, count, *has_nulls, &values.into())
            }
            Form::Coded { kind, rows, decoded_bytes } => {
                let bytes = *decoded_bytes as f64 * count(*rows) as f64 / *rows as f64;
                let mut decoded = Decoded::new(kind, count(*rows), bytes as usize)?;
                // Streams say their type only in a block, so even a read of none needs one.
                let is_for_type = blocks.len() == 0 && matches!(kind, Kind::Streams);
                let mut copy = Vec::new();
                for block in blocks.chain(is_for_type.then_some(0)) {
                    let start = block.checked_sub(1).map_or(0, |before| index.ends[before]);
                    source[start as usize..index.ends[block] as usize].clone_into(&mut copy);
                    judge(file, &[&copy], index.checksums[block])?;
                    decoded.add(&copy, rows_of_block(block, *rows).len())?;
                }
                decoded.finish().map(|all| if is_for_type { all.slice(0, 0) } else { all })
            }
            Form::Stream => Err(misshapen()),
        }
    }

    /// Its outline, if it holds numbers and has an index.
    pub(crate) fn outline(&self, file: &Mapping) -> io::Result<Option<Arc<Outline>>> {
        self.entry.index.map_or(Ok(None), |_| Ok(self.opened(file)?.1.clone()))
    }

    /// The blocks that have any of `ids`, unless it has no table by which to find them.
    pub(crate) fn blocks_with(&self, file: &Mapping, ids: &IdSet) -> io::Result<Option<Vec<u32>>> {
        let opened = self.entry.index.map(|_| self.opened(file)).transpose()?;
        let Some(lookup) = opened.and_then(|(index, _)| index.lookup.as_ref()) else {
            return Ok(None);
        };
        let named = lookup.blocks(&file.part(&self.whole.bytes)?, ids)?;
        if named.is_empty() {
            return Ok(Some(named));
        }
        let found = ids.blocks_in(&self.copy_blocks(file, &named)?);
        Ok(Some(found.into_iter().map(|place| named[place as usize]).collect()))
    }

    fn opened(&self, file: &Mapping) -> io::Result<&(Index, Option<Arc<Outline>>)> {
        if let Some(opened) = self.opened.get() {
            return Ok(opened);
        }
        let (
            Form::Plain { kind, rows, .. } | Form::Coded { kind, rows, .. },
            Some((bytes, checksum)),
        ) = (&self.entry.form, self.entry.index)
        else {
            return Err(misshapen());
        };
        let end = self.whole.bytes.end;
        let bytes = Column::new(end - bytes..end, checksum).copy_bytes(file)?;
        let mut index: Index = postcard::from_bytes(&bytes).map_err(|_| misshapen())?;
        let outline = index.bounds.take().zip(kind.data_type()?).map(|(bounds, data_type)| {
            Arc::new(Outline { data_type, rows: *rows, least: bounds.0, greatest: bounds.1 })
        });
        Ok(self.opened.get_or_init(|| Box::new((index, outline))))
    }
}

fn number_of(kind: &Kind) -> io::Result<(DataType, Number)> {
    let data_type = kind.data_type()?.ok_or_else(misshapen)?;
    Number::of(&data_type).map(|number| (data_type, number)).ok_or_else(misshapen)
}

/// The numbers at the start of `bytes`, in place. Arrow trusts its count of nulls, so the bits that
/// follow them are copied.
fn plain(kind: &Kind, rows: usize, has_nulls: bool, bytes: &Buffer) -> io::Result<ArrayRef> {
    let (data_type, number) = number_of(kind)?;
    let end = rows * number.width;
    let bits = has_nulls.then(|| Buffer::from(&bytes[end..end + rows.div_ceil(8)]));
    let nulls = bits.map(|bits| NullBuffer::new(BooleanBuffer::new(bits, 0, rows)));
    array_of(data_type, rows, vec![bytes.slice_with_length(0, end)], nulls)
}
