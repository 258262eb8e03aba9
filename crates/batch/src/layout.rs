//! Which columns a table gives a new catalog, and whether a later table has the same.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Int64Type, Schema};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::Layout;
use skyweave_sky::Radius;

use crate::ids::{is_row_number, row_number_name};
use crate::names::Role;
use crate::types::{id_type, stored_type};
use crate::units::{clashing_units, is_degrees, unit_of, unrecorded_unit};
use crate::{ColumnNames, check_heading, columns_by_name};

/// The remedy for positions that are text.
pub(crate) const FROM_SEXAGESIMAL: &str =
    "give decimal degrees, converting sexagesimal positions with astropy's SkyCoord";

/// The layout of a catalog whose first batch is `given`.
pub(crate) fn new_layout(
    given: &Schema,
    names: &ColumnNames,
    margin: Radius,
    may_number: bool,
) -> Result<Layout> {
    check_heading(given)?;
    let find = |role: Role| role.find(names, given).ok_or_else(|| role.missing(names, given));
    let (ra, dec) = (find(Role::Ra)?, find(Role::Dec)?);
    let mut fields: Vec<Field> =
        given.fields().iter().map(|field| field.as_ref().clone()).collect();
    let mut number_rows = |name: &str| {
        fields.push(Field::new(name, DataType::Int64, true));
        fields.len() - 1
    };
    let id = match (&names.id, find(Role::Id)) {
        (None, _) if may_number => {
            names.guessed_id(given).unwrap_or_else(|| number_rows(&row_number_name(given)))
        }
        (Some(name), Err(_)) if may_number && is_row_number(name) => number_rows(name),
        (_, found) => found?,
    };
    if id == ra || id == dec || ra == dec {
        return Err(invalid!(
            "one column is named for two of id, ra and dec; name three different columns"
        ));
    }
    for (column, field) in fields.iter_mut().enumerate() {
        let stored = column_type(field, column == id, column == ra || column == dec)?;
        *field = Field::new(field.name(), stored, true).with_metadata(field.metadata().clone());
    }
    Ok(Layout { schema: Arc::new(Schema::new(fields)), id, ra, dec, margin })
}

/// Checks that `given` has a catalog's columns and no others, in any order.
pub(crate) fn check_fits(given: &Schema, names: &ColumnNames, layout: &Layout) -> Result<()> {
    for (role, column) in [(Role::Id, layout.id), (Role::Ra, layout.ra), (Role::Dec, layout.dec)] {
        let (argument, known) = (role.argument(), layout.schema.field(column).name());
        if let Some(name) = role.given(names).filter(|name| name != known) {
            return Err(invalid!(
                "{argument} is '{name}', but the catalog has it in '{known}'; use that column"
            ));
        }
    }
    let remedy =
        format!("send the catalog's columns ({}), or use a new catalog", layout.column_names());
    let (stored_columns, given_columns) = (columns_by_name(&layout.schema), columns_by_name(given));
    if let Some(extra) =
        given.fields().iter().find(|field| !stored_columns.contains_key(field.name().as_str()))
    {
        return Err(invalid!("the catalog has no column '{}'; {remedy}", extra.name()));
    }
    for (column, stored) in layout.schema.fields().iter().enumerate() {
        let (name, known) = (stored.name(), stored.data_type());
        let field = (given_columns.get(name.as_str()).map(|&column| given.field(column)))
            .ok_or_else(|| invalid!("the table has no column '{name}'; {remedy}"))?;
        if field.data_type().is_null() {
            continue;
        }
        let new =
            column_type(field, column == layout.id, column == layout.ra || column == layout.dec)?;
        let is_other_id = column == layout.id && new.is_integer() && known.is_integer();
        if new != *known && !is_other_id && !may_stand_for(field.data_type(), known) {
            return Err(other_type(name, &new, known));
        }
        if let Some([new, known]) = clashing_units(field, stored) {
            return Err(invalid!(
                "column '{name}' is in '{new}', but the catalog's is in '{known}'; convert it, or use a new catalog"
            ));
        }
    }
    Ok(())
}

/// Refuses a unit for a column that has none in the catalog. Positions are in degrees either way.
pub(crate) fn check_units_are_known(given: &Schema, layout: &Layout) -> Result<()> {
    let given_columns = columns_by_name(given);
    for (column, stored) in layout.schema.fields().iter().enumerate() {
        let field = given_columns.get(stored.name().as_str()).map(|&column| given.field(column));
        let unit = field.and_then(|field| unrecorded_unit(field, stored));
        if let Some(unit) = unit.filter(|_| column != layout.ra && column != layout.dec) {
            return Err(invalid!(
                "column '{}' is in '{unit}', but the catalog's has no unit; convert it to the unit of the catalog's values and send it without one, or use a new catalog",
                stored.name()
            ));
        }
    }
    Ok(())
}

/// CSV declares no types, so a column that happens to be whole or empty in one file is read as
/// integers. It may join a catalog's column if [`check_values_fit`] finds that no value changes.
fn may_stand_for(given: &DataType, known: &DataType) -> bool {
    stored_type(given) == Some(DataType::Int64)
        && matches!(known, DataType::Float64 | DataType::Utf8 | DataType::Boolean)
}

/// Checks the `values` of a column that is not a position against the `stored` one.
pub(crate) fn check_values_fit(values: &ArrayRef, stored: &Field) -> Result<()> {
    let known = stored.data_type();
    if !may_stand_for(values.data_type(), known) {
        return Ok(());
    }
    let integers = cast(values, &DataType::Int64).map_err(Error::internal)?;
    let fits =
        |value: i64| known.is_floating() && value.unsigned_abs() <= 1 << f64::MANTISSA_DIGITS;
    if integers.as_primitive::<Int64Type>().iter().flatten().all(fits) {
        return Ok(());
    }
    Err(other_type(stored.name(), &DataType::Int64, known))
}

fn other_type(name: &str, new: &DataType, known: &DataType) -> Error {
    invalid!(
        "column '{name}' is {new}, but the catalog's is {known}; convert it, or use a new catalog"
    )
}

pub(crate) fn column_type(field: &Field, is_id: bool, is_position: bool) -> Result<DataType> {
    let (name, given) = (field.name(), field.data_type());
    if is_id {
        return id_type(given).ok_or_else(|| {
            invalid!("column '{name}' is {given}; ids must be integers or strings")
        });
    }
    if let Some(unit) = unit_of(field).filter(|unit| is_position && !is_degrees(unit)) {
        let remedy = if stored_type(given) == Some(DataType::Utf8) {
            FROM_SEXAGESIMAL
        } else {
            "give positions in degrees, or set unit to 'deg', 'hour' or 'rad'. A file in a usual \
             unit of angle is converted if you name its columns as ra and dec, and an astropy \
             table in any: in Python, pass Table.read(path)"
        };
        return Err(invalid!("column '{name}' is in '{unit}'; {remedy}"));
    }
    match stored_type(given) {
        Some(stored) if !is_position => Ok(stored),
        Some(stored)
            if stored.is_numeric() || matches!(stored, DataType::Utf8 | DataType::Null) =>
        {
            Ok(DataType::Float64)
        }
        Some(_) => Err(not_degrees(field)),
        None => Err(invalid!(
            "column '{name}' is {given}, which cannot be stored; convert it or leave it out"
        )),
    }
}

pub(crate) fn not_degrees(field: &Field) -> Error {
    invalid!(
        "column '{}' is {}; positions must be numbers, in degrees",
        field.name(),
        field.data_type()
    )
}
