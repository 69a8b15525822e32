//! What the operator does about gaps, and the check that a gap reports every lost act.

use cbb_api::Request;
use cbb_api::gaps::{ACCEPT_GAP_PATH, AcceptGap, GAPS_PATH, GapInfo, GapList, GapState};

use super::driver::Driver;
use super::lost_requests::list_lost_requests;
use crate::administration::{AdminRequest, AdminRequestKind};
use crate::cluster::format_node_name;
use crate::investigator::Defect;
use crate::listing::parse_time;
use crate::truth::CLUSTER_TIME_ERROR_NS;

/// Returns whether `gap` says that the registry can lack `admin_request`.
fn reports_admin_request(gap: &GapInfo, admin_request: &AdminRequest) -> bool {
    let [from, to] =
        [&gap.from, &gap.to].map(|time| time.as_ref().map(|time| parse_time(time).expect("the time is valid")));
    gap.state != GapState::Closed
        && gap.affects_registry
        && from.is_none_or(|from| !admin_request.is_confirmed_before(from - CLUSTER_TIME_ERROR_NS))
        && to.is_none_or(|to| admin_request.requested_at <= to + CLUSTER_TIME_ERROR_NS)
}

impl Driver<'_> {
    /// Returns the open gaps. From now on, the cluster is known to have detected the rollbacks so far.
    pub async fn list_open_gaps(&mut self) -> Option<Vec<GapInfo>> {
        if self.lock_truth().administration.disasters.is_empty() {
            return Some(Vec::new());
        }
        let mut gaps = self.send_request::<GapList>(Request::get(GAPS_PATH)).await?.gaps;
        gaps.retain(|gap| gap.state == GapState::Open);
        let (now, mut truth) = (self.get_time(), self.lock_truth());
        let last_disaster = truth.administration.disasters.last_mut()?;
        // A node with a later image than the leader's reveals only its own changes, and its import closes that gap.
        let is_between_images = |gap: &GapInfo| {
            let mut nodes = last_disaster.rolled_back_nodes.iter();
            nodes.any(|node| gap.cause.contains(&format!("node {} has seen", format_node_name(*node))))
        };
        let detections = gaps.iter().filter(|gap| !is_between_images(gap));
        let detection_times = detections.map(|gap| parse_time(&gap.detected_at).expect("the time is valid"));
        let detected_at = detection_times.max().unwrap_or(i64::MIN);
        if last_disaster.reported_at.is_none() && detected_at > last_disaster.started_at {
            last_disaster.reported_at = Some(now);
            truth.count("reported rollbacks", 1);
        }
        Some(gaps)
    }

    /// Tries to accept every open gap.
    pub async fn accept_gaps(&mut self) -> Option<()> {
        for gap in self.list_open_gaps().await? {
            let now = self.get_time();
            self.lock_truth().administration.accept_disasters(now);
            let request = AcceptGap { id: gap.id, reason: "the disks are not at hand".into() };
            self.send_request::<GapInfo>(Request::post(ACCEPT_GAP_PATH, &request)).await?;
            self.count("accepted gaps");
        }
        Some(())
    }

    /// Returns whether `admin_request` was lost in an undetectable rollback, and no robot that still runs is known to have seen it.
    /// That is the limit "rollback".
    fn is_unobserved(&self, admin_request: &AdminRequest) -> bool {
        let truth = self.lock_truth();
        let administration = &truth.administration;
        let is_intact = |robot: usize| !truth.has_abandoned_history(robot);
        let has_intact_robot = (0..3).any(is_intact);
        administration
            .disasters
            .iter()
            .filter(|disaster| disaster.is_undetectable && disaster.can_lose(admin_request))
            .any(|disaster| {
                // A robot keeps the position of its enrolment until the cluster has that position, or a gap.
                let has_later_enrollment = administration.admin_requests.iter().any(|later| {
                    matches!(later.kind, AdminRequestKind::Enrollment { robot, .. } if is_intact(robot))
                        && admin_request.requested_at <= later.requested_at
                        && later.is_confirmed_before(disaster.started_at + 1)
                });
                !(has_later_enrollment
                    || (has_intact_robot && admin_request.is_confirmed_before(disaster.observed_until)))
            })
    }

    /// Every confirmed act is in force on each member, or that member reports a gap with the act.
    pub async fn check_lost_requests(&mut self) -> Result<(), String> {
        let lost_requests = list_lost_requests(self.simulation, &self.client).await?;
        for (node, admin_request) in
            lost_requests.iter().filter(|(_, admin_request)| !self.is_unobserved(admin_request))
        {
            let list = self.client.with_single_endpoint(*node).get_json::<GapList>(GAPS_PATH).await;
            let mut gaps = list.map_err(|error| format!("node {} does not list its gaps: {error}", node + 1))?.gaps;
            if matches!(self.simulation.investigator.defect, Some(Defect::MissingGaps)) {
                gaps.clear();
            }
            if !gaps.iter().any(|gap| reports_admin_request(gap, admin_request)) {
                return Err(format!("gap: node {} lacks {admin_request:?}, and reports {gaps:?}", node + 1));
            }
        }
        let unobserved_count =
            lost_requests.iter().filter(|(_, admin_request)| self.is_unobserved(admin_request)).count();
        self.lock_truth().count("lost acts in a gap", lost_requests.len() - unobserved_count);
        self.lock_truth().count("lost acts that nobody saw", unobserved_count);
        Ok(())
    }
}
