//! Bounds the connections of a listener, without making a new one wait for idle ones.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

#[derive(Default)]
struct Host {
    busy_count: usize,
    /// The eviction signals of the idle connections, from the one that has been idle longest.
    idle: BTreeMap<u64, Arc<Notify>>,
}

#[derive(Default)]
struct State {
    hosts: BTreeMap<String, Host>,
    connection_count: usize,
    last_key: u64,
}

impl State {
    fn add_idle(&mut self, host: &str, eviction: &Arc<Notify>) -> u64 {
        (self.last_key, self.connection_count) = (self.last_key + 1, self.connection_count + 1);
        self.hosts.entry(host.to_owned()).or_default().idle.insert(self.last_key, eviction.clone());
        self.last_key
    }

    /// Forgets the idle connection with `key` unless it has been evicted, or a busy one for `None`.
    fn remove(&mut self, name: &str, key: Option<u64>) -> Option<()> {
        let host = self.hosts.get_mut(name)?;
        match key {
            Some(key) => drop(host.idle.remove(&key)?),
            None => host.busy_count -= 1,
        }
        self.connection_count -= 1;
        if host.busy_count == 0 && host.idle.is_empty() {
            self.hosts.remove(name);
        }
        Some(())
    }

    /// Closes the longest idle connection of `host`, or else of the host that has the most.
    fn evict(&mut self, host: Option<&str>) -> Option<()> {
        let hosts = self.hosts.iter().filter(|(name, _)| host.is_none_or(|host| host == *name));
        let candidates = hosts.filter_map(|(name, host)| Some((host.idle.len(), host.idle.first_key_value()?, name)));
        let (_, (&key, eviction), name) = candidates.max_by_key(|&(count, (key, _), _)| (count, Reverse(key)))?;
        eviction.notify_one();
        self.remove(&name.clone(), Some(key))
    }
}

/// The limit that only busy connections fill.
#[derive(Debug, PartialEq, Eq)]
pub enum ConnectionLimit {
    Total,
    PerHost,
}

/// The connections of one listener. A whole site can be behind one address, so a new connection of a host can also
/// close an idle connection of the same host.
#[derive(Clone, Default)]
pub struct ConnectionTable(Arc<Mutex<State>>);

/// Counts one connection, which is idle at first, until it is dropped.
pub struct CountedConnection {
    table: ConnectionTable,
    host: String,
    /// `None` while the connection is busy.
    idle_key: Mutex<Option<u64>>,
    eviction: Arc<Notify>,
}

impl ConnectionTable {
    /// Adds a connection from `host`, and evicts an idle one if that exceeds a limit.
    pub fn add_connection(
        &self,
        host: &str,
        max_count: usize,
        max_host_count: usize,
    ) -> Result<CountedConnection, ConnectionLimit> {
        let (mut state, eviction) = (self.0.lock(), Arc::default());
        if state.hosts.get(host).is_some_and(|host| host.busy_count + host.idle.len() >= max_host_count) {
            state.evict(Some(host)).ok_or(ConnectionLimit::PerHost)?;
        } else if state.connection_count >= max_count {
            state.evict(None).ok_or(ConnectionLimit::Total)?;
        }
        let idle_key = Some(state.add_idle(host, &eviction)).into();
        Ok(CountedConnection { table: self.clone(), host: host.to_owned(), idle_key, eviction })
    }

    /// Evicts up to `count` idle connections, to free their file descriptors.
    pub fn evict_connections(&self, count: usize) {
        (0..count).try_for_each(|_| self.0.lock().evict(None));
    }
}

impl CountedConnection {
    /// Returns once the connection must be closed.
    pub async fn wait_for_eviction(&self) {
        self.eviction.notified().await;
    }

    /// Protects the connection from eviction while `is_busy`.
    pub fn set_busy(&self, is_busy: bool) {
        let (mut state, mut idle_key) = (self.table.0.lock(), self.idle_key.lock());
        if state.remove(&self.host, *idle_key).is_some() {
            *idle_key = (!is_busy).then(|| state.add_idle(&self.host, &self.eviction));
            state.hosts.entry(self.host.clone()).or_default().busy_count += usize::from(is_busy);
            state.connection_count += usize::from(is_busy);
        }
    }
}

impl Drop for CountedConnection {
    fn drop(&mut self) {
        self.table.0.lock().remove(&self.host, *self.idle_key.get_mut());
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn is_evicted(connection: &CountedConnection) -> bool {
        connection.wait_for_eviction().now_or_never().is_some()
    }

    #[test]
    fn evicts_the_oldest_idle_connections_of_the_largest_host() {
        let table = ConnectionTable::default();
        drop(table.add_connection("a", 4, 4));
        let connections = ["a", "b", "b", "b", "b", "c"].map(|host| table.add_connection(host, 4, 4).unwrap());
        assert_eq!(connections.each_ref().map(is_evicted), [false, true, true, false, false, false]);
        drop(connections);
        let state = table.0.lock();
        assert_eq!((state.connection_count, state.hosts.len()), (0, 0));
    }

    #[test]
    fn refuses_only_while_the_connections_are_busy() {
        let table = ConnectionTable::default();
        let connections = ["a", "a", "b"].map(|host| table.add_connection(host, 3, 2).unwrap());
        connections.iter().for_each(|connection| connection.set_busy(true));
        let errors = ["a", "b"].map(|host| table.add_connection(host, 3, 2).err());
        assert_eq!(errors, [Some(ConnectionLimit::PerHost), Some(ConnectionLimit::Total)]);
        connections[1].set_busy(false);
        assert!(table.add_connection("a", 3, 2).is_ok());
        assert_eq!(connections.each_ref().map(is_evicted), [false, true, false]);
    }
}
