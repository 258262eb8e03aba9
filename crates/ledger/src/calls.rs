//! Which of its senders' calls the ledger has lately committed.
//!
//! A sender settles a doubt by sending the same key again. That fails if the catalog has been
//! dropped meanwhile: a dropped load leaves no trace, and a key in a dropped catalog may have been
//! put there by an earlier call. So each call has a random number, which its commit carries.

use imbl::Vector;

use crate::{State, Version};

/// That is nearly a minute of a camera's batches, in 1.5 MB.
const MOST_CALLS: usize = 1 << 16;

/// The latest commits that this process has applied, oldest first and with none left out.
#[derive(Clone, Debug, Default)]
pub(crate) struct LatestCalls {
    /// Each call's number, its version and its rows.
    committed: Vector<(u64, Version, u64)>,
    /// They are all that came after this version. It is unknown until the first commit.
    since: Option<Version>,
}

/// What the attempts of one call have done so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallOutcome {
    /// One of them made this version, with so many rows.
    Committed(Version, u64),
    /// None has changed anything.
    Nothing,
    /// It began too long ago, or before this process began to follow the log.
    Forgotten,
}

impl LatestCalls {
    pub(crate) fn note(&mut self, call: Option<u64>, version: Version, rows: u64) {
        self.since.get_or_insert(Version(version.0 - 1));
        self.committed.extend(call.map(|call| (call, version, rows)));
        if self.committed.len() > MOST_CALLS {
            self.since = self.committed.pop_front().map(|(_, version, _)| version);
        }
    }
}

impl State {
    /// What has become of the `call` whose attempts were made as of version `as_of`.
    pub fn outcome_of(&self, call: u64, as_of: Version) -> CallOutcome {
        let LatestCalls { committed, since } = &self.calls;
        let mut later = committed.iter().rev().take_while(|(_, version, _)| *version > as_of);
        match later.find(|(other, ..)| *other == call) {
            Some(&(_, version, rows)) => CallOutcome::Committed(version, rows),
            None if since.is_some_and(|since| since <= as_of) => CallOutcome::Nothing,
            None => CallOutcome::Forgotten,
        }
    }
}
