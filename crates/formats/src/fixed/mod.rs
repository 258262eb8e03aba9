//! Text tables whose columns have fixed places in each line: those of IPAC, and those of CDS and
//! the journals. They differ only in their headers. FITS has such tables too, and shares [`Span`].

mod cds;
mod gaps;
mod ipac;
mod span;

use std::borrow::Cow;
use std::io::{BufRead, BufReader, Read};
use std::iter::{self, zip};
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use memchr::memchr_iter;
use skyweave_error::{Result, invalid};

use gaps::Gaps;
pub(crate) use span::Span;

use crate::batch::assemble;
use crate::input::InputFile;
use crate::parallel::Job;
use crate::sequential::{Jobs, SequentialFile};
use crate::source::Selection;
use crate::text::decode;

/// The size of a block of rows. No line, and no header, may be longer.
const BLOCK_BYTES: usize = 2 << 20;

/// What a header says.
struct Heading {
    spans: Vec<Span>,
    gaps: Gaps,
    /// Whether it gives the columns' places in bytes, and not by standing above them.
    counts_bytes: bool,
    stated_rows: Option<usize>,
    /// How many lines come before the first row.
    lines: usize,
}

pub(crate) fn is_fixed(file: &InputFile) -> Result<bool> {
    Ok(heading(file, &head_of(file)?)?.is_some())
}

fn head_of(file: &InputFile) -> Result<Vec<u8>> {
    let mut head = Vec::new();
    let read = file.text()?.take(BLOCK_BYTES as u64).read_to_end(&mut head);
    read.map(|_| head).map_err(|cause| file.unreadable(&cause))
}

fn heading(file: &InputFile, head: &[u8]) -> Result<Option<Heading>> {
    let head = String::from_utf8_lossy(head);
    let lines = Vec::from_iter(head.trim_start_matches('\u{feff}').lines());
    match ipac::heading(&lines) {
        Some(heading) => Ok(Some(heading)),
        None => cds::heading(file, &lines),
    }
}

pub(crate) struct Part {
    file: InputFile,
    schema: SchemaRef,
    heading: Heading,
    header_bytes: usize,
}

impl SequentialFile for Part {
    fn open(file: InputFile) -> Result<Vec<Self>> {
        let head = head_of(&file)?;
        let heading = heading(&file, &head)?.ok_or_else(|| {
            invalid!("{file} is not an IPAC or CDS table, as the others are; move it away")
        })?;
        let lines = head.split_inclusive(|&byte| byte == b'\n');
        let header_bytes = lines.take(heading.lines).map(<[u8]>::len).sum();
        let fields = Vec::from_iter(heading.spans.iter().map(|span| span.field.clone()));
        Ok(vec![Self { file, schema: Arc::new(Schema::new(fields)), heading, header_bytes }])
    }

    fn file(&self) -> &InputFile {
        &self.file
    }

    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn rows(&self) -> Option<u64> {
        None
    }

    fn jobs(self: Arc<Self>, selection: Selection) -> Result<Jobs> {
        let mut text = self.file.text()?;
        self.file.skip(&mut text, self.header_bytes as u64)?;
        let mut contents = Some(BufReader::new(text));
        let (selection, mut next_line) = (Arc::new(selection), self.heading.lines + 1);
        let mut rows = 0;
        Ok(Box::new(iter::from_fn(move || {
            let block = match self.read_block(contents.as_mut()?, &mut rows) {
                Ok(block) => Some(block).filter(|block| !block.is_empty())?,
                Err(error) => return contents.take().map(|_| Job::failed(error)),
            };
            let (part, selection, first_line) = (self.clone(), selection.clone(), next_line);
            let lines = memchr_iter(b'\n', &block).count();
            next_line += lines;
            let bytes = 2 * block.len() + lines * selection.columns.len() * size_of::<f64>();
            Some(Job::once(bytes, move || part.decode(&block, first_line, &selection)))
        })))
    }
}

impl Part {
    /// The next run of whole lines, which is empty at the end of the file. They are added to the `rows` so far.
    fn read_block(&self, contents: &mut impl BufRead, rows: &mut usize) -> Result<Vec<u8>> {
        let failed = |cause| self.file.unreadable(&cause);
        let mut block = Vec::with_capacity(BLOCK_BYTES + (1 << 12));
        contents.take(BLOCK_BYTES as u64).read_to_end(&mut block).map_err(failed)?;
        let rest = contents.take(BLOCK_BYTES as u64).read_until(b'\n', &mut block);
        if rest.map_err(failed)? == BLOCK_BYTES {
            return Err(invalid!("{} has a line of over 2 MiB; check its format", self.file));
        }
        if let Some(stated) = self.heading.stated_rows {
            *rows += lines_in(&block).filter(|line| !line.trim_ascii().is_empty()).count();
            if block.is_empty() && *rows < stated {
                return Err(invalid!(
                    "{} has {rows} rows, but its RowsRetrieved or its ReadMe says {stated}, so it may \
                     be truncated; copy it again or, if rows were left out on purpose, correct that number",
                    self.file
                ));
            }
        }
        Ok(block)
    }

    /// The text of a `line`, unless some of it would not be read.
    fn row_of<'a>(&self, line: &'a [u8]) -> Result<Cow<'a, str>, String> {
        let Heading { spans, gaps, counts_bytes, .. } = &self.heading;
        if line.trim_ascii_end().contains(&b'\r') {
            return Err("ends in CR alone; end the lines with LF or CRLF".into());
        }
        let row = match decode(line.strip_suffix(b"\r").unwrap_or(line)) {
            Cow::Borrowed(text) if *counts_bytes && !text.is_ascii() => {
                gaps.lined_up(text.trim_start_matches('\u{feff}'), spans)?
            }
            text => text,
        };
        gaps.check(&row).map(|()| row)
    }

    fn decode(
        &self,
        block: &[u8],
        first_line: usize,
        selection: &Selection,
    ) -> Result<RecordBatch> {
        let (file, spans) = (&self.file, &self.heading.spans);
        let flawed = |line, flaw| invalid!("line {line} of {file} {flaw}");
        let (numbers, rows): (Vec<_>, Vec<_>) = zip(first_line.., lines_in(block))
            .filter(|(_, line)| !line.trim_ascii().is_empty())
            .map(|(number, line)| {
                Ok((number, self.row_of(line).map_err(|flaw| flawed(number, flaw))?))
            })
            .collect::<Result<_>>()?;
        let rows = Vec::from_iter(rows.iter().map(AsRef::as_ref));
        let is_short = |line: &&str| spans.iter().any(|span| span.may_be_cut_at(line.len()));
        if !block.ends_with(b"\n") && rows.last().is_some_and(is_short) {
            return Err(invalid!("{file} ends inside a line; copy it again, or end the line"));
        }
        let column = |&at: &usize| {
            let values = spans[at].decode(&rows);
            values.map_err(|(row, flaw)| flawed(numbers[row], flaw))
        };
        let columns = selection.columns.iter().map(column).collect::<Result<_>>()?;
        assemble(&selection.schema, columns, rows.len())
    }
}

fn lines_in(block: &[u8]) -> impl Iterator<Item = &[u8]> {
    block.split(|&byte| byte == b'\n')
}
