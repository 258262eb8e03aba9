//! Caches for few, large things.

use std::hash::Hash;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};

/// A cache in which any item may use any part of the `capacity`.
///
/// By default the capacity is divided among four shards for each core. An item that is larger than a
/// shard is then never kept, and those nearly as large push each other out of an almost empty cache.
pub(super) fn undivided<Key: Eq + Hash, Item: Clone, By: Weighter<Key, Item> + Clone>(
    capacity: u64,
    weighter: By,
) -> Cache<Key, Item, By> {
    let mut options = OptionsBuilder::new();
    options.shards(1).estimated_items_capacity(4096).weight_capacity(capacity);
    #[expect(clippy::expect_used, reason = "this fails only if a capacity is missing")]
    let options = options.build().expect("both capacities are given");
    Cache::with_options(options, weighter, Default::default(), Default::default())
}

/// An item of a cache, and whether it has been asked for lately.
pub(super) struct Cached<Item> {
    pub(super) item: Arc<Item>,
    is_in_use: AtomicBool,
}

impl<Item> Cached<Item> {
    pub(super) fn new(item: Arc<Item>) -> Arc<Self> {
        Arc::new(Self { item, is_in_use: true.into() })
    }

    pub(super) fn used(&self) -> Arc<Item> {
        self.is_in_use.store(true, Relaxed);
        self.item.clone()
    }
}

/// Lets go of the items that have not been used since the last call. Most are of segments that have
/// been flushed or merged since, and would stay until the cache was full.
pub(super) fn forget_idle<Key: Eq + Hash, Item, By: Weighter<Key, Arc<Cached<Item>>> + Clone>(
    cache: &Cache<Key, Arc<Cached<Item>>, By>,
) {
    cache.retain(|_, cached| cached.is_in_use.swap(false, Relaxed));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone)]
    struct ByValue;

    impl Weighter<usize, u64> for ByValue {
        fn weight(&self, _: &usize, weight: &u64) -> u64 {
            *weight
        }
    }

    #[test]
    fn an_item_goes_once_it_has_been_idle_from_one_look_to_the_next() {
        let cache = Cache::new(100);
        (0..2).for_each(|key| cache.insert(key, Cached::new(Arc::new(key))));
        forget_idle(&cache);
        assert_eq!((cache.len(), *cache.get(&1).unwrap().used()), (2, 1));
        forget_idle(&cache);
        assert_eq!([0, 1].map(|key| cache.contains_key(&key)), [false, true]);
    }

    #[test]
    fn items_that_fit_together_are_all_kept_however_many_cores_there_are() {
        let cache = undivided(1000, ByValue);
        for (key, weight) in [500, 300, 100].into_iter().enumerate() {
            cache.insert(key, weight);
        }
        assert_eq!(cache.weight(), 900);
    }
}
