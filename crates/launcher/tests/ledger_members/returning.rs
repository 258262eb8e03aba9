//! A member's data is given up only for a good reason, and a return that is cut short loses none.

use std::fs;
use std::os::unix::fs::symlink;

use crate::members::{ALL, Members, until};

/// Runs the member until it ends by itself, and returns what it said.
fn run_to_its_end(members: &Members, member: usize) -> String {
    String::from_utf8(members.command(member, false).output().unwrap().stderr).unwrap()
}

/// Starts a member that has a sound disk. It stores its copy, but cannot write the label that must
/// come before its admission, and so before its vote, until the result is called.
pub(crate) async fn start_and_hold_before_its_vote(
    members: &mut Members,
    member: usize,
) -> impl FnOnce() + use<> {
    let draft = members.settings[member].dir.join("label.new");
    let _ = fs::remove_file(&draft);
    fs::create_dir(&draft).unwrap();
    let before = members.times_said(member, "cannot write");
    members.start(&[member], false);
    until("it is held", async || members.times_said(member, "cannot write") > before).await;
    assert!(!members.has_run(member));
    move || fs::remove_dir(draft).unwrap()
}

pub(crate) async fn copy_but_fail_to_start(members: &mut Members, member: usize) {
    let let_go = start_and_hold_before_its_vote(members, member).await;
    members.kill(&[member]);
    let_go();
}

#[tokio::test]
async fn a_file_that_cannot_be_opened_is_not_taken_for_a_damaged_disk() {
    let mut members = Members::founded().await;
    members.kill(&[0]);
    let stored = members.stored(0);
    for file in ["label", ".log"].map(|ending| members.files(0, ending).remove(0)) {
        let aside = file.with_extension("aside");
        fs::rename(&file, &aside).unwrap();
        // Like wrong permissions, this says nothing about the disk, and it stops even root.
        symlink(&file, &file).unwrap();
        let said = run_to_its_end(&members, 0);
        assert!(said.contains("symbolic links") && said.contains("left as it is"), "{said}");
        fs::rename(aside, file).unwrap();
        assert!(members.stored(0) == stored);
    }
    members.start(&[0], false);
    members.until_voting(&ALL).await;
    assert_eq!(members.times_said(0, "damaged"), 0);
}

#[tokio::test]
async fn a_member_that_is_given_other_names_says_so_and_leaves_its_folder() {
    let mut members = Members::founded().await;
    members.kill(&[0]);
    let stored = members.stored(0);
    members.settings[0].members.truncate(3);
    let said = run_to_its_end(&members, 0);
    assert!(said.contains("its members are m0,m1,m2,m3,m4"), "{said}");
    assert!(members.stored(0) == stored);
}

/// Two more disks are empty, so the ledger starts again only if this member still has its data.
/// The members' simulation stops such a return at every other step.
#[tokio::test]
async fn the_data_that_last_served_is_kept_through_any_number_of_failed_starts() {
    let mut members = Members::founded().await;
    for _ in 0..2 {
        members.kill(&[0]);
        for _ in 0..3 {
            members.append().await;
            // A copy has what its source knows to be committed, and a follower hears of the last entry late.
            for source in 1..5 {
                assert_eq!(members.read_from(source).await, members.acknowledged);
            }
            copy_but_fail_to_start(&mut members, 0).await;
            let stored = members.stored(0);
            let stored = String::from_utf8_lossy(&stored).replace('\0', "");
            let has = |number| stored.contains(&format!("entry {number};"));
            assert!((0..members.acknowledged.len()).all(has));
        }
        members.kill(&ALL);
        members.wipe(3);
        members.wipe(4);
        members.start(&ALL, false);
        members.until_voting(&ALL).await;
        members.check().await;
    }
    assert_eq!(members.times_said(0, "damaged"), 0);
}
