//! Five real members and their clients under faults, all from one seed.
//!
//! The network, the disks and the clock are models. `CONSENSUS_SEEDS=0..20000` chooses the seeds,
//! and a single one, as in `CONSENSUS_SEEDS=17`, is replayed with all that its members log.

#![allow(clippy::unwrap_used, clippy::expect_used, clippy::panic)]

mod clients;
mod disks;
mod faults;
mod folders;
mod leaders;
mod replacements;
mod schedules;
mod story;
mod world;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use self::story::{Report, play};

/// A fault that breaks one of the rules, which the simulation must then notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Planted {
    VotesBeforeItHasCaughtUp,
    KeepsItsIdentity,
    HearsOnlyFour,
    BeginsFromAnyDisk,
    ForgetsReplacements,
    KeepsOldChangesOfVoters,
    MissesLostFiles,
    IgnoresChecksums,
    NeverMends,
    SkipsSync,
    AcknowledgesUnsaved,
    ServesUncommitted,
    ReadsWithoutAQuorum,
    ReusesAContext,
    AppendsEveryCopy,
    ForgetsWhatWasTrimmed,
    TakesDoubtForRefusal,
}

thread_local! {
    static PLANTED: Cell<Option<Planted>> = const { Cell::new(None) };
}

pub(crate) fn is_planted(fault: Planted) -> bool {
    PLANTED.get() == Some(fault)
}

/// Plays the seeds on every core, and hands each report to `goes_on`.
fn play_all(
    seeds: Range<u64>,
    planted: Option<Planted>,
    goes_on: impl Fn(u64, Report) -> bool + Sync,
) {
    let next = AtomicU64::new(seeds.start);
    let work = || {
        PLANTED.set(planted);
        while let Some(seed) =
            Some(next.fetch_add(1, Ordering::Relaxed)).filter(|of| *of < seeds.end)
        {
            if !goes_on(seed, play(seed)) {
                next.store(seeds.end, Ordering::Relaxed);
            }
        }
    };
    std::thread::scope(|threads| {
        for _ in 0..std::thread::available_parallelism().unwrap().get().min(8) {
            threads.spawn(work);
        }
    });
}

#[test]
fn no_seed_breaks_a_promise() {
    let seeds = std::env::var("CONSENSUS_SEEDS").unwrap_or("0..900".into());
    let seeds = match seeds.split_once("..") {
        Some((first, end)) => first.parse().unwrap()..end.parse().unwrap(),
        None => {
            tracing_subscriber::fmt()
                .with_timer(world::Clock)
                .with_target(false)
                .with_ansi(false)
                .init();
            seeds.parse().unwrap()..seeds.parse::<u64>().unwrap() + 1
        }
    };
    let (failures, totals) = (Mutex::new(BTreeMap::new()), Mutex::new(BTreeMap::new()));
    play_all(seeds.clone(), None, |seed, Report { violations, counts, .. }| {
        for (what, count) in counts {
            let mut totals = totals.lock();
            let sum = totals.entry(what).or_insert(0);
            *sum = if what.starts_with("longest") { count.max(*sum) } else { *sum + count };
        }
        let mut failures = failures.lock();
        failures.extend(violations.into_iter().next().map(|violation| (seed, violation)));
        failures.len() < 20
    });
    let (failures, totals) = (failures.into_inner(), totals.into_inner());
    println!("{totals:#?}");
    assert!(failures.is_empty(), "{failures:#?}");
    let check_some_seed_had = |what: &str| {
        assert!(totals.get(what).is_some_and(|count| *count > 0), "no seed had {what}");
    };
    if seeds.start <= 600 && seeds.end >= 900 {
        ["prompt blows", "blows after a slow spell"].into_iter().for_each(check_some_seed_had);
    }
    if seeds.end - seeds.start >= 600 {
        for what in [
            "acknowledged",
            "in doubt",
            "refused",
            "checkpoints read",
            "epochs",
            "old machines",
            "cold starts with only old addresses",
            "replacements that a member missed",
            "folders without their newest files",
            "late links",
        ] {
            check_some_seed_had(what);
        }
    }
}

#[test]
fn a_seed_gives_the_same_run_every_time() {
    (0..4).for_each(|seed| assert_eq!(play(seed), play(seed)));
}

/// Finds a seed in which the fault does the harm that its rule is there to prevent.
fn is_caught(planted: Planted, harms: &[&str]) {
    let caught = Mutex::new(BTreeMap::new());
    play_all(0..4000, Some(planted), |seed, report| {
        let violation =
            report.violations.into_iter().find(|of| harms.iter().any(|harm| of.contains(harm)));
        let mut caught = caught.lock();
        caught.extend(violation.map(|violation| (seed, violation)));
        caught.is_empty()
    });
    let (seed, violation) = caught.into_inner().pop_first().expect("no seed noticed");
    println!("{planted:?}: seed {seed}: {violation}");
}

const LOSS: &[&str] = &["a fork", "is lost", "has gone back", "which was taken"];
const STALE_PIN: &[&str] = &["a pin gave"];

macro_rules! catches {
    ($($test:ident: $fault:ident => $harms:expr,)*) => {$(
        #[test]
        fn $test() {
            is_caught(Planted::$fault, $harms);
        }
    )*};
}

catches! {
    catches_a_vote_before_catching_up: VotesBeforeItHasCaughtUp => &["before it has caught up"],
    catches_an_identity_that_is_kept: KeepsItsIdentity => LOSS,
    catches_a_cold_start_on_four_disks: HearsOnlyFour => LOSS,
    catches_a_cold_start_from_an_older_disk: BeginsFromAnyDisk => LOSS,
    catches_a_cold_start_that_counts_a_replaced_machine: ForgetsReplacements => LOSS,
    catches_a_catch_up_that_forgets_a_replacement: KeepsOldChangesOfVoters => LOSS,
    catches_lost_files_that_pass_for_a_sound_disk: MissesLostFiles => LOSS,
    catches_checksums_that_are_ignored: IgnoresChecksums => &["is damaged"],
    catches_damage_that_is_never_mended: NeverMends => &["never mended"],
    catches_a_write_that_is_not_synced: SkipsSync => LOSS,
    catches_an_acknowledgement_before_the_sync: AcknowledgesUnsaved => LOSS,
    catches_an_entry_that_is_served_uncommitted: ServesUncommitted => LOSS,
    catches_a_read_without_a_quorum: ReadsWithoutAQuorum => STALE_PIN,
    catches_a_context_that_is_used_twice: ReusesAContext => STALE_PIN,
    catches_an_entry_that_is_appended_twice: AppendsEveryCopy => &["in the log twice"],
    catches_a_late_copy_of_a_trimmed_entry: ForgetsWhatWasTrimmed => &["in the log twice"],
    catches_a_doubt_that_passes_for_a_refusal: TakesDoubtForRefusal => &["refused"],
}
