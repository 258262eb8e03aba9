//! Parquet files that once ended the process that read them, or were read as nonsense.

use parquet::arrow::ArrowWriter;
use parquet::file::properties::{WriterProperties, WriterVersion};
use skyweave_fuzz::Target;
use skyweave_fuzz::site::stars;

/// A version, and the start of a list of schema elements, whose length follows.
const START: &[u8] = b"\x15\x02\x19\xfc";
const ROOT: &[u8] = b"\x48\x01r\x15\x02\x00";
const GROUP_OF_ONE: &[u8] = b"\x35\x00\x18\x01g\x15\x02\x00";
const LEAF: &[u8] = b"\x15\x02\x25\x00\x18\x01x\x00";
const NO_ROWS: &[u8] = b"\x16\x00\x19\x0c\x00";

fn is_read(parts: &[&[u8]]) -> bool {
    let footer = parts.concat();
    let file = [b"PAR1", &footer[..], &(footer.len() as u32).to_le_bytes(), b"PAR1"].concat();
    Target::named("parquet").accepts(&file)
}

#[test]
fn two_billion_row_groups_are_not_believed() {
    assert!(is_read(&[START, b"\x02", ROOT, LEAF, NO_ROWS]));
    assert!(!is_read(&[START, b"\x02", ROOT, LEAF, b"\x16\x00\x19\xfc\xff\xff\xff\xff\x07\x00"]));
}

#[test]
fn a_schema_too_deep_for_the_stack_is_refused() {
    assert!(is_read(&[START, b"\x20", ROOT, &GROUP_OF_ONE.repeat(30), LEAF, NO_ROWS]));
    assert!(!is_read(&[
        START,
        b"\x82\x80\x04",
        ROOT,
        &GROUP_OF_ONE.repeat(1 << 16),
        LEAF,
        NO_ROWS
    ]));
}

#[test]
fn a_page_that_declares_two_billion_values_is_not_believed() {
    // What comes before the count: of a dictionary, and of both tables of lengths of some text.
    for (column, has_dictionary, before, skipped) in [
        (0, true, &b"\x4c\x15"[..], 0),
        (3, false, b"\x80\x01\x04", 0),
        (3, false, b"\x80\x01\x04", 1),
    ] {
        let batch = stars(300).project(&[column]).unwrap();
        let properties = WriterProperties::builder()
            .set_writer_version(WriterVersion::PARQUET_2_0)
            .set_dictionary_enabled(has_dictionary);
        let mut writer =
            ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties.build())).unwrap();
        let mut file = writer.write(&batch).and_then(|()| writer.into_inner()).unwrap();
        assert!(Target::named("parquet").accepts(&file));
        let count =
            (0..file.len()).filter(|&end| file[..end].ends_with(before)).nth(skipped).unwrap();
        file.splice(count..count + 2, *b"\xfe\xff\xff\xff\x0f");
        assert!(!Target::named("parquet").accepts(&file));
    }
}

/// The file is a list of maps, whose levels were damaged by the seeded mutations.
#[test]
fn a_map_with_a_null_key_is_refused() {
    assert!(!Target::named("parquet").accepts(include_bytes!("null_key.parquet")));
}
