//! Findings with and without a majority.

use std::sync::atomic::Ordering;

use cbb_control_state::{Command, FINDING_COUNT_SOFT_LIMIT, MAX_FINDINGS_PER_ROBOT_AND_KIND};
use cbb_format::{Finding, FindingKind, NodeId, RobotId, SequenceRange};

use crate::cluster::*;

fn build_finding(kind: FindingKind, robot: u32, discriminator: u64) -> Finding {
    Finding { robot: Some(RobotId(robot)), discriminator, ..Finding::new(kind, NodeId(1), 0, "detail".into()) }
}

#[tokio::test(start_paused = true)]
async fn finding_without_a_majority_is_durable_listed_and_recorded_later() {
    let mut cluster = Cluster::start(5, 1).await;
    (3..=5).for_each(|id| cluster.crash_node(id));
    let finding = build_finding(FindingKind::Fork, 7, 0);
    cluster.get_control(1).report_finding(finding.clone()).await.unwrap();
    cluster.restart_node(1);
    sleep_seconds(3).await;
    let list = cluster.get_control(2).list_findings(Some(RobotId(7))).await;
    assert_eq!((list.pending, list.recorded.len()), (vec![finding.clone()], 0));
    assert_eq!(list.unreachable_nodes, [NodeId(3), NodeId(4), NodeId(5)]);
    assert!(cluster.get_control(2).list_findings(Some(RobotId(8))).await.pending.is_empty());

    cluster.get_control(2).report_finding(Finding { reported_by: NodeId(2), ..finding }).await.unwrap();
    (3..=5).for_each(|id| cluster.start_node(id));
    sleep_seconds(15).await;
    let list = cluster.get_control(5).list_findings(None).await;
    assert_eq!((list.pending.len(), list.recorded.len(), list.unreachable_nodes.len()), (0, 1, 0));
    assert!(cluster.iter_controls().all(|control| control.get_status().pending_finding_count == 0));
}

#[tokio::test(start_paused = true)]
async fn reports_of_one_fork_are_one_finding_in_every_order() {
    let build_report = |(sequence, blames_robot)| Finding {
        sequences: Some(SequenceRange::new(sequence, sequence)),
        blames_robot,
        evidence: vec![sequence as u8].into(),
        ..build_finding(FindingKind::Fork, 7, Finding::REVISABLE)
    };
    let reports = [(9, true), (8, true), (5, false)].map(build_report);
    let expected = Finding { sequences: Some(SequenceRange::new(5, 8)), ..reports[1].clone() };
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        // Without a delay, a report reaches an outbox whose earlier report is still being proposed.
        for (nodes, delay_s) in [([1, 1, 1], 0), ([1, 2, 3], 0), ([1, 2, 3], 3)] {
            let cluster = Cluster::start(3, 3).await;
            for (node, index) in nodes.into_iter().zip(order) {
                cluster.get_control(node).report_finding(reports[index].clone()).await.unwrap();
                sleep_seconds(delay_s).await;
                let list = cluster.get_control(1).list_findings(None).await;
                assert_eq!(list.pending.len() + list.recorded.len(), 1, "order={order:?}");
            }
            sleep_seconds(5).await;
            let list = cluster.get_control(1).list_findings(Some(RobotId(7))).await;
            assert_eq!(
                Vec::from_iter(list.recorded.iter().map(|record| &record.finding)),
                [&expected],
                "order={order:?}"
            );
            assert!(cluster.iter_controls().all(|control| control.get_status().pending_finding_count == 0));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn stale_node_reports_that_its_findings_are_incomplete() {
    let cluster = Cluster::start(3, 3).await;
    let [leader, stale, _] = cluster.get_roles();
    cluster.disks[&stale].lock_faults().fail_sync = true;
    cluster.get_control(leader).report_finding(build_finding(FindingKind::Gap, 7, 0)).await.unwrap();
    sleep_seconds(5).await;
    let list = cluster.get_control(leader).list_findings(None).await;
    assert_eq!((list.recorded.len(), list.unreachable_nodes.len()), (1, 0));
    let list = cluster.get_control(stale).list_findings(None).await;
    assert_eq!((list.recorded.len(), list.pending.len(), list.unreachable_nodes.len()), (0, 1, 2));
}

#[tokio::test(start_paused = true)]
async fn flood_of_one_kind_hides_no_other_finding() {
    let cluster = Cluster::start(3, 2).await;
    let control = cluster.get_control(1);
    for discriminator in 0..MAX_FINDINGS_PER_ROBOT_AND_KIND + 50 {
        control.report_finding(build_finding(FindingKind::InvalidSegment, 7, discriminator)).await.unwrap();
    }
    control.report_finding(build_finding(FindingKind::Fork, 7, 0)).await.unwrap();
    control.report_finding(build_finding(FindingKind::InvalidSegment, 8, 0)).await.unwrap();
    sleep_seconds(2).await;
    assert_eq!(cluster.assert_convergence().await.findings.len() as u64, MAX_FINDINGS_PER_ROBOT_AND_KIND + 2);
    assert_eq!(control.get_stats().findings_suppressed.load(Ordering::Relaxed), 50);
}

#[tokio::test(start_paused = true)]
async fn finding_without_a_majority_survives_the_disk_of_its_reporter() {
    for is_isolated_at_first in [false, true] {
        let mut cluster = Cluster::start(5, 1).await;
        (3..=5).for_each(|id| cluster.crash_node(id));
        if is_isolated_at_first {
            cluster.isolate_node(1);
        }
        sleep_seconds(5).await;
        let result = cluster.get_control(1).report_finding(build_finding(FindingKind::Fork, 7, 0)).await;
        assert_eq!(result.is_err(), is_isolated_at_first, "{result:?}");
        if is_isolated_at_first {
            cluster.heal_network();
            sleep_seconds(5).await;
        }
        cluster.restart_with_disk(1, Default::default());
        (3..=5).for_each(|id| cluster.start_node(id));
        sleep_seconds(15).await;
        let list = cluster.get_control(5).list_findings(None).await;
        assert_eq!(list.recorded.len(), 1, "is_isolated_at_first={is_isolated_at_first}: {list:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn finding_survives_a_reporter_that_is_destroyed_before_its_proposal() {
    for role_index in 0..2 {
        let mut cluster = Cluster::start(3, 3).await;
        let reporter = cluster.get_roles()[role_index];
        cluster.get_control(reporter).report_finding(build_finding(FindingKind::ChainRestart, 7, 0)).await.unwrap();
        cluster.restart_with_disk(reporter, Default::default());
        sleep_seconds(15).await;
        assert_eq!(cluster.assert_convergence().await.findings.len(), 1, "role_index={role_index}");
    }
}

#[tokio::test(start_paused = true)]
async fn full_table_of_findings_still_records_each_gap() {
    let cluster = Cluster::start(1, 2).await;
    let control = cluster.get_control(1);
    for robot in 100..100 + (FINDING_COUNT_SOFT_LIMIT / 1000) as u32 {
        let findings = (0..1000).map(|discriminator| build_finding(FindingKind::InvalidSegment, robot, discriminator));
        let commands = findings.map(|finding| Command::ReportFinding(Box::new(finding)));
        control.propose(Command::Atomic(commands.collect())).await.unwrap();
    }
    for (kind, expected_count) in [(FindingKind::Gap, 3), (FindingKind::InvalidSegment, 1)] {
        for discriminator in 0..3 {
            control.report_finding(build_finding(kind, 7, discriminator)).await.unwrap();
        }
        sleep_seconds(2).await;
        let state = control.get_state();
        let findings = state.findings.iter_robot(RobotId(7)).filter(|record| record.finding.kind == kind);
        assert_eq!(findings.count(), expected_count, "{kind:?}");
    }
    let limits = Vec::from_iter(control.get_state().findings.list_kinds_at_limit(Some(RobotId(7))));
    assert_eq!(limits, [(FindingKind::InvalidSegment, 1)]);
}
