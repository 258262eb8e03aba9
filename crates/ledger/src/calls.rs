//! What has become of callers' calls. Each has a random number, which all its attempts carry.
//!
//! A refusal speaks only for its own attempt: another may have been applied before a drop, a rename
//! or an unshare, or may still be on its way. So a caller in doubt has its call *closed*, which voids
//! the attempts that linger, and then asks whether any was applied before that.

use std::num::NonZeroU64;

use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};
use skyweave_store::Epoch;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Part, State, Version};

/// That is nearly a minute of a camera's batches, in 2 MB.
const MOST_CALLS: usize = 1 << 16;

/// A call is closed only if it meets both a fault and a refusal. Beyond so many in a day, callers
/// stay in doubt.
const MOST_CLOSED: usize = 1 << 14;
const LEAST_SECONDS_CLOSED: u64 = 24 * 3600;

/// The latest calls that this process has applied, oldest first and with none left out.
#[derive(Clone, Debug, Default)]
pub(crate) struct LatestCalls {
    applied: Vector<Applied>,
    /// They are all that came after this version. It is unset until an entry has been applied.
    since: Option<Version>,
}

#[derive(Clone, Copy, Debug)]
struct Applied {
    call: u64,
    /// Which batch it stored, unless it was a change.
    subject: Option<NonZeroU64>,
    version: Version,
    rows: u64,
}

/// What the attempts of one call have done so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CallOutcome {
    /// One of them made this version.
    Committed(Version),
    /// None has made a version.
    Nothing,
    /// It began too long ago, or before this process began to follow the log.
    Forgotten,
}

/// The calls that have been closed. Verdicts depend on these, so checkpoints keep them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ClosedCalls {
    /// The version that each was made as of, and when it was closed.
    by_number: OrdMap<u64, (Version, Epoch)>,
    /// Every call as of an earlier version counts as closed, for some of them have been forgotten.
    before: Version,
}

/// Stands for a batch, or a part of one. A caller chooses its call's number, so that alone must not
/// get it the receipt of whichever batch it names.
pub(crate) fn subject_of(catalog: &str, key: &str, part: Option<Part>) -> NonZeroU64 {
    let seed = part.map_or(0, |part| u64::from(part.count) << 32 | u64::from(part.index));
    let hash = |seed, text: &&str| xxh3_64_with_seed(text.as_bytes(), seed);
    NonZeroU64::MIN | [catalog, key].iter().fold(seed, hash)
}

impl LatestCalls {
    /// Notes that this process applies every entry after `version`.
    pub(crate) fn begin_by(&mut self, version: Version) {
        self.since.get_or_insert(version);
    }

    pub(crate) fn note(
        &mut self,
        call: Option<u64>,
        subject: Option<NonZeroU64>,
        version: Version,
        rows: u64,
    ) {
        self.applied.extend(call.map(|call| Applied { call, subject, version, rows }));
        if self.applied.len() > MOST_CALLS {
            self.since = self.applied.pop_front().map(|oldest| oldest.version);
        }
    }

    fn find(&self, call: u64, as_of: Version) -> Option<&Applied> {
        self.applied.iter().rev().take_while(|of| of.version > as_of).find(|of| of.call == call)
    }
}

impl ClosedCalls {
    /// Refuses an attempt of a call that has been closed.
    pub(crate) fn check_open(&self, call: Option<u64>, as_of: Version) -> Result<()> {
        if call.is_some_and(|call| as_of < self.before || self.by_number.contains_key(&call)) {
            return Err(Error::overtaken("this call has been given up; make it again"));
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
                .ok_or_else(|| {
                    Error::Denied("too many calls have been left in doubt today".into())
                })?;
            self.by_number.remove(&forgotten);
            self.before = self.before.max(Version(version.0 + 1));
        }
        self.by_number.entry(call).or_insert((as_of, now));
        Ok(())
    }
}

impl State {
    /// What has become of the `call` whose attempts were made as of version `as_of`.
    pub fn outcome_of(&self, call: u64, as_of: Version) -> CallOutcome {
        match self.calls.find(call, as_of) {
            Some(applied) => CallOutcome::Committed(applied.version),
            None if self.calls.since.unwrap_or(self.version()) <= as_of => CallOutcome::Nothing,
            None => CallOutcome::Forgotten,
        }
    }

    /// The version and the rows of a batch or a part, if such a `call` is known to have stored it.
    pub fn stored_by(
        &self,
        call: u64,
        as_of: Version,
        (catalog, key, part): (&str, &str, Option<Part>),
    ) -> Option<(Version, u64)> {
        let Applied { subject, version, rows, .. } = *self.calls.find(call, as_of)?;
        (subject == Some(subject_of(catalog, key, part))).then_some((version, rows))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn closed_calls_are_bounded_and_one_that_is_forgotten_stays_closed() {
        let (mut closed, most) = (ClosedCalls::default(), MOST_CLOSED as u64);
        let mut close = |call, now| closed.close(call, Version(call), Version(most), Epoch(now));
        (0..most).for_each(|call| close(call, 0).unwrap());
        assert!(close(most, LEAST_SECONDS_CLOSED - 1).is_err());
        close(most, LEAST_SECONDS_CLOSED).unwrap();
        assert_eq!(closed.by_number.len(), MOST_CLOSED);
        assert!((0..=most).all(|call| closed.check_open(Some(call), Version(call)).is_err()));
        assert_eq!(closed.check_open(Some(most + 1), Version(1)), Ok(()));
    }
}
