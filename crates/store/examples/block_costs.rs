//! Prints what segments cost to store and to read, in bytes and in processor time.
//!
//! Each argument is an Arrow file, and each of its batches is a segment. `bench/block_tables.py`
//! writes some. Times are those of this thread, in nanoseconds for each value.

use std::error::Error;
use std::fs::{File, read_to_string};
use std::sync::Arc;

use arrow::array::{Array, RecordBatch};
use arrow::ipc::reader::FileReader;
use skyweave_store::memory::Memory;
use skyweave_store::{Epoch, Outline, Packing, StagingId, Store};

type Outcome<T> = Result<T, Box<dyn Error>>;

/// The least of three rounds, each of which repeats `work` for a tenth of a second.
fn nanoseconds(work: impl Fn() -> Outcome<()>) -> Outcome<f64> {
    let now = || -> Outcome<f64> {
        let times = read_to_string("/proc/thread-self/schedstat")?;
        Ok(times.split(' ').next().unwrap_or_default().parse()?)
    };
    let mut least = f64::MAX;
    for _ in 0..3 {
        let (start, mut repeats) = (now()?, 0.0);
        while now()? < start + 1e8 {
            work()?;
            repeats += 1.0;
        }
        least = least.min((now()? - start) / repeats);
    }
    Ok(least)
}

fn main() -> Outcome<()> {
    for path in std::env::args().skip(1) {
        let batches =
            FileReader::try_new(File::open(&path)?, None)?.collect::<Result<Vec<_>, _>>()?;
        let rows = batches.iter().map(RecordBatch::num_rows).sum::<usize>() as f64;
        let columns = Vec::from_iter(0..batches[0].num_columns());
        let (values, staging) = (rows * columns.len() as f64, StagingId::fresh());
        let segments = Vec::from_iter((0..).map(|number| staging.segment(number)).zip(batches));
        for packing in [Packing::Quick, Packing::Compressed] {
            let write = || -> Outcome<Store> {
                let store = Store::on(Arc::new(Memory::default()))?;
                store.stage_as(packing, Epoch(1), &segments)?;
                Ok(store)
            };
            let store = write()?;
            for (id, rows) in &segments {
                assert_eq!(store.copy(*id, None)?, rows.columns());
            }
            let read = || {
                Ok(segments.iter().try_for_each(|(id, _)| store.read(*id, &columns)?.confirm())?)
            };
            let is_copy = store.read(segments[0].0, &columns)?.are_copies;
            println!(
                "{path} {packing:?}: {:.1} bytes a row, write {:.1}, read {:.1}, in place {:?}",
                store.usage().stored_bytes as f64 / rows,
                nanoseconds(|| write().map(drop))? / values,
                nanoseconds(read)? / values,
                Vec::from_iter(columns.iter().filter(|&&column| !is_copy[column]).take(8)),
            );
            let (id, rows) = &segments[0];
            for (column, ids) in rows.columns().iter().enumerate() {
                let some = (0..ids.len()).step_by(ids.len().div_ceil(10));
                let some = some.filter_map(|row| Outline::ordinals_of(&ids.slice(row, 1)));
                // Most of a long list of ids are in other segments.
                let mut wanted = Vec::from_iter(some.map(|it| *it.start()).chain(0..990));
                wanted.sort_unstable();
                if let Some(blocks) = store.blocks_with(*id, column, &wanted)? {
                    let time =
                        nanoseconds(|| Ok(store.blocks_with(*id, column, &wanted).map(drop)?))?;
                    println!(
                        "  1,000 ids in column {column}: {} blocks, {time:.0} ns",
                        blocks.len()
                    );
                }
            }
        }
    }
    Ok(())
}
