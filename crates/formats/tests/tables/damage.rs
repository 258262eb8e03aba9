//! A damaged file is an error that names it: never a panic, and never fewer rows.

use std::fs;

use parquet::arrow::ArrowWriter;
use parquet::file::metadata::{ParquetMetaDataBuilder, ParquetMetaDataWriter};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use skyweave_formats::Table;
use tempfile::tempdir;

use crate::{assert_refused, load, save, stars, whole};

#[test]
fn mutated_bytes_never_panic() {
    let folder = tempdir().unwrap();
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for name in ["a.parquet", "a.csv"] {
        let path = save(folder.path(), name, &stars(0..40));
        let original = fs::read(&path).unwrap();
        let mut refusals = 0;
        for _ in 0..5000 {
            let mut bytes = original.clone();
            for _ in 0..random.random_range(1..4) {
                bytes[random.random_range(0..original.len())] = random.random();
            }
            fs::write(&path, bytes).unwrap();
            match load(&path) {
                Ok(batch) => assert!(name == "a.csv" || batch.num_rows() == 40),
                refusal => {
                    assert_refused(refusal, &[name]);
                    refusals += 1;
                }
            }
        }
        assert!(refusals > 1000);
    }
}

#[test]
fn parquet_that_is_cut_short_anywhere_is_refused() {
    let folder = tempdir().unwrap();
    let path = save(folder.path(), "a.parquet", &stars(0..40));
    let original = fs::read(&path).unwrap();
    for length in 0..original.len() {
        fs::write(&path, &original[..length]).unwrap();
        assert_refused(load(&path), &["a.parquet", "truncated"]);
    }
}

#[test]
fn a_footer_that_miscounts_the_rows_is_refused() {
    let (folder, batch) = (tempdir().unwrap(), stars(0..40));
    for claimed_rows in [0, 39, 41] {
        let mut bytes = Vec::new();
        let mut writer = ArrowWriter::try_new(&mut bytes, batch.schema(), None).unwrap();
        writer.write(&batch).unwrap();
        let honest = writer.close().unwrap();
        let group = honest.row_group(0).clone().into_builder().set_num_rows(claimed_rows);
        let footer = ParquetMetaDataBuilder::new(honest.file_metadata().clone())
            .add_row_group(group.build().unwrap())
            .build();
        ParquetMetaDataWriter::new(&mut bytes, &footer).finish().unwrap();
        fs::write(folder.path().join("a.parquet"), bytes).unwrap();
        assert_refused(load(folder.path()), &["a.parquet", "as many rows as its footer"]);
    }
}

#[test]
fn a_file_that_is_replaced_after_opening_is_refused() {
    let folder = tempdir().unwrap();
    for name in ["a.parquet", "a.csv"] {
        let table = Table::open(save(folder.path(), name, &stars(0..40))).unwrap();
        save(folder.path(), name, &stars(0..50));
        assert_refused(whole(&table), &[name, "changed"]);
    }
}

/// The file holds one column with the text `intact`, written by pyarrow with `write_page_checksum`
/// and neither compression, dictionary nor statistics. The Rust writer has no such option.
#[test]
fn a_page_that_fails_its_checksum_is_refused() {
    let folder = tempdir().unwrap();
    let path = folder.path().join("a.parquet");
    let mut bytes = include_bytes!("checksummed.parquet").to_vec();
    fs::write(&path, &bytes).unwrap();
    assert_eq!(load(&path).unwrap().num_rows(), 1);
    let value = bytes.windows(6).position(|window| window == b"intact").unwrap();
    bytes[value] ^= 1;
    fs::write(&path, &bytes).unwrap();
    assert_refused(load(&path), &["a.parquet", "checksum"]);
}
