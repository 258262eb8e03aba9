//! A text table that is already in memory, such as an upload, read on the caller's thread alone.

use std::sync::Arc;

use skyweave_batch::fixed_bytes;
use skyweave_error::{Result, invalid};

use super::blocks::{Limits, Sheet};
use super::read::Files;
use crate::ecsv;
use crate::input::InputFile;
use crate::parallel::one_by_one;
use crate::sequential::{Sequential, SequentialFile};
use crate::source::Source;
use crate::upload::Upload;

/// These bound a batch, and so a line.
const LIMITS: Limits = Limits { block_bytes: 1 << 19, record_bytes: 1 << 20, columns: 10_000 };

/// Opens a `file` of CSV, TSV or ECSV. If the `delimiter` is not known, the line of names tells it.
pub(crate) fn upload(file: InputFile, delimiter: Option<u8>) -> Result<Upload> {
    let sheet =
        Sheet::within(LIMITS, file, |text| delimiter.unwrap_or_else(|| find_delimiter(text)))?;
    if sheet.layout.declared.is_none() {
        let files = Files::survey(vec![sheet], |jobs| Box::new(one_by_one(jobs)))?;
        return Ok(Upload::new(files.schema(), move |it| {
            Ok(Box::new(one_by_one(files.jobs(&it)?)))
        }));
    }
    let part = ecsv::Part::of(sheet)?;
    // A null array is nothing in the text, but takes its whole size in memory.
    let stored = part.schema();
    let sizes = stored.fields().iter().map(|field| fixed_bytes(field.data_type()));
    if sizes.fold(0, usize::saturating_add) > LIMITS.record_bytes {
        return Err(invalid!("a row of the table is over 1 MiB; leave out its large arrays"));
    }
    let table = Sequential::of(vec![Arc::new(part)])?;
    Ok(Upload::new(table.schema(), move |it| Ok(Box::new(one_by_one(table.jobs(&it)?)))))
}

/// A tab if tabs separate the names that `text` starts with, which may then have commas of their own, as
/// `atan2(y, x)` has. A tab does not separate names if it is in quotes, or if no more than spaces
/// stand between it and a comma.
fn find_delimiter(text: &str) -> u8 {
    let line = text.lines().next().unwrap_or_default().as_bytes();
    let unquoted = line.trim_ascii_end().split(|&byte| byte == b'"').step_by(2).flatten();
    let unquoted = Vec::from_iter(unquoted.copied().filter(|&byte| byte != b' '));
    let is_padding = |pair: &[u8]| matches!(pair, b",\t" | b"\t,");
    if unquoted.contains(&b'\t') && !unquoted.windows(2).any(is_padding) { b'\t' } else { b',' }
}

#[cfg(test)]
mod tests {
    use arrow::array::AsArray;
    use arrow::compute::concat_batches;
    use arrow::datatypes::{Float64Type, SchemaRef};

    use super::*;
    use crate::{Batches, read_upload};

    fn read_csv(text: impl Into<bytes::Bytes>) -> Result<(SchemaRef, Batches)> {
        read_upload(text.into(), None)
    }

    #[test]
    fn a_type_fits_every_block_and_no_row_is_lost_between_them() {
        let rows: String = (0..200_000).map(|row| format!("{row},\"a\nb\"\n")).collect();
        let (schema, batches) = read_csv(format!("\u{feff}n,note\n{rows}0.5,")).unwrap();
        let batches = batches.collect::<Result<Vec<_>>>().unwrap();
        assert!(batches.len() > 2);
        let all = concat_batches(&schema, &batches).unwrap();
        let numbers = all["n"].as_primitive::<Float64Type>().values().iter().copied();
        assert!(numbers.eq((0..200_000).map(f64::from).chain([0.5])));
    }

    #[test]
    fn a_tab_that_only_pads_a_comma_separates_no_columns() {
        let names = |text: &'static str| {
            let (schema, _) = read_csv(text).unwrap();
            Vec::from_iter(schema.fields().iter().map(|field| field.name().trim().to_owned()))
        };
        for text in ["ra,\tdec\n1,2\n", "ra, \tdec\n1, \t2\n", "ra\t ,dec\n1\t ,2\n"] {
            assert_eq!(names(text), ["ra", "dec"], "{text:?}");
        }
        assert_eq!(names("atan2(y, x)\tdec\n1\t2\n"), ["atan2(y, x)", "dec"]);
    }

    #[test]
    fn lines_may_end_in_cr_alone() {
        for text in ["a,b\r1,2\r", "a,b\r1,\"2\"\r\n"] {
            let (schema, batches) = read_csv(text).unwrap();
            let rows: usize = batches.map(|batch| batch.unwrap().num_rows()).sum();
            assert_eq!((schema.fields().len(), rows), (2, 1));
        }
        assert!(read_csv("a,\"b\rc\"\r\n1,2\r\n").is_ok());
    }

    #[test]
    fn a_ragged_line_is_refused_by_its_number() {
        let refusal = read_csv("a,b\n1,2\n3\n").err().unwrap().to_string();
        assert!(refusal.starts_with("line 3 "), "{refusal}");
    }
}
