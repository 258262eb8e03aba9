//! The index of a pandas table that a file keeps only in its metadata.
//!
//! pandas stores no column for an index of evenly spaced integers, but just its start, stop and step.
//! One that has a name was made from a column, and often holds the ids.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array};
use arrow::datatypes::{DataType, Field, Schema};
use serde_json::Value;

use crate::recipe::{Column, Recipe};

const STALE: &str = "is a pandas index that the file keeps only as a range, which no longer fits \
    its rows; write the file again with to_parquet(index=True), or after reset_index()";

pub(super) struct RangeIndex {
    pub(super) field: Field,
    start: i64,
    step: i64,
    length: i128,
}

impl RangeIndex {
    /// The named range in the metadata of a file, unless a `stored` column has its name.
    pub(super) fn find(stored: &Schema) -> Option<Self> {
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
    pub(super) fn column(&self, position: usize, rows: u64) -> Column {
        let fits = self.length == rows.into();
        let recipe = if fits { Recipe::Stored(position) } else { Recipe::Refused(STALE.into()) };
        Column { field: self.field.clone(), recipe }
    }

    /// The values of these rows of the file.
    pub(super) fn values(&self, rows: Range<u64>) -> ArrayRef {
        // Each value lies between the start and the stop, even where the product alone overflows.
        let value = |row| self.start.wrapping_add(self.step.wrapping_mul(row as i64));
        Arc::new(Int64Array::from_iter_values(rows.map(value)))
    }
}
