//! Choosing a column's form, and writing it. The same rows give the same bytes on any machine.

use std::io::{self, Write};

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::DataType;

use crate::block::{self, bytes_of_bits};
use crate::codec::Encoder;
use crate::column::write_stream;
use crate::kind::{Kind, Number};
use crate::lookup::Lookup;
use crate::outline::rows_of_block;
use crate::packing::Treatment;
use crate::stored::{Entry, Form, Index};
use crate::strips::Strips;
use crate::{BLOCK_ROWS, Outline, array_bytes};

/// Each column's length is a multiple of this, so that numbers are aligned wherever it is copied to.
const ALIGNMENT: usize = 8;

/// The heading of compressed numbers would be about as large as this many of them.
const LEAST_COMPRESSED_ROWS: usize = 16;

/// Trimming fewer would save less than a page of the disk for a narrow table.
const LEAST_TRIMMED_ROWS: usize = 256;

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
    treatment: Treatment,
    out: &mut dyn Write,
) -> io::Result<Entry> {
    let mut out = Tally { out, bytes: 0, checksum: crc32fast::Hasher::new() };
    let (kind, rows) = (Kind::of(column.data_type()), column.len());
    let number = Number::of(column.data_type()).filter(|_| !matches!(kind, Kind::Streams));
    let mut index = Index::default();
    let form = match number {
        Some(number) if stays_plain(column, &kind, treatment)? => {
            let has_nulls = write_plain(column, number, &mut index, &mut out)?;
            Form::Plain { kind, rows, has_nulls }
        }
        _ if can_be_cut(column.data_type()) => {
            let mut bytes = Vec::new();
            for block in 0..rows.div_ceil(BLOCK_ROWS).max(1) {
                encode_block(column, block, &kind, treatment, &mut bytes)?;
                out.write_all(&bytes)?;
                index.checksums.push(crc32fast::hash(&bytes));
                index.ends.push(out.bytes as u64);
            }
            Form::Coded { kind, rows, decoded_bytes: decoded_bytes(column) }
        }
        _ => write_stream(column, &mut out).map(|_| Form::Stream)?,
    };
    let mut index_bytes = Vec::new();
    if rows > BLOCK_ROWS && !matches!(form, Form::Stream) {
        let outline = number.and_then(|_| Outline::of(column));
        let has_table = match treatment {
            Treatment::Id if *column.data_type() == DataType::Utf8 => true,
            Treatment::Id | Treatment::Searchable => outline.iter().any(Outline::is_scattered),
            Treatment::Quick | Treatment::Trimmed | Treatment::Compressed => false,
        };
        if has_table {
            index.lookup = Some(Lookup::write(column, out.bytes, &mut out)?);
        }
        if let Some(Outline { least, greatest, strip_edges, .. }) = outline {
            index.bounds = Some((least, greatest));
            index.strip_edges =
                strip_edges.map(|all| all.into_iter().map(u64::to_le_bytes).collect());
        }
        index_bytes = postcard::to_stdvec(&index).map_err(io::Error::other)?;
    }
    let bytes = out.bytes + index_bytes.len();
    out.write_all(&[0; ALIGNMENT][..bytes.next_multiple_of(ALIGNMENT) - bytes])?;
    out.write_all(&index_bytes)?;
    let index = (!index_bytes.is_empty())
        .then(|| (index_bytes.len() as u64, crc32fast::hash(&index_bytes)));
    let checksum = out.checksum.finalize().to_le_bytes();
    Ok(Entry { bytes: out.bytes as u64, checksum, form, index, is_for_matches: false })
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
    if rows > BLOCK_ROWS {
        index.seed = out.checksum.clone().finalize();
        let strips = Strips { values: &values, bits: &bits, number, seed: index.seed };
        out.write_all(strips.checksums().as_flattened())?;
    }
    Ok(nulls.is_some())
}

fn encode_block(
    column: &ArrayRef,
    block: usize,
    kind: &Kind,
    treatment: Treatment,
    out: &mut Vec<u8>,
) -> io::Result<usize> {
    let rows = rows_of_block(block, column.len());
    out.clear();
    let uses_zstd = !matches!(treatment, Treatment::Quick | Treatment::Trimmed);
    let mut encoder = Encoder { out, uses_zstd };
    block::encode(&column.slice(rows.start, rows.len()), kind, &mut encoder).map(|()| rows.len())
}

fn stays_plain(numbers: &ArrayRef, kind: &Kind, treatment: Treatment) -> io::Result<bool> {
    match treatment {
        Treatment::Quick | Treatment::Id => Ok(true),
        Treatment::Trimmed => Ok(numbers.len() < LEAST_TRIMMED_ROWS),
        Treatment::Compressed | Treatment::Searchable => is_better_plain(numbers, kind),
    }
}

/// Plain numbers are read in place, which takes no time and no memory. They give that up only if a
/// block from their middle loses an eighth of its size.
fn is_better_plain(column: &ArrayRef, kind: &Kind) -> io::Result<bool> {
    if column.null_count() > 0 || column.len() < LEAST_COMPRESSED_ROWS {
        return Ok(column.null_count() == 0);
    }
    let (middle, mut bytes) = (column.len() / BLOCK_ROWS / 2, Vec::new());
    let width = column.data_type().primitive_width().unwrap_or(0);
    // Most columns pass even without zstd, which would take most of the time.
    for treatment in [Treatment::Quick, Treatment::Compressed] {
        let rows = encode_block(column, middle, kind, treatment, &mut bytes)?;
        if bytes.len() * 8 <= rows * width * 7 {
            return Ok(false);
        }
    }
    Ok(true)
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
