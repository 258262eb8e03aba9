//! What a cluster's log costs in calls and writes, and how it bears crowds. The clock is simulated.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use skyweave_ledger::{Entry, Ledger, Log, Position, WriteError};
use skyweave_store::ClusterId;
use tokio::time::{Instant, sleep};

use crate::members::Members;

const NEVER: Duration = Duration::from_hours(1);

/// How long it takes so many `senders` to append so many entries `each`.
async fn append(log: &dyn Log, senders: u32, each: u32) -> Duration {
    let began = Instant::now();
    let send = async |_| {
        for _ in 0..each {
            log.append(Vec::new()).await?;
        }
        Ok::<_, WriteError>(())
    };
    try_join_all((0..senders).map(send)).await.unwrap();
    began.elapsed()
}

async fn with_syncs_of(count: usize, sync_ms: u64) -> Members {
    let members = Members::start(count).await;
    members.disks.iter().for_each(|disk| disk.set_delay(Duration::from_millis(sync_ms)));
    members
}

#[tokio::test(start_paused = true)]
async fn a_commit_takes_one_call_which_brings_back_the_entries_that_its_gateway_lacked() {
    let members = Members::start(5).await;
    let ((log, gate), other) = (members.log_at(&[members.leader()]), Ledger::new(members.log().0));
    let (ledger, entry) = (Ledger::new(log), Entry::found(ClusterId::fresh()));
    ledger.propose(&entry).await.unwrap();
    let calls = gate.calls.load(Relaxed);
    for _ in 0..10 {
        let (_, theirs) = other.propose(&entry).await.unwrap();
        assert!(ledger.propose(&entry).await.unwrap().1.position > theirs.position);
        let (_, theirs) = other.propose(&entry).await.unwrap();
        assert_eq!(ledger.latest().await.unwrap().position, theirs.position);
    }
    assert_eq!(gate.calls.load(Relaxed) - calls, 20);
}

/// What the leader sends to so many gateways for each entry of 11 kB, when they commit 1,000 a second in turn.
async fn leaders_bytes_for_an_entry(gateways: usize) -> usize {
    const ENTRIES: usize = 2000;
    let members = Members::start(5).await;
    let mut logs = Vec::from_iter((0..gateways).map(|number| {
        let places = Vec::from_iter((0..5).map(|step| (number + step) % 5));
        (members.log_at(&places), Position(0), 0)
    }));
    for number in 0..ENTRIES {
        let ((log, _), reached, read) = &mut logs[number % gateways];
        let position = log.append(vec![7; 11_000]).await.unwrap();
        *read += log.read(*reached, position).await.unwrap().entries.len();
        assert_eq!(*read, number + 1);
        *reached = position;
        sleep(Duration::from_millis(1)).await;
    }
    let sent = logs.iter().map(|((_, gate), ..)| gate.answered_bytes.lock()[members.leader()]);
    sent.sum::<usize>() / ENTRIES
}

#[tokio::test(start_paused = true)]
async fn the_leader_sends_fifty_gateways_little_more_than_five() {
    let (few, many) = (leaders_bytes_for_an_entry(5).await, leaders_bytes_for_an_entry(50).await);
    println!("{few} and {many} bytes for an entry");
    assert!(2 * many < 3 * few, "{few} and {many} bytes for an entry");
}

#[tokio::test(start_paused = true)]
async fn each_of_many_gateways_is_sent_an_entry_once_though_its_calls_overlap() {
    const GATEWAYS: usize = 40;
    const ENTRIES_EACH: usize = 50;
    const BYTES: usize = 4000;
    let members = Members::start(5).await;
    let gateway = async |number: usize| {
        let (log, gate) = members.log_at(&Vec::from_iter((0..5).map(|step| (number + step) % 5)));
        gate.delays.lock().fill((Duration::from_millis(1), Duration::from_millis(1)));
        let (mut reached, mut count) = (Position(0), 0);
        for _ in 0..ENTRIES_EACH {
            let own = log.append(vec![7; BYTES]).await.unwrap();
            let (read, pinned) = tokio::join!(log.read(reached, own), log.pin());
            assert!(pinned.unwrap() >= own);
            count += read.unwrap().entries.len();
            reached = own;
        }
        (gate.answered_bytes.lock().iter().sum::<usize>(), count * BYTES)
    };
    let all = join_all((0..GATEWAYS).map(gateway)).await;
    let (sent, needed) = all.iter().fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
    println!("{sent} bytes were sent, and {needed} were needed");
    assert!(needed < sent && 10 * sent < 11 * needed);
}

#[tokio::test(start_paused = true)]
async fn waiting_entries_share_a_sync() {
    let members = with_syncs_of(5, 10).await;
    assert!(append(&*members.log().0, 200, 1).await < Duration::from_millis(50));
}

#[tokio::test(start_paused = true)]
async fn pins_write_nothing_and_those_that_wait_together_share_a_call() {
    let members = Members::start(5).await;
    let ((log, gate), leader) = (members.log(), members.member(members.leader()));
    let last_index = leader.last_index();
    assert!(join_all((0..500).map(|_| log.pin())).await.iter().all(Result::is_ok));
    assert_eq!((leader.last_index(), gate.calls.load(Relaxed)), (last_index, 2));
}

#[tokio::test(start_paused = true)]
async fn forty_followers_of_one_member_cost_the_leader_two_calls() {
    let members = Members::start(5).await;
    let follower = (members.leader() + 1) % 5;
    let logs = Vec::from_iter((0..40).map(|_| members.log_at(&[follower]).0));
    let calls = members.between.calls.load(Relaxed);
    // Pins share a call only if they overlap, which none do on a network that takes no time.
    members.between.delays.lock().fill((Duration::from_millis(1), Duration::ZERO));
    try_join_all(logs.iter().map(|log| log.pin())).await.unwrap();
    assert_eq!(members.between.calls.load(Relaxed) - calls, 2);
}

#[tokio::test(start_paused = true)]
async fn every_append_of_a_crowd_gets_through_a_slow_ledger() {
    let members = with_syncs_of(5, 1500).await;
    assert!(append(&*members.log().0, 2000, 1).await > Duration::from_secs(10));
}

#[tokio::test(start_paused = true)]
async fn without_a_quorum_a_long_queue_fails_as_soon_as_one_append_and_few_are_in_doubt() {
    let members = Members::start(1).await;
    let (log, gate) = members.log();
    log.pin().await.unwrap();
    gate.delays.lock()[0].0 = NEVER;
    let is_in_doubt = async |number: u64| {
        sleep(Duration::from_millis(10 * number)).await;
        let began = Instant::now();
        // Pins come too, and each that is sent keeps the others waiting.
        let (append, _) = tokio::join!(log.append("a".into()), log.pin());
        assert!(began.elapsed() <= Duration::from_millis(5100), "{:?}", began.elapsed());
        matches!(append.unwrap_err(), WriteError::InDoubt(_))
    };
    let doubts = join_all((0..2000).map(is_in_doubt)).await;
    assert!(doubts.into_iter().filter(|doubt| *doubt).count() <= 32);
}

#[tokio::test(start_paused = true)]
async fn a_ledger_with_a_queue_is_not_sent_each_request_again_and_again() {
    let members = with_syncs_of(5, 400).await;
    let gateways = [(); 5].map(|()| members.log());
    join_all(gateways.iter().map(|(log, _)| append(&**log, 20, 20))).await;
    let calls: usize = gateways.iter().map(|(_, gate)| gate.calls.load(Relaxed)).sum();
    assert!(calls < 5 * 20 * 20 * 5 / 4, "{calls}");
}

#[tokio::test(start_paused = true)]
async fn two_members_that_grow_slow_by_degrees_are_left_for_others() {
    let members = Members::start(5).await;
    let order = [0, 1, 2, 3, 4].map(|step| (members.leader() + step) % 5);
    let (log, gate) = members.log_at(&order);
    for delay_ms in (40..=600).step_by(20) {
        order[..2]
            .iter()
            .for_each(|slow| gate.delays.lock()[*slow].1 = Duration::from_millis(delay_ms));
        append(&*log, 10, 1).await;
        log.pin().await.unwrap();
    }
    let began = Instant::now();
    log.pin().await.unwrap();
    append(&*log, 10, 1).await;
    assert!(began.elapsed() < Duration::from_millis(20), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn two_members_that_fall_silent_are_soon_left_though_the_ledger_was_slow_just_before() {
    for pair in (0..5).flat_map(|one| (0..one).map(move |other| [one, other])) {
        let members = with_syncs_of(5, 300).await;
        let (log, gate) = members.log();
        append(&*log, 16, 3).await;
        pair.iter().for_each(|&silent| gate.delays.lock()[silent].0 = NEVER);
        assert!(append(&*log, 2, 1).await < Duration::from_secs(2), "{pair:?}");
    }
}

/// The calls between members in ten seconds of commits, while gateways each look ten times a second.
async fn calls_beside(gateways: u64, look: impl AsyncFn(&dyn Log, Position) -> Position) -> usize {
    let members = Members::start(5).await;
    let (writer, _) = members.log_at(&[members.leader()]);
    let follow = async |number: u64| {
        let ((log, _), mut known) = (members.log_at(&[number as usize % 5]), Position(0));
        sleep(Duration::from_millis(100 * number / gateways)).await;
        loop {
            known = look(&*log, known).await;
            sleep(Duration::from_millis(100)).await;
        }
    };
    let write = async |count| {
        for _ in 0..count {
            writer.append("a".into()).await.unwrap();
            sleep(Duration::from_millis(20)).await;
        }
        members.between.calls.load(Relaxed)
    };
    tokio::select! {
        _ = join_all((0..gateways).map(follow)) => 0,
        (before, after) = async { (write(50).await, write(500).await) } => after - before,
    }
}

#[tokio::test(start_paused = true)]
async fn following_costs_the_leader_no_more_however_many_gateways_do_it() {
    let follow = async |log: &dyn Log, known| log.follow(known).await.unwrap();
    let pinning = calls_beside(40, async |log, _| log.pin().await.unwrap()).await;
    let following = [calls_beside(40, follow).await, calls_beside(400, follow).await];
    println!("{pinning} calls beside 40 that pin, and {following:?} beside 40 and 400 that follow");
    // The members make 400 calls to watch each other, and four of them confirm four times a second.
    assert!(pinning > 3000 && following.iter().all(|calls| *calls <= 420 + 164));
}

#[tokio::test(start_paused = true)]
async fn a_waiting_follower_gets_a_new_entry_at_once_and_in_one_call() {
    let members = Members::start(5).await;
    let ((writer, _), (log, gate)) = (members.log(), members.log_at(&[(members.leader() + 1) % 5]));
    writer.append("a".into()).await.unwrap();
    let known = log.pin().await.unwrap();
    log.read(Position(0), known).await.unwrap();
    let (calls, began) = (gate.calls.load(Relaxed), Instant::now());
    let (followed, appended) = tokio::join!(log.follow(known), async {
        sleep(Duration::from_millis(200)).await;
        writer.append("b".into()).await.unwrap()
    });
    assert!(began.elapsed() < Duration::from_millis(250), "{:?}", began.elapsed());
    assert_eq!(log.read(known, followed.unwrap()).await.unwrap().entries, [(appended, "b".into())]);
    assert_eq!(gate.calls.load(Relaxed), calls + 1);
}

#[tokio::test(start_paused = true)]
async fn a_follower_leaves_a_member_that_has_fallen_behind_and_fails_without_a_quorum() {
    let members = Members::start(5).await;
    let [laggard, other] = [1, 2].map(|step| (members.leader() + step) % 5);
    let ((writer, _), (log, _)) = (members.log(), members.log_at(&[laggard, other]));
    let known = log.pin().await.unwrap();
    members.disks[laggard].set_stuck(true);
    let appended = writer.append("a".into()).await.unwrap();
    sleep(Duration::from_millis(250)).await;
    assert_eq!(log.follow(known).await.unwrap(), appended);

    (0..5).filter(|place| *place != other).for_each(|place| members.kill(place));
    assert!(log.follow(appended).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn entries_that_a_gateway_knows_to_be_committed_are_read_without_asking_the_leader() {
    let members = Members::start(5).await;
    let (log, _) = members.log_at(&[(members.leader() + 1) % 5]);
    let first = log.append("a".into()).await.unwrap();
    log.pin().await.unwrap();
    let (began, calls) = (Instant::now(), members.between.calls.load(Relaxed));
    for count in 1..=100 {
        // These entries are behind those that the client keeps, so it must ask for them.
        let last = log.append("b".into()).await.unwrap();
        assert_eq!(log.read(first, last).await.unwrap().entries.len(), count);
    }
    // Each append is passed on to the leader, and a member confirms four times a second.
    let calls = members.between.calls.load(Relaxed) - calls;
    assert!(calls < 150, "{calls} calls in {:?}", began.elapsed());
}
