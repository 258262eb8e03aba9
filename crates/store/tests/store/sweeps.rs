//! What a sweep frees, and what it must not.

use std::sync::Barrier;
use std::thread;

use crate::*;

#[test]
fn a_sweep_frees_only_what_is_before_the_fence_and_not_kept() {
    let real = Real::new();
    stage(&real.store, 1, [0, 1, 100]).unwrap();
    stage(&real.store, 2, [2, 3]).unwrap();
    let before_bytes = real.store.usage().stored_bytes;
    let freed_bytes = sweep(&real.store, 2, [1]);
    assert_eq!(before_bytes - freed_bytes, real.reopen().usage().stored_bytes);
    assert_eq!(readable(&real.store, 0..101), [1, 2, 3]);
    sweep(&real.reopen(), 2, []);
    assert_eq!(readable(&real.store, 0..101), [2, 3], "a rewritten pack keeps its epoch");
}

#[test]
fn a_discarded_staging_goes_alone() {
    let real = Real::new();
    stage(&real.store, 1, [0, 100, 101, 200]).unwrap();
    real.store.discard(id(100).staging);
    assert_eq!(readable(&real.reopen(), 0..201), [0, 200]);
}

#[test]
fn a_pack_is_rewritten_only_when_over_an_eighth_is_dead_or_the_dead_part_is_damaged() {
    let real = Real::new();
    let [_, damaged] = [0..10, 100..110].map(|numbers| real.pack(1, numbers));
    assert_eq!(sweep(&real.store, 2, (1..10).chain(101..110)), 0);
    assert!(sweep(&real.store, 2, (2..10).chain(101..110)) > 0);
    spoil(&damaged, 100);
    scrub_all(&real.store);
    assert!(sweep(&real.store, 2, (2..10).chain(101..110)) > 0);
}

#[test]
fn a_young_pack_is_deleted_but_not_rewritten() {
    let real = Real::new();
    let _ = [(1, 0..2), (2, 100..102), (2, 200..202)].map(|(epoch, all)| real.pack(epoch, all));
    real.store.sweep_with_rests([Epoch(3), Epoch(2)], &ids([1, 101]), 0, |_| true).unwrap();
    assert_eq!(readable(&real.store, 0..202), [1, 100, 101]);
}

#[test]
fn a_copy_goes_only_for_a_sound_one_that_is_no_older() {
    for (epochs, spoiled, left) in [
        ([1, 2], None, [false, true]),
        ([1, 2], Some(0), [false, true]),
        ([1, 2], Some(1), [true, true]),
        ([1, 1], Some(0), [false, true]),
        ([1, 1], Some(1), [true, false]),
    ] {
        let real = Real::new();
        let packs = epochs.map(|epoch| real.pack(epoch, [0]));
        spoiled.inspect(|&index| spoil(&packs[index], 0));
        sweep(&real.store, 3, [0]);
        assert_eq!(packs.map(|pack| pack.exists()), left, "{epochs:?} {spoiled:?}");
    }
}

#[test]
fn a_pack_with_a_damaged_kept_segment_stays_until_that_is_mended() {
    let real = Real::new();
    let [damaged, other] = [0..4, 100..104].map(|numbers| real.pack(1, numbers));
    spoil(&damaged, 1);
    let files = real.files().len();
    sweep(&real.store, 2, [0, 1, 100]);
    assert_eq!((damaged.exists(), other.exists(), real.files().len()), (true, false, files));
    assert_eq!(real.store.lacks(&[id(0), id(1)]), [id(1)]);
    real.pack(2, [1]);
    sweep(&real.store, 2, [0, 1, 100]);
    assert!(!damaged.exists());
    assert_eq!(readable(&real.store, 0..104), [0, 1, 100]);
}

#[test]
fn a_pack_that_cannot_be_opened_stays_while_it_could_hold_a_last_copy() {
    let real = Real::new();
    let pack = real.pack(1, 1..4);
    overwrite_end(&pack, b"nonsense");
    let store = real.reopen();
    assert_eq!([sweep(&store, 1, []), sweep(&store, 2, [2])], [0, 0]);
    spoil(&real.pack(2, [2]), 2);
    assert_eq!(sweep(&store, 2, [2]), 0);
    real.pack(2, [2]);
    sweep(&store, 2, [0, 2, 4]);
    assert!(!pack.exists());
}

#[test]
fn a_ruined_copy_goes_even_if_the_sound_one_is_of_an_earlier_epoch() {
    let real = Real::new();
    real.pack(1, [0, 1]);
    let (torn, spoilt) = (real.pack(2, [0]), real.pack(2, [1]));
    overwrite_end(&torn, b"nonsense");
    spoil(&spoilt, 1);
    scrub_all(&real.store);
    sweep(&real.store, 3, [0, 1]);
    assert!(!torn.exists() && !spoilt.exists());
    assert_eq!(readable(&real.store, 0..2), [0, 1]);
}

#[test]
fn a_pack_of_a_newer_format_is_never_deleted() {
    let real = Real::new();
    let pack = real.pack(1, [0]);
    overwrite_end(&pack, b"\x63\0SKYWPK\x63\0");
    for store in [&real.store, &real.reopen()] {
        assert_eq!(sweep(store, 2, []), 0);
        assert!(store.check(id(0), None).unwrap_err().to_string().contains("format 99"));
    }
}

#[test]
fn a_pack_whose_format_has_a_flipped_bit_is_deleted_like_any_other() {
    let real = Real::new();
    let pack = real.pack(1, [0]);
    overwrite_end(&pack, &[7, 0]);
    sweep(&real.store, 2, []);
    assert!(!pack.exists());
}

#[test]
fn kept_segments_are_always_there_while_others_sweep_and_stage() {
    for is_shared in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let open = || Arc::new(Store::open(folder.path(), is_shared).unwrap());
        let store = open();
        let another = || if is_shared { open() } else { store.clone() };
        stage(&store, 1, 0..8).unwrap();
        let churn = |store: Arc<Store>| {
            move || {
                for _ in 0..60 {
                    stage(&store, 1, 0..8).unwrap();
                    sweep(&store, 2, 3..6);
                }
            }
        };
        let churners = [another(), another(), another()].map(|store| thread::spawn(churn(store)));
        while !churners.iter().all(thread::JoinHandle::is_finished) {
            assert_eq!(readable(&store, 3..6), [3, 4, 5], "shared: {is_shared}");
            assert_eq!(store.lacks(&[id(4)]), [], "shared: {is_shared}");
        }
        churners.into_iter().for_each(|churner| churner.join().unwrap());
        assert_eq!(readable(&open(), 0..8), [3, 4, 5]);
    }
}

#[test]
fn two_sweeps_never_each_delete_a_copy_for_the_other() {
    for is_shared in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let open = || Arc::new(Store::open(folder.path(), is_shared).unwrap());
        let store = open();
        let stores = [store.clone(), if is_shared { open() } else { store.clone() }];
        for first in (0..30).map(|round| 100 * round) {
            let start = Barrier::new(2);
            thread::scope(|scope| {
                for (store, own) in stores.iter().zip([first + 1, first + 2]) {
                    let start = &start;
                    scope.spawn(move || {
                        stage(store, 1, [first, own]).unwrap();
                        start.wait();
                        sweep(store, 2, [first, own]);
                    });
                }
            });
            assert_eq!(readable(&store, [first]), [first], "shared: {is_shared}");
        }
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_shared_store_does_nothing_to_the_one_that_has_taken_its_place() {
    let folder = tempfile::tempdir().unwrap();
    let [ours, theirs, aside] = ["ours", "theirs", "aside"].map(|name| folder.path().join(name));
    let store = Store::open(&ours, true).unwrap();
    std::fs::create_dir(&theirs).unwrap();
    // It begins as a copy, and so has the same label.
    for file in std::fs::read_dir(&ours).unwrap().flatten() {
        std::fs::copy(file.path(), theirs.join(file.file_name())).unwrap();
    }
    stage(&Store::open(&theirs, true).unwrap(), 1, 0..2).unwrap();
    std::fs::rename(&ours, aside).unwrap();
    std::fs::rename(theirs, &ours).unwrap();

    store.note_position(7);
    sweep(&store, 2, 0..0);
    let other = Store::open(&ours, true).unwrap();
    assert_eq!((readable(&other, 0..2), other.highest_position()), (vec![0, 1], 0));
}
