//! Keeps a copy of a stream, so that it can be read again.

use std::env::temp_dir;
use std::fs::File;
use std::io::{self, BufWriter, Read, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::{DataType, SchemaRef};
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use skyweave_error::{Error, Result};
use skyweave_store::batch_bytes;

use crate::Table;
use crate::batch::{Batches, assemble};
use crate::source::{Memory, Selection, Source};

const IN_MEMORY_BYTES: usize = 64 << 20;
const BLOCK_BYTES: usize = 1 << 18;

pub(crate) fn keep(
    schema: SchemaRef,
    batches: impl Iterator<Item = Result<RecordBatch>>,
) -> Result<Arc<dyn Source>> {
    let mut keeper = Keeper::new(schema);
    for batch in batches {
        keeper.add(batch?)?;
    }
    keeper.into_source()
}

/// Gathers rows into a table: in memory up to 64 MiB, and beyond that in an unlinked temporary file.
pub struct Keeper {
    schema: SchemaRef,
    held: Vec<RecordBatch>,
    file: Option<StreamWriter<BufWriter<Blocks>>>,
    rows: u64,
    bytes: usize,
}

impl Keeper {
    /// One that has no rows yet.
    pub fn new(schema: SchemaRef) -> Self {
        Self { schema, held: Vec::new(), file: None, rows: 0, bytes: 0 }
    }

    /// Takes the next rows. After an error it is of no more use.
    pub fn add(&mut self, batch: RecordBatch) -> Result<()> {
        self.rows += batch.num_rows() as u64;
        self.bytes += batch_bytes(&batch);
        self.held.push(batch);
        if self.bytes > IN_MEMORY_BYTES && self.file.is_none() {
            let file = tempfile::tempfile().map_err(|cause| unwritten(cause.into()))?;
            let blocks =
                BufWriter::with_capacity(BLOCK_BYTES, Blocks { file, written: Vec::new() });
            self.file = Some(StreamWriter::try_new(blocks, &self.schema).map_err(unwritten)?);
        }
        let Some(file) = &mut self.file else { return Ok(()) };
        self.held.drain(..).try_for_each(|batch| file.write(&compact(&batch)?).map_err(unwritten))
    }

    /// How large the rows are so far.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The rows, which can be read any number of times.
    pub fn finish(self) -> Result<Table> {
        self.into_source().map(Table::whole)
    }

    fn into_source(self) -> Result<Arc<dyn Source>> {
        let Self { schema, held, file, rows, .. } = self;
        let Some(file) = file else { return Ok(Arc::new(Memory { schema, batches: held })) };
        let blocks = file.into_inner().map_err(unwritten)?.into_inner();
        let blocks = blocks.map_err(|cause| unwritten(cause.into_error().into()))?;
        Ok(Arc::new(Spool { schema, rows, blocks: Arc::new(blocks) }))
    }
}

fn unwritten(cause: ArrowError) -> Error {
    match cause {
        ArrowError::IoError(_, cause) => Error::writing(&temp_dir(), &cause),
        other => Error::internal(other),
    }
}

/// Without this, each slice of a view column would be written with the text of all the others.
fn compact(batch: &RecordBatch) -> Result<RecordBatch> {
    let columns = batch.columns().iter().map(|column| match column.data_type() {
        DataType::Utf8View => Arc::new(column.as_string_view().gc()) as ArrayRef,
        DataType::BinaryView => Arc::new(column.as_binary_view().gc()),
        _ => column.clone(),
    });
    assemble(batch.schema_ref(), columns.collect(), batch.num_rows())
}

/// An Arrow stream in a file without a name, which the system removes however the process ends.
struct Spool {
    schema: SchemaRef,
    rows: u64,
    blocks: Arc<Blocks>,
}

impl Source for Spool {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn rows(&self) -> Option<u64> {
        Some(self.rows)
    }

    fn read(&self, selection: Selection) -> Result<Batches> {
        let failed = |cause| {
            Error::unavailable(format!(
                "cannot read a stream's copy in {} ({cause}); check the disk and try again",
                temp_dir().display()
            ))
        };
        let cursor = Cursor::new(self.blocks.clone());
        let reader = StreamReader::try_new(cursor, None).map_err(failed)?;
        let schema = self.schema();
        Ok(Box::new(reader.map(move |batch| selection.take(&batch.map_err(failed)?, &schema))))
    }
}

/// A file, with the length and the checksum of each write to it.
struct Blocks {
    file: File,
    written: Vec<(usize, u32)>,
}

impl Write for Blocks {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let block = &bytes[..bytes.len().min(BLOCK_BYTES)];
        self.file.write_all(block)?;
        self.written.push((block.len(), crc32fast::hash(block)));
        Ok(block.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A reader that gives out only checked bytes. It has a position of its own, since all readers
/// share one descriptor.
struct Cursor {
    blocks: Arc<Blocks>,
    next_block: usize,
    next_offset: u64,
    block: Vec<u8>,
    unread: Range<usize>,
}

impl Cursor {
    fn new(blocks: Arc<Blocks>) -> Self {
        Self { blocks, next_block: 0, next_offset: 0, block: vec![0; BLOCK_BYTES], unread: 0..0 }
    }
}

impl Read for Cursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.unread.is_empty()
            && let Some(&(length, checksum)) = self.blocks.written.get(self.next_block)
        {
            let block = &mut self.block[..length];
            // Arrow would take an unexpected end of the file for the end of the stream.
            self.blocks.file.read_exact_at(block, self.next_offset).map_err(io::Error::other)?;
            if crc32fast::hash(block) != checksum {
                return Err(io::Error::other("it fails its checksum"));
            }
            self.next_block += 1;
            self.next_offset += length as u64;
            self.unread = 0..length;
        }
        let bytes = (&self.block[self.unread.clone()]).read(buffer)?;
        self.unread.start += bytes;
        Ok(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flipped_byte_or_a_lost_end_is_an_error_and_never_the_end_of_the_stream() {
        let written = vec![7; 2 * BLOCK_BYTES + 5];
        let mut blocks = Blocks { file: tempfile::tempfile().unwrap(), written: Vec::new() };
        blocks.write_all(&written).unwrap();
        let blocks = Arc::new(blocks);
        let read = || {
            let mut bytes = Vec::new();
            let outcome = Cursor::new(blocks.clone()).read_to_end(&mut bytes);
            assert!(written.starts_with(&bytes));
            outcome.map_err(|cause| cause.kind())
        };
        assert_eq!(read(), Ok(written.len()));
        blocks.file.set_len(2 * BLOCK_BYTES as u64).unwrap();
        assert_eq!(read(), Err(io::ErrorKind::Other));
        blocks.file.write_all_at(&[8], BLOCK_BYTES as u64 + 9).unwrap();
        assert_eq!(read(), Err(io::ErrorKind::Other));
    }
}
