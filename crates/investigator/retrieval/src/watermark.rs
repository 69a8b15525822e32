//! Repeats a request whose answer lacks only watermarks that robots are about to seal.

use std::time::Duration;

use cbb_api::query::WATERMARK_IMMINENT_HEADER;
use cbb_api::{ApiError, Response};
use tokio::time::{Instant, sleep};

/// How long after the first response the commands repeat a request.
pub const WATERMARK_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(300);

/// Calls `fetch` again while its response says that a watermark is imminent, for at most `timeout`.
pub async fn repeat_until_watermark<F>(timeout: Duration, fetch: impl Fn() -> F) -> Result<Response, ApiError>
where
    F: Future<Output = Result<Response, ApiError>>,
{
    repeat_while(timeout, fetch, |response| response.headers().contains_key(WATERMARK_IMMINENT_HEADER)).await
}

async fn repeat_while<T, F>(timeout: Duration, fetch: impl Fn() -> F, is_pending: fn(&T) -> bool) -> Result<T, ApiError>
where
    F: Future<Output = Result<T, ApiError>>,
{
    let mut response = fetch().await?;
    let deadline = Instant::now() + timeout;
    while is_pending(&response) && Instant::now() + POLL_INTERVAL <= deadline {
        // An unread response holds memory on its node.
        drop(response);
        sleep(POLL_INTERVAL).await;
        response = fetch().await?;
    }
    Ok(response)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn repeats_a_request_only_while_it_is_pending_and_within_the_timeout() {
        for (timeout, pending_count, expected_request_count) in [
            (WATERMARK_TIMEOUT, 0, 1),
            (WATERMARK_TIMEOUT, 2, 3),
            (WATERMARK_TIMEOUT, 100, 7),
            (Duration::ZERO, 100, 1),
        ] {
            let (request_count, start) = (Cell::new(0), Instant::now());
            let fetch = || std::future::ready(Ok(request_count.replace(request_count.get() + 1) < pending_count));
            repeat_while(timeout, fetch, |is_pending| *is_pending).await.unwrap();
            assert_eq!(request_count.get(), expected_request_count);
            assert!(start.elapsed() <= timeout);
        }
    }
}
