//! The rows near the edges of partitions, which wait on disk until their neighbours are all written.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufWriter, Seek, SeekFrom};
use std::path::Path;

use arrow::array::{RecordBatch, UInt64Array};
use arrow::compute::take_record_batch;
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use skyweave_error::{Error, Result};
use skyweave_sky::{Cell, Radius, Tiling, margin_copies};

use super::sorted::keys;

pub(super) struct Margins<'a> {
    tiling: &'a Tiling,
    width: Radius,
    folder: &'a Path,
    spill: File,
    /// Where in `spill` each batch of a cell's margin begins.
    offsets: BTreeMap<Cell, Vec<u64>>,
}

impl<'a> Margins<'a> {
    pub(super) fn new(tiling: &'a Tiling, width: Radius, folder: &'a Path) -> Result<Self> {
        let spill =
            tempfile::tempfile_in(folder).map_err(|cause| Error::writing(folder, &cause))?;
        Ok(Self { tiling, width, folder, spill, offsets: BTreeMap::new() })
    }

    /// Batches must come in order of key. Then each margin is in order too.
    pub(super) fn note(&mut self, batch: &RecordBatch) -> Result<()> {
        let copies = margin_copies(&keys(batch).collect::<Vec<_>>(), self.tiling, self.width);
        for copies in copies.chunk_by(|one, other| one.0 == other.0) {
            let rows = UInt64Array::from_iter_values(copies.iter().map(|&(_, row)| row as u64));
            let offset = take_record_batch(batch, &rows).and_then(|rows| self.append(&rows));
            let offset = offset.map_err(|cause| self.failure(cause))?;
            self.offsets.entry(copies[0].0).or_default().push(offset);
        }
        Ok(())
    }

    /// Every cell that has a margin, whether or not it has rows of its own.
    pub(super) fn by_cell(
        &self,
    ) -> impl Iterator<Item = (Cell, impl Iterator<Item = Result<RecordBatch>>)> {
        let read = |&offset| self.read(offset).map_err(|cause| self.failure(cause));
        self.offsets.iter().map(move |(&cell, offsets)| (cell, offsets.iter().map(read)))
    }

    fn append(&self, batch: &RecordBatch) -> Result<u64, ArrowError> {
        let offset = (&self.spill).seek(SeekFrom::End(0))?;
        let mut writer = StreamWriter::try_new(BufWriter::new(&self.spill), batch.schema_ref())?;
        writer.write(batch)?;
        writer.flush()?;
        Ok(offset)
    }

    fn read(&self, offset: u64) -> Result<RecordBatch, ArrowError> {
        (&self.spill).seek(SeekFrom::Start(offset))?;
        let batch = StreamReader::try_new(&self.spill, None)?.next();
        batch.ok_or_else(|| io::Error::from(io::ErrorKind::UnexpectedEof))?
    }

    fn failure(&self, cause: ArrowError) -> Error {
        match cause {
            ArrowError::IoError(_, cause) => Error::writing(self.folder, &cause),
            other => Error::internal(other),
        }
    }
}
