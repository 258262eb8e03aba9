//! The units that a table gives only in its comments.
//!
//! ```text
//! #,deg,deg,mas          # ra and dec are in radians          # err [mas]
//! ```
//!
//! Most can be passed over. But a position would then be taken for degrees, a motion for mas/yr and an
//! error for arcseconds, so other units of angle are heeded.

use skyweave_batch::is_named_as_motion;

use super::aligned::UNPLACED_UNITS;
use super::commented::fields_in;
use super::records::Flaw;
use super::subheading::{is_usual, unit_in};

/// The words that may stand between a column's name and its unit.
const LINKS: &str =
    "is are both all given in unit units of decimal right ascension declination j2000 icrs";

/// So many comments are searched for each column's name, and so many words of each.
const MOST_WORDS: usize = 200;

/// The units that a `comment` lists for the columns of these `names`, if they matter.
pub(super) fn listed_in(
    comment: &str,
    names: &[String],
    delimiter: u8,
) -> Result<Option<Vec<String>>, Flaw> {
    let is_label = |label: &str| ["unit", "units"].contains(&label.trim().to_lowercase().as_str());
    let labelled = comment.split_once([':', '=']).filter(|(label, _)| is_label(label));
    let list = labelled.map_or(comment, |(_, list)| list);
    for mark in [delimiter, b',', b' '] {
        let fields = fields_in(list, mark);
        let units = Vec::from_iter(fields.iter().map(|field| unit_in(field, false).to_owned()));
        let usual = || units.iter().filter(|unit| is_usual(unit) || *unit == "h");
        let words = units.iter().filter(|unit| !unit.is_empty() && *unit != "/").count();
        let is_a_list = (units.len() > 1 || labelled.is_some())
            && units != names
            && (2 * usual().count() > words || (usual().count() > 1 && !list.trim().contains(' ')));
        let moves_stars = usual().any(|unit| unit.starts_with(['h', 'H', 'r', 'R']))
            || units.concat().contains("arcsec/yr");
        let may_be_of_errors = usual().filter(|unit| unit.starts_with("deg")).count() > 2
            || (units.iter().enumerate()).any(|(at, unit)| {
                matches!(&**unit, "mas" | "arcmin") && units.get(at + 1).is_none_or(|it| it != "/")
            });
        if !is_a_list || !(moves_stars || may_be_of_errors) {
            continue;
        } else if units.len() == names.len() && !units.iter().any(|unit| unit == "/") {
            // Such a list may start with a label, and have `J2000` or the like among its units.
            let unit = |(at, word): (usize, &String)| {
                let is_known = is_usual(word) || word == "h" || word.contains('/');
                if is_known || (moves_stars && at > 0) { word.clone() } else { String::new() }
            };
            return Ok(Some(units.iter().enumerate().map(unit).collect()));
        } else if moves_stars || names.iter().any(|name| is_named_as_error(name)) {
            return Err(UNPLACED_UNITS);
        }
    }
    Ok(None)
}

/// The unit that some of the `comments` give right after the `name` of an error or a motion.
pub(super) fn unit_after<'a>(name: &str, comments: &[Vec<&'a str>]) -> Option<&'a str> {
    let units: &[_] = match name {
        _ if is_named_as_motion(name) => &["arcsec/yr"],
        _ if is_named_as_error(name) => &["mas", "arcmin", "deg", "arcsec/yr"],
        _ => return None,
    };
    let (unit, next) = words_after(name, comments).find(|(word, _)| is_usual(word))?;
    // Otherwise it is only the first of a list, or the start of a longer unit.
    let is_whole = next.is_none_or(|next| !is_usual(next) && !["/", "per", "yr"].contains(&next));
    (is_whole && units.contains(&unit)).then_some(unit)
}

/// A description for the column `name`, if they say that it is in hours or radians. A remark may be
/// about something else, as "errors of ra in radians" is, so it casts a doubt and converts nothing.
pub(super) fn doubt_about(name: &str, comments: &[Vec<&str>]) -> Option<String> {
    let is_axis = ["ra", "dec"].iter().any(|axis| axis.eq_ignore_ascii_case(name));
    let of_both = ["positions", "coordinates", "coords", "angles"].into_iter().filter(|_| is_axis);
    let words = of_both.chain([name]).flat_map(|subject| words_after(subject, comments));
    let mut words = words.map(|(word, _)| word.to_lowercase());
    words.find_map(|word| match &*word {
        "rad" | "radian" | "radians" => Some("in radians".into()),
        "hr" | "hrs" | "hours" => Some("in hours".into()),
        _ => None,
    })
}

/// The words of each of the `comments` that has a unit which is not among the `names` of the columns.
pub(super) fn with_units<'a>(comments: &'a str, names: &[String]) -> Vec<Vec<&'a str>> {
    let words_of = |line: &'a str| {
        let words = line.split(|mark: char| !mark.is_alphanumeric() && !"_/".contains(mark));
        Vec::from_iter(words.filter(|word| !word.is_empty()).take(MOST_WORDS))
    };
    let is_unit = |word: &&str| is_usual(word) && !names.iter().any(|name| name == word);
    // A remark on a conversion names the unit that the column no longer has.
    let lines = comments.lines().take(MOST_WORDS).filter(|line| !line.contains("onvert"));
    let lines = lines.map(words_of);
    lines.filter(|words| words.iter().any(is_unit)).collect()
}

/// The two words that follow each mention of a `subject`, past any links.
fn words_after<'a>(
    subject: &str,
    comments: &[Vec<&'a str>],
) -> impl Iterator<Item = (&'a str, Option<&'a str>)> {
    let is_link = |word: &&str| LINKS.split(' ').any(|link| link.eq_ignore_ascii_case(word));
    let rests = comments
        .iter()
        .flat_map(|words| words.split(|word| word.eq_ignore_ascii_case(subject)).skip(1));
    rests.filter_map(move |rest| {
        let mut words = rest.iter().copied().skip_while(is_link);
        Some((words.next()?, words.next()))
    })
}

fn is_named_as_error(name: &str) -> bool {
    let name = name.to_lowercase();
    (name.starts_with("e_") || ["err", "sig", "unc"].iter().any(|word| name.contains(word)))
        && !["mag", "flux", "plx", "parallax"].iter().any(|word| name.contains(word))
}
