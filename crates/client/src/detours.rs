//! Sending a patch of sky to its next gateway once its own has turned it away.
//!
//! This is the sender's half of the [`Steering`]. It never moves a patch by itself.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_protocol::{LIFE_OF_A_DETOUR, Steering};
use skyweave_sky::Cell;
use tokio::time::Instant;

use crate::patch::{Patch, mark_of};

/// Loads change as the telescope moves on, so older word of one is not passed on.
const LIFE_OF_NEWS: Duration = Duration::from_secs(4);

/// What a connection has been told by its gateways, and when.
#[derive(Default)]
pub(crate) struct Detours {
    busy_percents: Mutex<BTreeMap<u64, (u8, Instant)>>,
    moved: Mutex<BTreeMap<Cell, (Patch, Instant)>>,
}

impl Detours {
    /// The patch that is `cell`.
    pub(crate) fn patch_at(&self, cell: Cell) -> Patch {
        let moved = self.moved.lock().get(&cell).copied();
        let moved = moved.filter(|(_, at)| at.elapsed() < LIFE_OF_A_DETOUR);
        moved.map_or(Patch::at(cell), |(patch, _)| patch)
    }

    /// How busy the other gateways are on average, if the one at `address` may still turn `cell` away.
    pub(crate) fn offer(&self, cell: Cell, address: &str) -> Option<u8> {
        self.patch_at(cell).without(address)?;
        let others = self.busy_percents(Some(mark_of(address)));
        let sum: usize = others.iter().copied().map(usize::from).sum();
        sum.checked_div(others.len()).map(|mean| mean as u8)
    }

    /// How busy the busiest gateway is, of those that have lately answered.
    pub(crate) fn highest_busy_percent(&self) -> u8 {
        self.busy_percents(None).into_iter().max().unwrap_or(0)
    }

    /// What each has lately said, `except` for the one with this mark.
    fn busy_percents(&self, except: Option<u64>) -> Vec<u8> {
        let (mut all, now) = (self.busy_percents.lock(), Instant::now());
        all.retain(|_, &mut (_, at)| now - at < LIFE_OF_NEWS);
        let others = all.iter().filter(|(mark, _)| Some(**mark) != except);
        others.map(|(_, &(percent, _))| percent).collect()
    }

    /// Takes note of what the gateway at `address` has said in a receipt.
    pub(crate) fn heed(&self, address: &str, Steering { busy_percent }: Steering) {
        self.busy_percents.lock().insert(mark_of(address), (busy_percent, Instant::now()));
    }

    /// Takes note that the gateway at `address` has turned `cell` away.
    pub(crate) fn note_turned_away(&self, cell: Cell, address: &str) {
        let (mut moved, now) = (self.moved.lock(), Instant::now());
        moved.retain(|_, &mut (_, at)| now - at < LIFE_OF_A_DETOUR);
        let (patch, _) = moved.entry(cell).or_insert((Patch::at(cell), now));
        *patch = patch.without(address).unwrap_or(*patch);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_two_gateways_may_turn_a_patch_away_and_later_it_comes_back() {
        let detours = Detours::default();
        let [cell, other_cell] = [1, 2].map(|index| Cell::new(6, index << 4).unwrap());
        let offers = |cell| ["a", "b", "c"].map(|address| detours.offer(cell, address));
        let avoided = || ["a", "b", "c"].map(|address| detours.patch_at(cell).avoids(address));
        assert_eq!(offers(cell), [None; 3]);
        detours.heed("a", Steering { busy_percent: 90 });
        detours.heed("b", Steering { busy_percent: 10 });
        assert_eq!(offers(cell), [Some(10), Some(90), Some(50)]);

        // Each of the batches that were on their way hears of it.
        (0..3).for_each(|_| detours.note_turned_away(cell, "a"));
        assert_eq!((offers(cell), avoided()), ([None, Some(90), Some(50)], [true, false, false]));
        detours.note_turned_away(cell, "b");
        assert_eq!((offers(cell), avoided()), ([None; 3], [true, true, false]));
        assert_eq!(offers(other_cell), [Some(10), Some(90), Some(50)]);

        advance(LIFE_OF_A_DETOUR).await;
        assert_eq!((offers(cell), avoided()), ([None; 3], [false; 3]));
    }
}
