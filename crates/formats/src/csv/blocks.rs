//! Finds a file's header, and cuts the rest into blocks of whole records to parse side by side.

use std::borrow::Cow;
use std::fmt::Display;
use std::io::{Read, Seek, SeekFrom};
use std::iter;

use memchr::memchr_iter;
use skyweave_error::{Error, Result, invalid};

use super::delimiter_of;
use super::records::{Records, whole_records_bytes};
use crate::files::{InputFile, unreadable};

const BLOCK_BYTES: usize = 2 << 20;

/// Without a limit, one stray quote would pull the rest of its file into memory.
const RECORD_BYTES: usize = 64 << 20;

/// A run of whole records.
#[derive(Clone, Copy, Debug)]
pub(super) struct Block {
    offset: u64,
    pub(super) bytes: usize,
    first_line: u64,
}

/// A file whose header has been read.
pub(super) struct Sheet {
    pub(super) file: InputFile,
    pub(super) names: Vec<String>,
    delimiter: u8,
    /// An empty block just after the header.
    header_end: Block,
}

impl Sheet {
    pub(super) fn open(file: InputFile) -> Result<Self> {
        let mut head = Vec::new();
        let start = Block { offset: 0, bytes: BLOCK_BYTES, first_line: 1 };
        start.load(&file, &mut head)?;
        let mut rest = head.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&head);
        while let Some(line) = rest.split_inclusive(|&byte| byte == b'\n').next()
            && matches!(line.trim_ascii(), [] | [b'#', ..])
        {
            rest = &rest[line.len()..];
        }
        let comments_bytes = head.len() - rest.len();
        let line = 1 + newlines(&head[..comments_bytes]);

        // Bytes that aren't text are reported with their own line, when their block is parsed.
        let text = rest.utf8_chunks().next().map_or("", |chunk| chunk.valid());
        let delimiter = delimiter_of(&file.path);
        let (mut records, mut names) = (Records::new(text, delimiter), Vec::new());
        records.next_into(&mut names).map_err(|flaw| flawed(&file, line, flaw))?;
        let header_bytes = comments_bytes + records.position;
        let header = &text[..records.position];
        if !header.ends_with('\n') && (header_bytes as u64) < file.size_bytes() {
            return Err(flawed(&file, line, NOT_TEXT));
        } else if !header.contains('"') && header.trim_end().contains('\r') {
            return Err(flawed(&file, line, "ends in CR alone; end the lines with LF or CRLF"));
        } else if names.iter().all(|name| name.parse::<f64>().is_ok()) {
            return Err(invalid!(
                "{file} has no header; name the columns on the first line that has no `#`"
            ));
        }
        // An index that pandas wrote has no name.
        let name = |(position, name): (usize, &Cow<str>)| match name.as_ref() {
            "" => format!("column_{position}"),
            name => name.to_owned(),
        };
        let names = names.iter().enumerate().map(name).collect();
        Ok(Self { file, names, delimiter, header_end: start.after(&head[..header_bytes]) })
    }

    /// The blocks of rows, up to the first error.
    pub(super) fn blocks(&self) -> impl Iterator<Item = Result<Block>> {
        let (mut next, mut buffer) = (Some(self.header_end), Vec::new());
        iter::from_fn(move || {
            let start = next.take().filter(|start| start.offset < self.file.size_bytes())?;
            let block = self.block_at(start, &mut buffer);
            next = block.as_ref().ok().map(|block| block.after(&buffer[..block.bytes]));
            Some(block)
        })
    }

    fn block_at(&self, start: Block, buffer: &mut Vec<u8>) -> Result<Block> {
        let mut block = Block { bytes: BLOCK_BYTES, ..start };
        while block.bytes <= RECORD_BYTES {
            block.load(&self.file, buffer)?;
            if buffer.len() < block.bytes {
                return Ok(Block { bytes: buffer.len(), ..block });
            } else if let Some(bytes) = whole_records_bytes(buffer, self.delimiter) {
                return Ok(Block { bytes, ..block });
            }
            block.bytes *= 2;
        }
        Err(flawed(&self.file, block.first_line, "does not end; look for an unclosed quote"))
    }

    /// Calls `visit` with the fields of each row of a block, and a way to find the row's line.
    pub(super) fn parse(
        &self,
        block: Block,
        mut visit: impl FnMut(&[Cow<str>], &dyn Fn() -> u64) -> Result<()>,
    ) -> Result<()> {
        let mut bytes = Vec::new();
        block.load(&self.file, &mut bytes)?;
        let line_at = |position: usize| block.first_line + newlines(&bytes[..position]);
        let text = str::from_utf8(&bytes)
            .map_err(|cause| flawed(&self.file, line_at(cause.valid_up_to()), NOT_TEXT))?;
        let (mut records, mut fields) = (Records::new(text, self.delimiter), Vec::new());
        loop {
            let found = records.next_into(&mut fields);
            let line = || line_at(records.record_start);
            if !found.map_err(|flaw| flawed(&self.file, line(), flaw))? {
                return Ok(());
            }
            let (found, wanted) = (fields.len(), self.names.len());
            if found != wanted {
                let flaw = format!(
                    "has {found} fields where the header has {wanted}; \
                     give every line one field for each column"
                );
                return Err(flawed(&self.file, line(), flaw));
            }
            visit(&fields, &line)?;
        }
    }
}

impl Block {
    /// Fills `buffer` with this block, or with as much as there is before the end of the file.
    fn load(&self, file: &InputFile, buffer: &mut Vec<u8>) -> Result<()> {
        let left_bytes = file.size_bytes().saturating_sub(self.offset);
        buffer.resize(left_bytes.min(self.bytes as u64) as usize, 0);
        let mut opened = file.open()?;
        opened
            .seek(SeekFrom::Start(self.offset))
            .and_then(|_| opened.read_exact(buffer))
            .map_err(|cause| unreadable(&file.path, &cause))
    }

    /// An empty block after the `text` that this one starts with.
    fn after(&self, text: &[u8]) -> Self {
        let offset = self.offset + text.len() as u64;
        Self { offset, bytes: 0, first_line: self.first_line + newlines(text) }
    }
}

const NOT_TEXT: &str = "is not a line of UTF-8 text; save the file as UTF-8, uncompressed";

fn newlines(text: &[u8]) -> u64 {
    memchr_iter(b'\n', text).count() as u64
}

fn flawed(file: &InputFile, line: u64, flaw: impl Display) -> Error {
    invalid!("line {line} of {file} {flaw}")
}
