//! The calls that have been closed, whose attempts can no longer take effect.

use super::{Result, Void};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use skyweave_store::Epoch;

use super::Version;

/// A call is closed only if it meets both a fault and a refusal. Beyond so many in a day, callers
/// stay in doubt.
const MOST_CLOSED: usize = 1 << 14;
const LEAST_SECONDS_CLOSED: u64 = 24 * 3600;

/// The calls that have been closed. Verdicts depend on these, so checkpoints keep them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ClosedCalls {
    /// The version that each was made as of, and when it was closed.
    by_number: OrdMap<u64, (Version, Epoch)>,
    /// Every call as of an earlier version counts as closed, for some of them have been forgotten.
    before: Version,
}

impl ClosedCalls {
    /// Refuses an attempt of a call that has been closed.
    pub(crate) fn check_open(&self, call: Option<u64>, as_of: Version) -> Result<()> {
        if call.is_some_and(|call| as_of < self.before || self.by_number.contains_key(&call)) {
            return Err(Void);
        }
        Ok(())
    }

    pub(crate) fn close(
        &mut self,
        call: u64,
        as_of: Version,
        latest: Version,
        now: Epoch,
    ) -> Result<()> {
        if self.by_number.len() >= MOST_CLOSED && !self.by_number.contains_key(&call) {
            let oldest = self.by_number.iter().min_by_key(|(_, closed)| **closed);
            let (&forgotten, &(version, _)) = oldest
                .filter(|(_, (version, at))| {
                    *version < latest && at.0 + LEAST_SECONDS_CLOSED <= now.0
                })
                .ok_or(Void)?;
            self.by_number.remove(&forgotten);
            self.before = self.before.max(Version(version.0 + 1));
        }
        self.by_number.entry(call).or_insert((as_of, now));
        Ok(())
    }
}
