//! Arrow streams that are written without a copy, and read in place from a mapped file.
//!
//! Mapped pages belong to the kernel's cache, which takes them back when memory is short. That is
//! why no catalog has to fit in memory.

use std::fs::File;
use std::io;
use std::ptr::NonNull;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::buffer::Buffer;
use arrow::compute::concat;
use arrow::datatypes::{Field, Schema, SchemaRef};
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::writer::StreamEncoder;
use memmap2::{Mmap, UncheckedAdvice};
use skyweave_error::{Error, Result};

/// `rows` as the successive parts of a self-describing stream, whose length is a multiple of 64.
///
/// The columns' names and descriptions are left out, for they may be larger than a segment's rows.
pub(crate) fn encode(rows: &RecordBatch) -> io::Result<Vec<Buffer>> {
    let fields = rows.columns().iter().map(|of| Field::new("", of.data_type().clone(), true));
    let rows = relabel(rows, Arc::new(Schema::new(Vec::from_iter(fields))))?;
    let mut encoder = StreamEncoder::try_new(rows.schema_ref()).map_err(io::Error::other)?;
    encoder.encode(&rows).map_err(io::Error::other)
}

/// The same rows, with the names and descriptions of `schema`.
pub(crate) fn relabel(rows: &RecordBatch, schema: SchemaRef) -> io::Result<RecordBatch> {
    let count = RecordBatchOptions::new().with_row_count(Some(rows.num_rows()));
    RecordBatch::try_new_with_options(schema, rows.columns().to_vec(), &count)
        .map_err(io::Error::other)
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
#[derive(Clone)]
pub(crate) struct Mapping(Arc<Mmap>);

#[expect(unsafe_code, reason = "there is no safe way to map a file")]
impl Mapping {
    pub(crate) fn of(file: &File) -> io::Result<Self> {
        // SAFETY: packs and scratch files are written once, before they are mapped, and then only unlinked.
        Ok(Self(Arc::new(unsafe { Mmap::map(file) }?)))
    }

    pub(crate) fn bytes(&self) -> Buffer {
        let start = NonNull::from(&self.0[..]).cast();
        // SAFETY: the buffer owns the mapping, whose bytes stay at this address while it lives.
        unsafe { Buffer::from_custom_allocation(start, self.0.len(), self.0.clone()) }
    }

    /// Tells the kernel that the pages read so far are not in use, so that they stop counting as
    /// this process's memory. They come back from its cache or from the disk if they are read again.
    pub(crate) fn release(&self) {
        // SAFETY: the mapping is of a file and is read-only, so its bytes are the same afterwards.
        let _ = unsafe { self.0.unchecked_advise(UncheckedAdvice::DontNeed) };
    }
}

/// Columns as a batch. A store keeps no names.
pub fn nameless(arrays: Vec<ArrayRef>) -> Result<RecordBatch> {
    RecordBatch::try_from_iter_with_nullable(arrays.into_iter().map(|array| ("", array, true)))
        .map_err(Error::internal)
}
