//! A run: one chunk of a batch, in order of key.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, UInt32Array, new_null_array};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::UInt64Type;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Fingerprint, Layout};
use skyweave_sky::{Cell, Key, rows_in};
use skyweave_store::{Scratch, ScratchRows, batch_bytes};

use crate::Noted;
use crate::{as_type, columns_by_name, fingerprint, sort};

/// With more rows, the cost of sorting a column is in its values.
const MOST_ROWS_SORTED_LATE: usize = 512;

/// Checked rows with the columns of a segment, in order of key.
#[derive(Clone)]
pub struct Run {
    /// Copies of a run share this, for a wide table has many columns to count references to.
    rows: Arc<ScratchRows>,
    /// Their size, which for a wide table is worth counting only once.
    bytes: usize,
    /// The order that `rows` have yet to be put in. A [log segment](crate::log_of) sorts those of all
    /// its batches at once, which is far cheaper than sorting a hundred short columns for each.
    pending_order: Option<UInt32Array>,
    /// These may be a view of a file, and so are only good for counting rows.
    keys: ScalarBuffer<Key>,
    /// What kinds of value each of the catalog's columns has here.
    pub seen: Arc<Noted>,
}

impl Run {
    /// The run that has `rows` in this `order`.
    pub(crate) fn new(rows: RecordBatch, order: UInt32Array, seen: Arc<Noted>) -> Result<Self> {
        let key = key_column(rows.num_columns());
        let bytes = batch_bytes(&rows);
        if rows.num_rows() <= MOST_ROWS_SORTED_LATE {
            let keys = as_keys(&sort::arrange(rows.column(key), &order)?);
            let (rows, pending_order) = (Arc::new(rows.into()), Some(order));
            return Ok(Self { keys, rows, bytes, pending_order, seen });
        }
        let rows = arranged(rows, &order)?;
        let keys = as_keys(rows.column(key));
        Ok(Self { keys, rows: Arc::new(rows.into()), bytes, pending_order: None, seen })
    }

    pub(crate) fn rows_in_order(&self) -> Result<ScratchRows> {
        match &self.pending_order {
            Some(order) => Ok(arranged(self.rows.load()?, order)?.into()),
            None => Ok(ScratchRows::clone(&self.rows)),
        }
    }

    /// Its rows, of which only those with equal keys are sure to be in order.
    pub(crate) fn rows_in_any_order(&self) -> Result<RecordBatch> {
        self.rows.load()
    }

    /// The same run, which no longer shares any memory with the table that it was made from.
    pub fn detached(self) -> Result<Self> {
        Ok(Self { rows: self.rows_in_order()?.into(), pending_order: None, ..self })
    }

    /// The same run, moved to disk if `scratch` has no room for it in memory.
    pub fn kept_in(self, scratch: &Scratch) -> Result<Self> {
        let rows = scratch.keep(self.rows_in_order()?.load()?)?;
        let keys = as_keys(&rows.view_column(key_column(rows.num_columns()))?);
        Ok(Self {
            keys,
            bytes: rows.bytes(),
            rows: rows.into(),
            pending_order: None,
            seen: self.seen,
        })
    }

    /// Its keys, which are sure to be in order whatever has happened to the disk.
    pub fn checked_keys(&self) -> Result<ScalarBuffer<Key>> {
        if self.pending_order.is_some() {
            return Ok(self.keys.clone());
        }
        Ok(as_keys(&self.rows.load_column(key_column(self.rows.num_columns()))?))
    }

    /// The values in one of its columns, in any order.
    pub fn column(&self, column: usize) -> Result<ArrayRef> {
        self.rows.load_column(column)
    }

    /// The fingerprint that its rows would have with the columns of `layout`, unless those cannot
    /// hold exactly these values.
    pub fn fingerprint_as(&self, layout: &Layout) -> Result<Option<Fingerprint>> {
        let (schema, own, rows) = self.rows.load()?.into_parts();
        let key = key_column(own.len());
        let wanted = columns_by_name(&layout.schema);
        let mut columns = vec![None; layout.key()];
        for (field, values) in schema.fields().iter().zip(&own[..key]) {
            if values.logical_null_count() == rows {
                continue;
            }
            let Some(&column) = wanted.get(field.name().as_str()) else { return Ok(None) };
            let converted = as_type(values, layout.schema.field(column).data_type())?;
            if as_type(&converted, field.data_type())? != values.clone() {
                return Ok(None);
            }
            columns[column] = Some(converted);
        }
        let columns = Vec::from_iter(columns.into_iter().zip(layout.schema.fields()).map(
            |(values, field)| values.unwrap_or_else(|| new_null_array(field.data_type(), rows)),
        ));
        let places = own[key + 1].as_primitive::<UInt64Type>().values().to_vec();
        Ok(Some(fingerprint::at_places(&columns, layout.id, places)))
    }

    /// Its size and its keys, unless it is on disk.
    pub fn in_memory(&self) -> Option<(usize, &[Key])> {
        (!self.rows.is_spilled()).then(|| (self.bytes, &self.keys[..]))
    }

    /// Its size, wherever it is.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// How much of it is on disk.
    pub fn spilled_bytes(&self) -> usize {
        if self.rows.is_spilled() { self.bytes } else { 0 }
    }

    /// How many of its rows are at home in `cell`.
    pub fn rows_in(&self, cell: Cell) -> u64 {
        rows_in(&self.keys, cell.keys()).len() as u64
    }
}

/// Each column is let go as soon as it has been copied.
fn arranged(rows: RecordBatch, order: &UInt32Array) -> Result<RecordBatch> {
    let (schema, columns, _) = rows.into_parts();
    let columns = columns.into_iter().map(|column| sort::arrange(&column, order));
    RecordBatch::try_new(schema, columns.collect::<Result<_>>()?).map_err(Error::internal)
}

/// A segment's last column but one.
fn key_column(columns: usize) -> usize {
    columns - 2
}

fn as_keys(column: &ArrayRef) -> ScalarBuffer<Key> {
    column.as_primitive::<UInt64Type>().values().clone()
}
