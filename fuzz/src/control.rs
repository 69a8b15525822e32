//! A small control state.

use cbb_control_state::{Command, ControlState, Enrollment, Fleet, NewNode, NewSite, NodeStatus, SiteUpdate};
use cbb_format::{ChainId, Finding, FindingKind, FleetId, NodeId, RobotId, ShardId, SigningKey, SiteId};

/// Returns the state of a cluster without nodes or sites.
pub fn create_empty_state() -> ControlState {
    ControlState::new(Fleet { name: "fleet".into(), id: FleetId([1; 16]), secret_seed: [2; 32] })
}

/// Returns commands that build a cluster of four nodes with two robots, and then change it.
pub fn list_example_commands() -> Vec<Command> {
    let derive_key = |index: u8| SigningKey::from_seed([index; 32]).get_public_key();
    let (site, robot, time) = (SiteId(1), RobotId(2), 100);
    let add_node = |index: u8| {
        Command::AddNode(NewNode {
            name: format!("node-{index}"),
            address: format!("node-{index}:7400"),
            api_address: format!("node-{index}:7401"),
            public_key: derive_key(index),
            failure_domain: format!("rack-{}", index % 3),
            labels: Default::default(),
            time,
        })
    };
    let enroll_robot = |index: u8| {
        let name = format!("robot-{index}");
        Command::EnrollRobot(Enrollment { name, site, public_key: derive_key(index), chain: None, time, load: 150 })
    };
    let mut commands: Vec<_> = (1..=4).map(add_node).collect();
    commands.extend([
        Command::CreateSite(NewSite::new("berlin")),
        Command::Atomic(vec![enroll_robot(5), enroll_robot(6)]),
        Command::UpdateSite(SiteUpdate::new(site)),
        Command::SetPlacementSettings(Default::default()),
        Command::RegisterChain { robot, chain: ChainId([7; 32]), time },
        Command::SetRobotLoad { robot, load: 1_000_000 },
        Command::SplitShard { shard: ShardId(1) },
        Command::SetNodeDown { node: NodeId(2), down_since: Some(time) },
        Command::SetNodeStatus { node: NodeId(1), status: NodeStatus::Draining, time, actor: "operator".into() },
        Command::RetireRobot { robot, time },
        Command::ReportFinding(Box::new(Finding::new(FindingKind::StorageDamage, NodeId(1), time, String::new()))),
    ]);
    commands
}
