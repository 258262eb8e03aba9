//! Lists and structs as bytes that are in the order of an `ORDER BY`, with a null inside them last.
//!
//! DataFusion's `min` and `max` take a struct's null field to be equal to any other, so their answer
//! depends on the order of the rows. Its `<`, `greatest` and `least` put such a null first.

use std::slice;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, LargeBinaryArray, new_null_array};
use arrow::compute::{SortOptions, cast};
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use arrow::row::{RowConverter, SortField};

/// Whether values of this type are to be ordered by their sort keys.
pub fn needs_sort_key(of: &DataType) -> bool {
    of.is_nested() && RowConverter::supports_fields(&[SortField::new(of.clone())])
}

fn converter(of: &DataType) -> Result<RowConverter, ArrowError> {
    let order = SortOptions { descending: false, nulls_first: false };
    RowConverter::new(vec![SortField::new_with_options(of.clone(), order)])
}

/// The key of a null is null.
pub(crate) fn to_keys(values: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let rows = converter(values.data_type())?.convert_columns(slice::from_ref(values))?;
    let nulls = values.logical_nulls();
    let is_valid = |place| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(place));
    let keys = rows.iter().enumerate().map(|(place, row)| is_valid(place).then_some(row));
    Ok(Arc::new(LargeBinaryArray::from_iter(keys)))
}

pub(crate) fn from_keys(keys: &ArrayRef, wanted: &DataType) -> Result<ArrayRef, ArrowError> {
    let converter = converter(wanted)?;
    let (null, parser) =
        (converter.convert_columns(&[new_null_array(wanted, 1)])?, converter.parser());
    let keys = keys.as_binary::<i64>().iter();
    let rows = keys.map(|key| key.map_or_else(|| null.row(0), |key| parser.parse(key)));
    // A dictionary may come back as its values.
    cast(&converter.convert_rows(rows)?[0], wanted)
}
