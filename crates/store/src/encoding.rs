//! Choosing a column's form, and writing it. The same rows give the same bytes on any machine.

use std::io::{self, Write};

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::{DataType, UInt64Type};

use crate::block::{self, bytes_of_bits};
use crate::codec::Encoder;
use crate::column::write_stream;
use crate::kind::{Kind, Number};
use crate::lookup::Lookup;
use crate::outline::rows_of_block;
use crate::stored::{Entry, Form, Index, plain_parts};
use crate::{BLOCK_ROWS, Outline, array_bytes};

/// Each column's length is a multiple of this, so that numbers are aligned wherever it is copied to.
const ALIGNMENT: usize = 8;

/// Whether a column is worth compressing is judged by so many of its blocks.
const SAMPLED_BLOCKS: usize = 4;

/// The heading of compressed numbers would be about as large as this many of them.
const LEAST_COMPRESSED_ROWS: usize = 16;

/// Whether to spend time on making segments small.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Packing {
    /// For rows that somebody is waiting for, and that will soon be merged.
    Quick,
    /// For rows that will be kept as they are.
    Compressed,
}

/// Counts and hashes what is written.
struct Tally<'a> {
    out: &'a mut dyn Write,
    bytes: usize,
    checksum: crc32fast::Hasher,
}

impl Write for Tally<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.out.write_all(bytes)?;
        self.checksum.update(bytes);
        self.bytes += bytes.len();
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Writes a column, and returns what the pack's directory must say of it.
pub(crate) fn write_column(
    column: &ArrayRef,
    packing: Packing,
    out: &mut dyn Write,
) -> io::Result<Entry> {
    let mut out = Tally { out, bytes: 0, checksum: crc32fast::Hasher::new() };
    let (kind, rows) = (Kind::of(column.data_type()), column.len());
    let number = Number::of(column.data_type()).filter(|_| !matches!(kind, Kind::Streams));
    let mut index = Index::default();
    let form = match number {
        Some(number) if packing == Packing::Quick || is_better_plain(column, &kind)? => {
            let has_nulls = write_plain(column, number, &mut index, &mut out)?;
            Form::Plain { kind, rows, has_nulls }
        }
        _ if can_be_cut(column.data_type()) => {
            let mut bytes = Vec::new();
            for block in 0..rows.div_ceil(BLOCK_ROWS).max(1) {
                encode_block(column, block, &kind, packing, &mut bytes)?;
                out.write_all(&bytes)?;
                index.checksums.push(crc32fast::hash(&bytes));
                index.ends.push(out.bytes as u64);
            }
            Form::Coded { kind, rows, decoded_bytes: decoded_bytes(column) }
        }
        _ => write_stream(column, &mut out).map(|_| Form::Stream)?,
    };
    let mut index_bytes = Vec::new();
    if index.checksums.len() > 1 {
        if let Some((number, outline)) = number.zip(Outline::of(column)) {
            if packing == Packing::Compressed && outline.is_scattered() {
                index.lookup = Some(Lookup::write(column, number, out.bytes, &mut out)?);
            }
            index.bounds = Some((outline.least, outline.greatest));
        }
        index_bytes = postcard::to_stdvec(&index).map_err(io::Error::other)?;
    }
    let bytes = out.bytes + index_bytes.len();
    out.write_all(&[0; ALIGNMENT][..bytes.next_multiple_of(ALIGNMENT) - bytes])?;
    out.write_all(&index_bytes)?;
    let index = (!index_bytes.is_empty())
        .then(|| (index_bytes.len() as u64, crc32fast::hash(&index_bytes)));
    let checksum = out.checksum.finalize().to_le_bytes();
    Ok(Entry { bytes: out.bytes as u64, checksum, form, index })
}

/// Writes all the values and then all the bits that say which are null. Says whether any is.
fn write_plain(
    column: &ArrayRef,
    number: Number,
    index: &mut Index,
    out: &mut Tally,
) -> io::Result<bool> {
    let (values, rows) = (number.bytes(column), column.len());
    let nulls = column.nulls().filter(|nulls| nulls.null_count() > 0);
    let bits = nulls.map(|nulls| bytes_of_bits(nulls.inner())).unwrap_or_default();
    out.write_all(&values)?;
    out.write_all(&bits)?;
    for block in (0..rows.div_ceil(BLOCK_ROWS)).filter(|_| rows > BLOCK_ROWS) {
        let [of_values, of_bits] = plain_parts(block, rows, number, nulls.is_some());
        let mut checksum = crc32fast::Hasher::new();
        checksum.update(&values[of_values]);
        checksum.update(&bits[of_bits]);
        index.checksums.push(checksum.finalize());
    }
    Ok(nulls.is_some())
}

fn encode_block(
    column: &ArrayRef,
    block: usize,
    kind: &Kind,
    packing: Packing,
    out: &mut Vec<u8>,
) -> io::Result<usize> {
    let rows = rows_of_block(block, column.len());
    out.clear();
    let mut encoder = Encoder { out, uses_zstd: packing == Packing::Compressed };
    block::encode(&column.slice(rows.start, rows.len()), kind, &mut encoder).map(|()| rows.len())
}

/// Plain numbers are read in place, which takes no time and no memory. That matters most for keys and
/// positions. A store does not know which those are, so whatever looks like keys stays plain, and
/// other columns of their types give it up only to lose half their size.
fn is_better_plain(column: &ArrayRef, kind: &Kind) -> io::Result<bool> {
    if column.null_count() > 0 {
        return Ok(false);
    }
    let words = column.as_primitive_opt::<UInt64Type>().map(|words| words.values());
    let may_be_keys = words.is_some_and(|it| it.last() > Some(&u32::MAX.into()) && it.is_sorted());
    if may_be_keys || column.len() < LEAST_COMPRESSED_ROWS {
        return Ok(true);
    }
    let (blocks, mut bytes) = (column.len().div_ceil(BLOCK_ROWS), Vec::new());
    let (mut rows, mut coded_bytes) = (0, 0);
    for block in (0..blocks).step_by(blocks.div_ceil(SAMPLED_BLOCKS)) {
        rows += encode_block(column, block, kind, Packing::Compressed, &mut bytes)?;
        coded_bytes += bytes.len();
    }
    let may_be_joined = matches!(column.data_type(), DataType::UInt64 | DataType::Float64);
    let plain_bytes = rows * column.data_type().primitive_width().unwrap_or(0);
    Ok(coded_bytes * 16 > plain_bytes * if may_be_joined { 8 } else { 15 })
}

/// What a copy takes. Text under a null is not kept.
fn decoded_bytes(column: &ArrayRef) -> u64 {
    let hidden_bytes = match (column.nulls(), column.as_string_opt::<i32>()) {
        (Some(nulls), Some(texts)) => {
            (!nulls.inner()).set_indices().map(|row| texts.value_length(row) as usize).sum()
        }
        _ => 0,
    };
    array_bytes(column).saturating_sub(hidden_bytes) as u64
}

/// Whether a slice of this type is written as its own rows. In other layouts, such as a dictionary,
/// each block would repeat what all the rows share.
fn can_be_cut(data_type: &DataType) -> bool {
    use DataType as T;
    match data_type {
        T::List(item) | T::LargeList(item) | T::FixedSizeList(item, _) | T::Map(item, _) => {
            can_be_cut(item.data_type())
        }
        T::Struct(fields) => {
            !fields.is_empty() && fields.iter().all(|it| can_be_cut(it.data_type()))
        }
        T::Null | T::Boolean | T::Utf8 | T::LargeUtf8 | T::Binary | T::LargeBinary => true,
        T::FixedSizeBinary(bytes) => *bytes > 0,
        other => other.is_primitive(),
    }
}
