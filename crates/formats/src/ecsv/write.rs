//! Writes the header, and respells the values that ECSV and CSV print differently.

use std::io::{self, Write};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, FixedSizeListArray, RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Float32Type, Float64Type, Schema};
use arrow::error::ArrowError;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use skyweave_error::{Error, Result};

use super::header::{Header, declaration};
use crate::csv;
use crate::decimals::check_fit_doubles;
use crate::packed::flatten;

pub(crate) fn write(
    mut out: impl Write,
    schema: &Schema,
    batches: impl Iterator<Item = Result<RecordBatch>>,
    failed: impl Fn(io::Error) -> Error,
) -> Result<()> {
    out.write_all(Header::print(schema).as_bytes()).map_err(&failed)?;
    let respelt = |batch: RecordBatch| {
        let columns = batch.columns().iter().map(respell).collect::<Result<Vec<_>, _>>()?;
        RecordBatch::try_from_iter(schema.fields().iter().map(|field| field.name()).zip(columns))
    };
    let batches = batches.map(|batch| respelt(check_fit_doubles(batch?)?).map_err(Error::internal));
    csv::write(out, b',', schema, batches, failed)
}

fn respell(array: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let data_type = array.data_type();
    if let Some(flags) = array.as_boolean_opt() {
        let word = |flag| if flag { "True" } else { "False" };
        return Ok(Arc::new(StringArray::from_iter(flags.iter().map(|flag| flag.map(word)))));
    }
    // Arrays are JSON, and STILTS takes `inf` for null even outside them.
    let is_array = data_type.is_nested() && declaration(data_type).is_some();
    if !is_array && !has_infinity(array) {
        return Ok(array.clone());
    }
    let shaped = with_whole_shape(array, flatten(array)?)?;
    let formatter = ArrayFormatter::try_new(&shaped, &FormatOptions::new().with_null("null"))?;
    let json = |row| formatter.value(row).to_string().replace(' ', "").replace("inf", "Infinity");
    let texts = (0..array.len()).map(|row| array.is_valid(row).then(|| json(row)));
    Ok(Arc::new(StringArray::from_iter(texts)))
}

/// The `elements` in the fixed lists of `array`, none of which is null. A reader counts on the
/// declared shape, so an inner array that is null is written as an array of nulls.
fn with_whole_shape(array: &ArrayRef, elements: ArrayRef) -> Result<ArrayRef, ArrowError> {
    let Some(lists) = array.as_fixed_size_list_opt() else { return Ok(elements) };
    let items = with_whole_shape(lists.values(), elements)?;
    let item = Arc::new(Field::new_list_field(items.data_type().clone(), true));
    Ok(Arc::new(FixedSizeListArray::try_new(item, lists.value_length(), items, None)?))
}

fn has_infinity(array: &ArrayRef) -> bool {
    match array.data_type() {
        DataType::Float32 => {
            array.as_primitive::<Float32Type>().values().iter().any(|x| x.is_infinite())
        }
        DataType::Float64 => {
            array.as_primitive::<Float64Type>().values().iter().any(|x| x.is_infinite())
        }
        _ => false,
    }
}
