//! CSV is read without changing a value.

use std::fmt::Write;
use std::fs;

use arrow::array::AsArray;
use arrow::datatypes::DataType::{Boolean, Float64, Int64, UInt64, Utf8};
use arrow::util::display::array_value_to_string;
use skyweave_error::Result;
use skyweave_formats::Table;
use tempfile::tempdir;

use crate::{RecordBatch, assert_refused, load, whole};

fn parse(name: &str, text: impl AsRef<[u8]>) -> Result<RecordBatch> {
    let folder = tempdir().unwrap();
    fs::write(folder.path().join(name), text).unwrap();
    load(folder.path().join(name))
}

fn printed(batch: &RecordBatch, column: &str) -> Vec<String> {
    (0..batch.num_rows()).map(|row| array_value_to_string(&batch[column], row).unwrap()).collect()
}

#[test]
fn a_column_gets_the_narrowest_type_that_changes_no_value() {
    let cases = [
        ("9223372036854775807|-1|", Int64, "9223372036854775807|-1|"),
        ("9223372036854775809|1", UInt64, "9223372036854775809|1"),
        ("9223372036854775808|-1", Utf8, "9223372036854775808|-1"),
        ("9007199254740993|0.5", Utf8, "9007199254740993|0.5"),
        ("9007199254740992|0.5", Float64, "9007199254740992.0|0.5"),
        ("007|7", Utf8, "007|7"),
        ("0|-05.25|+3|1e3", Float64, "0.0|-5.25|3.0|1000.0"),
        ("inf|-Infinity", Float64, "inf|-inf"),
        ("12e345|1", Utf8, "12e345|1"),
        ("+|1", Utf8, "+|1"),
        ("2024-01-01", Utf8, "2024-01-01"),
        ("True|false|", Boolean, "true|false|"),
    ];
    for (fields, data_type, expected) in cases {
        let batch = parse("a.csv", format!("x,y\n{},1\n", fields.replace('|', ",1\n"))).unwrap();
        assert_eq!(batch["x"].data_type(), &data_type, "{fields}");
        assert_eq!(printed(&batch, "x").join("|"), expected);
        assert_eq!(batch["x"].null_count(), usize::from(fields.ends_with('|')));
    }
}

#[test]
fn the_last_line_of_the_last_file_counts_towards_the_types() {
    let folder = tempdir().unwrap();
    fs::write(folder.path().join("a.csv"), "id,flux\n1,0\n").unwrap();
    let text = format!("flux,id\n{}0.5,J12\n", "0,17\n".repeat(900_000));
    fs::write(folder.path().join("b.csv"), text).unwrap();
    let batch = load(folder.path()).unwrap();
    assert_eq!(batch.num_rows(), 900_002);
    let ends = [batch.slice(0, 1), batch.slice(900_001, 1)];
    assert_eq!(ends.each_ref().map(|row| printed(row, "id")), [["1"], ["J12"]]);
    assert_eq!(ends.each_ref().map(|row| printed(row, "flux")), [["0.0"], ["0.5"]]);
}

#[test]
fn untidy_text_is_understood() {
    let text = "\u{feff}# a \"survey\r\n\r\nid, note\r\n1, \"a,\"\"b\"\"\nc\" \r\n\r\n 2 ,12.5\"";
    let batch = parse("a.csv", text).unwrap();
    assert_eq!(printed(&batch, "id"), ["1", "2"]);
    assert_eq!(printed(&batch, "note"), ["a,\"b\"\nc", "12.5\""]);
    assert_eq!(printed(&parse("a.TSV", "a\tb\n\tx,y\n").unwrap(), "b"), ["x,y"]);
}

#[test]
fn blocks_are_never_cut_inside_quotes_and_lines_are_counted_across_them() {
    let mut text = "# comment\nid,size,note\n".to_owned();
    for id in 0..200_000 {
        writeln!(text, "{id},3\", \"\n\n\n\n\"\"\n\n\n\n{id}\"").unwrap();
    }
    let folder = tempdir().unwrap();
    let path = folder.path().join("a.csv");
    fs::write(&path, &text).unwrap();
    let table = Table::open(&path).unwrap().select(&["note"]).unwrap();
    let notes = (0..200_000).map(|id| format!("\n\n\n\n\"\n\n\n\n{id}"));
    assert!(whole(&table).unwrap()["note"].as_string::<i32>().iter().flatten().eq(notes));
    assert_eq!(table.locate(199_999), format!("line 1799994 of {}", path.display()));
    assert_refused(parse("a.csv", text + "1,2\n"), &["line 1800003 of", "a.csv", "2 fields"]);
}

#[test]
fn malformed_text_is_refused_with_its_line() {
    let cases: [(&[u8], &str); 8] = [
        (b"", "no header"),
        (b"# id,ra\n1,2.5\n", "no header"),
        (b"a,a\n1,2\n", "two columns named `a`"),
        (b"a,b\n1,2\n1,2,3\n", "line 3 of"),
        (b"a,b\n1,\"2\n3,4\n", "line 2 of"),
        (b"a,b\n1,\"2\"3\n", "after a closing quote"),
        (b"a,b\n1,2\n1,\xff\n", "line 3 of"),
        (b"a,\xffb\n1,2\n", "UTF-8"),
    ];
    for (text, phrase) in cases {
        assert_refused(parse("a.csv", text), &["a.csv", phrase]);
    }
}
