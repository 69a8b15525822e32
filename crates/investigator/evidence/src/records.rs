//! What the registry states about a site and its robots, in the form that a bundle holds.

use cbb_causality::{FIRST_LOCATION_LEAD_NS, Reason, Window};
use cbb_control_state::{FixedLocation, ServiceChange};
use cbb_format::{ChainId, Finding, FindingId, FindingKind, PublicKey};
use serde::{Deserialize, Serialize};

use crate::format_time;

/// The site of a selection.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteRecord {
    /// The site's name.
    pub name: String,
    /// An IANA time zone name, for display only.
    pub time_zone: String,
    /// Bound on the error of the robots' wall clocks.
    pub clock_error_bound_ns: i64,
}

/// A period for which the registry places a robot in one site.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Placement {
    /// The site's name.
    pub site: String,
    /// When the robot was enrolled in the site, or moved to it.
    pub from: i64,
    /// When the robot was moved away or retired.
    pub to: Option<i64>,
}

/// A registered chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChainRecord {
    /// The hash of the genesis entry.
    pub id: ChainId,
    /// When the registry learned of the chain.
    pub registered_at: i64,
}

/// A known fork, or a known cause of a hole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DefectRecord {
    /// The affected chain.
    pub chain: ChainId,
    /// One of `Fork`, `Gap`, `RecorderLoss`, `ReplicasUnavailable`, `Expired`, `TimeUnknown` and `OtherSite`, or `NotSealed` for
    /// entries of a revoked key.
    pub reason: Reason,
    /// The first affected entry.
    pub first_sequence: u64,
    /// The last affected entry.
    pub last_sequence: u64,
}

impl DefectRecord {
    /// The kinds for which [`Self::from_finding`] returns a defect.
    pub const FINDING_KINDS: [FindingKind; 3] = [FindingKind::Fork, FindingKind::Gap, FindingKind::RecorderLoss];

    /// Returns the defect that `finding` reports, if it is of a kind that affects coverage.
    pub fn from_finding(finding: &Finding) -> Option<Self> {
        let reason = match finding.kind {
            FindingKind::Fork => Reason::Fork,
            FindingKind::Gap => Reason::Gap,
            FindingKind::RecorderLoss => Reason::RecorderLoss,
            _ => return None,
        };
        let sequences = finding.sequences?;
        Some(Self { chain: finding.chain?, reason, first_sequence: sequences.first, last_sequence: sequences.last })
    }
}

/// The registry's state for one robot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RobotRecord {
    /// The robot's name, which is unique and never changes.
    pub name: String,
    /// In ascending order of time.
    pub placements: Vec<Placement>,
    /// Every key that the robot has had, including revoked ones.
    pub keys: Vec<PublicKey>,
    /// In order of registration.
    pub chains: Vec<ChainRecord>,
    /// The defects of all chains.
    pub defects: Vec<DefectRecord>,
    /// Where it was registered to be, in ascending order of time.
    #[serde(default)]
    pub fixed_locations: Vec<FixedLocation>,
    /// Its suspensions and resumptions, in ascending order of time. From version 5.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub service_changes: Vec<ServiceChange>,
    /// The chains after the first that an enrolment registered, before which they could not run.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub enrolled_chains: Vec<ChainId>,
    /// For each branch: its chain, and the first and the last entry of the selection whose payload has expired.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub expired_payloads: Vec<(ChainId, u64, u64)>,
    /// The parts of the window with deleted entries that leave no hole in a trunk: a chain, a sequence whose
    /// predecessors in the trunk bound the start, and the times of both ends.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub expired_spans: Vec<(ChainId, u64, i64, i64)>,
    /// As [`cbb_causality::ChainStatus::hole_causes`], for all chains.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hole_causes: Vec<DefectRecord>,
    /// The ranges of each chain across which the recorder holds no single hash-linked history. From version 4.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unlinked_sequences: Vec<(ChainId, u64, u64)>,
    /// The ranges of each chain that a `RecorderLoss` defect names, and that the replicas hold again in any class. From version 4.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub returned_ranges: Vec<(ChainId, u64, u64)>,
    /// The entries that precede their key's revocation, although a `NotSealed` defect of another branch has their sequences.
    /// From version 4.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub preceding_ranges: Vec<PrecedingRange>,
    /// The parts of the window with destroyed entries of a forked chain, in the form of `expired_spans`. Another branch
    /// can have their sequences, so that they leave no hole. From version 4.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost_spans: Vec<(ChainId, u64, i64, i64)>,
}

/// Hash-linked entries: their chain, their first and last sequence, and the last one's hash.
pub type PrecedingRange = (ChainId, u64, u64, cbb_format::Hash);

impl RobotRecord {
    /// Returns whether the record has a field that no version before 4 has.
    pub(crate) fn has_version_4_field(&self) -> bool {
        !(self.unlinked_sequences.is_empty()
            && self.returned_ranges.is_empty()
            && self.preceding_ranges.is_empty()
            && self.lost_spans.is_empty())
    }

    /// Returns the defects, without the parts of each `RecorderLoss` that are in `returned_ranges`.
    pub(crate) fn list_current_defects(&self) -> Vec<DefectRecord> {
        let mut defects = self.defects.clone();
        for &(chain, first, last) in &self.returned_ranges {
            let has_returned = |defect: &mut DefectRecord| {
                (defect.chain, defect.reason) == (chain, Reason::RecorderLoss)
                    && defect.first_sequence.max(first) <= defect.last_sequence.min(last)
            };
            for defect in Vec::from_iter(defects.extract_if(.., has_returned)) {
                defects.extend(
                    (defect.first_sequence < first).then(|| DefectRecord { last_sequence: first - 1, ..defect }),
                );
                defects
                    .extend((last < defect.last_sequence).then(|| DefectRecord { first_sequence: last + 1, ..defect }));
            }
        }
        defects
    }

    /// Returns whether the unloaded entries between the sequences `before` and `after` of `chain` can hide a fork.
    pub(crate) fn has_break_between(&self, chain: ChainId, before: u64, after: u64) -> bool {
        self.unlinked_sequences.iter().any(|&(id, first, last)| id == chain && first < after && before < last)
    }

    /// Returns whether a defect of `chain` with `reason` overlaps `sequences`.
    pub(crate) fn has_defect(&self, chain: ChainId, reason: Reason, sequences: std::ops::RangeInclusive<u64>) -> bool {
        self.defects.iter().any(|defect| {
            (defect.chain, defect.reason) == (chain, reason)
                && defect.first_sequence <= *sequences.end()
                && *sequences.start() <= defect.last_sequence
        })
    }

    /// Returns the parts of `window` in which the robot belonged to `site`.
    pub fn list_site_windows(&self, site: &str, window: Window) -> Vec<Window> {
        let placements = self.placements.iter().filter(|placement| placement.site == site);
        placements
            .map(|placement| Window {
                from: placement.from.max(window.from),
                to: placement.to.unwrap_or(i64::MAX).min(window.to),
            })
            .filter(|part| part.from <= part.to)
            .collect()
    }

    /// Returns the location that is registered for all of `window`, which starts in a placement.
    pub fn get_fixed_location(&self, window: Window) -> Option<&FixedLocation> {
        let placed_at = self.placements.iter().rfind(|placement| placement.from < window.to)?.from;
        let location = self.fixed_locations.iter().rfind(|location| location.since < window.to)?;
        let deadline = window.from.max(placed_at.saturating_add(FIRST_LOCATION_LEAD_NS));
        (placed_at <= window.from && (placed_at..=deadline).contains(&location.since)).then_some(location)
    }

    /// Returns each period in `site` for which [`Self::get_fixed_location`] has a location, with that location.
    pub fn list_fixed_periods(&self, site: &str) -> Vec<(Window, &FixedLocation)> {
        let starts = self.placements.iter().map(|placement| placement.from);
        let starts = starts.chain(self.fixed_locations.iter().map(|location| location.since));
        let starts = Vec::from_iter(std::collections::BTreeSet::from_iter(starts.chain([i64::MAX])));
        let find_period = |pair: &[i64]| {
            let period = Window { from: pair[0], to: pair[1] };
            // A location that is registered soon after a placement also applies before its registration.
            let extended = Window { to: period.to.saturating_add(1), ..period };
            let location = self.get_fixed_location(period).or_else(|| self.get_fixed_location(extended))?;
            let placement = self.placements.iter().rfind(|placement| placement.from <= period.from)?;
            // The events from before an enrolment belong to the first site.
            let from = if period.from == self.placements[0].from { i64::MIN } else { period.from };
            (placement.site == site).then_some((Window { from, ..period }, location))
        };
        starts.windows(2).filter_map(find_period).collect()
    }

    /// Like [`Self::list_site_windows`], as if the robot was enrolled by `service.from`, and not retired
    /// before `service.to`.
    pub(crate) fn list_extended_windows(&self, site: &str, window: Window, service: Window) -> Vec<Window> {
        let mut record = Self { placements: self.placements.clone(), ..Self::default() };
        if let Some(first) = record.placements.first_mut() {
            first.from = first.from.min(service.from);
        }
        if let Some(last) = record.placements.last_mut() {
            last.to = last.to.map(|retired_at| retired_at.max(service.to));
        }
        record.list_site_windows(site, window)
    }
}

/// A finding, as answers list it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FindingRecord {
    /// The id of the durable finding; `None` if the evaluation itself found the defect.
    pub id: Option<FindingId>,
    /// The kind of defect.
    pub kind: FindingKind,
    /// The robot that the finding concerns.
    pub robot: String,
    /// The chain that the finding concerns.
    pub chain: Option<ChainId>,
    /// The first entry that the finding concerns.
    pub sequence: Option<u64>,
    /// The last entry that the finding concerns.
    pub last_sequence: Option<u64>,
    /// The cited robot of a `mismatch` or `lost_tail`.
    pub other_robot: Option<String>,
    /// Whether the robot's own signatures show the defect.
    pub blames_robot: bool,
    /// The cause, in one sentence.
    pub detail: String,
    /// When the durable finding was reported, in RFC 3339.
    pub reported_at: Option<String>,
}

impl FindingRecord {
    /// Describes a durable `finding` about `robot`.
    pub fn new(finding: &Finding, robot: &str, other_robot: Option<&str>) -> Self {
        Self {
            id: Some(finding.get_id()),
            kind: finding.kind,
            robot: robot.to_owned(),
            chain: finding.chain,
            sequence: finding.sequences.map(|sequences| sequences.first),
            last_sequence: finding.sequences.map(|sequences| sequences.last),
            other_robot: other_robot.map(str::to_owned),
            blames_robot: finding.blames_robot,
            detail: finding.detail.clone(),
            reported_at: Some(format_time(finding.reported_at)),
        }
    }
}
