//! Left rows that a gateway has in memory, cut into segments that travel with their requests.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch, UInt32Array, UInt64Array};
use arrow::compute::{concat, concat_batches, sort_to_indices, take_record_batch};
use arrow::datatypes::UInt64Type;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Segment, Snapshot, Version, Versions};
use skyweave_sky::{Cell, Key, Radius, Tiling, margin_copies, rows_in};
use skyweave_store::{SegmentId, StagingId, nameless};

use crate::pace::widest_bytes;
use crate::{PIECE_BYTES, Side, Task};

/// A gateway holds no more than this of a match's left rows, or of their copies, or of the answers
/// that are to meet. Past that, the nodes fetch each other's rows instead.
pub const MOST_SPREAD_BYTES: usize = 2 * PIECE_BYTES;

/// One row may reach a thousand cells, so the copies are counted after each so many rows.
const ROWS_PER_COUNT: usize = 256;

/// A segment for each of some cells.
///
/// They are made from rows in the order of their keys. The columns are [`Task::columns_carried`], and
/// then each row's key, place and version.
#[derive(Default)]
pub struct Carried {
    /// The segments, as the left source of a plan.
    pub snapshot: Snapshot,
    /// The rows of each.
    pub rows: HashMap<SegmentId, RecordBatch>,
}

impl Carried {
    /// The answer to a [search for left rows](crate::Plan::left_rows), in order.
    pub fn in_order(search: &Task, batches: &[RecordBatch]) -> Result<RecordBatch> {
        let rows = concat_batches(search.schema(), batches).map_err(Error::internal)?;
        let order = sort_to_indices(rows.column(rows.num_columns() - 3), None, None);
        let rows = order.and_then(|order| take_record_batch(&rows, &order));
        nameless(rows.map_err(Error::internal)?.columns().to_vec())
    }

    /// The same from whole `segments` of one `version`, which are in order and have the left side's columns.
    pub fn end_to_end(
        task: &Task,
        segments: &[RecordBatch],
        version: Version,
    ) -> Result<RecordBatch> {
        let layout = task.layout(Side::Left);
        let join = |column: usize| {
            let parts = Vec::from_iter(segments.iter().map(|rows| rows.column(column).as_ref()));
            concat(&parts).map_err(Error::internal)
        };
        let carried = task.columns_carried().into_iter().chain([layout.key(), layout.place()]);
        let mut columns = carried.map(join).collect::<Result<Vec<_>>>()?;
        columns.push(Arc::new(UInt64Array::from_value(version.0, columns[0].len())));
        nameless(columns)
    }

    /// Each of `rows` in its home only.
    pub fn at_home(rows: &RecordBatch, versions: Versions, tiling: &Tiling) -> Self {
        Self::cut(
            rows,
            versions,
            homes(keys_of(rows), tiling).map(|(cell, keys)| (cell, keys.len())),
        )
    }

    /// Each of `rows` in every cell that may have a row within `radius`, unless that is too much.
    pub fn spread(
        rows: &RecordBatch,
        versions: Versions,
        tiling: &Tiling,
        radius: Radius,
    ) -> Result<Option<Self>> {
        let row_bytes: usize = rows.columns().iter().map(|column| widest_bytes(column)).sum();
        let (mut of_cells, mut first, mut copies) = (BTreeMap::<Cell, Vec<u32>>::new(), 0, 0);
        for (home, keys) in homes(keys_of(rows), tiling) {
            for keys in keys.chunks(ROWS_PER_COUNT) {
                of_cells.entry(home).or_default().extend(first..first + keys.len() as u32);
                for of_cell in margin_copies(keys, tiling, radius).chunk_by(|a, b| a.0 == b.0) {
                    // A survey goes by this test, so no other cell may be needed.
                    if of_cell[0].0.may_be_within(radius.angle(), home) {
                        let copied = of_cell.iter().map(|&(_, row)| first + row as u32);
                        of_cells.entry(of_cell[0].0).or_default().extend(copied);
                        copies += of_cell.len();
                    }
                }
                if copies * row_bytes > MOST_SPREAD_BYTES {
                    return Ok(None);
                }
                first += keys.len() as u32;
            }
        }
        let order = UInt32Array::from(Vec::from_iter(of_cells.values().flatten().copied()));
        let rows = take_record_batch(rows, &order).map_err(Error::internal)?;
        Ok(Some(Self::cut(&rows, versions, of_cells.iter().map(|(cell, of)| (*cell, of.len())))))
    }

    /// The cells that have rows, in order.
    pub fn cells(&self) -> Vec<Cell> {
        self.snapshot.segments.iter().map(|segment| segment.cell).collect()
    }

    /// Gives each cell its count of the next `rows`.
    fn cut(
        rows: &RecordBatch,
        versions: Versions,
        counts: impl Iterator<Item = (Cell, usize)>,
    ) -> Self {
        let (mut carried, staging, mut first) = (Self::default(), StagingId::fresh(), 0);
        carried.snapshot.versions = versions;
        for (cell, count) in counts {
            let (id, rows) = (staging.segment(first as u32), rows.slice(first, count));
            carried
                .snapshot
                .segments
                .insert(Segment { versions, ..Segment::saved(id, cell, &rows) });
            carried.rows.insert(id, rows);
            first += count;
        }
        carried
    }
}

fn keys_of(rows: &RecordBatch) -> &[Key] {
    rows.column(rows.num_columns() - 3).as_primitive::<UInt64Type>().values()
}

/// Each cell that is the home of any of `keys`, with those keys.
fn homes<'a>(mut keys: &'a [Key], tiling: &Tiling) -> impl Iterator<Item = (Cell, &'a [Key])> {
    std::iter::from_fn(move || {
        let home = tiling.home(*keys.first()?);
        Some((home, keys.split_off(..rows_in(keys, home.keys()).end)?))
    })
}
