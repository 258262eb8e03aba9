//! Prints batches side by side, quoting whatever the reader would otherwise take differently.

use std::io::{self, Write};

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use skyweave_error::{Error, Result, invalid};
use skyweave_store::batch_bytes;

use super::layout::DELIMITERS;
use super::records::{NULL_WORDS, is_rule};
use super::subheading::is_number;
use crate::copies::doubts_in_comments;
use crate::parallel::{Job, in_order};
use crate::printed::{PRINTED_BYTES, Printer};

/// About how many bytes a batch and its text take together, for each byte of the batch.
const GROWTH: usize = 4;

/// Writes the table under a comment, if it would otherwise pass for being in a unit or a frame that it may not be in.
pub(crate) fn write_with_doubts(
    mut out: impl Write,
    delimiter: u8,
    schema: &Schema,
    mut batches: impl Iterator<Item = Result<RecordBatch>>,
    failed: impl Fn(io::Error) -> Error,
) -> Result<()> {
    let (comments, first) = doubts_in_comments(schema, &mut batches)?;
    out.write_all(comments.as_bytes()).map_err(&failed)?;
    write(out, delimiter, schema, first.map(Ok).into_iter().chain(batches), failed)
}

pub(crate) fn write(
    mut out: impl Write,
    delimiter: u8,
    schema: &Schema,
    batches: impl Iterator<Item = Result<RecordBatch>>,
    failed: impl Fn(io::Error) -> Error,
) -> Result<()> {
    out.write_all(&csv_header(schema, delimiter)).map_err(&failed)?;
    let jobs = batches.map(|batch| match batch {
        Ok(batch) => Job::once(batch_bytes(&batch) * GROWTH, move || csv_rows(&batch, delimiter)),
        Err(error) => Job::failed(error),
    });
    for text in in_order(jobs) {
        out.write_all(&text?).map_err(&failed)?;
    }
    out.flush().map_err(failed)
}

/// The line that names the columns.
pub fn csv_header(schema: &Schema, delimiter: u8) -> Vec<u8> {
    let mut header = Lines { is_header: true, ..Lines::new(delimiter, schema.fields().len(), 0) };
    for (column, field) in schema.fields().iter().enumerate() {
        header.push(column, field.name());
    }
    header.text
}

/// A line for each row, printed on the caller's thread.
pub fn csv_rows(batch: &RecordBatch, delimiter: u8) -> Result<Vec<u8>> {
    let unprintable = |column, cause| {
        let name = batch.schema_ref().field(column).name();
        invalid!("cannot write the column `{name}` as CSV ({cause}); write Parquet instead")
    };
    let printers = (batch.columns().iter().enumerate())
        .map(|(column, array)| Printer::new(array).map_err(|cause| unprintable(column, cause)))
        .collect::<Result<Vec<_>>>()?;
    let mut lines = Lines::new(delimiter, printers.len(), batch_bytes(batch) * (GROWTH - 1));
    let mut field = String::new();
    for row in 0..batch.num_rows() {
        for (column, printer) in printers.iter().enumerate() {
            let room_bytes = PRINTED_BYTES.saturating_sub(lines.text.len());
            printer
                .print(row, &mut field, room_bytes)
                .map_err(|cause| unprintable(column, cause))?;
            lines.push(column, &field);
        }
    }
    Ok(lines.text)
}

struct Lines {
    text: Vec<u8>,
    delimiter: u8,
    columns: usize,
    is_header: bool,
}

impl Lines {
    fn new(delimiter: u8, columns: usize, capacity_bytes: usize) -> Self {
        Self { text: Vec::with_capacity(capacity_bytes), delimiter, columns, is_header: false }
    }

    fn push(&mut self, column: usize, field: &str) {
        // A single name that has any delimiter in it would be taken for several.
        let is_lone_name = self.columns == 1 && self.is_header;
        let special = |byte: &u8| {
            *byte == self.delimiter
                || matches!(byte, b'"' | b'\n' | b'\r')
                || (is_lone_name && DELIMITERS.contains(byte))
        };
        let needs_quotes = match field.as_bytes() {
            // Bare, this would be a blank line and not a row.
            [] => self.columns == 1,
            [b' ' | b'#', ..] | [.., b' '] => true,
            // Bare, this would make the header look like a row.
            _ if self.is_header && is_number(field) => true,
            bytes => bytes.iter().any(special) || NULL_WORDS.contains(&field) || is_rule(bytes),
        };
        if needs_quotes {
            self.text.push(b'"');
            self.text.extend(field.replace('"', "\"\"").as_bytes());
            self.text.push(b'"');
        } else {
            self.text.extend(field.as_bytes());
        }
        self.text.push(if column + 1 == self.columns { b'\n' } else { self.delimiter });
    }
}
