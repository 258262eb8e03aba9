//! How large a batch may be, and how a larger one is cut down.

use std::iter;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::datatypes::SchemaRef;
use skyweave_error::{Result, invalid};
use skyweave_store::batch_bytes;

/// Rows in order. Nothing follows an error.
pub type Batches = Box<dyn Iterator<Item = Result<RecordBatch>> + Send>;

pub(crate) const BATCH_ROWS: usize = 1 << 16;
pub(crate) const BATCH_BYTES: usize = 8 << 20;

/// A batch of exactly this schema, which may have no columns.
pub(crate) fn assemble(
    schema: &SchemaRef,
    columns: Vec<ArrayRef>,
    rows: usize,
) -> Result<RecordBatch> {
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    RecordBatch::try_new_with_options(schema.clone(), columns, &options).map_err(|cause| {
        invalid!("a batch does not fit its table ({cause}); give every batch the table's schema")
    })
}

/// The same rows up to the first error, with large batches sliced and empty ones left out.
pub(crate) fn bounded(
    mut batches: impl Iterator<Item = Result<RecordBatch>>,
) -> impl Iterator<Item = Result<RecordBatch>> {
    let mut rest: Option<RecordBatch> = None;
    let mut ended = false;
    iter::from_fn(move || {
        while !ended {
            match rest.take().map(Ok).or_else(|| batches.next()) {
                Some(Ok(batch)) if batch.num_rows() == 0 => {}
                Some(Ok(batch)) => {
                    let rows = rows_that_fit(&batch);
                    if rows == batch.num_rows() {
                        return Some(Ok(batch));
                    }
                    rest = Some(batch.slice(rows, batch.num_rows() - rows));
                    return Some(Ok(batch.slice(0, rows)));
                }
                last => {
                    ended = true;
                    return last;
                }
            }
        }
        None
    })
}

fn rows_that_fit(batch: &RecordBatch) -> usize {
    let mut rows = batch.num_rows().min(BATCH_ROWS);
    loop {
        // To slice a wide batch costs more than to measure it.
        let part = (rows < batch.num_rows()).then(|| batch.slice(0, rows));
        let bytes = batch_bytes(part.as_ref().unwrap_or(batch));
        if bytes <= BATCH_BYTES || rows == 1 {
            return rows;
        }
        rows = (rows * BATCH_BYTES / bytes).max(1);
    }
}
