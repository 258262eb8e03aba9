//! Fixed schedules with disks that are slow, short of room, or stopped at one step after another.

use futures::future::join_all;
use tokio::time::sleep;

use super::clients::Follower;
use super::faults::Nemesis;
use super::replacements::heal_and_check;
use super::schedules::{founded, member_at};
use super::story::heal;
use super::world::{PLACES, TUNING, ms};
use crate::{Client, Disk, MemoryDisk};

pub(super) async fn until(what: &str, holds: impl Fn() -> bool) {
    let wait = async {
        while !holds() {
            sleep(ms(1)).await;
        }
    };
    tokio::time::timeout(ms(60_000), wait).await.expect(what);
}

/// Three folds leave a member that has been away behind the others' base.
pub(super) async fn fold(follower: &Follower, count: usize) {
    for _ in 0..count {
        follower.read(follower.append().await.unwrap()).await.unwrap();
        follower.fold().await.unwrap();
    }
}

pub(super) async fn append(follower: &Follower, count: usize) {
    for _ in 0..count {
        follower.append().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_with_a_slow_disk_takes_only_so_many_bytes_beyond_it() {
    let (world, nemesis, _) = founded(1).await;
    let leader = nemesis.leader().unwrap();
    let place = (leader + 1) % PLACES;
    let (member, disk) = (member_at(&nemesis, place), world.disk(nemesis.machine(place)));
    disk.set_delay(ms(900));
    let client = Client::new(world.links(1), 1, TUNING);
    for _ in 0..600 {
        join_all((0..4).map(async |_| client.append(vec![1; 400]).await.unwrap())).await;
        sleep(ms(100)).await;
        let unsaved_bytes = member.log_bytes().saturating_sub(disk.bytes_used());
        assert!(unsaved_bytes < 200 * TUNING.piece_bytes, "{unsaved_bytes}");
        assert!(member.status().unwrap().disk.is_writable);
    }
    disk.set_delay(ms(0));
    let last = member_at(&nemesis, leader).last_index();
    until("it catches up", || member.last_index() >= last).await;
}

#[tokio::test(start_paused = true)]
async fn a_cold_start_ends_though_every_sync_takes_nearly_two_seconds() {
    let (world, nemesis, _) = founded(2).await;
    for machine in (0..PLACES).map(|place| nemesis.machine(place)) {
        world.kill(machine, true);
        world.disk(machine).set_delay(ms(1800));
        world.disk(machine).set_name_delay(ms(1800));
        world.start(machine, false);
    }
    until("all vote", || (0..PLACES).all(|place| nemesis.is_voting(place))).await;
}

#[tokio::test(start_paused = true)]
async fn a_cold_start_ends_though_one_members_syncs_hang() {
    let (world, mut nemesis, follower) = founded(2).await;
    append(&follower, 5).await;
    let machines = Vec::from_iter((0..PLACES).map(|place| nemesis.machine(place)));
    machines.iter().for_each(|machine| world.kill(*machine, false));
    world.disk(machines[4]).set_stuck(true);
    machines.iter().for_each(|machine| world.start(*machine, false));
    until("the others vote", || (0..4).all(|place| nemesis.is_voting(place))).await;
    append(&follower, 5).await;
    world.disk(machines[4]).set_stuck(false);
    until("it votes too", || nemesis.is_voting(4)).await;
    heal_and_check(&mut nemesis).await;
}

#[tokio::test(start_paused = true)]
async fn a_cold_start_waits_for_a_founder_whose_disk_fails_only_if_no_other_has_its_entries() {
    for is_last_copy in [false, true] {
        let (world, mut nemesis, follower) = founded(2).await;
        let machines = Vec::from_iter((0..PLACES).map(|place| nemesis.machine(place)));
        let missing = if is_last_copy { &machines[..2] } else { &[] };
        missing.iter().for_each(|machine| world.kill(*machine, false));
        append(&follower, 5).await;
        sleep(ms(1000)).await;
        let last = member_at(&nemesis, 4).status().unwrap().disk.end;
        machines.iter().for_each(|machine| world.kill(*machine, false));
        (2..2 + missing.len()).for_each(|place| nemesis.set_disk(place, MemoryDisk::default()));
        let disk = world.disk(machines[4]);
        disk.set_delay(ms(50));
        (0..PLACES).for_each(|place| world.start(nemesis.machine(place), false));
        let has_begun = || member_at(&nemesis, 4).status().is_some_and(|of| of.disk.end > last);
        until("it has saved the beginning of its epoch", has_begun).await;
        disk.set_full(true);
        sleep(ms(20_000)).await;
        assert!((0..4).all(|place| nemesis.is_voting(place) != is_last_copy), "{is_last_copy}");
        disk.set_full(false);
        heal_and_check(&mut nemesis).await;
        start_cold_on_the_first_three_disks(&mut nemesis).await;
        (0..PLACES).for_each(|place| world.kill(nemesis.machine(place), false));
    }
}

#[tokio::test(start_paused = true)]
async fn a_mending_that_lacks_room_gives_back_what_it_took() {
    let (world, mut nemesis, follower) = founded(3).await;
    append(&follower, 400).await;
    let disk = world.disk(nemesis.machine(0));
    let before = disk.bytes_used();
    disk.set_room(Some(before * 3 / 2));
    disk.write("label", 0, vec![0xff; 4], true).await.unwrap();
    until("it finds no room", || !nemesis.is_voting(0)).await;
    for _ in 0..100 {
        sleep(ms(97)).await;
        assert!(disk.bytes_used() <= before + TUNING.file_bytes, "{}", disk.bytes_used());
    }
    disk.set_room(Some(before * 5 / 2));
    until("it is mended", || nemesis.is_voting(0)).await;
    start_cold_on_the_first_three_disks(&mut nemesis).await;
}

#[tokio::test(start_paused = true)]
async fn a_returning_member_stores_nothing_of_a_copy_from_its_first_damaged_entry_on() {
    let (world, mut nemesis, _) = founded(7).await;
    let first_entry = member_at(&nemesis, nemesis.leader().unwrap()).committed_after(0)[0].0;
    world.state.lock().damages_copies = true;
    nemesis.set_disk(0, MemoryDisk::default());
    world.start(nemesis.machine(0), false);
    sleep(ms(10_000)).await;
    assert_eq!(member_at(&nemesis, 0).last_index(), first_entry - 1);
    assert!(!nemesis.is_voting(0));
    world.state.lock().damages_copies = false;
    heal_and_check(&mut nemesis).await;
    start_cold_on_the_first_three_disks(&mut nemesis).await;
}

/// The ledger starts again only if all of the three are sound.
async fn start_cold_on_the_first_three_disks(nemesis: &mut Nemesis) {
    (0..PLACES).for_each(|place| nemesis.world.kill(nemesis.machine(place), true));
    [3, 4].into_iter().for_each(|place| nemesis.set_disk(place, MemoryDisk::default()));
    heal_and_check(nemesis).await;
}

/// Two disks are empty and two are known to be old, so a person must let the ledger start.
async fn start_cold_on_the_first_disk(nemesis: &mut Nemesis) {
    let world = nemesis.world.clone();
    (0..PLACES).for_each(|place| world.kill(nemesis.machine(place), true));
    [3, 4].into_iter().for_each(|place| nemesis.set_disk(place, MemoryDisk::default()));
    world.state.lock().presumed_lost = vec![1, 2, 3, 4];
    heal(nemesis);
    sleep(ms(500)).await;
    for disk in (0..PLACES).map(|place| world.disk(nemesis.machine(place))) {
        disk.create(&disk.last_missed().unwrap(), 0).await.unwrap();
    }
    heal_and_check(nemesis).await;
}

/// How far a member had got when it was stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Reached {
    Starting,
    Admitted,
    Voting,
}

/// Starts the first member, and cuts its power once its disk has taken so many steps, or it votes.
async fn stop_a_return_after(nemesis: &Nemesis, steps: usize) -> Reached {
    let (world, machine) = (&nemesis.world, nemesis.machine(0));
    let disk = world.disk(machine);
    disk.halt_after(steps);
    world.start(machine, false);
    until("it halts or votes", || disk.has_halted() || nemesis.is_voting(0)).await;
    let (status, is_voting) = (member_at(nemesis, 0).status(), nemesis.is_voting(0));
    world.kill(machine, true);
    nemesis.set_disk(0, disk.copy());
    let roster = member_at(nemesis, 4).status().unwrap().running.unwrap().roster;
    match status {
        _ if is_voting => Reached::Voting,
        Some(status) if roster.has(status.identity) && status.running.is_none() => {
            Reached::Admitted
        }
        _ => Reached::Starting,
    }
}

/// Plays `schedule` with every number of steps, until the member gets as far as its vote.
async fn at_every_step(schedule: impl AsyncFn(usize) -> Reached) {
    let mut reached = Vec::new();
    while reached.last() != Some(&Reached::Voting) {
        reached.push(schedule(reached.len()).await);
    }
    let has_both = reached.contains(&Reached::Starting) && reached.contains(&Reached::Admitted);
    assert!(has_both, "{reached:?}");
}

#[tokio::test(start_paused = true)]
async fn the_last_copy_of_an_entry_outlasts_returns_that_stop_at_any_step() {
    at_every_step(async |steps| {
        let (world, mut nemesis, follower) = founded(4).await;
        [1, 2].into_iter().for_each(|place| world.kill(nemesis.machine(place), false));
        let old_disks = [1, 2].map(|place| world.disk(nemesis.machine(place)).copy());
        append(&follower, 40).await;
        heal_and_check(&mut nemesis).await;
        sleep(ms(200)).await;
        world.kill(nemesis.machine(0), false);
        // This gives it something to copy, of which no client knows.
        world.kill(nemesis.machine(1), false);
        world.start(nemesis.machine(1), false);
        until("the other returns", || nemesis.is_voting(1)).await;
        let reached = stop_a_return_after(&nemesis, steps).await;
        for _ in 0..2 {
            stop_a_return_after(&nemesis, steps).await;
        }
        // No other disk is left with the entries.
        (1..).zip(old_disks).for_each(|(place, disk)| nemesis.set_disk(place, disk));
        start_cold_on_the_first_disk(&mut nemesis).await;
        reached
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_member_that_stops_at_any_step_of_a_long_copy_can_complete_a_cold_quorum() {
    for folds in [0, 3] {
        at_every_step(async |steps| {
            let (world, mut nemesis, follower) = founded(5).await;
            world.kill(nemesis.machine(0), false);
            fold(&follower, folds).await;
            append(&follower, 60).await;
            let reached = stop_a_return_after(&nemesis, steps).await;
            start_cold_on_the_first_three_disks(&mut nemesis).await;
            reached
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_that_stops_at_any_step_of_its_return_does_not_block_the_next() {
    at_every_step(async |steps| {
        let (world, mut nemesis, follower) = founded(6).await;
        [0, 1].into_iter().for_each(|place| world.kill(nemesis.machine(place), false));
        append(&follower, 40).await;
        let reached = stop_a_return_after(&nemesis, steps).await;
        world.start(nemesis.machine(1), false);
        until("the next one votes", || nemesis.is_voting(1)).await;
        heal_and_check(&mut nemesis).await;
        [2, 3].into_iter().for_each(|place| world.kill(nemesis.machine(place), false));
        append(&follower, 1).await;
        reached
    })
    .await;
}
