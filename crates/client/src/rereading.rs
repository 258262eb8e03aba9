//! A way in which a text table may have been misread when it was stored, so that it is not stored twice.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, StringArray};
use arrow::compute::kernels::cmp::eq;
use arrow::compute::{nullif, unary};
use arrow::datatypes::{Field, Float64Type, SchemaRef};
use arrow::error::ArrowError;
use skyweave_error::{Error, Result};
use skyweave_formats::Table;

use crate::Input;

/// The table as earlier releases misread it if its declinations are sexagesimal text, whose sign they lost
/// where it was an `S` or was taken for a null.
pub(crate) fn without_signs(Input { table, names }: &Input) -> Option<Table> {
    let schema = table.schema();
    let dec = schema.field(*names.positions(&schema).get(1)?).name().clone();
    let spelt = table.with_text_in(&[&dec]).ok().filter(|_| table.has_guessed_types())?;
    let is_parsed = spelt.schema().field_with_name(&dec).ok()?.data_type().is_floating();
    let unsigned = move |values: &ArrayRef, field: &Field| match values.as_primitive_opt() {
        Some(degrees) if *field.name() == dec => {
            Ok(Arc::new(unary::<Float64Type, _, Float64Type>(degrees, f64::abs)) as ArrayRef)
        }
        _ if field.name() == "DE-" => nullif(values, &eq(values, &StringArray::new_scalar("-"))?),
        _ => Ok(values.clone()),
    };
    is_parsed.then(|| converted(table.clone(), schema, unsigned))
}

/// The rows of `table`, of whose columns `convert` makes those of `schema`.
fn converted(
    table: Table,
    schema: SchemaRef,
    convert: impl Fn(&ArrayRef, &Field) -> Result<ArrayRef, ArrowError> + Clone + Send + Sync + 'static,
) -> Table {
    Table::generated(schema.clone(), table.rows(), move || {
        let (schema, convert) = (schema.clone(), convert.clone());
        let convert = move |rows: Result<RecordBatch>| {
            let rows = rows?;
            let columns = rows.columns().iter().zip(schema.fields());
            let columns = columns.map(|(values, field)| convert(values, field));
            let columns = columns.collect::<Result<_, _>>().map_err(Error::internal)?;
            RecordBatch::try_new(schema.clone(), columns).map_err(Error::internal)
        };
        match table.read() {
            Ok(batches) => Box::new(batches.map(convert)),
            Err(error) => Box::new(std::iter::once(Err(error))),
        }
    })
}
