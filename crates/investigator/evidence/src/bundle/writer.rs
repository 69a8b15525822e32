//! Writes an answer's evidence as a bundle.

use bytes::Bytes;
use cbb_causality::PresenceRecord;
use cbb_format::{Hash, SigningKey};
use cbb_merkle::LogProofs;

use super::container::{Section, SectionKind, get_preamble, write_compressed};
use super::part::encode_part_receipts;
use super::payload_section::{encode_payload_section, group_deferred_payloads, group_payloads};
use super::rebatch::rebatch_segments;
use super::registry_section::encode_registry;
use super::robot_section::{encode_excerpts, encode_segments};
use super::{BundleContents, Claims, ExportInfo, Manifest};
use crate::{Answer, BundleVersion, EvidenceError, EvidenceSegment, Executor, Redaction, RobotEvidence};

/// Encodes the segments of the robot at `robot_index` of [`Answer::get_robots`], if it has any.
///
/// The section has the payloads of the listed events that `redaction` does not apply to.
pub fn encode_robot_section(
    answer: &Answer,
    robot_index: usize,
    redaction: &Redaction,
) -> Result<Option<Section>, EvidenceError> {
    let is_excerpted = answer.excerpted_robots.get_or_init(|| answer.choose_excerpted_robots())[robot_index];
    let segments = if is_excerpted {
        answer.extract_excerpts(robot_index, redaction)
    } else {
        rebatch_segments(answer, robot_index, redaction)
    };
    let segments = segments.map_err(|cause| EvidenceError::InvalidSegment {
        robot: answer.robots[robot_index].record.name.clone(),
        cause,
    })?;
    Ok(encode_section(robot_index, &segments))
}

fn encode_section(robot_index: usize, segments: &[EvidenceSegment]) -> Option<Section> {
    let encode = if segments.first()?.attested_time.is_some() { encode_excerpts } else { encode_segments };
    Some(encode(robot_index, segments))
}

/// Encodes everything of `answer` except its segments.
pub fn encode_registry_section(answer: &Answer) -> Section {
    encode_answer_registry(answer, false)
}

/// Like [`encode_registry_section`], with what a node's index shows. Only a [`SectionEvaluator`](crate::SectionEvaluator) accepts that.
pub fn encode_query_registry_section(answer: &Answer) -> Section {
    encode_answer_registry(answer, true)
}

fn encode_answer_registry(answer: &Answer, has_index: bool) -> Section {
    let robots = answer.robots.iter().map(|robot| RobotEvidence {
        presence: robot.presence.clone().map(|presence| PresenceRecord {
            indexed_absence: presence.indexed_absence.filter(|_| has_index),
            ..presence
        }),
        is_available: robot.is_available,
        findings: robot.findings.clone(),
        ..RobotEvidence::new(robot.record.clone())
    });
    encode_registry(&answer.header, robots.collect(), encode_part_receipts(&answer.robots))
}

/// Encodes the proofs from the transparency log.
pub fn encode_proofs_section(log_proofs: &LogProofs) -> Section {
    Section::new(SectionKind::LogProofs, 0, |output| write_compressed(&log_proofs.encode(), output))
}

/// Produces a bundle in pieces: [`start`](Self::start), the part sections, [`add`](Self::add) for each robot's
/// sections in any order, then for the registry and then for the proofs, and [`finish`](Self::finish). The
/// bundle is their concatenation.
#[derive(Debug, Default)]
pub struct BundleWriter {
    part_ids: Vec<Hash>,
    digests: Vec<Hash>,
}

impl BundleWriter {
    /// Creates a writer.
    pub fn new() -> Self {
        Self::default()
    }

    /// Creates the writer of a bundle that starts with the part sections `part_ids`.
    pub fn with_parts(part_ids: Vec<Hash>) -> Self {
        Self { part_ids, digests: Vec::new() }
    }

    /// Returns the first bytes of the bundle.
    pub fn start(&self) -> Bytes {
        get_preamble(BundleVersion::default())
    }

    /// Lists `section` in the manifest, and returns its bytes.
    pub fn add(&mut self, section: Section) -> Bytes {
        self.digests.push(section.digest);
        section.bytes
    }

    /// Returns the last bytes of the bundle. `export.redaction` must be the one that the sections
    /// were encoded with.
    pub fn finish(self, answer: &Answer, export: ExportInfo, key: &SigningKey) -> Bytes {
        Manifest { parts: self.part_ids, sections: self.digests, ..Manifest::new(answer, export) }.sign(key).bytes
    }
}

impl Manifest {
    /// Creates the manifest of `answer`, with no sections.
    fn new(answer: &Answer, mut export: ExportInfo) -> Self {
        let withheld = answer.withheld.iter().map(|&id| answer.get_event_by_id(id));
        // A verifier also lists the retained entries that a site scope has hidden.
        for name in
            withheld.filter(|event| event.is_listed() || event.is_retained()).map(|event| event.robot().to_owned())
        {
            if !export.redaction.robots.contains(&name) {
                export.redaction.robots.push(name);
            }
        }
        // Retention may have removed payloads before the export.
        for event in answer
            .iter_by_chain()
            .filter(|event| event.is_redacted() && !event.header().flags.deferred && !event.is_stripped())
        {
            if !export.redaction.applies_to(event.robot(), event.event_type()) {
                export.redaction.types.push(event.event_type().to_owned());
            }
        }
        Self { export, claims: Claims::from_answer(answer), parts: Vec::new(), sections: Vec::new() }
    }
}

/// Returns the whole bundle of `answer`, signed with the recorder's `key`.
pub fn write_bundle(
    answer: &Answer,
    export: ExportInfo,
    log_proofs: &LogProofs,
    key: &SigningKey,
    executor: &impl Executor,
) -> Result<Vec<u8>, EvidenceError> {
    let robot_indexes = (0..answer.robots.len()).collect();
    let sections = executor.try_map(robot_indexes, |index| encode_robot_section(answer, index, &export.redaction))?;
    let mut writer = BundleWriter::new();
    let mut pieces = vec![writer.start()];
    let payload_sections =
        executor.map(group_deferred_payloads(answer, &export.redaction), |group| encode_payload_section(&group));
    let last_sections = [encode_registry_section(answer), encode_proofs_section(log_proofs)];
    let sections = sections.into_iter().flatten().chain(payload_sections).chain(last_sections);
    pieces.extend(sections.map(|section| writer.add(section)));
    pieces.push(writer.finish(answer, export, key));
    Ok(pieces.concat())
}

/// Signs `contents` as they are, without evaluating them. This is what a forger who holds the
/// recorder's `key` can do, so it serves to test verifiers.
pub fn write_unchecked_bundle(contents: &BundleContents, key: &SigningKey) -> Vec<u8> {
    let BundleContents { evidence, log_proofs, manifest, .. } = contents;
    let mut writer = BundleWriter::new();
    let mut pieces = vec![get_preamble(evidence.header.version)];
    let sections =
        evidence.robots.iter().enumerate().filter_map(|(index, robot)| encode_section(index, &robot.segments));
    let last_sections = [
        encode_registry(&evidence.header, evidence.robots.clone(), Default::default()),
        encode_proofs_section(log_proofs),
    ];
    let payload_groups = group_payloads(evidence.header.deferred_payloads.iter());
    let sections = sections.chain(payload_groups.iter().map(|group| encode_payload_section(group)));
    pieces.extend(sections.chain(last_sections).map(|section| writer.add(section)));
    pieces.push(Manifest { parts: Vec::new(), sections: writer.digests, ..manifest.clone() }.sign(key).bytes);
    pieces.concat()
}
