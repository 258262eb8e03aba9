//! Fixed schedules in which a member's files go missing, or must make way for newer ones.

use tokio::time::sleep;

use super::disks::{append, fold, until};
use super::replacements::{heal_and_check, is_running};
use super::schedules::{founded, member_at};
use super::story::{examine, heal};
use super::world::{PLACES, TUNING, ms};
use crate::files::Found;
use crate::{Client, Disk, MemoryDisk};

/// The files of the log that have been written to, oldest first.
pub(super) async fn used_files(disk: &MemoryDisk) -> Vec<String> {
    let mut used = Vec::new();
    for name in disk.list().await.unwrap() {
        if name != "label" && disk.read(&name, 1).await.unwrap() != [0] {
            used.push(name);
        }
    }
    used
}

#[tokio::test(start_paused = true)]
async fn three_folders_that_have_lost_their_newest_files_keep_the_ledger_down() {
    for (count, are_emptied) in [(usize::MAX, false), (usize::MAX, true), (1, false), (1, true)] {
        let (world, mut nemesis, follower) = founded(1).await;
        [3, 4].into_iter().for_each(|place| world.kill(nemesis.machine(place), false));
        append(&follower, 20).await;
        (0..3).for_each(|place| world.kill(nemesis.machine(place), false));
        for disk in (0..3).map(|place| world.disk(nemesis.machine(place))) {
            for name in used_files(&disk).await.iter().rev().take(count) {
                let lose = if are_emptied { disk.shorten(name, 0) } else { disk.remove(name) };
                lose.await.unwrap();
            }
        }
        heal(&mut nemesis);
        sleep(ms(20_000)).await;
        assert!((0..PLACES).all(|place| !is_running(&nemesis, place)));
        assert!((0..3).all(|place| member_at(&nemesis, place).status().unwrap().disk.is_damaged));
    }
}

/// Moves the base, with checkpoints that take several messages to send. Gives the last position.
async fn fold_twice(client: &Client) -> u64 {
    let mut last = 0;
    for _ in 0..2 {
        last = client.append(vec![1]).await.unwrap();
        client.fold(last, vec![2; 5000]).await.unwrap();
    }
    last
}

/// The index that the disk would offer to a cold start after a loss of power.
async fn usable_index(disk: &MemoryDisk) -> u64 {
    match examine(disk).await {
        Found::Sound(label, log) if label.is_whole => log.usable_end().index,
        _ => 0,
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_that_is_behind_a_checkpoint_keeps_its_log_at_every_step_of_catching_up() {
    for restarts in [true, false] {
        for steps in 0.. {
            let (world, mut nemesis, follower) = founded(2).await;
            let (machine, disk) = (nemesis.machine(4), world.disk(nemesis.machine(4)));
            // A checkpoint of so many entries takes several answers to copy.
            append(&follower, 700).await;
            sleep(ms(500)).await;
            nemesis.cut(vec![machine], ms(600_000), false);
            if restarts {
                world.kill(machine, false);
            }
            let before = usable_index(&disk).await;
            fold(&follower, 3).await;
            let last = follower.append().await.unwrap();

            disk.halt_after(steps);
            heal(&mut nemesis);
            sleep(ms(5000)).await;
            world.kill(machine, true);
            let after = usable_index(&disk).await;
            assert!(before > 700 && after >= before, "{after} after {steps} steps ({restarts})");
            nemesis.set_disk(4, disk.copy());
            heal_and_check(&mut nemesis).await;
            assert!(usable_index(&world.disk(machine)).await >= last);
            (0..PLACES).for_each(|place| world.kill(nemesis.machine(place), false));
            if !disk.has_halted() {
                assert!(after >= last);
                break;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_is_full_of_an_obsolete_log_is_freed_of_it() {
    let (world, nemesis, _) = founded(3).await;
    let place = (nemesis.leader().unwrap() + 1) % PLACES;
    let disk = world.disk(nemesis.machine(place));
    disk.set_room(Some(40_000));
    let client = Client::new(world.links(1), 1, TUNING);
    for _ in 0..200 {
        client.append(vec![1; 400]).await.unwrap();
    }
    // The leader has time to send every entry, so it has no reason of its own to send the base.
    sleep(ms(20_000)).await;
    assert!(!nemesis.is_voting(place));
    let last = fold_twice(&client).await;
    sleep(ms(5000)).await;
    assert!(nemesis.is_voting(place) && usable_index(&disk).await > last);
}

#[tokio::test(start_paused = true)]
async fn a_member_goes_on_though_the_repair_of_its_disk_took_its_last_file() {
    let (world, nemesis, _) = founded(4).await;
    let (machine, disk) = (nemesis.machine(4), world.disk(nemesis.machine(4)));
    world.kill(machine, false);
    disk.set_full(true);
    world.start(machine, false);
    sleep(ms(2000)).await;
    disk.remove(used_files(&disk).await.last().unwrap()).await.unwrap();
    disk.set_full(false);
    until("it votes", || nemesis.is_voting(4)).await;
    assert!(usable_index(&disk).await > 0);
}

#[tokio::test(start_paused = true)]
async fn a_label_that_has_gone_back_is_mended() {
    let (world, nemesis, follower) = founded(5).await;
    let disk = world.disk(nemesis.machine(0));
    let old = disk.read("label", usize::MAX).await.unwrap();
    append(&follower, 40).await;
    let last = fold_twice(&Client::new(world.links(1), 1, TUNING)).await;
    sleep(ms(1000)).await;
    disk.replace("label", old).await.unwrap();
    sleep(ms(1000)).await;
    assert!(usable_index(&disk).await > last);
}
