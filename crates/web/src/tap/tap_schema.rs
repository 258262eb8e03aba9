//! The five tables in which a TAP service describes its tables, those five among them.

use std::iter::from_fn;
use std::sync::Arc;

use arrow::array::{RecordBatch, StringArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use futures::stream::{self, StreamExt};
use skyweave_error::{Error, Result};
use skyweave_ledger::Layout;

use super::tables::{Column, SCHEMAS, Table};
use crate::Answer;

pub(super) const NAME: &str = "TAP_SCHEMA";

/// Each one's name, what it lists, and its columns.
const TABLES: [(&str, &str, &str); 5] = [
    ("schemas", "The schemas.", "schema_name description schema_index utype"),
    ("tables", "The tables.", "schema_name table_name table_type description table_index utype"),
    (
        "columns",
        "The columns of every table.",
        "table_name column_name datatype arraysize xtype size description utype unit ucd \
         indexed principal std column_index",
    ),
    ("keys", "The foreign keys.", "key_id from_table target_table description utype"),
    ("key_columns", "The columns of the foreign keys.", "key_id from_column target_column"),
];

const INTEGERS: [&str; 7] =
    ["schema_index", "table_index", "column_index", "size", "indexed", "principal", "std"];

/// A table and its column, and the table and column that they refer to.
pub(super) const KEYS: [[&str; 4]; 5] = [
    ["TAP_SCHEMA.tables", "schema_name", "TAP_SCHEMA.schemas", "schema_name"],
    ["TAP_SCHEMA.columns", "table_name", "TAP_SCHEMA.tables", "table_name"],
    ["TAP_SCHEMA.keys", "from_table", "TAP_SCHEMA.tables", "table_name"],
    ["TAP_SCHEMA.keys", "target_table", "TAP_SCHEMA.tables", "table_name"],
    ["TAP_SCHEMA.key_columns", "key_id", "TAP_SCHEMA.keys", "key_id"],
];

/// A batch ends at whichever it reaches first, for a column's description may be very long. It is
/// copied several times before anybody is charged for it.
const BATCH_ROWS: usize = 1024;
const BATCH_BYTES: usize = 128 << 10;

/// Its values as text. Those that it lacks at the end are null.
type Row = Vec<Option<String>>;

pub(super) fn tables() -> [Table; 5] {
    TABLES.map(|(name, description, columns)| Table {
        schema: NAME,
        name: format!("{NAME}.{name}"),
        description: description.into(),
        rows: None,
        // No column has a role, as in a saved result.
        layout: Arc::new(Layout::saved(schema(columns))),
    })
}

/// The name and the rows of each of the five. The columns are listed only as fast as they are read.
pub(super) fn rows(described: Vec<Table>) -> [(String, Answer); 5] {
    let row = |values: &[&str]| -> Row { values.iter().map(|&value| Some(value.into())).collect() };
    let schemas = (SCHEMAS.iter().enumerate())
        .map(move |(place, (name, description))| row(&[name, description, &place.to_string()]));
    let tables = described.clone().into_iter().enumerate().map(move |(place, table)| {
        row(&[table.schema, &table.name, "table", &table.description, &place.to_string()])
    });
    let columns = described.into_iter().flat_map(|table| {
        table.columns().enumerate().map(move |(place, column)| column_row(&table, &column, place))
    });
    let id = |[table, column, ..]: [&str; 4]| format!("{table}.{column}");
    [
        named(0, schemas),
        named(1, tables),
        named(2, columns),
        named(3, KEYS.map(|key| row(&[&id(key), key[0], key[2]])).into_iter()),
        named(4, KEYS.map(|key| row(&[&id(key), key[1], key[3]])).into_iter()),
    ]
}

/// The table that has this `place` in [`TABLES`].
fn named(place: usize, mut rows: impl Iterator<Item = Row> + Send + 'static) -> (String, Answer) {
    let (name, _, columns) = TABLES[place];
    let chunks = from_fn(move || Some(next_chunk(&mut rows)).filter(|chunk| !chunk.is_empty()));
    let batches = stream::iter(chunks).then(move |rows| async move {
        tokio::task::yield_now().await;
        batch(schema(columns), &rows)
    });
    (format!("{NAME}.{name}"), Answer { schema: schema(columns), batches: batches.boxed() })
}

fn next_chunk(rows: &mut impl Iterator<Item = Row>) -> Vec<Row> {
    let (mut chunk, mut bytes) = (Vec::new(), 0);
    while chunk.len() < BATCH_ROWS
        && bytes < BATCH_BYTES
        && let Some(row) = rows.next()
    {
        bytes += row.iter().flatten().map(String::len).sum::<usize>();
        chunk.push(row);
    }
    chunk
}

fn column_row(table: &Table, column: &Column, place: usize) -> Row {
    let Column { name, declaration, description, unit, ucd, utype, is_indexed } = column;
    let flag = |is_set: bool| Some(u8::from(is_set).to_string());
    vec![
        Some(table.name.clone()),
        Some(name.clone()),
        Some(declaration.datatype.into()),
        declaration.arraysize.clone(),
        declaration.xtype.clone(),
        declaration.arraysize.clone().filter(|size| size.parse::<i32>().is_ok()),
        description.clone(),
        utype.clone(),
        unit.clone(),
        ucd.clone(),
        flag(*is_indexed),
        flag(true),
        flag(table.is_standard()),
        Some(place.to_string()),
    ]
}

fn schema(columns: &str) -> SchemaRef {
    let field = |name| {
        let is_integer = INTEGERS.contains(&name);
        Field::new(name, if is_integer { DataType::Int32 } else { DataType::Utf8 }, true)
    };
    Arc::new(Schema::new(columns.split(' ').map(field).collect::<Vec<_>>()))
}

fn batch(schema: SchemaRef, rows: &[Row]) -> Result<RecordBatch> {
    let columns = schema.fields().iter().enumerate().map(|(place, field)| {
        let texts: StringArray = rows.iter().map(|row| row.get(place)?.as_deref()).collect();
        cast(&texts, field.data_type())
    });
    let columns = columns.collect::<Result<_, _>>().map_err(Error::internal)?;
    RecordBatch::try_new(schema, columns).map_err(Error::internal)
}

#[cfg(test)]
mod tests {
    use futures::TryStreamExt;

    use super::*;

    #[tokio::test]
    async fn long_descriptions_come_a_few_at_a_time() {
        let row = vec![Some("a".into()), Some("x".repeat(16_000))];
        let (_, table) = named(0, std::iter::repeat_n(row, 2000));
        let batches: Vec<_> = table.batches.try_collect().await.unwrap();
        assert_eq!(batches.iter().map(RecordBatch::num_rows).sum::<usize>(), 2000);
        assert!(batches.iter().all(|batch| batch.get_array_memory_size() < 1 << 20));
    }
}
