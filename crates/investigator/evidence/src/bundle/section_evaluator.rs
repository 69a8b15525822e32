//! Evaluates the evidence of a query while its sections arrive.

use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use cbb_format::Segment;

use super::Claims;
use super::container::{SectionKind, get_body};
use super::part::PartReader;
use super::payload_section::{decode_payload_section, is_payload_section};
use super::registry_section::decode_registry;
use super::robot_section::decode_robot_section;
use crate::{Answer, DecodeOptions, DecodedRobot, Evidence, Executor, SegmentBatch, Serial, VerifyError, assemble};

/// Beyond this many uncompressed bytes, no payloads are kept, and a reader decompresses them again.
const MAX_KEPT_BYTES: usize = 128 << 20;

/// Decodes the sections of one query, on any threads and in any order.
#[derive(Debug)]
pub struct SectionEvaluator {
    /// Has no segments.
    evidence: Evidence,
    parts: PartReader,
    options: DecodeOptions,
    /// The uncompressed size of the sections so far.
    decoded_bytes: AtomicUsize,
}

/// The authenticated contents of one section.
#[derive(Debug)]
pub enum DecodedSection {
    /// The segments of the robot at `robot_index`.
    Segments { robot_index: usize, batch: SegmentBatch },
    /// Deferred payloads.
    Payloads(Vec<crate::DeferredPayload>),
}

impl SectionEvaluator {
    /// Starts with the result of [`encode_query_registry_section`](crate::encode_query_registry_section).
    pub fn new(registry_section: &Bytes, options: DecodeOptions) -> Result<Self, VerifyError> {
        let (evidence, parts) = decode_registry(&get_body(registry_section, SectionKind::Registry)?)?;
        Ok(Self { evidence, parts, options, decoded_bytes: AtomicUsize::new(0) })
    }

    /// Decodes a `section` of segments or payloads on the calling thread.
    pub fn decode_section(&self, section: &Bytes) -> Result<DecodedSection, VerifyError> {
        if is_payload_section(section) {
            return Ok(DecodedSection::Payloads(decode_payload_section(section)?));
        }
        let Evidence { header, robots } = &self.evidence;
        let (robot_index, segments) = decode_robot_section(section, robots.len(), &self.parts)?;
        let parsed = segments.iter().filter_map(|segment| Segment::parse(segment.bytes.clone()).ok());
        let byte_count: usize = parsed.map(|segment| segment.get_uncompressed_length()).sum();
        let has_capacity = self.decoded_bytes.fetch_add(byte_count, Ordering::Relaxed) + byte_count <= MAX_KEPT_BYTES;
        let options = DecodeOptions { keep_payloads: self.options.keep_payloads && has_capacity, ..self.options };
        let batch = SegmentBatch::decode(header, &robots[robot_index].record, segments, options)?;
        Ok(DecodedSection::Segments { robot_index, batch })
    }

    /// Returns the answer that all `sections` give, which must agree with the node's `claims`.
    pub fn finish(
        &self,
        sections: impl IntoIterator<Item = DecodedSection>,
        claims: &Claims,
        executor: &impl Executor,
    ) -> Result<Answer, VerifyError> {
        let header = &self.evidence.header;
        let mut robots = Vec::from_iter(self.evidence.robots.iter().map(|robot| (robot, Vec::new())));
        let mut payloads = Vec::new();
        for section in sections {
            match section {
                DecodedSection::Segments { robot_index, batch } => robots[robot_index].1.push(batch),
                DecodedSection::Payloads(section_payloads) => payloads.extend(section_payloads),
            }
        }
        let robots = executor.try_map(robots, |(evidence, batches)| {
            DecodedRobot::decode_with_batches(header, evidence.clone(), batches, self.options, &Serial)
        })?;
        let mut answer = assemble(header.clone(), robots)?;
        answer.add_deferred_payloads(payloads);
        claims.check(&Claims::new(answer.get_summary()))?;
        Ok(answer)
    }
}
