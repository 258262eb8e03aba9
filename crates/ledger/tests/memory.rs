//! What a gateway keeps of a retraction. The count of memory is the whole process's, so this test has one to itself.

#![cfg(test)]

use std::alloc::System;
use std::sync::Arc;

use arrow::datatypes::Schema;
use skyweave_ledger::{
    Change, Commit, Entry, Fingerprint, Layout, Position, Publish, Staged, State, Target,
};
use skyweave_sky::Radius;
use skyweave_store::budget::{Counted, held_bytes};

#[global_allocator]
static ALLOCATOR: Counted<System> = Counted(System);

const RETRACTIONS: u64 = 10_000;

fn apply(state: &mut State, entry: Entry) {
    state.apply(Position(state.position.0 + 1), entry).unwrap();
}

fn bytes_when_read(state: &State) -> usize {
    let (stored, before) = (postcard::to_stdvec(state).unwrap(), held_bytes());
    let _read: State = postcard::from_bytes(&stored).unwrap();
    held_bytes() - before
}

#[test]
fn a_retraction_takes_a_few_bytes_while_a_gateway_runs_and_after_it_has_started_again() {
    let (schema, motion) = (Arc::new(Schema::empty()), Default::default());
    let layout =
        Arc::new(Layout { schema, id: 0, ra: 1, dec: 2, margin: Radius::USUAL_MARGIN, motion });
    let mut state = State::default();
    for number in 0..3 * RETRACTIONS {
        let fingerprint = Fingerprint { rows: number * 7919 % 200, ..Fingerprint::default() };
        let commit = Commit { key: number.to_string(), fingerprint, ..Commit::default() };
        let entry = Publish {
            catalog: "night".into(),
            target: Target::Like(layout.clone()),
            rows: Staged::Cells(Vec::new()),
            epoch: state.calendar.now,
            since: state.position,
            batches: vec![commit],
            objects: None,
        };
        apply(&mut state, Entry::Publish(entry.into()));
    }
    let (read_before, before) = (bytes_when_read(&state), held_bytes());
    // They are scattered, and come in no order.
    for number in (0..RETRACTIONS).map(|step| step * 7919 % RETRACTIONS * 3) {
        let retraction = Change::Retract { catalog: "night".into(), key: number.to_string() };
        let entry = Entry::change(retraction, state.version());
        apply(&mut state, entry);
    }
    let grown = [held_bytes() - before, bytes_when_read(&state) - read_before];
    let each = grown.map(|bytes| bytes as u64 / RETRACTIONS);
    println!("{each:?}");
    assert!(each.iter().all(|bytes| (1..24).contains(bytes)), "{each:?}");
}
