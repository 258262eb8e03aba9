//! Putting rows in order of key.

use arrow::array::{ArrayRef, UInt32Array};
use arrow::compute::take;
use skyweave_error::{Error, Result};
use skyweave_sky::Key;

/// Fewer words are sorted sooner by comparing them. So are more, for they do not fit in the processor's cache.
const WORDS_FOR_RADIX: std::ops::Range<usize> = 512..1 << 18;

/// With more bits in a digit, a pass would write to more places than the processor's cache has room for.
const MOST_DIGIT_BITS: u32 = 11;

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
    let mut words = sorted((0..).zip(keys).map(pack).collect());
    for tied in
        words.chunk_by_mut(|a, b| a >> row_bits == b >> row_bits).filter(|tied| tied.len() > 1)
    {
        tied.sort_unstable_by_key(|&word| (keys[row(word) as usize], word));
    }
    UInt32Array::from_iter_values(words.into_iter().map(row))
}

/// Sorts by the three leading digits with a radix sort, and compares only the words that those leave tied.
fn sorted(mut words: Vec<u64>) -> Vec<u64> {
    if !WORDS_FOR_RADIX.contains(&words.len()) || words.is_sorted() {
        words.sort_unstable();
        return words;
    }
    // The digits have a dozen bits more than even rows would need, for the sky is far from even.
    let bits = (words.len().ilog2() / 3 + 5).min(MOST_DIGIT_BITS);
    let shifts = [3, 2, 1].map(|digits| u64::BITS - digits * bits);
    let mask = ((1 << bits) - 1) & ((1 << MOST_DIGIT_BITS) - 1);
    let digit = |word: u64, shift: u32| (word >> shift) as usize & mask;
    let mut counts = [[0_u32; 1 << MOST_DIGIT_BITS]; 3];
    for &word in &words {
        counts.iter_mut().zip(shifts).for_each(|(counts, shift)| counts[digit(word, shift)] += 1);
    }
    let mut spare = vec![0; words.len()];
    for (places, shift) in counts.iter_mut().zip(shifts) {
        places[..=mask].iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        for &word in &words {
            let place = &mut places[digit(word, shift)];
            spare[*place as usize] = word;
            *place += 1;
        }
        std::mem::swap(&mut words, &mut spare);
    }
    let ties = words.chunk_by_mut(|a, b| a >> shifts[0] == b >> shifts[0]);
    ties.filter(|tied| tied.len() > 1).for_each(<[u64]>::sort_unstable);
    words
}

/// `column` with its rows in `order`.
pub(crate) fn arrange(column: &ArrayRef, order: &UInt32Array) -> Result<ArrayRef> {
    take(column, order, None).map_err(Error::internal)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_order_is_that_of_a_stable_sort_however_the_keys_are_bunched() {
        for count in [0, 1, 511, 512, 5000, 200_000] {
            for mask in [Key::MAX >> 2, 0xff, 0x3000_0000_0000_0fff, 0x00ff_f000_0000_0001, 0] {
                let key = |n: u64| n.wrapping_mul(0x9e37_79b9_7f4a_7c15) & mask;
                let keys = Vec::from_iter((0..count).map(key));
                let mut expected = Vec::from_iter(0..count as u32);
                expected.sort_by_key(|&row| keys[row as usize]);
                assert!(order(&keys).values()[..] == expected[..], "{count} keys in {mask:x}");
            }
        }
    }
}
