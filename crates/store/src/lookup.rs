//! Finding the blocks that have some ids, in a column whose ids are in no order.
//!
//! ```text
//! for each bucket: where its entries start, and its checksum | where the last ends | entries
//! ```
//!
//! An id's hash chooses a bucket of about 32 entries. Each entry has a few more bits of an id's hash,
//! and the number of its block. So a look-up checks and touches about a hundred bytes, however large
//! the column is. A bucket has the lowest byte of each of its entries, then the next byte of each, and
//! so on. journal/0142-finding-ids.md says why this is not a Bloom filter for each block.

use std::io::{self, Write};

use arrow::array::{Array, AsArray};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::BLOCK_ROWS;
use crate::kind::Number;
use crate::mapping::prefetch;
use crate::outline::rows_of_block;
use crate::pack::damaged;
use crate::vectors::vectorised;

const ROWS_PER_BUCKET: usize = 32;
const HEADING_BYTES: usize = 8;

/// Memory is asked for a bucket this many turns before it is read.
const BUCKETS_AHEAD: usize = 16;

/// With so many bits of hash, under one look-up in two hundred names a block for nothing.
const LEAST_HASH_BITS: u32 = 13;

/// A set of ids has this many flags for each id, so that few other ids get past its flags.
const FLAGS_PER_ID: usize = 64;

/// Some ids that are looked for in many columns of their type.
#[derive(Debug)]
pub struct IdSet {
    /// In order, which is also the order of their buckets in any table.
    hashes: Vec<u64>,
    /// Whether any hash ends in these bits.
    flags: Vec<bool>,
}

impl IdSet {
    /// The set of these `ids`, if they are numbers or text. Floats are the same only bit for bit.
    pub fn of(ids: &dyn Array) -> Option<Self> {
        let mut hashes = hashes_of(ids)?;
        hashes.sort_unstable();
        hashes.dedup();
        let count = (FLAGS_PER_ID * hashes.len().max(FLAGS_PER_ID)).next_power_of_two();
        let mut flags = vec![false; count];
        hashes.iter().for_each(|&hash| flags[hash as usize % count] = true);
        Some(Self { hashes, flags })
    }

    /// The rows of a column at hand that may have any of them. Only nulls are named for nothing.
    pub fn rows_in(&self, column: &dyn Array) -> Vec<u32> {
        let (mut rows, flags) = (Vec::new(), &self.flags[..]);
        for block in 0..column.len().div_ceil(BLOCK_ROWS) {
            let all = rows_of_block(block, column.len()).map(|row| row as u32);
            let Some(hashes) = hashes_in(column, block) else {
                rows.extend(all);
                continue;
            };
            for (row, hash) in all.zip(hashes) {
                if flags[hash as usize & (flags.len() - 1)]
                    && self.hashes.binary_search(&hash).is_ok()
                {
                    rows.push(row);
                }
            }
        }
        rows
    }
}

/// What a column's index says of its table.
#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct Lookup {
    /// Where the table is in the column.
    start: usize,
    buckets: usize,
    block_bits: u32,
    /// A hash of all the entries. Each bucket's checksum covers it, and so says whose bucket it is.
    owner: u64,
}

impl Lookup {
    /// Whether this is the table of `values`, given all the `bytes` of its column.
    pub(crate) fn is_of(&self, values: &dyn Array, bytes: &[u8]) -> io::Result<bool> {
        let mut table = Vec::new();
        let made_again = Self::write(values, self.start, &mut table)?;
        Ok(made_again == *self && bytes.get(self.start..).is_some_and(|it| it.starts_with(&table)))
    }

    /// Writes the table of `column`, of which `start` bytes have been written so far.
    pub(crate) fn write(column: &dyn Array, start: usize, out: &mut dyn Write) -> io::Result<Self> {
        let (buckets, blocks) =
            (column.len().div_ceil(ROWS_PER_BUCKET), column.len().div_ceil(BLOCK_ROWS));
        let block_bits = blocks.next_power_of_two().ilog2();
        let mut lookup = Self { start, buckets, block_bits, owner: 0 };
        let (mut places, mut ends) = (Vec::with_capacity(column.len()), vec![0_u32; buckets + 1]);
        for block in 0..blocks {
            let hashes = hashes_in(column, block).ok_or_else(|| io::Error::other("no ids"))?;
            let mut owner = lookup.owner.rotate_left(1);
            places.extend(hashes.into_iter().map(|hash| {
                let (bucket, entry) = lookup.place_of(hash);
                ends[bucket + 1] += 1;
                owner = owner.wrapping_add(hash);
                (bucket as u32, entry | block as u32)
            }));
            lookup.owner = owner;
        }
        // This is a counting sort. Each bucket's end begins at its start, and moves as it fills.
        (1..buckets).for_each(|bucket| ends[bucket] += ends[bucket - 1]);
        let mut all = vec![0; places.len()];
        for (bucket, entry) in places {
            all[ends[bucket as usize] as usize] = entry;
            ends[bucket as usize] += 1;
        }
        let width = lookup.entry_bytes();
        let mut headings = Vec::with_capacity(2 * buckets + 1);
        let (mut bytes, mut entries, mut first) =
            (Vec::with_capacity(width * all.len()), vec![], 0);
        for (bucket, &end) in ends[..buckets].iter().enumerate() {
            all[first..end as usize].clone_into(&mut entries);
            // The rows that one object has in a block mostly need only one entry.
            entries.dedup();
            let start = bytes.len();
            for byte in 0..width {
                bytes.extend(entries.iter().map(|entry| (entry >> (8 * byte)) as u8));
            }
            let heading = [(start / width) as u32, lookup.checksum(bucket, &bytes[start..])];
            headings.extend(heading.map(u32::to_le_bytes));
            first = end as usize;
        }
        headings.push(((bytes.len() / width) as u32).to_le_bytes());
        out.write_all(headings.as_flattened())?;
        out.write_all(&bytes).map(|()| lookup)
    }

    /// The blocks that may have any of `ids`, in order. `column` is all its bytes, which may change.
    pub(crate) fn blocks(&self, column: &[u8], ids: &IdSet) -> io::Result<Vec<u32>> {
        let (headings, entries) = column[self.start..].split_at(self.buckets * HEADING_BYTES + 4);
        let (width, block_mask) = (self.entry_bytes(), (1 << self.block_bits) - 1);
        let unsound = || damaged("a table of ids fails its checksum");
        // A loop of its own waits for many of the headings at once.
        let headings = Vec::from_iter(ids.hashes.iter().map(|&hash| {
            let (bucket, _) = self.place_of(hash);
            [0, 1, 2].map(|word| u32::from_le_bytes(headings.as_chunks().0[2 * bucket + word]))
        }));
        let bucket_at =
            |[first, _, end]: [u32; 3]| entries.get(first as usize * width..end as usize * width);
        let fetch = |&heading: &[u32; 3]| prefetch(bucket_at(heading).unwrap_or_default());
        let mut ahead = headings.iter();
        ahead.by_ref().take(BUCKETS_AHEAD).for_each(fetch);

        let (mut blocks, mut copy) = (Vec::new(), Vec::new());
        for (&hash, &heading @ [_, checksum, _]) in ids.hashes.iter().zip(&headings) {
            ahead.next().into_iter().for_each(fetch);
            let (bucket, wanted) = self.place_of(hash);
            bucket_at(heading).ok_or_else(unsound)?.clone_into(&mut copy);
            if self.checksum(bucket, &copy) != checksum {
                return Err(unsound());
            }
            let count = copy.len() / width;
            // The highest byte of an entry has only bits of its hash.
            let (highest, wanted_highest) =
                (&copy[(width - 1) * count..], (wanted >> (8 * (width - 1))) as u8);
            for place in memchr::memchr_iter(wanted_highest, highest) {
                let entry = (0..width)
                    .rfold(0, |entry, byte| entry << 8 | u32::from(copy[byte * count + place]));
                blocks.extend((entry & !block_mask == wanted).then_some(entry & block_mask));
            }
        }
        blocks.sort_unstable();
        blocks.dedup();
        Ok(blocks)
    }

    fn entry_bytes(&self) -> usize {
        (self.block_bits + LEAST_HASH_BITS).div_ceil(8).min(4) as usize
    }

    /// The bucket of an id with this `hash`, and its entry but for the block.
    #[inline]
    fn place_of(&self, hash: u64) -> (usize, u32) {
        let bucket = ((hash >> 32) * self.buckets as u64) >> 32;
        let mask = u32::MAX >> (32 - 8 * self.entry_bytes());
        (bucket as usize, (hash as u32) << self.block_bits & mask)
    }

    fn checksum(&self, bucket: usize, bytes: &[u8]) -> u32 {
        xxh3_64_with_seed(bytes, self.owner ^ bucket as u64) as u32
    }
}

fn hashes_in(column: &dyn Array, block: usize) -> Option<Vec<u64>> {
    let rows = rows_of_block(block, column.len());
    hashes_of(&column.slice(rows.start, rows.len()))
}

/// These are part of the stored format. That of a number is SplitMix64's.
fn hashes_of(ids: &dyn Array) -> Option<Vec<u64>> {
    if let Some(texts) = ids.as_string_opt::<i32>() {
        return Some(
            texts.iter().map(|text| xxh3_64(text.unwrap_or_default().as_bytes())).collect(),
        );
    }
    let mix = |ordinal: u64| {
        let hash = (ordinal ^ ordinal >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let hash = (hash ^ hash >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        hash ^ hash >> 31
    };
    let mut hashes = Number::of(ids.data_type())?.ordinals(ids);
    let each = &mut hashes[..];
    vectorised!(for hash in each {
        *hash = mix(*hash);
    });
    Some(hashes)
}
