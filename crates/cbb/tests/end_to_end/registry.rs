//! Sites, enrolment and the life cycle of robots.

use std::fmt::Write;

use serde_json::Value;

use crate::harness::{TestCluster, list_field, wait_until};

async fn record_event(cluster: &TestCluster, directory: &str, event_type: &str) {
    let input = format!("{{\"type\": \"{event_type}\"}}\n");
    cluster.run_with_input(["agent", "--robot-dir", directory, "--stdio"], &input).await.assert_success();
}

async fn query_window(cluster: &TestCluster, site: &str, from: jiff::Timestamp, to: jiff::Timestamp) -> Value {
    cluster.run(&format!("query --site {site} --from {from} --to {to} --format json")).await.parse_json()
}

fn list_expected_robots(answer: &Value) -> Vec<&str> {
    let covered = answer["covered"].as_array().unwrap().iter().map(|name| name.as_str().unwrap());
    let mut names: Vec<_> = covered.chain(list_field(&answer["incomplete"], "robot")).collect();
    names.sort();
    names.dedup();
    names
}

#[tokio::test]
async fn validates_sites_and_enrolments() {
    let cluster = TestCluster::start().await;
    let map = r#"{"type": "FeatureCollection", "features": [{"type": "Feature", "geometry": null, "properties": {"name": "dock-7"}}]}"#;
    std::fs::write(cluster.get_path("map.geojson"), format!("\u{feff}{map}")).unwrap();
    std::fs::write(cluster.get_path("bad.geojson"), "{\"type\": \"Point\"}").unwrap();
    cluster.run("site create depot --time-zone europe/berlin --map map.geojson").await.assert_success();
    let site = &cluster.run("site list --format json").await.parse_json()["sites"][1];
    assert_eq!((&site["time_zone"], &site["zones"][0]), (&"Europe/Berlin".into(), &"dock-7".into()));
    cluster.run("site create depot").await.assert_error(2, "already exists");
    cluster.run("site create yard --time-zone Mars/Olympus").await.assert_error(2, "unknown time zone");
    cluster.run("site create yard --map bad.geojson").await.assert_error(2, "not a GeoJSON FeatureCollection");
    cluster.run("site create yard --map absent.geojson").await.assert_error(2, "absent.geojson");
    cluster.run("site update yard --time-zone UTC").await.assert_error(2, "unknown site");

    cluster.run("robot enroll cart --site yard --robot-dir cart").await.assert_error(2, "unknown site \"yard\"");
    cluster.run("robot enroll cart --site plant --robot-dir cart").await.assert_success();
    cluster.run("robot enroll cart --site plant --robot-dir cart").await.assert_success();
    cluster.run("robot enroll cart --site plant --robot-dir other").await.assert_error(2, "already enrolled");
    cluster.run("robot enroll lift --site plant --robot-dir cart").await.assert_error(2, "belongs to robot");
    let arguments = ["robot", "enroll", "bad\x1b[2J", "--site", "plant", "--robot-dir", "bad"];
    assert!(!cluster.run_with_input(arguments, "").await.assert_error(2, "control character").stderr.contains('\x1b'));
}

#[tokio::test]
async fn invites_6000_robots_from_a_spreadsheet_with_one_use_tokens() {
    let cluster = TestCluster::start().await;
    let mut csv = "\u{feff}Robot Name;Site;Notes\r\n".to_owned();
    (0..6000).for_each(|index| write!(csv, "cart-{index:04};plant;\"a;b\"\r\n").unwrap());
    std::fs::write(cluster.get_path("bad.csv"), format!("{csv}last;yard;\r\n")).unwrap();
    std::fs::write(cluster.get_path("fleet.csv"), format!("{csv};;\r\n")).unwrap();
    cluster.run("robot invite --csv bad.csv --output tokens.csv").await.assert_error(2, "unknown site \"yard\"");
    assert_eq!(cluster.run("token list").await.assert_success().stdout.lines().count(), 2);
    cluster.run("robot invite --csv fleet.csv --output tokens.csv").await.assert_success();

    let tokens = std::fs::read_to_string(cluster.get_path("tokens.csv")).unwrap();
    assert_eq!(tokens.lines().count(), 6001);
    let token = tokens.lines().last().unwrap().strip_prefix("cart-5999,plant,").unwrap();
    let enroll = async |options: &str| {
        cluster
            .run_with_input(format!("robot enroll --config absent.toml --token-file - {options}").split(' '), token)
            .await
    };
    enroll("cart-0001 --robot-dir cart").await.assert_error(2, "the token is for robot \"cart-5999\"");
    enroll("--robot-dir cart").await.assert_success();
    enroll("--robot-dir cart").await.assert_success();
    enroll("--robot-dir copy").await.assert_error(2, "already used");
    record_event(&cluster, "cart", "brake").await;
    assert_eq!(
        list_field(&cluster.run("robot list --format json").await.parse_json()["robots"], "name"),
        ["cart-5999"]
    );
}

#[tokio::test]
async fn moved_and_retired_robots_are_expected_only_where_and_when_they_served() {
    let cluster = TestCluster::start().await;
    cluster.run("site create depot").await.assert_success();
    for name in ["cart", "lift"] {
        cluster.run(&format!("robot enroll {name} --site plant --robot-dir {name}")).await.assert_success();
    }
    let start = jiff::Timestamp::now();
    record_event(&cluster, "cart", "before").await;
    let before_changes = jiff::Timestamp::now();
    cluster.run("robot move cart --site depot").await.assert_success();
    cluster.run("robot retire lift").await.assert_success();
    cluster.run("robot move lift --site depot").await.assert_error(2, "retired");
    cluster.run("robot enroll lift --site plant --robot-dir lift").await.assert_error(2, "is retired");
    let after_changes = jiff::Timestamp::now();
    record_event(&cluster, "cart", "after").await;
    let end = jiff::Timestamp::now();

    let earlier = query_window(&cluster, "plant", start, before_changes).await;
    assert_eq!(list_expected_robots(&earlier), ["cart", "lift"]);
    assert!(list_field(&earlier["events"], "type").contains(&"before"));
    assert!(list_expected_robots(&query_window(&cluster, "plant", after_changes, end).await).is_empty());
    let later = query_window(&cluster, "depot", after_changes, end).await;
    assert_eq!(list_expected_robots(&later), ["cart"]);
    assert!(list_field(&later["events"], "type").contains(&"after"));
}

/// Queries do not mark what a node with a stale registry receives in the 200 ms after a revocation.
#[tokio::test]
async fn revocation_returns_only_after_the_receipt_margin() {
    let cluster = TestCluster::start().await;
    for (name, command) in
        [("cart", "robot revoke cart"), ("lift", "robot enroll lift --site plant --robot-dir new --replace")]
    {
        cluster.run(&format!("robot enroll {name} --site plant --robot-dir {name}")).await.assert_success();
        cluster.run(command).await.assert_success();
        let return_time = jiff::Timestamp::now();
        let list = cluster.run("robot list --format json").await.parse_json();
        let robot = list["robots"].as_array().unwrap().iter().find(|robot| robot["name"] == name).unwrap();
        let revocation_time: jiff::Timestamp = robot["keys"][0]["revoked_at"].as_str().unwrap().parse().unwrap();
        let elapsed = return_time.duration_since(revocation_time);
        assert!(elapsed.as_millis() >= 200, "`{command}` returned {elapsed:#} after the revocation");
    }
}

#[tokio::test]
async fn replaced_key_is_revoked_and_earlier_data_still_verifies() {
    let cluster = TestCluster::start().await;
    cluster.run("robot enroll cart --site plant --robot-dir old").await.assert_success();
    let start = jiff::Timestamp::now();
    record_event(&cluster, "old", "first").await;
    let selection = format!("--site plant --from {start} --to {}", jiff::Timestamp::now());
    cluster.run(&format!("export {selection} --output before.cbb")).await.assert_success();

    cluster.run("robot revoke cart --reason stolen").await.assert_success();
    let get_state = async || cluster.run("robot list --format json").await.parse_json()["robots"][0]["state"].clone();
    assert_eq!(get_state().await, "revoked");
    let enroll_old = "robot enroll cart --site plant --robot-dir old";
    cluster.run(enroll_old).await.assert_error(2, "is revoked");
    cluster.run(&format!("{enroll_old} --replace")).await.assert_error(2, "would keep its key");
    cluster.run("robot enroll cart --site plant --robot-dir new --replace").await.assert_success();
    assert_eq!(get_state().await, "active");
    record_event(&cluster, "new", "second").await;
    record_event(&cluster, "old", "stolen").await;
    let has_finding = async || {
        let list = cluster.run("findings --robot cart --format json").await.parse_json();
        list_field(&list["findings"], "kind").contains(&"after_revocation").then_some(())
    };
    wait_until("the use of the revoked key is reported", has_finding).await;

    cluster.run(&format!("export {selection} --output after.cbb")).await.assert_success();
    for bundle in ["before.cbb", "after.cbb"] {
        cluster.run(&format!("verify {bundle} --trust-root cluster/trust-root.json")).await.assert_success();
    }
    let answer = query_window(&cluster, "plant", start, jiff::Timestamp::now()).await;
    let event_types = list_field(&answer["events"], "type");
    assert!(event_types.contains(&"first") && event_types.contains(&"second"), "{answer}");
}

#[tokio::test]
async fn commands_accept_plain_dates_and_times_before_now() {
    let cluster = TestCluster::start().await;
    cluster.run("robot enroll cart --site plant --robot-dir cart").await.assert_success();
    record_event(&cluster, "cart", "brake").await;
    let today = jiff::Timestamp::now().to_zoned(jiff::tz::TimeZone::UTC).date();
    let days = format!("--from {} --to {}", today.yesterday().unwrap(), today.tomorrow().unwrap());
    for window in ["--from -5min", "--from=-1h --to now", &days] {
        for command in ["query", "search"] {
            let answer = cluster.run(&format!("{command} --site plant {window} --format json")).await.parse_json();
            assert_eq!(list_field(&answer["events"], "type"), ["brake"], "{command} {window}");
        }
        assert!(cluster.run(&format!("audit {window}")).await.stdout.contains("robot.enroll"), "{window}");
    }
    cluster.run("tail --from -5min --exit-when-idle 1").await.assert_success();
    cluster.run("query --site plant --from -5").await.assert_error(2, "such as -30s");
}
