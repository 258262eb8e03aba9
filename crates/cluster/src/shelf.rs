//! Reading a unit's segments from the disk, from its request, or from other nodes' replies.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, RecordBatch};
use skyweave_error::{Error, Result};
use skyweave_query::{Piece, Segments, Task, Unit};
use skyweave_store::{Reading, Scratch, ScratchRows, SegmentId, Store, array_bytes, budget};
use tokio_util::sync::CancellationToken;

use crate::lane::Lane;

/// Columns that are not plain numbers are copied out of their files. So much of them is kept for
/// the next unit or slice that wants them, and beyond that they are read again.
const MOST_COPIED_BYTES: usize = 128 << 20;

/// No piece is begun this far into a shortage. That is well before visits would be refused.
const MOST_EXCESS_BYTES: usize = 256 << 20;

const LOOKS_FOR_MEMORY: usize = 50;
const TIME_BETWEEN_LOOKS: Duration = Duration::from_millis(10);

/// Refuses `what` a query needs, if the process is far into a shortage.
pub(crate) fn expect_memory_for(what: &str) -> Result<()> {
    if budget::excess_bytes() > MOST_EXCESS_BYTES {
        return Err(Error::overloaded(format!("there is no memory for {what}; try again")));
    }
    Ok(())
}

/// Segments from other nodes, each with the numbers of the columns that were fetched, in order.
pub(crate) type Fetched = HashMap<SegmentId, (Vec<usize>, Arc<Kept>)>;

/// Rows in scratch space. Whatever is made of a view of them is sound only if `scratch` then confirms them.
pub(crate) struct Kept {
    pub(crate) rows: ScratchRows,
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
    /// The columns that have been read from the store, or from what was fetched.
    in_use: RefCell<HashMap<(SegmentId, usize), ArrayRef>>,
    copied_bytes: Cell<usize>,
    /// Whether copies have been let go of. Whoever read them may still hold them.
    has_overflowed: Cell<bool>,
    readings: RefCell<Vec<Reading>>,
    abandoned: CancellationToken,
    is_memory_short: fn() -> bool,
}

impl Shelf {
    pub(crate) fn new(
        store: Option<Arc<Store>>,
        carried: HashMap<SegmentId, RecordBatch>,
        fetched: Fetched,
    ) -> Self {
        let (in_use, copied_bytes, has_overflowed, readings, abandoned) = Default::default();
        Self {
            store,
            carried,
            fetched,
            in_use,
            copied_bytes,
            has_overflowed,
            readings,
            abandoned,
            is_memory_short: budget::is_short,
        }
    }

    /// The piece for `units`, made in a turn of `lane`. Dropping this stops it at its next slice.
    pub(crate) async fn answer(
        self,
        lane: Lane,
        task: Arc<Task>,
        units: Vec<Unit>,
    ) -> Result<Piece> {
        let _when_dropped = self.abandoned.clone().drop_guard();
        let make = move || {
            if !task.is_receipt() {
                self.wait_for_memory()?;
            }
            self.confirmed(&task, &units)
        };
        lane.compute(make).await
    }

    /// Pieces can be made faster than they are sent. When they have filled the process, the next
    /// keeps its turn and waits a while for them to leave.
    fn wait_for_memory(&self) -> Result<()> {
        for _ in (0..LOOKS_FOR_MEMORY).take_while(|_| budget::is_short()) {
            self.check_wanted()?;
            std::thread::sleep(TIME_BETWEEN_LOOKS);
        }
        expect_memory_for("another piece")
    }

    /// The piece for `units`, if all that it was made from is still sound when it is done.
    fn confirmed(self, task: &Task, units: &[Unit]) -> Result<Piece> {
        // Damaged numbers may cause a panic. The damage must then be noticed, and be the error.
        let piece = catch_unwind(AssertUnwindSafe(|| task.answer(units, &self)));
        self.readings.take().iter().try_for_each(Reading::confirm)?;
        self.fetched.values().try_for_each(|(_, kept)| kept.scratch.confirm())?;
        piece.unwrap_or_else(|panic| resume_unwind(panic))
    }

    /// The `columns` of a segment. Those that are not in use already come from `read`.
    fn remembered(
        &self,
        segment: SegmentId,
        columns: &[usize],
        read: impl FnOnce(&[usize]) -> Result<Vec<ArrayRef>>,
    ) -> Result<Vec<ArrayRef>> {
        let is_copy = |array: &ArrayRef| !array.data_type().is_primitive();
        let mut in_use = self.in_use.borrow_mut();
        if self.copied_bytes.get() > MOST_COPIED_BYTES {
            in_use.retain(|_, array| !is_copy(array));
            self.copied_bytes.set(0);
            self.has_overflowed.set(true);
        }
        let mut unread = columns.to_vec();
        unread.retain(|&column| !in_use.contains_key(&(segment, column)));
        if !unread.is_empty() {
            // A nearest match holds on to the ids of every segment that has a tie.
            if self.has_overflowed.get() && (self.is_memory_short)() {
                return Err(Error::overloaded(
                    "there is no memory for all the text that a piece reads; try again, or use a smaller radius",
                ));
            }
            let arrays = read(&unread)?;
            let copies = arrays.iter().filter(|array| is_copy(array));
            let copied_bytes: usize = copies.map(|array| array_bytes(array)).sum();
            self.copied_bytes.set(self.copied_bytes.get() + copied_bytes);
            in_use.extend(unread.into_iter().map(|column| (segment, column)).zip(arrays));
        }
        Ok(columns.iter().map(|&column| in_use[&(segment, column)].clone()).collect())
    }
}

impl Segments for Shelf {
    fn read(&self, segment: SegmentId, columns: &[usize]) -> Result<Vec<ArrayRef>> {
        let lacking = || Error::internal(format!("segment {segment} came without a column"));
        if let Some(rows) = self.carried.get(&segment) {
            let find = |&column: &usize| rows.columns().get(column).cloned().ok_or_else(lacking);
            columns.iter().map(find).collect()
        } else if let Some((present, kept)) = self.fetched.get(&segment) {
            let find = |column: &usize| {
                let place = present.binary_search(column).ok();
                let place = place.filter(|&place| place < kept.rows.num_columns());
                kept.rows.view_column(place.ok_or_else(lacking)?)
            };
            self.remembered(segment, columns, |unread| unread.iter().map(find).collect())
        } else {
            let store = self.store.as_ref().ok_or_else(lacking)?;
            self.remembered(segment, columns, |unread| {
                let mut reading = store.read(segment, unread)?;
                let arrays = std::mem::take(&mut reading.arrays);
                self.readings.borrow_mut().push(reading);
                Ok(arrays)
            })
        }
    }

    fn check_wanted(&self) -> Result<()> {
        if self.abandoned.is_cancelled() {
            return Err(Error::internal("nobody is waiting for the piece"));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::StringArray;
    use skyweave_store::{StagingId, nameless};

    use super::*;

    #[test]
    fn a_piece_reads_only_so_much_text_while_memory_is_short() {
        let text = Arc::new(StringArray::from(vec!["x".repeat(MOST_COPIED_BYTES * 2 / 3)]));
        let kept = Kept::new(nameless(vec![text]).unwrap(), Scratch::in_memory()).unwrap();
        let segments = [0, 1, 2].map(|number| StagingId::fresh().segment(number));
        let read_all = |is_memory_short| {
            let fetched = segments.iter().map(|&id| (id, (vec![0], kept.clone()))).collect();
            let shelf = Shelf { is_memory_short, ..Shelf::new(None, HashMap::new(), fetched) };
            segments.map(|id| shelf.read(id, &[0]).is_ok())
        };
        assert_eq!(read_all(|| false), [true, true, true]);
        assert_eq!(read_all(|| true), [true, true, false]);
    }
}
