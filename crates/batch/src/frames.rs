//! Recognises the columns that are in another frame than ICRS.
//!
//! No frame is ever converted. Such a column is read and stored like any other, but it is refused
//! as a position.

use arrow::datatypes::Field;
use skyweave_error::{Result, invalid};

use crate::labels::{ucd_of, words_in};
use crate::topics::{OLD_EQUINOXES, Topic, topics_in};

/// The key of a field's metadata that names its frame, if that cannot be taken for ICRS.
pub const OTHER_FRAME: &str = "other_frame";

/// The key of a field's metadata that says its sender has vouched for its frame.
pub(crate) const STATED_FRAME: &str = "stated_frame";

const REMEDY: &str = "but positions must be ICRS or FK5 J2000; convert them with astropy's \
    SkyCoord, or name other columns as ra and dec. If they are ICRS after all, set frame to 'icrs'";

/// Each frame, how its UCDs start, and the words that name its axes wherever they stand in a name.
const FRAMES: [(&str, [&str; 2], &str); 4] = [
    ("supergalactic", ["pos.supergalactic", "pos_sg"], "supergalactic sgl sgb sglon sglat"),
    (
        "galactic",
        ["pos.galactic", "pos_gal"],
        "galactic glon glong glat lii bii gall galb lgal bgal gallon gallong gallat longal latgal",
    ),
    (
        "ecliptic",
        ["pos.ecliptic", "pos_ec"],
        "ecliptic elon elong elat ecllon ecllong ecllat lambdaecl betaecl",
    ),
    ("horizontal", ["pos.az", "pos_az"], "azimuth"),
];

/// Refuses a column that is to serve as RA or declination, if its file has declared another frame.
pub fn check_frame(field: &Field) -> Result<()> {
    let Some(frame) = field.metadata().get(OTHER_FRAME) else { return Ok(()) };
    Err(invalid!("column '{}' is declared to be in the frame {frame:.80}, {REMEDY}", field.name()))
}

/// Refuses such a column if its UCD, its name or its description shows another frame.
pub fn check_implied_frame(field: &Field) -> Result<()> {
    let Some(frame) = implied_frame(field) else { return Ok(()) };
    Err(invalid!("column '{}' is labelled as being in the frame {frame}, {REMEDY}", field.name()))
}

/// The frame other than ICRS that a column's UCD shows, or else its name or its description.
pub fn implied_frame(field: &Field) -> Option<String> {
    if field.metadata().contains_key(STATED_FRAME) {
        return None;
    }
    labelled_frame(field).or_else(|| described_frame(field))
}

/// The frame that a column's description speaks of, unless its name or its UCD says otherwise.
fn described_frame(field: &Field) -> Option<String> {
    let text = field.metadata().get("description").filter(|_| !says_icrs(field.name()))?;
    let is_equatorial = ["pos.eq", "pos_eq"].iter().any(|start| ucd_of(field).starts_with(start));
    let year = OLD_EQUINOXES.into_iter().find(|year| text.contains(year));
    topics_in(text).into_iter().find_map(|topic| match topic {
        Topic::Equinox => Some(year.map_or("FK4".into(), |year| format!("of equinox {year}"))),
        Topic::Galactic if !is_equatorial => Some("galactic".into()),
        Topic::Ecliptic if !is_equatorial => Some("ecliptic".into()),
        _ => None,
    })
}

/// The frame other than ICRS that a column's UCD shows, or else its name.
pub(crate) fn labelled_frame(field: &Field) -> Option<String> {
    let ucd = ucd_of(field);
    let has_ucd = |starts: &[&str]| starts.iter().any(|start| ucd.starts_with(start));
    if let Some((frame, ..)) = FRAMES.iter().find(|(_, starts, _)| has_ucd(starts)) {
        return Some((*frame).into());
    }
    let by_name = system_in_name(field.name()).filter(|_| !has_ucd(&["pos.eq", "pos_eq"]));
    by_name.map(String::from).or_else(|| old_equinox(field))
}

fn system_in_name(name: &str) -> Option<&'static str> {
    let mut words = words_in(name);
    words.retain(|word| !["deg", "degrees", "j2000"].contains(&word.as_str()));
    let whole = words.concat();
    // `gal_ra` is a galaxy's RA, and `ra_galactic_center` is an RA too.
    if words.iter().any(|word| ["ra", "dec", "de"].contains(&word.as_str())) {
        return None;
    }
    // Alone, `b` is too common a name to mean anything, and its `l` is enough to refuse the pair.
    match whole.as_str() {
        "l" | "gl" => return Some("galactic"),
        "lambda" => return Some("ecliptic"),
        "az" => return Some("horizontal"),
        _ => {}
    }
    let is_axis = |axis: &str| {
        whole == axis
            || words.iter().any(|word| word == axis)
            || (axis.len() > 7 && whole.starts_with(axis))
    };
    FRAMES.iter().find(|(.., axes)| axes.split(' ').any(is_axis)).map(|(frame, ..)| *frame)
}

fn old_equinox(field: &Field) -> Option<String> {
    let name = words_in(field.name()).concat();
    if says_icrs(&name) {
        return None;
    }
    if name.contains("b50") || ["ra50", "de50", "dec50"].iter().any(|short| name.ends_with(short)) {
        return Some("of equinox 1950".into());
    }
    let is_given = |year: &&str| {
        name.split_once(year).is_some_and(|(before, after)| {
            let is_epoch = before.ends_with("ep") || before.ends_with("epoch");
            !is_epoch
                && !before.ends_with(char::is_numeric)
                && !after.starts_with(|c| ('1'..='9').contains(&c))
        })
    };
    match OLD_EQUINOXES.into_iter().find(is_given) {
        Some(year) => Some(format!("of equinox {year}")),
        None => name.contains("fk4").then(|| "FK4".into()),
    }
}

/// Whether a column's name or description gives its frame as ICRS or J2000.
pub fn says_icrs(text: &str) -> bool {
    let text = text.to_lowercase();
    text.contains("2000") || text.contains("icrs")
}
