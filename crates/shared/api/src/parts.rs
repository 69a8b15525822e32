//! Exports and queries whose sections the client fetches from the replicas that hold them.
//!
//! The responses are sequences of [`Frame`]s. Only a client of the same release reads them.

use bytes::{Buf, BufMut, Bytes, BytesMut};
use cbb_format::Hash;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::query::{QueryFormat, SelectionRequest};
use crate::{ApiError, Method, Request, Response};

/// `POST` an [`ExportRequest`](crate::query::ExportRequest).
pub const EXPORT_PLAN_PATH: &str = "/v1/export/plan";
/// `POST` a [`QueryPlanRequest`].
pub const QUERY_PLAN_PATH: &str = "/v1/query/plan";
/// `POST` a [`PartRequest`].
pub const PART_PATH: &str = "/v1/export/part";
/// `POST` a [`ManifestRequest`].
pub const MANIFEST_PATH: &str = "/v1/export/manifest";
/// The media type of a sequence of frames.
pub const FRAMES_MEDIA_TYPE: &str = "application/vnd.cbb.frames";
/// The lengths of a frame and of its attachment.
const FRAME_PREFIX_BYTES: usize = 16;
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

/// Asks for the sections that a ticket lists.
#[derive(Debug, Serialize, Deserialize)]
pub struct PartRequest {
    /// From a [`Part`].
    pub ticket: Bytes,
    /// The number of leading sections that the client already has.
    pub skipped_count: usize,
}

/// Asks for the last section of a bundle.
#[derive(Debug, Serialize, Deserialize)]
pub struct ManifestRequest {
    /// From [`Frame::ManifestTicket`].
    pub ticket: Bytes,
    /// One for each section, in the order of the file.
    pub receipts: Vec<SectionReceipt>,
}

/// A node's statement that it encoded one section of a plan.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SectionReceipt {
    /// The section's number in the plan.
    pub index: usize,
    /// The section's digest.
    pub digest: Hash,
    /// Authenticates both, and the plan.
    pub tag: Hash,
}

/// Sections that one request fetches.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    /// Lists the sections. Only nodes can read or make one.
    pub ticket: Bytes,
    /// Their number.
    pub section_count: usize,
}

/// The parts of one replica.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaParts {
    /// The base URL of the replica, then those of others that hold its sections. Any node can relay them.
    pub urls: Vec<String>,
    /// The parts.
    pub parts: Vec<Part>,
}

/// One element of a response. A plan has them in this order, and a part has only [`Frame::Section`]s.
#[derive(Debug, Serialize, Deserialize)]
pub enum Frame {
    /// The sections that this response lacks.
    Parts {
        /// The base URL that the answering node advertises.
        node_url: String,
        /// Where to fetch them.
        replicas: Vec<ReplicaParts>,
    },
    /// The registry section is attached.
    Registry(SectionReceipt),
    /// A robot's section is attached.
    Section(SectionReceipt),
    /// For an export: the section with the log proofs is attached.
    Proofs(SectionReceipt),
    /// Ends an export that has parts. The ticket of a [`ManifestRequest`] is attached.
    ManifestTicket,
    /// Ends any other export. The manifest section is attached.
    Manifest,
    /// Ends a query. The JSON of the node's claims is attached.
    Claims,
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

/// Creates a `POST` request whose body [`decode_request`] reads.
pub fn encode_request(path: &str, body: &impl Serialize) -> Request {
    let body = postcard::to_stdvec(body).expect("every length is known");
    Request::new(Method::POST, path).with_body("application/octet-stream", body.into())
}

/// Reads the body of a [`PartRequest`] or a [`ManifestRequest`].
pub fn decode_request<T: DeserializeOwned>(body: &[u8]) -> Result<T, String> {
    postcard::from_bytes(body).map_err(|error| format!("invalid request body: {error}"))
}

/// Splits a response into its frames.
pub struct FrameReader {
    response: Response,
    unread: Bytes,
}

impl FrameReader {
    /// Starts at the beginning of `response`.
    pub fn new(response: Response) -> Self {
        Self { response, unread: Bytes::new() }
    }

    /// Returns the next frame and its attachment. The end of the response is an error.
    pub async fn read_frame(&mut self) -> Result<(Frame, Bytes), ApiError> {
        let mut prefix = self.read_exact(FRAME_PREFIX_BYTES).await?;
        let frame = self.read_exact(prefix.get_u64_le() as usize).await?;
        let frame = postcard::from_bytes(&frame).map_err(|error| self.create_error(error))?;
        Ok((frame, self.read_exact(prefix.get_u64_le() as usize).await?))
    }

    /// Waits for the end of the response, so that its connection can be used again.
    pub async fn finish(mut self) {
        let _ = self.response.read_chunk().await;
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
            }
            bytes.put_slice(&self.unread.split_to(self.unread.len().min(length - bytes.len())));
        }
        Ok(bytes.freeze())
    }
}
