//! A semaphore that the classes of work share by their weights, and the flows of a class equally.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::WorkClass;

/// A class, and a site, peer or user within it.
pub type Flow = (WorkClass, u64);

/// A waiter that has waited for this long shows a standing queue.
const LONG_WAIT: Duration = Duration::from_secs(1);

struct Waiter {
    cost: usize,
    queued_at: Instant,
    sender: oneshot::Sender<Permit>,
}

#[derive(Default)]
struct FlowState {
    held: usize,
    /// The value of `grant_count` at this flow's last grant.
    last_grant: u64,
    waiters: VecDeque<Waiter>,
}

#[derive(Default)]
struct State {
    capacity: usize,
    /// The part of `capacity` that [`FairPool::adapt_limit`] allows.
    limit: usize,
    flow_limit: usize,
    has_guaranteed_shares: bool,
    held: usize,
    /// The largest `held` since the last [`FairPool::adapt_limit`].
    peak_held: usize,
    grant_count: u64,
    /// By class: when a waiter last got a permit after [`LONG_WAIT`].
    late_grant_times: [Option<Instant>; WorkClass::COUNT],
    /// The flows that hold or wait.
    flows: BTreeMap<Flow, FlowState>,
}

impl State {
    /// Returns the waiting flow whose turn it is, if it may have a permit now.
    fn choose_flow(&self) -> Option<Flow> {
        let (mut class_costs, mut total_weight) = ([None; WorkClass::COUNT], 0);
        for ((class, _), flow) in &self.flows {
            *class_costs[*class as usize].get_or_insert_with(|| (0, total_weight += class.get_weight()).0) += flow.held;
        }
        let get_service = |class: WorkClass| class_costs[class as usize].unwrap_or(0) / class.get_weight();
        let waiting = self.flows.iter().filter(|(_, flow)| flow.held < self.flow_limit && !flow.waiters.is_empty());
        let (&key, flow) = waiting.min_by_key(|(key, flow)| (get_service(key.0), key.0, flow.held, flow.last_grant))?;
        let is_below_share = class_costs[key.0 as usize]? * total_weight < self.limit * key.0.get_weight();
        let is_guaranteed = self.has_guaranteed_shares
            && flow.held < (self.limit / self.flows.len()).max(1)
            && self.flows.values().filter(|flow| flow.held > 0).count() < 2 * self.limit;
        (self.held < self.limit || is_below_share || is_guaranteed).then_some(key)
    }
}

/// Serves the class that holds the least for its weight, then its flow that holds the least, and each flow's
/// waiters in arrival order. A grant needs only that some of the limit, or of the class's share of it, is
/// free. So no class waits for another, and the limit can be exceeded for a while. Clones share the pool.
#[derive(Clone)]
pub struct FairPool(Arc<Mutex<State>>);

/// A part of a [`FairPool`], which is released on drop.
pub struct Permit {
    pool: FairPool,
    flow: Flow,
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
        Self(Arc::new(Mutex::new(State { capacity, limit: capacity, flow_limit: capacity, ..State::default() })))
    }

    /// Lets a flow below an equal share of the limit exceed that limit, so that it need not wait for long jobs of others.
    /// For example, while one flow holds all 8 permits, a second flow gets 4 more at once. Up to twice `limit` flows
    /// get one permit each.
    pub fn with_guaranteed_shares(self) -> Self {
        self.0.lock().has_guaranteed_shares = true;
        self
    }

    /// Sets the capacity. A flow that holds `flow_limit` waits, so that a stalled one blocks no other.
    pub fn set_capacity(&self, capacity: usize, flow_limit: usize) {
        let mut state = self.0.lock();
        (state.capacity, state.limit, state.flow_limit) = (capacity, capacity, flow_limit);
        self.grant_permits(state);
    }

    /// Waits for the turn of `flow`. Cancel safe.
    pub async fn acquire(&self, flow: Flow, cost: usize) -> Permit {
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
    pub async fn acquire_within(&self, flow: Flow, cost: usize, timeout: Duration) -> Option<Permit> {
        let is_late = |waiter: &Waiter| waiter.queued_at.elapsed() > timeout / 4 && !waiter.sender.is_closed();
        if self.0.lock().flows.get(&flow).is_some_and(|flow| flow.waiters.iter().any(is_late)) {
            return None;
        }
        tokio::time::timeout(timeout, self.acquire(flow, cost)).await.ok()
    }

    /// Raises the limit by up to a sixth while `lateness` is below 1, and otherwise lowers it to between nine
    /// tenths and half of what was held, within `limits`. Above `idle_limit` it must be half used, so that
    /// a new load does not start with all of it.
    pub(crate) fn adapt_limit(&self, lateness: f64, limits: RangeInclusive<usize>, idle_limit: usize) {
        let (min_limit, max_limit) = limits.into_inner();
        let mut state = self.0.lock();
        let State { limit, peak_held, .. } = *state;
        // The constant term lets nodes that share a bottleneck converge to equal limits.
        let increase = ((limit + min_limit) as f64 * (1.0 - lateness) / 6.0).ceil() as usize;
        let limit = match lateness {
            ..1.0 => idle_limit.max(2 * peak_held).clamp(limit - limit / 16, limit + increase),
            _ => (peak_held.min(limit) as f64 * (0.9 / lateness.sqrt()).max(0.5)) as usize,
        };
        (state.limit, state.peak_held) = (limit.clamp(min_limit, max_limit).min(state.capacity), state.held);
        self.grant_permits(state);
    }

    /// Returns the part of the capacity that the delay of live segments allows.
    pub fn get_limit(&self) -> usize {
        self.0.lock().limit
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

    /// Whether a long queue of `class` has advanced within `period`. The queue behind permits that are never released does not.
    pub fn has_advancing_queue(&self, class: WorkClass, period: Duration) -> bool {
        self.0.lock().late_grant_times[class as usize].is_some_and(|time| time.elapsed() < period)
    }

    /// Whether more than half of the limit, or of the limit of `flow`, is held.
    pub fn is_busy(&self, flow: Flow) -> bool {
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
            let Some(id) = state.choose_flow() else { break };
            let flow = state.flows.entry(id).or_default();
            let Waiter { cost, sender, queued_at } = flow.waiters.pop_front().expect("the flow has a waiter");
            if queued_at.elapsed() >= LONG_WAIT {
                state.late_grant_times[id.0 as usize] = Some(Instant::now());
            }
            (state.held, state.grant_count) = (state.held + cost, state.grant_count + 1);
            (flow.held, flow.last_grant) = (flow.held + cost, state.grant_count);
            state.peak_held = state.peak_held.max(state.held);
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
    use crate::WorkClass::{Background, Backlog, Query};

    #[tokio::test(start_paused = true)]
    async fn gives_busy_flows_equal_time_beside_a_stalled_one() {
        let (pool, busy_ms) = (FairPool::new(0), Mutex::new([0; 3]));
        pool.set_capacity(8, 4);
        let work = async |(flow, duration_ms): (usize, u64)| loop {
            let _permit = pool.acquire((Query, flow as u64), 1).await;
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
        let holder = pool.acquire((Query, 1), 1).await;
        let arrive_late = async {
            sleep(timeout / 2).await;
            assert!(matches!(pool.acquire_within((Query, 1), 1, timeout).now_or_never(), Some(None)));
            tokio::join!(biased; pool.acquire_within((Query, 2), 1, timeout), async { drop(holder) }).0
        };
        let (same_flow, other_flow) = tokio::join!(pool.acquire_within((Query, 1), 1, timeout), arrive_late);
        assert_eq!((same_flow.is_some(), other_flow.is_some()), (false, true));
    }

    #[tokio::test]
    async fn lowers_the_limit_only_while_congested() {
        let pool = FairPool::new(8);
        let acquire_all = || Vec::from_iter((0..20).map_while(|_| pool.acquire((Query, 0), 1).now_or_never()));
        let permits = acquire_all();
        (0..10).for_each(|_| pool.adapt_limit(1.0, 2..=8, 8));
        assert_eq!((permits.len(), pool.is_over_limit()), (8, true));
        drop(permits);
        assert_eq!(acquire_all().len(), 2);
        (0..10).for_each(|_| pool.adapt_limit(0.0, 2..=8, 8));
        assert_eq!(acquire_all().len(), 8);
    }

    #[test]
    fn grows_past_the_idle_limit_only_while_it_is_used() {
        let pool = FairPool::new(1000);
        let adapt = |used_cost| {
            let _permit = pool.acquire((Backlog, 0), used_cost).now_or_never();
            (0..100).for_each(|_| pool.adapt_limit(0.0, 1..=1000, 100));
            pool.get_limit()
        };
        assert_eq!([0, 200, 900, 0].map(adapt), [100, 400, 1000, 100]);
    }

    #[tokio::test(start_paused = true)]
    async fn divides_the_limit_by_weight_and_makes_no_class_wait_for_another() {
        let (pool, grant_counts) = (FairPool::new(110), Mutex::new([0; 3]));
        let stalled = pool.acquire((Backlog, 0), 1000).await;
        assert!([Query, Background].iter().all(|class| pool.acquire((*class, 0), 1).now_or_never().is_some()));
        drop(stalled);
        let work = async |index: usize| loop {
            let _permit = pool.acquire(([Query, Backlog, Background][index % 3], 0), 1).await;
            sleep(Duration::from_millis(10)).await;
            grant_counts.lock()[index % 3] += 1;
        };
        let all_work = futures::future::join_all((0..600).map(work));
        let _: Result<Vec<()>, _> = tokio::time::timeout(Duration::from_secs(1), all_work).await;
        assert_eq!(grant_counts.lock().map(|count| (count + 500) / 1000), [8, 2, 1]);
    }
}
