//! Reading rows as the reference's plain values, past the engine's checks and geometry.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, RecordBatch, StringArray};
use arrow::compute::{CastOptions, cast, cast_with_options};
use arrow::datatypes::{DataType, FieldRef, Float64Type, Int64Type, Schema, SchemaRef, UInt64Type};
use arrow::error::ArrowError;
use skyweave_client::{AtEpoch, Query, Sky, Source, Version, on_own_thread, open_table};
use skyweave_error::{Error, Result, invalid};
use skyweave_reference::{self as reference, Claim, Id, Scores, Star};

use super::stars;
use crate::arguments::Asked;
use crate::input::InputFile;
use crate::watch::Watch;

/// The rows of a side, and a star for each if it was asked for.
type Rows = (Vec<reference::Source>, Vec<Star>);

/// A claim for each row of an answer, and its scores if the answer has any.
type Claims = (Vec<Claim>, Vec<Scores>);

const SCORES: [&str; 3] = ["sep_sigma", "p_match", "p_any"];

/// Every row of one side of a match.
pub(super) fn sources(
    side: &Source,
    has_stars: bool,
    asked: &Asked,
    watch: &Watch,
) -> Result<Rows> {
    match side {
        Source::Upload(index) => sources_in_file(&asked.sides.files[*index], has_stars, watch),
        Source::Catalog(name) => {
            let at = (&asked.sides.sky, asked.answer.version());
            sources_in_catalog(at, name, None, has_stars, watch)
        }
    }
}

/// The epoch of a match that names none.
pub(super) fn implied_epoch(asked: &Asked, watch: &Watch) -> Result<Option<AtEpoch>> {
    let sides = &asked.sides;
    if !sides.files.iter().any(|file| file.input.names.motion.is_of_time()) {
        return Ok(None);
    }
    let [left, right] = sides.sources.each_ref().map(|side| match side {
        Source::Upload(index) => Ok(sides.files[*index].layout().clone()),
        Source::Catalog(name) => sides.sky.layout_at(name, asked.answer.version(), watch.call()),
    });
    skyweave_client::implied_epoch([&*left?, &*right?])
}

/// Every row of a catalog. Its ids keep their type, unless they are to have another `id_type`.
pub(super) fn sources_in_catalog(
    (sky, version): (&Sky, Version),
    name: &str,
    id_type: Option<&DataType>,
    has_stars: bool,
    watch: &Watch,
) -> Result<Rows> {
    let layout = sky.layout_at(name, version, watch.call())?;
    layout.check_has_positions(name)?;
    let [id, ra, dec] = layout.role_names().unwrap_or_default();
    let more = layout.motion_names().into_values().filter(|_| has_stars);
    let columns = [id, ra, dec].into_iter().chain(more).map(String::from).collect();
    let whole = Query { columns, at: Some(version), ..Query::search(Source::Catalog(name.into())) };
    let answer = sky.query(whole, Vec::new(), watch.call())?;
    let id = Some((id, id_type.unwrap_or(layout.schema.field(layout.id).data_type())));
    let locate = |row| format!("row {row} of '{name}'");
    let stars = |rows: &_| has_stars.then(|| stars::of(rows, &layout, &HashMap::new()));
    read_sources(answer.rows(watch.call_with_bar("searching")), id, [ra, dec], stars, locate)
}

fn sources_in_file(file: &InputFile, has_stars: bool, watch: &Watch) -> Result<Rows> {
    let (layout, (id, position), constants) =
        (file.layout().clone(), file.columns(), file.constants());
    let (schema, mut columns) =
        (file.input.table.schema(), Vec::from_iter(id.into_iter().chain(position)));
    for name in layout.motion_names().into_values() {
        if has_stars && schema.index_of(name).is_ok() && !columns.contains(&name) {
            columns.push(name);
        }
    }
    let table = file.input.table.select(&columns)?;
    let id = id.map(|id| (id.to_owned(), layout.schema.field(layout.id).data_type().clone()));
    let [ra, dec] = position.map(String::from);
    on_own_thread("reference", watch.call(), move || {
        let id = id.as_ref().map(|(name, kind)| (name.as_str(), kind));
        let stars = |rows: &_| has_stars.then(|| stars::of(rows, &layout, &constants));
        read_sources(table.read()?, id, [&ra, &dec], stars, |row| table.locate(row))
    })
}

/// Rows that have no column of ids are numbered from 0.
fn read_sources(
    batches: impl Iterator<Item = Result<RecordBatch>>,
    id: Option<(&str, &DataType)>,
    [ra, dec]: [&str; 2],
    stars_of: impl Fn(&RecordBatch) -> Option<Result<Vec<Star>>>,
    locate: impl Fn(u64) -> String,
) -> Result<Rows> {
    let (mut sources, mut stars) = (Vec::new(), Vec::new());
    for batch in batches {
        let batch = batch?;
        let ids = match id {
            Some((name, kind)) => ids(&batch, name, kind)?,
            None => (sources.len() as u64..)
                .map(|row| Some(row.into()))
                .take(batch.num_rows())
                .collect(),
        };
        stars.extend(stars_of(&batch).transpose()?.unwrap_or_default());
        let (ras, decs) = (numbers(&batch, ra)?, numbers(&batch, dec)?);
        for row in ids.into_iter().zip(ras.iter().zip(&decs)) {
            sources.push(match row {
                (Some(id), (Some(ra), Some(dec))) if ra.is_finite() && dec.abs() <= 90.0 => {
                    reference::Source::new(id, ra, dec)
                }
                _ => {
                    let place = locate(sources.len() as u64);
                    return Err(invalid!("{place}: the id or position is not valid; mend the row"));
                }
            });
        }
    }
    Ok((sources, stars))
}

pub(super) fn claims_in_file(path: &Path, answer: SchemaRef, watch: &Watch) -> Result<Claims> {
    let mut columns = vec!["left_id", "right_id"];
    // Among ids that look like numbers, CSV would take `NA` for a null and `1.50` for 1.5.
    let is_text =
        |name: &&str| answer.field_with_name(name).is_ok_and(|id| !id.data_type().is_integer());
    let text_ids: Vec<_> = columns.iter().copied().filter(is_text).collect();
    let table = open_table(path, Default::default(), watch.call())?.with_text_in(&text_ids)?;
    columns.extend(
        ["sep_arcsec"]
            .into_iter()
            .chain(SCORES)
            .filter(|name| table.schema().index_of(name).is_ok()),
    );
    let mend = |batch: Result<RecordBatch>| with_empty_ids(&batch?);
    let read = move || claims(table.select(&columns)?.read()?.map(mend), &answer);
    on_own_thread("reference", watch.call(), read).map_err(|error| error.within(path.display()))
}

/// Most formats write an empty text as they do a null. Every row has a left id, and one with a
/// separation has a right id too, so there it can only be the text.
fn with_empty_ids(batch: &RecordBatch) -> Result<RecordBatch> {
    let separations = batch.column_by_name("sep_arcsec");
    let doubles = separations.and_then(|all| all.as_primitive_opt::<Float64Type>());
    // FITS has a NaN for a missing number.
    let is_pair = |row| {
        separations.is_some_and(|all| all.is_valid(row))
            && doubles.is_none_or(|all| !all.value(row).is_nan())
    };
    let mend = |(field, values): (&FieldRef, &ArrayRef)| -> ArrayRef {
        let (Some(ids), side @ ("left_id" | "right_id")) =
            (values.as_string_opt::<i32>(), field.name().as_str())
        else {
            return values.clone();
        };
        let id = |(row, id): (usize, Option<_>)| {
            id.or((side == "left_id" || is_pair(row)).then_some(""))
        };
        Arc::new(StringArray::from_iter(ids.iter().enumerate().map(id)))
    };
    let columns = batch.schema_ref().fields().iter().zip(batch.columns()).map(mend).collect();
    RecordBatch::try_new(batch.schema(), columns).map_err(Error::internal)
}

/// Ids are given the types that they have in `answer`, since CSV loses those.
pub(super) fn claims(
    batches: impl Iterator<Item = Result<RecordBatch>>,
    answer: &Schema,
) -> Result<Claims> {
    let (mut claims, mut scores) = (Vec::new(), Vec::new());
    for batch in batches {
        let batch = batch?;
        let ids_in = |name| {
            ids(&batch, name, answer.field_with_name(name).map_err(Error::internal)?.data_type())
        };
        let given = batch.column_by_name("sep_arcsec");
        let separations = match given {
            Some(given) => cast_exactly(given, &DataType::Float64)
                .map_err(|cause| invalid!("column 'sep_arcsec' should hold numbers ({cause})"))?
                .as_primitive::<Float64Type>()
                .clone(),
            None => Float64Array::new_null(batch.num_rows()),
        };
        let [sigma, p_match, p_any] = SCORES
            .map(|name| batch.column_by_name(name).map(|_| numbers(&batch, name)).transpose());
        let given_scores = [sigma?, p_match?, p_any?];
        for row in (0..batch.num_rows()).filter(|_| given_scores.iter().any(Option::is_some)) {
            let value =
                |all: &Float64Array| if all.is_valid(row) { all.value(row) } else { f64::NAN };
            scores.push(given_scores.each_ref().map(|all| all.as_ref().map(value)));
        }
        let pairs = ids_in("left_id")?.into_iter().zip(ids_in("right_id")?);
        for ((left_id, right_id), sep_arcsec) in pairs.zip(&separations) {
            let left_id = left_id
                .ok_or_else(|| invalid!("row {} has no left_id; give it one", claims.len()))?;
            // In a file that gives separations, a pair that lacks one has it wrong.
            let is_due = given.is_some() && right_id.is_some();
            let sep_arcsec = sep_arcsec.or(is_due.then_some(f64::NAN));
            claims.push(Claim { left_id, right_id, sep_arcsec });
        }
    }
    Ok((claims, scores))
}

pub(super) fn ids(batch: &RecordBatch, name: &str, kind: &DataType) -> Result<Vec<Option<Id>>> {
    fn all<T: Into<Id>>(ids: impl IntoIterator<Item = Option<T>>) -> Vec<Option<Id>> {
        ids.into_iter().map(|id| id.map(T::into)).collect()
    }
    let ids = cast_exactly(column(batch, name)?, kind)
        .map_err(|cause| invalid!("column '{name}' should hold {kind} ids ({cause})"))?;
    Ok(match kind {
        DataType::Int64 => all(ids.as_primitive::<Int64Type>()),
        DataType::UInt64 => all(ids.as_primitive::<UInt64Type>()),
        _ => all(ids.as_string_opt::<i32>().ok_or_else(|| Error::internal(ids.data_type()))?),
    })
}

/// Arrow would make a null of a text that is no number, and drop the fraction of 1.5.
fn cast_exactly(values: &ArrayRef, kind: &DataType) -> Result<ArrayRef, ArrowError> {
    let strictly = CastOptions { safe: false, ..CastOptions::default() };
    let converted = cast_with_options(values, kind, &strictly)?;
    let may_have_fractions = values.data_type().is_numeric() && !values.data_type().is_integer();
    if kind.is_integer() && may_have_fractions && *cast(&converted, values.data_type())? != **values
    {
        return Err(ArrowError::CastError("a value is not a whole number".into()));
    }
    Ok(converted)
}

pub(super) fn numbers(batch: &RecordBatch, name: &str) -> Result<Float64Array> {
    let numbers = cast(column(batch, name)?, &DataType::Float64)
        .map_err(|cause| invalid!("column '{name}' should hold numbers ({cause})"))?;
    Ok(numbers.as_primitive::<Float64Type>().clone())
}

fn column<'a>(batch: &'a RecordBatch, name: &str) -> Result<&'a ArrayRef> {
    batch.column_by_name(name).ok_or_else(|| Error::internal(format_args!("'{name}' is missing")))
}
