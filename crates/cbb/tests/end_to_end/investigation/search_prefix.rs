//! A search with a limit lists a prefix of the search without one, or names the robot that it cannot order.

use cbb_format::system::SystemEvent;
use serde_json::json;

use super::*;
use crate::harness::{list_field, wait_until};
use crate::ingest::raw_robot::{FIRST_EVENT, RawRobot, upload_ranges};

async fn run_search(cluster: &TestCluster, options: &str) -> Value {
    cluster.run(&format!("search {options} --timeout 3600 --format json")).await.parse_json()
}

/// Returns `ROBOT:SEQUENCE` for each listed event.
fn list_references(found: &Value) -> Vec<String> {
    let describe = |event: &Value| format!("{}:{}", event["robot"].as_str().unwrap(), event["sequence"]);
    found["events"].as_array().unwrap().iter().map(describe).collect()
}

fn list_unordered_robots(found: &Value) -> Vec<&str> {
    let rows = found["possibly_incomplete"].as_array().unwrap().iter();
    rows.filter(|row| row["reason"] == "time_unknown").map(|row| row["robot"].as_str().unwrap()).collect()
}

/// Saves `event_count` ticks in the first boot of `robot`, without an anchor. Their `hlc` starts at `min_hlc` or later.
async fn upload_unanchored_boot(robot: &mut RawRobot, event_count: u64, min_hlc: u64) {
    for _ in 0..event_count {
        robot.record("tick", b"", |header| {
            header.monotonic_time += 1000;
            header.hlc = header.hlc.max(min_hlc);
        });
    }
    upload_ranges(robot, &[(2, FIRST_EVENT + event_count - 1)]).await;
}

/// Saves 400 events between anchors whose round trips take up to 0.4 s, and resends some with other boundaries.
async fn upload_slowly_anchored_boot(mut robot: RawRobot) {
    let (mut connection, mut first_time) = (robot.connect(0).await, 0);
    robot.record("tick", b"", |header| first_time = header.monotonic_time + 1_000_000_000);
    let clock = std::time::Instant::now();
    let read_clock = || first_time + clock.elapsed().as_nanos() as u64;
    for request_delay in [400_000_000, 300_000_000, 0, 200_000_000] {
        let fetch_anchor = async || connection.fetch_anchor(read_clock() - request_delay).await;
        let mut anchor = wait_until("the node issues a time", fetch_anchor).await;
        anchor.reply_monotonic_time = read_clock();
        let anchor = SystemEvent::Anchor(anchor);
        robot.record(anchor.get_type(), &anchor.encode(), |header| header.monotonic_time = read_clock());
        for index in 0..100 {
            robot.record(["stop", "tick"][(index % 5).min(1)], b"", |header| header.monotonic_time = read_clock());
        }
    }
    upload_ranges(&robot, &[(2, 150), (151, 300)]).await;
    upload_ranges(&robot, &[(200, 407)]).await;
}

#[tokio::test]
async fn limited_search_is_a_prefix_of_the_unlimited_one() {
    let cluster = start_with_robots("", &["cart", "lift"]).await;
    let (start, mut unanchored) = (Timestamp::now(), RawRobot::enroll(&cluster, "unanchored").await);
    let slow = RawRobot::enroll(&cluster, "slow").await;
    let events = Vec::from_iter((0..600).map(|index| json!({"type": if index % 3 == 0 { "stop" } else { "tick" }})));
    tokio::join!(
        record_with(&cluster, "cart", "", &events),
        record_with(&cluster, "lift", "", &events),
        upload_slowly_anchored_boot(slow)
    );
    let middle = Timestamp::now();
    record_with(&cluster, "cart", "", &events[..30]).await;
    upload_unanchored_boot(&mut unanchored, 300, 0).await;
    let whole_range = close_window(&cluster, start, &["cart", "lift"]).await;
    for selection in [
        whole_range.clone(),
        format!("{whole_range} --type tick --robot cart --robot unanchored"),
        format!("{whole_range} --type stop"),
        format!("--site plant --from {start} --to {middle} --robot cart --robot lift --robot slow"),
    ] {
        for order in ["", "--newest-first"] {
            let unlimited = run_search(&cluster, &format!("{selection} {order} --limit 10000")).await;
            let expected = list_references(&unlimited);
            assert!(expected.len() > 400, "{selection}");
            for limit in [1, 2, 9, 40, 350] {
                let options = format!("{selection} {order} --limit {limit}");
                let found = run_search(&cluster, &options).await;
                assert_eq!(list_references(&found), expected[..limit], "{options}");
                assert_eq!(found["truncated"], true, "{options}");
                assert_eq!(found["possibly_incomplete"], unlimited["possibly_incomplete"], "{options}");
            }
        }
    }
}

#[tokio::test]
async fn large_unanchored_boot_displaces_no_match_or_is_named() {
    let cluster = start_with_robots("", &["cart"]).await;
    let (mut early, mut late) = (RawRobot::enroll(&cluster, "early").await, RawRobot::enroll(&cluster, "late").await);
    // An anchor raises the `hlc` of the later entries to the present time.
    wait_until("cart has recorded an anchor", async || {
        record_with(&cluster, "cart", "", &[]).await;
        list_references(&run_search(&cluster, "--type cbb.anchor --include-system").await).pop()
    })
    .await;
    record_with(&cluster, "cart", "", &vec![json!({"type": "tick"}); 3]).await;
    upload_unanchored_boot(&mut early, 40_000, 0).await;
    upload_unanchored_boot(&mut late, 20_000, u64::try_from(Timestamp::now().as_nanosecond()).unwrap()).await;
    let search = "--type tick --newest-first --limit 1";

    let found = run_search(&cluster, &format!("{search} --robot cart --robot early")).await;
    assert_eq!(list_field(&found["events"], "robot"), ["cart"]);
    assert_eq!(list_unordered_robots(&found), [""; 0]);
    let found = run_search(&cluster, &format!("{search} --robot late")).await;
    assert_eq!((list_references(&found), list_unordered_robots(&found)), (vec!["late:20002".into()], vec![]));
    // Whether the last matches of `late` follow those of `cart` depends on its first match, which is no candidate.
    let found = run_search(&cluster, &format!("{search} --robot cart --robot late")).await;
    assert_eq!((list_unordered_robots(&found), &found["incomplete"]), (vec!["late"], &json!(true)));
}

/// An anchor with a round trip of 0.1 s that several robots record, so that their intervals are comparable.
struct SharedAnchor(cbb_format::system::Anchor);

impl SharedAnchor {
    /// Fetches one whose beacon is after `time`, through the last enrolled `robot`. Returns once its bounds are in the past.
    async fn fetch_after(robot: &RawRobot, time: Timestamp) -> Self {
        let (mut connection, mut reply_monotonic_time) = (robot.connect(0).await, 0);
        robot.clone().record("", b"", |header| reply_monotonic_time = header.monotonic_time + 5_000_000_000);
        let mut wait_for_anchor = async |time: i64| {
            let request_time = reply_monotonic_time - 100_000_000;
            let fetch_anchor = async || {
                connection.fetch_anchor(request_time).await.filter(|anchor| anchor.beacon.issued.earliest > time)
            };
            wait_until("a beacon is late enough", fetch_anchor).await
        };
        let anchor = wait_for_anchor(time.as_nanosecond().try_into().unwrap()).await;
        wait_for_anchor(anchor.node_time.latest + 200_000_000).await;
        Self(cbb_format::system::Anchor { reply_monotonic_time, ..anchor })
    }

    fn record_earlier_tick(&self, robot: &mut RawRobot, age_ms: u64, min_hlc: u64) {
        robot.record("tick", b"", |header| {
            header.monotonic_time = self.0.reply_monotonic_time - age_ms * 1_000_000;
            header.hlc = header.hlc.max(min_hlc);
        });
    }

    /// Records the anchor after the `event_count` events of `robot`, and saves them.
    async fn upload_boot(&self, robot: &mut RawRobot, event_count: u64) {
        let anchor = SystemEvent::Anchor(self.0);
        robot.record(anchor.get_type(), &anchor.encode(), |header| header.monotonic_time = self.0.reply_monotonic_time);
        upload_ranges(robot, &[(2, FIRST_EVENT + event_count)]).await;
    }
}

#[tokio::test]
async fn citation_of_an_omitted_match_does_not_reorder_the_last_matches() {
    let cluster = TestCluster::start().await;
    let mut lagging = RawRobot::enroll(&cluster, "lagging").await;
    let (mut cited, mut citing) =
        (RawRobot::enroll(&cluster, "cited").await, RawRobot::enroll(&cluster, "citing").await);
    let now = Timestamp::now();
    let hlc = u64::try_from(now.as_nanosecond()).unwrap();
    let anchor = SharedAnchor::fetch_after(&citing, now + jiff::SignedDuration::from_secs(4)).await;
    anchor.record_earlier_tick(&mut cited, 3500, hlc);
    (0..200).for_each(|_| anchor.record_earlier_tick(&mut citing, 2000, hlc + 10));
    anchor.record_earlier_tick(&mut citing, 500, 0);
    citing.record_citation(cited.get_citation(FIRST_EVENT));
    anchor.record_earlier_tick(&mut lagging, 490, 0);
    for (robot, event_count) in [(&mut cited, 1), (&mut citing, 202), (&mut lagging, 1)] {
        anchor.upload_boot(robot, event_count).await;
    }
    for limit in [1, 2, 1000] {
        let found = run_search(&cluster, &format!("--newest-first --limit {limit}")).await;
        assert_eq!(list_references(&found)[0], "lagging:3", "limit={limit}");
    }
}

#[tokio::test]
async fn early_unanchored_match_is_first_however_many_matches_it_overlaps() {
    let cluster = TestCluster::start().await;
    let mut unanchored = RawRobot::enroll(&cluster, "unanchored").await;
    let mut carts = [RawRobot::enroll(&cluster, "cart").await, RawRobot::enroll(&cluster, "lift").await];
    let now = Timestamp::now();
    let anchor = SharedAnchor::fetch_after(&carts[1], now + jiff::SignedDuration::from_secs(2)).await;
    for cart in &mut carts {
        (0..20_000).for_each(|index| anchor.record_earlier_tick(cart, 2000 - index / 20, now.as_nanosecond() as u64));
        anchor.upload_boot(cart, 20_000).await;
    }
    upload_unanchored_boot(&mut unanchored, 1, 0).await;
    let found = run_search(&cluster, "--type tick --limit 1").await;
    assert_eq!((list_references(&found), list_unordered_robots(&found)), (vec!["unanchored:3".into()], vec![]));
}
