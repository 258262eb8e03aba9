//! A note in a Parquet file's footer that keeps pandas from rounding long ids.
//!
//! pandas reads integers with nulls as doubles, unless its own metadata names one of its nullable
//! types. Which columns have nulls is known only at the end, so the Arrow schema is written then too.

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use parquet::arrow::{ARROW_SCHEMA_META_KEY, encode_arrow_schema};
use parquet::file::metadata::KeyValue;
use serde_json::{Value, json};

const KEY: &str = "pandas";

/// Which columns of a file have had an integer missing so far.
pub(crate) struct NullableIntegers {
    schema: SchemaRef,
    are_nullable: Vec<bool>,
}

impl NullableIntegers {
    pub(crate) fn new(schema: &SchemaRef) -> Self {
        Self { schema: schema.clone(), are_nullable: vec![false; schema.fields().len()] }
    }

    pub(crate) fn note(&mut self, batch: &RecordBatch) {
        for (is_nullable, column) in self.are_nullable.iter_mut().zip(batch.columns()) {
            *is_nullable |= column.data_type().is_integer() && column.null_count() > 0;
        }
    }

    /// What the footer is to say. pyarrow looks for the note in the Arrow schema, and others beside it.
    pub(crate) fn footer(&self) -> Vec<KeyValue> {
        let (mut schema, mut entries) = (Schema::clone(&self.schema), Vec::new());
        if self.are_nullable.contains(&true) {
            let columns = self.schema.fields().iter().zip(&self.are_nullable);
            let columns = Vec::from_iter(columns.map(|(field, is)| describe(field, *is)));
            let note = json!({
                "index_columns": [],
                "column_indexes": [],
                "columns": columns,
                "pandas_version": "1.0.0",
            });
            schema.metadata.insert(KEY.into(), note.to_string());
            entries.push(KeyValue::new(KEY.into(), note.to_string()));
        }
        entries.push(KeyValue::new(ARROW_SCHEMA_META_KEY.into(), encode_arrow_schema(&schema)));
        entries
    }
}

/// Arrow spells the types of numbers as pandas spells its nullable ones, and NumPy has them in lower case.
/// fastparquet casts each column to the type that is given, so a time must not be called an object.
fn describe(field: &Field, is_nullable: bool) -> Value {
    let plain = match field.data_type() {
        kind if kind.is_integer() || kind.is_floating() => kind.to_string().to_lowercase(),
        DataType::Timestamp(TimeUnit::Nanosecond, _) => "datetime64[ns]".into(),
        DataType::Timestamp(TimeUnit::Microsecond, _) => "datetime64[us]".into(),
        DataType::Timestamp(..) | DataType::Date32 | DataType::Date64 => "datetime64[ms]".into(),
        _ => "object".into(),
    };
    json!({
        "name": field.name(),
        "field_name": field.name(),
        "pandas_type": plain,
        "numpy_type": if is_nullable { field.data_type().to_string() } else { plain.clone() },
        "metadata": null,
    })
}
