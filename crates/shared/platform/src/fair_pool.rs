//! A semaphore that its flows, such as sites or users, share equally.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::oneshot;
use tokio::time::Instant;

struct Waiter {
    cost: usize,
    queued_at: Instant,
    sender: oneshot::Sender<Permit>,
}

#[derive(Default)]
struct Flow {
    held: usize,
    /// The value of `grant_count` at this flow's last grant.
    last_grant: u64,
    waiters: VecDeque<Waiter>,
}

struct State {
    capacity: usize,
    /// The part of `capacity` that [`FairPool::adapt_limit`] allows.
    limit: usize,
    flow_limit: usize,
    held: usize,
    grant_count: u64,
    /// The flows that hold or wait.
    flows: BTreeMap<u64, Flow>,
}

/// Serves the flow that holds the least, and each flow's waiters in arrival order. A grant needs only
/// that some of the limit is free, so the last one can exceed it. Clones share the pool.
#[derive(Clone)]
pub struct FairPool(Arc<Mutex<State>>);

/// A part of a [`FairPool`], which is released on drop.
pub struct Permit {
    pool: FairPool,
    flow: u64,
    cost: usize,
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut state = self.pool.0.lock();
        state.held -= self.cost;
        state.flows.entry(self.flow).or_default().held -= self.cost;
        self.pool.grant_permits(state);
    }
}

impl FairPool {
    /// Creates a pool of which one flow can hold all.
    pub fn new(capacity: usize) -> Self {
        Self::with_flow_limit(capacity, capacity)
    }

    /// Creates a pool in which a flow that holds `flow_limit` waits, so that a stalled one blocks no other.
    pub fn with_flow_limit(capacity: usize, flow_limit: usize) -> Self {
        let state = State { capacity, limit: capacity, flow_limit, held: 0, grant_count: 0, flows: BTreeMap::new() };
        Self(Arc::new(Mutex::new(state)))
    }

    /// Waits for the turn of `flow`. Cancel safe.
    pub async fn acquire(&self, flow: u64, cost: usize) -> Permit {
        let (sender, receiver) = oneshot::channel();
        {
            let mut state = self.0.lock();
            state.flows.entry(flow).or_default().waiters.push_back(Waiter { cost, queued_at: Instant::now(), sender });
            self.grant_permits(state);
        }
        receiver.await.expect("only a cancelled waiter is removed without a permit")
    }

    /// As [`FairPool::acquire`], but waits at most `timeout`, and not at all behind a waiter of `flow` that
    /// has used a quarter of that. A burst is thus queued, and a lasting excess is refused at once.
    pub async fn acquire_within(&self, flow: u64, cost: usize, timeout: Duration) -> Option<Permit> {
        let is_late = |waiter: &Waiter| waiter.queued_at.elapsed() > timeout / 4 && !waiter.sender.is_closed();
        if self.0.lock().flows.get(&flow).is_some_and(|flow| flow.waiters.iter().any(is_late)) {
            return None;
        }
        tokio::time::timeout(timeout, self.acquire(flow, cost)).await.ok()
    }

    /// Lowers the limit to four fifths of what is held, but not below `min_limit`, or else raises it by a sixteenth.
    pub fn adapt_limit(&self, is_congested: bool, min_limit: usize) {
        let mut state = self.0.lock();
        let limit =
            if is_congested { state.held.min(state.limit) * 4 / 5 } else { state.limit + state.limit.div_ceil(16) };
        state.limit = limit.max(min_limit).min(state.capacity);
        self.grant_permits(state);
    }

    /// Returns the cost of all permits.
    pub fn get_held(&self) -> usize {
        self.0.lock().held
    }

    /// Whether the permits exceed a limit that has been lowered.
    pub fn is_over_limit(&self) -> bool {
        let state = self.0.lock();
        state.held > state.limit
    }

    /// Whether any flow waits.
    pub fn has_waiter(&self) -> bool {
        self.0.lock().flows.values().any(|flow| !flow.waiters.is_empty())
    }

    /// Whether more than half of the limit, or of the limit of `flow`, is held.
    pub fn is_busy(&self, flow: u64) -> bool {
        let state = self.0.lock();
        state.held > state.limit / 2 || state.flows.get(&flow).is_some_and(|flow| flow.held > state.flow_limit / 2)
    }

    fn grant_permits(&self, mut guard: MutexGuard<'_, State>) {
        let (state, mut grants) = (&mut *guard, Vec::new());
        loop {
            state.flows.retain(|_, flow| {
                while flow.waiters.pop_front_if(|waiter| waiter.sender.is_closed()).is_some() {}
                flow.held > 0 || !flow.waiters.is_empty()
            });
            let next = (state.flows.iter_mut())
                .filter(|(_, flow)| {
                    state.held < state.limit && flow.held < state.flow_limit && !flow.waiters.is_empty()
                })
                .min_by_key(|(_, flow)| (flow.held, flow.last_grant));
            let Some((&id, flow)) = next else { break };
            let Waiter { cost, sender, .. } = flow.waiters.pop_front().expect("the flow has a waiter");
            (state.held, state.grant_count) = (state.held + cost, state.grant_count + 1);
            (flow.held, flow.last_grant) = (flow.held + cost, state.grant_count);
            grants.push((sender, Permit { pool: self.clone(), flow: id, cost }));
        }
        // A permit whose waiter has just left is dropped by `send`, and that takes the lock.
        drop(guard);
        grants.into_iter().for_each(|(sender, permit)| drop(sender.send(permit)));
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn gives_busy_flows_equal_time_beside_a_stalled_one() {
        let (pool, busy_ms) = (FairPool::with_flow_limit(8, 4), Mutex::new([0; 3]));
        let work = async |(flow, duration_ms): (usize, u64)| loop {
            let _permit = pool.acquire(flow as u64, 1).await;
            sleep(Duration::from_millis(duration_ms)).await;
            busy_ms.lock()[flow] += duration_ms;
        };
        let workers = [vec![(0, 60_000); 100], vec![(1, 100); 100], vec![(2, 10); 3]].concat();
        let all_work = futures::future::join_all(workers.into_iter().map(work));
        let _: Result<Vec<()>, _> = tokio::time::timeout(Duration::from_secs(10), all_work).await;
        let [_, large_flow_ms, small_flow_ms] = *busy_ms.lock();
        assert!(large_flow_ms.min(small_flow_ms) >= 19_000, "{large_flow_ms} and {small_flow_ms} ms");
        assert_eq!((pool.get_held(), pool.has_waiter()), (0, false));
    }

    #[tokio::test(start_paused = true)]
    async fn refuses_a_flow_with_a_standing_queue_at_once_and_serves_another_first() {
        let (pool, timeout) = (FairPool::new(1), Duration::from_secs(4));
        let holder = pool.acquire(1, 1).await;
        let arrive_late = async {
            sleep(timeout / 2).await;
            assert!(matches!(pool.acquire_within(1, 1, timeout).now_or_never(), Some(None)));
            tokio::join!(biased; pool.acquire_within(2, 1, timeout), async { drop(holder) }).0
        };
        let (same_flow, other_flow) = tokio::join!(pool.acquire_within(1, 1, timeout), arrive_late);
        assert_eq!((same_flow.is_some(), other_flow.is_some()), (false, true));
    }

    #[tokio::test]
    async fn lowers_the_limit_only_while_congested() {
        let pool = FairPool::new(8);
        let acquire_all = || Vec::from_iter((0..20).map_while(|_| pool.acquire(0, 1).now_or_never()));
        let permits = acquire_all();
        (0..10).for_each(|_| pool.adapt_limit(true, 2));
        assert_eq!((permits.len(), pool.is_over_limit()), (8, true));
        drop(permits);
        assert_eq!(acquire_all().len(), 2);
        (0..10).for_each(|_| pool.adapt_limit(false, 2));
        assert_eq!(acquire_all().len(), 8);
    }
}
