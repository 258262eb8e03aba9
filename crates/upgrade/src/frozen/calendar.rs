//! The cluster's own time, which says what may be collected and which versions have expired.
//!
//! It is a count of the steward's beats, and is read off no clock. Age never proves that something
//! is garbage: it only moves the *fence*, and the fence makes it so, by voiding any entry that
//! names what was written before it.

use super::{Result, Void};
use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};
use skyweave_store::Epoch;

use super::Version;

/// A version outlives its retention by at most one such part of it.
const MARKS_PER_RETENTION: u64 = 256;

/// The passing of some time, with the steward's settings.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Beat {
    /// How much.
    pub(crate) seconds: u64,
    /// For how long work keeps what it needs after it began, or last said that it goes on.
    pub(crate) lease_seconds: u64,
    /// For how long a version can be asked for after the next was made.
    pub(crate) retention_seconds: u64,
}

/// What time it is, and what that has done.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Calendar {
    /// The present epoch.
    pub(crate) now: Epoch,
    /// No work that began before this is waited for.
    pub(crate) fence: Epoch,
    /// The oldest version that can be asked for.
    pub(crate) horizon: Version,
    lease_seconds: u64,
    /// When some work began, and when it last said that it goes on.
    holds: OrdMap<Epoch, Epoch>,
    /// Versions that were the latest at some time within the retention.
    marks: Vector<(Epoch, Version)>,
}

impl Calendar {
    /// Succeeds if what was written in `epoch` cannot have been collected.
    pub(crate) fn admit(&self, epoch: Epoch) -> Result<()> {
        if epoch < self.fence {
            return Err(Void);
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
