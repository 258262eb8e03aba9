//! How much a table may say about its columns.
//!
//! Names and descriptions go into the ledger, into every request to a node, and into each step of
//! a statement's plan. They are checked where a table is first seen, so a catalog that is already
//! stored is never refused.

use std::collections::HashMap;

use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use skyweave_error::{Result, invalid};

const LONGEST_NAME_BYTES: usize = 1 << 10;

/// For one column's description, unit and whatever else its metadata holds. This is several pages.
const MOST_METADATA_BYTES: usize = 16 << 10;

/// For all columns together. It is enough for 3,000 that have a few sentences each.
const LARGEST_HEADING_BYTES: usize = 2 << 20;

/// About what a field, or one entry of its metadata, takes besides its text.
const OVERHEAD_BYTES: usize = 32;

/// Refuses columns whose names or descriptions are too long, or whose names no reader could take.
pub fn check_heading(schema: &Schema) -> Result<()> {
    check_changed_heading(&[], schema)
}

/// The same for a catalog that has some columns `stored` already, which cannot be renamed.
pub(crate) fn check_changed_heading(stored: &[FieldRef], schema: &Schema) -> Result<()> {
    for (column, field) in schema.fields().iter().enumerate() {
        let name = field.name();
        if has_nul(field) && !stored.get(column).is_some_and(has_nul) {
            return Err(invalid!(
                "column '{:.80}' has a NUL character in its name or its type; rename it, or take the NUL bytes out of its file's header",
                name.escape_debug().to_string()
            ));
        }
        if name.len() > LONGEST_NAME_BYTES {
            return Err(invalid!(
                "the name of column '{name:.40}...' is over {LONGEST_NAME_BYTES} bytes long; rename it"
            ));
        }
        if metadata_bytes(field) > MOST_METADATA_BYTES {
            return Err(invalid!(
                "the description and other metadata of column '{name}' take over {} KiB; shorten them",
                MOST_METADATA_BYTES >> 10
            ));
        }
    }
    if heading_bytes(schema) > LARGEST_HEADING_BYTES {
        return Err(invalid!(
            "the names and descriptions of the columns take over {} MiB in all; shorten them, or leave some columns out",
            LARGEST_HEADING_BYTES >> 20
        ));
    }
    Ok(())
}

/// About how much memory the names, types and descriptions of the columns take.
pub fn heading_bytes(schema: &Schema) -> usize {
    schema.fields().iter().map(|field| field_bytes(field)).sum()
}

/// The number of the first column of each name.
///
/// Use this to look for many names. `Schema::index_of` passes every column for each, and writes all
/// of them into its error if the name is not there. For a wide table, that adds up to seconds.
pub fn columns_by_name(schema: &Schema) -> HashMap<&str, usize> {
    let fields = schema.fields().iter().enumerate().rev();
    fields.map(|(column, field)| (field.name().as_str(), column)).collect()
}

fn has_nul(field: &FieldRef) -> bool {
    without_nul(field) != *field
}

/// `field` with U+FFFD for each NUL in its names, at which Arrow's C interface would end them.
/// Earlier releases stored such names.
pub fn without_nul(field: &FieldRef) -> FieldRef {
    fn text(text: &str) -> String {
        text.replace('\0', "\u{fffd}")
    }
    fn of_type(kind: &DataType) -> DataType {
        use DataType as T;
        match kind {
            T::Struct(fields) => T::Struct(fields.iter().map(without_nul).collect()),
            T::List(item) => T::List(without_nul(item)),
            T::LargeList(item) => T::LargeList(without_nul(item)),
            T::ListView(item) => T::ListView(without_nul(item)),
            T::LargeListView(item) => T::LargeListView(without_nul(item)),
            T::FixedSizeList(item, size) => T::FixedSizeList(without_nul(item), *size),
            T::Map(entry, is_sorted) => T::Map(without_nul(entry), *is_sorted),
            T::RunEndEncoded(ends, values) => {
                T::RunEndEncoded(without_nul(ends), without_nul(values))
            }
            T::Dictionary(keys, values) => T::Dictionary(keys.clone(), of_type(values).into()),
            T::Timestamp(unit, Some(zone)) => T::Timestamp(*unit, Some(text(zone).into())),
            other => other.clone(),
        }
    }
    let kind = of_type(field.data_type());
    if kind == *field.data_type() && !field.name().contains('\0') {
        return field.clone();
    }
    Field::clone(field).with_name(text(field.name())).with_data_type(kind).into()
}

fn field_bytes(field: &Field) -> usize {
    OVERHEAD_BYTES + field.name().len() + metadata_bytes(field) + type_bytes(field.data_type())
}

fn metadata_bytes(field: &Field) -> usize {
    field.metadata().iter().map(|(key, value)| OVERHEAD_BYTES + key.len() + value.len()).sum()
}

/// A type has text in it too: the names of a record's fields, or a time zone.
fn type_bytes(kind: &DataType) -> usize {
    use DataType as T;
    match kind {
        T::Struct(fields) => fields.iter().map(|field| field_bytes(field)).sum(),
        T::List(inner)
        | T::LargeList(inner)
        | T::ListView(inner)
        | T::LargeListView(inner)
        | T::FixedSizeList(inner, _)
        | T::Map(inner, _)
        | T::RunEndEncoded(_, inner) => field_bytes(inner),
        T::Dictionary(_, values) => type_bytes(values),
        T::Timestamp(_, Some(zone)) => zone.len(),
        _ => 0,
    }
}
