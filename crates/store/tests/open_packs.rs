//! What open packs take of a process. The test uses up what a whole process shares, so it has
//! one to itself.

#![cfg(test)]

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array};
use skyweave_store::{Epoch, StagingId, Store, nameless};

fn numbers() -> ArrayRef {
    Arc::new(Int64Array::from(vec![1, 2, 3]))
}

#[test]
fn more_packs_than_a_process_can_map_are_read_at_once_and_leave_it_room() {
    let folder = tempfile::tempdir().unwrap();
    let rows = nameless(vec![numbers()]).unwrap();
    let segments = [(); 200].map(|()| (StagingId::fresh().segment(0), rows.clone()));
    Store::open(folder.path(), true).unwrap().stage(Epoch(1), &segments).unwrap();

    // Each store maps the files for itself, so these would take 70,000 mappings.
    let stores = Vec::from_iter((0..350).map(|_| Store::open(folder.path(), true).unwrap()));
    let each = stores.iter().flat_map(|store| segments.iter().map(move |(id, _)| (store, *id)));
    let readings = Vec::from_iter(each.map(|(store, id)| store.read(id, &[0]).unwrap()));
    assert!(readings.iter().all(|of| of.arrays == [numbers()] && of.confirm().is_ok()));
    if cfg!(target_os = "linux") {
        assert!(std::fs::read_to_string("/proc/self/maps").unwrap().lines().count() < 40_000);
    }
}
