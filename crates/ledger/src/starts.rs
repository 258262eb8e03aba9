//! Telling a cluster from a copy of its folders that has gone its own way.
//!
//! A copy can go on only once its nodes have started, and each start has a random number. So the two
//! agree on the last start before an entry only if they share that entry. No verdict depends on this.

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{Mark, Position, State};

/// Every gateway keeps them, and a node may restart every second.
const MOST_STARTS: usize = 1 << 16;

/// Where the ledger heard that a node had started, and that node's incarnation.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Starts(OrdMap<Position, u64>);

impl Starts {
    pub(crate) fn note(&mut self, position: Position, incarnation: u64) {
        self.0.insert(position, incarnation);
        if self.0.len() > MOST_STARTS {
            self.0 = self.0.without_min().1;
        }
    }
}

impl State {
    /// How often the ledger has heard of this `incarnation` as news, as far back as it remembers.
    /// Of several starts in one entry, only the last counts.
    pub fn times_heard_of(&self, incarnation: u64) -> usize {
        self.starts.0.values().filter(|&&known| known == incarnation).count()
    }

    /// The mark of the entry at `position`, if it has been reached and a start before it is known.
    pub(crate) fn mark_at(&self, position: Position) -> Option<Mark> {
        let (_, &writer) = self.starts.0.get_prev(&position)?;
        (position <= self.position).then_some(Mark { position, writer })
    }
}
