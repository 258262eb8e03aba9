//! The checksum that the keyword DATASUM gives: the ones' complement sum of the data as 32-bit words.

use std::io::{self, Write};

/// The sum of the bytes that have been added so far.
#[derive(Default)]
pub(super) struct DataSum {
    total: u128,
    bytes: usize,
}

impl DataSum {
    /// Adds the next bytes, which may start and end inside a word.
    pub(super) fn add(&mut self, bytes: &[u8]) {
        let (head, rest) = bytes.split_at((self.bytes.wrapping_neg() % 4).min(bytes.len()));
        let (words, tail) = rest.as_chunks::<4>();
        head.iter().for_each(|&byte| self.add_byte(byte));
        let sum: u64 = words.iter().map(|&word| u64::from(u32::from_be_bytes(word))).sum();
        self.total += u128::from(sum);
        self.bytes += words.as_flattened().len();
        tail.iter().for_each(|&byte| self.add_byte(byte));
    }

    fn add_byte(&mut self, byte: u8) {
        self.total += u128::from(byte) << (24 - 8 * (self.bytes % 4));
        self.bytes += 1;
    }

    /// Adding each carry back in, as ones' complement does, leaves the remainder by 2³² − 1.
    pub(super) fn agrees_with(&self, declared: u32) -> bool {
        self.total % u128::from(u32::MAX) == u128::from(declared % u32::MAX)
    }
}

impl Write for DataSum {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.add(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
