//! Encodes row groups side by side and appends them in order.

use std::io::{self, Write};
use std::iter;
use std::path::Path;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use parquet::arrow::arrow_writer::{
    ArrowColumnChunk, ArrowColumnWriter, ArrowWriterOptions, compute_leaves,
};
use parquet::arrow::{ArrowSchemaConverter, ArrowWriter};
use parquet::basic::{Compression, Type};
use parquet::errors::ParquetError;
use parquet::file::properties::WriterProperties;
use skyweave_error::{Error, Result, invalid};
use skyweave_store::batch_bytes;

use super::for_pandas::NullableIntegers;
use super::times;
use crate::parallel::{Job, in_order};

/// Small enough that many row groups fit in the budget, here and when the file is read.
const ROW_GROUP_BYTES: usize = 12 << 20;
const ROW_GROUP_ROWS: usize = 1 << 20;

pub(crate) fn write(
    out: impl Write + Send,
    path: &Path,
    schema: &SchemaRef,
    mut batches: impl Iterator<Item = Result<RecordBatch>>,
) -> Result<()> {
    let failed = |cause| failure(path, cause);
    let schema = &times::written_schema(schema);
    let (mut file, encoders) =
        writer(out, schema).and_then(ArrowWriter::into_serialized_writer).map_err(failed)?;
    let mut nullable = NullableIntegers::new(schema);

    let mut next_job = |index| {
        let (mut group, mut rows, mut bytes) = (Vec::new(), 0, 0);
        while rows < ROW_GROUP_ROWS && bytes < ROW_GROUP_BYTES {
            let Some(batch) = batches.next().transpose()? else { break };
            let batch = times::convert(&batch, schema)?;
            nullable.note(&batch);
            rows += batch.num_rows();
            bytes += batch_bytes(&batch);
            group.push(batch);
        }
        if rows == 0 {
            return Ok(None);
        }
        let columns = encoders.create_column_writers(index).map_err(failed)?;
        let path = path.to_owned();
        let work = move || encode(columns, group).map_err(|cause| failure(&path, cause));
        Ok(Some(Job::once(bytes, work)))
    };
    let jobs = (0..).map_while(|index| next_job(index).unwrap_or_else(|e| Some(Job::failed(e))));
    for chunks in in_order(jobs) {
        let mut group = file.next_row_group().map_err(failed)?;
        for chunk in chunks? {
            chunk.append_to_row_group(&mut group).map_err(failed)?;
        }
        group.close().map_err(failed)?;
    }
    nullable.footer().into_iter().for_each(|entry| file.append_key_value_metadata(entry));
    file.close().map(drop).map_err(failed)
}

/// Its Arrow schema is left for [`NullableIntegers::footer`] to give.
pub(crate) fn writer<Out: Write + Send>(
    out: Out,
    schema: &SchemaRef,
) -> Result<ArrowWriter<Out>, ParquetError> {
    // Identifiers and measurements hardly repeat, so only text is worth a dictionary.
    let mut properties = WriterProperties::builder()
        .set_compression(Compression::SNAPPY)
        .set_dictionary_enabled(false);
    for column in ArrowSchemaConverter::new().convert(schema)?.columns() {
        if column.physical_type() == Type::BYTE_ARRAY {
            properties = properties.set_column_dictionary_enabled(column.path().clone(), true);
        }
    }
    let options = ArrowWriterOptions::new().with_properties(properties.build());
    ArrowWriter::try_new_with_options(out, schema.clone(), options.with_skip_arrow_metadata(true))
}

fn encode(
    mut writers: Vec<ArrowColumnWriter>,
    batches: Vec<RecordBatch>,
) -> Result<Vec<ArrowColumnChunk>, ParquetError> {
    for batch in batches {
        let mut writers = writers.iter_mut();
        for (field, column) in iter::zip(batch.schema_ref().fields(), batch.columns()) {
            for (leaf, writer) in iter::zip(compute_leaves(field, column)?, &mut writers) {
                writer.write(&leaf)?;
            }
        }
    }
    writers.into_iter().map(ArrowColumnWriter::close).collect()
}

pub(crate) fn failure(path: &Path, cause: ParquetError) -> Error {
    if let ParquetError::External(inner) = &cause
        && let Some(cause) = inner.downcast_ref::<io::Error>()
    {
        return Error::writing(path, cause);
    }
    invalid!("cannot write {} ({cause}); leave out what Parquet cannot hold", path.display())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Int64Array};

    use super::*;

    struct Disk {
        free_bytes: usize,
    }

    impl Write for Disk {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            let left = self.free_bytes.checked_sub(bytes.len());
            self.free_bytes = left.ok_or(io::ErrorKind::StorageFull)?;
            Ok(bytes.len())
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    #[test]
    fn a_full_disk_is_reported_as_one_wherever_it_fills() {
        let column = Arc::new(Int64Array::from_iter_values(0..50)) as ArrayRef;
        let columns = (0..200).map(|n| (format!("column_{n}"), column.clone()));
        let batch = RecordBatch::try_from_iter(columns).unwrap();
        let batches = || iter::once(Ok(batch.clone()));
        let (path, mut whole) = (Path::new("a.parquet"), Vec::new());
        write(&mut whole, path, &batch.schema(), batches()).unwrap();
        for free_bytes in (0..whole.len()).step_by(3000) {
            let error = write(Disk { free_bytes }, path, &batch.schema(), batches()).unwrap_err();
            assert!(error.to_string().starts_with("the disk is full"), "{free_bytes}: {error}");
        }
    }
}
