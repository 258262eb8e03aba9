//! What makes two rows the same: they have the same values under the same names.
//!
//! A file's types are an accident of its format and of its other rows. One new row can turn a column
//! of whole numbers into fractions or text, or give a first value to one that had none. So a number
//! counts by its value, even where it is text, and a missing value counts for nothing, however it is
//! spelt. Keys that were made from these hashes are in stores, so they must never change.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, RecordBatch, UInt64Array};
use arrow::compute::{cast, is_null, nullif};
use arrow::datatypes::{DataType, Float64Type, Int64Type, UInt64Type};
use skyweave_batch::{convertible, hash_each_row, hash_in_any_order, is_placeholder, stored_type};
use skyweave_error::{Error, Result};
use xxhash_rust::xxh3::xxh3_64_with_seed as hash;

/// A column's name, and its values in the type in which they would be stored.
pub(crate) type Named<'a> = (&'a str, ArrayRef);

/// The columns of `batch`, in the order of their names.
pub(crate) fn named_columns(batch: &RecordBatch) -> Result<Vec<Named<'_>>> {
    let mut named = Vec::from_iter(batch.schema_ref().fields().iter().zip(batch.columns()));
    named.sort_by_key(|(field, _)| field.name());
    // The gateway refuses a column that cannot be stored, and names it.
    let storable =
        named.into_iter().filter_map(|(field, of)| Some((field, of, stored_type(of.data_type())?)));
    let columns = storable.map(|(field, column, kind)| {
        Ok((field.name().as_str(), cast(&convertible(column)?, &kind).map_err(Error::internal)?))
    });
    columns.collect()
}

/// A hash of rows in just their types, which is blind to their order.
pub(crate) fn hash_values(batch: &RecordBatch) -> Result<u64> {
    let columns = named_columns(batch)?.into_iter().map(|(_, values)| values);
    Ok(hash_in_any_order(&Vec::from_iter(columns)))
}

/// The hash of each of so many `rows`, whatever the types of their `columns`.
pub(crate) fn by_value(columns: &[Named<'_>], rows: usize) -> Result<Vec<u64>> {
    let mut sums = vec![0; rows];
    for (name, values) in columns {
        add_column(&mut sums, hash(name.as_bytes(), 0), values)?;
    }
    // Without this, rows that had swapped their values would add up to the same key.
    Ok(hash_each_row(&[Arc::new(UInt64Array::from(sums))]))
}

/// The same by their numbers alone, to 32 bits. Formats differ in how they spell a time or a flag and
/// in the digits that they keep, so only this is sure to be the same in all. Other rows may have it too.
pub(crate) fn roughly(columns: &[Named<'_>], rows: usize) -> Result<Vec<u64>> {
    let is_scalar = |kind: &DataType| kind.is_numeric() || kind.is_string();
    let rounded = columns.iter().filter(|(_, values)| is_scalar(values.data_type()));
    let rounded = rounded.map(|(name, values)| {
        let doubles = cast(values, &DataType::Float64).map_err(Error::internal)?;
        Ok((*name, cast(&doubles, &DataType::Float32).map_err(Error::internal)?))
    });
    by_value(&rounded.collect::<Result<Vec<_>>>()?, rows)
}

/// The hashes by which rows in a catalog's own types are compared with those that it has. A NaN is
/// missing, and a 32-bit 17.3 is the 17.3 that a text file would have for it.
pub(crate) fn as_printed(columns: &[ArrayRef]) -> Result<Vec<u64>> {
    let printed = |x: f64| match x as f32 {
        _ if x.is_nan() => None,
        narrow if f64::from(narrow) == x => format!("{narrow:e}").parse().ok(),
        _ => Some(x),
    };
    let column = |values: &ArrayRef| {
        if !values.data_type().is_floating() {
            return Ok(values.clone());
        }
        let doubles = cast(values, &DataType::Float64).map_err(Error::internal)?;
        let doubles: Float64Array = doubles.as_primitive::<Float64Type>().unary_opt(printed);
        Ok(Arc::new(doubles) as ArrayRef)
    };
    Ok(hash_each_row(&columns.iter().map(column).collect::<Result<Vec<_>>>()?))
}

/// Adds the hash of each of the `values` that is not missing to its row's sum.
fn add_column(sums: &mut [u64], seed: u64, values: &ArrayRef) -> Result<()> {
    let as_type = |kind| cast(values, &kind).map_err(Error::internal);
    let whole = |number: i128| Some(hash(&number.to_le_bytes(), seed));
    let number = |x: f64| match x {
        _ if x.is_nan() => None,
        _ if x.fract() == 0.0 && x.abs() < 1e38 => whole(x as i128),
        _ => Some(hash(&x.to_le_bytes(), seed)),
    };
    let word = |text: &str| Some(hash(text.as_bytes(), !seed));
    let flag = |is_set: bool| word(if is_set { "true" } else { "false" });
    let text = |text: &str| match (text.parse(), text.parse::<f64>()) {
        (Ok(integer), _) => whole(integer),
        // `12e345` is a name.
        (_, Ok(x)) if x.is_finite() || !text.contains(char::is_numeric) => number(x),
        _ if text.is_empty() || is_placeholder(text) => None,
        _ if text.eq_ignore_ascii_case("true") => flag(true),
        _ if text.eq_ignore_ascii_case("false") => flag(false),
        _ => word(text),
    };
    match values.data_type() {
        DataType::Boolean => add(sums, values.as_boolean(), flag),
        DataType::Utf8 => add(sums, values.as_string::<i32>(), text),
        DataType::UInt64 => add(sums, values.as_primitive::<UInt64Type>(), |it| whole(it.into())),
        kind if kind.is_integer() => {
            add(sums, as_type(DataType::Int64)?.as_primitive::<Int64Type>(), |it| whole(it.into()))
        }
        kind if kind.is_floating() => {
            add(sums, as_type(DataType::Float64)?.as_primitive::<Float64Type>(), number)
        }
        DataType::Struct(_) => {
            let (members, absent) = (values.as_struct(), is_null(values).map_err(Error::internal)?);
            for (field, member) in members.fields().iter().zip(members.columns()) {
                let member = nullif(member, &absent).map_err(Error::internal)?;
                add_column(sums, hash(field.name().as_bytes(), seed), &member)?;
            }
        }
        _ => {
            let hashes = hash_each_row(std::slice::from_ref(values));
            let hashes = UInt64Array::new(hashes.into(), values.logical_nulls());
            add(sums, &hashes, |it| Some(hash(&it.to_le_bytes(), seed)))
        }
    }
    Ok(())
}

fn add<T>(
    sums: &mut [u64],
    values: impl IntoIterator<Item = Option<T>>,
    hash_of: impl Fn(T) -> Option<u64>,
) {
    for (sum, value) in sums.iter_mut().zip(values) {
        *sum = sum.wrapping_add(value.and_then(&hash_of).unwrap_or(0));
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{BooleanArray, Float32Array, Int32Array, NullArray, StringArray};

    use super::*;

    fn hashes(values: impl Array + 'static) -> Vec<u64> {
        by_value(&[("x", Arc::new(values))], 2).unwrap()
    }

    #[test]
    fn a_value_counts_and_its_type_does_not() {
        let ten = hashes(Int32Array::from(vec![Some(10), None]));
        assert_eq!(hashes(Float32Array::from(vec![10.0, f32::NAN])), ten);
        assert_eq!(hashes(StringArray::from(vec!["10.0", "NA"])), ten);
        assert_eq!(hashes(NullArray::new(2))[1], ten[1]);
        let flags = hashes(BooleanArray::from(vec![true, false]));
        assert_eq!(hashes(StringArray::from(vec!["True", "false"])), flags);
    }

    #[test]
    fn no_digit_is_lost() {
        for pair in [["9007199254740992", "9007199254740993"], ["60000.0001", "60000.0002"]] {
            let hashes = hashes(StringArray::from(pair.to_vec()));
            assert_ne!(hashes[0], hashes[1]);
        }
    }

    #[test]
    fn a_hash_never_changes() {
        assert_eq!(
            hashes(StringArray::from(vec!["17.3", "Vega"])),
            [3_420_634_957_232_000_642, 6_239_410_523_098_557_885]
        );
    }
}
