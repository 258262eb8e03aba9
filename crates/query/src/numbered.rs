//! Reading log segments with the lasting ids of their objects, in the place of what they store.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::ArrayRef;
use skyweave_error::Result;
use skyweave_ledger::ObjectNumbers;
use skyweave_store::{IdSet, Outline, SegmentId, Selection};

use crate::unit::slices_of;
use crate::{Segments, Unit};

/// The segments of some units, as a query must see them.
pub struct WithObjectIds<'a> {
    stored: &'a dyn Segments,
    numbers: HashMap<SegmentId, ObjectNumbers>,
}

impl<'a> WithObjectIds<'a> {
    /// Reads the segments of `units` from `stored`.
    pub fn new(stored: &'a dyn Segments, units: &[Unit]) -> Self {
        let numbers = slices_of(units)
            .filter_map(|(_, slice)| Some((slice.segment, slice.numbering.as_ref()?.objects?)));
        Self { stored, numbers: numbers.collect() }
    }

    fn has_objects(&self, segment: SegmentId, column: usize) -> bool {
        self.numbers.get(&segment).is_some_and(|numbers| numbers.column == column)
    }

    fn with_ids(
        &self,
        segment: SegmentId,
        columns: &[usize],
        mut arrays: Vec<ArrayRef>,
    ) -> Result<Vec<ArrayRef>> {
        if let Some(numbers) = self.numbers.get(&segment) {
            for (array, &column) in arrays.iter_mut().zip(columns) {
                if column == numbers.column {
                    *array = numbers.ids(array)?;
                }
            }
        }
        Ok(arrays)
    }
}

impl Segments for WithObjectIds<'_> {
    fn read(&self, segment: SegmentId, columns: &[usize]) -> Result<Vec<ArrayRef>> {
        self.with_ids(segment, columns, self.stored.read(segment, columns)?)
    }

    fn read_some(
        &self,
        segment: SegmentId,
        columns: &[usize],
        selection: &Selection,
    ) -> Result<Vec<ArrayRef>> {
        self.with_ids(segment, columns, self.stored.read_some(segment, columns, selection)?)
    }

    fn read_once(
        &self,
        segment: SegmentId,
        columns: &[usize],
        selection: &Selection,
    ) -> Result<Vec<ArrayRef>> {
        self.with_ids(segment, columns, self.stored.read_once(segment, columns, selection)?)
    }

    fn rows_with(&self, segment: SegmentId, column: usize, ids: &IdSet) -> Result<Vec<u32>> {
        if self.has_objects(segment, column) {
            return Ok(ids.rows_in(&self.read(segment, &[column])?[0]));
        }
        self.stored.rows_with(segment, column, ids)
    }

    fn outline(&self, segment: SegmentId, column: usize) -> Result<Option<Arc<Outline>>> {
        if self.has_objects(segment, column) {
            return Ok(Outline::of(&self.read(segment, &[column])?[0]).map(Arc::new));
        }
        self.stored.outline(segment, column)
    }

    fn check_wanted(&self) -> Result<()> {
        self.stored.check_wanted()
    }
}
