//! Access to payloads, which an answer need not keep in memory.

use cbb_format::{DecodedSegment, Entry};

use crate::segment::LoadedSegment;
use crate::{Answer, Event, EvidenceError};

/// Reads payloads. It caches one segment per chain, so reading in causal order decompresses each
/// segment once.
#[derive(Debug)]
pub struct PayloadReader<'a> {
    /// One element per lane.
    caches: Vec<(Option<&'a LoadedSegment>, DecodedSegment)>,
}

impl<'a> PayloadReader<'a> {
    pub(crate) fn new(answer: &'a Answer) -> Self {
        Self { caches: vec![Default::default(); answer.table.get_lane_count() as usize] }
    }

    /// Returns the payload of `event`, or `None` if it is redacted. `event` must be of the same answer.
    #[inline]
    pub fn read(&mut self, event: &Event<'a>) -> Result<Option<&[u8]>, EvidenceError> {
        Ok(self.read_entry(event)?.payload.get_bytes())
    }

    /// Returns all fields of `event`, with its payload.
    #[inline]
    pub fn read_entry(&mut self, event: &Event<'a>) -> Result<Entry<'_>, EvidenceError> {
        if event.segment.has_payloads {
            return Ok(event.get_entry());
        }
        let (cached, decoded) = &mut self.caches[event.id().lane as usize];
        if !cached.is_some_and(|cached| std::ptr::eq(cached, event.segment)) {
            *cached = None;
            // These immutable bytes were hashed when the answer was evaluated.
            let result = decoded.decode_unverified(&event.segment.segment);
            result.map_err(|cause| EvidenceError::InvalidSegment { robot: event.robot().to_owned(), cause })?;
            *cached = Some(event.segment);
        }
        Ok(decoded.get_entry(event.row))
    }
}
