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
