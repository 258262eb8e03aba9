//! A whole cluster under faults, on one thread and from one seed.
//!
//! The nodes, the gateways with their steward, the ledger's members and the client's retries are the
//! production code. The network, the disks and the clocks are models. The same seed
//! always gives the same run, so whatever a checker finds can be looked at again, with a trace:
//!
//! ```sh
//! make simulate SEEDS=0..10000
//! make simulate SEEDS=4711
//! ```

#![expect(clippy::expect_used, reason = "a simulator that is itself at fault should stop")]

mod asked;
mod backlog;
mod checkers;
mod cluster;
mod dice;
mod disks;
mod extras;
mod faults;
mod history;
mod holdups;
mod ledger;
mod links;
mod network;
mod peak;
mod process;
mod racing;
mod requests;
mod routes;
mod setup;
mod stars;
mod statements;
mod story;
mod strain;
mod tally;
mod trace;
mod workload;
mod world;

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use parking_lot::Mutex;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;

pub use crate::backlog::Work;
pub use crate::checkers::Promise;
use crate::dice::Dice;
pub use crate::peak::{Blow, Night};
pub use crate::racing::{MOST_CHANGES_AHEAD, Race};
pub use crate::setup::{
    FIRST_LARGE_SEED, SEEDS_SHORT_OF_RACKS, SEEDS_WITH_A_WRONG_RACK, SEEDS_WITH_OBJECTS,
    SEEDS_WITH_OVERTAKING, SEEDS_WITH_RETENTION, SEEDS_WITH_SURVEYS, SEEDS_WITH_TURNS,
    SEEDS_WITH_WITHDRAWALS,
};
pub use crate::strain::{Strain, Toll};
pub use crate::trace::Outcome;
use crate::trace::Trace;

/// A bug that is planted from outside the production code, to show that the checkers can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Bug {
    /// The disks say that they have synced a file, and have not.
    SkipsSync,
    /// Now and then a batch is acknowledged before it is committed.
    AcknowledgesEarly,
    /// Now and then a node is sent one unit fewer than was planned.
    DropsUnit,
    /// A gateway takes it that nothing has changed since it routed a visit.
    TrustsOldPairs,
    /// A node vouches for copies that it has not yet passed on.
    VouchesEarly,
    /// A commit does not say when its copies were made.
    CommitsLostCopies,
    /// Nor does a merge.
    MergesIntoLostCopies,
    /// A page of a catalog's history that is cut short says that it reaches the latest version.
    SkipsPages,
    /// A group does not say when the copies of its log segment were made.
    GroupsLostCopies,
    /// Nor does a flush.
    FlushesIntoLostCopies,
    /// Nodes are not told which batches of a log segment are void.
    ShowsVoidRows,
    /// A flush leaves one of its log segments in the tail.
    FlushKeepsLog,
    /// A match reads only the log segments that have rows at home in the left rows' cell.
    IgnoresNearbyLogs,
    /// A match does without the newest log segment, as a node might whose cache went by version.
    ForgetsNewestLog,
    /// Now and then a group whose entry has landed is taken to have been refused.
    RefusesDoubtedGroup,
    /// A look-up is taken to hold however many records have been filed since.
    TrustsOldLookup,
    /// One file of each search of an index passes for empty.
    SkipsKeyFile,
    /// A match with the objects is taken to hold whatever has been founded since.
    TrustsOldObjects,
    /// Nodes are not told how to turn a log segment's numbers into the ids of objects.
    ShowsObjectNumbers,
    /// A batch leaves those that it replaces in place.
    KeepsReplaced,
    /// New columns are taken although others were added since they were worked out.
    TrustsOldColumns,
    /// A node does not say how far it has seen the ledger go.
    ForgetsHighestPosition,
    /// Gateways take batches with too few racks, though nobody has accepted the weaker promise.
    AssumesWeakerPromise,
}

impl Bug {
    /// The kind of entry that does not say when its copies were made.
    fn forgets_when(self) -> Option<holdups::Kind> {
        match self {
            Self::CommitsLostCopies => Some(holdups::Kind::Commit),
            Self::MergesIntoLostCopies => Some(holdups::Kind::Merge),
            Self::GroupsLostCopies => Some(holdups::Kind::Group),
            Self::FlushesIntoLostCopies => Some(holdups::Kind::Flush),
            _ => None,
        }
    }
}

/// Runs one seed. With a `filter` such as `info`, it prints what every process logs.
pub fn run(seed: u64, bug: Option<Bug>, filter: Option<&str>) -> Outcome {
    traced(seed, filter, |trace| story::Story::tell(&world::World::new(seed, bug, trace)))
}

/// Plays a `night` that a `blow` strikes. Gives the waits of the visits after it too, shortest first.
/// That of a visit which failed is [`u64::MAX`].
pub fn run_peak(seed: u64, night: Night, blow: Blow, filter: Option<&str>) -> (Outcome, Vec<u64>) {
    let mut waits_ms = Vec::new();
    let play =
        |trace| waits_ms = peak::play(&world::World::at_peak(seed, night, trace), night, blow);
    let outcome = traced(seed, filter, play);
    waits_ms.sort_unstable();
    (outcome, waits_ms)
}

/// Has a camera send so many `visits`, all at once if they are a backlog, and says what that cost.
pub fn run_backlog(seed: u64, visits: usize, is_backlog: bool) -> (Outcome, Work) {
    let mut work = Work::default();
    let play = |trace| {
        work = backlog::play(&world::World::of_limited_capacity(seed, trace), visits, is_backlog);
    };
    (traced(seed, None, play), work)
}

/// Plays so many live `visits` of that camera to gateways which all try to be rid of its patches.
pub fn run_with_busy_gateways(seed: u64, visits: usize) -> (Outcome, Work) {
    let mut work = Work::default();
    let play = |trace| {
        work = backlog::play(&world::World::of_busy_gateways(seed, trace), visits, false);
    };
    (traced(seed, None, play), work)
}

/// Plays a night of whole visits under a `strain`, and says what they cost.
pub fn run_strained(seed: u64, strain: Strain) -> (Outcome, Toll) {
    let mut toll = Toll::default();
    let play = |trace| toll = strain::play(&world::World::for_whole_visits(seed, trace), strain);
    (traced(seed, None, play), toll)
}

/// Has withdrawals, upserts and plain batches race for one catalog. If it `has_deaths`, callers and gateways die meanwhile.
pub fn run_race(seed: u64, has_deaths: bool) -> (Outcome, Race) {
    let mut race = Race::default();
    let play = |trace| {
        race = racing::play(&world::World::at_peak(seed, Night::WholeVisits, trace), has_deaths);
    };
    (traced(seed, None, play), race)
}

fn traced(seed: u64, filter: Option<&str>, play: impl FnOnce(Arc<Trace>) + Send) -> Outcome {
    let trace = Arc::new(Trace::default());
    let tell = || {
        let _printing = filter.map(|filter| {
            let format = tracing_subscriber::fmt().with_ansi(false).with_target(false);
            let printer =
                format.with_timer(TrueTime(trace.clone())).with_env_filter(EnvFilter::new(filter));
            tracing::subscriber::set_default(printer.finish())
        });
        let ids = Dice::new(!seed);
        skyweave_store::draw_ids_from(move || ids.id());
        play(trace.clone());
    };
    // The reference divides its work among the threads of the pool that it is called from.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().expect("a thread can start");
    if catch_unwind(AssertUnwindSafe(|| pool.install(tell))).is_err() {
        trace.violate(Promise::Composure, "the simulator panicked");
    }
    trace.outcome()
}

/// Runs each of `seeds`, on this many threads.
pub fn run_all(seeds: Range<u64>, bug: Option<Bug>, threads: usize) -> BTreeMap<u64, Outcome> {
    let (seeds, outcomes) = (Mutex::new(seeds), Mutex::new(BTreeMap::new()));
    let work = || {
        for seed in std::iter::from_fn(|| seeds.lock().next()) {
            let outcome = run(seed, bug, None);
            outcomes.lock().insert(seed, outcome);
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    outcomes.into_inner()
}

/// For each thing that is counted: in how many runs it happened, and how often in all.
pub fn reach<'a>(
    outcomes: impl Iterator<Item = &'a Outcome>,
) -> BTreeMap<&'static str, (u64, u64)> {
    let mut reach: BTreeMap<_, (u64, u64)> = BTreeMap::new();
    for (what, &times) in outcomes.flat_map(|outcome| &outcome.counts) {
        let (runs, total) = reach.entry(*what).or_default();
        (*runs, *total) = (*runs + u64::from(times > 0), *total + times);
    }
    reach
}

struct TrueTime(Arc<Trace>);

impl FormatTime for TrueTime {
    fn format_time(&self, out: &mut Writer<'_>) -> std::fmt::Result {
        write!(out, "{:7} ms", self.0.now_ms())
    }
}
