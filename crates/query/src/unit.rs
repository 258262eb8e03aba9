//! Units: the bounded shares of a task, which name every segment that they read.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, RecordBatch};
use serde::{Deserialize, Serialize};
use skyweave_batch::Area;
use skyweave_error::Result;
use skyweave_ledger::{Holders, Layout, Merges, Numbering, Places, Segment, Version, Versions};
use skyweave_sky::{Cell, EVERY_KEY, Key};
use skyweave_store::{BLOCK_ROWS, IdSet, Outline, SegmentId, Selection};

use crate::Side;
use crate::reach::Widening;

/// A segment of no more rows than this is read whole, for choosing would save next to nothing.
const MOST_ROWS_READ_WHOLE: usize = 4 * BLOCK_ROWS;

/// Matching this many keeps a core for some tens of milliseconds, as long as another user then waits.
const ROWS_PER_TURN: usize = 1_000_000;

/// A lone left row has about this many rows of a right slice read for it.
pub(crate) const ROWS_READ_PER_PROBE: usize = 2 * BLOCK_ROWS;

/// This many left rows are a few milliseconds of work, which dwarfs the cost of a request.
const ROWS_PER_BUNDLE: usize = 100_000;

/// Naming and opening a slice costs about as much as matching this many rows.
const ROWS_PER_SLICE: usize = 50;

/// A request holds a slice's name as it was planned and as it is sent, perhaps to several nodes.
const BYTES_PER_NAMED_SLICE: usize = 3 * size_of::<Slice>();

/// The rows of a segment that are in a range of keys and also in a range of rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice {
    /// The segment.
    pub segment: SegmentId,
    /// The versions that committed its rows. With a row's place in its batch, that is its identity.
    pub versions: Versions,
    /// Which rows the query sees. Unless this is set, it sees every row of the segment, even those
    /// outside the slice.
    pub shown: Option<Box<Shown>>,
    /// If this is set, its rows outside this area cannot change the answer, and need not be fetched.
    pub near: Option<Arc<Area>>,
    /// A cell's keys, to take its home rows only; or every key, to take the margin too.
    pub keys: Range<Key>,
    /// Divides what keys cannot, such as a pile at one position.
    pub rows: Range<u32>,
    /// Where the segment is. An upload's is nowhere, and travels with the unit.
    pub holders: Holders,
    /// Where it has its catalog's columns, if those have ever changed.
    pub places: Option<Arc<Places>>,
    /// Set if it is a log segment, whose rows have the numbers of their batches and no versions.
    pub numbering: Option<Box<Numbering>>,
    /// What more a node must know, if the rows of the match move or have errors, or these are tombstones.
    pub usage: Option<Arc<Usage>>,
    /// Set if its column of objects is read, and some of those may have been merged since.
    #[serde(default)]
    pub merged: Option<Box<Merged>>,
}

/// The merges of objects that the rows of a segment are to show.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Merged {
    /// The merges. Their column is by the segment's own numbers.
    pub merges: Merges,
    /// Which of its columns tells the batches of its rows apart, if one does.
    pub version_column: Option<usize>,
}

/// The part that a slice has in a match whose rows move or have errors, or in hiding rows.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Usage {
    /// It is searched for partners.
    Widened(Widening),
    /// Its rows are only counted, for the density of a prior. Such slices follow those that are searched.
    Counted,
    /// It is one left row, whose pairs did not all fit in the last piece.
    Resumed {
        /// How many of them have been sent, from the likeliest.
        pairs_sent: usize,
    },
    /// Its rows are tombstones, which hide those of another slice.
    Tombstones,
}

impl Slice {
    pub(crate) fn widening(&self) -> Option<&Widening> {
        let Usage::Widened(widening) = self.usage.as_deref()? else { return None };
        Some(widening)
    }

    /// Whether its rows only hide those of another slice.
    pub fn is_tombstones(&self) -> bool {
        self.usage.as_deref() == Some(&Usage::Tombstones)
    }

    /// Whether it is of a log segment, of which a node fetches only the rows that it needs.
    pub fn is_excerpted(&self) -> bool {
        self.numbering.is_some() && !self.is_tombstones()
    }

    /// The slices of the tombstones that may hide any of its rows.
    pub(crate) fn tombstones(&self) -> &[Slice] {
        self.shown.as_ref().and_then(|of| of.hiding.as_ref()).map_or(&[], |of| &of.tombstones)
    }

    /// Whether it is worth working out which blocks to read.
    pub fn has_blocks_to_choose(&self) -> bool {
        self.rows.end as usize > MOST_ROWS_READ_WHOLE
    }

    /// Whether a last column tells the batches of its rows apart.
    pub(crate) fn has_version_column(&self) -> bool {
        self.versions.is_mixed() || self.numbering.is_some()
    }

    /// Which column of the segment is `column` of `layout`, unless it was written without that.
    pub(crate) fn stored(&self, column: usize, layout: &Layout) -> Option<usize> {
        self.places.as_ref().map_or(Some(column), |places| places.find(column, layout))
    }
}

/// Some of the versions of a segment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shown {
    /// These,
    pub versions: Versions,
    /// but not these, which are in order and apart.
    pub retracted: Vec<Versions>,
    /// And of their rows, none that these hide.
    #[serde(default)]
    pub hiding: Option<Arc<Hiding>>,
}

/// The tombstones that may hide rows of one slice.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hiding {
    /// The version that is asked for. Later tombstones hide nothing yet.
    pub through: Version,
    /// Their segments, each of which is read whole.
    pub tombstones: Vec<Slice>,
}

impl Shown {
    pub(crate) fn contains(&self, version: Version) -> bool {
        let next = self.retracted.partition_point(|stretch| stretch.newest < version);
        self.versions.contains(version)
            && self.retracted.get(next).is_none_or(|of| !of.contains(version))
    }
}

/// Some left rows, all at home in one cell, and everything that they may match. If the left rows were
/// [spread](crate::Task::spread), it is the right rows that are all at home in one cell.
///
/// Units share no pair, so the answer is their pieces one after another, in any order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unit {
    /// The left rows.
    pub left: Slice,
    /// The right rows within the radius of the cell, each once, and perhaps more.
    pub right: Arc<[Slice]>,
    /// For a mutual match, the left rows within twice the radius.
    pub rivals: Arc<[Slice]>,
    /// When all pairs and the rows without any are both wanted, the latter are units of their own.
    pub is_for_unmatched: bool,
}

impl Unit {
    /// The keys of its [cell](Self::cell).
    pub fn keys(&self) -> Range<Key> {
        let right = self.right.first().filter(|_| self.left.keys == EVERY_KEY);
        right.unwrap_or(&self.left).keys.clone()
    }

    /// The cell that the left rows are at home in or, if they were spread, that the right rows are.
    pub fn cell(&self) -> Cell {
        cell_of(&self.keys())
    }

    /// Whether both have the very same `right` and `rivals`, as those of one cell do. Many segments on
    /// each side would cost as their product, if each unit named and opened those for itself.
    pub fn searches_like(&self, other: &Self) -> bool {
        let is_same =
            |a: &Arc<[Slice]>, b: &Arc<[Slice]>| Arc::ptr_eq(a, b) || a.is_empty() && b.is_empty();
        is_same(&self.right, &other.right) && is_same(&self.rivals, &other.rivals)
    }
}

/// The cell that has these `keys`.
pub(crate) fn cell_of(keys: &Range<Key>) -> Cell {
    let spare_orders = (keys.end.saturating_sub(keys.start).trailing_zeros() / 2) as u8;
    Cell::containing(keys.start, Cell::DEEPEST_ORDER.saturating_sub(spare_orders))
}

/// Every slice that `units` read, with the side whose source it is from, and with its tombstones.
/// Neighbours that search alike give those slices once.
pub fn slices_of(units: &[Unit]) -> impl Iterator<Item = (Side, &Slice)> {
    let of_rows = units.chunk_by(Unit::searches_like).flat_map(|alike| {
        let left = alike.iter().map(|unit| &unit.left).chain(&*alike[0].rivals);
        left.map(|slice| (Side::Left, slice))
            .chain(alike[0].right.iter().map(|slice| (Side::Right, slice)))
    });
    of_rows.flat_map(|(side, slice)| {
        std::iter::once(slice).chain(slice.tombstones()).map(move |slice| (side, slice))
    })
}

/// About how much memory a request takes to name what `units` read.
pub(crate) fn naming_bytes(units: &[Unit]) -> usize {
    let retracted =
        |slice: &Slice| slice.shown.as_ref().map_or(0, |of| size_of_val(&*of.retracted));
    slices_of(units).map(|(_, slice)| BYTES_PER_NAMED_SLICE + retracted(slice)).sum()
}

/// Whether two units differ only in their left segments, or in the rows that they take of those.
pub(crate) fn are_of_a_kind(a: &Unit, b: &Unit) -> bool {
    a.left.usage.is_none()
        && b.left.usage.is_none()
        && a.left.keys == b.left.keys
        && a.is_for_unmatched == b.is_for_unmatched
        && a.searches_like(b)
}

/// `units` in bundles of `most_units` at most. Small ones of one cell share a bundle, and so a request.
pub(crate) fn bundled(units: Vec<Unit>, most_units: usize) -> Vec<Vec<Unit>> {
    let mut bundles: Vec<Vec<Unit>> = Vec::new();
    let mut room = 0;
    for unit in units {
        let size = unit.left.rows.len() + ROWS_PER_SLICE;
        let has_room = |bundle: &[Unit]| {
            let is_alike = bundle[0].left.keys == unit.left.keys && bundle[0].searches_like(&unit);
            is_alike && size <= room && bundle.len() < most_units
        };
        match bundles.last_mut() {
            Some(bundle) if has_room(bundle) => bundle.push(unit),
            _ => {
                bundles.push(vec![unit]);
                room = ROWS_PER_BUNDLE;
            }
        }
        room = room.saturating_sub(size);
    }
    bundles
}

/// How many of the first `units` to answer in one turn at a core, which is one at least. Those of a
/// cell go together, for they read the same segments, which are checked once in each turn.
pub fn units_in_a_turn(units: &[Unit]) -> usize {
    let (mut count, mut rows) = (0, 0);
    for of_cell in units.chunk_by(|a, b| a.keys() == b.keys()) {
        let left: usize = of_cell.iter().map(|unit| unit.left.rows.len()).sum();
        let read = |right: &Slice| right.rows.len().min(left * ROWS_READ_PER_PROBE);
        rows += left + of_cell[0].right.iter().map(read).sum::<usize>();
        if count > 0 && rows > ROWS_PER_TURN {
            break;
        }
        count += of_cell.len();
    }
    count
}

/// What some units came to. It is whole or it does not exist, so it is its own end mark.
#[derive(Debug, Default)]
pub struct Piece {
    /// The rows, unless they were only counted.
    pub batches: Vec<RecordBatch>,
    /// How many rows.
    pub rows: u64,
    /// The part of the units that did not fit in one piece.
    pub rest: Vec<Unit>,
    /// The segment that has the rows, if they were stored instead of being sent.
    pub stored: Option<Segment>,
    /// For a piece of a saved result, its node's processor time for each core, before and after.
    pub clock: Option<Range<Duration>>,
}

/// Wherever a unit's segments are read from.
pub trait Segments {
    /// The chosen columns of a whole segment, or an error. Never other rows, and never fewer.
    fn read(&self, segment: SegmentId, columns: &[usize]) -> Result<Vec<ArrayRef>>;

    /// The same for only a `selection` of its rows, which come end to end.
    fn read_some(
        &self,
        segment: SegmentId,
        columns: &[usize],
        selection: &Selection,
    ) -> Result<Vec<ArrayRef>> {
        self.read(segment, columns)?.iter().map(|column| selection.pick(column)).collect()
    }

    /// The same for rows that will not be asked for again, and so need not be remembered.
    fn read_once(
        &self,
        segment: SegmentId,
        columns: &[usize],
        selection: &Selection,
    ) -> Result<Vec<ArrayRef>> {
        self.read_some(segment, columns, selection)
    }

    /// The outline of a column of numbers, by which blocks are chosen. With none, all are read.
    fn outline(&self, _segment: SegmentId, _column: usize) -> Result<Option<Arc<Outline>>> {
        Ok(None)
    }

    /// The rows of a column, in order, that may have any of `ids`.
    fn rows_with(&self, segment: SegmentId, column: usize, ids: &IdSet) -> Result<Vec<u32>> {
        Ok(ids.rows_in(&self.read(segment, &[column])?[0]))
    }

    /// An error once nobody waits for what is being made of them. Long work asks now and then.
    fn check_wanted(&self) -> Result<()>;
}
