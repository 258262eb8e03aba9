//! Sending a patch of sky to another gateway once its own has asked for that.
//!
//! This is the sender's half of the [`Steering`]. It never moves a patch by itself.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_protocol::{AddressMark, Alternative, Steering, TIME_TO_MOVE_A_PATCH};
use skyweave_sky::Cell;
use tokio::time::Instant;

use crate::patch::{Patch, mark_of};

/// Then the patch goes back to its own gateway. Its senders heard of the detour together, so they return together.
const LIFE_OF_A_DETOUR: Duration = Duration::from_secs(60);

/// Loads change as the telescope moves on, so older word of one is not passed on.
const LIFE_OF_NEWS: Duration = Duration::from_secs(2);

/// What a connection has been told by its gateways, and when.
#[derive(Default)]
pub(crate) struct Detours {
    busy_percents: Mutex<BTreeMap<AddressMark, (u8, Instant)>>,
    moved: Mutex<BTreeMap<Cell, (AddressMark, Instant)>>,
}

impl Detours {
    /// The patch that is `cell`, and the least busy gateway that could have it, if it may move.
    pub(crate) fn patch_at(&self, cell: Cell) -> (Patch, Option<Alternative>) {
        let moved = self.moved.lock().get(&cell).map(|&(gateway, at)| (gateway, at.elapsed()));
        let detour = moved.filter(|&(_, age)| age < LIFE_OF_A_DETOUR).map(|(gateway, _)| gateway);
        let may_move = moved.is_none_or(|(_, age)| age >= TIME_TO_MOVE_A_PATCH);
        (Patch { cell, detour }, self.least_busy().filter(|_| may_move))
    }

    /// This may be the patch's own gateway, which then knows that no other has more room.
    fn least_busy(&self) -> Option<Alternative> {
        let (mut all, now) = (self.busy_percents.lock(), Instant::now());
        all.retain(|_, &mut (_, at)| now - at < LIFE_OF_NEWS);
        let all =
            all.iter().map(|(&gateway, &(busy_percent, _))| Alternative { gateway, busy_percent });
        all.min_by_key(|other| other.busy_percent)
    }

    /// Takes note of what the gateway at `address` has said in the receipt for a batch of `patch`.
    pub(crate) fn heed(&self, patch: Patch, address: &str, steering: Steering) {
        let now = Instant::now();
        self.busy_percents.lock().insert(mark_of(address), (steering.busy_percent, now));
        if let Some(gateway) = steering.detour {
            let mut moved = self.moved.lock();
            moved.retain(|_, &mut (_, at)| now - at < LIFE_OF_A_DETOUR);
            moved.insert(patch.cell, (gateway, now));
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_patch_goes_where_its_gateway_has_said_and_later_comes_back() {
        let (detours, addresses) = (Detours::default(), ["a", "b", "c"]);
        let [cell, other_cell] = [1, 2].map(|index| Cell::new(6, index << 4).unwrap());
        let first_of = |cell| detours.patch_at(cell).0.first_of(addresses.into_iter());
        let offered = || detours.patch_at(cell).1.map(|other| other.gateway);
        let (own, of_other_cell) = (first_of(cell), first_of(other_cell));
        let idle = addresses.into_iter().find(|&address| address != own).unwrap();
        let tell = |address, busy_percent, detour| {
            detours.heed(Patch::at(cell), address, Steering { busy_percent, detour });
        };
        tell(own, 95, None);
        tell(idle, 10, None);
        assert_eq!((first_of(cell), offered()), (own, Some(mark_of(idle))));

        tell(own, 95, Some(mark_of(idle)));
        assert_eq!((first_of(cell), first_of(other_cell), offered()), (idle, of_other_cell, None));
        advance(LIFE_OF_A_DETOUR).await;
        assert_eq!((first_of(cell), offered()), (own, None));

        tell(own, 95, Some(mark_of("a gateway that only another sender has")));
        assert_eq!(first_of(cell), own);
    }
}
