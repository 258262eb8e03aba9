//! The first pass over CSV: the types that each column fits, and which doubtful lines are rows.

use std::borrow::Cow;
use std::iter::zip;

use skyweave_error::{Error, Result};

use super::blocks::{Block, Sheet};
use super::layout::flawed;
use super::strays::Census;
use super::subheading::is_number;
use super::totals;
use super::values::{Fit, has_decimal_comma};

/// What some blocks of one file hold. Its fits are in the file's order.
#[derive(Default)]
pub(super) struct Survey {
    pub(super) blocks: Vec<Rows>,
    pub(super) plain: Vec<Fit>,
    /// Of the lines that start with `#` and yet have a field for each column. Empty if there are none.
    pub(super) hashed: Vec<Fit>,
    pub(super) censuses: Vec<Census>,
    first_hashed_line: Option<u64>,
    /// The first of those lines that [looks like a row](looks_like_a_row).
    rowlike_line: Option<u64>,
    /// The first of those that has no space after its `#`, and so may be a row even among numbers.
    named_line: Option<u64>,
    /// The first line with a `#` that looks like a comment, and yet may be a row. It has a space
    /// after its `#`, or nothing in its other fields, or a quote that it does not close.
    doubtful_line: Option<u64>,
    /// The first line that is the same as the header. Its fields are not in the fits.
    pub(super) repeated_header: Option<u64>,
    /// The first [blank line that may be a row](Sheet::blank_row_in), and whether any row follows it.
    blank_row: Option<(u64, bool)>,
    /// The [label](totals::label_of) of the last row that has any value.
    pub(super) ends_in_totals: Option<Option<&'static str>>,
}

/// How many lines of each kind a block has.
#[derive(Clone, Copy, Default)]
pub(super) struct Rows {
    pub(super) plain: usize,
    pub(super) hashed: usize,
}

impl Survey {
    pub(super) fn of(sheet: &Sheet, block: &Block) -> Result<Self> {
        let names = &sheet.layout.names;
        let mut survey = Self { plain: vec![Fit::ANY; names.len()], ..Self::default() };
        survey.censuses.resize(names.len(), Census::default());
        let mut rows = Rows::default();
        let may_have_decimal_commas = sheet.layout.delimiter == b';' && !sheet.is_vizier;
        sheet.parse(block, &[], |fields, is_hashed, line| {
            let fits = if is_hashed {
                rows.hashed += 1;
                survey.first_hashed_line.get_or_insert_with(line);
                if looks_like_a_row(fields) {
                    survey.rowlike_line.get_or_insert_with(line);
                    if !fields[0].trim_start_matches('#').starts_with(' ') {
                        survey.named_line.get_or_insert_with(line);
                    }
                }
                let is_padded =
                    fields.len() > 1 && fields[1..].iter().all(|field| field.is_empty());
                if fields[0].starts_with("# ") || is_padded {
                    survey.doubtful_line.get_or_insert_with(line);
                }
                survey.hashed.resize(names.len(), Fit::ANY);
                &mut survey.hashed
            } else {
                rows.plain += 1;
                if are_names(fields, names) {
                    survey.repeated_header.get_or_insert_with(line);
                    return Ok(());
                }
                survey.ends_in_totals = totals::label_of(fields).or(survey.ends_in_totals);
                &mut survey.plain
            };
            for ((fit, census), field) in zip(fits, &mut survey.censuses).zip(fields) {
                fit.admit(field);
                if !is_hashed {
                    census.count(field, fit.has_text(), line);
                }
                if may_have_decimal_commas && has_decimal_comma(field) {
                    census.note_decimal_comma(field, line);
                }
            }
            Ok(())
        })?;
        survey.doubtful_line = survey.doubtful_line.or_else(|| block.unclosed_hashed_line());
        survey.blank_row = sheet.blank_row_in(block);
        survey.blocks.push(rows);
        Ok(survey)
    }

    /// Adds what the next blocks of the same file hold.
    pub(super) fn extend(&mut self, next: Self) {
        for (fits, more) in [(&mut self.plain, next.plain), (&mut self.hashed, next.hashed)] {
            fits.resize(fits.len().max(more.len()), Fit::ANY);
            zip(fits, more).for_each(|(fit, more)| fit.merge(more));
        }
        self.censuses.resize(next.censuses.len(), Census::default());
        zip(&mut self.censuses, &next.censuses).for_each(|(census, more)| census.merge(more));
        self.rowlike_line = self.rowlike_line.or(next.rowlike_line);
        self.ends_in_totals = next.ends_in_totals.or(self.ends_in_totals);
        self.named_line = self.named_line.or(next.named_line);
        let has_rows = next.blocks.iter().any(|rows| rows.plain > 0);
        let own = self.blank_row.map(|(line, is_followed)| (line, is_followed || has_rows));
        self.blank_row = own.or(next.blank_row);
        self.blocks.extend(next.blocks);
        self.first_hashed_line = self.first_hashed_line.or(next.first_hashed_line);
        self.doubtful_line = self.doubtful_line.or(next.doubtful_line);
        self.repeated_header = self.repeated_header.or(next.repeated_header);
    }

    /// Refuses a blank line among the rows of a single column. Those at the end are too usual to doubt.
    pub(super) fn check_blank_lines(&self, sheet: &Sheet) -> Result<()> {
        let Some((line, true)) = self.blank_row else { return Ok(()) };
        let flaw = "is blank, which in a table of one column may be a missing value; \
            write \"\" there if it is, and otherwise delete the blank lines";
        Err(flawed(&sheet.file, line, flaw))
    }

    /// Whether the lines that start with `#` and have all their fields are rows, given what the
    /// table's other rows have in this file's `first` column.
    ///
    /// astropy takes them for rows in a CSV, where a name may be `#12`. In a TSV it writes such rows
    /// too, but reads them as comments, so they may be either. Among numbers, `#12` may be a name
    /// or a row that has been commented out. It is the latter between spaces, as NumPy and SExtractor
    /// have it. If all lines are such, they are the table.
    pub(super) fn keeps_hashed(&self, sheet: &Sheet, first: Fit) -> Result<bool, Error> {
        if first.is_typed() {
            let line =
                self.named_line.filter(|_| sheet.layout.delimiter != b' ' && !sheet.is_vizier);
            return line.map_or(Ok(false), |line| Err(flawed(&sheet.file, line, COMMENT_OR_ROW)));
        } else if sheet.layout.delimiter.is_ascii_whitespace() && first.has_text() {
            return self
                .rowlike_line
                .map_or(Ok(false), |line| Err(flawed(&sheet.file, line, COMMENT_OR_ROW)));
        }
        let spoils_numbers = zip(&self.plain, &self.hashed)
            .any(|(plain, hashed)| plain.is_typed() && hashed.has_text());
        let line = self.doubtful_line.or(self.first_hashed_line.filter(|_| spoils_numbers));
        line.map_or(Ok(true), |line| Err(flawed(&sheet.file, line, COMMENT_OR_ROW)))
    }
}

pub(crate) const COMMENT_OR_ROW: &str = "may be a comment or a row; wherever a line starts with `#`, \
    delete it if it is a comment, and put its first field in quotes if it is a row";

/// Whether a line that starts with `#`, and has a field for each column, has a number in it or
/// starts as a name such as `#12` does. A remark or a copy of the header does neither.
pub(crate) fn looks_like_a_row(fields: &[Cow<str>]) -> bool {
    let is_a_name = |first: &Cow<str>| !first.starts_with("# ") && first.contains(char::is_numeric);
    fields.first().is_some_and(is_a_name) || fields.iter().any(|field| is_number(field))
}

/// Whether `fields` are the header of a file that was joined to this one. It may start with a
/// byte-order mark, and have the `names` in another case or order.
fn are_names(fields: &[Cow<str>], names: &[String]) -> bool {
    fn bare(field: &str) -> &str {
        field.trim_matches(['\u{feff}', '"'])
    }
    // A column that had no name was given one, and is left out of the comparison.
    let is_given = |&(position, name): &(usize, &String)| {
        name.strip_prefix("column_").is_none_or(|number| number.parse() != Ok(position))
    };
    // Nearly every row is ruled out by its first field that is not empty, and most by one byte.
    let Some(first) = fields.iter().find(|field| !field.is_empty()) else { return false };
    if first.starts_with(|first: char| first.is_ascii_digit()) {
        return fields == names;
    } else if !names.iter().any(|name| name.eq_ignore_ascii_case(bare(first))) {
        return false;
    }
    let sorted = |words: &mut dyn Iterator<Item = &str>| {
        let mut words = Vec::from_iter(words.map(str::to_ascii_lowercase));
        words.sort_unstable();
        words
    };
    fields == names
        || sorted(&mut fields.iter().map(|field| bare(field)).filter(|field| !field.is_empty()))
            == sorted(&mut names.iter().enumerate().filter(is_given).map(|(_, name)| name.as_str()))
}
