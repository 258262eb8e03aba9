//! Which entries take effect, and which are void.

#![expect(clippy::unwrap_used, reason = "a test fails by panicking")]

#[path = "state/golden.rs"]
mod golden;
#[path = "state/growth.rs"]
mod growth;
#[path = "state/identities.rs"]
mod identities;
#[path = "state/quotas.rs"]
mod quotas;
#[path = "state/sent.rs"]
mod sent;

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use skyweave_error::{Error, Result, Stale};
use skyweave_ledger::{
    Amendment, Beat, Change, ChangeRequest, Checkpoint, Decision, Doubt, EmbeddedLog, Entry,
    Fingerprint, Fit, Footprint, Holder, Holders, IdList, Ids, Layout, Ledger, Log, Look, Match,
    Member, Move, NewObjects, News, NodeId, ObjectChanges, ObjectEdit, ObjectRules, OwnerId, Part,
    Placing, Position, Publish, Replacement, Seen, Segment, Spots, State, Status, Swap, Target,
    Verdict, Version, Versions, columns_changed, group_is_divided, objects_changed,
    rows_came_meanwhile,
};
use skyweave_sky::{Cell, Radius};
use skyweave_store::{ClusterId, DiskId, Epoch, SegmentId, StagingId};
use uuid::Uuid;

use self::sent::{Sent, alone, group};

/// Five nodes in five racks, with a steward.
struct Cluster(State);

impl Cluster {
    fn new() -> Self {
        let mut cluster = Self(State::default());
        cluster.apply(Entry::join((0..5).map(|node| member(node, node)).collect())).unwrap();
        cluster.apply(Entry::Claim("first".into(), cluster.0.term.clone())).unwrap();
        cluster
    }

    fn apply(&mut self, entry: Entry) -> Result<Version> {
        self.0.apply(Position(self.0.position.0 + 1), entry)
    }

    fn decide(&mut self, decision: Decision) -> Result<Version> {
        self.apply(Entry::decide(1, decision).since(self.0.position))
    }

    fn pass_a_lease(&mut self) {
        let beat = Beat { seconds: 31, lease_seconds: 30, retention_seconds: 1000 };
        self.decide(Decision::Beat(beat)).unwrap();
    }

    /// A batch that is staged now, on the first three nodes.
    fn staged(&self, key: &str) -> Sent {
        let schema = Arc::new(Schema::empty());
        let layout = Layout {
            schema,
            id: 0,
            ra: 1,
            dec: 2,
            margin: Radius::USUAL_MARGIN,
            motion: Default::default(),
        };
        Sent {
            catalog: "stars".into(),
            key: key.into(),
            part: None,
            as_of: self.0.version(),
            target: Target::Like(Arc::new(layout)),
            fit: None,
            replaces: Vec::new(),
            look: None,
            author: None,
            call: None,
            fingerprint: Fingerprint { rows: 1, hash: 7, ..Fingerprint::default() },
            epoch: self.0.calendar.now,
            segments: vec![segment(&[0, 1, 2])],
            matches: [].into(),
        }
    }

    fn commit(&mut self, key: &str) -> Segment {
        let commit = self.staged(key);
        self.apply(alone(commit.clone())).unwrap();
        commit.segments[0].clone()
    }

    fn keepers(&self, segment: SegmentId) -> Vec<u32> {
        self.0.kept().filter(|(_, id)| *id == segment).map(|(node, _)| node.0).collect()
    }
}

fn member(node: u32, disk: u32) -> Member {
    let (name, disk) = (node.to_string(), DiskId(Uuid::from_u128(disk.into())));
    Member { rack: name.clone(), address: name.clone(), name, disk }
}

fn moved(before: Member, found: Member) -> Entry {
    Entry::Nodes(News { greeted: vec![(Some(before), found)], ..News::default() })
}

fn holders(nodes: &[u32]) -> Holders {
    nodes.iter().map(|&node| Holder { node: NodeId(node), generation: 0 }).collect()
}

fn segment(nodes: &[u32]) -> Segment {
    Segment {
        log: None,
        shape: Default::default(),
        id: StagingId::fresh().segment(0),
        cell: Cell::new(0, 0).unwrap(),
        versions: Versions::default(),
        home_rows: 1,
        margin_rows: 0,
        bytes: 50,
        holders: holders(nodes),
        sifted: Default::default(),
        merged_through: Default::default(),
    }
}

fn moving(segment: &Segment, added: &[u32], removed: &[u32]) -> Vec<Move> {
    let (added, removed) = (holders(added), holders(removed));
    vec![Move { owner: OwnerId(1), segment: segment.key(), added, removed }]
}

#[test]
fn a_key_takes_one_batch_however_often_it_is_sent() {
    let mut cluster = Cluster::new();
    let (first, again, mut other) = (cluster.staged("a"), cluster.staged("a"), cluster.staged("a"));
    other.fingerprint.hash += 1;
    assert_eq!(cluster.apply(alone(first)), Ok(Version(1)));
    assert_eq!(cluster.apply(alone(again)), Ok(Version(1)));
    assert!(matches!(cluster.apply(alone(other)), Err(Error::Conflict(_))));
    assert_eq!((cluster.0.version(), cluster.0.catalogs.segments().count()), (Version(1), 1));
}

#[test]
fn nothing_that_was_written_before_the_fence_can_enter_the_ledger() {
    let mut cluster = Cluster::new();
    let (old, late) = (cluster.commit("a"), cluster.staged("b"));
    cluster.pass_a_lease();
    assert!(cluster.apply(alone(late)).is_err());
    assert!(cluster.decide(Decision::Move(Epoch(0), moving(&old, &[3], &[]))).is_err());
    let new = vec![segment(&[0, 1, 2])];
    let replacement = Replacement { owner: OwnerId(1), old: vec![old.key()], new };
    assert!(cluster.decide(Decision::Replace(Epoch(0), vec![replacement])).is_err());
    assert_eq!((cluster.0.kept().count(), cluster.keepers(old.id)), (3, vec![0, 1, 2]));
}

#[test]
fn a_commit_whose_disk_was_replaced_meanwhile_is_void_until_that_disk_is_back() {
    let mut cluster = Cluster::new();
    let commit = alone(cluster.staged("a"));
    cluster.apply(moved(member(1, 1), member(1, 99))).unwrap();
    assert!(matches!(cluster.apply(commit.clone()), Err(Error::Unavailable(_))));
    cluster.apply(moved(member(1, 99), member(1, 1))).unwrap();
    assert_eq!(cluster.apply(commit), Ok(Version(1)));
}

#[test]
fn a_copy_counts_only_if_its_node_has_not_been_doubted_since_it_was_made() {
    for doubt in [Doubt::Started(NodeId(1), 8), Doubt::Silent(NodeId(1))] {
        let mut cluster = Cluster::new();
        cluster.apply(Entry::doubt(vec![Doubt::Started(NodeId(1), 7)])).unwrap();
        let (commit, staged) = (alone(cluster.staged("a")), cluster.0.position);
        cluster.apply(Entry::doubt(vec![doubt])).unwrap();
        assert!(matches!(cluster.apply(commit.clone().since(staged)), Err(Error::Unavailable(_))));
        assert_eq!(cluster.apply(commit.since(cluster.0.position)), Ok(Version(1)));
    }
}

#[test]
fn a_start_that_is_recorded_again_and_a_doubt_of_another_node_void_nothing() {
    let (mut cluster, start) = (Cluster::new(), Doubt::Started(NodeId(1), 7));
    cluster.apply(Entry::doubt(vec![start])).unwrap();
    let commit = alone(cluster.staged("a")).since(cluster.0.position);
    cluster.apply(Entry::doubt(vec![start, Doubt::Silent(NodeId(4))])).unwrap();
    assert_eq!(cluster.apply(commit), Ok(Version(1)));
}

#[test]
fn neither_a_merge_nor_the_release_of_a_spare_copy_counts_on_a_doubted_node() {
    let mut cluster = Cluster::new();
    let old = cluster.commit("a");
    cluster.decide(Decision::Move(Epoch(0), moving(&old, &[3], &[]))).unwrap();
    let checked = cluster.0.position;
    cluster.apply(Entry::doubt(vec![Doubt::Silent(NodeId(1))])).unwrap();
    let merge =
        Replacement { owner: OwnerId(1), old: vec![old.key()], new: vec![segment(&[0, 1, 2])] };
    for late in [
        Decision::Move(Epoch(0), moving(&old, &[0, 1, 2], &[3])),
        Decision::Replace(Epoch(0), vec![merge]),
    ] {
        cluster.apply(Entry::decide(1, late).since(checked)).unwrap();
        let live: Vec<_> =
            cluster.0.catalogs.segments().map(|(_, of)| (of.id, of.holders.len())).collect();
        assert_eq!(live, [(old.id, 4)]);
    }
}

#[test]
fn a_spare_copy_goes_only_if_the_copies_that_were_checked_for_that_are_still_safe() {
    let mut cluster = Cluster::new();
    let segment = cluster.commit("a");
    cluster.decide(Decision::Move(Epoch(0), moving(&segment, &[3, 4], &[]))).unwrap();
    // Node 2 has long been silent, and node 3 stands in for it.
    cluster.apply(Entry::doubt(vec![Doubt::Silent(NodeId(2))])).unwrap();
    let release = Entry::decide(1, Decision::Move(Epoch(0), moving(&segment, &[0, 1, 3], &[4])));
    let checked = cluster.0.position;
    cluster.apply(Entry::doubt(vec![Doubt::Started(NodeId(3), 7)])).unwrap();
    cluster.apply(release.clone().since(checked)).unwrap();
    assert!(!cluster.0.has_retired());
    cluster.apply(release.since(cluster.0.position)).unwrap();
    assert!(cluster.0.has_retired());
}

#[test]
fn what_was_merged_is_kept_until_the_segment_that_now_has_its_rows_is_seen() {
    let mut cluster = Cluster::new();
    let [first, second, third] = [cluster.commit("a"), segment(&[0, 1, 2]), segment(&[0, 1, 2])];
    for (old, new) in [(&first, &second), (&second, &third)] {
        let merge = Replacement { owner: OwnerId(1), old: vec![old.key()], new: vec![new.clone()] };
        let entry = Entry::decide(1, Decision::Replace(Epoch(0), vec![merge]));
        cluster.apply(entry.since(cluster.0.position)).unwrap();
    }
    cluster.decide(Decision::Seen(Epoch(99), Vec::new())).unwrap();
    assert_eq!(cluster.0.kept().count(), 9, "a query may still be reading them");
    cluster.pass_a_lease();
    assert_eq!(cluster.0.replacements_to_see(), Some(vec![&third]));
    cluster.decide(Decision::Seen(cluster.0.calendar.fence, vec![third.id])).unwrap();
    assert_eq!(cluster.0.kept().count(), 9);
    cluster.decide(Decision::Seen(cluster.0.calendar.fence, Vec::new())).unwrap();
    assert_eq!((cluster.0.kept().count(), cluster.0.has_retired()), (3, false));
}

#[test]
fn a_commit_that_names_a_node_which_never_joined_is_void() {
    let mut cluster = Cluster::new();
    let commit = Sent { segments: vec![segment(&[0, 1, 2, 9])], ..cluster.staged("a") };
    assert!(matches!(cluster.apply(alone(commit)), Err(Error::Unavailable(_))));
}

#[test]
fn a_late_attempt_neither_revives_a_dropped_catalog_nor_drops_its_successor() {
    let mut cluster = Cluster::new();
    let late_commit = alone(cluster.staged("a"));
    cluster.commit("a");
    let drop = Entry::change(Change::Drop("stars".into()), Version(1));
    assert_eq!(cluster.apply(drop.clone()), Ok(Version(2)));
    assert!(cluster.apply(late_commit).is_err());
    cluster.commit("a");
    assert_eq!(cluster.apply(drop), Ok(Version(2)));
    assert_eq!(cluster.0.catalogs.get("stars").unwrap().created, Version(3));
}

#[test]
fn a_drop_of_a_load_whose_name_a_catalog_has_taken_meanwhile_is_refused_and_changes_nothing() {
    let mut cluster = Cluster::new();
    let part = Sent { part: Some(Part { index: 0, count: 2 }), ..cluster.staged("load") };
    cluster.apply(alone(part)).unwrap();
    cluster.commit("a");
    let drop = |as_of| Entry::change(Change::Drop("stars".into()), Version(as_of));
    assert!(matches!(cluster.apply(drop(1)), Err(Error::Conflict(_))));
    assert!(cluster.0.catalogs.load("stars", "load").is_some());

    assert_eq!(cluster.apply(drop(2)), Ok(Version(3)));
    assert!(cluster.0.catalogs.get("stars").is_none());
}

#[test]
fn a_retraction_that_a_drop_has_overtaken_is_told_so_and_is_given_no_version() {
    let mut cluster = Cluster::new();
    cluster.commit("a");
    cluster.commit("b");
    let retract = |key: &str| {
        Entry::change(Change::Retract { catalog: "stars".into(), key: key.into() }, Version(2))
    };
    assert_eq!(cluster.apply(retract("a")), Ok(Version(3)));
    cluster.apply(Entry::change(Change::Drop("stars".into()), Version(3))).unwrap();
    assert!(matches!(cluster.apply(retract("b")), Err(Error::NotFound(_))));
    assert_eq!(cluster.apply(retract("a")), Ok(Version(3)));
}

#[test]
fn a_batch_cannot_create_a_catalog_with_another_margin_than_its_unfinished_load_has() {
    let mut cluster = Cluster::new();
    let part = |cluster: &Cluster, index| {
        let commit = Sent { part: Some(Part { index, count: 2 }), ..cluster.staged("load") };
        alone(commit).since(cluster.0.position)
    };
    let mut visit = cluster.staged("visit");
    let Target::Like(layout) = &mut visit.target else { unreachable!() };
    Arc::make_mut(layout).margin = Radius::ZERO;
    let visit = alone(visit).since(cluster.0.position);
    cluster.apply(part(&cluster, 0)).unwrap();
    assert!(matches!(cluster.apply(visit), Err(Error::Unavailable(_))));
    assert_eq!(cluster.apply(part(&cluster, 1)), Ok(Version(2)));
}

#[test]
fn a_drop_is_a_verdict_on_attempts_at_a_key_only_if_none_can_have_got_in_before_it() {
    let mut cluster = Cluster::new();
    cluster.commit("a");
    cluster.commit("b");
    cluster.apply(Entry::change(Change::Drop("stars".into()), Version(2))).unwrap();
    let is_verdict = |cluster: &Cluster, key| {
        cluster.0.check_attempt("stars", key, None, Version(1)).unwrap_err().is_outdated()
    };
    assert_eq!(["a", "b", "c"].map(|key| is_verdict(&cluster, key)), [true, false, true]);
    cluster.commit("c");
    assert!(is_verdict(&cluster, "c"), "though another sender has used the key since the drop");
    let part = Some(Part { index: 0, count: 2 });
    let refusal = cluster.0.check_attempt("stars", "c", part, Version(1)).unwrap_err();
    assert!(!refusal.is_outdated(), "a load that was dropped leaves no trace of its parts");
    cluster.apply(Entry::change(Change::Expire(Version(3)), Version(3))).unwrap();
    assert!(!is_verdict(&cluster, "b"), "though the catalog is forgotten");
}

#[test]
fn a_late_repeat_of_an_earlier_drop_lets_no_attempt_past_a_later_one() {
    let mut cluster = Cluster::new();
    let drop = |as_of| Entry::change(Change::Drop("stars".into()), Version(as_of));
    cluster.commit("a");
    cluster.apply(drop(1)).unwrap();
    let late_commit = alone(cluster.staged("b"));
    cluster.commit("b");
    assert_eq!([3, 1].map(|as_of| cluster.apply(drop(as_of))), [Ok(Version(4)), Ok(Version(2))]);
    assert!(cluster.apply(late_commit).is_err());
}

#[test]
fn a_batch_that_was_cut_for_a_dropped_catalog_does_not_join_its_successor() {
    let mut cluster = Cluster::new();
    cluster.commit("a");
    cluster.apply(Entry::change(Change::Drop("stars".into()), Version(1))).unwrap();
    cluster.commit("a");
    let is_taken = [1, 3].map(|created| {
        let target = Target::Existing(Version(created), Version(created));
        cluster.apply(alone(Sent { target, ..cluster.staged("b") })).is_ok()
    });
    assert_eq!(is_taken, [false, true]);
}

#[test]
fn an_attempt_is_outdated_by_a_catalog_to_match_that_its_sender_cannot_have_known() {
    let mut cluster = Cluster::new();
    let matches = [Match::all_pairs("stars", Radius::ZERO)].into();
    let visit = Sent { catalog: "visits".into(), matches, ..cluster.staged("visit") };
    assert!(matches!(cluster.apply(alone(visit.clone())), Err(Error::NotFound(_))));
    cluster.commit("a");
    assert!(cluster.apply(alone(visit.clone())).unwrap_err().is_outdated());
    assert_eq!(cluster.apply(alone(Sent { as_of: Version(1), ..visit })), Ok(Version(2)));
}

#[test]
fn a_snapshot_knows_how_many_rows_its_version_had() {
    let mut cluster = Cluster::new();
    for key in ["0", "1", "2"] {
        cluster.commit(key);
    }
    replace(&mut cluster, "3", 0..2);
    let catalogs = &cluster.0.catalogs;
    let rows = |at| catalogs.rows_at(catalogs.get("stars").unwrap(), Version(at)).most_rows;
    assert_eq!([1, 2, 3, 4].map(rows), [1, 2, 3, 2].map(Some));
}

#[test]
fn batches_that_are_retracted_in_a_row_are_one_stretch_but_only_from_then_on() {
    let mut cluster = Cluster::new();
    for key in ["f", "e", "d", "c", "b", "a"] {
        cluster.commit(key);
    }
    for key in ["e", "c", "a", "d"] {
        let retract = Change::Retract { catalog: "stars".into(), key: key.into() };
        cluster.apply(Entry::change(retract, Version(6))).unwrap();
    }
    let stretches = |at, oldest, newest| {
        let catalogs = &cluster.0.catalogs;
        let snapshot = catalogs.rows_at(catalogs.get("stars").unwrap(), Version(at));
        let among = Versions { oldest: Version(oldest), newest: Version(newest) };
        Vec::from_iter(snapshot.retracted_among(among).iter().map(|of| (of.oldest.0, of.newest.0)))
    };
    assert_eq!(stretches(9, 1, 6), [(2, 2), (4, 4), (6, 6)]);
    assert_eq!(stretches(10, 1, 6), [(2, 4), (6, 6)]);
    assert_eq!([stretches(10, 4, 5), stretches(10, 5, 5)], [vec![(2, 4)], vec![]]);
}

fn replace(cluster: &mut Cluster, key: &str, old: impl Iterator<Item = u64>) {
    let mut replaces = Vec::from_iter(old.map(|number| number.to_string()));
    replaces.sort_unstable();
    cluster.apply(alone(Sent { replaces, ..cluster.staged(key) })).unwrap();
}

#[test]
fn batches_that_are_replaced_together_give_the_stretches_that_a_checkpoint_does() {
    let mut cluster = Cluster::new();
    (1..=1000).for_each(|number| drop(cluster.commit(&number.to_string())));
    replace(&mut cluster, "scattered", (1..=600).step_by(2));
    replace(&mut cluster, "between", (2..=4).step_by(2));
    replace(&mut cluster, "in a row", 600..=900);
    let read = Checkpoint::of(&cluster.0).unwrap().read().unwrap();
    let [ours, theirs] = [&cluster.0, &read]
        .map(|state| state.catalogs.rows_at(state.catalogs.get("stars").unwrap(), state.version()));
    assert_eq!((&ours.retracted, ours.most_rows), (&theirs.retracted, Some(400)));
    assert_eq!(ours.retracted_among(Versions::through(Version(1000))).len(), 298);
}

#[test]
fn a_retention_that_runs_for_long_takes_no_more_room_in_the_ledger() {
    let (mut cluster, mut lapses) = (Cluster::new(), Vec::new());
    cluster.commit("first");
    let retain = Change::Retain("stars".into(), Some(std::time::Duration::from_secs(1)));
    cluster.apply(Entry::change(retain, Version(1))).unwrap();
    for number in 0..3000 {
        cluster.commit(&number.to_string());
        let catalog = cluster.0.catalogs.get("stars").unwrap();
        let aged =
            skyweave_ledger::Aged::new(catalog, catalog.unfiled_records().nth_back(1).unwrap());
        lapses.push(cluster.apply(Entry::Lapse(aged)).unwrap());
        let horizon = lapses[lapses.len().saturating_sub(10)];
        let digest = cluster.0.digest_at(horizon);
        cluster.apply(Entry::change(Change::Expire(horizon), horizon)).unwrap();
        assert_eq!(cluster.0.digest_at(horizon), digest);
    }
    let catalog = cluster.0.catalogs.get("stars").unwrap();
    assert_eq!(cluster.0.catalogs.rows_at(catalog, cluster.0.version()).most_rows, Some(1));
    assert!(catalog.retracted.is_empty() && catalog.segments.count() <= 11);
    assert!(skyweave_encoding::to_bytes(&catalog.retention).unwrap().len() < 200);
}

#[test]
fn each_batch_keeps_the_version_at_which_it_came_of_age_from_level_two_on() {
    let (mut cluster, mut lapses) = (Cluster::new(), Vec::new());
    cluster.commit("first");
    let retain = Change::Retain("stars".into(), Some(std::time::Duration::from_secs(1)));
    cluster.apply(Entry::change(retain, Version(1))).unwrap();
    for number in 0..600 {
        if number == 100 {
            cluster.apply(Entry::Raise(skyweave_ledger::Level::SECOND)).unwrap();
        }
        cluster.commit(&number.to_string());
        let catalog = cluster.0.catalogs.get("stars").unwrap();
        let aged =
            skyweave_ledger::Aged::new(catalog, catalog.unfiled_records().nth_back(1).unwrap());
        let (batch, at) = (aged.through, cluster.apply(Entry::Lapse(aged)).unwrap());
        cluster.apply(Entry::change(Change::Expire(at), at)).unwrap();
        lapses.push((batch, at));
    }
    let catalog = cluster.0.catalogs.get("stars").unwrap();
    for two in lapses[100..].windows(2) {
        let [(earlier, _), (batch, at)] = *two else { unreachable!() };
        assert_eq!(catalog.retraction_of(batch), Some(at));
        let last_by = |version| catalog.retention.last_retracted_by(Version(version));
        assert_eq!([last_by(at.0 - 1), last_by(at.0)], [earlier, batch]);
    }
    assert!(skyweave_encoding::to_bytes(&catalog.retention).unwrap().len() < 200 + 500 * 5);
}

#[test]
fn a_late_retraction_or_drop_spares_the_batches_and_loads_that_came_after_it() {
    let mut cluster = Cluster::new();
    cluster.commit("a");
    cluster.commit("b");
    let part = Some(Part { index: 0, count: 2 });
    cluster.apply(alone(Sent { part, ..cluster.staged("load") })).unwrap();
    let retract = Change::Retract { catalog: "stars".into(), key: "b".into() };
    assert!(matches!(cluster.apply(Entry::change(retract, Version(1))), Err(Error::NotFound(_))));
    cluster.apply(Entry::change(Change::Drop("stars".into()), Version(2))).unwrap();
    assert!(cluster.0.catalogs.load("stars", "load").is_some());
}

#[test]
fn a_drop_that_is_sent_again_succeeds_though_the_catalog_is_forgotten() {
    let mut cluster = Cluster::new();
    cluster.commit("a");
    let drop = |as_of| Entry::change(Change::Drop("stars".into()), Version(as_of));
    assert_eq!(cluster.apply(drop(1)), Ok(Version(2)));
    cluster.apply(Entry::change(Change::Expire(Version(2)), Version(2))).unwrap();
    assert_eq!(cluster.apply(drop(1)), Ok(Version(2)));
    assert!(matches!(cluster.apply(drop(2)), Err(Error::NotFound(_))));
}

#[test]
fn a_copy_goes_only_if_the_rest_are_safe_and_then_only_after_a_lease() {
    let mut cluster = Cluster::new();
    let segment = cluster.commit("a");
    cluster.decide(Decision::Move(Epoch(0), moving(&segment, &[1, 2], &[0]))).unwrap();
    assert!(!cluster.0.has_retired());
    cluster.decide(Decision::Move(Epoch(0), moving(&segment, &[1, 2, 3], &[0]))).unwrap();
    assert_eq!(cluster.keepers(segment.id), [1, 2, 3, 0]);
    cluster.pass_a_lease();
    assert_eq!(cluster.keepers(segment.id), [1, 2, 3]);
}

#[test]
fn segments_are_replaced_once_and_only_by_safe_ones() {
    let mut cluster = Cluster::new();
    let old = vec![cluster.commit("a").key(), cluster.commit("b").key()];
    let [unsafe_one, first, second] = [&[0, 1][..], &[0, 1, 2], &[0, 1, 2]].map(segment);
    let replacing = [unsafe_one, first.clone(), second].map(|new| Replacement {
        owner: OwnerId(1),
        old: old.clone(),
        new: vec![new],
    });
    cluster.decide(Decision::Replace(Epoch(0), replacing.into())).unwrap();
    assert_eq!(cluster.0.catalogs.segments().collect::<Vec<_>>(), [(OwnerId(1), &first)]);
}

#[test]
fn a_steward_that_has_been_replaced_decides_nothing() {
    let mut cluster = Cluster::new();
    let seen = cluster.0.term.clone();
    cluster.pass_a_lease();
    assert!(cluster.apply(Entry::Claim("hasty".into(), seen)).is_err());
    cluster.apply(Entry::Claim("second".into(), cluster.0.term.clone())).unwrap();
    assert!(cluster.decide(Decision::Beat(Beat::default())).is_err());
}

#[test]
fn of_two_claims_to_one_term_the_first_wins() {
    let mut cluster = Cluster::new();
    let claims = ["early", "late"].map(|name| Entry::Claim(name.into(), cluster.0.term.clone()));
    assert_eq!(claims.map(|claim| cluster.apply(claim).is_ok()), [true, false]);
    assert_eq!(cluster.0.term.steward.as_deref(), Some("early"));
}

#[test]
fn a_drain_that_would_take_a_needed_rack_is_void_and_undoes_no_other() {
    let mut cluster = Cluster::new();
    cluster.apply(Entry::join(vec![Member { rack: "0".into(), ..member(5, 5) }])).unwrap();
    let drains = ["0", "5", "0"].map(|node| {
        let drain = ChangeRequest::new(Change::Drain(node.into()), Version(0));
        let since = cluster.0.position;
        cluster.apply(Entry::Change(ChangeRequest { since, racks_needed: 5, ..drain })).is_ok()
    });
    assert_eq!(drains, [true, false, true]);
    let statuses = [0, 5].map(|node| cluster.0.members.status(NodeId(node)));
    assert_eq!(statuses, [Status::Draining, Status::Serving]);
}

#[test]
fn a_draining_node_stays_for_a_batch_that_may_have_been_staged_on_it() {
    let mut cluster = Cluster::new();
    let commit = cluster.staged("a");
    cluster.apply(Entry::change(Change::Drain("0".into()), Version(0))).unwrap();
    cluster.decide(Decision::Release(NodeId(0))).unwrap();
    assert_eq!(cluster.apply(alone(commit)), Ok(Version(1)));
}

#[test]
fn a_draining_node_leaves_only_when_it_holds_nothing() {
    let mut cluster = Cluster::new();
    cluster.apply(Entry::change(Change::Drain("0".into()), Version(0))).unwrap();
    let segment = cluster.commit("a");
    cluster.pass_a_lease();
    cluster.decide(Decision::Release(NodeId(0))).unwrap();
    assert_eq!(cluster.0.members.status(NodeId(0)), Status::Draining);
    cluster
        .decide(Decision::Move(cluster.0.calendar.now, moving(&segment, &[1, 2, 3], &[0])))
        .unwrap();
    cluster.pass_a_lease();
    cluster.decide(Decision::Release(NodeId(0))).unwrap();
    assert_eq!(cluster.0.members.status(NodeId(0)), Status::Left);
    assert!(cluster.apply(alone(cluster.staged("b"))).is_err());
}

#[test]
fn a_draining_node_stays_while_a_cell_is_placed_on_it() {
    let (mut cluster, cell) = (Cluster::new(), Cell::new(0, 0).unwrap());
    cluster.apply(Entry::Place(vec![(cell, 50)])).unwrap();
    let node = cluster.0.placement.nodes(cell).unwrap()[0];
    cluster.apply(Entry::change(Change::Drain(node.0.to_string()), Version(0))).unwrap();
    cluster.pass_a_lease();
    assert!(!cluster.0.may_release(node));
}

#[test]
fn a_save_that_was_refused_the_name_of_a_load_cannot_land_when_the_load_is_given_up() {
    let mut cluster = Cluster::new();
    let part = Some(Part { index: 0, count: 2 });
    let as_of = cluster.apply(alone(Sent { part, ..cluster.staged("load") })).unwrap();
    let target = Target::Like(Arc::new(Layout::saved(Arc::new(Schema::empty()))));
    let save = Sent { target, ..cluster.staged("save") };
    assert!(matches!(cluster.apply(alone(save.clone())), Err(Error::Conflict(_))));
    let retract = Change::Retract { catalog: "stars".into(), key: "load".into() };
    let as_of = cluster.apply(Entry::change(retract, as_of)).unwrap();
    assert!(matches!(cluster.apply(alone(save.clone())), Err(Error::Conflict(_))));
    cluster.apply(alone(Sent { as_of, ..save })).unwrap();
}

#[test]
fn a_part_from_before_a_load_was_given_up_neither_reopens_it_nor_joins_the_next() {
    let mut cluster = Cluster::new();
    let part = |cluster: &Cluster, key, index| {
        alone(Sent { part: Some(Part { index, count: 2 }), ..cluster.staged(key) })
    };
    let (lingering, unrelated) =
        ([0, 1].map(|index| part(&cluster, "load", index)), part(&cluster, "other", 0));
    let as_of = cluster.apply(lingering[0].clone()).unwrap();
    let retract = Change::Retract { catalog: "stars".into(), key: "load".into() };
    cluster.apply(Entry::change(retract, as_of)).unwrap();
    let refusals = lingering.clone().map(|part| cluster.apply(part));
    assert!(cluster.0.catalogs.get("stars").is_none(), "the retracted rows are visible");
    assert!(matches!(refusals, [Err(Error::Unavailable(_)), Err(Error::Unavailable(_))]));
    cluster.apply(unrelated).unwrap();

    cluster.apply(part(&cluster, "load", 0)).unwrap();
    assert!(matches!(cluster.apply(lingering[1].clone()), Err(Error::Unavailable(_))));
    cluster.apply(part(&cluster, "load", 1)).unwrap();
    assert!(cluster.0.catalogs.get("stars").is_some());
}

#[test]
fn the_digest_of_a_version_never_changes_while_the_version_is_kept() {
    let mut cluster = Cluster::new();
    cluster.apply(Entry::found(ClusterId::fresh())).unwrap();
    let (mut digests, mut effects) = (vec![cluster.0.digest_at(Version(0)).unwrap()], [0; 7]);
    for step in 0..600_u64 {
        let dice = xxhash_rust::xxh3::xxh3_64(&step.to_le_bytes()).to_le_bytes().map(usize::from);
        let (name, key) = (["stars", "night"][dice[0] % 2].to_owned(), (dice[1] % 6).to_string());
        let (latest, kind) = (cluster.0.version(), dice[2] % effects.len());
        let commit = Sent { catalog: name.clone(), ..cluster.staged(&key) };
        let entry = match kind {
            0 | 1 => alone(commit),
            2 => {
                let part = Some(Part { index: dice[3] as u32 % 2, count: 2 });
                alone(Sent { key: "load".into(), part, ..commit })
            }
            3 => Entry::change(Change::Retract { catalog: name, key }, latest),
            4 if dice[3] % 3 == 0 => Entry::change(Change::Drop(name), latest),
            4 => continue,
            5 => Entry::change(Change::Expire(Version(latest.0.saturating_sub(8))), latest),
            _ => {
                let Some(catalog) = cluster.0.catalogs.get(&name) else { continue };
                let old = catalog.segments.iter().map(Segment::key).collect();
                let merged = Replacement { owner: catalog.id(), old, new: commit.segments };
                Entry::decide(1, Decision::Replace(commit.epoch, vec![merged]))
            }
        };
        effects[kind] += usize::from(cluster.apply(entry).is_ok());
        let state = &cluster.0;
        digests
            .extend((state.version() > latest).then(|| state.digest_at(state.version()).unwrap()));

        let restarted: State = postcard::from_bytes(&postcard::to_stdvec(state).unwrap()).unwrap();
        let shipped = postcard::to_stdvec(&state.contents().unwrap()).unwrap();
        let mut restored = Cluster::new();
        restored
            .apply(Entry::Restore {
                contents: postcard::from_bytes(&shipped).unwrap(),
                leaps: Default::default(),
                epoch: Epoch(0),
                since: Position(0),
            })
            .unwrap();
        for (version, &digest) in (0..).zip(&digests).skip(state.calendar.horizon.0 as usize) {
            for state in [state, &restarted, &restored.0] {
                assert_eq!(state.check_digest(Version(version), digest), Ok(()), "step {step}");
            }
        }
    }
    assert!(effects.iter().all(|&count| count >= 10), "{effects:?}");
}

#[test]
fn copies_that_have_gone_different_ways_have_different_digests() {
    let mut first = Cluster::new();
    _ = [first.commit("a"), first.commit("b")];
    let (commit, latest) = (first.staged("c"), first.0.version());
    let retract = |key: &str| Change::Retract { catalog: "stars".into(), key: key.into() };
    let fingerprint = Fingerprint { hash: 8, ..commit.fingerprint };
    let Target::Like(layout) = &commit.target else { unreachable!() };
    let target = Target::Like(Arc::new(Layout { ra: 2, dec: 1, ..Layout::clone(layout) }));
    let ways = [
        alone(commit.clone()),
        alone(Sent { fingerprint, ..commit.clone() }),
        alone(Sent { key: "d".into(), ..commit.clone() }),
        alone(Sent { catalog: "day".into(), ..commit.clone() }),
        alone(Sent { catalog: "night".into(), ..commit.clone() }),
        alone(Sent { catalog: "night".into(), target, ..commit }),
        Entry::change(retract("a"), latest),
        Entry::change(retract("b"), latest),
        Entry::change(Change::Drop("stars".into()), latest),
    ];
    let copies = ways.map(|way| {
        let mut copy = Cluster(first.0.clone());
        assert_eq!(copy.apply(way), Ok(Version(3)));
        copy.0
    });
    for copy in &copies {
        let digest = copy.digest_at(Version(3)).unwrap();
        let alike = copies.iter().filter(|of| of.check_digest(Version(3), digest).is_ok());
        assert_eq!(alike.count(), 1);
    }
    // A client may hold a result while its cluster is upgraded.
    assert_eq!(
        format!("{:?}", copies[6].digest_at(Version(3)).unwrap()),
        "Digest(112585962971396797)"
    );
}

#[test]
fn a_commit_is_void_if_a_catalog_or_its_columns_came_after_it_was_fitted() {
    let mut cluster = Cluster::new();
    let fitted = |cluster: &Cluster, key, judged_at, catalog| {
        let fit = Some(Fit { judged_at: Version(judged_at), catalog, ..Fit::default() });
        alone(Sent { fit, ..cluster.staged(key) })
    };
    let void = Err(columns_changed("stars"));
    cluster.commit("a");
    assert_eq!(cluster.apply(fitted(&cluster, "b", 0, None)), void);
    let amendment = Amendment { layout: None, seen: [Seen::VALUE].into() };
    assert_eq!(cluster.apply(fitted(&cluster, "b", 1, Some(amendment))), Ok(Version(2)));
    assert_eq!(cluster.apply(fitted(&cluster, "c", 1, None)), void);
    assert_eq!(cluster.apply(fitted(&cluster, "c", 2, None)), Ok(Version(3)));
    assert_eq!(cluster.apply(fitted(&cluster, "d", 2, None)), Ok(Version(4)));
}

#[test]
fn a_group_of_nothing_new_adds_no_segment_and_one_whose_copies_are_doubted_is_void() {
    let mut cluster = Cluster::new();
    cluster.commit("a");
    let repeat = group(vec![cluster.staged("a")]);
    let outcome =
        cluster.0.judge(Position(cluster.0.position.0 + 1), Entry::Publish(repeat)).unwrap();
    assert_eq!(outcome.verdict(0), Verdict::Repeat(Version(1)));
    let late = group(vec![cluster.staged("a"), cluster.staged("b")]);
    let late = Entry::Publish(Publish { since: cluster.0.position, ..*late }.into());
    cluster.apply(Entry::doubt(vec![Doubt::Silent(NodeId(0))])).unwrap();
    assert_eq!(cluster.apply(late).unwrap_err().what_is_stale(), Some(Stale::Copies));
    assert_eq!((cluster.0.version(), cluster.0.catalogs.segments().count()), (Version(1), 1));
}

#[test]
fn a_flush_takes_effect_once_and_only_with_just_the_committed_rows() {
    let mut cluster = Cluster::new();
    cluster.commit("a");
    let logged = group(["b", "a", "c"].map(|key| cluster.staged(key)).into());
    let log = logged.segments().next().unwrap().clone();
    cluster.apply(Entry::Publish(logged)).unwrap();
    let mut flush = |home_rows| {
        let new = vec![Segment { home_rows, ..segment(&[0, 1, 2]) }];
        let flushed = Replacement { owner: OwnerId(1), old: vec![log.key()], new };
        cluster.apply(Entry::replace(Epoch(0), Swap::Flush(flushed))).is_ok()
    };
    assert_eq!([3, 1, 2, 2].map(&mut flush), [false, false, true, false]);
    assert_eq!(cluster.0.catalogs.get("stars").unwrap().segments.tail().len(), 0);
    assert_eq!(cluster.keepers(log.id), [0, 1, 2], "until the new segment has been seen");
}

#[test]
fn a_commit_whose_sender_knew_of_a_version_that_is_yet_to_come_is_void() {
    let mut cluster = Cluster::new();
    let fit = Some(Fit::default());
    let early = Sent { as_of: Version(1), fit, ..cluster.staged("a") };
    assert!(cluster.apply(alone(early)).unwrap_err().is_overtaken());
}

/// Batches at key `at` that were matched with the objects as they are now, and each found one more.
fn association(cluster: &Cluster, keys: &[&str], at: u64) -> Entry {
    let mut group = group(keys.iter().map(|key| cluster.staged(key)).collect());
    let log = Some(Footprint::of([at].into_iter()).for_log().into());
    let (home_rows, founded_counts) = (keys.len() as u32, vec![1; keys.len()]);
    let founded = Some(Segment { cell: Cell::point(at), log, home_rows, ..segment(&[0, 1, 2]) });
    let spots = Spots::of(&[at], Radius::USUAL_MARGIN);
    let (column, founded_at, none) =
        (3, spots.clone(), NewObjects::none(None, cluster.0.version()));
    group.objects = Some(NewObjects { column, founded, founded_counts, founded_at, spots, ..none });
    Entry::Publish(group)
}

#[test]
fn an_association_is_void_only_if_an_object_was_founded_nearby_since_its_match() {
    let mut cluster = Cluster::new();
    // The last keys of the first two faces meet at the north pole.
    let [here, beside] = [0, 1].map(|face| Cell::new(0, face).unwrap().keys().end - 1);
    let [first, near, far] =
        [("a", here), ("b", beside), ("c", 0)].map(|(key, at)| association(&cluster, &[key], at));
    assert_eq!(cluster.apply(first), Ok(Version(1)));
    assert_eq!(cluster.apply(near), Err(objects_changed()));
    assert_eq!(cluster.apply(far), Ok(Version(2)));
    assert_eq!(cluster.apply(association(&cluster, &["b"], beside)), Ok(Version(3)));
}

#[test]
fn an_association_is_void_if_one_of_its_new_ids_was_taken_anywhere_since_its_match() {
    let mut cluster = Cluster::new();
    let naming = |cluster: &Cluster, (key, face, ids): (&str, u64, [i64; 2])| {
        let at = Cell::new(0, face).unwrap().keys().start;
        let Entry::Publish(mut entry) = association(cluster, &[key], at) else { unreachable!() };
        let (new, list) =
            (entry.objects.as_mut().unwrap(), IdList::of_integers(ids.into()).unwrap());
        let rules = ObjectRules { new_id: Some("id".into()), ..ObjectRules::default() };
        let changes =
            ObjectChanges { superseded: 0, ids: Ids::NONE, new_ids: list.range().unwrap() };
        (new.rules, new.changes, new.named) = (Some(rules.into()), vec![changes], vec![list]);
        new.founded_counts = vec![2];
        Entry::Publish(entry)
    };
    cluster.apply(naming(&cluster, ("a", 0, [1, 2]))).unwrap();
    let [first, same, between] = [("b", 4, [10, 20]), ("c", 6, [5, 20]), ("d", 9, [11, 21])]
        .map(|batch| naming(&cluster, batch));
    cluster.apply(first).unwrap();
    assert_eq!(cluster.apply(same), Err(objects_changed()));
    cluster.apply(between).unwrap();
    let objects = cluster.0.catalogs.get("stars@objects").unwrap();
    assert_eq!(objects.ids_used_after(&[1, 5, 11, 20], Version(0)), [1, 11, 20]);
}

#[test]
fn a_merge_is_void_if_a_first_visit_far_away_has_settled_another_placing() {
    let mut cluster = Cluster::new();
    let Entry::Publish(mut first) = association(&cluster, &["a"], 0) else { unreachable!() };
    first.objects.as_mut().unwrap().rules = Some(Arc::default());
    cluster.apply(Entry::Publish(first)).unwrap();
    let spots = Spots::of(&[Cell::new(0, 9).unwrap().keys().start], Radius::ZERO);
    let verdicts = [Placing::Mean, Placing::First].map(|placing| {
        let edit = ObjectEdit {
            looked_at: cluster.0.version(),
            absent: Ids::NONE,
            found_at: Some(spots.clone()),
            spots: spots.clone(),
            is_tallied: true,
            merges: vec![(1, 2)],
            turn: 0,
            placing: Some(placing),
        };
        cluster.0.check_edit_holds(("stars@objects", "merge"), &edit)
    });
    assert_eq!(verdicts, [Err(objects_changed()), Ok(())]);
}

#[test]
fn a_neighbour_arcminutes_away_voids_an_association_only_once_its_places_are_forgotten() {
    let mut cluster = Cluster::new();
    cluster.apply(association(&cluster, &["a"], 0)).unwrap();
    let [beside, also_beside] = [15, 60].map(|index| Cell::new(10, index).unwrap().keys().start);
    let [far, elsewhere] = [5, 7].map(|face| Cell::new(0, face).unwrap().keys().start);
    let [rival, near, apart, late, late_and_far] =
        [("b", 0), ("c", 1), ("d", beside), ("e", also_beside), ("f", far)]
            .map(|(key, at)| association(&cluster, &[key], at));
    cluster.apply(rival).unwrap();
    assert_eq!(cluster.apply(near.clone()), Err(objects_changed()));
    cluster.apply(apart).unwrap();
    for number in 0..4096 {
        cluster.apply(association(&cluster, &[&format!("v{number}")], elsewhere)).unwrap();
    }
    assert_eq!(
        [near, late].map(|entry| cluster.apply(entry)),
        [(); 2].map(|()| Err(objects_changed()))
    );
    cluster.apply(late_and_far).unwrap();
}

#[test]
fn large_visits_to_other_fields_void_no_slow_association() {
    let mut cluster = Cluster::new();
    cluster.apply(association(&cluster, &["a"], 0)).unwrap();
    let beside = Cell::new(10, 15).unwrap().keys().start;
    let [rival, near, apart] =
        [("b", 0), ("c", 1), ("d", beside)].map(|(key, at)| association(&cluster, &[key], at));
    cluster.apply(rival).unwrap();
    let field = Cell::new(5, 7 << 10).unwrap().keys();
    let keys = Vec::from_iter(field.clone().step_by((field.end - field.start) as usize >> 14));
    for number in 0..80 {
        let Entry::Publish(mut visit) = association(&cluster, &[&format!("v{number}")], keys[0])
        else {
            unreachable!()
        };
        visit.objects.as_mut().unwrap().founded_at =
            Spots::of(&keys, Radius::from_arcsec(1.0).unwrap());
        cluster.apply(Entry::Publish(visit)).unwrap();
    }
    assert_eq!(cluster.apply(near), Err(objects_changed()));
    cluster.apply(apart).unwrap();
}

#[test]
fn the_objects_of_each_batch_take_its_own_version() {
    let mut cluster = Cluster::new();
    let Entry::Publish(mut both) = association(&cluster, &["a", "b", "c", "d"], 0) else {
        unreachable!()
    };
    both.objects.as_mut().unwrap().founded_counts = vec![2, 0, 1, 1];
    let logs = Vec::from_iter(both.segments().map(|log| log.id));
    assert_eq!(cluster.apply(Entry::Publish(both)), Ok(Version(4)));
    for (log, versions) in logs.into_iter().zip([vec![1, 2, 3, 4], vec![1, 3, 4]]) {
        let (_, stored) = cluster.0.catalogs.segments().find(|(_, of)| of.id == log).unwrap();
        let numbering = &stored.log.as_ref().unwrap().numbering;
        for (number, version) in versions.into_iter().map(Version).enumerate() {
            assert_eq!(numbering.version(number as u64), Some(version));
        }
    }
}

#[test]
fn an_association_founds_nothing_unless_all_its_batches_are_new() {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.apply(association(&cluster, &["a"], 0)), Ok(Version(1)));
    assert_eq!(cluster.apply(association(&cluster, &["a"], 0)), Ok(Version(1)));
    assert_eq!(cluster.apply(association(&cluster, &["b", "a"], 0)), Err(group_is_divided()));
    assert!(cluster.apply(alone(cluster.staged("without objects"))).is_err());
    assert_eq!((cluster.0.version(), cluster.0.catalogs.segments().count()), (Version(1), 2));
}

#[test]
fn a_closed_call_stays_void_after_a_checkpoint() {
    let mut cluster = Cluster::new();
    cluster.apply(Entry::Close(7, Version(0))).unwrap();
    cluster.0 = postcard::from_bytes(&postcard::to_stdvec(&cluster.0).unwrap()).unwrap();
    let is_taken = [7, 8]
        .map(|call| cluster.apply(alone(Sent { call: Some(call), ..cluster.staged("a") })).is_ok());
    assert_eq!(is_taken, [false, true]);
}

#[tokio::test]
async fn an_entry_that_no_follower_could_read_is_not_appended() {
    let folder = tempfile::tempdir().unwrap();
    let ledger = Ledger::new(Arc::new(EmbeddedLog::open(&folder.path().join("ledger")).unwrap()));
    let deep = (0..100).fold(DataType::Int64, |item, _| DataType::new_list(item, true));
    let mut commit = Cluster::new().staged("a");
    let Target::Like(layout) = &mut commit.target else { unreachable!() };
    Arc::make_mut(layout).schema = Schema::new(vec![Field::new("deep", deep, true)]).into();
    assert!(ledger.propose(&alone(commit)).await.is_err());
    assert_eq!(ledger.latest().await.unwrap().position, Position(0));
}

#[tokio::test]
async fn a_batch_is_void_if_one_that_its_look_missed_shares_a_row_even_after_a_checkpoint() {
    let folder = tempfile::tempdir().unwrap();
    let open = || Ledger::new(Arc::new(EmbeddedLog::open(&folder.path().join("ledger")).unwrap()));
    let batch = |key, version, hashes: [u64; 2]| {
        let look = Some(Arc::new(Look::new(Version(version), hashes.into())));
        alone(Sent { look, ..Cluster::new().staged(key) })
    };
    let ledger = open();
    let nodes = (0..5).map(|node| member(node, node));
    ledger.propose(&Entry::join(nodes.collect())).await.unwrap();
    let (_, state) = ledger.propose(&batch("a", 0, [1, 2])).await.unwrap();
    ledger.fold(Checkpoint::of(&state).unwrap()).await.unwrap();
    drop(ledger);
    let mut cluster = Cluster(open().latest().await.unwrap());
    assert_eq!(cluster.apply(batch("b", 0, [2, 3])), Err(rows_came_meanwhile("stars")));
    assert_eq!(cluster.apply(batch("c", 0, [4, 5])), Ok(Version(2)));
    assert_eq!(cluster.apply(batch("b", 1, [2, 3])), Ok(Version(3)));
}

#[test]
fn a_batch_is_void_if_it_has_much_of_one_that_its_look_missed() {
    let batch = |key, version, rows: std::ops::Range<u64>| {
        let mut look = Look::new(Version(version), Vec::new());
        look.sketch.add(rows.map(|row| row.wrapping_mul(0x9e37_79b9_7f4a_7c15)));
        alone(Sent { look: Some(Arc::new(look)), ..Cluster::new().staged(key) })
    };
    let mut cluster = Cluster::new();
    cluster.apply(Entry::Raise(skyweave_ledger::Level::SECOND)).unwrap();
    assert_eq!(cluster.apply(batch("all", 0, 1..60_000)), Ok(Version(1)));
    for rows in [20_000..21_000, 1..900_000] {
        assert_eq!(cluster.apply(batch("rival", 0, rows)), Err(rows_came_meanwhile("stars")));
    }
    assert_eq!(cluster.apply(batch("tile", 0, 55_000..115_000)), Ok(Version(2)));
    assert_eq!(cluster.apply(batch("seen", 1, 20_000..21_000)), Ok(Version(3)));
}

#[tokio::test]
async fn a_follower_that_reads_many_entries_at_once_keeps_nothing_of_a_group_that_is_void_halfway()
{
    let folder = tempfile::tempdir().unwrap();
    let (log, mut cluster) =
        (Arc::new(EmbeddedLog::open(&folder.path().join("ledger")).unwrap()), Cluster::new());
    log.append(Entry::join((0..5).map(|node| member(node, node)).collect()).encode().unwrap())
        .await
        .unwrap();
    log.append(Entry::Claim("first".into(), Default::default()).encode().unwrap()).await.unwrap();
    for keys in [&["a"][..], &["b", "c"], &["d", "a"], &["e"], &["f", "g", "b"], &["d"]] {
        let entry = association(&cluster, keys, 0);
        log.append(entry.encode().unwrap()).await.unwrap();
        drop(cluster.apply(entry));
    }
    let followed = Ledger::new(log).latest().await.unwrap();
    assert_eq!(followed.version(), Version(5));
    assert_eq!(Checkpoint::of(&followed).unwrap().state, Checkpoint::of(&cluster.0).unwrap().state);
}
