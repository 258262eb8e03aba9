//! Exchanges the types of time that Parquet lacks for ones that it has, without changing a value.
//!
//! Left alone, they would be written as bare integers, which only Rust's reader takes for times.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, FieldRef, Schema, SchemaRef, TimeUnit};
use arrow::error::ArrowError;
use skyweave_error::{Result, invalid};

use crate::batch::assemble;

/// The schema that a file of these columns has.
pub(super) fn written_schema(schema: &Schema) -> SchemaRef {
    let fields: Vec<_> = schema.fields().iter().map(written_field).collect();
    Arc::new(Schema::new_with_metadata(fields, schema.metadata().clone()))
}

/// The same rows in the types of the `written` schema.
pub(super) fn convert(batch: &RecordBatch, written: &SchemaRef) -> Result<RecordBatch> {
    let columns = batch.columns().iter().zip(written.fields()).map(|(values, field)| {
        cast_exactly(values, field.data_type()).map_err(|cause| {
            invalid!("Parquet cannot hold the column `{}` ({cause}); cast it to text", field.name())
        })
    });
    assemble(written, columns.collect::<Result<_>>()?, batch.num_rows())
}

fn written_field(field: &FieldRef) -> FieldRef {
    use DataType as T;
    let data_type = match field.data_type() {
        T::Timestamp(TimeUnit::Second, zone) => T::Timestamp(TimeUnit::Millisecond, zone.clone()),
        T::Time32(TimeUnit::Second) => T::Time32(TimeUnit::Millisecond),
        T::Date64 => T::Date32,
        T::List(item) => T::List(written_field(item)),
        T::LargeList(item) => T::LargeList(written_field(item)),
        T::FixedSizeList(item, length) => T::FixedSizeList(written_field(item), *length),
        T::Struct(members) => T::Struct(members.iter().map(written_field).collect()),
        T::Map(entries, is_sorted) => T::Map(written_field(entries), *is_sorted),
        _ => return field.clone(),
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
