//! What a restored state takes over from a state that it has superseded.

use cbb_control_state::*;
use cbb_format::{Finding, FindingKind, NodeId};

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
fn names_a_robot_whose_name_was_enrolled_again() {
    let mut old = create_state(3, 3);
    let site = populate_site(&mut old, 0);
    let mut state = restore_backup(&old);
    let [lost_id, recovered_id] = [(); 2].map(|()| enroll_robot(&mut old, site));
    enroll_robot(&mut state, site);
    recover_changes(&mut state, &old);
    assert_eq!(Vec::from_iter(state.list_unrecovered_robots(&old).iter().map(|robot| robot.id)), [lost_id]);
    assert_eq!(
        state.get_robot_shard(recovered_id).unwrap().replicas,
        old.get_robot_shard(recovered_id).unwrap().replicas
    );
}
