//! Access to payloads, which an answer need not keep in memory.

use std::sync::{Arc, Mutex, OnceLock, Weak};

use cbb_format::{DecodedSegment, Entry, FormatError, Payload};

use crate::{Answer, Event, EvidenceError};

/// A segment that the first reader to need it decompresses for all.
#[derive(Debug)]
struct SharedSegment {
    segment_index: u32,
    first_sequence: u64,
    decoded: OnceLock<Result<DecodedSegment, FormatError>>,
}

/// The decompressed segments of one track.
#[derive(Debug, Default)]
pub(crate) struct TrackPayloads {
    /// Those that a reader may still hold.
    open: Vec<Weak<SharedSegment>>,
    /// The latest one in the chain, at which the reader of the next part of the answer starts.
    latest: Option<Arc<SharedSegment>>,
}

impl TrackPayloads {
    fn open_segment(&mut self, event: &Event<'_>) -> Arc<SharedSegment> {
        let (segment_index, first_sequence) = (event.get_segment_index(), event.segment.segment.sequences.first);
        self.open.retain(|segment| segment.strong_count() > 0);
        if let Some(segment) = self.open.iter().filter_map(Weak::upgrade).find(|it| it.segment_index == segment_index) {
            return segment;
        }
        let segment = Arc::new(SharedSegment { segment_index, first_sequence, decoded: OnceLock::new() });
        self.open.push(Arc::downgrade(&segment));
        if self.latest.as_ref().is_none_or(|latest| latest.first_sequence < first_sequence) {
            self.latest = Some(segment.clone());
        }
        segment
    }
}

/// Reads payloads. The readers of an answer share about one segment per chain, so reading its parts
/// in causal order, on any number of threads, decompresses each segment about once.
#[derive(Debug)]
pub struct PayloadReader<'a> {
    shared: &'a [Mutex<TrackPayloads>],
    /// One element per track.
    current: Vec<Option<Arc<SharedSegment>>>,
}

impl<'a> PayloadReader<'a> {
    pub(crate) fn new(answer: &'a Answer) -> Self {
        Self { shared: &answer.payloads, current: vec![None; answer.payloads.len()] }
    }

    /// Returns the payload of `event`, or `None` if it is redacted. `event` must be of the same answer.
    #[inline]
    pub fn read(&mut self, event: &Event<'a>) -> Result<Option<&[u8]>, EvidenceError> {
        Ok(self.read_entry(event)?.payload.get_bytes())
    }

    /// Returns all fields of `event`, with its payload and all its subjects.
    #[inline]
    pub fn read_entry(&mut self, event: &Event<'a>) -> Result<Entry<'_>, EvidenceError> {
        let mut entry = self.decode_entry(event)?;
        if event.is_withheld() {
            entry.payload = Payload::Redacted { digest: entry.payload.compute_digest(event.sequence()) };
        }
        Ok(entry)
    }

    #[inline]
    fn decode_entry(&mut self, event: &Event<'a>) -> Result<Entry<'_>, EvidenceError> {
        if event.segment.has_payloads {
            return Ok(event.get_entry());
        }
        let track = event.id().track as usize;
        let current = &mut self.current[track];
        current.take_if(|segment| segment.segment_index != event.get_segment_index());
        let segment =
            current.get_or_insert_with(|| self.shared[track].lock().expect("no holder panics").open_segment(event));
        // These immutable bytes were hashed when the answer was evaluated.
        let decode = || {
            let mut decoded = DecodedSegment::default();
            decoded.decode_unverified(&event.segment.segment).map(|()| decoded)
        };
        match segment.decoded.get_or_init(decode) {
            Ok(decoded) => Ok(decoded.get_entry(event.row)),
            Err(cause) => Err(EvidenceError::InvalidSegment { robot: event.robot().to_owned(), cause: cause.clone() }),
        }
    }
}

impl Answer {
    /// Returns about how much memory the payload readers of this answer share.
    pub fn estimate_payload_cache_bytes(&self) -> usize {
        let get_largest_length =
            |robot: &crate::DecodedRobot| robot.segments.iter().map(|loaded| loaded.estimate_decoded_bytes()).max();
        self.robots.iter().filter_map(get_largest_length).sum()
    }
}
