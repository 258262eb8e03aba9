//! Flipped bytes neither keep a member away nor reach the others.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, symlink};
use std::process::Command;

use futures::future::join_all;
use skyweave_ledger::Log;

use crate::members::{ALL, Members, TESTED_VERSION, connect, until};

/// Flips a bit in every occurrence of `text`, in the member's newest file with this `ending`.
fn spoil(members: &Members, member: usize, ending: &str, text: &str) {
    let path = members.file(member, ending).unwrap();
    let (bytes, file) = (fs::read(&path).unwrap(), File::options().write(true).open(path).unwrap());
    let places: Vec<_> =
        (0..bytes.len()).filter(|at| bytes[*at..].starts_with(text.as_bytes())).collect();
    assert!(!places.is_empty());
    places.into_iter().for_each(|at| file.write_all_at(&[bytes[at] ^ 1], at as u64).unwrap());
}

async fn until_stored(members: &Members, member: usize, text: &str) {
    let database = || fs::read(members.file(member, "db").unwrap()).unwrap();
    until(text, async || String::from_utf8_lossy(&database()).contains(text)).await;
}

async fn all_are_sound(members: &mut Members) {
    members.until_voting(&ALL).await;
    members.check().await;
    for member in ALL {
        assert_eq!(members.read_from(member).await, members.acknowledged);
    }
}

/// Damages two of the three newest disks, which a cold start would otherwise choose.
async fn start_cold_with_two_spoiled(ending: &str, texts: [&str; 2]) {
    let mut members = Members::founded().await;
    // A member that has returned has a snapshot.
    members.kill(&[3, 4]);
    members.start(&[3, 4], false);
    members.until_voting(&ALL).await;
    members.append().await;
    for member in ALL {
        until_stored(&members, member, "entry 39;").await;
    }
    members.kill(&[0, 1]);
    members.append().await;
    members.kill(&ALL);
    spoil(&members, 3, ending, texts[0]);
    spoil(&members, 4, ending, texts[1]);
    members.start(&ALL, false);
    all_are_sound(&mut members).await;
}

#[tokio::test]
async fn two_damaged_logs_do_not_block_a_cold_start() {
    start_cold_with_two_spoiled(".wal", ["entry 30;", "entry 59;"]).await;
}

#[tokio::test]
async fn two_damaged_snapshots_do_not_block_a_cold_start() {
    start_cold_with_two_spoiled(".snap", ["Root", "peerURLs"]).await;
}

#[tokio::test]
async fn two_damaged_databases_are_outvoted_in_a_cold_start() {
    start_cold_with_two_spoiled("db", ["entry 7;", "entry 8;"]).await;
}

#[tokio::test]
async fn a_returning_member_does_not_copy_a_damaged_database() {
    let mut members = Members::founded().await;
    members.kill(&[0]);
    for (member, text) in [(1, "entry 7;"), (2, "entry 8;")] {
        until_stored(&members, member, "entry 19;").await;
        spoil(&members, member, "db", text);
    }
    // Whichever member answers first, it is sometimes a damaged one.
    for _ in 0..6 {
        members.kill(&[0]);
        members.start(&[0], false);
        members.until_voting(&[0]).await;
        assert_eq!(members.read_from(0).await, members.acknowledged);
    }
    members.kill(&[1, 2]);
    members.start(&[1, 2], false);
    all_are_sound(&mut members).await;
}

/// Stops all five, of which the last three have the newest disks, and so would be chosen to start.
async fn stopped() -> Members {
    let mut members = Members::founded().await;
    members.kill(&[0, 1]);
    members.append().await;
    members.kill(&ALL);
    members
}

/// Makes every read of the member's database fail as a bad sector does, until the result is called.
fn fail_reads(members: &Members, member: usize) -> impl FnOnce() + use<> {
    let database = members.file(member, "db").unwrap();
    let sound = database.with_extension("sound");
    fs::rename(&database, &sound).unwrap();
    symlink("/proc/self/mem", &database).unwrap();
    move || fs::rename(sound, database).unwrap()
}

#[tokio::test]
async fn a_bad_sector_and_a_copy_of_another_members_disk_do_not_block_a_cold_start() {
    let mut members = stopped().await;
    members.wipe(3);
    let [clone, original] = [3, 4].map(|member| &members.settings[member].dir);
    assert!(Command::new("cp").arg("-r").args([original, clone]).status().unwrap().success());
    drop(fail_reads(&members, 2));
    members.start(&ALL, false);
    members.until_said(3, "a copy of another member's").await;
    all_are_sound(&mut members).await;
}

#[tokio::test]
async fn a_cold_start_goes_on_when_disks_that_failed_can_be_read_again() {
    let mut members = stopped().await;
    let mends = [2, 3, 4].map(|member| fail_reads(&members, member));
    members.start(&ALL, false);
    members.until_said(0, "a quorum of sound disks").await;
    mends.into_iter().for_each(|mend| mend());
    all_are_sound(&mut members).await;
}

/// No file can be made where the member tries its disk, and its etcd would die as it started.
fn make_read_only(members: &mut Members, member: usize) -> impl FnOnce() + use<> {
    let probe = members.settings[member].dir.join("etcd.probe");
    fs::create_dir(&probe).unwrap();
    let real = members.settings[member].etcd.clone().unwrap();
    let script = format!("[ ! -d {} ] && exec {} \"$@\"", probe.display(), real.display());
    members.replace_etcd(member, TESTED_VERSION, &script);
    move || fs::remove_dir(probe).unwrap()
}

#[tokio::test]
async fn a_read_only_disk_neither_blocks_a_cold_start_nor_asks_for_copies() {
    let mut members = Members::founded().await;
    members.kill(&[0, 1]);
    members.append().await;
    // Its disk is among the three newest, and the two that outlive it are no older.
    let roll_back = members.back_up(4);
    members.append().await;
    members.kill(&ALL);
    roll_back();
    let mend = make_read_only(&mut members, 4);
    members.start(&ALL, false);
    members.until_voting(&ALL[..4]).await;
    members.check().await;
    members.until_said(4, "waiting for a copy of the ledger").await;
    assert_eq!(members.times_said(4, "taking a copy"), 0);
    mend();
    all_are_sound(&mut members).await;
}

#[tokio::test]
async fn a_cold_start_waits_for_a_read_only_disk_that_has_the_last_copy_of_a_write() {
    let mut members = Members::founded().await;
    let roll_backs = [2, 3].map(|member| members.back_up(member));
    members.kill(&[0, 1]);
    members.append().await;
    members.kill(&ALL);
    roll_backs.into_iter().for_each(|roll_back| roll_back());
    let mend = make_read_only(&mut members, 4);
    members.start(&ALL, false);
    for member in ALL {
        members.until_said(member, "the disk of m4 to be writable").await;
    }
    mend();
    all_are_sound(&mut members).await;
}

/// Where the kind of each record is, in one of etcd's log files.
fn places_of_kinds(log: &[u8]) -> Vec<usize> {
    let (mut offset, mut places) = (0, Vec::new());
    while let header @ 1.. = u64::from_le_bytes(log[offset..][..8].try_into().unwrap()) {
        places.push(offset + 9);
        offset += 8 + (header << 8 >> 8) as usize + (header >> 56 & 7) as usize;
    }
    places
}

#[tokio::test]
async fn a_record_of_the_log_that_passes_for_another_kind_is_damage() {
    let mut members = stopped().await;
    let path = members.file(4, ".wal").unwrap();
    let (log, file) = (fs::read(&path).unwrap(), File::options().write(true).open(path).unwrap());
    let places = places_of_kinds(&log);
    // These are all the ways in which one bit turns one of the five kinds into another.
    let flips = [(1, 3), (1, 5), (2, 3), (3, 1), (3, 2), (4, 5), (5, 1), (5, 4)];
    for (done, (kind, other)) in flips.into_iter().enumerate() {
        let place = *places.iter().rfind(|place| log[**place] == kind).unwrap() as u64;
        file.write_all_at(&[other], place).unwrap();
        members.start(&[4], false);
        until("it waits", async || members.times_said(4, "m4 is damaged") > done).await;
        members.kill(&[4]);
        file.write_all_at(&[kind], place).unwrap();
    }
}

#[tokio::test]
async fn all_start_cold_though_each_has_lost_the_name_of_its_newest_snapshot() {
    let mut members = Members::founded().await;
    // The first time there is no earlier snapshot, and the second time there is.
    for snapshots in [1, 2] {
        for _ in 0..snapshots {
            let before = ALL.map(|member| members.file(member, ".snap"));
            while ALL.into_iter().any(|member| members.file(member, ".snap") == before[member]) {
                let entry = b"filler".to_vec();
                let appends = join_all((0..50).map(|_| members.log.append(entry.clone()))).await;
                members
                    .acknowledged
                    .extend(appends.into_iter().map(|at| (at.unwrap(), entry.clone())));
            }
        }
        members.acknowledged.sort();
        members.append().await;
        members.kill(&ALL);
        for member in ALL {
            fs::remove_file(members.file(member, ".snap").unwrap()).unwrap();
        }
        members.start(&ALL, false);
        all_are_sound(&mut members).await;
    }
}

/// Nothing checks a database's note of the last entry that it applied. If that is too low, the member
/// applies some entries twice, and its revisions run ahead of the others'.
#[tokio::test]
async fn a_member_that_starts_cold_and_applies_entries_twice_is_outvoted() {
    const NOTE: &[u8] = b"consistent_index";
    let mut members = Members::founded().await;
    members.kill(&[0, 1]);
    // An append takes effect only once, but a pin makes a revision each time that it is applied.
    for _ in 0..100 {
        members.log.pin().await.unwrap();
    }
    members.append().await;
    until_stored(&members, 4, "entry 39;").await;
    members.kill(&ALL);
    let path = members.file(4, "db").unwrap();
    let (bytes, file) = (fs::read(&path).unwrap(), File::options().write(true).open(path).unwrap());
    for at in (NOTE.len()..bytes.len()).filter(|at| bytes[..*at].ends_with(NOTE)) {
        let index = u64::from_be_bytes(bytes[at..][..8].try_into().unwrap());
        file.write_all_at(&(index / 2).to_be_bytes(), at as u64).unwrap();
    }
    members.start(&ALL, false);
    members.until_voting(&ALL).await;
    let damaged_first = Vec::from_iter(members.settings[0].members.iter().rev().cloned());
    members.log = connect(&damaged_first, &members.tls).await;
    members.append().await;
    members.kill(&[4]);
    members.start(&[4], false);
    all_are_sound(&mut members).await;
}
