//! The queue of calls that want to change objects in the same spots, or rows with the same ids.
//!
//! The ledger only keeps the order. No verdict depends on it, so it can cost nothing but time.

use std::time::Duration;

use imbl::Vector;
use serde::{Deserialize, Serialize};
use skyweave_store::Epoch;

use crate::{Ids, Spots};

const MOST_TURNS: usize = 256;

/// One call's or one group's place in the queue.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Turn {
    /// No other turn has this.
    pub id: u128,
    /// The catalog that its batches are for.
    pub catalog: String,
    /// Where their rows are, if they change objects.
    pub spots: Spots,
    /// Whoever has waited this long for it may end it. Each renewal changes this a little.
    pub patience: Duration,
    /// The range of its ids, if it is a withdrawal or an upsert. A checkpoint of release 0.6 drops
    /// this, and nobody then waits for the turn until it is renewed.
    #[serde(default)]
    pub ids: Option<Ids>,
}

impl Turn {
    /// Whether a commit of either may void that of the other.
    pub fn is_rival_of(&self, other: &Self) -> bool {
        match other.ids {
            Some(ids) => self.is_for_any_of(&other.catalog, ids),
            None => self.catalog == other.catalog && self.spots.are_near(&other.spots),
        }
    }

    fn is_for_any_of(&self, catalog: &str, ids: Ids) -> bool {
        self.ids.is_some_and(|own| !own.shared_with(ids).is_empty()) && self.catalog == catalog
    }
}

/// A change to the queue.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Queueing {
    /// Puts a turn in it, or renews one.
    Ask(Turn),
    /// Takes the turn with this id out of it.
    End(u128),
}

/// The turns that have been asked for and have not ended, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Turns(Vector<(Epoch, Turn)>);

impl Turns {
    /// Whether `turn` is in the queue.
    pub fn has(&self, turn: &Turn) -> bool {
        self.get(turn.id).is_some()
    }

    /// The turn with this `id`, as it was last asked for.
    pub fn get(&self, id: u128) -> Option<&Turn> {
        self.0.iter().map(|(_, turn)| turn).find(|turn| turn.id == id)
    }

    /// The first that `turn` must wait for. One that is not in the queue comes after all that are.
    pub fn ahead_of(&self, turn: &Turn) -> Option<&Turn> {
        let mut earlier = self.0.iter().map(|(_, other)| other).take_while(|of| of.id != turn.id);
        earlier.find(|other| other.is_rival_of(turn))
    }

    /// Those whose look-ups a batch of `catalog` with these `ids` would outdate, oldest first.
    pub fn for_any_of(&self, catalog: &str, ids: Ids) -> Vec<Turn> {
        let all = self.0.iter().map(|(_, turn)| turn);
        all.filter(|turn| turn.is_for_any_of(catalog, ids)).cloned().collect()
    }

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
