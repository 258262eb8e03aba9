//! Losses of power, failed operations and a full disk.

use skyweave_store::memory::Memory;
use skyweave_store::{ClusterId, Disk};

use crate::*;

fn open(disk: &Memory) -> Store {
    Store::on(Arc::new(disk.clone())).unwrap()
}

/// The operations that `run` makes.
fn operations(disk: &Memory, run: impl FnOnce()) -> Vec<&'static str> {
    disk.state().log = Some(Vec::new());
    run();
    disk.state().log.take().unwrap()
}

/// A store on a copy of `disk`, where `count` operations fail after `first` have succeeded.
fn failing(disk: &Memory, first: usize, count: usize) -> (Memory, Store) {
    let disk = disk.fork();
    let store = open(&disk);
    let first = disk.state().operations + first;
    disk.state().failing = first..first + count;
    (disk, store)
}

#[test]
fn a_stage_is_durable_for_one_file_and_two_syncs() {
    let (disk, cluster) = (Memory::default(), ClusterId::fresh());
    let store = open(&disk);
    store.claim(cluster, "a").unwrap();
    assert!(open(&disk.after_power_loss(false)).claim(cluster, "b").is_err());
    let mut made = operations(&disk, || stage(&store, 1, 0..3).unwrap());
    made.retain(|operation| !["stamp", "space", "write"].contains(operation));
    assert_eq!(made, ["create", "sync", "sync folder"]);
    let after = open(&disk.after_power_loss(false));
    assert_eq!((after.disk(), readable(&after, 0..3)), (store.disk(), vec![0, 1, 2]));
}

#[test]
fn a_stage_that_fails_anywhere_leaves_nothing() {
    let disk = Memory::default();
    open(&disk);
    for first in 0..20 {
        let (disk, store) = failing(&disk, first, 1);
        match stage(&store, 1, [0, 100]) {
            Ok(()) => {
                assert_eq!(readable(&open(&disk.after_power_loss(false)), [0, 100]), [0, 100])
            }
            Err(_) => assert_eq!((store.usage().stored_bytes, disk.state().names.len()), (0, 1)),
        }
    }
}

#[test]
fn a_sweep_that_fails_or_loses_power_anywhere_loses_nothing_and_the_next_one_finishes() {
    let (disk, kept) = (Memory::default(), [1, 2, 100, 200, 201]);
    let store = open(&disk);
    stage(&store, 1, [0, 1, 2, 3, 100, 200, 201, 300]).unwrap();
    stage(&store, 1, [200]).unwrap();
    let (whole, store) = failing(&disk, 0, 0);
    let steps = operations(&whole, || assert!(sweep(&store, 2, kept) > 0)).len();
    for (first, count) in (0..=steps).flat_map(|first| [(first, 1), (first, 1 << 20)]) {
        let (disk, failed) = failing(&disk, first, count);
        let _ = failed.sweep(Epoch(2), &ids(kept));
        for disk in [disk.fork(), disk.after_power_loss(false), disk.after_power_loss(true)] {
            let after = open(&disk);
            assert_eq!(readable(&after, kept), kept, "step {first}");
            sweep(&after, 2, kept);
            assert_eq!(readable(&after, 0..301), kept, "step {first}");
            assert_eq!(readable(&open(&disk.after_power_loss(true)), kept), kept, "step {first}");
        }
    }
}

#[test]
fn a_copy_whose_writer_died_is_synced_before_another_goes_for_it() {
    let disk = Memory::default();
    stage(&open(&disk), 1, [0]).unwrap();
    for first in 0..10 {
        let (disk, store) = failing(&disk, first, 1 << 20);
        let _ = stage(&store, 2, [0]);
        let disk = disk.fork();
        sweep(&open(&disk), 2, [0]);
        assert_eq!(readable(&open(&disk.after_power_loss(true)), [0]), [0], "step {first}");
    }
}

#[test]
fn a_full_disk_refuses_and_can_still_be_swept() {
    let disk = Memory::default();
    disk.state().total_bytes = 500_000;
    let store = open(&disk);
    let mut pairs = (0..).map(|pair| (pair, stage(&store, 1, [2 * pair, 2 * pair + 1])));
    let (pairs, refusal) = pairs.find_map(|(pair, staged)| Some((pair, staged.err()?))).unwrap();
    assert!(refusal.to_string().contains("the disk is full"), "{refusal}");
    assert_eq!(disk.state().names.len(), 1 + pairs as usize);
    assert!(disk.space().unwrap().free_bytes > 12_000 + store.usage().free_bytes);

    let kept: Vec<_> = (0..pairs).map(|pair| 2 * pair).collect();
    let overfull = disk.fork();
    overfull.state().total_bytes = store.usage().stored_bytes;
    for disk in [&disk, &overfull] {
        let store = open(disk);
        sweep(&store, 2, kept[..kept.len() - 1].to_vec());
        assert_eq!(readable(&store, 0..2 * pairs), kept[..kept.len() - 1]);
    }
}

#[test]
fn idle_sweeps_and_lacks_open_nothing_and_scrubs_map_nothing() {
    let disk = Memory::default();
    let store = open(&disk);
    stage(&store, 1, (0..10).chain([100])).unwrap();
    stage(&store, 2, [0]).unwrap();
    let made = operations(&disk, || {
        sweep(&store, 2, (0..10).chain([100]));
        store.lacks(&[id(0), id(50), id(100)]);
    });
    assert!(made.iter().all(|operation| ["list", "stamp"].contains(operation)), "{made:?}");
    assert!(!operations(&disk, || assert!(scrub_all(&store) > 0)).contains(&"map"));
}

#[test]
fn a_copy_made_since_opening_has_its_name_synced_before_another_goes_for_it() {
    let disk = Memory::default();
    let store = open(&disk);
    stage(&store, 1, [0]).unwrap();
    let synced_names = disk.state().synced_names.clone();
    stage(&open(&disk), 2, [0]).unwrap();
    disk.state().synced_names = synced_names;
    assert!(sweep(&store, 2, [0]) > 0);
    assert_eq!(readable(&open(&disk.after_power_loss(true)), [0]), [0]);
}

#[test]
fn a_file_that_cannot_be_looked_at_counts_as_unchecked_and_not_as_lost() {
    let disk = Memory::default();
    let store = open(&disk);
    stage(&store, 1, [0]).unwrap();
    let stock = || {
        let (lacking, usage) = store.take_stock(&[id(0)]);
        (lacking.len(), usage.unchecked_bytes > 0)
    };
    disk.state().failing = 0..1 << 20;
    assert_eq!(stock(), (0, true));
    disk.state().failing = 0..0;
    assert_eq!(stock(), (0, false));
}

/// The steward lets other copies go on the strength of this answer.
#[test]
fn what_a_failed_stage_could_not_delete_counts_as_held_only_if_it_is_durable() {
    let disk = Memory::default();
    open(&disk);
    for first in 0..20 {
        let (disk, store) = failing(&disk, first, 1 << 20);
        let _ = stage(&store, 1, [0]);
        disk.state().failing = 0..0;
        if store.lacks(&[id(0)]).is_empty() {
            assert_eq!(readable(&open(&disk.after_power_loss(false)), [0]), [0], "step {first}");
        }
    }
}

#[test]
fn what_a_killed_process_left_unsynced_is_durable_once_it_has_been_checked() {
    let disk = Memory::default();
    let killed = open(&disk);
    let synced_names = disk.state().synced_names.clone();
    disk.state().ignores_syncs = true;
    stage(&killed, 1, [0]).unwrap();
    disk.state().ignores_syncs = false;
    disk.state().synced_names = synced_names;

    let checks: [fn(&Store); 2] =
        [|store| _ = scrub_all(store), |store| store.check(id(0), None).unwrap()];
    for check in checks {
        let disk = disk.fork();
        check(&open(&disk));
        assert_eq!(readable(&open(&disk.after_power_loss(false)), [0]), [0]);
    }
}

#[test]
fn a_found_pack_is_synced_only_once_and_is_not_read_while_that_fails() {
    let disk = Memory::default();
    stage(&open(&disk), 1, [0, 1, 2]).unwrap();
    let store = open(&disk);
    let operations = |act: &dyn Fn()| {
        disk.state().log = Some(Vec::new());
        act();
        disk.state().log.take().unwrap()
    };
    let rehearsal = disk.fork();
    let twin = open(&rehearsal);
    rehearsal.state().log = Some(Vec::new());
    scrub_all(&twin);
    let steps = rehearsal.state().log.take().unwrap();
    let sync = disk.state().operations + steps.iter().position(|&step| step == "sync").unwrap();
    disk.state().failing = sync..sync + 1;
    assert!(steps.contains(&"read") && !operations(&|| _ = scrub_all(&store)).contains(&"read"));
    assert!(store.usage().unchecked_bytes > 0);

    let checks = operations(&|| (0..3).for_each(|number| store.check(id(number), None).unwrap()));
    assert_eq!(checks.iter().filter(|&&step| step == "sync").count(), 1);
}

#[test]
fn a_pack_that_the_scrub_could_not_open_is_unchecked_once_it_can_be_read() {
    let disk = Memory::default();
    stage(&open(&disk), 1, [0]).unwrap();
    let store = open(&disk);
    disk.state().failing = 0..1 << 20;
    scrub_all(&store);
    disk.state().failing = 0..0;
    assert_eq!(readable(&store, [0]), [0]);
    let (lacking, usage) = store.take_stock(&[id(0)]);
    assert!(!lacking.is_empty() || usage.unchecked_bytes > 0);
}

#[test]
fn a_file_that_cannot_be_examined_is_unchecked_only_until_the_scrub_gives_it_up() {
    let disk = Memory::default();
    let store = open(&disk);
    stage(&store, 1, [0]).unwrap();
    scrub_all(&store);
    disk.state().failing = 0..usize::MAX;
    let (lacking, usage) = store.take_stock(&[id(0)]);
    assert!(lacking.is_empty() && usage.unchecked_bytes > 0);
    scrub_all(&store);
    let (lacking, usage) = store.take_stock(&[id(0)]);
    assert_eq!((lacking, usage.unchecked_bytes), (vec![id(0)], 0));
}
