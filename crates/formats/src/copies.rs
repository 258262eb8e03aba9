//! A copy of a table must not pass for ICRS degrees where its source would not.
//!
//! Parquet keeps every mark of a column. The other formats get its doubts as free text: in its
//! description, or in a comment if the format has no descriptions.

use std::collections::{BTreeSet, HashSet};
use std::iter::repeat;

use arrow::array::RecordBatch;
use arrow::datatypes::{Field, Schema, SchemaRef};
use skyweave_batch::{ColumnNames, RemarkedUnits, VALUES_ALLOW, bare_doubts, describe_doubts};
use skyweave_error::{Result, invalid};

use crate::positions::{position_in, possible_positions, see_positions};

pub(crate) fn with_doubts_described(schema: &Schema) -> SchemaRef {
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
    let (mut doubts, mut first) = (BTreeSet::new(), None);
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
    let comment = |doubt| format!("# The source of these positions speaks of {doubt}.\n");
    Ok((doubts.into_iter().map(comment).collect(), first))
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
