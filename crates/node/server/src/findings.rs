//! The form in which the API and the webhook present a finding.

use std::collections::BTreeSet;

use cbb_api::findings::{AnnotationInfo, FindingInfo, FindingLimit};
use cbb_api::window::format_time;
use cbb_control_state::{ControlState, FindingRecord};
use cbb_format::{FindingKind, RobotId};

/// Returns `kind` as the API spells it.
pub(crate) fn format_finding_kind(kind: FindingKind) -> String {
    serde_json::json!(kind).as_str().unwrap_or_default().to_owned()
}

/// Describes `record` with names in place of ids, and without its evidence.
pub fn describe_finding(state: &ControlState, record: &FindingRecord) -> FindingInfo {
    let finding = &record.finding;
    let get_robot_name = |id: RobotId| state.robots.get(id).map_or_else(|| id.to_string(), |robot| robot.name.clone());
    let annotations = record.annotations.iter().map(|annotation| AnnotationInfo {
        author: annotation.author.clone(),
        time: format_time(annotation.time),
        text: annotation.text.clone(),
    });
    FindingInfo {
        id: record.id,
        kind: finding.kind,
        robot: finding.robot.map(get_robot_name),
        chain: finding.chain,
        sequence: finding.sequences.map(|range| range.first),
        last_sequence: finding.sequences.map(|range| range.last),
        other_robot: finding.other_robot.map(get_robot_name),
        blames_robot: finding.blames_robot,
        detail: finding.detail.clone(),
        submitted_by: finding.submitted_by.clone(),
        reported_by: state
            .nodes
            .get(finding.reported_by)
            .map_or_else(|| finding.reported_by.to_string(), |node| node.name.clone()),
        reported_at: format_time(finding.reported_at),
        evidence_base64: None,
        annotations: annotations.collect(),
    }
}

/// Returns each robot and kind among `findings` of which no further finding is recorded.
pub fn list_reached_limits(state: &ControlState, findings: &[FindingInfo]) -> Vec<FindingLimit> {
    let keys = BTreeSet::from_iter(findings.iter().map(|finding| (&finding.robot, finding.kind)));
    let find_limit = |(robot, kind): (&Option<String>, _)| {
        let id = robot.as_ref().and_then(|name| state.robots.get_by_name(name)).map(|robot| robot.id);
        let (_, count) = state.findings.list_kinds_at_limit(id).find(|limit| limit.0 == kind)?;
        Some(FindingLimit { robot: robot.clone(), kind, count })
    };
    keys.into_iter().filter_map(find_limit).collect()
}
