//! What a column's UCD and name say about it as a position.

use arrow::datatypes::{Field, Schema};

use crate::names::Role;
use crate::stated::PositionUnit;
use crate::topics::is_in;
use crate::units::unit_of;

const MINUTES: [&str; 5] = ["m", "mm", "min", "arcmin", "minutes"];

/// Whose position a UCD says that a column holds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Standing {
    /// The row's main position.
    Main,
    /// A position, and no more is said.
    Plain,
    /// That of something else, such as the centre of the field in which the row was seen.
    Incidental,
}

/// A column's UCD in lower case, which is empty if it has none.
pub(crate) fn ucd_of(field: &Field) -> String {
    field.metadata().get("ucd").map(|ucd| ucd.trim().to_lowercase()).unwrap_or_default()
}

/// The axis that a column's UCD gives it. An error in RA is `stat.error;pos.eq.ra`, and has none.
pub(crate) fn declared_axis(field: &Field) -> Option<(Role, Standing)> {
    let ucd = ucd_of(field);
    let words: Vec<_> = ucd.split(';').map(str::trim).collect();
    // Cone searches still use the first version of UCDs, as in `POS_EQ_RA_MAIN`.
    let role = match words[0] {
        "pos.eq.ra" | "pos_eq_ra" | "pos_eq_ra_main" => Role::Ra,
        "pos.eq.dec" | "pos_eq_dec" | "pos_eq_dec_main" => Role::Dec,
        _ => return None,
    };
    let is_incidental =
        |word: &&str| ["obs", "instr", "stat.error"].iter().any(|start| word.starts_with(start));
    if words[0].ends_with("_main") || words.contains(&"meta.main") {
        return Some((role, Standing::Main));
    }
    Some((
        role,
        if words.iter().any(is_incidental) { Standing::Incidental } else { Standing::Plain },
    ))
}

/// The prefix that a match gives to the columns of one side, if a name has one, and the rest of it.
pub fn without_side(name: &str) -> (&str, &str) {
    name.split_at(
        ["left_", "right_"].iter().find(|it| name.starts_with(**it)).map_or(0, |it| it.len()),
    )
}

/// Whether a word of this name shows an error, as in `ra_err` and `e_RA`.
pub(crate) fn names_an_error(name: &str) -> bool {
    words_in(name).iter().any(|word| is_in("e err error sig sigma unc uncertainty", word))
}

/// Whether a word of this name is that of RA or declination.
pub(crate) fn names_an_axis(name: &str) -> bool {
    words_in(name).iter().any(|word| is_in("ra alpha ascension dec de decl declination", word))
}

/// The runs of letters and digits in a name, in lower case.
pub(crate) fn words_in(name: &str) -> Vec<String> {
    let words = name.split(|letter: char| !letter.is_alphanumeric());
    words.filter(|word| !word.is_empty()).map(str::to_lowercase).collect()
}

/// The half of a position that has no unit but is named as if in hours or radians, with that unit.
///
/// A name is never enough to convert by: VizieR serves Hipparcos' `RArad` in degrees.
pub(crate) fn unit_in_name([ra, dec]: [&Field; 2]) -> Option<(&Field, PositionUnit)> {
    const HOURS: &str = "hourangle hours hour hrs hr h";
    const RADIANS: &str = "radians radian rads rad";
    let (ra_ending, dec_ending) = (
        after_axis(ra.name(), "rightascension alpha ra"),
        after_axis(dec.name(), "declination delta decl dec de"),
    );
    let is_in = |ending: &Option<String>, units: &str| {
        units.split(' ').any(|unit| ending.as_deref() == Some(unit))
    };
    let (ra_start, dec_start) = (
        before_axis(ra.name(), "rightascension alpha ra"),
        before_axis(dec.name(), "declination delta decl dec de"),
    );
    let has_word = |field: &Field, units: &str| {
        let words = words_in(field.name());
        words.iter().any(|word| units.split(' ').any(|unit| unit == word))
            && !words.iter().any(|word| word.contains("deg"))
    };
    let named = [
        (ra, PositionUnit::Hours, is_in(&ra_start, HOURS) && ra_start != dec_start),
        (ra, PositionUnit::Radians, is_in(&ra_start, RADIANS)),
        (dec, PositionUnit::Radians, is_in(&dec_start, RADIANS)),
        // Declinations are never in hours, so `ra_h` and `dec_h` are positions in the H band.
        (ra, PositionUnit::Hours, is_in(&ra_ending, HOURS) && ra_ending != dec_ending),
        (ra, PositionUnit::Radians, is_in(&ra_ending, RADIANS)),
        (dec, PositionUnit::Radians, is_in(&dec_ending, RADIANS)),
        (ra, PositionUnit::Hours, has_word(ra, HOURS) && !has_word(dec, HOURS)),
        (ra, PositionUnit::Radians, has_word(ra, RADIANS)),
        (dec, PositionUnit::Radians, has_word(dec, RADIANS)),
    ];
    let named = named.into_iter().find(|(field, _, is_so)| *is_so && unit_of(field).is_none());
    named.map(|(field, unit, _)| (field, unit))
}

/// The column of minutes that shows `half` of a position to be only its whole hours or degrees, as
/// `RAm` does for `RAh`.
pub(crate) fn minutes_beside<'a>(half: &Field, schema: &'a Schema) -> Option<&'a Field> {
    let name = words_in(half.name()).concat();
    // A table may have a whole position in `dec_deg`, and its parts as well.
    let endings = if half.data_type().is_integer() {
        &["hours", "hour", "hr", "hh", "h", "degrees", "deg", "dd", "d", ""][..]
    } else {
        &["h"]
    };
    let stem = endings.iter().find_map(|ending| name.strip_suffix(ending))?;
    let find = |ending: &str| {
        let is_it = |field: &&Field| words_in(field.name()).concat() == format!("{stem}{ending}");
        schema.fields().iter().map(AsRef::as_ref).find(is_it)
    };
    MINUTES.into_iter().find_map(find).filter(|_| find("max").is_none())
}

/// The same for an RA of any type that is followed by minutes and seconds, and then by its declination.
pub(crate) fn minutes_between<'a>([ra, dec]: [&Field; 2], schema: &'a Schema) -> Option<&'a Field> {
    let [(after, _), (before, _)] =
        [schema.fields().find(ra.name())?, schema.fields().find(dec.name())?];
    let [minutes, seconds, ..] = schema.fields().get(after + 1..before)? else { return None };
    let is_part = |field: &Field, parts: &[&str]| {
        let name = words_in(field.name()).concat();
        parts.contains(&name.strip_prefix("ra").unwrap_or(&name))
    };
    // A whole position may be followed by its last parts, if the first is elsewhere.
    let has_hours = || {
        let mut others = schema.fields().iter().filter(|field| field.name() != ra.name());
        ra.data_type().is_floating()
            && others.any(|field| is_part(field, &["h", "hh", "hr", "hour"]))
    };
    (is_part(minutes, &MINUTES) && is_part(seconds, &["s", "ss", "sec", "seconds"]) && !has_hours())
        .then_some(minutes)
}

/// The same for a position whose parts were spread over the cells under one name, as in `RA,,,Dec,,`,
/// or stand under names that say nothing of them.
pub(crate) fn minutes_after<'a>(position: [&Field; 2], schema: &'a Schema) -> Option<&'a Field> {
    let [ra, dec] = position.map(|half| schema.index_of(half.name()).ok());
    let (ra, dec) = (ra?, dec?);
    // Leading zeros make text of whole numbers.
    let is_whole = |field: &Field| {
        field.data_type().is_integer() || field.metadata().contains_key(crate::PADDED_TO)
    };
    let next = |at: usize| {
        let field = schema.fields().get(at + 1).filter(|_| ![ra, dec].contains(&(at + 1)))?;
        (field.data_type().is_numeric() || is_whole(field)).then_some(&**field)
    };
    let stem_after = |at: usize| {
        let name = words_in(next(at)?.name()).concat();
        let stem = name.trim_end_matches(char::is_numeric);
        // Four digits are a year, as in `ra1950`, and not a column's number.
        (name.len() - stem.len() != 4).then(|| stem.to_owned())
    };
    // These are what Skyweave, pandas, Polars and astropy call a column that has no name.
    let is_unnamed = |at: usize| {
        let own = words_in(schema.field(at).name()).concat();
        stem_after(at)
            .is_some_and(|it| ["", "column", "col", "unnamed", "duplicated", &own].contains(&&*it))
    };
    let may_be_minutes =
        |at: usize| is_unnamed(at) || stem_after(at).is_some_and(|it| MINUTES.contains(&&*it));
    // After the position, an `m` is as likely to be a magnitude. And beside an RA in whole degrees, a
    // column with no name is likelier to come from a comma at the end of each line.
    let is_cut = |at: usize| {
        let is_last = at == ra.max(dec);
        let is_open = !is_last || (is_unnamed(at) && !is_whole(schema.field(ra.min(dec))));
        is_whole(schema.field(at)) && may_be_minutes(at) && is_open
    };
    let has_three_parts = |at: usize| {
        is_whole(schema.field(at)) && next(at).is_some_and(is_whole) && next(at + 1).is_some()
    };
    let are_both_cut = (may_be_minutes(ra) && may_be_minutes(dec) && next(ra + 1).is_some())
        || (has_three_parts(ra) && has_three_parts(dec));
    [ra, dec].into_iter().find(|&half| are_both_cut || is_cut(half)).and_then(next)
}

fn without_frame(name: &str) -> String {
    let idle = ["j2000", "2000", "icrs", "fk5", "decimal"];
    idle.iter().fold(words_in(name).concat(), |name, word| name.replace(word, ""))
}

/// The word before the one for the axis, if that ends a name: `hours` in `target_hours_ra`.
fn before_axis(name: &str, axes: &str) -> Option<String> {
    let whole = without_frame(name);
    let start = axes.split(' ').find_map(|axis| whole.strip_suffix(axis))?;
    let last_word = words_in(name).into_iter().rfind(|word| start.ends_with(word));
    Some(last_word.unwrap_or_else(|| start.to_owned()))
}

/// What follows the word for the axis in a name, apart from the frame: `hours` in `RA_J2000 (hours)`.
fn after_axis(name: &str, axes: &str) -> Option<String> {
    let name = without_frame(name);
    let endings = axes
        .split(' ')
        .flat_map(|axis| name.match_indices(axis).map(|(start, axis)| &name[start + axis.len()..]));
    // `ra` is found a second time in `ra_rad`, where only a `d` follows it.
    let ending = endings.filter(|ending| !["d", "ds", "dian", "dians"].contains(ending));
    let ending = ending.min_by_key(|ending| ending.len())?;
    Some(ending.strip_prefix("in").unwrap_or(ending).to_owned())
}
