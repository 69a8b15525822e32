//! The node-wide memory budget of queries.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;

use crate::QueryError;

/// How long a query waits for its first reservation.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a running query waits for more memory. Two of them can wait for each other, so it then
/// releases what it has, and starts again with one reservation of the larger size.
const GROWTH_TIMEOUT: Duration = Duration::from_secs(1);
/// Admission leaves one part in this many of the limit for the growth of running queries. A query
/// that runs alone can use all of it.
const GROWTH_SHARE: u64 = 3;

/// Admits queries in arrival order, serves the growth of running ones first, and tells holders
/// when another query waits.
pub(crate) struct MemoryBudget {
    limit_bytes: u64,
    state: watch::Sender<BudgetState>,
    /// Held by the query that is next to be admitted.
    admission_lock: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct BudgetState {
    reserved_bytes: u64,
    /// The number of queries that wait for admission, and for growth.
    waiter_counts: [usize; 2],
}

/// Counts one waiter until it is dropped, also when its query is cancelled.
struct Waiter<'a> {
    budget: &'a MemoryBudget,
    is_growth: bool,
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.budget.state.send_modify(|state| state.waiter_counts[usize::from(self.is_growth)] -= 1);
    }
}

impl MemoryBudget {
    pub(crate) fn new(limit_bytes: u64) -> Arc<Self> {
        Arc::new(Self { limit_bytes, state: watch::Sender::default(), admission_lock: Default::default() })
    }

    pub(crate) fn get_limit_bytes(&self) -> u64 {
        self.limit_bytes
    }

    /// Reserves `bytes` for a job that an admitted query waits for, unless they stay unavailable for `timeout`.
    pub(crate) async fn reserve_for_job(self: &Arc<Self>, bytes: u64, timeout: Duration) -> Option<Reservation> {
        tokio::time::timeout(timeout, self.acquire(bytes, true)).await.ok()?;
        let reservation = Reservation::new(self.clone());
        reservation.usage.lock().reserved_bytes = bytes;
        Some(reservation)
    }

    /// Returns the bytes that queries hold.
    pub(crate) fn get_reserved_bytes(&self) -> u64 {
        self.state.borrow().reserved_bytes
    }

    /// Returns once some query waits for memory.
    pub(crate) async fn wait_until_contended(&self) {
        // The sender lives in `self`, so the channel cannot close.
        let _ = self.state.subscribe().wait_for(|state| state.waiter_counts != [0, 0]).await;
    }

    async fn acquire(&self, bytes: u64, is_growth: bool) {
        let _admission_guard = if is_growth { None } else { Some(self.admission_lock.lock().await) };
        let try_acquire = |state: &mut BudgetState| {
            let total_bytes = state.reserved_bytes + bytes;
            let is_available = match is_growth || state.reserved_bytes == 0 {
                true => total_bytes <= self.limit_bytes,
                false => {
                    state.waiter_counts[1] == 0 && total_bytes <= self.limit_bytes - self.limit_bytes / GROWTH_SHARE
                }
            };
            state.reserved_bytes += if is_available { bytes } else { 0 };
            is_available
        };
        let (mut changes, mut waiter) = (self.state.subscribe(), None);
        while !self.state.send_if_modified(try_acquire) {
            waiter.get_or_insert_with(|| {
                self.state.send_modify(|state| state.waiter_counts[usize::from(is_growth)] += 1);
                Waiter { budget: self, is_growth }
            });
            let _ = changes.changed().await;
        }
    }
}

/// The memory of one query, released on drop.
pub(crate) struct Reservation {
    budget: Arc<MemoryBudget>,
    usage: Mutex<Usage>,
    /// Held by the one task of the query that waits for more memory.
    growth_lock: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Usage {
    used_bytes: u64,
    reserved_bytes: u64,
    /// The largest total that this attempt or an earlier one has asked for.
    requested_bytes: u64,
}

impl Reservation {
    pub(crate) fn new(budget: Arc<MemoryBudget>) -> Self {
        Self { budget, usage: Mutex::default(), growth_lock: Default::default() }
    }

    /// Returns the empty reservation of the query's next attempt.
    pub(crate) fn restart(&self) -> Self {
        let next = Self::new(self.budget.clone());
        let Usage { requested_bytes, reserved_bytes, .. } = *self.usage.lock();
        if requested_bytes > reserved_bytes {
            next.usage.lock().requested_bytes = (2 * requested_bytes).min(self.budget.limit_bytes);
        }
        next
    }

    /// Reserves ahead for `certain_bytes`, and for `likely_bytes` as far as the limit allows.
    /// One large reservation avoids that queries wait for each other while each holds a part.
    pub(crate) async fn reserve(&self, certain_bytes: u64, likely_bytes: u64) -> Result<(), QueryError> {
        let certain_total = self.usage.lock().used_bytes.saturating_add(certain_bytes);
        self.check_limit(certain_total)?;
        self.grow(certain_total.saturating_add(likely_bytes).min(self.budget.limit_bytes)).await
    }

    /// Fails if no query can have `required_bytes`.
    pub(crate) fn check_limit(&self, required_bytes: u64) -> Result<(), QueryError> {
        let limit_bytes = self.budget.limit_bytes;
        if required_bytes > limit_bytes { Err(QueryError::TooLarge { required_bytes, limit_bytes }) } else { Ok(()) }
    }

    /// Accounts for `bytes` that the query now holds.
    pub(crate) async fn consume(&self, bytes: u64) -> Result<(), QueryError> {
        self.usage.lock().used_bytes += bytes;
        self.reserve(0, 0).await
    }

    /// Accounts for `bytes` that the query no longer holds. They stay reserved for it.
    pub(crate) fn release(&self, bytes: u64) {
        let usage = &mut *self.usage.lock();
        usage.used_bytes = usage.used_bytes.saturating_sub(bytes);
    }

    pub(crate) fn get_used_bytes(&self) -> u64 {
        self.usage.lock().used_bytes
    }

    async fn grow(&self, total_bytes: u64) -> Result<(), QueryError> {
        let _growth_guard = self.growth_lock.lock().await;
        let (missing_bytes, is_growth) = {
            let mut usage = self.usage.lock();
            usage.requested_bytes = usage.requested_bytes.max(total_bytes);
            (usage.requested_bytes - usage.reserved_bytes, usage.reserved_bytes > 0)
        };
        if missing_bytes == 0 {
            return Ok(());
        }
        let timeout = if is_growth { GROWTH_TIMEOUT } else { ADMISSION_TIMEOUT };
        if tokio::time::timeout(timeout, self.budget.acquire(missing_bytes, is_growth)).await.is_err() {
            let limit_mib = self.budget.limit_bytes >> 20;
            let cause =
                format!("other queries held this node's {limit_mib} MiB of query memory for {timeout:?}; retry");
            return Err(if is_growth { QueryError::Interrupted(cause) } else { QueryError::Overloaded(cause) });
        }
        self.usage.lock().reserved_bytes += missing_bytes;
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let reserved_bytes = self.usage.get_mut().reserved_bytes;
        self.budget.state.send_modify(|state| state.reserved_bytes -= reserved_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    #[tokio::test(start_paused = true)]
    async fn refuses_query_larger_than_limit() {
        let reservation = Reservation::new(MemoryBudget::new(10 * MIB));
        let result = reservation.reserve(11 * MIB, 0).await;
        assert!(matches!(result, Err(QueryError::TooLarge { .. })));
        reservation.reserve(MIB, 100 * MIB).await.unwrap();
        reservation.consume(10 * MIB).await.unwrap();
        assert!(matches!(reservation.consume(1).await, Err(QueryError::TooLarge { .. })));
    }

    #[tokio::test(start_paused = true)]
    async fn admits_waiting_query_when_holder_releases_memory() {
        let budget = MemoryBudget::new(10 * MIB);
        let holder = Reservation::new(budget.clone());
        holder.reserve(8 * MIB, 0).await.unwrap();
        let refused = Reservation::new(budget.clone()).reserve(4 * MIB, 0).await;
        assert!(matches!(refused, Err(QueryError::Overloaded(_))));

        let waiter = Reservation::new(budget.clone());
        let release = async {
            budget.wait_until_contended().await;
            drop(holder);
        };
        tokio::join!(waiter.reserve(4 * MIB, 0), release).0.unwrap();
        assert_eq!(budget.get_reserved_bytes(), 4 * MIB);
    }

    #[tokio::test(start_paused = true)]
    async fn grows_running_query_ahead_of_waiting_one() {
        let budget = MemoryBudget::new(10 * MIB);
        let (running, waiting) = (Reservation::new(budget.clone()), Reservation::new(budget.clone()));
        running.reserve(5 * MIB, 0).await.unwrap();
        let finish = async {
            budget.wait_until_contended().await;
            running.consume(9 * MIB).await.unwrap();
            drop(running);
        };
        tokio::join!(waiting.reserve(6 * MIB, 0), finish).0.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn restarts_query_that_cannot_grow_with_one_larger_reservation() {
        let budget = MemoryBudget::new(16 * MIB);
        let (first, second) = (Reservation::new(budget.clone()), Reservation::new(budget.clone()));
        first.reserve(2 * MIB, 0).await.unwrap();
        second.reserve(8 * MIB, 0).await.unwrap();
        second.consume(12 * MIB).await.unwrap();
        assert!(matches!(first.consume(6 * MIB).await, Err(QueryError::Interrupted(_))));
        let first = { first }.restart();
        drop(second);
        first.reserve(2 * MIB, 0).await.unwrap();
        assert_eq!(budget.get_reserved_bytes(), 12 * MIB);
    }
}
