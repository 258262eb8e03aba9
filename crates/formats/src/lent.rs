//! Copies a batch out of memory that its owner may edit later, as Python may a NumPy array.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, ArrowPrimitiveType, AsArray, MutableArrayData, PrimitiveArray, RecordBatch,
    downcast_primitive_array, make_array,
};
use arrow::error::ArrowError;
use skyweave_error::{Result, invalid};

use crate::batch::assemble;

/// The same rows in new memory. If the batch is a slice, only that slice is copied.
pub fn copy_of_lent(batch: &RecordBatch) -> Result<RecordBatch> {
    let columns =
        batch.columns().iter().map(|column| copy_column(column)).collect::<Result<_, _>>();
    let columns = columns.map_err(|cause| {
        invalid!("a column cannot be copied ({cause}); convert it or leave it out")
    })?;
    assemble(batch.schema_ref(), columns, batch.num_rows())
}

/// For a small batch, the general way costs several times as much as copying the values does.
fn copy_numbers<T: ArrowPrimitiveType>(numbers: &PrimitiveArray<T>) -> ArrayRef {
    let copy = PrimitiveArray::<T>::new(numbers.values().to_vec().into(), None);
    Arc::new(copy.with_data_type(numbers.data_type().clone()))
}

/// The text of a dictionary or of views stays shared, because NumPy never holds text in that form.
fn copy_column(column: &dyn Array) -> Result<ArrayRef, ArrowError> {
    if column.nulls().is_none() {
        downcast_primitive_array!(column => return Ok(copy_numbers(column)), _ => {});
    }
    if let Some(coded) = column.as_any_dictionary_opt() {
        let values = coded.values();
        let is_primitive = values.data_type().is_primitive();
        let values = if is_primitive { copy_column(values)? } else { values.clone() };
        let keys = copy_column(coded.keys())?.to_data().into_builder();
        let copy = keys.data_type(column.data_type().clone()).child_data(vec![values.to_data()]);
        return copy.build().map(make_array);
    }
    let data = column.to_data();
    let mut copy = MutableArrayData::new(vec![&data], false, data.len());
    copy.try_extend(0, 0, data.len())?;
    Ok(make_array(copy.freeze()))
}
