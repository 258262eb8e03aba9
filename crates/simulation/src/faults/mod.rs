//! Faults of processes, clocks, the network and the ledger. Each ends by itself.

mod disks;

use std::collections::BTreeSet;

use skyweave_consensus::MemoryDisk;

use crate::cluster::Cluster;
use crate::setup::{CLIENTS, Host, LEDGER_MEMBERS};
use crate::world::Ambush;

/// Something that goes wrong for about this many milliseconds.
pub(crate) type Fault = fn(&mut Cluster, u64);

/// A run has only some of these, so that one kind is not always hidden by another.
pub(crate) const FAULTS: [Fault; 27] = [
    Cluster::crash_one,
    Cluster::crash_one,
    Cluster::crash_rack,
    Cluster::crash_most_nodes,
    Cluster::crash_all,
    Cluster::pause_one,
    Cluster::set_ambush,
    Cluster::set_ambush,
    Cluster::waylay_save,
    Cluster::waylay_save,
    Cluster::waylay_visit,
    Cluster::waylay_visit,
    Cluster::waylay_steward,
    Cluster::waylay_steward,
    Cluster::jump_clock,
    Cluster::partition,
    Cluster::partition,
    Cluster::spoil_weather,
    Cluster::upset_ledger,
    Cluster::cut_power_in_mid_write,
    Cluster::hamper_disk,
    Cluster::mount_stranger,
    Cluster::unmount_disk,
    Cluster::lose_disks,
    Cluster::lose_disks,
    Cluster::damage_disk,
    Cluster::damage_disk,
];

impl Cluster {
    pub(crate) fn take_down(&mut self, host: Host, loses_power: bool, span_ms: u64) {
        self.trouble(host, span_ms);
        self.crash(host, loses_power);
        self.after(span_ms, move |cluster| cluster.start(host));
    }

    /// Stops a process in the midst of something, mostly for long enough to make a zombie of it.
    pub(crate) fn ambush(&mut self, host: Host) {
        let (dice, lease_ms) = (&self.world.dice, self.world.setup.lease_ms());
        let (kind, span_ms) = (dice.within(0..4), dice.within(lease_ms / 2..4 * lease_ms));
        self.world.trace.note("ambushes", format_args!("{host}, kind {kind}, for {span_ms} ms"));
        if let Host::Client(_) = host {
            // A sender that dies is no different from one whose time runs out meanwhile.
            return self.pause(host, span_ms);
        }
        if let Host::Node(node) = host {
            // What it has just stored goes out of reach, or is lost, before it is committed.
            return match kind {
                0 => self.take_down(host, true, span_ms / 4),
                1 if dice.one_in(3) => self.pause(host, span_ms),
                1 => {
                    let nodes = (0..self.world.setup.nodes).map(Host::Node).collect();
                    self.cut(nodes, [host].into(), span_ms)
                }
                _ => self.lose_disk(node, dice.of_any_scale(1..span_ms)),
            };
        }
        if dice.one_in(2) {
            // Otherwise the client has nearly always had its batch committed by another gateway.
            let gateways = (0..self.world.setup.gateways).map(Host::Gateway).collect();
            self.cut((0..CLIENTS).map(Host::Client).collect(), gateways, span_ms);
        }
        match kind {
            0 => self.take_down(host, true, span_ms / 4),
            1 => self.cut([host].into(), (0..LEDGER_MEMBERS).map(Host::Member).collect(), span_ms),
            _ => self.pause(host, span_ms),
        }
    }

    /// Keeps a process from hearing anything, while its clock goes on.
    pub(crate) fn isolate(&mut self, host: Host, span_ms: u64) {
        self.world.trace.note("isolations", format_args!("{host} for {span_ms} ms"));
        if self.world.dice.one_in(2) {
            return self.pause_with(host, span_ms, false);
        }
        let servers: BTreeSet<_> = self.world.setup.servers().into_iter().collect();
        self.cut([host].into(), servers.clone(), span_ms);
        self.cut(servers, [host].into(), span_ms);
    }

    /// Excuses the gateways that a fault of `host` may keep from renewing their leases.
    fn trouble(&mut self, host: Host, span_ms: u64) {
        for (number, until_ms) in self.world.troubled_until_ms.lock().iter_mut().enumerate() {
            if matches!(host, Host::Member(_)) || host == Host::Gateway(number) {
                *until_ms = (*until_ms).max(self.world.trace.now_ms() + span_ms);
            }
        }
        self.after(span_ms, |_| {});
    }

    fn any_server(&self) -> Host {
        let (dice, setup) = (&self.world.dice, &self.world.setup);
        let gateway = Host::Gateway(dice.within(0..setup.gateways));
        if dice.one_in(3) { gateway } else { dice.pick(&setup.servers()) }
    }

    fn any_rack(&self) -> Vec<Host> {
        let setup = &self.world.setup;
        let rack = self.world.dice.within(0..setup.racks);
        setup.servers().into_iter().filter(|&host| setup.rack(host) == rack).collect()
    }

    fn crash_these(&mut self, what: &'static str, hosts: &[Host], span_ms: u64) {
        self.world.trace.note(what, format_args!("{hosts:?} for {span_ms} ms"));
        for &host in hosts {
            let dice = &self.world.dice;
            self.take_down(host, !dice.one_in(4), span_ms + dice.within(0..2000));
        }
    }

    fn crash_one(&mut self, span_ms: u64) {
        self.crash_these("crashes of a process", &[self.any_server()], span_ms);
    }

    fn crash_rack(&mut self, span_ms: u64) {
        let mut hosts = self.any_rack();
        hosts.push(self.any_server());
        self.crash_these("crashes of a rack and one more", &hosts, span_ms);
    }

    /// Leaves some of the sky unreachable, while the ledger and the gateways work.
    fn crash_most_nodes(&mut self, span_ms: u64) {
        let nodes = (0..self.world.setup.nodes).filter(|_| !self.world.dice.one_in(3));
        self.crash_these(
            "crashes of most nodes",
            &nodes.map(Host::Node).collect::<Vec<_>>(),
            span_ms,
        );
    }

    fn crash_all(&mut self, span_ms: u64) {
        self.crash_these("crashes of everything", &self.world.setup.servers(), span_ms / 8);
    }

    fn pause_one(&mut self, span_ms: u64) {
        let host = self.any_server();
        self.world.trace.note("pauses", format_args!("{host} for {span_ms} ms"));
        self.pause(host, span_ms);
    }

    fn pause(&mut self, host: Host, span_ms: u64) {
        self.pause_with(host, span_ms, self.world.dice.one_in(2));
    }

    pub(crate) fn pause_with(&mut self, host: Host, span_ms: u64, is_frozen: bool) {
        self.trouble(host, span_ms);
        let until_ms = self.now_ms() + span_ms;
        if let Some(process) = self.processes.get_mut(&host) {
            process.pause(until_ms, is_frozen);
            self.world.network.lock().silent.insert(host);
        }
    }

    fn set_ambush(&mut self, _: u64) {
        let call = self
            .world
            .dice
            .pick(&["stage", "stage", "stage", "copy", "recut", "holds", "stock", "sweep"]);
        *self.world.ambush.lock() = Ambush::Set(call);
    }

    fn waylay_save(&mut self, _: u64) {
        let steps =
            ["store", "only copy", "only copy", "piece copied", "last pieces", "last pieces"];
        *self.world.ambush.lock() = Ambush::Set(self.world.dice.pick(&steps));
    }

    fn waylay_visit(&mut self, _: u64) {
        let steps = ["routed", "deliver", "pass on", "vouched", "vouched", "hand over"];
        *self.world.ambush.lock() = Ambush::Set(self.world.dice.pick(&steps));
    }

    /// Most of these calls are a steward's, and end in a decision that a former one must not make.
    fn waylay_steward(&mut self, _: u64) {
        *self.world.ambush.lock() = Ambush::Set(self.world.dice.pick(&["recut", "copy", "holds"]));
    }

    fn jump_clock(&mut self, _: u64) {
        let (host, jump_ms) = (self.any_server(), self.world.dice.of_any_scale(1000..100_000_000));
        self.world.trace.note("clock jumps", format_args!("{host} by {jump_ms} ms"));
        self.processes.entry(host).and_modify(|process| process.jump_ms += jump_ms);
    }

    fn partition(&mut self, span_ms: u64) {
        let world = self.world.clone();
        let all: BTreeSet<_> =
            world.setup.servers().into_iter().chain((0..CLIENTS).map(Host::Client)).collect();
        let some = || all.iter().copied().filter(|_| world.dice.one_in(2)).collect::<BTreeSet<_>>();
        let side = match world.dice.within(0..3) {
            0 => [self.any_server()].into(),
            1 => self.any_rack().into_iter().collect(),
            _ => some(),
        };
        let rest = &(if world.dice.one_in(3) { some() } else { all.clone() }) - &side;
        let (outwards, inwards) =
            world.dice.pick(&[(true, true), (true, true), (true, false), (false, true)]);
        let what = if outwards == inwards { "partitions" } else { "one-way partitions" };
        world.trace.note(what, format_args!("{side:?} ({outwards}), {rest:?} for {span_ms} ms"));
        if outwards {
            self.cut(side.clone(), rest.clone(), span_ms);
        }
        if inwards {
            self.cut(rest, side, span_ms);
        }
    }

    /// Leaves the wrong clocks with nobody to ask but each other.
    pub(crate) fn cut_off_wrong_clocks(&mut self, span_ms: u64) {
        let servers = self.world.setup.servers().into_iter();
        let (wrong, rest): (BTreeSet<_>, _) =
            servers.partition(|&host| self.world.has_wrong_clock(host));
        self.world.trace.note("cuts of the wrong rack", format_args!("for {span_ms} ms"));
        self.cut(wrong.clone(), rest.clone(), span_ms);
        self.cut(rest, wrong, span_ms);
    }

    pub(crate) fn cut(&mut self, from: BTreeSet<Host>, to: BTreeSet<Host>, span_ms: u64) {
        self.trouble(Host::Member(0), span_ms);
        let now_ms = self.now_ms();
        let cuts = &mut self.world.network.lock().cuts;
        cuts.retain(|(until_ms, ..)| now_ms < *until_ms);
        cuts.push((now_ms + span_ms, from, to));
    }

    fn spoil_weather(&mut self, span_ms: u64) {
        let one_in = self.world.dice.pick(&[4, 15, 60]);
        self.world.trace.note("bad weather", format_args!("1 in {one_in} for {span_ms} ms"));
        self.trouble(Host::Member(0), span_ms);
        self.world.network.lock().weather = (self.now_ms() + span_ms, one_in);
    }

    /// Kills the leader, makes some members' disks stick, or gives a member an old or empty disk.
    fn upset_ledger(&mut self, span_ms: u64) {
        self.trouble(Host::Member(0), span_ms);
        let (world, any) = (self.world.clone(), self.world.dice.within(0..LEDGER_MEMBERS));
        let place = world.leader().filter(|_| world.dice.one_in(2)).unwrap_or(any);
        let (host, kind) = (Host::Member(place), world.dice.within(0..4));
        if kind == 0 {
            world.trace.note("stuck disks of the ledger", format_args!("for {span_ms} ms"));
            for place in [place, any, world.dice.within(0..LEDGER_MEMBERS)] {
                let disk = world.ledger.lock()[place].disk.clone();
                disk.set_stuck(true);
                self.after(span_ms, move |_| disk.set_stuck(false));
            }
            return;
        }
        world.trace.note("crashes of a member", format_args!("{host} for {} ms", span_ms / 3));
        self.take_down(host, true, span_ms / 3);
        let machines = &mut *world.ledger.lock();
        let may_spoil = machines.iter().filter(|machine| machine.is_spoiled).count() < 2;
        let machine = &mut machines[place];
        if kind == 1 || !may_spoil {
            machine.copy = machine.disk.copy();
        } else {
            world.trace.note("old or empty disks of the ledger", host);
            machine.disk = if kind == 2 { machine.copy.copy() } else { MemoryDisk::default() };
            machine.is_spoiled = true;
        }
    }
}
