//! Private copies of the columns that visit after visit is matched against.
//!
//! A mapped column must be checked after every use, which for a small visit to a full cell costs
//! many times the match. A copy is checked once, for nothing that befalls the file can reach it.

use std::collections::HashMap;

use arrow::array::ArrayRef;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use skyweave_store::{SegmentId, array_bytes};

const MOST_BYTES: u64 = 768 << 20;

/// Copying a segment costs about as much as checking it this many times.
const USES_BEFORE_COPYING: u32 = 3;

/// Checking fewer rows than this takes only microseconds.
const FEWEST_ROWS: usize = 4096;

const MOST_SEGMENTS: usize = 4096;

/// Some columns of one segment, by number.
pub(crate) type Columns = HashMap<usize, ArrayRef>;

pub(crate) struct Hot {
    copies: Cache<SegmentId, Columns, ByBytes>,
    uses: Cache<SegmentId, u32>,
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<SegmentId, Columns> for ByBytes {
    fn weight(&self, _: &SegmentId, columns: &Columns) -> u64 {
        columns.values().map(|column| array_bytes(column) as u64).sum()
    }
}

impl Hot {
    pub(crate) fn new() -> Self {
        // The cache has a shard for each 32 items that it expects, and no item may outgrow a shard.
        Self {
            copies: Cache::with_weighter(32, MOST_BYTES, ByBytes),
            uses: Cache::new(MOST_SEGMENTS),
        }
    }

    /// The copies of these columns, if there are copies of them all.
    pub(crate) fn get(&self, segment: SegmentId, columns: &[usize]) -> Option<Vec<ArrayRef>> {
        let copies = self.copies.get(&segment)?;
        columns.iter().map(|column| copies.get(column).cloned()).collect()
    }

    /// Counts a visit's use of mapped columns, and says whether the time has come to copy them.
    pub(crate) fn wants(&self, segment: SegmentId, columns: &Columns) -> bool {
        if columns.values().all(|column| column.len() < FEWEST_ROWS) {
            return false;
        }
        let uses = self.uses.get(&segment).unwrap_or(0) + 1;
        self.uses.insert(segment, uses % USES_BEFORE_COPYING);
        uses == USES_BEFORE_COPYING
    }

    /// Adds copies that are known to be sound.
    pub(crate) fn keep(&self, segment: SegmentId, mut copies: Columns) {
        copies.extend(self.copies.get(&segment).unwrap_or_default());
        self.copies.insert(segment, copies);
    }
}
