//! Making wide tables, and checking the columns that come back.

use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::Int64Type;
use skyweave_client::{Input, Table};
use skyweave_error::{Error, Result};
use skyweave_synth::{Measurement, Spot};

use crate::digest::{column, rows};

pub(super) fn measurements(table: u64, count: usize) -> impl Iterator<Item = Measurement> {
    (0..count).map(move |number| Measurement { table, number })
}

/// The rows of `table` at these spots, with so many of its measurements.
pub(super) fn table_of(spots: &[Spot], table: u64, count: usize) -> Result<RecordBatch> {
    let ids = Int64Array::from_iter_values(spots.iter().map(|spot| spot.id));
    let degrees = |of: fn(&Spot) -> f64| -> ArrayRef {
        Arc::new(Float64Array::from_iter_values(spots.iter().map(of)))
    };
    let place = [
        ("id".to_owned(), Arc::new(ids.clone()) as ArrayRef, false),
        ("ra".to_owned(), degrees(|spot| spot.ra_deg), false),
        ("dec".to_owned(), degrees(|spot| spot.dec_deg), false),
    ];
    let measured = measurements(table, count).map(|one| (one.name(), one.of(ids.values()), true));
    RecordBatch::try_from_iter_with_nullable(place.into_iter().chain(measured))
        .map_err(Error::internal)
}

pub(super) fn spots_of(batch: &RecordBatch) -> Result<Vec<Spot>> {
    Ok(rows(batch)?.map(|(id, ra_deg, dec_deg)| Spot { id, ra_deg, dec_deg }).collect())
}

pub(super) fn input_of(rows: RecordBatch) -> Input {
    Table::from_batches(rows.schema(), vec![rows]).into()
}

/// The first of so many measurements of `table` that an answer lacks, or has a wrong value in.
/// The answer's columns, the ids too, have `prefix` before their names.
pub(super) fn wrong_column(
    answer: &[RecordBatch],
    prefix: &str,
    table: u64,
    count: usize,
) -> Result<Option<String>> {
    for batch in answer {
        let ids = column::<Int64Type>(batch, &format!("{prefix}id"))?;
        for measurement in measurements(table, count) {
            let (name, truth) = (format!("{prefix}{}", measurement.name()), measurement.of(ids));
            let given = batch.column_by_name(&name).map(|given| cast(given, truth.data_type()));
            if !given.is_some_and(|given| given.is_ok_and(|given| *given == *truth)) {
                return Ok(Some(name));
            }
        }
    }
    Ok(None)
}
