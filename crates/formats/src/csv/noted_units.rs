//! The units that a table gives only in remarks among its comments.
//!
//! ```text
//! # ra and dec are in radians          # err [mas]
//! ```
//!
//! Most can be passed over. But a position would then be taken for degrees, a motion for mas/yr and an
//! error for arcseconds, so other units of angle are heeded.

use std::ops::Range;

use skyweave_batch::{is_named_as_motion, says_icrs};

use super::subheading::is_usual;

/// The words that may stand between a column's name and its unit.
const LINKS: &str =
    "and is are both all given in unit units of decimal right ascension declination j2000 icrs";

/// The units that an error would not be taken to have.
pub(super) const OTHER_ANGLES: &str =
    "mas milliarcsec milliarcsecond milliarcseconds uas arcmin arcminutes deg degrees rad radians";

/// Those that a motion would not be taken to have.
pub(super) const OTHER_MOTIONS: &str = "arcsec/yr arcseconds/yr uas/yr arcmin/yr deg/yr rad/yr";

const OLD_FRAMES: &str = "fk4 b1950";

/// So many comments are searched for each column's name, and so many words of each.
const MOST_WORDS: usize = 200;

/// What the remarks say of an error or a motion that would otherwise be taken to be in the usual unit.
pub(super) enum Remarked<'a> {
    /// It is in this unit.
    Unit(&'a str),
    /// It is in the usual unit.
    Usual,
    /// It may be in this one.
    Doubt(&'a str),
}

/// What the `remarks` say of the column `name`, which is one of `names`.
///
/// A unit is given only to the names that stand right before it, and only by a line that has no other
/// unit. Any other that may be meant for this column casts a doubt.
pub(super) fn of_measure<'a>(
    name: &str,
    names: &[String],
    remarks: &[Vec<&'a str>],
) -> Option<Remarked<'a>> {
    let kind_of = |name: &str| (is_named_as_motion(name), is_named_as_error(name));
    let (subjects, other_units) = match kind_of(name) {
        (true, _) => ("motion motions pm", OTHER_MOTIONS.to_owned()),
        (_, true) => {
            ("error errors uncertainty uncertainties", format!("{OTHER_ANGLES} {OTHER_MOTIONS}"))
        }
        _ => return None,
    };
    let is_name = |word: &str| names.iter().any(|name| name.eq_ignore_ascii_case(word));
    let mut doubt = None;
    for words in remarks {
        let words = Vec::from_iter(
            words.iter().copied().filter(|word| is_name(word) || !is_in(LINKS, word)),
        );
        let is_only = |unit: &str| words.iter().all(|word| *word == unit || !is_unit(word));
        for (at, word) in words.iter().enumerate() {
            let is_own = word.eq_ignore_ascii_case(name);
            if !is_own && (is_name(word) || !is_in(subjects, word)) {
                continue;
            }
            let before = words[..at].iter().rev().take_while(|word| is_name(word)).count();
            let end = at + words[at..].iter().take_while(|word| is_name(word)).count();
            let units = &words[end..][..words[end..].iter().take_while(|it| is_unit(it)).count()];
            let (leading, is_plain) =
                unit_before(&words, at - before..end).filter(|_| is_own).unzip();
            doubt = doubt.or(leading.copied().filter(|unit| is_in(&other_units, unit)));
            let given = match units {
                _ if !is_own => None,
                _ if leading.is_some() => leading.filter(|_| is_plain == Some(true)),
                [unit] if words[at..end].iter().all(|it| kind_of(it) == kind_of(name)) => {
                    Some(unit)
                }
                _ => units.get(before).filter(|_| units.len() == before + end - at),
            };
            match given {
                Some(&unit) if !is_in(&other_units, unit) => return Some(Remarked::Usual),
                Some(&unit) if leading.is_none() && is_usual(unit) && is_only(unit) => {
                    return Some(Remarked::Unit(unit));
                }
                _ => {}
            }
            let rest = words[at + 1..].iter().copied().take_while(|&word| word != ";");
            let mut units = rest.skip_while(|word| !is_unit(word)).take_while(|word| is_unit(word));
            doubt = doubt.or(units.find(|unit| is_in(&other_units, unit)));
        }
    }
    doubt.map(Remarked::Doubt)
}

/// The unit before the `names` among a remark's `words`, if it may be theirs, as in `mas (err)`. It
/// plainly is in `mas for err`, unless a unit that is for nothing else comes right after them.
fn unit_before<'w, 'a>(words: &'w [&'a str], names: Range<usize>) -> Option<(&'w &'a str, bool)> {
    let clause = words[..names.start].rsplit(|&word| word == ";").next()?;
    let after = words[names.end..].split(|&word| word == ";").next()?;
    let ends_with_its_own = matches!(after, [unit] if is_unit(unit));
    match clause {
        [.., unit, "for"] if is_unit(unit) && !ends_with_its_own => {
            let is_followed = after.first().is_some_and(|next| is_unit(next));
            Some((unit, !is_followed || after.get(1) == Some(&"for")))
        }
        [.., unit] if is_unit(unit) && is_unit(clause[0]) && !ends_with_its_own => {
            Some((unit, false))
        }
        _ => None,
    }
}

pub(super) fn is_unit(word: &str) -> bool {
    is_usual(word)
        || word == "h"
        || [OTHER_ANGLES, OTHER_MOTIONS, "arcsecond arcseconds"]
            .iter()
            .any(|units| is_in(units, word))
}

pub(super) fn is_in(list: &str, word: &str) -> bool {
    list.split(' ').any(|listed| listed.eq_ignore_ascii_case(word))
}

/// A description for the column `name`, if a clause of the `remarks` may say that it is in hours, in
/// radians or in an old frame. That may be about something else, as "errors of ra in radians" is, so it
/// casts a doubt and converts nothing.
pub(super) fn doubt_about(name: &str, names: &[String], remarks: &[Vec<&str>]) -> Option<String> {
    let subjects = match &*name.to_lowercase() {
        "ra" => "positions coordinates coords angles ascension",
        "dec" => "positions coordinates coords angles declination",
        _ => "",
    };
    let is_subject = |word: &&str| word.eq_ignore_ascii_case(name) || is_in(subjects, word);
    let is_other = |word: &str| {
        !is_in("ra dec", word)
            && names.iter().any(|name| name.split(['[', '(', ' ']).next() == Some(word))
    };
    let doubt_in = |clause: &[&str]| {
        let (start, rest) = clause.split_at(clause.iter().position(is_subject)?);
        // Few other columns are positions, so only the word right after their names counts.
        let end = match subjects {
            "" => 1 + rest[1..].iter().take_while(|word| is_in(LINKS, word)).count(),
            _ => rest[1..].iter().take_while(|word| !is_other(word)).count(),
        };
        let rest = rest.get(..=end).unwrap_or(&rest[..1]);
        // After a number, it is an amount.
        let is_amount = |word: &str| word != "2000" && word.parse::<f64>().is_ok();
        let unit = (1..rest.len()).find(|&at| {
            is_unit(rest[at]) && !is_amount(rest[at - 1]) && !is_no_hours_of_ra(rest, at)
        });
        let newest =
            rest.array_windows().position(|[to, frame]| *to == "to" && is_in("fk5", frame));
        let is_done =
            rest.array_windows().any(|[from, frame]| *from == "from" && is_in(OLD_FRAMES, frame))
                && !clause.iter().any(|word| is_in("not never be yet need needs t", word));
        let newest = newest.filter(|_| is_done);
        let is_old = rest[newest.unwrap_or(1)..].iter().any(|word| is_in(OLD_FRAMES, word))
            && !clause.iter().any(|word| says_icrs(word));
        let leading = match start.strip_suffix(&["the"]).unwrap_or(start) {
            [.., amount, _, "for"] if is_amount(amount) => None,
            [.., unit, "for"] => Some(*unit),
            _ => None,
        };
        let described = |unit: &str| match &*unit.to_lowercase() {
            "rad" | "rads" | "radian" | "radians" => Some("in radians"),
            "h" | "hr" | "hrs" | "hour" | "hours" | "hourangle" => Some("in hours"),
            _ => None,
        };
        let mut units = unit.map(|at| rest[at]).into_iter().chain(leading);
        units.find_map(described).or(is_old.then_some("in FK4"))
    };
    remarks
        .iter()
        .flat_map(|words| words.split(|&word| word == ";"))
        .find_map(doubt_in)
        .map(String::from)
}

/// Whether the word `at` this place of a clause only looks like the hours of the RA that it starts with.
/// It may be a name, as in `HR 8799` and `h Per`, or the unit of a time that follows the declination.
fn is_no_hours_of_ra(words: &[&str], at: usize) -> bool {
    let (before, next) = (&words[..at], words.get(at + 1).copied().unwrap_or_default());
    let is_number = next != "2000" && next.parse::<u32>().is_ok();
    let is_a_name = (words[at] == "HR"
        && (is_number || is_in("of the from for near around", words[at - 1]))
        && !before.contains(&"units"))
        || (is_in("h hr", words[at]) && is_in("persei catalog catalogue diagram band", next))
        || (words[at] == "h" && next == "Per");
    let owner = before.iter().rfind(|word| **word != "in").copied().unwrap_or_default();
    let is_of_a_time = words[at].starts_with(['h', 'H'])
        && is_in("ha lst ut utc time times exposure exposures exptime period periods", owner)
        && before.iter().any(|word| is_in("dec declination", word));
    is_a_name || is_of_a_time
}

/// The `text` with each rate as one word, such as `mas/yr`.
pub(super) fn with_plain_rates(text: &str) -> String {
    let text = text.replace(" / ", "/").replace(" per ", "/");
    let yearly = ["/year", " yr-1", ".yr-1", " yr^-1", ".yr**-1"];
    yearly.into_iter().fold(text, |text, spelling| text.replace(spelling, "/yr"))
}

/// The `comments` with plain rates, and with each end of a clause as the word `;`.
pub(super) fn respelt(comments: &str) -> String {
    let lines = Vec::from_iter(comments.lines().take(MOST_WORDS)).join("\n");
    let text = with_plain_rates(&lines);
    // A point ends a sentence only before a capitalised word, and otherwise an abbreviation.
    let with_its_start = |(at, piece): (usize, &str)| match piece.as_bytes() {
        [b'A'..=b'Z', b'a'..=b'z', ..] if at > 0 => format!(";{piece}"),
        _ => format!(" {piece}"),
    };
    String::from_iter(text.split(". ").enumerate().map(with_its_start)).replace(';', " ; ")
}

/// The words of each of the [`respelt`] `comments` that has a unit or an old frame which is not among the `names` of
/// the columns.
pub(super) fn with_units<'a>(comments: &'a str, names: &[String]) -> Vec<Vec<&'a str>> {
    let words_of = |line: &'a str| {
        let words = line.split(|mark: char| !mark.is_alphanumeric() && !"_/;".contains(mark));
        // The stroke of `RA/Dec` divides two words, and that of `mas/yr` does not.
        let words = words.flat_map(|word| {
            let is_rate =
                word.rsplit_once('/').is_some_and(|(_, time)| is_in("yr s d day h", time));
            word.splitn(if is_rate { 1 } else { MOST_WORDS }, '/')
        });
        Vec::from_iter(words.filter(|word| !word.is_empty()).take(MOST_WORDS))
    };
    let is_only_a_unit = |word: &&str| {
        (is_unit(word) || is_in(OLD_FRAMES, word)) && !names.iter().any(|name| name == word)
    };
    // A remark on a conversion names the unit that the column no longer has.
    let lines = comments.lines().filter(|line| !line.contains("onvert")).map(words_of);
    lines.filter(|words| words.iter().any(is_only_a_unit) && !repeats(words, names)).collect()
}

/// Whether a comment's `words` are only a copy of the columns' `names`, in any case.
pub(super) fn repeats(words: &[impl AsRef<str>], names: &[String]) -> bool {
    words.len() == names.len()
        && words.iter().zip(names).all(|(word, name)| name.eq_ignore_ascii_case(word.as_ref()))
}

pub(super) fn is_named_as_error(name: &str) -> bool {
    let name = name.to_lowercase();
    (name.starts_with("e_") || ["err", "sig", "unc"].iter().any(|word| name.contains(word)))
        && !["mag", "flux", "plx", "parallax"].iter().any(|word| name.contains(word))
}
