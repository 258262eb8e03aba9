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
use super::subheading::Line;

pub(super) const UNPLACED_UNITS: Flaw = "gives units, but it is not clear which column each is for; \
    write `-` for a blank one, and put quotes round one that has spaces or quotes";

/// Divides the line that may give units by the rule under it, if that lines up with the `names`.
pub(super) fn align_units<'text>(below: &mut [Line<'text>], names: &str, columns: usize) {
    let is_ruled = |line: &Line| is_rule(line.text.as_bytes());
    let place = usize::from(below.first().is_some_and(is_ruled));
    let Some([units, rule, ..]) = below.get_mut(place..) else { return };
    let is_whole = |cells: Vec<&str>| cells.len() == columns && !cells.contains(&"");
    if is_ruled(rule)
        && !units.text.contains('"')
        && cells_above(rule.text, names).is_some_and(is_whole)
        && let Some(cells) = cells_above(rule.text, units.text)
        // A line with a word for each column, and no padding, was not meant to line up.
        && (units.fields.len() != columns || units.text.contains("  "))
    {
        units.fields = cells.into_iter().map(Cow::from).collect();
    }
}

/// Refuses a line of `units` whose fields may not be those of the first columns, one for each.
pub(super) fn check_units_are_placed(
    units: &Line,
    columns: usize,
    delimiter: u8,
) -> Result<(), Flaw> {
    let is_short = units.fields.len() < columns;
    let is_unplaced = match delimiter {
        b' ' => is_short || units.fields.iter().any(|field| field == "/"),
        // Two signs for arcseconds make one field of all that is between them.
        _ => is_short && units.fields.iter().any(|field| field.contains(char::from(delimiter))),
    };
    if is_unplaced { Err(UNPLACED_UNITS) } else { Ok(()) }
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
