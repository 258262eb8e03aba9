//! Becoming the steward, and staying it.
//!
//! The office is held in the log itself: a steward beats, and whoever hears no beat for a while
//! claims the next term. A claim that comes too soon costs only the old steward's unfinished work,
//! for from then on its entries are void.
//!
//! A process that reaches few nodes, or no copy of some segment, may be the one that is cut off. So it
//! beats seldom enough for another to claim the office, and is itself slower still to claim it. If the
//! nodes are really down, each process soon finds that it is no better placed, and the steward stays.
//!
//! Greetings may arrive where larger calls do not. So a steward whose work keeps failing on several
//! nodes offers the office in the same way. It does that only seldom, for the nodes may be at fault.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use skyweave_error::{Error, Result};
use skyweave_ledger::{Beat, Decision, Entry, Term};
use tokio::time::{Instant, sleep};

use super::{Shift, Steward};

const BEATS_PER_LEASE: u64 = 6;

const BEATS_MISSED_BEFORE_A_CLAIM: u64 = 3;

/// How many beats in a row a steward leaves out while it may be cut off, and how many a process
/// that may be cut off must have missed before it claims the office.
const BEATS_LEFT_OUT_WHEN_CUT_OFF: u64 = 5;
const BEATS_MISSED_WHEN_CUT_OFF: u64 = 10;

/// A process that has offered the office because its work failed does not do so again for this long,
/// and is slow to claim it. So the office comes to rest if the work fails for every process.
const FAILURE_COUNTS_FOR: Duration = Duration::from_secs(600);

/// When this process last offered the office because its work failed.
#[derive(Default)]
struct Failure(Option<Instant>);

impl Failure {
    fn is_recent(&self) -> bool {
        self.0.is_some_and(|at| at.elapsed() < FAILURE_COUNTS_FOR)
    }
}

impl Steward {
    /// Is the steward whenever no other process is, for as long as this one lives.
    pub(crate) async fn stand_by(&self, has_greeted: impl Fn() -> bool, is_in_office: &AtomicBool) {
        let (mut seen, mut silent_seconds) = (Term::default(), 0);
        let (mut failure, mut was_silent_before) = (Failure::default(), false);
        loop {
            sleep(Duration::from_secs(1)).await;
            // Until it has greeted the nodes, this process can't tell a ledger that has lost entries.
            if !has_greeted() {
                continue;
            }
            let term = self.roster.ledger.known().term;
            // A steward whose work fails falls silent once. One that is cut off does so again and again.
            let has_broken_silence =
                term != seen && silent_seconds / self.beat_seconds() >= BEATS_MISSED_BEFORE_A_CLAIM;
            was_silent_before =
                term.number == seen.number && (was_silent_before || has_broken_silence);
            silent_seconds = if term == seen { silent_seconds + 1 } else { 0 };
            seen = term;
            let missed = silent_seconds / self.beat_seconds();
            let is_vacant = missed >= BEATS_MISSED_WHEN_CUT_OFF
                || (missed >= BEATS_MISSED_BEFORE_A_CLAIM
                    && (was_silent_before || !failure.is_recent())
                    && self.roster.is_well_placed());
            if (is_vacant || seen.steward.is_none()) && self.claim(&seen).await.is_ok() {
                let term = seen.number + 1;
                tracing::info!(term, "became the steward");
                is_in_office.store(true, Relaxed);
                let shift = Shift::new(self, term);
                tokio::select! {
                    biased;
                    () = self.keep_beating(&shift, &mut failure) => {
                        tracing::info!(term, "is the steward no longer");
                    }
                    () = self.keep_folding() => {}
                    () = self.keep_sweeping(term) => {}
                    () = shift.work() => {}
                }
                is_in_office.store(false, Relaxed);
            }
        }
    }

    async fn claim(&self, seen: &Term) -> Result<()> {
        if self.roster.latest().await?.term != *seen {
            return Err(Error::conflict("the steward has been heard from"));
        }
        self.roster.record(&Entry::Claim(self.name.clone(), seen.clone())).await.map(drop)
    }

    /// Ends when the term does. Each beat counts for one wait, however long that really took, so a
    /// pause or a jump of the clock cannot hurry anything towards collection.
    async fn keep_beating(&self, shift: &Shift<'_>, failure: &mut Failure) {
        let (term, seconds) = (shift.term, self.beat_seconds());
        let beat = Decision::Beat(self.beat(seconds, BEATS_PER_LEASE * seconds));
        let (mut left_out, mut is_offering) = (0, false);
        loop {
            sleep(Duration::from_secs(seconds)).await;
            if shift.is_thwarted.load(Relaxed) && !failure.is_recent() {
                tracing::warn!(
                    "the steward's work keeps failing, so another gateway may take over"
                );
                (*failure, is_offering) = (Failure(Some(Instant::now())), true);
            }
            match self.roster.latest().await {
                Ok(state) if state.term.number != term => return,
                Ok(_)
                    if left_out < BEATS_LEFT_OUT_WHEN_CUT_OFF
                        && (is_offering || !self.roster.is_well_placed()) =>
                {
                    left_out += 1;
                }
                Ok(_) => {
                    (left_out, is_offering) = (0, false);
                    let _ = self.roster.record(&Entry::decide(term, beat.clone())).await;
                }
                Err(error) => tracing::warn!(%error, "the steward cannot beat"),
            }
        }
    }

    pub(super) fn beat(&self, seconds: u64, lease_seconds: u64) -> Beat {
        let retention_seconds = self.upkeep.keep_versions.as_secs_f64().ceil() as u64;
        Beat { seconds, lease_seconds, retention_seconds }
    }

    fn beat_seconds(&self) -> u64 {
        (self.upkeep.collect_after.as_secs() / BEATS_PER_LEASE).max(1)
    }
}
