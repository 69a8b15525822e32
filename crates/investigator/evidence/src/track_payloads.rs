//! The decompressed segments that the readers of an answer share.

use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use cbb_format::FormatError;

/// A segment that the first reader to need it decompresses for all.
#[derive(Debug)]
pub(crate) struct SharedSegment {
    pub(crate) segment_index: u32,
    pub(crate) first_sequence: u64,
    pub(crate) payloads: OnceLock<Result<Bytes, FormatError>>,
}

/// The decompressed segments of one track.
#[derive(Debug, Default)]
pub(crate) struct TrackPayloads {
    /// Those that a reader may still hold.
    pub(crate) open: Vec<Weak<SharedSegment>>,
    /// The latest one in the chain, at which the reader of the next part of the answer starts.
    pub(crate) latest: Option<Arc<SharedSegment>>,
}
