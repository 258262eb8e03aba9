//! What it costs a gateway to decode and apply a camera's groups, for each batch.
//!
//! `cargo run --release -p skyweave-ledger --example following -- BATCHES_IN_A_GROUP CATALOGS ENTRIES_IN_A_READ`

#![expect(clippy::unwrap_used, reason = "a benchmark fails by panicking")]

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use arrow::datatypes::{DataType, Field, Schema};
use async_trait::async_trait;
use parking_lot::Mutex;
use skyweave_error::Result;
use skyweave_ledger::{
    Checkpoint, Commit, Entry, Fingerprint, Fit, Footprint, Holder, Layout, Ledger, Log, Match,
    MatchList, Member, NewObjects, NodeId, Position, Principal, Publish, Right, Segment, Spots,
    Staged, State, Stretch, Target, Version, WriteError,
};
use skyweave_sky::{Cell, Radius};
use skyweave_store::{DiskId, StagingId};

const BATCHES: u64 = 20_000;

/// A field has this many patches, whose groups are all matched before the first is committed.
const PATCHES: u64 = 16;

/// The keys of so many `rows` in the patch of a `group`, in order. Each patch borders on others.
fn keys_of(group: u64, rows: u64, seed: u64) -> Vec<u64> {
    let patch = Cell::new(6, group % (12 << 12)).unwrap().keys();
    let key = |row: u64| {
        let hash = xxhash_rust::xxh3::xxh3_64_with_seed(&row.to_le_bytes(), seed);
        patch.start + hash % (patch.end - patch.start)
    };
    let mut keys = Vec::from_iter((0..rows).map(key));
    keys.sort_unstable();
    keys
}

fn next(state: &State) -> Position {
    Position(state.position.0 + 1)
}

fn log_at(key: u64, home_rows: u32) -> Segment {
    let holders = (0..3).map(|node| Holder { node: NodeId(node), generation: 0 }).collect();
    let log = Some(Footprint::of([key].into_iter()).for_log().into());
    let (id, cell, (versions, shape)) =
        (StagingId::fresh().segment(0), Cell::point(key), Default::default());
    Segment {
        id,
        cell,
        versions,
        shape,
        home_rows,
        margin_rows: 0,
        bytes: 1000,
        holders,
        log,
        sifted: Default::default(),
        merged_through: Default::default(),
    }
}

fn entry(
    state: &State,
    (catalog, target): (&str, Target),
    rows: Staged,
    batches: Vec<Commit>,
) -> Publish {
    let (catalog, epoch, since) = (catalog.to_owned(), state.calendar.now, state.position);
    Publish { catalog, target, rows, epoch, since, batches, objects: None }
}

/// Five nodes, and so many empty catalogs of 110 columns. The last is the camera's.
fn cluster(catalogs: u64) -> State {
    let mut state = State::default();
    let member = |node: u128| {
        let (name, disk) = (node.to_string(), DiskId(uuid::Uuid::from_u128(node)));
        Member { rack: name.clone(), address: name.clone(), name, disk }
    };
    state.apply(next(&state), Entry::join((0..5).map(member).collect())).unwrap();
    let fields = (0..110).map(|number| Field::new(format!("c{number}"), DataType::Float64, true));
    let schema = Arc::new(Schema::new(Vec::from_iter(fields)));
    let layout = Arc::new(Layout { schema, ..Layout::of_objects(Radius::USUAL_MARGIN, false) });
    for number in 1..=catalogs {
        let empty = vec![Commit { key: "empty".into(), ..Commit::default() }];
        let target = (&number.to_string()[..], Target::Like(layout.clone()));
        let entry = entry(&state, target, Staged::Cells(Vec::new()), empty);
        state.apply(next(&state), Entry::Publish(entry.into())).unwrap();
    }
    state
}

/// A log that hands out these stretches in turn.
struct Stretches(Mutex<VecDeque<Stretch>>);

#[async_trait]
impl Log for Stretches {
    async fn append(&self, _: Vec<u8>) -> Result<Position, WriteError> {
        unreachable!()
    }

    async fn pin(&self) -> Result<Position> {
        Ok(self.0.lock()[0].entries.last().unwrap().0)
    }

    async fn read(&self, _: Position, _: Position) -> Result<Stretch> {
        Ok(self.0.lock().pop_front().unwrap())
    }

    async fn fold(&self, _: Checkpoint) -> Result<()> {
        unreachable!()
    }

    async fn absent_members(&self) -> Vec<String> {
        Vec::new()
    }

    fn members(&self) -> Vec<String> {
        Vec::new()
    }
}

fn main() {
    let argument =
        |place, usual| std::env::args().nth(place).map_or(usual, |it| it.parse().unwrap());
    let (size, catalogs): (u64, u64) = (argument(1, 32), argument(2, 5));
    let (mut state, radius) = (cluster(catalogs), Radius::from_arcsec(1.0).unwrap());
    let matches = MatchList::from_iter(
        (1..catalogs.min(5)).map(|of| Match::all_pairs(of.to_string(), radius)),
    );
    let sender = Principal::new("camera", &[Right::Admin]);
    let (mut checkpoint, mut matched_at) = (Some(Checkpoint::of(&state).unwrap()), state.version());
    let mut entries = Vec::new();
    for group in 0..BATCHES / size {
        let (as_of, keys) = (state.version(), keys_of(group, 60 * size, group));
        let (place, new_keys) = (keys[0], keys_of(group, 12 * size, group));
        if group % PATCHES == 0 {
            matched_at = as_of;
        }
        let commit = |number| Commit {
            key: format!("visit-{group}/{number}"),
            as_of,
            fingerprint: Fingerprint {
                rows: 60,
                hash: u64::MAX - number,
                ..Fingerprint::default()
            },
            footprint: Footprint::of([place].into_iter()).for_batch(),
            matches: matches.clone(),
            fit: Some(Fit { judged_at: as_of, ..Fit::default() }),
            author: Some(sender.author()),
            call: Some(u64::MAX - group * size - number),
            ..Commit::default()
        };
        let objects = Some(NewObjects {
            column: 109,
            founded: Some(log_at(place, 12 * size as u32)),
            founded_counts: vec![12; size as usize],
            founded_at: Spots::of(&new_keys, radius),
            spots: Spots::of(&keys, radius),
            ..NewObjects::none(None, matched_at)
        });
        let target = (&catalogs.to_string()[..], Target::Existing(Version(catalogs), as_of));
        let rows = Staged::Log(log_at(place, 60 * size as u32));
        let entry =
            Publish { objects, ..entry(&state, target, rows, (0..size).map(commit).collect()) };
        let encoded = Entry::Publish(entry.into()).encode().unwrap();
        entries.push((next(&state), encoded.clone()));
        // Rows of two patches are now and then neighbours, which voids the second entry.
        let _ = state.apply(next(&state), Entry::decode(next(&state), &encoded).unwrap());
    }
    let bytes: u64 = entries.iter().map(|(_, entry)| entry.len() as u64).sum();
    let stretch = |some: &[_]| Stretch { checkpoint: checkpoint.take(), entries: some.to_vec() };
    let stretches = VecDeque::from_iter(entries.chunks(argument(3, PATCHES) as usize).map(stretch));
    let (reads, ledger) = (stretches.len(), Ledger::new(Arc::new(Stretches(stretches.into()))));
    let (runtime, began) = (tokio::runtime::Builder::new_current_thread().build(), Instant::now());
    runtime.unwrap().block_on(async {
        for _ in 0..reads {
            ledger.latest().await.unwrap();
        }
    });
    let took = began.elapsed();
    assert_eq!(ledger.known().version(), state.version());
    println!(
        "{:.1} µs and {} bytes for each batch",
        took.as_secs_f64() * 1e6 / BATCHES as f64,
        bytes / BATCHES
    );
}
