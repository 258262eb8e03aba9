//! Times of day, and when each version was made.
//!
//! The ledger reads no clock. Whoever proposes an entry [stamps](Stamp) it, and a version gets the latest
//! time that any entry has had. No verdict depends on these times.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;
use std::time::Duration;

use arrow::array::timezone::Tz;
use arrow::compute::kernels::cast_utils::string_to_datetime;
use arrow::temporal_conversions::timestamp_us_to_datetime;
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result, invalid};

use crate::{Level, Numbers, PackedMap, Version};

/// An entry of an embedded store may wait for the ledger's lock, but never for so long.
const LONGEST_DELAY: Duration = Duration::from_mins(2);

/// So many microseconds after the start of 1970, in UTC.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Time(pub u64);

impl Time {
    /// The time that is `span` later.
    #[must_use]
    pub fn plus(self, span: Duration) -> Self {
        Self(self.0.saturating_add(span.as_micros().try_into().unwrap_or(u64::MAX)))
    }

    /// The time that is `span` earlier, or else the start of 1970.
    #[must_use]
    pub fn minus(self, span: Duration) -> Self {
        Self(self.0.saturating_sub(span.as_micros().try_into().unwrap_or(u64::MAX)))
    }

    /// How long after `earlier` this is, or zero if it is not.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

impl Numbers for Time {
    fn numbers(&mut self) -> impl Iterator<Item = &mut u64> {
        std::iter::once(&mut self.0)
    }
}

/// ISO 8601, to the microsecond.
impl fmt::Display for Time {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match i64::try_from(self.0).ok().and_then(timestamp_us_to_datetime) {
            Some(time) => write!(out, "{}", time.format("%Y-%m-%dT%H:%M:%S%.6fZ")),
            None => write!(out, "{} microseconds after 1970", self.0),
        }
    }
}

/// Reads ISO 8601. A time without a zone is in UTC, and one before 1970 counts as the start of that year.
impl FromStr for Time {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        const END_OF_MINUTES: usize = "2027-01-10T06:30".len();
        let whole = match text.split_at_checked(END_OF_MINUTES) {
            Some((head, rest)) if head.contains(':') && !rest.starts_with(':') => {
                format!("{head}:00{rest}")
            }
            _ => text.to_owned(),
        };
        let utc = Tz::from_str("+00:00").map_err(Error::internal)?;
        let time = string_to_datetime(&utc, &whole).map_err(|_| {
            invalid!("{:?} is not a time; write it as 2027-01-10T06:30:00Z", format!("{text:.80}"))
        })?;
        Ok(Self(time.timestamp_micros().try_into().unwrap_or(0)))
    }
}

/// What follows an entry in the log, unless its proposer did not know the time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stamp {
    /// When the entry was proposed.
    pub time: Time,
    /// If the ledger has had no stamp yet, what it holds counts as stored then, and not at `time`.
    /// Only an embedded store gives this.
    pub opened: Option<Time>,
}

/// When the versions were made. A batch's time is in its record instead, and is filed with that.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timeline {
    /// The latest time that any entry has had.
    heard: Time,
    /// That of the latest version.
    latest: Time,
    /// The first time that was heard of, and the latest version then. Versions up to that have no time.
    began: Option<(Time, Version)>,
    /// The later versions that brought no batch, until they expire.
    others: PackedMap<Time, Version>,
    /// The times between each back-up or copy and its restore. The store that was lost may have made versions in them.
    #[serde(default)]
    lost: Vec<Range<Time>>,
    /// The times over which an embedded store's clock has gone back. Some versions that were made in them have later times.
    #[serde(default)]
    repeated: Vec<Range<Time>>,
}

impl Timeline {
    /// When the versions that have no time count as made. Nothing is known until the first stamp.
    pub fn began(&self) -> Option<Time> {
        self.began.map(|(time, _)| time)
    }

    /// Whether the first stamp came before any version, so that all of them have a time.
    pub fn is_whole(&self) -> bool {
        self.began.is_some_and(|(_, version)| version == Version(0))
    }

    /// The time of the latest version, or else the start of 1970.
    pub fn latest(&self) -> Time {
        self.latest
    }

    /// Whether every further version will be later than `time`.
    pub fn has_passed(&self, time: Time) -> bool {
        time < self.heard || time <= self.latest
    }

    /// The last version by `time`, of those that no record has the time of.
    pub fn last_without_record(&self, time: Time) -> Option<Version> {
        let first = self.began.filter(|(began, _)| *began <= time);
        self.others.get_prev(&time).or(first).map(|(_, version)| version)
    }

    /// When the store made the leap that was followed by so many `later` ones.
    pub(crate) fn time_of_leap(&self, later: usize) -> Option<Time> {
        self.lost.iter().nth_back(later).map(|lost| lost.end)
    }

    /// The stretch of times around `time` of which a restore has lost the versions, if there is one.
    pub fn lost_around(&self, time: Time) -> Option<&Range<Time>> {
        self.lost.iter().find(|lost| lost.contains(&time))
    }

    /// The stretch of times around `time` over which the clock has gone back, if there is one.
    pub fn repeated_around(&self, time: Time) -> Option<&Range<Time>> {
        self.repeated.iter().find(|repeated| repeated.contains(&time))
    }

    /// Notes that no further version will be earlier than `time`.
    pub fn reach(&mut self, time: Time) {
        self.heard = self.heard.max(time);
    }

    pub(crate) fn hear(&mut self, Stamp { time, opened }: Stamp, latest: Version) {
        self.reach(time);
        self.began.get_or_insert((opened.unwrap_or(time).min(time), latest));
    }

    /// Notes if the `stamp` of an embedded store shows that its clock has gone back. Nothing tells whether it is
    /// wrong now or was wrong before, unless it says a time from before the store began.
    pub(crate) fn note_setback(&mut self, Stamp { time, opened }: Stamp) {
        let is_credible = opened.is_some() && self.began().is_some_and(|began| began <= time);
        if is_credible && time.plus(LONGEST_DELAY) < self.heard {
            let mut start = time;
            while let Some(overlapping) = self.repeated.pop_if(|last| time <= last.end) {
                start = start.min(overlapping.start);
            }
            self.repeated.push(start..self.heard);
        }
    }

    /// Notes that the store is a copy, which goes on from its latest version at this time.
    pub fn leap(&mut self, now: Time) {
        let copied = self.began().unwrap_or(now).max(self.latest);
        self.lost.push(Time(copied.0.saturating_add(1))..now);
    }

    /// This, which a back-up of `version` had, in a ledger of `level` that had come as far as `here`.
    pub(crate) fn restored(mut self, version: Version, here: &Self, level: Level) -> Self {
        if here.began.is_some() {
            self.lost.extend(self.next().map(|first| first..here.heard));
            self.hear(Stamp { time: here.heard, opened: None }, version);
        }
        if level < Level::SECOND {
            (self.lost, self.repeated) = Default::default();
        }
        self
    }

    /// The time of the next version. No two have the same, so a batch's time names just its version.
    pub(crate) fn next(&self) -> Option<Time> {
        self.began.map(|_| self.heard.max(Time(self.latest.0.saturating_add(1))))
    }

    /// The next version has been made. It is given here unless a record has its time.
    pub(crate) fn advance(&mut self, without_record: Option<Version>) {
        let Some(time) = self.next() else { return };
        self.latest = time;
        without_record.into_iter().for_each(|version| self.others.insert(time, version));
    }

    pub(crate) fn expire(&mut self, horizon: Version) {
        self.others.remove_first(|_, version| version < horizon);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_read_in_the_usual_spellings_and_written_in_one() {
        let texts =
            ["2027-01-10", "2027-01-10T00:00", "2027-01-09 21:00-03:00", "2027-01-10T00:00:00Z"];
        for text in texts {
            assert_eq!(text.parse::<Time>().unwrap().to_string(), "2027-01-10T00:00:00.000000Z");
        }
        assert_eq!("1900-01-01".parse(), Ok(Time(0)));
        for text in ["", "17", "yesterday", "2027-13-01", "2027-01-10T00:0é", "2027-01-10T25:00"] {
            assert!(matches!(text.parse::<Time>(), Err(Error::InvalidInput(_))), "{text}");
        }
    }
}
