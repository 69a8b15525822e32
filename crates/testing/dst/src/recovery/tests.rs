//! Shows that each check of a recovery run finds a defect, on a fixed schedule without ordinary faults.

use std::time::Duration;

use cbb_format::{FindingKind, NANOSECONDS_PER_SECOND, SequenceRange, StoredRecord, StreamKey, Summary};

use super::driver::{Driver, RetentionRule};
use super::finish_run;
use crate::administration::AdminRequestKind;
use crate::fleet::EVENT_TYPES;
use crate::investigator::Defect;
use crate::question::{Question, Route};
use crate::run::{Outcome, Variant, run_schedule};
use crate::simulation::{Setup, Simulation};
use crate::truth::{START_TIME, format_robot_name};

/// Applies retention around a hold, and then rolls all nodes back to before an enrolment and two revocations.
async fn run_fixed_schedule(simulation: &mut Simulation) {
    let mut driver = Driver::new(simulation, false);
    (driver.load.fault_probability, driver.load.question_probability) = (0.0, 0.002);
    driver.prepare_admin_requests().await;
    driver.retention_rule = Some(RetentionRule { event_type: Some(EVENT_TYPES[0]), max_age_seconds: 1 });
    driver.run_load(Duration::from_secs(5)).await;
    driver.apply_retention().await.unwrap();
    let now = driver.get_time();
    driver.hold_window(now - NANOSECONDS_PER_SECOND / 2..=now, "case".into()).await.unwrap();
    driver.run_load(Duration::from_secs(4)).await;
    driver.apply_retention().await.unwrap();
    let (lost_since, nodes) = (driver.get_time(), 0..driver.simulation.world.servers.len());
    let images = nodes.clone().map(|node| (node, driver.get_server(node).take_image(0))).collect();
    driver.enroll_new_robot().await.unwrap();
    driver.revoke_robot(0).await.unwrap();
    driver.run_load(Duration::from_secs(3)).await;
    driver.revoke_token().await.unwrap();
    let question = Question::new(Route::QueryInParts, START_TIME + 1..=driver.get_time());
    let check_answer = driver.simulation.investigator.clone().check_answer(question.clone());
    driver.run_load_during(Duration::from_secs(5), check_answer).await;
    driver.install_images(images, lost_since);
    nodes.for_each(|node| driver.get_server(node).switch_on());
    driver.run_load(Duration::from_secs(5)).await;
    let check_answer = driver.simulation.investigator.clone().check_answer(question);
    driver.run_load_during(Duration::from_secs(5), check_answer).await;
    finish_run(driver).await;
}

fn run_with_defect(defect: Option<Defect>) -> Outcome {
    let setup =
        Setup { has_archive: true, has_witness: true, has_other_site: true, late_robot_count: 1, ..Setup::default() };
    run_schedule(1, Variant { defect, ..Variant::default() }, setup, run_fixed_schedule)
}

#[test]
fn recovers_everything_after_a_rollback_of_all_nodes() {
    let outcome = run_with_defect(None);
    assert_eq!(outcome.violations, [""; 0]);
    let counters = [
        "lost acts in a gap",
        "imported entries",
        "events that must stay expired",
        "held events past their age",
        "witnessed final exports",
    ];
    counters.into_iter().for_each(|name| assert!(outcome.counts[name] > 0, "the run has no {name}"));
}

/// Rolls all nodes back by `duration` of recording, and runs until the cluster has reported the loss of robot 0.
async fn lose_entries(driver: &mut Driver<'_>, duration: Duration) {
    let (lost_since, nodes) = (driver.get_time(), 0..driver.simulation.world.servers.len());
    let images = nodes.clone().map(|node| (node, driver.get_server(node).take_image(0))).collect();
    driver.run_load(duration).await;
    driver.apply_retention().await;
    driver.install_images(images, lost_since);
    nodes.for_each(|node| driver.get_server(node).switch_on());
    let find_loss = async |driver: &mut Driver<'_>| {
        let state = driver.get_server(0).get_node().ok_or("node 1 has not started")?.control.get_state();
        let mut findings = state.findings.iter_robot(state.robots.get_by_name("robot-0").unwrap().id);
        let has_loss = findings.any(|record| record.finding.kind == FindingKind::RecorderLoss);
        has_loss.then_some(()).ok_or("robot-0 has no recorder_loss finding".to_owned())
    };
    driver.run_load_until(find_loss).await;
}

/// Runs `schedule` without ordinary faults and without an archive, and then imports every disk.
fn run_with_imports(schedule: impl AsyncFnOnce(&mut Driver<'_>) + Send + 'static) -> Outcome {
    let setup = Setup { has_witness: true, has_other_site: true, ..Setup::default() };
    run_schedule(1, Variant::default(), setup, async move |simulation| {
        let mut driver = Driver::new(simulation, false);
        (driver.load.fault_probability, driver.load.question_probability) = (0.0, 0.002);
        driver.run_load(Duration::from_secs(2)).await;
        schedule(&mut driver).await;
        finish_run(driver).await;
    })
}

#[test]
fn forked_robot_has_no_recorder_loss_after_its_longer_branch_is_imported() {
    let outcome = run_with_imports(async |driver| {
        let image = driver.simulation.world.robots[0].machine.disk.copy_after_power_loss(0);
        driver.run_load(Duration::from_secs(2)).await;
        driver.simulation.world.robots[0].restore_image(image).unwrap();
        driver.simulation.world.robots[0].boot();
        driver.run_load(Duration::from_secs(4)).await;
        lose_entries(driver, Duration::from_secs(4)).await;
    });
    assert_eq!(outcome.violations, [""; 0]);
    assert!(outcome.counts["fork spans"] > 0);
}

/// The restored log lists the sequences of the deleted branch as logged, and the import does not bring that branch.
#[test]
fn branch_at_the_sequences_of_a_deleted_one_is_witnessed() {
    let outcome = run_with_imports(async |driver| {
        driver.retention_rule = Some(RetentionRule { event_type: None, max_age_seconds: 1 });
        let image = driver.simulation.world.robots[0].machine.disk.copy_after_power_loss(0);
        lose_entries(driver, Duration::from_secs(14)).await;
        driver.simulation.world.robots[0].restore_image(image).unwrap();
        driver.simulation.world.robots[0].boot();
        driver.run_load(Duration::from_secs(10)).await;
    });
    assert_eq!(outcome.violations, [""; 0]);
    assert_eq!(outcome.counts["restores"], 1);
}

#[test]
fn robot_whose_key_has_an_earlier_name_in_the_current_history_uploads_only_after_the_import() {
    let setup = Setup { has_other_site: true, late_robot_count: 2, ..Setup::default() };
    let outcome = run_schedule(1, Variant::default(), setup, async |simulation| {
        let mut driver = Driver::new(simulation, false);
        (driver.load.fault_probability, driver.load.question_probability) = (0.0, 0.002);
        driver.run_load(Duration::from_secs(2)).await;
        let (lost_since, nodes) = (driver.get_time(), 0..driver.simulation.world.servers.len());
        let images = nodes.clone().map(|node| (node, driver.get_server(node).take_image(0))).collect();
        let robot = driver.find_unused_robot().unwrap();
        driver.enroll_new_robot().await.unwrap();
        driver.run_load(Duration::from_secs(4)).await;

        let (rollback_time, first_images) = (driver.get_time(), driver.install_images(images, lost_since));
        nodes.clone().for_each(|node| driver.get_server(node).switch_on());
        driver.run_load(Duration::from_secs(8)).await;
        driver.accept_gaps().await;
        driver.enroll_again(robot, 1).await.unwrap();
        driver.run_load(Duration::from_secs(4)).await;

        driver.install_images(first_images, rollback_time);
        nodes.for_each(|node| driver.get_server(node).switch_on());
        // A seal registers an unknown chain after 8 s.
        driver.run_load(Duration::from_secs(15)).await;
        let state = driver.get_server(0).get_node().unwrap().control.get_state();
        assert_eq!(state.robots.get_by_name(&format_robot_name(robot)).unwrap().chains.len(), 1);
        finish_run(driver).await;
    });
    assert_eq!(outcome.violations, [""; 0]);
    assert_eq!(outcome.counts["reused keys"], 1);
}

#[test]
fn entries_that_expired_on_an_imported_disk_are_no_recorder_loss() {
    let outcome = run_with_imports(async |driver| {
        driver.retention_rule = Some(RetentionRule { event_type: None, max_age_seconds: 1 });
        lose_entries(driver, Duration::from_secs(10)).await;
    });
    assert_eq!(outcome.violations, [""; 0]);
    assert!(outcome.counts["events that must stay expired"] > 0);
}

#[test]
fn hold_names_the_robots_whose_expired_payloads_are_not_imported_yet() {
    let outcome = run_with_imports(async |driver| {
        driver.retention_rule = Some(RetentionRule { event_type: Some(EVENT_TYPES[0]), max_age_seconds: 1 });
        let window = driver.get_time()..=driver.get_time() + NANOSECONDS_PER_SECOND;
        driver.run_load(Duration::from_secs(6)).await;
        driver.apply_retention().await.unwrap();
        driver.run_load(Duration::from_secs(1)).await;
        let (backup_time, backup) = (driver.get_time(), driver.take_backup().await.unwrap());
        let nodes = Vec::from_iter(0..driver.simulation.world.servers.len());
        driver.restore_cluster(&backup, backup_time, &nodes, &[]).await;
        let create_hold = async |driver: &mut Driver<'_>| {
            let name = format!("case-{}", driver.get_time());
            driver.hold_window(window.clone(), name).await.ok_or("no hold was created".to_owned())
        };
        driver.run_load_until(create_hold).await;
        let kind = driver.lock_truth().administration.admin_requests.last().unwrap().kind.clone();
        assert!(
            matches!(&kind, AdminRequestKind::Hold { expired_robots, .. } if expired_robots.contains("robot-0")),
            "{kind:?}"
        );
    });
    assert_eq!(outcome.violations, [""; 0]);
}

/// The revoked robot stays `not_sealed` in the window of the hold, so only its retirement ends the hold's wait.
#[test]
fn imported_expiries_are_taken_over_once_a_revoked_robot_of_a_hold_is_retired() {
    let outcome = run_with_imports(async |driver| {
        driver.retention_rule = Some(RetentionRule { event_type: Some(EVENT_TYPES[0]), max_age_seconds: 1 });
        driver.revoke_robot(1).await.unwrap();
        lose_entries(driver, Duration::from_secs(6)).await;
        let window = driver.get_time() - NANOSECONDS_PER_SECOND..=driver.get_time();
        let create_hold = async |driver: &mut Driver<'_>| {
            driver.accept_gaps().await;
            let name = format!("case-{}", driver.get_time());
            driver.hold_window(window.clone(), name).await.ok_or("no hold was created".to_owned())
        };
        driver.run_load_until(create_hold).await;
    });
    assert_eq!(outcome.violations, [""; 0]);
    assert!(outcome.counts["retirements for a hold"] > 0);
}

/// The replicas hold the tombstones, and no query reads them until the replicas have recovered.
#[test]
fn hold_during_the_recovery_of_its_replicas_names_the_expired_robots_or_fails() {
    let schedule = async |simulation: &mut Simulation| {
        let mut driver = Driver::new(simulation, false);
        (driver.load.fault_probability, driver.load.question_probability) = (0.0, 0.0);
        driver.retention_rule = Some(RetentionRule { event_type: None, max_age_seconds: 1 });
        driver.run_load(Duration::from_secs(3)).await;
        let window = driver.get_time()..=driver.get_time() + NANOSECONDS_PER_SECOND;
        driver.run_load(Duration::from_secs(6)).await;
        driver.apply_retention().await.unwrap();
        driver.run_load(Duration::from_secs(1)).await;
        let (backup_time, backup) = (driver.get_time(), driver.take_backup().await.unwrap());
        driver.restore_cluster(&backup, backup_time, &[2], &[]).await;
        for index in 0..12 {
            if driver.hold_window(window.clone(), format!("case-{index}")).await.is_some() {
                let kind = driver.lock_truth().administration.admin_requests.last().unwrap().kind.clone();
                let AdminRequestKind::Hold { expired_robots, .. } = kind else { unreachable!("it is a hold") };
                if (0..3).any(|robot| !expired_robots.contains(&format_robot_name(robot))) {
                    driver.simulation.report_violation(format!("hold {index} names only {expired_robots:?}"));
                }
            }
            driver.run_load(Duration::from_millis(150)).await;
        }
    };
    for outcome in crate::map_in_parallel(0..6, |seed| {
        run_schedule(seed, Variant::default(), Setup { has_archive: seed % 2 == 0, ..Setup::default() }, schedule)
    }) {
        assert_eq!(outcome.violations, [""; 0], "seed={}", outcome.seed);
        assert!(outcome.counts["holds"] > 0, "seed={}", outcome.seed);
    }
}

/// A rolled-back cluster can split a shard, and give its recorder robot the id that a robot has in the restored state.
#[test]
fn recorder_chain_under_the_id_of_a_robot_leaves_that_robot_complete() {
    let outcome = run_with_imports(async |driver| {
        let node = driver.get_server(0).get_node().unwrap();
        let robot = node.control.get_state().robots.get_by_name("robot-0").unwrap().clone();
        let token = node.replica.save_recorder_entry(robot.shard, "cbb.test", &[]).await.unwrap();
        let streams =
            driver.simulation.world.servers.iter().filter_map(|server| server.get_node()).flat_map(|node| {
                node.store.list_all_streams().into_iter().map(move |stream| (node.clone(), stream.key))
            });
        let (holder, key) = streams.into_iter().find(|(_, key)| key.chain == token.chain).unwrap();
        let records = holder.store.read_records(&key, SequenceRange::ALL, usize::MAX).await.unwrap().records;
        let change_robot = |record: StoredRecord| {
            let summary = Summary { stream: StreamKey { robot: robot.id, ..key }, ..record.get_summary().clone() };
            record.replace_summary(summary)
        };
        node.replica.save_records(records.into_iter().map(change_robot).collect()).await.unwrap();
        driver.run_load(Duration::from_secs(2)).await;
    });
    assert_eq!(outcome.violations, [""; 0]);
}

#[test]
fn finds_each_injected_defect_of_a_recovery() {
    let cases = [
        (Defect::SkippedImports, "lacks the acknowledged"),
        (Defect::HiddenLoss, "P1: the stranded"),
        (Defect::UnmarkedEvents, "is not marked"),
        (Defect::AcceptedTokens, "accepts a token"),
        (Defect::MissingHolds, "lacks AdminRequest { kind: Hold"),
        (Defect::MissingGaps, "and reports []"),
        (Defect::RevivedPayloads, "retention: the expired"),
        (Defect::IgnoredHolds, "is_held=true"),
        (Defect::MissingCosignatures, "does not verify with the witness"),
    ];
    let results = crate::map_in_parallel(cases, |(defect, _)| run_with_defect(Some(defect)).violations);
    for ((defect, cause), violations) in cases.into_iter().zip(results) {
        assert!(violations.iter().any(|violation| violation.contains(cause)), "{defect:?} gave {violations:?}");
    }
}
