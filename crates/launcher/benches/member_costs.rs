//! Measures five real members: a commit's cost, their rate, and a change of leader.
//!
//! `cargo test --workspace --release --bench member_costs -- --nocapture --test-threads 1`

#![allow(clippy::unwrap_used, clippy::expect_used)]
#![allow(dead_code, reason = "the tests use the rest of their harness")]

#[path = "../tests/ledger_members/members.rs"]
mod members;
#[path = "../tests/ledger_members/writers.rs"]
mod writers;

use std::fs;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use skyweave_ledger::{Checkpoint, Log, Position};
use tokio::task::JoinSet;

use crate::members::{ALL, Members, connect};
use crate::writers::Writers;

/// The processor time that all five have used, by the kernel's count.
fn processor_time(members: &Members) -> Duration {
    let ticks = ALL.map(|member| {
        let stat = fs::read_to_string(format!("/proc/{}/stat", members.pid(member))).unwrap();
        let fields = stat.rsplit_once(") ").unwrap().1.split(' ');
        fields.skip(11).take(2).map(|ticks| ticks.parse::<u64>().unwrap()).sum::<u64>()
    });
    Duration::from_millis(10 * ticks.iter().sum::<u64>())
}

#[tokio::test]
async fn one_commit_of_4_kib_at_a_time() {
    let members = Members::founded().await;
    let (before, mut known, mut waits) = (processor_time(&members), Position(0), Vec::new());
    for _ in 0..2000 {
        let began = Instant::now();
        let position = members.log.append(vec![7; 4096]).await.unwrap();
        members.log.read(std::mem::replace(&mut known, position), position).await.unwrap();
        waits.push(began.elapsed());
    }
    waits.sort();
    let each = (processor_time(&members) - before) / 2000;
    println!("{each:?} of processor time a commit; p50 {:?}, p99 {:?}", waits[1000], waits[1980]);
}

/// At a night's rate the members sleep between commits, and their heartbeats count for more.
#[tokio::test]
async fn no_commits_and_then_28_a_second() {
    let members = Members::founded().await;
    let before = processor_time(&members);
    tokio::time::sleep(Duration::from_secs(10)).await;
    let idle = processor_time(&members) - before;
    let mut turns = tokio::time::interval(Duration::from_secs(1) / 28);
    for _ in 0..280 {
        turns.tick().await;
        members.log.append(vec![7; 4096]).await.unwrap();
    }
    let each = (processor_time(&members) - before - idle) / 280;
    println!("{:?} of processor time in an idle second; {each:?} a commit, with that", idle / 10);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn forty_gateways_that_each_commit_every_20_ms() {
    let members = Members::founded().await;
    let (before, began) = (processor_time(&members), tokio::time::Instant::now());
    let gateway = |number: u32| {
        let log = connect(&members.settings[0].members, &members.tls);
        let period = Duration::from_millis(20);
        let mut turns = tokio::time::interval_at(began + period * number / 40, period);
        async move {
            let mut waits = Vec::new();
            for _ in 0..250 {
                let due = turns.tick().await;
                log.append(vec![7; 1000]).await.unwrap();
                waits.push(due.elapsed());
            }
            waits
        }
    };
    let mut waits = JoinSet::from_iter((0..40).map(gateway)).join_all().await.concat();
    waits.sort();
    let each = (processor_time(&members) - before) / 10_000;
    println!("{each:?} of processor time a commit; p50 {:?}, p99 {:?}", waits[5000], waits[9900]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn small_entries_from_four_gateways() {
    let members = Members::founded().await;
    let logs = [(); 4].map(|()| Arc::new(connect(&members.settings[0].members, &members.tls)));
    let (before, began) = (processor_time(&members), Instant::now());
    let sender = |number: usize| {
        let log = logs[number % 4].clone();
        async move {
            for _ in 0..400 {
                log.append(vec![7; 200]).await.unwrap();
            }
        }
    };
    JoinSet::from_iter((0..500).map(sender)).join_all().await;
    let each = (processor_time(&members) - before) / 200_000;
    println!("{:.0} entries a second, at {each:?} each", 200_000.0 / began.elapsed().as_secs_f64());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writes_after_the_leader_is_killed_or_paused() {
    let mut members = Members::founded().await;
    let writers = Writers::start(&members);
    // A gap shows only if a write came before it.
    writers.longest_stall_since(0).await;
    for is_killed in [true, false].repeat(5) {
        let (leader, first) = (members.leader().await, writers.count().saturating_sub(1));
        if is_killed {
            members.kill(&[leader])
        } else {
            members.pause(&[leader])
        }
        println!("killed: {is_killed}; stalled for {:?}", writers.longest_stall_since(first).await);
        if is_killed {
            members.start(&[leader], false)
        } else {
            members.signal(&[leader], Signal::CONT)
        }
        members.until_voting(&ALL).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writes_beside_an_entry_and_a_checkpoint_of_200_mb() {
    let members = Members::founded().await;
    let (writers, leader) = (Writers::start(&members), members.leader().await);
    let report = async |what: &str, began: Instant, first| {
        let (took, stall) = (began.elapsed(), writers.longest_stall_since(first).await);
        let is_same = members.leader().await == leader;
        println!("{what} took {took:?}; others stalled for {stall:?}; the same leader: {is_same}");
        (Instant::now(), writers.count())
    };
    let began = Instant::now();
    let position = members.log.append(vec![7; 200 << 20]).await.unwrap();
    let (began, first) = report("the entry", began, 0).await;
    members.log.fold(Checkpoint { position, state: vec![8; 200 << 20] }).await.unwrap();
    let (began, first) = report("the checkpoint", began, first).await;
    let position =
        members.log.read(Position(0), position).await.unwrap().checkpoint.unwrap().position;
    let (began, first) = report("reading it", began, first).await;
    for _ in 0..2 {
        let later = members.log.pin().await.unwrap().max(position);
        members.log.fold(Checkpoint { position: later, state: Vec::new() }).await.unwrap();
        writers.longest_stall_since(first).await;
    }
    report("dropping them", began, first).await;
}
