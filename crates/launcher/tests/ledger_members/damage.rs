//! Flipped bytes neither keep a member away nor reach the others.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, symlink};
use std::process::Command;

use skyweave_ledger::{Checkpoint, Log, Position};

use crate::members::{ALL, Members, until};

/// Flips a bit in every occurrence of `text`, in the member's files with this `ending`.
fn spoil(members: &Members, member: usize, ending: &str, text: &str) {
    let mut flips = 0;
    for path in members.files(member, ending) {
        let (bytes, file) =
            (fs::read(&path).unwrap(), File::options().write(true).open(path).unwrap());
        for at in (0..bytes.len()).filter(|at| bytes[*at..].starts_with(text.as_bytes())) {
            file.write_all_at(&[bytes[at] ^ 1], at as u64).unwrap();
            flips += 1;
        }
    }
    assert!(flips > 0);
}

async fn until_stored(members: &Members, member: usize, text: &str) {
    until(text, async || members.has_stored(member, text)).await;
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
    // A member that has returned has several files.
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
    start_cold_with_two_spoiled(".log", ["entry 30;", "entry 59;"]).await;
}

#[tokio::test]
async fn two_damaged_labels_do_not_block_a_cold_start() {
    start_cold_with_two_spoiled("label", ["m1", "m4"]).await;
}

#[tokio::test]
async fn two_logs_that_are_damaged_in_their_oldest_files_do_not_block_a_cold_start() {
    start_cold_with_two_spoiled(".log", ["entry 7;", "entry 8;"]).await;
}

#[tokio::test]
async fn a_returning_member_does_not_copy_a_damaged_log() {
    let mut members = Members::founded().await;
    members.kill(&[0]);
    for (member, text) in [(1, "entry 7;"), (2, "entry 8;")] {
        until_stored(&members, member, "entry 19;").await;
        spoil(&members, member, ".log", text);
    }
    // Whichever member answers first, it is sometimes a damaged one.
    for _ in 0..6 {
        members.kill(&[0]);
        let _ = fs::remove_dir_all(&members.settings[0].dir);
        members.start(&[0], false);
        members.until_voting(&[0]).await;
        assert_eq!(members.read_from(0).await, members.acknowledged);
    }
    members.kill(&[1, 2]);
    members.start(&[1, 2], false);
    all_are_sound(&mut members).await;
}

/// All five disks are damaged, so the ledger starts again only if they have been mended.
#[tokio::test]
async fn damaged_entries_checkpoints_and_labels_are_found_and_mended_while_members_run() {
    let mut members = Members::founded().await;
    let position = members.acknowledged.last().unwrap().0;
    let checkpoint = Checkpoint { position, state: b"the state;".to_vec() };
    members.log.fold(checkpoint.clone()).await.unwrap();
    members.acknowledged.clear();
    members.append().await;
    for member in ALL {
        until_stored(&members, member, "the state;").await;
    }
    spoil(&members, 0, ".log", "entry 7;");
    spoil(&members, 1, ".log", "the state;");
    spoil(&members, 2, "label", "m1");
    fs::remove_file(&members.files(3, ".log")[0]).unwrap();
    members.wipe(4);
    for member in ALL {
        members.until_said(member, "have been written again").await;
    }
    members.kill(&ALL);
    members.start(&ALL, false);
    all_are_sound(&mut members).await;
    assert!(ALL.iter().all(|member| members.times_said(*member, "will be replaced") == 0));
    assert_eq!(members.log.read(Position(0), position).await.unwrap().checkpoint, Some(checkpoint));
}

/// Stops all five, of which the last three have the newest disks, and so would be chosen to start.
async fn stopped() -> Members {
    let mut members = Members::founded().await;
    members.kill(&[0, 1]);
    members.append().await;
    members.kill(&ALL);
    members
}

/// Makes every read of the member's newest file fail as a bad sector does, until the result is called.
fn fail_reads(members: &Members, member: usize) -> impl FnOnce() + use<> {
    let file = members.files(member, ".log").pop().unwrap();
    let sound = file.with_extension("sound");
    fs::rename(&file, &sound).unwrap();
    symlink("/proc/self/mem", &file).unwrap();
    move || fs::rename(sound, file).unwrap()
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

/// No file can be made where the member tries its disk, nor where it writes its label.
pub(crate) fn make_read_only(members: &Members, member: usize) -> impl FnOnce() + use<> {
    let drafts = ["probe.new", "label.new"].map(|name| members.settings[member].dir.join(name));
    for draft in &drafts {
        let _ = fs::remove_file(draft);
        fs::create_dir_all(draft).unwrap();
    }
    move || drafts.iter().for_each(|draft| fs::remove_dir(draft).unwrap())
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
    let mend = make_read_only(&members, 4);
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
    let mend = make_read_only(&members, 4);
    members.start(&ALL, false);
    for member in ALL {
        members.until_said(member, "the disk of m4 to be writable").await;
    }
    mend();
    all_are_sound(&mut members).await;
}
