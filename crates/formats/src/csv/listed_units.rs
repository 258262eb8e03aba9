//! A comment that lists units, as `#,deg,deg,mas` does.
//!
//! It may have one for each column, or only name those that occur. A count of its words does not
//! tell which, because a blank unit makes no word and `km s-1` makes two.

use std::borrow::Cow;
use std::iter::zip;

use skyweave_batch::{is_named_as_motion, names_an_id};

use super::aligned::{UNPLACED_UNITS, has_split_unit};
use super::commented::fields_in;
use super::noted_units::{
    OTHER_ANGLES, OTHER_MOTIONS, is_in, is_named_as_error, is_unit, repeats, with_plain_rates,
};
use super::records::Flaw;
use super::subheading::unit_in;
use crate::positions::position_among;

pub(super) enum Listed {
    /// A unit for each column.
    Placed(Vec<String>),
    /// Units that may be those of any column.
    Loose(Vec<String>),
}

/// The units that a `comment` lists for the columns of these `names`, if they matter.
pub(super) fn listed_in(
    comment: &str,
    names: &[String],
    delimiter: u8,
) -> Result<Option<Listed>, Flaw> {
    let is_label = |label: &str| ["unit", "units"].contains(&label.trim().to_lowercase().as_str());
    let comment = &*with_plain_rates(comment);
    let labelled = comment.split_once([':', '=']).filter(|(label, _)| is_label(label));
    let list = labelled.map_or(comment, |(_, list)| list);
    let mut loose = None;
    for mark in [delimiter, b',', b' '] {
        let fields = fields_in(list, mark);
        let units = Vec::from_iter(fields.iter().map(|field| unit_in(field, false).to_owned()));
        let usual = || units.iter().filter(|unit| is_unit(unit));
        let words = units.iter().filter(|unit| !unit.is_empty() && *unit != "/").count();
        let is_a_list = (units.len() > 1 || labelled.is_some())
            && !repeats(&units, names)
            && (2 * usual().count() > words || (usual().count() > 1 && !list.trim().contains(' ')));
        let has_other_motion = OTHER_MOTIONS.split(' ').any(|unit| units.concat().contains(unit));
        let moves_stars =
            has_other_motion || usual().any(|unit| unit.starts_with(['h', 'H', 'r', 'R']));
        let may_be_of_errors = usual().filter(|unit| unit.starts_with("deg")).count() > 2
            || (units.iter().enumerate()).any(|(at, unit)| {
                is_in(OTHER_ANGLES, unit)
                    && !unit.starts_with("deg")
                    && units.get(at + 1).is_none_or(|it| it != "/")
            });
        if !is_a_list || !(moves_stars || may_be_of_errors) {
            continue;
        } else if are_placed(&fields, list, names) {
            // Such a list may start with a label, and have `J2000` or the like among its units.
            let unit = |(at, word): (usize, &String)| {
                let is_known = is_unit(word) || word.contains('/');
                if is_known || (moves_stars && at > 0) { word.clone() } else { String::new() }
            };
            return Ok(Some(Listed::Placed(units.iter().enumerate().map(unit).collect())));
        }
        // Hours are as often those of a time, so they only cast a doubt on an RA that is known as one.
        let may_be_doubt =
            || position_among(names).is_some() && usual().all(|unit| !unit.starts_with(['r', 'R']));
        let left = without_hours_of_times(usual().cloned().collect());
        let may_be_of_stars = left.iter().any(|unit| unit.starts_with(['h', 'H', 'r', 'R']));
        if has_other_motion || (may_be_of_stars && !may_be_doubt()) {
            return Err(UNPLACED_UNITS);
        }
        loose = loose.or(Some(Listed::Loose(left)));
    }
    Ok(loose)
}

/// Hours are no RA's if the `units` start with a pair in degrees, and have none left for a declination.
fn without_hours_of_times(mut units: Vec<String>) -> Vec<String> {
    if (0..units.len()).filter(|&at| units[at].starts_with("deg")).eq([0, 1]) {
        units.retain(|unit| !unit.starts_with(['h', 'H']));
    }
    units
}

/// Whether the `fields` of a comment's `text` can be the units of the columns of these `names`, in order.
fn are_placed(fields: &[Cow<str>], text: &str, names: &[String]) -> bool {
    fit_their_columns(fields, names) && !has_split_unit(fields, text.trim())
}

/// The same for a line that is known to be meant for the columns, as one under their names is.
pub(super) fn fit_their_columns(fields: &[Cow<str>], names: &[String]) -> bool {
    let is_half = |field: &Cow<str>| {
        field == "/" || field.matches(['(', '[']).count() != field.matches([')', ']']).count()
    };
    if fields.len() != names.len() || fields.iter().any(is_half) {
        return false;
    }
    let units = Vec::from_iter(fields.iter().map(|field| unit_in(field, false).to_lowercase()));
    let fit_a_position = |[ra_at, dec_at]: [usize; 2]| match (&*units[ra_at], &*units[dec_at]) {
        (ra, "") => {
            ra.starts_with('h')
                || !is_unit(ra)
                || (ra.starts_with("deg") && !units[..ra_at].iter().any(|unit| is_unit(unit)))
        }
        (ra, dec) if ra.starts_with("deg") && !is_unit(dec) => {
            !units[..ra_at].iter().any(|unit| unit.starts_with('h') && is_unit(unit))
        }
        (_, dec) if !is_unit(dec) => true,
        (ra, dec) if dec.starts_with("deg") => {
            ra.starts_with(['d', 'h']) || !(ra.is_empty() || is_unit(ra))
        }
        (ra, dec) if dec.starts_with("rad") => ra.starts_with("rad"),
        (ra, dec) => ra == dec && !units[..ra_at].iter().any(|unit| unit.starts_with("deg")),
    };
    !zip(names, &units).any(|(name, unit)| names_an_id(name) && is_unit(unit))
        && position_among(names).is_none_or(fit_a_position)
}

/// One of the `loose` units that the column `name` may have, if it is an error that would be taken to
/// have another. Two of those in degrees are the position's.
pub(super) fn of_error<'a>(name: &str, loose: &'a [String]) -> Option<&'a str> {
    let others = || loose.iter().map(String::as_str).filter(|unit| is_in(OTHER_ANGLES, unit));
    let unit = others().find(|unit| !unit.starts_with("deg")).or_else(|| others().nth(2));
    unit.filter(|_| is_named_as_error(name) && !is_named_as_motion(name))
}

/// A description for the column at `position`, if it is an RA that may be in one of the `loose` units.
pub(super) fn doubt_about(position: usize, names: &[String], loose: &[String]) -> Option<String> {
    let unit = loose.iter().find(|unit| unit.starts_with(['h', 'H', 'r', 'R']))?;
    let description = if unit.starts_with(['h', 'H']) { "in hours" } else { "in radians" };
    position_among(names).filter(|[ra, _]| *ra == position).map(|_| description.to_owned())
}

/// What is left of a line of `units` that cannot be handed out.
pub(super) fn loosened(mut units: Vec<String>) -> Vec<String> {
    units.retain(|unit| is_unit(unit));
    without_hours_of_times(units)
}
