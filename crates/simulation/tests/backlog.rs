//! A batch is no more work when the cluster is behind.

#![cfg(test)]

use skyweave_simulation::{Strain, run_backlog, run_strained, run_with_busy_gateways};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[test]
fn a_batch_is_no_more_work_in_a_backlog_and_live_ones_pass_it() {
    let play = |(visits, is_backlog)| {
        let (outcome, work) = run_backlog(0, visits, is_backlog);
        assert_eq!(outcome.violation, None);
        work
    };
    let all @ [calm, short, long] = std::thread::scope(|scope| {
        let runs = [(16, false), (16, true), (96, true)].map(|run| scope.spawn(move || play(run)));
        runs.map(|run| run.join().unwrap())
    });
    println!("{all:?}");
    assert!(short.calls <= 1.1 * calm.calls && long.calls <= 1.1 * short.calls, "{all:#?}");
    assert!(short.gateway_calls.max(long.gateway_calls) <= 1.1 * calm.gateway_calls, "{all:#?}");
    assert!(long.longest_wait_ms < u64::MAX, "{all:#?}");
    assert!(long.longest_live_wait_ms < long.longest_wait_ms / 2, "{all:#?}");
}

#[test]
fn a_patch_that_every_gateway_would_turn_away_is_stored_and_its_senders_remember_where() {
    let (outcome, work) = run_with_busy_gateways(0, 24);
    assert_eq!(outcome.violation, None);
    assert!(work.longest_live_wait_ms < 10_000, "{work:?}");
    // Each of 48 detectors comes to each of 8 fields four times, and is refused twice at its first visit.
    let refusals = outcome.counts["batches turned away"];
    assert!((48 * 8..48 * 8 * 3).contains(&refusals), "{refusals}");
}

#[test]
fn no_visit_is_relayed_in_a_burst_or_beside_full_disks_or_restarting_gateways() {
    let play = |seed, strain| {
        let (outcome, toll) = run_strained(seed, strain);
        assert_eq!(outcome.violation, None);
        (strain, toll)
    };
    let strains = [Strain::None, Strain::Burst, Strain::FullDisks, Strain::GatewaysRestart];
    for seed in 0..3 {
        let all @ [(_, calm), ..] = std::thread::scope(|scope| {
            strains
                .map(|strain| scope.spawn(move || play(seed, strain)))
                .map(|of| of.join().unwrap())
        });
        println!("{all:?}");
        for (strain, toll) in all {
            assert_eq!((toll.visits, toll.relays), (192, 0), "seed {seed}: {all:#?}");
            // In a burst, every sender and node also spends its credit for hedges. That is a known issue.
            let most = if strain == Strain::Burst { 1.3 } else { 1.1 } * calm.rows_sent as f64;
            assert!(toll.rows_sent as f64 <= most, "seed {seed}: {all:#?}");
        }
    }
}
