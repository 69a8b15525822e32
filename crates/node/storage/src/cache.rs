//! A cache that evicts in insertion order.

use std::collections::{HashMap, VecDeque};
use std::hash::Hash;

use parking_lot::RwLock;

/// Holds values up to a total weight. Stored data is read mostly while it is recent, so insertion
/// order predicts use as well as recency would, and a hit changes nothing.
pub(crate) struct FifoCache<K, V> {
    capacity: usize,
    contents: RwLock<Contents<K, V>>,
}

struct Contents<K, V> {
    values: HashMap<K, V>,
    order: VecDeque<(K, usize)>,
    weight: usize,
}

impl<K: Copy + Eq + Hash, V: Clone> FifoCache<K, V> {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, contents: RwLock::new(Contents { values: HashMap::new(), order: VecDeque::new(), weight: 0 }) }
    }

    pub fn get(&self, key: &K) -> Option<V> {
        self.contents.read().values.get(key).cloned()
    }

    pub fn insert(&self, key: K, value: V, weight: usize) {
        let mut contents = self.contents.write();
        if contents.values.insert(key, value).is_none() {
            contents.order.push_back((key, weight));
            contents.weight += weight;
        }
        while contents.weight > self.capacity
            && let Some((oldest, weight)) = contents.order.pop_front()
        {
            contents.values.remove(&oldest);
            contents.weight -= weight;
        }
    }

    pub fn remove(&self, key: &K) {
        self.contents.write().values.remove(key);
    }
}
