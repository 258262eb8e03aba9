//! Finds a file's header, and cuts the rest into blocks of whole records to parse side by side.

use std::borrow::Cow;
use std::collections::HashSet;
use std::fmt::Display;
use std::io::Read;
use std::iter;

use arrow::datatypes::{DataType, Field, Schema};
use memchr::memchr_iter;
use skyweave_batch::ColumnNames;
use skyweave_error::{Error, Result, invalid};

use super::delimiter_of;
use super::records::{Records, whole_records_bytes};
use crate::ecsv;
use crate::input::{Contents, InputFile};

const BLOCK_BYTES: usize = 2 << 20;

/// Without a limit, one stray quote would pull the rest of its file into memory.
const RECORD_BYTES: usize = 64 << 20;

/// A run of whole records.
pub(crate) struct Block {
    pub(crate) text: Vec<u8>,
    first_line: u64,
}

/// A file whose header has been read.
pub(crate) struct Sheet {
    pub(crate) file: InputFile,
    pub(crate) names: Vec<String>,
    /// What the comments before the header declare, if they are those of ECSV.
    pub(crate) declared: Option<ecsv::Header>,
    delimiter: u8,
    reads_null_words: bool,
    header_bytes: usize,
    first_line: u64,
}

impl Sheet {
    pub(crate) fn open(file: InputFile) -> Result<Self> {
        let mut head = Vec::new();
        let is_all = fill(&mut head, BLOCK_BYTES, &mut file.contents()?, &file)?;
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
        let declared = ecsv_header(&head[..comments_bytes], &file)?;
        let delimiter = declared.as_ref().map_or(delimiter_of(&file.path), |ecsv| ecsv.delimiter);
        let (mut records, mut names) = (Records::new(text, delimiter), Vec::new());
        records.next_into(&mut names).map_err(|flaw| flawed(&file, line, flaw))?;
        let header_bytes = comments_bytes + records.position;
        let header = &text[..records.position];
        if !header.ends_with('\n') && (header_bytes < head.len() || !is_all) {
            return Err(flawed(&file, line, NOT_TEXT));
        } else if let Err(flaw) = records.check_line_ends() {
            return Err(flawed(&file, line, flaw));
        } else if declared.is_some() && !header.ends_with('\n') {
            return Err(file.cut_short());
        } else if declared.is_none() && names.iter().all(|name| name.parse::<f64>().is_ok()) {
            return Err(invalid!(
                "{file} has no header; name the columns on the first line that has no `#`"
            ));
        } else if declared.is_none() && may_be_a_row(&names, &head[..comments_bytes], delimiter) {
            let flaw = "may be a row, under a header that starts with `#`; \
                remove the `#` if that line names the columns, and otherwise the whole comment";
            return Err(flawed(&file, line, flaw));
        }
        // An index that pandas wrote has no name.
        let name = |(position, name): (usize, &Cow<str>)| match name.as_ref() {
            "" => format!("column_{position}"),
            name => name.to_owned(),
        };
        let names = names.iter().enumerate().map(name).collect();
        let first_line = 1 + newlines(&head[..header_bytes]);
        // astropy leaves a missing value empty, and does not quote a text that happens to be `null`.
        let reads_null_words = declared.as_ref().is_none_or(|ecsv| !ecsv.is_from_astropy);
        Ok(Self { file, names, declared, delimiter, reads_null_words, header_bytes, first_line })
    }

    /// The blocks of rows, up to the first error.
    pub(crate) fn blocks(&self) -> impl Iterator<Item = Result<Block>> + Send + use<> {
        let (file, delimiter) = (self.file.clone(), self.delimiter);
        let start = file.contents().and_then(|mut contents| {
            fill(&mut Vec::new(), self.header_bytes, &mut contents, &file)?;
            Ok((contents, Block { text: Vec::new(), first_line: self.first_line }))
        });
        let mut state = Some(start);
        iter::from_fn(move || {
            let block = state.take()?.and_then(|(mut contents, mut block)| {
                state =
                    block.extend(&mut contents, delimiter, &file)?.map(|next| Ok((contents, next)));
                Ok(block)
            });
            Some(block).filter(|block| !matches!(block, Ok(block) if block.text.is_empty()))
        })
    }

    /// The same records in blocks of at most so many. A flaw is left for [`parse`](Self::parse).
    pub(crate) fn divide(&self, block: Block, most_rows: usize) -> Vec<Block> {
        let is_long = block.most_rows() > most_rows;
        let Some(text) = is_long.then(|| str::from_utf8(&block.text).ok()).flatten() else {
            return vec![block];
        };
        let (mut records, mut fields) = (Records::new(text, self.delimiter), Vec::new());
        let (mut blocks, mut start, mut first_line) = (Vec::new(), 0, block.first_line);
        while start < text.len() {
            let is_full = (0..most_rows).all(|_| records.next_into(&mut fields) == Ok(true));
            let end = if is_full { records.position } else { text.len() };
            blocks.push(Block { text: block.text[start..end].to_vec(), first_line });
            (start, first_line) = (end, first_line + newlines(&block.text[start..end]));
        }
        blocks
    }

    /// Calls `visit` with the fields of each row of a block, and a way to find the row's line.
    pub(crate) fn parse(
        &self,
        block: &Block,
        mut visit: impl FnMut(&[Cow<str>], &dyn Fn() -> u64) -> Result<()>,
    ) -> Result<()> {
        let bytes = &block.text;
        let line_at = |position: usize| block.first_line + newlines(&bytes[..position]);
        let text = str::from_utf8(bytes)
            .map_err(|cause| flawed(&self.file, line_at(cause.valid_up_to()), NOT_TEXT))?;
        let (mut records, mut fields) = (Records::new(text, self.delimiter), Vec::new());
        records.reads_null_words = self.reads_null_words;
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
    /// It has no more rows than this.
    pub(crate) fn most_rows(&self) -> usize {
        newlines(&self.text) as usize + 1
    }

    /// Reads on to make this a whole block, and returns the start of the next unless it is the last.
    fn extend(
        &mut self,
        contents: &mut Contents,
        delimiter: u8,
        file: &InputFile,
    ) -> Result<Option<Self>> {
        while self.text.len() < RECORD_BYTES {
            let more_bytes = BLOCK_BYTES.max(self.text.len());
            if fill(&mut self.text, more_bytes, contents, file)? {
                return Ok(None);
            } else if let Some(bytes) = whole_records_bytes(&self.text, delimiter) {
                let text = self.text.split_off(bytes);
                return Ok(Some(Self { text, first_line: self.first_line + newlines(&self.text) }));
            }
        }
        Err(flawed(file, self.first_line, "does not end; look for an unclosed quote"))
    }
}

/// Adds `bytes` to `buffer`, or else all that is left, and says whether it was the latter.
fn fill(
    buffer: &mut Vec<u8>,
    bytes: usize,
    contents: &mut Contents,
    file: &InputFile,
) -> Result<bool> {
    buffer.reserve_exact(bytes);
    let added = contents.take(bytes as u64).read_to_end(buffer);
    Ok(added.map_err(|cause| file.unreadable(&cause))? < bytes)
}

/// Whether the `first` line after the `comments` may be a row, whose header is among them, as in
/// `# name,ra,dec`. That needs a comment of as many fields, which are either plain names or stand
/// over a line that has a number or a sexagesimal angle. A line with the usual names of positions is
/// no row.
fn may_be_a_row(first: &[Cow<str>], comments: &[u8], delimiter: u8) -> bool {
    let is_number = |field: &Cow<str>| {
        field.contains(|character: char| character.is_ascii_digit())
            && field.split([':', ' ']).all(|part| part.parse::<f64>().is_ok())
    };
    let is_name = |word: &&str| {
        word.starts_with(char::is_alphabetic)
            && word.chars().all(|character| character.is_alphanumeric() || character == '_')
    };
    let has_number = first.iter().any(is_number);
    let may_be_header = |comment: &str| {
        let comment = comment.trim_start_matches(['\u{feff}', '#', ' ']).trim_end_matches(' ');
        let words: Vec<_> = comment.split(char::from(delimiter)).collect();
        let are_other_names = || {
            words.iter().all(is_name)
                && HashSet::<&&str>::from_iter(&words).len() == words.len()
                && !iter::zip(&words, first).any(|(word, name)| word.eq_ignore_ascii_case(name))
        };
        words.len() == first.len() && (has_number || are_other_names())
    };
    let names_positions = || {
        let field = |name: &Cow<str>| Field::new(name.trim(), DataType::Float64, true);
        let schema = Schema::new(Vec::from_iter(first.iter().map(field)));
        ColumnNames::default().positions(&schema).len() == 2
    };
    first.len() > 1
        && String::from_utf8_lossy(comments).lines().any(may_be_header)
        && !names_positions()
}

fn ecsv_header(comments: &[u8], file: &InputFile) -> Result<Option<ecsv::Header>> {
    let comments = String::from_utf8_lossy(comments);
    let lines =
        comments.trim_start_matches('\u{feff}').lines().filter(|line| !line.starts_with("##"));
    let mut lines = lines.map(|line| line.strip_prefix("# ").unwrap_or_default());
    if !lines.next().is_some_and(|line| line.starts_with("%ECSV")) {
        return Ok(None);
    }
    let header = ecsv::Header::parse(&lines.collect::<Vec<_>>().join("\n"));
    header.map(Some).ok_or_else(|| invalid!("{file} has an unsound ECSV header; write it again"))
}

const NOT_TEXT: &str =
    "is not a line of UTF-8 text; save it as UTF-8, with .gz in its name if it is gzipped";

fn newlines(text: &[u8]) -> u64 {
    memchr_iter(b'\n', text).count() as u64
}

fn flawed(file: &InputFile, line: u64, flaw: impl Display) -> Error {
    invalid!("line {line} of {file} {flaw}")
}
