//! One run: founding, faults under load, healing, and then the promises about recovery.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::clients::Follower;
use super::faults::Nemesis;
use super::world::{CLIENTS, PLACES, TUNING, World, ms};
use crate::MemoryDisk;
use crate::files::{Files, Found, Spares, recover};

/// A client's patience and a member's pace both follow the network, and lag behind it by this much.
const SLOWNESS_IS_FORGOTTEN_IN: Duration = Duration::from_millis(2600);

/// With these seeds, the last leader fails as soon as all have come back.
const SEEDS_WITH_A_PROMPT_BLOW: std::ops::Range<u64> = 600..900;

/// The issue of a run. Two runs that drew as many random numbers are all but surely the same.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Report {
    pub(super) violations: Vec<String>,
    pub(super) counts: BTreeMap<&'static str, u64>,
    draws: u64,
}

pub(super) fn play(seed: u64) -> Report {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_time().start_paused(true).build().unwrap().block_on(async {
        let world = World::new(seed);
        tokio::select! {
            biased;
            () = watch(&world) => {}
            outcome = tell(&world, seed) => outcome.unwrap_or_else(|violation| world.violate(violation)),
        }
        let state = std::mem::take(&mut *world.state.lock());
        Report { violations: state.violations, counts: state.counts, draws: world.draws() }
    })
}

async fn tell(world: &Arc<World>, seed: u64) -> Result<(), String> {
    let mut nemesis = Nemesis {
        kinds: super::faults::kinds_in(seed),
        world: world.clone(),
        spoiled: [None; PLACES],
        allowance: 2,
        copies: Default::default(),
    };
    // Each member that may be presumed lost uses up one of the two disks.
    match world.below(8) {
        0 => {
            (world.state.lock().presume_lost_after, nemesis.allowance) = (Some(world.span(3000)), 1)
        }
        lost @ (1 | 2) => {
            let places = nemesis.shuffled()[..lost].to_vec();
            (world.state.lock().presumed_lost, nemesis.allowance) = (places, 2 - lost);
        }
        _ => {}
    }
    for place in 0..PLACES {
        world.disk(CLIENTS + place).set_delay(ms(world.within(0..6)));
        world.start(CLIENTS + place, true);
    }
    // The founding is interrupted too.
    for _ in 0..world.below(3) {
        sleep(world.span(400)).await;
        let machine = CLIENTS + world.below(PLACES);
        world.kill(machine, true);
        world.start(machine, true);
    }
    until_all_vote(&nemesis).await?;

    let (pause_ms, folds_one_in) = (world.within(20..400), 2 << world.below(6));
    let clients =
        (0..CLIENTS).map(|machine| Follower::new(world, machine).work(pause_ms, folds_one_in));
    let clients = Vec::from_iter(clients.map(tokio::spawn));
    let gap_ms = world.within(200..2500);
    for _ in 0..world.within(4..14) {
        sleep(ms(world.within(1..gap_ms))).await;
        nemesis.strike().await;
    }
    sleep(world.span(3000)).await;

    heal(&mut nemesis);
    until_all_vote(&nemesis).await?;
    clients.iter().for_each(|client| client.abort());
    let follower = Follower::new(world, 0);
    read_everything(&follower).await?;
    // Messages that the weather delayed may still change who votes, but only for a moment.
    check_mending(&nemesis).await?;
    until_all_vote(&nemesis).await?;
    check_failover(&nemesis, &follower, SEEDS_WITH_A_PROMPT_BLOW.contains(&seed)).await?;
    read_everything(&Follower::new(world, 1)).await
}

pub(super) fn heal(nemesis: &mut Nemesis) {
    tracing::info!("all faults end");
    nemesis.correct_addresses();
    let world = &nemesis.world;
    let mut state = world.state.lock();
    (state.cuts, state.weather) = (Vec::new(), None);
    state.delays.clear();
    for machine in &state.machines {
        machine.disk.set_full(false);
        machine.disk.set_stuck(false);
    }
    drop(state);
    (0..PLACES).for_each(|place| world.start(nemesis.machine(place), false));
}

/// Waits until all five run under one roster, and none is paused.
pub(super) async fn until_all_vote(nemesis: &Nemesis) -> Result<(), String> {
    let roster_at = |place| {
        let process = nemesis.world.process(nemesis.machine(place))?;
        let status = process.member.status().filter(|status| status.is_voting())?;
        (*process.paused_until.lock() <= Instant::now()).then_some(status.running?.roster)
    };
    let began = Instant::now();
    while !(0..PLACES).all(|place| roster_at(place).is_some_and(|of| Some(of) == roster_at(0))) {
        if began.elapsed() > Duration::from_secs(30) {
            return Err("the members did not all come back".into());
        }
        sleep(ms(50)).await;
    }
    Ok(())
}

pub(super) async fn read_everything(follower: &Follower) -> Result<(), String> {
    let position = follower.append().await.ok_or("a healthy ledger took no entry")?;
    follower.pin().await.ok_or("a healthy ledger gave no pin")?;
    follower.read(position).await.ok_or("a healthy ledger could not be read".into())
}

/// What would be found on the disk after a loss of power now.
pub(super) async fn examine(disk: &MemoryDisk) -> Found {
    let disk = disk.copy();
    disk.lose_power(|| true);
    recover(&mut Files::new(Spares::new(Arc::new(disk), TUNING.file_bytes))).await.unwrap()
}

async fn check_mending(nemesis: &Nemesis) -> Result<(), String> {
    let began = Instant::now();
    for place in 0..PLACES {
        while !matches!(
            examine(&nemesis.world.disk(nemesis.machine(place))).await,
            Found::Sound(..)
        ) {
            if began.elapsed() > Duration::from_secs(60) {
                return Err(format!("the disk of m{place} was never mended"));
            }
            sleep(TUNING.scrub_every).await;
        }
    }
    Ok(())
}

/// Writes resume within half a second of the leader's death or silence, and any three members serve.
async fn check_failover(
    nemesis: &Nemesis,
    follower: &Follower,
    is_prompt: bool,
) -> Result<(), String> {
    let world = &nemesis.world;
    if !is_prompt {
        sleep(SLOWNESS_IS_FORGOTTEN_IN).await;
    }
    until_all_vote(nemesis).await?;
    read_everything(follower).await?;
    let leader = nemesis.leader().ok_or("nobody leads")?;
    let (machine, began) = (nemesis.machine(leader), Instant::now());
    // Only a blow that comes just after a slow message may take longer, by what is left of that lag.
    let last_slow = world.state.lock().last_slow_message.filter(|_| is_prompt);
    let lag = last_slow.map_or(ms(0), |at| SLOWNESS_IS_FORGOTTEN_IN.saturating_sub(began - at));
    if is_prompt {
        world.count(if lag.is_zero() { "prompt blows" } else { "blows after a slow spell" });
    }
    let how = world.below(5);
    tracing::info!("the leader m{leader} fails in way {how}");
    match how {
        0 => world.kill(machine, true),
        1 => nemesis.pause(leader, ms(20_000)),
        2 => nemesis.cut(vec![machine], ms(20_000), false),
        3 => world.disk(machine).set_stuck(true),
        _ => world.disk(machine).set_full(true),
    }
    follower.append().await.ok_or("no entry was taken after the leader failed")?;
    let waited_ms = began.elapsed().as_millis() as u64;
    world.state.lock().counts.insert("longest failover in ms", waited_ms);
    if ms(waited_ms) > ms(500) + lag {
        return Err(format!("a write waited {waited_ms} ms after the leader failed in way {how}"));
    }
    world.kill(nemesis.machine((leader + 1 + world.below(PLACES - 1)) % PLACES), true);
    read_everything(follower).await
}

/// Returns once many promises are broken. Meanwhile it checks each process that begins to run in Raft:
/// its disk must durably have all that was acknowledged before it started.
async fn watch(world: &World) {
    let (mut identities, mut epochs) = (BTreeSet::new(), BTreeSet::new());
    while world.state.lock().violations.len() < 20 {
        sleep(ms(10)).await;
        let machines = world.state.lock().machines.len();
        for machine in CLIENTS..machines {
            let Some(process) = world.process(machine) else { continue };
            let Some(status) = process.member.status() else { continue };
            let Some(running) = status.running else { continue };
            if epochs.insert(running.roster.epoch) {
                world.count("epochs");
            }
            if !identities.insert((status.identity, process.began)) {
                continue;
            }
            world.count("identities");
            let reached = match examine(&world.disk(machine)).await {
                Found::Sound(label, log) if label.is_whole => log.end().index,
                Found::Sound(..) | Found::Nothing => 0,
                Found::Damaged(..) => continue,
            };
            if reached < process.acknowledged_before
                && !world.state.lock().flipped.contains(&machine)
            {
                world.violate(format!("m{} votes before it has caught up", status.place));
            }
        }
    }
}
