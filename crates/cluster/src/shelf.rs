//! Reading a unit's segments from the disk, from its request, or from other nodes' replies.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use skyweave_error::{Error, Result};
use skyweave_query::Segments;
use skyweave_store::{SegmentId, Store};

/// Segments from other nodes, each with the numbers of the columns that were fetched, in order.
pub(crate) type Fetched = HashMap<SegmentId, (Vec<usize>, RecordBatch)>;

/// Everywhere that the segments of some units are.
#[derive(Default)]
pub(crate) struct Shelf {
    pub(crate) store: Option<Arc<Store>>,
    pub(crate) carried: HashMap<SegmentId, RecordBatch>,
    pub(crate) fetched: Fetched,
}

impl Segments for Shelf {
    fn read(&self, segment: SegmentId, columns: &[usize]) -> Result<Vec<ArrayRef>> {
        let found = if let Some(rows) = self.carried.get(&segment) {
            columns.iter().map(|&column| rows.columns().get(column).cloned()).collect()
        } else if let Some((present, rows)) = self.fetched.get(&segment) {
            columns
                .iter()
                .map(|column| rows.columns().get(present.binary_search(column).ok()?).cloned())
                .collect()
        } else if let Some(store) = &self.store {
            return store.read(segment, columns);
        } else {
            None
        };
        found.ok_or_else(|| Error::internal(format!("segment {segment} came without a column")))
    }
}
