//! Text tables whose columns have fixed places in each line: those of IPAC, and those of CDS and
//! the journals. They differ only in their headers. FITS has such tables too, and shares [`Span`].

mod cds;
mod ipac;
mod span;

use std::io::{BufRead, BufReader, Read};
use std::iter::{self, zip};
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use memchr::memchr_iter;
use skyweave_error::{Result, invalid};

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
    /// How many lines come before the first row.
    lines: usize,
}

pub(crate) fn is_fixed(file: &InputFile) -> Result<bool> {
    Ok(heading(file, &file.head(BLOCK_BYTES)?)?.is_some())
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
        let head = file.head(BLOCK_BYTES)?;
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
        let mut contents = Some(BufReader::new(self.file.contents_from(self.header_bytes as u64)?));
        let (selection, mut next_line) = (Arc::new(selection), self.heading.lines + 1);
        Ok(Box::new(iter::from_fn(move || {
            let block = match self.read_block(contents.as_mut()?) {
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
    /// The next run of whole lines, which is empty at the end of the file.
    fn read_block(&self, contents: &mut impl BufRead) -> Result<Vec<u8>> {
        let failed = |cause| self.file.unreadable(&cause);
        let mut block = Vec::with_capacity(BLOCK_BYTES + (1 << 12));
        contents.take(BLOCK_BYTES as u64).read_to_end(&mut block).map_err(failed)?;
        let rest = contents.take(BLOCK_BYTES as u64).read_until(b'\n', &mut block);
        if rest.map_err(failed)? == BLOCK_BYTES {
            return Err(invalid!("{} has a line of over 2 MiB; check its format", self.file));
        }
        Ok(block)
    }

    fn decode(
        &self,
        block: &[u8],
        first_line: usize,
        selection: &Selection,
    ) -> Result<RecordBatch> {
        let (file, spans, text) = (&self.file, &self.heading.spans, decode(block));
        let (numbers, rows): (Vec<_>, Vec<_>) = zip(first_line.., text.lines())
            .filter(|(_, line)| !line.trim_start().is_empty())
            .unzip();
        let is_short = |line: &&str| spans.iter().any(|span| span.may_be_cut_at(line.len()));
        if !text.ends_with('\n') && rows.last().is_some_and(is_short) {
            return Err(invalid!("{file} ends inside a line; copy it again, or end the line"));
        }
        let column = |&at: &usize| {
            let values = spans[at].decode(&rows);
            values.map_err(|(row, flaw)| invalid!("line {} of {file} {flaw}", numbers[row]))
        };
        let columns = selection.columns.iter().map(column).collect::<Result<_>>()?;
        assemble(&selection.schema, columns, rows.len())
    }
}
