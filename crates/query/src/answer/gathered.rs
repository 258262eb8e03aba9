//! Many small left slices, sorted together so that they can be matched as one.
//!
//! A cell has a segment for each visit until they are merged. To join each left one with each right
//! one would cost as the square of their number.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, UInt64Array};
use arrow::compute::interleave;
use skyweave_error::{Error, Result};
use skyweave_ledger::Version;
use skyweave_store::SegmentId;

use super::run::Run;
use super::stored::Stored;
use super::{COLUMNS_PER_PIECE, PIECE_BYTES};
use crate::unit::are_of_a_kind;
use crate::{Segments, Side, Slice, Task, Unit};

/// Fewer joins of one slice with another than this cost less than sorting their rows.
const LEAST_JOINS: usize = 64;

/// A slice with more rows than this is worth a join of its own with each right slice.
const MOST_ROWS_OF_A_SMALL_SLICE: usize = 2000;

/// `alike`, which search the same slices, in groups that are each to be answered as one unit.
pub(super) fn groups(alike: &[Unit]) -> impl Iterator<Item = &[Unit]> {
    let is_small = |unit: &Unit| unit.left.rows.len() <= MOST_ROWS_OF_A_SMALL_SLICE;
    let small = alike.chunk_by(move |a, b| are_of_a_kind(a, b) && is_small(a) && is_small(b));
    small.flat_map(|units| {
        let right = units[0].right.len();
        units.chunks(if right > 1 && units.len() * right >= LEAST_JOINS { units.len() } else { 1 })
    })
}

/// The left rows of several units, as one segment that exists only here.
pub(super) struct Gathered<'a> {
    /// Its left slice names the first of their segments, but stands for all of them.
    pub(super) unit: Unit,
    columns: HashMap<usize, ArrayRef>,
    segments: &'a dyn Segments,
}

impl<'a> Gathered<'a> {
    /// None if their rows or their columns would take more memory than a piece.
    pub(super) fn of(
        task: &Task,
        units: &[Unit],
        segments: &'a dyn Segments,
    ) -> Result<Option<Self>> {
        let columns_read = task.columns_read(Side::Left);
        if units.len() * columns_read.len() > COLUMNS_PER_PIECE {
            return Ok(None);
        }
        let open = |unit| Run::unfiltered(task, unit, segments);
        let runs = units.iter().map(|unit| open(&unit.left)).collect::<Result<Vec<_>>>()?;
        // Each row's key and version, and where it is.
        let mut rows = Vec::new();
        for (number, run) in runs.iter().enumerate() {
            let (versions, of_rows, mut shown) = (run.slice.versions, run.versions()?, None);
            run.keep_shown(&mut shown)?;
            for (row, &key) in run.points().keys.iter().enumerate() {
                let version = of_rows.as_ref().map_or(versions.oldest, |of| Version(of[row]));
                if shown.as_ref().is_none_or(|shown| shown[row]) {
                    rows.push((key, version, (number, row)));
                }
            }
        }
        rows.sort_unstable();
        let order: Vec<_> = rows.iter().map(|&(.., place)| place).collect();
        let versions = UInt64Array::from_iter_values(rows.iter().map(|(_, version, _)| version.0));

        let mut columns =
            HashMap::from([(task.layout(Side::Left).version(), Arc::new(versions) as _)]);
        let mut bytes = 0;
        for column in columns_read {
            let stored = runs.iter().map(|run| run.stored(column)).collect::<Result<Vec<_>>>()?;
            bytes += stored.iter().map(Stored::bytes).sum::<usize>();
            if bytes > PIECE_BYTES {
                return Ok(None);
            }
            let arrays = stored.iter().map(|it| it.convert(it.values.clone()));
            let arrays = arrays.collect::<Result<Vec<_>>>()?;
            let arrays: Vec<&dyn Array> = arrays.iter().map(AsRef::as_ref).collect();
            columns.insert(column, interleave(&arrays, &order).map_err(Error::internal)?);
        }
        let first = &units[0].left;
        let versions = units.iter().fold(first.versions, |all, of| all.spanning(of.left.versions));
        let rows = 0..rows.len() as u32;
        let left = Slice {
            versions,
            shown: None,
            rows,
            places: None,
            numbering: None,
            merged: None,
            ..first.clone()
        };
        Ok(Some(Self { unit: Unit { left, ..units[0].clone() }, columns, segments }))
    }
}

impl Segments for Gathered<'_> {
    fn read(&self, _: SegmentId, columns: &[usize]) -> Result<Vec<ArrayRef>> {
        let found: Option<_> = columns.iter().map(|of| self.columns.get(of).cloned()).collect();
        found.ok_or_else(|| Error::internal("a column was not gathered"))
    }

    fn check_wanted(&self) -> Result<()> {
        self.segments.check_wanted()
    }
}
