//! Tables in memory and in streams.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchIterator, StringArray, StringViewArray};
use arrow::error::ArrowError;
use skyweave_formats::Table;

use crate::{assert_refused, stars, whole};

fn stream(
    batches: impl Iterator<Item = Result<RecordBatch, ArrowError>> + Send + 'static,
) -> Table {
    Table::from_stream(Box::new(RecordBatchIterator::new(batches, stars(0..0).schema())))
}

#[test]
fn a_stream_is_read_lazily_and_only_once() {
    let table = stream((0..).map(|id| Ok(stars(id..id + 1))));
    assert_eq!(table.clone().read().unwrap().nth(3), Some(Ok(stars(3..4))));
    assert_refused(table.read(), &["only once"]);
    assert_eq!(table.locate(17), "row 17");
}

#[test]
fn a_stream_ends_at_its_first_error() {
    let swapped = stars(0..1).project(&[1, 0, 2]).unwrap();
    let cut = ArrowError::ComputeError("cut off".into());
    for (bad, phrase) in [(Err(cut), "cut off"), (Ok(swapped), "`ra`")] {
        let table = stream([Ok(stars(0..1)), bad, Ok(stars(1..2))].into_iter());
        let mut batches = table.read().unwrap().skip(1);
        assert_refused(batches.next().unwrap(), &[phrase]);
        assert!(batches.next().is_none());
    }
}

#[test]
fn a_repeatable_stream_serves_two_readers_at_once_whatever_its_size() {
    let part = |index: i64| stars(index * 50_000..(index + 1) * 50_000);
    for parts in [2, 60] {
        let table = stream((0..parts).map(move |index| Ok(part(index)))).repeatable().unwrap();
        assert_eq!(table.rows(), Some(parts as u64 * 50_000));
        let both = table.read().unwrap().zip(table.read().unwrap());
        assert!(both.eq((0..parts).map(|index| (Ok(part(index)), Ok(part(index))))));
    }
}

#[test]
fn long_batches_are_sliced_by_rows_and_wide_ones_by_bytes() {
    let long = stars(0..200_000);
    assert!(whole(&Table::from_batches(long.schema(), vec![long.clone()])).unwrap() == long);
    let texts = vec!["x".repeat(1_000_000); 20];
    let views = Arc::new(StringViewArray::from_iter_values(&texts)) as ArrayRef;
    for column in [views, Arc::new(StringArray::from(texts))] {
        let wide = RecordBatch::try_from_iter([("text", column)]).unwrap();
        let batches = Table::from_batches(wide.schema(), vec![wide]).read().unwrap();
        assert_eq!(batches.map(|batch| batch.unwrap().num_rows()).collect::<Vec<_>>(), [8, 8, 4]);
    }
}

#[test]
fn a_generated_table_is_made_afresh_and_never_spooled() {
    let endless = || Box::new((0..).map(|id| Ok(stars(id..id + 1)))) as _;
    let table = Table::generated(stars(0..0).schema(), None, endless).repeatable().unwrap();
    for _ in 0..2 {
        assert_eq!(table.read().unwrap().nth(3), Some(Ok(stars(3..4))));
    }
}
