//! Heartbeats for the caller of a long request, which stop while this machine delays the request.
//!
//! A request that computes, queues or waits for other nodes would be no faster elsewhere, so its heartbeats go on.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::Stream;

use crate::{Platform, WorkClass};

/// The time between two heartbeats on a machine that has processor time to give.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(50);

tokio::task_local! {
    /// How many parts of the watched future are inside [`report_stall`].
    static STALL_COUNT: Arc<AtomicUsize>;
}

/// An element of [`Platform::watch_progress`].
pub enum Progress<T> {
    /// The future has not ended, and this machine does not delay it.
    Heartbeat,
    /// The output of the future, which is the last element.
    Done(T),
}

struct StallGuard(Arc<AtomicUsize>);

impl Drop for StallGuard {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

/// Runs `future`, which waits for something that another node can already have. The request has no heartbeat meanwhile.
pub async fn report_stall<F: Future>(future: F) -> F::Output {
    let _guard = STALL_COUNT.try_get().map(|count| {
        count.fetch_add(1, Ordering::Relaxed);
        StallGuard(count)
    });
    future.await
}

impl Platform {
    /// Runs `future`, and yields heartbeats until its output.
    pub fn watch_progress<F: Future>(&self, future: F) -> impl Stream<Item = Progress<F::Output>> + use<F> {
        let (platform, stall_count) = (self.clone(), Arc::<AtomicUsize>::default());
        let future = Box::pin(STALL_COUNT.scope(stall_count.clone(), future));
        futures::stream::unfold(Some((future, platform, stall_count)), |state| async move {
            let (mut future, platform, stall_count) = state?;
            tokio::select! {
                biased;
                output = &mut future => Some((Progress::Done(output), None)),
                () = platform.wait_for_heartbeat(&stall_count) => {
                    Some((Progress::Heartbeat, Some((future, platform, stall_count))))
                }
            }
        })
    }

    /// Each heartbeat needs several turns of the event loop and one of a worker thread. Without processor time it is late.
    async fn wait_for_heartbeat(&self, stall_count: &AtomicUsize) {
        loop {
            tokio::time::sleep(HEARTBEAT_INTERVAL / 2).await;
            self.run_blocking(WorkClass::Reserved, || {}).await;
            tokio::time::sleep(HEARTBEAT_INTERVAL / 2).await;
            if stall_count.load(Ordering::Relaxed) == 0 {
                return;
            }
        }
    }
}
