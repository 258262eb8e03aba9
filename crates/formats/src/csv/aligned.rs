//! Units between spaces. A blank unit leaves no field there, and `mas / yr` makes three, so only
//! its place in the line shows whose a unit is.
//!
//! ```text
//!  id   ra    pmra
//!      deg  mas / yr
//! --- ----- --------
//! ```

use std::borrow::Cow;
use std::ops::Range;

use super::records::{Flaw, is_rule};
use super::subheading::{Line, unit_in};
use crate::positions::position_among;

pub(super) const UNPLACED_UNITS: Flaw = "gives units, but it is not clear which column each is for; \
    write `-` for a blank one, and put quotes round one that has spaces or quotes";

/// Divides the line that may give units by the rule under it, if that lines up with the `names`,
/// and says whether it did.
pub(super) fn align_units<'text>(below: &mut [Line<'text>], names: &str, columns: usize) -> bool {
    let is_ruled = |line: &Line| is_rule(line.text.as_bytes());
    let place = usize::from(below.first().is_some_and(is_ruled));
    let Some([units, rule, ..]) = below.get_mut(place..) else { return false };
    let is_whole = |cells: Vec<&str>| cells.len() == columns && !cells.contains(&"");
    if is_ruled(rule)
        && !units.text.contains('"')
        && cells_above(rule.text, names).is_some_and(is_whole)
        && let Some(cells) = cells_above(rule.text, units.text)
        // A line with a word for each column, and no padding, was not meant to line up.
        && (units.fields.len() != columns || units.text.contains("  "))
    {
        units.fields = cells.into_iter().map(Cow::from).collect();
        return true;
    }
    false
}

/// Refuses a line of `units` whose fields may not be those of the first columns, one for each.
pub(super) fn check_units_are_placed(
    units: &Line,
    names: &[Cow<str>],
    delimiter: u8,
    is_aligned: bool,
) -> Result<(), Flaw> {
    let is_short = units.fields.len() < names.len();
    let is_unplaced = match delimiter {
        b' ' => {
            is_short
                || units.fields.iter().any(|field| field == "/")
                || (!is_aligned && has_split_unit(&units.fields, units.text))
        }
        // Two signs for arcseconds make one field of all that is between them.
        _ => {
            is_short
                && (units.fields.iter().any(|field| field.contains(char::from(delimiter)))
                    || has_lost_first_blank(units, names))
        }
    };
    if is_unplaced { Err(UNPLACED_UNITS) } else { Ok(()) }
}

/// Whether two fields may be one unit, as `km s-1` is, and so make up for a blank that left no field.
fn has_split_unit(fields: &[Cow<str>], text: &str) -> bool {
    let is_padded = text.starts_with(' ') || text.trim_end().contains("  ");
    // Nobody divides a length or an angle by an area.
    let is_rate = |first: &str, next: &str| {
        ["km", "m", "mas", "arcsec"].contains(&first)
            && !next.starts_with("cm-")
            && !next.starts_with("m-")
    };
    fields.array_windows().any(|[first, next]| {
        let is_inverse = next.starts_with(char::is_alphabetic)
            && !next.contains([' ', '.', '/'])
            && next.rsplit_once('-').is_some_and(|(_, power)| matches!(power, "1" | "2" | "3"));
        is_inverse
            && first.starts_with(char::is_alphabetic)
            && !first.starts_with("deg")
            && text.contains(&format!("{first} {next}"))
            && (is_padded || is_rate(first, next))
    })
}

/// Whether the units of a position stand before its columns, and not under them.
fn has_lost_first_blank(units: &Line, names: &[Cow<str>]) -> bool {
    let starts_as = |at: usize, starts: &[&str]| {
        let unit = units.fields.get(at).map(|unit| unit_in(unit, false).to_lowercase());
        unit.is_some_and(|unit| {
            starts.iter().any(|start| unit.trim_matches('"').starts_with(start))
        })
    };
    let is_of_dec = |at: usize| starts_as(at, &["deg", "rad", "d:", "dms"]);
    let is_of_ra = |at: usize| is_of_dec(at) || starts_as(at, &["h"]);
    position_among(names).is_some_and(|[ra, dec]| {
        !is_of_dec(dec)
            && (1..=ra.min(dec)).any(|lost| is_of_ra(ra - lost) && is_of_dec(dec - lost))
    })
}

/// What `line` has above each stroke of `rule`, if each of its words is above just one.
fn cells_above<'text>(rule: &str, line: &'text str) -> Option<Vec<&'text str>> {
    let strokes = Vec::from_iter(words_in(rule).map(|(place, _)| place));
    let mut cells = vec![None::<Range<usize>>; strokes.len()];
    for (place, bytes) in words_in(line) {
        let first = strokes.partition_point(|stroke| stroke.end <= place.start);
        if strokes.partition_point(|stroke| stroke.start < place.end) != first + 1 {
            return None;
        }
        cells[first].get_or_insert(bytes.clone()).end = bytes.end;
    }
    Some(cells.into_iter().map(|bytes| &line[bytes.unwrap_or_default()]).collect())
}

/// Where each word of `line` is, in characters and in bytes.
fn words_in(line: &str) -> impl Iterator<Item = (Range<usize>, Range<usize>)> {
    let (mut place, mut byte) = (0, 0);
    line.trim_end().split(' ').filter_map(move |word| {
        let found = (place..place + word.chars().count(), byte..byte + word.len());
        (place, byte) = (found.0.end + 1, found.1.end + 1);
        (!word.is_empty()).then_some(found)
    })
}
