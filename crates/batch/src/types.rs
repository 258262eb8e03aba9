//! The one type in which each kind of value is stored, whichever library wrote it.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef};

use crate::unpacked::fixed_bytes;

/// Arrow reads a schema some 60 levels deep, and writes a deeper one without a word.
const DEEPEST: usize = 32;

/// A null of a type of fixed size takes all of that size, though nobody sent a byte of it.
const WIDEST_BYTES: usize = 1 << 20;

/// The type that a column of `given` type is stored as, if it can be stored.
///
/// pandas, Polars and Parquet each have their own flavour of text, lists and categories. Storing
/// one flavour lets batches from all of them join one catalog, and gives them one fingerprint.
pub fn stored_type(given: &DataType) -> Option<DataType> {
    stored_within(given, DEEPEST)
}

fn stored_within(given: &DataType, levels: usize) -> Option<DataType> {
    use DataType as T;
    let stored_type = |inner: &DataType| stored_within(inner, levels.checked_sub(1)?);
    let item = |field: &FieldRef| {
        Some(Arc::new(Field::new_list_field(stored_type(field.data_type())?, true)))
    };
    let named = |field: &FieldRef| {
        Some(Field::new(field.name(), stored_type(field.data_type())?, field.is_nullable()))
    };
    let stored = match given {
        // Arrow can take minutes to copy a few kilobytes of runs that lie inside views of lists.
        T::RunEndEncoded(..) if levels < DEEPEST => return None,
        T::Union(..) | T::FixedSizeBinary(0) | T::FixedSizeList(_, 0) => return None,
        T::Utf8 | T::LargeUtf8 | T::Utf8View => T::Utf8,
        T::Binary | T::LargeBinary | T::BinaryView => T::Binary,
        T::Dictionary(_, values) => stored_type(values)?,
        T::RunEndEncoded(_, values) => stored_type(values.data_type())?,
        T::List(field) | T::LargeList(field) | T::ListView(field) | T::LargeListView(field) => {
            T::List(item(field)?)
        }
        T::FixedSizeList(field, length) => T::FixedSizeList(item(field)?, *length),
        T::Struct(fields) => T::Struct(fields.iter().map(named).collect::<Option<_>>()?),
        T::Map(entries, is_sorted) => match entries.data_type() {
            T::Struct(pair)
                if pair.len() == 2 && !entries.is_nullable() && !pair[0].is_nullable() =>
            {
                T::Map(Arc::new(named(entries)?), *is_sorted)
            }
            _ => return None,
        },
        plain => plain.clone(),
    };
    (fixed_bytes(&stored) <= WIDEST_BYTES).then_some(stored)
}

/// The type that ids of `given` type are stored as, if they are integers or text.
pub fn id_type(given: &DataType) -> Option<DataType> {
    match stored_type(given)? {
        kept @ (DataType::Utf8 | DataType::UInt64) => Some(kept),
        other => other.is_integer().then_some(DataType::Int64),
    }
}
