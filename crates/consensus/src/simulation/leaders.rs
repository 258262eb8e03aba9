//! Fixed schedules with a member that is alive and useless, or with all of them slow.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::clients::Follower;
use super::faults::Nemesis;
use super::schedules::{founded, member_at};
use super::story::read_everything;
use super::world::{PLACES, TUNING, ms};
use crate::{Client, MemoryDisk};

const DISK_FAULTS: [fn(&MemoryDisk); 4] = [
    |disk| disk.set_frozen(true),
    |disk| disk.set_stuck(true),
    |disk| disk.set_full(true),
    |disk| disk.set_delay(ms(1500)),
];

/// Lets time pass, in which the ledger is either busy or left alone.
async fn pass(span: Duration, follower: &Follower, is_busy: bool) {
    let until = Instant::now() + span;
    while Instant::now() < until {
        sleep(ms(50)).await;
        if is_busy {
            follower.append().await;
        }
    }
}

async fn check_is_quick(nemesis: &Nemesis, follower: &Follower, case: &str) {
    for _ in 0..10 {
        let began = Instant::now();
        assert_eq!(read_everything(follower).await, Ok(()), "{case}");
        assert!(began.elapsed() < ms(700), "{case}: {:?}", began.elapsed());
        sleep(ms(300)).await;
    }
    assert_eq!(nemesis.world.state.lock().violations, Vec::<String>::new(), "{case}");
}

/// Delays the messages of these members so gradually that no heartbeat is ever missed.
async fn slow_down(nemesis: &Nemesis, places: &[usize], delay: Duration) {
    for step in 1..=200 {
        let delays =
            Vec::from_iter(places.iter().map(|at| (nemesis.machine(*at), delay * step / 200)));
        nemesis.world.state.lock().delays.extend(delays);
        sleep(ms(100)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_hands_over_at_whatever_moment_its_disk_freezes() {
    for idle_ms in [0, 100, 300, 3000] {
        let (world, nemesis, follower) = founded(1).await;
        pass(ms(2000), &follower, true).await;
        world.disk(nemesis.machine(nemesis.leader().unwrap())).set_frozen(true);
        sleep(ms(idle_ms)).await;
        check_is_quick(&nemesis, &follower, &format!("idle for {idle_ms} ms")).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_reaches_no_quorum_of_working_disks_gives_way() {
    for (number, fault) in DISK_FAULTS.into_iter().enumerate() {
        for victim in [0, 1] {
            let (world, nemesis, follower) = founded(2).await;
            let leader = nemesis.leader().unwrap();
            let machine = |after: usize| nemesis.machine((leader + after) % PLACES);
            let (near, far) = (vec![machine(0)], vec![machine(3), machine(4)]);
            let until = Instant::now() + ms(600_000);
            world.state.lock().cuts = vec![(until, near.clone(), far.clone()), (until, far, near)];
            pass(ms(3000), &follower, true).await;
            assert_eq!(nemesis.leader(), Some(leader));
            fault(&world.disk(machine(victim)));
            pass(ms(12_000), &follower, true).await;
            check_is_quick(&nemesis, &follower, &format!("fault {number} at {victim}")).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn one_member_whose_links_grow_late_slows_nobody() {
    for delay_ms in [400, 1500] {
        for (after, is_busy) in [(0, false), (0, true), (1, false), (1, true)] {
            let (_world, nemesis, follower) = founded(3).await;
            let late = [(nemesis.leader().unwrap() + after) % PLACES];
            tokio::join!(
                slow_down(&nemesis, &late, ms(delay_ms)),
                pass(ms(25_000), &follower, is_busy)
            );
            check_is_quick(&nemesis, &follower, &format!("{delay_ms} ms at {after}")).await;
        }
    }
}

/// How often the leader changes in two busy minutes. `burden` is told who leads, again and again.
async fn changes_of_leader(
    nemesis: &Nemesis,
    follower: &Follower,
    burden: impl Fn(usize),
) -> usize {
    let mut leaders = Vec::new();
    let watch = async {
        loop {
            leaders.extend(nemesis.leader().inspect(|leader| burden(*leader)));
            sleep(ms(20)).await;
        }
    };
    tokio::select! { biased; () = pass(ms(120_000), follower, true) => {}, () = watch => {} }
    leaders.dedup();
    leaders.len() - 1
}

#[tokio::test(start_paused = true)]
async fn a_ledger_that_is_slow_all_over_keeps_its_leader() {
    for (sync_ms, delay_ms) in [(400, 0), (1, 300), (400, 300)] {
        let (world, nemesis, follower) = founded(4).await;
        slow_down(&nemesis, &[0, 1, 2, 3, 4], ms(delay_ms)).await;
        let vary = |_| {
            let disks = (0..PLACES).map(|place| world.disk(nemesis.machine(place)));
            disks.for_each(|disk| disk.set_delay(ms(world.within(sync_ms..2 * sync_ms))));
        };
        assert_eq!(changes_of_leader(&nemesis, &follower, vary).await, 0, "{sync_ms} {delay_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_office_goes_round_only_once_if_it_slows_whoever_holds_it() {
    let (world, nemesis, follower) = founded(5).await;
    let burden = |leader| {
        let (machine, mut state) = (nemesis.machine(leader), world.state.lock());
        let delay = state.delays.get(&machine).map_or(ms(0), |delay| *delay + ms(2));
        state.delays = [(machine, delay.min(ms(200)))].into();
    };
    let changes = changes_of_leader(&nemesis, &follower, burden).await;
    assert!((1..PLACES).contains(&changes), "{changes}");
}

#[tokio::test(start_paused = true)]
async fn a_roll_call_misses_the_members_that_its_client_was_not_given() {
    let (world, ..) = founded(6).await;
    for (listed, missed) in [(&[0, 1, 2, 3, 4][..], 0), (&[0, 1, 2], 2), (&[0, 1, 2, 3, 3], 1)] {
        let links = listed.iter().map(|place| world.links(1).swap_remove(*place)).collect();
        assert_eq!(Client::new(links, 1, TUNING).absent_members().await.len(), missed);
    }
}

#[tokio::test(start_paused = true)]
async fn a_roll_call_outlasts_a_second_without_a_leader() {
    let (world, nemesis, _) = founded(7).await;
    let members = Vec::from_iter((0..PLACES).map(|place| nemesis.machine(place)));
    world.state.lock().cuts = vec![(Instant::now() + ms(1000), members.clone(), members)];
    let absent = Client::new(world.links(1), 1, TUNING).absent_members().await;
    assert!(absent.is_empty(), "{absent:?}");
}

#[tokio::test(start_paused = true)]
async fn what_a_deposed_leader_never_committed_leaves_it_no_backlog() {
    let (world, nemesis, follower) = founded(8).await;
    let leader = nemesis.leader().unwrap();
    let client = Client::new(world.links(1)[leader..=leader].into(), 1, TUNING);
    client.pin().await.unwrap();
    nemesis.cut(vec![1, nemesis.machine(leader)], ms(8000), false);
    // They all reach it while it is paused, and so go into its log together.
    nemesis.pause(leader, ms(10));
    join_all((0..100).map(|_| client.append(vec![1; 400]))).await;
    sleep(ms(5000)).await;
    follower.append().await.unwrap();
    sleep(ms(500)).await;
    assert_eq!(member_at(&nemesis, leader).backlog_bytes(), Some(0));
}

#[tokio::test(start_paused = true)]
async fn one_round_trip_that_was_held_up_does_not_slow_the_next_election() {
    for offset_ms in (0..500).step_by(100) {
        let (world, nemesis, follower) = founded(9).await;
        let machines = Vec::from_iter((0..PLACES).map(|place| nemesis.machine(place)));
        sleep(ms(1000 + offset_ms)).await;
        world.state.lock().delays.extend(machines.iter().map(|machine| (*machine, ms(400))));
        sleep(ms(400)).await;
        world.state.lock().delays.clear();
        sleep(ms(1000)).await;
        world.kill(nemesis.machine(nemesis.leader().unwrap()), false);
        let began = Instant::now();
        follower.append().await.unwrap();
        assert!(began.elapsed() <= ms(500), "{offset_ms}: {:?}", began.elapsed());
        machines.into_iter().for_each(|machine| world.kill(machine, false));
    }
}

/// Each look at the others waits for the silent member, so there are few looks to forget it by.
#[tokio::test(start_paused = true)]
async fn a_slow_spell_is_soon_forgotten_though_a_member_is_silent() {
    for offset_ms in (0..2500).step_by(500) {
        let (world, nemesis, follower) = founded(9).await;
        let machines = Vec::from_iter((0..PLACES).map(|place| nemesis.machine(place)));
        let silent = machines[(nemesis.leader().unwrap() + 1) % PLACES];
        let delay_of = |machine| if machine == silent { ms(600_000) } else { ms(150) };
        world.state.lock().delays.extend(machines.iter().map(|of| (*of, delay_of(*of))));
        sleep(ms(10_000 + offset_ms)).await;
        world.state.lock().delays.retain(|machine, _| *machine == silent);
        sleep(ms(5000)).await;
        follower.append().await.unwrap();
        let old = nemesis.leader().unwrap();
        world.kill(nemesis.machine(old), false);
        sleep(ms(500)).await;
        assert!(nemesis.leader().is_some_and(|new| new != old), "{offset_ms}");
        machines.into_iter().for_each(|machine| world.kill(machine, false));
    }
}
