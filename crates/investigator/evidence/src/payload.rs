//! Access to payloads, which an answer need not keep in memory.

use std::sync::{Arc, Mutex, OnceLock, Weak};

use crate::track_payloads::{SharedSegment, TrackPayloads};
use crate::{Answer, Event, EvidenceError};

impl TrackPayloads {
    fn open_segment(&mut self, event: &Event<'_>) -> Arc<SharedSegment> {
        let (segment_index, first_sequence) = (event.get_segment_index(), event.segment.segment.sequences.first);
        self.open.retain(|segment| segment.strong_count() > 0);
        if let Some(segment) =
            self.open.iter().filter_map(Weak::upgrade).find(|open| open.segment_index == segment_index)
        {
            return segment;
        }
        let segment = Arc::new(SharedSegment { segment_index, first_sequence, payloads: OnceLock::new() });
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

    /// Returns the payload of `event`, or `None` if it is redacted or still deferred. `event` must be of the same answer.
    #[inline]
    pub fn read(&mut self, event: &Event<'a>) -> Result<Option<&[u8]>, EvidenceError> {
        let Some(range) = event.get_entry().get_payload_range().filter(|_| !event.is_withheld()) else {
            return Ok(event
                .find_deferred_payload()
                .filter(|_| !event.is_withheld())
                .map(|payload| &payload.get_bytes()[..]));
        };
        if let Some(payloads) = &event.segment.payloads {
            return Ok(Some(&payloads[range]));
        }
        let track = event.id().track as usize;
        let current = &mut self.current[track];
        current.take_if(|segment| segment.segment_index != event.get_segment_index());
        let segment =
            current.get_or_insert_with(|| self.shared[track].lock().expect("no holder panics").open_segment(event));
        // These immutable bytes were hashed when the answer was evaluated.
        let decompress = || {
            let mut payloads = Vec::new();
            event.segment.segment.decompress_payloads(&mut payloads).map(|()| cbb_spill::retain_bytes(payloads.into()))
        };
        match segment.payloads.get_or_init(decompress) {
            Ok(payloads) => Ok(Some(&payloads[range])),
            Err(cause) => Err(EvidenceError::InvalidSegment { robot: event.robot().to_owned(), cause: cause.clone() }),
        }
    }
}

impl Answer {
    /// Returns a reader of payloads. Use one per thread.
    pub fn payload_reader(&self) -> PayloadReader<'_> {
        PayloadReader::new(self)
    }
}
