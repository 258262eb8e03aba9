//! Parquet files and folders are read whole and in order.

use std::fs::{self, File};
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, ListArray, RecordBatch, StringArray};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{DataType, Field};
use parquet::arrow::ArrowWriter;
use skyweave_formats::Table;
use tempfile::tempdir;

use crate::{assert_refused, load, save, stars, whole};

#[test]
fn a_folder_is_read_in_the_order_of_its_paths() {
    let folder = tempdir().unwrap();
    let folder = folder.path();
    let last = save(folder, "c.parquet", &stars(900_010..900_020).project(&[2, 0, 1]).unwrap());
    save(folder, "b/deep.parquet", &stars(900_000..900_010));
    save(folder, "b/empty.parquet", &stars(0..0));
    save(folder, "a.parquet", &stars(0..900_000));
    for skipped in ["README", "_metadata.parquet", ".hidden.csv"] {
        fs::write(folder.join(skipped), "not a table").unwrap();
    }
    let table = Table::open(folder).unwrap();
    assert_eq!(table.rows(), Some(900_020));
    assert!(whole(&table).unwrap() == stars(0..900_020));
    assert_eq!(table.locate(900_010), format!("row 0 of {}", last.display()));
}

#[test]
fn selected_columns_of_one_large_row_group_stay_in_step() {
    let (folder, batch) = (tempdir().unwrap(), stars(0..500_000));
    let path = folder.path().join("a.parquet");
    let mut writer =
        ArrowWriter::try_new(File::create(&path).unwrap(), batch.schema(), None).unwrap();
    writer.write(&batch).unwrap();
    assert_eq!(writer.close().unwrap().num_row_groups(), 1);
    let table = Table::open(&path).unwrap().select(&["name", "ra", "id"]).unwrap();
    let chosen = table.select(&["id", "name", "id"]).unwrap();
    assert!(whole(&chosen).unwrap() == batch.project(&[0, 2, 0]).unwrap());
    let no_columns = table.select(&[]).unwrap().read().unwrap();
    assert_eq!(no_columns.map(|batch| batch.unwrap().num_rows()).sum::<usize>(), 500_000);
    assert_refused(table.select(&["dec"]), &["`dec`", "name, ra, id"]);
}

#[test]
fn files_may_differ_in_nullability_at_any_depth() {
    let folder = tempdir().unwrap();
    for (name, value) in [("a", Some(1)), ("b", None)] {
        let values = Arc::new(Int64Array::from(vec![value])) as ArrayRef;
        let item = Arc::new(Field::new(name, DataType::Int64, value.is_none()));
        let lists = ListArray::new(item, OffsetBuffer::from_lengths([1]), values.clone(), None);
        let batch = RecordBatch::try_from_iter([("x", values), ("xs", Arc::new(lists))]).unwrap();
        save(folder.path(), &format!("{name}.parquet"), &batch);
    }
    assert_eq!(load(folder.path()).unwrap()["x"].null_count(), 1);
}

#[test]
fn files_that_disagree_are_both_named() {
    let text = Arc::new(StringArray::from(vec!["1"])) as ArrayRef;
    let cases = [
        ("b.parquet", RecordBatch::try_from_iter([("id", text)]).unwrap(), "Utf8 there but Int64"),
        ("b.parquet", stars(0..1).project(&[1]).unwrap(), "`id`"),
        ("b.parquet", stars(0..1).project(&[0, 1]).unwrap(), "`ra`"),
        ("b.csv", stars(0..1), "different formats"),
    ];
    for (name, other, phrase) in cases {
        let folder = tempdir().unwrap();
        save(folder.path(), "a.parquet", &stars(0..1).project(&[0]).unwrap());
        save(folder.path(), name, &other);
        assert_refused(load(folder.path()), &["a.parquet", name, phrase]);
    }
}

#[test]
fn a_path_with_no_table_is_refused() {
    let folder = tempdir().unwrap();
    fs::write(folder.path().join("a.zip"), "PK\x03\x04\0").unwrap();
    assert_refused(Table::open(folder.path().join("a.parquet")), &["cannot read", "a.parquet"]);
    assert_refused(Table::open(folder.path().join("a.zip")), &["a.zip", "cannot tell the format"]);
    assert_refused(Table::open(folder.path()), &["a.zip may hold rows"]);
    fs::rename(folder.path().join("a.zip"), folder.path().join("README")).unwrap();
    assert_refused(Table::open(folder.path()), &["holds no table"]);
}
