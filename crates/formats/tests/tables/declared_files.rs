//! FITS, VOTable, ECSV and gzipped files are read whole and in order, or not at all.

use std::collections::HashMap;
use std::fs;
use std::sync::Arc;

use arrow::array::{ArrayRef, ListArray, RecordBatch};
use arrow::datatypes::{Int64Type, Schema};
use skyweave_formats::Table;
use tempfile::tempdir;

use crate::{assert_refused, load, save, stars, whole};

fn with_arrays(rows: i64) -> RecordBatch {
    let arrays = (0..rows).map(|row| Some((0..row % 4).map(move |place| Some(row + place))));
    let arrays: ArrayRef = Arc::new(ListArray::from_iter_primitive::<Int64Type, _, _>(arrays));
    let stars = stars(0..rows);
    let columns = [("id", &stars["id"]), ("a", &arrays), ("name", &stars["name"]), ("b", &arrays)];
    RecordBatch::try_from_iter_with_nullable(columns.map(|(name, of)| (name, of.clone(), true)))
        .unwrap()
}

#[test]
fn a_folder_of_many_batches_is_read_in_order_with_its_columns_found_by_name() {
    let all = with_arrays(150_000);
    for ending in ["fits", "fits.gz", "vot", "ecsv"] {
        let folder = tempdir().unwrap();
        save(folder.path(), &format!("a.{ending}"), &all.slice(0, 140_000));
        let reordered = all.slice(140_000, 10_000).project(&[3, 2, 1, 0]).unwrap();
        let last = save(folder.path(), &format!("b.{ending}"), &reordered);
        let table = Table::open(folder.path()).unwrap();
        assert!(whole(&table).unwrap() == all, "{ending}");
        assert!(
            whole(&table.select(&["b", "id"]).unwrap()).unwrap() == all.project(&[3, 0]).unwrap()
        );
        assert_eq!(table.locate(140_005), format!("row 5 of {}", last.display()));
    }
}

#[test]
fn files_that_give_a_column_different_units_are_not_one_table() {
    let folder = tempdir().unwrap();
    for unit in ["deg", "rad"] {
        let batch = stars(0..3).project(&[1]).unwrap();
        let metadata = HashMap::from([("unit".to_owned(), unit.to_owned())]);
        let schema = Schema::new(vec![batch.schema().field(0).clone().with_metadata(metadata)]);
        save(folder.path(), &format!("{unit}.fits"), &batch.with_schema(schema.into()).unwrap());
    }
    assert_refused(load(folder.path()), &["`ra` of", "rad.fits is rad there but deg in"]);
}

#[test]
fn a_file_that_is_cut_anywhere_is_never_a_shorter_table() {
    let (folder, batch) = (tempdir().unwrap(), with_arrays(20));
    for name in ["a.fits", "a.fits.gz", "a.vot.gz", "a.ecsv", "a.ecsv.gz", "a.csv.gz"] {
        let path = save(folder.path(), name, &batch);
        let (bytes, expected) = (fs::read(&path).unwrap(), load(&path).unwrap());
        for end in (0..bytes.len()).rev().step_by(1 + bytes.len() / 2000) {
            fs::write(&path, &bytes[..end]).unwrap();
            match (name, load(&path)) {
                // Only padding is missing.
                ("a.fits", Ok(found)) => assert_eq!(found, expected),
                // Nothing in plain text says how many lines it has.
                ("a.ecsv", Ok(_)) => assert_eq!(bytes[end - 1], b'\n'),
                (_, outcome) => assert_refused(outcome, &[name]),
            }
        }
    }
}

#[test]
fn a_gzipped_file_that_fails_its_checksum_is_refused() {
    let folder = tempdir().unwrap();
    for name in ["a.fits.gz", "a.vot.gz", "a.ecsv.gz", "a.csv.gz"] {
        let path = save(folder.path(), name, &stars(0..200_000));
        let mut bytes = fs::read(&path).unwrap();
        *bytes.iter_mut().nth_back(5).unwrap() ^= 1;
        fs::write(&path, bytes).unwrap();
        assert_refused(load(&path), &[name, "checksum"]);
    }
}

#[test]
fn a_value_that_belies_an_ecsv_header_is_refused() {
    let folder = tempdir().unwrap();
    let path = folder.path().join("a.ecsv");
    for (declared, value) in
        [("int8", "128"), ("int8", "1.5"), ("string, subtype: 'int8[2]'", "[1]")]
    {
        let header =
            format!("# %ECSV 1.0\n# ---\n# datatype:\n# - {{name: x, datatype: {declared}}}");
        fs::write(&path, format!("{header}\nx\n{value}\n")).unwrap();
        assert_refused(load(&path), &["a.ecsv", "`x`"]);
    }
}
