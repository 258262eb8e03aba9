//! Giving patches of sky away while this gateway is far busier than another.
//!
//! Senders deal patches out evenly, but processors differ, and so do the patches that fall to each
//! gateway. A visit waits for the fullest. This is the gateway's half of the [`Steering`].

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_protocol::{AddressMark, Alternative, Hints, Steering, TIME_TO_MOVE_A_PATCH};
use skyweave_sky::Cell;
use tokio::time::Instant;

/// At most one patch is given away in this time, so that the load can show what that has done.
const PERIOD: Duration = Duration::from_millis(200);

/// Below this, bursts seldom meet, and nothing is worth moving.
const LEAST_BUSY_PERCENT: u8 = 70;

/// A patch can take about this much of a small machine, so a smaller difference would only change sides.
const LEAST_DIFFERENCE_PERCENT: u8 = 25;

/// One user's senders decide nothing for another's.
type UsersPatch = (Option<Arc<str>>, Cell);

#[derive(Default)]
pub(super) struct Relief(Mutex<State>);

#[derive(Default)]
struct State {
    /// The patch of the latest batch, and when one of another patch last came.
    latest: Option<UsersPatch>,
    had_several: Option<Instant>,
    given: Vec<(UsersPatch, AddressMark, Instant)>,
}

impl Relief {
    /// What to tell the sender of a batch with these `hints`, if the gateway has this `load`.
    pub(super) fn steer(
        &self,
        user: Option<Arc<str>>,
        hints: Hints,
        load: f64,
    ) -> Option<Steering> {
        let (patch, busy_percent) = ((user, hints.patch?), (100.0 * load).round() as u8);
        let is_better = |other: &Alternative| {
            busy_percent >= LEAST_BUSY_PERCENT
                && busy_percent.saturating_sub(other.busy_percent) >= LEAST_DIFFERENCE_PERCENT
        };
        let better = hints.alternative.filter(is_better).map(|other| other.gateway);
        Some(Steering { busy_percent, detour: self.0.lock().detour_of(patch, better) })
    }
}

impl State {
    fn detour_of(&mut self, patch: UsersPatch, better: Option<AddressMark>) -> Option<AddressMark> {
        let now = Instant::now();
        self.given.retain(|&(.., at)| now - at < TIME_TO_MOVE_A_PATCH);
        if let Some(&(_, gateway, _)) = self.given.iter().find(|(given, ..)| *given == patch) {
            return Some(gateway);
        }
        if self.latest.replace(patch.clone()).is_some_and(|before| before != patch) {
            self.had_several = Some(now);
        }
        // A patch that fills a gateway by itself would fill the next one too.
        self.had_several.filter(|&at| now - at < TIME_TO_MOVE_A_PATCH)?;
        let better =
            better.filter(|_| self.given.last().is_none_or(|&(.., at)| now - at >= PERIOD))?;
        metrics::counter!("skyweave_patches_given_away_total").increment(1);
        self.given.push((patch, better, now));
        Some(better)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What each of `batches` is told. Each has a user, a patch, and another gateway's mark and load.
    fn detours(busy_percent: u8, batches: &[(&str, u64, u64, u8)]) -> Vec<Option<u64>> {
        let relief = Relief::default();
        let steer = |&(user, patch, other, load): &(&str, u64, u64, u8)| {
            let alternative = Some(Alternative { gateway: AddressMark(other), busy_percent: load });
            let hints = Hints { patch: Cell::new(6, patch).ok(), alternative, ..Hints::default() };
            let steering =
                relief.steer(Some(user.into()), hints, f64::from(busy_percent) / 100.0).unwrap();
            assert_eq!(steering.busy_percent, busy_percent);
            steering.detour.map(|AddressMark(mark)| mark)
        };
        batches.iter().map(steer).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_busy_gateway_sends_all_of_one_patch_to_one_place_and_keeps_the_rest() {
        let batches = [
            ("ada", 1, 7, 20),
            ("ada", 2, 7, 20),
            ("ada", 2, 8, 99),
            ("ada", 3, 7, 20),
            ("vera", 2, 7, 20),
        ];
        assert_eq!(detours(90, &batches), [None, Some(7), Some(7), None, None]);
    }

    #[tokio::test(start_paused = true)]
    async fn nothing_moves_if_the_gateway_has_room_or_no_other_has_or_it_has_one_patch() {
        for (busy_percent, second_patch, elsewhere) in [(60, 2, 0), (100, 2, 80), (100, 1, 0)] {
            let batches = [1, second_patch].map(|patch| ("ada", patch, 7, elsewhere));
            assert_eq!(detours(busy_percent, &batches), [None, None]);
        }
    }
}
