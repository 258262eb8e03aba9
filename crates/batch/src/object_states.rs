//! An object at one version: how detections and merges change it, and its row in a companion.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, Float64Array, Int64Array, RecordBatch, UInt32Array, UInt64Array,
    new_null_array,
};
use arrow::compute::take;
use arrow::datatypes::{Float64Type, Int64Type};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Layout, Placing, TALLIES};
use skyweave_sky::Position;

use crate::{Run, sort};

/// The columns of a companion begin with the id, RA and declination. The tallies follow, if it has them.
const FIRST_TALLY: usize = 3;

/// One state of an object.
#[derive(Clone, Copy, Debug)]
pub struct Object {
    /// Its id.
    pub id: i64,
    /// Where it is.
    pub position: Position,
    pub(crate) detections: i64,
    /// Its first time and its last. Each is NaN until it has one.
    pub(crate) times: [f64; 2],
    /// Which of the [stored objects](StoredObjects) has the survey's own columns for it, if any does.
    pub(crate) stored_row: Option<u32>,
}

impl Object {
    /// The object that one detection would found. Its `time` may be NaN.
    pub(crate) fn detected(id: i64, position: Position, time: f64) -> Self {
        Self { id, position, detections: 1, times: [time; 2], stored_row: None }
    }

    /// This, once the `others` have joined it.
    #[must_use]
    pub fn joined_by(self, others: &[Self], placing: Placing) -> Self {
        let mut joined = self;
        for Self { detections, times: [first, last], .. } in others {
            joined.detections = joined.detections.saturating_add(*detections);
            joined.times = [joined.times[0].min(*first), joined.times[1].max(*last)];
        }
        if placing == Placing::Mean {
            let weighted = |it: &Self| (it.position, it.detections.max(1) as f64);
            joined.position = Position::mean(weighted(&self), others.iter().map(weighted));
        }
        joined
    }
}

/// Some rows of a companion, with all its columns.
pub struct StoredObjects {
    /// The values of those columns.
    pub columns: Vec<ArrayRef>,
    /// Whether they include the tallies.
    pub is_tallied: bool,
}

impl StoredObjects {
    /// None at all, of a companion with this `layout`.
    pub fn none(layout: &Layout, is_tallied: bool) -> Self {
        let each = layout.schema.fields().iter().map(|field| new_null_array(field.data_type(), 0));
        Self { columns: each.collect(), is_tallied }
    }

    /// The object in each of the rows.
    pub fn objects(&self) -> Result<Vec<Object>> {
        let misshapen = || Error::internal("a table of objects is misshapen");
        let column = |column: usize| self.columns.get(column).ok_or_else(misshapen);
        let integers = |at| column(at)?.as_primitive_opt::<Int64Type>().ok_or_else(misshapen);
        let floats = |at| column(at)?.as_primitive_opt::<Float64Type>().ok_or_else(misshapen);
        let (ids, ra, dec) = (integers(0)?, floats(1)?, floats(2)?);
        let tallies = || {
            let times = [floats(FIRST_TALLY + 1)?, floats(FIRST_TALLY + 2)?];
            Ok::<_, Error>((integers(FIRST_TALLY)?, times))
        };
        let tallies = self.is_tallied.then(tallies).transpose()?;
        let object = |row: usize| {
            let time = |of: &Float64Array| if of.is_valid(row) { of.value(row) } else { f64::NAN };
            Ok(Object {
                id: ids.value(row),
                position: Position::new(ra.value(row), dec.value(row))?,
                detections: tallies.map_or(0, |(counts, _)| counts.value(row)),
                times: tallies.map_or([f64::NAN; 2], |(_, times)| times.map(time)),
                stored_row: Some(row as u32),
            })
        };
        (0..ids.len()).map(object).collect()
    }

    /// The companion's columns for `objects`, each of which is new or is a later state of one of these.
    pub fn columns_of(&self, objects: &[Object]) -> Result<Vec<ArrayRef>> {
        let integers = |value: fn(&Object) -> i64| {
            Arc::new(Int64Array::from_iter_values(objects.iter().map(value))) as ArrayRef
        };
        let floats = |value: fn(&Object) -> f64| {
            let known = |object| Some(value(object)).filter(|value| !value.is_nan());
            Arc::new(Float64Array::from_iter(objects.iter().map(known))) as ArrayRef
        };
        let mut columns = vec![
            integers(|it| it.id),
            floats(|it| it.position.ra_deg()),
            floats(|it| it.position.dec_deg()),
        ];
        if self.is_tallied {
            let tallies: [_; TALLIES.len()] =
                [integers(|it| it.detections), floats(|it| it.times[0]), floats(|it| it.times[1])];
            columns.extend(tallies);
        }
        let rows = UInt32Array::from_iter(objects.iter().map(|object| object.stored_row));
        for own in &self.columns[columns.len()..] {
            columns.push(match own.is_empty() {
                true => new_null_array(own.data_type(), objects.len()),
                false => take(own, &rows, None).map_err(Error::internal)?,
            });
        }
        Ok(columns)
    }

    /// The same as the rows of a batch of their own, for a companion with this `layout`.
    pub fn run_of(&self, objects: &[Object], layout: &Layout) -> Result<Run> {
        let keys =
            UInt64Array::from_iter_values(objects.iter().map(|object| object.position.key()));
        let (order, mut columns) = (sort::order(keys.values()), self.columns_of(objects)?);
        let places = UInt64Array::from_iter_values(0..objects.len() as u64);
        columns.extend([keys, places].map(|column| Arc::new(column) as ArrayRef));
        let rows = RecordBatch::try_new(layout.segment_schema(), columns);
        Run::new(rows.map_err(Error::internal)?, order, Arc::default())
    }
}
