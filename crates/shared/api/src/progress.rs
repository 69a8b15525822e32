//! How a client tells a long request from one that its node delays.
//!
//! If a request has [`PROGRESS_HEADER`] and its whole response is not ready at once, the node starts a response with the
//! same header. That body has heartbeats and blocks. The first block has the status and the headers of the real response,
//! and the others have that one's body.

use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::{Buf, Bytes};
use reqwest::StatusCode;
use reqwest::header::HeaderMap;
use tokio::time::{Instant, sleep_until};

/// Permits heartbeats in a request, and announces them in a response.
pub const PROGRESS_HEADER: &str = "cbb-progress";
/// On a response with heartbeats: the node's own URL, and then that of each connection which the client should open now.
pub const CONNECT_HEADER: &str = "cbb-connect";
/// One heartbeat.
pub const HEARTBEAT: &[u8] = &[0];
/// Precedes the length of a block, and the block.
const BLOCK_MARKER: u8 = 1;
const BLOCK_PREFIX_BYTES: usize = 5;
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

/// Returns the bytes that precede a block of `length` bytes.
pub fn encode_block_prefix(length: usize) -> Bytes {
    let length = u32::try_from(length).expect("no chunk of a response has 4 GiB");
    [&[BLOCK_MARKER][..], &length.to_le_bytes()].concat().into()
}

/// Returns the first block, with its prefix.
pub fn encode_head(status: StatusCode, headers: &HeaderMap) -> Bytes {
    let head = postcard::to_stdvec(&(status.as_u16(), list_header_fields(headers))).expect("every length is known");
    [&encode_block_prefix(head.len())[..], &head].concat().into()
}

pub(crate) fn decode_head(block: &[u8]) -> Result<(StatusCode, HeaderMap), String> {
    let (status, fields) = postcard::from_bytes(block).map_err(|error| format!("invalid head: {error}"))?;
    Ok((StatusCode::from_u16(status).map_err(|error| error.to_string())?, parse_header_fields(fields)))
}

/// An element of a body with heartbeats.
#[derive(Debug, PartialEq)]
pub(crate) enum Element {
    Heartbeat,
    /// A part of a block.
    Data {
        bytes: Bytes,
        ends_block: bool,
    },
}

/// Separates heartbeats from blocks, however the body is divided into chunks.
#[derive(Default)]
pub(crate) struct BlockDecoder {
    prefix: Vec<u8>,
    remaining_bytes: usize,
}

impl BlockDecoder {
    /// Removes the next element from `input`. Returns `None` once `input` is empty.
    pub(crate) fn decode_element(&mut self, input: &mut Bytes) -> Option<Element> {
        while self.remaining_bytes == 0 {
            let byte = input.try_get_u8().ok()?;
            if self.prefix.is_empty() && byte != BLOCK_MARKER {
                return Some(Element::Heartbeat);
            }
            self.prefix.push(byte);
            if let Ok([_, length @ ..]) = <[u8; BLOCK_PREFIX_BYTES]>::try_from(&self.prefix[..]) {
                self.remaining_bytes = u32::from_le_bytes(length) as usize;
                self.prefix.clear();
            }
        }
        let bytes = input.split_to(self.remaining_bytes.min(input.len()));
        self.remaining_bytes -= bytes.len();
        (!bytes.is_empty()).then_some(Element::Data { bytes, ends_block: self.remaining_bytes == 0 })
    }
}

/// Decides when a transfer has made too little progress, so that another node is asked too.
///
/// Lost time adds up. With a heartbeat every 160 ms, half of the time is lost, and a stall takes 500 ms.
pub struct StallTimer {
    deadline: Mutex<Instant>,
    received_bytes: AtomicUsize,
}

impl Default for StallTimer {
    fn default() -> Self {
        Self { deadline: Mutex::new(Instant::now() + STALL_TIMEOUT), received_bytes: AtomicUsize::new(0) }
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

    pub(crate) fn record_data(&self, byte_count: usize) {
        self.received_bytes.fetch_add(byte_count, Ordering::Relaxed);
        self.reset();
    }

    /// Returns the bytes of data that the watched transfers have received.
    pub fn get_received_bytes(&self) -> usize {
        self.received_bytes.load(Ordering::Relaxed)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn separates_heartbeats_from_blocks_in_chunks_of_any_size() {
        let block = |data: &[u8]| [&encode_block_prefix(data.len())[..], data].concat();
        let body = [HEARTBEAT, &block(&[0, 1, 0]), &block(&[]), HEARTBEAT, &block(&[1; 256]), HEARTBEAT].concat();
        for chunk_bytes in 1..=body.len() {
            let (mut decoder, mut heartbeat_count, mut blocks) = (BlockDecoder::default(), 0, vec![Vec::new()]);
            for mut chunk in body.chunks(chunk_bytes).map(Bytes::copy_from_slice) {
                while let Some(element) = decoder.decode_element(&mut chunk) {
                    let Element::Data { bytes, ends_block } = element else {
                        heartbeat_count += 1;
                        continue;
                    };
                    blocks.last_mut().unwrap().extend(bytes);
                    blocks.extend(ends_block.then(Vec::new));
                }
            }
            assert_eq!((heartbeat_count, blocks), (3, vec![vec![0, 1, 0], vec![1; 256], vec![]]), "{chunk_bytes}");
        }
    }
}
