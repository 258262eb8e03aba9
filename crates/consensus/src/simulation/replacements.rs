//! Fixed schedules in which a cold start must wait: for a replacement, or for a quorum's consent.

use tokio::time::sleep;

use super::clients::Follower;
use super::disks::{fold, until};
use super::faults::Nemesis;
use super::schedules::{founded, member_at};
use super::story::{heal, read_everything, until_all_vote};
use super::world::{PLACES, ms};
use crate::MemoryDisk;

pub(super) async fn heal_and_check(nemesis: &mut Nemesis) {
    heal(nemesis);
    until_all_vote(nemesis).await.unwrap();
    let read = read_everything(&Follower::new(&nemesis.world, 1)).await;
    assert_eq!((read, nemesis.world.state.lock().violations.clone()), (Ok(()), Vec::new()));
}

pub(super) fn is_running(nemesis: &Nemesis, place: usize) -> bool {
    member_at(nemesis, place).status().unwrap().running.is_some()
}

fn point_all_at(nemesis: &mut Nemesis, place: usize, machine: usize) {
    nemesis.world.state.lock().current[place] = machine;
    nemesis.correct_addresses();
}

#[tokio::test(start_paused = true)]
async fn a_cold_start_does_not_count_a_replaced_machine_that_every_member_finds() {
    for (are_clones, boots_again) in [(false, false), (false, true), (true, false)] {
        let (world, mut nemesis, follower) = founded(1).await;
        world.state.lock().are_clones = are_clones;
        world.kill(nemesis.machine(4), false);
        heal_and_check(&mut nemesis).await;
        let old = nemesis.replace(4, &[]).unwrap();
        let new = nemesis.machine(4);
        until_all_vote(&nemesis).await.unwrap();
        [0, 3].into_iter().for_each(|place| world.kill(nemesis.machine(place), false));
        follower.append().await.unwrap();

        world.kill(new, true);
        [1, 2].into_iter().for_each(|place| nemesis.set_disk(place, MemoryDisk::default()));
        if boots_again {
            world.kill(old, true);
        }
        point_all_at(&mut nemesis, 4, old);
        heal(&mut nemesis);
        sleep(ms(20_000)).await;
        assert!((0..PLACES).all(|place| !is_running(&nemesis, place)));
        point_all_at(&mut nemesis, 4, new);
        heal_and_check(&mut nemesis).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_replaced_machine_that_every_member_finds_joins_them_only_on_an_empty_folder() {
    let (world, mut nemesis, _) = founded(2).await;
    let old = nemesis.replace(4, &[]).unwrap();
    until_all_vote(&nemesis).await.unwrap();
    world.kill(nemesis.machine(4), false);
    world.kill(old, false);
    point_all_at(&mut nemesis, 4, old);
    world.start(old, false);
    sleep(ms(20_000)).await;
    assert!(!is_running(&nemesis, 4));
    nemesis.set_disk(4, MemoryDisk::default());
    heal_and_check(&mut nemesis).await;
}

#[tokio::test(start_paused = true)]
async fn a_replacement_that_is_given_the_old_machines_disk_needs_no_person_in_a_cold_start() {
    let (world, mut nemesis, follower) = founded(3).await;
    let old = nemesis.replace(4, &[]).unwrap();
    until_all_vote(&nemesis).await.unwrap();
    follower.append().await.unwrap();
    (0..PLACES).for_each(|place| world.kill(nemesis.machine(place), true));
    nemesis.set_disk(4, world.disk(old).copy());
    heal_and_check(&mut nemesis).await;
}

#[tokio::test(start_paused = true)]
async fn members_are_presumed_lost_only_if_three_have_been_told_so() {
    for told in 1..=3 {
        let (world, nemesis, _) = founded(4).await;
        (0..PLACES).for_each(|place| world.kill(nemesis.machine(place), true));
        for place in 0..3 {
            world.state.lock().presumed_lost = if place >= 3 - told { vec![3, 4] } else { vec![] };
            world.start(nemesis.machine(place), false);
        }
        sleep(ms(20_000)).await;
        assert!((0..3).all(|place| is_running(&nemesis, place) == (told == 3)), "{told} told");
    }
}

#[tokio::test(start_paused = true)]
async fn a_process_that_has_served_presumes_nobody_lost_again() {
    let (world, mut nemesis, _) = founded(5).await;
    (0..PLACES).for_each(|place| world.kill(nemesis.machine(place), true));
    world.state.lock().presumed_lost = vec![4];
    heal_and_check(&mut nemesis).await;
    world.state.lock().presumed_lost.clear();
    // Three restart, so the other two halt. No epoch can begin before the last has gone again.
    for machine in [2, 3, 4].map(|place| nemesis.machine(place)) {
        world.kill(machine, false);
        world.disk(machine).set_delay(ms(100));
        world.start(machine, false);
    }
    while is_running(&nemesis, 0) || is_running(&nemesis, 1) {
        sleep(ms(1)).await;
    }
    world.kill(nemesis.machine(4), false);
    sleep(ms(20_000)).await;
    assert!((0..4).all(|place| !is_running(&nemesis, place)));
    heal_and_check(&mut nemesis).await;
}

#[tokio::test(start_paused = true)]
async fn a_member_that_caught_up_from_a_checkpoint_knows_who_was_replaced_meanwhile() {
    let (world, mut nemesis, follower) = founded(6).await;
    world.kill(nemesis.machine(4), false);
    let old = nemesis.replace(0, &[]).unwrap();
    let new = nemesis.machine(0);
    until("the replacement votes", || nemesis.is_voting(0)).await;
    fold(&follower, 3).await;
    heal_and_check(&mut nemesis).await;
    sleep(ms(500)).await;

    // Of equal disks the last is the newest, and its process is the one that caught up.
    (0..4).for_each(|place| world.kill(nemesis.machine(place), false));
    point_all_at(&mut nemesis, 0, old);
    heal(&mut nemesis);
    sleep(ms(20_000)).await;
    assert!((0..4).all(|place| !is_running(&nemesis, place)));
    point_all_at(&mut nemesis, 0, new);
    heal_and_check(&mut nemesis).await;
}

#[tokio::test(start_paused = true)]
async fn a_member_that_is_only_the_last_to_answer_is_not_overdue() {
    let (world, nemesis, _) = founded(7).await;
    let (waiting, late) = (nemesis.machine(3), nemesis.machine(4));
    world.state.lock().presume_lost_after = Some(ms(1000));
    world.state.lock().delays.insert(late, ms(10));
    world.kill(waiting, false);
    world.disk(waiting).set_full(true);
    world.start(waiting, false);
    sleep(ms(5000)).await;
    assert_eq!(member_at(&nemesis, 3).status().unwrap().excuse.overdue, None);
}
