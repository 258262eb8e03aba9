//! A few hundred seeds keep every promise, reach what they are for, and replay exactly.

#![cfg(test)]

use std::collections::BTreeMap;
use std::ops::Range;
use std::process::Command;

use skyweave_simulation::{Bug, Outcome, Promise, reach, run, run_all};

/// What must happen in at least so many of 300 runs. Each is about half of what is usual.
const REACHED: &[(&str, u64)] = &[
    ("commits", 150),
    ("commits repeated", 22),
    ("commits otherwise void", 120),
    ("commits fenced", 5),
    ("ingests in doubt", 150),
    ("ingests unavailable", 90),
    ("ingests in conflict", 120),
    ("queries answered", 150),
    ("queries answered in part", 14),
    ("queries refused", 55),
    ("replies that outlasted a lease", 35),
    ("requests that outlasted a lease", 10),
    ("segments fetched", 120),
    ("merges", 145),
    ("divisions", 130),
    ("splits for traffic", 70),
    ("cells moved", 140),
    ("copies sent home", 140),
    ("copies made on stand-ins", 125),
    ("copies mended in place", 70),
    ("copies let go", 145),
    ("copies collected", 135),
    ("nodes drained", 80),
    ("expiries", 100),
    ("folds", 150),
    ("checkpoints loaded", 90),
    ("decisions of former stewards", 27),
    ("recoveries from harm", 110),
    ("reports of good health", 150),
    ("reports of ill health", 105),
    ("power cuts in mid-write", 30),
    ("stale reads of etcd", 25),
    ("transactions applied late", 75),
    ("calls doubled", 40),
    ("one-way partitions", 55),
    ("clock jumps", 45),
    ("old disks", 45),
    ("short outages", 3),
    ("rollbacks", 8),
    ("saves acknowledged", 145),
    ("saves acknowledged again", 60),
    ("saves in doubt", 145),
    ("saves unavailable", 100),
    ("saves in conflict", 125),
    ("saves cancelled", 7),
    ("commits of saves otherwise void", 65),
    ("saved results checked", 145),
    ("saved results read at the end", 110),
    ("saved segments made on nodes", 100),
    ("saved segments gathered", 110),
    ("saved segments in no placed cell", 110),
    ("copies of saved segments changed", 115),
    ("ingests that met a saved result", 12),
    ("requests of several cells", 75),
    ("requests of divided cells", 25),
    ("failovers of several cells", 45),
    ("failovers of divided cells", 5),
    ("failovers of storing", 65),
    ("statements checked", 145),
    ("sums checked", 120),
    ("queries cancelled", 50),
    ("queries past their deadlines", 40),
];

fn outcomes(seeds: Range<u64>, bug: Option<Bug>) -> BTreeMap<u64, Outcome> {
    run_all(seeds, bug, std::thread::available_parallelism().unwrap().get())
}

fn assert_mostly_breaks(bug: Bug, promise: Promise) {
    let outcomes = outcomes(0..20, Some(bug)).into_values();
    let broken: Vec<_> = outcomes.filter_map(|outcome| Some(outcome.violation?.0)).collect();
    assert!(broken.iter().filter(|&&first| first == promise).count() >= 10, "{broken:?}");
}

#[test]
fn three_hundred_seeds_keep_every_promise_and_reach_what_they_are_for() {
    let outcomes = outcomes(0..300, None);
    for (seed, outcome) in &outcomes {
        assert_eq!(outcome.violation, None, "replay it with `make simulate SEEDS={seed}`");
    }
    let reach = reach(outcomes.values());
    for (what, least) in REACHED {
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
