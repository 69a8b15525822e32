//! Limits the open responses or streams of a node, and gives each user a share of them.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;

/// A pool that refuses instead of waiting, since a stalled reader holds its slot for minutes.
pub(crate) struct SlotPool {
    limit: usize,
    /// The number of slots of each user who holds any.
    held_counts: Arc<Mutex<BTreeMap<u64, usize>>>,
}

/// One unit of a [`SlotPool`], which is released on drop.
pub(crate) struct Slot {
    user: u64,
    held_counts: Arc<Mutex<BTreeMap<u64, usize>>>,
}

impl SlotPool {
    pub fn new(limit: usize) -> Self {
        Self { limit, held_counts: Arc::default() }
    }

    pub fn count_held(&self) -> usize {
        self.held_counts.lock().values().sum()
    }

    /// Returns a slot if the pool is below its limit, or `user` is below an equal share of that limit.
    pub fn try_acquire(&self, user: u64) -> Option<Slot> {
        self.try_acquire_below(user, self.limit)
    }

    /// Like [`Self::try_acquire`], with `limit` in place of the pool's own.
    pub fn try_acquire_below(&self, user: u64, limit: usize) -> Option<Slot> {
        let mut held_counts = self.held_counts.lock();
        let held_count = held_counts.get(&user).copied().unwrap_or(0);
        let user_count = held_counts.len() + usize::from(held_count == 0);
        if held_counts.values().sum::<usize>() >= limit && held_count >= limit / user_count {
            return None;
        }
        held_counts.insert(user, held_count + 1);
        Some(Slot { user, held_counts: self.held_counts.clone() })
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let mut held_counts = self.held_counts.lock();
        if let Some(held_count) = held_counts.remove(&self.user).filter(|&count| count > 1) {
            held_counts.insert(self.user, held_count - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gives_each_user_an_equal_share_of_a_full_pool() {
        let pool = SlotPool::new(12);
        let acquire_all = |user| Vec::from_iter(std::iter::from_fn(|| pool.try_acquire(user)));
        let slots = [1, 2, 3, 1].map(acquire_all);
        assert_eq!(slots.each_ref().map(Vec::len), [12, 6, 4, 0]);
        drop(slots);
        assert_eq!(acquire_all(2).len(), 12);
    }
}
