//! What is folded away leaves the members' disks, and large values stop nothing.

use std::fs;

use skyweave_ledger::{Checkpoint, Log, Position};

use crate::members::{ALL, Members, until};

fn bytes_on_disk(members: &Members, member: usize) -> u64 {
    let files = fs::read_dir(&members.settings[member].dir).unwrap().flatten();
    files.flat_map(|file| file.metadata()).map(|file| file.len()).sum()
}

async fn fold(members: &mut Members, bytes: usize) -> Checkpoint {
    let position = members.log.append("last".into()).await.unwrap();
    let checkpoint = Checkpoint { position, state: vec![7; bytes] };
    members.log.fold(checkpoint.clone()).await.unwrap();
    members.acknowledged.clear();
    checkpoint
}

#[tokio::test]
async fn old_entries_and_checkpoints_leave_the_disks_and_a_member_that_was_away_does_without_them()
{
    let (mut members, large_bytes) = (Members::founded().await, 32 << 20);
    members.pause(&[3]);
    members.kill(&[4]);
    members.log.append(vec![1; large_bytes]).await.unwrap();
    fold(&mut members, large_bytes).await;
    assert!(bytes_on_disk(&members, 0) > 2 * large_bytes as u64);
    fold(&mut members, 9).await;
    let checkpoint = fold(&mut members, 9).await;

    members.signal(&[3], rustix::process::Signal::CONT);
    members.start(&[4], false);
    members.until_voting(&ALL).await;
    members.kill(&[0, 1]);
    members.check().await;
    let read = members.log.read(Position(0), checkpoint.position).await.unwrap();
    assert_eq!(read.checkpoint, Some(checkpoint));
    members.start(&[0, 1], false);
    for member in ALL {
        until("the space is free again", async || bytes_on_disk(&members, member) < 14 << 20).await;
    }
}

#[tokio::test]
async fn a_ledger_that_is_large_starts_cold() {
    let mut members = Members::founded().await;
    let checkpoint = fold(&mut members, 20 << 20).await;
    members.append().await;
    members.kill(&ALL);
    members.wipe(0);
    members.start(&ALL, false);
    members.until_voting(&ALL).await;
    members.check().await;
    let read = members.log.read(Position(0), checkpoint.position).await.unwrap();
    assert!(read.checkpoint == Some(checkpoint));
}
