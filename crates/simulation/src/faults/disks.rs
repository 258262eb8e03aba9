//! Faults of disks. Those that lose data stay within a rack and a node, except in a run to ruin.

use skyweave_store::memory::Memory;
use skyweave_store::{ClusterId, Store};

use crate::checkers::durability::can_be_lost;
use crate::cluster::Cluster;
use crate::disks::DISK_BYTES;
use crate::setup::{Host, Scenario};

impl Cluster {
    fn any_node(&self) -> usize {
        self.world.dice.within(0..self.world.setup.nodes)
    }

    fn disk(&self, node: usize) -> Memory {
        self.world.disks.lock().bays[node].disk.clone()
    }

    /// Says whether `node` may lose data now, and if so takes it that it does.
    fn harm(&mut self, what: &'static str, node: usize) -> bool {
        let world = &self.world;
        let mut disks = world.disks.lock();
        let harmed = &disks.harmed | &[node].into();
        if world.setup.scenario != Scenario::Ruin && !can_be_lost(world, &harmed) {
            return false;
        }
        world.trace.note(what, Host::Node(node));
        (disks.harmed, disks.last_harm) = (harmed, Some(world.history.lock().state.calendar.now));
        disks.bays[node].harms += 1;
        disks.bays[node].seen.clear();
        true
    }

    /// Restarts a node on another disk, and gives the one that it had.
    fn swap(&mut self, node: usize, disk: Memory, down_ms: u64) -> Memory {
        self.take_down(Host::Node(node), true, down_ms);
        disk.state().total_bytes = DISK_BYTES;
        std::mem::replace(&mut self.world.disks.lock().bays[node].disk, disk)
    }

    /// One node's disk, or a whole rack's, comes back empty or as it was some time ago.
    pub(super) fn lose_disks(&mut self, span_ms: u64) {
        let (world, first) = (self.world.clone(), self.any_node());
        let step = if world.dice.one_in(3) { world.setup.racks } else { world.setup.nodes };
        for node in (0..world.setup.nodes).filter(|node| node % step == first % step) {
            self.lose_disk(node, span_ms / 4);
        }
    }

    pub(super) fn lose_disk(&mut self, node: usize, down_ms: u64) {
        let world = self.world.clone();
        let backup = world.disks.lock().bays[node].backup.clone().filter(|_| world.dice.one_in(2));
        if self.harm(if backup.is_some() { "old disks" } else { "empty disks" }, node) {
            let disk = backup.map_or_else(|| world.disks.lock().blank(), |old| old.fork());
            self.swap(node, disk, down_ms);
        }
    }

    /// A node loses what it has written since its disk was `old`. It comes back at once, or is
    /// written off first, or does not stop at all.
    pub(crate) fn roll_back_disk(&mut self, node: usize, old: &Memory) {
        if !self.harm("disks rolled back under an entry", node) {
            return;
        }
        let repair_ms = self.world.setup.settings.upkeep.repair_after.as_millis() as u64;
        match self.world.dice.within(0..4) {
            0 => {
                let (disk, old) = (self.disk(node), old.state().names.clone());
                let state = &mut *disk.state();
                for names in [&mut state.names, &mut state.synced_names] {
                    names.retain(|name, _| old.contains_key(name) || !name.ends_with(".pack"));
                }
            }
            1 => drop(self.swap(node, old.fork(), repair_ms + 8000)),
            _ => drop(self.swap(node, old.fork(), 100)),
        }
    }

    /// A node starts on its bare mount point, and only later gets its disk back.
    pub(super) fn unmount_disk(&mut self, span_ms: u64) {
        let (node, blank) = (self.any_node(), self.world.disks.lock().blank());
        if self.harm("disks unmounted", node) {
            let disk = self.swap(node, blank, 100);
            self.after(200 + span_ms, move |cluster| {
                if cluster.harm("disks mounted again", node) {
                    cluster.world.disks.lock().bays[node].has_rot = true;
                    cluster.swap(node, disk, 100);
                }
            });
        }
    }

    pub(super) fn damage_disk(&mut self, _: u64) {
        let (node, is_rot) = (self.any_node(), self.world.dice.one_in(2));
        if self.harm(if is_rot { "rotten disks" } else { "damaged disks" }, node) {
            self.world.disks.lock().bays[node].damage(is_rot, &self.world.dice);
        }
    }

    /// A node is started on a copy of another node's disk, or on a disk of another cluster.
    pub(super) fn mount_stranger(&mut self, span_ms: u64) {
        let (node, other) = (self.any_node(), self.any_node());
        let host = Host::Node(node);
        let mut stranger = self.disk(other).fork();
        if node == other || !stranger.state().names.keys().any(|name| name.starts_with("cluster")) {
            stranger = self.world.disks.lock().blank();
            let store = Store::on(std::sync::Arc::new(stranger.clone()));
            let claimed =
                store.and_then(|store| store.claim(ClusterId::fresh(), &host.to_string()));
            claimed.expect("a blank disk can be claimed");
        }
        self.world.trace.note("strangers' disks", format_args!("{host} for {span_ms} ms"));
        self.take_down(host, false, 100);
        self.world.disks.lock().bays[node].stranger = Some(stranger);
        self.after(200 + span_ms, move |cluster| {
            cluster.take_down(host, false, 100);
            cluster.world.disks.lock().bays[node].stranger = None;
        });
    }

    /// Arms a loss of power that strikes in the midst of one of a node's next writes.
    pub(super) fn cut_power_in_mid_write(&mut self, span_ms: u64) {
        let disk = self.disk(self.any_node());
        disk.state().fails_after_writes = Some(self.world.dice.within(0..12));
        self.after(span_ms, move |_| disk.state().fails_after_writes = None);
    }

    /// A disk is full, slow, or gives errors.
    pub(super) fn hamper_disk(&mut self, span_ms: u64) {
        let (world, node) = (self.world.clone(), self.any_node());
        let (disk, details) = (self.disk(node), format!("node{node} for {span_ms} ms"));
        match world.dice.within(0..3) {
            0 => {
                world.trace.note("full disks", details);
                let used_bytes = disk.state().used_bytes();
                disk.state().total_bytes = used_bytes + world.dice.of_any_scale(1..50_000);
            }
            1 => {
                world.trace.note("slow disks", details);
                world.disks.lock().bays[node].slow_until_ms = self.now_ms() + span_ms;
            }
            _ => {
                world.trace.note("failing disks", details);
                let first = disk.state().operations + world.dice.within(0..100);
                disk.state().failing = first..first + world.dice.of_any_scale(1..1000) as usize;
            }
        }
        self.after(span_ms, move |_| {
            let mut state = disk.state();
            (state.total_bytes, state.failing) = (DISK_BYTES, 0..0);
        });
    }
}
