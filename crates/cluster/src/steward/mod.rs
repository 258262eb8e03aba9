//! The steward: it repairs, recuts, moves and collects. No request ever waits for it.
//!
//! Each round looks at the ledger and the disks afresh, so a steward that dies leaves nothing to
//! be taken over but garbage. What to do is decided in [`plan`]. The other modules write the new
//! segments, and only then propose an entry, which is void if what it assumed no longer holds.

mod collecting;
mod deciding;
mod errands;
mod office;
mod pace;
mod plan;
mod recutting;
mod repairing;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_error::Result;
use skyweave_ledger::{Decision, Entry, NodeId, State, Version};
use skyweave_sky::TilingPolicy;
use tokio::time::{Instant, sleep};

use self::pace::Pace;
use self::plan::{Mood, Scene};
use self::repairing::Repairs;
use crate::Workers;
use crate::census::Census;
use crate::roster::Roster;

/// Between rounds that found nothing to do.
const IDLE_REST: Duration = Duration::from_secs(1);

/// A round with fewer only keeps up with the night, and the next one need not hurry.
const REWRITES_OF_A_BACKLOG: usize = 32;

/// The steward shares a machine, so it rests this many times as long as it took to plan.
const REST_PER_PLANNING: u32 = 10;

/// Listing every segment, for a census or a sweep, gets only this part of its processor time.
const REST_PER_LISTING: u32 = 50;

/// Cells are seldom in the wrong place, so looking for any gets only this part of its time.
const REST_PER_REARRANGING: u32 = 100;

/// Moves that are made in haste get this long to show their effect, before any more.
const REST_AFTER_A_RELIEF: Duration = Duration::from_secs(30);

/// How the steward keeps a cluster. None of this changes an answer.
#[derive(Clone, Copy, Debug)]
pub struct Upkeep {
    /// The copies on a node that has been silent for this long are made again elsewhere.
    pub repair_after: Duration,
    /// How long garbage stays, in case a process that is out of touch still needs it. A steward
    /// that has been silent for half of this is replaced.
    pub collect_after: Duration,
    /// For how long a version can be asked for after the next was made.
    pub keep_versions: Duration,
    /// A cell splits, and its children scatter, when this many rows a second are read for it.
    pub traffic_per_cell: u64,
    /// The log is not folded into a checkpoint until its entries come to this many bytes.
    pub least_fold_bytes: usize,
}

impl Default for Upkeep {
    fn default() -> Self {
        Self {
            repair_after: Duration::from_secs(120),
            collect_after: Duration::from_secs(60),
            keep_versions: Duration::from_hours(30 * 24),
            // About a quarter of what one slow core can join.
            traffic_per_cell: 10_000_000,
            least_fold_bytes: 1 << 20,
        }
    }
}

/// A process that is the steward whenever no other is.
pub(crate) struct Steward {
    pub(crate) name: String,
    pub(crate) roster: Arc<Roster>,
    pub(crate) workers: Workers,
    pub(crate) upkeep: Upkeep,
    pub(crate) tiling: TilingPolicy,
}

/// One term's work, and what it remembers from round to round.
struct Shift<'a> {
    steward: &'a Steward,
    term: u64,
    census: Census,
    /// The latest version a round ago. A cell with newer rows may be about to get more.
    settled: Version,
    /// What the last census cost.
    listing: Duration,
    next_entry: Mutex<Instant>,
    next_rearranging: Instant,
    recutting: Pace,
    /// The nodes on which merging was far behind, when that was last planned.
    behind: Vec<NodeId>,
    planning: Duration,
}

impl<'a> Shift<'a> {
    fn new(steward: &'a Steward, term: u64) -> Self {
        let (census, settled, listing, recutting, planning) = Default::default();
        let now = Instant::now();
        Self {
            steward,
            term,
            census,
            settled,
            listing,
            next_entry: Mutex::new(now),
            next_rearranging: now,
            recutting,
            behind: Vec::new(),
            planning,
        }
    }

    async fn work(mut self) {
        loop {
            let is_busy = self.round().await.unwrap_or_else(|error| {
                tracing::warn!(%error, "the steward's round failed");
                false
            });
            let planning = std::mem::take(&mut self.planning);
            let rest = if is_busy { IDLE_REST / 20 } else { IDLE_REST };
            sleep(rest + planning * if is_busy { 1 } else { REST_PER_PLANNING }).await;
        }
    }

    /// Does some of whatever is most needed, and says whether there was anything.
    async fn round(&mut self) -> Result<bool> {
        let state = self.look().await?;
        let _lease = self.steward.roster.lease(&state);
        let Repairs { is_repairing, is_urgent, has_last_copies } = self.repair(&state).await?;
        if is_urgent {
            // Cells that visits keep adding to are still merged, or their queries would grow ever slower.
            if !has_last_copies && let Err(error) = self.recut(&state, Version(0), false).await {
                tracing::warn!(%error, "cannot merge");
            }
            return Ok(true);
        }
        let is_recutting = self.recut(&state, self.settled, true).await? >= REWRITES_OF_A_BACKLOG;
        self.settled = state.version();
        let mood = if !self.behind.is_empty() {
            Mood::Behind
        } else if is_repairing {
            Mood::Repairing
        } else {
            Mood::Calm
        };
        let is_rearranging = self.rearrange(&state, mood).await?;
        Ok(is_repairing || is_recutting || is_rearranging)
    }

    async fn rearrange(&mut self, state: &State, mood: Mood) -> Result<bool> {
        let began = Instant::now();
        if began < self.next_rearranging {
            return Ok(false);
        }
        let decisions = self.plan(state, move |scene| plan::rearrange(scene, mood)).await?;
        if decisions.is_empty() {
            let rest = began.elapsed() * REST_PER_REARRANGING;
            self.next_rearranging = began + rest.min(self.steward.upkeep.collect_after / 4);
            return Ok(false);
        }
        for decision in decisions {
            self.decide(decision).await?;
        }
        if mood == Mood::Behind {
            self.next_rearranging = began + REST_AFTER_A_RELIEF;
        }
        Ok(true)
    }

    /// The latest state, with the census brought up to it.
    async fn look(&mut self) -> Result<State> {
        let Steward { roster, workers, upkeep, .. } = self.steward;
        // In this order, no node counts as answering unless the ledger has all that it has heard of.
        let sightings = roster.sightings();
        let state = roster.latest().await?;
        let lasts =
            (self.listing * REST_PER_LISTING).clamp(upkeep.collect_after / 4, upkeep.collect_after);
        let took = self.census.update(roster, workers, &sightings, &state, lasts).await?;
        self.listing = took.unwrap_or(self.listing);
        Ok(state)
    }

    /// Works out a plan on a thread that gives way to requests.
    async fn plan<T: Send + 'static>(
        &mut self,
        state: &State,
        plan: impl FnOnce(&Scene) -> T + Send + 'static,
    ) -> Result<T> {
        let Steward { upkeep, tiling, workers, .. } = self.steward;
        let now = Instant::now();
        let (state, census) = (state.clone(), self.census.clone());
        let scene = Scene { state, census, now, upkeep: *upkeep, tiling: *tiling };
        let planned = workers.in_background(move || Ok(plan(&scene))).await;
        self.planning += now.elapsed();
        planned
    }
}

impl Steward {
    /// Merges small segments and frees all garbage, for a caller who knows that no other process
    /// has work under way. A store that needs neither is not written to.
    pub(crate) async fn tidy_alone(&self) -> Result<State> {
        let state = self.roster.call_roll().await?;
        if !plan::is_untidy(&state)
            && self.roster.ledger.due_for_folding(self.upkeep.least_fold_bytes).is_none()
        {
            return Ok(state);
        }
        let term = self.roster.record(&Entry::Claim(self.name.clone(), state.term)).await?.term;
        let mut shift = Shift::new(self, term.number);
        loop {
            let state = shift.look().await?;
            if shift.recut(&state, state.version(), false).await? == 0 {
                break;
            }
        }
        let state = shift.decide(Decision::Beat(self.beat(1, 0))).await?;
        self.fold().await.map(|()| state)
    }
}
