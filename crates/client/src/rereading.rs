//! Other readings of a text table, in which its rows may have been stored.
//!
//! Its types are guessed from all its rows, and a key that is made from rows depends on their types.
//! So once a column of whole numbers has gained a fraction, the old rows no longer add up to their key.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, StringArray};
use arrow::compute::kernels::cmp::eq;
use arrow::compute::{cast, nullif, unary};
use arrow::datatypes::{DataType, Field, Float64Type, Schema, SchemaRef};
use arrow::error::ArrowError;
use skyweave_error::{Error, Result};
use skyweave_formats::Table;

use crate::Input;

/// Each takes one more reading of the files.
const MOST_TYPINGS: usize = 8;

/// Some columns, each with another type than it has now.
type Typing = BTreeMap<String, DataType>;

/// The rows from the first to the last in which a column has each kind of value.
#[derive(Clone, Default)]
struct Extents {
    numbers: Option<Range<u64>>,
    fractions: Option<Range<u64>>,
    words: Option<Range<u64>>,
}

impl Extents {
    fn add(&mut self, first_row: u64, text: &ArrayRef) -> Result<()> {
        let integers = cast(text, &DataType::Int64).map_err(Error::internal)?;
        let numbers = cast(text, &DataType::Float64).map_err(Error::internal)?;
        for (at, number) in numbers.as_primitive::<Float64Type>().iter().enumerate() {
            let row = first_row + at as u64;
            let widen =
                |extent: &mut Option<Range<u64>>| extent.get_or_insert(row..row).end = row + 1;
            if number.is_some_and(|number| !number.is_nan()) {
                widen(&mut self.numbers);
                if integers.is_null(at) {
                    widen(&mut self.fractions);
                }
            } else if text.is_valid(at) {
                widen(&mut self.words);
            }
        }
        Ok(())
    }

    /// The type that a column which is `now` of another would have without the `new` rows.
    fn type_without(&self, new: &Range<u64>, now: &DataType) -> Option<DataType> {
        let is_old = |extent: &Option<Range<u64>>| {
            extent.as_ref().is_some_and(|rows| rows.start < new.start || rows.end > new.end)
        };
        let gained_words = self.words.is_some() && !is_old(&self.words);
        let before = match (is_old(&self.numbers), is_old(&self.fractions)) {
            (false, _) if is_old(&self.words) && self.numbers.is_some() => DataType::Utf8,
            (false, _) => return None,
            _ if now.is_string() && !gained_words => return None,
            (true, true) => DataType::Float64,
            (true, false) => DataType::Int64,
        };
        (before != *now).then_some(before)
    }
}

/// The whole `table` in each of the other types that it would have without one of these runs of `new` rows.
pub(crate) fn as_typed_without(table: &Table, new: &[Range<u64>]) -> Result<Vec<Table>> {
    let schema = table.schema();
    let may_differ = |field: &&Arc<Field>| {
        matches!(field.data_type(), DataType::Int64 | DataType::Float64 | DataType::Utf8)
    };
    let fields = Vec::from_iter(schema.fields().iter().filter(may_differ));
    let names = Vec::from_iter(fields.iter().map(|field| field.name().as_str()));
    let (mut extents, mut first_row) = (vec![Extents::default(); names.len()], 0);
    for rows in table.with_text_in(&names)?.select(&names)?.read()? {
        let rows = rows?;
        // A column that is worked out from others has no spelling.
        for (own, text) in extents.iter_mut().zip(rows.columns()) {
            if text.data_type().is_string() {
                own.add(first_row, text)?;
            }
        }
        first_row += rows.num_rows() as u64;
    }
    let mut typings = Vec::new();
    for new in new {
        let typing = Typing::from_iter(fields.iter().zip(&extents).filter_map(|(field, own)| {
            Some((field.name().clone(), own.type_without(new, field.data_type())?))
        }));
        if !typing.is_empty() && !typings.contains(&typing) && typings.len() < MOST_TYPINGS {
            typings.push(typing);
        }
    }
    typings.iter().map(|typing| retyped(table, typing)).collect()
}

/// A value that does not fit its new type is changed, but is in none of the rows that had that type.
fn retyped(table: &Table, typing: &Typing) -> Result<Table> {
    let texts = typing.iter().filter(|(_, kind)| kind.is_string()).map(|(name, _)| name.as_str());
    let table = table.with_text_in(&Vec::from_iter(texts))?;
    let retype = |field: &Arc<Field>| {
        let kind = typing.get(field.name()).unwrap_or(field.data_type());
        Field::clone(field).with_data_type(kind.clone()).with_nullable(true)
    };
    let schema = Arc::new(Schema::new(Vec::from_iter(table.schema().fields().iter().map(retype))));
    Ok(converted(table, schema, |values, field| cast(values, field.data_type())))
}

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
