//! Tables that name their columns in their comments, as NumPy and SExtractor write them.
//!
//! ```text
//! # ra dec mag              #   1 ALPHA_J2000  Right ascension  [deg]
//! 150.0 20.0 9.5            #   2 DELTA_J2000  Declination      [deg]
//! ```

use std::borrow::Cow;
use std::iter::zip;

use super::layout::{DELIMITERS, Layout};
use super::listed_units::{fit_their_columns, loosened};
use super::records::Records;
use super::subheading::{is_number, is_usual, is_word, unit_in};
use crate::positions::names_a_position;

/// Each of SExtractor's columns that may be an array has one of these in its name.
const ARRAYS: &str = "APER RADIUS GROWTH VIGNET VECTOR MATRIX IMAFLAGS PSF";

#[derive(Default)]
pub(super) struct Commented {
    pub(super) names: Vec<String>,
    pub(super) units: Vec<String>,
    /// Those that stand under the names, but do not fit them.
    pub(super) loose_units: Vec<String>,
    /// There are none unless the columns are numbered.
    pub(super) descriptions: Vec<String>,
    pub(super) delimiter: u8,
}

impl Commented {
    /// What the `comments` say, if they leave no doubt that `text` starts with a row.
    pub(super) fn find(comments: &str, text: &str) -> Option<Self> {
        let lines = comments.lines().filter_map(|line| line.trim().strip_prefix('#'));
        let lines = Vec::from_iter(lines.map(|line| line.trim_start_matches('#').trim()));
        let first = text.lines().next().unwrap_or_default();
        let mut delimiters = DELIMITERS.into_iter().chain([b' ']);
        Self::of_sextractor(&lines, &fields_in(first, b' ')).or_else(|| {
            delimiters.find_map(|delimiter| Self::in_one_line(&lines, first, delimiter))
        })
    }

    /// One of the `lines` must name a position, and have a name for each field of the `first` row.
    fn in_one_line(lines: &[&str], first: &str, delimiter: u8) -> Option<Self> {
        let row = fields_in(first, delimiter);
        if row.iter().filter(|field| is_number(field)).count() < 2 || names_a_position(&row) {
            return None;
        }
        let split = |at: usize| {
            let line = lines.get(at)?;
            let mut ways = [delimiter, b',', b' '].into_iter().map(|mark| fields_in(line, mark));
            ways.find(|fields| fields.len() > 1).filter(|fields| fields.len() == row.len())
        };
        let is_header = |&at: &usize| split(at).is_some_and(|names| names_a_position(&names));
        let mut headers = (0..lines.len()).filter(is_header);
        let header = headers.next().filter(|_| headers.next().is_none())?;
        let below = split(header + 1).unwrap_or_default();
        let mut units = Vec::from_iter(below.iter().map(|unit| unit_in(unit, false).to_owned()));
        let names = Vec::from_iter(split(header)?.into_iter().map(Cow::into_owned));
        let mut loose_units = Vec::new();
        if !units.iter().any(|unit| is_usual(unit)) || units.iter().any(|unit| unit == "/") {
            units.clear();
        } else if !fit_their_columns(&below, &names) {
            loose_units = loosened(std::mem::take(&mut units));
        }
        Some(Self { names, units, loose_units, descriptions: Vec::new(), delimiter })
    }

    /// SExtractor numbers its columns, and skips the numbers of an array's further elements.
    fn of_sextractor(lines: &[&str], row: &[Cow<str>]) -> Option<Self> {
        let columns = Vec::from_iter(lines.iter().filter_map(|line| numbered_column(line)));
        let &(last, [last_name, ..]) = columns.last().filter(|_| columns.len() > 1)?;
        let is_row =
            row.len() >= last && row.iter().any(|field| is_number(field)) && !names_a_position(row);
        let is_in_order = columns[0].0 == 1 && columns.is_sorted_by(|one, next| one.0 < next.0);
        if !is_in_order || !(row.is_empty() || is_row) {
            return None;
        }
        let mut found = Self { delimiter: b' ', ..Self::default() };
        // SExtractor writes only numbers. Elsewhere, a spare field may be half of `NGC 253` or `+20 307`.
        let may_end_in_array =
            ARRAYS.split(' ').any(|word| last_name.to_uppercase().contains(word))
                && !columns.iter().any(|(_, [name, ..])| name.to_uppercase().contains("NAME"))
                && !row.iter().any(|field| is_word(field) && field.parse::<f64>().is_err());
        let width = if may_end_in_array { row.len().max(last) } else { last };
        let ends = columns.iter().skip(1).map(|column| column.0).chain([width + 1]);
        for (&(number, [name, description, unit]), end) in columns.iter().zip(ends) {
            found.names.push(name.to_owned());
            found.names.extend((1..end - number).map(|element| format!("{name}_{element}")));
            found.units.resize(found.names.len(), unit.to_owned());
            found.descriptions.resize(found.names.len(), description.to_owned());
        }
        Some(found)
    }
}

/// Whether a `comment` among the rows of a table with this `layout` names or numbers the columns in
/// another way, as the header of a second table would.
pub(super) fn names_other_columns(comment: &str, layout: &Layout) -> bool {
    let (comment, names) = (comment.trim().trim_start_matches('#').trim(), &layout.names);
    let is_known = |name: &str| names.iter().any(|known| known.eq_ignore_ascii_case(name));
    if !layout.descriptions.is_empty()
        && let Some((number @ 1.., [name, _, unit])) = numbered_column(comment)
        && (is_known(name)
            || is_word(name) && name.contains('_') && !name.contains(char::is_lowercase))
    {
        return names.get(number - 1).is_none_or(|known| known != name)
            || layout.unit(number - 1).unwrap_or_default() != unit;
    }
    [layout.delimiter, b',', b' '].into_iter().map(|mark| fields_in(comment, mark)).any(|other| {
        other.len() == names.len()
            && other.iter().all(|name| is_word(name))
            && zip(&other, names).any(|(name, known)| !name.eq_ignore_ascii_case(known))
            && (other.iter().all(|name| is_known(name))
                || layout.are_names_in_comments
                    && 2 * other.iter().filter(|name| is_known(name)).count() > names.len()
                    && names_a_position(&other))
    })
}

/// The number, the name, the description and the unit in a comment such as `2 RA  Right ascension  [deg]`.
fn numbered_column(line: &str) -> Option<(usize, [&str; 3])> {
    let (number, rest) = line.split_once(char::is_whitespace)?;
    let (name, rest) = rest.trim().split_once(char::is_whitespace).unwrap_or((rest.trim(), ""));
    let with_unit = rest.strip_suffix(']').and_then(|rest| rest.rsplit_once('['));
    let (description, unit) = with_unit.unwrap_or((rest, ""));
    Some((number.parse::<u16>().ok()?.into(), [name, description.trim(), unit]))
}

/// The fields of one line, or none if it is not sound.
pub(super) fn fields_in(line: &str, delimiter: u8) -> Vec<Cow<'_, str>> {
    let mut fields = Vec::new();
    Records::new(line, delimiter).next_into(&mut fields).map_or(Vec::new(), |_| fields)
}
