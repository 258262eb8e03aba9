//! The store, on real folders and on a disk that fails.

#![cfg(test)]

mod blocks;
mod damage;
mod faults;
mod labels;
mod sweeps;

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use skyweave_error::Result;
use skyweave_store::{Epoch, SegmentId, StagingId, Store};
use tempfile::TempDir;

/// The hundreds choose the staging.
fn id(number: u32) -> SegmentId {
    format!("{:032x}", number / 100).parse::<StagingId>().unwrap().segment(number)
}

fn ids<C: FromIterator<SegmentId>>(numbers: impl IntoIterator<Item = u32>) -> C {
    numbers.into_iter().map(id).collect()
}

fn first_value(number: u32) -> i64 {
    0x5eed_0000_0000 + i64::from(number) * 1000
}

fn rows(number: u32) -> RecordBatch {
    let values = first_value(number)..first_value(number) + 200;
    let names = StringArray::from_iter_values(values.clone().map(|value| value.to_string()));
    let values: ArrayRef = Arc::new(Int64Array::from_iter_values(values));
    RecordBatch::try_from_iter([("value", values), ("name", Arc::new(names))]).unwrap()
}

fn stage(store: &Store, epoch: u64, numbers: impl IntoIterator<Item = u32>) -> Result<()> {
    let segments: Vec<_> = numbers.into_iter().map(|number| (id(number), rows(number))).collect();
    store.stage(Epoch(epoch), &segments)
}

fn sweep(store: &Store, fence: u64, keep: impl IntoIterator<Item = u32>) -> u64 {
    store.sweep(Epoch(fence), &ids(keep)).unwrap()
}

/// Those of the segments that can be read. Each must be what was staged.
fn readable(store: &Store, numbers: impl IntoIterator<Item = u32>) -> Vec<u32> {
    let is_readable = |&number: &u32| {
        let copy = store.copy(id(number), None);
        copy.map(|arrays| assert_eq!(arrays, rows(number).columns())).is_ok()
    };
    numbers.into_iter().filter(is_readable).collect()
}

fn scrub_all(store: &Store) -> u64 {
    std::iter::repeat_with(|| store.scrub()).take_while(|&bytes| bytes > 0).sum()
}

/// A store in a real folder.
struct Real {
    folder: TempDir,
    store: Store,
}

impl Real {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        Self { store: Store::open(folder.path(), false).unwrap(), folder }
    }

    fn reopen(&self) -> Store {
        Store::open(self.folder.path(), false).unwrap()
    }

    fn files(&self) -> BTreeSet<PathBuf> {
        self.folder.path().read_dir().unwrap().map(|entry| entry.unwrap().path()).collect()
    }

    /// Stages segments of one staging, and returns their pack.
    fn pack(&self, epoch: u64, numbers: impl IntoIterator<Item = u32>) -> PathBuf {
        let before = self.files();
        stage(&self.store, epoch, numbers).unwrap();
        self.files().difference(&before).next().unwrap().clone()
    }
}

fn writable(path: &PathBuf) -> fs::File {
    fs::File::options().write(true).open(path).unwrap()
}

/// Changes a value in the first column of a segment, in place.
fn spoil(pack: &PathBuf, number: u32) {
    let wanted = first_value(number).to_le_bytes();
    let place = fs::read(pack).unwrap().windows(8).position(|bytes| bytes == wanted).unwrap();
    writable(pack).write_all_at(&[!wanted[0]], place as u64).unwrap();
}

fn overwrite_end(pack: &PathBuf, bytes: &[u8]) {
    let place = pack.metadata().unwrap().len() - bytes.len() as u64;
    writable(pack).write_all_at(bytes, place).unwrap();
}
