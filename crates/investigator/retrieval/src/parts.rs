//! Fetches parts from all replicas at once, and from a second replica when one is late or fails.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cbb_api::parts::{FrameReader, Part, PartList, create_part_request};
use cbb_api::progress::StallTimer;
use cbb_api::{ApiError, Client, ErrorCode};
use futures::future::RemoteHandle;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::sync::{Semaphore, watch};
use tokio::time::Instant;

use crate::plan::Sections;

/// The most parts, and about the most of their bytes, that are being received or wait for an earlier one. A large
/// cluster has many small parts, each on a new connection, and every further round of them costs several round trips.
const MAX_OPEN_PARTS: usize = 96;
const MAX_OPEN_BYTES: usize = 128 << 20;
/// One connection does not fill a link, and a replica reads one part while it sends another.
const PARTS_PER_REPLICA: usize = 3;
/// A part is late after this long, plus [`LATE_FACTOR`] times the duration of the last one that ended.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(100);
const LATE_FACTOR: u32 = 3;
const RATE_LIMIT_DELAY: Duration = Duration::from_millis(250);
const MAX_RATE_LIMIT_RETRIES: usize = 60;

type Transfer = RemoteHandle<Result<Vec<Bytes>, ApiError>>;

/// Runs `future` until it ends or the result is dropped.
pub(crate) fn start_task<F: Future<Output: Send> + Send + 'static>(future: F) -> RemoteHandle<F::Output> {
    let (task, handle) = future.remote_handle();
    tokio::spawn(task);
    handle
}

/// The transfers of one plan.
pub(crate) struct PartFetcher {
    client: Client,
    /// By ticket.
    prefetched: BTreeMap<Bytes, Transfer>,
    /// By the URL of a part's first replica.
    slots: BTreeMap<Option<String>, Arc<Semaphore>>,
    last_duration: watch::Sender<Option<Duration>>,
    /// All parts share it, because on a full link some of them wait while others advance.
    stall_timer: Arc<StallTimer>,
}

impl PartFetcher {
    pub(crate) fn new(client: Client) -> Self {
        Self {
            client,
            prefetched: BTreeMap::new(),
            slots: BTreeMap::new(),
            last_duration: watch::Sender::new(None),
            stall_timer: Arc::default(),
        }
    }

    /// Starts fetching the first parts of `list`, which the plan will probably name.
    pub(crate) fn prefetch_parts(&mut self, list: PartList) {
        let open_count = count_open_parts(&list.parts);
        for part in list.parts.into_iter().take(open_count) {
            let (ticket, transfer) = (part.ticket.clone(), self.start_transfer(part, &list.node_url));
            self.prefetched.insert(ticket, transfer);
        }
    }

    /// Returns the sections of `list` in their order.
    pub(crate) fn stream_sections(mut self, PartList { node_url, parts }: PartList) -> Sections {
        let open_count = count_open_parts(&parts);
        self.prefetched.retain(|ticket, _| parts.iter().take(open_count).any(|part| part.ticket == ticket));
        let start = move |part: Part| match self.prefetched.remove(&part.ticket) {
            Some(transfer) => transfer,
            None => self.start_transfer(part, &node_url),
        };
        let parts = stream::iter(parts).map(start).buffered(open_count);
        parts.map_ok(|sections| stream::iter(sections).map(Ok)).try_flatten().boxed()
    }

    fn start_transfer(&mut self, part: Part, node_url: &str) -> Transfer {
        let first = self.client.with_leading_endpoints(&part.urls, node_url);
        let slots =
            self.slots.entry(part.urls.first().cloned()).or_insert_with(|| Semaphore::new(PARTS_PER_REPLICA).into());
        let (slots, last_duration, timer) = (slots.clone(), self.last_duration.clone(), self.stall_timer.clone());
        start_task(async move {
            let (_slot, started_at) = (slots.acquire().await, Instant::now());
            let fetch_from = async |client: &Client| {
                let started_at = Instant::now();
                let result = fetch_part(client, &part, &timer).await;
                result.inspect(|_| _ = last_duration.send_replace(Some(started_at.elapsed())))
            };
            let hedge = async {
                tokio::select! {
                    biased;
                    () = wait_until_late(started_at, last_duration.subscribe()) => {}
                    () = timer.wait_for_stall() => {}
                }
                fetch_from(&first.with_preferred_endpoint(1)).await
            };
            tokio::select! {
                biased;
                result = fetch_from(&first) => result,
                Ok(sections) = hedge, if first.endpoint_count() > 1 => Ok(sections),
            }
        })
    }
}

fn count_open_parts(parts: &[Part]) -> usize {
    let largest_bytes = parts.iter().map(|part| part.byte_count).fold(1, usize::max);
    (MAX_OPEN_BYTES / largest_bytes).clamp(1, MAX_OPEN_PARTS)
}

/// Waits until a part that began at `started_at` has taken much longer than another. On a slow link, none does.
async fn wait_until_late(started_at: Instant, mut last_duration: watch::Receiver<Option<Duration>>) {
    loop {
        let duration = last_duration.wait_for(Option::is_some).await.ok().and_then(|duration| *duration);
        let deadline = started_at + MIN_HEDGE_DELAY + duration.unwrap_or_default() * LATE_FACTOR;
        if Instant::now() >= deadline {
            return;
        }
        tokio::time::sleep_until(deadline).await;
    }
}

/// Returns the sections of `part`, from whichever node serves them.
async fn fetch_part(client: &Client, part: &Part, timer: &Arc<StallTimer>) -> Result<Vec<Bytes>, ApiError> {
    let mut retry_count = 0;
    loop {
        let error = match try_fetch_part(client, part, timer).await {
            Ok(sections) => return Ok(sections),
            Err(error) => error,
        };
        let max_retries = match error.get_code() {
            // One node can refuse a ticket because its clock or its recorder key is behind or ahead.
            Some(ErrorCode::Forbidden | ErrorCode::Internal) => client.endpoint_count() - 1,
            Some(ErrorCode::RateLimited) => MAX_RATE_LIMIT_RETRIES,
            // The client has already tried every node before it reports that they are unavailable or unreachable.
            Some(_) => 0,
            None if matches!(error, ApiError::Unreachable { .. }) => 0,
            None => client.endpoint_count(),
        };
        if retry_count >= max_retries {
            return Err(error);
        }
        tracing::debug!(%error, retry_count, "fetching a part from another node");
        client.skip_endpoint();
        if error.get_code() == Some(ErrorCode::RateLimited) {
            tokio::time::sleep(RATE_LIMIT_DELAY).await;
        }
        retry_count += 1;
    }
}

async fn try_fetch_part(client: &Client, part: &Part, timer: &Arc<StallTimer>) -> Result<Vec<Bytes>, ApiError> {
    let request = create_part_request(part.ticket.clone());
    // Until its response starts, the client watches the request itself.
    let hold_timer = async {
        loop {
            timer.reset();
            tokio::time::sleep(MIN_HEDGE_DELAY).await;
        }
    };
    let response = tokio::select! {
        biased;
        response = client.send_request(&request) => response?,
        never = hold_timer => never,
    };
    let (mut reader, mut sections) = (FrameReader::with_timer(response, timer.clone()), Vec::new());
    while sections.len() < part.section_count {
        sections.push(reader.read_frame().await?.1);
    }
    reader.finish().await;
    Ok(sections)
}
