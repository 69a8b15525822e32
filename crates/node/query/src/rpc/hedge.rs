//! Speculative work, which ends when its result is no longer needed.

use futures::FutureExt;
use futures::future::RemoteHandle;

/// Runs `future` as a task of its own, until the result is dropped.
pub(crate) fn spawn_task<F: Future<Output: Send> + Send + 'static>(future: F) -> RemoteHandle<F::Output> {
    let (task, handle) = future.remote_handle();
    tokio::spawn(task);
    handle
}
