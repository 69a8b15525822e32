//! Writes an answer's evidence as a bundle.

use bytes::Bytes;
use cbb_format::{Hash, SigningKey};
use cbb_tlog::LogProofs;

use super::container::{Section, SectionKind, get_preamble, write_compressed};
use super::rebatch::rebatch_segments;
use super::robot_section::{encode_registry, encode_segments};
use super::{Claims, ExportInfo, Manifest, Redaction};
use crate::{Answer, EvidenceError, Executor};

/// Encodes the segments of the robot at `robot_index` of [`Answer::get_robots`], if it has any.
///
/// The section has the payloads of the listed events that `redaction` does not apply to.
pub fn encode_robot_section(
    answer: &Answer,
    robot_index: usize,
    redaction: &Redaction,
) -> Result<Option<Section>, EvidenceError> {
    let segments = rebatch_segments(answer, robot_index, redaction).map_err(|cause| {
        EvidenceError::InvalidSegment {
            robot: answer.robots[robot_index].record.name.clone(),
            cause,
        }
    })?;
    Ok((!segments.is_empty()).then(|| encode_segments(robot_index, &segments)))
}

/// Produces a bundle in pieces: [`start`](Self::start), [`add`](Self::add) for each robot's
/// section in any order, and [`finish`](Self::finish). The bundle is their concatenation.
#[derive(Debug, Default)]
pub struct BundleWriter {
    digests: Vec<Hash>,
}

impl BundleWriter {
    /// Creates a writer.
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns the first bytes of the bundle.
    pub fn start(&self) -> Bytes {
        get_preamble()
    }

    /// Lists `section` in the manifest, and returns its bytes.
    pub fn add(&mut self, section: Section) -> Bytes {
        self.digests.push(section.digest);
        section.bytes
    }

    /// Returns the last bytes of the bundle. `export.redaction` must be the one that the sections
    /// were encoded with.
    pub fn finish(
        self,
        answer: &Answer,
        export: ExportInfo,
        log_proofs: &LogProofs,
        key: &SigningKey,
    ) -> Bytes {
        let registry = encode_registry(&answer.header, &answer.robots);
        self.finish_with_claims(
            registry,
            Claims::new(answer.get_summary()),
            export,
            log_proofs,
            key,
        )
    }

    fn finish_with_claims(
        mut self,
        registry: Section,
        claims: Claims,
        export: ExportInfo,
        log_proofs: &LogProofs,
        key: &SigningKey,
    ) -> Bytes {
        let proofs = Section::new(SectionKind::LogProofs, 0, |output| {
            write_compressed(&log_proofs.encode(), output)
        });
        let (registry, proofs) = (self.add(registry), self.add(proofs));
        let manifest = Manifest {
            export,
            claims,
            sections: self.digests,
        }
        .sign(key);
        [registry, proofs, manifest.bytes].concat().into()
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
    let sections = executor.try_map(robot_indexes, |index| {
        encode_robot_section(answer, index, &export.redaction)
    })?;
    let mut writer = BundleWriter::new();
    let mut pieces = vec![writer.start()];
    pieces.extend(
        sections
            .into_iter()
            .flatten()
            .map(|section| writer.add(section)),
    );
    pieces.push(writer.finish(answer, export, log_proofs, key));
    Ok(pieces.concat())
}
