//! A replaced machine that never stopped makes no quorum, whoever still has its address.
//!
//! These are real members. Member 4 moves to another host, and member 0 is never told.

use std::fs::rename;
use std::mem::replace;
use std::process::Child;

use rustix::process::{Pid, Signal, kill_process};
use skyweave_launcher::ledger_member::LedgerMember;
use skyweave_ledger::Log;

use crate::members::{ALL, Members, RUNNING, connect, until};

#[tokio::test]
async fn a_member_that_restarts_with_the_old_address_makes_no_quorum_with_the_old_machine() {
    let (mut members, before, _old) = about_to_replace().await;
    start_replacement(&mut members).await;
    members.kill(&[1]);
    members.settings[1] = before[1].clone();
    start(&mut members, 1).await;

    members.pause(&[2, 3, 4]);
    let misled = connect(&before[0].members, &members.tls);
    assert!(misled.append(b"for the old machine".into()).await.is_err());
    members.kill(&[0, 1]);
    members.signal(&[2, 3, 4], Signal::CONT);
    members.until_voting(&[2, 3, 4]).await;
    members.append().await;
}

#[tokio::test]
async fn the_replacement_is_remembered_though_every_member_that_knew_of_it_restarts() {
    let (mut members, before, old) = about_to_replace().await;
    old.signal(Signal::STOP);
    members.pause(&[0]);
    start_replacement(&mut members).await;
    // Only members 1 and 2 and the new machine get these entries.
    members.until_voting(&[1, 2, 3, 4]).await;
    members.kill(&[3]);
    members.append().await;
    members.kill(&[1, 2, 4]);
    members.signal(&[0], Signal::CONT);
    old.signal(Signal::CONT);

    // Two of the three lose their disks as well, and all have the old address again.
    members.wipe(1);
    members.wipe(2);
    let (after, runs) = (replace(&mut members.settings, before), members.times_said(4, RUNNING));
    members.start(&[1, 2, 3], false);
    members.until_said(4, "another machine has replaced this one as m4").await;
    for member in 1..4 {
        members.until_said(member, "m4: the machine that answers there has been replaced").await;
        assert!(!members.has_run(member));
    }
    assert_eq!(members.times_said(4, RUNNING), runs);
    correct_addresses_and_check(members, after).await;
}

#[tokio::test]
async fn a_cold_start_waits_for_a_replacement_though_one_member_finds_the_old_machine() {
    let (mut members, _, _old) = about_to_replace().await;
    start_replacement(&mut members).await;
    members.kill(&[0]);
    members.until_voting(&[1, 2, 3, 4]).await;
    members.kill(&[3]);
    members.append().await;
    members.kill(&[1, 2, 4]);
    members.wipe(1);
    members.wipe(2);
    let waits = ALL.map(|member| members.times_said(member, "m2 is empty, m3 is waiting"));
    members.start(&[0, 1, 2, 3], false);
    for (member, before) in waits.into_iter().enumerate().take(4) {
        let has_looked = || members.times_said(member, "m2 is empty, m3 is waiting") > before;
        until("it waits, or starts", async || has_looked() || members.has_run(member)).await;
        assert!(!members.has_run(member));
    }
    let settings = members.settings.clone();
    correct_addresses_and_check(members, settings).await;
}

/// Starts all five again with the addresses that member 1 has in these `settings`.
async fn correct_addresses_and_check(mut members: Members, settings: Vec<LedgerMember>) {
    let addresses = settings[1].members.clone();
    members.kill(&ALL);
    members.settings = settings;
    members.settings.iter_mut().for_each(|settings| settings.members.clone_from(&addresses));
    members.start(&ALL, false);
    members.until_voting(&ALL).await;
    members.check().await;
}

struct OldMachine(Child);

impl OldMachine {
    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }
}

impl Drop for OldMachine {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Gives members 1 to 3 the new address. It also returns everyone's settings from before that.
async fn about_to_replace() -> (Members, Vec<LedgerMember>, OldMachine) {
    let mut members = Members::founded().await;
    let before = members.settings.clone();
    for member in 1..4 {
        members.kill(&[member]);
        move_to_spare_host(&mut members.settings[member], 4);
        start(&mut members, member).await;
    }
    // Until it votes, the last to return still counts as down.
    members.until_voting(&[1, 2, 3]).await;
    let old = OldMachine(members.disown(4));
    (members, before, old)
}

/// The new machine cannot reach member 0, and so takes it for one that is down.
async fn start_replacement(members: &mut Members) {
    let new = &mut members.settings[4];
    move_to_spare_host(new, 4);
    move_to_spare_host(new, 0);
    new.listen = new.members[4].client_address.parse().unwrap();
    new.peer_listen = new.members[4].peer_address.parse().unwrap();
    new.dir.set_extension("new");
    start(members, 4).await;
}

/// Returns once the member has a vote. It may hear of no leader, for it cannot reach every member.
async fn start(members: &mut Members, member: usize) {
    members.start(&[member], false);
    until("it runs with a vote", async || members.has_run(member)).await;
}

fn move_to_spare_host(settings: &mut LedgerMember, member: usize) {
    let listed = &mut settings.members[member];
    for address in [&mut listed.client_address, &mut listed.peer_address] {
        let (host, port) = address.rsplit_once(':').unwrap();
        *address = format!("{}:{port}", Members::spare_host(host));
    }
}

/// The replacement has the same host, addresses and path, so nothing tells the two machines apart.
#[tokio::test]
async fn the_disk_of_a_replaced_clone_completes_no_quorum_of_sound_disks() {
    let mut members = Members::founded().await;
    members.kill(&[4]);
    let folder = members.settings[4].dir.clone();
    let [old, new] = ["old", "new"].map(|ending| folder.with_extension(ending));
    rename(&folder, &old).unwrap();
    members.start(&[4], false);
    members.until_voting(&ALL).await;
    for member in ALL {
        members.read_from(member).await;
    }
    members.kill(&[0, 3]);
    members.append().await;
    members.kill(&ALL);

    members.wipe(1);
    members.wipe(2);
    rename(&folder, &new).and_then(|()| rename(&old, &folder)).unwrap();
    members.start(&ALL, false);
    let is_waiting = || members.times_said(0, "waiting for a quorum of sound disks") > 0;
    until("it waits, or starts", async || is_waiting() || members.has_run(0)).await;
    assert!(!members.has_run(0) && members.times_said(0, "m4 is on an old disk") > 0);

    members.kill(&[4]);
    rename(&folder, &old).and_then(|()| rename(&new, &folder)).unwrap();
    members.start(&[4], false);
    members.until_voting(&ALL).await;
    members.check().await;
}
