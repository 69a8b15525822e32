//! Remembers briefly which objects did not answer, because one query reads an object many times in turn.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A read that ends without a reply after this long has stalled. An index lookup cancels its reads after 7 s.
const MIN_STALL_DURATION: Duration = Duration::from_secs(6);
/// The timeout of the reads that follow a stall. The store may have lost only the earlier requests.
const RETRY_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a stall or a failed retry limits the timeout of its object's reads.
pub(crate) const LIMIT_DURATION: Duration = Duration::from_secs(2);

/// For each path, the longest timeout of its reads, and the end of that limit.
#[derive(Default)]
pub(crate) struct StalledObjects(Mutex<BTreeMap<String, (Duration, Instant)>>);

/// Notes a stall if it is dropped late, and without a reply.
struct PendingRead<'a> {
    objects: &'a StalledObjects,
    path: &'a str,
    /// It is `None` after the reply.
    start: Option<Instant>,
}

impl Drop for PendingRead<'_> {
    fn drop(&mut self) {
        if self.start.is_some_and(|start| start.elapsed() >= MIN_STALL_DURATION) {
            self.objects.limit_timeout(self.path, RETRY_TIMEOUT);
        }
    }
}

impl StalledObjects {
    fn limit_timeout(&self, path: &str, timeout: Duration) {
        let (mut limits, now) = (self.0.lock(), Instant::now());
        limits.retain(|_, (_, end)| now < *end);
        limits.insert(path.to_owned(), (timeout, now + LIMIT_DURATION));
    }

    /// Runs `read` of the object at `path`. Its timeout is at most [`RETRY_TIMEOUT`] after a stall, and 0 after a failed retry.
    pub async fn run_read<T>(&self, path: &str, timeout: Duration, read: impl Future<Output = T>) -> Result<T, String> {
        let limit = self.0.lock().get(path).filter(|(_, end)| Instant::now() < *end).map(|(limit, _)| *limit);
        let timeout = limit.map_or(timeout, |limit| limit.min(timeout));
        if timeout.is_zero() {
            return Err("no reply to the previous reads".into());
        }
        let mut pending_read = PendingRead { objects: self, path, start: Some(Instant::now()) };
        let Ok(reply) = tokio::time::timeout(timeout, read).await else {
            limit.inspect(|_| self.limit_timeout(path, Duration::ZERO));
            return Err(format!("no reply in {timeout:?}"));
        };
        pending_read.start.take();
        self.0.lock().remove(path);
        Ok(reply)
    }
}
