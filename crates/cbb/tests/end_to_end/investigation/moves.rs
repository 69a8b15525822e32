//! What an export has of a robot's other sites, and of chains that were enrolled after its window.

use serde_json::json;

use super::*;
use crate::harness::{list_field, wait_until};
use crate::history::wait_until_logged;
use crate::robot_session::{RunningAgent, run_query};

/// Starts a cluster with `cart` in `site`, and with a user of `plant` alone.
async fn start_two_sites(site: &str) -> TestCluster {
    let cluster = TestCluster::start().await;
    cluster.run("site create yard").await.assert_success();
    cluster.run(&format!("robot enroll cart --site {site} --robot-dir cart")).await.assert_success();
    cluster.run("token create reader --role investigator --site plant --output plant.toml").await.assert_success();
    cluster
}

/// Waits until no interval of an earlier entry or registration overlaps that of a later one.
async fn separate_intervals() {
    let end = Timestamp::now() + jiff::SignedDuration::from_secs(2);
    wait_until("the intervals have ended", async || (Timestamp::now() > end).then_some(())).await;
}

pub async fn move_cart(cluster: &TestCluster, site: &str) {
    separate_intervals().await;
    cluster.run(&format!("robot move cart --site {site}")).await.assert_success();
    separate_intervals().await;
}

async fn replace_cart(cluster: &TestCluster, site: &str) {
    std::fs::remove_dir_all(cluster.get_path("cart")).unwrap();
    cluster.run(&format!("robot enroll cart --site {site} --robot-dir cart --replace")).await.assert_success();
}

/// Exports `selection` as the user of `plant`, and returns the types of all entries in the bundle.
async fn export_scoped_types(cluster: &TestCluster, selection: &str) -> BTreeSet<String> {
    cluster.run(&format!("export {selection} --output incident.cbb --config plant.toml")).await.assert_success();
    list_bundle_entries(cluster, |event| event.event_type().to_owned())
}

fn create_pose_event(event_type: &str, x: i32) -> Value {
    json!({"type": event_type, "pose": {"x": x, "y": 0, "heading": 0}})
}

#[tokio::test]
async fn scoped_bundle_lacks_a_chain_that_was_enrolled_at_the_next_site() {
    let cluster = start_two_sites("plant").await;
    record_event(&cluster, "cart", create_pose_event("park", 0)).await;
    let window = close_window(&cluster, Timestamp::now(), &["cart"]).await;
    move_cart(&cluster, "yard").await;
    replace_cart(&cluster, "yard").await;
    record_with(&cluster, "cart", "--offline", &[create_pose_event("yard_collision", 0)]).await;
    record_with(&cluster, "cart", "", &[]).await;
    for area in ["", "--near 0,0,2"] {
        let types = export_scoped_types(&cluster, &format!("{window} {area}")).await;
        assert!(types.contains("park") && !types.contains("yard_collision"), "{types:?}");
        assert_eq!(run_query(&cluster, OFFLINE).await["covered"], json!(["cart"]));
    }
}

/// Starts a cluster in which `cart` has parked in `plant` and then moved to `yard`. Returns a window before the move.
async fn start_with_departed_cart() -> (TestCluster, String) {
    let cluster = start_two_sites("plant").await;
    record_event(&cluster, "cart", create_pose_event("park", 0)).await;
    let window = close_window(&cluster, Timestamp::now(), &["cart"]).await;
    separate_intervals().await;
    // A chain on a wiped spool starts after an entry of this run at the earliest.
    record_with(&cluster, "cart", "", &[]).await;
    record_with(&cluster, "cart", "", &[]).await;
    move_cart(&cluster, "yard").await;
    (cluster, window)
}

/// Asserts that no scoped bundle of `window` has a `yard_collision`, and that each has the administrator's verdicts.
async fn assert_next_site_is_absent(cluster: &TestCluster, window: &str) {
    for area in ["", "--near 0,0,2", "--near 50,0,2"] {
        let selection = format!("{window} {area}");
        let types = export_scoped_types(cluster, &selection).await;
        assert!(types.contains("park") && !types.contains("yard_collision"), "area={area:?}: {types:?}");
        let (expected, actual) = (run_query(cluster, &selection).await, run_query(cluster, OFFLINE).await);
        assert_eq!(actual["covered"], json!(["cart"]));
        for field in ["covered", "incomplete", "selected", "elsewhere", "unlocated", "last_poses"] {
            assert_eq!(actual[field], expected[field], "area={area:?} field={field}");
        }
    }
}

/// Salvages the spool of `cart` after an offline run that ends in an unsealed `yard_collision`.
async fn salvage_collision(cluster: &TestCluster) {
    let path = cluster.get_path("cart/robot.toml");
    let mut settings: toml::Table = std::fs::read_to_string(&path).unwrap().parse().unwrap();
    for option in ["seal_interval_ms", "heartbeat_interval_ms"] {
        settings["options"][option] = 3_600_000.into();
    }
    std::fs::write(path, settings.to_string()).unwrap();
    let mut agent = RunningAgent::start(cluster, "cart", "--offline");
    agent.send_request(json!({"type": "yard_collision"})).await;
    agent.send_request(json!({"command": "flush"})).await;
    let receipt = agent.send_request(json!({"type": "yard_collision"})).await;
    wait_until("the tail is written", async || {
        let spool = cbb_client::SalvagedSpool::open(&cbb_platform::Platform::system(), &cluster.get_path("cart"));
        (spool.ok()?.get_unsealed_tail()?.sequences.last == receipt["sequence"]).then_some(())
    })
    .await;
    agent.kill().await;
    assert!(cluster.run("robot salvage cart").await.assert_success().stdout.contains("1 unsealed"));
}

#[tokio::test]
async fn scoped_bundle_lacks_a_tail_that_was_salvaged_at_the_next_site() {
    let (cluster, window) = start_with_departed_cart().await;
    salvage_collision(&cluster).await;
    assert_next_site_is_absent(&cluster, &window).await;
}

#[tokio::test]
async fn scoped_bundle_lacks_a_chain_that_was_enrolled_and_salvaged_at_the_next_site() {
    let (cluster, window) = start_with_departed_cart().await;
    replace_cart(&cluster, "yard").await;
    salvage_collision(&cluster).await;
    assert_next_site_is_absent(&cluster, &window).await;
}

#[tokio::test]
async fn scoped_bundle_lacks_a_chain_that_was_wiped_and_salvaged_at_the_next_site() {
    let (cluster, window) = start_with_departed_cart().await;
    std::fs::remove_dir_all(cluster.get_path("cart/spool")).unwrap();
    salvage_collision(&cluster).await;
    assert_next_site_is_absent(&cluster, &window).await;
}

#[tokio::test]
async fn scoped_bundle_lacks_the_chains_of_spools_that_were_wiped_at_the_next_site() {
    let (cluster, window) = start_with_departed_cart().await;
    for options in ["", "--offline"] {
        std::fs::remove_dir_all(cluster.get_path("cart/spool")).unwrap();
        record_with(&cluster, "cart", options, &[create_pose_event("yard_collision", 50)]).await;
        record_with(&cluster, "cart", "", &[]).await;
        assert_next_site_is_absent(&cluster, &window).await;
    }
}

#[tokio::test]
async fn scoped_bundle_keeps_a_chain_of_the_next_site_that_declares_a_loss_in_its_window() {
    let start = Timestamp::now();
    let (cluster, window) = start_with_departed_cart().await;
    std::fs::remove_dir_all(cluster.get_path("cart/spool")).unwrap();
    let mut agent = RunningAgent::start(&cluster, "cart", "");
    agent.save_event(json!({"type": "start"})).await;
    let age_ms = Timestamp::now().duration_since(start).as_millis() as u64 + 10_000;
    agent.send_request(json!({"command": "report_dropped_events", "event_count": 1, "age_ms": age_ms})).await;
    agent.finish().await;
    export_scoped_types(&cluster, &window).await;
    for source in [&window, &format!("{window} --config plant.toml"), OFFLINE] {
        assert_eq!(list_reasons(&run_query(&cluster, source).await), ["cart overflow"], "{source}");
    }
}

#[tokio::test]
async fn scoped_robot_stays_covered_if_a_chain_of_its_next_site_is_cited() {
    let cluster = start_two_sites("plant").await;
    cluster.run("robot enroll gate --site plant --robot-dir gate").await.assert_success();
    record_event(&cluster, "gate", json!({"type": "start"})).await;
    record_event(&cluster, "cart", json!({"type": "start"})).await;
    separate_intervals().await;
    let start = Timestamp::now();
    record_event(&cluster, "cart", json!({"type": "park"})).await;
    move_cart(&cluster, "yard").await;
    record_with(&cluster, "cart", "", &[]).await;
    record_with(&cluster, "cart", "", &[]).await;
    std::fs::remove_dir_all(cluster.get_path("cart/spool")).unwrap();
    // The target is not in the first segment of its chain.
    for _ in 0..3 {
        record_with(&cluster, "cart", "", &[]).await;
    }
    let target = record_event(&cluster, "cart", json!({"type": "signal"})).await;
    record_event(&cluster, "gate", json!({"type": "reaction", "citations": [target["token"]]})).await;
    let window = close_window(&cluster, start, &["cart", "gate"]).await;
    std::fs::remove_dir_all(cluster.get_path("cart/spool")).unwrap();
    record_event(&cluster, "cart", json!({"type": "yard_collision"})).await;

    let types = export_scoped_types(&cluster, &window).await;
    assert!(types.contains("reaction") && !types.contains("yard_collision"), "{types:?}");
    for source in [&window, &format!("{window} --config plant.toml"), OFFLINE] {
        let answer = run_query(&cluster, source).await;
        assert_eq!(answer["covered"], json!(["cart", "gate"]), "{source}: {}", answer["incomplete"]);
    }
}

#[tokio::test]
async fn later_chain_is_read_only_for_its_first_pose_or_a_declared_loss() {
    let cluster = start_two_sites("plant").await;
    record_event(&cluster, "cart", create_pose_event("park", -30)).await;
    let (start, window) = (Timestamp::now(), close_window(&cluster, Timestamp::now(), &["cart"]).await);
    separate_intervals().await;
    replace_cart(&cluster, "plant").await;
    record_event(&cluster, "cart", create_pose_event("drive", 30)).await;
    // Witnesses can have seen that chain late, or not yet.
    cluster.run(&format!("export {window} --output incident.cbb")).await.assert_success();
    assert_eq!(list_bundle_entries(&cluster, |event| event.chain().to_string()).len(), 1);
    let answer = run_query(&cluster, &format!("{window} --near 0,0,2")).await;
    assert_eq!(json!([answer["covered"], answer["selected"], answer["unlocated"]]), json!([["cart"], ["cart"], []]));

    let mut agent = RunningAgent::start(&cluster, "cart", "");
    agent.save_event(json!({"type": "start"})).await;
    let age_ms = Timestamp::now().duration_since(start).as_millis() as u64 + 10_000;
    agent.send_request(json!({"command": "report_dropped_events", "event_count": 1, "age_ms": age_ms})).await;
    agent.finish().await;
    assert_eq!(list_reasons(&run_query(&cluster, &window).await), ["cart overflow"]);
}

#[tokio::test]
async fn scoped_bundle_has_only_the_anchor_that_dates_its_bracket_at_the_next_site() {
    let cluster = start_two_sites("plant").await;
    record_event(&cluster, "cart", json!({"type": "park"})).await;
    let window = crate::robot_session::select_since(Timestamp::now());
    move_cart(&cluster, "yard").await;
    // The log's leaf of the first anchor then ends before the collisions.
    wait_until_logged(&cluster, &close_window(&cluster, Timestamp::UNIX_EPOCH, &["cart"]).await).await;
    record_with(&cluster, "cart", "", &vec![json!({"type": "yard_collision"}); 5000]).await;
    let types = export_scoped_types(&cluster, &window).await;
    assert!(!types.contains("yard_collision"), "{types:?}");
    assert_eq!(run_query(&cluster, OFFLINE).await["covered"], json!(["cart"]));
}

#[tokio::test]
async fn retained_value_is_unconfirmed_after_a_crash_at_the_previous_site() {
    let cluster = start_two_sites("yard").await;
    let mut agent = RunningAgent::start(&cluster, "cart", "");
    agent.save_event(json!({"type": "speed_limit", "retained": true})).await;
    agent.kill().await;
    // One segment of backlog has both the recovery and the start of the window.
    let mut agent = RunningAgent::start(&cluster, "cart", "--offline");
    agent.send_request(json!({"type": "leave"})).await;
    move_cart(&cluster, "plant").await;
    let start = Timestamp::now();
    agent.send_request(json!({"type": "arrive"})).await;
    agent.finish().await;
    let window = close_window(&cluster, start, &["cart"]).await;
    assert!(!export_scoped_types(&cluster, &window).await.contains("leave"));
    for source in [&window, &format!("{window} --config plant.toml"), OFFLINE] {
        let answer = run_query(&cluster, source).await;
        assert_eq!(list_field(&answer["findings"], "kind"), ["retained_unconfirmed"], "{source}");
    }
}

#[tokio::test]
async fn retained_value_is_unconfirmed_after_a_crash_in_the_window_at_the_previous_site() {
    let check = async |is_restated: bool| {
        let cluster = start_two_sites("yard").await;
        let limit = json!({"type": "speed_limit", "retained": true});
        let mut agent = RunningAgent::start(&cluster, "cart", "");
        agent.save_event(limit.clone()).await;
        separate_intervals().await;
        let start = Timestamp::now();
        agent.kill().await;
        record_event(&cluster, "cart", if is_restated { limit } else { json!({"type": "leave"}) }).await;
        move_cart(&cluster, "plant").await;
        record_event(&cluster, "cart", json!({"type": "arrive"})).await;
        let window = close_window(&cluster, start, &["cart"]).await;
        let expected: &[&str] = if is_restated { &[] } else { &["retained_unconfirmed"] };
        for selection in [window.clone(), format!("{window} --config plant.toml")] {
            cluster.run(&format!("export {selection} --output incident.cbb")).await.assert_success();
            for source in [&selection, OFFLINE] {
                let answer = run_query(&cluster, source).await;
                assert_eq!(answer["covered"], json!(["cart"]));
                assert_eq!(list_field(&answer["findings"], "kind"), expected, "{selection}: {source}");
            }
        }
    };
    tokio::join!(check(false), check(true));
}

#[tokio::test]
async fn retained_entry_of_the_next_site_is_no_context() {
    let (cluster, start) = (start_two_sites("plant").await, Timestamp::now());
    let mut agent = RunningAgent::start(&cluster, "cart", "");
    agent.save_event(json!({"type": "speed_limit", "retained": true})).await;
    move_cart(&cluster, "yard").await;
    agent.save_event(json!({"type": "yard_limit", "retained": true})).await;
    agent.finish().await;
    let window = close_window(&cluster, start, &["cart"]).await;
    export_scoped_types(&cluster, &window).await;
    for source in [&window, &format!("{window} --config plant.toml"), OFFLINE] {
        assert_eq!(list_types(&run_query(&cluster, source).await["events"]), ["speed_limit"], "{source}");
    }
}

#[tokio::test]
async fn scoped_bundle_lacks_the_last_zone_of_the_previous_site() {
    let cluster = start_two_sites("yard").await;
    record_event(&cluster, "cart", json!({"type": "park", "zone": "yard-cell"})).await;
    move_cart(&cluster, "plant").await;
    let list_zones = async |selection: &str| {
        let types = export_scoped_types(&cluster, selection).await;
        assert!(!types.contains("park"), "{types:?}");
        list_bundle_entries(&cluster, |event| event.zone().unwrap_or_default().to_owned())
    };
    let silent_window = format!("--site plant --from {} --to {}", Timestamp::now(), Timestamp::now());
    for area in ["", "--near 0,0,2"] {
        assert!(!list_zones(&format!("{silent_window} {area}")).await.contains("yard-cell"), "area={area:?}");
        assert_eq!(list_reasons(&run_query(&cluster, OFFLINE).await), ["cart not_sealed"]);
    }

    // The robot signs its last zone into each entry until it names another.
    record_event(&cluster, "cart", json!({"type": "arrive", "zone": "dock-7"})).await;
    separate_intervals().await;
    record_with(&cluster, "cart", "", &[]).await;
    let start = Timestamp::now();
    record_event(&cluster, "cart", json!({"type": "collision"})).await;
    let zones = list_zones(&close_window(&cluster, start, &["cart"]).await).await;
    let entries = list_bundle_entries(&cluster, |entry| {
        format!("{:03} {} {:?}", entry.sequence(), entry.event_type(), entry.zone())
    });
    assert!(zones.contains("dock-7") && !zones.contains("yard-cell"), "{entries:#?}");
    assert_eq!(run_query(&cluster, OFFLINE).await["covered"], json!(["cart"]));
}

#[tokio::test]
async fn scoped_bundle_omits_a_segment_that_spans_a_departure_and_names_its_span() {
    use crate::ingest::raw_robot::{RawRobot, upload_ranges};
    let cluster = start_two_sites("yard").await;
    let (mut robot, start) = (RawRobot::enroll(&cluster, "tug").await, Timestamp::now());
    let mut connection = robot.connect(0).await;
    let anchor = wait_until("the node has a confirmed time", async || connection.fetch_anchor(0).await).await;
    let anchor = cbb_format::system::SystemEvent::Anchor(anchor);
    let anchored_at = std::time::Instant::now();
    robot.record(anchor.get_type(), &anchor.encode(), |header| (header.boot, header.monotonic_time) = (2, 0));
    robot.record("park", b"", |_| {});
    upload_ranges(&robot, &[(2, 2), (3, 4)]).await;
    let selection = crate::robot_session::select_since(start);
    wait_until_logged(&cluster, &selection).await;
    robot.record("leave", b"", |_| {});
    cluster.run("robot move tug --site yard").await.assert_success();
    separate_intervals().await;
    for event_type in ["arrive", "yard_collision"] {
        robot.record(event_type, b"", |header| header.monotonic_time = anchored_at.elapsed().as_nanos() as u64);
    }
    // An earlier release merges backlog of any duration into one segment with one seal.
    upload_ranges(&robot, &[(5, 7)]).await;
    let _witness = crate::transparency::start_witness(&cluster, "insurer").await;
    let selection = format!("--site plant --from {start} --to {}", Timestamp::now());
    crate::transparency::export_until(&cluster, &selection, "incident.cbb", "witnessed_before").await;
    std::fs::copy(cluster.get_path("root.json"), cluster.get_path("cluster/trust-root.json")).unwrap();
    let types = export_scoped_types(&cluster, &selection).await;
    assert!(types.contains("park") && !types.contains("arrive") && !types.contains("yard_collision"), "{types:?}");
    assert!(list_reasons(&run_query(&cluster, OFFLINE).await).contains(&"tug other_site".into()));
    let scoped_answer = run_query(&cluster, &format!("{selection} --config plant.toml")).await;
    assert_eq!(list_types(&scoped_answer["events"]), ["park", "leave"]);
}

#[tokio::test]
async fn scoped_user_cannot_probe_the_names_that_a_robot_recorded_at_another_site() {
    let cluster = start_two_sites("yard").await;
    record_event(&cluster, "cart", json!({"type": "earlier", "zone": "earlier-zone"})).await;
    record_event(&cluster, "cart", json!({"type": "drive", "zone": "gate"})).await;
    move_cart(&cluster, "plant").await;
    record_event(&cluster, "cart", json!({"type": "own"})).await;
    let window = close_window(&cluster, Timestamp::now(), &["cart"]).await;
    move_cart(&cluster, "yard").await;
    record_event(&cluster, "cart", json!({"type": "later", "zone": "later-zone"})).await;

    let types = format!("{window} --type earlier --type later --type own");
    assert_eq!(run_query(&cluster, &types).await["unknown_types"], json!([]));
    let answer = run_query(&cluster, &format!("{types} --config plant.toml")).await;
    assert_eq!(answer["unknown_types"], json!(["earlier", "later"]));
    for zone in ["earlier-zone", "later-zone"] {
        cluster.run(&format!("query {window} --zone {zone} --config plant.toml")).await.assert_error(2, "unknown zone");
    }
}

#[tokio::test]
#[should_panic(expected = "the zone is known")]
async fn known_issue_scoped_user_cannot_probe_a_zone_of_a_robot_that_was_moved_while_offline() {
    let cluster = start_two_sites("yard").await;
    record_with(&cluster, "cart", "", &[]).await;
    // The registry changes while the robot still drives through its old site.
    move_cart(&cluster, "plant").await;
    record_with(&cluster, "cart", "--offline", &[json!({"type": "drive", "zone": "vault"})]).await;
    record_with(&cluster, "cart", "--offline", &[json!({"type": "drive", "zone": "gate"})]).await;
    let window = close_window(&cluster, Timestamp::now(), &["cart"]).await;
    let output = cluster.run(&format!("query {window} --zone vault --config plant.toml")).await;
    assert_eq!(output.status, 2, "the zone is known");
}
