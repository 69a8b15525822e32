//! Compares the confirmed acts with what each member enforces.

use cbb_api::history::{HOLDS_PATH, HoldList};
use cbb_api::robots::{ROBOTS_PATH, RobotList};
use cbb_api::window::format_time;
use cbb_api::{ApiError, Client};

use crate::administration::{AdminRequest, AdminRequestKind};
use crate::investigator::Defect;
use crate::listing::get_genesis_name;
use crate::simulation::Simulation;
use crate::truth::format_robot_name;

/// Returns each confirmed act that is not in force on a member, with the index of that member.
pub async fn list_lost_requests(
    simulation: &Simulation,
    client: &Client,
) -> Result<Vec<(usize, AdminRequest)>, String> {
    let admin_requests = simulation.investigator.truth.lock().administration.admin_requests.clone();
    let mut lost_requests = Vec::new();
    for node in simulation.world.iter_members().map(|server| server.machine.host) {
        let client = client.with_single_endpoint(node);
        let describe_error = |error: ApiError| format!("node {} does not list its registry: {error}", node + 1);
        let robots = client.get_json::<RobotList>(ROBOTS_PATH).await.map_err(describe_error)?.robots;
        let mut holds = client.get_json::<HoldList>(HOLDS_PATH).await.map_err(describe_error)?.holds;
        if matches!(simulation.investigator.defect, Some(Defect::MissingHolds)) {
            holds.clear();
        }
        for admin_request in admin_requests.iter().filter(|admin_request| admin_request.confirmed_at.is_some()) {
            let list_keys = |robot: usize| {
                let name = format_robot_name(robot);
                robots.iter().filter(move |robot| get_genesis_name(&robot.name) == name).flat_map(|robot| &robot.keys)
            };
            let is_in_force = match &admin_request.kind {
                AdminRequestKind::Enrollment { robot, key, .. } => {
                    list_keys(*robot).any(|other_key| other_key.id == *key)
                }
                AdminRequestKind::KeyRevocation { robot, key, .. } => {
                    list_keys(*robot).any(|other_key| other_key.id == *key && other_key.revoked_at.is_some())
                }
                AdminRequestKind::TokenRevocation { token, .. } => {
                    !simulation.investigator.is_token_accepted(token, node).await
                }
                AdminRequestKind::Hold { window, .. } => holds.iter().any(|hold| {
                    let expected = [window.start(), window.end()].map(|time| format_time(*time));
                    [&hold.selection.from, &hold.selection.to] == expected.each_ref() && hold.released_at.is_none()
                }),
                AdminRequestKind::RetentionPass => true,
            };
            lost_requests.extend((!is_in_force).then(|| (node, admin_request.clone())));
        }
    }
    Ok(lost_requests)
}
