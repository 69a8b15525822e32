//! Exports and queries whose sections the client fetches from the replicas that hold them.
//!
//! The responses are sequences of [`Frame`]s. Only a client of the same release reads them.

use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::progress::{HeaderFields, StallTimer};
use crate::query::{QueryFormat, SelectionRequest};
use crate::{ApiError, Method, Request, Response};

/// `POST` an [`ExportRequest`](crate::query::ExportRequest).
pub const EXPORT_PLAN_PATH: &str = "/v1/export/plan";
/// `POST` a [`QueryPlanRequest`].
pub const QUERY_PLAN_PATH: &str = "/v1/query/plan";
/// `POST` a [`Part::ticket`].
pub const PART_PATH: &str = "/v1/export/part";
/// The media type of a sequence of frames.
pub const FRAMES_MEDIA_TYPE: &str = "application/vnd.cbb.frames";
/// The lengths of a frame and of its attachment.
const FRAME_PREFIX_BYTES: usize = 16;
/// A longer chunk has data, or so many heartbeats that the network and not the node has delayed them.
const MAX_HEARTBEAT_CHUNK_BYTES: usize = 64;
/// Memory for more of a frame is allocated only as it arrives.
const MAX_PREALLOCATED_BYTES: usize = 4 << 20;

/// Asks for the evidence of a selection, which the client evaluates.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct QueryPlanRequest {
    /// What to return.
    pub selection: SelectionRequest,
    /// Lets the node answer as `/v1/query` does with `summary_line`, where that is cheaper.
    #[serde(default)]
    pub format: Option<QueryFormat>,
}

/// The parameters of [`EXPORT_PLAN_PATH`] and [`QUERY_PLAN_PATH`].
#[derive(Clone, Debug, Deserialize)]
pub struct PlanParameters {
    /// The latest version of the bundle format that the client supports. Clients before version 3 state none.
    #[serde(default)]
    pub bundle_version: u8,
    /// Lets the node start an export's response before it knows the result.
    #[serde(default)]
    pub prefetch: bool,
}

/// Sections that one request fetches.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    /// Lists the sections. Only nodes can make one.
    pub ticket: Bytes,
    /// Their number.
    pub section_count: usize,
    /// An estimate of their size.
    pub byte_count: usize,
    /// The base URLs of the replicas, the least loaded first. Any node can relay the sections.
    pub urls: Vec<String>,
}

/// The sections that a plan lacks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartList {
    /// The base URL that the answering node advertises.
    pub node_url: String,
    /// In the order of a bundle.
    pub parts: Vec<Part>,
}

/// One element of a response. A plan has them in this order, and a part has only [`Frame::Section`]s.
#[derive(Debug, Serialize, Deserialize)]
pub enum Frame {
    /// Optional: parts that [`Frame::Parts`] will probably repeat. If the node then fails, [`Frame::End`] follows.
    Prefetch(PartList),
    /// After [`Frame::Prefetch`]: the response headers that describe the result.
    Headers(HeaderFields),
    /// The parts of the result.
    Parts(PartList),
    /// A section is attached. Those of an export are in the order of the file, and a query's registry is its first.
    Section,
    /// For a query, the JSON of the node's claims is attached.
    End,
    /// A heartbeat, at any position. Its attachment is padding. [`FrameReader`] skips it.
    Progress,
}

impl Frame {
    /// Returns the bytes of the frame, followed by `attachment`.
    pub fn encode(&self, attachment: Bytes) -> [Bytes; 2] {
        let frame = postcard::to_stdvec(self).expect("every length is known");
        let mut output = Vec::with_capacity(FRAME_PREFIX_BYTES + frame.len());
        output.put_u64_le(frame.len() as u64);
        output.put_u64_le(attachment.len() as u64);
        output.put_slice(&frame);
        [output.into(), attachment]
    }
}

/// Creates the request for the part of `ticket`.
pub fn create_part_request(ticket: Bytes) -> Request {
    Request::new(Method::POST, PART_PATH).with_body("application/octet-stream", ticket)
}

/// Splits a response into its frames.
pub struct FrameReader {
    response: Response,
    unread: Bytes,
    timer: Arc<StallTimer>,
}

impl FrameReader {
    /// Starts at the beginning of `response`.
    pub fn new(response: Response) -> Self {
        Self::with_timer(response, Arc::default())
    }

    /// Like [`Self::new`], and records the progress of `response` in `timer`.
    pub fn with_timer(response: Response, timer: Arc<StallTimer>) -> Self {
        Self { response, unread: Bytes::new(), timer }
    }

    /// Returns the next frame and its attachment. The end of the response is an error.
    pub async fn read_frame(&mut self) -> Result<(Frame, Bytes), ApiError> {
        loop {
            let mut prefix = self.read_exact(FRAME_PREFIX_BYTES).await?;
            let frame = self.read_exact(prefix.get_u64_le() as usize).await?;
            let frame = postcard::from_bytes(&frame).map_err(|error| self.create_error(error))?;
            match (frame, self.read_exact(prefix.get_u64_le() as usize).await?) {
                (Frame::Progress, _) => self.timer.record_heartbeat(),
                frame => return Ok(frame),
            }
        }
    }

    /// Waits for the end of the response, so that its connection can be used again.
    pub async fn finish(mut self) {
        while let Ok(Some(_)) = self.response.read_chunk().await {}
    }

    /// Returns the error for a response that has a defect.
    pub fn create_error(&self, cause: impl ToString) -> ApiError {
        ApiError::InvalidResponse { endpoint: self.response.endpoint().into(), cause: cause.to_string() }
    }

    async fn read_exact(&mut self, length: usize) -> Result<Bytes, ApiError> {
        if self.unread.len() >= length {
            return Ok(self.unread.split_to(length));
        }
        let mut bytes = BytesMut::with_capacity(length.min(MAX_PREALLOCATED_BYTES));
        while bytes.len() < length {
            if self.unread.is_empty() {
                let chunk = self.response.read_chunk().await?;
                self.unread = chunk.ok_or_else(|| self.create_error("it ends before its last frame"))?;
                if self.unread.len() > MAX_HEARTBEAT_CHUNK_BYTES {
                    self.timer.record_data(self.unread.len());
                }
            }
            bytes.put_slice(&self.unread.split_to(self.unread.len().min(length - bytes.len())));
        }
        Ok(bytes.freeze())
    }
}
