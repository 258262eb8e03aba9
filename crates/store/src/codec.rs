//! How the numbers of one block are made small.
//!
//! Numbers become small unsigned integers: a float that was once a decimal becomes its digits, numbers
//! in order become their steps, and the least is taken from all. The integers are then split into
//! planes (all their lowest bytes, then all the next), and each plane keeps only the bits that it
//! uses. zstd is far slower than all of that, so it gets only the planes on which it will save much.
//! Every bit comes back. journal/0141-block-codecs.md compares this with other codecs.

use std::cell::RefCell;
use std::io;

use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::CParameter;

use crate::BLOCK_ROWS;
use crate::kind::Number;
use crate::vectors::{bounds, update, vectorised};

const ZSTD_LEVEL: i32 = 1;
const SHORTEST_REPEAT_BYTES: u32 = 7;

/// A frame of zstd cannot make fewer bytes than these smaller by enough to pay for its time.
const LEAST_COMPRESSED_BYTES: usize = 48;

/// How a run of bytes is stored. This is the low two bits of its heading.
pub(crate) const RAW: u64 = 0;
pub(crate) const REPEATED: u64 = 1;
const ZSTD: u64 = 2;
pub(crate) const LOW_BITS: u64 = 3;

/// Whether a plane is worth giving to zstd is judged by so many of its bytes.
const SAMPLED_BYTES: usize = 128;

/// Nor is it worth that if the lower planes take so many times as much, as beside a float's exponent.
const NEGLIGIBLE_SHARE: usize = 6;

pub(crate) const POWERS_OF_TEN: [f64; 16] =
    [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15];
pub(crate) const NOT_DECIMAL: u64 = POWERS_OF_TEN.len() as u64;
const SAMPLED_FLOATS: usize = 32;

/// Adding this to a float rounds it, and leaves that integer in the low bits of the sum.
const ROUNDER: f64 = (3_u64 << 51) as f64;
const SIGN: u64 = 1 << 63;

/// This stands for the digits of a float that has none. All real digits are near [`SIGN`].
const ODD: u64 = 0;

thread_local! {
    // Making a context takes longer than compressing a block.
    static COMPRESSOR: RefCell<Option<Compressor<'static>>> = const { RefCell::new(None) };
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Short repeats in a plane are chance. To code them takes longer than a code for single bytes, and more room.
fn new_compressor() -> io::Result<Compressor<'static>> {
    let mut compressor = Compressor::new(ZSTD_LEVEL)?;
    compressor.set_parameter(CParameter::MinMatch(SHORTEST_REPEAT_BYTES))?;
    Ok(compressor)
}

/// Appends to a block.
pub(crate) struct Encoder<'a> {
    pub(crate) out: &'a mut Vec<u8>,
    /// Without it, only what costs next to no time is done.
    pub(crate) uses_zstd: bool,
}

impl Encoder<'_> {
    pub(crate) fn word(&mut self, mut word: u64) {
        while word >= 0x80 {
            self.out.push(word as u8 | 0x80);
            word >>= 7;
        }
        self.out.push(word as u8);
    }

    /// Bytes whose number the reader knows.
    pub(crate) fn bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.run(bytes, 8, self.uses_zstd)
    }

    /// A bit for each row. Unless nearly all are alike, zstd would save a twentieth of a byte a row,
    /// and take longer to undo than all the rest of a read of one value.
    pub(crate) fn bits(&mut self, bytes: &[u8]) -> io::Result<()> {
        let mixed = bytes.iter().filter(|&&byte| byte != 0 && byte != u8::MAX).count();
        self.run(bytes, 8, self.uses_zstd && 4 * mixed < bytes.len())
    }

    /// Bytes that use only their lowest `bits`.
    fn run(&mut self, bytes: &[u8], bits: usize, uses_zstd: bool) -> io::Result<()> {
        if bytes.len() > 1 && bytes[1..] == bytes[..bytes.len() - 1] {
            self.word(u64::from(bytes[0]) << 2 | REPEATED);
            return Ok(());
        }
        let stripe = bytes.len().div_ceil(8);
        let packed_bytes = bytes.len().min(bits * stripe);
        if uses_zstd && packed_bytes >= LEAST_COMPRESSED_BYTES {
            let frame = COMPRESSOR.with_borrow_mut(|compressor| match compressor {
                Some(compressor) => compressor.compress(bytes),
                None => compressor.insert(new_compressor()?).compress(bytes),
            })?;
            if frame.len() < packed_bytes - packed_bytes / 8 {
                self.word((frame.len() as u64) << 2 | ZSTD);
                self.out.extend(frame);
                return Ok(());
            }
        }
        if packed_bytes == bytes.len() {
            self.word(RAW);
            self.out.extend_from_slice(bytes);
            return Ok(());
        }
        // Each packed byte has one bit from each eighth of the run, which suits vector instructions.
        self.word((bits as u64) << 2 | LOW_BITS);
        let start = self.out.len();
        self.out.resize(start + packed_bytes, 0);
        for (bit, packed) in (0..8).zip(self.out[start..].chunks_mut(stripe)) {
            for (eighth, bytes) in (0..8).zip(bytes.chunks(stripe)) {
                copy_bit(bytes, bit, packed, eighth);
            }
        }
        Ok(())
    }

    /// The ordinals of some numbers, which this uses up.
    pub(crate) fn numbers(&mut self, number: Number, ordinals: &mut [u64]) -> io::Result<()> {
        if !number.is_float() {
            return self.integers(ordinals);
        }
        let Some(places) = decimal_places(number, ordinals) else {
            self.word(NOT_DECIMAL);
            return self.integers(ordinals);
        };
        // A few are not decimals of so many places, such as NaN and minus zero. They are kept apart.
        let (mut odd_rows, mut odd_ordinals) = (Vec::new(), Vec::new());
        let mut all = vec![ODD; ordinals.len()];
        let scale = POWERS_OF_TEN[places];
        match number.width {
            4 => update(&mut all, ordinals, move |_, it| digits(Number::SINGLE, it, scale)),
            _ => update(&mut all, ordinals, move |_, it| digits(Number::DOUBLE, it, scale)),
        }
        if all.contains(&ODD) {
            let mut last = all.iter().copied().find(|&digits| digits != ODD).unwrap_or(SIGN);
            for (row, digits) in all.iter_mut().enumerate() {
                if *digits == ODD {
                    odd_rows.push(row as u64);
                    odd_ordinals.push(ordinals[row]);
                    *digits = last;
                }
                last = *digits;
            }
        }
        self.word(places as u64);
        self.word(odd_rows.len() as u64);
        [&mut all, &mut odd_rows, &mut odd_ordinals]
            .into_iter()
            .try_for_each(|it| self.integers(it))
    }

    /// No more integers than a block has, whose number the reader knows, and which this uses up.
    pub(crate) fn integers(&mut self, mut values: &mut [u64]) -> io::Result<()> {
        if values.is_empty() {
            return Ok(());
        }
        let are_steps = values.len() > 8 && values.is_sorted();
        self.word(are_steps.into());
        if are_steps {
            self.word(values[0]);
            (1..values.len()).rev().for_each(|row| values[row] -= values[row - 1]);
            values = &mut values[1..];
        }
        let (values, (least, _)) = (&*values, bounds(values));
        let used_bits =
            vectorised!(values.iter().fold(0, |bits, it| bits | it.wrapping_sub(least)));
        let shift = used_bits.trailing_zeros() % 64;
        let planes = (64 - (used_bits >> shift).leading_zeros()).div_ceil(8);
        self.word(least);
        self.word((shift << 4 | planes).into());
        let (mut halves, mut plane) = ([0; BLOCK_ROWS], [0; BLOCK_ROWS]);
        let (halves, plane) = (&mut halves[..values.len()], &mut plane[..values.len()]);
        let start = self.out.len();
        for number in 0..planes {
            let (shift, shift_in_half) = (shift + 8 * number, 8 * (number % 4));
            if shift_in_half == 0 {
                update(halves, values, move |_, value| (value.wrapping_sub(least) >> shift) as u32);
            }
            update(plane, halves, move |_, half| (half >> shift_in_half) as u8);
            let bits = 8 - ((used_bits >> shift) as u8).leading_zeros() as usize;
            let matters = NEGLIGIBLE_SHARE * bits * plane.len() > 8 * (self.out.len() - start);
            self.run(plane, bits, self.uses_zstd && matters && is_redundant(plane, bits))?;
        }
        Ok(())
    }
}

/// Sets one bit in each byte of `to`, if another is set in that byte of `from`.
#[inline]
fn copy_bit(from: &[u8], from_bit: u8, to: &mut [u8], to_bit: u8) {
    let (from_mask, to_mask) = (1 << from_bit, 1 << to_bit);
    for (to, from) in to.iter_mut().zip(from) {
        *to |= if from & from_mask == 0 { 0 } else { to_mask };
    }
}

/// Whether bytes of so many `bits` are alike three times as often as random ones would be, so that
/// a code could save over a bit of each, or else come in long runs.
fn is_redundant(plane: &[u8], bits: usize) -> bool {
    let sample = &plane[..plane.len().min(SAMPLED_BYTES)];
    let (mut counts, mut alike) = ([0_u8; 256], 0);
    for &byte in sample {
        alike += usize::from(counts[usize::from(byte)]);
        counts[usize::from(byte)] += 1;
    }
    let pairs = sample.len() * (sample.len() - 1) / 2;
    let repeats = || sample.windows(2).filter(|pair| pair[0] == pair[1]).count();
    alike << bits > 3 * pairs || (bits < 8 && repeats() * 8 > sample.len() * 7)
}

/// How many decimal places these floats have, if most of a sample of them are short decimals.
fn decimal_places(number: Number, ordinals: &[u64]) -> Option<usize> {
    let sample = ordinals.iter().step_by(ordinals.len().div_ceil(SAMPLED_FLOATS).max(1));
    let sample = sample.filter(|&&it| number.float(it).is_normal());
    let fits = |ordinal, places: usize| digits(number, ordinal, POWERS_OF_TEN[places]) != ODD;
    let widen = |most: Option<usize>, &it| {
        let room = most_digits(number) / number.float(it).abs();
        let places = most.unwrap_or(0)..POWERS_OF_TEN.len();
        let mut places = places.take_while(|&places| POWERS_OF_TEN[places] <= room);
        places.find(|&places| fits(it, places)).or(most)
    };
    // If none of the first few is a decimal, too few of all can be.
    let most = sample.clone().take(SAMPLED_FLOATS / 8 + 1).fold(None, widen)?;
    let most = sample.clone().fold(Some(most), widen)?;
    let fitting = sample.clone().filter(|&&it| fits(it, most)).count();
    (fitting * 8 >= sample.count() * 7).then_some(most)
}

/// With more digits than this, any float is a decimal, and no smaller for it.
#[inline(always)]
fn most_digits(number: Number) -> f64 {
    (if number.width == 4 { 1_u64 << 21 } else { 1 << 46 }) as f64
}

/// A float times `scale`, as the ordinal of an integer, or [`ODD`] unless it comes back from that
/// bit for bit.
#[inline(always)]
fn digits(number: Number, ordinal: u64, scale: f64) -> u64 {
    let scaled = number.float(ordinal) * scale;
    let digits = (scaled + ROUNDER).to_bits().wrapping_sub(ROUNDER.to_bits()) ^ SIGN;
    if (scaled.abs() < most_digits(number)) & (from_digits(number, digits, scale) == ordinal) {
        digits
    } else {
        ODD
    }
}

#[inline(always)]
pub(crate) fn from_digits(number: Number, digits: u64, scale: f64) -> u64 {
    let whole = f64::from_bits((digits ^ SIGN).wrapping_add(ROUNDER.to_bits())) - ROUNDER;
    number.of_float(whole / scale)
}

/// What remains to be read of a block that has passed its checksum.
pub(crate) struct Decoder<'a>(pub(crate) &'a [u8]);

/// This is no proof of damage, for the bytes are those that were written.
pub(crate) fn misshapen() -> io::Error {
    io::Error::other("a block passes its checksum and cannot be decoded")
}

impl<'a> Decoder<'a> {
    pub(crate) fn take(&mut self, count: usize) -> io::Result<&'a [u8]> {
        self.0.split_off(..count).ok_or_else(misshapen)
    }

    pub(crate) fn word(&mut self) -> io::Result<u64> {
        let word;
        (word, self.0) = postcard::take_from_bytes(self.0).map_err(|_| misshapen())?;
        Ok(word)
    }

    pub(crate) fn bytes(&mut self, out: &mut [u8]) -> io::Result<()> {
        let heading = self.word()?;
        match heading & 3 {
            RAW => out.copy_from_slice(self.take(out.len())?),
            REPEATED => out.fill((heading >> 2) as u8),
            LOW_BITS => {
                let stripe = out.len().div_ceil(8).max(1);
                out.fill(0);
                for bit in (0..8).take((heading >> 2) as usize) {
                    let packed = self.take(stripe)?;
                    for (eighth, bytes) in (0..8).zip(out.chunks_mut(stripe)) {
                        copy_bit(packed, eighth, bytes, bit);
                    }
                }
            }
            _ => {
                let frame = self.take((heading >> 2) as usize)?;
                let count = DECOMPRESSOR.with_borrow_mut(|it| it.decompress_to_buffer(frame, out));
                count.ok().filter(|&count| count == out.len()).ok_or_else(misshapen)?;
            }
        }
        Ok(())
    }

    pub(crate) fn numbers(&mut self, number: Number, ordinals: &mut [u64]) -> io::Result<()> {
        let places = if number.is_float() { self.word()? } else { NOT_DECIMAL };
        if places >= NOT_DECIMAL {
            return self.integers(ordinals);
        }
        let odd = vec![0; ordinals.len().min(self.word()? as usize)];
        let (mut odd_rows, mut odd_ordinals) = (odd.clone(), odd);
        for part in [&mut *ordinals, &mut odd_rows, &mut odd_ordinals] {
            self.integers(part)?;
        }
        let (scale, each) = (POWERS_OF_TEN[places as usize], &[(); BLOCK_ROWS]);
        match number.width {
            4 => update(ordinals, each, move |it, ()| from_digits(Number::SINGLE, it, scale)),
            _ => update(ordinals, each, move |it, ()| from_digits(Number::DOUBLE, it, scale)),
        }
        for (row, ordinal) in odd_rows.into_iter().zip(odd_ordinals) {
            *ordinals.get_mut(row as usize).ok_or_else(misshapen)? = ordinal;
        }
        Ok(())
    }

    pub(crate) fn integers(&mut self, all: &mut [u64]) -> io::Result<()> {
        if all.is_empty() {
            return Ok(());
        }
        let are_steps = self.word()? == 1;
        if are_steps {
            all[0] = self.word()?;
        }
        let values = &mut all[usize::from(are_steps)..];
        values.fill(self.word()?);
        let (shape, count) = (self.word()? as u32, values.len());
        for first in (0..shape & 15).step_by(4) {
            let mut planes = [[0; BLOCK_ROWS]; 4];
            for plane in planes.iter_mut().take(((shape & 15) - first) as usize) {
                self.bytes(plane.get_mut(..count).ok_or_else(misshapen)?)?;
            }
            let (mut halves, shift) = ([0; BLOCK_ROWS], (shape >> 4) + 8 * first);
            let (planes, joined) = (&planes, &mut halves[..count]);
            vectorised!(for (row, half) in joined.iter_mut().enumerate().take(BLOCK_ROWS) {
                let byte = |plane: usize| u32::from(planes[plane][row]) << (8 * plane);
                *half = byte(0) | byte(1) | byte(2) | byte(3);
            });
            update(values, &halves, move |it, half| {
                it.wrapping_add(u64::from(half).wrapping_shl(shift))
            });
        }
        if are_steps {
            let mut sum = 0_u64;
            for value in all {
                sum = sum.wrapping_add(*value);
                *value = sum;
            }
        }
        Ok(())
    }
}
