//! Real members of a ledger lose nothing acknowledged, whatever their disks come back with.

#![allow(clippy::unwrap_used, clippy::expect_used)]

mod damage;
mod floods;
mod growth;
mod leaders;
mod members;
mod old_address;
mod replaced_machine;
mod returning;
mod slow_links;
mod soak;
mod strangers;
mod writers;

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::time::Duration;

use rustix::process::Signal;
use skyweave_ledger::Log;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto};

use crate::members::{ALL, CREATE_THE_FILE, Members, until};

/// Longer than anyone would think of waiting for an absent member.
const LONG_ABSENCE: Duration = Duration::from_secs(14);

#[tokio::test]
async fn a_restarted_wiped_or_rolled_back_member_returns_under_a_new_identity() {
    let mut members = Members::founded().await;
    assert!(ALL.iter().all(|member| members.has_run(*member)));
    let before = members.until_voting(&ALL).await;
    let mut roll_back = Some(members.back_up(2));
    for (member, id) in before.into_iter().enumerate().take(3) {
        members.append().await;
        members.kill(&[member]);
        match member {
            1 => members.wipe(member),
            2 => roll_back.take().unwrap()(),
            _ => {}
        }
        members.start(&[member], false);
        assert_ne!(members.until_voting(&[member]).await, [id]);
    }
    members.kill(&[3, 4]);
    members.check().await;
}

#[tokio::test]
async fn a_member_has_caught_up_before_it_can_vote_and_two_more_may_then_be_lost() {
    let mut members = Members::founded().await;
    members.kill(&[0]);
    members.wipe(0);
    members.append().await;
    catches_up_before_it_votes(members).await;
}

/// A disk that has only been away looks just like one that was rolled back.
#[tokio::test]
async fn a_member_does_not_vote_on_its_own_old_disk() {
    let mut members = Members::founded().await;
    members.kill(&[0]);
    members.append().await;
    catches_up_before_it_votes(members).await;
}

async fn catches_up_before_it_votes(mut members: Members) {
    // While it can store nothing, it must not run.
    let mend = damage::make_read_only(&members, 0);
    members.start(&[0], false);
    members.until_said(0, "this disk to be writable").await;
    assert!(!members.has_run(0) && !members.has_stored(0, "entry 39;"));
    mend();
    while !members.has_run(0) {
        tokio::task::yield_now().await;
    }
    members.pause(&[0]);
    assert!(members.has_stored(0, "entry 39;"));
    for file in [members.files(0, "label"), members.files(0, ".log")].concat() {
        assert_eq!(fs::metadata(file).unwrap().permissions().mode() & 0o777, 0o600);
    }
    // The test may have made the first member's folder, but each of the others made its own.
    assert_eq!(fs::metadata(&members.settings[1].dir).unwrap().permissions().mode() & 0o777, 0o700);
    members.signal(&[0], Signal::CONT);
    members.until_voting(&[0]).await;
    members.kill(&[1, 2]);
    members.check().await;
}

/// It still counts as down then, so the quorum is lost. Only its copy makes a third sound disk.
#[tokio::test]
async fn two_more_may_be_lost_between_a_members_copy_and_its_vote_once_all_five_answer() {
    let mut members = Members::founded().await;
    members.kill(&[0]);
    members.append().await;
    let let_go = returning::start_and_hold_before_its_vote(&mut members, 0).await;
    assert!(members.has_stored(0, "entry 39;"));
    members.kill(&[1, 2]);
    members.wipe(1);
    members.wipe(2);
    let_go();
    members.start(&[1, 2], false);
    members.until_voting(&ALL).await;
    members.check().await;
}

#[tokio::test]
async fn a_member_returns_while_another_stays_down() {
    let mut members = Members::founded().await;
    members.kill(&[0, 1]);
    members.wipe(0);
    members.start(&[0], false);
    members.append().await;
    members.until_voting(&[0]).await;
    members.kill(&[2]);
    members.check().await;
}

#[tokio::test]
async fn two_wiped_members_return_at_once_even_if_told_to_found() {
    let mut members = Members::founded().await;
    members.kill(&[0, 1]);
    members.wipe(0);
    members.wipe(1);
    members.start(&[0, 1], true);
    members.append().await;
    members.until_voting(&ALL).await;
    members.kill(&[2, 3]);
    members.check().await;
}

#[tokio::test]
async fn a_member_that_dies_while_returning_does_not_block_the_next() {
    let mut members = Members::founded().await;
    members.kill(&[0, 1]);
    returning::copy_but_fail_to_start(&mut members, 0).await;
    members.start(&[1], false);
    members.until_voting(&[1]).await;
    members.start(&[0], false);
    members.until_voting(&ALL).await;
    members.kill(&[2, 3]);
    members.check().await;
}

#[tokio::test]
async fn all_start_cold_with_no_one_or_two_disks_wiped() {
    let mut members = Members::founded().await;
    for wiped in [&[][..], &[4], &[2, 3]] {
        members.kill(&ALL);
        wiped.iter().for_each(|member| members.wipe(*member));
        members.start(&ALL, false);
        members.until_voting(&ALL).await;
        members.check().await;
    }
}

#[tokio::test]
async fn three_say_whom_they_await_and_start_cold_once_told_that_those_are_lost() {
    let mut members = Members::founded().await;
    members.kill(&ALL);
    members.start(&[0, 2, 4], false);
    members.until_said(0, "--presume-lost m1,m3").await;
    members.kill(&ALL);
    for settings in &mut members.settings {
        settings.presumed_lost = vec!["m1".into(), "m3".into()];
    }
    members.start(&[0, 2, 4], false);
    members.until_voting(&[0, 2, 4]).await;
    members.check().await;
}

#[tokio::test]
async fn with_the_standing_setting_four_start_cold_by_themselves_though_one_has_an_old_disk() {
    let mut members = Members::founded().await;
    let roll_back = members.back_up(1);
    members.kill(&[0]);
    members.append().await;
    members.kill(&ALL);
    roll_back();
    for settings in &mut members.settings {
        settings.presume_lost_after = Some(std::time::Duration::from_secs(1));
    }
    members.start(&[1, 2, 3, 4], false);
    members.until_voting(&[1, 2, 3, 4]).await;
    members.check().await;
}

#[tokio::test]
async fn told_that_three_disks_are_lost_the_ledger_goes_on_from_the_newer_of_the_other_two() {
    let mut members = Members::founded().await;
    for is_cold in [false, true] {
        // The last member misses some entries, and may not hear of them before the three are lost.
        members.pause(&[4]);
        members.append().await;
        members.kill(&[0]);
        members.append().await;
        let restarted = if is_cold { &ALL[..] } else { &ALL[..3] };
        members.kill(restarted);
        members.signal(&[4], Signal::CONT);
        (0..3).for_each(|member| members.wipe(member));
        for settings in &mut members.settings {
            settings.presumed_lost = vec!["m0".into(), "m1".into(), "m2".into()];
        }
        members.start(restarted, false);
        members.consent_until_all_vote().await;
        members.check().await;
    }
    members.kill(&[3, 4]);
    members.check().await;
}

#[tokio::test]
async fn three_names_that_were_left_in_the_flag_lose_no_write_when_only_one_disk_is_lost() {
    let mut members = Members::founded().await;
    for settings in &mut members.settings {
        settings.presumed_lost = vec!["m0".into(), "m1".into(), "m2".into()];
    }
    members.kill(&[3, 4]);
    members.append().await;
    members.kill(&ALL);
    members.wipe(0);
    // The two that have the last copies are slow to boot.
    members.start(&[0, 3, 4], false);
    for member in [3, 4] {
        until("it asks for a person, or starts", async || {
            members.times_said(member, CREATE_THE_FILE) > 0 || members.has_run(member)
        })
        .await;
        assert!(!members.has_run(member));
    }
    members.start(&[1, 2], false);
    members.until_voting(&ALL).await;
    members.check().await;
}

#[tokio::test]
async fn a_stale_member_can_be_the_third_of_a_cold_quorum() {
    let mut members = Members::founded().await;
    members.kill(&[4]);
    for member in [0, 1] {
        members.kill(&[member]);
        members.start(&[member], false);
        members.until_voting(&[member]).await;
    }
    members.append().await;
    members.kill(&ALL);
    for settings in &mut members.settings {
        settings.presumed_lost = vec!["m2".into(), "m3".into()];
    }
    members.start(&[0, 1, 4], false);
    members.until_voting(&[0, 1, 4]).await;
    members.check().await;
}

#[tokio::test]
async fn a_disk_from_before_its_members_last_return_and_two_empty_ones_need_a_person() {
    let mut members = Members::founded().await;
    let roll_back = members.back_up(0);
    members.kill(&[0]);
    members.start(&[0], false);
    members.until_voting(&[0]).await;
    members.append().await;
    members.kill(&ALL);
    roll_back();
    members.wipe(1);
    members.wipe(2);
    members.start(&ALL, false);
    members.until_said(3, "m0 is on an old disk, m1 is empty, m2 is empty").await;
    members.until_said(3, "waiting for a quorum of sound disks").await;
    members.kill(&ALL);
    members
        .settings
        .iter_mut()
        .for_each(|it| it.presumed_lost = ["m0", "m1", "m2"].map(Into::into).into());
    members.start(&ALL, false);
    members.consent_until_all_vote().await;
    members.check().await;
}

#[tokio::test]
async fn four_disks_cannot_erase_a_write_however_late_its_last_holder_starts() {
    let mut members = Members::founded().await;
    let roll_backs = [1, 2].map(|member| members.back_up(member));
    members.kill(&[3, 4]);
    members.append().await;
    members.kill(&ALL);
    roll_backs.into_iter().for_each(|roll_back| roll_back());
    members.start(&[1, 2, 3, 4], false);
    tokio::time::sleep(LONG_ABSENCE).await;
    members.start(&[0], false);
    members.until_voting(&ALL).await;
    members.check().await;
}

#[tokio::test]
async fn members_cut_off_from_the_running_ones_do_not_start_cold() {
    let mut members = Members::founded().await;
    let roll_back = members.back_up(2);
    members.kill(&[3, 4]);
    members.append().await;
    members.pause(&[0, 1]);
    members.kill(&[2]);
    roll_back();
    members.start(&[2, 3, 4], false);
    tokio::time::sleep(LONG_ABSENCE).await;
    assert!((2..5).all(|member| !members.has_run(member)));
    members.signal(&[0, 1], Signal::CONT);
    members.until_voting(&ALL).await;
    members.check().await;
}

#[tokio::test]
async fn an_old_disk_can_complete_the_quorum_that_a_leader_has_just_lost() {
    let mut members = Members::founded().await;
    let leader = members.leader().await;
    let [old, laggards @ ..] = [1, 2, 3].map(|step| (leader + step) % 5);
    members.kill(&laggards);
    members.append().await;
    let roll_back = members.back_up(old);
    members.append().await;
    members.kill(&[old]);
    roll_back();
    members.start(&[old, laggards[0], laggards[1]], false);
    members.until_voting(&ALL).await;
    members.check().await;
}

#[tokio::test]
async fn a_folder_from_another_ledger_is_refused_and_kept() {
    // The other ledger even had the same addresses and secrets.
    let mut members = Members::founded().await;
    let bring_foreign_folder = members.back_up(0);
    members.kill(&ALL);
    ALL.into_iter().for_each(|member| members.wipe(member));
    members.start(&ALL, true);
    members.until_voting(&ALL).await;
    members.kill(&[0]);
    bring_foreign_folder();
    let stored = members.stored(0);
    members.start(&[0], false);
    members.until_said(0, "belongs to another ledger").await;
    assert!(members.stored(0) == stored);
}

#[tokio::test]
async fn a_wiped_majority_founds_nothing_beside_the_old_ledger() {
    let mut members = Members::founded().await;
    members.kill(&[0, 1, 2]);
    (0..3).for_each(|member| members.wipe(member));
    members.start(&[0, 1, 2], true);
    assert!(members.log.pin().await.is_err());
    assert!((0..3).all(|member| members.stored(member).is_empty()));
    // Nor when those who remember the ledger are not there to object.
    members.kill(&ALL);
    members.start(&[0, 1, 2], true);
    assert!(members.log.pin().await.is_err());
}

#[tokio::test]
async fn empty_members_found_nothing_unless_told_to() {
    let mut members = Members::unstarted().await;
    members.start(&ALL, false);
    assert!(members.log.pin().await.is_err());
    assert!(ALL.iter().all(|member| !members.has_run(*member)));
}

#[tokio::test]
async fn starting_a_running_member_again_is_refused_and_harms_nothing() {
    let mut members = Members::founded().await;
    let before = members.until_voting(&ALL).await;
    let second = members.command(0, false).output().unwrap();
    assert!(String::from_utf8_lossy(&second.stderr).contains("running already"));
    assert_eq!(members.until_voting(&ALL).await, before);
    members.check().await;
}

#[tokio::test]
async fn a_member_waits_for_a_port_that_something_else_holds() {
    let mut members = Members::founded().await;
    members.kill(&[0, 1]);
    let ports = [members.settings[0].listen, members.settings[1].peer_listen];
    let mut held = Vec::new();
    for (member, port) in ports.into_iter().enumerate() {
        until("the port is free", async || TcpListener::bind(port).map(|it| held.push(it)).is_ok())
            .await;
        members.start(&[member], false);
        members.until_said(member, &format!("waiting to listen on {port}")).await;
    }
    drop(held);
    members.until_voting(&ALL).await;
    members.check().await;
}

/// The kernel does this to a paused process when the shell that started it ends.
#[tokio::test]
async fn a_paused_member_outlives_a_hang_up_both_before_and_after_it_votes() {
    let mut members = Members::unstarted().await;
    let hang_up = |members: &Members| {
        members.pause(&ALL);
        for signal in [Signal::HUP, Signal::CONT] {
            members.signal(&ALL, signal);
        }
    };
    members.start(&[0], true);
    members.until_said(0, "waiting for").await;
    hang_up(&members);
    members.start(&ALL[1..], true);
    members.until_voting(&ALL).await;
    hang_up(&members);
    members.check().await;
    members.until_voting(&ALL).await;
}

#[tokio::test]
async fn no_port_serves_a_caller_without_a_certificate() {
    let running = Members::founded().await;
    let mut waiting = Members::unstarted().await;
    waiting.start(&[0], false);
    until("it listens", async || TcpStream::connect(waiting.settings[0].peer_listen).await.is_ok())
        .await;
    for (members, address) in [
        (&running, running.settings[0].listen),
        (&running, running.settings[0].peer_listen),
        (&waiting, waiting.settings[0].peer_listen),
    ] {
        let mut roots = RootCertStore::empty();
        roots
            .add(
                CertificateDer::from_pem_slice(members.tls.pems().authority_pem.as_slice())
                    .unwrap(),
            )
            .unwrap();
        #[allow(deprecated, reason = "it is the provider that the members have")]
        let anonymous =
            ClientConfig::builder_with_provider(Arc::new(crypto::ring::default_provider()))
                .with_safe_default_protocol_versions()
                .unwrap()
                .with_root_certificates(roots)
                .with_no_client_auth();
        let socket = TcpStream::connect(address).await.unwrap();
        let mut reply = Vec::new();
        let ask = async {
            let connector = TlsConnector::from(Arc::new(anonymous));
            let mut stream = connector.connect("localhost".try_into().unwrap(), socket).await?;
            stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await?;
            stream.read_to_end(&mut reply).await
        };
        assert!(ask.await.is_err() && reply.is_empty(), "{address}");
    }
}
