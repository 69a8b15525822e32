//! The event stream: its request, its Server-Sent Events, and a reader that fails over between nodes.

use std::time::Duration;

use bytes::{Bytes, BytesMut};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use utoipa::{IntoParams, ToSchema};

use crate::{ApiError, Client, ErrorCode, Request, Response};

/// `GET` Server-Sent Events, with a [`StreamRequest`] as query parameters.
pub const STREAM_PATH: &str = "/v1/stream";
/// The name of a message whose data is a [`StreamGap`]. A message without a name is an event.
pub const GAP_MESSAGE: &str = "gap";
/// The name of the message that ends a batch. Its data is a [`StreamPosition`], and its id the cursor.
pub const CURSOR_MESSAGE: &str = "cursor";
/// The name of the last message of a stream that fails. Its data is an [`crate::ErrorBody`].
pub const FAILURE_MESSAGE: &str = "failure";
/// An event enters the stream up to this long after it is saved, so no shorter time shows that the stream is idle.
const LOG_DELAY: Duration = Duration::from_secs(3);
const RECONNECTION_DELAY: Duration = Duration::from_millis(200);

/// Selects the events of a stream, and its start.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct StreamRequest {
    /// Only this site; by default, each site that the caller may read.
    pub site: Option<String>,
    /// Only this robot; may repeat.
    #[serde(rename = "robot")]
    pub robots: Vec<String>,
    /// Only events of this type; may repeat.
    #[serde(rename = "type")]
    pub types: Vec<String>,
    /// Only JSON or ROS payloads that meet this condition, as in a search; may repeat.
    #[serde(rename = "field")]
    pub fields: Vec<String>,
    /// Adds this field of the payload to the object `fields` of each event; may repeat.
    pub select: Vec<String>,
    /// Only events that are flagged as urgent.
    pub urgent: bool,
    /// Start with the events that were saved at this time; by default, now.
    pub from: Option<String>,
    /// Continue after this cursor, whatever `from` says. The header `Last-Event-ID` overrides it.
    pub cursor: Option<String>,
}

impl StreamRequest {
    /// Parses the decoded parameters of a query string.
    pub fn from_parameters(parameters: Vec<(String, String)>) -> Result<Self, String> {
        let mut request = Self::default();
        for (name, value) in parameters {
            let set_once = |field: &mut Option<String>, value| match field.replace(value) {
                Some(_) => Err(format!("parameter {name:?} may not repeat")),
                None => Ok(()),
            };
            match name.as_str() {
                "site" => set_once(&mut request.site, value)?,
                "from" => set_once(&mut request.from, value)?,
                "cursor" => set_once(&mut request.cursor, value)?,
                "robot" => request.robots.push(value),
                "type" => request.types.push(value),
                "field" => request.fields.push(value),
                "select" => request.select.push(value),
                "urgent" => {
                    request.urgent = value.parse().map_err(|_| format!("urgent={value:?} is neither true nor false"))?
                }
                _ => return Err(format!("unknown parameter {name:?}")),
            }
        }
        Ok(request)
    }

    fn to_request(&self) -> Request {
        let mut request = Request::get(STREAM_PATH)
            .with_parameter("site", self.site.as_ref())
            .with_parameter("urgent", self.urgent.then_some(true))
            .with_parameter("from", self.from.as_ref())
            .with_parameter("cursor", self.cursor.as_ref());
        for (name, values) in
            [("robot", &self.robots), ("type", &self.types), ("field", &self.fields), ("select", &self.select)]
        {
            request = values.iter().fold(request, |request, value| request.with_parameter(name, Some(value)));
        }
        request
    }
}

/// Why a stream can have missed events.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum GapReason {
    /// The cluster was restored or rolled back.
    Restored,
    /// Retention has deleted entries, or payloads that a condition needs.
    Expired,
    /// A part of the transparency log is lost or corrupt.
    LogUnreadable,
    /// The log lists entries that no replica holds. They were never acknowledged, or every copy is lost.
    Absent,
    /// No replica holds entries that were acknowledged, and the log can lack them.
    RecorderLoss,
    /// A condition needs the fields of payloads that are neither JSON nor ROS messages that fit their schemas.
    Undecodable,
}

/// Events that a stream can have missed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StreamGap {
    /// The cause.
    pub reason: GapReason,
    /// Says all of this gap to a person.
    pub message: String,
    /// The start of the period in which the events were saved, if the gap concerns a period.
    pub from: Option<String>,
    /// The end of that period.
    pub to: Option<String>,
    /// The robot, if the gap concerns one chain.
    pub robot: Option<String>,
    /// That chain.
    pub chain: Option<String>,
    /// The first sequence that can be missing.
    pub first_sequence: Option<u64>,
    /// The last sequence that can be missing.
    pub last_sequence: Option<u64>,
}

impl StreamGap {
    /// Creates a gap without a period and without a chain.
    pub fn new(reason: GapReason, message: String) -> Self {
        Self {
            reason,
            message,
            from: None,
            to: None,
            robot: None,
            chain: None,
            first_sequence: None,
            last_sequence: None,
        }
    }
}

/// Ends a batch.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StreamPosition {
    /// Follows every earlier message.
    pub cursor: String,
    /// Whether the log has further events that the stream can read now.
    pub has_more: bool,
    /// How many shards or ranges wait for replicas or for a schema. Their events follow later.
    pub delayed_count: usize,
    /// The IANA time zone of the selected site, or `UTC` without one.
    pub time_zone: String,
    /// The selected types that no robot has recorded. Only the first position of a stream without a cursor has them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unknown_types: Vec<String>,
}

/// The messages up to a cursor.
#[derive(Debug)]
pub struct ReceivedBatch {
    /// One JSON object for each event.
    pub events: Vec<Bytes>,
    /// What the stream cannot deliver.
    pub gaps: Vec<StreamGap>,
    /// The position after the batch.
    pub position: StreamPosition,
    /// Whether the stream has caught up, and no event has arrived within the idle timeout.
    pub is_idle: bool,
}

/// One response of the stream.
struct Connection {
    response: Response,
    buffer: BytesMut,
    /// The length of the start of `buffer` that has no line break.
    searched_length: usize,
}

impl Connection {
    async fn read_line(&mut self) -> Result<Bytes, ApiError> {
        loop {
            if let Some(index) = memchr::memchr(b'\n', &self.buffer[self.searched_length..]) {
                let length = std::mem::take(&mut self.searched_length) + index;
                return Ok(self.buffer.split_to(length + 1).freeze().slice(..length));
            }
            self.searched_length = self.buffer.len();
            let chunk = self.response.read_chunk().await?.ok_or_else(|| ApiError::Interrupted {
                endpoint: self.response.endpoint().to_owned(),
                cause: "the node ended the stream".to_owned(),
            })?;
            self.buffer.extend_from_slice(&chunk);
        }
    }

    /// Returns the name and the data of the next message. A node writes the data on one line.
    async fn read_message(&mut self) -> Result<(Bytes, Bytes), ApiError> {
        let (mut name, mut data) = (Bytes::new(), None);
        loop {
            let line = self.read_line().await?;
            if let Some(value) = line.strip_prefix(b"event: ") {
                name = line.slice_ref(value);
            } else if let Some(value) = line.strip_prefix(b"data: ") {
                data = Some(line.slice_ref(value));
            } else if let Some(data) = data.take_if(|_| line.is_empty()) {
                return Ok((name, data));
            }
        }
    }

    fn parse_data<T: DeserializeOwned>(&self, data: &[u8]) -> Result<T, ApiError> {
        serde_json::from_slice(data).map_err(|error| ApiError::InvalidResponse {
            endpoint: self.response.endpoint().to_owned(),
            cause: error.to_string(),
        })
    }

    async fn read_batch(&mut self) -> Result<ReceivedBatch, ApiError> {
        let (mut events, mut gaps) = (Vec::new(), Vec::new());
        loop {
            let (name, data) = self.read_message().await?;
            match str::from_utf8(&name) {
                Ok("") => events.push(data),
                Ok(GAP_MESSAGE) => gaps.push(self.parse_data(&data)?),
                Ok(CURSOR_MESSAGE) => {
                    return Ok(ReceivedBatch { events, gaps, position: self.parse_data(&data)?, is_idle: false });
                }
                Ok(FAILURE_MESSAGE) => return Err(ApiError::Refused(self.parse_data(&data)?)),
                _ => {}
            }
        }
    }
}

/// Whether the stream can continue after `error`, on this node or another.
fn is_transient(error: &ApiError) -> bool {
    matches!(error, ApiError::Unreachable { .. } | ApiError::Interrupted { .. })
        || matches!(error.get_code(), Some(ErrorCode::Unavailable | ErrorCode::RateLimited))
}

/// Reads a stream batch by batch. If a node fails within a batch, another node repeats that batch.
pub struct StreamReader {
    client: Client,
    request: StreamRequest,
    connection: Option<Connection>,
    idle_timeout: Option<Duration>,
    /// When the first batch arrived.
    start: Option<Instant>,
    /// When the caller first asked for a batch after the last event.
    idle_start: Option<Instant>,
}

impl StreamReader {
    /// Creates a reader. It does not connect yet. `idle_timeout` sets [`ReceivedBatch::is_idle`].
    pub fn new(client: Client, request: StreamRequest, idle_timeout: Option<Duration>) -> Self {
        Self { client, request, connection: None, idle_timeout, start: None, idle_start: None }
    }

    /// Returns the next batch, which can be empty. The first one is, and has the cursor of the start.
    ///
    /// Once the stream has started, a reader without an idle timeout waits for a cluster that is unavailable. After an
    /// error, or after the future was dropped, the next call continues from the last batch that was returned.
    pub async fn read_batch(&mut self) -> Result<ReceivedBatch, ApiError> {
        let idle_start = self.start.map(|_| *self.idle_start.get_or_insert_with(Instant::now));
        loop {
            let mut connection = match self.connection.take() {
                Some(connection) => connection,
                None => self.connect().await?,
            };
            match connection.read_batch().await {
                Ok(mut batch) => {
                    (self.connection, self.request.cursor) = (Some(connection), Some(batch.position.cursor.clone()));
                    self.idle_start.take_if(|_| !batch.events.is_empty());
                    batch.is_idle = self.start.get_or_insert_with(Instant::now).elapsed() >= LOG_DELAY
                        && batch.events.is_empty()
                        && !batch.position.has_more
                        && idle_start.zip(self.idle_timeout).is_some_and(|(start, timeout)| start.elapsed() >= timeout);
                    return Ok(batch);
                }
                Err(error) if is_transient(&error) => {
                    tracing::debug!(%error, "continuing the event stream on another node");
                    // The cluster has also logged nothing during a failure of its leader.
                    self.start = self.start.map(|_| Instant::now());
                    self.client.skip_endpoint();
                    tokio::time::sleep(RECONNECTION_DELAY).await;
                }
                Err(error) => return Err(error),
            }
        }
    }

    async fn connect(&self) -> Result<Connection, ApiError> {
        let mut has_warned = false;
        loop {
            match self.client.send_request(&self.request.to_request()).await {
                Ok(response) => return Ok(Connection { response, buffer: BytesMut::new(), searched_length: 0 }),
                Err(error) if is_transient(&error) && self.start.is_some() && self.idle_timeout.is_none() => {
                    if !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!(%error, "the event stream waits for the cluster");
                    }
                    tokio::time::sleep(RECONNECTION_DELAY).await;
                }
                Err(error) => return Err(error),
            }
        }
    }
}
