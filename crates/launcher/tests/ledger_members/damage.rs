//! Flipped bytes neither keep a member away nor reach the others.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use crate::members::{ALL, Members, until};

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
