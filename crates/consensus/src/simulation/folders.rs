//! Fixed schedules in which a member's files go missing, or must make way for newer ones.

use tokio::time::sleep;

use super::disks::append;
use super::replacements::is_running;
use super::schedules::{founded, member_at};
use super::story::heal;
use super::world::{PLACES, ms};
use crate::{Disk, MemoryDisk};

/// The files of the log that have been written to, oldest first.
async fn used_files(disk: &MemoryDisk) -> Vec<String> {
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
