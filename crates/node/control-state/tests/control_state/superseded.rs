//! What a restored state takes over from a state that it has superseded.

use cbb_control_state::*;
use cbb_format::{ChainId, Finding, FindingKind, NodeId, RobotId, ShardId, SiteId};

use crate::fixtures::*;

fn restore_backup(backup: &ControlState) -> ControlState {
    let mut state = backup.clone();
    state.mark_restored(Restoration { id: 1, time: 0, backup_version: backup.version, backup_time: 0 }).unwrap();
    state
}

fn recover_changes(state: &mut ControlState, superseded: &ControlState) {
    for _ in 0..RECOVERY_PASS_COUNT {
        for command in state.list_recovery_commands(superseded) {
            state.apply(command).unwrap();
        }
    }
    assert!(state.list_recovery_commands(superseded).is_empty());
}

fn set_rule(state: &mut ControlState, types: &[&str], max_age_seconds: Option<u64>) {
    let change = RetentionChange { types: types.iter().map(|name| name.to_string()).collect(), max_age_seconds };
    state.apply(Command::Retention(RetentionCommand::ChangeRules(change))).unwrap();
}

#[test]
fn recovers_later_notes_on_a_finding_of_the_backup() {
    let mut old = create_state(3, 3);
    let finding = Finding::new(FindingKind::StorageDamage, NodeId(1), 0, "damage".into());
    let create_note = |text: &str| Command::AnnotateFinding {
        finding: finding.get_id(),
        annotation: Annotation { author: "alice".into(), time: 0, text: text.into() },
    };
    old.apply(Command::Atomic(vec![Command::ReportFinding(Box::new(finding.clone())), create_note("first")])).unwrap();
    let mut state = restore_backup(&old);
    old.apply(create_note("second")).unwrap();
    recover_changes(&mut state, &old);
    let notes = &state.findings.get(&finding.get_id()).unwrap().annotations;
    assert_eq!(Vec::from_iter(notes.iter().map(|note| &note.text)), ["first", "second"]);
}

#[test]
fn recovers_a_finding_and_its_note_beyond_the_quota() {
    let mut old = create_state(3, 3);
    let mut state = restore_backup(&old);
    let create_finding =
        |discriminator| Finding { discriminator, ..Finding::new(FindingKind::StorageDamage, NodeId(1), 0, "".into()) };
    for discriminator in 1..=MAX_FINDINGS_PER_ROBOT_AND_KIND {
        state.apply(Command::ReportFinding(Box::new(create_finding(discriminator)))).unwrap();
    }
    let (finding, annotation) =
        (create_finding(0).get_id(), Annotation { author: "a".into(), time: 0, text: "b".into() });
    old.apply(Command::ReportFinding(Box::new(create_finding(0)))).unwrap();
    old.apply(Command::AnnotateFinding { finding, annotation: annotation.clone() }).unwrap();
    recover_changes(&mut state, &old);
    assert_eq!(state.findings.get(&finding).unwrap().annotations, [annotation]);
}

#[test]
fn recovered_node_keys_verify_but_admit_no_member() {
    let mut old = create_state(3, 3);
    let (mut state, node, public_key) = (restore_backup(&old), NodeId(1), derive_key(1));
    let expected_key = old.nodes.get(node).unwrap().key.clone();
    old.apply(Command::AnnounceNodeKey { node, public_key, time: 1 }).unwrap();
    old.apply(Command::RotateNodeKey { node, public_key }).unwrap();
    let joined_node = add_node(&mut old, 0, Labels::new());
    recover_changes(&mut state, &old);
    let restored = state.nodes.get(node).unwrap();
    assert_eq!((&restored.key, &restored.next_key), (&expected_key, &None));
    assert_eq!(restored.former_keys, [NodeKey { public_key, since: 1 }]);
    assert_eq!(state.nodes.get(joined_node).unwrap().key, old.nodes.get(joined_node).unwrap().key);
    assert_eq!((state.nodes.count_members(), state.nodes.iter_members().count()), (3, 3));
}

#[test]
fn keeps_what_later_rules_keep_and_ignores_earlier_rules() {
    let mut old = create_state(3, 3);
    set_rule(&mut old, &["lidar", "image", "pose"], Some(100));
    let earlier = old.clone();
    set_rule(&mut old, &["lidar", "image", "pose"], Some(10));
    let mut state = restore_backup(&old);
    recover_changes(&mut state, &earlier);
    assert_eq!(state.retention.rules, old.retention.rules);

    set_rule(&mut old, &["lidar"], Some(50));
    set_rule(&mut old, &["image"], None);
    set_rule(&mut old, &["pose", "status"], Some(5));
    recover_changes(&mut state, &old);
    assert_eq!(state.retention.rules.type_max_ages, [("lidar".into(), 50), ("pose".into(), 10)].into());
}

#[test]
fn keeps_the_id_and_the_replicas_of_a_robot_beside_one_that_was_enrolled_again() {
    let mut old = create_state(3, 3);
    let site = populate_site(&mut old, 0);
    let mut state = restore_backup(&old);
    let [lost_id, recovered_id] = [(); 2].map(|()| enroll_robot(&mut old, site));
    let new_id = enroll_robot(&mut state, site);
    recover_changes(&mut state, &old);
    let find_id = |id| state.find_imported_robot(old.robots.get(id).unwrap()).unwrap().id;
    assert_eq!([lost_id, recovered_id].map(find_id), [new_id, recovered_id]);
    assert_eq!(
        state.get_robot_shard(recovered_id).unwrap().replicas,
        old.get_robot_shard(recovered_id).unwrap().replicas
    );
}

/// Returns the id, site, parent, load and robots of each shard.
fn describe_shards(state: &ControlState) -> Vec<impl PartialEq + std::fmt::Debug + use<>> {
    let list_robots = |shard| Vec::from_iter(state.robots.iter_shard(shard).map(|robot| robot.id));
    state.shards.iter().map(|shard| (shard.id, shard.site, shard.parent, shard.load, list_robots(shard.id))).collect()
}

#[test]
fn recovers_new_and_split_shards_from_disks_of_any_age_in_any_order() {
    let mut old = create_state(3, 3);
    let site = populate_site(&mut old, 4);
    let (restored, mut disks) = (restore_backup(&old), Vec::new());
    (0..4).for_each(|_| _ = enroll_robot(&mut old, site));
    for shard in [ShardId(1), ShardId(2)] {
        disks.push(old.clone());
        old.apply(Command::SplitShard { shard }).unwrap();
    }
    populate_site(&mut old, 2);
    disks.push(old.clone());
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let mut state = restored.clone();
        order.iter().for_each(|index| recover_changes(&mut state, &disks[*index]));
        assert_eq!(describe_shards(&state), describe_shards(&old), "order={order:?}");
    }
}

#[test]
fn recovered_split_reads_from_its_old_replicas_and_from_those_of_its_parent() {
    let mut old = create_state(6, 6);
    populate_site(&mut old, 2);
    let (mut state, shard) = (restore_backup(&old), ShardId(2));
    old.apply(Command::SplitShard { shard: ShardId(1) }).unwrap();
    let (expected_epoch, replicas) = (old.shards.get(shard).unwrap().epoch, [4, 5, 6].map(NodeId));
    old.apply(Command::SetShardReplicas { shard, expected_epoch, replicas }).unwrap();
    recover_changes(&mut state, &old);
    let [parent, child] = [ShardId(1), shard].map(|id| state.shards.get(id).unwrap());
    assert_eq!((child.replicas, &child.previous[..]), (parent.replicas, &[replicas, parent.replicas][..]));
    assert_eq!(child.copied_by, []);
}

#[test]
fn repeats_no_split_after_the_restoration_or_after_another_split() {
    let mut old = create_state(3, 3);
    populate_site(&mut old, 2);
    let (restored, split) = (restore_backup(&old), Command::SplitShard { shard: ShardId(1) });
    old.apply(split.clone()).unwrap();
    for change in [Command::CompleteRestoration { time: 1 }, split] {
        let (mut state, stale_commands) = (restored.clone(), restored.list_recovery_commands(&old));
        assert_eq!(stale_commands.len(), 1);
        state.apply(change).unwrap();
        let expected = describe_shards(&state);
        state.apply(Command::Atomic(stale_commands)).unwrap();
        recover_changes(&mut state, &old);
        assert_eq!(describe_shards(&state), expected);
    }
}

#[test]
fn robot_that_was_enrolled_again_takes_over_its_old_chains_keys_and_findings() {
    let mut old = create_state(3, 3);
    let [site, other_site] = [(); 2].map(|()| populate_site(&mut old, 0));
    let restored = restore_backup(&old);
    let create_enrollment = |site, chain_byte, key_index, time| {
        let (chain, public_key) = (Some(cbb_format::ChainId([chain_byte; 32])), derive_key(key_index));
        Command::EnrollRobot(Enrollment { chain, public_key, time, ..build_enrollment(site, 0) })
    };
    old.apply(create_enrollment(site, 1, 1, 10)).unwrap();
    let finding = Finding::new(FindingKind::Fork, NodeId(1), 0, "fork".into());
    let old_robot = old.robots.get_by_name("robot-0").unwrap().clone();
    old.apply(Command::ReportFinding(Box::new(Finding { robot: Some(old_robot.id), ..finding.clone() }))).unwrap();
    for (new_site, chain_byte, key_index, expected_chains, is_revoked) in
        [(site, 1, 2, &[1][..], false), (site, 2, 1, &[1, 2], false), (site, 2, 2, &[1, 2], true)]
    {
        let mut state = restored.clone();
        state.apply(create_enrollment(new_site, chain_byte, key_index, 20)).unwrap();
        recover_changes(&mut state, &old);
        let successor = state.find_imported_robot(&old_robot).unwrap();
        assert_eq!(Vec::from_iter(successor.chains.iter().map(|chain| chain.id.0[0])), expected_chains);
        assert_eq!(successor.get_key(derive_key(1).get_id()).unwrap().revocation.is_some(), is_revoked);
        assert_eq!(successor.get_key(derive_key(key_index).get_id()).unwrap().revocation, None);
        assert!(successor.was_in_site(site, 10, 10) && !successor.was_in_site(other_site, 10, 19));
        assert_eq!(successor.get_site(), Some(new_site));
        assert_eq!(state.robots.iter_site(site).count(), 1);
        assert!(state.findings.contains(&Finding { robot: Some(successor.id), ..finding.clone() }));
    }
}

/// Returns a state that was restored at time 15, and a superseded one with a robot at a fixed location of the first site.
fn create_states_with_lost_robot() -> (ControlState, ControlState, [SiteId; 2]) {
    let mut old = create_state(3, 3);
    let sites = [(); 2].map(|()| populate_site(&mut old, 0));
    let mut restored = restore_backup(&old);
    restored.apply(Command::CompleteRestoration { time: 15 }).unwrap();
    let robot = enroll_with_key(&mut old, sites[0], 0, 1, 10);
    let location = FixedLocation { since: 11, zone: "dock".into(), point: None };
    old.apply(Command::SetFixedLocation { robot, location }).unwrap();
    (restored, old, sites)
}

fn enroll_with_key(state: &mut ControlState, site: SiteId, name_index: u64, key_index: u64, time: i64) -> RobotId {
    let enrollment = Enrollment { public_key: derive_key(key_index), time, ..build_enrollment(site, name_index) };
    let name = enrollment.name.clone();
    state.apply(Command::EnrollRobot(enrollment)).unwrap();
    state.robots.get_by_name(&name).unwrap().id
}

#[test]
fn enrolment_in_another_site_becomes_a_move_that_ends_the_fixed_location_and_keeps_held_events() {
    let (restored, old, sites) = create_states_with_lost_robot();
    for (site, count) in [(sites[0], 1), (sites[1], 2)] {
        let mut state = restored.clone();
        let robot = enroll_with_key(&mut state, site, 0, 1, 20);
        let selection = HoldSelection { site, from: 12, to: 18, ..Default::default() };
        let (name, reason, created_by) = ("claim".to_owned(), String::new(), String::new());
        let hold = Hold { name, selection, reason, created_by, created_at: 21, released_at: None };
        state.apply(Command::Hold(HoldCommand::Create(Box::new(hold)))).unwrap();
        recover_changes(&mut state, &old);

        let site_history =
            state.robots.get(robot).unwrap().site_history.iter().map(|interval| (interval.site, interval.since));
        assert_eq!(Vec::from_iter(site_history), [(sites[0], 10), (sites[1], 20)][..count]);
        let locations =
            state.get_fixed_locations(robot).iter().map(|location| (location.since, location.zone.as_str()));
        assert_eq!(Vec::from_iter(locations), [(11, "dock"), (20, "")][..count]);
        let holds = state.holds.iter().map(|hold| (hold.selection.site, hold.selection.from, hold.selection.to));
        assert_eq!(Vec::from_iter(holds), sites.map(|site| (site, 12, 18))[..count]);
        assert_eq!(state.robots.count_enrolled(), 1);
    }
}

fn list_sites(robot: &Robot) -> Vec<(SiteId, i64)> {
    robot.site_history.iter().map(|interval| (interval.site, interval.since)).collect()
}

#[test]
fn robot_whose_name_or_key_is_taken_is_registered_beside_the_other_robot() {
    let (restored, old, [site, other_site]) = create_states_with_lost_robot();
    let old_robot = old.robots.get_by_name("robot-0").unwrap();
    let namesake = format!("robot-0~{}", &derive_key(1).get_id().to_string()[..12]);
    // The same name with another key, and the same key under another name, which is backdated in the last row.
    for (new_site, name_index, key_index, time, name, retired_at) in [
        (other_site, 0, 2, 20, &*namesake, None),
        (site, 1, 1, 20, "robot-0", Some(20)),
        (site, 1, 1, 5, "robot-0", Some(15)),
    ] {
        let mut state = restored.clone();
        let robot = enroll_with_key(&mut state, new_site, name_index, key_index, time);
        let expected_robot = state.robots.get(robot).cloned();
        recover_changes(&mut state, &old);
        let decoded: ControlState = postcard::from_bytes(&postcard::to_stdvec(&state).unwrap()).unwrap();
        for state in [state, decoded] {
            assert_eq!(state.robots.get_by_public_key(&derive_key(key_index)), expected_robot.as_ref());
            let imported = state.find_imported_robot(old_robot).unwrap();
            assert_eq!((&*imported.name, imported.get_genesis_name()), (name, "robot-0"));
            assert_eq!((list_sites(imported), imported.retired_at), (vec![(site, 10)], retired_at));
            assert_eq!(state.get_fixed_locations(imported.id), old.get_fixed_locations(old_robot.id));
        }
    }
}

#[test]
fn shared_key_moves_to_the_robot_whose_chain_is_sent_and_keeps_its_revocation() {
    let mut state = create_state(3, 3);
    let (site, key, chain) = (populate_site(&mut state, 0), derive_key(1).get_id(), ChainId([7; 32]));
    let mut other = state.clone();
    let earlier = enroll_with_key(&mut state, site, 0, 1, 10);
    let robot = enroll_with_key(&mut other, site, 1, 1, 20);
    other.apply(Command::RegisterChain { robot, chain, time: 20 }).unwrap();
    recover_changes(&mut state, &other);
    let robot = state.robots.get_by_name("robot-1").unwrap().id;
    assert_eq!(state.robots.get_by_key_id(key).unwrap().id, earlier);
    assert_eq!(state.robots.find_key_sharer(earlier, &chain), Some((robot, key)));
    assert_eq!(state.robots.find_key_sharer(robot, &chain), None);

    state.apply(Command::RevokeRobotKey { robot: earlier, key: None, time: 30, reason: "stolen".into() }).unwrap();
    state.apply(Command::TransferRobotKey { robot, key }).unwrap();
    recover_changes(&mut state, &other);
    let decoded: ControlState = postcard::from_bytes(&postcard::to_stdvec(&state).unwrap()).unwrap();
    for state in [&state, &decoded] {
        let owner = state.robots.get_by_key_id(key).unwrap();
        assert_eq!((owner.id, owner.keys[0].added_at), (robot, 20));
        assert_eq!(owner.keys[0].revocation.as_ref().unwrap().time, 30);
    }
    state.apply(Command::RetireRobot { robot, time: 40 }).unwrap();
    assert_eq!(
        state.robots.find_key_sharer(earlier, &chain),
        Some((robot, key)),
        "a retired robot's backlog is accepted"
    );
}

#[test]
fn backdated_enrolment_takes_no_event_from_the_site_of_the_lost_history() {
    let (restored, old, [site, other_site]) = create_states_with_lost_robot();
    let sites = [(other_site, 5), (site, 10), (other_site, 15)];
    for (time, expected_sites) in [(12, &sites[1..]), (5, &sites)] {
        let mut state = restored.clone();
        let robot = enroll_with_key(&mut state, other_site, 0, 1, time);
        recover_changes(&mut state, &old);
        assert_eq!(list_sites(state.robots.get(robot).unwrap()), expected_sites);
    }
}

#[test]
fn two_histories_that_gave_one_id_to_two_robots_keep_both_with_their_moves_and_revocations() {
    let mut state = create_state(3, 3);
    let sites = [(); 3].map(|()| populate_site(&mut state, 0));
    let robot = enroll_with_key(&mut state, sites[0], 0, 1, 10);
    let mut other = state.clone();
    assert_eq!(enroll_with_key(&mut other, sites[0], 1, 2, 20), enroll_with_key(&mut state, sites[0], 2, 3, 30));
    other.apply(Command::MoveRobot { robot, site: sites[1], time: 21 }).unwrap();
    other.apply(Command::RevokeRobotKey { robot, key: None, time: 22, reason: "stolen".into() }).unwrap();
    state.apply(Command::MoveRobot { robot, site: sites[2], time: 31 }).unwrap();
    recover_changes(&mut state, &other);

    for (name, key_index) in [("robot-1", 2), ("robot-2", 3)] {
        assert_eq!(state.robots.get_by_public_key(&derive_key(key_index)).unwrap().name, name);
    }
    let robot = state.robots.get(robot).unwrap();
    assert_eq!(list_sites(robot), [(sites[0], 10), (sites[1], 21), (sites[2], 31)]);
    assert_eq!(robot.keys[0].revocation.as_ref().unwrap().time, 22);
}

#[test]
fn first_revocation_of_two_histories_holds_with_its_heads() {
    let mut common = create_state(3, 3);
    let site = populate_site(&mut common, 0);
    let robot = enroll_with_key(&mut common, site, 0, 1, 10);
    let chain = cbb_format::ChainId([7; 32]);
    let create_head = |sequence| cbb_format::system::ChainHead { chain, sequence, hash: cbb_format::Hash::ZERO };
    let [first, second] = [(20, 5), (30, 9)].map(|(time, sequence)| {
        let mut state = common.clone();
        let head = RevocationHead { head: create_head(sequence), revoked_at: time };
        state.apply(Command::AddRevocationHeads(vec![head])).unwrap();
        state.apply(Command::RevokeRobotKey { robot, key: None, time, reason: "stolen".into() }).unwrap();
        state
    });
    for (mut state, other) in [(first.clone(), &second), (second.clone(), &first)] {
        recover_changes(&mut state, other);
        assert_eq!(state.robots.get(robot).unwrap().keys[0].revocation.as_ref().unwrap().time, 20);
        assert_eq!(state.revocation_heads.list_preceding(&chain, 20), [create_head(5)]);
    }
}

#[test]
fn import_withdraws_the_placeholder_of_an_earlier_release() {
    let (mut state, old, [site, other_site]) = create_states_with_lost_robot();
    let old_robot = old.robots.get_by_name("robot-0").unwrap();
    enroll_with_key(&mut state, other_site, 0, 2, 20);
    let (name, site_history) = (format!("cbb.unrecovered-{}.robot-0", old_robot.id), old_robot.site_history.clone());
    state.apply(Command::AddPlaceholderRobot { name, site_history, retired_at: None }).unwrap();
    recover_changes(&mut state, &old);
    let robots = state.robots.iter_site(site).filter(|robot| robot.was_in_site(site, 1, i64::MAX));
    assert_eq!(Vec::from_iter(robots), [state.find_imported_robot(old_robot).unwrap()]);
}

#[test]
fn lost_replicas_are_awaited_until_no_write_quorum_is_missing() {
    let mut state = create_state(3, 3);
    populate_site(&mut state, 2);
    let mut apply_change = |command| {
        state.apply(command).unwrap();
        Vec::from_iter(state.imports.iter().map(|(_, import)| (import.lost_nodes.len(), import.robots.len())))
    };
    for (node, expected) in [(1, &[][..]), (2, &[(2, 2)]), (3, &[(3, 2)])] {
        let (node, time) = (NodeId(node), 10);
        apply_change(Command::SetNodeStatus { node, status: NodeStatus::Lost, time, actor: "alice".into() });
        assert_eq!(apply_change(Command::Import(ImportCommand::AwaitLostReplicas { node, time })), expected);
    }
    assert_eq!(apply_change(Command::Import(ImportCommand::ResolveRobot { robot: "robot-0".into() })), [(3, 1)]);
    // The first disk is newer than the loss.
    for (node, since, expected) in [(1, 11, &[(3, 1)][..]), (1, 9, &[(2, 1)]), (1, 9, &[(2, 1)]), (2, 9, &[])] {
        let owner = DiskOwner { node: NodeId(node), since };
        assert_eq!(apply_change(Command::Import(ImportCommand::ResolveDisk(owner))), expected);
    }
}

fn declare_lost(state: &mut ControlState, node: NodeId) {
    let change = Command::SetNodeStatus { node, status: NodeStatus::Lost, time: 10, actor: "alice".into() };
    let import = Command::Import(ImportCommand::AwaitLostReplicas { node, time: 10 });
    state.apply(Command::Atomic(vec![change, import])).unwrap();
}

fn list_awaited_nodes(state: &ControlState) -> Vec<Vec<u32>> {
    state.imports.iter().map(|(_, import)| import.lost_nodes.iter().map(|node| node.0).collect()).collect()
}

#[test]
fn third_loss_keeps_the_old_disk_of_a_reactivated_node_awaited() {
    let mut state = create_state(3, 3);
    populate_site(&mut state, 1);
    (1..=2).for_each(|node| declare_lost(&mut state, NodeId(node)));
    let (node, status) = (NodeId(1), NodeStatus::Active);
    state.apply(Command::SetNodeStatus { node, status, time: 20, actor: "alice".into() }).unwrap();
    declare_lost(&mut state, NodeId(3));
    assert_eq!(list_awaited_nodes(&state), [[1, 2, 3]]);
}

#[test]
fn robot_that_a_restoration_recovers_after_the_declarations_awaits_its_lost_replicas() {
    let mut old = create_state(3, 3);
    let mut state = restore_backup(&old);
    populate_site(&mut old, 1);
    (1..=2).for_each(|node| declare_lost(&mut state, NodeId(node)));
    recover_changes(&mut state, &old);
    state.apply(Command::CompleteRestoration { time: 20 }).unwrap();
    assert_eq!(list_awaited_nodes(&state), [[1, 2]]);
}

#[test]
fn first_era_awaits_the_replicas_that_an_earlier_release_has_declared_lost() {
    let mut state = create_state(3, 3);
    populate_site(&mut state, 1);
    for node in [NodeId(1), NodeId(2)] {
        state
            .apply(Command::SetNodeStatus { node, status: NodeStatus::Lost, time: 10, actor: "alice".into() })
            .unwrap();
    }
    assert!(list_awaited_nodes(&state).is_empty());
    state.apply(Command::Lineage(LineageCommand::StartEra { nonce: 1 })).unwrap();
    assert_eq!(list_awaited_nodes(&state), [[1, 2]]);
}

#[test]
fn other_history_is_awaited_until_two_of_its_disks_are_imported() {
    let mut state = create_state(3, 3);
    populate_site(&mut state, 1);
    let [mut other, ancestor] = [state.clone(), state.clone()];
    for (state, nonce) in [(&mut state, 1), (&mut other, 2)] {
        state.apply(Command::Lineage(LineageCommand::StartEra { nonce })).unwrap();
    }
    assert!(state.list_history_imports(&ancestor, 10).is_empty());
    let fork_era = state.find_fork_era(&other).unwrap();
    let await_disks = Command::Atomic(state.list_history_imports(&other, 10));
    let resolve_disk = |node| Command::Import(ImportCommand::ResolveHistoryDisk { fork_era, node: NodeId(node) });
    let own_disk = DiskOwner { node: NodeId(1), since: 0 };
    for (command, expected) in [
        (await_disks.clone(), &[vec![1, 2, 3]][..]),
        (Command::Import(ImportCommand::ResolveDisk(own_disk)), &[vec![1, 2, 3]]),
        (resolve_disk(1), &[vec![2, 3]]),
        (await_disks.clone(), &[vec![2, 3]]),
        (resolve_disk(2), &[]),
        (await_disks, &[]),
    ] {
        state.apply(command).unwrap();
        assert_eq!(list_awaited_nodes(&state), expected);
    }
}

#[test]
fn hold_whose_name_was_reused_is_recovered_under_another_name() {
    let create_hold = |state: &mut ControlState, site, from, created_at| {
        let selection = HoldSelection { site, from, to: 9, ..Default::default() };
        let (name, reason, created_by) = ("claim".to_owned(), String::new(), String::new());
        let hold = Hold { name, selection, reason, created_by, created_at, released_at: None };
        state.apply(Command::Hold(HoldCommand::Create(Box::new(hold)))).unwrap();
    };
    let copy = ("cbb.restore-20.claim", 1);
    for (from, created_at, released_at, expected_holds) in [
        (5, 10, None, &[copy, ("claim", 5)][..]),
        (5, 30, Some(40), &[copy]),
        (1, 10, Some(15), &[copy]),
        // The same hold, and a repetition of it.
        (1, 20, Some(19), &[]),
        (1, 30, None, &[("claim", 1)]),
        (1, 30, Some(40), &[]),
    ] {
        let mut old = create_state(3, 3);
        let site = populate_site(&mut old, 0);
        let mut state = restore_backup(&old);
        create_hold(&mut old, site, 1, 20);
        create_hold(&mut state, site, from, created_at);
        if let Some(time) = released_at {
            state.apply(Command::Hold(HoldCommand::Release { name: "claim".into(), time })).unwrap();
        }
        recover_changes(&mut state, &old);
        let holds = state.holds.iter().filter(|hold| hold.released_at.is_none());
        let holds = Vec::from_iter(holds.map(|hold| (hold.name.as_str(), hold.selection.from)));
        assert_eq!(holds, expected_holds, "from={from} created_at={created_at} released_at={released_at:?}");
    }
}

#[test]
fn recovers_the_expiry_set_or_defers_it_while_a_later_hold_is_active() {
    use cbb_expiry::{ExpiredRanges, ExpiryChange, TypeSelection};
    for has_later_hold in [false, true] {
        let mut old = create_state(3, 3);
        let site = populate_site(&mut old, 0);
        let mut state = restore_backup(&old);
        let types = TypeSelection { named_types: [("lidar".into(), true)].into(), other_types: None }.into();
        let sequences = vec![cbb_format::SequenceRange::new(1, 9)].into();
        let ranges = ExpiredRanges { types, sequences, received_before: 10, clocks: Default::default() };
        let change = ExpiryChange::Expire { chain: Default::default(), ranges, has_branches: false };
        old.apply(Command::Atomic(create_expiry_commands(None, &[change]))).unwrap();
        if has_later_hold {
            let selection = HoldSelection { site, from: 1, to: 9, ..Default::default() };
            let (name, reason, created_by) = ("claim".to_owned(), String::new(), String::new());
            let hold = Hold { name, selection, reason, created_by, created_at: 20, released_at: None };
            state.apply(Command::Hold(HoldCommand::Create(Box::new(hold)))).unwrap();
        }
        recover_changes(&mut state, &old);
        assert_eq!(state.expiry_set.list_missing_changes(&old.expiry_set).len(), usize::from(has_later_hold));
        assert_eq!(state.imports.deferred_expiries.iter_chains(&HoldTimes::new()).count(), usize::from(has_later_hold));
        let chain_set = state.select_read_expiries(Default::default());
        for set in [&chain_set, &std::sync::Arc::new(state).include_deferred_expiries().expiry_set] {
            assert_eq!(set.list_missing_changes(&old.expiry_set), []);
        }
    }
}
