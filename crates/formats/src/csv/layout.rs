//! The lines above a text table's first row: its comments, its names, its units and a rule.

use std::borrow::Cow;
use std::fmt::Display;
use std::iter::zip;

use arrow::datatypes::{DataType, Field, Schema};
use memchr::memchr_iter;
use skyweave_batch::ColumnNames;
use skyweave_error::{Error, Result, invalid};

use super::records::{Records, is_rule};
use super::values::{is_label, is_placeholder};
use crate::ecsv;
use crate::input::InputFile;
use crate::vizier::Declarations;

/// How many rows are looked at to tell whether the line above them is a header.
const SAMPLE_ROWS: usize = 20;

/// What may separate the fields of a file that does not have the separator of its name.
pub(super) const DELIMITERS: [u8; 4] = *b"\t,;|";

/// Units that show a line to be one of units even if no rule follows it. None is a single letter,
/// for that could be a band or a spectral class.
const USUAL_UNITS: &str = "deg degree degrees rad radian radians hour hours hourangle arcmin \
    arcsec mas mas/yr arcsec/yr mag Jy mJy uJy nJy pc kpc Mpc km/s m/s yr day days Msun solMass";

/// What the start of a text table says about the rest.
pub(crate) struct Layout {
    /// All that stands above the line of names, as it is written. Archives describe their frames
    /// and their columns there.
    pub(crate) comments: String,
    pub(crate) names: Vec<String>,
    /// The unit of each column, which may be empty. There are none without a line of units.
    units: Vec<String>,
    /// What the comments declare, if they are those of ECSV.
    pub(crate) declared: Option<ecsv::Header>,
    pub(super) delimiter: u8,
    /// Whether a rule stands under the names.
    pub(super) is_ruled: bool,
    /// Where the rows start.
    pub(super) header_bytes: usize,
    pub(super) first_line: u64,
}

/// A record near the start of a table.
struct Line<'text> {
    fields: Vec<Cow<'text, str>>,
    text: &'text str,
    end: usize,
}

impl Layout {
    /// Reads the `head` of `file`, which `is_all` of it or else goes on. `expected` gives the
    /// delimiter to assume, from the text that starts with the names.
    pub(super) fn of(
        (head, is_all): (&[u8], bool),
        file: &InputFile,
        expected: impl FnOnce(&str) -> u8,
        most_columns: usize,
    ) -> Result<Self> {
        let mut rest = head.strip_prefix("\u{feff}".as_bytes()).unwrap_or(head);
        while let Some(line) = rest.split_inclusive(|&byte| byte == b'\n').next()
            && (matches!(line.trim_ascii(), [] | [b'#', ..]) || is_rule(line) || is_hint(line))
        {
            rest = &rest[line.len()..];
        }
        let comments_bytes = head.len() - rest.len();
        let line = 1 + newlines(&head[..comments_bytes]);
        let comments = String::from_utf8_lossy(&head[..comments_bytes]);
        let comments = comments.trim_start_matches('\u{feff}').to_owned();

        // Bytes that aren't text are reported with their own line, when their block is parsed.
        let text = rest.utf8_chunks().next().map_or("", |chunk| chunk.valid());
        let declared = ecsv_header(&comments, file)?;
        let delimiter = match &declared {
            Some(ecsv) => ecsv.delimiter,
            None => delimiter_in(text, expected(text)),
        };
        let (mut records, mut names) = (Records::new(text, delimiter), Vec::new());
        records.next_into(&mut names).map_err(|flaw| flawed(file, line, flaw))?;
        let mut end = records.position;
        let is_ended = text[..end].ends_with('\n');
        if !is_ended && (end < rest.len() || !is_all) {
            return Err(flawed(file, line, NOT_TEXT));
        } else if let Err(flaw) = records.check_line_ends() {
            return Err(flawed(file, line, flaw));
        } else if declared.is_some() && !is_ended {
            return Err(file.cut_short());
        } else if names.len() > most_columns {
            return Err(invalid!("{file} has over {most_columns} columns; leave some out"));
        } else if declared.is_none() && names.iter().all(|name| name.parse::<f64>().is_ok()) {
            return Err(invalid!(
                "{file} has no header; name the columns on the first line that has no `#`"
            ));
        }

        let (mut units, mut is_ruled) = (Vec::new(), false);
        if declared.is_none() {
            let is_vizier = is_vizier(&comments);
            let below = lines_after(records, text, names.len());
            let (unit_line, rule) = units_and_rule(&below, &names, is_vizier);
            let last = rule.or(unit_line);
            if last.is_none() && may_be_a_row(&names, &below, &comments, delimiter) {
                let flaw = "may be a row, under a header that starts with `#`; \
                    remove the `#` if that line names the columns, and otherwise the whole comment";
                return Err(flawed(file, line, flaw));
            }
            if let Some(words) = second_header(&names, &below).filter(|_| last.is_none()) {
                let line = line + newlines(&rest[..words.end - words.text.len()]);
                let flaw = "has only words above columns of numbers; if it names the columns, \
                    delete the lines above it, and if it gives units, put a line of dashes under it";
                return Err(flawed(file, line, flaw));
            }
            let unit = |field: &Cow<str>| unit_in(field, is_vizier).to_owned();
            units.extend(unit_line.iter().flat_map(|line| &line.fields).map(unit));
            (end, is_ruled) = (last.map_or(end, |line| line.end), rule.is_some());
        }
        // An index that pandas wrote has no name.
        let name = |(position, name): (usize, &Cow<str>)| match name.as_ref() {
            "" => format!("column_{position}"),
            name => name.to_owned(),
        };
        let names = names.iter().enumerate().map(name).collect();
        let header_bytes = comments_bytes + end;
        let first_line = 1 + newlines(&head[..header_bytes]);
        Ok(Self { comments, names, units, declared, delimiter, is_ruled, header_bytes, first_line })
    }

    /// The columns of a table that is not ECSV, in the file's order, with all that the file says
    /// about them. `data_type` gives the type of the column at each position.
    pub(super) fn fields(&self, data_type: impl Fn(usize) -> DataType) -> Vec<Field> {
        let field = |(position, name)| {
            let unit = self.unit(position).map(|unit| ("unit".to_owned(), unit.to_owned()));
            Field::new(name, data_type(position), true).with_metadata(unit.into_iter().collect())
        };
        let mut fields: Vec<_> = self.names.iter().enumerate().map(field).collect();
        Declarations::in_comments(&self.comments).label(&mut fields);
        fields
    }

    pub(super) fn unit(&self, position: usize) -> Option<&str> {
        self.units.get(position).map(String::as_str).filter(|unit| !unit.is_empty())
    }

    pub(super) fn is_vizier(&self) -> bool {
        is_vizier(&self.comments)
    }
}

/// Whether `line` is like the `sep=;` with which a spreadsheet is told the delimiter.
fn is_hint(line: &[u8]) -> bool {
    matches!(line.trim_ascii_end().strip_prefix(b"sep="), Some([] | [_]))
}

fn is_vizier(comments: &str) -> bool {
    comments.contains("VizieR Astronomical Server") || comments.contains("#Column\t")
}

/// The `expected` delimiter, unless the names have none of it and another divides both them and the
/// next line alike. VizieR calls its files `.tsv` whichever it has put between the fields.
fn delimiter_in(text: &str, expected: u8) -> u8 {
    let widths = |delimiter| {
        let (mut records, mut fields) = (Records::new(text, delimiter), Vec::new());
        let mut next = || loop {
            match records.next_into(&mut fields) {
                Ok(true) if records.is_hashed => {}
                Ok(true) => return Some(fields.len()),
                Ok(false) => return None,
                Err(_) => return Some(0),
            }
        };
        (next().unwrap_or(0), next())
    };
    let divides = |&delimiter: &u8| {
        let (names, next) = widths(delimiter);
        names > 1 && next.is_none_or(|next| next == names)
    };
    if widths(expected).0 > 1 {
        return expected;
    }
    DELIMITERS.into_iter().find(divides).unwrap_or(expected)
}

/// The next few records of `text` that are not comments, as far as they are sound.
fn lines_after<'text>(
    mut records: Records<'text>,
    text: &'text str,
    columns: usize,
) -> Vec<Line<'text>> {
    let (mut lines, mut fields) = (Vec::new(), Vec::new());
    while lines.len() < SAMPLE_ROWS && records.next_into(&mut fields) == Ok(true) {
        if !records.is_hashed {
            let (end, fields) = (records.position, std::mem::take(&mut fields));
            let is_too_long = fields.len() > columns;
            lines.push(Line { fields, text: &text[records.record_start..end], end });
            if is_too_long {
                break;
            }
        }
    }
    lines
}

/// Which of the lines `below` the names gives their units, and which is a rule.
fn units_and_rule<'a, 'text>(
    below: &'a [Line<'text>],
    names: &[Cow<str>],
    is_vizier: bool,
) -> (Option<&'a Line<'text>>, Option<&'a Line<'text>>) {
    // VizieR draws a rule no wider than its column.
    let is_short_rule = |line: &Line| {
        is_vizier && line.fields.iter().all(|field| matches!(field.as_ref(), "-" | "--"))
    };
    let rule_at = |place: usize| {
        below.get(place).filter(|line| is_rule(line.text.as_bytes()) || is_short_rule(line))
    };
    let Some(first) = below.first() else { return (None, None) };
    if rule_at(0).is_some() {
        return (None, Some(first));
    }
    let has_no_number = !first.fields.iter().any(|field| is_number(field));
    // An editor may have trimmed the tabs at the end of a line whose last units are blank.
    if rule_at(1).is_some() && first.fields.len() <= names.len() && (is_vizier || has_no_number) {
        return (Some(first), rule_at(1));
    }
    let is_usual_unit = |(position, field): (usize, &Cow<str>)| {
        is_usual(unit_in(field, false)) && holds_numbers(&below[1..], position)
    };
    let is_units = has_no_number
        && !may_be_title(names)
        && first.fields.len() == names.len()
        && first.fields.iter().enumerate().any(is_usual_unit);
    (Some(first).filter(|_| is_units), None)
}

/// A line `below` the `names` that comes before any number, and has words where the rows under it
/// have numbers. It holds unusual units, or the real names under a title. As a row it would turn
/// those numbers into text. The same names again are left for the survey to report.
fn second_header<'a, 'text>(
    names: &[Cow<str>],
    below: &'a [Line<'text>],
) -> Option<&'a Line<'text>> {
    let place = below.iter().position(|line| line.fields.iter().any(|field| is_number(field)))?;
    let (line, rows) = (&below[place.checked_sub(1)?], &below[place..]);
    let tops_numbers = |(position, field): &(usize, &Cow<str>)| {
        !field.is_empty() && !is_placeholder(field) && holds_numbers(rows, *position)
    };
    let columns = line.fields.iter().enumerate().filter(tops_numbers).count();
    let is_plain = if may_be_title(names) {
        columns >= 1
    } else {
        place == 1 && columns >= 2 && rows.len() >= 2
    };
    Some(line).filter(|line| is_plain && line.fields != names)
}

/// A spreadsheet fills the line of a title with empty fields.
fn may_be_title(names: &[Cow<str>]) -> bool {
    names.len() > 1 && names.last().is_some_and(|name| name.is_empty())
}

fn is_usual(unit: &str) -> bool {
    USUAL_UNITS.split(' ').any(|usual| usual.eq_ignore_ascii_case(unit))
}

/// The unit that a field of a line of units gives. People put brackets round it, but those of
/// VizieR mean a logarithm.
fn unit_in(field: &str, is_vizier: bool) -> &str {
    let within = |[open, close]: [char; 2]| {
        field.strip_prefix(open)?.strip_suffix(close).filter(|unit| !unit.contains(close))
    };
    let bare = within(['[', ']']).or_else(|| within(['(', ')'])).filter(|_| !is_vizier);
    Some(bare.unwrap_or(field).trim()).filter(|unit| !is_placeholder(unit)).unwrap_or_default()
}

/// Whether `field` is a number or a sexagesimal angle.
fn is_number(field: &str) -> bool {
    field.contains(|character: char| character.is_ascii_digit())
        && field.split([':', ' ']).all(|part| part.parse::<f64>().is_ok())
}

/// Whether the column at `position` has numbers in these `rows`, and no text.
fn holds_numbers(rows: &[Line], position: usize) -> bool {
    let fields = rows.iter().filter_map(|row| row.fields.get(position));
    let mut values = fields.filter(|field| !field.is_empty() && !is_placeholder(field)).peekable();
    values.peek().is_some() && values.all(|value| is_number(value))
}

/// Whether the `first` line after the `comments` may be a row, whose header is among them, as in
/// `# name,ra,dec`. That takes a comment of as many fields, and nothing to show that the line is a
/// header: neither usual names, nor a word above a column of numbers.
fn may_be_a_row(first: &[Cow<str>], below: &[Line], comments: &str, delimiter: u8) -> bool {
    let has_number = first.iter().any(|field| is_number(field));
    let may_be_header = |comment: &str| {
        let comment = comment.trim_start_matches(['#', ' ']).trim_end_matches(' ');
        let words: Vec<_> = comment.split(char::from(delimiter)).map(str::trim).collect();
        let repeats_a_name = zip(&words, first).any(|(word, name)| word.eq_ignore_ascii_case(name));
        comment.contains(char::is_alphabetic)
            && words.len() == first.len()
            && (has_number || !repeats_a_name)
    };
    let names_positions = || {
        let field = |name: &Cow<str>| Field::new(name.trim(), DataType::Float64, true);
        let schema = Schema::new(Vec::from_iter(first.iter().map(field)));
        ColumnNames::default().positions(&schema).len() == 2
    };
    let is_a_name = |(position, field): (usize, &Cow<str>)| {
        let is_word = !field.is_empty() && !is_placeholder(field);
        let is_usual = ["id", "name"].iter().any(|usual| usual.eq_ignore_ascii_case(field));
        is_usual
            || (field.contains('_') && is_label(field))
            || (is_word && holds_numbers(below, position))
    };
    comments.lines().any(may_be_header)
        && !names_positions()
        && (has_number || !first.iter().enumerate().any(is_a_name))
}

fn ecsv_header(comments: &str, file: &InputFile) -> Result<Option<ecsv::Header>> {
    let lines = comments.lines().filter(|line| !line.starts_with("##"));
    let mut lines = lines.map(|line| line.strip_prefix("# ").unwrap_or_default());
    if !lines.next().is_some_and(|line| line.starts_with("%ECSV")) {
        return Ok(None);
    }
    let header = ecsv::Header::parse(&lines.collect::<Vec<_>>().join("\n"));
    header.map(Some).ok_or_else(|| invalid!("{file} has an unsound ECSV header; write it again"))
}

pub(super) const NOT_TEXT: &str =
    "is not a line of UTF-8 text; save it as UTF-8, with .gz in its name if it is gzipped";

pub(super) fn newlines(text: &[u8]) -> u64 {
    memchr_iter(b'\n', text).count() as u64
}

pub(super) fn flawed(file: &InputFile, line: u64, flaw: impl Display) -> Error {
    invalid!("line {line} of {file} {flaw}")
}
