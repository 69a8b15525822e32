//! Pins the decisions that commands make while they are applied.
//!
//! A node replays its Raft log with the binary that it now runs, and nodes of two releases apply the
//! same log. If the digest here changes, they would disagree on robot ids and shards, and corrupt the
//! cluster. Never update it: restore the rule, and give the new rule a new `Command` variant.

use cbb_control_state::*;
use cbb_format::{NodeId, ShardId};

use crate::fixtures::*;

const EXPECTED_DIGEST: &str = "7fb02368df86ad3ae0b0924025f6f5e780f92c8241441ee43db96644b73b8e79";

#[test]
fn released_commands_always_give_the_same_ids_shards_and_replicas() {
    let mut state = create_state(3, 3);
    let sites = [0; 4].map(|robot_count| populate_site(&mut state, robot_count));
    for index in 0..2000 {
        let load = [2, 150, 151, 40, 1000][index % 5];
        let enrollment = Enrollment { load, ..build_enrollment(sites[index % 7 % 4], index as u64) };
        let Ok(Outcome::Robot(robot)) = state.apply(Command::EnrollRobot(enrollment)) else { panic!("index={index}") };
        let command = match index {
            400 => Command::SplitShard { shard: ShardId(1) },
            1300..1310 => {
                add_node(&mut state, index as u32 % 4, Labels::new());
                continue;
            }
            1500 => Command::SetNodeDown { node: NodeId(5), down_since: Some(0) },
            1700 => {
                Command::SetNodeStatus { node: NodeId(6), status: NodeStatus::Draining, time: 0, actor: "a".into() }
            }
            _ if index % 50 == 0 => Command::RetireRobot { robot, time: 200 },
            _ if index % 50 == 1 => Command::SetRobotLoad { robot, load: 777 },
            _ if index % 50 == 2 => Command::MoveRobot { robot, site: sites[0], time: 200 },
            _ => continue,
        };
        state.apply(command).unwrap();
    }
    let robots = Vec::from_iter(state.robots.iter().map(|robot| (&robot.name, robot.id, robot.shard)));
    let shards = Vec::from_iter(state.shards.iter().map(|shard| (shard.id, shard.epoch, shard.replicas, shard.load)));
    let digest = cbb_crypto::sha256(&[&postcard::to_stdvec(&(robots, shards)).unwrap()]);
    assert_eq!(digest.to_string(), EXPECTED_DIGEST, "a released command changed its effect; see this file's header");
}
