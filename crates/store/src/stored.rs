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
//! Plain numbers are checked in smaller parts than blocks (see `strips.rs`).

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use arrow::array::ArrayRef;
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use arrow::datatypes::DataType;
use serde::{Deserialize, Serialize};

use crate::block::Decoded;
use crate::codec::misshapen;
use crate::column::{Column, judge};
use crate::kind::{Kind, Number, array_of};
use crate::lookup::Lookup;
use crate::outline::rows_of_block;
use crate::picking::Picks;
use crate::selection::grouped;
use crate::strips::{Strips, part};
use crate::{BLOCK_ROWS, IdSet, Mapping, Outline, STRIP_ROWS, Selection};

/// What a pack's directory says of a column. It begins where the one before it ends.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub(crate) bytes: u64,
    pub(crate) checksum: [u8; 4],
    pub(crate) form: Form,
    /// The length and the checksum of its index.
    pub(crate) index: Option<(u64, u32)>,
    /// Whether it is known to hold ids, positions or keys, which every match reads.
    pub(crate) is_for_matches: bool,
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
    /// One for each block, unless they are plain.
    pub(crate) checksums: Vec<u32>,
    /// Where each block ends, unless they are plain.
    pub(crate) ends: Vec<u64>,
    /// The least and the greatest ordinals, if the column holds numbers.
    pub(crate) bounds: Option<(Vec<u64>, Vec<u64>)>,
    pub(crate) lookup: Option<Lookup>,
    /// What the checksums of plain numbers start from. It is the checksum of them all.
    pub(crate) seed: u32,
    /// See [`Outline::strip_edges`].
    pub(crate) strip_edges: Option<Vec<[u8; 8]>>,
}

pub(crate) struct StoredColumn {
    pub(crate) whole: Column,
    pub(crate) entry: Entry,
    /// Whether its plain numbers have passed their checksum once.
    was_sound: AtomicBool,
    /// Its index, once that has been read.
    opened: OnceLock<Box<(Index, Option<Arc<Outline>>)>>,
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
                self.copy_some(file, &Selection::Blocks((0..blocks as u32).collect()))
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

    /// Some of its rows end to end, checked and in memory of their own. If the column has an index,
    /// no other block is touched.
    pub(crate) fn copy_some(&self, file: &Mapping, selection: &Selection) -> io::Result<ArrayRef> {
        let (Form::Plain { kind, rows, .. } | Form::Coded { kind, rows, .. }) = &self.entry.form
        else {
            let (all, in_place) = self.view(file)?;
            let picked = selection.pick(&all).map_err(io::Error::other)?;
            return in_place.map_or(Ok(()), |whole| whole.verify(file)).map(|()| picked);
        };
        let (numbers, step) = selection.numbers();
        let last = numbers.last().map(|&number| number as usize * step);
        let count = numbers.split_last().map_or(0, |(&last, others)| {
            others.len() * step + part(last as usize, step, *rows).len()
        });
        if let Some(row) = last.filter(|row| row >= rows && (*row > 0 || step == 1)) {
            return Err(io::Error::other(format!("it has no row {row}")));
        }
        match self.entry.form {
            Form::Coded { decoded_bytes, .. } => {
                let bytes = decoded_bytes as f64 * count as f64 / *rows as f64;
                // Streams say their type only in a block, so even a read of none needs one.
                let is_for_type = selection.is_empty() && matches!(kind, Kind::Streams);
                let selection =
                    if is_for_type { &Selection::Blocks([0].into()) } else { selection };
                let decoded = Decoded::new(kind, count, bytes as usize)?;
                let all = self.decode_some(file, selection, *rows, decoded)?;
                Ok(if is_for_type { all.slice(0, 0) } else { all })
            }
            Form::Plain { has_nulls, .. } if self.entry.index.is_some() => {
                let (data_type, number) = number_of(kind)?;
                let source = file.part(&self.whole.bytes)?;
                let (values, rest) = source.split_at(rows * number.width);
                let (bits, rest) = rest.split_at(if has_nulls { rows.div_ceil(8) } else { 0 });
                let checksums = &rest.as_chunks().0[..rows.div_ceil(STRIP_ROWS)];
                let strips = Strips { values, bits, number, seed: self.opened(file)?.0.seed };
                let (values, nulls) = strips.copy(file, checksums, selection, count)?;
                array_of(data_type, count, vec![values], nulls)
            }
            _ if count == *rows => self.copy(file),
            _ => selection.pick(&self.copy(file)?).map_err(io::Error::other),
        }
    }

    /// Adds some rows of a column of so many `rows` to `decoded`.
    fn decode_some(
        &self,
        file: &Mapping,
        selection: &Selection,
        rows: usize,
        mut decoded: Decoded,
    ) -> io::Result<ArrayRef> {
        let index = self.entry.index.map(|_| self.opened(file)).transpose()?;
        let (source, mut copy) = (file.part(&self.whole.bytes)?, Vec::new());
        let mut add = |block: usize, picked: Option<&[u32]>| {
            let (bytes, checksum) = match index {
                None => (&source[..], self.whole.checksum),
                Some((Index { ends, checksums, .. }, _)) => {
                    let start = block.checked_sub(1).map_or(0, |before| ends[before]);
                    (&source[start as usize..ends[block] as usize], checksums[block])
                }
            };
            bytes.clone_into(&mut copy);
            judge(file, &[&copy], checksum)?;
            let count = rows_of_block(block, rows).len();
            match picked {
                Some(rows) => decoded.add_some(&copy, Picks { count, rows }),
                None => decoded.add(&copy, count),
            }
        };
        match selection {
            Selection::Blocks(blocks) => {
                blocks.iter().try_for_each(|&it| add(it as usize, None))?
            }
            Selection::Strips(_) => grouped::<BLOCK_ROWS>(&selection.each_row(rows))
                .try_for_each(|(block, rows)| add(block, Some(rows)))?,
            Selection::Rows(rows) => {
                grouped::<BLOCK_ROWS>(rows).try_for_each(|(block, rows)| add(block, Some(rows)))?
            }
        }
        decoded.finish()
    }

    /// Fails unless its index is that of its `values`. What lay under a null is not stored, but may be
    /// in the index, so a column with nulls is taken on trust.
    pub(crate) fn check_index(&self, file: &Mapping, values: &ArrayRef) -> io::Result<()> {
        if self.entry.index.is_none() || values.null_count() > 0 {
            return Ok(());
        }
        let ((index, outline), bytes) = (self.opened(file)?, file.part(&self.whole.bytes)?);
        let has_own_table =
            index.lookup.as_ref().map_or(Ok(true), |it| it.is_of(values, &bytes))?;
        let has_own_outline =
            outline.as_deref().is_none_or(|it| Outline::of(values).as_ref() == Some(it));
        (has_own_table && has_own_outline).then_some(()).ok_or_else(misshapen)
    }

    /// Its outline, if it holds numbers and has an index.
    pub(crate) fn outline(&self, file: &Mapping) -> io::Result<Option<Arc<Outline>>> {
        self.entry.index.map_or(Ok(None), |_| Ok(self.opened(file)?.1.clone()))
    }

    /// The rows that have any of `ids`, unless it has no table by which to find them.
    pub(crate) fn rows_with(&self, file: &Mapping, ids: &IdSet) -> io::Result<Option<Vec<u32>>> {
        let opened = self.entry.index.map(|_| self.opened(file)).transpose()?;
        let Some(lookup) = opened.and_then(|(index, _)| index.lookup.as_ref()) else {
            return Ok(None);
        };
        let named = lookup.blocks(&file.part(&self.whole.bytes)?, ids)?;
        if named.is_empty() {
            return Ok(Some(named));
        }
        let named = Selection::Blocks(named.into());
        let found = ids.rows_in(&self.copy_some(file, &named)?);
        Ok(Some(found.into_iter().map(|row| named.in_segment(row as usize) as u32).collect()))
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
        file.read_ahead(&(end - bytes..end));
        let bytes = Column::new(end - bytes..end, checksum).copy_bytes(file)?;
        let mut index: Index = postcard::from_bytes(&bytes).map_err(|_| misshapen())?;
        let strip_edges =
            index.strip_edges.take().map(|all| all.into_iter().map(u64::from_le_bytes).collect());
        let outline = index.bounds.take().zip(kind.data_type()?).map(|(bounds, data_type)| {
            Arc::new(Outline {
                data_type,
                rows: *rows,
                least: bounds.0,
                greatest: bounds.1,
                strip_edges,
            })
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
