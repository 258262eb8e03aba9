//! Real members in this process, on disks in memory, with links at which a test can hold calls up.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use skyweave_consensus::{
    Client, Failure, Link, Member, MemoryDisk, Reply, Request, Settings, Tuning,
};
use skyweave_ledger::ReplicatedLog;
use tokio::sync::{Notify, watch};
use tokio::task::AbortHandle;
use tokio::time::sleep;

static SEEDS: AtomicU64 = AtomicU64::new(1);

type Processes = Mutex<Vec<Option<(Arc<Member>, AbortHandle)>>>;

pub(crate) struct Members {
    processes: Arc<Processes>,
    pub(crate) disks: Vec<MemoryDisk>,
    /// Counts the calls that members make to one another.
    pub(crate) between: Arc<Gate>,
}

impl Members {
    pub(crate) async fn start(count: usize) -> Self {
        let processes = Arc::new(Mutex::new(vec![None; count]));
        let disks = (0..count).map(|_| MemoryDisk::default()).collect();
        let members = Self { processes, disks, between: Gate::new(count) };
        members.restart_all().await;
        members
    }

    /// Starts those that are not running, and waits until all vote.
    pub(crate) async fn restart_all(&self) {
        let places = 0..self.disks.len();
        places.clone().for_each(|place| self.restart(place));
        while !places.clone().all(|of| self.member(of).status().is_some_and(|it| it.is_voting())) {
            sleep(Duration::from_millis(10)).await;
        }
    }

    pub(crate) fn restart(&self, place: usize) {
        let places = Vec::from_iter(0..self.disks.len());
        let settings = Settings {
            names: places.iter().map(|place| format!("m{place}")).collect(),
            place,
            machine: 0,
            may_found: true,
            presumed_lost: Vec::new(),
            presume_lost_after: None,
            seed: SEEDS.fetch_add(1, Relaxed).into(),
            heritage: None,
            tuning: Tuning::default(),
        };
        let (links, disk) = (self.links(&places, &self.between), self.disks[place].clone());
        self.processes.lock()[place].get_or_insert_with(|| {
            let member = Member::new(settings, links, Arc::new(disk));
            (member.clone(), tokio::spawn(async move { member.run().await }).abort_handle())
        });
    }

    pub(crate) fn kill(&self, place: usize) {
        self.processes.lock()[place].take().into_iter().for_each(|(_, task)| task.abort());
    }

    /// Stops them all, and starts them on these disks.
    pub(crate) async fn restart_on(&mut self, disks: Vec<MemoryDisk>) {
        (0..disks.len()).for_each(|place| self.kill(place));
        self.disks = disks;
        self.restart_all().await;
    }

    pub(crate) fn member(&self, place: usize) -> Arc<Member> {
        self.processes.lock()[place].clone().unwrap().0
    }

    pub(crate) fn leader(&self) -> usize {
        let leads = |place: &usize| self.member(*place).status().unwrap().is_leader();
        (0..self.disks.len()).find(leads).unwrap()
    }

    /// A new handle on all the members, and the gate that its calls pass.
    pub(crate) fn log(&self) -> (Arc<ReplicatedLog>, Arc<Gate>) {
        self.log_at(&Vec::from_iter(0..self.disks.len()))
    }

    /// The same on some of them, of which it asks the first first.
    pub(crate) fn log_at(&self, places: &[usize]) -> (Arc<ReplicatedLog>, Arc<Gate>) {
        let gate = Gate::new(self.disks.len());
        let identity = u128::from(SEEDS.fetch_add(1, Relaxed)) * places.len() as u128;
        (Arc::new(Client::new(self.links(places, &gate), identity, Tuning::default()).into()), gate)
    }

    fn links(&self, places: &[usize], gate: &Arc<Gate>) -> Vec<Arc<dyn Link>> {
        let link = |&place: &usize| Wire {
            processes: Arc::downgrade(&self.processes),
            place,
            name: format!("m{place}"),
            gate: gate.clone(),
        };
        places.iter().map(|place| Arc::new(link(place)) as _).collect()
    }
}

pub(crate) struct Gate {
    pub(crate) calls: AtomicUsize,
    /// The size of all the answers of each member.
    pub(crate) answered_bytes: Mutex<Vec<usize>>,
    /// How long requests take to reach each member, and its answers to come back.
    pub(crate) delays: Mutex<Vec<(Duration, Duration)>>,
    /// How many more times a request may go in or an answer come out.
    passes: Mutex<usize>,
    is_holding: watch::Sender<bool>,
    /// Is told when a request has reached a member.
    pub(crate) arrived: Notify,
}

impl Gate {
    fn new(count: usize) -> Arc<Self> {
        Arc::new(Self {
            calls: AtomicUsize::default(),
            answered_bytes: Mutex::new(vec![0; count]),
            delays: Mutex::new(vec![Default::default(); count]),
            passes: Mutex::new(usize::MAX),
            is_holding: watch::Sender::new(false),
            arrived: Notify::new(),
        })
    }

    /// Runs `call` for so many `passes`, and returns its result if that was enough.
    pub(crate) async fn run<T>(&self, passes: usize, call: impl Future<Output = T>) -> Option<T> {
        self.is_holding.send_replace(false);
        *self.passes.lock() = passes;
        let mut is_holding = self.is_holding.subscribe();
        let result = tokio::select! {
            biased;
            result = call => Some(result),
            _ = is_holding.wait_for(|is_holding| *is_holding) => None,
        };
        *self.passes.lock() = usize::MAX;
        result
    }

    async fn pass(&self, delay: Duration) {
        let passes = *self.passes.lock();
        if passes == 0 {
            self.is_holding.send_replace(true);
            // What is held is lost, so the call can only go on by sending another copy.
            std::future::pending::<()>().await;
        }
        *self.passes.lock() = passes - 1;
        if !delay.is_zero() {
            sleep(delay).await;
        }
    }
}

struct Wire {
    processes: Weak<Processes>,
    place: usize,
    name: String,
    gate: Arc<Gate>,
}

impl Wire {
    fn member(&self) -> Option<Arc<Member>> {
        Some(self.processes.upgrade()?.lock()[self.place].clone()?.0)
    }
}

#[async_trait]
impl Link for Wire {
    fn name(&self) -> &str {
        &self.name
    }

    async fn call(&self, request: &Request) -> Reply {
        let member = self.member().ok_or(Failure::Refused("connection refused".into()))?;
        let (gate, request, place) = (self.gate.clone(), request.clone(), self.place);
        let (there, back) = gate.delays.lock()[self.place];
        gate.calls.fetch_add(1, Relaxed);
        // The request goes on, even if its caller gives up.
        let exchange = tokio::spawn(async move {
            gate.pass(there).await;
            gate.arrived.notify_waiters();
            let reply = member.answer(request).await;
            gate.answered_bytes.lock()[place] += skyweave_encoding::to_bytes(&reply).unwrap().len();
            gate.pass(back).await;
            reply
        });
        exchange.await.unwrap_or(Err(Failure::Lost("the test has ended".into())))
    }

    fn send(&self, request: Request) {
        if let Some(member) = self.member() {
            let delay = self.gate.delays.lock()[self.place].0;
            tokio::spawn(async move {
                if !delay.is_zero() {
                    sleep(delay).await;
                }
                member.receive(request);
            });
        }
    }
}
