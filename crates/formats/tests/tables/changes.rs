//! A file that is overwritten under its reader is refused, and never read as a mix of old and new.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringArray};
use skyweave_error::Result;
use skyweave_formats::Table;
use tempfile::tempdir;

use crate::{assert_refused, save, stars};

/// A reader works ahead on threads, so the file must be longer than it can get ahead by. A VOTable
/// is decoded four batches ahead, whatever the number of cores.
#[test]
fn a_file_that_is_overwritten_while_it_is_read_is_refused() {
    let folder = tempdir().unwrap();
    let texts = Arc::new(StringArray::from_iter_values((0..600_000).map(|_| "old"))) as ArrayRef;
    let path = save(folder.path(), "a.vot", &RecordBatch::try_from_iter([("x", texts)]).unwrap());
    let contents = fs::read(&path).unwrap();
    let mut batches = Table::open(&path).unwrap().read().unwrap();
    batches.next().unwrap().unwrap();
    File::options().write(true).open(&path).unwrap().write_all_at(&contents, 0).unwrap();
    assert_refused(batches.collect::<Result<Vec<_>>>(), &["a.vot changed after it was opened"]);
}

#[test]
fn a_copy_that_keeps_the_size_and_the_time_of_a_file_is_still_a_change() {
    let folder = tempdir().unwrap();
    for name in ["a.fits", "a.parquet", "a.csv", "a.ecsv", "a.vot"] {
        let path = save(folder.path(), name, &stars(10..20));
        let (table, before) = (Table::open(&path).unwrap(), path.metadata().unwrap());
        let file = File::options().write(true).open(&path).unwrap();
        // The clock of a file system ticks only every few milliseconds.
        while file.metadata().unwrap().modified().unwrap() == before.modified().unwrap() {
            file.write_all_at(&fs::read(&path).unwrap(), 0).unwrap();
        }
        file.set_modified(before.modified().unwrap()).unwrap();
        assert_refused(crate::whole(&table), &["changed after it was opened"]);
    }
}
