//! Folds on etcd, put between every two steps of the other calls and cut off at each of their own.

use std::pin::pin;

use etcd_client::GetOptions;
use futures::future::join_all;
use skyweave_error::Error;
use skyweave_ledger::{Log, Position, Stretch, WriteError};

use crate::checkpoint_at;
use crate::etcd_members::Etcd;
use crate::gate::Gate;

/// Two chunks.
const LARGE_BYTES: usize = 300_000;

/// Appends enough to leave a shelf behind, and returns the last position.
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

async fn count(etcd: &Etcd, folder: &str) -> i64 {
    let options = GetOptions::new().with_prefix().with_count_only();
    etcd.client(0).await.get(folder, Some(options)).await.unwrap().count()
}

/// Checks that what [`overtake`] leaves is two empty checkpoints and a margin of entries.
async fn assert_nothing_is_left(etcd: &Etcd) {
    assert_eq!(count(etcd, "sky/chunks/").await, 0);
    assert_eq!(count(etcd, "sky/revoked/").await, 0);
    assert!(count(etcd, "sky/entries/").await <= 141);
}

#[tokio::test]
async fn an_append_that_folds_overtake_at_any_step_tells_the_truth() {
    let etcd = Etcd::start(1).await;
    let other = etcd.log().await;
    let (mut refused, mut unknown) = (0, 0);
    for bytes in [9, LARGE_BYTES] {
        for passes in 0.. {
            let (gate, log) = Gate::before(&etcd).await;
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
    assert_nothing_is_left(&etcd).await;
}

#[tokio::test]
async fn a_read_that_folds_overtake_at_any_step_has_no_gap() {
    let etcd = Etcd::start(1).await;
    let other = etcd.log().await;
    for is_new in [false, true] {
        for passes in 0.. {
            let first = checkpoint_at(other.append("first".into()).await.unwrap(), LARGE_BYTES);
            other.fold(first.clone()).await.unwrap();
            let mut entries = Vec::new();
            for entry in [vec![1], vec![2; LARGE_BYTES], vec![3]] {
                entries.push((other.append(entry.clone()).await.unwrap(), entry));
            }
            let (gate, log) = Gate::before(&etcd).await;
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

#[tokio::test]
async fn a_fold_that_halts_at_any_step_harms_nothing_and_leaves_nothing() {
    let etcd = Etcd::start(1).await;
    let other = etcd.log().await;
    for passes in 0.. {
        let mut is_done = false;
        for resumes in [false, true] {
            other.append(vec![1; LARGE_BYTES]).await.unwrap();
            let old = checkpoint_at(advance(&*other).await, LARGE_BYTES);
            other.fold(old.clone()).await.unwrap();
            let entry = (other.append(vec![2; LARGE_BYTES]).await.unwrap(), vec![2; LARGE_BYTES]);
            let new = checkpoint_at(entry.0, LARGE_BYTES);
            let (gate, log) = Gate::before(&etcd).await;
            let mut fold = pin!(log.fold(new.clone()));
            is_done = gate.run(passes, &mut fold).await.map(Result::unwrap).is_some();

            let reader = etcd.log().await;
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
                assert_nothing_is_left(&etcd).await;
            }
        }
        if is_done {
            break;
        }
    }
}

#[tokio::test]
async fn no_revision_holds_only_deletions() {
    let etcd = Etcd::start(1).await;
    let log = etcd.log().await;
    log.append(vec![1; LARGE_BYTES]).await.unwrap();
    overtake(&*log).await;
    assert_nothing_is_left(&etcd).await;
    let mut client = etcd.client(0).await;
    for revision in 2..=client.status().await.unwrap().header().unwrap().revision() {
        let then = GetOptions::new().with_prefix().with_keys_only().with_revision(revision);
        let written = client.get("sky/", Some(then.with_min_mod_revision(revision))).await.unwrap();
        assert!(!written.kvs().is_empty(), "revision {revision}");
    }
}

#[tokio::test]
async fn a_damaged_checkpoint_is_refused() {
    let etcd = Etcd::start(1).await;
    let (log, mut client) = (etcd.log().await, etcd.client(0).await);
    let position = log.append("a".into()).await.unwrap();
    log.fold(checkpoint_at(position, LARGE_BYTES)).await.unwrap();
    let chunks = client.get("sky/chunks/", Some(GetOptions::new().with_prefix())).await.unwrap();
    client.delete(chunks.kvs()[1].key(), None).await.unwrap();
    let read = log.read(Position(0), position).await;
    assert!(matches!(read, Err(Error::Unavailable(why)) if why.contains("damaged")));
}
