//! The node-wide memory budget of queries.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

use crate::QueryError;

/// Bytes per semaphore permit.
const UNIT_BYTES: u64 = 1 << 10;
/// How long a query waits for its first reservation.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a running query waits for more memory. Two of them can wait for each other.
const GROWTH_TIMEOUT: Duration = Duration::from_secs(2);

/// Hands out memory in arrival order, and tells holders when another query waits.
pub(crate) struct MemoryBudget {
    limit_bytes: u64,
    permits: Arc<Semaphore>,
    waiter_count: watch::Sender<usize>,
}

/// Counts one waiter until it is dropped, also when its query is cancelled.
struct Waiter<'a>(&'a watch::Sender<usize>);

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.send_modify(|count| *count -= 1);
    }
}

impl MemoryBudget {
    pub(crate) fn new(limit_bytes: u64) -> Arc<Self> {
        Arc::new(Self {
            limit_bytes,
            permits: Arc::new(Semaphore::new((limit_bytes / UNIT_BYTES) as usize)),
            waiter_count: watch::Sender::new(0),
        })
    }

    /// Returns the bytes that queries hold or wait for.
    pub(crate) fn get_reserved_bytes(&self) -> u64 {
        (self.limit_bytes / UNIT_BYTES - self.permits.available_permits() as u64) * UNIT_BYTES
    }

    /// Returns once some query waits for memory.
    pub(crate) async fn wait_until_contended(&self) {
        let mut receiver = self.waiter_count.subscribe();
        // The sender lives in `self`, so the channel cannot close.
        let _ = receiver.wait_for(|count| *count > 0).await;
    }

    async fn acquire(&self, bytes: u64, timeout: Duration) -> Result<OwnedSemaphorePermit, QueryError> {
        let permit_count = u32::try_from(bytes.div_ceil(UNIT_BYTES)).unwrap_or(u32::MAX);
        if let Ok(permit) = self.permits.clone().try_acquire_many_owned(permit_count) {
            return Ok(permit);
        }
        self.waiter_count.send_modify(|count| *count += 1);
        let _waiter = Waiter(&self.waiter_count);
        match tokio::time::timeout(timeout, self.permits.clone().acquire_many_owned(permit_count)).await {
            Ok(Ok(permit)) => Ok(permit),
            _ => Err(QueryError::Unavailable(format!(
                "other queries held this node's {} MiB of query memory for {timeout:?}; retry",
                self.limit_bytes >> 20
            ))),
        }
    }
}

/// The memory of one query, released on drop.
pub(crate) struct Reservation {
    budget: Arc<MemoryBudget>,
    usage: Mutex<Usage>,
}

#[derive(Default)]
struct Usage {
    used_bytes: u64,
    /// Includes bytes that a task is still waiting for.
    reserved_bytes: u64,
    permits: Vec<OwnedSemaphorePermit>,
}

impl Reservation {
    pub(crate) fn new(budget: Arc<MemoryBudget>) -> Self {
        Self { budget, usage: Mutex::default() }
    }

    /// Reserves ahead for `certain_bytes`, and for `likely_bytes` as far as the limit allows.
    /// One large reservation avoids that queries wait for each other while each holds a part.
    pub(crate) async fn reserve(&self, certain_bytes: u64, likely_bytes: u64) -> Result<(), QueryError> {
        let certain_total = self.usage.lock().used_bytes.saturating_add(certain_bytes);
        self.check_limit(certain_total)?;
        let total = certain_total.saturating_add(likely_bytes);
        self.grow(total.min(self.budget.limit_bytes)).await
    }

    /// Accounts for `bytes` that the query now holds.
    pub(crate) async fn consume(&self, bytes: u64) -> Result<(), QueryError> {
        let used_bytes = {
            let mut usage = self.usage.lock();
            usage.used_bytes += bytes;
            usage.used_bytes
        };
        self.check_limit(used_bytes)?;
        self.grow(used_bytes).await
    }

    fn check_limit(&self, required_bytes: u64) -> Result<(), QueryError> {
        let limit_bytes = self.budget.limit_bytes;
        if required_bytes > limit_bytes {
            return Err(QueryError::TooLarge { required_bytes, limit_bytes });
        }
        Ok(())
    }

    async fn grow(&self, total_bytes: u64) -> Result<(), QueryError> {
        let total_bytes = total_bytes / UNIT_BYTES * UNIT_BYTES;
        let previous_bytes = {
            let mut usage = self.usage.lock();
            let previous_bytes = usage.reserved_bytes;
            usage.reserved_bytes = previous_bytes.max(total_bytes);
            previous_bytes
        };
        if total_bytes > previous_bytes {
            let timeout = if previous_bytes == 0 { ADMISSION_TIMEOUT } else { GROWTH_TIMEOUT };
            let permit = self.budget.acquire(total_bytes - previous_bytes, timeout).await?;
            self.usage.lock().permits.push(permit);
        }
        Ok(())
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
        assert!(matches!(refused, Err(QueryError::Unavailable(_))));

        let waiter = Reservation::new(budget.clone());
        let release = async {
            budget.wait_until_contended().await;
            drop(holder);
        };
        tokio::join!(waiter.reserve(4 * MIB, 0), release).0.unwrap();
        assert_eq!(budget.get_reserved_bytes(), 4 * MIB);
    }
}
