//! Entries of formats 9 to 11 are judged by the rules of their own time.

use std::sync::Arc;

use arrow::datatypes::Schema;
use skyweave_ledger::Position;
use skyweave_sky::{Cell, Radius};
use skyweave_store::{DiskId, Epoch, StagingId};

use crate::frozen::{
    Association, Change, Commit, Decision, Entry, Fingerprint, Group, Holder, Layout, Logged,
    Member, NodeId, OwnerId, Part, Replacement, Segment, Spots, State, Target, Version, Versions,
    codec,
};
use crate::replay::convert;

/// One node.
struct Cluster(State);

impl Cluster {
    fn new() -> Self {
        let (name, rack, address) = Default::default();
        let member = Member { name, rack, address, disk: DiskId(Default::default()) };
        let mut cluster = Self(State::default());
        cluster.apply(Entry::Join(vec![member])).unwrap();
        cluster
    }

    fn apply(&mut self, entry: Entry) -> Option<Version> {
        self.0.apply(Position(self.0.position.0 + 1), entry).ok()
    }

    fn apply_as_format_11(&mut self, entry: Entry) -> Option<Version> {
        self.apply(Entry::OfFormat11(entry.into()))
    }

    fn staged(&self, catalog: &str, key: &str, rows: u32, bytes: u64) -> Commit {
        let (schema, margin) = (Arc::new(Schema::empty()), Radius::USUAL_MARGIN);
        let layout = Layout { schema, id: 0, ra: 1, dec: 2, margin, motion: Default::default() };
        Commit {
            catalog: catalog.into(),
            key: key.into(),
            part: None,
            as_of: self.0.version(),
            target: Target::Like(layout.into()),
            fingerprint: Fingerprint { rows: rows.into(), ..Fingerprint::default() },
            epoch: Epoch(0),
            segments: vec![segment(rows, bytes)],
            matches: [].into(),
            fit: None,
            replaces: Vec::new(),
            author: None,
            call: None,
            look: None,
        }
    }

    /// A batch that founds an object in each of these `cells` of order 15.
    fn association(&self, key: &str, cells: std::ops::Range<u64>) -> Entry {
        let steps = Vec::from_iter([cells.start].into_iter().chain(cells.skip(1).map(|_| 1)));
        let (spots, footprint) = (Spots::try_from((15, steps)).unwrap(), vec![face()]);
        let logged = Arc::new(Logged { footprint: footprint.clone(), ..Logged::default() });
        let log = || Segment { log: Some(logged.clone()), ..segment(1, 50) };
        let commit = Commit { segments: Vec::new(), ..self.staged("stars", key, 1, 0) };
        Entry::Associate(Box::new(Association {
            group: Group { log: log(), commits: vec![(commit, footprint)] },
            column: 3,
            founded: Some(log()),
            founded_counts: vec![1],
            founded_at: spots.clone(),
            matched_at: self.0.version(),
            spots,
            turn: 0,
        }))
    }
}

fn face() -> Cell {
    Cell::new(0, 0).unwrap()
}

const FIRST_OF_TWO: Option<Part> = Some(Part { index: 0, count: 2 });

fn segment(home_rows: u32, bytes: u64) -> Segment {
    let (id, (versions, shape, margin_rows, log)) = (StagingId::fresh().segment(0), <_>::default());
    let holders = [Holder { node: NodeId(0), generation: 0 }].into_iter().collect();
    Segment { id, cell: face(), versions, shape, home_rows, margin_rows, bytes, holders, log }
}

#[test]
fn a_drop_of_format_9_gives_up_a_load_whose_name_a_catalog_has_taken() {
    // `Entry::Change(Change::Drop("stars"), Version(1))`
    let drop = b"\x04\x01\x05stars\x01";
    for (format, verdict) in [(9, Some(Version(3))), (10, None), (12, None)] {
        let mut cluster = Cluster::new();
        let part = Commit { part: FIRST_OF_TWO, ..cluster.staged("stars", "load", 1, 50) };
        cluster.apply(Entry::Commit(part)).unwrap();
        cluster.apply(Entry::Commit(cluster.staged("stars", "a", 1, 50))).unwrap();
        assert_eq!(cluster.apply(codec::decode((format, drop), "it").unwrap()), verdict);
    }
}

#[test]
fn a_log_from_before_pods_is_refused_and_not_replayed_to_other_nodes() {
    let refusal = codec::decode::<Entry>((2, &[7]), "it").unwrap_err();
    assert!(refusal.to_string().contains("an older Skyweave"));
}

#[test]
fn entries_of_format_11_forget_no_dropped_name() {
    let mut cluster = Cluster::new();
    let lingering = Entry::Commit(cluster.staged("stars", "late", 1, 50));
    for name in (0..33_000).map(|number| format!("scratch{number}")) {
        let (part, segments) = (FIRST_OF_TWO, Vec::new());
        let load = Commit { part, segments, ..cluster.staged(&name, "load", 1, 50) };
        let as_of = cluster.apply_as_format_11(Entry::Commit(load)).unwrap();
        cluster.apply_as_format_11(Entry::Change(Change::Drop(name), as_of)).unwrap();
    }
    cluster.apply_as_format_11(lingering).unwrap();
}

#[test]
fn large_visits_to_other_fields_void_a_slow_association_only_if_they_are_of_format_11() {
    for is_old in [false, true] {
        let mut cluster = Cluster::new();
        cluster.apply(cluster.association("first", 0..1)).unwrap();
        let apart = cluster.association("apart", 15 << 10..(15 << 10) + 1);
        for number in 0..20 {
            let visit = cluster.association(&format!("v{number}"), 7 << 20..(7 << 20) + (1 << 14));
            if is_old { cluster.apply_as_format_11(visit) } else { cluster.apply(visit) }.unwrap();
        }
        assert_eq!(cluster.apply(apart).is_none(), is_old);
    }
}

#[test]
fn a_private_batch_of_format_11_frees_its_own_segments_and_its_share_of_merged_ones() {
    let (mut cluster, name) = (Cluster::new(), "vera~alerts");
    let mut old = Vec::new();
    for (key, rows, mib) in [("first", 1000, 10), ("second", 3000, 30), ("wide", 10, 90)] {
        let commit = cluster.staged(name, key, rows, mib << 20);
        old.extend((key != "wide").then(|| commit.segments[0].key()));
        cluster.apply_as_format_11(Entry::Commit(commit)).unwrap();
    }
    let versions = Versions { oldest: Version(1), newest: Version(2) };
    let new = vec![Segment { versions, ..segment(4000, 40 << 20) }];
    let merge = Decision::Replace(Epoch(0), vec![Replacement { owner: OwnerId(1), old, new }]);
    cluster.apply(Entry::Decide(0, merge)).unwrap();
    cluster.apply(Entry::Commit(cluster.staged(name, "new", 10, 5 << 20))).unwrap();

    let mut state = convert(&cluster.0).unwrap();
    let left_mib = ["wide", "first", "second"].map(|key| {
        let retraction = skyweave_ledger::Change::Retract { catalog: name.into(), key: key.into() };
        state = state.clone().after(&retraction, state.version()).unwrap();
        state.catalogs.space("vera").used_bytes >> 20
    });
    assert_eq!(left_mib, [45, 35, 5]);
}
