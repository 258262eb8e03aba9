//! Keeps a decimal from losing whole digits in a format that can write it only as a double.

use arrow::array::{ArrayRef, AsArray, RecordBatch, make_array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type};
use skyweave_error::{Result, invalid};

/// From here on, a double cannot hold every whole number.
const LARGEST_EXACT: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;

/// Passes `batch` on, unless it has a decimal that is too large. Such a value is often an id.
pub(crate) fn check_fit_doubles(batch: RecordBatch) -> Result<RecordBatch> {
    match batch.columns().iter().position(is_too_large) {
        None => Ok(batch),
        Some(column) => Err(invalid!(
            "the column `{}` has a decimal that a double would round to another whole number; \
             cast it to BIGINT, DOUBLE or text, or write Parquet",
            batch.schema_ref().field(column).name()
        )),
    }
}

pub(crate) fn is_too_large(values: &ArrayRef) -> bool {
    match values.data_type() {
        DataType::List(_) | DataType::LargeList(_) | DataType::FixedSizeList(..) => {
            is_too_large(&make_array(values.to_data().child_data()[0].clone()))
        }
        decimal if decimal.is_decimal() => cast(values, &DataType::Float64).is_ok_and(|doubles| {
            let mut doubles = doubles.as_primitive::<Float64Type>().iter().flatten();
            doubles.any(|double| double.abs() >= LARGEST_EXACT)
        }),
        _ => false,
    }
}
