//! `cbb table`.

use parquet::file::reader::SerializedFileReader;
use parquet::record::{Field, Row};

use super::*;
use crate::ingest::raw_robot::{RawRobot, upload_ranges};
use crate::investigation::record_event;
use crate::robot_session::RunningAgent;

fn convert_row(row: &Row) -> Value {
    row.get_column_iter().map(|(name, field)| (name.clone(), convert_field(field))).collect()
}

fn convert_field(field: &Field) -> Value {
    match field {
        Field::Null => Value::Null,
        Field::Str(text) => json!(text),
        Field::Double(number) => json!(number),
        Field::Long(number) => json!(number),
        Field::ULong(number) => json!(number),
        Field::Group(row) => convert_row(row),
        Field::ListInternal(list) => list.elements().iter().map(convert_field).collect(),
        other => json!(other.to_string()),
    }
}

/// Returns the files of the table `stops` whose paths end with `suffix`.
fn list_table_files(cluster: &TestCluster, suffix: &str) -> Vec<PathBuf> {
    let paths = find_files(cluster, "/tables/stops/").into_iter().map(|(_, path)| path);
    paths.filter(|path| path.to_string_lossy().ends_with(suffix)).collect()
}

/// Returns the rows of `stops` in the order of robots and sequences.
pub fn read_rows(cluster: &TestCluster) -> Vec<Value> {
    let files = list_table_files(cluster, ".parquet").into_iter().filter_map(|path| std::fs::File::open(path).ok());
    let rows = files.flat_map(|file| SerializedFileReader::new(file).unwrap());
    let mut rows = Vec::from_iter(rows.map(|row| convert_row(&row.unwrap())));
    rows.sort_by_key(|row| (row["robot"].to_string(), row["sequence"].as_u64()));
    rows
}

pub fn list_values(rows: &[Value], pointer: &str) -> Value {
    rows.iter().map(|row| row.pointer(pointer).cloned().unwrap_or_default()).collect()
}

/// Waits until the rows have `expected` at the JSON pointer `pointer`, and returns them.
pub async fn wait_for_rows(cluster: &TestCluster, pointer: &str, expected: Value) -> Vec<Value> {
    let deadline = std::time::Instant::now() + std::time::Duration::from_secs(120);
    loop {
        let rows = read_rows(cluster);
        if list_values(&rows, pointer) == expected {
            return rows;
        } else if std::time::Instant::now() > deadline {
            panic!("{pointer} is not {expected} in {rows:#?}: {:?}", cluster.run("table list").await);
        }
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    }
}

/// Waits until a coverage file of `stops` names `robot` with `reason`.
async fn wait_for_reason(cluster: &TestCluster, robot: &str, reason: &str) {
    let has_reason = |path: PathBuf| {
        let coverage: Value = serde_json::from_slice(&std::fs::read(path).ok()?).unwrap();
        let is_named = coverage["possibly_incomplete"].as_array()?.contains(&json!({"robot": robot, "reason": reason}));
        is_named.then(|| assert_eq!(coverage["incomplete"], true))
    };
    wait_until(reason, async || list_table_files(cluster, "/_coverage.json").into_iter().find_map(has_reason)).await;
}

fn create_stop(speed: impl serde::Serialize) -> Value {
    json!({"type": "stop", "payload": json!({"speed": speed}).to_string()})
}

fn create_firmware(version: &str) -> Value {
    json!({"type": "firmware", "retained": true, "source": "updater", "payload": version})
}

#[tokio::test]
async fn has_the_history_and_new_events_with_their_delays_and_retained_values() {
    let (cluster, start) = (start_with_robots(DIRECTORY_ARCHIVE, &["cart", "door", "silent"]).await, Timestamp::now());
    let alarm = record_event(&cluster, "door", json!({"type": "alarm"})).await;
    let reaction = json!({"type": "stop", "payload": r#"{"speed": 2}"#, "citations": [alarm["token"]]});
    let events = [create_stop(1), create_firmware("1.0"), reaction, json!({"type": "drive"})];
    record_with(&cluster, "cart", "", &events).await;
    let selection = close_window(&cluster, start, &["cart", "door"]).await;
    archive_everything(&cluster).await;

    let create = "table create stops --type stop --select speed --with-retained firmware";
    cluster.run(create).await.assert_success();
    wait_for_rows(&cluster, "/speed", json!([1.0, 2.0])).await;
    record_with(&cluster, "cart", "", &[create_stop(3), create_firmware("\"2.0\""), create_stop(4.5)]).await;
    let rows = wait_for_rows(&cluster, "/speed", json!([1.0, 2.0, 3.0, 4.5])).await;
    assert_eq!(list_values(&rows, "/firmware"), json!([null, "1.0", "1.0", "2.0"]));
    let (citation, answer) = (&rows[1]["citations"][0], run_query(&cluster, &selection).await);
    assert_eq!([&citation["robot"], &citation["type"], &citation["status"]], ["door", "alarm", "resolved"]);
    let get_time = |event: &Value, bound: &str| {
        let listed = answer["events"].as_array().unwrap().iter().find(|other| other["hash"] == event["hash"]).unwrap();
        listed[bound].as_str().unwrap().parse::<Timestamp>().unwrap().as_nanosecond() as i64
    };
    let [min_ns, max_ns] = ["delay_min_ns", "delay_max_ns"].map(|key| citation[key].as_i64().unwrap());
    // A query can narrow the intervals by the citation.
    assert!(min_ns <= (get_time(&rows[1], "earliest") - get_time(&alarm, "latest")).max(0), "{citation}");
    assert!(max_ns >= get_time(&rows[1], "latest") - get_time(&alarm, "earliest"), "{citation}");
    wait_for_reason(&cluster, "silent", "not_sealed").await;

    // A value of another type changes the column of every file.
    record_event(&cluster, "cart", create_stop("fast")).await;
    wait_for_rows(&cluster, "/speed", json!(["1", "2", "3", "4.5", "fast"])).await;
    cluster.run(create).await.assert_success();
    cluster.run("table create stops --type drive").await.assert_error(2, "another definition");
    assert_eq!(
        cluster.run("table list --format json").await.parse_json()["tables"][0]["select"],
        json!(["speed:text"])
    );
    cluster.run("scrub").await.assert_success();
    cluster.run("table delete stops").await.assert_success();
    assert_eq!(read_rows(&cluster), [Value::Null; 0]);
}

#[tokio::test]
async fn retained_value_is_null_after_an_unclean_restart_until_it_is_confirmed() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    let mut agent = RunningAgent::start(&cluster, "cart", "");
    for event in [create_firmware("1.0"), create_stop(1)] {
        agent.save_event(event).await;
    }
    agent.kill().await;
    let confirmation = json!({"type": "cbb.confirm:firmware", "retained": true, "source": "updater"});
    record_with(&cluster, "cart", "", &[create_stop(2), confirmation, create_stop(3)]).await;
    cluster.run("table create stops --type stop --with-retained firmware").await.assert_success();
    wait_for_rows(&cluster, "/firmware", json!(["1.0", null, "1.0"])).await;
}

#[tokio::test]
async fn backlog_adds_each_row_once_and_completes_the_rows_that_depend_on_it() {
    let cluster = TestCluster::start_with(3, DIRECTORY_ARCHIVE).await;
    let (mut cart, mut door) = (RawRobot::enroll(&cluster, "cart").await, RawRobot::enroll(&cluster, "door").await);
    door.record_events(1, "");
    cart.record("firmware", b"1.0", |header| header.flags.retained = true);
    cart.record("react", b"", |header| header.flags.retained = false);
    cart.record("firmware", b"2.0", |header| header.flags.retained = true);
    cart.record("react", b"", |header| header.flags.retained = false);
    cart.record_citation(door.get_citation(3));
    upload_ranges(&cart, &[(2, 4), (7, 7)]).await;
    cluster.run("table create stops --type react --with-retained firmware").await.assert_success();
    let rows = wait_for_rows(&cluster, "/firmware", json!(["1.0", null])).await;
    assert_eq!(rows[1]["citations"][0]["status"], "pending");

    upload_ranges(&cart, &[(5, 6)]).await;
    upload_ranges(&door, &[(2, 3)]).await;
    wait_for_rows(&cluster, "/firmware", json!(["1.0", "2.0", "2.0"])).await;
    wait_for_rows(&cluster, "/citations/0/type", json!([null, null, "tick"])).await;
}

#[tokio::test]
async fn continues_without_any_one_node_and_builds_a_lost_file_again() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    cluster.run("table create stops --type stop --select speed:int").await.assert_success();
    for index in 0..3 {
        cluster.nodes.kill_node(index).await.unwrap();
        record_event(&cluster, "cart", create_stop(index)).await;
        wait_for_rows(&cluster, "/speed", (0..=index).collect()).await;
        cluster.nodes.start_node(index).await.unwrap();
        cluster.nodes.wait_until_ready().await.unwrap();
    }
    let remove_files =
        |_: &Path| list_table_files(&cluster, ".parquet").iter().for_each(|path| std::fs::remove_file(path).unwrap());
    restart_nodes(&cluster, remove_files).await;
    wait_for_rows(&cluster, "/speed", json!([0, 1, 2])).await;
}

#[tokio::test]
async fn failing_writer_is_a_problem_in_the_status() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &[]).await;
    cluster.run("table create stops --type stop").await.assert_success();
    let manifest_path =
        wait_until("a round has ended", async || list_table_files(&cluster, "/_manifest.json").pop()).await;
    // A file takes the path of the site's directory.
    std::fs::write(manifest_path.parent().unwrap().with_file_name("site=depot"), "").unwrap();
    cluster.run("site create depot").await.assert_success();
    super::identity::wait_for_problem(&cluster, r#"table "stops" is not updated in site "depot""#).await;
}

#[tokio::test]
async fn retention_removes_rows_before_it_succeeds() {
    let (cluster, start) = (start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await, Timestamp::now());
    record_with(&cluster, "cart", "", &[create_stop(1), json!({"type": "brake"})]).await;
    wait_until_logged(&cluster, &close_window(&cluster, start, &["cart"]).await).await;
    archive_everything(&cluster).await;
    cluster.run("table create stops --type stop --type brake --select speed").await.assert_success();
    wait_for_rows(&cluster, "/type", json!(["stop", "brake"])).await;
    advance_clocks(&cluster, 40).await;

    cluster.run("retention set --type stop --max-age 30d").await.assert_success();
    assert_eq!(run_job(&cluster, "retention apply", "redacted_events").await, 1);
    assert_eq!(list_values(&read_rows(&cluster), "/type"), json!(["brake"]));
    wait_for_reason(&cluster, "cart", "expired").await;
    // A table that is built again does not bring the row back.
    list_table_files(&cluster, "").iter().for_each(|path| _ = std::fs::remove_file(path));
    advance_clocks(&cluster, 40).await;
    wait_for_rows(&cluster, "/type", json!(["brake"])).await;
    cluster.run("retention set --other-types --max-age 30d").await.assert_success();
    assert!(run_job(&cluster, "retention apply", "deleted_entries").await > 0);
    assert_eq!(read_rows(&cluster), [Value::Null; 0]);
}

#[tokio::test]
async fn needs_an_archive_an_administrator_and_distinct_column_names() {
    let (cluster, local) = tokio::join!(TestCluster::start_with(3, DIRECTORY_ARCHIVE), TestCluster::start_with(3, ""));
    local.run("table create stops --type stop").await.assert_error(2, "needs an archive");
    for (options, expected) in [
        ("../stops --type stop", "only letters"),
        ("stops --type stop --select Robot", "two columns"),
        ("stops --type stop --with-retained date", "two columns"),
        ("stops --type stop --select a..b", "empty key"),
    ] {
        cluster.run(&format!("table create {options}")).await.assert_error(2, expected);
    }
    cluster.run("table delete stops").await.assert_error(2, "stops");
    for site in ["plant", "depot"] {
        cluster.run(&format!("site create {site}")).await.assert_success();
    }
    cluster.run("table create stops --type stop").await.assert_success();
    for (name, role) in [("alice", "investigator"), ("bob", "administrator")] {
        cluster
            .run(&format!("token create {name} --role {role} --site plant --output {name}.toml"))
            .await
            .assert_success();
        for command in ["create other --type stop", "delete stops"] {
            assert_ne!(
                cluster.run(&format!("table {command} --config {name}.toml")).await.status,
                0,
                "{role} {command}"
            );
        }
    }
    let list = cluster.run("table list --format json --config alice.toml").await.parse_json();
    assert_eq!(crate::harness::list_field(&list["tables"][0]["sites"], "site"), ["plant"]);
    let entries = cluster.run("audit").await.assert_success().stdout;
    assert!(entries.contains("table.create") && entries.contains("table.list"), "{entries}");
}

/// Waits until the last coverage file of `stops` reaches past `time`, and returns it.
async fn wait_for_scan(cluster: &TestCluster, time: Timestamp) -> Value {
    let read_coverage = |path: PathBuf| {
        let coverage: Value = serde_json::from_slice(&std::fs::read(path).ok()?).unwrap();
        (coverage["to"].as_str()?.parse::<Timestamp>().unwrap() > time).then_some(coverage)
    };
    let find_coverage = async || list_table_files(cluster, "/_coverage.json").into_iter().find_map(read_coverage);
    wait_until("the table has scanned the time", find_coverage).await
}

/// Returns a cluster with the table `stops`, which has one row of the suspended robot `cart`.
async fn start_with_suspended_robot() -> TestCluster {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    let mut agent = RunningAgent::start(&cluster, "cart", "");
    agent.save_event(create_stop(1)).await;
    cluster.run("robot suspend cart").await.assert_success();
    crate::investigation::wait_for_event_age(&cluster, "--robot cart --type stop", 2).await;
    agent.finish().await;
    cluster.run("table create stops --type stop --select speed:int").await.assert_success();
    wait_for_rows(&cluster, "/speed", json!([1])).await;
    cluster
}

#[tokio::test]
async fn names_a_suspended_robot_and_the_crash_of_its_offline_run() {
    let cluster = start_with_suspended_robot().await;
    let mut agent = RunningAgent::start(&cluster, "cart", "--offline");
    agent.send_request(json!({"type": "drive"})).await;
    agent.send_request(json!({"command": "flush"})).await;
    agent.kill().await;
    let coverage = wait_for_scan(&cluster, Timestamp::now()).await;
    assert_eq!((&coverage["incomplete"], &coverage["suspended"]), (&json!(false), &json!(["cart"])));
    let agent = RunningAgent::start(&cluster, "cart", "");
    wait_for_reason(&cluster, "cart", "unclean_restart").await;
    agent.finish().await;
}

#[tokio::test]
async fn late_row_is_added_after_a_round_whose_writes_have_failed() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    record_with(&cluster, "cart", "", &[]).await;
    record_with(&cluster, "cart", "--offline", &[create_stop(1)]).await;
    cluster.run("table create stops --type stop --select speed:int").await.assert_success();
    wait_for_scan(&cluster, Timestamp::now() + jiff::SignedDuration::from_secs(1)).await;
    let paths = list_table_files(&cluster, "/_coverage.json");
    let directories = Vec::from_iter(paths.iter().map(|path| path.parent().unwrap()));
    // After 30 days, only the event stream has a span scanned again.
    advance_clocks(&cluster, 40).await;
    let is_final = async || {
        let path = list_table_files(&cluster, "/_manifest.json").pop()?;
        let manifest: Value = serde_json::from_slice(&std::fs::read(path).ok()?).unwrap();
        let get_partition =
            |directory: &Path| &manifest["partitions"][directory.to_str().unwrap().rsplit_once('=').unwrap().1];
        directories.iter().all(|directory| get_partition(directory)["provisional_spans"] == json!({})).then_some(())
    };
    wait_until("the spans are final", is_final).await;
    wait_for_scan(&cluster, get_shifted_time(39)).await;
    let count_failures = || {
        let read_log = |index| std::fs::read_to_string(cluster.nodes.get_node_log_path(index)).unwrap();
        let is_failure = |line: &&str| line.contains("a round of a table has failed") && line.contains("/date=");
        (0..3).map(|index| read_log(index).lines().filter(is_failure).count()).sum::<usize>()
    };
    for directory in &directories {
        std::fs::remove_dir_all(directory).unwrap();
        std::fs::write(directory, "").unwrap();
    }
    cluster.run("robot salvage --robot cart cart").await.assert_success();
    wait_until("a round has failed", async || (count_failures() > 0).then_some(())).await;
    directories.iter().for_each(|directory| std::fs::remove_file(directory).unwrap());
    wait_for_rows(&cluster, "/speed", json!([1])).await;
}

/// Returns a cluster whose clocks pass midnight after the start of the agent of `cart`, that agent, and a time before midnight.
async fn start_before_midnight() -> (TestCluster, RunningAgent, Timestamp) {
    let mut lead_ns = 15 * cbb_format::NANOSECONDS_PER_SECOND;
    loop {
        let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
        let midnight = Timestamp::now() + jiff::SignedDuration::from_nanos(lead_ns);
        let clock_offset_ns = DAY_NS - midnight.as_nanosecond() as i64 % DAY_NS;
        let faults = NodeFaults { clock_offset_ns, ..NodeFaults::default() };
        restart_nodes(&cluster, |_| faults.write_file(&cluster.get_path("cluster/faults.json")).unwrap()).await;
        let mut agent = RunningAgent::start(&cluster, "cart", "");
        agent.save_event(create_stop(1)).await;
        let time = Timestamp::now();
        if time + jiff::SignedDuration::from_secs(2) < midnight {
            cluster.run("table create stops --type stop").await.assert_success();
            wait_for_scan(&cluster, midnight + jiff::SignedDuration::from_nanos(clock_offset_ns)).await;
            return (cluster, agent, time);
        }
        lead_ns *= 2;
    }
}

#[tokio::test]
async fn earlier_date_names_a_loss_that_is_declared_after_midnight() {
    let (cluster, mut agent, start) = start_before_midnight().await;
    let wait_for_earlier_date = async |description: &str, expected: Value| {
        let has_reasons = async || {
            let mut paths = list_table_files(&cluster, "/_coverage.json");
            paths.sort();
            let coverage: Value = serde_json::from_slice(&std::fs::read(paths.iter().nth_back(1)?).ok()?).unwrap();
            (coverage["possibly_incomplete"] == expected).then_some(())
        };
        wait_until(description, has_reasons).await;
    };
    wait_for_earlier_date("the date is complete", json!([])).await;
    let age_ms = Timestamp::now().duration_since(start).as_millis() as u64;
    agent.send_request(json!({"command": "report_dropped_events", "event_count": 1, "age_ms": age_ms})).await;
    wait_for_earlier_date("the date names the loss", json!([{"robot": "cart", "reason": "overflow"}])).await;
    agent.finish().await;
}
