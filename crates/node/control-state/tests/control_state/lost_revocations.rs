//! What a state takes over from the archived state of a lost history, before any import.

use cbb_control_state::*;
use cbb_format::{Hash, NodeId, RobotId};

use crate::fixtures::*;

const REVOCATION_TIME: i64 = 1000;

/// Returns two histories that continue `state`.
fn fork_state(state: &ControlState) -> [ControlState; 2] {
    [1, 2].map(|nonce| {
        let mut state = state.clone();
        state.apply(Command::Lineage(LineageCommand::StartEra { nonce })).unwrap();
        state
    })
}

fn apply_protections(state: &mut ControlState, lost: &ControlState) {
    for command in state.list_protection_commands(lost) {
        state.apply(command).unwrap();
    }
    assert!(state.list_protection_commands(lost).is_empty());
}

fn create_token(state: &mut ControlState, name: &str, created_by: &str, created_at: i64) -> Hash {
    let token = AccessToken {
        digest: Hash([state.access.tokens.len() as u8; 32]),
        name: name.to_owned(),
        grant: Grant::Api { role: Role::Administrator, sites: Default::default() },
        created_by: created_by.to_owned(),
        created_at,
        expires_at: i64::MAX,
        revoked_at: None,
        used_by: None,
    };
    let digest = token.digest;
    state.apply(Command::Access(AccessCommand::CreateTokens { tokens: vec![token], time: created_at })).unwrap();
    digest
}

fn list_valid_tokens(state: &ControlState) -> Vec<&str> {
    state.access.tokens.values().filter(|token| token.revoked_at.is_none()).map(|token| token.name.as_str()).collect()
}

#[test]
fn lost_revocation_ends_the_tokens_that_were_issued_after_it() {
    let mut common = create_state(3, 3);
    let digest = create_token(&mut common, "former", "root", 0);
    create_token(&mut common, "earlier", "former", 1);
    let [mut state, mut lost] = fork_state(&common);
    lost.apply(Command::Access(AccessCommand::RevokeToken { digest, time: REVOCATION_TIME })).unwrap();
    for (name, created_by) in [("child", "former"), ("grandchild", "child"), ("unrelated", "earlier")] {
        create_token(&mut state, name, created_by, REVOCATION_TIME + 1);
    }
    let delayed_commands = state.list_protection_commands(&lost);
    apply_protections(&mut state, &lost);
    assert_eq!(list_valid_tokens(&state), ["earlier", "unrelated"]);

    // A successor of the same name issues tokens again, also if a second node repeats the commands.
    create_token(&mut state, "later", "former", REVOCATION_TIME + 2);
    state.apply(Command::Atomic(delayed_commands)).unwrap();
    assert_eq!(list_valid_tokens(&state), ["earlier", "unrelated", "later"]);
}

#[test]
fn lost_removal_ends_the_tokens_that_the_key_of_the_node_has_issued() {
    let [mut state, mut lost] = fork_state(&create_state(3, 3));
    set_status(&mut lost, NodeId(3), NodeStatus::Removed).unwrap();
    create_token(&mut state, "rescue", "node:node-1", 1);
    create_token(&mut state, "stolen", "node:node-3", 1);
    apply_protections(&mut state, &lost);
    assert_eq!(list_valid_tokens(&state), ["rescue"]);
    assert_eq!(Vec::from_iter(state.list_revoked_members(&lost).iter().map(|node| node.id)), [NodeId(3)]);

    for node in [NodeId(1), NodeId(2)] {
        let public_key = derive_key(node.0.into());
        lost.apply(Command::AnnounceNodeKey { node, public_key, time: 1 }).unwrap();
        lost.apply(Command::RotateNodeKey { node, public_key }).unwrap();
    }
    assert!(state.list_revoked_members(&lost).is_empty(), "no key would be left for the recovery");
}

#[test]
fn lost_revocation_ends_the_key_of_a_robot_and_its_successors_but_no_replacement() {
    let mut common = create_state(3, 3);
    let site = populate_site(&mut common, 0);
    let [rotated, replaced, unrevoked] = [(); 3].map(|()| enroll_robot(&mut common, site));
    let [mut state, mut lost] = fork_state(&common);
    for robot in [rotated, replaced] {
        lost.apply(Command::RevokeRobotKey { robot, key: None, time: REVOCATION_TIME, reason: "stolen".into() })
            .unwrap();
    }
    let selection = HoldSelection { site, ..HoldSelection::default() };
    let (name, reason, created_by) = ("claim".to_owned(), String::new(), "alice".to_owned());
    let hold = Hold { name, selection, reason, created_by, created_at: 1, released_at: None };
    lost.apply(Command::Hold(HoldCommand::Create(Box::new(hold)))).unwrap();
    let time = REVOCATION_TIME + 1;
    state.apply(Command::AddRobotKey { robot: rotated, public_key: derive_key(10), time }).unwrap();
    state.apply(Command::AddRobotKey { robot: rotated, public_key: derive_key(11), time: time + 1 }).unwrap();
    state.apply(Command::ReplaceRobotKeys { robot: replaced, public_key: derive_key(12), time }).unwrap();
    apply_protections(&mut state, &lost);

    let list_validity = |robot: RobotId| {
        Vec::from_iter(state.robots.get(robot).unwrap().keys.iter().map(|key| key.revocation.is_none()))
    };
    assert_eq!([rotated, replaced, unrevoked].map(list_validity), [vec![false; 3], vec![false, true], vec![true]]);
    assert!(state.holds.get("claim").is_some());
}
