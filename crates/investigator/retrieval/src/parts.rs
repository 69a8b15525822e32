//! Fetches parts from all replicas at once, and from a second replica when one is late or fails.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cbb_api::parts::{FrameReader, Part, PartList, create_part_request};
use cbb_api::progress::StallTimer;
use cbb_api::{ApiError, Client, ErrorCode};
use futures::future::RemoteHandle;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::sync::{Semaphore, watch};
use tokio::time::Instant;

/// The most parts, and about the most of their bytes, that are being received or wait for an earlier one. A large
/// cluster has many small parts, each on a new connection, and every further round of them costs several round trips.
const MAX_OPEN_PARTS: usize = 96;
const MAX_OPEN_BYTES: usize = 128 << 20;
/// One connection does not fill a link, and a replica reads one part while it sends another. So each replica
/// sends this many MiB at once, which are three of the largest parts.
const MIB_PER_REPLICA: usize = 18;
/// The shortest time for which a part runs before it can be late, and over which the rate of all parts is measured.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(50);
const RATE_LIMIT_DELAY: Duration = Duration::from_millis(250);
const MAX_RATE_LIMIT_RETRIES: usize = 60;

type Transfer = RemoteHandle<Result<Vec<Bytes>, ApiError>>;

/// Runs `future` until it ends or the result is dropped.
pub(crate) fn start_task<F: Future<Output: Send> + Send + 'static>(future: F) -> RemoteHandle<F::Output> {
    let (task, handle) = future.remote_handle();
    tokio::spawn(task);
    handle
}

/// The transfers of one plan that have started and ended.
#[derive(Clone, Copy, Default)]
struct TransferCounts {
    first_started_at: Option<Instant>,
    started_count: usize,
    ended_count: usize,
    last_duration: Duration,
}

/// The transfers of one plan.
pub(crate) struct PartFetcher {
    client: Client,
    /// By ticket.
    prefetched: BTreeMap<Bytes, Transfer>,
    /// By the URL of a part's first replica.
    slots: BTreeMap<Option<String>, Arc<Semaphore>>,
    counts: watch::Sender<TransferCounts>,
    /// All parts share it, because on a full link some of them wait while others advance.
    stall_timer: Arc<StallTimer>,
}

impl PartFetcher {
    pub(crate) fn new(client: Client) -> Self {
        Self {
            client,
            prefetched: BTreeMap::new(),
            slots: BTreeMap::new(),
            counts: watch::Sender::default(),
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
        tracing::debug!(part_count = parts.len(), prefetched_count = self.prefetched.len(), "the plan lists its parts");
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
            self.slots.entry(part.urls.first().cloned()).or_insert_with(|| Semaphore::new(MIB_PER_REPLICA).into());
        let (slots, counts, timer) = (slots.clone(), self.counts.clone(), self.stall_timer.clone());
        start_task(async move {
            let cost_mib = part.byte_count.div_ceil(1 << 20).clamp(1, MIB_PER_REPLICA / 3);
            let (_slot, started_at) = (slots.acquire_many(cost_mib as u32).await, Instant::now());
            counts.send_modify(|counts| {
                counts.first_started_at.get_or_insert(started_at);
                counts.started_count += 1;
            });
            let fetch_from = async |client: &Client, is_hedge: bool| {
                let attempt_started_at = Instant::now();
                let sections = fetch_part(client, &part, &timer).await?;
                let (duration, elapsed) = (attempt_started_at.elapsed(), started_at.elapsed());
                tracing::debug!(part.byte_count, url = part.urls.first(), is_hedge, ?elapsed, "a part has arrived");
                counts.send_modify(|counts| {
                    (counts.ended_count, counts.last_duration) = (counts.ended_count + 1, duration)
                });
                Ok(sections)
            };
            let hedge = async {
                tokio::select! {
                    biased;
                    () = wait_until_late(started_at, counts.subscribe(), || timer.get_received_bytes()) => {}
                    () = timer.wait_for_stall() => {}
                }
                fetch_from(&first.with_preferred_endpoint(1), true).await
            };
            tokio::select! {
                biased;
                result = fetch_from(&first, false) => result,
                Ok(sections) = hedge, if first.endpoint_count() > 1 => Ok(sections),
            }
        })
    }
}

fn count_open_parts(parts: &[Part]) -> usize {
    let largest_bytes = parts.iter().map(|part| part.byte_count).fold(1, usize::max);
    (MAX_OPEN_BYTES / largest_bytes).clamp(1, MAX_OPEN_PARTS)
}

/// Waits until a part that began at `started_at` has outlasted others, and all parts together get less than half of their
/// mean rate. The link then has room for a second copy. A slow link stays full, so no part on it is late.
async fn wait_until_late(
    started_at: Instant,
    mut counts: watch::Receiver<TransferCounts>,
    get_received_bytes: impl Fn() -> usize,
) {
    loop {
        let has_enough_ends = |counts: &TransferCounts| 2 * counts.ended_count >= counts.started_count;
        let TransferCounts { first_started_at, last_duration, .. } =
            *counts.wait_for(has_enough_ends).await.expect("the transfer has a sender");
        tokio::time::sleep_until(started_at + last_duration.max(MIN_HEDGE_DELAY)).await;
        let (earlier_bytes, period) = (get_received_bytes(), MIN_HEDGE_DELAY.max(last_duration / 4));
        let mean_rate = earlier_bytes as f64 / first_started_at.unwrap_or(started_at).elapsed().as_secs_f64();
        tokio::time::sleep(period).await;
        if (get_received_bytes() - earlier_bytes) as f64 / period.as_secs_f64() <= mean_rate / 2.0 {
            return;
        }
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
    let (request, started_at) = (create_part_request(part.ticket.clone()), Instant::now());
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
    tracing::debug!(endpoint = response.endpoint(), elapsed = ?started_at.elapsed(), "a part has begun");
    let (mut reader, mut sections) = (FrameReader::with_timer(response, timer.clone()), Vec::new());
    while sections.len() < part.section_count {
        sections.push(reader.read_frame().await?.1);
    }
    reader.finish().await;
    Ok(sections)
}

pub(crate) type Sections = BoxStream<'static, Result<Bytes, ApiError>>;

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns when a part is late, if `ended_count` of ten parts end after 400 ms, and the rate then becomes `percent` of the earlier one.
    async fn find_hedge_time(ended_count: usize, percent: usize) -> Option<u128> {
        let (started_at, last_duration) = (Instant::now(), Duration::from_millis(400));
        let counts =
            TransferCounts { first_started_at: Some(started_at), started_count: 10, ended_count, last_duration };
        let get_received_bytes = || {
            let elapsed_ms = started_at.elapsed().as_millis() as usize;
            100 * elapsed_ms.min(400) + percent * elapsed_ms.saturating_sub(400)
        };
        let sender = watch::Sender::new(counts);
        let wait = wait_until_late(started_at, sender.subscribe(), get_received_bytes);
        tokio::time::timeout(Duration::from_secs(60), wait).await.ok().map(|()| started_at.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn part_is_late_only_after_half_of_the_others_and_on_a_link_with_room() {
        assert_eq!(find_hedge_time(9, 10).await, Some(500));
        assert_eq!(find_hedge_time(9, 90).await, None);
        assert_eq!(find_hedge_time(4, 0).await, None);
    }
}
