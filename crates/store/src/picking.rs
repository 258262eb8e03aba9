//! Decoding a few values of a block without the others.
//!
//! A plane of bytes that zstd has not compressed has each value at a known place. Most planes of
//! measurements are like that, so a value costs a few loads where its block would cost microseconds.

use std::io;

use crate::BLOCK_ROWS;
use crate::codec::{
    Decoder, LOW_BITS, NOT_DECIMAL, POWERS_OF_TEN, RAW, REPEATED, from_digits, misshapen,
};
use crate::kind::Number;

/// Picking one value takes as long as decoding this many with vector instructions.
const DECODED_PER_PICKED: usize = 6;

/// Which values of a block are wanted.
#[derive(Clone, Copy)]
pub(crate) struct Picks<'a> {
    /// How many values the block has.
    pub(crate) count: usize,
    /// The rows that are wanted, by their numbers in the segment. All are among those values.
    pub(crate) rows: &'a [u32],
}

impl Picks<'_> {
    /// Where in the block they are.
    pub(crate) fn places(self) -> impl ExactSizeIterator<Item = usize> {
        self.rows.iter().map(|&row| row as usize % BLOCK_ROWS)
    }
}

impl Decoder<'_> {
    /// Passes over a run of `count` bytes, and gives `each` the bytes at `places` with their turn.
    fn pick_bytes(
        &mut self,
        count: usize,
        places: impl Iterator<Item = usize>,
        mut each: impl FnMut(usize, u8),
    ) -> io::Result<()> {
        let (whole, heading, places) = (self.0, self.word()?, places.enumerate());
        match heading & 3 {
            RAW => {
                let bytes = self.take(count)?;
                places.for_each(|(turn, place)| each(turn, bytes[place]));
            }
            REPEATED => places.for_each(|(turn, _)| each(turn, (heading >> 2) as u8)),
            LOW_BITS => {
                let (stripe, bits) = (count.div_ceil(8).max(1), (heading >> 2).min(8) as usize);
                let packed = self.take(bits * stripe)?;
                for (turn, place) in places {
                    let (eighth, place) = (place / stripe, place % stripe);
                    let bit = |bit: usize| (packed[bit * stripe + place] >> eighth & 1) << bit;
                    each(turn, (0..bits).map(bit).sum());
                }
            }
            _ => {
                let mut bytes = [0; BLOCK_ROWS];
                self.0 = whole;
                self.bytes(&mut bytes[..count])?;
                places.for_each(|(turn, place)| each(turn, bytes[place]));
            }
        }
        Ok(())
    }

    /// Gives `each` the picked bits of a run that has one for each row.
    pub(crate) fn pick_bits(
        &mut self,
        picks: Picks<'_>,
        mut each: impl FnMut(bool),
    ) -> io::Result<()> {
        let bytes = picks.places().map(|place| place / 8);
        self.pick_bytes(picks.count.div_ceil(8), bytes, |turn, byte| {
            each(byte >> (picks.rows[turn] % 8) & 1 == 1)
        })
    }

    /// The picked ones of what [`Decoder::integers`] would give.
    fn pick_integers(&mut self, picks: Picks<'_>, out: &mut [u64]) -> io::Result<()> {
        let (whole, are_steps) = (self.0, self.word()? == 1);
        if are_steps || DECODED_PER_PICKED * out.len() > picks.count {
            let mut all = [0; BLOCK_ROWS];
            self.0 = whole;
            self.integers(&mut all[..picks.count])?;
            out.iter_mut().zip(picks.places()).for_each(|(out, place)| *out = all[place]);
            return Ok(());
        }
        out.fill(self.word()?);
        let shape = self.word()? as u32;
        for shift in (0..shape & 15).map(|plane| (shape >> 4) + 8 * plane) {
            self.pick_bytes(picks.count, picks.places(), |turn, byte| {
                out[turn] = out[turn].wrapping_add(u64::from(byte).wrapping_shl(shift));
            })?;
        }
        Ok(())
    }

    /// The picked ones of what [`Decoder::numbers`] would give.
    pub(crate) fn pick_numbers(
        &mut self,
        number: Number,
        picks: Picks<'_>,
        out: &mut [u64],
    ) -> io::Result<()> {
        let places = if number.is_float() { self.word()? } else { NOT_DECIMAL };
        if places >= NOT_DECIMAL {
            return self.pick_integers(picks, out);
        }
        let odd_count = self.word()? as usize;
        if odd_count > picks.count {
            return Err(misshapen());
        }
        self.pick_integers(picks, out)?;
        let scale = POWERS_OF_TEN[places as usize];
        out.iter_mut().for_each(|digits| *digits = from_digits(number, *digits, scale));
        let mut odd_rows = vec![0; odd_count];
        self.integers(&mut odd_rows)?;
        let among_odd = |place: usize| odd_rows.binary_search(&(place as u64)).ok();
        if picks.places().any(|place| among_odd(place).is_some()) {
            let mut odd = vec![0; odd_count];
            self.integers(&mut odd)?;
            for (out, place) in out.iter_mut().zip(picks.places()) {
                *out = among_odd(place).map_or(*out, |at| odd[at]);
            }
        }
        Ok(())
    }
}
