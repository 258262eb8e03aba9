//! Hands rows back: as a file that is whole or absent, or as text down a pipe.

use std::io::{ErrorKind, Write};
use std::path::Path;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use skyweave_error::{Cause, Error, Result};

use crate::batch::bounded;
use crate::copies::{unmixed, with_doubts_described};
use crate::csv;
use crate::destination::Destination;
use crate::format::Format;
use crate::periods::{spell, spelt_schema};
use crate::source::conform;

/// Writes a file in the format that its extension names, and returns the number of rows.
///
/// The file appears only once it is whole and synced. A failure, of the disk or of `batches`,
/// leaves nothing behind and any older file untouched. A file that is replaced keeps its permissions,
/// and a symbolic link goes on leading to it.
pub fn write_file(
    path: &Path,
    schema: SchemaRef,
    batches: impl Iterator<Item = Result<RecordBatch>>,
) -> Result<u64> {
    write_file_while(path, schema, batches, || Ok(()))
}

/// The same, for a caller who may have to stop. FITS is written only once all of `batches` have
/// been read, so meanwhile `may_go_on` is asked often, and its error ends the writing.
pub fn write_file_while(
    path: &Path,
    schema: SchemaRef,
    batches: impl Iterator<Item = Result<RecordBatch>>,
    may_go_on: impl Fn() -> Result<()>,
) -> Result<u64> {
    let format = Format::of(path)?;
    let destination = Destination::new(path)?;
    let mut partial = destination.draft_file()?;
    let mut rows = 0;
    let written = if format == Format::Parquet {
        schema.clone()
    } else {
        with_doubts_described(&spelt_schema(&schema))
    };
    let batches = counted([&schema, &written], batches, &mut rows);
    // Only Parquet keeps the verdict on the values.
    let batches = unmixed(Some(&*written).filter(|_| format != Format::Parquet), batches);
    format.write(partial.as_file_mut(), path, &written, batches, may_go_on)?;
    partial.as_file().sync_all().map_err(|cause| destination.failure(&cause))?;
    destination.replace_with(partial.path())?;
    partial.disable_cleanup(true);
    Ok(rows)
}

/// Writes CSV with a header, even for no rows, and returns the number of rows. Floats are written
/// with the fewest digits that read back exactly.
///
/// If the reader of `out` goes away, as `head` does, the error satisfies [`is_closed_pipe`].
pub fn write_csv(
    out: impl Write,
    schema: SchemaRef,
    batches: impl Iterator<Item = Result<RecordBatch>>,
) -> Result<u64> {
    let mut rows = 0;
    let written = spelt_schema(&schema);
    let batches = unmixed(Some(&written), counted([&schema, &written], batches, &mut rows));
    csv::write_with_doubts(out, b',', &written, batches, |cause| match cause.kind() {
        ErrorKind::BrokenPipe => {
            Error::because(Cause::ClosedPipe, "the output was closed before its last row")
        }
        _ => Error::writing(Path::new("the output"), &cause),
    })?;
    Ok(rows)
}

/// Whether [`write_csv`] stopped only because nobody was reading any more.
pub fn is_closed_pipe(error: &Error) -> bool {
    error.cause() == Some(Cause::ClosedPipe)
}

fn counted(
    [schema, written]: [&SchemaRef; 2],
    batches: impl Iterator<Item = Result<RecordBatch>>,
    rows: &mut u64,
) -> impl Iterator<Item = Result<RecordBatch>> {
    bounded(batches.map(move |batch| {
        let batch = conform(&batch?, schema)?;
        *rows += batch.num_rows() as u64;
        spell(batch, written)
    }))
}
