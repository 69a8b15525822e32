//! Ends work that makes no progress, so that its command returns and its locks are released.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::Instant;

use crate::ArchiveError;
use crate::local_node::LocalNode;

const POLL_INTERVAL: Duration = Duration::from_secs(5);
/// Enough to upload an object of the default size at 1.2 Mbit/s.
const STALL_TIMEOUT: Duration = Duration::from_secs(15 * 60);
/// Applies while the node's check of the archive fails.
const OUTAGE_STALL_TIMEOUT: Duration = Duration::from_secs(30);

impl LocalNode {
    pub fn record_progress(&self) {
        self.objects.progress_count.fetch_add(1, Ordering::Relaxed);
    }

    async fn wait_for_stall(&self) -> ArchiveError {
        let get_count = || self.objects.progress_count.load(Ordering::Relaxed);
        let (mut count, mut changed_at) = (get_count(), Instant::now());
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            if get_count() != count {
                (count, changed_at) = (get_count(), Instant::now());
            }
            let (timeout, cause) = match self.stats.lock().access_error.clone() {
                Some(error) => (OUTAGE_STALL_TIMEOUT, error),
                None => (STALL_TIMEOUT, "check the node's disk and the archive".into()),
            };
            if changed_at.elapsed() >= timeout {
                return ArchiveError::Stalled { timeout, cause };
            }
        }
    }

    /// Runs `work`, and cancels it if no work of this node makes progress. An interrupted pass loses nothing.
    pub async fn cancel_if_stalled<T>(
        &self,
        work: impl Future<Output = Result<T, ArchiveError>>,
    ) -> Result<T, ArchiveError> {
        tokio::select! {
            biased;
            result = Box::pin(work) => result,
            error = self.wait_for_stall() => Err(error),
        }
    }
}
