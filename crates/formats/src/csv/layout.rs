//! The lines above a text table's first row: its comments, its names, its units and a rule.

use std::borrow::Cow;
use std::fmt::Display;
use std::iter::zip;

use arrow::datatypes::{DataType, Field};
use memchr::memchr_iter;
use skyweave_batch::Remarks;
use skyweave_error::{Error, Result, invalid};

use super::aligned::{align_units, check_units_are_placed};
use super::commented::{Commented, fields_in, numbered_column};
use super::first_line::{is_like_its_rows, may_be_a_row};
use super::records::{Flaw, Records, is_rule};
use super::subheading::{Line, Subheading, is_number, lines_after, unit_in};
use crate::ecsv;
use crate::input::InputFile;
use crate::positions::names_a_position;
use crate::vizier::Declarations;

/// What may separate the fields of a file that does not have the separator of its name.
pub(super) const DELIMITERS: [u8; 4] = *b"\t,;|";

/// What the start of a text table says about the rest.
pub(crate) struct Layout {
    /// All that stands above the line of names, as it is written. Archives describe their frames
    /// and their columns there.
    pub(crate) comments: String,
    pub(crate) names: Vec<String>,
    pub(super) are_names_in_comments: bool,
    /// The unit of each column, which may be empty. There are none without a line of units.
    units: Vec<String>,
    /// What SExtractor's numbered comments say of each column. Other tables have none.
    pub(super) descriptions: Vec<String>,
    /// What the comments declare, if they are those of ECSV.
    pub(crate) declared: Option<ecsv::Header>,
    pub(super) delimiter: u8,
    /// Whether a rule stands under the names.
    pub(super) is_ruled: bool,
    /// Where the rows start.
    pub(super) header_bytes: usize,
    pub(super) first_line: u64,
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

        if is_vizier(&comments)
            && let Some((line, flaw)) =
                zip(1.., comments.lines()).find_map(|(line, text)| Some((line, loss_in(text)?)))
        {
            return Err(flawed(file, line, flaw));
        }

        // Bytes that aren't text are reported with their own line, when their block is parsed.
        let text = &*as_text(rest);
        let declared = ecsv_header(&comments, file)?;
        if declared.is_none()
            && let Some(Commented { names, units, descriptions, delimiter }) =
                Commented::find(&comments, text)
            && names.len() <= most_columns
        {
            let (is_ruled, header_bytes, first_line) = (false, comments_bytes, line);
            return Ok(Self {
                comments,
                names,
                units,
                descriptions,
                are_names_in_comments: true,
                declared,
                delimiter,
                is_ruled,
                header_bytes,
                first_line,
            });
        }
        let delimiter = match &declared {
            Some(ecsv) => ecsv.delimiter,
            None => delimiter_in(text, expected(text)),
        };
        let (mut records, mut names) = (Records::new(text, delimiter), Vec::new());
        records.divides_at_tabs &= declared.is_none();
        records.next_into(&mut names).map_err(|flaw| flawed(file, line, flaw))?;
        let mut end = records.position;
        let is_ended = text[..end].ends_with('\n');
        if str::from_utf8(&rest[..end]).is_err() || (!is_ended && (end < rest.len() || !is_all)) {
            return Err(flawed(file, line, NOT_TEXT));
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
            let mut below = lines_after(records, text, names.len());
            let is_aligned =
                delimiter == b' ' && align_units(&mut below, &text[..end], names.len());
            let subheading = Subheading::of(&below, &names, is_vizier);
            let last = below[..subheading.lines].last();
            if last.is_none() && may_be_a_row(&names, &below, &comments, delimiter) {
                let flaw = "may be a row, under a header that starts with `#`; \
                    remove the `#` if that line names the columns, and otherwise the whole comment";
                return Err(flawed(file, line, flaw));
            } else if last.is_none() && is_like_its_rows(&names, &text[..end], &below) {
                let flaw = "has numbers where the rows do, so the table may have no header; \
                    name the columns above it or, if it does name them, put those numbers in quotes";
                return Err(flawed(file, line, flaw));
            }
            let blame = |doubted: &Line, flaw| {
                flawed(file, line + newlines(&rest[..doubted.end - doubted.text.len()]), flaw)
            };
            if let Some(units) = subheading.units {
                check_units_are_placed(units, &names, delimiter, is_aligned)
                    .map_err(|flaw| blame(units, flaw))?;
            }
            // VizieR's rule leaves no doubt.
            if !(is_vizier && subheading.is_ruled)
                && let Some((doubted, flaw)) = subheading.doubt(&below, &names)
            {
                return Err(blame(doubted, flaw));
            }
            let unit = |field: &Cow<str>| unit_in(field, is_vizier).to_owned();
            units.extend(subheading.units.iter().flat_map(|line| &line.fields).map(unit));
            (end, is_ruled) = (last.map_or(end, |line| line.end), subheading.is_ruled);
        }
        // An index that pandas wrote has no name.
        let name = |(position, name): (usize, &Cow<str>)| match name.as_ref() {
            "" => format!("column_{position}"),
            name => name.to_owned(),
        };
        let names = names.iter().enumerate().map(name).collect();
        let header_bytes = comments_bytes + end;
        let first_line = 1 + newlines(&head[..header_bytes]);
        Ok(Self {
            comments,
            names,
            units,
            descriptions: Vec::new(),
            are_names_in_comments: false,
            declared,
            delimiter,
            is_ruled,
            header_bytes,
            first_line,
        })
    }

    /// The columns of a table that is not ECSV, in the file's order, with all that the file says
    /// about them. `data_type` gives the type of the column at each position, and `remarks` are
    /// those among its rows.
    pub(super) fn fields(
        &self,
        data_type: impl Fn(usize) -> DataType,
        mut remarks: Remarks,
    ) -> Vec<Field> {
        let field = |(position, name): (usize, &String)| {
            let description = self.descriptions.get(position).filter(|text| !text.is_empty());
            let unit = self.unit(position).map(|unit| ("unit".to_owned(), unit.to_owned()));
            let description = description.map(|text| ("description".to_owned(), text.clone()));
            let labels = unit.into_iter().chain(description).collect();
            Field::new(name, data_type(position), true).with_metadata(labels)
        };
        let mut fields: Vec<_> = self.names.iter().enumerate().map(field).collect();
        Declarations::in_comments(&self.comments).label(&mut fields);
        self.comments.lines().for_each(|line| self.hear(line, &mut remarks));
        remarks.mark_table(&mut fields);
        fields
    }

    /// Adds a `comment` to the table's `remarks`, unless it only names the columns or declares one.
    pub(super) fn hear(&self, comment: &str, remarks: &mut Remarks) {
        let text = comment.trim().trim_start_matches('#').trim();
        let letters =
            |text| str::chars(text).filter(|it| it.is_alphanumeric()).flat_map(char::to_lowercase);
        let is_header = letters(text).eq(self.names.iter().flat_map(|name| letters(name)));
        let is_declaration = Declarations::is_one(comment)
            || (!self.descriptions.is_empty() && numbered_column(text).is_some());
        if !is_declaration && !is_header {
            remarks.hear(text);
        }
    }

    pub(super) fn unit(&self, position: usize) -> Option<&str> {
        self.units.get(position).map(String::as_str).filter(|unit| !unit.is_empty())
    }

    /// Whether lines of delimiters alone at the table's end are a spreadsheet's filling. Each row of a
    /// table of positions has some value, but in another table they may be rows of nulls.
    pub(super) fn may_end_in_filling(&self) -> bool {
        self.declared.is_none() && names_a_position(&self.names)
    }

    pub(super) fn is_vizier(&self) -> bool {
        is_vizier(&self.comments)
    }
}

/// Whether `line` is like the `sep=;` with which a spreadsheet is told the delimiter.
pub(super) fn is_hint(line: &[u8]) -> bool {
    matches!(line.trim_ascii_end().strip_prefix(b"sep="), Some([] | [_]))
}

fn is_vizier(comments: &str) -> bool {
    comments.contains("VizieR Astronomical Server") || comments.contains("#Column\t")
}

/// What is wrong with a table of VizieR's, if this `comment` in it says that rows are missing.
pub(super) fn loss_in(comment: &str) -> Option<Flaw> {
    let report = comment.strip_prefix("#INFO").or_else(|| comment.strip_prefix("#++++"))?.trim();
    if report.contains("truncated result") || report.starts_with("QUERY_STATUS=OVERFLOW") {
        Some(
            "says that VizieR gave only the first rows; \
             ask again with a larger limit, or delete that line to take these alone",
        )
    } else if report.starts_with("Error=") || report.starts_with("QUERY_STATUS=ERROR") {
        Some("says that the query failed, so rows may be missing; ask VizieR again")
    } else {
        None
    }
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
    // Names and values may have spaces of their own, so it takes more to show that those divide them.
    let is_spaced = || {
        let mut lines =
            text.lines().filter(|line| !line.starts_with('#')).map(|line| fields_in(line, b' '));
        let names = lines.next().unwrap_or_default();
        let is_row = |row: Vec<Cow<str>>| {
            row.len() == names.len() && row.iter().filter(|field| is_number(field)).count() > 1
        };
        names_a_position(&names) || lines.take(4).any(is_row)
    };
    if widths(expected).0 > 1 {
        return expected;
    }
    let first = text.lines().next().unwrap_or_default();
    let shows_position = |&delimiter: &u8| names_a_position(&fields_in(first, delimiter));
    (DELIMITERS.into_iter().find(divides))
        .or_else(|| DELIMITERS.into_iter().find(shows_position))
        .unwrap_or_else(|| if is_spaced() { b' ' } else { expected })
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

pub(super) const NOT_TEXT: &str = "is not a line of UTF-8 text; save it as UTF-8";

/// What stands for each byte that is not text. It is one byte too, so that no offset changes.
pub(super) const SUBSTITUTE: char = '\x1a';

pub(super) fn as_text(bytes: &[u8]) -> Cow<'_, str> {
    let chunks = bytes.utf8_chunks();
    let mended =
        chunks.flat_map(|of| of.valid().chars().chain(of.invalid().iter().map(|_| SUBSTITUTE)));
    str::from_utf8(bytes).map_or_else(|_| mended.collect(), Cow::from)
}

pub(super) fn newlines(text: &[u8]) -> u64 {
    memchr_iter(b'\n', text).count() as u64
}

pub(super) fn flawed(file: &InputFile, line: u64, flaw: impl Display) -> Error {
    invalid!("line {line} of {file} {flaw}")
}
