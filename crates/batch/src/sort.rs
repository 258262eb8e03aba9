//! Putting rows in order of key.

use arrow::array::{ArrayRef, UInt32Array};
use arrow::compute::take;
use skyweave_error::{Error, Result};
use skyweave_sky::Key;

/// The rows in order of key, and of row among equal keys.
///
/// Each row's number is packed below the leading bits of its key, so that plain words are sorted.
/// The few rows that those bits cannot tell apart are then sorted by their whole keys.
pub(crate) fn order(keys: &[Key]) -> UInt32Array {
    let row_bits = usize::BITS - keys.len().leading_zeros();
    let differing = keys.iter().fold(1, |bits, key| bits | (key ^ keys[0]));
    let pack =
        |(row, key): (u64, &Key)| (key << differing.leading_zeros() >> row_bits << row_bits) | row;
    let row = |word: u64| (word & ((1 << row_bits) - 1)) as u32;
    let mut words: Vec<u64> = (0..).zip(keys).map(pack).collect();
    words.sort_unstable();
    for tied in
        words.chunk_by_mut(|a, b| a >> row_bits == b >> row_bits).filter(|tied| tied.len() > 1)
    {
        tied.sort_unstable_by_key(|&word| (keys[row(word) as usize], word));
    }
    UInt32Array::from_iter_values(words.into_iter().map(row))
}

/// `column` with its rows in `order`.
pub(crate) fn arrange(column: &ArrayRef, order: &UInt32Array) -> Result<ArrayRef> {
    take(column, order, None).map_err(Error::internal)
}
