//! CSV or TSV that is already in memory, such as an upload, read on the caller's thread alone.

use std::borrow::Cow;
use std::iter::zip;
use std::ops::Range;
use std::sync::Arc;

use arrow::datatypes::{Field, Schema, SchemaRef};
use skyweave_error::{Result, invalid};

use super::records::{Records, whole_records_bytes};
use super::values::{Column, Fit};
use crate::batch::{Batches, assemble};

/// This bounds a batch, and so a line.
const BLOCK_BYTES: usize = 1 << 20;
const MOST_COLUMNS: usize = 10_000;

/// The columns of `text`, whose first line names them, and its rows. This reads it all once, to
/// find the types. Beside the text itself, memory is bounded.
///
/// If the `delimiter` is not known, the first line tells whether it is a comma or a tab.
pub fn read_csv(
    text: impl AsRef<[u8]> + Send + 'static,
    delimiter: Option<u8>,
) -> Result<(SchemaRef, Batches)> {
    let (mut columns, mut blocks) = (Vec::<(String, Fit)>::new(), Vec::new());
    let mut start = if text.as_ref().starts_with("\u{feff}".as_bytes()) { 3 } else { 0 };
    let delimiter = delimiter.unwrap_or_else(|| find_delimiter(&text.as_ref()[start..]));
    while start < text.as_ref().len() {
        let block = block_at(text.as_ref(), start, delimiter)?;
        let (skipped, mut rows) = (usize::from(columns.is_empty()), 0);
        parse(text.as_ref(), block.clone(), delimiter, skipped > 0, |fields| {
            if columns.is_empty() && fields.len() <= MOST_COLUMNS {
                columns.extend(fields.iter().map(|name| (name.to_string(), Fit::ANY)));
            } else if fields.len() == columns.len() {
                zip(&mut columns, fields).for_each(|((_, fit), field)| fit.admit(field));
                rows += 1;
            } else if columns.len() == 1 && delimiter == b',' {
                return Err("has a comma, but there is only one column; put the value in quotes");
            } else {
                return Err("has too many fields or too few; give one for each column");
            }
            Ok(())
        })?;
        start = block.end;
        blocks.push((block, skipped, rows));
    }
    let fields = columns.into_iter().map(|(name, fit)| Field::new(name, fit.data_type(), true));
    let schema = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
    let shared = schema.clone();
    let decode = move |(block, mut skipped, rows): (_, usize, _)| {
        let mut columns: Vec<_> =
            shared.fields().iter().map(|field| Column::new(field.data_type(), rows)).collect();
        parse(text.as_ref(), block, delimiter, skipped > 0, |fields| {
            if std::mem::take(&mut skipped) > 0 {
                return Ok(());
            }
            let push = |(column, field): (&mut Column, &Cow<str>)| column.push(field);
            zip(&mut columns, fields).try_for_each(push).ok_or("has changed")
        })?;
        assemble(&shared, columns.into_iter().map(Column::finish).collect(), rows)
    };
    Ok((schema, Box::new(blocks.into_iter().map(decode))))
}

/// A tab if tabs separate the names in the first line, which may then have commas of their own, as
/// `atan2(y, x)` has. A tab does not separate names if it is in quotes, or if no more than spaces
/// stand between it and a comma.
fn find_delimiter(text: &[u8]) -> u8 {
    let head = text[..text.len().min(BLOCK_BYTES)].trim_ascii_start();
    let line = head.split(|&byte| byte == b'\n').next().unwrap_or_default();
    let unquoted = line.trim_ascii_end().split(|&byte| byte == b'"').step_by(2).flatten();
    let unquoted = Vec::from_iter(unquoted.copied().filter(|&byte| byte != b' '));
    let is_padding = |pair: &[u8]| matches!(pair, b",\t" | b"\t,");
    if unquoted.contains(&b'\t') && !unquoted.windows(2).any(is_padding) { b'\t' } else { b',' }
}

fn block_at(text: &[u8], start: usize, delimiter: u8) -> Result<Range<usize>> {
    let Some(window) = text.get(start..start + BLOCK_BYTES) else { return Ok(start..text.len()) };
    let bytes = whole_records_bytes(window, delimiter)
        .ok_or_else(|| invalid!("a line of the CSV is over 1 MiB; look for an unclosed quote"))?;
    Ok(start..start + bytes)
}

fn parse(
    text: &[u8],
    block: Range<usize>,
    delimiter: u8,
    mut has_header: bool,
    mut visit: impl FnMut(&[Cow<str>]) -> Result<(), &'static str>,
) -> Result<()> {
    let flawed = |position: usize, flaw| {
        let line = 1 + memchr::memchr_iter(b'\n', &text[..block.start + position]).count();
        invalid!("line {line} of the CSV {flaw}")
    };
    let lines = str::from_utf8(&text[block.clone()])
        .map_err(|cause| flawed(cause.valid_up_to(), "is not UTF-8 text; send it as that"))?;
    let (mut records, mut fields) = (Records::new(lines, delimiter), Vec::new());
    records.reads_null_words = !has_header;
    while records.next_into(&mut fields).map_err(|flaw| flawed(records.record_start, flaw))? {
        if std::mem::take(&mut has_header) {
            records.check_line_ends().map_err(|flaw| flawed(records.record_start, flaw))?;
        }
        visit(&fields).map_err(|flaw| flawed(records.record_start, flaw))?;
        records.reads_null_words = true;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use arrow::array::AsArray;
    use arrow::compute::concat_batches;
    use arrow::datatypes::Float64Type;

    use super::*;

    #[test]
    fn a_type_fits_every_block_and_no_row_is_lost_between_them() {
        let rows: String = (0..200_000).map(|row| format!("{row},\"a\nb\"\n")).collect();
        let (schema, batches) = read_csv(format!("\u{feff}n,note\n{rows}0.5,"), None).unwrap();
        let batches = batches.collect::<Result<Vec<_>>>().unwrap();
        assert!(batches.len() > 2);
        let all = concat_batches(&schema, &batches).unwrap();
        let numbers = all["n"].as_primitive::<Float64Type>().values().iter().copied();
        assert!(numbers.eq((0..200_000).map(f64::from).chain([0.5])));
    }

    #[test]
    fn a_tab_that_only_pads_a_comma_separates_no_columns() {
        let names = |text: &'static str| {
            let (schema, _) = read_csv(text, None).unwrap();
            Vec::from_iter(schema.fields().iter().map(|field| field.name().trim().to_owned()))
        };
        for text in ["ra,\tdec\n1,2\n", "ra, \tdec\n1, \t2\n", "ra\t ,dec\n1\t ,2\n"] {
            assert_eq!(names(text), ["ra", "dec"], "{text:?}");
        }
        assert_eq!(names("atan2(y, x)\tdec\n1\t2\n"), ["atan2(y, x)", "dec"]);
    }

    #[test]
    fn lines_that_end_in_cr_alone_are_not_taken_for_one_header() {
        for text in ["a,b\r1,2\r", "a,b\r1,\"2\",3\r\n"] {
            assert!(read_csv(text, None).err().unwrap().to_string().contains("CR alone"));
        }
        assert!(read_csv("a,\"b\rc\"\r\n1,2\r\n", None).is_ok());
    }

    #[test]
    fn a_ragged_line_is_refused_by_its_number() {
        let refusal = read_csv("a,b\n1,2\n3\n", None).err().unwrap().to_string();
        assert!(refusal.starts_with("line 3 "), "{refusal}");
    }
}
