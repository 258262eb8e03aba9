//! Reading a unit's segments from the disk, from its request, or from other nodes' replies.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, RecordBatch};
use quick_cache::DefaultHashBuilder;
use skyweave_error::{Error, Result};
use skyweave_query::{Piece, Segments, Task, Unit, WithObjectIds};
use skyweave_store::{
    IdSet, Outline, Reading, Scratch, ScratchRows, SegmentId, Selection, Store, array_bytes, budget,
};
use tokio_util::sync::CancellationToken;

use crate::lane::Lane;

/// Single blocks, and columns that are not plain numbers, are copied out of their files. So much of them is kept for
/// the next unit or slice that wants them, and beyond that they are read again.
const MOST_COPIED_BYTES: usize = 128 << 20;

/// No piece is begun this far into a shortage. That is well before visits would be refused.
const MOST_EXCESS_BYTES: usize = 256 << 20;

const LOOKS_FOR_MEMORY: usize = 50;
const TIME_BETWEEN_LOOKS: Duration = Duration::from_millis(10);

/// Refuses `what` a query needs, if the process is far into a shortage.
pub fn expect_memory_for(what: &str) -> Result<()> {
    if budget::excess_bytes() > MOST_EXCESS_BYTES {
        return Err(Error::overloaded(format!("there is no memory for {what}; try again")));
    }
    Ok(())
}

/// Segments from other nodes, each with the numbers of the columns that were fetched, in order.
pub type Fetched = HashMap<SegmentId, (Vec<usize>, Arc<Kept>)>;

/// Rows in scratch space. Whatever is made of a view of them is sound only if `scratch` then confirms them.
pub struct Kept {
    /// The rows, in memory or on disk.
    pub rows: ScratchRows,
    /// The space that they are charged to.
    pub scratch: Scratch,
}

impl Kept {
    /// Keeps `rows` in `scratch`.
    pub fn new(rows: RecordBatch, scratch: Scratch) -> Result<Arc<Self>> {
        Ok(Arc::new(Self { rows: scratch.keep(rows)?, scratch }))
    }
}

/// A segment, one of its columns, and which rows of that, if not all.
type Part = (SegmentId, usize, Option<Selection>);

/// The outline of each column of a segment that has been asked for, if it has one.
type Outlines = HashMap<(SegmentId, usize), Option<Arc<Outline>>, DefaultHashBuilder>;

/// Some values, and whether they take memory of their own.
struct Values {
    array: ArrayRef,
    is_copy: bool,
}

/// Everywhere that the segments of some units are.
pub struct Shelf {
    store: Option<Arc<Store>>,
    carried: HashMap<SegmentId, RecordBatch>,
    fetched: Fetched,
    /// The columns that have been read from the store, or from what was fetched.
    in_use: RefCell<HashMap<Part, Values, DefaultHashBuilder>>,
    outlines: RefCell<Outlines>,
    copied_bytes: Cell<usize>,
    /// How many values have been read in all, of any columns.
    values_read: Cell<usize>,
    /// Whether copies have been let go of. Whoever read them may still hold them.
    has_overflowed: Cell<bool>,
    readings: RefCell<Vec<Reading>>,
    /// The segment whose file was looked at last.
    last_read: Cell<Option<SegmentId>>,
    abandoned: CancellationToken,
    is_memory_short: fn() -> bool,
}

impl Shelf {
    /// A shelf of the segments in a store, those that came with the request, and those that were fetched.
    pub fn new(
        store: Option<Arc<Store>>,
        carried: HashMap<SegmentId, RecordBatch>,
        fetched: Fetched,
    ) -> Self {
        let (in_use, outlines, copied_bytes, has_overflowed, readings, abandoned) =
            Default::default();
        Self {
            store,
            carried,
            fetched,
            in_use,
            outlines,
            copied_bytes,
            has_overflowed,
            readings,
            values_read: Cell::default(),
            last_read: Cell::default(),
            abandoned,
            is_memory_short: budget::is_short,
        }
    }

    /// The piece for `units`, made in a turn of `lane`. Dropping this stops it at its next slice.
    pub async fn answer(self, lane: Lane, task: Arc<Task>, units: Vec<Unit>) -> Result<Piece> {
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

    /// The piece for `units`, made on this thread, if all that it was made from is still sound when it is done.
    pub fn confirmed(self, task: &Task, units: &[Unit]) -> Result<Piece> {
        // Damaged numbers may cause a panic. The damage must then be noticed, and be the error.
        let piece = catch_unwind(AssertUnwindSafe(|| {
            task.answer(units, &WithObjectIds::new(&self, units))
        }));
        metrics::counter!("skyweave_values_read_total").increment(self.values_read.get() as u64);
        self.readings.take().iter().try_for_each(Reading::confirm)?;
        self.fetched.values().try_for_each(|(_, kept)| kept.scratch.confirm())?;
        piece.unwrap_or_else(|panic| resume_unwind(panic))
    }

    fn count(&self, read: &ArrayRef) {
        self.values_read.set(self.values_read.get() + read.len());
    }

    /// The store, if that is where `segment` is to be read from.
    fn store_of(&self, segment: SegmentId) -> Option<&Store> {
        let is_at_hand = self.carried.contains_key(&segment) || self.fetched.contains_key(&segment);
        self.store.as_deref().filter(|_| !is_at_hand)
    }

    /// Some `rows` of the `columns` of a segment, or all. Those not in use already come from `read`.
    fn remembered(
        &self,
        segment: SegmentId,
        columns: &[usize],
        rows: Option<&Selection>,
        read: impl FnOnce(&[usize]) -> Result<Vec<Values>>,
    ) -> Result<Vec<ArrayRef>> {
        let part = |column: usize| (segment, column, rows.cloned());
        let mut in_use = self.in_use.borrow_mut();
        if self.copied_bytes.get() > MOST_COPIED_BYTES {
            in_use.retain(|_, values| !values.is_copy);
            self.copied_bytes.set(0);
            self.has_overflowed.set(true);
        }
        let mut unread = columns.to_vec();
        unread.retain(|&column| !in_use.contains_key(&part(column)));
        if !unread.is_empty() {
            // A nearest match holds on to the ids of every segment that has a tie.
            if self.has_overflowed.get() && (self.is_memory_short)() {
                return Err(Error::overloaded(
                    "there is no memory for all the text that a piece reads; try again, or use a smaller radius",
                ));
            }
            let arrays = read(&unread)?;
            arrays.iter().for_each(|values| self.count(&values.array));
            let copies = arrays.iter().filter(|values| values.is_copy);
            let copied_bytes: usize = copies.map(|values| array_bytes(&values.array)).sum();
            self.copied_bytes.set(self.copied_bytes.get() + copied_bytes);
            in_use.extend(unread.into_iter().map(part).zip(arrays));
        }
        Ok(columns.iter().map(|&column| in_use[&part(column)].array.clone()).collect())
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
                let array = kept.rows.view_column(place.ok_or_else(lacking)?)?;
                Ok(Values { is_copy: !array.data_type().is_primitive(), array })
            };
            self.remembered(segment, columns, None, |unread| unread.iter().map(find).collect())
        } else {
            let store = self.store.as_ref().ok_or_else(lacking)?;
            self.remembered(segment, columns, None, |unread| {
                let is_same = self.last_read.replace(Some(segment)) == Some(segment);
                let read = if is_same { Store::read_more } else { Store::read };
                let mut reading = read(store, segment, unread)?;
                let arrays =
                    std::mem::take(&mut reading.arrays).into_iter().zip(&reading.are_copies);
                let values = arrays.map(|(array, &is_copy)| Values { array, is_copy }).collect();
                self.readings.borrow_mut().push(reading);
                Ok(values)
            })
        }
    }

    fn read_some(
        &self,
        segment: SegmentId,
        columns: &[usize],
        selection: &Selection,
    ) -> Result<Vec<ArrayRef>> {
        let store = self.store_of(segment);
        let at_hand = if store.is_none() { self.read(segment, columns)? } else { Vec::new() };
        self.remembered(segment, columns, Some(selection), |unread| {
            let arrays = match store {
                Some(store) => store.copy_some(segment, unread, selection)?,
                None => {
                    let whole: HashMap<_, _> = columns.iter().zip(&at_hand).collect();
                    unread.iter().map(|it| selection.pick(whole[it])).collect::<Result<_>>()?
                }
            };
            Ok(arrays.into_iter().map(|array| Values { array, is_copy: true }).collect())
        })
    }

    fn read_once(
        &self,
        segment: SegmentId,
        columns: &[usize],
        selection: &Selection,
    ) -> Result<Vec<ArrayRef>> {
        match self.store_of(segment) {
            Some(store) => {
                let read = store.copy_some(segment, columns, selection)?;
                read.iter().for_each(|column| self.count(column));
                Ok(read)
            }
            None => self.read_some(segment, columns, selection),
        }
    }

    fn rows_with(&self, segment: SegmentId, column: usize, ids: &IdSet) -> Result<Vec<u32>> {
        let stored = self.store_of(segment).map(|store| store.rows_with(segment, column, ids));
        match stored.transpose()?.flatten() {
            Some(blocks) => Ok(blocks),
            None => Ok(ids.rows_in(&self.read(segment, &[column])?[0])),
        }
    }

    /// Where none is stored, it is worked out, so that every node chooses the same blocks.
    fn outline(&self, segment: SegmentId, column: usize) -> Result<Option<Arc<Outline>>> {
        if let Some(known) = self.outlines.borrow().get(&(segment, column)) {
            return Ok(known.clone());
        }
        let stored = self.store_of(segment).map(|store| store.outline(segment, column));
        let outline = match stored.transpose()?.flatten() {
            None => Outline::of(&self.read(segment, &[column])?[0]).map(Arc::new),
            stored => stored,
        };
        self.outlines.borrow_mut().insert((segment, column), outline.clone());
        Ok(outline)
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
