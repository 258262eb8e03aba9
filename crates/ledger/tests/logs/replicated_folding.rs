//! Folds of a cluster's log, put between every two steps of the other calls and cut off at each of their own.

use std::pin::pin;

use futures::future::join_all;
use skyweave_ledger::{Checkpoint, Entry, Ledger, Log, Position, Stretch, WriteError};

use crate::checkpoint_at;
use crate::members::Members;

/// Two pieces.
const LARGE_BYTES: usize = 300_000;

/// Appends some entries, and returns the last position.
async fn advance(log: &dyn Log) -> Position {
    let appends = join_all((0..140).map(|_| log.append("filler".into()))).await;
    appends.into_iter().map(Result::unwrap).max().unwrap()
}

/// Folds twice, which gives up all that came before.
async fn overtake(log: &dyn Log) -> Position {
    log.fold(checkpoint_at(advance(log).await, 0)).await.unwrap();
    let last = log.append("last".into()).await.unwrap();
    log.fold(checkpoint_at(last, 0)).await.unwrap();
    last
}

/// Checks that what [`overtake`] leaves is one entry, and none of the large values.
async fn assert_nothing_is_left(members: &Members) {
    let (log, _) = members.log();
    let last = log.pin().await.unwrap();
    assert_eq!(members.member(0).entry_count(), 1);
    assert_eq!(log.read(Position(0), last).await.unwrap().checkpoint, Some(checkpoint_at(last, 0)));
    // That entry and the two empty checkpoints around it are three small slots.
    let log_bytes = members.member(0).log_bytes();
    assert!(log_bytes < 4 * 72, "{log_bytes}");
    // The files are the one that is being written, the one before it at most, and a spare.
    assert!(members.disks[0].bytes_used() < 13 << 20, "{}", members.disks[0].bytes_used());
}

#[tokio::test(start_paused = true)]
async fn an_append_that_folds_overtake_at_any_step_tells_the_truth() {
    let members = Members::start(1).await;
    let (other, _) = members.log();
    let (mut refused, mut unknown) = (0, 0);
    for bytes in [9, LARGE_BYTES, 2 * LARGE_BYTES] {
        for passes in 0.. {
            let (log, gate) = members.log();
            let before = other.append("before".into()).await.unwrap();
            let mut append = pin!(log.append(vec![7; bytes]));
            if gate.run(passes, &mut append).await.is_some() {
                break;
            }
            let early = other.read(before, other.pin().await.unwrap()).await.unwrap().entries;
            let folded = overtake(&*other).await;
            let appended = append.await;
            let late = other.read(folded, other.pin().await.unwrap()).await.unwrap().entries;
            let copies = [early, late].concat();
            match appended {
                Ok(position) => assert!(copies == [(position, vec![7; bytes])]),
                Err(WriteError::InDoubt(_)) => {
                    assert!(copies.len() <= 1);
                    unknown += copies.len();
                }
                Err(_) => {
                    assert!(copies.is_empty());
                    refused += 1;
                }
            }
        }
    }
    assert!(refused > 0 && unknown >= 2, "{refused} refused and {unknown} unknown");
    overtake(&*other).await;
    assert_nothing_is_left(&members).await;
}

#[tokio::test(start_paused = true)]
async fn a_read_that_folds_overtake_at_any_step_has_no_gap() {
    let members = Members::start(1).await;
    let (other, _) = members.log();
    for is_new in [false, true] {
        for passes in 0.. {
            let first = checkpoint_at(other.append("first".into()).await.unwrap(), LARGE_BYTES);
            other.fold(first.clone()).await.unwrap();
            let mut entries = Vec::new();
            for entry in [vec![1], vec![2; LARGE_BYTES], vec![3]] {
                entries.push((other.append(entry.clone()).await.unwrap(), entry));
            }
            let (log, gate) = members.log();
            let after = if is_new { Position(0) } else { first.position };
            let mut read = pin!(log.read(after, entries[2].0));
            if let Some(read) = gate.run(passes, &mut read).await {
                assert!(read.unwrap() == Stretch { checkpoint: is_new.then_some(first), entries });
                break;
            }
            let checkpoint = Some(checkpoint_at(overtake(&*other).await, 0));
            assert!(read.await.unwrap() == Stretch { checkpoint, entries: Vec::new() });
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_fold_that_halts_at_any_step_harms_nothing_and_leaves_nothing() {
    let members = Members::start(1).await;
    let (other, _) = members.log();
    for passes in 0.. {
        let mut is_done = false;
        for resumes in [false, true] {
            other.append(vec![1; LARGE_BYTES]).await.unwrap();
            let old = checkpoint_at(advance(&*other).await, LARGE_BYTES);
            other.fold(old.clone()).await.unwrap();
            let entry = (other.append(vec![2; LARGE_BYTES]).await.unwrap(), vec![2; LARGE_BYTES]);
            let new = checkpoint_at(entry.0, LARGE_BYTES);
            let (log, gate) = members.log();
            let mut fold = pin!(log.fold(new.clone()));
            is_done = gate.run(passes, &mut fold).await.map(Result::unwrap).is_some();

            let (reader, _) = members.log();
            let entries = vec![entry];
            assert!(reader.read(old.position, new.position).await.unwrap().entries == entries);
            let read = reader.read(Position(0), new.position).await.unwrap();
            assert!(
                read == Stretch { checkpoint: Some(new), entries: Vec::new() }
                    || !is_done && read == Stretch { checkpoint: Some(old), entries }
            );
            let last = overtake(&*other).await;
            if resumes && !is_done {
                fold.await.unwrap();
                let read = reader.read(Position(0), last).await.unwrap();
                assert_eq!(read.checkpoint, Some(checkpoint_at(last, 0)));
            } else {
                assert_nothing_is_left(&members).await;
            }
        }
        if is_done {
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_knows_how_much_is_unfolded_whoever_has_folded() {
    let members = Members::start(1).await;
    let [writer, follower, late] = [(); 3].map(|()| Ledger::new(members.log().0));
    let append = async |count| {
        for _ in 0..count {
            writer.propose(&Entry::Waits(Vec::new())).await.unwrap();
        }
        follower.latest().await.unwrap();
        follower.unfolded_bytes()
    };
    let one = append(1).await;
    late.latest().await.unwrap();
    assert!(one > 0 && append(9).await == 10 * one);
    writer.fold(Checkpoint::of(&writer.known()).unwrap()).await.unwrap();
    assert_eq!(append(2).await, 2 * one);
    late.latest().await.unwrap();
    assert_eq!(late.unfolded_bytes(), 2 * one);
}
