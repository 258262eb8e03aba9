//! Leaves out the rows that have no valid position.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, Int64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Float64Type};
use skyweave_batch::convertible;
use skyweave_error::{Result, invalid};
use skyweave_sky::Position;

use crate::Table;
use crate::derived::Rule;

/// Which rows have a position, given their RA and declination in degrees.
pub fn valid_positions(ra: &ArrayRef, dec: &ArrayRef) -> Result<BooleanArray> {
    let numbers = |values| {
        cast(&convertible(values)?, &DataType::Float64)
            .map_err(|cause| invalid!("positions must be numbers, in degrees ({cause})"))
    };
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
