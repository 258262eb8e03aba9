//! VOTable documents: every type written and read back, and what a stranger might upload.

use std::io::{self, Read};
use std::sync::Arc;

use arrow::array::*;
use arrow::compute::{cast, concat_batches};
use arrow::datatypes::*;
use arrow::util::display::array_value_to_string;
use skyweave_error::Result;
use skyweave_formats::csv_rows;
use skyweave_formats::votable::{Info, Reader, Serialization, Writer};

const BOTH: [Serialization; 2] = [Serialization::TableData, Serialization::Binary2];

fn read(document: impl Read) -> Result<RecordBatch> {
    let reader = Reader::new(document)?;
    Ok(concat_batches(&reader.schema(), &reader.collect::<Result<Vec<_>>>()?).unwrap())
}

fn written(batch: &RecordBatch, serialization: Serialization, last: &[Info]) -> Vec<u8> {
    let mut writer = Writer::new(batch.schema(), serialization);
    let mut document = writer.head(&[Info { name: "QUERY_STATUS", value: "OK", text: "" }]);
    for row in 0..batch.num_rows() {
        document.extend(writer.rows(&batch.slice(row, 1)).unwrap());
    }
    document.extend(writer.tail(last));
    document
}

fn document(fields: &str, data: &str) -> String {
    format!("<VOTABLE><RESOURCE><TABLE>{fields}<DATA>{data}</DATA></TABLE></RESOURCE></VOTABLE>")
}

fn refusal(document: impl Read) -> String {
    read(document).unwrap_err().to_string()
}

/// Columns of one value and one null, each with how its value reads back.
fn every_type() -> Vec<(ArrayRef, &'static str)> {
    use DataType::*;
    let seven: ArrayRef = Arc::new(Int64Array::from(vec![Some(7), None]));
    let text: ArrayRef = Arc::new(StringArray::from(vec![Some(" <α> & \"b\"\r\n"), None]));
    let lists = [Some(vec![Some(-1), None]), None];
    let lists: ArrayRef = Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>(lists));
    let item = |data_type| Arc::new(Field::new_list_field(data_type, true));
    let (like_seven, like_text) = (|to| cast(&seven, &to).unwrap(), |to| cast(&text, &to).unwrap());
    let integers = [Int8, Int16, Int32, Int64, UInt8, UInt16, UInt32, UInt64];
    let floats = [Float16, Float32, Float64, Decimal128(10, 2)];
    let texts = [Utf8, LargeUtf8, Utf8View, Dictionary(Int8.into(), Utf8.into())];
    let zoned = Timestamp(TimeUnit::Second, Some("+02:00".into()));
    let zoned = make_array(seven.to_data().into_builder().data_type(zoned).build().unwrap());
    let record =
        StructArray::new(vec![item(Int64)].into(), vec![seven.clone()], seven.logical_nulls());
    let others: [(ArrayRef, _); _] = [
        (like_seven(Boolean), "true"),
        (zoned, "1970-01-01T00:00:07"),
        (like_seven(Duration(TimeUnit::Second)), "PT7S"),
        (Arc::new(Float64Array::from(vec![Some(f64::NEG_INFINITY), None])), "-inf"),
        (Arc::new(BinaryArray::from(vec![Some(&[0, 255][..]), None])), "[0, 255]"),
        (cast(&lists, &LargeList(item(Float32))).unwrap(), "[-1.0, ]"),
        (cast(&lists, &List(item(Utf8))).unwrap(), r#"["-1", null]"#),
        (lists, "[-1, ]"),
        (Arc::new(record), "{item: 7}"),
        (Arc::new(NullArray::new(2)), ""),
    ];
    (integers.map(|to| (like_seven(to), "7")).into_iter())
        .chain(floats.map(|to| (like_seven(to), "7.0")))
        .chain(texts.map(|to| (like_text(to), " <α> & \"b\"\r\n")))
        .chain(others)
        .collect()
}

fn sample() -> RecordBatch {
    let columns = every_type().into_iter().enumerate();
    RecordBatch::try_from_iter(columns.map(|(n, (array, _))| (format!("c{n}"), array))).unwrap()
}

#[test]
fn every_arrow_type_is_written_and_its_values_and_nulls_read_back() {
    for serialization in BOTH {
        let document = written(&sample(), serialization, &[]);
        let batch = read(&document[..]).unwrap();
        for ((given, expected), found) in every_type().iter().zip(batch.columns()) {
            assert_eq!(array_value_to_string(found, 0).unwrap(), *expected, "{given:?}");
            assert!(found.is_null(1), "{given:?}");
        }
    }
}

#[test]
fn an_integer_that_no_long_holds_is_refused_and_the_document_can_still_say_so() {
    let column = Arc::new(UInt64Array::from(vec![1, u64::MAX])) as ArrayRef;
    let batch = RecordBatch::try_from_iter([("id", column)]).unwrap();
    for serialization in BOTH {
        let mut writer = Writer::new(batch.schema(), serialization);
        let text = writer.rows(&batch).unwrap_err().to_string();
        let failure = Info { name: "QUERY_STATUS", value: "ERROR", text: &text };
        let document = [writer.head(&[]), writer.tail(&[failure])].concat();
        assert!(refusal(&document[..]).contains("failed (a VOTable cannot hold the column `id`"));
    }
}

#[test]
fn a_document_cut_anywhere_is_refused_and_no_changed_byte_panics() {
    for serialization in BOTH {
        let whole = written(&sample(), serialization, &[]);
        for place in 0..whole.len() - 1 {
            assert!(read(&whole[..place]).is_err(), "{place}");
            let mut changed = whole.clone();
            changed[place] = b"/9<x"[place % 4];
            let _ = read(&changed[..]);
        }
    }
}

#[test]
fn a_table_that_overflowed_or_whose_rows_hide_behind_markup_is_not_taken_for_whole() {
    let overflow = Info { name: "QUERY_STATUS", value: "OVERFLOW", text: "" };
    for serialization in BOTH {
        let document = written(&sample(), serialization, &[overflow]);
        assert!(refusal(&document[..]).contains("only the first rows"));
    }
    let with_stream = |inside| {
        let data = format!(r#"<BINARY><STREAM encoding="base64">{inside}</STREAM></BINARY>"#);
        document(r#"<FIELD name="a" datatype="unsignedByte"/>"#, &data)
    };
    for inside in ["<![CDATA[AAAA]]>", "AAAA<!-- more -->AAAA", "AAAA<P/>AAAA"] {
        assert!(refusal(with_stream(inside).as_bytes()).contains("markup inside"), "{inside}");
    }
    assert_eq!(read(with_stream("AAAA<!-- all -->\n").as_bytes()).unwrap().num_rows(), 3);
}

#[test]
fn a_number_that_is_declared_to_stand_for_null_is_null() {
    for (datatype, null, cell) in
        [("float", "-99.9", "-99.90"), ("double", "-99.9", "-99.90"), ("short", "0x8000", "0x8000")]
    {
        let field =
            format!(r#"<FIELD name="a" datatype="{datatype}"><VALUES null="{null}"/></FIELD>"#);
        let data = format!("<TABLEDATA><TR><TD>{cell}</TD></TR><TR><TD>-99</TD></TR></TABLEDATA>");
        let batch = read(document(&field, &data).as_bytes()).unwrap();
        assert!(batch["a"].is_null(0) && batch["a"].is_valid(1), "{datatype}");
    }
}

#[test]
fn values_that_print_far_larger_than_they_are_stored_are_refused() {
    let field = Field::new("n".repeat(1 << 20), DataType::Boolean, true);
    let flags: ArrayRef = Arc::new(BooleanArray::from(vec![true; 200]));
    let records: ArrayRef = Arc::new(StructArray::new(vec![field].into(), vec![flags], None));
    let batch = RecordBatch::try_from_iter([("a", records.clone()), ("b", records)]).unwrap();
    let votable = Writer::new(batch.schema(), Serialization::TableData).rows(&batch);
    for text in [votable, csv_rows(&batch, b',')] {
        assert!(text.map(drop).unwrap_err().to_string().contains("too much text"));
    }
}

#[test]
fn entities_and_addresses_are_refused() {
    let field = r#"<FIELD name="a" datatype="char" arraysize="*"/>"#;
    let entity = r#"<!DOCTYPE VOTABLE [<!ENTITY e SYSTEM "file:///etc/passwd">]>"#.to_owned()
        + &document(field, "<TABLEDATA><TR><TD>&e;</TD></TR></TABLEDATA>");
    assert!(refusal(entity.as_bytes()).contains("uses an entity"));
    let stream = r#"<BINARY><STREAM encoding="base64" href="file:///etc/passwd"/></BINARY>"#;
    assert!(refusal(document(field, stream).as_bytes()).contains("does not hold its own rows"));
}

#[test]
fn no_claim_and_no_endless_text_takes_unbounded_memory() {
    let field = |size: &str| format!(r#"<FIELD name="a" datatype="double" arraysize="{size}"/>"#);
    for size in ["0", "99999999999x99999999999", &["1"; 99].join("x")].map(str::to_owned) {
        assert!(refusal(document(&field(&size), "").as_bytes()).contains("no sound arraysize"));
    }
    let claim = r#"<BINARY><STREAM encoding="base64">/////w==</STREAM></BINARY>"#;
    assert!(refusal(document(&field("*"), claim).as_bytes()).contains("too large"));
    for start in ["<!--", "<DATA><TABLEDATA><TR><TD>", r#"<STREAM encoding="base64">"#] {
        let start = format!("<VOTABLE><TABLE>{}{start}", field("*"));
        assert!(refusal(start.as_bytes().chain(io::repeat(b' '))).contains("too large"));
    }
}

#[test]
fn long_cells_are_written_in_short_pieces_that_cut_no_character_or_number() {
    let texts = StringArray::from(vec![Some("\"\"é€𝛼".repeat(200_000)), None, Some("x".into())]);
    let lists = [300_000, 65_536, 1].map(|length| Some((0..length).map(Some)));
    let lists = ListArray::from_iter_primitive::<Int32Type, _, _>(lists);
    let columns = [("text", Arc::new(texts) as ArrayRef), ("list", Arc::new(lists))];
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let mut writer = Writer::new(batch.schema(), Serialization::TableData);
    let pieces = Vec::from_iter(writer.rows_in_pieces(&batch).unwrap());
    assert!(pieces.iter().all(|piece| piece.len() < 1 << 20));
    let document = [writer.head(&[]), pieces.concat(), writer.tail(&[])].concat();
    assert!(read(&document[..]).unwrap().columns() == batch.columns());
}
