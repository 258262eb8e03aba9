//! Files that claim to be tables.

use std::fs;

use arbitrary::Unstructured;
use arrow::array::RecordBatch;
use parquet::arrow::ArrowWriter;
use parquet::basic::{Compression, ZstdLevel};
use parquet::file::properties::{WriterProperties, WriterVersion};
use skyweave_batch::unpacked_bytes;
use skyweave_error::{Result, contain};
use skyweave_formats::votable::{Serialization, Writer};
use skyweave_formats::{Table, write_file};

use crate::columns::column;
use crate::site::stars;
use crate::{requests, succeeded};

/// A few bytes of Parquet can honestly hold billions of rows.
const MOST_BATCHES: usize = 64;

pub(crate) fn read_parquet(input: &[u8]) -> bool {
    succeeded(read("table.parquet", input))
}

pub(crate) fn read_csv(input: &[u8]) -> bool {
    succeeded(read("table.csv", input)) | succeeded(read("table.tsv", input))
}

pub(crate) fn read_fits(input: &[u8]) -> bool {
    succeeded(read("table.fits", input))
}

pub(crate) fn read_votable(input: &[u8]) -> bool {
    succeeded(read("table.vot", input))
}

fn read(name: &str, input: &[u8]) -> Result<()> {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join(name), input).unwrap();
    let (table, mut rows) = (Table::open(folder.path())?, 0);
    let mut batches = table.read()?;
    for batch in batches.by_ref().take(MOST_BATCHES) {
        let batch = batch?;
        assert_eq!(batch.schema(), table.schema());
        // Other code trusts these offsets and this text without looking.
        batch.columns().iter().for_each(|column| column.to_data().validate_full().unwrap());
        rows += batch.num_rows() as u64;
    }
    assert!(batches.next().is_some() || table.rows().is_none_or(|promised| promised == rows));
    table.locate(rows / 2);
    Ok(())
}

fn odd_batches() -> impl Iterator<Item = RecordBatch> {
    let odd = |noise: Vec<u8>| {
        let column = column(&mut Unstructured::new(&noise), 6).unwrap();
        let is_small = unpacked_bytes(&column, column.data_type()) < 4096;
        is_small.then(|| RecordBatch::try_from_iter_with_nullable([("x", column, true)]).unwrap())
    };
    requests::seeds().into_iter().filter_map(odd)
}

/// Each way of writing, of stars and of those odd columns that Parquet can hold.
pub(crate) fn parquet_seeds() -> Vec<Vec<u8>> {
    let codecs =
        [Compression::UNCOMPRESSED, Compression::SNAPPY, Compression::ZSTD(ZstdLevel::default())];
    let versions = [WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0];
    let write = |(number, batch): (usize, RecordBatch)| {
        let properties = WriterProperties::builder()
            .set_compression(codecs[number % 3])
            .set_dictionary_enabled(number % 2 == 0)
            .set_writer_version(versions[number / 2 % 2])
            .set_max_row_group_row_count(Some(8));
        let mut writer =
            ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties.build()))?;
        writer.write(&batch).and_then(|()| writer.into_inner())
    };
    let batches = vec![stars(12); 12].into_iter().chain(odd_batches());
    batches.enumerate().filter_map(|batch| contain(|| write(batch)).ok()).take(60).collect()
}

pub(crate) fn csv_seeds() -> Vec<Vec<u8>> {
    let seeds = [
        "id,ra,dec,name\n1,10.5,-3e1,Vega\n2,,NaN,\"a \"\"b\"\",\nc\"\n",
        "\u{feff}# a note\r\nid,flag,seen\r\n18446744073709551615,true,2020-01-01T00:00:00\r\n007,,\r\n",
        "id\tra\tdec\n-1\t+.5\tinf\n\n2\t1\t2",
    ];
    seeds.map(Vec::from).into_iter().chain(written("table.ecsv")).collect()
}

pub(crate) fn fits_seeds() -> Vec<Vec<u8>> {
    written("table.fits")
}

pub(crate) fn votable_seeds() -> Vec<Vec<u8>> {
    let tabledata = |batch: RecordBatch| {
        let mut writer = Writer::new(batch.schema(), Serialization::TableData);
        Some([writer.head(&[]), writer.rows(&batch).ok()?, writer.tail(&[])].concat())
    };
    all_batches().take(30).filter_map(tabledata).chain(written("table.vot")).collect()
}

fn all_batches() -> impl Iterator<Item = RecordBatch> {
    [stars(12)].into_iter().chain(odd_batches())
}

/// Those of them that a file of this name can hold.
fn written(name: &str) -> Vec<Vec<u8>> {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join(name);
    let write = |batch: RecordBatch| {
        write_file(&path, batch.schema(), [Ok(batch)].into_iter()).ok()?;
        fs::read(&path).ok()
    };
    all_batches().filter_map(write).take(30).collect()
}
