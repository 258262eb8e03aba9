//! Judges positions by their values: which rows have none, and whether they fill the sky in another unit.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, Int64Array, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Float64Type};
use skyweave_batch::{ColumnNames, FILLS_SKY_IN, convertible, unit_by_range, unit_of};
use skyweave_error::{Result, invalid};
use skyweave_sky::{Key, Position, Region};

use super::position_in;
use crate::Table;
use crate::derived::Rule;

fn numbers(values: &ArrayRef) -> Result<ArrayRef> {
    cast(&convertible(values)?, &DataType::Float64)
        .map_err(|cause| invalid!("positions must be numbers, in degrees ({cause})"))
}

/// Which rows have a position, given their RA and declination in degrees.
pub fn valid_positions(ra: &ArrayRef, dec: &ArrayRef) -> Result<BooleanArray> {
    let (ra, dec) = (numbers(ra)?, numbers(dec)?);
    let rows = ra.as_primitive::<Float64Type>().iter().zip(dec.as_primitive::<Float64Type>());
    let is_valid = |(ra, dec)| Position::of_row(ra, dec).is_ok();
    Ok(Vec::from_iter(rows.map(|(ra, dec)| ra.zip(dec).is_some_and(is_valid))).into())
}

impl Table {
    /// The rows that have a valid position in these two columns, and the number of the others.
    /// This reads the positions once, so the table must be one that can be read again.
    pub fn without_invalid_rows(&self, position: [&str; 2]) -> Result<(Self, u64)> {
        let (mut kept, mut skipped) = (0, 0);
        for batch in self.select(&position)?.read()? {
            let valid = batch.and_then(|of| valid_positions(of.column(0), of.column(1)))?;
            kept += valid.true_count() as u64;
            skipped += valid.false_count() as u64;
        }
        let table =
            self.keeping(&position, Some(kept), |of| valid_positions(of.column(0), of.column(1)))?;
        Ok((table, skipped))
    }

    /// The same table without the rows whose `position`, in these two columns, is outside all `regions`.
    pub fn only_rows_in(&self, position: [&str; 2], regions: Vec<Region>) -> Result<Self> {
        let keep = move |batch: &RecordBatch| {
            let [ra, dec] = [numbers(batch.column(0))?, numbers(batch.column(1))?];
            let rows =
                ra.as_primitive::<Float64Type>().iter().zip(dec.as_primitive::<Float64Type>());
            let is_kept = |(ra, dec): (Option<f64>, Option<f64>)| {
                let position = ra.zip(dec).and_then(|(ra, dec)| Position::of_row(ra, dec).ok());
                let is_inside = |at: Position| regions.iter().any(|it| it.contains(at.key(), at));
                Some(position.is_none_or(is_inside))
            };
            Ok(rows.map(is_kept).collect())
        };
        self.keeping(&position, None, keep)
    }

    /// The keys of the `position` in these two columns, in order, unless there are over `most_rows`.
    pub fn keys_in(&self, position: [&str; 2], most_rows: usize) -> Result<Option<Vec<Key>>> {
        if self.rows().is_some_and(|rows| rows > most_rows as u64) {
            return Ok(None);
        }
        let mut keys = Vec::new();
        for batch in self.select(&position)?.read()? {
            let batch = batch?;
            let [ra, dec] = [numbers(batch.column(0))?, numbers(batch.column(1))?];
            let rows =
                ra.as_primitive::<Float64Type>().iter().zip(dec.as_primitive::<Float64Type>());
            for (ra, dec) in rows.filter_map(|(ra, dec)| ra.zip(dec)) {
                keys.extend(Position::of_row(ra, dec).map(|position| position.key()));
            }
            if keys.len() > most_rows {
                return Ok(None);
            }
        }
        keys.sort_unstable();
        Ok(Some(keys))
    }

    /// The same table with a mark on its RA, if that has no unit and the position that `names` leads to
    /// has just the range of the sky in hours or radians. The table must be one that can be read again.
    pub fn with_range_in_doubt(&self, names: &ColumnNames) -> Result<Option<Self>> {
        let schema = self.schema();
        let Some([ra, dec]) = position_in(&schema, names) else { return Ok(None) };
        let halves = [ra, dec].map(|column| schema.field(column));
        if unit_of(halves[0]).is_some()
            || halves[0].metadata().contains_key(FILLS_SKY_IN)
            || !halves.iter().all(|half| half.data_type().is_floating())
        {
            return Ok(None);
        }
        let chunks = self.select(&halves.map(|half| half.name().as_str()))?.read()?.map(|batch| {
            let batch = batch?;
            let both = [numbers(batch.column(0))?, numbers(batch.column(1))?];
            Ok(both.map(|half| half.as_primitive::<Float64Type>().clone()))
        });
        let Some(unit) = unit_by_range(chunks)? else { return Ok(None) };
        self.filling_sky_in(halves[0].name(), unit).map(Some)
    }

    /// The same table with `unit` as the [mark](FILLS_SKY_IN) of its column `ra`.
    pub fn filling_sky_in(&self, ra: &str, unit: &str) -> Result<Self> {
        let schema = self.schema();
        let Some((column, field)) = schema.fields().find(ra) else { return Ok(self.clone()) };
        let mut field = field.as_ref().clone();
        field.metadata_mut().insert(FILLS_SKY_IN.into(), unit.into());
        self.deriving(vec![Rule::relabelling(column, field)])
    }

    /// The same table, with its rows numbered from 0 in a new column, unless it has that `name`.
    /// The numbers then stay with their rows when others are left out.
    pub fn numbered_in(&self, name: &str) -> Result<Self> {
        if self.schema().fields().find(name).is_some() {
            return Ok(self.clone());
        }
        let make = |_: &[ArrayRef], rows: Range<u64>| {
            Ok(Arc::new(Int64Array::from_iter_values(rows.map(|row| row as i64))) as ArrayRef)
        };
        let field = Some(Field::new(name, DataType::Int64, true));
        self.deriving(vec![(None, Rule { field, needs: Vec::new(), make: Arc::new(make) })])
    }
}
