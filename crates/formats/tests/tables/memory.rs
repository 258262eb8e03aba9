//! A batch holds about as much memory as its rows need, whatever their size in the file.

use std::fs;
use std::sync::Arc;

use arrow::array::{RecordBatch, new_null_array};
use arrow::datatypes::{DataType, Field};
use parquet::arrow::ArrowWriter;
use skyweave_formats::Table;
use tempfile::tempdir;

use crate::{save, stars};

/// The rows of a table, and the most memory that any of its batches keeps alive.
fn rows_and_most_bytes(table: &Table) -> (usize, usize) {
    table.read().unwrap().map(Result::unwrap).fold((0, 0), |(rows, most), batch| {
        (rows + batch.num_rows(), most.max(batch.get_array_memory_size()))
    })
}

#[test]
fn the_rows_of_a_small_parquet_file_get_small_buffers() {
    let folder = tempdir().unwrap();
    let table = Table::open(save(folder.path(), "a.parquet", &stars(0..100))).unwrap();
    let (rows, bytes) = rows_and_most_bytes(&table);
    assert!(rows == 100 && bytes < 20_000, "{rows} rows in {bytes} bytes");
}

#[test]
fn null_arrays_are_read_a_few_at_a_time() {
    const ROWS: usize = 2000;
    let folder = tempdir().unwrap();
    let item = Arc::new(Field::new_list_field(DataType::Float32, true));
    let spectra = new_null_array(&DataType::FixedSizeList(item, 8000), ROWS);
    let batch = RecordBatch::try_from_iter([("flux", spectra)]).unwrap();
    let text = folder.path().join("a.ecsv");
    let header = "# %ECSV 1.0\n# ---\n# datatype:\n\
        # - {name: flux, datatype: string, subtype: 'float32[8000]'}\nflux\n";
    fs::write(&text, header.to_owned() + &"null\n".repeat(ROWS)).unwrap();
    // Our own writer would cut these into row groups that are small anyway.
    let binary = folder.path().join("a.parquet");
    let file = fs::File::create(&binary).unwrap();
    let mut writer = ArrowWriter::try_new(file, batch.schema(), None).unwrap();
    writer.write(&batch).unwrap();
    writer.close().unwrap();
    for path in [binary, text] {
        let table = Table::open(&path).unwrap();
        assert!(matches!(table.schema().field(0).data_type(), DataType::FixedSizeList(_, 8000)));
        let (rows, bytes) = rows_and_most_bytes(&table);
        assert!(rows == ROWS && bytes < 17 << 20, "{path:?}: {rows} rows in {bytes} bytes");
    }
}
