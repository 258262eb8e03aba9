//! Ten years of nights, as counts that are fed to the real ledger and the real plans. See journal/0972.
//!
//! `make quick CRATE=gateway ONLY="--ignored --nocapture ten_years"` plays them on a 16th of the sky, in some
//! minutes. `SKY_PART=1` takes all of it. The sky and the nights are like the benchmark's.

use std::collections::BTreeMap;

use skyweave_ledger::{Beat, Checkpoint, Decision, Match, Replacement};
use skyweave_runtime::lane::thread_cpu_time;
use skyweave_sky::Angle;

use super::*;
use crate::view::listing::{list, list_kept};

const NODES: usize = 400;
const BYTES_PER_DETECTION: u64 = 400;
const BYTES_PER_STAR: u64 = 45;
const RADIUS_OF_A_FIELD_DEG: f64 = 1.78;

/// How many rows each of 22 catalogs has, for one of the largest.
fn catalogs() -> impl Iterator<Item = (String, f64)> {
    let others = (0..20).map(|number| 0.2 * 0.75_f64.powi(number));
    (0..).zip([1.0, 0.35].into_iter().chain(others)).map(|(at, size)| (format!("stars_{at}"), size))
}

/// In a square degree, with the Galaxy along the equator.
fn density(cell: Cell) -> f64 {
    let (ra, dec) = (cell.centre().ra_deg().to_radians(), cell.centre().dec_deg().to_radians());
    let (x, y, z) = (dec.cos() * ra.cos(), dec.cos() * ra.sin(), dec.sin().abs());
    let bulge = 4.26e6 * x.max(0.0) * (-((y / 0.105).powi(2) + (z / 0.07).powi(2)) / 2.0).exp();
    5e3 / (0.25 + 0.75 * z) + 7.2e5 * (x - 1.0 - z / 0.07).exp() + bulge
}

fn square_degrees(cell: Cell) -> f64 {
    41_253.0 / (12_u64 << (2 * cell.order())) as f64
}

/// The centres and the rows of 700 visits anywhere, 180 to one field, and 120 to the bulge.
fn visits(night: u64) -> Vec<(Cell, f64)> {
    let draw = |visit| Placement::affinity(Cell::point(night), NodeId(visit));
    let anywhere = |visit| Cell::new(10, draw(visit) % (12 << 20)).unwrap();
    let in_the_bulge = |visit| {
        let along = f64::from(visit) / 120.0;
        let dec = 4.0 * (40.0 * along + (draw(0) % 628) as f64 / 100.0).sin();
        let centre = skyweave_sky::Position::new((350.0 + 20.0 * along) % 360.0, dec).unwrap();
        Cell::containing(centre.key(), 10)
    };
    let centres = (0..700).chain([700; 180]).map(anywhere).chain((0..120).map(in_the_bulge));
    centres.map(|centre| (centre, (130.0 * density(centre).sqrt()).clamp(8e3, 4e5))).collect()
}

struct Years {
    scene: Scene,
    part: u64,
    backlog: Backlog,
    inventory: Inventory,
    weights: Weights,
}

impl Years {
    /// The tiling's cells in the part of the sky that is played, as far as they are `wanted`.
    fn cells(&self, wanted: impl Fn(Cell) -> bool) -> Vec<Cell> {
        let is_played = |cell: Cell| {
            let field = Cell::containing(cell.keys().start, 5);
            cell.order() < 5 || Placement::affinity(field, NodeId(0)).is_multiple_of(self.part)
        };
        self.scene.state.tiling.cells(|cell| is_played(cell) && wanted(cell)).collect()
    }

    fn load(&mut self) {
        let policy = self.scene.tiling.on_nodes(NODES);
        let stars = |cell| density(cell) * square_degrees(cell);
        let all: f64 = catalogs().map(|(_, size)| size).sum();
        let rows = |cell| (all * stars(cell)) as u64;
        self.scene.state.tiling = policy.refine(&self.scene.state.tiling, rows, |_| 0);
        let cells = self.cells(|_| true);
        self.scene.apply(Entry::Place(cells.iter().map(|&of| (of, rows(of))).collect()));
        for (name, size) in catalogs() {
            let rows = cells.iter().map(|&cell| (cell, 1 + (size * stars(cell)) as u64));
            self.scene.publish((&name, 0, Vec::new()), rows, BYTES_PER_STAR);
        }
    }

    /// Commits a night, and gives how many cells its visits had, in all.
    fn observe(&mut self, night: u64) -> usize {
        let (policy, mut all) = (self.scene.tiling.on_nodes(NODES), Vec::new());
        for (centre, rows) in visits(night) {
            let radius = Angle::from_degrees(RADIUS_OF_A_FIELD_DEG);
            for cell in self.cells(|cell| cell.may_be_within(radius, centre)) {
                let rows = 1 + (rows * square_degrees(cell).min(3.0) / 10.0) as u64;
                match policy.splits(cell, rows, || self.scene.state.estimate_rows(cell)) {
                    true => all.extend(cell.children().map(|child| (child, rows / 4))),
                    false => all.push((cell, rows)),
                }
            }
        }
        let matches = catalogs().map(|(name, _)| Match::all_pairs(name, Radius::USUAL_MARGIN));
        let matches = Vec::from_iter(matches.chain([Match::all_pairs("nights", Radius::ZERO)]));
        self.scene.publish(("nights", 0, matches), all.iter().copied(), BYTES_PER_DETECTION);
        all.len()
    }

    /// Merges and divides all that the steward would, and lets a day pass.
    fn tidy(&mut self) {
        let Self { scene, backlog, inventory, .. } = self;
        let scope = Scope { settled: Version(u64::MAX), divides: true, only: None };
        loop {
            let (state, none) = (&scene.state, ToPurge::new());
            let debt = inventory.at(state, |totals| Debt::count(state, totals, &scene.upkeep));
            let under_way = (&mut *backlog, UnderWay::default());
            let all = recut((scene, &debt), under_way, scope, &none, StagingId::fresh()).all;
            if all.is_empty() {
                break;
            }
            let done = all.iter().map(|rewrite| followed(state, rewrite)).collect();
            scene.apply(Entry::decide(0, Decision::Replace(state.calendar.now, done)));
        }
        let beat = Beat { seconds: 86_400, lease_seconds: 60, retention_seconds: 30 * 86_400 };
        scene.apply(Entry::decide(0, Decision::Beat(beat)));
        scene.apply(Entry::decide(0, Decision::Seen(scene.state.calendar.fence, Vec::new())));
    }
}

/// What the nodes would make of `rewrite`, if the rows were evenly spread.
fn followed(state: &State, Rewrite { owner, recipe, nodes, .. }: &Rewrite) -> Replacement {
    let made = |&(cell, id): &(Cell, _)| {
        let share = |of: &dyn Fn(&Segment) -> u64| {
            recipe.old.iter().map(|old| old.share_of(of(old), cell)).sum::<u64>()
        };
        let (home_rows, bytes) = (share(&|of| of.home_rows.into()) as u32, share(&|of| of.bytes));
        let holders = nodes.iter().map(|&node| state.members.holder(node)).collect();
        let versions = recipe.versions();
        Segment { id, cell, versions, home_rows, bytes, holders, ..recipe.old[0].clone() }
    };
    let old = recipe.old.iter().map(Segment::key).collect();
    Replacement { owner: *owner, old, new: recipe.new.iter().map(made).collect() }
}

fn resident_mib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let kib = status.split_once("RssAnon:").unwrap().1.split_whitespace().next().unwrap();
    kib.parse::<u64>().unwrap() >> 10
}

fn milliseconds<T>(work: impl FnOnce() -> T) -> (T, u128) {
    let began = thread_cpu_time();
    (work(), (thread_cpu_time() - began).as_millis())
}

#[test]
#[ignore = "it takes minutes, and is for its figures"]
fn after_ten_years_a_night_has_hardly_more_segments_than_the_first() {
    let part = std::env::var("SKY_PART").map_or(16, |part| part.parse().unwrap());
    let mut scene = Scene::in_racks((0..NODES).map(|node| node % 10));
    (0..NODES as u32).for_each(|node| scene.census.of_mut(NodeId(node)).merging.pace.items = 256);
    let (backlog, inventory, weights) = Default::default();
    let (mut years, mut first) = (Years { scene, part, backlog, inventory, weights }, None);
    let (nodes, mut told) = (Vec::from_iter((0..NODES as u32).map(NodeId)), BTreeMap::new());
    years.load();
    let mut segments_by_night = Vec::new();
    for night in 1..=3650_u64 {
        let is_shown = [30, 365, 1095, 1825, 3650].contains(&night);
        if is_shown {
            let lists = list(&years.scene.state, &nodes, told).into_iter().map(|(_, told)| told);
            told = nodes.iter().copied().zip(lists).collect();
            years.weights.catch_up(&years.scene.state, &years.scene.upkeep);
        }
        let (segments, committing) = milliseconds(|| years.observe(night));
        let ((), merging) = milliseconds(|| years.tidy());
        segments_by_night.push(segments);
        if !is_shown {
            continue;
        }
        let Years { scene, inventory, weights, .. } = &mut years;
        let (state, resident) = (&scene.state, resident_mib());
        let (_, rearranging) = milliseconds(|| super::super::rearrange(scene, weights, Mood::Calm));
        let (lists, sweeping) =
            milliseconds(|| list_kept((state, inventory), &nodes, std::mem::take(&mut told)));
        let debt = inventory.at(state, |totals| Debt::count(state, totals, &scene.upkeep));
        let lately = segments_by_night.iter().rev().take(30).sum::<usize>() / 30;
        println!(
            "night {night}: {} cells, {} segments, {} scattered, {lately} new each night, {resident} MiB, a checkpoint of \
             {} kB, a sweep of {} kB; ms to commit {committing}, merge {merging}, rearrange {rearranging}, sweep {sweeping}",
            state
                .tiling
                .cells(|_| true)
                .filter(|&cell| state.placement.nodes(cell).is_some())
                .count(),
            state.catalogs.segments().count(),
            debt.scattered(),
            Checkpoint::of(state).unwrap().state.len() / 1000,
            lists.iter().map(|list| list.bytes()).sum::<usize>() / 1000,
        );
        assert!(2 * lately <= 3 * *first.get_or_insert(lately));
    }
}
