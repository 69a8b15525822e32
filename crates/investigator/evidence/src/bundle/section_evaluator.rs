//! Evaluates the evidence of a query while its sections arrive.

use bytes::Bytes;

use super::Claims;
use super::container::{SectionKind, get_body};
use super::robot_section::{decode_registry, decode_robot_section};
use crate::{Answer, DecodeOptions, Evidence, Executor, SegmentBatch, VerifyError, assemble, decode_robot};

/// Decodes the sections of one query, on any threads and in any order.
#[derive(Debug)]
pub struct SectionEvaluator {
    /// Has no segments.
    evidence: Evidence,
    options: DecodeOptions,
}

/// The authenticated segments of one section.
#[derive(Debug)]
pub struct DecodedSection {
    robot_index: usize,
    batch: SegmentBatch,
}

impl SectionEvaluator {
    /// Starts with the result of [`encode_query_registry_section`](crate::encode_query_registry_section).
    pub fn new(registry_section: &Bytes, options: DecodeOptions) -> Result<Self, VerifyError> {
        Ok(Self { evidence: decode_registry(&get_body(registry_section, SectionKind::Registry)?)?, options })
    }

    /// Decodes a robot's `section` on the calling thread.
    pub fn decode_section(&self, section: &Bytes) -> Result<DecodedSection, VerifyError> {
        let Evidence { header, robots } = &self.evidence;
        let (robot_index, segments) = decode_robot_section(section, robots.len())?;
        let batch = SegmentBatch::decode(header, &robots[robot_index].record, segments, self.options)?;
        Ok(DecodedSection { robot_index, batch })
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
        sections.into_iter().for_each(|section| robots[section.robot_index].1.push(section.batch));
        let robots = executor.try_map(robots, |(evidence, batches)| {
            let mut robot = decode_robot(header, evidence.clone(), self.options)?;
            if batches.is_empty() { Ok(robot) } else { robot.add_batches(header, batches).map(|()| robot) }
        })?;
        let answer = assemble(header.clone(), robots)?;
        claims.check(&Claims::new(answer.get_summary()))?;
        Ok(answer)
    }
}
