//! Splits text into records and fields.
//!
//! The usual parsers take a quote after `, ` for an ordinary character, and can't say where a
//! record ends without parsing all that comes before it, field by field, on one thread.

use std::borrow::Cow;

use memchr::{memchr, memchr2, memchr3, memrchr};

/// What the archives write for a missing value, in a column of any type.
pub(super) const NULL_WORDS: [&str; 2] = ["null", "NULL"];

/// The records of some text that starts at the start of one.
pub(super) struct Records<'text> {
    text: &'text str,
    delimiter: u8,
    /// The first byte that has not been read.
    pub(super) position: usize,
    /// Where the record that was last asked for starts.
    pub(super) record_start: usize,
    /// Whether one of the [`NULL_WORDS`] without quotes is given as an empty field.
    pub(super) reads_null_words: bool,
    /// Whether a tab is as good as a space between two fields.
    pub(super) divides_at_tabs: bool,
    /// Whether a backslash in quotes may be an escape, as it is in the text tables of TOPCAT.
    pub(super) may_have_escapes: bool,
    /// Whether that record starts with `#`. It may then be a comment, in which quotes mean nothing,
    /// so it ends with its line, and has no fields unless they are sound.
    pub(super) is_hashed: bool,
    /// Whether a quoted value of that record goes on in another line.
    has_line_break: bool,
}

impl<'text> Records<'text> {
    pub(super) fn new(text: &'text str, delimiter: u8) -> Self {
        Self {
            text,
            delimiter,
            position: 0,
            record_start: 0,
            reads_null_words: false,
            divides_at_tabs: delimiter == b' ',
            may_have_escapes: false,
            is_hashed: false,
            has_line_break: false,
        }
    }

    /// Puts the next record in `fields`, or returns false at the end of the text.
    pub(super) fn next_into(&mut self, fields: &mut Vec<Cow<'text, str>>) -> Result<bool, Flaw> {
        fields.clear();
        self.has_line_break = false;
        loop {
            self.record_start = self.position;
            match self.skip_padding() {
                None => return Ok(false),
                Some(b'\n') => self.position += 1,
                Some(first) => {
                    self.is_hashed = first == b'#';
                    break;
                }
            }
        }
        if !self.is_hashed {
            return self.read_fields(fields);
        }
        let rest = &self.text.as_bytes()[self.position..];
        let end = memchr(b'\n', rest).map_or(self.text.len(), |found| self.position + found + 1);
        if (Self { text: &self.text[..end], ..*self }).read_fields(fields).is_err() {
            fields.clear();
        }
        self.position = end;
        Ok(true)
    }

    fn read_fields(&mut self, fields: &mut Vec<Cow<'text, str>>) -> Result<bool, Flaw> {
        loop {
            let quoted = self.skip_padding() == Some(b'"');
            fields.push(if quoted { self.quoted()? } else { self.bare().into() });
            let field_end = self.position;
            let Some(end) = self.skip_padding() else { return Ok(true) };
            if self.delimiter == b' ' && end != b'\n' && self.position > field_end {
                continue;
            }
            self.position += 1;
            if end == b'\n' {
                return Ok(true);
            } else if end != self.delimiter {
                return Err("has text after a closing quote; double the quotes inside a field");
            }
        }
    }

    /// Refuses the record that was last read, if it has several lines and they would be rows of so
    /// many `columns` were its quotes ordinary characters, as the sign for arcseconds is. Lines that
    /// would then be left out have no say.
    pub(super) fn check_is_one_row(&self, columns: usize) -> Result<(), Flaw> {
        if !self.has_line_break || columns < 2 {
            return Ok(());
        }
        let (mut rows, mut has_lone_quote, mut has_spare_fields) = (0, false, false);
        for line in self.text[self.record_start..self.position].lines() {
            let fields = match self.delimiter {
                b' ' => Vec::from_iter(line.split_whitespace()),
                delimiter => line.split(char::from(delimiter)).map(str::trim).collect(),
            };
            let is_comment = line.trim_start().starts_with('#')
                && (!line.contains('"') || fields.len() < columns);
            if is_comment || line.trim().is_empty() || is_rule(line.as_bytes()) {
                continue;
            } else if fields.len() < columns {
                return Ok(());
            }
            rows += 1;
            has_lone_quote |= fields.contains(&"\"");
            has_spare_fields |= fields.len() > columns;
        }
        // Whoever writes commas between fields knows of quoting, so it takes more to doubt them.
        let may_be_rows = has_lone_quote || (self.delimiter != b',' && !has_spare_fields);
        if may_be_rows && rows > 1 { Err(QUOTED_ROWS) } else { Ok(()) }
    }

    fn skip_padding(&mut self) -> Option<u8> {
        loop {
            let byte = *self.text.as_bytes().get(self.position)?;
            if !is_padding(byte) && (byte != b'\t' || !self.divides_at_tabs) {
                return Some(byte);
            }
            self.position += 1;
        }
    }

    fn bare(&mut self) -> &'text str {
        let rest = &self.text[self.position..];
        let length = match self.delimiter {
            b' ' if self.divides_at_tabs => memchr3(b' ', b'\t', b'\n', rest.as_bytes()),
            delimiter => memchr2(delimiter, b'\n', rest.as_bytes()),
        };
        let length = length.unwrap_or(rest.len());
        self.position += length;
        let last = rest.as_bytes()[..length].iter().rposition(|&byte| !is_padding(byte));
        let field = &rest[..last.map_or(0, |last| last + 1)];
        if self.reads_null_words && NULL_WORDS.contains(&field) { "" } else { field }
    }

    fn quoted(&mut self) -> Result<Cow<'text, str>, Flaw> {
        let start = self.position + 1;
        let end = closing_quote(self.text.as_bytes(), start).ok_or(UNCLOSED_QUOTE)?;
        self.position = end + 1;
        let field = &self.text[start..end];
        self.has_line_break |= field.contains('\n');
        // Many writers of TSV never quote, so this is far likelier to be several rows than one value.
        if self.delimiter == b'\t' && field.contains('\n') && field.contains('\t') {
            return Err(QUOTED_ROWS);
        }
        let mut escapes = field.match_indices('\\').map(|(at, _)| &field[at + 1..]);
        if self.may_have_escapes
            && escapes.any(|rest| rest.is_empty() || rest.starts_with(['\'', '"', '\\']))
        {
            return Err(ESCAPE);
        }
        Ok(if field.contains('"') { field.replace("\"\"", "\"").into() } else { field.into() })
    }
}

/// What is wrong with a line, and the remedy.
pub(super) type Flaw = &'static str;

const UNCLOSED_QUOTE: Flaw =
    "opens a quote that is never closed; close it, or copy the file again if it was cut short";

const ESCAPE: Flaw = "has a backslash in quotes, which is an escape if TOPCAT or STILTS wrote it, \
    and a character if astropy did; save the table as CSV, ECSV or FITS";

const QUOTED_ROWS: Flaw = "opens a quote that takes in other rows; \
    write a lone quote as \"\"\"\", or use ECSV if one value really has all those lines";

/// Whether `line` is drawn with dashes or equals signs, across the table or under each column.
/// Two dashes are too few, for that is how astropy prints a missing value.
pub(super) fn is_rule(line: &[u8]) -> bool {
    line.iter().all(|byte| b"-=+|,; \t\r\n".contains(byte))
        && line.windows(3).any(|run| run == b"---" || run == b"===")
}

fn is_padding(byte: u8) -> bool {
    matches!(byte, b' ' | b'\r')
}

fn closing_quote(text: &[u8], mut position: usize) -> Option<usize> {
    loop {
        position += memchr(b'"', &text[position..])?;
        if text.get(position + 1) != Some(&b'"') {
            return Some(position);
        }
        position += 2;
    }
}

/// How many bytes the whole records at the start of `text` take. Only quotes are looked at.
pub(super) fn whole_records_bytes(text: &[u8], delimiter: u8) -> Option<usize> {
    let (mut position, mut whole_bytes) = (0, None);
    loop {
        let quote = memchr(b'"', &text[position..]).map_or(text.len(), |found| position + found);
        let mut is_first_of_record = position == 0;
        if let Some(found) = memrchr(b'\n', &text[position..quote]) {
            whole_bytes = Some(position + found + 1);
            is_first_of_record = true;
        }
        if quote == text.len() {
            return whole_bytes;
        }
        position = quote + 1;
        let first_byte =
            || text[whole_bytes.unwrap_or(0)..].iter().find(|&&byte| !is_padding(byte));
        if is_first_of_record && first_byte() == Some(&b'#') {
            let Some(end) = memchr(b'\n', &text[position..]) else { return whole_bytes };
            position += end;
            continue;
        }
        // A quote inside a field, as in `12.5"`, is an ordinary character.
        let before = text[..quote].iter().rfind(|&&byte| byte == delimiter || !is_padding(byte));
        if before.is_none_or(|&byte| byte == delimiter || byte == b'\n') {
            let Some(closing) = closing_quote(text, position) else { return whole_bytes };
            position = closing + 1;
        }
    }
}
