//! Reading segments with the lasting ids of their objects, in the place of what they store.
//!
//! A log segment has [numbers](ObjectNumbers) for the objects that its own group founded. And any
//! segment may have the ids of objects that have since been [merged](Merges) into others.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::datatypes::UInt64Type;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Merges, ObjectNumbers, Segment, Version};
use skyweave_store::{IdSet, Outline, SegmentId, Selection};

use crate::unit::slices_of;
use crate::{Merged, Segments, Side, Slice, Task, Unit};

impl Task {
    /// The `merges` that the rows of a side's `slice` are to show, if it is old enough for any. It is of this `segment`.
    pub(crate) fn merges_for(
        &self,
        (side, slice): (Side, &Slice),
        segment: &Segment,
        merges: &Merges,
    ) -> Option<Box<Merged>> {
        let layout = self.layout(side);
        let column = slice.stored(merges.column, layout);
        let column = column.filter(|_| segment.lacks_merges_through(merges.through))?;
        let version_column =
            slice.stored(layout.version(), layout).filter(|_| slice.has_version_column());
        let merges = Merges { column, applied: segment.merged_through, ..merges.clone() };
        Some(Box::new(Merged { merges, version_column }))
    }
}

/// The segments of some units, as a query must see them.
pub struct WithObjectIds<'a> {
    stored: &'a dyn Segments,
    numbers: HashMap<SegmentId, ObjectNumbers>,
    merged: HashMap<SegmentId, (&'a Slice, &'a Merged)>,
}

impl<'a> WithObjectIds<'a> {
    /// Reads the segments of `units` from `stored`.
    pub fn new(stored: &'a dyn Segments, units: &'a [Unit]) -> Self {
        let (mut numbers, mut merged) = (HashMap::new(), HashMap::new());
        for (_, slice) in slices_of(units) {
            numbers
                .extend(slice.numbering.as_ref().and_then(|of| Some((slice.segment, of.objects?))));
            merged.extend(slice.merged.as_deref().map(|of| (slice.segment, (slice, of))));
        }
        Self { stored, numbers, merged }
    }

    fn numbers_in(&self, segment: SegmentId, column: usize) -> Option<&ObjectNumbers> {
        self.numbers.get(&segment).filter(|numbers| numbers.column == column)
    }

    fn merged_in(&self, segment: SegmentId, column: usize) -> Option<(&Slice, &Merged)> {
        self.merged.get(&segment).copied().filter(|(_, merged)| merged.merges.column == column)
    }

    /// Some `columns` of a segment, given a way to `read` the same rows of any of them.
    fn with_ids(
        &self,
        segment: SegmentId,
        columns: &[usize],
        read: impl Fn(&[usize]) -> Result<Vec<ArrayRef>>,
    ) -> Result<Vec<ArrayRef>> {
        let mut arrays = read(columns)?;
        if self.numbers.is_empty() && self.merged.is_empty() {
            return Ok(arrays);
        }
        for (array, &column) in arrays.iter_mut().zip(columns) {
            if let Some(numbers) = self.numbers_in(segment, column) {
                *array = numbers.ids(array)?;
            }
            if let Some((slice, merged)) = self.merged_in(segment, column) {
                let batches = merged.version_column.map(|column| read(&[column])).transpose()?;
                *array =
                    after_merges(array, batches.iter().flatten().next(), slice, &merged.merges)?;
            }
        }
        Ok(arrays)
    }
}

/// What has become of the objects with these `ids`, in rows of `slice` that are of these `batches`.
fn after_merges(
    ids: &ArrayRef,
    batches: Option<&ArrayRef>,
    slice: &Slice,
    merges: &Merges,
) -> Result<ArrayRef> {
    let misshapen = || Error::internal("a segment with objects is misshapen");
    let batches =
        batches.map(|of| of.as_primitive_opt::<UInt64Type>().ok_or_else(misshapen)).transpose()?;
    let version = |row: usize| match (batches, &slice.numbering) {
        (None, _) => slice.versions.oldest,
        (Some(versions), None) => Version(versions.value(row)),
        (Some(numbers), Some(numbering)) => {
            numbering.version(numbers.value(row)).unwrap_or_default()
        }
    };
    Ok(merges.corrected(ids, version))
}

/// Every duplicate that may have become one of `ids`, however many merges that took.
fn duplicates_of(ids: &IdSet, merges: &Merges) -> Option<IdSet> {
    let kept = Int64Array::from_iter_values(merges.all.iter().map(|merge| merge.kept));
    let duplicate = |row: u32| merges.all[row as usize].duplicate;
    let (mut rows, mut found) = (ids.rows_in(&kept), BTreeSet::new());
    let mut all = None;
    loop {
        let count = found.len();
        found.extend(rows.into_iter().map(duplicate));
        if found.len() == count {
            return all;
        }
        all = IdSet::of(&Int64Array::from_iter_values(found.iter().copied()));
        rows = all.as_ref()?.rows_in(&kept);
    }
}

impl Segments for WithObjectIds<'_> {
    fn read(&self, segment: SegmentId, columns: &[usize]) -> Result<Vec<ArrayRef>> {
        self.with_ids(segment, columns, |columns| self.stored.read(segment, columns))
    }

    fn read_some(
        &self,
        segment: SegmentId,
        columns: &[usize],
        selection: &Selection,
    ) -> Result<Vec<ArrayRef>> {
        self.with_ids(segment, columns, |columns| {
            self.stored.read_some(segment, columns, selection)
        })
    }

    fn read_once(
        &self,
        segment: SegmentId,
        columns: &[usize],
        selection: &Selection,
    ) -> Result<Vec<ArrayRef>> {
        self.with_ids(segment, columns, |columns| {
            self.stored.read_once(segment, columns, selection)
        })
    }

    fn rows_with(&self, segment: SegmentId, column: usize, ids: &IdSet) -> Result<Vec<u32>> {
        let merged = self.merged_in(segment, column);
        // To find the duplicates costs as much as to read so many rows.
        let is_small =
            |(slice, of): (&Slice, &Merged)| slice.rows.end as usize <= of.merges.all.len();
        if self.numbers_in(segment, column).is_some() || merged.is_some_and(is_small) {
            return Ok(ids.rows_in(&self.read(segment, &[column])?[0]));
        }
        let mut rows = self.stored.rows_with(segment, column, ids)?;
        if let Some(duplicates) = merged.and_then(|(_, merged)| duplicates_of(ids, &merged.merges))
        {
            rows.extend(self.stored.rows_with(segment, column, &duplicates)?);
            rows.sort_unstable();
            rows.dedup();
        }
        Ok(rows)
    }

    fn outline(&self, segment: SegmentId, column: usize) -> Result<Option<Arc<Outline>>> {
        if self.numbers_in(segment, column).is_some() {
            return Ok(Outline::of(&self.read(segment, &[column])?[0]).map(Arc::new));
        }
        let stored = self.stored.outline(segment, column)?;
        if self.merged_in(segment, column).is_none() {
            return Ok(stored);
        }
        // Any block may now have any id, but the column's index still finds them.
        Ok(stored.map(|stored| {
            let [least, greatest] = [0, u64::MAX].map(|bound| vec![bound; stored.least.len()]);
            Arc::new(Outline { least, greatest, strip_edges: None, ..Outline::clone(&stored) })
        }))
    }

    fn check_wanted(&self) -> Result<()> {
        self.stored.check_wanted()
    }
}
