//! `cbb demo`, `cbb bench` and `cbb sim`.

use futures::future::join_all;
use serde_json::Value;

use crate::harness::{Output, TestCluster, Workspace, list_field};

const SMALL_FLEET: &str = r#"
sites = [{ name = "north", robots = 12 }, { name = "south", robots = 6 }]
run = { warm_up_s = 0.5, duration_s = 3 }
servers.config.worker_threads = 2
robots.emission.rate_hz = { uniform = [10, 40] }
robots.payload.size_bytes = { lognormal = { mean = 200, sigma = 1 } }
robots.citations = { share = 0.3, targets = [{ kind = "nearby" }, { kind = "other_site" }] }
robots.clock = { offset_ms = { uniform = [-1500, 1500] }, drift_ppm = { uniform = [-100, 100] } }

[queries]
rate_hz = 2
classes = [
  { name = "robots", selection = "robots", robot_count = 4, window_s = 2 },
  { name = "zones", selection = "zones", robot_count = 4, window_s = 2 },
  { name = "near", selection = "near", window_s = 2, types = ["telemetry"] },
]
"#;

/// Writes `scenario.toml`, which extends the small fleet by `text`.
fn write_scenario(workspace: &Workspace, text: &str) {
    std::fs::write(workspace.get_path("fleet.toml"), SMALL_FLEET).unwrap();
    std::fs::write(workspace.get_path("scenario.toml"), format!("extends = 'fleet.toml'\n{text}")).unwrap();
}

fn read_report(workspace: &Workspace, name: &str) -> Value {
    serde_json::from_slice(&std::fs::read(workspace.get_path(name)).unwrap()).unwrap()
}

async fn run_bench(text: &str) -> (Output, Value) {
    let workspace = Workspace::new();
    write_scenario(&workspace, text);
    std::fs::create_dir(workspace.get_path("data")).unwrap();
    let output = workspace.run("bench scenario.toml --data-dir data --report report.json").await;
    assert_eq!(std::fs::read_dir(workspace.get_path("data")).unwrap().count(), 0, "the cluster's directory is removed");
    assert!(!output.stdout.is_empty(), "{output:#?}");
    (output, read_report(&workspace, "report.json"))
}

#[tokio::test]
async fn demo_shows_the_true_order_and_leaves_a_bundle_that_verifies() {
    let workspace = Workspace::new();
    let stdout = workspace.run("demo --data-dir demo --exit").await.assert_success().stdout;
    let list_columns = |text: &str| Vec::from_iter(stdout.lines().filter_map(|line| line.find(text)).take(2));
    // In the first table, the left column has the cause first and the right column the reaction.
    let (cause_columns, reaction_columns) = (list_columns("forklift-07 reverse"), list_columns("cart-0412 brake"));
    assert!(cause_columns[0] < cause_columns[1] && reaction_columns[0] > reaction_columns[1], "{stdout}");
    assert!(stdout.contains("cart-0233 is incomplete (not_sealed)") && stdout.contains("Incomplete: 0."), "{stdout}");

    workspace.run("verify demo/collision.cbb --trust-root demo/trust-root.json").await.assert_success();
    assert_eq!(workspace.run("verify demo/tampered.cbb --trust-root demo/trust-root.json").await.status, 1);
    let status = workspace.run("cluster status --data-dir demo --format json").await.parse_json();
    assert_eq!(list_field(&status["nodes"], "state"), ["down"; 3]);
}

#[tokio::test]
async fn bench_audits_every_event_of_a_storm_with_defects_and_a_power_loss() {
    let (output, report) = run_bench(
        r#"
        groups = [
          { name = "storm", count = 4, exclusive = true, settings.backlog.duration_s = 120 },
          { name = "fork", count = 1, exclusive = true },
          { name = "edit", count = 1, exclusive = true },
          { name = "reboot", count = 2, exclusive = true },
        ]
        timeline = [
          { at_s = 1, group = "storm", action = { kind = "reconnect" } },
          { at_s = 1, group = "fork", action = { kind = "defect", defect = "fork" } },
          { at_s = 1, group = "edit", action = { kind = "defect", defect = "edited_payload" } },
          { at_s = 1.5, group = "reboot", action = { kind = "reboot", power_loss = true } },
        ]
        server_faults = [{ at_s = 1.1, kind = "power_loss", holding = "storm", duration_s = 0.5 }]
        "#,
    )
    .await;
    assert!(output.assert_success().stdout.starts_with("scenario: audit passed events_per_core_second="));
    assert_eq!(report["violations"], serde_json::json!([]));
    assert_eq!(report["events_audited"], report["events_saved"]);
    assert_eq!((&report["findings"]["fork"], &report["findings"]["invalid_segment"]), (&1.into(), &1.into()));
    for field in [
        "events_saved",
        "server_cpu_seconds",
        "events_per_core_second",
        "live_ack_p99_ms",
        "live_ack_max_ms",
        "query_p99_ms",
        "storm_drain_seconds",
        "payload_bytes",
        "robot_sent_bytes",
        "stored_bytes_per_copy",
        "node_peak_rss_bytes",
        "simulator_lag_p99_ms",
    ] {
        assert!(report[field].as_f64().unwrap() > 0.0, "field={field}");
    }
}

#[tokio::test]
async fn memory_limit_applies_to_the_reported_peak() {
    // The nodes reach their peak in the compaction that follows the load.
    let (output, report) = run_bench("servers.memory_limit_bytes = 1").await;
    let expected = format!("peak_rss_bytes={}, memory_limit_bytes=1", report["node_peak_rss_bytes"]);
    assert!(output.status != 0 && report["violations"].to_string().contains(&expected), "{report:#}");
}

/// Runs a file of `scenarios/` with `options`, and returns the report of its passed audit.
async fn run_reference_scenario(name: &str, options: &str) -> Value {
    let workspace = Workspace::new();
    let directory = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    std::os::unix::fs::symlink(directory, workspace.get_path("scenarios")).unwrap();
    let command_line = format!(
        "bench scenarios/{name} --data-dir . --report report.json --set servers.config.worker_threads=2 {options}"
    );
    workspace.run(&command_line).await.assert_success();
    read_report(&workspace, "report.json")
}

#[tokio::test]
async fn area_selections_have_every_robot_that_was_in_the_area() {
    let options = "--scale 0.4 --set run.duration_s=8";
    let report = run_reference_scenario("locations.toml", options).await;
    let get_count = |kind: &str, field: &str| report["area_selection"][kind][field].as_u64().unwrap();
    for kind in ["zones", "poses", "both"] {
        assert!((1..get_count(kind, "robots")).contains(&get_count(kind, "selected")), "kind={kind}: {report:#}");
    }
    assert_eq!(get_count("neither", "selected"), get_count("neither", "robots"));
    assert!(report["needlessly_selected_robots"].as_u64().unwrap() >= get_count("neither", "needless").max(1));
}

#[tokio::test]
async fn every_command_is_timed_and_audited() {
    let options = "--scale 0.02 --set run.history_s=10 --set run.warm_up_s=1 --set run.duration_s=6 \
        --set queries.rate_hz=10 --set robots.emission.rate_hz=20";
    let report = run_reference_scenario("commands.toml", options).await;
    for class in ["export", "query", "search", "explain", "explain_pair"] {
        assert!(report["query_classes"][class]["p50_ms"].as_f64() > Some(0.0), "class={class}: {report:#}");
        assert!(report["query_class_means"][class]["events"].as_f64() > Some(0.0), "class={class}: {report:#}");
        let listed_count = report["queries"].as_array().unwrap().iter().filter(|query| query["class"] == class).count();
        assert_eq!(report["query_classes"][class]["count"], listed_count, "class={class}");
    }
}

#[tokio::test]
async fn payloads_come_from_a_recording_of_the_test_data() {
    if crate::robot_session::find_test_data("laser_people.mcap").is_none() {
        return;
    }
    let (output, report) =
        run_bench("robots.payload.generators = [{ kind = 'mcap', file = '$CBB_TEST_DATA/laser_people.mcap' }]").await;
    output.assert_success();
    assert!(report["payload_bytes"].as_u64().unwrap() > 1_000 * report["events_recorded"].as_u64().unwrap());
}

#[tokio::test]
async fn bench_fails_when_every_copy_of_acknowledged_events_is_destroyed() {
    let (output, report) = run_bench(
        r#"
        run.allow_unavailable = true
        server_faults = [{ at_s = 2.5, kind = "old_disk", node = "all", duration_s = 0 }]
        "#,
    )
    .await;
    assert_eq!(output.status, 1, "{output:#?}");
    assert!(list_field(&report["violations"], "check").contains(&"lost_event"), "{report:#}");
}

#[tokio::test]
async fn coordinated_partitions_cite_each_other_and_share_one_report() {
    let cluster = TestCluster::start().await;
    write_scenario(&cluster, "");
    let [address, ..] = cbb_cluster::reserve_addresses(&cluster.get_path("")).unwrap();
    let run_partition = async |index| {
        let command_line =
            format!("sim scenario.toml --partition {index}/3 --coordinator {address} --report {index}.json");
        cluster.run(&command_line).await.assert_success();
        read_report(&cluster, &format!("{index}.json"))
    };
    let reports = join_all((0..3).map(run_partition)).await;
    assert!(reports.iter().all(|report| *report == reports[0]));
    assert_eq!(reports[0]["events_audited"], reports[0]["events_recorded"]);
    assert!(reports[0]["cross_partition_citations"].as_u64().unwrap() > 0);
    assert!(reports[0]["server_cpu_seconds"].as_f64().unwrap() > 0.0);
}

#[tokio::test]
async fn partition_without_a_coordinator_runs_only_its_own_robots() {
    let cluster = TestCluster::start().await;
    write_scenario(&cluster, "");
    cluster.run("sim scenario.toml --partition 1/2 --report report.json").await.assert_success();
    let report = read_report(&cluster, "report.json");
    assert_eq!(report["events_audited"], report["events_recorded"]);
    assert_eq!(cluster.run("robot list --format json").await.parse_json()["robots"].as_array().unwrap().len(), 9);
}

#[tokio::test]
async fn invalid_scenario_is_refused_with_its_cause() {
    let workspace = Workspace::new();
    for (text, expected_message) in [
        ("run.duraton_s = 1", "duraton_s"),
        ("robots.emission.rate = 1", "unknown field `rate`"),
        ("robots.payload.size_bytes = { uniform = [9, 1] }", "reversed"),
        ("robots.payload.generators = [{ kind = 'mcap', file = 'missing.mcap' }]", "missing.mcap"),
        ("groups = [{ name = 'empty', share = 0, settings.link.speed = 1 }]", "`speed`"),
        ("groups = [{ name = 'group', sites = ['east'] }]", "unknown site \"east\""),
        ("timeline = [{ group = 'carts', action = { kind = 'vanish' } }]", "unknown group \"carts\""),
        ("timeline = [{ action = { kind = 'vanish', when = 1 } }]", "`when`"),
        ("timeline = [{ at_s = -5, action = { kind = 'reboot' } }]", "before the run"),
        ("server_faults = [{ kind = 'kill', node = 'node-9' }]", "node-9"),
        ("queries.classes = [{ name = 'a', selection = 'site', limit = 1 }]", "`limit` is limited to"),
        ("queries.classes = [{ name = 'a', selection = 'near', command = 'explain' }]", "an explanation needs"),
        ("run.scale = -1", "scale must be positive"),
        ("run.scale = 1e9", "more than 2000000 robots"),
        ("[run", "line 2"),
    ] {
        write_scenario(&workspace, text);
        workspace.run("bench scenario.toml --report report.json").await.assert_error(2, expected_message);
    }
}

#[tokio::test]
async fn audit_accepts_bundles_that_have_parts() {
    let scenario = r#"
sites = [{ name = "north", robots = 24, grid.robots_per_zone = 2 }]
run = { history_s = 70, warm_up_s = 4, duration_s = 4 }
servers.count = 5
robots.emission.rate_hz = { uniform = [80, 120] }
robots.payload.size_bytes = 100
queries.classes = [
  { name = "robots", selection = "robots", robot_count = 8, window_s = 50 },
  { name = "zones", selection = "zones", robot_count = 8, window_s = 50, offset_s = -10, weight = 2 },
  { name = "site", selection = "site", window_s = 20, offset_s = -10 },
]
"#;
    let (output, report) = run_bench(scenario).await;
    output.assert_success();
    assert!(
        report["query_class_means"].as_object().unwrap().values().any(|class| class["events"].as_f64() > Some(2e4))
    );
}
