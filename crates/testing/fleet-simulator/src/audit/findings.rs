//! Checks the cluster's findings against the defects that robots really committed.

use cbb_api::findings::FindingInfo;
use cbb_format::FindingKind;

use super::violation::{AuditResult, Check};
use crate::plan::Plan;
use crate::scenario::servers::ServerFaultKind;
use crate::truth::FleetTruth;

/// Reports each required finding that is missing, and each finding that no defect explains.
/// `truth` must hold the expected findings of the whole fleet.
pub fn check_findings(plan: &Plan, truth: &FleetTruth, findings: &[FindingInfo]) -> AuditResult {
    let mut result = AuditResult::default();
    let mut has_unknown_key = false;
    for (robot_index, robot_plan) in plan.robots.iter().enumerate() {
        let expected_findings = truth.lock_robot(robot_index).expected_findings.clone();
        for expected in expected_findings {
            // An unknown key is never attributed to the robot that it claims to be.
            let expected_robot = Some(&robot_plan.name).filter(|_| expected.kind != FindingKind::UnknownKey);
            has_unknown_key |= expected_robot.is_none();
            let is_required = (expected.evidence.as_ref())
                .is_some_and(|ids| ids.iter().all(|id| truth.lock_robot(id.robot_index as usize).is_saved(id)));
            if is_required
                && !findings
                    .iter()
                    .any(|finding| finding.kind == expected.kind && finding.robot.as_ref() == expected_robot)
            {
                result.add_violation(
                    Check::MissedFinding,
                    format_args!("{}: no {:?} finding", robot_plan.name, expected.kind),
                );
            }
        }
    }
    let expects = |name: &Option<String>, kind| {
        let robot_index = name.as_ref().and_then(|name| plan.robot_indexes.get(name));
        robot_index
            .map(|&index| truth.lock_robot(index))
            .filter(|robot| !robot.boots.is_empty())
            .map(|robot| robot.expects_finding(kind))
    };
    for finding in findings {
        let is_explained = match finding.kind {
            FindingKind::UnknownKey => finding.robot.is_none() && (has_unknown_key || !truth.is_complete()),
            FindingKind::StorageDamage => {
                plan.scenario.server_faults.iter().any(|fault| fault.kind != ServerFaultKind::Pause)
            }
            FindingKind::RecorderLoss
            | FindingKind::WitnessRefusal
            | FindingKind::RetainedLimit
            | FindingKind::WatermarkViolation
            | FindingKind::RetainedUnconfirmed => false,
            FindingKind::Mismatch | FindingKind::LostTail if finding.blames_robot => false,
            FindingKind::Mismatch => {
                expects(&finding.robot, finding.kind) != Some(false)
                    || expects(&finding.other_robot, FindingKind::Fork) != Some(false)
            }
            FindingKind::LostTail => expects(&finding.other_robot, finding.kind) != Some(false),
            kind => expects(&finding.robot, kind) != Some(false),
        };
        if !is_explained {
            result.add_violation(Check::FalseFinding, format_args!("{finding:?}"));
        }
    }
    result
}
