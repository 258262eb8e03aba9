//! How many bytes rows take. A slice counts for itself, not for the buffers that it shares.

use arrow::array::{ArrayRef, RecordBatch};

/// The size of an array's own values.
pub fn array_bytes(array: &ArrayRef) -> usize {
    array.to_data().get_slice_memory_size().unwrap_or_else(|_| array.get_buffer_memory_size())
}

/// The size of a batch's own values.
pub fn batch_bytes(rows: &RecordBatch) -> usize {
    rows.columns().iter().map(array_bytes).sum()
}
