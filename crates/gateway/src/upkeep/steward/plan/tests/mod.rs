//! Plans for ten nodes in five racks. That they are carried out rightly is the simulation's to show.

mod age;
mod backlog;
mod pods;

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use skyweave_error::Error;
use skyweave_ledger::{
    Commit, Entry, Layout, Match, Member, Position, Publish, Segment, Staged, Target, Version,
    Versions,
};
use skyweave_sky::Cell;
use skyweave_sky::Radius;
use skyweave_store::{DiskId, StagingId, Usage};

use super::recut::Scope;
use super::*;
use crate::view::census::{Finding, list_by_node};
use crate::view::debt::Debt;
use crate::view::inventory::Inventory;

fn cell(index: u64) -> Cell {
    Cell::new(2, index).unwrap()
}

impl Scene {
    fn of_ten_nodes() -> Self {
        let mut scene = Self::in_racks((0..10).map(|node| node % 5));
        scene.apply(Entry::Place((0..192).map(|index| (cell(index), 1000)).collect()));
        scene
    }

    fn in_racks(racks: impl Iterator<Item = usize>) -> Self {
        let (state, census, upkeep, tiling) = Default::default();
        let now = Instant::now() + Duration::from_hours(1);
        let mut scene = Self { state, census, now, upkeep, tiling };
        scene.join(racks);
        scene
    }

    /// Takes in a node for each of `racks`.
    fn join(&mut self, racks: impl Iterator<Item = usize>) {
        let member = |(rack, node): (usize, usize)| Member {
            name: node.to_string(),
            rack: rack.to_string(),
            address: String::new(),
            disk: DiskId(Default::default()),
        };
        let numbers = self.state.members.iter().len()..;
        self.apply(Entry::join(racks.zip(numbers).map(member).collect()));
        let mut finding = Finding::default();
        finding.usage = Usage { free_bytes: u64::MAX, ..Usage::default() };
        finding.merging.pace.items = 9;
        self.census = vec![finding; self.state.members.iter().len()].into();
    }

    fn apply(&mut self, entry: Entry) {
        self.state.apply(Position(self.state.position.0 + 1), entry).unwrap();
    }

    /// Commits a segment of `bytes` to each of `cells`, on its own nodes.
    fn commit(&mut self, cells: impl Iterator<Item = Cell>, bytes: u64) {
        self.commit_with_columns(cells, bytes, 0);
    }

    fn commit_with_columns(
        &mut self,
        cells: impl Iterator<Item = Cell>,
        bytes: u64,
        columns: usize,
    ) {
        self.publish(("stars", columns, Vec::new()), cells.map(|cell| (cell, 1)), bytes);
    }

    /// Commits a batch that has so many rows in each of `cells`, and asks for `matches`.
    fn publish(
        &mut self,
        (catalog, columns, matches): (&str, usize, Vec<Match>),
        cells: impl Iterator<Item = (Cell, u64)>,
        bytes_per_row: u64,
    ) {
        let staging = StagingId::fresh();
        let segment = |((cell, rows), number): ((Cell, u64), u32)| {
            let own = self.state.placement.nodes(cell).unwrap().iter();
            let holders = own.map(|&node| self.state.members.holder(node)).collect();
            let (id, versions) = (staging.segment(number), Versions::default());
            Segment {
                log: None,
                id,
                cell,
                versions,
                shape: Default::default(),
                home_rows: rows as u32,
                margin_rows: 0,
                bytes: rows * bytes_per_row,
                holders,
                sifted: Default::default(),
                merged_through: Default::default(),
            }
        };
        let schema =
            Arc::new(Schema::new(vec![Field::new("flux", DataType::Float32, true); columns]));
        let layout = Layout {
            schema,
            id: 0,
            ra: 1,
            dec: 2,
            margin: Radius::USUAL_MARGIN,
            motion: Default::default(),
        };
        let as_of = self.state.version();
        let commit = Commit {
            key: staging.to_string(),
            matches: matches.into(),
            as_of,
            ..Commit::default()
        };
        let entry = Publish {
            catalog: catalog.into(),
            target: Target::Like(Arc::new(layout)),
            rows: Staged::Cells(cells.zip(0..).map(segment).collect()),
            epoch: self.state.calendar.now,
            since: self.state.position,
            batches: vec![commit],
            objects: None,
        };
        self.apply(Entry::Publish(entry.into()));
    }

    fn silence(&mut self, nodes: &[u32], seconds: u64) {
        let absence =
            (Error::Unavailable("silent".into()), self.now - Duration::from_secs(seconds));
        nodes
            .iter()
            .for_each(|&node| self.census.of_mut(NodeId(node)).absence = Some(absence.clone()));
    }
}

fn repair(scene: &Scene) -> Vec<Mend> {
    super::repair(scene, &mut Noticed::default())
}

fn rearrange(scene: &Scene, mood: Mood) -> Vec<skyweave_ledger::Decision> {
    super::rearrange(scene, &mut Weights::default(), mood)
}

fn out_of_reach(scene: &Scene) -> BTreeSet<NodeId> {
    super::out_of_reach(scene, &Inventory::default())
}

fn next_plan(scene: &Scene, backlog: &mut Backlog, under_way: UnderWay, scope: Scope) -> Rewrites {
    let Scene { state, upkeep, .. } = scene;
    let debt = Inventory::default().at(state, |totals| Debt::count(state, totals, upkeep));
    recut((scene, &debt), (backlog, under_way), scope, &ToPurge::new(), StagingId::fresh())
}

fn first_plan(scene: &Scene, scope: Scope) -> Rewrites {
    next_plan(scene, &mut Backlog::default(), UnderWay::default(), scope)
}

fn rewrites(scene: &Scene, settled: u64) -> Vec<Rewrite> {
    let scope = Scope { settled: Version(settled), divides: true, only: None };
    first_plan(scene, scope).all
}

fn stocked() -> Scene {
    let mut scene = Scene::of_ten_nodes();
    scene.commit((0..192).map(cell), 1000);
    scene
}

#[test]
fn a_cluster_in_order_needs_nothing() {
    let scene = stocked();
    assert!(repair(&scene).is_empty() && rearrange(&scene, Mood::Calm).is_empty());
    assert!(rewrites(&scene, 9).is_empty());
}

#[test]
fn a_short_outage_copies_only_what_is_down_to_its_last_copy() {
    let mut scene = stocked();
    scene.silence(&[0, 1, 6], 10);
    assert!(repair(&scene).is_empty());
    scene.silence(&[0, 1, 6], 40);
    let mends = repair(&scene);
    assert!(!mends.is_empty() && mends.iter().all(|mend| mend.segment.holders.len() == 1));
}

#[test]
fn no_copy_goes_for_a_disk_that_has_only_just_come_back() {
    let (mut scene, mut noticed) = (stocked(), Noticed::default());
    let (owner, segment) = scene.state.catalogs.segments().next().unwrap();
    let (key, members) = (segment.key(), &scene.state.members);
    let old = members.get(segment.holders[0].node).clone();
    let disks = members.serving().map(|node| members.holder(node));
    let added = disks.filter(|it| !segment.holders.contains(it)).take(1).collect();
    let stand_in =
        skyweave_ledger::Move { owner, segment: key, added, removed: Default::default() };
    let decision = skyweave_ledger::Decision::Move(scene.state.calendar.now, vec![stand_in]);
    scene.apply(Entry::decide(0, decision));
    let mut lets_go =
        |scene: &Scene| super::repair(scene, &mut noticed).iter().any(|it| !it.spare.is_empty());
    assert!(lets_go(&scene));
    let new = Member { disk: DiskId("1".repeat(32).parse().unwrap()), ..old.clone() };
    for (was, now) in [(old.clone(), new.clone()), (new, old)] {
        let greeted = vec![(Some(was), now)];
        scene.apply(Entry::Nodes(skyweave_ledger::News { greeted, ..Default::default() }));
    }
    assert!(!lets_go(&scene));
    scene.now += scene.upkeep.repair_after;
    assert!(lets_go(&scene));
}

#[test]
fn a_long_outage_is_mended_between_all_the_others_and_the_most_endangered_first() {
    let mut scene = stocked();
    scene.silence(&[0, 1, 6], 200);
    let mends = repair(&scene);
    let copies: Vec<_> = mends.iter().map(|mend| mend.segment.holders.len()).collect();
    assert!(copies.is_sorted() && (copies[0], copies[copies.len() - 1]) == (1, 2));
    for node in [2, 3, 4, 5, 7, 8, 9].map(NodeId) {
        assert!(mends.iter().any(|mend| mend.copy_to.contains(&node)));
        assert!(mends.iter().any(|mend| mend.segment.holders[0].node == node));
    }
    assert!(mends.iter().all(|mend| scene.state.members.is_safe(&mend.wanted)));
}

#[test]
fn only_nodes_that_have_long_kept_the_last_copies_are_out_of_reach() {
    let mut scene = stocked();
    let (_, segment) = scene.state.catalogs.segments().next().unwrap();
    let (id, [wiped, one, other]) = (segment.id, [0, 1, 2].map(|copy| segment.holders[copy].node));
    scene.silence(&[one.0, other.0], 200);
    assert!(out_of_reach(&scene).is_empty());
    scene.census.of_mut(wiped).lacking.insert(id);
    assert_eq!(out_of_reach(&scene), [one, other].into());
    scene.silence(&[one.0, other.0], 10);
    assert!(out_of_reach(&scene).is_empty());
}

#[test]
fn segments_that_can_share_a_file_are_copied_together() {
    let mut scene = stocked();
    (0..3).for_each(|_| scene.commit((0..192).map(cell), 1000));
    scene.silence(&[0], 200);
    let mends = repair(&scene);
    assert_eq!(mends.chunk_by(|a, b| a.segment.id.staging == b.segment.id.staging).count(), 4);
}

#[test]
fn a_round_plans_only_so_many_repairs_and_last_copies_are_among_them() {
    let mut scene = Scene::of_ten_nodes();
    (0..800).for_each(|_| scene.commit((0..192).map(cell), 1));
    scene.silence(&[0, 1, 6], 200);
    let copies = |segment| scene.census.sources(&scene.state.members, segment).len();
    let with = |count| scene.state.catalogs.segments().filter(|of| copies(of.1) == count).count();
    let mends = repair(&scene);
    assert!(mends.len() < with(1) + with(2));
    assert_eq!(mends.iter().filter(|mend| mend.segment.holders.len() == 1).count(), with(1));
}

#[test]
fn a_list_of_a_nodes_segments_names_each_staging_once() {
    let mut scene = stocked();
    (0..3).for_each(|_| scene.commit((0..192).map(cell), 1000));
    let State { catalogs, members, .. } = &scene.state;
    let copies = catalogs.segments().map(|(_, of)| (of.id, members.having(&of.holders)));
    for (list, node) in list_by_node(members, copies).iter().zip(0..) {
        let held = scene.state.kept().filter(|(of, _)| of.0 == node).map(|(_, segment)| segment);
        assert_eq!(BTreeSet::from_iter(list.iter()), held.collect());
        assert!(list.bytes() < 3 * list.count());
    }
}

#[test]
fn a_full_disk_is_given_nothing() {
    let mut scene = stocked();
    scene.silence(&[0], 200);
    scene.census.of_mut(NodeId(5)).usage.free_bytes = 0;
    assert!(repair(&scene).iter().all(|mend| mend.copy_to.len() == 1 && mend.copy_to[0].0 != 5));
}

#[test]
fn small_segments_merge_without_rewriting_a_large_one() {
    let mut scene = Scene::of_ten_nodes();
    for bytes in [10_000_000, 400_000, 200_000, 300, 100_000, 50_000] {
        scene.commit([cell(7)].into_iter(), bytes);
    }
    assert!(rewrites(&scene, 5).is_empty());
    let planned = rewrites(&scene, 6);
    let merged: Vec<_> = planned[0].recipe.old.iter().map(|old| old.bytes).collect();
    assert_eq!(merged, [300, 50_000, 100_000, 200_000]);
}

#[test]
fn uneven_nodes_are_evened_out_and_then_left_alone() {
    let mut scene = stocked();
    let on_first = |scene: &Scene| {
        let own = |cell: &Cell| scene.state.placement.nodes(*cell).unwrap().contains(&NodeId(0));
        (0..192).map(cell).filter(own).collect::<Vec<_>>()
    };
    let before = on_first(&scene);
    scene.commit(before.iter().copied(), 100_000);
    assert!(rearrange(&scene, Mood::Repairing).is_empty());
    for decision in rearrange(&scene, Mood::Calm) {
        scene.apply(Entry::decide(0, decision));
    }
    assert!(on_first(&scene).len() < before.len() / 2);
    assert!(rearrange(&scene, Mood::Calm).is_empty());
}

#[test]
fn a_crowded_cell_is_merged_in_haste_even_with_a_replica_down_and_however_wide_it_is() {
    for columns in [0, 1000] {
        let mut scene = Scene::of_ten_nodes();
        let own = scene.state.placement.nodes(cell(7)).unwrap().clone();
        scene.census.of_mut(own[0]).absence = Some((Error::Unavailable("down".into()), scene.now));
        let plan = |scene: &Scene| {
            let scope = Urgency::BesideRepair.scope(Version(0));
            let all = first_plan(scene, scope).all;
            let crowded = all.iter().filter(|it| it.is_pressing).flat_map(|it| &it.nodes);
            let crowded = BTreeSet::from_iter(crowded);
            (all.iter().map(|it| it.recipe.old.len()).sum::<usize>(), crowded.len())
        };
        (0..199).for_each(|_| scene.commit_with_columns([cell(7)].into_iter(), 50_000, columns));
        assert_eq!(plan(&scene), (0, 0));
        scene.commit_with_columns([cell(7)].into_iter(), 50_000, columns);
        assert_eq!(plan(&scene), (200, 3));
    }
}

#[test]
fn nodes_that_are_far_behind_with_merges_are_relieved_though_their_cells_keep_splitting() {
    let mut scene = stocked();
    let own = scene.state.placement.nodes(cell(7)).unwrap().clone();
    let cells = Vec::from_iter((7 << 6..8 << 6).map(|index| Cell::new(5, index).unwrap()));
    let behind = |scene: &Scene| {
        let scope = Scope { settled: Version(0), divides: true, only: None };
        BTreeSet::from_iter(first_plan(scene, scope).behind)
    };
    (0..300).for_each(|_| scene.commit(cells.iter().copied(), 100));
    assert!(behind(&scene).is_empty());
    (0..20).for_each(|_| scene.commit(cells.iter().copied(), 100));
    assert_eq!(behind(&scene), own.into_iter().collect());
    assert!(rearrange(&scene, Mood::Calm).is_empty());
    assert!(!rearrange(&scene, Mood::Behind).is_empty());
}

#[test]
fn rows_that_await_division_are_weighed_in_haste_and_their_cells_are_not_scattered() {
    let mut scene = stocked();
    let parts = || (7 << 6..8 << 6).map(|index| Cell::new(5, index).unwrap());
    scene.commit([cell(7)].into_iter(), 64_000_000);
    scene.commit(parts(), 1);
    let own = scene.state.placement.nodes(cell(7)).unwrap().clone();
    let traffic = 2 * scene.upkeep.traffic_per_cell;
    scene.census.of_mut(NodeId(0)).traffic = parts().map(|part| (part, traffic)).collect();
    for decision in rearrange(&scene, Mood::Behind) {
        scene.apply(Entry::decide(0, decision));
    }
    let State { tiling, placement, .. } = &scene.state;
    assert!(!parts().any(|part| tiling.is_split(part)));
    assert!(parts().all(|part| placement.nodes(part) != Some(&own)));
}

#[test]
fn a_cell_is_split_for_its_bytes_only_once_it_takes_much_of_a_disk() {
    for (disk_bytes, splits) in [(1 << 40, false), (8 << 30, true)] {
        let mut scene = stocked();
        (0..10).for_each(|node| scene.census.of_mut(NodeId(node)).usage.free_bytes = disk_bytes);
        scene.commit([cell(7)].into_iter(), 1 << 30);
        for decision in rearrange(&scene, Mood::Calm) {
            scene.apply(Entry::decide(0, decision));
        }
        assert_eq!(scene.state.tiling.is_split(cell(7)), splits);
        assert!(!scene.state.tiling.is_split(cell(8)));
    }
}

#[test]
fn only_a_cell_with_too_much_traffic_is_split_and_its_quarters_scatter() {
    let mut scene = stocked();
    let (limit, own) =
        (scene.upkeep.traffic_per_cell, scene.state.placement.nodes(cell(7)).cloned());
    scene.census.of_mut(NodeId(0)).traffic = vec![(cell(7), limit), (cell(8), limit)];
    assert!(rearrange(&scene, Mood::Calm).is_empty());
    scene.census.of_mut(NodeId(1)).traffic = vec![(cell(7), 1)];
    for decision in rearrange(&scene, Mood::Calm) {
        scene.apply(Entry::decide(0, decision));
    }
    let State { tiling, placement, .. } = &scene.state;
    assert!(tiling.is_split(cell(7)) && !tiling.is_split(cell(8)));
    assert_eq!(cell(7).children().filter(|&of| placement.nodes(of) != own.as_ref()).count(), 3);
}

#[test]
fn merging_waits_for_a_failing_node_and_then_does_without_it() {
    let mut scene = Scene::of_ten_nodes();
    (0..4).for_each(|_| scene.commit([cell(7)].into_iter(), 100));
    let failing = scene.state.placement.nodes(cell(7)).unwrap()[0];
    scene.census.of_mut(failing).failing = Some((scene.now, scene.now));
    assert!(rewrites(&scene, 4).is_empty());
    scene.census.of_mut(failing).failing = Some((scene.now - scene.upkeep.repair_after, scene.now));
    assert!(!rewrites(&scene, 4)[0].nodes.contains(&failing));
}

#[test]
fn what_an_empty_disk_has_no_time_for_is_made_safe_on_stand_ins() {
    let mut scene = Scene::of_ten_nodes();
    scene.commit((0..192).map(cell), 16 << 20);
    let lost = scene.state.kept().filter(|(node, _)| node.0 == 0).map(|(_, segment)| segment);
    scene.census.of_mut(NodeId(0)).lacking = lost.collect();
    let mends = repair(&scene);
    let taken_by = |node| mends.iter().filter(|mend| mend.copy_to[..] == [NodeId(node)]).count();
    assert!(mends.len() > 50 && (0..10).all(|node| (1..=9).contains(&taken_by(node))));
}

#[test]
fn merging_waits_for_no_silent_node_once_senders_are_slowed() {
    let mut scene = Scene::of_ten_nodes();
    (0..10).for_each(|_| scene.commit((0..192).map(cell), 100));
    scene.silence(&[0, 5, 1], 1);
    let is_hit = |scene: &Scene, rewrite: &Rewrite| {
        let own = scene.state.placement.nodes(rewrite.recipe.old[0].cell).unwrap();
        own.iter().any(|&node| !scene.answers(node))
    };
    assert!(!rewrites(&scene, 10).iter().any(|rewrite| is_hit(&scene, rewrite)));
    scene.upkeep.most_unmerged = 4000;
    // The cells are still getting rows, too.
    let planned = rewrites(&scene, 0);
    assert!(planned.iter().any(|rewrite| is_hit(&scene, rewrite)));
    assert!(planned.iter().flat_map(|of| &of.nodes).all(|&node| scene.answers(node)));
}

#[test]
fn a_segment_that_a_node_could_not_merge_is_left_out_and_the_rest_of_its_cell_is_not() {
    let mut scene = Scene::of_ten_nodes();
    (0..5).for_each(|_| scene.commit([cell(7)].into_iter(), 100));
    let (node, odd) = scene.state.kept().next().unwrap();
    scene.census.of_mut(node).unmergeable.insert(odd);
    let old = &rewrites(&scene, 5)[0].recipe.old;
    assert!(old.len() == 4 && old.iter().all(|segment| segment.id != odd));
}

#[test]
fn a_node_is_given_only_as_many_columns_to_merge_as_fit_in_its_memory() {
    const COLUMNS: usize = 1300;
    let mut scene = Scene::of_ten_nodes();
    (0..300).for_each(|_| scene.commit_with_columns((0..48).map(cell), 2000, COLUMNS));
    let planned = rewrites(&scene, 0);
    assert!(!planned.is_empty());
    for (node, _) in scene.state.members.iter() {
        let own = planned.iter().filter(|rewrite| rewrite.nodes.contains(&node));
        let arrays: usize = own.map(|rewrite| rewrite.recipe.old.len() * COLUMNS).sum();
        assert!(arrays * 600 < 300 << 20, "{arrays}");
    }
}

#[test]
fn a_segment_that_has_no_copy_left_does_not_keep_the_rest_of_its_cell_from_being_merged() {
    let mut scene = Scene::of_ten_nodes();
    (0..5).for_each(|_| scene.commit([cell(7)].into_iter(), 100));
    let lost = scene.state.kept().next().unwrap().1;
    (0..10).for_each(|node| _ = scene.census.of_mut(NodeId(node)).lacking.insert(lost));
    let old = &rewrites(&scene, 5)[0].recipe.old;
    assert!(old.len() == 4 && old.iter().all(|segment| segment.id != lost));
}

#[test]
fn a_segment_that_cannot_be_divided_does_not_keep_cells_from_moving_to_new_nodes() {
    let mut scene = Scene::of_ten_nodes();
    scene.commit([cell(7)].into_iter(), 100);
    let (node, odd) = scene.state.kept().next().unwrap();
    scene.state.tiling.refine_to(cell(7).children().next().unwrap());
    scene.commit((8..192).map(cell), 1_000_000);
    scene.join(0..5);
    assert!(rearrange(&scene, Mood::Calm).is_empty());
    scene.census.of_mut(node).unmergeable.insert(odd);
    assert!(!rearrange(&scene, Mood::Calm).is_empty());
}

#[test]
fn a_batch_of_an_embedded_store_does_not_wait_for_later_batches_to_be_merged() {
    let mut scene = Scene::of_ten_nodes();
    (0..5).for_each(|_| scene.commit([cell(7)].into_iter(), 1000));
    let catalog = scene.state.catalogs.get("stars").unwrap().id();
    let scope = Urgency::InUse(catalog, scene.state.version()).scope(Version(0));
    (0..6).for_each(|_| scene.commit([7, 8].map(cell).into_iter(), 1000));
    let rewrites = first_plan(&scene, scope).all;
    assert_eq!(Vec::from_iter(rewrites.iter().map(|rewrite| rewrite.recipe.old.len())), [5]);
}

#[test]
fn full_nodes_rewrite_only_what_frees_room_and_no_more_than_their_reserves_hold() {
    let mut scene = stocked();
    (0..8).for_each(|_| scene.commit((0..192).map(cell), 1000));
    for node in (0..10).map(NodeId) {
        scene.census.of_mut(node).usage = Usage { spare_bytes: 2500, ..Usage::default() };
    }
    let Scene { state, upkeep, .. } = &scene;
    let debt = Inventory::default().at(state, |totals| Debt::count(state, totals, upkeep));
    let plan = |to_purge: &ToPurge| {
        let fresh = (&mut Backlog::default(), UnderWay::default());
        let scope = Urgency::Usual.scope(state.version());
        recut((&scene, &debt), fresh, scope, to_purge, StagingId::fresh()).all
    };
    assert!(plan(&ToPurge::new()).is_empty());

    let stars = state.catalogs.get("stars").unwrap();
    let all = plan(&stars.segments.iter().map(|of| (of.id, (stars.id(), of.cell))).collect());
    let mut unwritten = Default::default();
    for rewrite in &all {
        let [old] = &rewrite.recipe.old[..] else { panic!("it merges") };
        assert!(old.holders.iter().all(|holder| rewrite.nodes.contains(&holder.node)));
        rewrite.add_to(&mut unwritten);
    }
    assert_eq!(unwritten.values().max(), Some(&2000));
}
