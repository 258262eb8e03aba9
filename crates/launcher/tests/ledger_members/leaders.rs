//! The log while its leaders die and freeze.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::future::join_all;
use rustix::process::Signal;
use skyweave_error::Error;
use skyweave_ledger::{Log, Position, WriteError};
use tokio::time::sleep;

use crate::members::{ALL, Members, connect};

/// When a member that was injured begins to return.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Healing {
    BeforeTheNextBlow,
    /// So only three members can choose the next leader, while a fourth returns.
    AtTheNextBlow,
}

/// Injures the leader three times while writers append and a follower reads. No call may fail, and
/// the log must be exactly what was acknowledged.
async fn outlast_leaders(
    injure: fn(&mut Members, usize),
    heal: fn(&mut Members, usize),
    healing: Healing,
) {
    let mut members = Members::unstarted().await;
    members.start(&ALL, true);
    members.until_voting(&ALL).await;
    let logs = ALL.map(|_| connect(&members.settings[0].members, &members.tls));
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
        let mut last_victim = None;
        for _ in 0..3 {
            progress().await;
            let leader = members.leader().await;
            injure(&mut members, leader);
            if let Some(victim) = last_victim.filter(|_| healing == Healing::AtTheNextBlow) {
                heal(&mut members, victim);
            }
            progress().await;
            if healing == Healing::BeforeTheNextBlow {
                heal(&mut members, leader);
            }
            // This one may still be returning at the next blow. A third that is down is not promised.
            members.until_voting(last_victim.replace(leader).as_slice()).await;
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
    for healing in [Healing::BeforeTheNextBlow, Healing::AtTheNextBlow] {
        outlast_leaders(
            |members, leader| members.kill(&[leader]),
            |members, leader| members.start(&[leader], false),
            healing,
        )
        .await;
    }
}

#[tokio::test]
async fn the_log_is_what_was_acknowledged_when_leaders_are_paused() {
    for healing in [Healing::BeforeTheNextBlow, Healing::AtTheNextBlow] {
        outlast_leaders(
            |members, leader| members.pause(&[leader]),
            |members, leader| members.signal(&[leader], Signal::CONT),
            healing,
        )
        .await;
    }
}

#[tokio::test]
async fn connecting_needs_no_member() {
    let refused = Members::unstarted().await.log.append("a".into()).await;
    assert!(matches!(refused, Err(WriteError::Refused(Error::Unavailable(_)))));
}
