//! Makes nulls of NaN and of empty strings, in the columns of a table that comes from astropy.
//!
//! FITS, VOTable and ECSV cannot tell these from a missing value. So that an astropy table has one
//! meaning, they are missing in its Parquet file and in memory too.

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, make_array};
use arrow::compute::nullif;
use arrow::datatypes::{DataType, Float16Type, Float32Type, Float64Type};
use arrow::error::ArrowError;

/// The same values, with a null for each blank one at any depth. The type must allow those nulls.
pub(crate) fn as_nulls(values: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    use BooleanArray as Flags;
    let is_blank = match values.data_type() {
        DataType::Float16 => {
            Flags::from_unary(values.as_primitive::<Float16Type>(), |x| x.is_nan())
        }
        DataType::Float32 => Flags::from_unary(values.as_primitive::<Float32Type>(), f32::is_nan),
        DataType::Float64 => Flags::from_unary(values.as_primitive::<Float64Type>(), f64::is_nan),
        DataType::Utf8 => Flags::from_unary(values.as_string::<i32>(), str::is_empty),
        DataType::LargeUtf8 => Flags::from_unary(values.as_string::<i64>(), str::is_empty),
        DataType::List(_)
        | DataType::LargeList(_)
        | DataType::FixedSizeList(..)
        | DataType::Struct(_) => {
            let data = values.to_data();
            let children = data.child_data().iter().cloned().map(make_array);
            let children = children.map(|child| as_nulls(&child).map(|child| child.to_data()));
            let children = children.collect::<Result<_, _>>()?;
            return data.into_builder().child_data(children).build().map(make_array);
        }
        _ => return Ok(values.clone()),
    };
    if is_blank.true_count() == 0 { Ok(values.clone()) } else { nullif(values, &is_blank) }
}
