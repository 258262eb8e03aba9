//! The least and the greatest value in each block of a column, by which a read chooses its blocks.

use std::ops::{Range, RangeInclusive};

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::concat;
use arrow::datatypes::{DataType, UInt64Type};
use skyweave_error::{Error, Result};

use crate::kind::Number;
use crate::strips::{STRIP_ROWS, part};

/// Every block but a column's last has this many rows. This is part of the stored format, and
/// journal/0140-blocks.md says why it is this number.
pub const BLOCK_ROWS: usize = 1024;

/// What is known of a column of numbers without reading it.
///
/// Its bounds are ordinals, which are in the order of the numbers. An unsigned number, such as a key,
/// is its own ordinal. They may err towards too much, and say nothing of nulls.
#[derive(Clone, Debug, PartialEq)]
pub struct Outline {
    /// The type of the column.
    pub data_type: DataType,
    /// How many rows it has.
    pub rows: usize,
    /// No value in a block is below this.
    pub least: Vec<u64>,
    /// No value in a block is above this.
    pub greatest: Vec<u64>,
    /// If the column looks like keys, the first value of each strip, and then the last of all.
    pub strip_edges: Option<Vec<u64>>,
}

impl Outline {
    /// The outline that a store would keep for `column`, if it holds numbers.
    pub fn of(column: &dyn Array) -> Option<Self> {
        let (number, rows) = (Number::of(column.data_type())?, column.len());
        let bounds = |block| {
            let rows = rows_of_block(block, rows);
            let (least, greatest) = number.bounds(&column.slice(rows.start, rows.len()));
            // Comparisons differ on where NaN belongs, so its block may hold anything.
            let is_nan = |ordinal| number.is_float() && number.float(ordinal).is_nan();
            if is_nan(least) || is_nan(greatest) { (0, u64::MAX) } else { (least, greatest) }
        };
        let (least, greatest) = (0..rows.div_ceil(BLOCK_ROWS)).map(bounds).unzip();
        let strip_edges = strip_edges(column);
        Some(Self { data_type: column.data_type().clone(), rows, least, greatest, strip_edges })
    }

    /// Whether it looks like ids in no order, of which the bounds of blocks say next to nothing. A
    /// store then keeps a table for [`Store::rows_with`](crate::Store::rows_with).
    pub fn is_scattered(&self) -> bool {
        let spans = self.least.iter().zip(&self.greatest).map(|(least, greatest)| greatest - least);
        let blocks = self.least.len() as u128;
        let all = self.greatest.iter().max().zip(self.least.iter().min());
        let whole_span = u128::from(all.map_or(0, |(greatest, least)| greatest - least));
        let spans = spans.map(u128::from).sum::<u128>();
        // A block has few of the values in its span, and a value is in the spans of many blocks.
        let is_sparse = spans > blocks * 4 * BLOCK_ROWS as u128;
        let may_be_ids = matches!(self.data_type, DataType::Int64 | DataType::UInt64);
        may_be_ids && is_sparse && spans > whole_span * (4 + blocks / 16)
    }

    /// The ordinals that may count as equal to the one number in `value`, in a column of its type.
    pub fn ordinals_of(value: &dyn Array) -> Option<RangeInclusive<u64>> {
        let alone = Self::of(value)?;
        // The two zeros are neighbours.
        let slack = u64::from(alone.data_type.is_floating());
        let (least, greatest) = (alone.least.first()?, alone.greatest.first()?);
        Some(least.saturating_sub(slack)..=greatest.saturating_add(slack))
    }
}

/// Keys are in order. Versions and places may be too, but those are close together.
fn strip_edges(column: &dyn Array) -> Option<Vec<u64>> {
    let keys = column.as_primitive_opt::<UInt64Type>().filter(|it| it.null_count() == 0)?.values();
    let (first, last) = (keys.first()?, keys.last()?);
    (last.saturating_sub(*first) > 4 * keys.len() as u64 && keys.is_sorted())
        .then(|| keys.iter().step_by(STRIP_ROWS).chain([last]).copied().collect())
}

/// Which of a column's `rows` are in `block`.
pub(crate) fn rows_of_block(block: usize, rows: usize) -> Range<usize> {
    part(block, BLOCK_ROWS, rows)
}

/// The rows of some `blocks` of a column that is at hand, end to end and in memory of their own.
pub fn pick_blocks(column: &ArrayRef, blocks: &[u32]) -> Result<ArrayRef> {
    let rows = blocks.iter().map(|&block| rows_of_block(block as usize, column.len()));
    // Arrow would hand a single part back as it is.
    let parts: Vec<_> =
        rows.chain([0..0, 0..0]).map(|rows| column.slice(rows.start, rows.len())).collect();
    concat(&Vec::from_iter(parts.iter().map(AsRef::as_ref))).map_err(Error::internal)
}
