//! The latest batches, and how long their senders waited. No answer depends on any of this.
//!
//! It is in the ledger because every gateway follows that already, and because it should outlast
//! the gateway that committed a batch.

use std::sync::Arc;
use std::time::Duration;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use skyweave_store::Epoch;

use super::Version;

/// Longer than any night, and short enough to have forgotten most of the one before.
const NIGHT_SECONDS: u64 = 16 * 3600;

/// A batch that came whole.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Arrival {
    /// The first version that has it.
    pub(crate) version: Version,
    /// Its catalog.
    pub(crate) catalog: String,
    /// Its key.
    pub(crate) key: String,
    /// How many rows it has.
    pub(crate) rows: u64,
    /// When it was committed.
    pub(crate) at: Epoch,
    /// From the start of its sender's call until a gateway had its receipt, if one has said so.
    pub(crate) wait: Option<Duration>,
}

/// The batches of the last night's length. Cloning is cheap.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Tonight {
    arrivals: OrdMap<Version, Arc<Arrival>>,
    revision: u64,
}

impl Tonight {
    /// Beyond this many batches, the oldest are forgotten early.
    pub(crate) const MOST_ARRIVALS: usize = 10_000;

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
