//! The values that lie beneath a nested column.
//!
//! Converting a column unpacks them all, even those that none of its rows refers to.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, FixedSizeListArray, GenericListArray, MapArray};
use arrow::array::{OffsetSizeTrait, StructArray, make_array};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use skyweave_error::{Error, Result};

use crate::{check_unpacked, unpacked_bytes};

/// Whether a column of this type has no values beneath it, and is stored as it is sent.
pub(crate) fn is_flat(kind: &DataType) -> bool {
    kind.is_primitive() || matches!(kind, DataType::Boolean | DataType::Utf8)
}

/// The same rows, in a form that is safe to convert if their own [`unpacked_bytes`] are few enough.
pub fn convertible(column: &ArrayRef) -> Result<ArrayRef> {
    if is_flat(column.data_type()) {
        return Ok(column.clone());
    }
    let column = trimmed(column).map_err(Error::internal)?;
    let mut pending = column.to_data().child_data().to_vec();
    while let Some(values) = pending.pop() {
        pending.extend_from_slice(values.child_data());
        let values = make_array(values);
        check_unpacked(unpacked_bytes(&values, values.data_type()))?;
    }
    Ok(column)
}

/// A slice of a large table has all the items of that table's lists. This keeps only its own.
fn trimmed(column: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    Ok(match column.data_type() {
        DataType::List(_) => trimmed_list::<i32>(column)?,
        DataType::LargeList(_) => trimmed_list::<i64>(column)?,
        DataType::Map(..) => {
            let (field, offsets, entries, nulls, is_sorted) = column.as_map().clone().into_parts();
            let (offsets, entries) = own_items(&offsets, &entries)?;
            let entries = entries.as_struct().clone();
            Arc::new(MapArray::try_new(field, offsets, entries, nulls, is_sorted)?)
        }
        DataType::FixedSizeList(..) => {
            let (field, length, items, nulls) = column.as_fixed_size_list().clone().into_parts();
            Arc::new(FixedSizeListArray::try_new(field, length, trimmed(&items)?, nulls)?)
        }
        DataType::Struct(_) => {
            let (fields, parts, nulls) = column.as_struct().clone().into_parts();
            let parts = parts.iter().map(trimmed).collect::<Result<_, _>>()?;
            Arc::new(StructArray::try_new_with_length(fields, parts, nulls, column.len())?)
        }
        _ => column.clone(),
    })
}

fn trimmed_list<Offset: OffsetSizeTrait>(column: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let (field, offsets, items, nulls) = column.as_list::<Offset>().clone().into_parts();
    let (offsets, items) = own_items(&offsets, &items)?;
    Ok(Arc::new(GenericListArray::try_new(field, offsets, items, nulls)?))
}

fn own_items<Offset: OffsetSizeTrait>(
    offsets: &OffsetBuffer<Offset>,
    items: &dyn Array,
) -> Result<(OffsetBuffer<Offset>, ArrayRef), ArrowError> {
    let (first, end) = (offsets[0].as_usize(), offsets[offsets.len() - 1].as_usize());
    Ok((OffsetBuffer::from_lengths(offsets.lengths()), trimmed(&items.slice(first, end - first))?))
}
