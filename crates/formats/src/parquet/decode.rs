//! Decodes row groups side by side, and the columns of large ones too.

use std::iter;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::error::ArrowError;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ParquetRecordBatchReader};
use parquet::arrow::{ProjectionMask, parquet_to_arrow_field_levels};
use parquet::basic::Type;
use parquet::file::metadata::ColumnChunkMetaData;
use skyweave_batch::fixed_bytes;
use skyweave_error::Result;

use super::guard::{MISCOUNTED, damaged, guarded};
use super::open::Part;
use super::pages::CheckedGroup;
use crate::batch::{BATCH_BYTES, BATCH_ROWS, Batches, assemble};
use crate::columns::Reading;
use crate::parallel::{BUDGET_BYTES, Job, SMALL_JOB_BYTES, cores, in_order, side_by_side};

/// Each footer is read shortly before its rows, and is let go after them.
pub(super) fn read(parts: Vec<Arc<Part>>, readings: Vec<Arc<Reading>>) -> Batches {
    let files = parts.len();
    let plans = iter::zip(parts, readings)
        .map(move |(part, reading)| Job::once(0, move || jobs_of(&part, &reading, files)));
    let jobs =
        in_order(plans).flat_map(|jobs| jobs.unwrap_or_else(|error| vec![Job::failed(error)]));
    Box::new(in_order(jobs))
}

/// A job for each row group of one of so many `files`, which are taken to be much alike.
fn jobs_of(
    part: &Arc<Part>,
    reading: &Arc<Reading>,
    files: usize,
) -> Result<Vec<Job<RecordBatch>>> {
    let (footer, mut groups, mut first_row) = (part.footer()?, Vec::new(), 0);
    for index in 0..footer.metadata().num_row_groups() {
        let group = RowGroup::new(part.clone(), footer.clone(), index, first_row, reading.clone());
        first_row += group.rows as u64;
        groups.push(group);
    }
    let own_bytes = groups.iter().map(|group| group.bytes).fold(0, usize::saturating_add);
    let bytes_at_once = own_bytes.saturating_mul(files).min(BUDGET_BYTES);
    Ok(groups.into_iter().map(|group| group.into_job(bytes_at_once)).collect())
}

struct RowGroup {
    part: Arc<Part>,
    footer: ArrowReaderMetadata,
    index: usize,
    reading: Arc<Reading>,
    /// How many rows of the file come before these.
    first_row: u64,
    rows: usize,
    /// About how large those columns are once decoded.
    bytes: usize,
}

impl RowGroup {
    fn new(
        part: Arc<Part>,
        footer: ArrowReaderMetadata,
        index: usize,
        first_row: u64,
        reading: Arc<Reading>,
    ) -> Self {
        let rows = footer.metadata().row_group(index).num_rows() as usize;
        let group = Self { part, footer, index, reading, first_row, rows, bytes: 0 };
        let in_file = group.chunks(group.roots()).map(decoded_bytes).fold(1, usize::saturating_add);
        // A null array is one value in the file, but takes its whole size in memory.
        let kinds = group.roots().iter().map(|&root| group.footer.schema().field(root).data_type());
        let row_bytes = kinds.map(fixed_bytes).fold(0, usize::saturating_add);
        Self { bytes: in_file.max(row_bytes.saturating_mul(rows)), ..group }
    }

    /// The file's top-level columns to decode, in the file's order.
    fn roots(&self) -> &[usize] {
        let columns = &self.reading.stored().columns;
        let range_index = self.footer.schema().fields().len();
        columns.strip_suffix(&[range_index]).unwrap_or(columns)
    }

    fn chunks(&self, roots: &[usize]) -> impl Iterator<Item = &ColumnChunkMetaData> {
        let schema = self.footer.parquet_schema();
        let chunks = self.footer.metadata().row_group(self.index).columns().iter();
        (chunks.zip(0..schema.num_columns()))
            .filter(move |&(_, leaf)| {
                roots.binary_search(&schema.get_column_root_idx(leaf)).is_ok()
            })
            .map(|(chunk, _)| chunk)
    }

    fn row_bytes(&self) -> usize {
        self.bytes.div_ceil(self.rows.max(1))
    }

    /// The decoder reserves room for this many rows, however few it finds.
    fn batch_rows(&self) -> usize {
        (BATCH_BYTES / self.row_bytes()).min(self.rows).clamp(1, BATCH_ROWS)
    }

    fn into_job(self, bytes_at_once: usize) -> Job<RecordBatch> {
        // The fewer row groups there are to decode at once, the more threads each of them gets.
        let lanes = match self.bytes {
            ..SMALL_JOB_BYTES => 1,
            bytes => cores() * bytes.min(bytes_at_once) / bytes_at_once,
        };
        // A row group that can't be held whole leaves most of the budget to its decoders' pages.
        let ahead_bytes = if self.bytes > BUDGET_BYTES { BUDGET_BYTES / 4 } else { BUDGET_BYTES };
        let batches_ahead = (ahead_bytes / (self.batch_rows() * self.row_bytes()))
            .min(self.rows.div_ceil(self.batch_rows()));
        let (mut readers, mut rows_left, mut ended) = (Vec::new(), self.rows, false);
        let (bytes, reading) = (self.bytes, self.reading.clone());
        let mut advance = move || {
            if readers.is_empty() {
                readers = self.readers(lanes)?;
            }
            self.next_batch(&mut readers, &mut rows_left)
        };
        let batches = iter::from_fn(move || {
            let next = if ended { None } else { advance().transpose() };
            ended = !matches!(next, Some(Ok(_)));
            next
        });
        reading.finish(Job::new(bytes, batches_ahead, batches))
    }

    /// Up to `lanes` readers, each of a run of the columns.
    fn readers(&self, lanes: usize) -> Result<Vec<ParquetRecordBatchReader>> {
        let (file, footer) = (&self.part.file, &self.footer);
        let columns = self.roots().len();
        let lanes = lanes.min(columns).max(1);
        let reader = |lane: usize| {
            let roots = &self.roots()[lane * columns / lanes..(lane + 1) * columns / lanes];
            // Opened anew, because readers of one descriptor would move each other's position.
            let opened = file.open_parts(self.chunks(roots).filter_map(stored_range))?;
            guarded(file, || {
                let (schema, types) = (footer.parquet_schema(), footer.schema().fields());
                let wanted = ProjectionMask::roots(schema, roots.to_vec());
                let levels = parquet_to_arrow_field_levels(schema, wanted, Some(types))?;
                let group = CheckedGroup {
                    file: opened.into(),
                    footer: footer.metadata(),
                    index: self.index,
                };
                ParquetRecordBatchReader::try_new_with_row_groups(
                    &levels,
                    &group,
                    self.batch_rows(),
                    None,
                )
            })
        };
        (0..lanes).map(reader).collect()
    }

    fn next_batch(
        &self,
        readers: &mut [ParquetRecordBatchReader],
        rows_left: &mut usize,
    ) -> Result<Option<RecordBatch>> {
        let file = &self.part.file;
        let pieces = side_by_side(readers, |reader| guarded(file, || next_piece(reader)))?;
        let rows = self.batch_rows().min(*rows_left);
        if pieces.iter().any(|piece| piece.as_ref().map_or(0, RecordBatch::num_rows) != rows) {
            return Err(damaged(file, MISCOUNTED));
        }
        if rows == 0 {
            return Ok(None);
        }
        let first_row = self.first_row + (self.rows - *rows_left) as u64;
        *rows_left -= rows;

        let mut decoded: Vec<_> =
            pieces.iter().flatten().flat_map(RecordBatch::columns).cloned().collect();
        if let Some(index) = &self.part.range_index
            && self.roots().len() < self.reading.stored().columns.len()
        {
            decoded.push(index.values(first_row..first_row + rows as u64));
        }
        let batch = assemble(&self.reading.stored().schema, decoded, rows);
        batch.map(Some).map_err(|cause| damaged(file, cause))
    }
}

/// The decoder builds nested arrays unchecked, and one that is invalid could be stored but not read.
fn next_piece(reader: &mut ParquetRecordBatchReader) -> Result<Option<RecordBatch>, ArrowError> {
    let piece = reader.next().transpose()?;
    let columns = piece.iter().flat_map(RecordBatch::columns);
    columns.map(|column| column.to_data()).try_for_each(|column| column.validate_full())?;
    Ok(piece)
}

/// The footer's own size of a chunk is before dictionaries and runs are expanded.
fn decoded_bytes(chunk: &ColumnChunkMetaData) -> usize {
    let values = chunk.num_values();
    let expanded = match chunk.column_type() {
        Type::BOOLEAN => values,
        Type::INT32 | Type::FLOAT => values.saturating_mul(4),
        Type::INT64 | Type::INT96 | Type::DOUBLE => values.saturating_mul(8),
        Type::FIXED_LEN_BYTE_ARRAY => {
            values.saturating_mul(chunk.column_descr().type_length().into())
        }
        Type::BYTE_ARRAY => {
            // Older writers leave the total out, and then the greatest value stands for the rest.
            let sample = chunk.statistics().and_then(|statistics| statistics.max_bytes_opt());
            let guess = values.saturating_mul(sample.map_or(32, <[u8]>::len) as i64);
            let text = chunk.unencoded_byte_array_data_bytes().unwrap_or(guess);
            text.saturating_add(values.saturating_mul(4))
        }
    };
    usize::try_from(expanded.max(chunk.uncompressed_size())).unwrap_or(0)
}

fn stored_range(chunk: &ColumnChunkMetaData) -> Option<Range<u64>> {
    let start = chunk.dictionary_page_offset().unwrap_or(chunk.data_page_offset());
    Some(start.try_into().ok()?..start.checked_add(chunk.compressed_size())?.try_into().ok()?)
}
