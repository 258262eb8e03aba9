//! Parquet and FITS as bytes for a server to send, where there is no file to write.

use std::io::{self, Write};
use std::mem::take;
use std::path::Path;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use parquet::arrow::ArrowWriter;
use parquet::errors::ParquetError;
use skyweave_error::{Error, Result};

use crate::fits;
use crate::parquet::for_pandas::NullableIntegers;
use crate::parquet::{times, write};

/// A server holds one row group for each answer.
const ROW_GROUP_BYTES: usize = 4 << 20;

/// Encodes a table as Parquet, a row group at a time, on the caller's thread.
pub struct ParquetStream {
    schema: SchemaRef,
    writer: ArrowWriter<Vec<u8>>,
    nullable: NullableIntegers,
}

impl ParquetStream {
    /// Begins a table with these columns.
    pub fn new(schema: &SchemaRef) -> Result<Self> {
        let schema = times::written_schema(schema);
        let writer = write::writer(Vec::new(), &schema).map_err(failed)?;
        Ok(Self { nullable: NullableIntegers::new(&schema), schema, writer })
    }

    /// Takes more rows, and gives whatever bytes are ready.
    pub fn rows(&mut self, batch: &RecordBatch) -> Result<Vec<u8>> {
        let batch = times::convert(batch, &self.schema)?;
        self.nullable.note(&batch);
        self.writer.write(&batch).map_err(failed)?;
        if self.writer.in_progress_size() >= ROW_GROUP_BYTES {
            self.writer.flush().map_err(failed)?;
        }
        Ok(take(self.writer.inner_mut()))
    }

    /// The last bytes. Without them, no reader takes the others for a table.
    pub fn end(&mut self) -> Result<Vec<u8>> {
        self.nullable.footer().into_iter().for_each(|of| self.writer.append_key_value_metadata(of));
        self.writer.finish().map_err(failed)?;
        Ok(take(self.writer.inner_mut()))
    }
}

fn failed(cause: ParquetError) -> Error {
    write::failure(Path::new("the answer"), cause)
}

/// Writes `batches` as a FITS file. `failed` says what a failure of `out` means.
pub fn write_fits(
    out: impl Write,
    schema: &SchemaRef,
    batches: Vec<RecordBatch>,
    failed: impl Fn(io::Error) -> Error,
) -> Result<()> {
    fits::write(out, schema, batches.into_iter().map(Ok), || Ok(()), failed)
}
