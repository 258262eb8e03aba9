//! Units: the bounded shares of a task, which name every segment that they read.

use std::ops::Range;

use arrow::array::{ArrayRef, RecordBatch};
use serde::{Deserialize, Serialize};
use skyweave_error::Result;
use skyweave_ledger::{Holders, Segment, Version, Versions};
use skyweave_sky::{Cell, Key};
use skyweave_store::SegmentId;

use crate::Side;

/// The rows of a segment that are in a range of keys and also in a range of rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice {
    /// The segment.
    pub segment: SegmentId,
    /// The versions that committed its rows. With a row's place in its batch, that is its identity.
    pub versions: Versions,
    /// Which of those the query sees, if it does not see them all.
    pub shown: Option<Box<Shown>>,
    /// A cell's keys, to take its home rows only; or every key, to take the margin too.
    pub keys: Range<Key>,
    /// Divides what keys cannot, such as a pile at one position.
    pub rows: Range<u32>,
    /// Where the segment is. An upload's is nowhere, and travels with the unit.
    pub holders: Holders,
}

/// Some of the versions of a segment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shown {
    /// These,
    pub versions: Versions,
    /// but not these, which are in order.
    pub retracted: Vec<Version>,
}

impl Shown {
    pub(crate) fn contains(&self, version: Version) -> bool {
        self.versions.contains(version) && self.retracted.binary_search(&version).is_err()
    }
}

/// Some left rows, all at home in one cell, and everything that they may match.
///
/// Units share no pair, so the answer is their pieces one after another, in any order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unit {
    /// The left rows.
    pub left: Slice,
    /// The right rows within the radius of the cell, each once, and perhaps more.
    pub right: Vec<Slice>,
    /// For a mutual match, the left rows within twice the radius.
    pub rivals: Vec<Slice>,
    /// When all pairs and the rows without any are both wanted, the latter are units of their own.
    pub is_for_unmatched: bool,
}

impl Unit {
    /// The cell that the left rows are at home in.
    pub fn cell(&self) -> Cell {
        let Range { start, end } = self.left.keys;
        let spare_orders = (end.saturating_sub(start).trailing_zeros() / 2) as u8;
        Cell::containing(start, Cell::DEEPEST_ORDER.saturating_sub(spare_orders))
    }

    /// Every slice that the unit reads, with the side whose source it is from.
    pub fn slices(&self) -> impl Iterator<Item = (Side, &Slice)> {
        let left = std::iter::once(&self.left).chain(&self.rivals).map(|slice| (Side::Left, slice));
        left.chain(self.right.iter().map(|slice| (Side::Right, slice)))
    }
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
}

/// Wherever a unit's segments are read from.
pub trait Segments {
    /// The chosen columns of a whole segment, or an error. Never other rows, and never fewer.
    fn read(&self, segment: SegmentId, columns: &[usize]) -> Result<Vec<ArrayRef>>;

    /// An error once nobody waits for what is being made of them. Long work asks now and then.
    fn check_wanted(&self) -> Result<()>;
}
