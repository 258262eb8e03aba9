//! Tells whether the lines under a text table's names are units, a rule or its first rows.

use std::borrow::Cow;

use skyweave_batch::names_an_id;

use super::aligned::UNPLACED_UNITS;
use super::records::{Flaw, Records, is_rule};
use super::values::is_placeholder;

/// How many rows are looked at to tell whether the line above them is a header.
const SAMPLE_ROWS: usize = 20;

/// Units that show a line to be one of units even if no rule follows it. None is a single letter,
/// for that could be a band or a spectral class.
const USUAL_UNITS: &str = "deg degs degree degrees rad rads radian radians hr hrs hour hours \
    hourangle arcmin arcsec mas mas/yr arcsec/yr mag Jy mJy uJy nJy \
    pc kpc Mpc km/s m/s yr day days Msun solMass";

const WORDS_ABOVE_NUMBERS: Flaw = "has only words above columns of numbers; if it names the \
    columns, delete the lines above it, and if it gives units, put it right under the names with a \
    line of dashes under it";

const UNITS_OR_ROW: Flaw = "may give units or be a row; \
    empty its first field if it gives units, and move it further down if it is a row";

/// A record near the start of a table.
pub(super) struct Line<'text> {
    pub(super) fields: Vec<Cow<'text, str>>,
    pub(super) text: &'text str,
    pub(super) end: usize,
}

/// The next few records of `text` that are not comments, as far as they are sound.
pub(super) fn lines_after<'text>(
    mut records: Records<'text>,
    text: &'text str,
    columns: usize,
) -> Vec<Line<'text>> {
    let (mut lines, mut fields) = (Vec::new(), Vec::new());
    while lines.len() < SAMPLE_ROWS && records.next_into(&mut fields) == Ok(true) {
        if !records.is_hashed {
            let (end, fields) = (records.position, std::mem::take(&mut fields));
            // A line of units may have spaces inside them, and its rule must still be seen.
            let is_too_long = fields.len() > columns && lines.len() > 1;
            lines.push(Line { fields, text: &text[records.record_start..end], end });
            if is_too_long {
                break;
            }
        }
    }
    lines
}

/// What stands between the names and the first row.
#[derive(Default)]
pub(super) struct Subheading<'a, 'text> {
    pub(super) units: Option<&'a Line<'text>>,
    pub(super) is_ruled: bool,
    /// How many lines it has.
    pub(super) lines: usize,
}

impl<'a, 'text> Subheading<'a, 'text> {
    /// Finds it at the start of the lines `below` the `names`.
    pub(super) fn of(below: &'a [Line<'text>], names: &[Cow<str>], is_vizier: bool) -> Self {
        // VizieR draws a rule no wider than its column.
        let is_short_rule = |line: &Line| {
            is_vizier && line.fields.iter().all(|field| matches!(field.as_ref(), "-" | "--"))
        };
        let is_rule_at = |place: usize| {
            below
                .get(place)
                .is_some_and(|line| is_rule(line.text.as_bytes()) || is_short_rule(line))
        };
        // VizieR puts nothing but rows under its rule, but others put the units there.
        let place = usize::from(is_rule_at(0));
        let without_units = Self { units: None, is_ruled: place > 0, lines: place };
        let Some(line) = below.get(place).filter(|_| place == 0 || !is_vizier) else {
            return without_units;
        };
        let has_rule = is_rule_at(place + 1);
        let lines = place + 1 + usize::from(has_rule);
        let usual = line.usual_units_above(&below[lines..]);
        // A pure number has the unit `1`, or a scale such as `1e-17`.
        let is_scale = |field: &str| usual > 1 && (field == "1" || field.starts_with("1e"));
        let has_no_number = line.fields.iter().all(|field| !is_number(field) || is_scale(field));
        // An editor may have trimmed the tabs at the end of a line whose last units are blank.
        let is_units = if has_rule && line.fields.len() <= names.len() {
            // In a grid every row stands between two rules.
            let may_be_in_grid = place > 0 && line.words_above(&below[lines..]) == 0;
            is_vizier || usual > 0 || (has_no_number && !may_be_in_grid)
        } else {
            usual > 0 && has_no_number && !may_be_title(names) && line.fields.len() == names.len()
        };
        if !is_units {
            return without_units;
        }
        Self { units: Some(line), is_ruled: has_rule || place > 0, lines }
    }

    /// A line that would be lost if it is a row, or turn numbers into text if it is not.
    pub(super) fn doubt(
        &self,
        below: &'a [Line<'text>],
        names: &[Cow<str>],
    ) -> Option<(&'a Line<'text>, Flaw)> {
        let rows = &below[self.lines..];
        if let Some(units) = self.units {
            // An id has no unit, so its blank has been lost and the others have slid into its place.
            let has_slid =
                |(name, unit): (&Cow<str>, &Cow<str>)| names_an_id(name) && is_usual(unit);
            if names.iter().zip(&units.fields).any(has_slid) {
                return Some((units, UNPLACED_UNITS));
            }
            let is_named = units.fields.first().is_some_and(|field| is_word(field))
                && rows.iter().filter_map(|row| row.fields.first()).any(|field| is_word(field));
            let is_plain = match self.is_ruled && units.end == below[0].end {
                true => units.words_above(rows) > 0,
                false => units.usual_units_above(rows) > 1,
            };
            if is_named && !is_plain {
                return Some((units, UNITS_OR_ROW));
            } else if self.is_ruled {
                return None;
            }
        }
        second_header(names, rows).map(|line| (line, WORDS_ABOVE_NUMBERS))
    }
}

impl Line<'_> {
    /// How many of its fields are words above a column of numbers in these `rows`.
    fn words_above(&self, rows: &[Line]) -> usize {
        self.count_above(rows, is_word)
    }

    fn usual_units_above(&self, rows: &[Line]) -> usize {
        self.count_above(rows, |field| is_usual(unit_in(field, false)))
    }

    fn count_above(&self, rows: &[Line], counts: impl Fn(&str) -> bool) -> usize {
        let fields = self.fields.iter().enumerate();
        fields.filter(|(position, field)| counts(field) && holds_numbers(rows, *position)).count()
    }
}

/// One of the `lines` that comes before any number, and has words where the rows under it have
/// numbers. It holds unusual units, or the real names under a title. As a row it would turn those
/// numbers into text. The same `names` again are left for the survey to report.
fn second_header<'a, 'text>(
    names: &[Cow<str>],
    lines: &'a [Line<'text>],
) -> Option<&'a Line<'text>> {
    let place = lines.iter().position(|line| line.fields.iter().any(|field| is_number(field)))?;
    let (above, rows) = lines.split_at(place);
    let is_header = |line: &&Line| {
        let words = line.words_above(rows);
        let is_bare = || line.fields.iter().filter(|field| is_word(field)).count() == words;
        let is_plain = may_be_title(names)
            || line.usual_units_above(rows) > 0
            || (place == 1 && names.len() > 1 && (is_bare() || (words >= 2 && rows.len() >= 2)));
        words > 0 && is_plain && line.fields != names
    };
    above.iter().rfind(is_header)
}

/// A spreadsheet fills the line of a title with empty fields.
fn may_be_title(names: &[Cow<str>]) -> bool {
    names.len() > 1 && names.last().is_some_and(|name| name.is_empty())
}

/// Whether `field` is neither missing, nor a number, nor one with a mark, such as the limit `<20.5`.
pub(super) fn is_word(field: &str) -> bool {
    let is_mark = |character: char| !character.is_alphanumeric();
    !field.is_empty() && !is_placeholder(field) && !is_number(field.trim_matches(is_mark))
}

pub(super) fn is_usual(unit: &str) -> bool {
    USUAL_UNITS.split(' ').any(|usual| usual.eq_ignore_ascii_case(unit))
}

/// The unit that a field of a line of units gives. People put brackets round it, but those of
/// VizieR mean a logarithm.
pub(super) fn unit_in(field: &str, is_vizier: bool) -> &str {
    let within = |[open, close]: [char; 2]| {
        field.strip_prefix(open)?.strip_suffix(close).filter(|unit| !unit.contains(close))
    };
    let bare = within(['[', ']']).or_else(|| within(['(', ')'])).filter(|_| !is_vizier);
    Some(bare.unwrap_or(field).trim()).filter(|unit| !is_placeholder(unit)).unwrap_or_default()
}

/// Whether `field` is a number or a sexagesimal angle.
pub(super) fn is_number(field: &str) -> bool {
    field.contains(|character: char| character.is_ascii_digit())
        && field.split([':', ' ']).all(|part| part.parse::<f64>().is_ok())
}

/// Whether the column at `position` has numbers in these `rows`, and no text.
pub(super) fn holds_numbers(rows: &[Line], position: usize) -> bool {
    let fields = rows.iter().filter_map(|row| row.fields.get(position));
    let mut values = fields.filter(|field| !field.is_empty() && !is_placeholder(field)).peekable();
    values.peek().is_some() && values.all(|value| is_number(value))
}
