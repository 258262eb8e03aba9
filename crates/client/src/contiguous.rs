//! Joining an answer's batches into one, on every core.
//!
//! NumPy and pandas need each column in one piece. Left to themselves they join it on one thread,
//! and first touching that much memory can take longer than the match did.

use std::panic::resume_unwind;
use std::thread;

use arrow::array::{Array, ArrayData, ArrayRef, RecordBatch, make_array};
use arrow::buffer::Buffer;
use arrow::compute::concat;
use arrow::error::ArrowError;
use skyweave_store::batch_bytes;

/// A larger answer stays in pieces, because joining holds it twice.
const MOST_BYTES: usize = 1 << 30;

/// Fewer rows than this are not worth a thread.
const ROWS_PER_THREAD: usize = 1 << 18;

/// The same rows as one batch, if that is affordable and possible, and otherwise as they were.
pub(crate) fn contiguous(batches: Vec<RecordBatch>) -> Vec<RecordBatch> {
    if batches.len() < 2 || batches.iter().map(batch_bytes).sum::<usize>() > MOST_BYTES {
        return batches;
    }
    let join = |&mut column: &mut usize| {
        let parts: Vec<&dyn Array> =
            batches.iter().map(|batch| batch.column(column).as_ref()).collect();
        let is_words = |part: &&dyn Array| {
            part.data_type().primitive_width() == Some(8) && part.null_count() == 0
        };
        if parts.iter().all(is_words) { join_words(&parts) } else { concat(&parts) }
    };
    let columns: Vec<usize> = (0..batches[0].num_columns()).collect();
    let rows: usize = batches.iter().map(RecordBatch::num_rows).sum();
    let columns = shared_out(columns, rows, join).into_iter().collect::<Result<_, _>>();
    let whole = columns.and_then(|columns| RecordBatch::try_new(batches[0].schema(), columns));
    whole.map_or(batches, |whole| vec![whole])
}

fn join_words(parts: &[&dyn Array]) -> Result<ArrayRef, ArrowError> {
    let data: Vec<ArrayData> = parts.iter().map(|part| part.to_data()).collect();
    let rows = data.iter().map(ArrayData::len).sum();
    let mut words = vec![0_u64; rows];
    let mut rest = &mut words[..];
    let mut copies = Vec::new();
    for part in &data {
        let target;
        (target, rest) = rest.split_at_mut(part.len());
        copies.push((target, &part.buffer::<u64>(0)[..part.len()]));
    }
    shared_out(copies, rows, |(to, from)| to.copy_from_slice(from));
    let joined = ArrayData::builder(parts[0].data_type().clone())
        .len(rows)
        .add_buffer(Buffer::from_vec(words));
    joined.build().map(make_array)
}

/// The results of `work` on `items`, in order, from as many threads as `rows` are worth.
fn shared_out<Item: Send, T: Send>(
    mut items: Vec<Item>,
    rows: usize,
    work: impl Fn(&mut Item) -> T + Sync,
) -> Vec<T> {
    if rows < 2 * ROWS_PER_THREAD {
        return items.iter_mut().map(work).collect();
    }
    let threads =
        thread::available_parallelism().map_or(1, usize::from).min(rows / ROWS_PER_THREAD);
    let (share, work) = (items.len().div_ceil(threads).max(1), &work);
    thread::scope(|scope| {
        let spawn =
            |share| scope.spawn(move || <[Item]>::iter_mut(share).map(work).collect::<Vec<_>>());
        let threads: Vec<_> = items.chunks_mut(share).map(spawn).collect();
        threads
            .into_iter()
            .flat_map(|thread| thread.join().unwrap_or_else(|panic| resume_unwind(panic)))
            .collect()
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Float64Array, Int64Array, StringArray};

    use super::*;

    #[test]
    fn slices_of_any_size_and_type_join_into_what_they_were_cut_from() {
        for rows in [10, 1_000_000] {
            let numbers = || 0..rows as i64;
            let whole = RecordBatch::try_from_iter([
                ("id", Arc::new(Int64Array::from_iter_values(numbers())) as ArrayRef),
                (
                    "mag",
                    Arc::new(Float64Array::from_iter(
                        numbers().map(|row| (row != 7).then_some(0.5)),
                    )),
                ),
                (
                    "name",
                    Arc::new(StringArray::from_iter_values(numbers().map(|row| row.to_string()))),
                ),
            ])
            .unwrap();
            let cuts = [0, 1, 1, rows / 3, rows / 2, rows];
            let slices = cuts.windows(2).map(|cut| whole.slice(cut[0], cut[1] - cut[0])).collect();
            assert!(contiguous(slices) == [whole]);
        }
    }
}
