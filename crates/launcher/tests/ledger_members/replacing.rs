//! A member's data is replaced only for a good reason, and is kept until its replacement has served.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;

use crate::members::{ALL, Members, TESTED_VERSION};

/// Runs the member until it ends by itself, and returns what it said.
fn run_to_its_end(members: &Members, member: usize) -> String {
    String::from_utf8(members.command(member, false).output().unwrap().stderr).unwrap()
}

/// Has the member take a copy, on which etcd then fails to start.
fn copy_but_fail_to_start(members: &mut Members, member: usize) {
    let real = members.settings[member].etcd.clone();
    members.replace_etcd(member, TESTED_VERSION, "echo etcd has failed >&2; exit 1");
    assert!(run_to_its_end(members, member).contains("etcd has failed"));
    members.settings[member].etcd = real;
}

/// All that is in the member's folder, but for its record of starts, which is no part of its data.
fn folders(members: &Members, member: usize) -> Vec<String> {
    let entries = fs::read_dir(&members.settings[member].dir).unwrap();
    let mut names: Vec<_> =
        entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect();
    names.retain(|name| !name.starts_with("member-starts"));
    names.sort();
    names
}

fn database(members: &Members, member: usize, folder: &str) -> PathBuf {
    members.settings[member].dir.join(folder).join("member/snap/db")
}

#[tokio::test]
async fn an_untested_version_of_etcd_is_refused_before_the_disk_is_touched() {
    let mut members = Members::founded().await;
    members.kill(&[0]);
    let before = fs::read(database(&members, 0, "etcd")).unwrap();
    for version in ["3.4.22", "3.4.230", "3.5.16"] {
        members.replace_etcd(0, version, "exit 1");
        let said = run_to_its_end(&members, 0);
        assert!(said.contains(&format!("is etcd {version}")), "{said}");
        assert!(said.contains(&format!("install etcd {TESTED_VERSION}")), "{said}");
    }
    members.settings[0].etcd = Some("/bin/true".into());
    assert!(run_to_its_end(&members, 0).contains("does not say which version"));
    assert!(fs::read(database(&members, 0, "etcd")).unwrap() == before);
}

#[tokio::test]
async fn a_file_that_cannot_be_opened_is_not_taken_for_a_damaged_disk() {
    let mut members = Members::founded().await;
    members.kill(&[0]);
    let real = members.settings[0].etcd.clone();
    members.replace_etcd(0, TESTED_VERSION, "exit 1");
    for file in ["db", ".wal"].map(|ending| members.file(0, ending).unwrap()) {
        let aside = file.with_extension("aside");
        fs::rename(&file, &aside).unwrap();
        // Like wrong permissions, this says nothing about the disk, and it stops even root.
        symlink(&file, &file).unwrap();
        let said = run_to_its_end(&members, 0);
        assert!(said.contains("symbolic links") && said.contains("left as it is"), "{said}");
        fs::rename(aside, file).unwrap();
        assert_eq!(folders(&members, 0), ["etcd"]);
    }
    members.settings[0].etcd = real;
    members.start(&[0], false);
    members.until_voting(&ALL).await;
    assert_eq!(members.times_said(0, "damaged"), 0);
}

#[tokio::test]
async fn the_data_that_last_served_is_kept_through_any_number_of_failed_starts() {
    let mut members = Members::founded().await;
    members.kill(&[0]);
    for _ in 0..2 {
        let served = fs::read(database(&members, 0, "etcd")).unwrap();
        for _ in 0..3 {
            members.append().await;
            copy_but_fail_to_start(&mut members, 0);
            assert_eq!(folders(&members, 0), ["etcd", "etcd.previous"]);
            assert!(fs::read(database(&members, 0, "etcd.previous")).unwrap() == served);
        }
        members.start(&[0], false);
        members.until_voting(&[0]).await;
        // The ledger takes these entries only if this member stores them.
        members.kill(&[1, 2]);
        members.append().await;
        members.start(&[1, 2], false);
        members.until_voting(&ALL).await;
        members.kill(&[0]);
    }
}

/// Two more disks are empty, so the ledger starts again only if this member still has its data.
#[tokio::test]
async fn a_member_that_stopped_at_any_step_of_a_replacement_can_complete_a_cold_quorum() {
    type Stop = fn(&dyn Fn(&str) -> PathBuf);
    let stops: [Stop; 4] = [
        // The copy is in place, and has not been started.
        |_| {},
        // The old data has been moved aside, and the copy is not in place.
        |at| fs::rename(at("etcd"), at("etcd.incoming")).unwrap(),
        // A copy that never served was being deleted, to make way for another.
        |at| {
            fs::rename(at("etcd"), at("etcd.outgoing")).unwrap();
            fs::remove_dir_all(at("etcd.outgoing/member/wal")).unwrap();
        },
        // The copy is in place, and turns out to be of no use.
        |at| fs::write(at("etcd/member/snap/db"), "").unwrap(),
    ];
    let mut members = Members::founded().await;
    for stop in stops {
        members.kill(&[0]);
        copy_but_fail_to_start(&mut members, 0);
        members.kill(&ALL);
        stop(&|name| members.settings[0].dir.join(name));
        members.wipe(3);
        members.wipe(4);
        members.start(&ALL, false);
        members.until_voting(&ALL).await;
        members.check().await;
        let leftovers = ["etcd.incoming", "etcd.outgoing"].map(String::from);
        assert!(!folders(&members, 0).iter().any(|name| leftovers.contains(name)));
    }
}
