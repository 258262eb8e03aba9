//! Chooses the types in which times are written to Parquet and read from it.
//!
//! The types that Parquet lacks are exchanged for ones that it has, without changing a value. Left
//! alone, they would be written as bare integers, which only Rust's reader takes for times.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, FieldRef, Schema, SchemaRef, TimeUnit};
use arrow::error::ArrowError;
use skyweave_error::{Result, invalid};

use crate::batch::assemble;

/// The schema that a file of these columns has.
pub(crate) fn written_schema(schema: &Schema) -> SchemaRef {
    use DataType as T;
    with_leaves(schema, |leaf| match leaf {
        T::Timestamp(TimeUnit::Second, zone) => T::Timestamp(TimeUnit::Millisecond, zone.clone()),
        T::Time32(TimeUnit::Second) => T::Time32(TimeUnit::Millisecond),
        T::Date64 => T::Date32,
        other => other.clone(),
    })
}

/// The same rows in the types of the `written` schema.
pub(crate) fn convert(batch: &RecordBatch, written: &SchemaRef) -> Result<RecordBatch> {
    let columns = batch.columns().iter().zip(written.fields()).map(|(values, field)| {
        cast_exactly(values, field.data_type()).map_err(|cause| {
            invalid!("Parquet cannot hold the column `{}` ({cause}); cast it to text", field.name())
        })
    });
    assemble(written, columns.collect::<Result<_>>()?, batch.num_rows())
}

/// The schema with each type that has no children exchanged, in the order of Parquet's columns.
pub(super) fn with_leaves(
    schema: &Schema,
    mut exchange: impl FnMut(&DataType) -> DataType,
) -> SchemaRef {
    let fields: Vec<_> =
        schema.fields().iter().map(|field| exchanged(field, &mut exchange)).collect();
    Arc::new(Schema::new_with_metadata(fields, schema.metadata().clone()))
}

fn exchanged(field: &FieldRef, exchange: &mut impl FnMut(&DataType) -> DataType) -> FieldRef {
    use DataType as T;
    let mut child = |child: &FieldRef| exchanged(child, exchange);
    let data_type = match field.data_type() {
        T::List(item) => T::List(child(item)),
        T::LargeList(item) => T::LargeList(child(item)),
        T::FixedSizeList(item, length) => T::FixedSizeList(child(item), *length),
        T::Struct(members) => T::Struct(members.iter().map(child).collect()),
        T::Map(entries, is_sorted) => T::Map(child(entries), *is_sorted),
        leaf => exchange(leaf),
    };
    Arc::new((**field).clone().with_data_type(data_type))
}

fn cast_exactly(values: &ArrayRef, to: &DataType) -> Result<ArrayRef, ArrowError> {
    if values.data_type() == to {
        return Ok(values.clone());
    }
    let strict = CastOptions { safe: false, ..CastOptions::default() };
    let cast = cast_with_options(values, to, &strict)?;
    if cast_with_options(&cast, values.data_type(), &strict)? != values.clone() {
        return Err(ArrowError::CastError("a date has a time of day, or is out of range".into()));
    }
    Ok(cast)
}
