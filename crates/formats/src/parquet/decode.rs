//! Decodes row groups side by side, and the columns of large ones too.

use std::iter;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::error::ArrowError;
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
use parquet::arrow::{ProjectionMask, parquet_to_arrow_field_levels};
use parquet::basic::Type;
use parquet::file::metadata::ColumnChunkMetaData;
use skyweave_error::Result;

use super::guard::{MISCOUNTED, damaged, guarded};
use super::open::Part;
use super::pages::CheckedGroup;
use crate::batch::{BATCH_BYTES, BATCH_ROWS, Batches, assemble};
use crate::columns::Reading;
use crate::parallel::{BUDGET_BYTES, Job, SMALL_JOB_BYTES, cores, in_order, side_by_side};

pub(super) fn read(parts: &[Arc<Part>], readings: Vec<Arc<Reading>>) -> Batches {
    let mut groups = Vec::new();
    for (part, reading) in parts.iter().zip(readings) {
        let mut first_row = 0;
        for index in 0..part.footer.metadata().num_row_groups() {
            let group = RowGroup::new(part.clone(), index, first_row, reading.clone());
            first_row += group.rows as u64;
            groups.push(group);
        }
    }
    let total_bytes = groups.iter().map(|group| group.bytes).fold(0, usize::saturating_add);
    let bytes_at_once = total_bytes.min(BUDGET_BYTES);
    Box::new(in_order(groups.into_iter().map(move |group| group.into_job(bytes_at_once))))
}

struct RowGroup {
    part: Arc<Part>,
    index: usize,
    reading: Arc<Reading>,
    /// How many rows of the file come before these.
    first_row: u64,
    rows: usize,
    /// About how large those columns are once decoded.
    bytes: usize,
}

impl RowGroup {
    fn new(part: Arc<Part>, index: usize, first_row: u64, reading: Arc<Reading>) -> Self {
        let rows = part.footer.metadata().row_group(index).num_rows() as usize;
        let group = Self { part, index, reading, first_row, rows, bytes: 0 };
        let bytes = group.chunks(group.roots()).map(decoded_bytes).fold(1, usize::saturating_add);
        Self { bytes, ..group }
    }

    /// The file's top-level columns to decode, in the file's order.
    fn roots(&self) -> &[usize] {
        let columns = &self.reading.stored.columns;
        let range_index = self.part.footer.schema().fields().len();
        columns.strip_suffix(&[range_index]).unwrap_or(columns)
    }

    fn chunks(&self, roots: &[usize]) -> impl Iterator<Item = &ColumnChunkMetaData> {
        let schema = self.part.footer.parquet_schema();
        let chunks = self.part.footer.metadata().row_group(self.index).columns().iter();
        (chunks.zip(0..schema.num_columns()))
            .filter(move |&(_, leaf)| {
                roots.binary_search(&schema.get_column_root_idx(leaf)).is_ok()
            })
            .map(|(chunk, _)| chunk)
    }

    fn row_bytes(&self) -> usize {
        self.bytes.div_ceil(self.rows.max(1))
    }

    fn batch_rows(&self) -> usize {
        (BATCH_BYTES / self.row_bytes()).clamp(1, BATCH_ROWS)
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
        let Part { file, footer, .. } = &*self.part;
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
            && self.roots().len() < self.reading.stored.columns.len()
        {
            decoded.push(index.values(first_row..first_row + rows as u64));
        }
        let batch = assemble(&self.reading.stored.schema, decoded, rows);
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
