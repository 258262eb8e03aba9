//! Reading a few rows of a sorted segment, at the cost of only the blocks that they are in.

use arrow::array::{ArrayRef, AsArray, UInt64Array};
use arrow::compute::take_arrays;
use arrow::datatypes::UInt64Type;
use skyweave_error::{Error, Result};
use skyweave_protocol::Excerpt;
use skyweave_store::{BLOCK_ROWS, Outline, Store};

/// Key files have these, and the first is the one that they are sorted by.
const COLUMNS: [usize; 2] = [0, 1];

pub(super) fn read(store: &Store, excerpt: &Excerpt) -> Result<Vec<ArrayRef>> {
    let Excerpt { segment, ranges, most_rows } = excerpt;
    let columns = match store.outline(*segment, 0)? {
        Some(outline) => store.copy_blocks(*segment, &COLUMNS, &blocks(&outline, excerpt))?,
        None => store.copy(*segment, Some(&COLUMNS))?,
    };
    let numbers = columns.first().and_then(|column| column.as_primitive_opt::<UInt64Type>());
    let numbers = numbers.ok_or_else(|| Error::internal("this is no key file"))?.values();
    let rows = ranges.iter().flat_map(|range| {
        let first = numbers.partition_point(|number| number < range.start());
        let end = numbers.partition_point(|number| number <= range.end());
        (first as u64..end as u64).take(*most_rows)
    });
    take_arrays(&columns, &UInt64Array::from_iter_values(rows), None).map_err(Error::internal)
}

/// The blocks that may have rows of `excerpt`, in order.
fn blocks(Outline { least, greatest, .. }: &Outline, excerpt: &Excerpt) -> Vec<u32> {
    let mut blocks = Vec::new();
    for range in &excerpt.ranges {
        let mut rows = 0;
        // The bounds may err towards too much, so they need not be in order.
        for (block, (least, greatest)) in (0..).zip(least.iter().zip(greatest)) {
            if rows < excerpt.most_rows && least <= range.end() && greatest >= range.start() {
                blocks.push(block);
                rows += if least >= range.start() { BLOCK_ROWS } else { 0 };
            }
        }
    }
    blocks.sort_unstable();
    blocks.dedup();
    blocks
}
