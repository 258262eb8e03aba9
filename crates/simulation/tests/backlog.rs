//! A batch is no more work when the cluster is behind.

#![cfg(test)]

use skyweave_simulation::{run_backlog, run_with_busy_gateways};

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
