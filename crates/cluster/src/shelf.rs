//! Reading a unit's segments from the disk, from its request, or from other nodes' replies.

use std::cell::RefCell;
use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use skyweave_error::{Error, Result};
use skyweave_query::{Piece, Segments, Task, Unit};
use skyweave_store::{SegmentId, Store};

/// Segments from other nodes, each with the numbers of the columns that were fetched, in order.
pub(crate) type Fetched = HashMap<SegmentId, (Vec<usize>, RecordBatch)>;

/// Everywhere that the segments of some units are.
pub(crate) struct Shelf {
    store: Option<Arc<Store>>,
    carried: HashMap<SegmentId, RecordBatch>,
    fetched: Fetched,
    /// The columns that have been read from the store so far.
    in_use: RefCell<HashMap<SegmentId, HashMap<usize, ArrayRef>>>,
}

impl Shelf {
    pub(crate) fn new(
        store: Option<Arc<Store>>,
        carried: HashMap<SegmentId, RecordBatch>,
        fetched: Fetched,
    ) -> Self {
        Self { store, carried, fetched, in_use: RefCell::default() }
    }

    /// The piece for `units`, if all that it was made from is still sound when it is done.
    pub(crate) fn answer(self, task: &Task, units: &[Unit]) -> Result<Piece> {
        let piece = task.answer(units, &self);
        if let Some(store) = &self.store {
            for (segment, columns) in self.in_use.take() {
                store.confirm(segment, &columns.into_keys().collect::<Vec<_>>())?;
            }
        }
        piece
    }

    fn stored(
        &self,
        store: &Store,
        segment: SegmentId,
        columns: &[usize],
    ) -> Result<Vec<ArrayRef>> {
        let mut in_use = self.in_use.borrow_mut();
        let known = in_use.entry(segment).or_default();
        if !columns.iter().all(|column| known.contains_key(column)) {
            known.extend(columns.iter().copied().zip(store.read(segment, columns)?));
        }
        Ok(columns.iter().map(|column| known[column].clone()).collect())
    }
}

impl Segments for Shelf {
    fn read(&self, segment: SegmentId, columns: &[usize]) -> Result<Vec<ArrayRef>> {
        let found = if let Some(rows) = self.carried.get(&segment) {
            columns.iter().map(|&column| rows.columns().get(column).cloned()).collect()
        } else if let Some((present, rows)) = self.fetched.get(&segment) {
            let find = |column| rows.columns().get(present.binary_search(column).ok()?).cloned();
            columns.iter().map(find).collect()
        } else if let Some(store) = &self.store {
            return self.stored(store, segment, columns);
        } else {
            None
        };
        found.ok_or_else(|| Error::internal(format!("segment {segment} came without a column")))
    }
}
