//! The embedded log's file: its format, its size, and damage to it.

use rusqlite::Connection;
use skyweave_error::Error;
use skyweave_ledger::{EmbeddedLog, Log, Position};

use crate::checkpoint_at;

#[test]
fn a_file_in_another_format_is_refused_and_left_alone() {
    let older = "CREATE TABLE log (version, entry); CREATE TABLE registers (name, version)";
    for (making, remedy) in [(older, "new store"), ("PRAGMA user_version = 2", "upgrade")] {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("log");
        Connection::open(&path).unwrap().execute_batch(making).unwrap();
        let before = std::fs::read(&path).unwrap();
        let opened = EmbeddedLog::open(&path);
        assert!(matches!(opened, Err(Error::InvalidInput(why)) if why.contains(remedy)));
        assert_eq!(std::fs::read(&path).unwrap(), before);
    }
}

#[test]
fn many_may_make_one_file_at_once() {
    let folder = tempfile::tempdir().unwrap();
    let start = std::sync::Barrier::new(8);
    std::thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| {
                start.wait();
                EmbeddedLog::open(&folder.path().join("log")).unwrap();
            });
        }
    });
}

#[tokio::test]
async fn the_file_stops_growing_even_if_folds_are_cut_off() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("log");
    let log = EmbeddedLog::open(&path).unwrap();
    let mut sizes = Vec::new();
    for _ in 0..12 {
        let position = log.append(vec![1; 500_000]).await.unwrap();
        let cut_off = format!(
            "INSERT INTO checkpoints (position) VALUES ({position});
             INSERT INTO chunks VALUES (last_insert_rowid(), zeroblob(500000))"
        );
        Connection::open(&path).unwrap().execute_batch(&cut_off).unwrap();
        log.fold(checkpoint_at(position, 500_000)).await.unwrap();
        sizes.push(path.metadata().unwrap().len());
    }
    assert!(sizes[11] < sizes[3] + 100_000, "{sizes:?}");
}

#[tokio::test]
async fn a_damaged_checkpoint_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("log");
    let log = EmbeddedLog::open(&path).unwrap();
    let position = log.append("a".into()).await.unwrap();
    log.fold(checkpoint_at(position, 9)).await.unwrap();
    Connection::open(&path).unwrap().execute("UPDATE chunks SET bytes = zeroblob(9)", []).unwrap();
    let read = log.read(Position(0), position).await;
    assert!(matches!(read, Err(Error::Unavailable(why)) if why.contains("damaged")));
}
