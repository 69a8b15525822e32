//! Searches and counts agree with each other, and with the query's coverage.

use std::time::Duration;

use cbb_format::system::SystemEvent;
use serde_json::json;

use super::*;
use crate::harness::{list_field, wait_until};
use crate::ingest::raw_robot::{RawRobot, upload_ranges};
use crate::robot_session::{RunningAgent, list_events, run_query, select_since};

async fn run_search(cluster: &TestCluster, options: &str) -> Value {
    cluster.run(&format!("search {options} --format json")).await.parse_json()
}

/// Returns `ROBOT REASON` for each robot that a search names.
fn list_search_reasons(found: &Value) -> Vec<String> {
    let reasons = list_reasons(&json!({"incomplete": found["possibly_incomplete"]}));
    assert_eq!(found["incomplete"], !reasons.is_empty());
    reasons
}

/// Returns the number of listed matches, and the count. A scan must have the listed matches.
async fn count_matches(cluster: &TestCluster, options: &str) -> [usize; 2] {
    let listed = run_search(cluster, &format!("{options} --limit 10000")).await;
    let counted = run_search(cluster, &format!("{options} --count")).await;
    let range = if options.contains("--to") {
        String::new()
    } else {
        format!("--from 2020-01-01T00:00:00Z --to {}", Timestamp::now())
    };
    let rows = Value::from(scan::run_scan(cluster, &format!("{options} {range}")).await.0);
    let [scanned, expected] = [&rows, &listed["events"]].map(|events| BTreeSet::from_iter(list_field(events, "hash")));
    assert_eq!((rows.as_array().unwrap().len(), scanned), (expected.len(), expected), "{options}");
    [listed["events"].as_array().unwrap().len(), counted["total_count"].as_u64().unwrap() as usize]
}

#[tokio::test]
async fn search_count_and_explain_name_the_robots_that_the_query_names() {
    let robots = ["crashed", "dropping", "healthy", "replaced"];
    let cluster = start_with_robots("", &[&robots[..], &["retired"]].concat()).await;
    cluster.run("robot retire retired").await.assert_success();
    let (start, mut agents) = (Timestamp::now(), Vec::new());
    for robot in ["crashed", "replaced", "retired", "dropping"] {
        agents.push(RunningAgent::start(&cluster, robot, ""));
        agents.last_mut().unwrap().save_event(json!({"type": "stop"})).await;
    }
    let mut dropping_agent = agents.pop().unwrap();
    futures::future::join_all(agents.into_iter().map(RunningAgent::kill)).await;
    std::fs::remove_dir_all(cluster.get_path("replaced/spool")).unwrap();
    for _ in 0..3 {
        record_event(&cluster, "healthy", json!({"type": "stop"})).await;
    }
    let end = Timestamp::now();
    record_with(&cluster, "replaced", "", &[]).await;
    // The declaration is in a later block than the first anchor after the window.
    wait_for_event_age(&cluster, "--type stop", 6).await;
    let age_ms = Timestamp::now().duration_since(start).as_millis();
    dropping_agent.send_request(json!({"command": "report_dropped_events", "event_count": 2, "age_ms": age_ms})).await;
    dropping_agent.finish().await;
    let long_window = format!("--site plant --from {start} --to {}", Timestamp::now());
    close_window(&cluster, Timestamp::now(), &robots).await;

    let expected = ["crashed unclean_restart", "dropping overflow", "replaced not_sealed", "retired not_sealed"];
    for window in [format!("--site plant --from {start} --to {end}"), long_window] {
        assert_eq!(list_reasons(&run_query(&cluster, &window).await), expected);
        for output in ["", "--count"] {
            let found = run_search(&cluster, &format!("{window} --type stop {output}")).await;
            assert_eq!(list_search_reasons(&found), expected, "{window} {output}");
        }
    }
    for robot in robots {
        let explanation = cluster.run(&format!("explain {robot} --at {end} --format json")).await.parse_json();
        assert_eq!(explanation["search_complete"], robot == "healthy", "{robot}");
    }
}

#[tokio::test]
async fn counts_each_entry_of_each_branch_once() {
    let cluster = TestCluster::start().await;
    let robot = RawRobot::enroll(&cluster, "cart").await;
    let mut connection = robot.connect(0).await;
    connection.upload(robot.genesis_segment.clone()).await.unwrap();
    for stop_indexes in [[0, 8, 12, 15], [0, 4, 10, 15]] {
        let mut branch = robot.clone();
        (0..20)
            .for_each(|index| branch.record(if stop_indexes.contains(&index) { "stop" } else { "tick" }, b"", |_| {}));
        connection.upload(branch.build_segment(2, 22)).await.unwrap();
    }
    assert_eq!(count_matches(&cluster, "--type stop").await, [7; 2]);
}

#[tokio::test]
async fn counts_only_the_range_after_a_resend_with_other_boundaries() {
    let cluster = TestCluster::start().await;
    let (mut robot, mut anchor_time) = (RawRobot::enroll(&cluster, "cart").await, 0);
    let mut connection = robot.connect(0).await;
    connection.upload(robot.genesis_segment.clone()).await.unwrap();
    robot.record_events(2, "early");
    robot.record("tick", b"early", |header| anchor_time = header.monotonic_time + 60_000_000_000);
    connection.upload(robot.build_segment(2, 5)).await.unwrap();
    let end = Timestamp::now();
    let is_later =
        |anchor: &cbb_format::system::Anchor| i128::from(anchor.beacon.issued.earliest) > end.as_nanosecond();
    let anchor =
        wait_until("a beacon is after the range", async || connection.fetch_anchor(anchor_time).await.filter(is_later));
    let anchor = SystemEvent::Anchor(anchor.await);
    robot.record(anchor.get_type(), &anchor.encode(), |header| header.monotonic_time = anchor_time);
    robot.record_events(40, "late");
    connection.upload(robot.build_segment(2, 46)).await.unwrap();

    assert_eq!(count_matches(&cluster, "--type tick").await, [43; 2]);
    let window = format!("--site plant --from 2020-01-01T00:00:00Z --to {end} --type tick");
    assert_eq!(list_events(&run_query(&cluster, &window).await).len(), 3);
    assert_eq!(count_matches(&cluster, &window).await, [3; 2]);
}

#[tokio::test]
async fn counts_an_event_once_although_its_bounds_include_a_move() {
    let cluster = start_with_robots("", &[]).await;
    cluster.run("site create depot").await.assert_success();
    let mut robot = RawRobot::enroll(&cluster, "cart").await;
    robot.record_events(10, "");
    cluster.run("robot move cart --site depot").await.assert_success();
    let mut connection = robot.connect(0).await;
    connection.upload_all(&[robot.genesis_segment.clone(), robot.build_segment(2, 12)]).await;
    for site in ["", "--site plant", "--site depot"] {
        assert_eq!(count_matches(&cluster, &format!("{site} --type tick")).await, [10; 2], "{site}");
    }
}

#[tokio::test]
async fn counts_a_salvaged_tail_once_whether_or_not_the_robot_keeps_it() {
    let cluster = start_with_robots("", &["cart", "keeping", "losing"]).await;
    // The replicas' estimates make this burst the best candidates of a range that starts just after it.
    for event_count in [20, 1] {
        record_with(&cluster, "cart", "", &vec![json!({"type": "brake"}); event_count]).await;
    }
    let events = &run_search(&cluster, "--type brake").await["events"];
    let burst_end: Timestamp = events[19]["latest"].as_str().unwrap().parse().unwrap();
    let after_burst = burst_end + jiff::SignedDuration::from_micros(1);
    let start = Timestamp::now();
    let earlier_window = close_window(&cluster, start, &["keeping", "losing"]).await;
    for robot in ["keeping", "losing"] {
        let (directory, image) = (cluster.get_path(robot), cluster.get_path(format!("{robot}-image")));
        let original_settings = std::fs::read_to_string(directory.join("robot.toml")).unwrap();
        let mut settings: toml::Table = original_settings.parse().unwrap();
        settings["options"]
            .as_table_mut()
            .unwrap()
            .extend(["seal_interval_ms", "heartbeat_interval_ms"].map(|key| (key.to_owned(), 3_600_000.into())));
        std::fs::write(directory.join("robot.toml"), settings.to_string()).unwrap();
        let mut agent = RunningAgent::start(&cluster, robot, "--offline");
        agent.send_request(json!({"type": "drive"})).await;
        agent.send_request(json!({"command": "flush"})).await;
        std::fs::write(directory.join("robot.toml"), original_settings).unwrap();
        crate::robot_faults::copy_directory(&directory, &image);
        for _ in 0..2 {
            agent.send_request(json!({"type": "brake"})).await;
        }
        let impact = agent.send_request(json!({"type": "impact"})).await;
        wait_until("the tail is written", async || {
            let spool = cbb_client::SalvagedSpool::open(&cbb_platform::Platform::system(), &directory).ok()?;
            (spool.get_unsealed_tail()?.sequences.last == impact["sequence"]).then_some(())
        })
        .await;
        agent.kill().await;
        cluster.run(&format!("robot salvage {robot}")).await.assert_success();
        let filter = format!("--robot {robot} --type impact");
        let expected = run_query(&cluster, &format!("{} {filter}", crate::robot_session::select_since(start))).await;
        assert_eq!(run_search(&cluster, &filter).await["events"][0]["earliest"], expected["events"][0]["earliest"]);
        assert_eq!(count_matches(&cluster, &format!("{earlier_window} {filter}")).await, [0; 2], "{robot}");
        let restarted = if robot == "losing" { "losing-image" } else { robot };
        record_with(&cluster, restarted, "", &vec![json!({"type": "drive"}); 5]).await;
        assert_eq!(count_matches(&cluster, &format!("--robot {robot} --type impact")).await, [1; 2], "{robot}");
    }
    let search = format!("--site plant --from {after_burst} --to {} --type brake --limit", Timestamp::now());
    let expected = run_search(&cluster, &format!("{search} 100")).await;
    assert_eq!(run_search(&cluster, &format!("{search} 1")).await["events"][0]["hash"], expected["events"][0]["hash"]);
}

#[tokio::test]
async fn search_of_a_bundle_names_what_the_bundle_withholds() {
    let cluster = start_with_robots("", &["far", "near"]).await;
    for (robot, zone) in [("far", "aisle"), ("near", "dock")] {
        record_event(&cluster, robot, json!({"type": "arrive", "zone": zone})).await;
    }
    close_window(&cluster, Timestamp::now(), &["far", "near"]).await;
    let start = Timestamp::now();
    for robot in ["far", "near"] {
        let events = ["stop", "scan"].map(|event_type| json!({"type": event_type, "payload": "obstacle"}));
        record_with(&cluster, robot, "", &events).await;
    }
    let window = close_window(&cluster, start, &["far", "near"]).await;
    cluster
        .run(&format!("export {window} --zone dock --redact-type scan --output incident.cbb"))
        .await
        .assert_success();
    for (conditions, expected_count, expected_reasons) in [
        ("--zone dock", 2, &[][..]),
        ("--robot near --type stop --text obstacle", 1, &[]),
        ("--robot near --text obstacle", 1, &["near redacted"]),
        ("--robot far", 0, &["far not_in_bundle"]),
        ("--type stop", 1, &["far not_in_bundle"]),
    ] {
        let found = run_search(&cluster, &format!("{OFFLINE} {conditions} --count")).await;
        assert_eq!(list_search_reasons(&found), expected_reasons, "{conditions}");
        assert_eq!(found["total_count"], expected_count, "{conditions}");
    }
}

#[tokio::test]
async fn finds_a_zone_that_only_several_polygons_cover_together() {
    let cluster = start_with_robots("", &["cart"]).await;
    let zones = [("dock", 0, 10), ("dock", 10, 20), ("dock", 21, 30), ("bay", 8, 12), ("ramp", 18, 23)];
    location::update_map(&cluster, &zones).await;
    record_with(&cluster, "cart", "", &["bay", "ramp"].map(|zone| json!({"type": "stop", "zone": zone}))).await;
    assert_eq!(list_field(&run_search(&cluster, "--site plant --zone dock").await["events"], "zone"), ["bay"]);
}

#[tokio::test]
async fn forked_entries_without_an_estimate_are_ranked_by_their_intervals() {
    let cluster = start_with_robots("", &["lift"]).await;
    let mut agent = RunningAgent::start(&cluster, "lift", "");
    agent.save_event(json!({"type": "start"})).await;
    for _ in 0..5 {
        agent.save_event(json!({"type": "tick"})).await;
    }
    let mut robot = RawRobot::enroll(&cluster, "cart").await;
    let mut other_branch = robot.clone();
    let mut anchor_time = 0;
    other_branch.record("other", b"", |header| anchor_time = header.monotonic_time);
    crate::ingest::raw_robot::upload_ranges(&other_branch, &[(2, 3)]).await;
    wait_for_event_age(&cluster, "--type tick", 3).await;
    let mut connection = robot.connect(0).await;
    let anchor = SystemEvent::Anchor(
        wait_until("the time is confirmed", async || connection.fetch_anchor(anchor_time).await).await,
    );
    robot.record(anchor.get_type(), &anchor.encode(), |_| {});
    robot.record_events(10, "later");
    connection.upload(robot.build_segment(2, 13)).await.unwrap();

    for (order, expected) in [("", "lift"), ("--newest-first", "cart")] {
        let found = run_search(&cluster, &format!("--type tick --limit 3 {order}")).await;
        assert_eq!(list_field(&found["events"], "robot"), [expected; 3], "{order}");
    }
}

#[tokio::test]
async fn search_gives_a_revoked_entry_the_interval_of_the_query() {
    let cluster = TestCluster::start().await;
    let (start, mut robot) = (Timestamp::now(), RawRobot::enroll(&cluster, "cart").await);
    let (mut connection, mut first_time) = (robot.connect(0).await, 0);
    connection.upload(robot.genesis_segment.clone()).await.unwrap();
    robot.record("tick", b"", |header| first_time = header.monotonic_time + 1_000_000_000);
    connection.upload(robot.build_segment(2, 3)).await.unwrap();
    let clock = std::time::Instant::now();
    let read_clock = || first_time + clock.elapsed().as_nanos() as u64;
    for (request_delay, event_type) in [(1_000_000_000, "brake"), (0, "tick")] {
        let fetch_anchor = async || connection.fetch_anchor(read_clock() - request_delay).await;
        let mut anchor = wait_until("the node issues a time", fetch_anchor).await;
        anchor.reply_monotonic_time = read_clock();
        let anchor = SystemEvent::Anchor(anchor);
        robot.record(anchor.get_type(), &anchor.encode(), |header| header.monotonic_time = read_clock());
        robot.record(event_type, b"", |_| {});
        robot.record_events(4, "");
    }
    cluster.run("robot revoke cart").await.assert_success();
    robot
        .connect(0)
        .await
        .upload_all(&Vec::from_iter((4..=15).map(|sequence| robot.build_segment(sequence, sequence))))
        .await;

    let window = format!("--site plant --from {start} --to {}", Timestamp::now());
    let (answer, found) = (run_query(&cluster, &window).await, run_search(&cluster, "--type brake").await);
    let expected = answer["events"].as_array().unwrap().iter().find(|event| event["type"] == "brake").unwrap();
    for field in ["earliest", "latest"] {
        assert_eq!(found["events"][0][field], expected[field], "{field}");
    }
}

#[tokio::test]
async fn finds_a_late_event_in_each_part_of_its_interval() {
    let cluster = start_with_robots("", &["cart"]).await;
    let mut agent = RunningAgent::start(&cluster, "cart", "");
    let before = Timestamp::now();
    agent.save_event(json!({"type": "start"})).await;
    let start = Timestamp::now();
    agent.save_event(json!({"type": "brake"})).await;
    let end = Timestamp::now();
    // The late event is in a later block than the first anchor after the window.
    wait_for_event_age(&cluster, "--type brake", 6).await;
    let age_ms = Timestamp::now().duration_since(start).as_millis();
    agent.save_event(json!({"type": "brake", "age_ms": age_ms, "payload": "late"})).await;
    agent.save_event(json!({"type": "brake"})).await;
    agent.finish().await;

    let window = format!("--site plant --from {start} --to {end} --type brake");
    assert_eq!(list_events(&run_query(&cluster, &window).await).len(), 2);
    assert_eq!(count_matches(&cluster, &window).await, [2; 2]);
    assert_eq!(count_matches(&cluster, &format!("{window} --text late")).await, [1; 2]);
    let newest = run_search(&cluster, &format!("{window} --newest-first --limit 1")).await;
    assert_eq!((&newest["events"][0]["payload_base64"], &newest["truncated"]), (&json!("bGF0ZQ=="), &json!(true)));
    let (from, to) = (before - jiff::SignedDuration::from_secs(9), before - jiff::SignedDuration::from_secs(8));
    assert_eq!(count_matches(&cluster, &format!("--site plant --from {from} --to {to} --type brake")).await, [0; 2]);
}

#[tokio::test]
async fn search_of_an_area_finds_an_event_without_its_own_pose() {
    let (cluster, start) = (start_with_robots("[archive]\ndirectory = '../..'\n", &["cart"]).await, Timestamp::now());
    let locate = |x: f64| json!({"type": "locate", "pose": {"x": x, "y": 5.0, "heading": 0.0}});
    let collide = |name: &str| json!({"type": "collision", "source": name});
    let ticks = vec![json!({"type": "tick"}); 3000];
    // The archive has a block for each run, so the poses of the last three matches are in other blocks.
    for events in [
        vec![locate(50.0), collide("far"), locate(60.0)],
        vec![locate(5.0), collide("between"), locate(5.0), locate(70.0), collide("far"), locate(80.0)],
        vec![collide("far")],
        vec![locate(90.0)],
        vec![collide("far"), locate(50.0)],
        vec![collide("arriving")],
        vec![locate(5.0)],
        [&ticks[..], &[collide("parked")], &ticks].concat(),
        vec![collide("leaving"), locate(50.0), collide("far")],
        vec![locate(60.0), collide("far")],
    ] {
        record_with(&cluster, "cart", "", &events).await;
    }
    let selection = format!("{} --near 5,5,1", close_window(&cluster, start, &["cart"]).await);
    cluster.run(&format!("export {selection} --output incident.cbb")).await.assert_success();
    let expected = ["between", "arriving", "parked", "leaving"];
    for is_archived in [false, true] {
        if is_archived {
            cluster.run("archive run --all").await.assert_success();
        }
        for route in [&selection, &format!("{selection} {OFFLINE}")] {
            let found = run_search(&cluster, &format!("{route} --type collision --require-complete")).await;
            assert_eq!(list_field(&found["events"], "source"), expected, "{route}");
            let found = run_search(&cluster, &format!("{route} --type collision --newest-first")).await;
            assert!(list_field(&found["events"], "source").into_iter().rev().eq(expected), "{route}: {found}");
            let count = run_search(&cluster, &format!("{route} --count")).await;
            assert_eq!(count["total_count"], 2 * ticks.len() + expected.len() + 3, "{route}");
        }
    }
}

/// Returns a time that is certainly after every earlier change of the registry.
async fn wait_for_later_time() -> Timestamp {
    let time = Timestamp::now() + jiff::SignedDuration::from_secs(1);
    wait_until("the time has passed", async || (Timestamp::now() > time).then_some(time)).await
}

/// Asserts that each kind of search of `selection` finds the collisions from the `expected` sources, as its query does.
async fn assert_collisions(cluster: &TestCluster, selection: &str, expected: &[&str]) {
    let selection = format!("{selection} --type collision");
    let answer = run_query(cluster, &selection).await;
    assert!(expected.iter().all(|source| list_field(&answer["events"], "source").contains(source)), "{answer}");
    cluster.run(&format!("export {selection} --output incident.cbb")).await.assert_success();
    for route in [&selection, &format!("{selection} {OFFLINE}")] {
        assert_eq!(list_field(&run_search(cluster, route).await["events"], "source"), expected, "{route}");
        let found = run_search(cluster, &format!("{route} --newest-first")).await;
        assert!(list_field(&found["events"], "source").iter().rev().eq(expected), "{route}: {found}");
        assert_eq!(run_search(cluster, &format!("{route} --count")).await["total_count"], expected.len(), "{route}");
    }
}

#[tokio::test]
async fn search_of_an_area_finds_an_event_of_a_fixed_machine() {
    let cluster = start_with_robots("", &["door"]).await;
    location::update_map(&cluster, &[("dock", 0, 10), ("yard", 20, 30)]).await;
    let collide = |name: &str| json!({"type": "collision", "source": name});
    cluster.run("robot locate door --zone dock --at 5,0").await.assert_success();
    let start = wait_for_later_time().await;
    let vehicle = json!({"type": "collision", "source": "vehicle", "observed": true, "subjects": ["cart"]});
    let own_pose = json!({"type": "collision", "source": "pose", "pose": {"x": 90.0, "y": 0.0, "heading": 0.0}});
    record_with(&cluster, "door", "", &[collide("registered"), vehicle]).await;
    wait_for_event_age(&cluster, "--type collision", 1).await;
    cluster.run("robot locate door --zone yard --at 25,0").await.assert_success();
    wait_for_later_time().await;
    record_with(&cluster, "door", "", &[collide("moved"), own_pose, collide("after-pose")]).await;
    let window = close_window(&cluster, start, &["door"]).await;
    for (area, expected) in [("--zone dock", "registered"), ("--near 5,0,1", "registered"), ("--zone yard", "moved")] {
        assert_collisions(&cluster, &format!("{window} {area}"), &[expected]).await;
    }
}

#[tokio::test]
async fn search_of_an_area_finds_an_archived_event_of_one_of_several_vehicles() {
    let (cluster, start) = (start_with_robots("[archive]\ndirectory = '../..'\n", &["bridge"]).await, Timestamp::now());
    let locate = |vehicle: &str, x: f64| {
        let pose = json!({"x": x, "y": 5.0, "heading": 0.0});
        json!({"type": "locate", "observed": true, "subjects": [vehicle], "pose": pose})
    };
    let collide = |name: &str| json!({"type": "collision", "source": name, "observed": true, "subjects": ["cart"]});
    // The archive has a block for each run.
    for event in [
        locate("cart", 5.0),
        locate("lift", 50.0),
        collide("inside"),
        locate("lift", 50.0),
        locate("cart", 5.0),
        locate("cart", 50.0),
        locate("lift", 5.0),
        collide("outside"),
        locate("lift", 5.0),
        locate("cart", 50.0),
    ] {
        record_with(&cluster, "bridge", "", &[event]).await;
    }
    let window = close_window(&cluster, start, &["bridge"]).await;
    cluster.run("archive run --all").await.assert_success();
    assert_collisions(&cluster, &format!("{window} --near 5,5,1"), &["inside"]).await;
}

#[tokio::test]
async fn search_of_an_area_finds_an_event_on_a_line_that_crosses_it() {
    let (cluster, start) = (start_with_robots("[archive]\ndirectory = '../..'\n", &["cart"]).await, Timestamp::now());
    let locate = |x: f64, y: f64| json!({"type": "locate", "pose": {"x": x, "y": y, "heading": 0.0}});
    let collide = |name: &str| json!({"type": "collision", "source": name});
    for events in [
        vec![locate(-20.0, 20.0), collide("far")],
        vec![locate(-10.0, 20.0)],
        vec![locate(10.0, 10.0)],
        vec![collide("crossing")],
        vec![locate(-10.0, -10.0)],
        vec![locate(-10.0, -20.0), collide("far")],
    ] {
        record_with(&cluster, "cart", "", &events).await;
    }
    let selection = format!("{} --near 0,0,1", close_window(&cluster, start, &["cart"]).await);
    cluster.run("archive run --all").await.assert_success();
    assert_collisions(&cluster, &selection, &["crossing"]).await;
    assert_eq!(count_matches(&cluster, &selection).await, [1, 1]);
}

/// Returns the robots that the search of `options` names as unlocated, and the sources of its matches.
async fn list_unlocated_robots(cluster: &TestCluster, options: &str) -> (String, Vec<String>) {
    let found = run_search(cluster, options).await;
    let mut warnings = found["warnings"].as_array().unwrap().iter();
    let warning = warnings.find(|warning| warning["kind"] == "unlocated_robots_omitted");
    assert_eq!(found["incomplete"], warning.is_some(), "{options}: {found}");
    let names = warning.map_or("", |warning| warning["message"].as_str().unwrap().split_once(": ").unwrap().1);
    (
        names.trim_end_matches('.').into(),
        list_field(&found["events"], "source").into_iter().map(str::to_owned).collect(),
    )
}

#[tokio::test]
async fn search_of_an_area_names_each_robot_with_an_unlocated_match() {
    let robots = ["aisle", "cleared", "door", "late", "parked", "partial", "ramp-door", "silent"];
    let cluster = start_with_robots("[archive]\ndirectory = '../..'\n", &robots).await;
    location::update_map(&cluster, &[("dock", 0, 10), ("ramp", 8, 14), ("aisle", 20, 30)]).await;
    cluster.run("robot locate door --at 90,0").await.assert_success();
    cluster.run("robot locate ramp-door --zone ramp").await.assert_success();
    let (collision, park) =
        (json!({"type": "collision"}), json!({"type": "park", "pose": {"x": 90, "y": 0, "heading": 0}}));
    let enter = |zone: &str| json!({"type": "enter", "zone": zone});
    let runs = [
        vec![enter("aisle"), collision.clone()],
        vec![enter("aisle"), enter(""), collision.clone()],
        vec![collision.clone()],
        vec![collision.clone(), park.clone(), park.clone(), collision.clone()],
        vec![park, collision.clone(), collision.clone()],
        vec![enter("ramp"), collision.clone()],
        vec![collision],
        vec![json!({"type": "tick"})],
    ];
    let record_runs = async |(robot, events): (&str, Vec<Value>)| {
        for event in events {
            record_with(&cluster, robot, "", &[event]).await;
        }
    };
    let start = wait_for_later_time().await;
    futures::future::join_all(robots.into_iter().zip(runs).map(record_runs)).await;
    let selection = format!("{} --zone dock --type collision", close_window(&cluster, start, &robots).await);
    cluster.run(&format!("export {selection} --output incident.cbb")).await.assert_success();
    cluster.run("archive run --all").await.assert_success();
    for options in ["", "--newest-first", "--count", OFFLINE] {
        let (names, sources) = list_unlocated_robots(&cluster, &format!("{selection} {options}")).await;
        assert_eq!((&*names, sources.len()), ("cleared, late, partial, ramp-door", 0), "{options}");
    }
    assert_eq!(list_unlocated_robots(&cluster, &format!("{selection} --text absent")).await.0, "");
}

/// Records many entries over some seconds, so that a window before them is read without those after them.
async fn record_filler(cluster: &TestCluster) {
    for _ in 0..3 {
        record_with(cluster, "cart", "", &vec![json!({"type": "tick"}); 3000]).await;
        wait_for_event_age(cluster, "--type tick", 1).await;
    }
}

#[tokio::test]
async fn next_pose_counts_behind_an_observed_pose_and_is_unknown_in_a_bundle_without_an_area() {
    let cluster = start_with_robots("", &["cart"]).await;
    location::update_map(&cluster, &[("dock", 40, 50)]).await;
    let locate = |x: i32| json!({"type": "locate", "pose": {"x": x, "y": 5, "heading": 0}});
    let mut agent = RunningAgent::start(&cluster, "cart", "");
    agent.save_event(locate(38)).await;
    wait_for_event_age(&cluster, "--type locate", 4).await;
    let start = Timestamp::now();
    agent.save_event(json!({"type": "collision", "source": "crossing"})).await;
    let window = format!("--site plant --from {start} --to {}", Timestamp::now());
    wait_for_event_age(&cluster, "--type collision", 5).await;
    agent.finish().await;
    record_filler(&cluster).await;
    let observation = json!({"type": "heard", "observed": true, "subjects": ["lift"], "pose": locate(20)["pose"]});
    record_with(&cluster, "cart", "", &[observation]).await;
    record_filler(&cluster).await;
    record_with(&cluster, "cart", "", &[locate(52)]).await;

    for area in ["--zone dock", "--near 45,5,3"] {
        assert_collisions(&cluster, &format!("{window} {area}"), &["crossing"]).await;
    }
    cluster.run(&format!("export {window} --output incident.cbb")).await.assert_success();
    let found = list_unlocated_robots(&cluster, &format!("{OFFLINE} --near 45,5,3 --type collision")).await;
    assert_eq!(found, ("cart".into(), vec![]));
}

#[tokio::test]
async fn search_of_an_area_names_a_robot_without_watermarks_as_its_query_does() {
    const EVENT_TIME: Duration = Duration::from_secs(2);
    let cluster = TestCluster::start().await;
    let mut robot = RawRobot::enroll(&cluster, "door").await;
    cluster.run("robot locate door --at 100,100").await.assert_success();
    let mut connection = robot.connect(0).await;
    let anchor = wait_until("the node has a confirmed time", async || connection.fetch_anchor(0).await).await;
    let (anchor, anchored_at) = (SystemEvent::Anchor(anchor), Timestamp::now());
    robot.record(anchor.get_type(), &anchor.encode(), |header| (header.boot, header.monotonic_time) = (2, 0));
    robot.record("open", b"", |header| header.monotonic_time = EVENT_TIME.as_nanos() as u64);
    wait_until("the event's time has passed", async || (Timestamp::now() > anchored_at + EVENT_TIME).then_some(()))
        .await;
    upload_ranges(&robot, &[(2, 2), (3, 4)]).await;

    // The last entry follows the window by less than the delay that a later event can have.
    let answer = run_query(&cluster, &select_since(anchored_at)).await;
    let earliest: Timestamp = list_field(&answer["events"], "earliest")[0].parse().unwrap();
    let time = earliest - Duration::from_millis(100);
    let selection = format!("--site plant --from {time} --to {time} --near 0,0,1");
    assert_eq!(list_reasons(&run_query(&cluster, &selection).await), ["door not_sealed"]);
    let search = cluster.run(&format!("search {selection} --format json")).await.parse_json();
    assert_eq!(list_field(&search["possibly_incomplete"], "robot"), ["door"]);
}
