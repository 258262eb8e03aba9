//! How large a batch may be, and how a larger one is cut down.

use std::iter;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, RecordBatchOptions};
use arrow::datatypes::{ArrowNativeType, DataType, SchemaRef};
use skyweave_error::{Result, invalid};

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
        let bytes = size_bytes(&batch.slice(0, rows));
        if bytes <= BATCH_BYTES || rows == 1 {
            return rows;
        }
        rows = (rows * BATCH_BYTES / bytes).max(1);
    }
}

/// The size of a batch's own rows. Arrow's measures count whole buffers that slices share.
pub(crate) fn size_bytes(batch: &RecordBatch) -> usize {
    batch.columns().iter().map(|column| array_bytes(column)).sum()
}

fn array_bytes(array: &dyn Array) -> usize {
    const VIEW_BYTES: usize = 16;
    let views_bytes = array.len() * VIEW_BYTES;
    match array.data_type() {
        DataType::Utf8View => views_bytes + array.as_string_view().total_buffer_bytes_used(),
        DataType::BinaryView => views_bytes + array.as_binary_view().total_buffer_bytes_used(),
        DataType::Dictionary(..) => array_bytes(array.as_any_dictionary().keys()),
        DataType::Struct(_) => array.as_struct().columns().iter().map(|c| array_bytes(c)).sum(),
        DataType::FixedSizeList(..) => array_bytes(array.as_fixed_size_list().values()),
        DataType::List(_) => {
            let list = array.as_list::<i32>();
            list_bytes(list.offsets(), list.values())
        }
        DataType::LargeList(_) => {
            let list = array.as_list::<i64>();
            list_bytes(list.offsets(), list.values())
        }
        DataType::Map(..) => list_bytes(array.as_map().offsets(), array.as_map().entries()),
        // Rare layouts whose children don't shrink with a slice get a nominal width.
        DataType::RunEndEncoded(..) => views_bytes,
        other if other.is_nested() => views_bytes,
        _ => array.to_data().get_slice_memory_size().unwrap_or(views_bytes),
    }
}

fn list_bytes(offsets: &[impl ArrowNativeType], values: &dyn Array) -> usize {
    let (start, end) = (offsets[0].as_usize(), offsets[offsets.len() - 1].as_usize());
    size_of_val(offsets) + array_bytes(&values.slice(start, end - start))
}
