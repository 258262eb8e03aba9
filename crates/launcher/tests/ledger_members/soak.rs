//! Writers go on through random faults, and every member ends with all that was acknowledged.
//!
//! `SKYWEAVE_SOAK_ROUNDS` lengthens it, and `SKYWEAVE_SOAK_SEED` draws other faults.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::process::Signal;
use skyweave_ledger::{EtcdLog, Log, Proposal, Version};
use tokio::time::sleep;

use crate::members::{ALL, Members, connect, until};

const DISOWNED: &str = "will be replaced";

type Record = Arc<Mutex<Vec<(Instant, Version, Vec<u8>)>>>;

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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_acknowledged_write_is_lost_under_random_faults() {
    let setting = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let mut random = ChaCha8Rng::seed_from_u64(setting("SKYWEAVE_SOAK_SEED", 0));
    let mut members = Members::founded().await;
    let log = Arc::new(connect(&members.settings[0].members, &members.tls).await);
    let record = Record::default();
    let writers = [0, 1, 2, 3].map(|name| tokio::spawn(write(name, log.clone(), record.clone())));
    let (mut faults, mut stalls) = (BTreeMap::new(), BTreeMap::new());

    for _ in 0..setting("SKYWEAVE_SOAK_ROUNDS", 12) {
        let first_write = record.lock().unwrap().len().saturating_sub(1);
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
        let healed = record.lock().unwrap().len();
        until("writes go on", async || record.lock().unwrap().len() > healed + 20).await;

        let record = record.lock().unwrap();
        let gaps = record[first_write..].windows(2).map(|pair| pair[1].0 - pair[0].0);
        let stall = gaps.max().unwrap();
        println!("{victims:?}, {down} down: stalled for {stall:?}");
        let (rounds, longest) = stalls.entry(down).or_insert((0, stall));
        (*rounds, *longest) = (*rounds + 1, stall.max(*longest));
        victims.into_iter().for_each(|(_, fault)| *faults.entry(fault).or_insert(0) += 1);
    }

    for writer in writers {
        writer.abort();
        assert!(writer.await.unwrap_err().is_cancelled());
    }
    for member in ALL {
        let held: BTreeMap<_, _> = members.read_from(member).await.into_iter().collect();
        for (_, version, entry) in record.lock().unwrap().iter() {
            assert!(held.get(version) == Some(entry), "m{member} lacks version {version}");
        }
    }
    let writes = record.lock().unwrap().len();
    println!("{writes} writes; {faults:?}; rounds and longest stall by members down: {stalls:?}");
}

async fn write(name: usize, log: Arc<EtcdLog>, record: Record) {
    for number in 0.. {
        let entry = format!("{name} {number:200}").into_bytes();
        let proposal = Proposal { entry: entry.clone(), expects: Vec::new(), sets: Vec::new() };
        if let Ok(Some(version)) = log.append(proposal).await {
            let mut record = record.lock().unwrap();
            record.push((Instant::now(), version, entry));
        }
        sleep(Duration::from_millis(5)).await;
    }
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
    let Some(path) = members.file(member, [".wal", ".snap", "db"].choose(&mut random).unwrap())
    else {
        return;
    };
    let bytes = std::fs::read(&path).unwrap();
    let used = bytes.iter().rposition(|byte| *byte != 0).unwrap();
    let file = File::options().write(true).open(path).unwrap();
    for _ in 0..5 {
        let at = random.random_range(0..=used);
        file.write_all_at(&[bytes[at] ^ 1 << random.random_range(0..8)], at as u64).unwrap();
    }
}
