//! Merges the frames of a plan with those of its parts.

use std::time::Duration;

use bytes::Bytes;
use cbb_api::parts::{Frame, FrameReader, PART_PATH, Part, PartRequest, ReplicaParts, encode_request};
use cbb_api::{ApiError, Client, ErrorCode, Response};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};

/// A replica's next part is requested while it sends the previous one.
const PARTS_PER_REPLICA: usize = 2;
/// A stalled part moves to another node when a health check takes this long. A full link delays
/// health checks too, so the timeout doubles with each failure of the part.
const FIRST_HEALTH_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_TIMEOUT_DOUBLINGS: usize = 5;
const RATE_LIMIT_DELAY: Duration = Duration::from_millis(250);
const MAX_RATE_LIMIT_RETRIES: usize = 60;

pub(crate) type Frames = BoxStream<'static, Result<(Frame, Bytes), ApiError>>;

pub(crate) fn create_error(endpoint: &str, cause: impl ToString) -> ApiError {
    ApiError::InvalidResponse { endpoint: endpoint.into(), cause: cause.to_string() }
}

/// Returns the frames of `plan` after its first, and each section of its parts once, as they arrive.
pub(crate) fn merge_frames(client: Client, plan: Response) -> Frames {
    let start = async move {
        let mut reader = FrameReader::new(plan);
        let (Frame::Parts { node_url, replicas }, _) = reader.read_frame().await? else {
            return Err(reader.create_error("the plan does not start with its parts"));
        };
        let fetch_parts = |ReplicaParts { urls, parts }| {
            // The parts share the client, so that only the first ones wait for an unreachable replica.
            let client = client.with_leading_endpoints(&urls, &node_url);
            let fetch = move |part| fetch_part(client.clone(), part);
            stream::iter(parts).map(fetch).flatten_unordered(PARTS_PER_REPLICA).boxed()
        };
        Ok(stream::select_all(replicas.into_iter().map(fetch_parts).chain([read_plan(reader)])))
    };
    stream::once(start).try_flatten().boxed()
}

fn read_plan(reader: FrameReader) -> Frames {
    let read_next = |(mut reader, has_ended): (FrameReader, bool)| async move {
        if has_ended {
            reader.finish().await;
            return Ok(None);
        }
        let (frame, attachment) = reader.read_frame().await?;
        let is_last = matches!(frame, Frame::ManifestTicket | Frame::Manifest | Frame::Claims);
        Ok(Some(((frame, attachment), (reader, is_last))))
    };
    stream::try_unfold((reader, false), read_next).boxed()
}

/// Moves `client` to its next node, or returns `error` if no node can do better with the ticket.
pub(crate) async fn prepare_retry(client: &Client, error: ApiError, retry_count: usize) -> Result<(), ApiError> {
    let max_retries = match error.get_code() {
        // One node can refuse a ticket because its clock or its recorder key is behind or ahead.
        Some(ErrorCode::Forbidden | ErrorCode::Internal) => client.endpoint_count() - 1,
        Some(ErrorCode::RateLimited) => MAX_RATE_LIMIT_RETRIES,
        // The client has already tried every node before it reports that they are unavailable or unreachable.
        Some(_) => 0,
        None if matches!(error, ApiError::Unreachable { .. }) => 0,
        None => client.endpoint_count() + MAX_TIMEOUT_DOUBLINGS,
    };
    if retry_count >= max_retries {
        return Err(error);
    }
    tracing::debug!(%error, retry_count, "continuing a plan at another node");
    client.skip_endpoint();
    if error.get_code() == Some(ErrorCode::RateLimited) {
        tokio::time::sleep(RATE_LIMIT_DELAY).await;
    }
    Ok(())
}

/// The progress of one part.
struct PartTransfer {
    client: Client,
    part: Part,
    received_count: usize,
    failure_count: usize,
    reader: Option<FrameReader>,
}

fn fetch_part(client: Client, part: Part) -> Frames {
    let transfer = PartTransfer { client, part, received_count: 0, failure_count: 0, reader: None };
    let read_next = |mut transfer: PartTransfer| async move {
        if transfer.received_count < transfer.part.section_count {
            return Ok(Some((transfer.read_section().await?, transfer)));
        }
        if let Some(reader) = transfer.reader {
            reader.finish().await;
        }
        Ok(None)
    };
    stream::try_unfold(transfer, read_next).boxed()
}

impl PartTransfer {
    /// Returns the next section, from whichever node serves it.
    async fn read_section(&mut self) -> Result<(Frame, Bytes), ApiError> {
        let earlier_failures = self.failure_count;
        loop {
            match self.try_read_section().await {
                Ok(section) => return Ok(section),
                Err(error) => prepare_retry(&self.client, error, self.failure_count - earlier_failures).await?,
            }
            self.failure_count += 1;
        }
    }

    async fn try_read_section(&mut self) -> Result<(Frame, Bytes), ApiError> {
        let mut reader = match self.reader.take() {
            Some(reader) => reader,
            None => {
                let request = PartRequest { ticket: self.part.ticket.clone(), skipped_count: self.received_count };
                let response = self.client.send_request(&encode_request(PART_PATH, &request)).await?;
                let timeout = FIRST_HEALTH_TIMEOUT * (1 << self.failure_count.min(MAX_TIMEOUT_DOUBLINGS));
                FrameReader::new(response.with_health_timeout(timeout))
            }
        };
        let section = reader.read_frame().await?;
        (self.received_count, self.reader) = (self.received_count + 1, Some(reader));
        Ok(section)
    }
}
