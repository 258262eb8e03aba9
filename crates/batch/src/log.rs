//! The rows of a log segment: putting a group's batches together, and taking them out again.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, UInt32Array, UInt64Array};
use arrow::compute::concat;
use arrow::datatypes::UInt64Type;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Numbering, Version};
use skyweave_store::nameless;

use crate::{Run, sort};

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

/// One `column` of all the `parts`, end to end.
pub(crate) fn gather(parts: &[Vec<ArrayRef>], column: usize) -> Result<ArrayRef> {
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

pub(crate) fn words(column: &ArrayRef) -> Result<&[u64]> {
    Ok(column.as_primitive_opt::<UInt64Type>().ok_or_else(misshapen)?.values())
}

pub(crate) fn misshapen() -> Error {
    Error::internal("a log segment is misshapen")
}
