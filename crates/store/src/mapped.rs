//! Arrow streams that are written without a copy, and read in place from a mapped file.
//!
//! Mapped pages belong to the kernel's cache, which takes them back when memory is short. That is
//! why no catalog has to fit in memory.

use std::fs::File;
use std::io;
use std::ptr::NonNull;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::buffer::Buffer;
use arrow::compute::concat;
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::writer::StreamEncoder;
use memmap2::Mmap;
use skyweave_error::{Error, Result};

/// `rows` as the successive parts of a self-describing stream, whose length is a multiple of 64.
pub(crate) fn encode(rows: &RecordBatch) -> io::Result<Vec<Buffer>> {
    let mut encoder = StreamEncoder::try_new(rows.schema_ref()).map_err(io::Error::other)?;
    encoder.encode(rows).map_err(io::Error::other)
}

/// The rows of a stream that [`encode`] made. Their arrays point into `stream`.
pub(crate) fn decode(mut stream: Buffer) -> io::Result<RecordBatch> {
    let mut decoder = StreamDecoder::new();
    let rows = match decoder.decode(&mut stream) {
        // Rows that take no bytes, such as a column of only nulls, wait for the stream's end mark.
        Ok(None) => decoder.decode(&mut Buffer::from([0; 4])),
        decoded => decoded,
    };
    rows.map_err(io::Error::other)?.ok_or_else(|| io::ErrorKind::UnexpectedEof.into())
}

/// The same values in memory of their own, whatever happens to the file that they were in.
pub fn detach(array: &ArrayRef) -> Result<ArrayRef> {
    concat(&[array, &array.slice(0, 0)]).map_err(Error::internal)
}

/// The whole of a file that is finished and will never be written again.
#[expect(unsafe_code, reason = "there is no safe way to map a file")]
pub(crate) fn map(file: &File) -> io::Result<Buffer> {
    // SAFETY: packs and scratch files are written once, before they are mapped, and then only unlinked.
    let mapping = Arc::new(unsafe { Mmap::map(file) }?);
    let start = NonNull::from(&mapping[..]).cast();
    // SAFETY: the buffer owns the mapping, whose bytes stay at this address while it lives.
    Ok(unsafe { Buffer::from_custom_allocation(start, mapping.len(), mapping) })
}

/// Columns as a batch. A store keeps no names.
pub fn nameless(arrays: Vec<ArrayRef>) -> Result<RecordBatch> {
    RecordBatch::try_from_iter_with_nullable(arrays.into_iter().map(|array| ("", array, true)))
        .map_err(Error::internal)
}
