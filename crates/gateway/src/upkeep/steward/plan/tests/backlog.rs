//! Plans that follow one another, and look only at what has changed.

use skyweave_ledger::{Decision, Move, Replacement};

use super::*;
use crate::view::listing::{list, list_kept};

const SETTLED: Scope = Scope { settled: Version(u64::MAX), divides: true, only: None };

fn cells_of(rewrites: Rewrites) -> Vec<Cell> {
    rewrites.all.iter().map(|rewrite| rewrite.place().1).collect()
}

#[test]
fn only_the_cells_that_need_something_are_kept_in_mind() {
    let (mut scene, mut backlog) = (stocked(), Backlog::default());
    let mut plan = |scene: &Scene| {
        let cells = cells_of(next_plan(scene, &mut backlog, UnderWay::default(), SETTLED));
        (cells, backlog.in_order(scene.now).len())
    };
    assert_eq!(plan(&scene), (vec![], 0));
    (0..3).for_each(|_| scene.commit([cell(7)].into_iter(), 100));
    assert_eq!(plan(&scene), (vec![cell(7)], 1));
    scene.state.tiling.refine_to(cell(9).children().next().unwrap());
    assert_eq!(plan(&scene), (vec![cell(7), cell(9)], 2));
}

#[test]
fn a_cell_that_is_being_rewritten_is_not_planned_again() {
    let mut scene = stocked();
    (0..3).for_each(|_| scene.commit([7, 8].map(cell).into_iter(), 100));
    let places = [first_plan(&scene, SETTLED).all[0].place()].into();
    let under_way = UnderWay { places, ..UnderWay::default() };
    assert_eq!(cells_of(next_plan(&scene, &mut Backlog::default(), under_way, SETTLED)), [cell(8)]);
}

#[test]
fn a_cell_with_little_to_merge_gets_its_turn_though_others_always_have_more() {
    let (mut scene, mut backlog) = (stocked(), Backlog::default());
    (0..10).for_each(|node| scene.census.of_mut(NodeId(node)).merging.pace.items = 1);
    (0..3).for_each(|_| scene.commit((0..192).map(cell), 100));
    (0..30).for_each(|_| scene.commit((1..192).map(cell), 100));
    let has_its_turn = |_| {
        scene.now += Duration::from_secs(1);
        cells_of(next_plan(&scene, &mut backlog, UnderWay::default(), SETTLED)).contains(&cell(0))
    };
    assert!((0..200).position(has_its_turn).is_some_and(|turn| turn >= 30));
}

#[test]
fn running_totals_equal_a_fresh_count_whichever_way_the_state_goes() {
    let (mut scene, running, mut weights) = (stocked(), Inventory::default(), Weights::default());
    let mut states = vec![State::default()];
    for step in 0..12 {
        scene.commit((0..192).step_by(1 + step % 5).map(cell), 100_000 * step as u64 / 3);
        let old = Vec::from_iter(scene.state.catalogs.segments().step_by(7).take(20));
        let (owner, old) = (old[0].0, old.iter().map(|(_, segment)| segment.key()).collect());
        let removal = Replacement { owner, old, new: Vec::new() };
        let removal = Decision::Replace(scene.state.calendar.now, vec![removal]);
        scene.apply(Entry::decide(0, removal));
        states.push(scene.state.clone());
    }
    for state in [3, 4, 12, 1, 0, 9, 9, 10].map(|step| &states[step]) {
        weights.catch_up(state, &scene.upkeep);
        let bytes = state.catalogs.segments().map(|(_, segment)| segment.bytes.max(1));
        assert_eq!(weights.bytes.values().sum::<u64>(), bytes.sum::<u64>());
        running.at(state, |totals| {
            Inventory::default().at(state, |fresh| assert_eq!(totals, fresh));
            let segments = totals.by_holders.values().map(|holding| holding.segments).sum::<u64>();
            assert_eq!(segments, state.catalogs.segments().count() as u64);
        });
    }
}

#[test]
fn a_census_after_the_first_names_only_what_has_changed() {
    let (mut scene, nodes) = (stocked(), Vec::from_iter((0..10).map(NodeId)));
    (0..20).for_each(|_| scene.commit((0..192).map(cell), 1000));
    let (first, told): (Vec<_>, Vec<_>) = list(&scene.state, &nodes, [].into()).into_iter().unzip();
    scene.commit([cell(7)].into_iter(), 1000);
    let second = list(&scene.state, &nodes, nodes.iter().copied().zip(told).collect());
    assert_eq!(second.iter().filter(|(expected, _)| expected.bytes() > 0).count(), 3);
    for ((node, first), (second, _)) in nodes.iter().zip(first).zip(second) {
        assert!(second.bytes() <= 20 && first.bytes() > 1000);
        let whole = second.applied_to(&first.applied_to(&Default::default()).unwrap()).unwrap();
        let held = scene.state.kept().filter(|(of, _)| of == node).map(|(_, segment)| segment);
        assert_eq!(BTreeSet::from_iter(whole.iter()), held.collect());
    }
}

#[test]
fn a_sweep_names_only_what_has_changed_and_still_keeps_all_that_must_stay() {
    let (mut scene, nodes) = (stocked(), Vec::from_iter((0..10).map(NodeId)));
    (0..20).for_each(|_| scene.commit((0..192).map(cell), 1000));
    let (first, told): (Vec<_>, Vec<_>) = list(&scene.state, &nodes, [].into()).into_iter().unzip();
    scene.commit([cell(7)].into_iter(), 1000);
    let (owner, old) = scene.state.catalogs.segments().next().unwrap();
    let new = vec![Segment { id: StagingId::fresh().segment(0), ..old.clone() }];
    let merge = Replacement { owner, old: vec![old.key()], new };
    scene.apply(Entry::decide(0, Decision::Replace(scene.state.calendar.now, vec![merge])));
    let other_disk = Member {
        disk: DiskId(skyweave_store::fresh_id()),
        ..scene.state.members.get(NodeId(9)).clone()
    };
    let greeted = vec![(Some(scene.state.members.get(NodeId(9)).clone()), other_disk)];
    scene.apply(Entry::Nodes(skyweave_ledger::News { greeted, ..Default::default() }));

    let told = nodes.iter().copied().zip(told).collect();
    let sweeps = list_kept((&scene.state, &Inventory::default()), &nodes, told);
    for ((node, first), sweep) in nodes.iter().zip(first).zip(sweeps) {
        let has_a_new_disk = *node == NodeId(9);
        assert_eq!(sweep.bytes() > 100, has_a_new_disk);
        let base = first.applied_to(&Default::default()).filter(|_| !has_a_new_disk);
        let whole = sweep.applied_to(&base.unwrap_or_default()).unwrap();
        let kept = scene.state.kept().filter(|(of, _)| of == node).map(|(_, segment)| segment);
        assert_eq!(BTreeSet::from_iter(whole.iter()), kept.collect());
    }
}

#[test]
fn repair_that_remembers_its_last_look_misses_nothing() {
    let (mut scene, mut amiss) = (stocked(), Amiss::default());
    let mut count = |scene: &Scene| {
        let names = |found: Vec<(_, &Segment)>| Vec::from_iter(found.iter().map(|of| of.1.id));
        let found = names(amiss.find(scene));
        assert_eq!(found, names(Amiss::default().find(scene)));
        found.len()
    };
    assert_eq!([count(&scene), count(&scene)], [0, 0]);
    let own = scene.state.placement.nodes(cell(7)).unwrap().clone();
    let spare = (0..10).map(NodeId).find(|node| !own.contains(node)).unwrap();
    let (owner, segment) = scene.state.catalogs.segments().nth(7).unwrap();
    let (added, removed) =
        ([scene.state.members.holder(spare)].into_iter().collect(), [].into_iter().collect());
    let copied = Move { owner, segment: segment.key(), added, removed };
    scene.apply(Entry::decide(0, Decision::Move(scene.state.calendar.now, vec![copied])));
    assert_eq!([count(&scene), count(&scene)], [1, 1]);

    let nodes = |index| scene.state.placement.nodes(cell(index)).unwrap().clone();
    let moved = vec![(cell(0), (8..192).map(nodes).find(|of| !of.contains(&nodes(0)[0])).unwrap())];
    scene.apply(Entry::decide(0, Decision::Assign(moved, vec![0; 10])));
    assert_eq!(count(&scene), 2);
    let (node, lost) = scene.state.kept().last().unwrap();
    scene.census.of_mut(node).lacking.insert(lost);
    assert_eq!(count(&scene), 3);
    scene.silence(&[0], 1);
    assert!(count(&scene) > 30);
}
