//! Eras, positions and gaps.

use std::collections::BTreeSet;

use cbb_control_state::*;
use cbb_format::{Finding, FindingKind, NodeId, SiteId};
use proptest::prelude::*;

use crate::fixtures::*;

fn apply(state: &mut ControlState, command: LineageCommand) {
    state.apply(Command::Lineage(command)).unwrap();
}

/// Applies an election, and the start and the check of the leader's era.
fn elect_leader(state: &mut ControlState, nonce: u64, is_inherited: bool) {
    state.end_era();
    state.version += 1;
    apply(state, LineageCommand::StartEra { nonce });
    apply(state, LineageCommand::CheckEra { era: state.lineage.get_current_era().unwrap(), is_inherited });
}

fn create_cluster() -> (ControlState, SiteId) {
    let mut state = create_state(3, 3);
    elect_leader(&mut state, 0, false);
    let site = populate_site(&mut state, 1);
    (state, site)
}

/// Returns two histories that continue one snapshot. The first has enrolled a robot.
fn create_fork() -> (ControlState, ControlState, SiteId) {
    let (mut lost, site) = create_cluster();
    let mut state = lost.clone();
    enroll_robot(&mut lost, site);
    elect_leader(&mut state, 1, false);
    (lost, state, site)
}

fn report_position(state: &mut ControlState, position: Position) {
    let (position, cause) = (Box::new(position), GapCause::Robot("cart".into()));
    apply(state, LineageCommand::ReportPosition { position, cause, node: NodeId(1), time: 500 });
}

fn accept_gap(state: &mut ControlState, id: u32, time: i64) {
    let acceptance = GapAcceptance { actor: "alice".into(), reason: "the disks are destroyed".into(), time };
    apply(state, LineageCommand::AcceptGap { id, acceptance });
}

fn list_states(state: &ControlState) -> Vec<GapState> {
    state.list_gaps().iter().map(|gap| gap.state).collect()
}

fn restore(backup: &ControlState, id: u64) -> ControlState {
    let mut state = backup.clone();
    state.mark_restored(Restoration { id, time: 900, backup_version: state.version, backup_time: 300 }).unwrap();
    state.version += RESTORE_GAP;
    elect_leader(&mut state, id, false);
    state
}

#[test]
fn lost_position_opens_a_gap_that_its_merge_closes() {
    let (mut lost, mut state, site) = create_fork();
    let earlier_disk = lost.clone();
    enroll_robot(&mut lost, site);
    // The version alone would not show the loss.
    populate_site(&mut state, 3);
    assert!(state.version > lost.version && !state.contains_history(&lost));
    (0..2).for_each(|_| report_position(&mut state, lost.get_position()));
    assert_eq!((list_states(&state), state.findings.len()), (vec![GapState::Open], 1));
    assert!(state.check_deletion().unwrap_err().to_string().contains("a robot has seen"));

    state.apply(earlier_disk.create_merge_history_command(None)).unwrap();
    assert_eq!(list_states(&state), [GapState::Open]);
    state.apply(lost.create_merge_history_command(None)).unwrap();
    assert_eq!((list_states(&state), state.check_deletion()), (vec![GapState::Closed], Ok(())));
    assert!(state.contains_history(&lost));
    assert_eq!(state.findings.get_by_index(0).unwrap().annotations.len(), 1);
}

#[test]
fn accepted_gap_covers_its_period_and_its_late_witnesses_but_no_later_rollback() {
    let (mut lost, mut state, site) = create_fork();
    report_position(&mut state, lost.get_position());
    accept_gap(&mut state, 1, 1000);
    elect_leader(&mut lost, 2, true);
    report_position(&mut state, lost.get_position());
    assert_eq!((list_states(&state), state.check_deletion()), (vec![GapState::Accepted], Ok(())));
    assert_eq!([1000, 1001].map(|from| state.list_overlapping_gaps(from, 2000).len()), [1, 0]);

    let mut later = state.clone();
    enroll_robot(&mut later, site);
    elect_leader(&mut state, 3, false);
    report_position(&mut state, later.get_position());
    assert_eq!(list_states(&state), [GapState::Accepted, GapState::Open]);
    assert_eq!(state.find_open_gap().unwrap().from, 1000);
}

#[test]
fn gap_of_a_backdated_enrolment_starts_with_that_service() {
    let (mut lost, mut state, site) = create_fork();
    let time = -86_400_000_000_000;
    lost.apply(Command::EnrollRobot(Enrollment { time, ..build_enrollment(site, 9) })).unwrap();
    report_position(&mut state, lost.get_position());
    assert_eq!(state.find_open_gap().unwrap().from, time);
}

#[test]
fn histories_assign_different_ids_after_a_rollback() {
    let (mut lost, mut state, _) = create_fork();
    let [lost_ids, ids] = [&mut lost, &mut state].map(|state| {
        let site = populate_site(state, 2);
        let robots = state.robots.iter().filter(|robot| robot.get_site() == Some(site));
        BTreeSet::from_iter(robots.flat_map(|robot| [site.0, robot.id.0, robot.shard.0]))
    });
    assert!(!ids.is_empty() && ids.is_disjoint(&lost_ids), "{ids:?} {lost_ids:?}");
}

#[test]
fn restore_without_an_archive_has_a_gap_until_all_disks_but_one_are_merged() {
    let (backup, site) = create_cluster();
    let mut lost = backup.clone();
    enroll_robot(&mut lost, site);
    let mut state = restore(&backup, 7);
    state.apply(lost.create_merge_history_command(Some(NodeId(1)))).unwrap();
    state.apply(Command::CompleteRestoration { time: 800 }).unwrap();
    let gap = state.list_gaps().remove(0);
    assert_eq!((gap.state, gap.from, gap.to), (GapState::Accepted, 300, Some(800)));
    assert_eq!(state.findings.find_latest(FindingKind::RecorderLoss).unwrap().detail, gap.describe());

    // Neither another restore of the backup nor the restored cluster itself knows that period.
    for other in [restore(&backup, 8), state.clone()] {
        state.apply(other.create_merge_history_command(Some(NodeId(2)))).unwrap();
        assert_eq!(list_states(&state), [GapState::Accepted]);
    }
    state.apply(lost.create_merge_history_command(Some(NodeId(2)))).unwrap();
    assert_eq!(list_states(&state), [GapState::Closed]);
}

#[test]
fn restore_with_an_archive_has_a_gap_only_for_a_lost_change() {
    let (mut backup, site) = create_cluster();
    backup.apply(Command::AdoptArchive { id: 1 }).unwrap();
    let (mut lost, mut state) = (backup.clone(), restore(&backup, 7));
    state.apply(Command::CompleteRestoration { time: 800 }).unwrap();
    assert_eq!(list_states(&state), []);
    elect_leader(&mut lost, 1, true);
    report_position(&mut state, lost.get_position());
    assert!(!state.list_gaps()[0].affects_registry && state.findings.is_empty());
    enroll_robot(&mut lost, site);
    report_position(&mut state, lost.get_position());
    assert!(state.list_gaps()[0].affects_registry && state.findings.len() == 1);
    assert_eq!(list_states(&state), [GapState::Accepted]);
}

#[test]
fn rollback_that_format_version_2_recorded_is_an_open_gap_until_a_restore() {
    let mut state = create_state(3, 3);
    state.apply(Command::RecordRollback).unwrap();
    assert!(state.apply(Command::CreateSite(NewSite::new("plant".to_owned()))).is_err());
    assert_eq!(list_states(&state), [GapState::Open]);
    elect_leader(&mut state, 1, false);
    assert_eq!((list_states(&state), state.find_open_gap().unwrap().from), (vec![GapState::Open], i64::MIN));
    assert_eq!(restore(&state, 7).find_open_gap(), None);
}

#[test]
fn rollback_that_format_version_2_recorded_closes_with_a_disk_that_reserved_the_archived_number() {
    let (mut state, mut lost) = (create_state(3, 3), create_state(3, 3));
    let detail = "the nodes' data directories were rolled back".to_owned();
    let finding = Finding { discriminator: 2, ..Finding::new(FindingKind::RecorderLoss, NodeId(1), 0, detail) };
    state.apply(Command::Atomic(vec![Command::RecordRollback, Command::ReportFinding(Box::new(finding))])).unwrap();
    elect_leader(&mut state, 1, false);
    for expected in [GapState::Open, GapState::Closed] {
        lost.apply(Command::ReserveArchiveNumber).unwrap();
        state.apply(lost.create_merge_history_command(None)).unwrap();
        assert_eq!((list_states(&state), state.findings.len()), (vec![expected], 1));
    }
}

#[test]
fn refusal_opens_one_gap_and_only_after_a_start_of_the_majority() {
    let refuse = |state: &mut ControlState, discriminator| {
        let witness = "insurer".to_owned();
        apply(state, LineageCommand::ReportRefusal { discriminator, witness, node: NodeId(1), time: 500 });
        state.find_open_gap().is_some()
    };
    let (mut state, _) = create_cluster();
    elect_leader(&mut state, 1, true);
    assert!(!refuse(&mut state, 1));
    elect_leader(&mut state, 2, false);
    assert!(refuse(&mut state, 2));
    accept_gap(&mut state, 1, 1000);
    elect_leader(&mut state, 3, false);
    assert!(!refuse(&mut state, 2));
}

proptest! {
    /// The oracle is the set of robots, which each history enrols under names of its own.
    #[test]
    fn position_opens_a_gap_if_a_robot_is_lost_and_never_without_a_rollback(
        steps in prop::collection::vec((0..5, any::<prop::sample::Index>()), 1..40),
    ) {
        let list_names = |state: &ControlState| BTreeSet::from_iter(state.robots.iter().map(|robot| robot.name.clone()));
        let (mut state, site) = create_cluster();
        let (mut snapshots, mut was_rolled_back) = (vec![state.clone()], false);
        for (index, (kind, choice)) in (100..).zip(steps) {
            match kind {
                0 | 1 => drop(state.apply(Command::EnrollRobot(build_enrollment(site, index))).unwrap()),
                2 | 3 => elect_leader(&mut state, index, kind == 2),
                _ => {
                    (state, was_rolled_back) = (choice.get(&snapshots).clone(), true);
                    elect_leader(&mut state, index, false);
                }
            }
            snapshots.push(state.clone());
        }
        for witness in snapshots {
            let mut state = state.clone();
            report_position(&mut state, witness.get_position());
            let (has_gap, lacks_robot) = (state.find_open_gap().is_some(), !list_names(&witness).is_subset(&list_names(&state)));
            prop_assert!(has_gap || !lacks_robot);
 prop_assert!(was_rolled_back || !has_gap);
            prop_assert_eq!(lacks_robot, !state.contains_mark(&witness.get_position().last_change));
        }
    }
}

#[test]
fn state_of_an_earlier_release_has_a_position_before_its_first_era() {
    let state = crate::fixtures::create_state(3, 3);
    assert!(!state.lineage.has_eras());
    assert_eq!(state.get_position().head, state.get_head());
}
