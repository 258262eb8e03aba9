//! The time, and the record of a run: a hash of all that happened, counts, and the first violation.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::checkers::Promise;

/// What came of one seed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    /// Of the order and time of every message, every entry of the ledger, and every result.
    pub hash: u64,
    /// How often each thing of note happened.
    pub counts: BTreeMap<&'static str, u64>,
    /// The first promise that was broken, and how.
    pub violation: Option<(Promise, String)>,
}

#[derive(Default)]
pub(crate) struct Trace {
    now_ms: AtomicU64,
    outcome: Mutex<Outcome>,
}

impl Trace {
    /// The true time, which no process can read.
    pub(crate) fn now_ms(&self) -> u64 {
        self.now_ms.load(Relaxed)
    }

    pub(crate) fn advance_to(&self, now_ms: u64) {
        self.now_ms.fetch_max(now_ms, Relaxed);
    }

    pub(crate) fn mix(&self, bytes: &[u8]) {
        let hash = &mut self.outcome.lock().hash;
        *hash = xxh3_64_with_seed(bytes, *hash ^ self.now_ms());
    }

    pub(crate) fn count(&self, what: &'static str, times: usize) {
        *self.outcome.lock().counts.entry(what).or_default() += times as u64;
    }

    /// Counts, hashes and logs one event.
    pub(crate) fn note(&self, what: &'static str, details: impl Display) {
        let details = details.to_string();
        tracing::info!("{what}: {details}");
        self.mix(details.as_bytes());
        self.count(what, 1);
    }

    pub(crate) fn violate(&self, promise: Promise, how: impl Display) {
        let how = format!("at {} ms, {how}", self.now_ms());
        tracing::error!("{promise:?} is broken: {how}");
        self.outcome.lock().violation.get_or_insert((promise, how));
    }

    pub(crate) fn has_violation(&self) -> bool {
        self.outcome.lock().violation.is_some()
    }

    pub(crate) fn outcome(&self) -> Outcome {
        self.outcome.lock().clone()
    }
}
