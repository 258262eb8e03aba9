//! The part of a segment that a read wants: some whole blocks or strips, or some single rows.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::{ArrayRef, UInt32Array};
use arrow::compute::take;
use skyweave_error::{Error, Result};

use crate::strips::part;
use crate::{BLOCK_ROWS, STRIP_ROWS, pick_blocks};

/// Some rows of a segment, which are read end to end. The numbers are in order, and none is repeated.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Selection {
    /// Every row of these blocks. Each has [`BLOCK_ROWS`] rows, but for the last of a segment.
    Blocks(Arc<[u32]>),
    /// The same for strips, which have [`STRIP_ROWS`] rows.
    Strips(Arc<[u32]>),
    /// Only these rows. A few rows of a block cost far less than all of it.
    Rows(Arc<[u32]>),
}

impl Selection {
    /// The numbers, and how many rows each stands for.
    pub(crate) fn numbers(&self) -> (&[u32], usize) {
        match self {
            Self::Blocks(blocks) => (blocks, BLOCK_ROWS),
            Self::Strips(strips) => (strips, STRIP_ROWS),
            Self::Rows(rows) => (rows, 1),
        }
    }

    /// Whether it has no rows.
    pub fn is_empty(&self) -> bool {
        self.numbers().0.is_empty()
    }

    pub(crate) fn is_in_order(&self) -> bool {
        self.numbers().0.is_sorted_by(|a, b| a < b)
    }

    /// How many blocks its rows are in.
    pub fn blocks_touched(&self) -> usize {
        let (numbers, step) = self.numbers();
        let block = |number: u32| number as usize * step / BLOCK_ROWS;
        numbers.len() - numbers.windows(2).filter(|two| block(two[0]) == block(two[1])).count()
    }

    /// Each of its rows, in a segment that has so many `rows`.
    pub(crate) fn each_row(&self, rows: usize) -> Arc<[u32]> {
        let (numbers, step) = self.numbers();
        numbers.iter().flat_map(|&it| part(it as usize, step, rows)).map(|row| row as u32).collect()
    }

    /// Which row of the segment this row of the selection is.
    #[inline]
    pub fn in_segment(&self, row: usize) -> usize {
        let (numbers, step) = self.numbers();
        // A step is a power of two, and a division would take longer than all the rest.
        numbers[row >> step.trailing_zeros()] as usize * step + (row & (step - 1))
    }

    /// How many of its rows come before this row of the segment, if the last block is full.
    pub fn rows_before(&self, row: usize) -> usize {
        let (numbers, step) = self.numbers();
        match numbers.binary_search(&((row / step) as u32)) {
            Ok(place) => place * step + row % step,
            Err(place) => place * step,
        }
    }

    /// Its rows of a column that is at hand, in memory of their own.
    pub fn pick(&self, column: &ArrayRef) -> Result<ArrayRef> {
        match self {
            Self::Blocks(blocks) => pick_blocks(column, blocks),
            Self::Strips(_) => Self::Rows(self.each_row(column.len())).pick(column),
            Self::Rows(rows) if rows.last().is_some_and(|&row| row as usize >= column.len()) => {
                Err(Error::internal("a row was asked for that the segment does not have"))
            }
            Self::Rows(rows) => {
                take(column, &UInt32Array::from(rows.to_vec()), None).map_err(Error::internal)
            }
        }
    }
}

/// A selection is looked up once for each column, so this does not go through all its numbers.
impl Hash for Selection {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let (numbers, _) = self.numbers();
        (numbers.len(), numbers.first(), numbers.last()).hash(state);
    }
}

/// `rows`, which are in order, grouped by the stretch of `STEP` rows that they are in, with its number.
pub(crate) fn grouped<const STEP: usize>(
    mut rows: &[u32],
) -> impl Iterator<Item = (usize, &[u32])> {
    std::iter::from_fn(move || {
        let number = *rows.first()? as usize / STEP;
        let count =
            rows[..rows.len().min(STEP)].partition_point(|&it| it as usize / STEP == number);
        Some((number, rows.split_off(..count)?))
    })
}
