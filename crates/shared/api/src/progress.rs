//! How a client tells a long request from one that its node delays.
//!
//! If a request has [`PROGRESS_HEADER`] and is not answered at once, the node starts a response with the same header.
//! Its body has any number of heartbeats, then the status and the headers of the real response, and then that one's body.

use std::sync::Mutex;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use reqwest::StatusCode;
use reqwest::header::HeaderMap;
use tokio::time::{Instant, sleep_until};

use crate::error::describe_root_cause;

/// Permits heartbeats in a request, and announces them in a response.
pub const PROGRESS_HEADER: &str = "cbb-progress";
/// One heartbeat.
pub const HEARTBEAT: &[u8] = &[0];
/// Precedes the length of the head, and the head.
const HEAD_MARKER: u8 = 1;
const HEAD_PREFIX_BYTES: usize = 5;
/// A request that has lost this much time counts as stalled.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_millis(250);
/// The time for which one heartbeat accounts. A node sends one every 50 ms, and the rest allows for a busy node.
const HEARTBEAT_CREDIT: Duration = Duration::from_millis(80);

/// Header fields in a form that can be serialized.
pub type HeaderFields = Vec<(String, Bytes)>;

/// Returns the fields of `headers`.
pub fn list_header_fields(headers: &HeaderMap) -> HeaderFields {
    headers.iter().map(|(name, value)| (name.to_string(), Bytes::copy_from_slice(value.as_bytes()))).collect()
}

/// Returns the valid ones of `fields`.
pub fn parse_header_fields(fields: HeaderFields) -> HeaderMap {
    fields.into_iter().filter_map(|(name, value)| Some((name.parse().ok()?, value[..].try_into().ok()?))).collect()
}

/// Returns what follows the last heartbeat and precedes the body.
pub fn encode_head(status: StatusCode, headers: &HeaderMap) -> Bytes {
    let head = postcard::to_stdvec(&(status.as_u16(), list_header_fields(headers))).expect("every length is known");
    [&[HEAD_MARKER][..], &(head.len() as u32).to_le_bytes(), &head].concat().into()
}

/// The start of a response.
pub(crate) struct Head {
    pub status: StatusCode,
    pub headers: HeaderMap,
    /// The bytes of the body that arrived with the head.
    pub first_chunk: Bytes,
}

/// Reads the real head of `response`, and records the heartbeats before it in `timer`.
pub(crate) async fn read_head(response: &mut reqwest::Response, timer: &StallTimer) -> Result<Head, String> {
    if !response.headers().contains_key(PROGRESS_HEADER) {
        return Ok(Head { status: response.status(), headers: response.headers().clone(), first_chunk: Bytes::new() });
    }
    let mut buffer = BytesMut::new();
    loop {
        let chunk = response.chunk().await.map_err(|error| describe_root_cause(&error))?;
        buffer.extend_from_slice(&chunk.ok_or("the response ends before its head")?);
        while buffer.starts_with(HEARTBEAT) {
            buffer.advance(HEARTBEAT.len());
            timer.record_heartbeat();
        }
        let Some(([_, length @ ..], rest)) = buffer.split_first_chunk::<HEAD_PREFIX_BYTES>() else { continue };
        if let Some((head, first_chunk)) = rest.split_at_checked(u32::from_le_bytes(*length) as usize) {
            let (status, fields) = postcard::from_bytes(head).map_err(|error| format!("invalid head: {error}"))?;
            let status = StatusCode::from_u16(status).map_err(|error| error.to_string())?;
            let first_chunk = Bytes::copy_from_slice(first_chunk);
            return Ok(Head { status, headers: parse_header_fields(fields), first_chunk });
        }
    }
}

/// Decides when a transfer has made too little progress, so that another node is asked too.
///
/// Lost time adds up. With a heartbeat every 160 ms, half of the time is lost, and a stall takes 500 ms.
pub struct StallTimer {
    deadline: Mutex<Instant>,
}

impl Default for StallTimer {
    fn default() -> Self {
        Self { deadline: Mutex::new(Instant::now() + STALL_TIMEOUT) }
    }
}

impl StallTimer {
    fn lock_deadline(&self) -> std::sync::MutexGuard<'_, Instant> {
        self.deadline.lock().expect("no holder of the lock panics")
    }

    /// Forgets all lost time.
    pub fn reset(&self) {
        *self.lock_deadline() = Instant::now() + STALL_TIMEOUT;
    }

    pub(crate) fn record_heartbeat(&self) {
        let mut deadline = self.lock_deadline();
        *deadline = (*deadline + HEARTBEAT_CREDIT).min(Instant::now() + STALL_TIMEOUT);
    }

    /// Returns at the next stall, and resets the timer. So each stall wakes one of several waiters.
    pub async fn wait_for_stall(&self) {
        loop {
            let deadline = *self.lock_deadline();
            if deadline <= Instant::now() {
                return self.reset();
            }
            sleep_until(deadline).await;
        }
    }
}
