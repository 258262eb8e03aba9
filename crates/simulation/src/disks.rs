//! The nodes' disks: what befalls them, and the simulator's own look at what they hold.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use skyweave_store::memory::{Inode, Memory};
use skyweave_store::{Epoch, SegmentId, StagingId, Store};

use crate::Bug;
use crate::dice::Dice;

/// Far more than a run writes, and more than the steward wants to see free.
pub(crate) const DISK_BYTES: u64 = 1 << 30;

/// The segments of a pack that pass their checksums.
type Sound = Arc<[SegmentId]>;

pub(crate) struct Disks {
    pub(crate) bays: Vec<Bay>,
    /// The nodes that have lost something since all data was last seen to be fully replicated.
    pub(crate) harmed: BTreeSet<usize>,
    /// The cluster's own time at the last such loss.
    pub(crate) last_harm: Option<Epoch>,
    ignores_syncs: bool,
    /// The sound segments in the bytes at each address, which are held so that it is not reused.
    packs: HashMap<usize, (Arc<Vec<u8>>, Sound)>,
}

/// One node's place for a disk.
#[derive(Default)]
pub(crate) struct Bay {
    pub(crate) disk: Memory,
    /// Somebody else's disk, which the node is started on by mistake.
    pub(crate) stranger: Option<Memory>,
    pub(crate) backup: Option<Memory>,
    pub(crate) slow_until_ms: u64,
    /// How long it takes to keep what is staged, if that is worth a mention.
    pub(crate) sync_ms: Option<u64>,
    /// Whether it has damage that nothing but reading it can reveal.
    pub(crate) has_rot: bool,
    /// How many times it has lost something.
    pub(crate) harms: u64,
    /// The copies that it had, and had to keep, at the last look.
    pub(crate) seen: Vec<SegmentId>,
}

impl Disks {
    pub(crate) fn new(nodes: usize, bug: Option<Bug>) -> Self {
        let (bays, harmed, last_harm, packs) = Default::default();
        let ignores_syncs = bug == Some(Bug::SkipsSync);
        let mut disks = Self { bays, harmed, last_harm, ignores_syncs, packs };
        disks.bays = (0..nodes).map(|_| Bay { disk: disks.blank(), ..Bay::default() }).collect();
        disks
    }

    pub(crate) fn blank(&self) -> Memory {
        let disk = Memory::default();
        disk.state().total_bytes = DISK_BYTES;
        disk.state().ignores_syncs = self.ignores_syncs;
        disk
    }

    /// The highest position of the ledger that any node has been told of.
    pub(crate) fn highest_position(&self) -> u64 {
        let open = |bay: &Bay| Store::on(Arc::new(bay.disk.fork())).expect("a working disk opens");
        self.bays.iter().map(|bay| open(bay).highest_position()).max().unwrap_or(0)
    }

    /// Whether a node would still have a sound copy of `segment` if it lost power now.
    pub(crate) fn has(&mut self, node: usize, segment: SegmentId) -> bool {
        let packs = self.packs(node, &segment.staging.to_string());
        packs.iter().any(|(_, sound)| sound.contains(&segment))
    }

    /// The durable packs whose names begin with `prefix`, and the sound segments in each.
    pub(crate) fn packs(&mut self, node: usize, prefix: &str) -> Vec<(String, Sound)> {
        let state = self.bays[node].disk.state();
        let names = state.synced_names.range(prefix.to_owned()..);
        let packs = names
            .take_while(|(name, _)| name.starts_with(prefix))
            .filter(|(name, _)| name.ends_with(".pack") && state.names.contains_key(*name));
        let look = |(name, &file): (&String, &usize)| {
            let bytes = &state.files[file].synced;
            let known = self.packs.entry(Arc::as_ptr(bytes).addr());
            (
                name.clone(),
                known.or_insert_with(|| (bytes.clone(), sound_in(name, bytes))).1.clone(),
            )
        };
        packs.map(look).collect()
    }
}

/// Asks a store that has nothing but this pack, and so remembers nothing of it.
fn sound_in(name: &str, bytes: &Arc<Vec<u8>>) -> Sound {
    let disk = Memory::default();
    disk.state().names.insert(name.to_owned(), 0);
    disk.state().files.push(Inode { bytes: bytes.clone(), ..Inode::default() });
    let store = Store::on(Arc::new(disk)).expect("a working disk opens");
    let parts: Vec<&str> = name.split('-').collect();
    let staging: StagingId = parts[0].parse().expect("a pack names its staging");
    let [lowest, highest] = [1, 2].map(|part| parts[part].parse().expect("a pack names its span"));
    let span = (lowest..=highest).map(|number| staging.segment(number));
    span.filter(|&segment| store.check(segment, None).is_ok()).collect()
}

/// Whether a disk has reached the operation at which its machine was to lose power.
pub(crate) fn has_lost_power(disk: &Memory) -> bool {
    let state = disk.state();
    state.failing.end == usize::MAX && state.operations > state.failing.start
}

impl Bay {
    pub(crate) fn mounted(&self) -> Memory {
        let disk = self.stranger.as_ref().unwrap_or(&self.disk);
        disk.state().failing = 0..0;
        disk.state().fails_after_writes = None;
        disk.clone()
    }

    /// A loss of power keeps some unsynced names, and any beginning of their unsynced bytes.
    pub(crate) fn stop(&mut self, loses_power: bool, dice: &Dice) {
        if !loses_power {
            return;
        }
        let after = self.disk.after_power_loss(dice.one_in(2));
        let mut after = after.state().clone();
        let state = &mut *self.disk.state();
        for (name, &file) in &state.names {
            let Inode { bytes, synced, .. } = &state.files[file];
            if !after.names.contains_key(name) && dice.one_in(2) {
                after.names.insert(name.clone(), file);
            }
            if bytes != synced && dice.one_in(2) {
                let torn = Arc::new(bytes[..dice.within(0..bytes.len() + 1)].to_vec());
                (after.files[file].bytes, after.files[file].synced) = (torn.clone(), torn);
            }
        }
        after.synced_names = after.names.clone();
        *state = after;
    }

    /// Flips a byte of some packs. Unless it `is_rot`, it may also cut them short or delete them.
    pub(crate) fn damage(&mut self, is_rot: bool, dice: &Dice) {
        self.has_rot |= is_rot;
        let (state, one_in) = (&mut *self.disk.state(), dice.pick(&[1, 3, 10]));
        for (name, file) in state.names.clone() {
            let file = &mut state.files[file];
            if !name.ends_with(".pack") || file.bytes.is_empty() || !dice.one_in(one_in) {
                continue;
            }
            let (mut bytes, place) = (file.bytes.to_vec(), dice.within(0..file.bytes.len()));
            match if is_rot { 0 } else { dice.within(0..3) } {
                0 => bytes[place] ^= 1 << dice.within(0..8),
                1 => bytes.truncate(place),
                _ => _ = (state.names.remove(&name), state.synced_names.remove(&name)),
            }
            file.bytes = Arc::new(bytes);
            (file.synced, file.writes) = (file.bytes.clone(), file.writes + i64::from(!is_rot));
        }
    }
}
