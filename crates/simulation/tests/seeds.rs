//! Some thousands of seeds keep every promise, reach what they are for, and replay exactly.

#![cfg(test)]

use std::collections::BTreeMap;
use std::ops::Range;
use std::process::Command;

use skyweave_simulation::{
    Blow, Bug, FIRST_LARGE_SEED, MOST_CHANGES_AHEAD, Night, Outcome, Promise, SEEDS_SHORT_OF_RACKS,
    SEEDS_WITH_A_WRONG_RACK, SEEDS_WITH_OBJECTS, SEEDS_WITH_OVERTAKING, SEEDS_WITH_RETENTION,
    SEEDS_WITH_SURVEYS, SEEDS_WITH_TURNS, SEEDS_WITH_WITHDRAWALS, reach, run, run_all, run_peak,
    run_race,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// What must happen in at least so many of 3,300 runs. Most are about half of what is usual.
const REACHED: &[(&str, u64)] = &[
    ("commits", 1650),
    ("commits repeated", 242),
    ("commits otherwise void", 1320),
    ("commits fenced", 55),
    ("changes of columns", 700),
    ("values of added columns checked", 600),
    ("batches replaced", 450),
    ("replacements that came too late", 250),
    ("ingests in doubt", 1650),
    ("ingests unavailable", 990),
    ("ingests in conflict", 1320),
    ("queries answered", 1650),
    ("queries answered in part", 154),
    ("queries refused", 605),
    ("replies that outlasted a lease", 385),
    ("requests that outlasted a lease", 110),
    ("segments fetched", 1320),
    ("merges", 1595),
    ("divisions", 1430),
    ("splits for traffic", 770),
    ("cells moved", 1540),
    ("copies sent home", 1540),
    ("copies made on stand-ins", 1375),
    ("copies mended in place", 770),
    ("copies let go", 1595),
    ("copies collected", 1485),
    ("nodes drained", 880),
    ("expiries", 1100),
    ("folds", 1650),
    ("checkpoints loaded", 990),
    ("decisions of former stewards", 297),
    ("recoveries from harm", 1210),
    ("reports of good health", 1650),
    ("reports of ill health", 1155),
    ("power cuts in mid-write", 330),
    ("stuck disks of the ledger", 275),
    ("old or empty disks of the ledger", 275),
    ("late copies of proposals", 825),
    ("proposals that outlasted their calls", 825),
    ("calls doubled", 440),
    ("one-way partitions", 605),
    ("clock jumps", 495),
    ("old disks", 495),
    ("short outages", 33),
    ("rollbacks", 88),
    ("saves acknowledged", 1595),
    ("saves acknowledged again", 660),
    ("saves in doubt", 1595),
    ("saves unavailable", 1100),
    ("saves in conflict", 1375),
    ("saves cancelled", 77),
    ("commits of saves otherwise void", 715),
    ("saved results checked", 1595),
    ("saved results read at the end", 1210),
    ("saved segments made on nodes", 1100),
    ("saved segments gathered", 1210),
    ("saved segments in no placed cell", 1210),
    ("copies of saved segments changed", 1265),
    ("ingests that met a saved result", 132),
    ("requests of several cells", 825),
    ("requests of divided cells", 275),
    ("failovers of several cells", 495),
    ("failovers of divided cells", 55),
    ("failovers of storing", 715),
    ("statements checked", 1595),
    ("sums checked", 1320),
    ("queries cancelled", 550),
    ("queries past their deadlines", 440),
    ("handovers taken", 1265),
    ("handovers fenced", 66),
    ("orders whose pairs stood", 1100),
    ("orders matched again", 660),
    ("orders that their node could not match", 220),
    ("routes that needed a finer chart", 1100),
    ("copies passed to spares", 440),
    ("copies passed to rack mates", 319),
    ("deliveries with too few copies", 550),
    ("visits relayed after a route", 770),
    ("commits held up", 55),
    ("merges held up", 33),
    ("harms that good health has cleared", 165),
    ("replacements seen", 1595),
    ("groups of several", 800),
    ("logs with void rows", 400),
    ("groups void", 250),
    ("groups held up", 25),
    ("requests for several matches", 800),
    ("flushes of several logs", 1000),
    ("flushes void", 500),
    ("flushes held up", 25),
    ("filings", 1600),
    ("filings void", 500),
    ("key files merged", 1000),
    ("indexes divided", 800),
    ("keys filed after their look-up", 40),
    ("events followed", 412),
    ("retractions followed", 297),
    ("pages cut short", 253),
    ("polls that failed", 308),
    ("followers that met a drop", 352),
];

fn outcomes(seeds: Range<u64>, bug: Option<Bug>) -> BTreeMap<u64, Outcome> {
    run_all(seeds, bug, std::thread::available_parallelism().unwrap().get())
}

fn assert_mostly_breaks(bug: Bug, promise: Promise) {
    assert_breaks(bug, promise, 10, 20);
}

/// A bug that few runs meet needs many seeds. Any change of timing gives each seed another run, so
/// the count among twenty would pass or fail by chance.
fn assert_breaks(bug: Bug, promise: Promise, least: usize, seeds: u64) {
    let outcomes = outcomes(0..seeds, Some(bug)).into_values();
    let broken: Vec<_> = outcomes.filter_map(|outcome| Some(outcome.violation?.0)).collect();
    assert!(broken.iter().filter(|&&first| first == promise).count() >= least, "{broken:?}");
}

#[test]
fn thousands_of_seeds_keep_every_promise_and_reach_what_they_are_for() {
    assert_keep_promises_and_reach(0..3300, REACHED);
}

#[test]
fn clusters_of_two_pods_keep_every_promise_too() {
    let reached = [("pods at the start", 15), ("pods formed later", 2), ("cells moved", 28)];
    assert_keep_promises_and_reach(FIRST_LARGE_SEED..FIRST_LARGE_SEED + 60, &reached);
}

#[test]
fn catalogs_with_objects_keep_every_promise_too() {
    let reached = [
        ("associations of several", 40),
        ("associations void", 40),
        ("rows that joined an object", 40),
        ("objects of receipts checked", 40),
        ("object ids checked", 40),
    ];
    assert_keep_promises_and_reach(
        SEEDS_WITH_OBJECTS.start..SEEDS_WITH_OBJECTS.start + 100,
        &reached,
    );
}

#[test]
fn withdrawals_and_upserts_keep_every_promise_too() {
    let reached = [
        ("withdrawals", 50),
        ("upserts", 50),
        ("withdrawals of unknown ids", 40),
        ("reservations of ids", 30),
        ("hidden rows put apart", 30),
        ("segments of tombstones let go", 40),
    ];
    let first = SEEDS_WITH_WITHDRAWALS.start;
    assert_keep_promises_and_reach(first..first + 120, &reached);
}

#[test]
fn every_racing_change_and_batch_commits_within_a_few_turns_of_others() {
    std::thread::scope(|scope| {
        for (seed, has_deaths) in (0..4).map(|seed| (seed, seed % 2 == 1)) {
            scope.spawn(move || {
                let (outcome, race) = run_race(seed, has_deaths);
                assert_eq!(outcome.violation, None);
                assert_eq!((race.failures, race.turns_left), (0, 0), "seed {seed}");
                let killed = outcome.counts.get("gateways killed in a race").copied().unwrap_or(0);
                assert_eq!(killed, if has_deaths { 2 } else { 0 }, "seed {seed}");
                // A call whose gateway dies queues again at another.
                let places = 1 + killed as usize;
                let most = race.most_ahead_of_a_change.max(race.most_ahead_of_a_batch);
                assert!(most <= places * MOST_CHANGES_AHEAD, "seed {seed}: {race:?}");
            });
        }
    });
}

#[test]
fn objects_that_move_and_are_seeded_merged_and_withdrawn_keep_every_promise_too() {
    let reached = [
        ("objects that moved", 30),
        ("seeds of objects", 20),
        ("seeds of ids in use", 10),
        ("upserts of objects", 20),
        ("merges of objects", 20),
        ("withdrawals of objects", 20),
        ("edits of objects that were void", 15),
    ];
    let first = SEEDS_WITH_SURVEYS.start;
    assert_keep_promises_and_reach(first..first + 60, &reached);
}

#[test]
fn entries_that_are_overtaken_while_they_are_held_up_keep_every_promise_too() {
    let reached = [("filings that overtook", 15), ("resends that overtook", 6)];
    let first = SEEDS_WITH_OVERTAKING.start;
    assert_keep_promises_and_reach(first..first + 60, &reached);
}

#[test]
fn catalogs_that_keep_their_batches_for_seconds_keep_every_promise_too() {
    let reached = [("lapses", 20), ("lapses of filed batches", 10), ("times asked for", 30)];
    let first = SEEDS_WITH_RETENTION.start;
    assert_keep_promises_and_reach(first..first + 80, &reached);
}

#[test]
fn no_batch_goes_early_though_a_rack_with_wrong_clocks_is_cut_off() {
    let reached = [("lapses", 10), ("cuts of the wrong rack", 20)];
    let first = SEEDS_WITH_A_WRONG_RACK.start;
    assert_keep_promises_and_reach(first..first + 40, &reached);
}

#[test]
fn groups_that_queue_for_their_objects_keep_every_promise_too() {
    let reached = [("turns asked for", 8), ("turns ended with no commit", 1)];
    assert_keep_promises_and_reach(SEEDS_WITH_TURNS.start..SEEDS_WITH_TURNS.start + 60, &reached);
}

#[test]
fn no_visit_waits_two_seconds_for_a_rack_that_is_silent_or_half_cut_off() {
    let blows = [Blow::RackFallsSilent, Blow::RackIsNotHeard];
    std::thread::scope(|scope| {
        for (night, blow) in [Night::WholeVisits, Night::Camera]
            .into_iter()
            .flat_map(|night| blows.map(|blow| (night, blow)))
        {
            scope.spawn(move || {
                let (outcome, waits_ms) = run_peak(0, night, blow, None);
                assert_eq!(outcome.violation, None);
                assert!(waits_ms[waits_ms.len() - 1] < 2000, "{night:?}, {blow:?}: {waits_ms:?}");
            });
        }
    });
}

#[test]
fn a_camera_s_groups_soon_leave_a_node_whose_syncs_are_slow() {
    for seed in 0..3 {
        let (outcome, waits_ms) = run_peak(seed, Night::Camera, Blow::SyncsAreSlow, None);
        assert_eq!(outcome.violation, None);
        assert!(waits_ms[waits_ms.len() - 1] < 2000, "seed {seed}: {waits_ms:?}");
    }
}

fn assert_keep_promises_and_reach(seeds: Range<u64>, reached: &[(&str, u64)]) {
    let outcomes = outcomes(seeds, None);
    for (seed, outcome) in &outcomes {
        assert_eq!(outcome.violation, None, "replay it with `make simulate SEEDS={seed}`");
    }
    let reach = reach(outcomes.values());
    for (what, least) in reached {
        let (runs, _) = reach.get(what).copied().unwrap_or_default();
        assert!(runs >= *least, "only {runs} runs had {what}");
    }
}

#[test]
fn a_seed_replays_exactly_in_this_process_and_in_another() {
    let mut hashes = Vec::new();
    for (seed, outcome) in outcomes(300..308, None) {
        assert_eq!(run(seed, None, None), outcome);
        let traced = Command::new(env!("CARGO_BIN_EXE_simulate")).arg(seed.to_string()).output();
        let traced = String::from_utf8(traced.unwrap().stdout).unwrap();
        assert!(traced.ends_with(&format!("hash is {:016x}\n", outcome.hash)));
        assert!(!hashes.contains(&outcome.hash));
        hashes.push(outcome.hash);
    }
}

#[test]
fn a_cluster_that_is_short_of_racks_takes_no_batch() {
    let first = SEEDS_SHORT_OF_RACKS.start;
    assert_keep_promises_and_reach(first..first + 10, &[("ingests", 10)]);
}

#[test]
fn a_gateway_that_assumes_the_weaker_promise_is_caught() {
    assert_mostly_breaks(Bug::AssumesWeakerPromise, Promise::Racks);
}

#[test]
fn a_node_that_forgets_how_far_the_ledger_went_is_caught() {
    assert_mostly_breaks(Bug::ForgetsHighestPosition, Promise::Rollback);
}

#[test]
fn a_disk_that_skips_its_syncs_is_caught() {
    assert_mostly_breaks(Bug::SkipsSync, Promise::Durability);
}

#[test]
fn a_gateway_that_acknowledges_before_it_commits_is_caught() {
    assert_mostly_breaks(Bug::AcknowledgesEarly, Promise::Atomicity);
}

#[test]
fn a_unit_that_is_dropped_is_caught() {
    assert_mostly_breaks(Bug::DropsUnit, Promise::Completeness);
}

#[test]
fn a_gateway_that_trusts_pairs_from_before_a_change_is_caught() {
    assert_breaks(Bug::TrustsOldPairs, Promise::Completeness, 120, 600);
}

#[test]
fn a_node_that_vouches_before_its_copies_are_made_is_caught() {
    assert_breaks(Bug::VouchesEarly, Promise::Durability, 90, 600);
}

#[test]
fn a_commit_that_counts_copies_from_before_a_roll_back_is_caught() {
    assert_breaks(Bug::CommitsLostCopies, Promise::Durability, 8, 40);
}

#[test]
fn a_merge_that_counts_copies_from_before_a_roll_back_is_caught() {
    assert_breaks(Bug::MergesIntoLostCopies, Promise::Durability, 8, 40);
}

#[test]
fn a_follower_that_is_led_past_a_page_is_caught() {
    assert_breaks(Bug::SkipsPages, Promise::Following, 20, 40);
}

#[test]
fn a_group_that_counts_copies_from_before_a_roll_back_is_caught() {
    assert_breaks(Bug::GroupsLostCopies, Promise::Durability, 8, 40);
}

#[test]
fn a_flush_that_counts_copies_from_before_a_roll_back_is_caught() {
    assert_breaks(Bug::FlushesIntoLostCopies, Promise::Durability, 8, 80);
}

#[test]
fn the_rows_of_a_void_batch_in_an_answer_are_caught() {
    assert_breaks(Bug::ShowsVoidRows, Promise::Exactness, 6, 200);
}

#[test]
fn a_flush_that_leaves_its_rows_in_the_tail_too_is_caught() {
    assert_breaks(Bug::FlushKeepsLog, Promise::Exactness, 15, 40);
}

#[test]
fn a_match_that_forgets_that_log_segments_have_no_margin_is_caught() {
    assert_breaks(Bug::IgnoresNearbyLogs, Promise::Completeness, 5, 200);
}

#[test]
fn a_match_that_lacks_the_newest_log_segment_is_caught() {
    assert_breaks(Bug::ForgetsNewestLog, Promise::Completeness, 14, 40);
}

#[test]
fn a_group_that_is_refused_without_proof_is_caught() {
    assert_breaks(Bug::RefusesDoubtedGroup, Promise::Durability, 10, 40);
}

#[test]
fn a_look_up_that_is_trusted_after_its_key_was_filed_is_caught() {
    assert_breaks(Bug::TrustsOldLookup, Promise::Keys, 8, 120);
}

#[test]
fn a_key_file_that_passes_for_empty_is_caught() {
    assert_breaks(Bug::SkipsKeyFile, Promise::Keys, 12, 120);
}

#[test]
fn a_match_with_objects_that_is_trusted_after_a_rivals_founding_is_caught() {
    assert_breaks(Bug::TrustsOldObjects, Promise::Objects, 6, 20);
}

#[test]
fn the_numbers_of_new_objects_in_an_answer_are_caught() {
    assert_breaks(Bug::ShowsObjectNumbers, Promise::Objects, 6, 20);
}

#[test]
fn a_batch_that_stays_after_it_was_replaced_is_caught() {
    assert_breaks(Bug::KeepsReplaced, Promise::Exactness, 6, 30);
}

#[test]
fn a_column_that_is_lost_to_a_rival_change_of_columns_is_caught() {
    assert_breaks(Bug::TrustsOldColumns, Promise::Exactness, 3, 50);
}
