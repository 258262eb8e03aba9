//! Turning patches of sky away while this gateway is far busier than the others.
//!
//! Senders deal patches out evenly, but processors differ, and so do the patches that fall to each
//! gateway. A visit waits for the fullest. A patch is best turned away with its first batch, for
//! nothing of it is under way here yet. This is the gateway's half of the [steering](skyweave_protocol::Steering).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_error::Result;
use skyweave_protocol::{Hints, turned_away};
use skyweave_sky::Cell;
use tokio::time::Instant;

/// A new patch is turned away if the gateway is so busy, and busier by so much than the others.
/// Below that, bursts seldom meet, and nothing is worth moving.
const FOR_A_NEW_PATCH: Excess = Excess { busy_percent: 40, difference_percent: 15 };

/// One that has been taken costs more to move, because for a moment two gateways have batches of it.
const FOR_AN_OLD_PATCH: Excess = Excess { busy_percent: 75, difference_percent: 25 };

/// Such a patch stays for at least this long, and is new again once none of its batches has come for as long.
const STAY: Duration = Duration::from_secs(2);

/// It goes only if no other has gone for this long, so that the load can show what that has done.
const PERIOD: Duration = Duration::from_millis(500);

struct Excess {
    busy_percent: u8,
    difference_percent: u8,
}

/// One user's senders decide nothing for another's.
type UsersPatch = (Option<Arc<str>>, Cell);

#[derive(Default)]
pub(super) struct Relief(Mutex<State>);

#[derive(Default)]
struct State {
    patches: BTreeMap<UsersPatch, Decision>,
    last_tidied: Option<Instant>,
    last_turned_away: Option<Instant>,
}

/// What all the senders of a patch are told.
#[derive(Clone, Copy)]
struct Decision {
    is_taken: bool,
    made: Instant,
    last_used: Instant,
}

impl Relief {
    /// Refuses a batch with these `hints` if its patch is to go to another gateway, and its sender allows that.
    pub(super) fn check(
        &self,
        user: Option<Arc<str>>,
        hints: Hints,
        busy_percent: u8,
    ) -> Result<()> {
        let Some(patch) = hints.patch else { return Ok(()) };
        let has = |excess: Excess| {
            hints.others_busy_percent.is_some_and(|others| {
                busy_percent >= excess.busy_percent
                    && busy_percent.saturating_sub(others) >= excess.difference_percent
            })
        };
        let is_taken = self.0.lock().takes((user, patch), has);
        if is_taken || hints.others_busy_percent.is_none() { Ok(()) } else { Err(turned_away()) }
    }
}

impl State {
    fn takes(&mut self, patch: UsersPatch, has: impl Fn(Excess) -> bool) -> bool {
        let now = Instant::now();
        let is_in_use = |decision: &Decision| now - decision.last_used < STAY;
        if self.last_tidied.is_none_or(|at| now - at >= STAY) {
            self.patches.retain(|_, decision| is_in_use(decision));
            self.last_tidied = Some(now);
        }
        let before = self.patches.get(&patch).copied().filter(is_in_use);
        // A patch that fills a gateway by itself would fill the next one too.
        let has_several =
            || self.patches.values().filter(|it| it.is_taken && is_in_use(it)).nth(1).is_some();
        let is_taken = match before {
            None => !has(FOR_A_NEW_PATCH),
            Some(Decision { is_taken, made, .. }) => {
                let may_go =
                    now - made >= STAY && self.last_turned_away.is_none_or(|at| now - at >= PERIOD);
                is_taken && !(may_go && has(FOR_AN_OLD_PATCH) && has_several())
            }
        };
        let standing = before.filter(|before| before.is_taken == is_taken);
        if standing.is_none() && !is_taken {
            metrics::counter!("skyweave_patches_given_away_total").increment(1);
            self.last_turned_away = Some(now);
        }
        let made = standing.map_or(now, |it| it.made);
        self.patches.insert(patch, Decision { is_taken, made, last_used: now });
        is_taken
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    /// Whether a batch of this user and patch is taken, if the gateway and the others are so busy.
    fn takes(relief: &Relief, (user, patch): (&str, u64), busy: u8, others: Option<u8>) -> bool {
        let patch = Cell::new(6, patch).ok();
        let hints = Hints { patch, others_busy_percent: others, ..Hints::default() };
        relief.check(Some(user.into()), hints, busy).is_ok()
    }

    #[tokio::test(start_paused = true)]
    async fn all_the_senders_of_a_patch_are_told_what_the_first_was() {
        let relief = &Relief::default();
        assert!(takes(relief, ("ada", 1), 30, Some(0)));
        assert!(takes(relief, ("ada", 1), 100, Some(0)));
        assert!(takes(relief, ("ada", 2), 100, Some(90)));
        assert!(!takes(relief, ("ada", 3), 70, Some(40)));
        assert!(!takes(relief, ("ada", 3), 10, Some(90)));
        assert!(takes(relief, ("vera", 3), 10, Some(90)));
        // Its sender has nowhere else to go.
        assert!(takes(relief, ("ada", 3), 100, None));
        advance(STAY).await;
        assert!(takes(relief, ("ada", 3), 10, Some(90)));
    }

    #[tokio::test(start_paused = true)]
    async fn patches_that_stay_are_turned_away_one_at_a_time_except_for_the_last() {
        let (relief, mut counts) = (&Relief::default(), Vec::new());
        for round in 0..8 {
            let busy = if round == 0 { 0 } else { 100 };
            let is_taken = |&patch: &u64| takes(relief, ("ada", patch), busy, Some(20));
            counts.push((0..3).filter(is_taken).count());
            advance(PERIOD).await;
        }
        assert_eq!(counts, [3, 3, 3, 3, 2, 1, 1, 1]);
    }
}
