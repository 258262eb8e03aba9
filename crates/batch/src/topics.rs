//! The words by which a line of free text speaks of a unit or a frame. See [`crate::remarks`] for the rule.

use crate::says_icrs;

/// Something that would change what a table's numbers mean, if it were said of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Topic {
    /// Hours, of anything.
    Hours,
    /// Radians, of anything.
    Radians,
    /// Degrees, in a line that speaks of RA and not of hours. It matters to sexagesimal text.
    RaInDegrees,
    /// FK4, or an equinox that is not J2000.
    Equinox,
    /// Galactic or supergalactic coordinates.
    Galactic,
    /// Ecliptic coordinates.
    Ecliptic,
    /// An angle that an error may be in, other than arcseconds and degrees.
    SmallAngles,
    /// Degrees or radians, in a line that speaks of errors.
    ErrorsInDegrees,
    /// A rate that a proper motion may be in, other than mas/yr.
    Rates,
    /// Proper motions that will not be found by their names. Only Skyweave itself writes this remark.
    Motions,
}

const NAMES: [(Topic, &str); 10] = [
    (Topic::Hours, "hours"),
    (Topic::Radians, "radians"),
    (Topic::RaInDegrees, "an RA in degrees"),
    (Topic::Equinox, "FK4 or an equinox such as B1950"),
    (Topic::Galactic, "galactic coordinates"),
    (Topic::Ecliptic, "ecliptic coordinates"),
    (Topic::SmallAngles, "mas or uas or arcmin"),
    (Topic::ErrorsInDegrees, "degrees or radians"),
    (Topic::Rates, "another rate such as arcsec/yr"),
    (Topic::Motions, "proper motions that must be named"),
];

impl Topic {
    /// What messages and marks call it.
    pub fn name(self) -> &'static str {
        NAMES[self as usize].1
    }

    pub(crate) fn called(name: &str) -> Option<Self> {
        NAMES.into_iter().find(|(_, known)| *known == name).map(|(topic, _)| topic)
    }

    pub(crate) fn is_frame(self) -> bool {
        matches!(self, Self::Equinox | Self::Galactic | Self::Ecliptic)
    }

    /// Whether it is a unit that an error, a radius or a motion may be in.
    pub(crate) fn is_of_measures(self) -> bool {
        matches!(self, Self::SmallAngles | Self::ErrorsInDegrees | Self::Rates)
    }

    /// Whether a column's declared unit settles it.
    pub(crate) fn is_unit(self) -> bool {
        !self.is_frame() && self != Self::Motions
    }
}

const HOURS: &str = "h hr hrs hour hours hourangle hourangles 24h hh hhh hms hhmmss hmsdms";
const RADIANS: &str = "rad rads radian radians";
const DEGREES: &str = "deg degs degree degrees dms dd ddd ddmmss dddmmss";
const YEARS: &str = "yr year a annum";
const OTHER_TIMES: &str = "cy cent cen century ha d day s sec";
const RA: &str = "ra raj2000 ascension alpha position positions coordinate coordinates coords";
const DEC: &str = "dec de decl declination";

/// The equinoxes of older catalogs. Other years, such as 1991 or 2016, are epochs.
pub(crate) const OLD_EQUINOXES: [&str; 5] = ["1855", "1875", "1900", "1950", "1975"];

/// Any other number is no equinox.
const YEARS_OF_EQUINOXES: std::ops::Range<u16> = 1500..2500;

/// The words that show a line to be about a frame.
const FRAMES: &str = "coordinate coordinates coord coords coordsys coosys frame system radesys";

/// Words that may come just before a year without naming it. The first are the keys of remarks.
const BEFORE_A_YEAR: &str =
    "comment comments description history note notes are at for in is of to";

/// What may follow "galactic" where it is no adjective of something else, such as clusters.
const AFTER_A_FRAME: &str = "l b lon long longitude longitudes lat latitude latitudes position \
    positions in not and or rather with for deg degrees j2000";

/// What "galactic" or "ecliptic" is an adjective of, even in a line about a frame.
const NO_FRAMES: &str = "extinction reddening absorption dust foreground plane bulge halo disk";

pub(crate) fn is_in(list: &str, word: &str) -> bool {
    list.split(' ').any(|listed| listed == word)
}

/// The short name of the unit of angle that `word` is, in lower case.
pub(crate) fn angle_called(word: &str) -> Option<&'static str> {
    let angles = [
        ("mas", "mas milliarcsec milliarcsecs milliarcsecond milliarcseconds marcsec"),
        ("uas", "uas µas μas muas microarcsec microarcsecs microarcsecond microarcseconds"),
        ("arcsec", "arcsec arcsecs arcsecond arcseconds asec"),
        ("arcmin", "arcmin arcmins arcminute arcminutes amin"),
        ("deg", "deg degs degree degrees"),
        ("rad", RADIANS),
    ];
    angles.into_iter().find(|(_, spellings)| is_in(spellings, word)).map(|(name, _)| name)
}

/// Whether the `words` that follow an angle make a yearly rate of it, or another rate.
pub(crate) fn is_yearly(words: &[&str]) -> Option<bool> {
    match words {
        ["/" | "per", time, ..] | [time, "1", ..] if is_in(OTHER_TIMES, time) => Some(false),
        ["/" | "per", time, ..] | [time, "1", ..] if is_in(YEARS, time) => Some(true),
        ["yr" | "year", ..] => Some(true),
        _ => None,
    }
}

/// `line` in lower case, with a space round each word, each `/`, and a `,` for any other stop.
pub(crate) fn spaced(line: &str) -> String {
    let mut spaced = String::with_capacity(line.len());
    for letter in line.chars() {
        match letter {
            '/' => spaced += " / ",
            ',' | ';' | ':' | '(' | ')' | '[' | ']' | '\t' => spaced += " , ",
            _ if letter.is_alphanumeric() => spaced.extend(letter.to_lowercase()),
            _ => spaced.push(' '),
        }
    }
    spaced
}

/// What one `line` speaks of.
pub(crate) fn topics_in(line: &str) -> Vec<Topic> {
    let respelt = [("\"/", " arcsec/"), ("''/", " arcsec/"), ("″/", " arcsec/"), ("R.A", "RA")];
    let line = respelt.into_iter().fold(line.to_owned(), |line, (old, new)| line.replace(old, new));
    let text = ["milli", "micro", "arc"]
        .into_iter()
        .fold(spaced(&with_plain_years(&line)), |text, start| {
            text.replace(&format!(" {start} "), &format!(" {start}"))
        });
    let words = Vec::from_iter(text.split_whitespace());
    let has = |list: &str| words.iter().any(|word| is_in(list, word));
    let (is_of_frames, is_of_ra) = (has(FRAMES), has(RA));
    let is_of_errors =
        ["err", "sigma", "uncert", "accura", " e "].iter().any(|it| text.contains(it));
    let is_of_positions = is_of_frames
        || is_of_ra
        || has(DEC)
        || has("eq equi precessed radeceq")
        || words.iter().any(|word| word.ends_with("epoch") || word.contains("equin"));
    let has_short_hours =
        ["h", "hr"].iter().any(|word| words.contains(word) && is_written_as_unit(&line, word));
    let says_j2000 = says_icrs(&text) || has("fk5");
    let (mut topics, mut degrees) = (Vec::new(), 0);
    for (at, &word) in words.iter().enumerate() {
        let (last, rest) = (at.checked_sub(1).map_or("", |at| words[at]), &words[at + 1..]);
        // It is one in "coordinates are galactic" and "galactic reference frame", but not in "Galactic novae".
        let is_a_frame = || {
            let is_stop = |it: &&str| *it == "," || *it == "/";
            rest.first().is_none_or(|it| is_stop(it) || is_in(AFTER_A_FRAME, it))
                || rest.iter().take(2).take_while(|it| !is_stop(it)).any(|it| is_in(FRAMES, it))
                || is_of_frames && !is_in("of for", last) && !is_in(NO_FRAMES, rest[0])
        };
        let is_amount = last.starts_with(|first: char| first.is_ascii_digit()) && last != "2000";
        degrees += usize::from(is_in(DEGREES, word) && !is_amount);
        let is_date =
            is_amount || rest.first().is_some_and(|it| it.parse::<u16>().is_ok_and(|it| it > 0));
        // The two usual old years need less, but `EXPTIME = 1900.0` and `NGC 1900` say whose number it is.
        let before = words[..at].iter().rfind(|it| **it != ",").copied().unwrap_or_default();
        let is_named = before.starts_with(char::is_alphabetic) && !is_in(BEFORE_A_YEAR, before);
        let stands_out = !is_named
            && (rest.first().is_some_and(|it| is_in("0 00", it))
                || (words.len() <= 4 && !is_date && rest.iter().all(|it| *it == ",")));
        let is_cited = || {
            let is_author = |it: &str| {
                it.eq_ignore_ascii_case(before)
                    && it.starts_with(char::is_uppercase)
                    && it.ends_with(char::is_lowercase)
            };
            let is_ours = [RA, FRAMES, DEC, HOURS, DEGREES].iter().any(|list| is_in(list, before))
                || is_in("eq eqx equi mean", before)
                || before.ends_with("epoch");
            // A capital alone makes no author, as in "Positions Precessed 1950".
            let is_source =
                words[..at].windows(2).any(|it| is_in("from by see", it[0]) && it[1] == before);
            is_named
                && !is_ours
                && !rest.starts_with(&["0"])
                && (before == "al"
                    || is_source && line.split(|it: char| !it.is_alphabetic()).any(is_author))
        };
        let is_an_equinox = is_in("1900 1950", word) && stands_out
            || is_of_positions && !is_date && OLD_EQUINOXES.contains(&word) && !is_cited();
        topics.extend(match (angle_called(word), is_yearly(rest)) {
            (Some("mas"), Some(true)) => None,
            (Some(_), Some(_)) => Some(Topic::Rates),
            (None, Some(_)) if is_in("s sec", word) && last != "/" => Some(Topic::Rates),
            (Some("mas" | "uas" | "arcmin"), None) => Some(Topic::SmallAngles),
            (Some("rad"), None) => Some(Topic::Radians),
            // In capitals, these are mostly the H band and the stars of the HR catalogue.
            _ if is_in("h hr", word)
                && !has_short_hours
                && (is_date || !is_in("ra raj2000", before)) =>
            {
                None
            }
            _ if word == "15"
                && is_of_ra
                && is_in("/ by", last)
                && is_in(RA, words[at.saturating_sub(2)]) =>
            {
                Some(Topic::Hours)
            }
            _ if is_in(HOURS, word) => Some(Topic::Hours),
            _ if is_in("galactic supergalactic gal", word)
                && is_a_frame()
                && (word != "gal" || is_of_frames) =>
            {
                Some(Topic::Galactic)
            }
            _ if is_in("glon glat lii bii", word) => Some(Topic::Galactic),
            _ if word == "ecliptic" && is_a_frame() => Some(Topic::Ecliptic),
            _ if is_other_equinox(word, rest, is_an_equinox, says_j2000) => Some(Topic::Equinox),
            _ => None,
        });
    }
    if (is_of_errors && (degrees > 0 || topics.contains(&Topic::Radians))) || degrees > 2 {
        topics.push(Topic::ErrorsInDegrees);
    }
    if degrees > usize::from(!is_of_ra) && !topics.contains(&Topic::Hours) {
        topics.push(Topic::RaInDegrees);
    }
    topics.extend(line.contains(Topic::Motions.name()).then_some(Topic::Motions));
    topics
}

fn is_written_as_unit(line: &str, word: &str) -> bool {
    let capitals = word.to_uppercase();
    line.split(|letter: char| !letter.is_alphanumeric()).any(|written| written == word)
        || ["(", "[", "IN ", "in "].iter().any(|start| line.contains(&format!("{start}{capitals}")))
}

/// `line` with `1950` for `1.95E+03`, and without the names of sources such as `J1900-2455`, whose digits are an RA.
fn with_plain_years(line: &str) -> String {
    let plain = |piece: &str| {
        let word = piece.trim_end_matches([' ', '=', ',', '/', '\'']);
        let digits = word.trim_start_matches(['(', '"', '\'']).trim_start_matches(['J', 'B']);
        let is_name = digits.len() < word.len()
            && digits.split_once(['+', '-', '−']).is_some_and(|(ra, dec)| {
                ra.parse::<f64>().is_ok() && dec.starts_with(|first: char| first.is_ascii_digit())
            });
        match word.contains('+').then(|| word.replace('D', "E").parse::<f64>().ok()).flatten() {
            Some(year) if YEARS_OF_EQUINOXES.contains(&(year as u16)) => format!("{year:.1} "),
            _ if is_name => "source ".into(),
            _ => piece.into(),
        }
    };
    line.split_inclusive([' ', '=', ',', '/']).map(plain).collect()
}

/// A year `may_be_bare` only where its line shows that it is no date and no count. An equinox that is
/// given in any other words is not J2000, unless its line `says_j2000`.
fn is_other_equinox(word: &str, rest: &[&str], may_be_bare: bool, says_j2000: bool) -> bool {
    let before_year = OLD_EQUINOXES.iter().find_map(|year| word.strip_suffix(year));
    let gives_one = word == "equinox" || word == "precessed" && rest.first() == Some(&"to");
    let value = rest.iter().take(4).find(|word| !is_in(", / is of to", word)).filter(|_| gives_one);
    let year = value.and_then(|value| value.trim_start_matches(['j', 'b']).parse::<u16>().ok());
    is_in("fk4 besselian jnow", word)
        || (word == "fk" && rest.first() == Some(&"4"))
        || before_year.is_some_and(|start| is_in("b j eq equinox ra rab de deb dec", start))
        || (before_year == Some("") && may_be_bare)
        || value.is_some_and(|value| *value == "date" || year.is_none() && !says_j2000)
        || year.is_some_and(|year| year != 2000 && YEARS_OF_EQUINOXES.contains(&year))
}

/// The words of a `line` that speaks of degrees or radians, any of which may be a column's name.
pub(crate) fn names_beside_degrees(line: &str) -> Vec<String> {
    let line = line.to_lowercase();
    let mut words = line.split(|letter: char| !letter.is_alphanumeric());
    if !words.any(|word| is_in(DEGREES, word) || is_in(RADIANS, word)) {
        return Vec::new();
    }
    let names = line.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
    names.filter(|name| !name.is_empty()).map(str::to_owned).collect()
}
