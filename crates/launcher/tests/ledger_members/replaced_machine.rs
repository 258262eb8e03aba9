//! A machine whose address another has taken over cannot speak for the member any more.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::process::{Child, Command};
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

use skyweave_launcher::ledger_member::LedgerMember;
use skyweave_ledger::Log;
use tempfile::TempDir;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::damage::make_read_only;
use crate::members::{ALL, Members, RUNNING, connect, status, until};

#[tokio::test]
async fn a_replaced_machine_never_votes_again_though_it_runs_on_and_boots_again() {
    let mut members = Members::unstarted().await;
    // The others reach the last member by way of a relay, which stands for its host name.
    let name = TcpListener::bind(members.settings[4].peer_listen).await.unwrap();
    let (old, new) =
        (elsewhere(&members.settings[4], "old"), elsewhere(&members.settings[4], "new"));
    let (point_name_at, leads_to) = watch::channel(old.peer_listen);
    tokio::spawn(relay(name, leads_to));
    let mut machine = Machine::start(LedgerMember { found: true, ..old.clone() });
    members.start(&ALL[..4], true);
    members.until_voting(&ALL[..4]).await;
    until("the old one votes", async || status(&old).await.is_some_and(|of| of.is_voting())).await;
    members.append().await;

    point_name_at.send_replace(new.peer_listen);
    members.settings[4] = new;
    members.start(&[4], false);
    members.until_voting(&ALL).await;
    for runs in [1, 0] {
        until("it is refused", async || machine.said().contains("cannot reach this member")).await;
        assert_eq!(machine.said().matches(RUNNING).count(), runs);
        drop(machine);
        machine = Machine::start(old.clone());
    }
    // With two others, the old machine would be a quorum if it had a vote.
    members.kill(&[2, 3, 4]);
    assert!(connect(&old.members, &members.tls).pin().await.is_err());
    members.start(&[2, 3, 4], false);
    members.until_voting(&ALL).await;
    members.check().await;
    assert!(!machine.said().contains(RUNNING));
}

#[tokio::test]
async fn a_member_can_be_moved_to_another_address_while_the_ledger_serves() {
    let mut members = Members::founded().await;
    members.kill(&[4]);
    let moved = LedgerMember {
        dir: members.settings[4].dir.clone(),
        ..elsewhere(&members.settings[4], "")
    };
    members.settings[4] = moved.clone();
    for member in ALL {
        members.kill(&[member]);
        members.settings[member].members = moved.members.clone();
        members.start(&[member], false);
        members.until_voting(&[member]).await;
        members.append().await;
    }
    members.kill(&[0, 1]);
    members.check().await;
    assert_eq!(members.times_said(4, "damaged"), 0);
}

#[tokio::test]
async fn a_member_takes_no_copy_while_the_others_have_another_address_for_it() {
    let mut members = Members::founded().await;
    let sound = members.settings.clone();
    let nowhere = format!("{}:1", sound[4].peer_listen.ip());
    members.kill(&[4]);
    // One such member is enough to hold up a new machine, and two hold up any.
    for (misled, named) in [(0, "(m0 cannot reach"), (1, "(m0,m1 cannot reach")] {
        members.kill(&[misled]);
        members.settings[misled].members[4].peer_address = nowhere.clone();
        members.start(&[misled], false);
        members.until_voting(&[0, 1, 2, 3]).await;
        let folder = TempDir::new().unwrap();
        members.settings[4].dir = if misled == 0 { folder.path() } else { &sound[4].dir }.into();
        members.start(&[4], false);
        until("it waits, or starts", async || {
            members.times_said(4, named) > 0 || members.has_run(4)
        })
        .await;
        assert!(!members.has_run(4));
        members.kill(&[4]);
    }
    members.settings = sound;
    for member in [0, 1, 4] {
        members.kill(&[member]);
        members.start(&[member], false);
        members.until_voting(&[member]).await;
    }
    members.check().await;
}

#[tokio::test]
async fn a_member_whose_address_leads_to_another_machine_gets_no_pledge_and_no_vote() {
    let mut members = Members::founded().await;
    let roll_backs = [2, 3].map(|member| members.back_up(member));
    members.kill(&[0, 1]);
    members.append().await;
    members.kill(&ALL);
    roll_backs.into_iter().for_each(|roll_back| roll_back());
    // The stray has a copy of the newest disk, so it tries to begin an epoch. The member itself cannot.
    let stray = elsewhere(&members.settings[4], "stray");
    let folders = [&members.settings[4].dir, &stray.dir];
    assert!(Command::new("cp").arg("-r").args(folders).status().unwrap().success());
    let (mend, stored) = (make_read_only(&members, 4), ALL.map(|member| members.stored(member)));
    members.start(&ALL, false);
    members.until_said(0, "the disk of m4 to be writable").await;
    let stray = Machine::start(stray);
    until("it is refused", async || stray.said().contains("to find the same m4")).await;
    assert!(ALL.map(|member| members.stored(member)) == stored);
    mend();
    members.until_voting(&ALL).await;
    until("it is refused again", async || stray.said().contains("cannot reach this member")).await;
    members.check().await;
    assert!(!stray.said().contains(RUNNING));
}

/// The settings of `member` on another machine, which finds itself at the member's address.
fn elsewhere(member: &LedgerMember, machine: &str) -> LedgerMember {
    // A port that the kernel chose could be that of a member which is down.
    static PORTS: AtomicU16 = AtomicU16::new(2400);
    let [listen, peer_listen] =
        [(); 2].map(|()| SocketAddr::new(member.listen.ip(), PORTS.fetch_add(1, Relaxed)));
    let dir = member.dir.with_extension(machine);
    let mut settings = LedgerMember { listen, peer_listen, dir, ..member.clone() };
    let own = settings.members.iter_mut().find(|listed| listed.name == member.name).unwrap();
    (own.client_address, own.peer_address) = (listen.to_string(), peer_listen.to_string());
    settings
}

async fn relay(listener: TcpListener, leads_to: watch::Receiver<SocketAddr>) {
    while let Ok((mut caller, _)) = listener.accept().await {
        let address = *leads_to.borrow();
        tokio::spawn(async move {
            copy_bidirectional(&mut caller, &mut TcpStream::connect(address).await?).await
        });
    }
}

/// A sixth process.
struct Machine(Child, TempDir);

impl Machine {
    fn start(settings: LedgerMember) -> Self {
        let folder = TempDir::new().unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_ledger-member"));
        command.arg(serde_json::to_string(&settings).unwrap());
        let output = File::create(folder.path().join("said")).unwrap();
        Self(command.stderr(output).spawn().unwrap(), folder)
    }

    fn said(&self) -> String {
        fs::read_to_string(self.1.path().join("said")).unwrap()
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}
