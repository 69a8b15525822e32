//! Durable reports of defects.

use bytes::Bytes;
use cbb_crypto::sha256;
use serde::{Deserialize, Serialize};

use crate::{ChainId, NodeId, RobotId, Segment, SequenceRange, Timestamp};

cbb_crypto::define_byte_array!(
    /// Equal for all reports of one defect, whichever node makes them.
    FindingId,
    16
);

/// The kind of defect.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FindingKind {
    /// Valid signatures on conflicting entries.
    Fork,
    /// A range that the robot does not hold or does not serve, and that was never acknowledged.
    Gap,
    /// A bad hash, link, order or signature.
    InvalidSegment,
    /// A second genesis entry for a robot.
    ChainRestart,
    /// A segment sealed with a revoked key.
    AfterRevocation,
    /// A connection or seal with a key that the registry does not have.
    UnknownKey,
    /// A citation that does not match its target.
    Mismatch,
    /// A citation of an entry that its robot lost in a power cut.
    LostTail,
    /// A robot's clock contradicts the proven time bounds.
    ClockAnomaly,
    /// No replica has a range that was acknowledged.
    RecorderLoss,
    /// A node found damaged data on its own disk or in the archive.
    StorageDamage,
    /// A witness refused a checkpoint.
    WitnessRefusal,
    /// An answer omits older retained entries of a robot. It is never recorded.
    RetainedLimit,
    /// An answer lists retained entries that can have been replaced unseen. It is never recorded.
    RetainedUnconfirmed,
    /// A source declared a loss from before a watermark that its robot had signed. It is never recorded.
    WatermarkViolation,
}

/// A report of a defect, with the bytes that show it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    pub kind: FindingKind,
    /// The robot that the finding concerns. That alone is no accusation; see `blames_robot`.
    pub robot: Option<RobotId>,
    pub chain: Option<ChainId>,
    pub sequences: Option<SequenceRange>,
    /// The cited robot of a `Mismatch` or `LostTail`.
    pub other_robot: Option<RobotId>,
    /// True only if `evidence` holds the robot's own valid signatures over the defect.
    pub blames_robot: bool,
    /// Distinguishes defects that agree in all fields above, such as two unknown keys. In a `RecorderLoss` with
    /// `sequences`, it is their [`crate::loss::get_max_declared_age_ns`], or 0 if that is unknown.
    pub discriminator: u64,
    /// The cause, in one sentence.
    pub detail: String,
    /// Who delivered the evidence: a robot's connection, a user or a node.
    pub submitted_by: String,
    pub reported_by: NodeId,
    pub reported_at: Timestamp,
    /// At most [`Finding::MAX_EVIDENCE_BYTES`].
    pub evidence: Bytes,
}

impl Finding {
    /// The limit on `evidence`.
    pub const MAX_EVIDENCE_BYTES: usize = 4096;
    /// The `discriminator` of a defect of a whole chain. Its `sequences` are only where the reporting
    /// node first saw it, so they are not part of the id.
    pub const ONCE_PER_CHAIN: u64 = u64::MAX;
    /// The `discriminator` of a fork. All reports about one chain are one finding, which [`Finding::revise`] updates.
    pub const REVISABLE: u64 = u64::MAX - 1;

    /// Creates a finding that concerns no robot and has no evidence; set other fields as needed.
    pub fn new(kind: FindingKind, reported_by: NodeId, reported_at: Timestamp, detail: String) -> Self {
        Self {
            kind,
            robot: None,
            chain: None,
            sequences: None,
            other_robot: None,
            blames_robot: false,
            discriminator: 0,
            detail,
            submitted_by: format!("node {reported_by}"),
            reported_by,
            reported_at,
            evidence: Bytes::new(),
        }
    }

    /// Whether the node `reported_by` found the defect itself, without a robot or a user as its submitter.
    pub fn is_submitted_by_reporter(&self) -> bool {
        self.submitted_by.strip_prefix("node ").is_some_and(|node| node == self.reported_by.to_string())
    }

    /// Returns `evidence` without the entries that release 0.1.0 kept in it, which retention cannot delete.
    pub fn get_disclosable_evidence(&self) -> &[u8] {
        use FindingKind::{AfterRevocation, ChainRestart, InvalidSegment, UnknownKey};
        match self.kind {
            // The 32 bytes of a connection's unknown key are shorter than any envelope, and so stay whole.
            AfterRevocation | ChainRestart | InvalidSegment | UnknownKey => Segment::get_envelope_bytes(&self.evidence),
            _ => &self.evidence,
        }
    }

    /// Returns this finding with what `report`, which has the same id, adds: an earlier entry, or the robot's signatures.
    /// `sequences` then runs from the earliest report to the one whose evidence is kept, in any order of the reports.
    pub fn revise(&self, report: &Self) -> Option<Self> {
        let get_rank = |finding: &&Self| (!finding.blames_robot, finding.sequences.map(|sequences| sequences.last));
        let stronger = std::cmp::min_by_key(self, report, get_rank);
        let first = self.sequences?.first.min(report.sequences?.first);
        let revision =
            Self { sequences: Some(SequenceRange::new(first, stronger.sequences?.last)), ..stronger.clone() };
        (self.discriminator == Self::REVISABLE && revision != *self).then_some(revision)
    }

    /// Returns the id by which reports are deduplicated.
    pub fn get_id(&self) -> FindingId {
        match self.discriminator {
            Self::REVISABLE => {
                Self { sequences: None, other_robot: None, blames_robot: false, ..self.clone() }.get_report_id()
            }
            _ => self.get_report_id(),
        }
    }

    /// Returns an id that, unlike [`Finding::get_id`], differs between the reports that revise one finding.
    pub fn get_report_id(&self) -> FindingId {
        let identity = (
            self.kind,
            self.robot,
            self.chain,
            self.sequences.filter(|_| self.discriminator != Self::ONCE_PER_CHAIN),
            self.other_robot,
            self.blames_robot,
            self.discriminator,
        );
        let bytes = postcard::to_stdvec(&identity).expect("serialization to a Vec cannot fail");
        FindingId(*sha256(&[b"cbb finding v1\0", &bytes]).0.first_chunk().expect("a digest has 32 bytes"))
    }
}
