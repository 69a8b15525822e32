//! Which sites may read a finding. `docs/access.md` states the rules.

use std::collections::BTreeSet;

use cbb_control_state::ControlState;
use cbb_evidence::{Interval, RobotRecord, SiteScope};
use cbb_format::{Finding, RobotId};

fn find_record(state: &ControlState, robot: Option<RobotId>) -> Option<RobotRecord> {
    Some(RobotRecord::from_placements(state, state.robots.get(robot?)?))
}

/// Returns the sites in which the robots of `finding` were when it was reported.
pub fn list_finding_sites(state: &ControlState, finding: &Finding) -> BTreeSet<String> {
    let time = Interval::new(finding.reported_at, finding.reported_at);
    let records =
        Vec::from_iter([finding.robot, finding.other_robot].into_iter().flat_map(|id| find_record(state, id)));
    records.iter().flat_map(|record| record.iter_sites(time)).map(str::to_owned).collect()
}

/// Returns whether `scope` has `finding`. A finding about no robot concerns the whole cluster.
pub fn contains_finding(scope: &SiteScope, state: &ControlState, finding: &Finding) -> bool {
    *scope == SiteScope::All || list_finding_sites(state, finding).iter().any(|site| scope.contains(site))
}

/// Returns whether `scope` has every site at which the evidence of `finding` can have been recorded.
/// The evidence can be backlog of any age, and its own clock readings prove nothing.
pub fn contains_evidence(scope: &SiteScope, state: &ControlState, finding: &Finding) -> bool {
    let past = Interval::new(i64::MIN, finding.reported_at);
    *scope == SiteScope::All || find_record(state, finding.robot).is_some_and(|record| scope.covers(&record, past))
}
