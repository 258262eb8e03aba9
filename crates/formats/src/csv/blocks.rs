//! Cuts the rows of a text table into blocks of whole records, to parse side by side.

use std::borrow::Cow;
use std::io::Read;
use std::iter;

use memchr::memchr_iter;
use parking_lot::Mutex;
use skyweave_batch::Remarks;
use skyweave_error::Result;

use super::commented::names_other_columns;
use super::layout::{Layout, NOT_TEXT, SUBSTITUTE, as_text, flawed, loss_in, newlines};
use super::records::{Flaw, Records, is_rule, whole_records_bytes};
use super::{delimiter_of, is_placeholder};
use crate::input::{Contents, InputFile};

/// What bounds the memory that reading a table takes.
#[derive(Clone, Copy)]
pub(super) struct Limits {
    pub(super) block_bytes: usize,
    /// Without this, one stray quote would pull the rest of its file into memory.
    pub(super) record_bytes: usize,
    pub(super) columns: usize,
}

const FILE_LIMITS: Limits =
    Limits { block_bytes: 2 << 20, record_bytes: 64 << 20, columns: usize::MAX };

/// The comments, the names and the units must lie within this.
const HEAD_BYTES: usize = 2 << 20;

/// So much of an ECSV file is searched for comments when it is opened. All of it would mean unpacking
/// or downloading it twice. journal/0882-late-remarks-without-a-second-reading.md has the cost.
const BYTES_HEARD_AT_ONCE: usize = 8 << 20;

/// A run of whole records.
pub(crate) struct Block {
    pub(crate) text: Vec<u8>,
    first_line: u64,
}

/// A file whose header has been read.
pub(crate) struct Sheet {
    pub(crate) file: InputFile,
    pub(crate) layout: Layout,
    pub(super) is_vizier: bool,
    /// Whether nothing follows the header.
    pub(super) is_empty: bool,
    /// What the comments among the rows speak of, as far as those have been parsed.
    pub(super) remarks: Mutex<Remarks>,
    reads_null_words: bool,
    /// The layout cannot tell, for the reader of ECSV takes its header away.
    is_ecsv: bool,
    limits: Limits,
}

impl Sheet {
    pub(crate) fn open(file: InputFile) -> Result<Self> {
        let delimiter = delimiter_of(&file.path);
        Self::within(FILE_LIMITS, file, |_| delimiter)
    }

    /// `expected` gives the delimiter to assume, from the text that starts with the names.
    pub(super) fn within(
        limits: Limits,
        file: InputFile,
        expected: impl FnOnce(&str) -> u8,
    ) -> Result<Self> {
        let (mut head, head_bytes) = (Vec::new(), HEAD_BYTES.min(limits.record_bytes));
        let is_all = fill(&mut head, head_bytes, &mut file.text()?, &file)?;
        let layout = Layout::of((&head, is_all), &file, expected, limits.columns)?;
        // astropy leaves a missing value empty, and does not quote a text that happens to be `null`.
        let reads_null_words = layout.declared.as_ref().is_none_or(|ecsv| !ecsv.is_from_astropy);
        let is_ecsv = layout.declared.is_some();
        let is_empty = is_all && layout.header_bytes == head.len();
        let mut remarks = Remarks::default();
        let under_names = head.get(layout.comments.len()..layout.header_bytes).unwrap_or_default();
        comments_in(under_names).for_each(|it| layout.hear(&as_text(it), &mut remarks));
        let (is_vizier, remarks) = (layout.is_vizier(), Mutex::new(remarks));
        Ok(Self { file, is_vizier, is_empty, layout, remarks, reads_null_words, is_ecsv, limits })
    }

    /// What the comments in an ECSV file's first blocks speak of, apart from its YAML.
    pub(crate) fn remarks_beside_yaml(&self) -> Result<Remarks> {
        let mut remarks = self.remarks.lock().clone();
        let is_yaml =
            |line| str::strip_prefix(line, "# ").is_some_and(|it| !it.trim().starts_with('#'));
        self.layout.comments.lines().filter(|line| !is_yaml(line)).for_each(|it| remarks.hear(it));
        let (mut blocks, mut heard_bytes) = (self.blocks(), 0);
        while heard_bytes < BYTES_HEARD_AT_ONCE
            && let Some(block) = blocks.next().transpose()?
        {
            heard_bytes += block.text.len();
            remarks.join(&self.remarks_in(&block));
        }
        Ok(remarks)
    }

    /// What the comments among the rows of `block` speak of.
    pub(crate) fn remarks_in(&self, block: &Block) -> Remarks {
        let mut remarks = Remarks::default();
        comments_in(&block.text).for_each(|it| self.layout.hear(&as_text(it), &mut remarks));
        remarks
    }

    fn records_of<'text>(&self, text: &'text str) -> Records<'text> {
        let mut records = Records::new(text, self.layout.delimiter);
        records.reads_null_words = self.reads_null_words;
        // ECSV does not quote a value for having a tab.
        records.divides_at_tabs &= !self.is_ecsv;
        records.may_have_escapes = self.layout.delimiter == b' ' && !self.is_ecsv;
        records
    }

    /// The blocks of rows, up to the first error.
    pub(crate) fn blocks(&self) -> impl Iterator<Item = Result<Block>> + Send + use<> {
        let (file, delimiter, limits) = (self.file.clone(), self.layout.delimiter, self.limits);
        let start = file.text().and_then(|mut contents| {
            fill(&mut Vec::new(), self.layout.header_bytes, &mut contents, &file)?;
            Ok((contents, Block { text: Vec::new(), first_line: self.layout.first_line }))
        });
        let (mut state, has_filling) = (Some(start), self.layout.may_end_in_filling());
        iter::from_fn(move || {
            let block = state.take()?.and_then(|(mut contents, mut block)| {
                state = block
                    .extend(&mut contents, (delimiter, has_filling), limits, &file)?
                    .map(|next| Ok((contents, next)));
                Ok(block)
            });
            Some(block).filter(|block| !matches!(block, Ok(block) if block.text.is_empty()))
        })
    }

    /// The same records in blocks of at most so many. A flaw is left for [`parse`](Self::parse).
    pub(crate) fn divide(&self, block: Block, most_rows: usize) -> Vec<Block> {
        let is_long = block.most_rows() > most_rows;
        let Some(text) = is_long.then(|| as_text(&block.text)) else {
            return vec![block];
        };
        let (mut records, mut fields) = (self.records_of(&text), Vec::new());
        let (mut blocks, mut start, mut first_line) = (Vec::new(), 0, block.first_line);
        while start < text.len() {
            let is_full = (0..most_rows).all(|_| records.next_into(&mut fields) == Ok(true));
            let end = if is_full { records.position } else { text.len() };
            blocks.push(Block { text: block.text[start..end].to_vec(), first_line });
            (start, first_line) = (end, first_line + newlines(&block.text[start..end]));
        }
        blocks
    }

    /// Calls `visit` with the fields of each line of a block that may be a row, with whether it
    /// may also be a comment, and with a way to find the line's number. Only the fields at the
    /// `used` positions need be text.
    pub(crate) fn parse(
        &self,
        block: &Block,
        used: &[usize],
        mut visit: impl FnMut(&[Cow<str>], bool, &dyn Fn() -> u64) -> Result<()>,
    ) -> Result<()> {
        let bytes = &block.text;
        let line_at = |position: usize| block.first_line + newlines(&bytes[..position]);
        let text = as_text(bytes);
        let (is_all_text, text) = (matches!(text, Cow::Borrowed(_)), &*text);
        let (mut records, mut fields) = (self.records_of(text), Vec::new());
        loop {
            let found = records.next_into(&mut fields);
            let line = || line_at(records.record_start);
            if !found.map_err(|flaw| flawed(&self.file, line(), flaw))? {
                return Ok(());
            }
            let (found, wanted) = (fields.len(), self.layout.names.len());
            if self.layout.declared.is_none() {
                records
                    .check_is_one_row(wanted)
                    .map_err(|flaw| flawed(&self.file, line(), flaw))?;
            }
            let written = &bytes[records.record_start..records.position];
            // A spreadsheet writes `#N/A` for a missing value.
            let is_hashed = records.is_hashed && !fields.first().is_some_and(|f| is_placeholder(f));
            if is_hashed {
                self.layout.hear(&as_text(written), &mut self.remarks.lock());
            }
            if is_hashed
                && let Some(flaw) = self.flaw_in(&text[records.record_start..records.position])
            {
                return Err(flawed(&self.file, line(), flaw));
            } else if (is_hashed && found != wanted)
                // Dashes may be missing values, but equals signs are not.
                || (is_rule(written)
                    && (found != wanted
                        || self.layout.is_ruled
                        || (wanted > 1 && written.contains(&b'='))))
            {
                continue;
            } else if found != wanted {
                let remedy = match wanted {
                    1 => "there is only one column, so put the value in quotes",
                    _ => "give every line one field for each column",
                };
                let flaw = format!("has {found} fields where the header has {wanted}; {remedy}");
                return Err(flawed(&self.file, line(), flaw));
            }
            if !is_all_text && used.iter().any(|&at| fields[at].contains(SUBSTITUTE)) {
                return Err(flawed(&self.file, line(), NOT_TEXT));
            }
            // These must go before the types are guessed, for they may be words among numbers.
            for null in &self.file.opening.nulls {
                for (field, name) in fields.iter_mut().zip(&self.layout.names) {
                    if *field == null.text && null.is_for(name) {
                        *field = Cow::from("");
                    }
                }
            }
            visit(&fields, is_hashed, &line)?;
        }
    }

    /// The first blank line of a block, and whether a row follows it there, if that line may be a row.
    /// DuckDB, Polars and Arrow write a null so in a CSV of one column. They write no comments.
    pub(super) fn blank_row_in(&self, block: &Block) -> Option<(u64, bool)> {
        let Layout { names, comments, is_ruled, .. } = &self.layout;
        let is_plain = || {
            ["csv", "tsv"].contains(&&*crate::format::extension(&self.file.path))
                && !self.file.opening.is_list
        };
        if names.len() > 1 || !comments.is_empty() || *is_ruled || !is_plain() {
            return None;
        }
        let text = as_text(&block.text);
        let (mut records, mut fields) = (self.records_of(&text), Vec::new());
        loop {
            let end = records.position;
            let has_row = records.next_into(&mut fields).ok()?;
            if records.record_start > end && !(has_row && records.is_hashed) {
                return Some((block.first_line + newlines(&block.text[..end]), has_row));
            } else if !has_row {
                return None;
            }
        }
    }

    /// What is wrong with the table, if a `comment` among its rows shows that it is not one whole.
    fn flaw_in(&self, comment: &str) -> Option<Flaw> {
        if comment.starts_with("# %ECSV") || names_other_columns(comment, &self.layout) {
            Some(
                "starts a second table, as where two files were joined; keep them apart in a folder",
            )
        } else if !self.is_vizier {
            None
        } else if comment.starts_with("#Column\t") {
            Some("describes a second table; ask VizieR for one table at a time")
        } else {
            loss_in(comment)
        }
    }
}

impl Block {
    /// It has no more rows than this.
    pub(crate) fn most_rows(&self) -> usize {
        newlines(&self.text) as usize + 1
    }

    /// The first line that starts as a name such as `#12` does, and leaves a quote open. It was
    /// ended at its line break, as a comment is, but may be the start of a row.
    pub(super) fn unclosed_hashed_line(&self) -> Option<u64> {
        let starts_a_line = |&start: &usize| start == 0 || self.text[start - 1] == b'\n';
        let is_unclosed = |&start: &usize| {
            let line = self.text[start..].split(|&byte| byte == b'\n').next().unwrap_or_default();
            !line.starts_with(b"# ")
                && line.windows(2).any(|pair| pair == b",\"")
                && memchr_iter(b'"', line).count() % 2 == 1
        };
        let start = memchr_iter(b'#', &self.text).filter(starts_a_line).find(is_unclosed)?;
        Some(self.first_line + newlines(&self.text[..start]))
    }

    /// Reads on to make this a whole block, and returns the start of the next unless it is the last.
    fn extend(
        &mut self,
        contents: &mut Contents,
        (delimiter, has_filling): (u8, bool),
        limits: Limits,
        file: &InputFile,
    ) -> Result<Option<Self>> {
        // Filling is left for the next block, until it is known that no row follows it.
        let rows_bytes = |text: &[u8]| {
            let is_filling = |line: &&[u8]| {
                let is_padding = |cell: &[u8]| cell.iter().all(|byte| b" \r\n".contains(byte));
                line.split(|&byte| byte == delimiter)
                    .all(|cell| is_padding(cell.strip_prefix(b"\"\"").unwrap_or(cell)))
            };
            let lines = text.split_inclusive(|&byte| byte == b'\n').rev();
            text.len()
                - lines
                    .take_while(|line| has_filling && is_filling(line))
                    .map(<[u8]>::len)
                    .sum::<usize>()
        };
        while self.text.len() < limits.record_bytes {
            let more_bytes = limits.block_bytes.max(self.text.len());
            if fill(&mut self.text, more_bytes, contents, file)? {
                self.text.truncate(rows_bytes(&self.text));
                return Ok(None);
            } else if let Some(whole_bytes) = whole_records_bytes(&self.text, delimiter)
                && let bytes @ 1.. = rows_bytes(&self.text[..whole_bytes])
            {
                let text = self.text.split_off(bytes);
                return Ok(Some(Self { text, first_line: self.first_line + newlines(&self.text) }));
            }
        }
        let mebibytes = limits.record_bytes >> 20;
        let flaw = format!("does not end within {mebibytes} MiB; look for an unclosed quote");
        Err(flawed(file, self.first_line, flaw))
    }
}

/// The lines of `text` that start with `#`, after any spaces.
fn comments_in(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    memchr_iter(b'#', text).filter_map(|start| {
        let before = text[..start].iter().rfind(|byte| !b" \t".contains(byte));
        let line = || text[start..].split(|&byte| byte == b'\n').next();
        before.is_none_or(|&byte| byte == b'\n').then(line)?
    })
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
