//! The steward: it repairs, recuts, moves and collects. No request ever waits for it.
//!
//! Each round looks at the ledger and the disks afresh, so a steward that dies leaves nothing to
//! be taken over but garbage. What to do is decided in [`plan`]. The other modules write the new
//! segments, and only then propose an entry, which is void if what it assumed no longer holds.
//!
//! Repair has rounds, and merging goes on beside them, so repair never waits for merging.

mod collecting;
mod deciding;
mod errands;
mod office;
mod pipeline;
mod plan;
mod proving;
mod purging;
mod recutting;
mod repairing;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_error::Result;
use skyweave_ledger::{Decision, Doubt, Entry, NodeId, OwnerId, State, Status, Version};
use skyweave_runtime::Workers;
use skyweave_sky::TilingPolicy;
use tokio::time::{Instant, sleep};

pub(crate) use self::errands::errand;
use self::pipeline::Pipeline;
use self::plan::{Mood, Noticed, Scene, Urgency, Weights};
pub(crate) use self::proving::prove_old_packs;
use self::purging::Purging;
use self::recutting::Recutting;
use self::repairing::Repairs;
use crate::Upkeep;
use crate::view::census::{Census, Finding};
use crate::view::keys::Keys;
use crate::view::roster::Roster;

/// Between rounds that found nothing to do.
const IDLE_REST: Duration = Duration::from_secs(1);

/// The steward shares a machine, so it rests this many times as long as it took to plan.
const REST_PER_PLANNING: u32 = 10;

/// Cells are seldom in the wrong place, so looking for any gets only this part of its time.
const REST_PER_REARRANGING: u32 = 100;

/// Moves that are made in haste get this long to show their effect, before any more.
const REST_AFTER_A_RELIEF: Duration = Duration::from_secs(30);

/// A process that is the steward whenever no other is.
pub(crate) struct Steward {
    pub(crate) name: String,
    pub(crate) roster: Arc<Roster>,
    pub(crate) keys: Arc<Keys>,
    pub(crate) workers: Workers,
    pub(crate) upkeep: Upkeep,
    pub(crate) tiling: TilingPolicy,
}

/// One term's work, and what repair and merging tell each other.
struct Shift<'a> {
    steward: &'a Steward,
    term: u64,
    /// The rounds of repair keep this up to date.
    census: tokio::sync::Mutex<Census>,
    noticed: Mutex<Noticed>,
    weights: Arc<Mutex<Weights>>,
    next_entry: Mutex<Instant>,
    /// What the last round of repair came to.
    repairs: Mutex<Repairs>,
    pipeline: Pipeline,
    /// The nodes on which merging was far behind, when that was last planned.
    behind: Mutex<Vec<NodeId>>,
    /// Whether so much of the work fails that this process may be to blame.
    is_thwarted: AtomicBool,
}

/// How long the planning of a round has taken, which the steward makes up for by resting.
#[derive(Default)]
struct Planning(Duration);

impl Planning {
    /// Rests after a round, whose `outcome` says whether there is more to do.
    async fn rest_after(&mut self, outcome: Result<bool>) {
        let is_busy = outcome.unwrap_or_else(|error| {
            tracing::warn!(%error, "the steward's round failed");
            false
        });
        let rest = if is_busy { IDLE_REST / 20 } else { IDLE_REST };
        sleep(rest + std::mem::take(&mut self.0) * if is_busy { 1 } else { REST_PER_PLANNING })
            .await;
    }
}

impl<'a> Shift<'a> {
    fn new(steward: &'a Steward, term: u64) -> Self {
        let (census, noticed, repairs, pipeline, behind, is_thwarted) = Default::default();
        let (weights, next_entry) = (Arc::default(), Mutex::new(Instant::now()));
        Self {
            steward,
            term,
            census,
            noticed,
            weights,
            next_entry,
            repairs,
            pipeline,
            behind,
            is_thwarted,
        }
    }

    async fn work(&self) {
        tokio::join!(self.keep_repairing(), self.keep_merging());
    }

    async fn keep_repairing(&self) {
        let (mut planning, mut next_rearranging) = (Planning::default(), Instant::now());
        loop {
            let outcome = self.round_of_repair(&mut planning, &mut next_rearranging).await;
            planning.rest_after(outcome).await;
        }
    }

    /// Makes some of the copies and the moves that are most needed, and says whether there were any.
    async fn round_of_repair(
        &self,
        planning: &mut Planning,
        next_rearranging: &mut Instant,
    ) -> Result<bool> {
        let repaired = async {
            let state = self.look().await?;
            let lease = self.steward.roster.lease(&state);
            Ok((self.repair(planning, &state).await?, state, lease))
        };
        let repaired: Result<_> = repaired.await;
        *self.repairs.lock() = repaired.as_ref().map_or(Repairs::default(), |of| of.0);
        let (Repairs { is_repairing, is_urgent, .. }, state, _lease) = repaired?;
        if is_urgent || Instant::now() < *next_rearranging {
            return Ok(is_repairing);
        }
        let mood = if !self.behind.lock().is_empty() {
            Mood::Behind
        } else if is_repairing {
            Mood::Repairing
        } else {
            Mood::Calm
        };
        let (began, weights) = (Instant::now(), self.weights.clone());
        let plan = move |scene: &Scene| plan::rearrange(scene, &mut weights.lock(), mood);
        let decisions = self.plan(planning, &state, plan).await?;
        if decisions.is_empty() {
            let rest = began.elapsed() * REST_PER_REARRANGING;
            *next_rearranging = began + rest.min(self.steward.upkeep.collect_after / 4);
            return Ok(is_repairing);
        }
        for decision in decisions {
            self.decide(decision).await?;
        }
        if mood == Mood::Behind {
            *next_rearranging = began + REST_AFTER_A_RELIEF;
        }
        Ok(true)
    }

    /// The latest state, with the census brought up to it.
    async fn look(&self) -> Result<State> {
        let Steward { roster, workers, upkeep, .. } = self.steward;
        // In this order, no node counts as answering unless the ledger has all that it has heard of.
        let sightings = roster.sightings();
        let state = roster.latest().await?;
        let mut census = self.census.lock().await;
        census.update(roster, workers, &sightings, &state, upkeep.collect_after / 4).await?;
        self.is_thwarted.store(errands::are_thwarted(&state.members, &census, &sightings), Relaxed);
        self.write_off(&mut census, &state).await?;
        prove_old_packs(roster, &state, &mut census).await;
        Ok(state)
    }

    /// Tells the ledger of the nodes that are no longer expected back. What they have committed is
    /// about to be repaired, and what they have only staged must then not count either.
    async fn write_off(&self, census: &mut Census, state: &State) -> Result<()> {
        let Steward { roster, upkeep, .. } = self.steward;
        let is_gone = |&node: &NodeId| {
            let Finding { absence, is_written_off, .. } = census.of(node);
            !is_written_off
                && state.members.status(node) != Status::Left
                && absence.as_ref().is_some_and(|(_, since)| since.elapsed() >= upkeep.repair_after)
        };
        let gone: Vec<_> = state.members.iter().map(|(node, _)| node).filter(is_gone).collect();
        roster.doubt(state.clone(), gone.iter().copied().map(Doubt::Silent).collect()).await?;
        gone.into_iter().for_each(|node| census.of_mut(node).is_written_off = true);
        Ok(())
    }

    /// Works out a plan on a thread that gives way to requests.
    async fn plan<T: Send + 'static>(
        &self,
        planning: &mut Planning,
        state: &State,
        plan: impl FnOnce(&Scene) -> T + Send + 'static,
    ) -> Result<T> {
        let Steward { upkeep, tiling, workers, .. } = self.steward;
        let (state, census) = (state.clone(), self.census.lock().await.clone());
        let now = Instant::now();
        let scene = Scene { state, census, now, upkeep: *upkeep, tiling: *tiling };
        let planned = workers.in_background(move || Ok(plan(&scene))).await;
        planning.0 += now.elapsed();
        planned
    }
}

impl Steward {
    /// Merges small segments and frees all garbage, for a caller who knows that no other process
    /// has work under way. A store that needs neither is not written to.
    /// No batch that was retracted by the version `purged` has left any rows. This moves that on if it can.
    pub(crate) async fn tidy_alone(&self, purged: &mut Version) -> Result<State> {
        let (state, mut recutting) = (self.roster.call_roll().await?, Recutting::default());
        recutting.purging = Purging::after(*purged);
        let is_due = plan::is_untidy(&state)
            || self.roster.ledger.due_for_folding(self.upkeep.least_fold_bytes).is_some()
            || !recutting.purging.next_due(self, &state).await?.is_empty();
        let shift = match is_due {
            true => Some(self.merge_all(state.clone(), Urgency::Tidying, &mut recutting).await?),
            false => None,
        };
        if recutting.purging.is_done(&state) {
            *purged = state.calendar.horizon;
        }
        let Some(shift) = shift else { return Ok(state) };
        let state = shift.decide(Decision::Beat(self.beat(1, 0))).await?;
        let state = self.see_replacements(shift.term, state).await?;
        self.fold().await.map(|_| state)
    }

    /// Merges the small segments of an embedded store's `catalog`, if there are enough. Other calls and other
    /// processes may still be reading the old ones, so those stay until they are collected.
    pub(crate) async fn merge_while_in_use(&self, catalog: OwnerId) -> Result<()> {
        if plan::is_worth_merging(&self.roster.ledger.known(), catalog) {
            let state = self.roster.call_roll().await?;
            let urgency = Urgency::InUse(catalog, state.version());
            self.merge_all(state, urgency, &mut Recutting::default()).await?;
        }
        Ok(())
    }

    /// Rewrites the segments of an embedded store that have expired rows, while others may be using it.
    /// Says whether there were any.
    pub(crate) async fn purge_while_in_use(&self) -> Result<bool> {
        let (state, mut recutting) = (self.roster.call_roll().await?, Recutting::default());
        if recutting.purging.next_due(self, &state).await?.is_empty() {
            return Ok(false);
        }
        self.merge_all(state, Urgency::Tidying, &mut recutting).await.map(|_| true)
    }

    /// Takes the office, and merges until nothing is left to merge.
    async fn merge_all(
        &self,
        state: State,
        urgency: Urgency,
        recutting: &mut Recutting,
    ) -> Result<Shift<'_>> {
        let term = self.roster.record(&Entry::Claim(self.name.clone(), state.term)).await?.term;
        let shift = Shift::new(self, term.number);
        loop {
            let state = shift.look().await?;
            if shift.recut(recutting, state, urgency).await? == 0 {
                return Ok(shift);
            }
        }
    }
}
