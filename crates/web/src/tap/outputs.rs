//! The formats of TAP's answers: those of the other pages, and Parquet and FITS besides.

use std::io::{self, Write};
use std::mem::take;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use skyweave_error::{Error, Result, invalid};
use skyweave_formats::votable::Pieces;
use skyweave_formats::{ParquetStream, write_fits};
use skyweave_protocol::User;
use skyweave_store::batch_bytes;

use crate::answer::one_piece;
use crate::encoders::{Format, check_is_whole, spelling_periods};
use crate::stock::Holding;
use crate::{Caller, Encoder, Ending};

pub(super) const PARQUET: &str = "application/vnd.apache.parquet";
pub(super) const FITS: &str = "application/fits";

/// The rows are encoded at one go, and more would be spooled to a disk that nobody answers for.
const MOST_FITS_BYTES: usize = 64 << 20;

/// A value of TAP's `RESPONSEFORMAT`.
#[derive(Clone, Copy)]
pub(super) enum Output {
    Text(Format),
    Parquet,
    Fits,
}

impl Output {
    pub(super) fn encoder(self, schema: &SchemaRef, caller: &Caller) -> Result<Box<dyn Encoder>> {
        Ok(match self {
            Self::Text(format) => format.encoder(schema),
            Self::Parquet => Box::new(ParquetStream::new(schema)?),
            Self::Fits => {
                let out =
                    Counted { bytes: Vec::new(), memory: caller.site.jobs.memory(&caller.user) };
                spelling_periods(schema, |schema| {
                    Box::new(Fits { schema, batches: Vec::new(), bytes: 0, out })
                })
            }
        })
    }
}

impl Encoder for ParquetStream {
    fn content_type(&self) -> &'static str {
        PARQUET
    }

    fn rows(&mut self, batch: &RecordBatch) -> Result<Pieces> {
        Self::rows(self, batch).map(one_piece)
    }

    fn end(&mut self, ending: Ending) -> Result<Vec<u8>> {
        check_is_whole(ending).and_then(|()| Self::end(self))
    }
}

/// Its header gives the number of rows and the width of each text, so all the rows are held first.
struct Fits {
    schema: SchemaRef,
    batches: Vec<RecordBatch>,
    bytes: usize,
    out: Counted,
}

impl Encoder for Fits {
    fn content_type(&self) -> &'static str {
        FITS
    }

    fn rows(&mut self, batch: &RecordBatch) -> Result<Pieces> {
        self.bytes += batch_bytes(batch);
        if self.bytes > MOST_FITS_BYTES || !self.out.memory.try_take(batch_bytes(batch)) {
            return Err(too_large());
        }
        self.batches.push(batch.clone());
        Ok(one_piece(Vec::new()))
    }

    fn end(&mut self, ending: Ending) -> Result<Vec<u8>> {
        check_is_whole(ending)?;
        write_fits(&mut self.out, &self.schema, take(&mut self.batches), |_| too_large())?;
        Ok(take(&mut self.out.bytes))
    }
}

/// Bytes that count against their user's share of the memory for results.
struct Counted {
    bytes: Vec<u8>,
    memory: Holding<User>,
}

impl Write for Counted {
    fn write(&mut self, more: &[u8]) -> io::Result<usize> {
        if self.bytes.len() + more.len() > MOST_FITS_BYTES || !self.memory.try_take(more.len()) {
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        self.bytes.write(more)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn too_large() -> Error {
    invalid!(
        "an answer in FITS is held whole, so it may have {} MiB, or less while your jobs hold memory; ask for parquet or votable, which have no limit",
        MOST_FITS_BYTES >> 20
    )
}
