//! The processes: starting the production code in them, killing them, and letting time pass.

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::Arc;

use futures::FutureExt;
use skyweave_gateway::{Gateway, Settings};
use skyweave_ledger::Ledger;
use skyweave_node::StorageNode;
use skyweave_runtime::Workers;
use skyweave_store::{Scratch, Store};

use crate::Bug;
use crate::checkers::Promise;
use crate::disks::has_lost_power;
use crate::holdups::Waylaid;
use crate::process::Process;
use crate::setup::{CLIENTS, Host};
use crate::world::{Ambush, World};
use crate::{ledger, links};

type Deed = Box<dyn FnOnce(&mut Cluster)>;

pub(crate) struct Cluster {
    pub(crate) world: Arc<World>,
    pub(crate) processes: BTreeMap<Host, Process>,
    /// What is to be done when, in the order in which it was planned.
    agenda: BTreeMap<u64, Vec<Deed>>,
}

impl Cluster {
    pub(crate) fn new(world: Arc<World>) -> Self {
        let hosts = world.setup.servers().into_iter().chain((0..CLIENTS).map(Host::Client));
        let mut cluster = Self { world, processes: BTreeMap::new(), agenda: BTreeMap::new() };
        hosts.for_each(|host| cluster.start(host));
        cluster
    }

    pub(crate) fn now_ms(&self) -> u64 {
        self.world.trace.now_ms()
    }

    /// Starts a process, unless it is running.
    pub(crate) fn start(&mut self, host: Host) {
        if self.processes.contains_key(&host) {
            return;
        }
        let (world, name) = (&self.world, host.to_string());
        let (connect, scratch) = (links::to_nodes(world, host), Scratch::in_memory());
        let main = match host {
            Host::Node(number) => {
                let disk = world.disks.lock().bays[number].mounted();
                let store = Store::on(Arc::new(disk.clone())).expect("a working disk opens");
                let rack = format!("rack{}", world.setup.rack(host));
                let node = StorageNode::new(
                    &name,
                    &rack,
                    store.into(),
                    scratch,
                    Workers::inline(),
                    connect,
                    world.setup.settings.direct.clone().map(|direct| direct.seal),
                );
                world.nodes.lock().insert(number, (node.clone(), disk));
                node.keep_house().boxed()
            }
            Host::Gateway(number) => {
                let log = Waylaid { world: world.clone(), log: ledger::log(world, host) };
                let ledger = Ledger::new(Arc::new(log));
                let mut settings = Settings { name, ..world.setup.settings.clone() };
                settings.accepts_weaker_promise |= world.bug == Some(Bug::AssumesWeakerPromise);
                let gateway = Gateway::new(ledger, connect, scratch, Workers::inline(), settings);
                let its_world = world.clone();
                gateway.simulate_clock(move || its_world.clock_of(host));
                world.gateways.lock().insert(number, gateway.clone());
                gateway.keep_watch().boxed()
            }
            Host::Member(place) => ledger::start(world, place),
            Host::Client(_) => pending().boxed(),
        };
        tracing::info!("{host} starts");
        world.network.lock().silent.remove(&host);
        let process = Process::start(host, self.now_ms(), world.setup.is_punctual, main);
        self.processes.insert(host, process);
    }

    /// Kills a process. Unsynced writes are at stake only if the machine `loses_power`.
    pub(crate) fn crash(&mut self, host: Host, loses_power: bool) {
        let world = &self.world;
        world.network.lock().silent.insert(host);
        drop(self.processes.remove(&host));
        match host {
            Host::Node(number) => {
                let _node = world.nodes.lock().remove(&number);
                world.disks.lock().bays[number].stop(loses_power, &world.dice);
            }
            Host::Gateway(number) => drop(world.gateways.lock().remove(&number)),
            Host::Member(place) => {
                let machine = &mut world.ledger.lock()[place];
                machine.member = None;
                if loses_power {
                    machine.disk.lose_power(|| world.dice.one_in(2));
                }
            }
            Host::Client(_) => {}
        }
    }

    pub(crate) fn after(&mut self, delay_ms: u64, deed: impl FnOnce(&mut Self) + 'static) {
        self.agenda.entry(self.now_ms() + delay_ms).or_default().push(Box::new(deed));
    }

    /// Whether something that was planned, such as the end of a fault, is still to come.
    pub(crate) fn has_plans(&self) -> bool {
        !self.agenda.is_empty()
    }

    pub(crate) fn spawn(&mut self, host: Host, task: impl Future<Output = ()> + Send + 'static) {
        let now_ms = self.now_ms();
        if let Some(process) = self.processes.get_mut(&host) {
            process.deliver(now_ms, Box::new(|| drop(tokio::spawn(task))));
        }
    }

    /// Lets time pass, unless a promise is broken first.
    pub(crate) fn run_for(&mut self, span_ms: u64) {
        let (world, end_ms) = (self.world.clone(), self.now_ms() + span_ms);
        while !world.trace.has_violation() {
            let others = [world.network.lock().next_due_ms()].into_iter();
            let others = others.chain(self.agenda.keys().next().copied());
            let due = self.processes.values().map(|process| process.due_ms).chain(others);
            let Some(now_ms) = due.min().filter(|&due_ms| due_ms <= end_ms) else { break };
            world.trace.advance_to(now_ms);
            self.agenda.remove(&now_ms).into_iter().flatten().for_each(|deed| deed(self));
            while let Some((to, delivery)) = world.receive() {
                if let Some(process) = self.processes.get_mut(&to) {
                    process.deliver(now_ms, delivery);
                }
            }
            let due = self.processes.iter().filter(|(_, process)| process.due_ms <= now_ms);
            due.map(|(host, _)| *host).collect::<Vec<_>>().into_iter().for_each(|of| self.step(of));
        }
        world.trace.advance_to(end_ms);
    }

    fn step(&mut self, host: Host) {
        let (world, now_ms) = (self.world.clone(), self.now_ms());
        let Some(process) = self.processes.get_mut(&host) else { return };
        if process.paused_until_ms == now_ms {
            world.network.lock().silent.remove(&host);
        }
        tracing::info_span!("on", %host).in_scope(|| process.step(now_ms));
        if process.has_ended() {
            world.trace.violate(Promise::Composure, format_args!("{host} panicked"));
        }
        if let Host::Member(place) = host {
            ledger::follow(&world, place);
        }
        if let Host::Node(number) = host
            && has_lost_power(&world.nodes.lock()[&number].1)
        {
            world.trace.note("power cuts in mid-write", host);
            self.take_down(host, true, world.dice.of_any_scale(100..10_000));
        }
        let ambush = *world.ambush.lock();
        if let Ambush::Sprung(victim) = ambush {
            *world.ambush.lock() = Ambush::None;
            self.ambush(victim);
        }
    }
}

impl Drop for Cluster {
    /// Processes and messages hold the world, and it holds them.
    fn drop(&mut self) {
        self.world.network.lock().silent.extend(self.processes.keys());
        self.processes.clear();
        self.world.nodes.lock().clear();
        self.world.gateways.lock().clear();
        *self.world.ledger.lock() = Default::default();
        self.world.reset_connections(|_| true);
    }
}
