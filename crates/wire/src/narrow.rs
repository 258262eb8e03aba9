//! Narrowing a parcel's body: numbers that lie close together are sent as a base and short offsets.
//!
//! It works on bytes and knows no types, so it is exact for all of them, and floats are narrowed by
//! their bit patterns. Arrow's writer hands over one buffer at a time, so a block is of one column.
//!
//! ```text
//! body  = wide length: u64, block*, padding
//! block = wide length: u16, 0, the bytes as they are
//!       | wide length: u16, word length: 4 or 8, bits: u8, base: i64, that many bits for each word
//!       | wide length: u16, 1, an earlier place in the wide bytes: u32, what to add to its words: i64
//! ```
//!
//! The last kind is for ids that were given out in order, which differ from their rows' places in the
//! batch by a constant.

use std::collections::HashMap;
use std::io::{self, Write};
use std::ops::Range;

use arrow::buffer::{Buffer, MutableBuffer};
use bytes::{Buf, BufMut};
use skyweave_sky::with_vectors;

/// Shorter blocks follow sorted rows more closely, and spend more on bases.
const BLOCK_BYTES: usize = 1024;

/// The start of a block, from which the length of its words is guessed.
const SAMPLE_BYTES: usize = 64;

/// An offset that starts anywhere in a byte must fit in one `u64`.
const MOST_BITS: usize = 56;

/// How many times its own size a stranger's body may make its reader allocate.
const MOST_GROWTH: usize = 8;

const PLAIN: u8 = 0;
const ECHO: u8 = 1;
const LENGTH_BYTES: usize = size_of::<u64>();
const BITS_AND_BASE_BYTES: usize = 1 + size_of::<i64>();

/// Narrows whatever is written to it.
pub(crate) struct Narrower {
    body: Vec<u8>,
    wide_bytes: usize,
    offsets: [u8; BLOCK_BYTES + 8],
    /// The blocks of long words so far, by their length, their bits and the start of their offsets.
    earlier: HashMap<(u16, u8, [u8; 8]), Earlier>,
}

struct Earlier {
    wide_start: usize,
    base: i64,
    /// Where its offsets are in the body.
    offsets: Range<usize>,
}

impl Narrower {
    pub(crate) fn with_capacity(bytes: usize) -> Self {
        let mut body = Vec::with_capacity(LENGTH_BYTES + bytes);
        body.put_u64_le(0);
        Self { body, wide_bytes: 0, offsets: [0; _], earlier: HashMap::new() }
    }

    /// How much has been written to it.
    pub(crate) fn wide_bytes(&self) -> usize {
        self.wide_bytes
    }

    /// The body, padded if it has shrunk by more than a reader would believe.
    pub(crate) fn finish(self) -> Vec<u8> {
        let Self { mut body, wide_bytes, .. } = self;
        body[..LENGTH_BYTES].copy_from_slice(&(wide_bytes as u64).to_le_bytes());
        body.resize(body.len().max(wide_bytes.div_ceil(MOST_GROWTH)), 0);
        body
    }

    #[inline(always)]
    fn put_block(&mut self, block: &[u8]) {
        self.body.put_u16_le(block.len() as u16);
        let sample = &block[..block.len().min(SAMPLE_BYTES)];
        let (short, long) = (span::<4>(sample).1, span::<8>(sample).1);
        let narrowed = if block.len().is_multiple_of(8) && long <= MOST_BITS.min(2 * short) {
            self.put_words::<8>(block)
        } else {
            block.len().is_multiple_of(4) && short < 32 && self.put_words::<4>(block)
        };
        if !narrowed {
            self.body.put_u8(PLAIN);
            self.body.extend_from_slice(block);
        }
        self.wide_bytes += block.len();
    }

    /// Does nothing, and says so, if the block would be no shorter.
    #[inline(always)]
    fn put_words<const WORD: usize>(&mut self, block: &[u8]) -> bool {
        let (base, bits) = span::<WORD>(block);
        let bytes = (block.len() / WORD * bits).div_ceil(8);
        if bits > MOST_BITS || BITS_AND_BASE_BYTES + bytes >= block.len() {
            return false;
        }
        let (offsets, mut pending, mut end_bit) = (&mut self.offsets, 0, 0);
        for word in words::<WORD>(block) {
            let (byte, bit) = (end_bit / 8 % BLOCK_BYTES, end_bit % 8);
            pending |= (word.wrapping_sub(base) as u64) << bit;
            if let Some(room) = offsets[byte..].first_chunk_mut() {
                *room = pending.to_le_bytes();
            }
            pending >>= (bit + bits) / 8 * 8;
            end_bit += bits;
        }
        if WORD != 8 || !self.put_echo(block.len(), base, bits) {
            self.body.extend([WORD as u8, bits as u8]);
            self.body.put_i64_le(base);
            self.body.extend_from_slice(&self.offsets[..bytes]);
        }
        true
    }

    /// Names an earlier block that had the offsets which have just been made. If there is none, this
    /// says so, and notes that they are about to be written.
    fn put_echo(&mut self, wide_bytes: usize, base: i64, bits: usize) -> bool {
        let Self { body, offsets, earlier, .. } = self;
        let offsets = &offsets[..(wide_bytes / 8 * bits).div_ceil(8)];
        let Some(&first) = offsets.first_chunk() else { return false };
        let key = (wide_bytes as u16, bits as u8, first);
        if let Some(twin) = earlier.get(&key).filter(|twin| body[twin.offsets.clone()] == *offsets)
            && let Ok(wide_start) = u32::try_from(twin.wide_start)
        {
            body.put_u8(ECHO);
            body.put_u32_le(wide_start);
            body.put_i64_le(base.wrapping_sub(twin.base));
            return true;
        }
        let start = body.len() + 1 + BITS_AND_BASE_BYTES;
        let (wide_start, offsets) = (self.wide_bytes, start..start + offsets.len());
        earlier.insert(key, Earlier { wide_start, base, offsets });
        false
    }
}

impl Write for Narrower {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        for block in bytes.chunks(BLOCK_BYTES) {
            with_vectors(
                #[inline(always)]
                || self.put_block(block),
            );
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Words are signed, so that small numbers on both sides of zero lie close together.
#[inline(always)]
fn words<const WORD: usize>(block: &[u8]) -> impl Iterator<Item = i64> {
    block.as_chunks::<WORD>().0.iter().map(|word| match *word.as_slice() {
        [a, b, c, d] => i32::from_le_bytes([a, b, c, d]).into(),
        [a, b, c, d, e, f, g, h] => i64::from_le_bytes([a, b, c, d, e, f, g, h]),
        _ => 0,
    })
}

/// The least word, and the bits that the offset of the greatest takes.
#[inline(always)]
fn span<const WORD: usize>(block: &[u8]) -> (i64, usize) {
    let (mut least, mut greatest) = (i64::MAX, i64::MIN);
    for word in words::<WORD>(block) {
        (least, greatest) = (least.min(word), greatest.max(word));
    }
    (least, (u64::BITS - greatest.abs_diff(least).leading_zeros()) as usize)
}

/// How large a stranger's `body` says that it will be once it is widened.
pub(crate) fn widened_bytes(mut body: &[u8]) -> usize {
    body.try_get_u64_le().map_or(0, |bytes| usize::try_from(bytes).unwrap_or(usize::MAX))
}

/// What was written to make a stranger's `body`, unless that is malformed or over `most_bytes`.
pub(crate) fn widen(mut body: &[u8], most_bytes: usize) -> Option<Buffer> {
    let most_bytes = most_bytes.min(body.len().saturating_mul(MOST_GROWTH));
    let wide_bytes = usize::try_from(body.try_get_u64_le().ok()?).ok()?;
    let mut wide = (wide_bytes <= most_bytes).then(|| MutableBuffer::with_capacity(wide_bytes))?;
    let (mut scratch, mut offsets) = ([0; BLOCK_BYTES], [0; _]);
    while wide.len() < wide_bytes {
        let bytes = usize::from(body.try_get_u16_le().ok()?);
        if bytes > wide_bytes - wide.len() {
            return None;
        }
        wide.extend_from_slice(match body.try_get_u8().ok()? {
            PLAIN => body.split_off(..bytes)?,
            ECHO => take_echo(&mut body, &wide, scratch.get_mut(..bytes)?)?,
            4 => take_words::<4>(&mut body, &mut offsets, scratch.get_mut(..bytes)?)?,
            8 => take_words::<8>(&mut body, &mut offsets, scratch.get_mut(..bytes)?)?,
            _ => return None,
        });
    }
    Some(wide.into())
}

fn take_echo<'a>(body: &mut &[u8], wide: &[u8], block: &'a mut [u8]) -> Option<&'a [u8]> {
    let (start, shift) = (body.try_get_u32_le().ok()? as usize, body.try_get_i64_le().ok()?);
    let earlier = wide.get(start..)?.get(..block.len())?;
    let (echoes, []) = block.as_chunks_mut::<8>() else { return None };
    for (echo, word) in echoes.iter_mut().zip(words::<8>(earlier)) {
        *echo = word.wrapping_add(shift).to_le_bytes();
    }
    Some(block)
}

fn take_words<'a, const WORD: usize>(
    body: &mut &[u8],
    offsets: &mut [u8; BLOCK_BYTES + 8],
    block: &'a mut [u8],
) -> Option<&'a [u8]> {
    let (bits, base) = (usize::from(body.try_get_u8().ok()?), body.try_get_i64_le().ok()?);
    let (words, []) = block.as_chunks_mut::<WORD>() else { return None };
    if bits > MOST_BITS.min(8 * WORD) {
        return None;
    }
    let bytes = (words.len() * bits).div_ceil(8);
    offsets[..bytes].copy_from_slice(body.split_off(..bytes)?);
    for (number, word) in words.iter_mut().enumerate() {
        let (byte, bit) = (number * bits / 8 % BLOCK_BYTES, number * bits % 8);
        let offset = u64::from_le_bytes(*offsets[byte..].first_chunk()?) >> bit & ((1 << bits) - 1);
        *word = *base.wrapping_add_unsigned(offset).to_le_bytes().first_chunk()?;
    }
    Some(block)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn narrow(writes: &[Vec<u8>]) -> Vec<u8> {
        let mut narrower = Narrower::with_capacity(0);
        writes.iter().for_each(|bytes| narrower.write_all(bytes).unwrap());
        narrower.finish()
    }

    /// Words of any length and spread, some around the places where they wrap.
    fn column() -> impl Strategy<Value = Vec<u8>> {
        let edges = prop::sample::select(vec![0, i64::MAX, i32::MAX.into()]);
        let (base, word) = (prop_oneof![any::<i64>(), edges], prop::sample::select(&[1, 4, 8]));
        (base, word, 0..64, vec(any::<i64>(), 0..600)).prop_map(|(base, word, shift, noise)| {
            let value = |noise: i64| base.wrapping_add(noise >> shift).to_le_bytes();
            noise.into_iter().flat_map(|noise| value(noise).into_iter().take(word)).collect()
        })
    }

    /// Columns, each followed by the same words plus a constant, but for one of them.
    fn columns() -> impl Strategy<Value = Vec<Vec<u8>>> {
        let echo = |(column, shift, odd_one): (Vec<u8>, i64, usize)| {
            let shifted = |(place, word): (usize, i64)| {
                (word.wrapping_add(shift) ^ i64::from(place == odd_one)).to_le_bytes()
            };
            let echo = words::<8>(&column).enumerate().flat_map(shifted).collect();
            [column, echo]
        };
        vec((column(), any::<i64>(), 0..600usize).prop_map(echo), 0..4).prop_map(|all| all.concat())
    }

    #[test]
    fn a_column_that_differs_from_an_earlier_one_by_a_constant_takes_next_to_nothing() {
        let from = |first: i64| {
            Vec::from_iter((0..10_000).flat_map(|row| (first + row * 7919 % 250_000).to_le_bytes()))
        };
        let (alone, both) = (narrow(&[from(7 << 44)]), narrow(&[from(7 << 44), from(0)]));
        assert!(both.len() < alone.len() * 11 / 10);
        for (place, byte) in (alone.len()..alone.len() + 30).flat_map(|at| [(at, 1), (at, 255)]) {
            let mut damaged = both.clone();
            damaged[place] = byte;
            assert!(widen(&damaged, usize::MAX).is_none_or(|wide| wide.len() == 160_000));
        }
    }

    proptest! {
        #[test]
        fn every_bit_comes_back(writes in prop_oneof![vec(column(), 0..6), columns()]) {
            let wide = widen(&narrow(&writes), usize::MAX).unwrap();
            prop_assert_eq!(wide.as_slice(), writes.concat());
        }

        #[test]
        fn a_damaged_body_neither_panics_nor_grows_much(
            writes in vec(column(), 1..4),
            damage in vec((0..40usize, any::<u8>()), 1..3),
        ) {
            let mut body = narrow(&writes);
            for (place, byte) in damage {
                body.get_mut(place).into_iter().for_each(|old| *old = byte);
            }
            let bytes = widen(&body, usize::MAX).map_or(0, |wide| wide.len());
            prop_assert!(bytes <= MOST_GROWTH * body.len());
        }
    }

    #[test]
    fn a_body_that_would_grow_too_much_is_refused() {
        let body = narrow(&[vec![0; 80_000]]);
        assert_eq!((body.len(), widen(&body, 80_000).unwrap().len()), (10_000, 80_000));
        assert_eq!(widen(&body, 79_999), None);
        assert_eq!(widen(&body[..9_999], usize::MAX), None);
    }
}
