//! Which columns a table gives a new catalog, and which a later table is cut with.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Layout, Seen};
use skyweave_sky::Radius;

use crate::evolve::{
    Column, Columns, check_names, joined_field, joined_type, other_type, with_fields,
};
use crate::ids::{is_row_number, row_number_name};
use crate::mixtures::{SETTLED_TYPE, unmarked};
use crate::motion_units::check_radii_stay_usable;
use crate::names::Role;
use crate::stated::SEXAGESIMAL_IN;
use crate::types::{id_type, stored_type};
use crate::units::{is_degrees, joined_position, stored_metadata, unit_of};
use crate::{
    ColumnNames, Declared, MAY_BE_IN, OTHER_EPOCH, check_heading, columns_by_name, epoch_of_file,
    with_doubt_of_survey,
};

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
        // A column that is named as an error is judged as its rows arrive.
        let is_judged = names
            .motion
            .0
            .values()
            .any(|it| matches!(it, Declared::Column(name) if name == field.name()));
        let mut metadata = match is_judged {
            true => stored_metadata(field),
            false => stored_metadata(&with_doubt_of_survey(field, given)),
        };
        if [id, ra, dec].contains(&column) {
            metadata.remove(MAY_BE_IN);
        } else if let Some(year) =
            epoch_of_file(field).filter(|it| Some(*it) != epoch_of_file(given.field(ra)))
        {
            metadata.insert(OTHER_EPOCH.into(), year.to_string());
        }
        *field = Field::new(field.name(), stored, true).with_metadata(metadata);
    }
    // The rows are taken only if they rule out the unit that a description speaks of. A slice of them
    // might not, so that verdict is kept.
    if crate::RemarkedUnits::of([&fields[ra], &fields[dec]]).first().is_some() {
        for half in [ra, dec] {
            fields[half].metadata_mut().entry("unit".into()).or_insert_with(|| "deg".into());
        }
    }
    let schema = Arc::new(Schema::new(fields));
    Ok(Layout {
        motion: names.motion.find_with_marks(&schema, given)?,
        schema,
        id,
        ra,
        dec,
        margin,
    })
}

/// How a table is to join the columns that a catalog has.
#[derive(Clone, Copy)]
pub struct Joining<'a> {
    /// The catalog's columns.
    pub columns: Columns<'a>,
    /// Whether the table may add columns, leave some out, or widen their types.
    pub may_evolve: bool,
    /// Whether the table's types were only guessed from its values.
    pub is_guessed: bool,
}

/// The columns to cut a table with, and for each, the refusal if the table may give it only nulls.
pub(crate) type Fitted = (Arc<Layout>, Vec<Option<Error>>);

/// The catalog's columns as they must be to hold `given`. If they are `fixed`, they stay as they are.
///
/// No value has been seen yet. So a column of a type that does not fit is let in here, and
/// refused at its first value that is not null.
pub(crate) fn fitted_layout(
    given: &Schema,
    names: &ColumnNames,
    Joining { columns, may_evolve, is_guessed }: Joining<'_>,
    is_fixed: bool,
) -> Result<Fitted> {
    let layout = columns.layout;
    for (role, column) in [(Role::Id, layout.id), (Role::Ra, layout.ra), (Role::Dec, layout.dec)] {
        let (argument, known) = (role.argument(), layout.schema.field(column).name());
        if let Some(name) = role.given(names).filter(|name| name != known) {
            return Err(invalid!(
                "{argument} is '{name}', but the catalog has it in '{known}'; use that column"
            ));
        }
    }
    names.motion.check_fits(given, layout)?;
    check_names(given, layout, may_evolve)?;
    let stored = |field: &Field, is_id, is_position| {
        let stored = Field::new(field.name(), column_type(field, is_id, is_position)?, true);
        Ok::<_, Error>(Arc::new(stored.with_metadata(stored_metadata(field))))
    };
    let declared = if is_guessed { Seen::NOTHING } else { Seen::DECLARED };
    let seen = Seen::VALUE.with(Seen::WORD).with(declared);
    let mut found = columns_by_name(given);
    let (mut fields, mut refusals) = (layout.schema.fields().to_vec(), vec![None; layout.key()]);
    for column in 0..layout.key() {
        let ours = columns.get(column);
        let field = found.remove(ours.field.name().as_str()).map(|column| given.field(column));
        let Some(field) = field.filter(|field| !field.data_type().is_null()) else { continue };
        let (is_id, is_position) =
            (column == layout.id, column == layout.ra || column == layout.dec);
        let is_as_known =
            field.data_type() == ours.field.data_type() && field.metadata().is_empty();
        if is_as_known && field.data_type().is_primitive() && ours.field.metadata().is_empty() {
            continue;
        }
        let theirs = Column { field: &stored(field, is_id, is_position)?, seen };
        let known = ours.field.data_type();
        if is_position && field.metadata().contains_key(SEXAGESIMAL_IN) {
            fields[column] = joined_position(ours.field, theirs.field);
        }
        if is_position || (is_id && known.is_integer() && theirs.field.data_type().is_integer()) {
            continue;
        }
        let is_settled = field.metadata().contains_key(SETTLED_TYPE);
        match joined_type(ours, theirs, may_evolve).filter(|kind| !is_fixed || kind == known) {
            Some(kind) => fields[column] = joined_field(ours, field, kind, !is_id)?,
            // Ids such as `+12` are text in a file, but may still join a catalog's integers.
            None if is_id && !(is_guessed && known.is_integer() && !is_settled) => {
                return Err(other_type(ours, theirs, may_evolve));
            }
            None => refusals[column] = Some(other_type(ours, theirs, may_evolve)),
        }
        if !(may_evolve || is_fixed || ours.is_empty()) {
            check_radii_stay_usable(ours.field, &fields[column])?;
        }
        if field.data_type().is_string() && is_settled {
            fields[column] = unmarked(&fields[column]);
        }
    }
    if is_fixed && found.is_empty() {
        return Ok((layout.clone(), refusals));
    }
    for field in given.fields().iter().filter(|field| found.contains_key(field.name().as_str())) {
        fields.push(stored(field, false, false)?);
        refusals.push(None);
    }
    Ok((names.motion.declared_in(with_fields(layout, fields)?)?, refusals))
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
