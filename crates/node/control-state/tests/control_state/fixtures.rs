//! Builders of control states.

use cbb_control_state::*;
use cbb_format::{FleetId, NodeId, PublicKey, RobotId, SigningKey, SiteId};

pub fn derive_key(index: u64) -> PublicKey {
    let mut seed = [7; 32];
    seed[..8].copy_from_slice(&index.to_le_bytes());
    SigningKey::from_seed(seed).get_public_key()
}

/// Returns a state with `node_count` nodes that take turns among `domain_count` failure domains.
pub fn create_state(node_count: u32, domain_count: u32) -> ControlState {
    let mut state = ControlState::new(Fleet { name: "test".into(), id: FleetId([1; 16]), secret_seed: [2; 32] });
    for index in 0..node_count {
        add_node(&mut state, index % domain_count, Labels::new());
    }
    state
}

pub fn add_node(state: &mut ControlState, domain: u32, labels: Labels) -> NodeId {
    let id = NodeId(state.nodes.iter().len() as u32 + 1);
    let node = NewNode {
        name: format!("node-{id}"),
        address: format!("node-{id}:7400"),
        api_address: format!("node-{id}:7401"),
        public_key: derive_key(u64::MAX - u64::from(id.0)),
        failure_domain: format!("rack-{domain}"),
        labels,
        time: 0,
    };
    assert_eq!(state.apply(Command::AddNode(node)), Ok(Outcome::Node(id)));
    id
}

pub fn create_site(state: &mut ControlState, site: NewSite) -> SiteId {
    let Ok(Outcome::Site(site)) = state.apply(Command::CreateSite(site)) else { panic!("cannot create the site") };
    site
}

pub fn build_enrollment(site: SiteId, index: u64) -> Enrollment {
    Enrollment {
        name: format!("robot-{index}"),
        site,
        public_key: derive_key(index),
        chain: None,
        time: 100,
        load: DEFAULT_ROBOT_LOAD,
    }
}

pub fn enroll_robot(state: &mut ControlState, site: SiteId) -> RobotId {
    let enrollment = build_enrollment(site, state.robots.count_enrolled() as u64);
    let Outcome::Robot(robot) = state.apply(Command::EnrollRobot(enrollment)).unwrap() else { unreachable!() };
    robot
}

/// Adds a site with `robot_count` robots.
pub fn populate_site(state: &mut ControlState, robot_count: usize) -> SiteId {
    let site = create_site(state, NewSite::new(format!("site-{}", state.sites.iter().len())));
    (0..robot_count).for_each(|_| _ = enroll_robot(state, site));
    site
}

pub fn set_status(state: &mut ControlState, node: NodeId, status: NodeStatus) -> Result<Outcome, CommandError> {
    state.apply(Command::SetNodeStatus { node, status, time: 0, actor: "alice".into() })
}
