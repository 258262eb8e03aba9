//! Finding the blocks that have some ids, in a column whose ids are in no order.
//!
//! ```text
//! for each bucket: where its entries start, and its checksum | where the last ends | entries
//! ```
//!
//! An id's hash chooses a bucket of about 64 entries. Each entry has a few more bits of an id's hash,
//! and the number of its block. So a look-up checks and touches a few hundred bytes, however large the
//! column is. journal/0142-finding-ids.md says why this is not a Bloom filter for each block.

use std::io::{self, Write};

use arrow::array::Array;
use serde::{Deserialize, Serialize};

use crate::column::judge;
use crate::kind::Number;
use crate::outline::rows_of_block;
use crate::pack::damaged;
use crate::{BLOCK_ROWS, Mapping};

const ROWS_PER_BUCKET: usize = 64;
const HEADING_BYTES: usize = 8;

/// With so many bits of hash, under one look-up in a hundred names a block for nothing.
const LEAST_HASH_BITS: u32 = 13;

/// What a column's index says of its table.
#[derive(Serialize, Deserialize)]
pub(crate) struct Lookup {
    /// Where the table is in the column.
    start: usize,
    buckets: usize,
    block_bits: u32,
    /// A checksum of all the entries. Each bucket's checksum covers it, and so says whose bucket it is.
    owner: u32,
}

impl Lookup {
    /// Writes the table of `column`, of which `start` bytes have been written so far.
    pub(crate) fn write(
        column: &dyn Array,
        number: Number,
        start: usize,
        out: &mut dyn Write,
    ) -> io::Result<Self> {
        let (buckets, blocks) =
            (column.len().div_ceil(ROWS_PER_BUCKET), column.len().div_ceil(BLOCK_ROWS));
        let block_bits = blocks.next_power_of_two().ilog2();
        let mut lookup = Self { start, buckets, block_bits, owner: 0 };
        let mut all = Vec::with_capacity(column.len());
        for block in 0..blocks {
            all.extend(ordinals_in(column, number, block).into_iter().map(|ordinal| {
                let (bucket, hash) = lookup.place_of(ordinal);
                (bucket as u64) << 32 | u64::from(hash | block as u32)
            }));
        }
        all.sort_unstable();
        all.dedup();
        let width = lookup.entry_bytes();
        let entries =
            Vec::from_iter(all.iter().flat_map(|it| it.to_le_bytes().into_iter().take(width)));
        lookup.owner = crc32fast::hash(&entries);
        let mut first = 0;
        for bucket in 0..buckets {
            let end =
                first + all[first..].iter().take_while(|&it| it >> 32 == bucket as u64).count();
            let mut checksum = crc32fast::Hasher::new();
            checksum.update(&lookup.signature(bucket));
            checksum.update(&entries[first * width..end * width]);
            out.write_all(
                [first as u32, checksum.finalize()].map(u32::to_le_bytes).as_flattened(),
            )?;
            first = end;
        }
        out.write_all(&(first as u32).to_le_bytes())?;
        out.write_all(&entries).map(|()| lookup)
    }

    /// The blocks that may have any of `ordinals`, in order. `column` is all its bytes, in `file`.
    pub(crate) fn blocks(
        &self,
        file: &Mapping,
        column: &[u8],
        ordinals: &[u64],
    ) -> io::Result<Vec<u32>> {
        let (headings, entries) = column[self.start..].split_at(self.buckets * HEADING_BYTES + 4);
        let (width, block_mask) = (self.entry_bytes(), (1 << self.block_bits) - 1);
        let (mut blocks, mut copy) = (Vec::new(), Vec::new());
        for &ordinal in ordinals {
            let (bucket, hash) = self.place_of(ordinal);
            let [first, checksum, end] =
                [0, 4, 8].map(|at| word(&headings[bucket * HEADING_BYTES + at..][..4]));
            let found = entries.get(first as usize * width..end as usize * width);
            found.ok_or_else(|| damaged("a table of ids is misshapen"))?.clone_into(&mut copy);
            judge(file, &[&self.signature(bucket), &copy], checksum)?;
            let alike = copy.chunks(width).map(word).filter(|entry| entry & !block_mask == hash);
            blocks.extend(alike.map(|entry| entry & block_mask));
        }
        blocks.sort_unstable();
        blocks.dedup();
        Ok(blocks)
    }

    fn entry_bytes(&self) -> usize {
        (self.block_bits + LEAST_HASH_BITS).div_ceil(8).min(4) as usize
    }

    /// The bucket of an id, and its entry but for the block. The hash is SplitMix64's.
    fn place_of(&self, ordinal: u64) -> (usize, u32) {
        let hash = (ordinal ^ ordinal >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let hash = (hash ^ hash >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        let hash = hash ^ hash >> 31;
        let bucket = ((hash >> 32) * self.buckets as u64) >> 32;
        let mask = u32::MAX >> (32 - 8 * self.entry_bytes());
        (bucket as usize, (hash as u32) << self.block_bits & mask)
    }

    fn signature(&self, bucket: usize) -> [u8; 8] {
        (u64::from(self.owner) << 32 | bucket as u64).to_le_bytes()
    }
}

fn word(bytes: &[u8]) -> u32 {
    bytes.iter().rfold(0, |word, &byte| word << 8 | u32::from(byte))
}

fn ordinals_in(column: &dyn Array, number: Number, block: usize) -> Vec<u64> {
    let rows = rows_of_block(block, column.len());
    number.ordinals(&column.slice(rows.start, rows.len()))
}

/// The blocks of a column at hand that have any of `ordinals`, which are in order.
pub fn blocks_with(column: &dyn Array, ordinals: &[u64]) -> Vec<u32> {
    let has_any = |&block: &u32| {
        Number::of(column.data_type()).is_none_or(|number| {
            let found = ordinals_in(column, number, block as usize);
            found.iter().any(|ordinal| ordinals.binary_search(ordinal).is_ok())
        })
    };
    (0..column.len().div_ceil(BLOCK_ROWS) as u32).filter(has_any).collect()
}
