//! Reading some rows of a column of plain numbers.
//!
//! ```text
//! values | bits for nulls, if any | a checksum for each strip
//! ```
//!
//! A strip is a small part of a block, so a read of one row touches only a few lines of the
//! processor's cache. The checksums are too many to keep in memory, so they are read from the file.
//! Each starts from its strip's number and a seed that is in the column's index. So a strip counts as
//! sound only in its own place, in its own column. See journal/0430-narrow-strips.md.

use std::io;
use std::ops::Range;

use arrow::array::NullBufferBuilder;
use arrow::buffer::{BooleanBuffer, Buffer, MutableBuffer, NullBuffer};
use arrow::util::bit_util::get_bit;

use crate::column::{expect, expect_readable};
use crate::kind::Number;
use crate::mapping::prefetch;
use crate::{BLOCK_ROWS, Mapping, Selection};

/// Every strip but a column's last has this many rows. This is part of the stored format.
pub const STRIP_ROWS: usize = 32;

const STRIPS_PER_BLOCK: usize = BLOCK_ROWS / STRIP_ROWS;

/// Memory is asked for a strip this many turns before it is read, so that the waits overlap.
const STRIPS_AHEAD: usize = 16;

/// A column of plain numbers, whose bytes may change if they are in a file.
pub(crate) struct Strips<'a> {
    pub(crate) values: &'a [u8],
    /// Which are not null. It is empty if that is all.
    pub(crate) bits: &'a [u8],
    pub(crate) number: Number,
    pub(crate) seed: u32,
}

impl Strips<'_> {
    /// What is to be stored after the values and the bits.
    pub(crate) fn checksums(&self) -> Vec<[u8; 4]> {
        let count = self.values.len().div_ceil(STRIP_ROWS * self.number.width);
        Vec::from_iter((0..count).map(|strip| {
            let (values, bits) = self.parts(strip);
            self.checksum(strip, values, bits).to_le_bytes()
        }))
    }

    /// A checked copy of the values and the nulls of `selection`, which has `count` rows.
    pub(crate) fn copy(
        &self,
        file: &Mapping,
        checksums: &[[u8; 4]],
        selection: &Selection,
        count: usize,
    ) -> io::Result<(Buffer, Option<NullBuffer>)> {
        let copied = match selection {
            Selection::Blocks(blocks) => {
                let strips = blocks.iter().flat_map(|&block| {
                    part(block as usize, STRIPS_PER_BLOCK, checksums.len()).map(|it| it as u32)
                });
                self.copy_strips(checksums, &Vec::from_iter(strips), count)
            }
            Selection::Strips(strips) => self.copy_strips(checksums, strips, count),
            Selection::Rows(rows) => self.copy_rows(checksums, rows),
        };
        expect_readable(file).and(copied)
    }

    fn copy_strips(
        &self,
        checksums: &[[u8; 4]],
        strips: &[u32],
        count: usize,
    ) -> io::Result<(Buffer, Option<NullBuffer>)> {
        let mut values = MutableBuffer::with_capacity(count * self.number.width);
        let mut bits = Vec::new();
        for strip in self.fetched_ahead(checksums, strips) {
            self.append(strip, checksums[strip], &mut values, &mut bits)?;
        }
        let nulls = || BooleanBuffer::new(bits.into(), 0, count).into();
        Ok((values.into(), (!self.bits.is_empty()).then(nulls)))
    }

    fn copy_rows(
        &self,
        checksums: &[[u8; 4]],
        rows: &[u32],
    ) -> io::Result<(Buffer, Option<NullBuffer>)> {
        /// So many strips stay in the first-level cache until their rows have been picked.
        const STRIPS_AT_ONCE: usize = 64;
        // Each row's place among the strips when they are end to end. No branch depends on the rows.
        let (mut strips, mut count, mut last) = (vec![0; rows.len()], 0, u32::MAX);
        let places = Vec::from_iter(rows.iter().map(|&row| {
            let strip = row / STRIP_ROWS as u32;
            count += usize::from(strip != last);
            (strips[count - 1], last) = (strip, strip);
            (count - 1) * STRIP_ROWS + row as usize % STRIP_ROWS
        }));
        let width = self.number.width;
        let mut values = MutableBuffer::with_capacity(rows.len() * width);
        let mut nulls = NullBufferBuilder::new(rows.len());
        let mut copy = MutableBuffer::with_capacity(count.min(STRIPS_AT_ONCE) * STRIP_ROWS * width);
        let (mut bits, mut places) = (Vec::new(), &places[..]);
        let mut strips = self.fetched_ahead(checksums, &strips[..count]);
        for start in (0..count * STRIP_ROWS).step_by(STRIPS_AT_ONCE * STRIP_ROWS) {
            copy.clear();
            bits.clear();
            for strip in strips.by_ref().take(STRIPS_AT_ONCE) {
                self.append(strip, checksums[strip], &mut copy, &mut bits)?;
            }
            let end = start + STRIPS_AT_ONCE * STRIP_ROWS;
            let (these, later) = places.split_at(places.partition_point(|&place| place < end));
            let these = these.iter().map(|place| place - start);
            if !self.bits.is_empty() {
                these.clone().for_each(|place| nulls.append(get_bit(&bits, place)));
            }
            self.number.pick(&copy, these, &mut values);
            places = later;
        }
        Ok((values.into(), nulls.finish()))
    }

    /// Gives each of `strips`, when those that follow it are on their way from memory.
    fn fetched_ahead(&self, checksums: &[[u8; 4]], strips: &[u32]) -> impl Iterator<Item = usize> {
        let fetch = move |&strip: &u32| {
            prefetch(self.parts(strip as usize).0);
            prefetch(&checksums[strip as usize][..1]);
        };
        strips.iter().take(STRIPS_AHEAD).for_each(fetch);
        strips.iter().enumerate().map(move |(turn, &strip)| {
            strips.get(turn + STRIPS_AHEAD).into_iter().for_each(fetch);
            strip as usize
        })
    }

    /// Appends a strip to `values` and `bits`, and checks those copies.
    #[inline]
    fn append(
        &self,
        strip: usize,
        checksum: [u8; 4],
        values: &mut MutableBuffer,
        bits: &mut Vec<u8>,
    ) -> io::Result<()> {
        let (starts, parts) = ((values.len(), bits.len()), self.parts(strip));
        values.extend_from_slice(parts.0);
        if !parts.1.is_empty() {
            bits.extend_from_slice(parts.1);
        }
        let found = self.checksum(strip, &values[starts.0..], &bits[starts.1..]);
        expect(found, u32::from_le_bytes(checksum))
    }

    /// A strip's values, and its bits for nulls.
    #[inline]
    fn parts(&self, strip: usize) -> (&[u8], &[u8]) {
        let values = part(strip, STRIP_ROWS * self.number.width, self.values.len());
        (&self.values[values], &self.bits[part(strip, STRIP_ROWS / 8, self.bits.len())])
    }

    #[inline]
    fn checksum(&self, strip: usize, values: &[u8], bits: &[u8]) -> u32 {
        let mut checksum = crc32fast::Hasher::new_with_initial(self.seed ^ strip as u32);
        checksum.update(values);
        if !bits.is_empty() {
            checksum.update(bits);
        }
        checksum.finalize()
    }
}

/// The part with this `number`, when `all` things are cut into parts of this `size`.
#[inline]
pub(crate) fn part(number: usize, size: usize, all: usize) -> Range<usize> {
    all.min(number * size)..all.min((number + 1) * size)
}
