//! The one rule for free text: it never supplies a unit or a frame, and only ever casts a doubt.
//!
//! Every reader hands its comments, cards and notes to [`Remarks::hear`], and marks its columns with
//! what they speak of. No sentence is parsed, because "RA in hours" and "RA, and exposures in hours"
//! cannot be told apart safely. A doubt ends when the table declares the unit or the frame, when the
//! values rule the other reading out, or when the sender states it. See
//! journal/0700-free-text-only-casts-doubts.md.

use std::collections::{BTreeSet, HashSet};
use std::f64::consts::{FRAC_PI_2, PI, TAU};

use arrow::datatypes::Field;
use skyweave_error::{Error, Result, invalid};

use crate::frames::{STATED_FRAME, check_frame, implied_frame, labelled_frame, says_icrs};
use crate::labels::{names_an_axis, names_an_error};
use crate::stated::PositionUnit;
use crate::topics::{Topic, names_beside_degrees, topics_in};
use crate::units::{degrees_per_unit, is_degrees, unit_of};
use crate::{is_label, marked_role};

/// The key of a field's metadata that lists what its table's remarks speak of.
pub const MAY_BE_IN: &str = "may_be_in";

/// The key of an RA's metadata under which a sender that has read the values gives the remarked unit
/// that they allow. It is empty if they allow none, and is not stored.
pub const VALUES_ALLOW: &str = "values_allow";

/// The keys of a field's metadata that hold free text about it.
const OWN_TEXTS: [&str; 3] = ["description", "comment", "doc"];

/// So many words are kept as names of columns that may be in degrees.
const MOST_NAMES: usize = 10_000;

/// What some free text speaks of.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Remarks {
    topics: BTreeSet<Topic>,
    /// Nearly every table speaks of degrees, so those count only for a column that their line names.
    beside_degrees: HashSet<String>,
}

impl Remarks {
    /// What `text` speaks of.
    pub fn of(text: &str) -> Self {
        let mut remarks = Self::default();
        remarks.hear(text);
        remarks
    }

    /// What a column is marked with, and what its own description speaks of.
    pub fn of_column(field: &Field) -> Self {
        let mut remarks = Self::marked_on(field);
        let own = OWN_TEXTS.iter().filter_map(|key| field.metadata().get(*key));
        own.for_each(|text| remarks.hear_of_column(field.name(), text));
        remarks
    }

    /// What a column is marked with.
    pub fn marked_on(field: &Field) -> Self {
        let listed = field.metadata().get(MAY_BE_IN).into_iter().flat_map(|all| all.split(", "));
        Self { topics: listed.filter_map(Topic::called).collect(), ..Self::default() }
    }

    /// Adds what each line of `text` speaks of.
    pub fn hear(&mut self, text: &str) {
        for line in text.lines() {
            self.topics.extend(topics_in(line));
            let room = MOST_NAMES.saturating_sub(self.beside_degrees.len());
            self.beside_degrees.extend(names_beside_degrees(line).into_iter().take(room));
        }
    }

    /// The same for a text that is about the column `name`, and so need not name it.
    fn hear_of_column(&mut self, name: &str, text: &str) {
        self.hear(text);
        if !names_beside_degrees(text).is_empty() {
            self.beside_degrees.insert(name.to_lowercase());
            self.topics.extend(
                topics_in(&format!("RA {text}"))
                    .into_iter()
                    .filter(|topic| *topic == Topic::RaInDegrees),
            );
        }
    }

    /// Adds what `other` remarks speak of.
    pub fn join(&mut self, other: &Self) {
        self.topics.extend(&other.topics);
        self.beside_degrees.extend(other.beside_degrees.iter().cloned());
    }

    /// Whether they speak of nothing that matters.
    pub fn is_empty(&self) -> bool {
        self.topics.is_empty() && self.beside_degrees.is_empty()
    }

    /// Whether they speak of `topic`.
    pub fn has(&self, topic: Topic) -> bool {
        self.topics.contains(&topic)
    }

    /// The first frame other than ICRS that they speak of.
    pub fn frame(&self) -> Option<Topic> {
        self.topics.iter().copied().find(|topic| topic.is_frame())
    }

    /// The same without frames, for a table that declares its own.
    #[must_use]
    pub fn without_frames(mut self) -> Self {
        self.topics.retain(|topic| !topic.is_frame());
        self
    }

    /// The same with nothing but frames.
    #[must_use]
    pub fn only_frames(self) -> Self {
        let topics = self.topics.into_iter().filter(|topic| topic.is_frame()).collect();
        Self { topics, ..Self::default() }
    }

    /// The same without one `topic`.
    #[must_use]
    pub fn without(mut self, topic: Topic) -> Self {
        self.topics.remove(&topic);
        self
    }

    /// Marks all the columns of the table that these remarks are about. Any might be named as a position.
    /// A frame that some column declares as its own, as `GLON` does, is what the remarks are about.
    pub fn mark_table<'a>(&self, fields: impl IntoIterator<Item = &'a mut Field>) {
        let (mut fields, mut left) = (Vec::from_iter(fields), self.clone());
        if left.frame().is_some() {
            for frame in fields.iter().filter_map(|field| labelled_frame(field)) {
                left.topics
                    .retain(|topic| !(topic.is_frame() && topics_in(&frame).contains(topic)));
            }
        }
        fields.iter_mut().for_each(|field| left.mark(field));
    }

    /// Marks the one column that these remarks are about, whether or not they name it.
    pub fn mark_column(mut self, field: &mut Field) {
        if !self.beside_degrees.is_empty() {
            self.hear_of_column(field.name(), "degrees");
        }
        self.mark(field);
    }

    /// Adds to the mark of one column the topics that its own name and unit leave open.
    pub fn mark(&self, field: &mut Field) {
        if self.is_empty() {
            return;
        }
        let is_open = |topic: &Topic| match topic {
            _ if topic.is_frame() => !says_icrs(field.name()),
            Topic::RaInDegrees => !field.data_type().is_numeric(),
            _ => !topic.is_unit() || unit_of(field).is_none(),
        };
        add_marks(Vec::from_iter(self.topics_for(field).filter(is_open)), field);
    }

    /// The topics that may be meant for this column.
    pub(crate) fn topics_for(&self, field: &Field) -> impl Iterator<Item = Topic> + use<'_> {
        let name = field.name().to_lowercase();
        // That a position is in degrees is no news.
        let is_named = self.beside_degrees.contains(&name) && !["ra", "dec"].contains(&&*name);
        self.topics.iter().copied().chain(is_named.then_some(Topic::ErrorsInDegrees))
    }
}

/// Adds some `topics` to the mark of a column.
pub fn add_marks(topics: impl IntoIterator<Item = Topic>, field: &mut Field) {
    let mut all = Remarks::marked_on(field).topics;
    all.extend(topics);
    if !all.is_empty() {
        let listed = Vec::from_iter(all.into_iter().map(Topic::name)).join(", ");
        field.metadata_mut().insert(MAY_BE_IN.into(), listed);
    }
}

/// Whether a column could be named as an error, a radius or a motion.
pub fn may_be_a_measure(field: &Field) -> bool {
    let kind = field.data_type();
    kind.is_floating() || (kind.is_numeric() || kind.is_null()) && !is_label(field.name())
}

/// The marks of a `given` column that must be stored with it. Only a table's own position is judged as it arrives.
pub(crate) fn lasting_marks(given: &Field) -> impl Iterator<Item = Topic> {
    Remarks::marked_on(given).topics.into_iter().filter(|&topic| match topic {
        _ if topic.is_unit() && unit_of(given).is_some() => false,
        _ if topic.is_of_measures() || topic == Topic::Motions => may_be_a_measure(given),
        _ => names_an_axis(given.name()) && !names_an_error(given.name()),
    })
}

/// The other frame that its table's remarks speak of, unless something settles that for this column.
pub(crate) fn remarked_frame(half: &Field) -> Option<Topic> {
    let is_equatorial = crate::labels::declared_axis(half).is_some();
    let is_open = |topic: &Topic| topic.is_frame() && (*topic == Topic::Equinox || !is_equatorial);
    let frame = Remarks::marked_on(half).topics.into_iter().find(is_open);
    frame.filter(|_| !half.metadata().contains_key(STATED_FRAME) && implied_frame(half).is_none())
}

/// Refuses half of a position if its table's remarks speak of another frame. No value rules that out.
pub fn check_remarked_frame(half: &Field) -> Result<()> {
    let Some(frame) = remarked_frame(half) else { return Ok(()) };
    Err(invalid!(
        "column '{}' declares no frame, and a remark or a column of its table speaks of {}; if the \
         positions are ICRS or J2000, set frame to 'icrs', and otherwise convert them with \
         astropy's SkyCoord",
        half.name(),
        frame.name()
    ))
}

/// Puts the doubts that are left on a column into its description, for a file that has no other place
/// for them. It may be half of a position, or be something else, such as an error or a motion.
pub fn describe_doubts(field: &mut Field, is_position: bool, may_be_other: bool) {
    use Topic::*;
    let is_open = |topic: &Topic| match topic {
        Equinox | Galactic | Ecliptic => {
            is_position && !field.metadata().contains_key(STATED_FRAME)
        }
        Motions => may_be_other && may_be_a_measure(field) && marked_role(field).is_none(),
        _ if unit_of(field).is_some() => false,
        Hours | Radians | RaInDegrees => is_position,
        SmallAngles | ErrorsInDegrees | Rates => may_be_other && may_be_a_measure(field),
    };
    let open = Remarks::marked_on(field).topics.into_iter().filter(is_open);
    let open = Vec::from_iter(open.map(Topic::name)).join(", ");
    if !open.is_empty() {
        let text = field.metadata_mut().entry("description".into()).or_default();
        *text = format!("{text} (its source speaks of {open})").trim_start().into();
    }
}

/// What must be said of a `position` in a file that keeps only its names and values, which allow these `units`.
pub fn bare_doubts(position: [&Field; 2], units: RemarkedUnits) -> Vec<&'static str> {
    let ra = position[0];
    let is_in_degrees =
        unit_of(ra).map_or(Remarks::of_column(ra).has(Topic::RaInDegrees), is_degrees);
    let has_lost_frame = |half: &Field| {
        let bare = Field::new(half.name(), half.data_type().clone(), true);
        (check_frame(half).is_err()
            || check_remarked_frame(half).is_err()
            || implied_frame(half).is_some())
            && labelled_frame(&bare).is_none()
    };
    let doubts = [
        (units.hours, Topic::Hours.name()),
        (units.radians, Topic::Radians.name()),
        // Sexagesimal text is taken for hours.
        (is_in_degrees && !ra.data_type().is_numeric(), Topic::RaInDegrees.name()),
        (position.into_iter().any(has_lost_frame), "another frame than ICRS, as FK4 is"),
    ];
    doubts.into_iter().filter_map(|(is_open, name)| is_open.then_some(name)).collect()
}

/// The units that remarks speak of for a position that declares none, as far as its values allow them.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct RemarkedUnits {
    hours: bool,
    radians: bool,
}

impl RemarkedUnits {
    /// Those of a position of which no value has been seen.
    pub fn of([ra, dec]: [&Field; 2]) -> Self {
        let is_cleared = ra.metadata().get(VALUES_ALLOW).is_some_and(String::is_empty);
        if is_cleared || unit_of(ra).is_some() {
            return Self::default();
        }
        let [of_ra, of_dec] = [ra, dec].map(Remarks::of_column);
        let radians = of_ra.has(Topic::Radians) || of_dec.has(Topic::Radians);
        Self { hours: of_ra.has(Topic::Hours), radians }
    }

    /// The same for a copy that declares nothing, so that a declared unit is only a remark there.
    pub fn of_bare(position: [&Field; 2]) -> Self {
        let [ra, dec] =
            position.map(|half| degrees_per_unit(half).filter(|_| half.data_type().is_numeric()));
        let Self { hours, radians } = Self::of(position);
        Self {
            hours: hours || ra == Some(15.0),
            radians: radians || [ra, dec].contains(&Some(180.0 / PI)),
        }
    }

    /// Rules out each unit in which one of these rows, as it was given, would not be on the sky.
    pub fn see(&mut self, rows: impl Iterator<Item = (f64, f64)>) {
        // Files round π.
        const ROUNDING: f64 = 1e-2;
        for (ra, dec) in rows {
            if self.first().is_none() {
                break;
            }
            self.hours &= ra.abs() <= 24.0;
            self.radians &= ra.abs() <= TAU + ROUNDING && dec.abs() <= FRAC_PI_2 + ROUNDING;
        }
    }

    /// Whether `unit` is one of them.
    pub(crate) fn has(self, unit: PositionUnit) -> bool {
        [false, self.hours, self.radians][unit as usize]
    }

    /// One that is not ruled out.
    pub fn first(self) -> Option<PositionUnit> {
        let radians = self.radians.then_some(PositionUnit::Radians);
        radians.or(self.hours.then_some(PositionUnit::Hours))
    }

    /// Refuses this `ra` if any is left.
    pub fn check(self, ra: &str) -> Result<()> {
        self.first().map_or(Ok(()), |unit| Err(may_be_in(ra, unit)))
    }

    /// Notes on an `ra` what is left once all its values have been seen.
    pub fn note_on(self, ra: &mut Field) {
        let unit = self.first().map_or("", PositionUnit::option);
        ra.metadata_mut().insert(VALUES_ALLOW.into(), unit.into());
    }
}

/// Refuses an `ra` whose sender has found that its values, or those of one of its files, allow a remarked unit.
pub(crate) fn check_noted_unit(ra: &Field) -> Result<()> {
    let noted = ra.metadata().get(VALUES_ALLOW).filter(|_| unit_of(ra).is_none());
    noted.and_then(|unit| unit.parse().ok()).map_or(Ok(()), |unit| Err(may_be_in(ra.name(), unit)))
}

fn may_be_in(ra: &str, unit: PositionUnit) -> Error {
    invalid!(
        "column '{ra}' has no unit, and may be in {0}: a remark, a description \
         or its source speaks of {0}, which its values do not rule out; {1}",
        unit.plural(),
        unit.remedy()
    )
}
