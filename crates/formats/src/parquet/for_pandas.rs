//! A note in a Parquet file's footer that keeps pandas from rounding long ids.
//!
//! pandas reads integers with nulls as doubles, unless its own metadata names one of its nullable
//! types. Which columns have nulls is known only at the end, so the Arrow schema is written then too.
//!
//! Of a folder, pandas reads only the first file's note. So a column that may hold long ids is noted
//! even if its nulls are all in other files.

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use parquet::arrow::{ARROW_SCHEMA_META_KEY, encode_arrow_schema};
use parquet::file::metadata::KeyValue;
use serde_json::{Value, json};

const KEY: &str = "pandas";

/// Which columns of a file have had a missing integer so far, or a long one.
pub(crate) struct NullableIntegers {
    schema: SchemaRef,
    are_nullable: Vec<bool>,
    has_rows: bool,
}

impl NullableIntegers {
    pub(crate) fn new(schema: &SchemaRef) -> Self {
        let are_nullable = vec![false; schema.fields().len()];
        Self { schema: schema.clone(), are_nullable, has_rows: false }
    }

    pub(crate) fn note(&mut self, batch: &RecordBatch) {
        self.has_rows |= batch.num_rows() > 0;
        let columns = self.schema.fields().iter().zip(batch.columns());
        for (is_nullable, (field, column)) in self.are_nullable.iter_mut().zip(columns) {
            let has_long = || {
                let as_signed = |bits: &u64| bits.cast_signed().unsigned_abs();
                let data = column.to_data();
                data.buffer(0)[..data.len()].iter().any(|it| as_signed(it) > u32::MAX.into())
            };
            *is_nullable = *is_nullable
                || column.data_type().is_integer() && column.null_count() > 0
                || may_be_rounded(field) && has_long();
        }
    }

    /// What the footer is to say. pyarrow looks for the note in the Arrow schema, and others beside it.
    pub(crate) fn footer(&self) -> Vec<KeyValue> {
        let (mut schema, mut entries) = (Schema::clone(&self.schema), Vec::new());
        let columns = self.schema.fields().iter().zip(&self.are_nullable);
        let columns = columns.map(|(it, &is)| (it, is || !self.has_rows && may_be_rounded(it)));
        if columns.clone().any(|(_, is_nullable)| is_nullable) {
            let columns = Vec::from_iter(columns.map(|(field, is)| describe(field, is)));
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

/// Whether such a column could have both a null and an integer that no double holds.
fn may_be_rounded(field: &Field) -> bool {
    field.is_nullable() && matches!(field.data_type(), DataType::Int64 | DataType::UInt64)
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
