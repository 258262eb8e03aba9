//! What callers may rely on when they read and write tables, tested through real files.
#![cfg(test)]

mod changes;
mod csv_files;
mod damage;
mod declared_files;
mod memory;
mod parquet_files;
mod streams;
mod votables;
mod writing;

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch, StringArray};
use arrow::compute::concat_batches;
use skyweave_error::{Error, Result};
use skyweave_formats::{Table, write_file};

fn stars(ids: Range<i64>) -> RecordBatch {
    let ra = ids.clone().map(|id| (id as f64).sqrt());
    let names = ids.clone().map(|id| (id % 7 != 0).then(|| format!("star {}", id % 100)));
    RecordBatch::try_from_iter_with_nullable([
        ("id", Arc::new(Int64Array::from_iter_values(ids)) as ArrayRef, true),
        ("ra", Arc::new(Float64Array::from_iter_values(ra)), true),
        ("name", Arc::new(StringArray::from_iter(names)), true),
    ])
    .unwrap()
}

fn save(folder: &Path, name: &str, batch: &RecordBatch) -> PathBuf {
    let path = folder.join(name);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    let rows = write_file(&path, batch.schema(), [Ok(batch.clone())].into_iter()).unwrap();
    assert_eq!(rows, batch.num_rows() as u64);
    path
}

fn whole(table: &Table) -> Result<RecordBatch> {
    let batches = table.read()?.collect::<Result<Vec<_>>>()?;
    for batch in &batches {
        assert_eq!(batch.schema(), table.schema());
        assert!((1..=65_536).contains(&batch.num_rows()));
    }
    Ok(concat_batches(&table.schema(), &batches).unwrap())
}

fn load(path: impl AsRef<Path>) -> Result<RecordBatch> {
    whole(&Table::open(path)?)
}

#[track_caller]
fn assert_refused<T>(result: Result<T>, phrases: &[&str]) {
    let Err(Error::InvalidInput(message)) = result else {
        panic!("expected a refusal with {phrases:?}, not {:?}", result.err())
    };
    assert!(phrases.iter().all(|phrase| message.contains(phrase)), "{phrases:?}: {message}");
}
