//! Packs of earlier formats, in which each column was one Arrow stream. They are read as they are,
//! until a sweep rewrites them. Format 2 differs from format 3 only in that it is not signed.

use std::io::{self, Write};
use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::buffer::Buffer;
use arrow::datatypes::{DataType, UInt64Type};

use crate::column::read_stream;
use crate::encoding::write_column;
use crate::pack::{Directory, Segment};
use crate::packing::Treatment;
use crate::reader::Reader;
use crate::stored::{Entry, Form, StoredColumn};
use crate::{BLOCK_ROWS, Mapping};

pub(crate) const UNSIGNED_FORMAT: u16 = 2;
pub(crate) const SIGNED_FORMAT: u16 = 3;

/// Each segment's number, and the place and the checksum of each of its columns.
type Listing = Vec<(u32, Vec<(Range<u64>, u32)>)>;

pub(crate) fn directory(bytes: &[u8]) -> Option<Directory> {
    let column = |(bytes, checksum): (Range<u64>, u32)| {
        let (start, bytes) = (bytes.start, bytes.end.saturating_sub(bytes.start));
        let checksum = checksum.to_le_bytes();
        StoredColumn::at(
            start,
            Entry { bytes, checksum, form: Form::Stream, index: None, is_for_matches: false },
        )
    };
    let segments = postcard::from_bytes::<Listing>(bytes).ok()?.into_iter();
    let segments = segments.map(|(number, columns)| Segment {
        number,
        columns: columns.into_iter().map(column).collect(),
    });
    Some(Directory { segments: segments.collect(), is_outdated: true })
}

/// Writes a column of such a pack in today's format. The old pack is deleted next, so this fails
/// unless the new bytes give the old values.
pub(crate) fn convert(
    column: &StoredColumn,
    from: &mut Reader,
    out: &mut dyn Write,
) -> io::Result<Entry> {
    let mut stream = Vec::with_capacity(column.entry.bytes as usize);
    from.copy(&column.whole, |part| stream.write_all(part))?;
    let (values, mut bytes) = (read_stream(Buffer::from_vec(stream))?, Vec::new());
    let entry = write_column(&values, guess_treatment(&values)?, &mut bytes)?;
    if *StoredColumn::at(0, entry.clone()).copy(&Mapping::simulated(&bytes))? != *values {
        return Err(io::Error::other("a column would change if it were rewritten"));
    }
    out.write_all(&bytes).map(|()| entry)
}

/// A sweep is not told which columns have roles. So what looks like keys stays plain, and so do
/// doubles that may be positions, unless compression would halve them.
fn guess_treatment(column: &ArrayRef) -> io::Result<Treatment> {
    let sample = column.slice(0, column.len().min(BLOCK_ROWS));
    let compressed = || write_column(&sample, Treatment::Compressed, &mut io::sink());
    Ok(match column.data_type() {
        _ if column.null_count() > 0 => Treatment::Searchable,
        DataType::UInt64 => {
            let words = column.as_primitive::<UInt64Type>().values();
            let may_be_keys = words.last() > Some(&u32::MAX.into()) && words.is_sorted();
            if may_be_keys { Treatment::Quick } else { Treatment::Compressed }
        }
        DataType::Float64 if compressed()?.bytes > 4 * sample.len() as u64 => Treatment::Quick,
        _ => Treatment::Searchable,
    })
}
