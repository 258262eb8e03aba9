//! A copy of a table must not pass for ICRS degrees, or for the usual units, where its source would not.
//!
//! Parquet keeps every mark of a column. The other formats get its doubts as free text: in its
//! description, or in a comment if the format has no descriptions.

use std::collections::{BTreeSet, HashSet};
use std::iter::{once, repeat};

use arrow::array::RecordBatch;
use arrow::datatypes::{Field, Schema, SchemaRef};
use skyweave_batch::{
    ColumnNames, RemarkedUnits, Remarks, Topic, VALUES_ALLOW, bare_doubts, describe_doubts,
    is_named_as_motion, may_be_a_measure, may_name_a_motion, named_unit, other_units, unit_of,
    with_doubt_of_survey,
};
use skyweave_error::{Result, invalid};
use skyweave_sky::Quantity;

use crate::positions::{named_positions, position_in, possible_positions, see_positions};

/// The same columns for a format that keeps their descriptions, but not their marks.
pub fn with_doubts_described(schema: &Schema) -> SchemaRef {
    let mut fields = Vec::from_iter(schema.fields().iter().map(|field| Field::clone(field)));
    let halves = HashSet::<_>::from_iter(possible_positions(schema).into_iter().flatten());
    let position = position_in(schema, &ColumnNames::default());
    for (column, field) in fields.iter_mut().enumerate() {
        let is_surely_half = position.is_some_and(|position| position.contains(&column));
        describe_doubts(field, halves.contains(&column), !is_surely_half);
    }
    Schema::new_with_metadata(fields, schema.metadata().clone()).into()
}

/// The comments for a CSV, and the first of its `batches` if that had to be read. Not every reader
/// takes comments, so there is none for a unit that the first rows rule out.
pub(crate) fn doubts_in_comments(
    schema: &Schema,
    batches: &mut impl Iterator<Item = Result<RecordBatch>>,
) -> Result<(String, Option<RecordBatch>)> {
    let (of_positions, first) = doubts_about_positions(schema, batches)?;
    let of_others = doubts_about_others(schema).into_iter().map(|(_, topic)| match topic {
        // Its own name would cast a doubt on the position.
        Topic::ErrorsInDegrees => "errors or radii in a large unit such as degrees",
        topic => topic.name(),
    });
    let doubts = BTreeSet::from_iter(of_positions.into_iter().chain(of_others));
    let comment = |doubt| format!("# The source of this table speaks of {doubt}.\n");
    Ok((doubts.into_iter().map(comment).collect(), first))
}

/// Refuses a table for a CSV that can have no comment, if a match would then misread its position or
/// its motions without anybody naming them. Its `first` rows may rule a doubt out.
pub fn check_needs_no_comment(schema: &Schema, first: &RecordBatch) -> Result<()> {
    let has_position = !named_positions(schema).is_empty();
    let (of_positions, _) = doubts_about_positions(schema, &mut once(Ok(first.clone())))?;
    let mut of_others = doubts_about_others(schema).into_iter();
    let of_motions =
        of_others.find(|(name, topic)| *topic == Topic::Rates && is_named_as_motion(name));
    let doubt = of_positions.first().copied().filter(|_| has_position);
    doubt.or(of_motions.map(|(_, topic)| topic.name())).map_or(Ok(()), |doubt| {
        Err(invalid!(
            "the source of this table speaks of {doubt}, and this format would hide that; ask for \
             votable, or convert positions to ICRS degrees and motions to mas/yr, and write \
             1 * x for those that have no unit and need no conversion"
        ))
    })
}

fn doubts_about_positions(
    schema: &Schema,
    batches: &mut impl Iterator<Item = Result<RecordBatch>>,
) -> Result<(Vec<&'static str>, Option<RecordBatch>)> {
    let (mut doubts, mut first) = (Vec::new(), None);
    for position in possible_positions(schema) {
        let halves = position.map(|column| schema.field(column));
        let mut units = RemarkedUnits::of_bare(halves);
        if units.first().is_some() {
            if first.is_none() {
                first =
                    batches.find(|it| !matches!(it, Ok(it) if it.num_rows() == 0)).transpose()?;
            }
            first
                .iter()
                .try_for_each(|batch| see_positions(&mut units, batch, position).map(drop))?;
        }
        doubts.extend(bare_doubts(halves, units));
    }
    Ok((doubts, first))
}

/// The columns beside a position that would be misread as errors, radii or motions if they kept only their
/// names, and why. Most columns in degrees are none of those, so their names must suggest it.
fn doubts_about_others(schema: &Schema) -> Vec<(&str, Topic)> {
    let halves = HashSet::<_>::from_iter(named_positions(schema).into_iter().flatten());
    let others = schema.fields().iter().enumerate().filter(|(at, _)| !halves.contains(at));
    let mut doubts = Vec::new();
    for (_, field) in others.filter(|(_, field)| !halves.is_empty() && may_be_a_measure(field)) {
        let name = field.name().as_str();
        let bare = with_doubt_of_survey(&Field::new(name, field.data_type().clone(), true), schema);
        let has = |parts: &str| parts.split(' ').any(|part| name.to_lowercase().contains(part));
        let matters = |topic: &Topic| match topic {
            Topic::Rates => may_name_a_motion(name) || unit_of(field).is_some(),
            Topic::SmallAngles => !has("parallax plx astrometric"),
            _ if has("mag flux angle") || name.ends_with("ang") => false,
            _ => has("err sig unc rad size diam maj") || name.starts_with("e_"),
        };
        for quantity in [Quantity::Error, Quantity::PmEast] {
            let is_bare =
                named_unit(quantity, &bare).is_none() && other_units(quantity, &bare).is_empty();
            let lost = other_units(quantity, field).into_iter().filter(|it| is_bare && matters(it));
            doubts.extend(lost.map(|topic| (name, topic)));
        }
    }
    let motions = schema.fields().iter().filter(|it| Remarks::of_column(it).has(Topic::Motions));
    if !halves.is_empty() && motions.count() >= 2 {
        doubts.push(("", Topic::Motions));
    }
    doubts
}

/// Fails once `batches` rule out a unit that some of their source's files may be in. In one file,
/// the rows in degrees would clear the others. Nothing is checked without a `schema`.
pub(crate) fn unmixed<Batches: Iterator<Item = Result<RecordBatch>>>(
    schema: Option<&Schema>,
    batches: Batches,
) -> impl Iterator<Item = Result<RecordBatch>> + use<Batches> {
    let mut doubted = Vec::new();
    for (schema, position) in schema.iter().flat_map(|it| repeat(it).zip(possible_positions(it))) {
        let halves = position.map(|column| schema.field(column));
        let units = RemarkedUnits::of(halves);
        let is_judged = halves[0].metadata().contains_key(VALUES_ALLOW) && units.first().is_some();
        doubted.extend(is_judged.then(|| (position, units, halves[0].name().clone())));
    }
    batches.map(move |batch| {
        let batch = batch?;
        for (position, units, ra) in &mut doubted {
            see_positions(units, &batch, *position)?;
            if units.first().is_none() {
                return Err(invalid!(
                    "a remark in one file speaks of hours or radians for column '{ra}', but other \
                     rows have it in degrees, and a copy would hide that; convert that file's, \
                     select `1 * {ra}` if all are degrees, or write Parquet"
                ));
            }
        }
        Ok(batch)
    })
}
