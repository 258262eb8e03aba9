//! A cluster's log while members die and fall silent, and answers are lost. The clock is simulated.

use std::time::Duration;

use futures::future::join_all;
use skyweave_error::Error;
use skyweave_ledger::{Log, Position, WriteError};
use tokio::time::sleep;

use crate::members::Members;

const NEVER: Duration = Duration::from_hours(1);

async fn everything(log: &dyn Log) -> Vec<(Position, Vec<u8>)> {
    log.read(Position(0), log.pin().await.unwrap()).await.unwrap().entries
}

#[tokio::test(start_paused = true)]
async fn an_append_whose_answer_is_lost_learns_its_position() {
    let (members, mut appended) = (Members::start(3).await, Vec::new());
    for first in 0..3 {
        let (log, gate) = members.log_at(&[first, (first + 1) % 3]);
        log.pin().await.unwrap();
        gate.delays.lock()[first].1 = NEVER;
        appended.push((log.append(vec![first as u8]).await.unwrap(), vec![first as u8]));
    }
    assert_eq!(everything(&*members.log().0).await, appended);
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_arrives_after_its_append_returned_does_nothing() {
    let members = Members::start(3).await;
    let ((log, gate), (rival, _)) = (members.log(), members.log());
    log.pin().await.unwrap();
    join_all((0..200).map(|_| rival.append("rival".into()))).await;
    let before = rival.pin().await.unwrap();
    gate.delays.lock()[0].0 = Duration::from_secs(1);
    let position = log.append("once".into()).await.unwrap();
    sleep(Duration::from_millis(200)).await;
    gate.arrived.notified().await;
    sleep(Duration::from_secs(1)).await;
    let read = log.read(before, log.pin().await.unwrap()).await.unwrap().entries;
    assert_eq!(read, [(position, b"once".to_vec())]);
}

#[tokio::test(start_paused = true)]
async fn without_a_quorum_calls_fail_and_tell_the_truth() {
    let members = Members::start(5).await;
    let (log, _) = members.log();
    let before = log.append("before".into()).await.unwrap();
    let leader = members.leader();
    let (at_leader, _) = members.log_at(&[leader]);
    at_leader.pin().await.unwrap();
    [1, 2, 3].into_iter().for_each(|step| members.kill((leader + step) % 5));

    // The leader has not noticed yet, and takes this one into its own log.
    let (doubtful, pin) = tokio::join!(at_leader.append("doubtful".into()), log.pin());
    assert!(matches!(doubtful, Err(WriteError::InDoubt(_))), "{doubtful:?}");
    assert!(matches!(pin, Err(Error::Unavailable(why)) if why.contains("quorum")));
    let refused = log.append("refused".into()).await;
    assert!(matches!(refused, Err(WriteError::Refused(Error::Unavailable(_)))), "{refused:?}");

    members.restart_all().await;
    let after = log.append("after".into()).await.unwrap();
    let mut read = everything(&*log).await;
    read.retain(|entry| entry.1 != b"doubtful");
    assert_eq!(read, [(before, b"before".to_vec()), (after, b"after".to_vec())]);
}

#[tokio::test(start_paused = true)]
async fn once_the_quorum_is_missed_no_entry_is_left_with_a_member_that_keeps_what_it_is_sent() {
    let members = Members::start(3).await;
    let (log, gate) = members.log();
    let before = log.append("before".into()).await.unwrap();
    gate.delays.lock().fill((Duration::from_secs(20), Duration::ZERO));

    assert!(matches!(log.pin().await, Err(Error::Unavailable(_))));
    let refused = log.append("refused".into()).await;
    assert!(matches!(refused, Err(WriteError::Refused(Error::Unavailable(_)))), "{refused:?}");

    gate.delays.lock().fill(Default::default());
    sleep(Duration::from_secs(30)).await;
    let after = log.append("after".into()).await.unwrap();
    assert_eq!(everything(&*log).await, [(before, b"before".to_vec()), (after, b"after".to_vec())]);
}

#[tokio::test(start_paused = true)]
async fn an_append_that_was_sent_and_never_answered_is_of_unknown_outcome() {
    let members = Members::start(1).await;
    let (log, gate) = members.log();
    log.pin().await.unwrap();
    gate.delays.lock()[0].1 = NEVER;
    assert!(matches!(log.append("a".into()).await, Err(WriteError::InDoubt(_))));
    assert_eq!(everything(&*members.log().0).await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn an_append_that_every_member_refuses_is_refused() {
    let members = Members::start(3).await;
    let (log, _) = members.log();
    log.pin().await.unwrap();
    (0..3).for_each(|place| members.kill(place));
    members.restart(0);
    let refused = log.append("a".into()).await;
    assert!(matches!(refused, Err(WriteError::Refused(Error::Unavailable(_)))), "{refused:?}");
}

#[tokio::test(start_paused = true)]
async fn a_member_that_answers_but_stays_behind_is_absent_and_one_that_is_only_slow_is_not() {
    let members = Members::start(5).await;
    let (log, _) = members.log();
    let [stuck, slow] = [1, 2].map(|step| (members.leader() + step) % 5);
    members.disks[stuck].set_stuck(true);
    members.disks[slow].set_delay(Duration::from_millis(700));
    log.append("a".into()).await.unwrap();
    assert_eq!(log.absent_members().await, [format!("m{stuck}")]);
    members.disks[stuck].set_stuck(false);
    assert!(log.absent_members().await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_ledger_whose_members_are_far_apart_still_elects_a_leader() {
    let members = Members::start(5).await;
    let (log, _) = members.log();
    let each_way = Duration::from_millis(250);
    members.between.delays.lock().fill((each_way, each_way));
    sleep(Duration::from_secs(10)).await;
    log.append("a".into()).await.unwrap();
    members.kill(members.leader());
    sleep(Duration::from_secs(10)).await;
    log.append("b".into()).await.unwrap();
}
