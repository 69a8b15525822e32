//! Retention of the entry that shows a cited entry to be lost in a restart.

use super::*;
use crate::ingest::raw_robot::{RawRobot, upload_ranges};

#[tokio::test]
async fn citation_stays_lost_tail_after_the_later_boot_has_expired() {
    let cluster = TestCluster::start_with(3, NO_ARCHIVE).await;
    let (mut cart, mut tug) = (RawRobot::enroll(&cluster, "cart").await, RawRobot::enroll(&cluster, "tug").await);
    let mut crashed = cart.clone();
    crashed.record_events(3, "lost");
    tug.record_citation(crashed.get_citation(5));
    let boot = cbb_format::system::SystemEvent::Boot { last_sealed_sequence: 2 };
    cart.record(boot.get_type(), &boot.encode(), |header| header.boot += 1);
    cart.record_events(3, "a");
    // An entry of a later boot is in another leaf of the log.
    let boot = cbb_format::system::SystemEvent::Boot { last_sealed_sequence: 6 };
    cart.record(boot.get_type(), &boot.encode(), |header| (header.boot, header.monotonic_time) = (header.boot + 1, 0));
    cart.record_events(2, "b");
    upload_ranges(&cart, &[(2, 2), (3, 6), (7, 9)]).await;
    advance_clocks(&cluster, 2).await;
    upload_ranges(&tug, &[(2, 3)]).await;
    let has_finding = async || list_finding_kinds(&cluster).await.contains(&"lost_tail".into()).then_some(());
    wait_until("the lost tail is reported", has_finding).await;

    cluster.run("retention set --other-types --max-age 1d").await.assert_success();
    assert!(run_job(&cluster, "retention apply", "deleted_entries").await > 0);
    let answer =
        run_query(&cluster, "--site plant --robot tug --from 2000-01-01T00:00:00Z --to 2100-01-01T00:00:00Z").await;
    assert_eq!(crate::robot_session::list_events(&answer)[0]["citations"][0]["status"], "lost_tail");
}

#[tokio::test]
async fn lost_entry_has_one_finding_however_often_it_is_cited() {
    const CITATION_COUNT: u64 = 40;
    let cluster = TestCluster::start_with(3, NO_ARCHIVE).await;
    let (mut cart, mut tug) = (RawRobot::enroll(&cluster, "cart").await, RawRobot::enroll(&cluster, "tug").await);
    let mut crashed = cart.clone();
    crashed.record_events(3, "lost");
    (0..CITATION_COUNT).for_each(|index| tug.record_citation(crashed.get_citation(4 + index % 2)));
    let boot = cbb_format::system::SystemEvent::Boot { last_sealed_sequence: 2 };
    cart.record(boot.get_type(), &boot.encode(), |header| header.boot += 1);
    cart.record_events(3, "a");
    // The finding about this citation is the last one, since the others of its robot are checked before it.
    let mut mismatched = cart.get_citation(5);
    mismatched.token.hlc += 1;
    upload_ranges(&cart, &[(2, 2), (3, 6)]).await;
    upload_ranges(&tug, &[(2, 2 + CITATION_COUNT)]).await;
    let wait_for_finding = async |kind: &str| {
        wait_until(kind, async || list_finding_kinds(&cluster).await.contains(&kind.into()).then_some(())).await
    };
    wait_for_finding("lost_tail").await;
    tug.record_citation(mismatched);
    upload_ranges(&tug, &[(3 + CITATION_COUNT, 3 + CITATION_COUNT)]).await;
    wait_for_finding("mismatch").await;
    let findings = cluster.run("findings --format json").await.parse_json();
    let kinds = crate::harness::list_field(&findings["findings"], "kind");
    assert_eq!(kinds.iter().filter(|kind| **kind == "lost_tail").count(), 2, "{findings}");
}
