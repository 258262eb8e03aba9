//! The queue of groups that want to found objects in the same spots.
//!
//! The ledger only keeps the order. No verdict depends on it, so it can cost nothing but time.

use std::time::Duration;

use imbl::Vector;
use serde::{Deserialize, Serialize};
use skyweave_store::Epoch;

use super::Spots;

const MOST_TURNS: usize = 256;

/// One group's place in the queue.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Turn {
    /// No other turn has this.
    pub(crate) id: u128,
    /// The catalog that its batches are for.
    pub(crate) catalog: String,
    /// Where their rows are.
    pub(crate) spots: Spots,
    /// Whoever has waited this long for it may end it. Each renewal changes this a little.
    pub(crate) patience: Duration,
}

/// The turns that have been asked for and have not ended, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Turns(Vector<(Epoch, Turn)>);

impl Turns {
    /// A turn that is asked for again keeps its place.
    pub(crate) fn ask(&mut self, turn: Turn, now: Epoch) {
        match self.0.iter().position(|(_, other)| other.id == turn.id) {
            Some(place) => self.0[place] = (now, turn),
            None => self.0.push_back((now, turn)),
        }
        if self.0.len() > MOST_TURNS {
            self.0.pop_front();
        }
    }

    pub(crate) fn end(&mut self, id: u128) {
        self.0.retain(|(_, turn)| turn.id != id);
    }

    /// Forgets those that were asked for before the `fence`.
    pub(crate) fn age(&mut self, fence: Epoch) {
        self.0.retain(|(asked, _)| *asked >= fence);
    }
}
