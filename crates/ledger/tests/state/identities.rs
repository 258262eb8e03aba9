//! Batches whose senders want only rows that the catalog has never had.

use std::sync::Arc;
use std::time::Duration;

use skyweave_ledger::{Entry, KeyFile, Level, Look, Record, Version, rows_came_meanwhile};
use skyweave_store::StagingId;

use crate::Cluster;
use crate::sent::{Sent, alone};

fn at_level(level: Level) -> Cluster {
    let mut cluster = Cluster::new();
    cluster.apply(Entry::Raise(level)).unwrap();
    cluster.commit("first");
    cluster
}

/// Its look has no hashes, so only the identities can void it.
fn batch(cluster: &Cluster, key: &str, looked_at: u64, rows: [u64; 2]) -> Entry {
    let look = Some(Arc::new(Look::new(Version(looked_at), Vec::new())));
    let Entry::Publish(mut entry) = alone(Sent { look, ..cluster.staged(key) }) else {
        unreachable!()
    };
    entry.batches[0].identities = rows.into_iter().collect();
    Entry::Publish(entry)
}

fn records(cluster: &Cluster) -> Vec<Record> {
    cluster.0.catalogs.get("stars").unwrap().unfiled_records().cloned().collect()
}

#[test]
fn a_batch_is_void_if_one_that_came_after_its_look_has_one_of_its_rows() {
    let mut cluster = at_level(Level::SECOND);
    assert_eq!(cluster.apply(batch(&cluster, "a", 1, [1, 2])), Ok(Version(2)));
    assert_eq!(cluster.apply(batch(&cluster, "b", 1, [2, 3])), Err(rows_came_meanwhile("stars")));
    assert_eq!(cluster.apply(batch(&cluster, "b", 1, [3, 4])), Ok(Version(3)));
}

#[test]
fn a_look_that_was_not_at_this_catalog_is_void() {
    let mut cluster = at_level(Level::SECOND);
    let (leaps, in_2030) = (cluster.0.catalogs.leaps.clone(), Duration::from_hours(60 * 8766));
    cluster.0.catalogs.leaps = leaps.with_restore(Version(1), in_2030, 0);
    let void = Err(rows_came_meanwhile("stars"));
    assert_eq!(cluster.apply(batch(&cluster, "before the catalog", 0, [1, 2])), void);
    assert_eq!(cluster.apply(batch(&cluster, "not reached", 5, [1, 2])), void);
    cluster.commit("after the restore");
    assert_eq!(cluster.apply(batch(&cluster, "lost", 5, [1, 2])), void);
    assert!(cluster.apply(batch(&cluster, "at the back-up", 1, [1, 2])).is_ok());
}

#[test]
fn identities_change_no_verdict_and_no_record_below_the_second_level() {
    let mut cluster = at_level(Level::FIRST);
    assert_eq!(cluster.apply(batch(&cluster, "a", 1, [1, 2])), Ok(Version(2)));
    assert_eq!(cluster.apply(batch(&cluster, "b", 0, [1, 2])), Ok(Version(3)));
    assert!(records(&cluster).iter().all(|record| record.batch.identities.is_empty()));
}

#[test]
fn a_file_of_records_keeps_them() {
    let mut cluster = at_level(Level::SECOND);
    cluster.apply(batch(&cluster, "a", 1, [u64::MAX, 2])).unwrap();
    let owner = cluster.0.catalogs.get("stars").unwrap().id();
    let files = KeyFile::of(owner, &records(&cluster), StagingId::fresh()).unwrap();
    let read = Record::read(files[0].1.columns()).unwrap();
    let identities = read.iter().map(|record| Vec::from_iter(record.batch.identities.iter()));
    assert_eq!(Vec::from_iter(identities), [vec![], vec![2, u64::MAX]]);
}
