//! Takes a record batch from pyarrow, however it has been sliced.

use std::sync::Arc;

use arrow::array::{ArrayData, RecordBatch, RecordBatchOptions, StructArray};
use arrow::datatypes::{DataType, Schema};
use arrow::error::ArrowError;
use arrow_pyarrow::FromPyArrow;
use pyo3::prelude::*;
use skyweave_client::Error;

use crate::call::{catch_panic, raise};

/// A `pyarrow.RecordBatch`, whose buffers are shared and not copied.
pub(crate) struct Batch(pub(crate) RecordBatch);

impl FromPyObject<'_, '_> for Batch {
    type Error = PyErr;

    fn extract(batch: Borrowed<'_, '_, PyAny>) -> PyResult<Self> {
        let import = || {
            let data = ArrayData::from_pyarrow_bound(&batch).map_err(|cause| cause.to_string())?;
            batch_of(&data).map_err(|cause| cause.to_string())
        };
        catch_panic(import).and_then(|imported| imported).map(Self).map_err(|cause| {
            raise(Error::InvalidInput(
                format!(
                    "a batch cannot be read as Arrow ({cause}); \
                 convert any column of an unusual type, or leave it out"
                )
                .into(),
            ))
        })
    }
}

/// A batch crosses from Python as one structure, whose members are its columns.
fn batch_of(data: &ArrayData) -> Result<RecordBatch, ArrowError> {
    let options = RecordBatchOptions::new().with_row_count(Some(data.len()));
    let (fields, columns, _) = StructArray::from(slice(data, 0, data.len())?).into_parts();
    RecordBatch::try_new_with_options(Arc::new(Schema::new(fields)), columns, &options)
}

/// Some rows of `data`, with the offset of every structure and fixed list moved to its children.
///
/// Arrow for Rust applies the offset of a structure twice if that lies inside another or in a
/// fixed list, and then panics. It has no such trouble where all those offsets are zero. It also
/// takes an empty slice from the middle of some text to be unsound, so empty arrays are made anew.
fn slice(data: &ArrayData, start: usize, rows: usize) -> Result<ArrayData, ArrowError> {
    if rows == 0 {
        return Ok(ArrayData::new_empty(data.data_type()));
    }
    let items_per_row = match data.data_type() {
        DataType::Struct(_) => 1,
        DataType::FixedSizeList(_, length) => *length as usize,
        _ if data.child_data().is_empty() => return Ok(data.slice(start, rows)),
        _ => {
            let whole = data.child_data().iter().map(|child| slice(child, 0, child.len()));
            let children = whole.collect::<Result<_, _>>()?;
            return data.slice(start, rows).into_builder().child_data(children).build();
        }
    };
    let (first_item, items) = ((data.offset() + start) * items_per_row, rows * items_per_row);
    let children = data.child_data().iter().map(|child| slice(child, first_item, items));
    ArrayData::builder(data.data_type().clone())
        .len(rows)
        .nulls(data.nulls().map(|nulls| nulls.slice(start, rows)))
        .child_data(children.collect::<Result<_, _>>()?)
        .build()
}
