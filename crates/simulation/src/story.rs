//! The course of a run: work under faults, then calm, in which the cluster must put itself right.

use std::sync::Arc;

use parking_lot::Mutex;
use skyweave_ledger::Position;

use crate::Bug;
use crate::checkers::{Promise, collection, durability, healing};
use crate::cluster::Cluster;
use crate::disks::Bay;
use crate::faults::{FAULTS, Fault};
use crate::holdups::{Holdup, Kind};
use crate::setup::{CLIENTS, Host, LEDGER_MEMBERS, Scenario, node_called};
use crate::stars::Stars;
use crate::workload::Client;
use crate::world::{Ambush, World};

const INSPECT_EVERY_MS: u64 = 3000;

/// Some node must have heard of an entry within this long.
const HEARING_MS: u64 = 5000;

/// How long the ledger is down while an old copy is put in its place.
const RESTORING_MS: u64 = 5000;

/// Many times what healing takes, so that only a cluster which is stuck runs out of it.
const TIME_TO_HEAL_MS: u64 = 400_000;

/// How long a holdup waits for its entry, and then for good health after each harm.
const HOLDUP_PATIENCE_MS: u64 = 25_000;

pub(crate) struct Story {
    world: Arc<World>,
    cluster: Cluster,
    clients: Vec<Arc<Client>>,
    inspected_ms: u64,
}

impl Story {
    pub(crate) fn tell(world: &Arc<World>) {
        world.trace.note("runs", format_args!("{:?}", world.setup));
        let stars = Arc::new(Stars::draw(&world.dice, world.setup.settings.tiling));
        let clients = (0..CLIENTS).map(|at| Client::new(world, Host::Client(at), stars.clone()));
        let (clients, cluster) = (clients.collect(), Cluster::new(world.clone()));
        let mut story = Self { world: world.clone(), cluster, clients, inspected_ms: 0 };
        let working_ms = world.setup.working_ms;
        match world.setup.scenario {
            Scenario::Calm => story.work(working_ms, &[]),
            Scenario::Blips => story.work_through_blips(working_ms),
            Scenario::Rollback => return story.roll_back(working_ms),
            Scenario::ShortOfRacks => return story.work(working_ms, &[]),
            Scenario::Storm | Scenario::Ruin => {
                let kind = (world.has_overtaking || world.dice.one_in(6)).then(|| {
                    world.dice.pick(&[Kind::Commit, Kind::Merge, Kind::Group, Kind::Flush])
                });
                if let Some(kind) = world.bug.and_then(Bug::forgets_when).or(kind) {
                    story.hold_up(kind);
                }
                let faults: Vec<_> = FAULTS.into_iter().filter(|_| world.dice.one_in(2)).collect();
                story.work(working_ms, &faults);
            }
        }
        *world.ambush.lock() = Ambush::None;
        story.wait_for(|story| story.is_busy().then(|| "calls or faults do not end".into()));
        if world.setup.scenario == Scenario::Ruin {
            story.pass(2 * world.setup.lease_ms());
            story.ask(|client| async move { drop(client.read_everything(true).await) });
        } else {
            story.heal();
        }
    }

    fn work(&mut self, span_ms: u64, faults: &[Fault]) {
        let (world, end_ms) = (self.world.clone(), self.cluster.now_ms() + span_ms);
        let (dice, calls_per_fault) = (&world.dice, world.dice.pick(&[3, 6, 12]));
        while self.cluster.now_ms() < end_ms && !world.trace.has_violation() {
            dice.pick(&self.clients).act(&mut self.cluster);
            if dice.one_in(2) {
                dice.pick(&self.clients).study(&mut self.cluster);
            }
            if dice.one_in(12) {
                dice.pick(&self.clients).burst(&mut self.cluster);
            }
            if world.has_followers && dice.one_in(4) {
                let follow = |client: Arc<Client>| async move { client.follow().await };
                dice.pick(&self.clients).begin(&mut self.cluster, follow);
            }
            if world.has_retention && dice.one_in(3) {
                let act =
                    |client: Arc<Client>| async move { client.retain_or_ask_the_time().await };
                dice.pick(&self.clients).begin(&mut self.cluster, act);
            }
            if world.has_revisions && dice.one_in(12) {
                dice.pick(&self.clients).revise(&mut self.cluster);
            }
            if world.has_withdrawals && dice.one_in(3) {
                let change = |client: Arc<Client>| async move { client.change_rows().await };
                dice.pick(&self.clients).begin(&mut self.cluster, change);
            }
            if world.has_survey && dice.one_in(3) {
                let edit = |client: Arc<Client>| async move { client.edit_objects().await };
                dice.pick(&self.clients).begin(&mut self.cluster, edit);
            }
            if world.has_wrong_rack && !faults.is_empty() && dice.one_in(25) {
                self.cluster.cut_off_wrong_clocks(dice.within(8000..25_000));
            }
            if !faults.is_empty() && dice.one_in(calls_per_fault) {
                // A call takes some tens of milliseconds, so this strikes in the midst of one.
                self.pass(dice.within(0..50));
                dice.pick(faults)(
                    &mut self.cluster,
                    dice.of_any_scale(400..4 * world.setup.lease_ms()),
                );
            }
            self.pass(dice.of_any_scale(4..4000));
        }
    }

    fn work_through_blips(&mut self, span_ms: u64) {
        let world = self.world.clone();
        let longest_ms = world.setup.settings.upkeep.repair_after.as_millis() as u64 / 3;
        while self.cluster.now_ms() < span_ms && !world.trace.has_violation() {
            self.work(8000, &[]);
            let node = Host::Node(world.dice.within(0..world.setup.nodes));
            let down_ms = world.dice.within(100..longest_ms);
            world.trace.note("short outages", format_args!("{node} for {down_ms} ms"));
            self.cluster.take_down(node, true, down_ms);
            self.work(down_ms, &[]);
        }
    }

    /// See [`holdups`](crate::holdups).
    fn hold_up(&mut self, kind: Kind) {
        let world = self.world.clone();
        self.work(6000, &[]);
        let copy = |bay: &Bay| bay.disk.after_power_loss(false);
        let old: Vec<_> = world.disks.lock().bays.iter().map(copy).collect();
        *world.holdup.lock() = Holdup::Set(kind);
        self.until(|| *world.holdup.lock() != Holdup::Set(kind), |story| story.work(1, &[]));
        let holdup = world.holdup.lock().clone();
        if let Holdup::Holding(holders, _) = holdup {
            let what = match kind {
                Kind::Commit => "commits held up",
                Kind::Merge => "merges held up",
                Kind::Group => "groups held up",
                Kind::Flush => "flushes held up",
            };
            world.trace.note(what, format_args!("{holders:?}"));
            for holder in holders {
                let node = node_called(&world.history.lock().state.members.get(holder.node).name);
                self.cluster.roll_back_disk(node, &old[node]);
                self.until(|| world.disks.lock().harmed.is_empty(), Self::ask_after_health);
            }
        }
        *world.holdup.lock() = Holdup::None;
        self.pass(1000);
    }

    fn ask_after_health(&mut self) {
        let ask = |client: Arc<Client>| async move { drop(client.ask_health().await) };
        self.clients[0].begin(&mut self.cluster, ask);
        self.pass(1000);
    }

    /// Takes one `step` after another until something `is_so`, or for as long as a holdup waits.
    fn until(&mut self, is_so: impl Fn() -> bool, step: impl Fn(&mut Self)) {
        let end_ms = self.cluster.now_ms() + HOLDUP_PATIENCE_MS;
        while !is_so() && self.cluster.now_ms() < end_ms && !self.world.trace.has_violation() {
            step(self);
        }
    }

    /// Puts an old copy of the ledger on all its members, under gateways that may or may not restart.
    fn roll_back(&mut self, span_ms: u64) {
        let world = self.world.clone();
        self.work(span_ms / 2, &[]);
        let old = world.ledger.lock().each_ref().map(|machine| machine.disk.copy());
        // Entries that were still on their way are in the copy too.
        let members = world.ledger.lock().each_ref().map(|machine| machine.member.clone());
        let last_kept =
            Position(members.iter().flatten().map(|of| of.last_index()).max().unwrap_or(0));
        let lost_ms = world.dice.within(5000..15_000);
        if world.dice.one_in(2) {
            // This gateway never hears of the entries that are lost.
            let absence_ms = lost_ms + HEARING_MS + RESTORING_MS + world.dice.within(4000..10_000);
            self.cluster.isolate(Host::Gateway(0), absence_ms);
        }
        self.work(lost_ms, &[]);
        // A loss that no node has heard of cannot be noticed, and an idle spell loses nothing.
        while world.history.lock().state.position <= last_kept && !world.trace.has_violation() {
            self.work(1000, &[]);
        }
        self.work(HEARING_MS, &[]);
        let has_heard = world.disks.lock().highest_position() > last_kept.0;
        assert!(has_heard || world.trace.has_violation(), "no node heard of the ledger's progress");
        world.trace.note("rollbacks", last_kept);
        for member in 0..LEDGER_MEMBERS {
            self.cluster.take_down(Host::Member(member), true, RESTORING_MS);
        }
        world.reset_connections(|to| matches!(to, Host::Member(_)));
        for (machine, old) in world.ledger.lock().iter_mut().zip(old) {
            (machine.disk, machine.member) = (old, None);
        }
        world.history.lock().last_kept = Some(last_kept);
        world.history.lock().rolled_back_ms = Some(self.cluster.now_ms());
        for gateway in (1..world.setup.gateways).filter(|_| !world.dice.one_in(3)) {
            self.cluster.take_down(Host::Gateway(gateway), true, world.dice.within(1..5000));
        }
        self.work(RESTORING_MS + 15_000, &[]);
        // A gateway's first moments are when it knows least.
        for _ in 0..5 {
            self.work(3000, &[]);
            let gateway = Host::Gateway(world.dice.within(0..world.setup.gateways));
            self.cluster.take_down(gateway, true, 1);
        }
    }

    fn heal(&mut self) {
        let (world, calm_ms) = (self.world.clone(), self.cluster.now_ms());
        self.wait_for(|story| {
            healing::unfinished(&story.world).or_else(|| {
                let health = story.ask(|client| async move { client.ask_health().await })?;
                (!health.as_ref().is_ok_and(|of| of.is_healthy())).then(|| format!("{health:?}"))
            })
        });
        world.trace.count("seconds to heal", (self.cluster.now_ms() - calm_ms) as usize / 1000);

        let (rack, one_more) =
            (world.dice.within(0..world.setup.racks), world.dice.within(0..world.setup.nodes));
        let is_lost =
            |&node: &usize| node == one_more || world.setup.rack(Host::Node(node)) == rack;
        (0..world.setup.nodes)
            .filter(is_lost)
            .for_each(|of| self.cluster.crash(Host::Node(of), true));
        if let Some(Err(error)) =
            self.ask(|client| async move { client.read_everything(false).await })
        {
            world
                .trace
                .violate(Promise::Durability, format_args!("without a rack and a node, {error}"));
        }
    }

    /// Lets time pass until nothing is `unfinished`.
    fn wait_for(&mut self, unfinished: impl Fn(&mut Self) -> Option<String>) {
        let deadline_ms = self.cluster.now_ms() + TIME_TO_HEAL_MS;
        while !self.world.trace.has_violation()
            && let Some(what) = unfinished(self)
        {
            if self.cluster.now_ms() > deadline_ms {
                self.world.trace.violate(Promise::Healing, what);
            }
            self.pass(INSPECT_EVERY_MS);
        }
    }

    /// The result of one call, unless a promise is broken first.
    fn ask<T: Send + 'static, Call: Future<Output = T> + Send + 'static>(
        &mut self,
        call: impl FnOnce(Arc<Client>) -> Call,
    ) -> Option<T> {
        let result = Arc::new(Mutex::new(None));
        self.clients[0].begin(&mut self.cluster, |client| {
            let (call, result) = (call(client), result.clone());
            async move { *result.lock() = Some(call.await) }
        });
        while self.clients[0].is_busy() && !self.world.trace.has_violation() {
            self.pass(100);
        }
        result.lock().take()
    }

    fn is_busy(&self) -> bool {
        self.cluster.has_plans() || self.clients.iter().any(Client::is_busy)
    }

    fn pass(&mut self, span_ms: u64) {
        self.cluster.run_for(span_ms);
        if self.cluster.now_ms() >= self.inspected_ms + INSPECT_EVERY_MS {
            self.inspected_ms = self.cluster.now_ms();
            durability::inspect(&self.world);
            collection::inspect(&self.world);
            for bay in self.world.disks.lock().bays.iter_mut().filter(|_| self.world.dice.one_in(5))
            {
                bay.backup = Some(bay.disk.after_power_loss(false));
            }
        }
    }
}
