//! How many bytes rows take. A slice counts for itself, not for the buffers that it shares.

use arrow::array::{Array, AsArray, RecordBatch, downcast_primitive_array};
use arrow::buffer::Buffer;
use arrow::datatypes::{ArrowNativeType, DataType};

/// The size of a batch's own rows. Arrow's measures count whole buffers that slices share.
pub fn batch_bytes(batch: &RecordBatch) -> usize {
    batch.columns().iter().map(|column| array_bytes(column)).sum()
}

/// The values of an array of numbers or times. Arrow's usual way to them first copies its description.
pub fn fixed_values(array: &dyn Array) -> Option<&Buffer> {
    downcast_primitive_array!(array => Some(array.values().inner()), _ => None)
}

/// The size of an array's own values.
pub fn array_bytes(array: &dyn Array) -> usize {
    const VIEW_BYTES: usize = 16;
    // Arrow's own measure of these would first build a description of the array.
    if let Some(width) = array.data_type().primitive_width() {
        let bits = if array.null_count() > 0 { array.len() } else { 0 };
        return array.len() * width + bits.div_ceil(8);
    }
    let views_bytes = array.len() * VIEW_BYTES;
    match array.data_type() {
        DataType::Boolean => array.len().div_ceil(8) * (1 + usize::from(array.nulls().is_some())),
        DataType::Utf8View => views_bytes + array.as_string_view().total_buffer_bytes_used(),
        DataType::BinaryView => views_bytes + array.as_binary_view().total_buffer_bytes_used(),
        DataType::Dictionary(..) => array_bytes(array.as_any_dictionary().keys()),
        DataType::Struct(_) => array.as_struct().columns().iter().map(|c| array_bytes(c)).sum(),
        DataType::FixedSizeList(..) => items_bytes(array.as_fixed_size_list().values()),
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
    size_of_val(offsets) + items_bytes(&values.slice(start, end - start))
}

/// Items such as nulls take no bytes. Each counts as one all the same, for reordering the lists
/// takes an index for each, and joining them an offset that can count them all.
fn items_bytes(items: &dyn Array) -> usize {
    array_bytes(items).max(items.len())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{FixedSizeListArray, ListArray, NullArray};
    use arrow::buffer::OffsetBuffer;
    use arrow::datatypes::Field;

    use super::*;

    #[test]
    fn a_list_of_items_that_take_no_bytes_is_not_taken_for_a_small_one() {
        let (item, count) = (Arc::new(Field::new_list_field(DataType::Null, true)), 600_000_000);
        let nulls = Arc::new(NullArray::new(count));
        let fixed = FixedSizeListArray::new(item.clone(), count as i32, nulls.clone(), None);
        let list = ListArray::new(item, OffsetBuffer::from_lengths([count]), nulls, None);
        assert!(array_bytes(&fixed) >= count && array_bytes(&list) >= count);
    }
}
