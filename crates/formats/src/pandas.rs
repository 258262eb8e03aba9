//! The index of a pandas table that Arrow and Parquet keep only in their metadata.
//!
//! pandas stores no column for an index of evenly spaced integers, but just its start, stop and step.
//! One that has a name was made from a column, and often holds the ids.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array};
use arrow::datatypes::{DataType, Field, Schema};
use serde_json::Value;

use crate::recipe::{Column, Recipe};

const STALE: &str = "is a pandas index that is kept only as a range, which may no longer fit \
    the rows; convert the pandas table again after reset_index(), or with to_parquet(index=True)";

#[derive(Clone)]
pub(crate) struct RangeIndex {
    pub(crate) field: Field,
    start: i64,
    step: i64,
    length: i128,
}

impl RangeIndex {
    /// The named range in the metadata of a file, unless a `stored` column has its name.
    pub(crate) fn find(stored: &Schema) -> Option<Self> {
        let metadata: Value = serde_json::from_str(stored.metadata().get("pandas")?).ok()?;
        let index =
            metadata["index_columns"].as_array()?.iter().find(|index| index["kind"] == "range")?;
        let name = index["name"].as_str().filter(|name| stored.index_of(name).is_err())?;
        let [start, stop, step] = ["start", "stop", "step"].map(|key| index[key].as_i64());
        let (start, stop, step) = (start?, stop?, step?);
        let span = i128::from(stop) - i128::from(start);
        let length = (span + i128::from(step - step.signum())).checked_div(step.into())?.max(0);
        Some(Self { field: Field::new(name, DataType::Int64, true), start, step, length })
    }

    /// The index as a column of a file of `rows` rows, whose decoder gives it at `position`. The
    /// metadata outlives filtering and partitioning, after which nobody can tell each row's value.
    pub(crate) fn column(&self, position: usize, rows: Option<u64>) -> Column {
        let fits = rows.is_some_and(|rows| self.length == rows.into());
        let recipe = if fits { Recipe::Stored(position) } else { Recipe::Refused(STALE.into()) };
        Column { field: self.field.clone(), recipe }
    }

    /// The values of these rows of the file.
    pub(crate) fn values(&self, rows: Range<u64>) -> ArrayRef {
        // Each value lies between the start and the stop, even where the product alone overflows.
        let value = |row| self.start.wrapping_add(self.step.wrapping_mul(row as i64));
        Arc::new(Int64Array::from_iter_values(rows.map(value)))
    }
}
