//! Which machine a slow visit has waited for.
//!
//! A visit shares its calls with others, and those run in tasks of their own. So each peer notes when it
//! last kept any visit waiting, and a visit that turns out to be slow asks who did so during its wait.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Peer, Ping, Priority};

/// A visit that waits so long is slow. A node that has stopped answering costs it about this much.
pub const SLOW_VISIT: Duration = Duration::from_millis(200);

/// No more machines than this are named.
const MOST_NAMED: usize = 3;

#[derive(Default)]
pub(crate) struct Delays {
    passed_over: Mutex<Option<Instant>>,
    /// When its last long call ended, and how long that took.
    long_call: Mutex<Option<(Instant, Duration)>>,
}

impl Delays {
    pub(crate) fn note_passed_over(&self) {
        if Priority::current() == Priority::High {
            *self.passed_over.lock() = Some(Instant::now());
        }
    }

    pub(crate) fn note_call(&self, began: Instant) {
        let took = began.elapsed();
        if took >= SLOW_VISIT / 2 && Priority::current() == Priority::High {
            *self.long_call.lock() = Some((began + took, took));
        }
    }
}

/// The addresses of those `peers` that have been passed over `since` some time. If there are none, it is
/// that of the one whose call took longest, provided that this was much of the time.
pub fn waited_for<'a, Far: Ping + ?Sized>(
    peers: impl Iterator<Item = &'a Peer<Far>> + Clone,
    since: Instant,
) -> Vec<String> {
    let passed_over = peers.clone().filter(|peer| *peer.delays.passed_over.lock() >= Some(since));
    let mut named = Vec::from_iter(passed_over.take(MOST_NAMED));
    if named.is_empty() {
        let calls = peers.filter_map(|peer| Some((peer, (*peer.delays.long_call.lock())?)));
        let long =
            calls.filter(|(_, (ended, took))| *ended >= since && *took >= since.elapsed() / 3);
        named.extend(long.max_by_key(|(_, (_, took))| *took).map(|(peer, _)| peer));
    }
    named.into_iter().map(|peer| peer.address().to_owned()).collect()
}
