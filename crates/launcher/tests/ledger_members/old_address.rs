//! A replaced machine that never stopped makes no quorum, whoever still has its address.
//!
//! These are real members. Member 4 moves to another host, and member 0 is never told.

use std::process::Child;

use rustix::process::{Pid, Signal, kill_process};
use skyweave_launcher::ledger_member::LedgerMember;
use skyweave_ledger::Log;

use crate::members::{Members, connect, status, until};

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
    let old_settings = before[4].clone();
    let identity = async || status(&old_settings).await.and_then(|of| of.running_identity());
    let old_identity = identity().await.unwrap();
    old.signal(Signal::STOP);
    members.pause(&[0]);
    start_replacement(&mut members).await;
    members.append().await;
    until("the last disk has it all", async || members.has_stored(3, "entry 39;")).await;
    members.kill(&[1, 2, 3, 4]);
    members.signal(&[0], Signal::CONT);
    old.signal(Signal::CONT);

    // Two of the three lose their disks as well, and all have the old address again.
    members.wipe(1);
    members.wipe(2);
    members.settings = before;
    members.start(&[1, 2, 3], false);
    // Everyone now takes the old machine for the member. It may be that only as a newcomer that has caught up.
    members.until_voting(&[0, 1, 2, 3, 4]).await;
    assert_ne!(identity().await.unwrap(), old_identity);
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
