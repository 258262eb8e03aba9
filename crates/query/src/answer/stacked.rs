//! Many small right slices, put end to end so that they can be filtered and joined as one.
//!
//! A field that is visited often has a segment for each visit until they are merged. Opening,
//! filtering and sizing each by itself costs many times more than its few rows do. The rows of a
//! stack are not in order of key, so in a join they must be the side that probes.

use std::collections::HashMap;
use std::iter::repeat_n;
use std::sync::Arc;

use arrow::array::{ArrayRef, UInt64Array};
use arrow::compute::concat;
use arrow::datatypes::UInt64Type;
use skyweave_error::{Error, Result};
use skyweave_sky::EVERY_KEY;
use skyweave_sky::join::rows_near;
use skyweave_store::{SegmentId, Selection, array_bytes};

use super::Job;
use super::run::{ROWS_PER_PICKED, values};
use crate::{Segments, Side, Slice};

/// Fewer slices than this are joined one by one.
const LEAST_SLICES: usize = 4;

/// A stack has no more than this, so that it stays in the processor's cache.
const MOST_BYTES: usize = 1 << 20;
const MOST_SLICES: usize = 256;

/// About what each column of each slice takes besides its values, until they have been joined up.
const BYTES_PER_ARRAY: usize = 200;

/// The rows of several slices, as one segment that exists only here.
pub(super) struct Stack<'a> {
    /// It names the first of their segments, but stands for all of them.
    pub(super) slice: Slice,
    /// How many slices it has.
    pub(super) count: usize,
    columns: HashMap<usize, ArrayRef>,
    segments: &'a dyn Segments,
}

impl<'a> Job<'a> {
    /// A stack of the first of `slices`, if several of those are small and alike. It has at least
    /// those of their rows that are near the left rows.
    pub(super) fn stack(&self, slices: &[Slice]) -> Result<Option<Stack<'a>>> {
        let (first, segments) = (&slices[0], self.right.segments);
        let will_do = |slice: &&Slice| {
            let is_whole =
                slice.keys == EVERY_KEY && slice.rows.start == 0 && slice.shown.is_none();
            let is_alike = slice.places == first.places && slice.numbering.is_none();
            is_whole && is_alike && !slice.has_blocks_to_choose()
        };
        let layout = self.task.layout(Side::Right);
        let [Some(key), Some(version)] =
            [layout.key(), layout.version()].map(|it| first.stored(it, layout))
        else {
            return Ok(None);
        };
        if slices.iter().take_while(will_do).nth(LEAST_SLICES - 1).is_none() {
            return Ok(None);
        }
        let mut wanted = self.task.columns_of(Side::Right, first);
        wanted.retain(|&column| column != version);
        let mut parts = vec![Vec::new(); wanted.len()];
        wanted.push(version);

        let (mut whole, mut versions, mut bytes, mut count) = (first.clone(), Vec::new(), 0, 0);
        for slice in slices.iter().take_while(will_do).take(MOST_SLICES) {
            let near = self.rows_to_stack(slice, key)?;
            if !near.is_empty() {
                let columns = &wanted[..parts.len() + usize::from(slice.has_version_column())];
                let arrays = segments.read_once(slice.segment, columns, &near)?;
                bytes += arrays.iter().map(|it| BYTES_PER_ARRAY + array_bytes(it)).sum::<usize>();
                if bytes > MOST_BYTES {
                    break;
                }
                match arrays.get(parts.len()) {
                    Some(stored) => versions.extend_from_slice(&values::<UInt64Type>(stored)?),
                    None => versions.extend(repeat_n(slice.versions.oldest.0, arrays[0].len())),
                }
                parts.iter_mut().zip(arrays).for_each(|(parts, array)| parts.push(array));
                whole.versions = whole.versions.spanning(slice.versions);
            }
            count += 1;
        }
        whole.rows = 0..versions.len() as u32;
        let mut columns = HashMap::from([(version, Arc::new(UInt64Array::from(versions)) as _)]);
        for (&column, parts) in wanted.iter().zip(&parts).filter(|_| !whole.rows.is_empty()) {
            // Dictionaries may have too many values together.
            let Ok(all) = concat(&Vec::from_iter(parts.iter().map(AsRef::as_ref))) else {
                return Ok(None);
            };
            columns.insert(column, all);
        }
        Ok((count > 0).then_some(Stack { slice: whole, count, columns, segments }))
    }

    /// The rows of a small `slice` that are near the left rows, if they are few and quick to find, or
    /// else all. Its keys are in the column with this number.
    fn rows_to_stack(&self, slice: &Slice, key: usize) -> Result<Selection> {
        let (all, rows) = (Selection::Rows(slice.rows.clone().collect()), slice.rows.len());
        if self.left.rows.len() > rows / ROWS_PER_PICKED {
            return Ok(all);
        }
        let keys = self.right.segments.read_once(slice.segment, &[key], &all)?;
        let keys = values::<UInt64Type>(&keys[0])?;
        let near = rows_near(self.left.points(), self.radius, &keys, rows / ROWS_PER_PICKED);
        Ok(near.map_or(all, |rows| Selection::Rows(rows.into())))
    }
}

impl Segments for Stack<'_> {
    fn read(&self, _: SegmentId, columns: &[usize]) -> Result<Vec<ArrayRef>> {
        let found: Option<_> = columns.iter().map(|it| self.columns.get(it).cloned()).collect();
        found.ok_or_else(|| Error::internal("a column was not stacked"))
    }

    fn check_wanted(&self) -> Result<()> {
        self.segments.check_wanted()
    }
}
