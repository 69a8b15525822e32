//! Everything in an answer except its events.

use std::collections::{BTreeMap, BTreeSet};

use cbb_causality::{Presence, Window};
use cbb_format::{ChainId, FindingKind, SourceDescription};
use cbb_warning::Warning;
use serde::Serialize;

use crate::retained::list_unconfirmed_retained;
use crate::suspension::split_missing_spans;
use crate::time_format::serialize_time;
use crate::verdicts::{Incomplete, serialize_last_poses};
use crate::{DecodedRobot, EvidenceHeader, FindingRecord, LastPose, Reason, Suspension, TimeBasis};

/// The coverage, findings and counts of an answer. All lists of robots are sorted by name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct AnswerSummary {
    /// The selected site.
    pub site: String,
    /// The site's IANA time zone.
    pub time_zone: String,
    /// The start of the window.
    #[serde(serialize_with = "serialize_time")]
    pub from: i64,
    /// The end of the window.
    #[serde(serialize_with = "serialize_time")]
    pub to: i64,
    /// The robots with an unbroken chain across the window, whether selected or elsewhere.
    pub covered: Vec<String>,
    /// The missing spans of every other robot that was in the site during the window, except while it was suspended.
    pub incomplete: Vec<Incomplete>,
    /// The robots that are neither covered nor incomplete, because they lack only the spans of `suspensions`.
    pub suspended: Vec<String>,
    /// The spans in which a robot was out of service, with who stated that and when.
    pub suspensions: Vec<Suspension>,
    /// The findings about these robots.
    pub findings: Vec<FindingRecord>,
    /// The robots whose events are listed.
    pub selected: Vec<String>,
    /// The covered robots whose records show them outside the selected zones or radius.
    pub elsewhere: Vec<String>,
    /// The robots whose records do not show whether they were in that area. They are selected, except in a version 1 bundle.
    pub unlocated: Vec<String>,
    /// The last pose before the window of each selected robot, and of each vehicle of a bridge.
    #[serde(serialize_with = "serialize_last_poses")]
    pub last_poses: Vec<LastPose>,
    /// The robots that the selection names, and that were not in the site during the window.
    pub not_in_site: Vec<String>,
    /// The types that the selection names, and that no stored entry has. They are probably mistyped.
    pub unknown_types: Vec<String>,
    /// For each covered robot: what the two entries that bracket the window depend on.
    pub coverage_basis: BTreeMap<String, TimeBasis>,
    /// For each covered robot: whether a signed watermark has passed the window. Otherwise the robot has only declared
    /// no loss so far.
    pub coverage_final: BTreeMap<String, bool>,
    /// For each robot that lists its sources: the sources that apply to the window. The robot's coverage says nothing
    /// about any other source.
    pub sources: BTreeMap<String, Vec<SourceDescription>>,
    /// The number of listed events that are not context.
    pub event_count: usize,
    /// The number of context events.
    pub context_count: usize,
    /// The number of resolved citations whose target is not listed, because the context was too large.
    pub omitted_context_count: usize,
    /// The version of the registry that lists the robots.
    pub registry_version: u64,
    /// Whether that version was confirmed as the latest.
    #[serde(rename = "registry_confirmed")]
    pub is_registry_confirmed: bool,
    /// Whether an up-to-date quorum confirmed that no other fork is saved.
    #[serde(rename = "fork_absence_confirmed")]
    pub is_fork_absence_confirmed: bool,
    /// False if an unmerged citation left the order through entries outside the evidence in doubt.
    #[serde(rename = "order_confirmed")]
    pub is_order_confirmed: bool,
    /// Everything that qualifies the answer. [`cbb_warning::is_complete`] decides from this list alone.
    pub warnings: Vec<Warning>,
}

impl AnswerSummary {
    /// Sets every field that does not depend on the order. `robots` are sorted by name.
    pub(crate) fn new(header: &EvidenceHeader, robots: &[DecodedRobot]) -> Self {
        let mut summary = Self {
            site: header.selection.site.clone(),
            time_zone: header.site.time_zone.clone(),
            from: header.selection.from,
            to: header.selection.to,
            unknown_types: header.unknown_types.clone(),
            registry_version: header.registry_version,
            is_registry_confirmed: header.is_registry_confirmed,
            is_fork_absence_confirmed: header.is_fork_absence_confirmed,
            ..Self::default()
        };
        let mut unaccounted: BTreeSet<&String> = header.selection.robots.iter().collect();
        for robot in robots {
            let (name, Some(coverage)) = (&robot.record.name, &robot.coverage) else {
                continue;
            };
            unaccounted.remove(name);
            let location = &coverage.location;
            summary.selected.extend(location.is_selected.then(|| name.clone()));
            summary.last_poses.extend_from_slice(&location.last_poses);
            let (incomplete, suspensions) = split_missing_spans(robot);
            let is_suspended = incomplete.is_empty() && !suspensions.is_empty();
            summary.suspended.extend(is_suspended.then(|| name.clone()));
            match location.presence {
                // Nothing of the robot is listed, so its location explains nothing.
                Presence::Unknown if is_suspended && robot.count_window_entries(header) == 0 => {}
                Presence::Outside(_) if coverage.missing.is_empty() => summary.elsewhere.push(name.clone()),
                Presence::Unknown => summary.unlocated.push(name.clone()),
                Presence::Outside(_) | Presence::Inside => {}
            }
            if coverage.missing.is_empty() {
                summary.covered.push(name.clone());
                summary.coverage_basis.insert(name.clone(), coverage.basis);
                summary.coverage_final.insert(name.clone(), coverage.is_final);
            }
            summary.sources.extend((!coverage.sources.is_empty()).then(|| (name.clone(), coverage.sources.clone())));
            summary.findings.extend_from_slice(&coverage.violations);
            summary.incomplete.extend(incomplete);
            summary.suspensions.extend(suspensions);
            let findings = robot.findings.iter().filter(|finding| finding.kind != FindingKind::RetainedUnconfirmed);
            summary.findings.extend(findings.cloned().chain(list_unconfirmed_retained(robot, header)));
            summary.findings.extend(list_new_findings(robot, header.selection.window()));
        }
        // A finding about a citation is in the evidence of both of its robots.
        let mut finding_ids = BTreeSet::new();
        summary.findings.retain(|finding| finding.id.is_none_or(|id| finding_ids.insert(id)));
        summary.not_in_site = unaccounted.into_iter().cloned().collect();
        summary
    }
}

/// Returns the forks in the loaded entries, and the clock anomalies in `window`, that no durable finding reports.
fn list_new_findings(robot: &DecodedRobot, window: Window) -> Vec<FindingRecord> {
    let create_finding = |kind, chain: ChainId, first, last, detail: &str| FindingRecord {
        id: None,
        kind,
        robot: robot.record.name.clone(),
        chain: Some(chain),
        sequence: Some(first),
        last_sequence: Some(last),
        other_robot: None,
        blames_robot: kind == FindingKind::Fork && robot.has_fork_in_one_boot(chain),
        detail: detail.to_owned(),
        reported_at: None,
    };
    let mut findings = Vec::new();
    for chain in &robot.record.chains {
        if let Some(sequence) = robot.find_fork(chain.id) {
            findings.push(create_finding(FindingKind::Fork, chain.id, sequence, sequence, Reason::Fork.describe()));
        }
    }
    for branch in &robot.branches {
        for anomaly in &branch.timeline.anomalies {
            let indexes =
                anomaly.indexes.clone().filter(|&index| branch.timeline.times[index].interval.overlaps(window));
            let mut sequences = indexes.map(|index| branch.entries[index].sequence);
            let Some(first) = sequences.next() else { continue };
            let (last, detail) = (sequences.next_back().unwrap_or(first), anomaly.cause.describe());
            findings.push(create_finding(FindingKind::ClockAnomaly, branch.chain, first, last, detail));
        }
    }
    findings.retain(|new| !robot.findings.iter().any(|durable| (durable.kind, durable.chain) == (new.kind, new.chain)));
    findings
}
