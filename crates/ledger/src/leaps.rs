//! The numbers that restores have leapt over, so that no version's number is ever used twice.
//!
//! A store goes on after its back-up, and people keep those versions' numbers: in a paper, or as the
//! place of a consumer. A restored store cannot know how many there were. So its new versions go on
//! from the time of the restore in microseconds, which rises far faster than any store's versions do.
//! A copy of an embedded store leaps in the same way, when it is first changed.

use std::time::Duration;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};

use crate::{Catalogs, Time, Version};

/// Counted from the start of 2020, a version has 15 digits until 2051, and even a spreadsheet keeps it.
const START_OF_2020: Duration = Duration::from_secs(1_577_836_800);

/// A clock that is outside these microseconds, from 2024 to 2162, is wrong. They end at half of what
/// JavaScript can count.
const CREDIBLE_TIMES: std::ops::Range<u64> = 1 << 47..1 << 52;

/// Without a credible clock, a leap is of one to sixteen times this. A camera needs 29 years for it.
const LEAST_BLIND_LEAP: u64 = 1 << 40;

/// For each restore in a store's past, the back-up's version and the number that it went on from.
///
/// The second is another name for the first, so that the version before any change is one less.
/// Back-ups hold this, so to change it is to change their format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leaps(OrdMap<Version, Version>);

impl Leaps {
    /// These, and that of a restore of version `restored` at `unix_time`.
    ///
    /// A wrong clock must neither stop a restore nor bring a number back, so `chance` then decides.
    #[must_use]
    pub fn with_restore(self, restored: Version, unix_time: Duration, chance: u64) -> Self {
        let reached = self.landing(restored).0;
        let now = u64::try_from(unix_time.saturating_sub(START_OF_2020).as_micros()).ok();
        let blind = || reached.saturating_add(LEAST_BLIND_LEAP + chance % (15 * LEAST_BLIND_LEAP));
        let landing = now.filter(|now| CREDIBLE_TIMES.contains(now) && *now > reached);
        Self(self.0.update(restored, Version(landing.unwrap_or_else(blind))))
    }

    /// Whether the store has never been restored.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The version that the next change after `latest` makes.
    pub(crate) fn after(&self, latest: Version) -> Version {
        Version(self.landing(latest).0 + 1)
    }

    /// The number that the latest restore went on from, or 0 if there has been none.
    pub(crate) fn last_landing(&self) -> Version {
        self.0.values().copied().max().unwrap_or_default()
    }

    /// How many were made from a later version than `version`.
    pub(crate) fn count_after(&self, version: Version) -> usize {
        self.0.keys().filter(|&&from| from > version).count()
    }

    /// The place of `version` among all that the store has made, which is its number less those leapt over.
    pub fn place_of(&self, version: Version) -> u64 {
        let leapt =
            |(from, landing): (&Version, &Version)| version.min(*landing).0.saturating_sub(from.0);
        version.0.saturating_sub(self.0.iter().map(leapt).sum())
    }

    /// Refuses a `version` that has been leapt over.
    pub fn check_not_lost(&self, version: Version) -> Result<()> {
        let gap = self.0.range(..version).next_back().filter(|(_, landing)| version < **landing);
        let Some((restored, _)) = gap else { return Ok(()) };
        // A number that has leapt does not say from where, so its past may lack the back-up's version.
        let remedy = if version.0 < LEAST_BLIND_LEAP {
            format!("what came after that back-up is not here, so go back to version {restored}")
        } else {
            format!(
                "it is of an earlier restore, which may have begun from an older back-up, \
                 so go back to the last version that you saw, up to {restored}"
            )
        };
        Err(Error::NotFound(format!(
            "version {version} is not in this store, which was restored from a back-up of version {restored}; {remedy}"
        )))
    }

    fn landing(&self, version: Version) -> Version {
        self.0.get(&version).map_or(version, |&landing| landing.max(version))
    }
}

impl Catalogs {
    /// Has these, which are a copy, go on from a number that their original cannot have reached by `now`.
    pub(crate) fn leap(&mut self, now: Time, chance: u64) {
        let unix_time = now.since(Time::default());
        self.leaps = self.leaps.clone().with_restore(self.version, unix_time, chance);
        self.timeline.leap(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const YEAR: Duration = Duration::from_hours(8766);

    fn first_after_restore(leaps: &Leaps, version: Version, year: u32, chance: u64) -> Version {
        leaps.clone().with_restore(version, YEAR * (year - 1970), chance).after(version)
    }

    #[test]
    fn a_later_restore_leaps_further_and_javascript_can_still_count_its_versions() {
        let firsts = [2026, 2027, 2150]
            .map(|year| first_after_restore(&Leaps::default(), Version(7), year, 0).0);
        assert!(firsts.is_sorted() && firsts[0] > 1 << 40 && firsts[2] < 1 << 52);
    }

    #[test]
    fn the_versions_on_both_sides_of_a_leap_are_neighbours() {
        let once = Leaps::default().with_restore(Version(7), YEAR * 60, 0);
        let eighth = once.after(Version(7));
        let twice = once.with_restore(eighth, YEAR * 61, 0);
        let places = [Version(3), Version(7), eighth, twice.after(eighth)];
        assert_eq!(places.map(|version| twice.place_of(version)), [3, 7, 8, 9]);
    }

    #[test]
    fn a_checkpoint_keeps_them() {
        let mut state = crate::State::default();
        state.catalogs.leaps = Leaps::default().with_restore(Version(7), YEAR * 60, 0);
        let bytes = crate::codec::encode(&state).unwrap();
        let read: crate::State = crate::codec::decode(&bytes, "it").unwrap();
        assert_eq!(read.catalogs.leaps, state.catalogs.leaps);
    }

    #[test]
    fn restores_under_a_wrong_clock_leap_far_and_apart() {
        let earlier = Leaps::default().with_restore(Version(7), YEAR * 60, 0);
        let first = earlier.after(Version(7));
        for (version, year) in [(Version(7), 2029), (first, 1970), (first, 2029), (first, 9999)] {
            let [one, other] =
                [0, u64::MAX].map(|chance| first_after_restore(&earlier, version, year, chance).0);
            assert!(one > first.0 + (1 << 39) && other > one + (1 << 39) && other < 1 << 52);
        }
    }
}
