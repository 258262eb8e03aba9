//! The rows of a log segment: putting a group's batches together, and taking them out again.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, UInt32Array, UInt64Array};
use arrow::compute::concat;
use arrow::datatypes::UInt64Type;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Layout, Numbering, Segment, Version, Versions};
use skyweave_store::{batch_bytes, nameless};

use crate::{Run, sort};

/// The log segment of `batches`, each of which comes as its runs. It is in order of key, and its
/// last column has the number of each row's batch.
pub fn log_of(batches: &[Vec<Run>]) -> Result<RecordBatch> {
    let mut parts = Vec::new();
    for (number, runs) in (0..).zip(batches) {
        for run in runs {
            let (_, mut columns, rows) = run.rows.load()?.into_parts();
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

/// The committed rows of some log segments, given every column of each, as one run to be cut.
///
/// A run ends with its keys and places. So the versions come before those, as if they were one more
/// column of the catalog, until [`as_flushed`] moves them.
pub fn run_of_logs(logs: &[(Segment, Vec<ArrayRef>)], layout: &Layout) -> Result<Run> {
    let committed = |(segment, columns): &(Segment, Vec<ArrayRef>)| {
        let is_sound = columns.len() == layout.version() + 1
            && columns.iter().all(|column| column.len() == segment.rows() as usize);
        let log = segment.log.as_ref().filter(|_| is_sound).ok_or_else(misshapen)?;
        let mut columns = committed_rows(columns, &log.numbering, |_| true)?;
        if let Some(numbers) = log.numbering.objects {
            let objects = columns.get_mut(numbers.column).ok_or_else(misshapen)?;
            *objects = numbers.ids(objects)?;
        }
        Ok(columns)
    };
    let mut columns = sorted_together(&logs.iter().map(committed).collect::<Result<Vec<_>>>()?)?;
    columns[layout.key()..].rotate_right(1);
    Ok(Run::new(nameless(columns)?, Arc::default()))
}

/// A segment that was cut from a [run of logs](run_of_logs), as it is to be stored.
pub fn as_flushed(segment: Segment, rows: RecordBatch) -> Result<(Segment, RecordBatch)> {
    let (_, mut columns, _) = rows.into_parts();
    let place = columns.len().checked_sub(3).ok_or_else(misshapen)?;
    let of_rows = columns.remove(place);
    let each = words(&of_rows)?.iter().map(|&version| Versions::only(Version(version)));
    let versions = each.reduce(Versions::spanning).ok_or_else(misshapen)?;
    columns.extend(versions.is_mixed().then_some(of_rows));
    let rows = nameless(columns)?;
    Ok((Segment { versions, bytes: batch_bytes(&rows) as u64, ..segment }, rows))
}

/// All the rows of `parts` in order of key, which is the third column from the end.
fn sorted_together(parts: &[Vec<ArrayRef>]) -> Result<Vec<ArrayRef>> {
    let width = parts.first().map(Vec::len).filter(|&width| width >= 3).ok_or_else(misshapen)?;
    let gather = |column: usize| {
        let pieces: Vec<&dyn Array> = parts.iter().map(|part| part[column].as_ref()).collect();
        concat(&pieces).map_err(Error::internal)
    };
    if let [only] = parts {
        return Ok(only.clone());
    }
    let order = sort::order(words(&gather(width - 3)?)?);
    (0..width).map(|column| sort::arrange(&gather(column)?, &order)).collect()
}

fn words(column: &ArrayRef) -> Result<&[u64]> {
    Ok(column.as_primitive_opt::<UInt64Type>().ok_or_else(misshapen)?.values())
}

fn misshapen() -> Error {
    Error::internal("a log segment is misshapen")
}
