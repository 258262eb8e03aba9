//! What a caller may say about how a table is to be read.

use std::str::FromStr;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, Float64Array, MapArray, Scalar, StringArray, StructArray, make_array,
    new_empty_array,
};
use arrow::compute::kernels::cmp::eq;
use arrow::compute::kernels::numeric::neg;
use arrow::compute::{cast, nullif};
use arrow::datatypes::{DataType, Field, FieldRef};
use arrow::error::ArrowError;
use skyweave_batch::stored_type;
use skyweave_error::{Error, Result};

use crate::Table;
use crate::derived::Rule;
use crate::recipe::apply_mask;

/// Choices that a file leaves open.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Opening {
    /// The table to read in a FITS file or a VOTable: its name, or its number from 1.
    pub hdu: Option<String>,
    /// Values that stand for a missing one.
    pub nulls: Vec<NullValue>,
    /// Columns of a text table that hold text, whatever their values look like.
    pub as_text: Vec<String>,
    /// Whether it is a list in which no value can be missing, so that a blank line is never a row.
    pub is_list: bool,
}

/// A value that stands for a missing one, written as `-999`, or as `mag=99` for one column.
#[derive(Clone, Debug, PartialEq)]
pub struct NullValue {
    /// The column that it is for, unless it is for all.
    pub column: Option<String>,
    /// The value, as it is written.
    pub text: String,
}

impl FromStr for NullValue {
    type Err = Error;

    fn from_str(given: &str) -> Result<Self> {
        let (column, text) = given.split_once('=').map_or((None, given), |(a, b)| (Some(a), b));
        Ok(Self { column: column.map(str::to_owned), text: text.to_owned() })
    }
}

impl NullValue {
    /// A dash among the signs of declinations is a minus, whatever it is in the other columns.
    pub(crate) fn is_for(&self, column: &str) -> bool {
        let is_minus = column == "DE-" && matches!(self.text.trim(), "-" | "−");
        self.column.as_ref().is_none_or(|only| only == column) && !is_minus
    }

    /// Numbers are compared in the column's own type, so `-99.9` finds the nearest 32-bit float.
    fn remove_from(&self, values: ArrayRef) -> Result<ArrayRef, ArrowError> {
        let kind = values.data_type();
        let mut value = cast(&StringArray::from(vec![self.text.as_str()]), kind)?;
        let whole = self.text.parse().ok().filter(|number: &f64| number.fract() == 0.0);
        if let Some(whole) = whole.filter(|_| kind.is_integer() && value.is_null(0)) {
            value = cast(&Float64Array::from(vec![whole]), kind)?;
        }
        let without = |values: &ArrayRef, value| nullif(values, &eq(values, &Scalar::new(value))?);
        // Arrow tells a zero and a NaN from those of the other sign.
        if kind.is_floating() && self.text.parse().is_ok_and(|x: f64| x == 0.0 || x.is_nan()) {
            return without(&without(&values, neg(&value)?)?, value);
        }
        without(&values, value)
    }
}

/// `values` with a null for each of these, at any depth. They get the [`nullable`] type.
fn remove_all(nulls: &[NullValue], values: ArrayRef) -> Result<ArrayRef, ArrowError> {
    let Some(kind) = nullable(values.data_type()) else {
        let mut nulls = nulls.iter().filter(|_| is_plain(values.data_type()));
        return nulls.try_fold(values.clone(), |left, null| null.remove_from(left));
    };
    if let (Some(maps), DataType::Map(entry, is_sorted)) = (values.as_map_opt(), &kind)
        && let DataType::Struct(members) = entry.data_type()
    {
        let halves = vec![maps.keys().clone(), remove_all(nulls, maps.values().clone())?];
        let entries = StructArray::try_new(members.clone(), halves, None)?;
        let (offsets, missing) = (maps.offsets().clone(), maps.nulls().cloned());
        let maps = MapArray::try_new(entry.clone(), offsets, entries, missing, *is_sorted)?;
        return Ok(Arc::new(maps));
    }
    let data = values.to_data();
    let children =
        data.child_data().iter().map(|child| remove_all(nulls, make_array(child.clone())));
    let children = children.map(|child| child.map(|it| it.to_data())).collect::<Result<_, _>>()?;
    data.into_builder().data_type(kind).child_data(children).build().map(make_array)
}

fn is_plain(kind: &DataType) -> bool {
    stored_type(kind).is_some_and(|kind| kind.is_numeric() || kind.is_string())
}

/// The same type with nulls allowed at any depth, if it is that of structures, lists or maps.
/// A map's keys stay as they are.
fn nullable(kind: &DataType) -> Option<DataType> {
    let child = |field: &FieldRef| Arc::new(with_room_for_nulls(field));
    Some(match kind {
        DataType::Struct(members) => DataType::Struct(members.iter().map(child).collect()),
        DataType::List(item) => DataType::List(child(item)),
        DataType::LargeList(item) => DataType::LargeList(child(item)),
        DataType::FixedSizeList(item, length) => DataType::FixedSizeList(child(item), *length),
        DataType::Map(entry, is_sorted) => {
            let DataType::Struct(members) = entry.data_type() else { return None };
            let [key, value] = &members[..] else { return None };
            let members = DataType::Struct([key.clone(), child(value)].into());
            DataType::Map(Arc::new(Field::clone(entry).with_data_type(members)), *is_sorted)
        }
        _ => return None,
    })
}

fn with_room_for_nulls(field: &Field) -> Field {
    let kind = nullable(field.data_type()).unwrap_or_else(|| field.data_type().clone());
    field.clone().with_data_type(kind).with_nullable(true)
}

impl Table {
    /// The same table with a null in `mag` wherever a column `mag.mask` is true, if it has any such pair.
    /// That is how astropy stores a mask, and other libraries keep the pair but drop its note.
    fn with_bare_masks(&self) -> Result<Option<Self>> {
        let (schema, mut rules) = (self.schema(), Vec::new());
        for (mask, field) in schema.fields().iter().enumerate() {
            if let Some(name) = field.name().strip_suffix(".mask")
                && let Some((column, values)) = schema.fields().find(name)
                && let [kind, of_mask] = [values, field].map(|it| new_empty_array(it.data_type()))
                && let Ok(masked) = apply_mask(&kind, &of_mask)
            {
                let changed = Some(masked.data_type()).filter(|&kind| kind != values.data_type());
                let field = changed.map(|kind| Field::clone(values).with_data_type(kind.clone()));
                let make = |given: &[ArrayRef], _| {
                    apply_mask(&given[0], &given[1]).map_err(Error::internal)
                };
                rules.push((
                    Some(column),
                    Rule { field, needs: vec![column, mask], make: Arc::new(make) },
                ));
            }
        }
        (!rules.is_empty()).then(|| self.deriving(rules)).transpose()
    }

    /// The same table, with a null for each of these values among its numbers and its text, however deep,
    /// and for each that a [bare mask](Self::with_bare_masks) hides.
    pub fn with_nulls(&self, nulls: &[NullValue]) -> Result<Self> {
        self.select(&Vec::from_iter(nulls.iter().filter_map(|null| null.column.as_deref())))?;
        let mut rules = Vec::new();
        for (column, field) in self.schema().fields().iter().enumerate() {
            let own: Vec<_> = nulls.iter().filter(|of| of.is_for(field.name())).cloned().collect();
            let nested = nullable(field.data_type()).map(|_| with_room_for_nulls(field));
            if !own.is_empty() && (nested.is_some() || is_plain(field.data_type())) {
                let make = move |given: &[ArrayRef], _| {
                    remove_all(&own, given[0].clone()).map_err(Error::internal)
                };
                let rule = Rule { field: nested, needs: vec![column], make: Arc::new(make) };
                rules.push((Some(column), rule));
            }
        }
        let table = self.deriving(rules)?;
        Ok(table.with_bare_masks()?.unwrap_or(table))
    }
}
