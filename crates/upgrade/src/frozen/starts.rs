//! Telling a cluster from a copy of its folders that has gone its own way.
//!
//! A copy can go on only once its nodes have started, and each start has a random number. So the two
//! agree on the last start before an entry only if they share that entry. No verdict depends on this.

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::Position;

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
