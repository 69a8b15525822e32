//! Checks that nearly always succeed, and run beside the rest of a query in place of delaying it.
//!
//! While robots upload, replicas lag behind each other. A comparison of their branches and a quorum write of what only
//! one holds then follow most index lookups. The query assumes that both succeed, and starts again if one does not.

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::mpsc;

/// The most checks that run at once, and the most that wait for those. The caller of a further one awaits it.
const MAX_DEFERRED_CHECKS: usize = 32;

type Check = BoxFuture<'static, bool>;

/// Takes the checks of one attempt. The default defers none.
#[derive(Clone, Default)]
pub(crate) struct DeferredChecks(Option<mpsc::Sender<Check>>);

impl DeferredChecks {
    /// Returns true at once if `check` is deferred, and otherwise its result.
    pub(crate) async fn run_or_defer(&self, check: impl Future<Output = bool> + Send + 'static) -> bool {
        match self.0.as_ref().and_then(|sender| sender.try_reserve().ok()) {
            Some(permit) => {
                permit.send(check.boxed());
                true
            }
            None => check.await,
        }
    }

    /// Returns the output of `attempt` once every check that it has deferred has succeeded, or `None` at the first failure.
    pub(crate) async fn run_attempt<F: Future>(attempt: impl FnOnce(Self) -> F) -> Option<F::Output> {
        let (sender, mut receiver) = mpsc::channel(MAX_DEFERRED_CHECKS);
        let (mut attempt, mut running) = (Box::pin(attempt(Self(Some(sender)))), FuturesUnordered::<Check>::new());
        let output = loop {
            tokio::select! {
                biased;
                Some(has_succeeded) = running.next() => has_succeeded.then_some(())?,
                Some(check) = receiver.recv(), if running.len() < MAX_DEFERRED_CHECKS => running.push(check),
                output = &mut attempt => break output,
            }
        };
        receiver.close();
        while let Some(check) = receiver.recv().await {
            running.push(check);
        }
        running.all(std::future::ready).await.then_some(output)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::{Instant, sleep};

    use super::*;

    /// Runs an attempt of 50 ms after checks that each have a duration and a result. Returns its output and the total time.
    async fn run_checks(checks: &[(u64, bool)]) -> (Option<bool>, u128) {
        let start = Instant::now();
        let attempt = async |deferred: DeferredChecks| {
            let mut have_succeeded = true;
            for &(duration_ms, result) in checks {
                let check = sleep(Duration::from_millis(duration_ms)).map(move |()| result);
                have_succeeded &= deferred.run_or_defer(check).await;
            }
            sleep(Duration::from_millis(50)).await;
            have_succeeded
        };
        (DeferredChecks::run_attempt(attempt).await, start.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn output_needs_every_check_and_a_failure_cancels_the_attempt() {
        assert_eq!(run_checks(&[(20, true), (30, true)]).await, (Some(true), 50));
        assert_eq!(run_checks(&[(80, true)]).await, (Some(true), 80));
        assert_eq!(run_checks(&[(20, false), (80, true)]).await, (None, 20));
        assert_eq!(run_checks(&[(20, true), (80, false)]).await, (None, 80));
    }

    #[tokio::test(start_paused = true)]
    async fn caller_gets_the_result_of_a_check_that_is_not_deferred() {
        let checks = [vec![(10, true); MAX_DEFERRED_CHECKS], vec![(10, false)]].concat();
        assert_eq!(run_checks(&checks).await, (Some(false), 60));
        assert!(!DeferredChecks::default().run_or_defer(async { false }).await);
    }
}
