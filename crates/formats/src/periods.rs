//! Writes a `Period` of pandas as a date. It is a count of days or the like since 1970, and only
//! Parquet keeps the note that says so.

use std::iter::zip;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Int64Type, Schema, SchemaRef};
use arrow::temporal_conversions::timestamp_s_to_datetime;
use serde_json::Value;
use skyweave_error::{Result, invalid};

use crate::batch::assemble;

/// The columns of `schema`, with text for each period.
pub fn spelt_schema(schema: &Schema) -> SchemaRef {
    let spelt = |field: &Arc<Field>| match frequency_of(field) {
        Some(_) => Arc::new(Field::new(field.name(), DataType::Utf8, true)),
        None => field.clone(),
    };
    let fields = Vec::from_iter(schema.fields().iter().map(spelt));
    Arc::new(Schema::new_with_metadata(fields, schema.metadata().clone()))
}

/// The same rows in the `written` schema, which may be the [spelt](spelt_schema) one.
pub fn spell(batch: RecordBatch, written: &SchemaRef) -> Result<RecordBatch> {
    if batch.schema_ref().fields() == written.fields() {
        return Ok(batch);
    }
    let column = |(field, values): (&Arc<Field>, &ArrayRef)| {
        let Some(frequency) = frequency_of(field) else { return Ok(values.clone()) };
        let text = |count| {
            text_of(count, &frequency).ok_or_else(|| {
                invalid!(
                    "the column `{}` has periods of '{frequency:.20}', which only Parquet can hold; \
                     write that, or store the column's to_timestamp()",
                    field.name()
                )
            })
        };
        let texts = values.as_primitive::<Int64Type>().iter().map(|it| it.map(text).transpose());
        Ok(Arc::new(texts.collect::<Result<StringArray>>()?) as ArrayRef)
    };
    let columns = zip(batch.schema_ref().fields(), batch.columns()).map(column);
    assemble(written, columns.collect::<Result<_>>()?, batch.num_rows())
}

fn frequency_of(field: &Field) -> Option<String> {
    let is_period =
        field.extension_type_name()? == "pandas.period" && *field.data_type() == DataType::Int64;
    let note: Value =
        serde_json::from_str(field.extension_type_metadata().filter(|_| is_period)?).ok()?;
    note["freq"].as_str().map(str::to_owned)
}

fn text_of(count: i64, frequency: &str) -> Option<String> {
    let start = |seconds| timestamp_s_to_datetime(count.checked_mul(seconds)?);
    let in_year = |parts| (1970 + count.div_euclid(parts), 1 + count.rem_euclid(parts));
    Some(match frequency {
        "Y-DEC" | "A-DEC" => count.checked_add(1970)?.to_string(),
        "Q-DEC" => format!("{}Q{}", in_year(4).0, in_year(4).1),
        "M" => format!("{}-{:02}", in_year(12).0, in_year(12).1),
        "D" => start(86_400)?.date().to_string(),
        "h" | "H" => format!("{:?}", start(3600)?),
        "min" | "T" => format!("{:?}", start(60)?),
        "s" | "S" => format!("{:?}", start(1)?),
        _ => return None,
    })
}
