//! Reading a unit's segments from the disk, from its request, or from other nodes' replies.

use std::cell::RefCell;
use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use skyweave_error::{Error, Result};
use skyweave_query::{Piece, Segments, Task, Unit};
use skyweave_store::{Reading, Scratch, SegmentId, Store};
use tokio_util::sync::CancellationToken;

use crate::lane::Lane;

/// Segments from other nodes, each with the numbers of the columns that were fetched, in order.
pub(crate) type Fetched = HashMap<SegmentId, (Vec<usize>, Arc<Kept>)>;

/// Rows in scratch space. Whatever is made of them is sound only if `scratch` then confirms them.
pub(crate) struct Kept {
    pub(crate) rows: RecordBatch,
    pub(crate) scratch: Scratch,
}

impl Kept {
    pub(crate) fn new(rows: RecordBatch, scratch: Scratch) -> Result<Arc<Self>> {
        Ok(Arc::new(Self { rows: scratch.keep(rows)?, scratch }))
    }
}

/// Everywhere that the segments of some units are.
pub(crate) struct Shelf {
    store: Option<Arc<Store>>,
    carried: HashMap<SegmentId, RecordBatch>,
    fetched: Fetched,
    /// The columns that have been read from the store so far.
    in_use: RefCell<HashMap<(SegmentId, usize), ArrayRef>>,
    readings: RefCell<Vec<Reading>>,
    abandoned: CancellationToken,
}

impl Shelf {
    pub(crate) fn new(
        store: Option<Arc<Store>>,
        carried: HashMap<SegmentId, RecordBatch>,
        fetched: Fetched,
    ) -> Self {
        let (in_use, readings, abandoned) = Default::default();
        Self { store, carried, fetched, in_use, readings, abandoned }
    }

    /// The piece for `units`, made in a turn of `lane`. Dropping this stops it at its next slice.
    pub(crate) async fn answer(
        self,
        lane: Lane,
        task: Arc<Task>,
        units: Vec<Unit>,
    ) -> Result<Piece> {
        let _when_dropped = self.abandoned.clone().drop_guard();
        lane.compute(move || self.confirmed(&task, &units)).await
    }

    /// The piece for `units`, if all that it was made from is still sound when it is done.
    fn confirmed(self, task: &Task, units: &[Unit]) -> Result<Piece> {
        let piece = task.answer(units, &self);
        self.readings.take().iter().try_for_each(Reading::confirm)?;
        self.fetched.values().try_for_each(|(_, kept)| kept.scratch.confirm())?;
        piece
    }

    fn stored(
        &self,
        store: &Store,
        segment: SegmentId,
        columns: &[usize],
    ) -> Result<Vec<ArrayRef>> {
        let mut in_use = self.in_use.borrow_mut();
        let mut unread = columns.to_vec();
        unread.retain(|&column| !in_use.contains_key(&(segment, column)));
        if !unread.is_empty() {
            let reading = store.read(segment, &unread)?;
            let names = unread.into_iter().map(|column| (segment, column));
            in_use.extend(names.zip(reading.arrays.iter().cloned()));
            self.readings.borrow_mut().push(reading);
        }
        Ok(columns.iter().map(|&column| in_use[&(segment, column)].clone()).collect())
    }
}

impl Segments for Shelf {
    fn read(&self, segment: SegmentId, columns: &[usize]) -> Result<Vec<ArrayRef>> {
        let found = if let Some(rows) = self.carried.get(&segment) {
            columns.iter().map(|&column| rows.columns().get(column).cloned()).collect()
        } else if let Some((present, kept)) = self.fetched.get(&segment) {
            let find =
                |column| kept.rows.columns().get(present.binary_search(column).ok()?).cloned();
            columns.iter().map(find).collect()
        } else if let Some(store) = &self.store {
            return self.stored(store, segment, columns);
        } else {
            None
        };
        found.ok_or_else(|| Error::internal(format!("segment {segment} came without a column")))
    }

    fn check_wanted(&self) -> Result<()> {
        if self.abandoned.is_cancelled() {
            return Err(Error::internal("nobody is waiting for the piece"));
        }
        Ok(())
    }
}
