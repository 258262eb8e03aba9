//! How much memory batches keep from being freed, which can be far more than their rows take.
//!
//! A batch that was read from a message holds on to all of it: any dictionary, any column that
//! nobody wants, and whatever its sender has padded it with.

use std::collections::BTreeMap;

use arrow::array::{Array, ArrayData, AsArray, RecordBatch};
use arrow::buffer::Buffer;

use crate::fixed_values;

/// What an array takes besides its values.
const BYTES_PER_ARRAY: usize = 128;

/// Measures the batches of one stream, in their order.
#[derive(Default)]
pub struct Footprints {
    /// The size of each of the last batch's allocations, by its address.
    last: BTreeMap<usize, usize>,
    /// The one that was noted last. The columns of a message all share one.
    latest: Option<usize>,
}

impl Footprints {
    /// All that `batch` keeps in memory, but for what it shares with the batch before.
    pub fn added_by(&mut self, batch: &RecordBatch) -> usize {
        let before = std::mem::take(self).last;
        let arrays: usize = batch.columns().iter().map(|column| self.note_column(column)).sum();
        let new = self.last.iter().filter(|(address, _)| !before.contains_key(address));
        BYTES_PER_ARRAY * arrays + new.map(|(_, bytes)| bytes).sum::<usize>()
    }

    /// The same as [`Self::note`], but most columns need no copy of their description.
    fn note_column(&mut self, column: &dyn Array) -> usize {
        let flags = || Some(column.as_boolean_opt()?.values().inner());
        let Some(values) = fixed_values(column).or_else(flags) else {
            return self.note(&column.to_data());
        };
        self.note_buffers([values].into_iter().chain(column.nulls().map(|nulls| nulls.buffer())));
        1
    }

    fn note_buffers<'a>(&mut self, buffers: impl Iterator<Item = &'a Buffer>) {
        for buffer in buffers {
            let address = buffer.data_ptr().addr().get();
            if self.latest.replace(address) != Some(address) {
                self.last.insert(address, buffer.capacity());
            }
        }
    }

    /// Notes the allocations of `array`, and counts it and the arrays inside it.
    fn note(&mut self, array: &ArrayData) -> usize {
        self.note_buffers(array.buffers().iter().chain(array.nulls().map(|nulls| nulls.buffer())));
        1 + array.child_data().iter().map(|child| self.note(child)).sum::<usize>()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Int64Array};

    use super::*;
    use crate::nameless;

    #[test]
    fn a_slice_counts_for_its_whole_allocation_but_only_once() {
        let numbers = || Arc::new(Int64Array::from(vec![7; 100_000])) as ArrayRef;
        let [first, second] = [numbers(), numbers()].map(|of| nameless(vec![of; 2]).unwrap());
        let mut footprints = Footprints::default();
        let slices = [first.slice(0, 1), first.slice(1, 1), second.slice(0, 1)];
        assert_eq!(slices.map(|slice| footprints.added_by(&slice) / 1000), [800, 0, 800]);
    }
}
