//! The log on etcd while members die, freeze and fall silent.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::future::join_all;
use skyweave_error::Error;
use skyweave_ledger::{Log, Position, WriteError};
use tokio::net::TcpStream;
use tokio::time::sleep;

use crate::etcd_members::{Etcd, free_addresses, log_at};
use crate::relay::Relay;

/// Injures the leader three times while writers append and a follower reads. No call may fail, and
/// the log must be exactly what was acknowledged.
async fn outlast_leaders(injure: fn(&mut Etcd, usize), heal: fn(&mut Etcd, usize)) {
    let mut etcd = Etcd::start(5).await;
    let mut logs = Vec::new();
    for first in 0..5 {
        logs.push(
            log_at(&[&etcd.endpoints[first..], &etcd.endpoints[..first]].concat(), "sky").await,
        );
    }
    let (acknowledged, done) = (RefCell::new(Vec::new()), Cell::new(false));
    let write = async |writer: usize| {
        let mut number = 0;
        while !done.get() {
            number += 1;
            let entry = format!("{writer} {number}").into_bytes();
            let position = logs[writer % 5].append(entry.clone()).await.unwrap();
            acknowledged.borrow_mut().push((position, entry));
        }
    };
    let follow = async {
        let (mut followed, mut through) = (Vec::new(), Position(0));
        while !done.get() {
            let promised = acknowledged.borrow().last().map_or(Position(0), |entry| entry.0);
            let pinned = logs[0].pin().await.unwrap();
            assert!(pinned >= promised.max(through));
            followed.extend(logs[3].read(through, pinned).await.unwrap().entries);
            through = pinned;
        }
        (followed, through)
    };
    let progress = async || {
        let goal = acknowledged.borrow().len() + 300;
        while acknowledged.borrow().len() < goal {
            sleep(Duration::from_millis(10)).await;
        }
    };
    let faults = async {
        for _ in 0..3 {
            progress().await;
            let leader = etcd.leader().await;
            injure(&mut etcd, leader);
            progress().await;
            heal(&mut etcd, leader);
        }
        progress().await;
        done.set(true);
    };
    let (_, (mut followed, through), ()) =
        tokio::join!(join_all((0..20).map(write)), follow, faults);

    let mut acknowledged = acknowledged.into_inner();
    acknowledged.sort();
    let last = logs[0].pin().await.unwrap();
    followed.extend(logs[3].read(through, last).await.unwrap().entries);
    assert!(followed == acknowledged);
    assert!(logs[1].read(Position(0), last).await.unwrap().entries == acknowledged);
}

#[tokio::test]
async fn the_log_is_what_was_acknowledged_when_leaders_are_killed() {
    outlast_leaders(Etcd::kill, Etcd::restart).await;
}

#[tokio::test]
async fn the_log_is_what_was_acknowledged_when_leaders_are_paused() {
    outlast_leaders(
        |etcd, member| etcd.signal(member, "STOP"),
        |etcd, member| etcd.signal(member, "CONT"),
    )
    .await;
}

#[tokio::test]
async fn an_append_whose_answer_is_lost_learns_its_position() {
    let etcd = Etcd::start(1).await;
    let mut appended = Vec::new();
    for entry in [b"a".to_vec(), b"b".to_vec()] {
        let relay = Relay::to(&etcd.endpoints[0]).await;
        let log = log_at(&[relay.address.clone(), etcd.endpoints[0].clone()], "sky").await;
        log.pin().await.unwrap();
        relay.pass_answers.send_replace(false);
        let position = log.append(entry.clone()).await.unwrap();
        appended.push((position, entry));
        // Each copy that commits writes the head. Revisions would also count late copies of the pin.
        let head = etcd.client(0).await.get("sky/head", None).await.unwrap().take_kvs().remove(0);
        assert_eq!(head.version() as usize, appended.len(), "a later copy committed too");
        assert_eq!(head.mod_revision() as u64, position.0);
    }
    let log = etcd.log().await;
    assert_eq!(log.read(Position(0), log.pin().await.unwrap()).await.unwrap().entries, appended);
}

#[tokio::test]
async fn a_copy_that_arrives_after_its_append_returned_does_nothing() {
    let etcd = Etcd::start(1).await;
    let relay = Relay::to(&etcd.endpoints[0]).await;
    let log = log_at(&[relay.address.clone(), etcd.endpoints[0].clone()], "sky").await;
    log.pin().await.unwrap();
    // The delayed copy is sent to a shelf that has gone stale, and its retry to another.
    let rival = etcd.log().await;
    join_all((0..200).map(|_| rival.append("rival".into()))).await;
    let before = rival.pin().await.unwrap();
    relay.pass_requests.send_replace(false);
    let position = log.append("once".into()).await.unwrap();
    relay.pass_requests.send_replace(true);
    sleep(Duration::from_secs(1)).await;
    let read = log.read(before, log.pin().await.unwrap()).await.unwrap().entries;
    assert_eq!(read, [(position, b"once".to_vec())]);
}

#[tokio::test]
async fn a_read_waits_for_its_last_position() {
    let etcd = Etcd::start(1).await;
    let log = etcd.log().await;
    let first = log.append("a".into()).await.unwrap();
    let late = async {
        sleep(Duration::from_millis(300)).await;
        log.append("b".into()).await.unwrap()
    };
    let (read, second) = tokio::join!(log.read(first, Position(first.0 + 1)), late);
    assert_eq!(read.unwrap().entries, [(second, b"b".to_vec())]);
}

#[tokio::test]
async fn without_a_quorum_calls_fail_and_tell_the_truth() {
    let mut etcd = Etcd::start(5).await;
    let log = etcd.log().await;
    let before = log.append("before".into()).await.unwrap();
    let leader = etcd.leader().await;
    let lost = [1, 2, 3].map(|step| (leader + step) % 5);
    lost.iter().for_each(|member| etcd.kill(*member));

    // The leader has not noticed yet, and takes this one into its own log.
    let at_leader = log_at(&etcd.endpoints[leader..=leader], "sky").await;
    let (doubtful, pin) = tokio::join!(at_leader.append("doubtful".into()), log.pin());
    assert!(matches!(pin, Err(Error::Unavailable(why)) if why.contains("quorum")));
    let refused = log.append("refused".into()).await;
    assert!(matches!(refused, Err(WriteError::Refused(Error::Unavailable(_)))), "{refused:?}");

    lost.iter().for_each(|member| etcd.restart(*member));
    etcd.leader().await;
    let after = log.append("after".into()).await.unwrap();
    let mut read = log.read(Position(0), log.pin().await.unwrap()).await.unwrap().entries;
    match doubtful {
        Err(WriteError::InDoubt(_)) => read.retain(|entry| entry.1 != b"doubtful"),
        other => assert!(matches!(other, Err(WriteError::Refused(Error::Unavailable(_))))),
    }
    assert_eq!(read, [(before, b"before".to_vec()), (after, b"after".to_vec())]);
}

/// Until etcd has first met a quorum it takes connections, and leaves what they bring for later.
#[tokio::test]
async fn once_the_quorum_is_missed_no_entry_is_left_with_a_member_that_is_still_starting() {
    let mut etcd = Etcd::start(3).await;
    let log = etcd.log().await;
    let before = log.append("before".into()).await.unwrap();
    (0..3).for_each(|member| etcd.kill(member));
    etcd.restart(0);
    while TcpStream::connect(&etcd.endpoints[0]).await.is_err() {
        sleep(Duration::from_millis(10)).await;
    }

    assert!(matches!(log.pin().await, Err(Error::Unavailable(_))));
    let refused = log.append("refused".into()).await;
    assert!(matches!(refused, Err(WriteError::Refused(Error::Unavailable(_)))), "{refused:?}");

    (1..3).for_each(|member| etcd.restart(member));
    etcd.leader().await;
    let after = log.append("after".into()).await.unwrap();
    let read = log.read(Position(0), log.pin().await.unwrap()).await.unwrap().entries;
    assert_eq!(read, [(before, b"before".to_vec()), (after, b"after".to_vec())]);
}

#[tokio::test]
async fn an_append_that_was_sent_and_never_answered_is_of_unknown_outcome() {
    let etcd = Etcd::start(1).await;
    let relay = Relay::to(&etcd.endpoints[0]).await;
    let log = log_at(std::slice::from_ref(&relay.address), "sky").await;
    log.pin().await.unwrap();
    relay.pass_answers.send_replace(false);
    assert!(matches!(log.append("a".into()).await, Err(WriteError::InDoubt(_))));
    let direct = etcd.log().await;
    assert_eq!(
        direct.read(Position(0), direct.pin().await.unwrap()).await.unwrap().entries.len(),
        1
    );
}

#[tokio::test]
async fn connecting_needs_no_member() {
    let log = log_at(&free_addresses(3), "sky").await;
    assert!(matches!(
        log.append("a".into()).await,
        Err(WriteError::Refused(Error::Unavailable(_)))
    ));
}
