//! What a batch is charged in a private space, and what its retraction frees.

use super::*;

const NAME: &str = "vera~alerts";

impl Cluster {
    fn used_bytes(&self) -> u64 {
        self.0.catalogs.space("vera").used_bytes
    }

    /// A private batch of one segment.
    fn sized(&self, key: &str, home_rows: u32, bytes: u64) -> Sent {
        let mut commit = Sent { catalog: NAME.into(), ..self.staged(key) };
        commit.segments = vec![Segment { home_rows, bytes, ..segment(&[0, 1, 2]) }];
        commit.fingerprint.rows = home_rows.into();
        commit
    }

    fn store(&mut self, key: &str, rows: u32, bytes: u64) {
        self.apply(alone(self.sized(key, rows, bytes))).unwrap();
    }

    fn retract(&mut self, key: &str) {
        let retraction = Change::Retract { catalog: NAME.into(), key: key.into() };
        self.apply(Entry::change(retraction, self.0.version())).unwrap();
    }

    /// Merges all the segments into one, which has so many `copies` of each row.
    fn merge_all(&mut self, copies: u32) {
        let old = Vec::from_iter(self.0.catalogs.segments().map(|(_, of)| of.clone()));
        let home_rows = old.iter().map(|of| of.home_rows).sum();
        let new = Segment {
            versions: Versions { oldest: Version(1), newest: self.0.version() },
            home_rows,
            margin_rows: home_rows * (copies - 1),
            bytes: old.iter().map(|of| of.bytes * u64::from(copies)).sum(),
            ..segment(&[0, 1, 2])
        };
        let old = old.iter().map(Segment::key).collect();
        let merge = Replacement { owner: OwnerId(1), old, new: vec![new] };
        self.decide(Decision::Replace(Epoch(0), vec![merge])).unwrap();
    }
}

#[test]
fn margins_count_for_nothing_whether_they_come_with_a_batch_or_later() {
    let mut cluster = Cluster::new();
    cluster.store("bare", 100, 10 << 20);
    cluster.merge_all(4);
    assert_eq!(cluster.used_bytes(), 10 << 20);
    let mut cornered = cluster.sized("cornered", 100, 40 << 20);
    cornered.segments[0].margin_rows = 300;
    cluster.apply(alone(cornered)).unwrap();
    let space = cluster.0.catalogs.space("vera");
    assert_eq!((space.used_bytes, space.old_bytes), (20 << 20, 0));
}

#[test]
fn each_retraction_frees_just_what_its_batch_was_charged_however_small() {
    let (mut cluster, mut charges) = (Cluster::new(), Vec::new());
    cluster.store("narrow", 200_000, 8 << 20);
    for (key, bytes) in (0..600).map(|key| (key.to_string(), 1 + key * 17)) {
        let before = cluster.used_bytes();
        cluster.store(&key, 1, bytes);
        charges.push((key, cluster.used_bytes() - before));
    }
    cluster.merge_all(2);
    for (key, charged) in charges {
        let before = cluster.used_bytes();
        cluster.retract(&key);
        assert_eq!(before - cluster.used_bytes(), charged);
    }
    assert_eq!(cluster.used_bytes(), 8 << 20);
}

#[tokio::test]
async fn a_retraction_frees_its_own_bytes_after_a_merge_and_a_checkpoint() {
    let (mut cluster, name) = (Cluster::new(), "vera~alerts");
    let mut old = Vec::new();
    for (key, rows, mib) in [("narrow", 1_000_000, 10), ("wide", 10, 90)] {
        let mut commit = Sent { catalog: name.into(), ..cluster.staged(key) };
        (commit.segments[0].home_rows, commit.segments[0].bytes) = (rows, mib << 20);
        commit.fingerprint.rows = rows.into();
        old.push(commit.segments[0].key());
        cluster.apply(alone(commit)).unwrap();
    }
    let versions = Versions { oldest: Version(1), newest: Version(2) };
    let new =
        vec![Segment { versions, home_rows: 1_000_010, bytes: 100 << 20, ..segment(&[0, 1, 2]) }];
    let merge = Replacement { owner: OwnerId(1), old, new };
    cluster.decide(Decision::Replace(Epoch(0), vec![merge])).unwrap();

    let folder = tempfile::tempdir().unwrap();
    let log = Arc::new(EmbeddedLog::open(&folder.path().join("ledger")).unwrap());
    let ledger = Ledger::new(log.clone());
    while ledger.known().position < cluster.0.position {
        ledger.propose(&Entry::Waits(Vec::new())).await.unwrap();
    }
    ledger.fold(Checkpoint::of(&cluster.0).unwrap()).await.unwrap();
    let state = Ledger::new(log).latest().await.unwrap();
    let left_mib = ["narrow", "wide"].map(|key| {
        let retraction = Change::Retract { catalog: name.into(), key: key.into() };
        state.clone().after(&retraction, Version(2)).unwrap().catalogs.space("vera").used_bytes
            >> 20
    });
    assert_eq!(left_mib, [90, 10]);
}

#[test]
fn one_load_needs_only_its_own_room_beside_its_table_and_a_further_one_that_of_a_table() {
    let mut cluster = Cluster::new();
    cluster.apply(Entry::change(Change::Quota("vera".into(), 10 << 20), Version(0))).unwrap();
    cluster.store("first", 100, 7 << 20);
    let mut send = |key, index| {
        let author = Some(skyweave_ledger::Principal::new("vera", &[]).author());
        let part = Some(Part { index, count: 2 });
        let sent = cluster.apply(alone(Sent { part, author, ..cluster.sized(key, 1, 1 << 20) }));
        (sent.is_ok(), cluster.used_bytes() >> 20)
    };
    let sent = [send("load", 0), send("further", 0), send("load", 1)];
    assert_eq!(sent, [(true, 8), (false, 8), (true, 9)]);
}
