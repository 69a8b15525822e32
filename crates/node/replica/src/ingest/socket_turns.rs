//! Lets an overloaded event loop serve replication before robots' sockets.
//!
//! A runtime polls its ready tasks in order. Behind a thousand robots, each step of a quorum write would take seconds.

use cbb_platform::get_event_loop_index;
use tokio::sync::Semaphore;

/// The robots' connections that an event loop serves between two polls of its other tasks. With fewer, urgent
/// segments wait in their sockets (`journal/decisions/credit.md`).
const TURN_COUNT: usize = 128;

/// The turns of each live event loop.
pub(super) struct SocketTurns(Vec<Semaphore>);

impl SocketTurns {
    pub fn new(event_loop_count: usize) -> Self {
        Self((0..event_loop_count).map(|_| Semaphore::new(TURN_COUNT)).collect())
    }

    /// Runs `connection`. While `needs_turn` returns true, each poll waits for a turn.
    pub async fn run_connection<T>(&self, connection: impl Future<Output = T>, needs_turn: impl Fn() -> bool) -> T {
        let mut connection = std::pin::pin!(connection);
        loop {
            if let std::task::Poll::Ready(output) = futures::poll!(&mut connection) {
                return output;
            }
            futures::pending!();
            if needs_turn() {
                let _turn = self.0[get_event_loop_index().unwrap_or(0)].acquire().await;
                tokio::task::yield_now().await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use tokio::sync::watch;
    use tokio::task::JoinSet;

    use super::*;

    /// Wakes 1,000 connections and then another task, and returns how many connections were served before that task.
    async fn count_preceding_connections(is_overloaded: bool) -> usize {
        let (turns, served_count) = (Arc::new(SocketTurns::new(1)), Arc::new(AtomicUsize::new(0)));
        let (frames, mut connections) = (watch::Sender::new(()), JoinSet::new());
        for _ in 0..1000 {
            let (turns, served_count, mut frame) = (turns.clone(), served_count.clone(), frames.subscribe());
            let connection = async move {
                frame.changed().await.unwrap();
                served_count.fetch_add(1, Ordering::Relaxed);
            };
            connections.spawn(async move { turns.run_connection(connection, || is_overloaded).await });
        }
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        frames.send_replace(());
        let preceding_count = tokio::spawn(async move { served_count.load(Ordering::Relaxed) }).await.unwrap();
        connections.join_all().await;
        preceding_count
    }

    #[tokio::test(start_paused = true)]
    async fn other_task_passes_ready_connections_only_during_an_overload() {
        assert_eq!(count_preceding_connections(false).await, 1000);
        assert!(count_preceding_connections(true).await <= TURN_COUNT);
    }
}
