//! What is written reads back exactly, and a failure leaves no trace.

use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::{fs, io, iter};

use arrow::array::{ArrayRef, Float64Array, RecordBatch, StringArray};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use skyweave_error::invalid;
use skyweave_formats::{is_closed_pipe, write_csv, write_file, write_file_while};
use tempfile::tempdir;

use crate::{assert_refused, load, save, stars};

#[test]
fn floats_and_awkward_text_read_back_exactly() {
    let mut random = ChaCha8Rng::seed_from_u64(2);
    let floats = iter::repeat_with(|| f64::from_bits(random.random())).filter(|x| !x.is_nan());
    let floats = [-0.0, f64::INFINITY, 5e-324, 1e16].into_iter().chain(floats);
    let texts = [Some(" a"), Some("b "), Some("c,\t\"d\""), Some("e\r\nf"), Some("#é"), None];
    let columns: [ArrayRef; 2] = [
        Arc::new(Float64Array::from_iter_values(floats.take(150_000))),
        Arc::new(StringArray::from_iter(texts.repeat(25_000))),
    ];
    let folder = tempdir().unwrap();
    for columns in [&columns[..], &columns[1..]] {
        let batch = RecordBatch::try_from_iter(iter::zip(["#x", "y"], columns.to_vec())).unwrap();
        for name in ["a.csv", "a.tsv", "a.tsv.gz", "a.parquet"] {
            assert!(
                load(save(folder.path(), name, &batch)).unwrap().columns() == columns,
                "{name}"
            );
        }
    }
}

#[test]
fn a_failure_leaves_the_older_file_and_nothing_else() {
    for name in ["a.parquet", "a.csv", "a.csv.gz", "a.ecsv", "a.fits", "a.vot"] {
        let folder = tempdir().unwrap();
        let path = save(folder.path(), name, &stars(0..10));
        let batches = [Ok(stars(0..600_000)), Err(invalid!("cut off"))];
        assert_refused(write_file(&path, stars(0..0).schema(), batches.into_iter()), &["cut off"]);
        assert_eq!(load(&path).unwrap(), stars(0..10));
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
    }
}

#[test]
fn a_written_file_has_ordinary_permissions() {
    let folder = tempdir().unwrap();
    let ordinary = fs::File::create(folder.path().join("ordinary")).unwrap().metadata().unwrap();
    let written = fs::metadata(save(folder.path(), "a.csv", &stars(0..1))).unwrap();
    assert_eq!(written.permissions().mode(), ordinary.permissions().mode());
}

#[test]
fn no_rows_still_have_a_header() {
    let mut text = Vec::new();
    assert_eq!(write_csv(&mut text, stars(0..0).schema(), iter::empty()), Ok(0));
    assert_eq!(text, b"id,ra,name\n");
}

#[test]
fn a_closed_pipe_is_told_from_other_failures() {
    let (schema, batches) = (stars(0..0).schema(), || iter::once(Ok(stars(0..100))));
    let (_, closed) = io::pipe().unwrap();
    assert!(is_closed_pipe(&write_csv(closed, schema.clone(), batches()).unwrap_err()));
    assert!(!is_closed_pipe(&write_csv(&mut [0; 20][..], schema, batches()).unwrap_err()));
}

#[test]
fn writing_fits_can_be_stopped_inside_a_batch_whose_strings_are_padded() {
    let (folder, long) = (tempdir().unwrap(), "x".repeat(10_000));
    let notes = StringArray::from_iter_values(iter::once(&*long).chain(["y"; 2000]));
    let batch = RecordBatch::try_from_iter([("note", Arc::new(notes) as ArrayRef)]).unwrap();
    let written_bytes = || -> u64 {
        fs::read_dir(&folder).unwrap().map(|file| file.unwrap().metadata().unwrap().len()).sum()
    };
    let may_go_on = || if written_bytes() == 0 { Ok(()) } else { Err(invalid!("stop")) };
    let (path, schema) = (folder.path().join("notes.fits"), batch.schema());
    let written = write_file_while(&path, schema, iter::once(Ok(batch)), may_go_on);
    assert_eq!((written, written_bytes()), (Err(invalid!("stop")), 0));
}
