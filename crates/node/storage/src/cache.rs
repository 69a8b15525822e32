//! The node's configuration of `quick_cache` (`journal/decisions/caches.md`).

use std::hash::{BuildHasherDefault, DefaultHasher, Hash};

use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};

/// The share of the capacity for values that were hit, and so also the largest value. The rest is evicted
/// in insertion order: stored data is read mostly while it is recent, and often only once.
const HOT_SHARE: f64 = 0.25;

#[derive(Clone)]
struct StoredWeight;

impl<K, V> Weighter<K, (V, u64)> for StoredWeight {
    fn weight(&self, _: &K, (_, weight): &(V, u64)) -> u64 {
        *weight
    }
}

/// Holds values up to a total weight. Eviction depends on the hashes and on the number of shards, so
/// both are fixed, which lets the deterministic simulation replay a run.
pub struct WeightedCache<K, V>(Cache<K, (V, u64), StoredWeight, BuildHasherDefault<DefaultHasher>>);

impl<K: Eq + Hash, V: Clone> WeightedCache<K, V> {
    /// Returns an empty cache for a total weight of `capacity`.
    pub fn new(capacity: usize) -> Self {
        let mut options = OptionsBuilder::new();
        options.shards(1).weight_capacity(capacity as u64).hot_allocation(HOT_SHARE);
        let options = options.build().expect("the options are valid");
        Self(Cache::with_options(options, StoredWeight, BuildHasherDefault::new(), DefaultLifecycle::default()))
    }

    /// Returns a clone of the value of `key`.
    pub fn get(&self, key: &K) -> Option<V> {
        self.0.get(key).map(|(value, _)| value)
    }

    /// Inserts `value`, which may evict others.
    pub fn insert(&self, key: K, value: V, weight: usize) {
        // A value without weight would never be evicted.
        self.0.insert(key, (value, weight.max(1) as u64));
    }

    /// Removes the values whose keys fail `predicate`. Other calls wait meanwhile.
    pub fn retain(&self, predicate: impl Fn(&K) -> bool) {
        self.0.retain(|key, _| predicate(key));
    }

    /// Returns the total weight of the values.
    pub fn get_weight(&self) -> u64 {
        self.0.weight()
    }

    /// Removes the value of `key`.
    pub fn remove(&self, key: &K) {
        self.0.remove(key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_cache_keeps_the_latest_values_before_their_first_hit() {
        let cache = WeightedCache::new(1000);
        (0..10_000).for_each(|key| cache.insert(key, (), 10));
        assert!((9925..10_000).all(|key| cache.get(&key).is_some()));
        assert_eq!((0..10_000).filter_map(|key| cache.get(&key)).count(), 100);
    }

    #[test]
    fn equal_operations_give_equal_hits() {
        let list_hits = || {
            let cache = WeightedCache::new(2000);
            let keys = (0..100_000_u64).map(|index| index.pow(3) % 100_003 % 5000);
            Vec::from_iter(keys.map(|key| cache.get(&key).ok_or_else(|| cache.insert(key, (), 1))))
        };
        assert!(list_hits() == list_hits());
    }
}
