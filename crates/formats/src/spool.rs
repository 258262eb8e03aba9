//! Keeps a copy of a stream, so that it can be read again.

use std::env::temp_dir;
use std::fs::File;
use std::io::{self, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::{DataType, SchemaRef};
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use skyweave_error::{Error, Result};
use skyweave_store::batch_bytes;

use crate::batch::{Batches, assemble};
use crate::source::{Memory, Selection, Source};

const IN_MEMORY_BYTES: usize = 64 << 20;

pub(crate) fn keep(schema: SchemaRef, mut batches: Batches) -> Result<Arc<dyn Source>> {
    let (mut held, mut held_bytes) = (Vec::new(), 0);
    while held_bytes <= IN_MEMORY_BYTES {
        let Some(batch) = batches.next().transpose()? else {
            return Ok(Arc::new(Memory { schema, batches: held }));
        };
        held_bytes += batch_bytes(&batch);
        held.push(batch);
    }

    let failed = |cause| match cause {
        ArrowError::IoError(_, cause) => Error::writing(&temp_dir(), &cause),
        other => Error::internal(other),
    };
    let file = tempfile::tempfile().map_err(|cause| Error::writing(&temp_dir(), &cause))?;
    let mut writer = StreamWriter::try_new_buffered(&file, &schema).map_err(failed)?;
    let mut rows = 0;
    for batch in held.into_iter().map(Ok).chain(batches) {
        let batch = batch?;
        rows += batch.num_rows() as u64;
        writer.write(&compact(&batch)?).map_err(failed)?;
    }
    writer.finish().map_err(failed)?;
    drop(writer);
    Ok(Arc::new(Spool { schema, rows, file: Arc::new(file) }))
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
    file: Arc<File>,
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
            Error::Unavailable(format!(
                "cannot read a stream's copy in {} ({cause}); check the disk and try again",
                temp_dir().display()
            ))
        };
        let cursor = BufReader::new(Cursor { file: self.file.clone(), offset: 0 });
        let reader = StreamReader::try_new(cursor, None).map_err(failed)?;
        let schema = self.schema();
        Ok(Box::new(reader.map(move |batch| selection.take(&batch.map_err(failed)?, &schema))))
    }
}

/// A reader with a position of its own, since all readers share one descriptor.
struct Cursor {
    file: Arc<File>,
    offset: u64,
}

impl Read for Cursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = self.file.read_at(buffer, self.offset)?;
        self.offset += bytes as u64;
        Ok(bytes)
    }
}
