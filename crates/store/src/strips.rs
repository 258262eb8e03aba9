//! Reading some rows of a column of plain numbers.
//!
//! These have a checksum for each strip, which is a part of a block, so that a read of one row
//! touches only a kilobyte or two.

use std::io;
use std::ops::Range;

use arrow::array::NullBufferBuilder;
use arrow::buffer::{BooleanBuffer, Buffer, MutableBuffer, NullBuffer};
use arrow::util::bit_util::get_bit;

use crate::column::judge;
use crate::kind::Number;
use crate::selection::grouped;
use crate::{BLOCK_ROWS, Mapping, Selection};

/// This is part of the stored format.
pub(crate) const STRIP_ROWS: usize = 256;

/// Where a strip is among its column's values, and among its bits for nulls.
pub(crate) fn plain_parts(
    strip: usize,
    rows: usize,
    number: Number,
    has_nulls: bool,
) -> [Range<usize>; 2] {
    let (start, end) = (strip * STRIP_ROWS, rows.min((strip + 1) * STRIP_ROWS));
    let bits = if has_nulls { start / 8..end.div_ceil(8) } else { 0..0 };
    [start * number.width..end * number.width, bits]
}

/// A column of plain numbers in a file that may change.
pub(crate) struct Strips<'a> {
    pub(crate) file: &'a Mapping,
    pub(crate) values: &'a [u8],
    /// Which are not null, unless that is all.
    pub(crate) bits: Option<&'a [u8]>,
    pub(crate) number: Number,
    pub(crate) checksums: &'a [u32],
}

impl Strips<'_> {
    /// A checked copy of the values and the nulls of `selection`, which has `count` rows.
    pub(crate) fn copy(
        &self,
        selection: &Selection,
        count: usize,
    ) -> io::Result<(Buffer, Option<NullBuffer>)> {
        let width = self.number.width;
        let (mut values, mut bits) = (MutableBuffer::with_capacity(count * width), Vec::new());
        let nulls = match selection {
            Selection::Blocks(blocks) => {
                const STRIPS: usize = BLOCK_ROWS / STRIP_ROWS;
                for first in blocks.iter().map(|&block| block as usize * STRIPS) {
                    (first..self.checksums.len().min(first + STRIPS))
                        .try_for_each(|strip| self.append(strip, &mut values, &mut bits))?;
                }
                self.bits.map(|_| BooleanBuffer::new(bits.into(), 0, count).into())
            }
            Selection::Rows(rows) => {
                let mut nulls = NullBufferBuilder::new(count);
                let mut copy = MutableBuffer::with_capacity(STRIP_ROWS * width);
                for (strip, rows) in grouped::<STRIP_ROWS>(rows) {
                    copy.clear();
                    bits.clear();
                    self.append(strip, &mut copy, &mut bits)?;
                    let places = rows.iter().map(|&row| row as usize % STRIP_ROWS);
                    if self.bits.is_some() {
                        places.clone().for_each(|place| nulls.append(get_bit(&bits, place)));
                    }
                    self.number.pick(&copy, places, &mut values);
                }
                nulls.finish()
            }
        };
        Ok((values.into(), nulls))
    }

    /// Appends a strip to `values` and `bits`, and checks those copies.
    fn append(
        &self,
        strip: usize,
        values: &mut MutableBuffer,
        bits: &mut Vec<u8>,
    ) -> io::Result<()> {
        let (rows, starts) = (self.values.len() / self.number.width, (values.len(), bits.len()));
        let [of_values, of_bits] = plain_parts(strip, rows, self.number, self.bits.is_some());
        values.extend_from_slice(&self.values[of_values]);
        bits.extend_from_slice(&self.bits.unwrap_or_default()[of_bits]);
        judge(self.file, &[&values[starts.0..], &bits[starts.1..]], self.checksums[strip])
    }
}
