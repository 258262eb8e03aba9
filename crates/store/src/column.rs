//! A column in a file: an Arrow stream with a checksum, and how to read it while the file may change.
//!
//! Plain numbers are used in place. Damage can only make them wrong, and their checksum shows that
//! afterwards. Arrow trusts everything else without looking again: the offsets of text and lists,
//! that text is UTF-8, and how many values are null. Damage there could end the process, so those
//! bytes are copied before they are used.

use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::sync::OnceLock;

use arrow::array::{ArrayRef, RecordBatch, make_array};
use arrow::buffer::{BooleanBuffer, Buffer, MutableBuffer, NullBuffer};
use arrow::compute::concat;
use arrow::datatypes::{DataType, SchemaRef};
use arrow::ipc::reader::{FileDecoder, StreamDecoder};
use arrow::ipc::writer::StreamEncoder;
use arrow::ipc::{Block, MetadataVersion};
use skyweave_error::{Error, Result};

use crate::Mapping;
use crate::pack::damaged;

/// A copy is hashed in steps of this size, each while it is still in the processor's cache.
const COPY_STEP_BYTES: usize = 16 << 10;

pub(crate) struct Column {
    pub(crate) bytes: Range<u64>,
    pub(crate) checksum: u32,
    /// Once the column has been read: its values in the mapping, if they are plain numbers.
    numbers: OnceLock<Option<ArrayRef>>,
    /// Its schema, once it has been seen to hold valid text.
    valid_text: OnceLock<SchemaRef>,
}

/// Writes a column as a self-describing stream, whose length is a multiple of 64. Returns its checksum.
///
/// Its name and description are not written, for they may be larger than a segment's rows.
pub(crate) fn write_stream(column: &ArrayRef, out: &mut dyn Write) -> io::Result<u32> {
    let rows = &nameless(vec![column.clone()]).map_err(io::Error::other)?;
    let mut encoder = StreamEncoder::try_new(rows.schema_ref()).map_err(io::Error::other)?;
    let mut checksum = crc32fast::Hasher::new();
    for part in encoder.encode(rows).map_err(io::Error::other)? {
        checksum.update(&part);
        out.write_all(&part)?;
    }
    Ok(checksum.finalize())
}

impl Column {
    pub(crate) fn new(bytes: Range<u64>, checksum: u32) -> Self {
        Self { bytes, checksum, numbers: OnceLock::new(), valid_text: OnceLock::new() }
    }

    pub(crate) fn expect(&self, checksum: u32) -> io::Result<()> {
        expect(checksum, self.checksum)
    }

    /// Its values. Whatever is made of them is sound only if [`Column::confirm`] then agrees.
    pub(crate) fn view(&self, file: &Mapping) -> io::Result<ArrayRef> {
        self.numbers(file)?.map_or_else(|| self.copy(file), with_own_nulls)
    }

    /// Its bytes, checked and in memory of their own.
    pub(crate) fn copy_bytes(&self, file: &Mapping) -> io::Result<Buffer> {
        let source = file.part(&self.bytes)?;
        let mut bytes = MutableBuffer::with_capacity(source.len());
        let mut checksum = crc32fast::Hasher::new();
        for part in source.chunks(COPY_STEP_BYTES) {
            bytes.extend_from_slice(part);
            checksum.update(&bytes[bytes.len() - part.len()..]);
        }
        expect_readable(file).and(self.expect(checksum.finalize())).map(|()| bytes.into())
    }

    /// Its values, checked and in memory of their own.
    pub(crate) fn copy(&self, file: &Mapping) -> io::Result<ArrayRef> {
        let stream = self.copy_bytes(file)?;
        let rows = match self.valid_text.get() {
            Some(schema) => decode_valid_text(schema.clone(), &stream)?,
            None => decode(StreamDecoder::new(), stream)?,
        };
        if *rows.column(0).data_type() == DataType::Utf8 {
            self.valid_text.get_or_init(|| rows.schema());
        }
        Ok(rows.column(0).clone())
    }

    /// Succeeds if the values that were used in place, if any, are sound right now.
    pub(crate) fn confirm(&self, file: &Mapping) -> io::Result<()> {
        if self.is_in_place() { self.verify(file) } else { Ok(()) }
    }

    /// What it takes to [`Column::verify`] it, if its values have been used in place.
    pub(crate) fn if_in_place(&self) -> Option<Self> {
        self.is_in_place().then(|| Self::new(self.bytes.clone(), self.checksum))
    }

    fn is_in_place(&self) -> bool {
        matches!(self.numbers.get(), Some(Some(_)))
    }

    /// Succeeds if the column is sound right now.
    pub(crate) fn verify(&self, file: &Mapping) -> io::Result<()> {
        judge(file, &[&file.part(&self.bytes)?], self.checksum)
    }

    /// Its values in place, if they are plain numbers. Pass them through [`with_own_nulls`].
    pub(crate) fn numbers(&self, file: &Mapping) -> io::Result<Option<&ArrayRef>> {
        if let Some(known) = self.numbers.get() {
            return Ok(known.as_ref());
        }
        let stream = file.part(&self.bytes)?;
        let mut heading = Buffer::from_slice_ref(&stream[..messages_bytes(&stream, 2)]);
        let body = stream.slice(heading.len());
        judge(file, &[&heading, &body], self.checksum)?;
        let mut decoder = StreamDecoder::new();
        decoder.decode(&mut heading).map_err(io::Error::other)?;
        let is_plain = decoder.schema().is_some_and(|it| it.field(0).data_type().is_primitive());
        // If they cannot be decoded, the likely reason is that they have just been damaged.
        let numbers = (is_plain.then(|| decode(decoder, body)).transpose())
            .or_else(|cause| self.verify(file).and(Err(cause)))?;
        Ok(self.numbers.get_or_init(|| numbers.map(|rows| rows.column(0).clone())).as_ref())
    }
}

/// Succeeds if `parts`, which came from `file`, together have the `expected` checksum.
pub(crate) fn judge(file: &Mapping, parts: &[&[u8]], expected: u32) -> io::Result<()> {
    let mut checksum = crc32fast::Hasher::new();
    parts.iter().for_each(|part| checksum.update(part));
    expect_readable(file).and(expect(checksum.finalize(), expected))
}

#[inline]
pub(crate) fn expect(checksum: u32, expected: u32) -> io::Result<()> {
    if checksum == expected { Ok(()) } else { Err(damaged("a column fails its checksum")) }
}

pub(crate) fn expect_readable(file: &Mapping) -> io::Result<()> {
    if file.has_failed() {
        return Err(damaged("it is cut short, or the disk could not read it"));
    }
    Ok(())
}

/// The values in a copy of a stream that has passed its checksum.
pub(crate) fn read_stream(stream: Buffer) -> io::Result<ArrayRef> {
    Ok(decode(StreamDecoder::new(), stream)?.column(0).clone())
}

/// The size of a stream's first `count` messages, each of which begins with four bytes of marker and
/// four of length. The first gives the schema, and the second describes the values that follow it.
fn messages_bytes(stream: &[u8], count: usize) -> usize {
    let end_of_message = |start: usize, _| {
        let length = u32::from_le_bytes(*stream.get(start + 4..)?.first_chunk()?);
        Some(start + 8 + length as usize)
    };
    (0..count).try_fold(0, end_of_message).unwrap_or(0).min(stream.len())
}

/// The rows of a stream whose checksum shows that it has been decoded and validated before.
#[expect(unsafe_code, reason = "validating text at every read would cost more than copying it")]
fn decode_valid_text(schema: SchemaRef, stream: &Buffer) -> io::Result<RecordBatch> {
    let (start, values) = (messages_bytes(stream, 1), messages_bytes(stream, 2));
    let block = Block::new(0, (values - start) as i32, (stream.len() - values) as i64);
    // `StreamDecoder` has this setting too, but does not apply it to rows.
    // SAFETY: the very same bytes have passed Arrow's validation.
    let decoder =
        unsafe { FileDecoder::new(schema, MetadataVersion::V5).with_skip_validation(true) };
    let rows = decoder.read_record_batch(&block, &stream.slice(start));
    Ok(rows.map_err(io::Error::other)?.ok_or(ErrorKind::UnexpectedEof)?)
}

/// The rows in the `rest` of a stream, into which they point.
fn decode(mut decoder: StreamDecoder, mut rest: Buffer) -> io::Result<RecordBatch> {
    let rows = match decoder.decode(&mut rest) {
        // Rows that take no bytes, such as a column of only nulls, wait for the stream's end mark.
        Ok(None) => decoder.decode(&mut Buffer::from([0; 4])),
        decoded => decoded,
    };
    Ok(rows.map_err(io::Error::other)?.ok_or(ErrorKind::UnexpectedEof)?)
}

/// The same numbers, still in place, with a copy of the bits that say which of them are null.
pub(crate) fn with_own_nulls(numbers: &ArrayRef) -> io::Result<ArrayRef> {
    let Some(nulls) = numbers.nulls() else { return Ok(numbers.clone()) };
    let bits = BooleanBuffer::new(Buffer::from(nulls.inner().sliced().as_slice()), 0, nulls.len());
    let data = numbers.to_data().into_builder().nulls(Some(NullBuffer::new(bits))).build();
    data.map(make_array).map_err(io::Error::other)
}

/// The same values in memory of their own, whatever happens to the file that they were in.
pub fn detach(array: &ArrayRef) -> Result<ArrayRef> {
    concat(&[array, &array.slice(0, 0)]).map_err(Error::internal)
}

/// Columns as a batch. A store keeps no names.
pub fn nameless(arrays: Vec<ArrayRef>) -> Result<RecordBatch> {
    RecordBatch::try_from_iter_with_nullable(arrays.into_iter().map(|array| ("", array, true)))
        .map_err(Error::internal)
}
