//! Writers go on through random faults, and every member ends with all that was acknowledged.
//!
//! `SKYWEAVE_SOAK_ROUNDS` lengthens it, and `SKYWEAVE_SOAK_SEED` draws other faults.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::process::Signal;
use tokio::time::sleep;

use crate::members::{ALL, Members};
use crate::writers::Writers;

const DISOWNED: &str = "will be replaced";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Fault {
    Kill,
    KillAgainWhileReturning,
    Pause,
    Wipe,
    RollBack,
    FlipBytes,
}

const FAULTS: [Fault; 6] = {
    use Fault::{FlipBytes, Kill, KillAgainWhileReturning, Pause, RollBack, Wipe};
    [Kill, KillAgainWhileReturning, Pause, Wipe, RollBack, FlipBytes]
};

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_acknowledged_write_is_lost_whatever_befalls_two_disks() {
    let mut random = ChaCha8Rng::seed_from_u64(setting("SKYWEAVE_SOAK_SEED", 0));
    let mut members = Members::founded().await;
    let writers = Writers::start(&members);
    let (mut faults, mut stalls) = (BTreeMap::new(), BTreeMap::new());

    for _ in 0..setting("SKYWEAVE_SOAK_ROUNDS", 12) {
        let first_write = writers.count().saturating_sub(1);
        let mut order = ALL;
        order.shuffle(&mut random);
        let victims = [0, 1].map(|place| (order[place], *FAULTS.choose(&mut random).unwrap()));
        // Beside the two victims, the others are left alone, or a third is killed, or all are.
        let down = *[2, 2, 2, 3, 5].choose(&mut random).unwrap();
        let complaints = ALL.map(|member| members.times_said(member, DISOWNED));
        strike(&mut members, victims, &order[2..down], &mut random).await;
        members.until_voting(&ALL).await;
        // A sound disk that is taken for damaged could be the last to hold a write.
        for member in ALL.into_iter().filter(|it| !victims.contains(&(*it, Fault::FlipBytes))) {
            assert_eq!(members.times_said(member, DISOWNED), complaints[member], "m{member}");
        }
        let stall = writers.longest_stall_since(first_write).await;
        println!("{victims:?}, {down} down: stalled for {stall:?}");
        let (rounds, longest) = stalls.entry(down).or_insert((0, stall));
        (*rounds, *longest) = (*rounds + 1, stall.max(*longest));
        victims.into_iter().for_each(|(_, fault)| *faults.entry(fault).or_insert(0) += 1);
    }
    let writes = writers.check(&members).await;
    println!("{writes} writes; {faults:?}; rounds and longest stall by members down: {stalls:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn kills_and_pauses_that_overlap_returns_leave_nothing_stuck() {
    harry(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_returns_whichever_other_is_dead_or_paused() {
    harry(true).await;
}

/// Keeps up to two members dead or paused. Unless it `awaits_returns`, a third may still be on its
/// way back, and the quorum is then lost.
async fn harry(awaits_returns: bool) {
    let mut random = ChaCha8Rng::seed_from_u64(setting("SKYWEAVE_SOAK_SEED", 0));
    let mut members = Members::founded().await;
    let writers = Writers::start(&members);
    let (mut down, mut faults) = (BTreeMap::new(), BTreeMap::new());
    let revive = |members: &mut Members, member, fault| match fault {
        Fault::Pause => members.signal(&[member], Signal::CONT),
        _ => members.start(&[member], false),
    };

    for _ in 0..10 * setting("SKYWEAVE_SOAK_ROUNDS", 12) {
        let member = *ALL.choose(&mut random).unwrap();
        if let Some(fault) = down.remove(&member) {
            revive(&mut members, member, fault);
            if awaits_returns {
                members.until_voting(&[member]).await;
            }
        } else if down.len() < 2 {
            let fault = *[Fault::Kill, Fault::Pause].choose(&mut random).unwrap();
            match fault {
                Fault::Pause => members.signal(&[member], Signal::STOP),
                _ => members.kill(&[member]),
            }
            down.insert(member, fault);
            *faults.entry(fault).or_insert(0) += 1;
        }
        dawdle(&mut random, 600).await;
    }
    down.into_iter().for_each(|(member, fault)| revive(&mut members, member, fault));
    let stall = writers.longest_stall_since(0).await;
    println!("{faults:?}; longest stall {stall:?}");
    members.until_voting(&ALL).await;
    println!("{} writes", writers.check(&members).await);
}

async fn strike(
    members: &mut Members,
    victims: [(usize, Fault); 2],
    also_killed: &[usize],
    random: &mut ChaCha8Rng,
) {
    let having = |wanted: &dyn Fn(Fault) -> bool| -> Vec<usize> {
        victims.iter().filter(|victim| wanted(victim.1)).map(|victim| victim.0).collect()
    };
    let rolled_back = having(&|fault| fault == Fault::RollBack);
    let roll_backs: Vec<_> = rolled_back.iter().map(|member| members.back_up(*member)).collect();
    dawdle(random, 500).await;

    let paused = having(&|fault| fault == Fault::Pause);
    let mut killed = [&having(&|fault| fault != Fault::Pause), also_killed].concat();
    members.signal(&paused, Signal::STOP);
    members.kill(&killed);
    roll_backs.into_iter().for_each(|roll_back| roll_back());
    having(&|fault| fault == Fault::Wipe).into_iter().for_each(|member| members.wipe(member));
    for member in having(&|fault| fault == Fault::FlipBytes) {
        flip_bytes(members, member, random.random());
    }
    // With a quorum left, the ledger has time to show that it goes on.
    dawdle(random, if also_killed.is_empty() { 2000 } else { 1 }).await;

    killed.shuffle(random);
    members.start(&killed, false);
    dawdle(random, 400).await;
    let again = having(&|fault| fault == Fault::KillAgainWhileReturning);
    members.kill(&again);
    members.start(&again, false);
    dawdle(random, if also_killed.is_empty() { 2000 } else { 1 }).await;
    members.signal(&paused, Signal::CONT);
}

async fn dawdle(random: &mut ChaCha8Rng, most_ms: u64) {
    sleep(Duration::from_millis(random.random_range(0..most_ms))).await;
}

fn flip_bytes(members: &Members, member: usize, seed: u64) {
    // Sizes depend on timing, and must not sway the choice of later faults.
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let files = members.files(member, [".log", ".log", "label"].choose(&mut random).unwrap());
    let Some(path) = files.choose(&mut random) else { return };
    let bytes = std::fs::read(path).unwrap();
    let used = bytes.iter().rposition(|byte| *byte != 0).unwrap();
    let file = File::options().write(true).open(path).unwrap();
    for _ in 0..5 {
        let at = random.random_range(0..=used);
        file.write_all_at(&[bytes[at] ^ 1 << random.random_range(0..8)], at as u64).unwrap();
    }
}
