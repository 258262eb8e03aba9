//! The five tables in which a TAP service describes its tables, those five among them.

use std::sync::Arc;

use arrow::array::{RecordBatch, StringArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Schema};
use skyweave_error::{Error, Result};

use super::tables::{Column, SCHEMAS, Table};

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

/// Its values as text. Those that it lacks at the end are null.
type Row = Vec<Option<String>>;

pub(super) fn tables() -> [Table; 5] {
    TABLES.map(|(name, description, columns)| Table {
        schema: NAME,
        name: format!("{NAME}.{name}"),
        description: description.into(),
        rows: None,
        columns: Column::all(&schema(columns)),
    })
}

/// The name and the rows of each of the five.
pub(super) fn rows(described: &[Table]) -> Result<Vec<(String, RecordBatch)>> {
    let row = |values: &[&str]| -> Row { values.iter().map(|&value| Some(value.into())).collect() };
    let schemas = (SCHEMAS.iter().enumerate())
        .map(|(place, (name, description))| row(&[name, description, &place.to_string()]));
    let tables = described.iter().enumerate().map(|(place, table)| {
        row(&[table.schema, &table.name, "table", &table.description, &place.to_string()])
    });
    let columns = described.iter().flat_map(|table| {
        table.columns.iter().enumerate().map(|(place, column)| column_row(table, column, place))
    });
    let id = |[table, column, ..]: [&str; 4]| format!("{table}.{column}");
    let contents: [Vec<Row>; 5] = [
        schemas.collect(),
        tables.collect(),
        columns.collect(),
        KEYS.map(|key| row(&[&id(key), key[0], key[2]])).into(),
        KEYS.map(|key| row(&[&id(key), key[1], key[3]])).into(),
    ];
    let named = |((name, _, columns), rows): (_, Vec<Row>)| {
        Ok((format!("{NAME}.{name}"), batch(schema(columns), &rows)?))
    };
    TABLES.into_iter().zip(contents).map(named).collect()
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

fn schema(columns: &str) -> Schema {
    let field = |name| {
        let is_integer = INTEGERS.contains(&name);
        Field::new(name, if is_integer { DataType::Int32 } else { DataType::Utf8 }, true)
    };
    Schema::new(columns.split(' ').map(field).collect::<Vec<_>>())
}

fn batch(schema: Schema, rows: &[Row]) -> Result<RecordBatch> {
    let columns = schema.fields().iter().enumerate().map(|(place, field)| {
        let texts: StringArray = rows.iter().map(|row| row.get(place)?.as_deref()).collect();
        cast(&texts, field.data_type())
    });
    let columns = columns.collect::<Result<_, _>>().map_err(Error::internal)?;
    RecordBatch::try_new(Arc::new(schema), columns).map_err(Error::internal)
}
