//! Calls that once crashed a gateway, poisoned its ledger or got a wrong answer.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, DictionaryArray, Int8Array, Int32Array, Int64Array, ListArray, ListViewArray,
    NullArray, RecordBatch, RunArray, StringArray, new_empty_array, new_null_array,
};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{DataType, Field, FieldRef};
use arrow::ipc::CompressionType;
use arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use futures::stream::{self, StreamExt};
use skyweave_error::{Error, Result};
use skyweave_fuzz::parcels::{MARK, record, refusal};
use skyweave_fuzz::site::{ingest, rows, stars, visit};
use skyweave_protocol::{Rows, Run, Service, Want};
use skyweave_query::{Query, Source};
use skyweave_sky::{Angle, Key, Position, Region};

fn search(region: Option<Region>) -> Run {
    let query = Query { region, ..Query::search(Source::Catalog("stars".into())) };
    Run::new(query, Want::Rows)
}

fn replace(input: &[u8], old: &[u8], new: &[u8]) -> Vec<u8> {
    let start = input.windows(old.len()).position(|window| window == old).unwrap();
    [&input[..start], new, &input[start + old.len()..]].concat()
}

/// An ingest of `batch`, with another body in the parcel that had it.
fn ingest_with_body(batch: RecordBatch, body: &[u8]) -> Vec<u8> {
    let honest = record(|gateway| gateway.ingest(ingest("new", "a"), rows(batch)));
    let marks: Vec<_> = (0..honest.len()).filter(|&at| honest[at..].starts_with(MARK)).collect();
    [&honest[..marks[2]], MARK, body, &honest[marks[3]..]].concat()
}

fn stars_with(column: ArrayRef) -> RecordBatch {
    let stars = stars(column.len() as u16);
    let columns = stars.columns()[..3].iter().cloned().chain([column]);
    let named = ["id", "ra", "dec", "x"].into_iter().zip(columns);
    RecordBatch::try_from_iter_with_nullable(named.map(|(name, values)| (name, values, true)))
        .unwrap()
}

fn item(values: &ArrayRef) -> FieldRef {
    Arc::new(Field::new_list_field(values.data_type().clone(), true))
}

fn list(length: usize, values: ArrayRef) -> ArrayRef {
    Arc::new(ListArray::new(item(&values), OffsetBuffer::from_lengths([length]), values, None))
}

fn send(table: Rows) -> Result<u64> {
    visit(async |site| {
        Ok(site.gateway.clone().ingest(ingest("new", "a"), table).await?.receipt.rows)
    })
}

#[track_caller]
fn assert_invalid(outcome: Result<u64>, words: &str) {
    assert!(
        matches!(&outcome, Err(Error::InvalidInput(why)) if why.contains(words)),
        "{outcome:?}"
    );
}

#[test]
fn a_region_that_no_constructor_would_make_is_refused() {
    let at = |ra, dec| Position::new(ra, dec).unwrap();
    let cone = Region::cone(at(0.5, 0.25), Angle::from_arcsec(7.0));
    let bytes = |number: f64| number.to_le_bytes().to_vec();
    for (region, old, new) in [
        (cone.clone(), bytes(7.0), bytes(f64::NAN)),
        (cone, bytes(0.25), bytes(1000.0)),
        (Region::rectangle([1.0, 2.0], [3.0, 4.0]), bytes(3.0), bytes(5.0)),
        (Region::polygon(&[at(0.0, 0.0), at(7.0, 0.0), at(0.0, 3.0)]), bytes(7.0), bytes(0.0)),
        (Region::moc([70..80, 90..100]), vec![70, 80], vec![80, 70]),
    ] {
        let honest = record(|gateway| gateway.run(search(Some(region.unwrap())), Vec::new()));
        assert_eq!(refusal(&honest), None);
        assert!(refusal(&replace(&honest, &old, &new)).is_some(), "{new:?}");
    }
}

#[test]
fn missing_ranges_must_be_in_order_and_on_the_sky() {
    for missing in [vec![8 << 58..9 << 58, 4 << 58..5 << 58], vec![0..1, 2..Key::MAX]] {
        let run = Run { missing, ..search(None) };
        assert_invalid(visit(async |site| site.answer(run, Vec::new()).await), "missing");
    }
}

#[test]
fn another_protocol_is_refused_by_its_number() {
    let mut input = record(|gateway| gateway.catalogs());
    input[0] = 200;
    let message = refusal(&input).unwrap();
    assert!(message.contains("protocol 200") && message.contains("upgrade"), "{message}");
}

#[test]
fn a_batch_must_have_the_columns_of_its_heading() {
    let exchanged = stars(3).project(&[0, 2, 1, 3]).unwrap();
    let [numbers, text] = [0, 3].map(|column| stars_with(stars(3).column(column).clone()));
    for (declared, sent) in [(stars(3), exchanged), (numbers, text)] {
        assert_invalid(send(Rows { heading: rows(declared).heading, ..rows(sent) }), "heading");
    }
}

#[test]
fn a_type_is_refused_before_it_is_too_deep_to_read_back() {
    let nested = |depth| (0..depth).fold(stars(1).column(0).clone(), |inner, _| list(1, inner));
    assert_eq!(send(rows(stars_with(nested(32)))), Ok(1));
    assert_invalid(send(rows(stars_with(nested(33)))), "cannot be stored");
}

#[test]
fn runs_are_taken_only_as_a_whole_column() {
    let runs = RunArray::try_new(&Int32Array::from(vec![1]), &Int64Array::from(vec![7])).unwrap();
    assert_invalid(send(rows(stars_with(list(1, Arc::new(runs.clone()))))), "cannot be stored");
    assert_eq!(send(rows(stars_with(Arc::new(runs)))), Ok(1));
}

#[test]
fn a_type_whose_every_null_takes_gigabytes_is_refused() {
    let wide = DataType::new_fixed_size_list(DataType::FixedSizeBinary(1 << 20), 1 << 20, true);
    for wide in [wide.clone(), DataType::new_list(wide, true)] {
        let heading = rows(stars_with(new_empty_array(&wide))).heading;
        assert_invalid(
            send(Rows { heading, batches: stream::empty().boxed() }),
            "cannot be stored",
        );
    }
}

#[test]
fn a_table_has_at_most_ten_thousand_columns() {
    let columns = (0..=10_000).map(|name| (name.to_string(), new_empty_array(&DataType::Null)));
    assert_invalid(send(rows(RecordBatch::try_from_iter(columns).unwrap())), "over 10000 columns");
}

#[test]
fn a_few_bytes_that_unpack_to_terabytes_are_refused() {
    let run = |length: i64| -> ArrayRef {
        Arc::new(
            RunArray::try_new(&Int64Array::from(vec![length]), &Int64Array::from(vec![1])).unwrap(),
        )
    };
    let all_of = |inner: ArrayRef, _| -> ArrayRef {
        Arc::new(ListViewArray::new(
            item(&inner),
            vec![0; 40].into(),
            vec![40; 40].into(),
            inner,
            None,
        ))
    };
    let long = Arc::new(StringArray::from(vec!["x".repeat(1 << 20)]));
    let nulls: ArrayRef = Arc::new(NullArray::new(1 << 40));
    let unused = DictionaryArray::new(
        Int32Array::from(vec![0]),
        Arc::new(ListViewArray::new(item(&nulls), vec![0].into(), vec![1].into(), nulls, None)),
    );
    for batch in [
        RecordBatch::try_from_iter(["id", "ra", "dec"].map(|name| (name, run(1 << 40)))).unwrap(),
        stars_with((0..8).fold(new_null_array(&DataType::Int8, 40), all_of)),
        stars_with(list(i32::MAX as usize, Arc::new(NullArray::new(i32::MAX as usize)))),
        stars_with(Arc::new(DictionaryArray::new(Int8Array::from(vec![0; 60_000]), long))),
        stars_with(Arc::new(unused)),
    ] {
        assert_invalid(send(rows(batch)), "unpack");
    }
}

#[test]
fn a_compressed_batch_is_refused_before_its_declared_size_is_believed() {
    let batch = stars_with(Arc::new(Int64Array::from(vec![0; 77])));
    let [plain, compressed] = [None, Some(CompressionType::LZ4_FRAME)].map(|codec| {
        let options = IpcWriteOptions::default().try_with_compression(codec).unwrap();
        let mut writer =
            StreamWriter::try_new_with_options(Vec::new(), &batch.schema(), options).unwrap();
        writer.write(&batch).and_then(|()| writer.into_inner()).unwrap()
    });
    let frame = |bytes: u64| [&bytes.to_le_bytes()[..], b"\x04\x22\x4d\x18"].concat();
    let boastful = replace(&compressed, &frame(77 * 8), &frame(1 << 50));
    let body = |stream: &[u8]| {
        let length = stream.len().to_le_bytes();
        [&length, &length[..2], &[0], stream].concat()
    };
    assert_eq!(refusal(&ingest_with_body(batch.clone(), &body(&plain))), None);
    assert!(refusal(&ingest_with_body(batch, &body(&boastful))).unwrap().contains("compressed"));
}

#[test]
fn a_narrowed_body_is_refused_before_its_declared_size_is_believed() {
    let input = ingest_with_body(stars(3), &(1u64 << 50).to_le_bytes());
    assert!(refusal(&input).unwrap().contains("too large"));
}
