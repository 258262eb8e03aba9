//! A run: one chunk of a batch, in order of key.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::UInt64Type;
use skyweave_error::Result;
use skyweave_ledger::Seen;
use skyweave_sky::{Cell, Key, rows_in};
use skyweave_store::{Scratch, ScratchRows};

/// Checked rows with the columns of a segment, in order of key.
#[derive(Clone)]
pub struct Run {
    pub(crate) rows: ScratchRows,
    /// These may be a view of a file, and so are only good for counting rows.
    keys: ScalarBuffer<Key>,
    /// What kinds of value each of the catalog's columns has here.
    pub seen: Arc<[Seen]>,
}

impl Run {
    pub(crate) fn new(rows: RecordBatch, seen: Arc<[Seen]>) -> Self {
        Self { keys: as_keys(rows.column(key_column(rows.num_columns()))), rows: rows.into(), seen }
    }

    /// The same run, moved to disk if `scratch` has no room for it in memory.
    pub fn kept_in(self, scratch: &Scratch) -> Result<Self> {
        let rows = scratch.keep(self.rows.load()?)?;
        let keys = as_keys(&rows.view_column(key_column(rows.num_columns()))?);
        Ok(Self { keys, rows, seen: self.seen })
    }

    /// Its keys, which are sure to be in order whatever has happened to the disk.
    pub(crate) fn checked_keys(&self) -> Result<ScalarBuffer<Key>> {
        Ok(as_keys(&self.rows.load_column(key_column(self.rows.num_columns()))?))
    }

    /// How much of it is on disk.
    pub fn spilled_bytes(&self) -> usize {
        if self.rows.is_spilled() { self.rows.bytes() } else { 0 }
    }

    /// How many of its rows are at home in `cell`.
    pub fn rows_in(&self, cell: Cell) -> u64 {
        rows_in(&self.keys, cell.keys()).len() as u64
    }
}

/// A segment's last column but one.
fn key_column(columns: usize) -> usize {
    columns - 2
}

fn as_keys(column: &ArrayRef) -> ScalarBuffer<Key> {
    column.as_primitive::<UInt64Type>().values().clone()
}
