//! The cluster's own time, which says what may be collected and which versions have expired.
//!
//! It is a count of the steward's beats, and is read off no clock. Age never proves that something
//! is garbage: it only moves the *fence*, and the fence makes it so, by voiding any entry that
//! names what was written before it.

use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};
use skyweave_store::Epoch;

use crate::Version;

/// A version outlives its retention by at most one such part of it.
const MARKS_PER_RETENTION: u64 = 256;

/// The passing of some time, with the steward's settings.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Beat {
    /// How much.
    pub seconds: u64,
    /// For how long work keeps what it needs after it began, or last said that it goes on.
    pub lease_seconds: u64,
    /// For how long a version can be asked for after the next was made.
    pub retention_seconds: u64,
}

/// What time it is, and what that has done.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Calendar {
    /// The present epoch.
    pub now: Epoch,
    /// No work that began before this is waited for.
    pub fence: Epoch,
    /// The oldest version that can be asked for.
    pub horizon: Version,
    lease_seconds: u64,
    /// When some work began, and when it last said that it goes on.
    holds: OrdMap<Epoch, Epoch>,
    /// Versions that were the latest at some time within the retention.
    marks: Vector<(Epoch, Version)>,
}

impl Calendar {
    /// Whether work that began at `since` should say by now that it goes on.
    pub fn is_due(&self, since: Epoch) -> bool {
        let last = self.holds.get(&since.max(self.fence)).unwrap_or(&since);
        self.now.0.saturating_sub(last.0) >= (self.lease_seconds / 3).max(1)
    }

    /// For how many seconds work that goes on has kept the fence from moving as it otherwise would.
    pub fn fence_delay_seconds(&self) -> u64 {
        self.now.0.saturating_sub(self.lease_seconds).saturating_sub(self.fence.0)
    }

    /// Succeeds if what was written in `epoch` cannot have been collected.
    pub(crate) fn admit(&self, epoch: Epoch) -> Result<()> {
        if epoch < self.fence {
            return Err(Error::Unavailable(
                "nothing was applied, for the staged rows lost their lease; send them again".into(),
            ));
        }
        Ok(())
    }

    pub(crate) fn hold(&mut self, since: Epoch) {
        self.holds.insert(since.max(self.fence), self.now);
    }

    /// Moves time on. Gives the version before which all have now outlived their retention.
    pub(crate) fn beat(&mut self, beat: Beat, latest: Version) -> Version {
        self.now.0 += beat.seconds;
        self.lease_seconds = beat.lease_seconds;
        let ago = |seconds| Epoch(self.now.0.saturating_sub(seconds));
        let (lapsed, is_old) =
            (ago(beat.lease_seconds), |at: Epoch| self.now.0 - at.0 >= beat.retention_seconds);
        self.holds = self.holds.clone().into_iter().filter(|(_, last)| *last >= lapsed).collect();
        let held = self.holds.get_min().map_or(lapsed, |(since, _)| *since);
        self.fence = self.fence.max(held.min(lapsed));

        let spaced = ago(beat.retention_seconds / MARKS_PER_RETENTION);
        if self.marks.back().is_none_or(|&(at, version)| at <= spaced && version < latest) {
            self.marks.push_back((self.now, latest));
        }
        let old = self.marks.iter().take_while(|(at, _)| is_old(*at)).count();
        self.marks.slice(..old).back().map_or(self.horizon, |(_, version)| *version)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BEAT: Beat = Beat { seconds: 10, lease_seconds: 30, retention_seconds: 100 };

    #[test]
    fn the_fence_waits_for_work_that_goes_on_and_for_no_other() {
        let mut calendar = Calendar::default();
        calendar.beat(BEAT, Version(0));
        let began = calendar.now;
        for _ in 0..20 {
            calendar.beat(BEAT, Version(0));
            assert!(calendar.is_due(began));
            calendar.hold(began);
            assert!(!calendar.is_due(began) && calendar.admit(began).is_ok());
        }
        let admitted = [(); 4].map(|()| {
            calendar.beat(BEAT, Version(0));
            calendar.admit(began).is_ok()
        });
        assert_eq!(admitted, [true, true, true, false]);
        calendar.hold(began);
        calendar.beat(BEAT, Version(0));
        assert!(calendar.admit(began).is_err(), "a late hold must not move the fence back");
    }

    #[test]
    fn a_version_expires_only_a_whole_retention_after_the_next_was_made() {
        let mut calendar = Calendar::default();
        let horizons: Vec<_> = (1..=13).map(|made| calendar.beat(BEAT, Version(made)).0).collect();
        assert_eq!(horizons, [0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 2, 3]);
    }
}
