//! Rows in scratch space, which are either in memory or spilled to a file.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::compute::concat;
use arrow::datatypes::SchemaRef;
use skyweave_error::{Error, Result};

use crate::column::{Column, with_own_nulls, write_stream};
use crate::watchdog::{using, writing};
use crate::{Mapping, array_bytes, batch_bytes, detach};

/// A column that cannot be used in place is written in blocks of about this size, so that reading a
/// few of its rows does not mean copying them all.
const BLOCK_BYTES: usize = 16 << 10;

/// To let go of fewer pages than this, once they have been copied, costs more than it is worth.
const LEAST_RELEASED_BYTES: u64 = 256 << 10;

/// Rows that [`Scratch::keep`](crate::Scratch::keep) has kept. A clone shares them.
#[derive(Clone)]
pub struct ScratchRows(pub(crate) Place);

#[derive(Clone)]
pub(crate) enum Place {
    Memory(RecordBatch),
    Disk(Arc<Spill>),
}

impl From<RecordBatch> for ScratchRows {
    fn from(rows: RecordBatch) -> Self {
        Self(Place::Memory(rows))
    }
}

impl ScratchRows {
    /// How many rows there are.
    pub fn num_rows(&self) -> usize {
        match &self.0 {
            Place::Memory(rows) => rows.num_rows(),
            Place::Disk(spill) => spill.rows,
        }
    }

    /// How many columns they have.
    pub fn num_columns(&self) -> usize {
        match &self.0 {
            Place::Memory(rows) => rows.num_columns(),
            Place::Disk(spill) => spill.columns.len(),
        }
    }

    /// Their size when they are in memory.
    pub fn bytes(&self) -> usize {
        match &self.0 {
            Place::Memory(rows) => batch_bytes(rows),
            Place::Disk(spill) => spill.bytes,
        }
    }

    /// About the size of some of them. This reads nothing from a file.
    pub fn bytes_of(&self, rows: Range<usize>) -> usize {
        match &self.0 {
            Place::Memory(all) => {
                let bytes = |column: &ArrayRef| match column.data_type().primitive_width() {
                    Some(width) => width * rows.len(),
                    None => array_bytes(&column.slice(rows.start, rows.len())),
                };
                all.columns().iter().map(bytes).sum()
            }
            Place::Disk(spill) => spill.columns.iter().map(|column| column.bytes_of(&rows)).sum(),
        }
    }

    /// Whether they are in a file, so that reading them may have to wait for the disk.
    pub fn is_spilled(&self) -> bool {
        matches!(self.0, Place::Disk(_))
    }

    /// Some of the rows, with their numbers still in the file.
    ///
    /// Whatever is made of them must be a copy, and is sound only if
    /// [`Scratch::confirm`](crate::Scratch::confirm) then agrees.
    pub fn view(&self, rows: Range<usize>) -> Result<RecordBatch> {
        match &self.0 {
            Place::Memory(all) => Ok(all.slice(rows.start, rows.len())),
            Place::Disk(spill) => spill.batch(rows.len(), |column| spill.view(column, &rows)),
        }
    }

    /// One whole column, on the same terms as [`ScratchRows::view`].
    pub fn view_column(&self, column: usize) -> Result<ArrayRef> {
        match &self.0 {
            Place::Memory(all) => Ok(all.column(column).clone()),
            Place::Disk(spill) => spill.view(column, &(0..spill.rows)),
        }
    }

    /// Some of the rows, in memory. They too are sound only if the scratch space then confirms them,
    /// but nothing that happens to the file after that can harm them.
    pub fn detached(&self, rows: Range<usize>) -> Result<RecordBatch> {
        match &self.0 {
            Place::Memory(_) => self.view(rows),
            Place::Disk(spill) => {
                spill.batch(rows.len(), |column| detach(&spill.view(column, &rows)?))
            }
        }
    }

    /// All the rows, checked and in memory.
    pub fn load(&self) -> Result<RecordBatch> {
        match &self.0 {
            Place::Memory(all) => Ok(all.clone()),
            Place::Disk(spill) => spill.batch(spill.rows, |column| self.load_column(column)),
        }
    }

    /// One whole column, checked and in memory.
    pub fn load_column(&self, column: usize) -> Result<ArrayRef> {
        match &self.0 {
            Place::Memory(all) => Ok(all.column(column).clone()),
            Place::Disk(spill) => spill.copy(column, &(0..spill.rows)),
        }
    }
}

/// Rows in a file of their own.
pub(crate) struct Spill {
    folder: PathBuf,
    file: Mapping,
    schema: SchemaRef,
    rows: usize,
    bytes: usize,
    columns: Vec<Blocks>,
}

/// One column. It has at least one block, and exactly one if it holds plain numbers.
struct Blocks {
    rows_per_block: usize,
    blocks: Vec<Column>,
    numbers: Option<ArrayRef>,
}

impl Blocks {
    /// Takes the rows of each block to be of equal size.
    fn bytes_of(&self, rows: &Range<usize>) -> usize {
        let in_block = |number: usize| {
            let (first, bytes) = (number * self.rows_per_block, &self.blocks[number].bytes);
            let wanted = rows.end.min(first + self.rows_per_block) - rows.start.max(first);
            (bytes.end - bytes.start) as usize * wanted / self.rows_per_block
        };
        (rows.start / self.rows_per_block..rows.end.div_ceil(self.rows_per_block))
            .map(in_block)
            .sum()
    }
}

/// Counts what is written, for asking a file where it stands would flush it.
struct Counted<'a>(BufWriter<&'a File>, u64);

impl Write for Counted<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        writing(|| self.0.write(bytes)).inspect(|written| self.1 += *written as u64)
    }

    fn flush(&mut self) -> io::Result<()> {
        writing(|| self.0.flush())
    }
}

impl Spill {
    /// Writes `rows` to an empty `file` of `folder`.
    pub(crate) fn write(rows: &RecordBatch, file: &File, folder: &Path) -> io::Result<Self> {
        let (count, mut columns) = (rows.num_rows(), Vec::new());
        let mut out = Counted(BufWriter::with_capacity(1 << 18, file), 0);
        for array in rows.columns() {
            let is_plain = array.data_type().is_primitive();
            let block_count = if is_plain { 1 } else { 1 + array_bytes(array) / BLOCK_BYTES };
            let rows_per_block = count.div_ceil(block_count).max(1);
            let mut blocks = Vec::new();
            for first in (0..count.max(1)).step_by(rows_per_block) {
                let (block, start) = (array.slice(first, rows_per_block.min(count - first)), out.1);
                let checksum = write_stream(&block, &mut out)?;
                blocks.push(Column::new(start..out.1, checksum));
            }
            columns.push(Blocks { rows_per_block, blocks, numbers: None });
        }
        out.flush()?;
        let file = Mapping::of(file)?;
        // The first look at a column reads all of it, which is cheap while it is in the kernel's cache.
        for column in &mut columns {
            column.numbers = column.blocks[0].numbers(&file)?.cloned();
        }
        let (folder, schema, bytes) = (folder.to_owned(), rows.schema(), batch_bytes(rows));
        Ok(Self { folder, file, schema, rows: count, bytes, columns })
    }

    /// Succeeds if everything that can be used in place still has the bytes that were written.
    pub(crate) fn confirm(&self) -> Result<()> {
        let confirm = |column: &Blocks| using(|| column.blocks[0].confirm(&self.file));
        self.columns.iter().try_for_each(confirm).map_err(|cause| self.unreadable(&cause))
    }

    fn view(&self, column: usize, rows: &Range<usize>) -> Result<ArrayRef> {
        let Some(numbers) = &self.columns[column].numbers else { return self.copy(column, rows) };
        with_own_nulls(&numbers.slice(rows.start, rows.len())).map_err(Error::internal)
    }

    fn copy(&self, column: usize, rows: &Range<usize>) -> Result<ArrayRef> {
        let Blocks { rows_per_block, blocks, .. } = &self.columns[column];
        let first = (rows.start / rows_per_block).min(blocks.len() - 1);
        let end = rows.end.div_ceil(*rows_per_block).max(first + 1);
        let copies = blocks[first..end].iter().map(|block| using(|| block.copy(&self.file)));
        let copies: Vec<_> =
            copies.collect::<io::Result<_>>().map_err(|cause| self.unreadable(&cause))?;
        let copied = blocks[first].bytes.start..blocks[end - 1].bytes.end;
        if copied.end - copied.start >= LEAST_RELEASED_BYTES {
            self.file.release(copied);
        }
        let joined = concat(&copies.iter().map(AsRef::as_ref).collect::<Vec<&dyn Array>>());
        Ok(joined.map_err(Error::internal)?.slice(rows.start - first * rows_per_block, rows.len()))
    }

    fn batch(
        &self,
        rows: usize,
        column: impl Fn(usize) -> Result<ArrayRef>,
    ) -> Result<RecordBatch> {
        let columns = (0..self.columns.len()).map(column).collect::<Result<_>>()?;
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        RecordBatch::try_new_with_options(self.schema.clone(), columns, &options)
            .map_err(Error::internal)
    }

    fn unreadable(&self, cause: &io::Error) -> Error {
        Error::unavailable(format!(
            "cannot read a scratch file in {}: {cause}; check the disk and try again",
            self.folder.display()
        ))
    }
}
