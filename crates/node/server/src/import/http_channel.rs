//! Sends the requests of an import over the HTTP API, within the limits of that API.
//!
//! Concurrent requests share a batch, so a fleet needs far fewer HTTP requests than it has streams.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use cbb_api::operations::IMPORT_PATH;
use cbb_api::{ApiError, Client, ErrorCode, Request};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::Instant;

use super::fragments::{FRAGMENT_OVERHEAD_BYTES, Fragment, FragmentReply};
use super::protocol::{ImportChannel, ImportError, ImportRequest, ImportResponse};

/// A batch takes no further request once it has this size.
const TARGET_BATCH_BYTES: usize = 2 << 20;
const MAX_FRAGMENT_BYTES: usize = 4 << 20;
const MAX_CONCURRENT_BATCHES: usize = 4;
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// How long a fragment is repeated after the client has given up on a cluster that is unavailable.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(60);

/// The channel of the import `name`. After an error of one request, the concurrent requests can fail too.
pub(super) struct HttpChannel {
    client: Client,
    name: String,
    /// The encoded requests that are in no batch yet.
    queue: Mutex<VecDeque<(Bytes, oneshot::Sender<ImportResponse>)>>,
    batch_permits: Semaphore,
    /// The lowest `http.limits.request_bytes` that a node has reported, or `usize::MAX` before the first reply.
    max_body_bytes: AtomicUsize,
}

impl HttpChannel {
    /// Sends an empty batch, whose reply has the limit on the size of a body.
    pub async fn open(client: Client, name: String) -> Result<Self, ImportError> {
        let (batch_permits, max_body_bytes) = (Semaphore::new(MAX_CONCURRENT_BATCHES), usize::MAX.into());
        let channel = Self { client, name, queue: Mutex::default(), batch_permits, max_body_bytes };
        channel.send_batch(&[]).await?;
        Ok(channel)
    }

    fn take_batch(&self) -> (Vec<Bytes>, Vec<oneshot::Sender<ImportResponse>>) {
        let (mut queue, mut byte_count) = (self.queue.lock(), 0);
        let take_request = || {
            let entry = queue.pop_front_if(|_| byte_count < TARGET_BATCH_BYTES)?;
            byte_count += entry.0.len();
            Some(entry)
        };
        std::iter::from_fn(take_request).unzip()
    }

    async fn send_batch(&self, requests: &[Bytes]) -> Result<Vec<ImportResponse>, ImportError> {
        let max_bytes = self.max_body_bytes.load(Ordering::Relaxed).saturating_sub(FRAGMENT_OVERHEAD_BYTES);
        let fragments = Fragment::split_batch(requests, max_bytes.clamp(1, MAX_FRAGMENT_BYTES));
        let mut fragment = &fragments[0];
        loop {
            match postcard::from_bytes(&self.send_fragment(fragment).await?) {
                Ok(FragmentReply::Incomplete { index }) if index < fragments.len() => fragment = &fragments[index],
                Ok(FragmentReply::Complete { responses, max_body_bytes }) if responses.len() == requests.len() => {
                    self.max_body_bytes.fetch_min(max_body_bytes, Ordering::Relaxed);
                    return Ok(responses);
                }
                _ => return Err(ImportError::Invalid("the response is not from a node of this release".to_owned())),
            }
        }
    }

    /// Waits for as long as a node refuses `fragment` for its load. An outage fails an import that has not begun at once.
    async fn send_fragment(&self, fragment: &Fragment) -> Result<Bytes, ApiError> {
        let request = Request::new(http::Method::POST, IMPORT_PATH)
            .with_parameter("name", Some(&self.name))
            .with_body("application/octet-stream", fragment.encode());
        let (has_begun, mut outage_start) = (self.max_body_bytes.load(Ordering::Relaxed) < usize::MAX, None);
        loop {
            let error = match self.client.fetch_bytes(&request).await {
                Ok(body) => return Ok(body),
                Err(error) => error,
            };
            let is_throttled = error.get_code() == Some(ErrorCode::RateLimited) || error.get_retry_delay().is_some();
            let is_outage = error.get_code() == Some(ErrorCode::Unavailable)
                || matches!(error, ApiError::Unreachable { .. } | ApiError::Interrupted { .. });
            if is_throttled {
                outage_start = None;
            } else if !is_outage
                || !has_begun
                || outage_start.get_or_insert_with(Instant::now).elapsed() >= OUTAGE_TIMEOUT
            {
                return Err(error);
            }
            tokio::time::sleep(error.get_retry_delay().unwrap_or(RETRY_INTERVAL)).await;
        }
    }
}

impl ImportChannel for HttpChannel {
    const MAX_CONCURRENT_ROBOTS: usize = 128;

    async fn send_request(&self, request: ImportRequest) -> Result<ImportResponse, ImportError> {
        let (sender, mut receiver) = oneshot::channel();
        let bytes = postcard::to_stdvec(&request).expect("serialization to a Vec cannot fail");
        self.queue.lock().push_back((bytes.into(), sender));
        // Each caller that gets a permit sends the oldest queued requests, whichever callers have queued them.
        let response = loop {
            let _permit = tokio::select! {
                biased;
                response = &mut receiver => break response,
                permit = self.batch_permits.acquire(), if !self.queue.lock().is_empty() => permit,
            };
            let (requests, senders) = self.take_batch();
            if !requests.is_empty() {
                let responses = self.send_batch(&requests).await?;
                senders.into_iter().zip(responses).for_each(|(sender, response)| drop(sender.send(response)));
            }
        };
        response.map_err(|_| ImportError::Unavailable("the batch of the request has failed".to_owned()))
    }
}
