//! The latest batches, and how long their senders waited. No answer depends on any of this.
//!
//! It is in the ledger because every gateway follows that already, and because it should outlast
//! the gateway that committed a batch.

use std::sync::Arc;
use std::time::Duration;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use skyweave_store::Epoch;

use crate::Version;

/// Longer than any night, and short enough to have forgotten most of the one before.
const NIGHT_SECONDS: u64 = 16 * 3600;

/// A batch that came whole.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrival {
    /// The first version that has it.
    pub version: Version,
    /// Its catalog.
    pub catalog: String,
    /// Its key.
    pub key: String,
    /// How many rows it has.
    pub rows: u64,
    /// When it was committed.
    pub at: Epoch,
    /// From the start of its sender's call until a gateway had its receipt, if one has said so.
    pub wait: Option<Duration>,
}

/// The batches of the last night's length. Cloning is cheap.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tonight {
    arrivals: OrdMap<Version, Arc<Arrival>>,
    revision: u64,
}

impl Tonight {
    /// Beyond this many batches, the oldest are forgotten early.
    pub const MOST_ARRIVALS: usize = 10_000;

    /// The batches, in order of version.
    pub fn iter(&self) -> impl Iterator<Item = &Arrival> {
        self.arrivals.values().map(Arc::as_ref)
    }

    /// Rises whenever anything else here changes.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// Keeps only the batches that are `wanted`.
    pub fn retain(&mut self, wanted: impl Fn(&Arrival) -> bool) {
        for arrival in self.clone().iter().filter(|arrival| !wanted(arrival)) {
            self.arrivals.remove(&arrival.version);
        }
    }

    pub(crate) fn arrive(&mut self, arrival: Arrival) {
        self.arrivals.insert(arrival.version, Arc::new(arrival));
        self.revision += 1;
        self.forget_while(|_, count| count > Self::MOST_ARRIVALS);
    }

    /// A sender that lost a receipt asks again, and so has waited for the longer of the two.
    pub(crate) fn note_wait(&mut self, version: Version, wait: Duration) {
        if let Some(arrival) = self.arrivals.get_mut(&version) {
            Arc::make_mut(arrival).wait = arrival.wait.max(Some(wait));
            self.revision += 1;
        }
    }

    pub(crate) fn age(&mut self, now: Epoch) {
        self.forget_while(|oldest, _| now.0.saturating_sub(oldest.at.0) > NIGHT_SECONDS);
    }

    fn forget_while(&mut self, must_go: impl Fn(&Arrival, usize) -> bool) {
        while let Some((_, oldest)) = self.arrivals.get_min()
            && must_go(oldest, self.arrivals.len())
        {
            let version = oldest.version;
            self.arrivals.remove(&version);
            self.revision += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One batch each second.
    fn night_of(batches: u64) -> Tonight {
        let mut tonight = Tonight::default();
        for number in 1..=batches {
            let (catalog, key, rows, wait) = Default::default();
            let (version, at) = (Version(number), Epoch(number));
            tonight.arrive(Arrival { version, catalog, key, rows, at, wait });
        }
        tonight
    }

    #[test]
    fn the_oldest_go_when_there_are_too_many_or_a_night_has_passed() {
        let mut tonight = night_of(Tonight::MOST_ARRIVALS as u64 + 5);
        assert_eq!(tonight.iter().next().unwrap().version, Version(6));
        let revision = tonight.revision();
        tonight.age(Epoch(NIGHT_SECONDS + 100));
        assert_eq!(tonight.iter().next().unwrap().version, Version(100));
        assert!(tonight.revision() > revision);
    }

    #[test]
    fn a_batch_that_was_sent_again_keeps_its_longest_wait() {
        let mut tonight = night_of(2);
        for (version, wait_ms) in [(2, 30), (2, 900), (2, 5), (3, 7)] {
            tonight.note_wait(Version(version), Duration::from_millis(wait_ms));
        }
        let waits: Vec<_> = tonight.iter().map(|arrival| arrival.wait).collect();
        assert_eq!(waits, [None, Some(Duration::from_millis(900))]);
    }
}
