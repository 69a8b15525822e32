//! The input of an evaluation. A bundle file holds the same structure.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cbb_causality::{Area, ClockPolicy, Hole, PresenceRecord, ZoneMap};
use cbb_format::codec::{Reader, WriteExt};
use cbb_format::{FleetId, FormatError, PublicKey, StoredRecord, StreamClass};
use serde::{Deserialize, Serialize};

use crate::{
    BundleVersion, DeferredPayloads, EntryReference, FindingRecord, Interval, OmittedTargets, RobotRecord, Selection,
    SiteRecord,
};

/// Everything that is needed to answer one selection.
#[derive(Clone, Debug)]
pub struct Evidence {
    /// The selection, and the registry state that applies to all robots.
    pub header: EvidenceHeader,
    /// Every robot that the selection must account for, and any robot that gives context.
    pub robots: Vec<RobotEvidence>,
}

/// A period of which the recorder has lost changes of its registry, in a rollback or a restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RegistryGap {
    /// The number by which `cbb gap list` shows it.
    pub id: u32,
    /// `None` if the start is unknown.
    pub from: Option<i64>,
    /// `None` while the gap has no end.
    pub to: Option<i64>,
}

/// The part of the evidence that is common to all robots.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EvidenceHeader {
    /// The format version whose rules apply. The manifest covers this copy of the file's version byte.
    #[serde(default = "BundleVersion::get_unstated")]
    pub version: BundleVersion,
    /// The fleet of every chain.
    pub fleet: FleetId,
    /// The question.
    pub selection: Selection,
    /// The selected site.
    pub site: SiteRecord,
    /// Each version of the site's map that was in force during the window.
    #[serde(default)]
    pub maps: Vec<Arc<ZoneMap>>,
    /// Every key that a node has had. Only an anchor whose beacon one of them signed bounds time.
    pub node_keys: Vec<PublicKey>,
    /// The version of the registry that the records were read from.
    pub registry_version: u64,
    /// Whether the control plane confirmed that this version was the latest.
    pub is_registry_confirmed: bool,
    /// The gaps in the registry's history that overlap the window, and for which it is not confirmed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub registry_gaps: Vec<RegistryGap>,
    /// Whether an up-to-date quorum answered for every robot, so that no saved fork is unknown.
    pub is_fork_absence_confirmed: bool,
    /// The number of citation steps from the result for which targets were looked up.
    pub context_depth: u8,
    /// The targets that the recorder looked up and found to match, but left out.
    #[serde(default, skip_serializing_if = "OmittedTargets::is_empty")]
    pub omitted_targets: OmittedTargets,
    /// Only in a version 1 bundle, by robot whose seals show a silence: the parts of it that are missing.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub attested_holes: BTreeMap<String, Vec<Hole>>,
    /// The selected types that no stored entry of the site's robots has.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unknown_types: Vec<String>,
    /// The robots of which the recorder may have saved deferred payloads that it could not read.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unreadable_payload_robots: Vec<String>,
    /// For a proof of order in place of a selection: the steps of the hash path, the earliest first.
    pub path: Vec<EntryReference>,
    /// The selection that the evidence was gathered for, if `selection` has been narrowed since.
    #[serde(skip)]
    pub gathered_selection: Option<Selection>,
    /// The bytes that the entries with a deferred payload lack. A bundle has them in sections of their own.
    #[serde(skip)]
    pub deferred_payloads: DeferredPayloads,
}

impl EvidenceHeader {
    /// Returns the selection's spatial condition.
    pub fn get_area(&self) -> Area<'_> {
        // Evidence that was gathered without an area has the entries of every robot, whatever its version.
        let is_added = self
            .gathered_selection
            .as_ref()
            .is_some_and(|selection| selection.zones.is_empty() && selection.near.is_none());
        let is_normalized = self.version >= BundleVersion::V4 || is_added;
        Area { zones: &self.selection.zones, circle: self.selection.near, maps: &self.maps, is_normalized }
    }
}

/// The evidence about one robot.
#[derive(Clone, Debug)]
pub struct RobotEvidence {
    /// The registry's state.
    pub record: RobotRecord,
    /// Segments of any of the robot's chains, in any order. They may overlap.
    pub segments: Vec<EvidenceSegment>,
    /// Decides the coverage of a robot that was elsewhere, in place of its segments.
    pub presence: Option<PresenceRecord>,
    /// Whether an up-to-date quorum of the robot's replicas answered.
    pub is_available: bool,
    /// The durable findings to list in the answer.
    pub findings: Vec<FindingRecord>,
}

impl RobotEvidence {
    /// Creates the evidence for an available robot of which nothing is stored.
    pub fn new(record: RobotRecord) -> Self {
        Self { record, segments: Vec::new(), presence: None, is_available: true, findings: Vec::new() }
    }
}

/// The recorder's statement that it had an entry at a given time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Receipt {
    /// The entry.
    pub sequence: u64,
    /// An upper bound on the time of receipt.
    pub received_at: i64,
}

impl Receipt {
    /// Appends the difference from `previous`, and returns this receipt.
    pub(crate) fn write_after(self, previous: Self, output: &mut Vec<u8>) -> Self {
        output.put_varint(self.sequence.wrapping_sub(previous.sequence));
        output.put_zigzag(self.received_at.wrapping_sub(previous.received_at));
        self
    }

    /// Reads what [`Self::write_after`] wrote.
    pub(crate) fn read_after(previous: Self, reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        let sequence = previous.sequence.wrapping_add(reader.read_varint()?);
        Ok(Self { sequence, received_at: previous.received_at.wrapping_add(reader.read_zigzag()?) })
    }
}

/// One encoded segment, and what the recorder states about it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EvidenceSegment {
    /// The encoded segment.
    pub bytes: Bytes,
    /// When the last entry was received; `i64::MAX` if that is unknown.
    pub received_at: i64,
    /// Receipts of earlier entries, if the segment was received in parts.
    pub earlier_receipts: Vec<Receipt>,
    /// How the segment was saved.
    pub class: StreamClass,
    /// Whether a quorum of replicas holds the segment.
    pub is_saved: bool,
    /// For an excerpt, which is one context entry without a seal: its time, as the recorder states it.
    pub attested_time: Option<Interval>,
}

impl EvidenceSegment {
    /// Takes the segment of a stored `record`, without copying it.
    pub fn from_record(record: &StoredRecord, is_saved: bool) -> Self {
        let summary = record.get_summary();
        Self {
            bytes: record.segment.clone(),
            received_at: summary.received_at,
            earlier_receipts: Vec::new(),
            class: summary.stream.class,
            is_saved,
            attested_time: None,
        }
    }

    /// Creates a sealed and saved segment that ends at `last_sequence`, with its ascending `receipts`.
    pub(crate) fn with_receipts(bytes: Bytes, last_sequence: u64, mut receipts: Vec<Receipt>) -> Self {
        let received_at = receipts
            .pop_if(|receipt| receipt.sequence == last_sequence)
            .map_or(i64::MAX, |receipt| receipt.received_at);
        let class = StreamClass::Sealed;
        Self { bytes, received_at, earlier_receipts: receipts, class, is_saved: true, attested_time: None }
    }

    pub(crate) fn new_excerpt(bytes: Bytes, time: Interval, is_saved: bool) -> Self {
        let class = StreamClass::Sealed;
        Self { bytes, received_at: i64::MAX, earlier_receipts: Vec::new(), class, is_saved, attested_time: Some(time) }
    }
}

/// How segments are decoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DecodeOptions {
    /// Keeps the decompressed payloads in memory. Otherwise a reader decompresses them again.
    pub keep_payloads: bool,
    /// Checks the signature of every seal. A node that reads its own checksummed records, whose
    /// seals were checked at ingest, may turn this off. Hashes are always recomputed.
    pub verify_seals: bool,
}

impl Default for DecodeOptions {
    fn default() -> Self {
        Self { keep_payloads: false, verify_seals: true }
    }
}

impl RobotRecord {
    /// Returns the assumptions about this robot's clocks under `header`.
    pub fn get_clock_policy(&self, header: &EvidenceHeader) -> ClockPolicy {
        let enrolled_at = self.placements.first().map_or(i64::MIN, |placement| placement.from);
        ClockPolicy {
            trusts_wall_clock: header.version == BundleVersion::V1,
            carries_distant_anchors: header.version < BundleVersion::V3,
            trusts_order_across_holes: header.version < BundleVersion::V4,
            ..ClockPolicy::new(header.site.clock_error_bound_ns, enrolled_at)
        }
    }
}
