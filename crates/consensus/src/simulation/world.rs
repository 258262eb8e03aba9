//! Machines, their processes, and a network that delays, loses, doubles and misdirects.

use std::collections::{BTreeMap, VecDeque};
use std::future::{pending, poll_fn};
use std::ops::Range;
use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::clients::History;
use crate::protocol::{Answer, Said};
use crate::{Failure, Heritage, Link, Member, MemoryDisk, Reply, Request, Settings, Tuning};

pub(super) const PLACES: usize = 5;
/// The first machines are the clients'.
pub(super) const CLIENTS: usize = 3;

pub(super) const TUNING: Tuning = Tuning {
    tick: Duration::from_millis(20),
    file_bytes: 4096,
    piece_bytes: 512,
    scrub_every: Duration::from_millis(300),
};

pub(super) fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub(super) struct World {
    seed: u64,
    pub(super) state: Mutex<State>,
    pub(super) history: Mutex<History>,
    draws: Mutex<u64>,
}

#[derive(Default)]
pub(super) struct State {
    pub(super) machines: Vec<Machine>,
    /// The machine that each place ought to lead to.
    pub(super) current: [usize; PLACES],
    /// Until each time, nothing gets from the first machines to the second.
    pub(super) cuts: Vec<(Instant, Vec<usize>, Vec<usize>)>,
    /// Until this time, one message in so many is lost, as many are very late, and as many double.
    pub(super) weather: Option<(Instant, u64)>,
    /// How late every message to or from each of these machines is.
    pub(super) delays: BTreeMap<usize, Duration>,
    /// When a message last arrived that had taken longer than a tick.
    pub(super) last_slow_message: Option<Instant>,
    /// Whether all the machines look alike to their members.
    pub(super) are_clones: bool,
    /// Whether bits flip in each entry that a returning member is given.
    pub(super) damages_copies: bool,
    pub(super) presumed_lost: Vec<usize>,
    pub(super) presume_lost_after: Option<Duration>,
    /// The machines whose disks have been damaged under a running member.
    pub(super) flipped: Vec<usize>,
    pub(super) violations: Vec<String>,
    pub(super) counts: BTreeMap<&'static str, u64>,
}

#[derive(Default)]
pub(super) struct Machine {
    pub(super) place: usize,
    pub(super) disk: MemoryDisk,
    pub(super) heritage: Option<Arc<dyn Heritage>>,
    pub(super) process: Option<Arc<Process>>,
    /// The machine that it finds at each place's address.
    pub(super) addresses: [usize; PLACES],
}

pub(super) struct Process {
    pub(super) member: Arc<Member>,
    /// The newest position that had been acknowledged when it started.
    pub(super) acknowledged_before: u64,
    pub(super) began: Instant,
    pub(super) paused_until: Mutex<Instant>,
    /// The last messages that it was sent.
    heard: Mutex<VecDeque<Request>>,
    is_dead: AtomicBool,
    died: Notify,
}

impl Process {
    /// Has it hear its last messages again, a moment after it next runs.
    pub(super) fn echo(self: Arc<Self>, world: Arc<World>) {
        let echoes = self.heard.lock().clone();
        tokio::spawn(async move {
            let echo = async {
                sleep(ms(2)).await;
                echoes.into_iter().rev().for_each(|request| self.member.receive(request));
            };
            self.run(&world, echo).await
        });
    }

    /// Does some of its work, but not while it is paused, and only until it is killed.
    async fn run<T>(&self, world: &World, work: impl Future<Output = T>) -> Option<T> {
        let mut work = pin!(AssertUnwindSafe(work).catch_unwind());
        let (mut died, mut pause) = (pin!(self.died.notified()), None);
        let outcome = poll_fn(|context| {
            if self.is_dead.load(Relaxed) || died.as_mut().poll(context).is_ready() {
                return Poll::Ready(None);
            }
            let until = *self.paused_until.lock();
            if until > Instant::now() {
                std::task::ready!(
                    pause.insert(Box::pin(sleep_until(until))).as_mut().poll(context)
                );
            }
            work.as_mut().poll(context).map(Some)
        });
        outcome.await?.inspect_err(|_| world.violate("a member panicked".into())).ok()
    }
}

impl World {
    pub(super) fn new(seed: u64) -> Arc<Self> {
        let current = std::array::from_fn(|place| CLIENTS + place);
        let machine = |number: usize| Machine {
            place: number.saturating_sub(CLIENTS),
            addresses: current,
            ..Machine::default()
        };
        let machines = (0..CLIENTS + PLACES).map(machine).collect();
        let state = Mutex::new(State { machines, current, ..State::default() });
        BEGAN.set(Some(Instant::now()));
        Arc::new(Self { seed, state, history: Mutex::default(), draws: Mutex::default() })
    }

    pub(super) fn within(&self, range: Range<u64>) -> u64 {
        let mut draws = self.draws.lock();
        *draws += 1;
        range.start + xxh3_64_with_seed(&draws.to_le_bytes(), self.seed) % (range.end - range.start)
    }

    pub(super) fn below(&self, count: usize) -> usize {
        self.within(0..count as u64) as usize
    }

    pub(super) fn one_in(&self, count: u64) -> bool {
        self.within(0..count) == 0
    }

    /// A time of up to `most_ms`, which is as likely to be short as long.
    pub(super) fn span(&self, most_ms: u64) -> Duration {
        ms(1 + self.within(0..(most_ms >> self.within(0..7)).max(1)))
    }

    pub(super) fn draws(&self) -> u64 {
        *self.draws.lock()
    }

    pub(super) fn violate(&self, violation: String) {
        tracing::error!("{violation}");
        self.state.lock().violations.push(violation);
    }

    pub(super) fn count(&self, what: &'static str) {
        *self.state.lock().counts.entry(what).or_default() += 1;
    }

    pub(super) fn process(&self, machine: usize) -> Option<Arc<Process>> {
        self.state.lock().machines[machine].process.clone()
    }

    pub(super) fn disk(&self, machine: usize) -> MemoryDisk {
        self.state.lock().machines[machine].disk.clone()
    }

    pub(super) fn links(self: &Arc<Self>, from: usize) -> Vec<Arc<dyn Link>> {
        let link =
            |place| Wire { world: Arc::downgrade(self), from, place, name: format!("m{place}") };
        (0..PLACES).map(|place| Arc::new(link(place)) as _).collect()
    }

    /// Starts the machine's process, unless it is running.
    pub(super) fn start(self: &Arc<Self>, machine: usize, may_found: bool) {
        let (seed, links) = (self.within(0..u64::MAX).into(), self.links(machine));
        let state = &mut *self.state.lock();
        let Machine { place, ref disk, ref heritage, process: ref mut slot @ None, .. } =
            state.machines[machine]
        else {
            return;
        };
        tracing::info!("machine {machine} starts as m{place}");
        let settings = Settings {
            names: (0..PLACES).map(|place| format!("m{place}")).collect(),
            place,
            machine: if state.are_clones { 0 } else { machine as u64 },
            may_found,
            presumed_lost: state.presumed_lost.clone(),
            presume_lost_after: state.presume_lost_after,
            seed,
            heritage: heritage.clone(),
            tuning: TUNING,
        };
        let process = Arc::new(Process {
            member: Member::new(settings, links, Arc::new(disk.clone())),
            acknowledged_before: self.history.lock().newest_acknowledged(),
            began: Instant::now(),
            paused_until: Instant::now().into(),
            heard: Mutex::default(),
            is_dead: false.into(),
            died: Notify::new(),
        });
        *slot = Some(process.clone());
        let world = self.clone();
        tokio::spawn(async move {
            if let Some(cause) = process.run(&world, process.member.run()).await {
                world.violate(format!("m{place} ended: {cause}"));
            }
        });
    }

    pub(super) fn kill(&self, machine: usize, loses_power: bool) {
        let process = self.state.lock().machines[machine].process.take();
        if let Some(process) = process {
            tracing::info!(loses_power, "machine {machine} is killed");
            process.is_dead.store(true, Relaxed);
            process.died.notify_waiters();
        }
        if loses_power {
            let odds = self.within(1..4);
            self.disk(machine).lose_power(|| self.one_in(odds));
        }
    }

    fn is_unlucky(&self) -> bool {
        let weather = self.state.lock().weather.filter(|(until, _)| Instant::now() < *until);
        weather.is_some_and(|(_, odds)| self.one_in(odds))
    }

    /// Takes as long as a message does, and says whether it arrives. Some outlast a cut, as under TCP.
    async fn travel(&self, from: usize, to: usize) -> bool {
        let sent = Instant::now();
        let delay_of = |machine| self.state.lock().delays.get(&machine).copied();
        let delay = delay_of(from).max(delay_of(to)).unwrap_or_default();
        let chance = if self.is_unlucky() { self.span(6000) } else { ms(self.within(0..3)) };
        sleep(delay + chance).await;
        loop {
            let cut = {
                let (state, now) = (self.state.lock(), Instant::now());
                let mut cuts = state.cuts.iter();
                cuts.find(|cut| now < cut.0 && cut.1.contains(&from) && cut.2.contains(&to))
                    .map(|cut| cut.0)
            };
            match cut {
                None => {
                    if sent.elapsed() > TUNING.tick {
                        self.state.lock().last_slow_message = Some(Instant::now());
                    }
                    return !self.is_unlucky();
                }
                Some(_) if !self.one_in(3) => return false,
                Some(until) => sleep_until(until + ms(self.within(0..20))).await,
            }
        }
    }
}

/// The way from one machine to whichever it finds at a place's address.
struct Wire {
    world: Weak<World>,
    from: usize,
    place: usize,
    name: String,
}

impl Wire {
    fn ends(&self) -> (Arc<World>, usize, Option<Arc<Process>>) {
        let world = self.world.upgrade().unwrap();
        let to = world.state.lock().machines[self.from].addresses[self.place];
        let process = world.process(to);
        (world, to, process)
    }
}

#[async_trait]
impl Link for Wire {
    fn name(&self) -> &str {
        &self.name
    }

    async fn call(&self, request: &Request) -> Reply {
        let (world, to, process) = self.ends();
        let Some(process) = process else {
            sleep(if world.one_in(4) { world.span(1000) } else { ms(1) }).await;
            return Err(Failure::Refused("connection refused".into()));
        };
        let (from, request, inner) = (self.from, request.clone(), world.clone());
        // The request goes on, even if its caller gives up.
        let exchange = tokio::spawn(async move {
            inner.travel(from, to).await.then_some(())?;
            let mut reply = process.run(&inner, process.member.answer(request)).await?;
            if let Ok(Answer(Said::Copy(copy))) = &mut reply
                && inner.state.lock().damages_copies
            {
                for slot in &mut copy.slots {
                    slot.data = slot.data.iter().map(|byte| byte ^ 1).collect();
                }
            }
            inner.travel(to, from).await.then_some(reply)
        });
        match exchange.await {
            Ok(Some(reply)) => reply,
            _ if world.one_in(4) => pending().await,
            _ => {
                sleep(world.span(3000)).await;
                Err(Failure::Lost("connection reset".into()))
            }
        }
    }

    fn send(&self, request: Request) {
        let (world, to, Some(process)) = self.ends() else { return };
        let mut heard = process.heard.lock();
        heard.push_front(request.clone());
        heard.truncate(48);
        for _ in 0..1 + u8::from(world.is_unlucky()) {
            let (from, world, process, request) =
                (self.from, world.clone(), process.clone(), request.clone());
            tokio::spawn(async move {
                if world.travel(from, to).await {
                    process.run(&world, async { process.member.receive(request) }).await;
                }
            });
        }
    }
}

thread_local! {
    static BEGAN: std::cell::Cell<Option<Instant>> = const { std::cell::Cell::new(None) };
}

/// Stamps a replay's lines with the simulated time.
pub(super) struct Clock;

impl tracing_subscriber::fmt::time::FormatTime for Clock {
    fn format_time(
        &self,
        out: &mut tracing_subscriber::fmt::format::Writer<'_>,
    ) -> std::fmt::Result {
        write!(out, "{:6}", BEGAN.get().map_or(0, |began| began.elapsed().as_millis()))
    }
}
