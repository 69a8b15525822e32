//! Remembers briefly which objects did not answer, because one query reads an object many times in turn.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A read that ends without a reply after this long has stalled. An index lookup cancels its reads after 7 s.
const MIN_STALL_DURATION: Duration = Duration::from_secs(6);
/// How long further reads of that object fail at once.
pub(crate) const RETRY_DELAY: Duration = Duration::from_secs(2);

/// For each path, the time from which it is read again.
#[derive(Default)]
pub(crate) struct StalledObjects(Mutex<BTreeMap<String, Instant>>);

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
            let (mut retry_times, now) = (self.objects.0.lock(), Instant::now());
            retry_times.retain(|_, time| now < *time);
            retry_times.insert(self.path.to_owned(), now + RETRY_DELAY);
        }
    }
}

impl StalledObjects {
    /// Runs `read` of the object at `path`, unless another read of it has stalled within [`RETRY_DELAY`].
    pub async fn run_read<T>(&self, path: &str, timeout: Duration, read: impl Future<Output = T>) -> Result<T, String> {
        if self.0.lock().get(path).is_some_and(|time| Instant::now() < *time) {
            return Err(format!("no reply to another read in {MIN_STALL_DURATION:?}"));
        }
        let mut pending_read = PendingRead { objects: self, path, start: Some(Instant::now()) };
        let reply = tokio::time::timeout(timeout, read).await.map_err(|_| format!("no reply in {timeout:?}"))?;
        pending_read.start.take();
        Ok(reply)
    }
}
