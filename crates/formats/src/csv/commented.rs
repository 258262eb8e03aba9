//! Tables that name their columns in their comments, as NumPy and SExtractor write them.
//!
//! ```text
//! # ra dec mag              #   1 ALPHA_J2000  Right ascension  [deg]
//! 150.0 20.0 9.5            #   2 DELTA_J2000  Declination      [deg]
//! ```

use std::borrow::Cow;
use std::iter::zip;

use skyweave_batch::{PositionUnit, says_icrs};

use super::layout::{DELIMITERS, Layout};
use super::records::Records;
use super::subheading::{is_number, is_word};
use crate::positions::{is_sexagesimal, names_a_position, names_any_position, position_among};

/// Each of SExtractor's columns that may be an array has one of these in its name.
const ARRAYS: &str = "APER RADIUS GROWTH VIGNET VECTOR MATRIX IMAFLAGS PSF";

/// Words that make a sentence of a comment, and name no column.
const PROSE: &str = "and & of the in for from with are is was were by on";

#[derive(Default)]
pub(super) struct Commented {
    pub(super) names: Vec<String>,
    /// There are no units and no descriptions unless the columns are numbered.
    pub(super) units: Vec<String>,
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
        let is_value = |field: &&Cow<str>| is_number(field) || is_sexagesimal(field);
        if row.iter().filter(is_value).count() < 2 || names_a_position(&row) {
            return None;
        }
        let split = |at: usize| {
            let line = lines.get(at)?;
            let mut ways = [delimiter, b',', b' '].into_iter().map(|mark| fields_in(line, mark));
            ways.find(|fields| fields.len() > 1).filter(|fields| fields.len() == row.len())
        };
        let is_prose = |word: &Cow<str>| PROSE.split(' ').any(|listed| listed == word);
        let all = (0..lines.len()).filter_map(split).filter(|names| !names.iter().any(is_prose));
        let mut headers = Vec::from_iter(all.filter(|names| names_any_position(names)));
        if headers.len() > 1 {
            headers.retain(|names| names_a_position(names));
        }
        let [names] = <[_; 1]>::try_from(headers).ok()?;
        // A label or a unit stands over no field, and would shift the position that follows it.
        let position = position_among(&names);
        let leading = &names[..position.map_or(names.len(), |[ra, dec]| ra.max(dec))];
        let first_half = position.map_or(0, |[ra, dec]| ra.min(dec));
        let is_name = |(at, word): (usize, &Cow<str>)| {
            may_be_a_name(word) || at < first_half && is_in_use_as_a_name(word)
        };
        if !leading.iter().enumerate().all(is_name)
            || position.is_some_and(|position| is_among_parts(position, &row))
        {
            return None;
        }
        let names = names.into_iter().map(Cow::into_owned).collect();
        Some(Self { names, delimiter, ..Self::default() })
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

/// Whether a `word` of a comment is no label such as `Columns:`, and no note on a name such as `(deg)` or `J2000`.
fn may_be_a_name(word: &str) -> bool {
    let is_note =
        word.parse::<PositionUnit>().is_ok() || (says_icrs(word) && word.len() <= "J2000".len());
    let starts_well =
        word.chars().next().is_none_or(|first| first.is_alphanumeric() || first == '_');
    starts_well && !word.ends_with([':', '=']) && !is_number(word) && !is_note
}

/// Whether a `word` that looks like a unit is also a usual name: the H band, a radius or an abundance.
fn is_in_use_as_a_name(word: &str) -> bool {
    matches!(word, "H" | "HR" | "rad" | "Rad") || word.ends_with("/H]") || word.ends_with("/Fe]")
}

/// Whether both halves of a `position` fall among fields of a `row` such as `12 30 48.0 -10 30 36`.
/// The comment that seems to name them is then a title, which happens to have a word for each field.
fn is_among_parts(position: [usize; 2], row: &[Cow<str>]) -> bool {
    let is_whole =
        |field: &Cow<str>| field.len() <= 2 && field.parse::<u8>().is_ok_and(|it| it < 60);
    let is_last =
        |field: &Cow<str>| field.parse::<f64>().is_ok_and(|it| (0.0..=60.0).contains(&it));
    let is_signed = |field: &Cow<str>| field.starts_with(['+', '-']) && field.parse::<i8>().is_ok();
    let are_parts = |start: usize, width: usize| match row.get(start..start + width) {
        Some([hours, minutes, seconds, degrees, arcmin, arcsec]) => {
            [hours, minutes, arcmin].into_iter().all(is_whole)
                && [seconds, arcsec].into_iter().all(is_last)
                && (is_signed(degrees) || (degrees.parse::<u8>().is_ok() && start == position[0]))
        }
        Some([hours, minutes, degrees, arcmin]) => {
            is_whole(hours) && is_last(minutes) && is_signed(degrees) && is_last(arcmin)
        }
        _ => false,
    };
    [4, 6].into_iter().any(|width| {
        let starts =
            (position[0].max(position[1]) + 1).saturating_sub(width)..=position[0].min(position[1]);
        starts.into_iter().any(|start| are_parts(start, width))
    })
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
pub(super) fn numbered_column(line: &str) -> Option<(usize, [&str; 3])> {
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
