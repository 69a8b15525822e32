//! Bounds the connections that have not authenticated, without making a new one wait for them.

use std::collections::BTreeMap;

use tokio::sync::oneshot;

/// The unfinished handshakes of each host, by their order of arrival. Dropping a sender closes its connection.
#[derive(Default)]
pub(super) struct PendingHandshakes {
    hosts: BTreeMap<String, BTreeMap<u64, oneshot::Sender<()>>>,
    pending_count: usize,
    next_id: u64,
}

impl PendingHandshakes {
    /// Returns the handshake's id, and a future that ends when it is evicted.
    pub fn insert(&mut self, host: &str, max_count: usize) -> (u64, oneshot::Receiver<()>) {
        if self.pending_count >= max_count {
            self.evict_oldest();
        }
        let (sender, receiver) = oneshot::channel();
        (self.next_id, self.pending_count) = (self.next_id + 1, self.pending_count + 1);
        self.hosts.entry(host.to_owned()).or_default().insert(self.next_id, sender);
        (self.next_id, receiver)
    }

    pub fn remove(&mut self, host: &str, id: u64) {
        if let Some(handshakes) = self.hosts.get_mut(host) {
            self.pending_count -= usize::from(handshakes.remove(&id).is_some());
            if handshakes.is_empty() {
                self.hosts.remove(host);
            }
        }
    }

    /// Closes the oldest connection of the host that has the most. A whole site can be behind one
    /// address, so a host has no limit of its own, and its idle connections yield to its new ones.
    pub fn evict_oldest(&mut self) {
        let candidates =
            self.hosts.iter().filter_map(|(host, pending)| Some((pending.len(), *pending.keys().next()?, host)));
        if let Some((_, id, host)) = candidates.max_by_key(|&(count, id, _)| (count, std::cmp::Reverse(id))) {
            self.remove(&host.clone(), id);
        }
    }
}

#[cfg(test)]
mod tests {
    use oneshot::error::TryRecvError;

    use super::*;

    #[test]
    fn evicts_the_oldest_handshakes_of_the_largest_host() {
        let mut pending = PendingHandshakes::default();
        let (finished_id, _) = pending.insert("a", 4);
        pending.remove("a", finished_id);
        let receivers = ["a", "b", "b", "b", "b", "c"].map(|host| pending.insert(host, 4).1);
        let is_evicted = receivers.map(|mut receiver| receiver.try_recv() == Err(TryRecvError::Closed));
        assert_eq!(is_evicted, [false, true, true, false, false, false]);
    }
}
