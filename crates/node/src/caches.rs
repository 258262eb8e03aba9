//! Caches for few, large things.

use std::hash::Hash;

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
    fn items_that_fit_together_are_all_kept_however_many_cores_there_are() {
        let cache = undivided(1000, ByValue);
        for (key, weight) in [500, 300, 100].into_iter().enumerate() {
            cache.insert(key, weight);
        }
        assert_eq!(cache.weight(), 900);
    }
}
