//! The rows of a log segment: putting a group's batches together, and taking them out again.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, UInt32Array, UInt64Array};
use arrow::compute::concat;
use arrow::datatypes::UInt64Type;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Layout, Numbering, Segment, Version, Versions};
use skyweave_sky::rows_in;
use skyweave_store::nameless;

use crate::{Area, Recipe, Recut, Run, sort};

/// The log segment of `batches`, each of which comes as its runs. It is in order of key, and its
/// last column has the number of each row's batch.
pub fn log_of(batches: &[Vec<Run>]) -> Result<RecordBatch> {
    let (mut parts, is_alone) = (Vec::new(), batches.iter().flatten().count() == 1);
    for (number, runs) in (0..).zip(batches) {
        for run in runs {
            let rows = if is_alone { run.rows_in_order()?.load() } else { run.rows_in_any_order() };
            let (_, mut columns, rows) = rows?.into_parts();
            columns.push(Arc::new(UInt64Array::from_value(number, rows)));
            parts.push(columns);
        }
    }
    nameless(sorted_together(&parts)?)
}

/// Those rows of a log segment whose batches were committed, with a version that `is_wanted`.
/// The last of the `columns` has the numbers of their batches, and is given their versions instead.
pub fn committed_rows(
    columns: &[ArrayRef],
    numbering: &Numbering,
    is_wanted: impl Fn(Version) -> bool,
) -> Result<Vec<ArrayRef>> {
    let (numbers, others) = columns.split_last().ok_or_else(misshapen)?;
    let versions = words(numbers)?.iter().map(|&number| numbering.version(number));
    let wanted = (0..).zip(versions).filter_map(|(row, version): (u32, _)| {
        version.filter(|&version| is_wanted(version)).map(|version| (row, version.0))
    });
    let (rows, versions): (Vec<u32>, Vec<u64>) = wanted.unzip();
    let (is_all, rows) = (rows.len() == numbers.len(), UInt32Array::from(rows));
    let kept = |column: &ArrayRef| {
        if is_all { Ok(column.clone()) } else { sort::arrange(column, &rows) }
    };
    others.iter().map(kept).chain([Ok(Arc::new(UInt64Array::from(versions)) as _)]).collect()
}

impl Recipe {
    /// Whether its old segments are log segments, whose rows are to be moved to their cells.
    pub fn is_flush(&self) -> bool {
        self.old.iter().any(|old| old.log.is_some())
    }

    /// The cells of the new segments, each with its margin.
    pub fn areas(&self) -> impl Iterator<Item = Area> {
        self.new.iter().map(|&(cell, _)| Area { cell, rim: Some(self.layout.margin) })
    }

    /// The new segments of a flush that have any rows. Each log segment gives every column of its
    /// rows in the [areas](Self::areas), or else no columns. Any further rows make no difference.
    pub fn flush(&self, excerpts: Vec<Vec<ArrayRef>>) -> Result<Vec<Recut>> {
        let layout = &self.layout;
        let parts = self.old.iter().zip(excerpts).filter(|(_, columns)| !columns.is_empty());
        let parts = parts.map(|(log, columns)| committed(log, &columns, layout));
        let parts = parts.collect::<Result<Vec<_>>>()?;
        if parts.is_empty() {
            return Ok(Vec::new());
        }
        let (keys, versions) = (gather(&parts, layout.key())?, gather(&parts, layout.version())?);
        let order = sort::order(words(&keys)?);
        let sorted = sort::arrange(&keys, &order)?;
        let (keys, versions, mut cuts) = (words(&sorted)?, words(&versions)?, Vec::new());
        for (area, &(cell, id)) in self.areas().zip(&self.new) {
            let rows = area.finder()(keys).into_iter().map(|row| order.value(row as usize));
            let rows = UInt32Array::from_iter_values(rows);
            let each = rows.values().iter().map(|&row| Version(versions[row as usize]));
            if let Some(versions) = each.map(Versions::only).reduce(Versions::spanning) {
                let counts = (rows_in(keys, cell.keys()).len(), rows.len());
                cuts.push((rows, Recut::begin((cell, id), versions, counts, layout)));
            }
        }
        for number in 0..=layout.version() {
            let column = gather(&parts, number)?;
            for (rows, new) in &mut cuts {
                if number < layout.version() || new.versions.is_mixed() {
                    new.push(sort::arrange(&column, rows)?)?;
                }
            }
        }
        Ok(cuts.into_iter().map(|(_, new)| new).collect())
    }
}

/// Those of some rows of a log `segment` that were committed, given every column of them.
fn committed(segment: &Segment, columns: &[ArrayRef], layout: &Layout) -> Result<Vec<ArrayRef>> {
    let is_sound = columns.len() == layout.version() + 1;
    let log = segment.log.as_ref().filter(|_| is_sound).ok_or_else(misshapen)?;
    let mut columns = committed_rows(columns, &log.numbering, |_| true)?;
    if let Some(numbers) = log.numbering.objects {
        let objects = columns.get_mut(numbers.column).ok_or_else(misshapen)?;
        *objects = numbers.ids(objects)?;
    }
    Ok(columns)
}

/// One `column` of all the `parts`, end to end.
fn gather(parts: &[Vec<ArrayRef>], column: usize) -> Result<ArrayRef> {
    let pieces: Vec<&dyn Array> = parts.iter().map(|part| part[column].as_ref()).collect();
    concat(&pieces).map_err(Error::internal)
}

/// All the rows of `parts` in order of key, which is the third column from the end.
/// A lone part must be in order already.
fn sorted_together(parts: &[Vec<ArrayRef>]) -> Result<Vec<ArrayRef>> {
    let width = parts.first().map(Vec::len).filter(|&width| width >= 3).ok_or_else(misshapen)?;
    if let [only] = parts {
        return Ok(only.clone());
    }
    let order = sort::order(words(&gather(parts, width - 3)?)?);
    (0..width).map(|column| sort::arrange(&gather(parts, column)?, &order)).collect()
}

fn words(column: &ArrayRef) -> Result<&[u64]> {
    Ok(column.as_primitive_opt::<UInt64Type>().ok_or_else(misshapen)?.values())
}

fn misshapen() -> Error {
    Error::internal("a log segment is misshapen")
}
