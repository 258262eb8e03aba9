//! A run: one chunk of a batch, in order of key.

use arrow::array::{AsArray, RecordBatch};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::UInt64Type;
use skyweave_error::Result;
use skyweave_sky::{Cell, Key, rows_in};
use skyweave_store::Scratch;

/// Checked rows with the columns of a segment, in order of key.
#[derive(Clone)]
pub struct Run {
    pub(crate) rows: RecordBatch,
    pub(crate) keys: ScalarBuffer<Key>,
}

impl Run {
    pub(crate) fn new(rows: RecordBatch) -> Self {
        Self { keys: keys_of(&rows).clone(), rows }
    }

    /// The same run, moved to disk if `scratch` has no room for it in memory.
    pub fn kept_in(self, scratch: &Scratch) -> Result<Self> {
        scratch.keep(self.rows).map(Self::new)
    }

    /// How many of its rows are at home in `cell`.
    pub fn rows_in(&self, cell: Cell) -> u64 {
        rows_in(&self.keys, cell.keys()).len() as u64
    }
}

/// A segment's last column but one.
fn keys_of(rows: &RecordBatch) -> &ScalarBuffer<Key> {
    rows.column(rows.num_columns() - 2).as_primitive::<UInt64Type>().values()
}
