//! The effects and refusals of single commands.

use cbb_control_state::*;
use cbb_format::{ChainId, Finding, FindingKind, NodeId, PublicKey, ShardId, SiteId};

use crate::fixtures::*;

#[test]
fn refused_command_changes_nothing() {
    let mut state = create_state(3, 3);
    let site = populate_site(&mut state, 1);
    let before = postcard::to_stdvec(&state).unwrap();
    let valid = build_enrollment(site, 5);
    let invalid = [
        Enrollment { site: SiteId(9), ..valid.clone() },
        Enrollment { name: "robot-0".into(), ..valid.clone() },
        Enrollment { name: String::new(), ..valid.clone() },
        Enrollment { name: "two\nlines".into(), ..valid.clone() },
        Enrollment { name: "x".repeat(MAX_NAME_BYTES + 1), ..valid.clone() },
        Enrollment { name: "cbb.shard-1".into(), ..valid.clone() },
        Enrollment { public_key: derive_key(0), ..valid.clone() },
        Enrollment { public_key: PublicKey([0; 32]), ..valid },
    ];
    for enrollment in invalid {
        let commands = vec![Command::EnrollRobot(build_enrollment(site, 6)), Command::EnrollRobot(enrollment.clone())];
        assert!(state.apply(Command::Atomic(commands)).is_err(), "{enrollment:?}");
        assert_eq!(postcard::to_stdvec(&state).unwrap(), before);
    }
}

#[test]
fn repeated_enrolment_returns_the_same_robot() {
    let mut state = create_state(3, 3);
    let site = populate_site(&mut state, 0);
    let robot = enroll_robot(&mut state, site);
    assert_eq!(state.apply(Command::EnrollRobot(build_enrollment(site, 0))), Ok(Outcome::Robot(robot)));
    assert_eq!(state.shards.get_total_load(), u64::from(DEFAULT_ROBOT_LOAD));
}

#[test]
fn indexes_survive_serialization() {
    let mut state = create_state(3, 3);
    let (first_site, second_site) = (populate_site(&mut state, 0), populate_site(&mut state, 0));
    let robot = enroll_robot(&mut state, first_site);
    let chain = ChainId([3; 32]);
    state.apply(Command::RegisterChain { robot, chain, time: 0 }).unwrap();
    state.apply(Command::AddRobotKey { robot, public_key: derive_key(50), time: 0 }).unwrap();
    state.apply(Command::MoveRobot { robot, site: second_site, time: 200 }).unwrap();
    let copy: ControlState = postcard::from_bytes(&postcard::to_stdvec(&state).unwrap()).unwrap();
    for robots in [&state.robots, &copy.robots] {
        let found = [
            robots.get_by_name("robot-0"),
            robots.get_by_chain(&chain),
            robots.get_by_public_key(&derive_key(0)),
            robots.get_by_key_id(derive_key(50).get_id()),
            robots.iter_site(first_site).next(),
            robots.iter_site(second_site).next(),
            robots.iter_shard(ShardId(1)).find(|robot| !robot.is_recorder),
        ];
        assert_eq!(found.map(|robot| robot.map(|robot| robot.id)), [Some(robot); 7]);
        assert_eq!(robots.get_by_name("cbb.shard-1"), None);
    }
}

#[test]
fn site_history_bounds_the_site_intervals() {
    let mut state = create_state(3, 3);
    let (first_site, second_site) = (populate_site(&mut state, 0), populate_site(&mut state, 0));
    let robot = enroll_robot(&mut state, first_site);
    assert!(state.apply(Command::MoveRobot { robot, site: second_site, time: 99 }).is_err());
    state.apply(Command::MoveRobot { robot, site: second_site, time: 200 }).unwrap();
    state.apply(Command::RetireRobot { robot, time: 300 }).unwrap();
    let robot = state.robots.get(robot).unwrap();
    let windows = [(0, 99), (0, 100), (150, 250), (201, 300), (301, 400)];
    assert_eq!(windows.map(|(from, to)| robot.was_in_site(first_site, from, to)), [false, true, true, false, false]);
    assert_eq!(windows.map(|(from, to)| robot.was_in_site(second_site, from, to)), [false, false, true, true, false]);
    assert_eq!(state.shards.get_total_load(), 0);
}

#[test]
fn first_revocation_stands() {
    let mut state = create_state(3, 3);
    let site = populate_site(&mut state, 0);
    let robot = enroll_robot(&mut state, site);
    for time in [200, 150] {
        state.apply(Command::RevokeRobotKey { robot, key: None, time, reason: "stolen".into() }).unwrap();
    }
    state.apply(Command::AddRobotKey { robot, public_key: derive_key(0), time: 300 }).unwrap();
    let keys = &state.robots.get(robot).unwrap().keys;
    assert_eq!((keys.len(), keys[0].revocation.as_ref().unwrap().time), (1, 200));
}

#[test]
fn replacement_revokes_keys_that_are_rotated_meanwhile_and_can_be_repeated() {
    let mut state = create_state(3, 3);
    let site = populate_site(&mut state, 0);
    let robot = enroll_robot(&mut state, site);
    let rotate = |from, to| {
        let introduced_by = derive_key(from).get_id();
        Command::IntroduceRobotKey { robot, public_key: derive_key(to), introduced_by, time: 200 }
    };
    let replace = Command::ReplaceRobotKeys { robot, public_key: derive_key(10), time: 100 };
    for command in [rotate(0, 1), replace.clone(), rotate(1, 2), rotate(10, 11), replace] {
        state.apply(command).unwrap();
    }
    let valid_keys = state.robots.get(robot).unwrap().keys.iter().filter(|key| key.revocation.is_none());
    assert_eq!(Vec::from_iter(valid_keys.map(|key| key.public_key)), [10, 11].map(derive_key));
}

#[test]
fn finding_is_recorded_once_and_listed_for_both_robots() {
    let mut state = create_state(3, 3);
    let site = populate_site(&mut state, 0);
    let robots = [enroll_robot(&mut state, site), enroll_robot(&mut state, site)];
    let finding = |node| Finding {
        robot: Some(robots[0]),
        other_robot: Some(robots[1]),
        ..Finding::new(FindingKind::Mismatch, NodeId(node), 0, "detail".into())
    };
    for node in 1..=2 {
        state.apply(Command::ReportFinding(Box::new(finding(node)))).unwrap();
    }
    let annotation = Annotation { author: "alice".into(), time: 5, text: "known".into() };
    state.apply(Command::AnnotateFinding { finding: finding(1).get_id(), annotation: annotation.clone() }).unwrap();
    for robot in robots {
        let records: Vec<_> =
            state.findings.iter_robot(robot).map(|record| (&record.finding, &record.annotations)).collect();
        assert_eq!(records, [(&finding(1), &vec![annotation.clone()])]);
        let decoded: Findings = postcard::from_bytes(&postcard::to_stdvec(&state.findings).unwrap()).unwrap();
        for findings in [&state.findings, &decoded] {
            assert_eq!(Vec::from_iter(findings.iter_robot_kind(robot, FindingKind::Mismatch)), [&finding(1)]);
            assert!(!findings.is_robot_forked(robot));
        }
    }
}

#[test]
fn previous_replica_sets_stay_until_a_quorum_of_the_current_epoch_has_copied() {
    let mut state = create_state(5, 5);
    populate_site(&mut state, 1);
    let shard = ShardId(1);
    let get_shard = |state: &ControlState| state.shards.get(shard).unwrap().clone();
    let mut epochs = Vec::new();
    for replicas in [[1, 2, 4], [1, 4, 5]] {
        let expected_epoch = get_shard(&state).epoch;
        let command = Command::SetShardReplicas { shard, expected_epoch, replicas: replicas.map(NodeId) };
        state.apply(command.clone()).unwrap();
        assert!(state.apply(command).is_err());
        epochs.push(state.version);
        state.apply(Command::ShardCopied { shard, epoch: state.version, node: NodeId(1) }).unwrap();
    }
    for (epoch, node) in [(epochs[0], 4), (epochs[1], 1), (epochs[1], 3)] {
        state.apply(Command::ShardCopied { shard, epoch, node: NodeId(node) }).unwrap();
        assert_eq!(get_shard(&state).previous.len(), 2);
    }
    assert!(set_status(&mut state, NodeId(3), NodeStatus::Removed).is_err());
    state.apply(Command::ShardCopied { shard, epoch: epochs[1], node: NodeId(5) }).unwrap();
    assert!(get_shard(&state).previous.is_empty() && !get_shard(&state).is_fully_copied());
    set_status(&mut state, NodeId(3), NodeStatus::Removed).unwrap();
    assert!(set_status(&mut state, NodeId(3), NodeStatus::Active).is_err());
}

#[test]
fn refuses_an_encoded_table_that_declares_more_entries_than_it_has() {
    let declared_length = postcard::to_stdvec(&(1_u64 << 56)).unwrap();
    assert!(postcard::from_bytes::<Sites>(&declared_length).is_err());
    assert!(postcard::from_bytes::<Holds>(&declared_length).is_err());
}

#[test]
fn lists_exactly_the_sites_that_a_command_changes() {
    let mut state = create_state(3, 3);
    let sites = [300, 300, 300].map(|robot_count| populate_site(&mut state, robot_count));
    let robot = state.robots.iter_site(sites[0]).nth(150).unwrap().id;
    let finding = Finding { robot: Some(robot), ..Finding::new(FindingKind::Fork, NodeId(1), 0, String::new()) };
    let update = SiteUpdate { clock_error_bound_ns: Some(1), ..SiteUpdate::new(sites[2]) };
    for (command, expected) in [
        (Command::SetNodeDown { node: NodeId(1), down_since: Some(0) }, &sites[..0]),
        (Command::EnrollRobot(build_enrollment(sites[1], 900)), &sites[1..2]),
        (Command::UpdateSite(update), &sites[2..]),
        (Command::RegisterChain { robot, chain: ChainId([1; 32]), time: 0 }, &sites[..1]),
        (Command::MoveRobot { robot, site: sites[1], time: 200 }, &sites[..2]),
        (Command::ReportFinding(Box::new(finding)), &sites[..2]),
    ] {
        let earlier = state.clone();
        state.apply(command).unwrap();
        assert_eq!(Vec::from_iter(state.list_changed_sites(&earlier)), expected);
        let decoded: ControlState = postcard::from_bytes(&postcard::to_stdvec(&state).unwrap()).unwrap();
        assert_eq!(Vec::from_iter(decoded.list_changed_sites(&earlier)), expected);
    }
}
