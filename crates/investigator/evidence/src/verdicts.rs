//! What an evaluation has decided about one robot: its missing spans and its location.

use std::collections::BTreeSet;

use cbb_causality::{Presence, TimeBasis};
use cbb_format::{ChainId, EntryDelay, Pose, SourceDescription};
use serde::{Deserialize, Serialize, Serializer};

use crate::time_format::serialize_time;
use crate::{BundleVersion, EvidenceHeader, FindingRecord, Reason};

/// The outcome for a robot that the selection must account for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Coverage {
    /// Where the robot was.
    pub location: Location,
    /// Empty if the robot is covered.
    pub missing: Vec<Incomplete>,
    /// What the two brackets of a covered robot depend on.
    pub basis: TimeBasis,
    /// Whether an earlier version of the bundle claims that the robot is covered, although it had no quorum.
    pub is_withdrawn: bool,
    /// Whether a watermark closes the window, so that only a source which contradicts it can withdraw the coverage.
    pub is_final: bool,
    /// The sources that the robot has listed for the window.
    pub sources: Vec<SourceDescription>,
    /// The losses in the window that contradict a watermark.
    pub violations: Vec<FindingRecord>,
}

/// The verdict on a robot's location.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Location {
    /// What its record shows about the selected area.
    pub presence: Presence,
    /// Whether its events are listed.
    pub is_selected: bool,
    /// For a selected robot: the poses in force at the start of the window.
    pub last_poses: Vec<LastPose>,
}

impl Location {
    /// Applies `presence`, or in a version 1 bundle the rule that its claims follow.
    pub(crate) fn new(header: &EvidenceHeader, presence: Presence, select_in_version_1: impl FnOnce() -> bool) -> Self {
        let presence = match header.version {
            BundleVersion::V1 if select_in_version_1() => Presence::Inside,
            BundleVersion::V1 => {
                return Self { presence: Presence::Unknown, is_selected: false, last_poses: Vec::new() };
            }
            _ => presence,
        };
        Self { presence, is_selected: !matches!(presence, Presence::Outside(_)), last_poses: Vec::new() }
    }
}

/// Whether a later message of `source` can reveal a loss without contradicting a watermark. A description without a
/// timeout stands for a source that is not connected.
pub(crate) fn is_delivering_relay(source: &SourceDescription) -> bool {
    source.guarantee == cbb_format::SourceGuarantee::Delivered && source.timeout_ms > 0
}

impl Coverage {
    /// Whether a source of the window can still declare a loss without contradicting a watermark.
    pub(crate) fn has_closed_input(&self) -> bool {
        self.sources.iter().any(|source| source.guarantee == cbb_format::SourceGuarantee::Closed)
    }

    pub(crate) fn has_delivering_relay(&self) -> bool {
        self.sources.iter().any(is_delivering_relay)
    }

    /// Returns how long after the window a boot without watermarks must go on. An event that was recorded up to the
    /// greatest delay later can show the robot in the area, so a robot is not elsewhere before then.
    pub fn get_delay_margin_ns(&self, version: BundleVersion) -> i64 {
        let is_needed = version >= BundleVersion::V4 && !self.location.is_selected;
        if is_needed { EntryDelay::MAX.to_nanoseconds() } else { 0 }
    }
}

/// One span of the window in which a robot's events may be missing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Incomplete {
    /// The robot's name.
    pub robot: String,
    /// The cause.
    pub reason: Reason,
    /// The start of the span.
    #[serde(serialize_with = "serialize_time")]
    pub from: i64,
    /// The end of the span.
    #[serde(serialize_with = "serialize_time")]
    pub to: i64,
    /// The zone of the last known entry before the span.
    pub last_zone: Option<String>,
    /// The sources whose events the robot has declared as lost or late in the span.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub sources: BTreeSet<String>,
}

/// The pose that is in force at the start of a window.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastPose {
    /// The robot that recorded it.
    pub robot: String,
    /// For a bridge: the vehicle that it is of.
    pub vehicle: Option<String>,
    /// The chain of its entry.
    pub chain: ChainId,
    /// The sequence of its entry.
    pub sequence: u64,
    /// The pose.
    pub pose: Pose,
}

/// Writes the poses in metres and radians, like those of events.
pub(crate) fn serialize_last_poses<S: Serializer>(poses: &[LastPose], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(poses.iter().map(|LastPose { robot, vehicle, chain, sequence, pose }| {
        let (x, y, heading) = pose.to_metres();
        let pose = serde_json::json!({"x": x, "y": y, "heading": heading});
        serde_json::json!({"robot": robot, "vehicle": vehicle, "chain": chain, "sequence": sequence, "pose": pose})
    }))
}
