//! A member's data is given up only for a good reason, and a return that is cut short loses none.

use std::fs;
use std::os::unix::fs::symlink;
use std::time::Duration;

use crate::members::{ALL, Members};

/// Runs the member until it ends by itself, and returns what it said.
fn run_to_its_end(members: &Members, member: usize) -> String {
    String::from_utf8(members.command(member, false).output().unwrap().stderr).unwrap()
}

/// Starts the member, and kills it so many milliseconds after it has begun to copy the ledger.
pub(crate) async fn start_and_kill_in_mid_return(
    members: &mut Members,
    member: usize,
    after_ms: u64,
) {
    const COPYING: &str = "taking a copy";
    let before = members.times_said(member, COPYING);
    members.start(&[member], false);
    while members.times_said(member, COPYING) == before {
        tokio::task::yield_now().await;
    }
    tokio::time::sleep(Duration::from_millis(after_ms)).await;
    members.kill(&[member]);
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
#[tokio::test]
async fn a_member_that_was_killed_at_any_moment_of_its_return_can_complete_a_cold_quorum() {
    let mut members = Members::founded().await;
    for after_ms in [0, 1, 3, 10, 30] {
        members.kill(&[1, 2]);
        members.append().await;
        members.start(&[1, 2], false);
        members.until_voting(&ALL).await;
        members.kill(&[0]);
        for _ in 0..3 {
            start_and_kill_in_mid_return(&mut members, 0, after_ms).await;
            let last = format!("entry {};", members.acknowledged.len() - 1);
            assert!(members.has_stored(0, &last));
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
