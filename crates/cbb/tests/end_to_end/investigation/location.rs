//! Area selections of robots that report zones, poses, both and neither.

use serde_json::json;

use super::*;
use crate::harness::list_field;
use crate::robot_session::run_query;

/// Draws each zone from its `x` range and y = -10 m to 10 m.
pub(super) async fn update_map(cluster: &TestCluster, zones: &[(&str, i32, i32)]) {
    let draw = |&(name, left, right): &(&str, i32, i32)| {
        let ring = [[left, -10], [right, -10], [right, 10], [left, 10], [left, -10]];
        json!({"type": "Feature", "properties": {"name": name}, "geometry": {"type": "Polygon", "coordinates": [ring]}})
    };
    let map = json!({"type": "FeatureCollection", "features": Vec::from_iter(zones.iter().map(draw))});
    std::fs::write(cluster.get_path("map.geojson"), map.to_string()).unwrap();
    cluster.run("site update plant --map map.geojson").await.assert_success();
}

#[tokio::test]
async fn selects_every_robot_that_its_record_does_not_place_outside() {
    let robots = ["aisle", "bridge", "crossing", "door", "far", "nested", "parked", "returning", "silent"];
    let cluster = start_with_robots("", &robots).await;
    update_map(&cluster, &[("dock", -5, 5), ("bay", -1, 1), ("aisle", 5, 20)]).await;
    cluster.run("robot locate door --at -40,0").await.assert_success();
    let at = |x: i32| json!({"type": "odometry", "pose": {"x": x, "y": 0, "heading": 0}});
    let observe = |vehicle, x| json!({"type": "state", "observed": true, "subjects": [vehicle], "pose": at(x)["pose"]});
    for (robot, events) in [
        ("aisle", vec![json!({"type": "enter", "zone": "aisle"})]),
        ("bridge", vec![observe("acme/1", 0)]),
        ("bridge", vec![observe("acme/2", 50)]),
        ("crossing", vec![at(-30)]),
        ("far", vec![at(0)]),
        ("far", vec![at(50)]),
        ("nested", vec![json!({"type": "enter", "zone": "bay"})]),
        ("parked", vec![at(1)]),
        ("returning", vec![at(0), at(-30)]),
    ] {
        record_with(&cluster, robot, "", &events).await;
    }
    // Each robot restarts, and is sealed past its last location before the window starts.
    close_window(&cluster, Timestamp::now(), &robots).await;
    let start = Timestamp::now();
    for robot in robots {
        record_event(&cluster, robot, json!({"type": "collision"})).await;
    }
    let window = close_window(&cluster, start, &robots).await;
    record_event(&cluster, "crossing", at(30)).await;
    record_event(&cluster, "returning", at(30)).await;
    // A later map changes no verdict.
    update_map(&cluster, &[("dock", 100, 105), ("bay", -1, 1), ("aisle", 5, 20)]).await;

    for area in ["--zone dock", "--near 0,0,2"] {
        cluster.run(&format!("export {window} {area} --output incident.cbb")).await.assert_success();
        for answer in [run_query(&cluster, &format!("{window} {area}")).await, run_query(&cluster, OFFLINE).await] {
            assert_eq!(answer["elsewhere"], json!(["aisle", "door", "far"]), "{area}");
            assert_eq!(
                answer["selected"],
                json!(["bridge", "crossing", "nested", "parked", "returning", "silent"]),
                "{area}"
            );
            assert_eq!(answer["unlocated"], json!(["silent"]), "{area}");
            assert_eq!(
                list_field(&answer["last_poses"], "robot"),
                ["bridge", "bridge", "crossing", "parked", "returning"]
            );
        }
        let table = cluster.run(&format!("query {window} {area}")).await.assert_success();
        assert!(table.stdout.contains("LOCATION UNKNOWN: silent"), "{}", table.stdout);
        std::fs::remove_file(cluster.get_path("incident.cbb")).unwrap();
    }
    let answer = run_query(&cluster, &format!("{window} --robot parked")).await;
    assert_eq!(answer["last_poses"][0]["pose"]["x"], 1.0);
    let found =
        cluster.run("search --site plant --zone dock --type odometry --type enter --format json").await.parse_json();
    let mut found = list_field(&found["events"], "robot");
    found.sort_unstable();
    assert_eq!(found, ["far", "nested", "parked", "returning"]);
}

#[tokio::test]
async fn client_evaluates_zone_query_although_a_robot_elsewhere_restarted() {
    let cluster = start_with_robots("", &["cart", "forklift"]).await;
    record_event(&cluster, "cart", json!({"type": "charge", "zone": "charger"})).await;
    close_window(&cluster, Timestamp::now(), &["cart"]).await;
    let start = Timestamp::now();
    // The command evaluates an answer of at least 1,000 events itself.
    record_with(&cluster, "forklift", "", &vec![json!({"type": "decision", "zone": "dock"}); 1500]).await;
    let window = close_window(&cluster, start, &["cart", "forklift"]).await;
    record_event(&cluster, "cart", json!({"type": "charge", "zone": "charger"})).await;

    let answer = run_query(&cluster, &format!("{window} --zone dock")).await;
    assert_eq!(answer["event_count"], 1500);
    assert_eq!((&answer["elsewhere"], &answer["incomplete"]), (&json!(["cart"]), &json!([])));
}

#[tokio::test]
async fn zone_export_omits_the_entries_of_a_robot_elsewhere_at_its_first_start() {
    let (robots, start) = (["cart", "unlocated"], Timestamp::now());
    let cluster = start_with_robots("", &robots).await;
    update_map(&cluster, &[("dock", -5, 5), ("aisle", 10, 20), ("charger", 30, 40)]).await;
    let charge = json!({"type": "charge", "zone": "charger"});
    record_with(&cluster, "unlocated", "", &[json!({"type": "collision"}), charge.clone()]).await;
    record_with(&cluster, "cart", "", &vec![charge; 100]).await;
    record_event(&cluster, "unlocated", json!({"type": "enter", "zone": "aisle"})).await;
    let events = run_query(&cluster, &close_window(&cluster, start, &robots).await).await["events"].clone();
    // A presence record needs a seal from more than the greatest delay after the window.
    let end = Timestamp::now();
    record_event(&cluster, "cart", json!({"type": "wait"})).await;
    wait_for_event_age(&cluster, "", 1).await;
    close_window(&cluster, Timestamp::now(), &robots).await;
    // The window starts just before each robot's first zone, however long the enrolment took.
    for (robot, verdict) in [("cart", "elsewhere"), ("unlocated", "unlocated")] {
        let first = events.as_array().unwrap().iter().find(|event| event["robot"] == robot).unwrap();
        let earliest: Timestamp = first["earliest"].as_str().unwrap().parse().unwrap();
        let from = earliest - jiff::SignedDuration::from_millis(100);
        let selection = format!("--site plant --from {from} --to {end} --robot {robot} --zone dock");
        cluster.run(&format!("export {selection} --output incident.cbb")).await.assert_success();
        for answer in [run_query(&cluster, &selection).await, run_query(&cluster, OFFLINE).await] {
            assert_eq!(answer[verdict], json!([robot]));
        }
        let report = cluster.run("verify incident.cbb --trust-root cluster/trust-root.json").await.assert_success();
        let has_presence_record = report.stdout.contains("whose entries are not in the bundle");
        assert_eq!(has_presence_record, verdict == "elsewhere", "{}", report.stdout);
        std::fs::remove_file(cluster.get_path("incident.cbb")).unwrap();
    }
}

#[tokio::test]
async fn reads_the_next_pose_of_each_vehicle_of_a_bridge() {
    let (robots, next_positions) = (["crossing", "leaving"], [30, -40]);
    let cluster = start_with_robots("", &robots).await;
    let observe = |vehicle: &str, x: i32| json!({"type": "state", "observed": true, "subjects": [vehicle], "pose": {"x": x, "y": 0, "heading": 0}});
    for robot in robots {
        record_with(&cluster, robot, "", &[observe("acme/1", -30), observe("acme/2", 100)]).await;
    }
    let window = close_window(&cluster, Timestamp::now(), &robots).await;
    for (robot, x) in robots.into_iter().zip(next_positions) {
        for _ in 0..8 {
            record_event(&cluster, robot, observe("acme/2", 100)).await;
        }
        record_event(&cluster, robot, observe("acme/1", x)).await;
    }
    cluster.run(&format!("export {window} --near 0,0,2 --output incident.cbb")).await.assert_success();
    for answer in [run_query(&cluster, &format!("{window} --near 0,0,2")).await, run_query(&cluster, OFFLINE).await] {
        let verdicts = json!([answer["selected"], answer["elsewhere"], answer["unlocated"]]);
        assert_eq!(verdicts, json!([["crossing"], ["leaving"], []]));
    }
}

#[tokio::test]
async fn scoped_bundle_lacks_what_a_bridge_recorded_after_its_move() {
    let robots = ["reporting", "silent"];
    let cluster = start_with_robots("", &robots).await;
    cluster.run("site create yard").await.assert_success();
    cluster.run("token create reader --role investigator --site plant --output plant.toml").await.assert_success();
    let observe = |event_type: &str| json!({"type": event_type, "observed": true, "subjects": ["acme/1"], "pose": {"x": 50, "y": 0, "heading": 0}});
    for robot in robots {
        record_event(&cluster, robot, observe("state")).await;
    }
    wait_for_event_age(&cluster, "", 1).await;
    let selection = close_window(&cluster, Timestamp::now(), &robots).await + " --near 0,0,2";
    record_event(&cluster, "reporting", observe("state")).await;
    // The leaves of these entries then end before the move.
    crate::history::wait_until_logged(&cluster, &close_window(&cluster, Timestamp::now(), &robots).await).await;
    for robot in robots {
        cluster.run(&format!("robot move {robot} --site yard")).await.assert_success();
    }
    let end = Timestamp::now() + jiff::SignedDuration::from_secs(2);
    crate::harness::wait_until("no interval reaches the move", async || (Timestamp::now() > end).then_some(())).await;
    for robot in robots {
        record_with(&cluster, robot, "", &vec![observe("yard_state"); 1100]).await;
    }

    cluster.run(&format!("export {selection} --output incident.cbb --config plant.toml")).await.assert_success();
    let types = list_bundle_entries(&cluster, |event| event.event_type().to_owned());
    assert!(types.contains("state") && !types.contains("yard_state"), "{types:?}");
    for source in [&selection, &format!("{selection} --config plant.toml"), OFFLINE] {
        let answer = run_query(&cluster, source).await;
        assert_eq!(json!([answer["elsewhere"], answer["unlocated"]]), json!([["reporting"], ["silent"]]), "{source}");
    }
}

#[tokio::test]
async fn selects_and_finds_every_spelling_of_a_zone() {
    let spellings = [("decomposed", "Ku\u{308}hlhaus 2"), ("office", "office"), ("trailing", "K\u{fc}hlhaus 2 ")];
    let robots = spellings.map(|(robot, _)| robot);
    let cluster = start_with_robots("", &robots).await;
    let start = Timestamp::now();
    for (robot, zone) in spellings {
        record_event(&cluster, robot, json!({"type": "brake", "zone": zone})).await;
    }
    // No robot has recorded this spelling, so the index has no hash of it.
    let selection = format!("{} --zone K\u{fc}hlhaus\u{a0}2", close_window(&cluster, start, &robots).await);
    let run_command = async |command: &str| {
        let command_line = format!("{command} {selection}");
        cluster.run_with_input(command_line.split(' '), "").await.assert_success()
    };
    let probe = async || {
        let output = cluster.run_with_input(format!("query {selection} --format json").split(' '), "").await;
        (output.status == 0).then(|| output.parse_json())
    };
    let answer = crate::harness::wait_until("the registry knows a spelling", probe).await;
    run_command("export --output incident.cbb").await;
    let expected = ["decomposed", "trailing"];
    for answer in [answer, run_query(&cluster, OFFLINE).await] {
        assert_eq!((&answer["selected"], &answer["elsewhere"]), (&json!(expected), &json!(["office"])));
    }
    assert_eq!(list_field(&run_command("search --format json").await.parse_json()["events"], "robot"), expected);
    assert_eq!(run_command("search --count --format json").await.parse_json()["total_count"], 2);
}
