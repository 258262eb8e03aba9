//! The packs that are kept mapped between reads, within a limit on what they take.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};

use crate::Store;
use crate::bus_error::Guarded;
use crate::pack::Pack;
use crate::packs::PackName;

/// Each is a mapping, of which Linux allows a process 65,530.
const MOST_PACKS: u64 = 16_384;

/// Each also keeps its directory in memory, and the index of each column that has been read.
const MOST_BYTES: u64 = 512 << 20;

/// Below this, even packs that nobody uses stay open.
const LEAST_BYTES_CLOSED: u64 = 32 << 20;

pub(crate) struct OpenPacks(Cache<PackName, Arc<Pack>, ByMemory>);

#[derive(Clone)]
struct ByMemory;

impl Weighter<PackName, Arc<Pack>> for ByMemory {
    /// None is too heavy to keep, or it would be opened again for each of its segments.
    fn weight(&self, _: &PackName, pack: &Arc<Pack>) -> u64 {
        pack.memory_bytes.clamp(MOST_BYTES / MOST_PACKS, MOST_BYTES / 2)
    }
}

impl OpenPacks {
    pub(crate) fn new() -> std::io::Result<Self> {
        // With several shards, each would have room for only a part of a large pack.
        let mut options = OptionsBuilder::new();
        options.shards(1).estimated_items_capacity(MOST_PACKS as usize).weight_capacity(MOST_BYTES);
        let options = options.build().map_err(std::io::Error::other)?;
        let (hasher, lifecycle) = (DefaultHashBuilder::default(), DefaultLifecycle::default());
        Ok(Self(Cache::with_options(options, ByMemory, hasher, lifecycle)))
    }

    pub(crate) fn get(&self, name: &PackName) -> Option<Arc<Pack>> {
        self.0.get(name).inspect(|pack| pack.is_in_use.store(true, Relaxed))
    }

    /// Keeps `pack` in place of any other of that name, unless the process is short of mappings.
    pub(crate) fn insert(&self, name: PackName, pack: Arc<Pack>) {
        if Guarded::are_scarce() { self.remove(&name) } else { self.0.insert(name, pack) }
    }

    pub(crate) fn remove(&self, name: &PackName) {
        self.0.remove(name);
    }
}

impl Store {
    /// Closes the packs that have not been used since the last call. A telescope keeps moving on, so
    /// they would otherwise pile up until they reached their limit.
    pub fn close_idle_packs(&self) {
        let open = &self.packs.open.0;
        let are_few = open.weight() < LEAST_BYTES_CLOSED;
        // Unmapping takes a while, so it must not be done under the cache's lock.
        let idle = open.iter().filter(|(_, pack)| !pack.is_in_use.swap(false, Relaxed) && !are_few);
        Vec::from_iter(idle).iter().for_each(|(name, _)| _ = open.remove(name));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::memory::Memory;
    use crate::pack::Directory;
    use crate::{Epoch, Mapping, StagingId, Stamp};

    #[test]
    fn packs_with_very_many_columns_are_kept_open_only_a_few_at_a_time_and_while_they_are_used() {
        let store = Store::on(Arc::new(Memory::default())).unwrap();
        let open = &store.packs.open;
        let names = [(); 100].map(|()| store.packs.fresh_name(StagingId::fresh(), 0..=0, Epoch(1)));
        for name in names {
            let (directory, file) = (Directory::default(), Mapping::simulated(&[]));
            let pack = Pack {
                stamp: Stamp::default(),
                directory,
                segments: Vec::new(),
                is_in_use: true.into(),
                memory_bytes: 50 << 20,
                file,
            };
            open.insert(name, Arc::new(pack));
        }
        let kept = Vec::from_iter(names.iter().filter(|name| open.get(name).is_some()));
        assert!((2..=10).contains(&kept.len()));

        store.close_idle_packs();
        open.get(kept[0]).unwrap();
        store.close_idle_packs();
        assert!(open.0.len() == 1 && open.get(kept[0]).is_some());
    }
}
