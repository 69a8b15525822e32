//! Opens the files that earlier releases wrote. `tests/fixtures/README.md` says how to add a set.

use std::os::unix::fs::PermissionsExt;

use super::*;
use crate::harness::Workspace;
use crate::investigation::stitching::wait_for_pending;
use crate::operations::backup::{destroy_node, restore_cluster};
use crate::robot_session::{enroll_robot, run_agent};
use crate::stream::run_tail;
use crate::transparency::{serve_witness, start_witness, wait_for_attestation};

const FIXTURES_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
const OFFLINE_OPTIONS: &str = "--bundle incident.cbb --trust-root cluster/trust-root.json";

/// The control state names the nodes' addresses, so only one test on a machine can use them at a time.
fn lock_addresses() -> std::fs::File {
    let file = std::fs::File::create(std::env::temp_dir().join("cbb-fixture-addresses.lock")).unwrap();
    file.lock().unwrap();
    file
}

/// Copies the files below `source`, except those of a running process.
pub fn copy_files(source: &Path, target: &Path) {
    for entry in walkdir::WalkDir::new(source).into_iter().map(Result::unwrap) {
        let is_transient =
            ["node.log", "node.pid", "faults.json", "root.json"].iter().any(|name| entry.file_name() == *name);
        if entry.file_type().is_file() && !is_transient {
            let path = target.join(entry.path().strip_prefix(source).unwrap());
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::copy(entry.path(), &path).unwrap();
            // Git does not keep the mode that key files must have.
            std::fs::set_permissions(path, std::fs::Permissions::from_mode(0o600)).unwrap();
        }
    }
}

/// Returns the recorded fields of each event, which no later release may change.
fn list_recorded_fields(answer: &Value) -> Value {
    let fields = ["robot", "sequence", "hash", "type", "zone", "wall_time", "payload_base64"];
    let mut events = answer["events"].as_array().unwrap().clone();
    events.sort_by_key(|event| (event["robot"].to_string(), event["sequence"].as_u64()));
    events.iter().map(|event| Value::from(fields.map(|field| event[field].clone()))).collect()
}

#[tokio::test]
#[ignore = "writes the set that CBB_FIXTURE_NAME names"]
async fn write_fixture() {
    let target = Path::new(FIXTURES_DIRECTORY).join(std::env::var("CBB_FIXTURE_NAME").unwrap());
    assert!(!target.exists(), "{} exists, and a committed set never changes", target.display());
    let (_lock, workspace) = (lock_addresses(), Workspace::new());
    for id in 1..=3 {
        let directory = workspace.get_path(format!("cluster/node-{id}"));
        let config = format!(
            "identity_file = 'identity.json'\ndata_directory = 'data'\npid_file = 'node.pid'\nworker_threads = 2\n\
             listen_address = '127.0.74.{id}:10740'\n{DIRECTORY_ARCHIVE}[http]\nlisten_address = '127.0.74.{id}:10743'\n"
        );
        std::fs::create_dir_all(&directory).unwrap();
        std::fs::write(directory.join("node.toml"), config).unwrap();
    }
    // The binary writes the first control state, so that a set has no file from this process's libraries.
    for command in ["start", "stop"] {
        workspace.run(&format!("cluster {command} --data-dir cluster")).await.assert_success();
    }
    let cluster = TestCluster::start_in(workspace, 3, "").await;
    cluster.run("site create plant").await.assert_success();
    for robot in ["cart", "door", "relay", "stolen"] {
        enroll_robot(&cluster, robot).await;
    }
    cluster.run("robot locate door --zone dock-7 --at 12.5,40").await.assert_success();
    let start = Timestamp::now();
    let create_event = |event_type: &str, index: u32| json!({"type": event_type, "zone": "dock-7", "payload": format!("{:064}", index * 7919)});
    // Tombstones, records without their expired payloads, and whole cold blocks.
    for (event_type, class) in [("deleted", "--other-types"), ("redacted", "--type redacted")] {
        Incident::record(&cluster, &[create_event(event_type, 0)]).await;
        crate::investigation::wait_for_event_age(&cluster, "--robot cart --include-system", 2).await;
        for command in [format!("set {class} --max-age 1s"), "apply".into(), format!("remove {class}")] {
            cluster.run(&format!("retention {command}")).await.assert_success();
        }
        record_with(&cluster, "cart", "", &[]).await;
    }
    let erased = Incident::record(&cluster, &[create_event("erased", 0)]).await;
    cluster.run(&format!("erase {} --type erased --reason DSR-17", erased.selection)).await.assert_success();
    cluster.run("retention set --site plant --type erased --max-age 7777d").await.assert_success();
    // A loss since the start of the operating system, and entries that state a delay.
    let input = "{\"command\": \"open_input\", \"name\": \"/odom\"}\n{\"command\": \"close_input\"}\n";
    run_agent(&cluster, "relay", "", input).await.assert_success();
    let boot_id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap();
    for path in ["relay/sources.json", "relay/clock.toml"].map(|name| cluster.get_path(name)) {
        std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace(boot_id.trim(), "earlier")).unwrap();
    }
    run_agent(&cluster, "relay", "", input).await.assert_success();
    let mut cold_events = Vec::from_iter((0..64).map(|index| create_event("cold", index)));
    cold_events[32..].iter_mut().for_each(|event| event["age_ms"] = 100.into());
    let cold = Incident::record(&cluster, &cold_events).await;
    cluster.run(&format!("hold create claim {}", cold.selection)).await.assert_success();
    cluster.run("trigger create crash --type collision --webhook https://pager.invalid/").await.assert_success();
    cluster.run(&format!("case create incident {}", cold.selection)).await.assert_success();
    cluster.run("case note incident braked-late").await.assert_success();
    let is_saved = async || cluster.run("case export incident --saved --output /dev/null").await.status == 0;
    crate::harness::wait_until("the case's bundle is saved", async || is_saved().await.then_some(())).await;
    record_with(&cluster, "stolen", "", &[create_event("cold", 0)]).await;
    cluster.run("robot revoke stolen --reason theft").await.assert_success();
    archive_everything(&cluster).await;
    // A spool, a pending citation in a data file, and a write-ahead log.
    let spooled_events = [create_event("spooled", 0), json!({"type": "delayed", "age_ms": 100})];
    let spooled = record_with(&cluster, "door", "--offline", &spooled_events).await.remove(0);
    record_with(&cluster, "cart", "", &[json!({"type": "flushed", "citations": [spooled["token"]]})]).await;
    wait_for_pending(&cluster, 1).await;
    cluster.nodes.stop().await.unwrap();
    restart_nodes(&cluster, |_| ()).await;
    let find_marker = async || {
        record_with(&cluster, "cart", "", &[]).await;
        find_files(&cluster, "/positions/").pop()
    };
    crate::harness::wait_until("the archive has a marker of a position", find_marker).await;
    let mut witness = start_witness(&cluster, "insurer").await;
    let witness_key = cluster.run("witness init insurer --data-dir insurer").await.assert_success().stdout;
    run_tail(&cluster, "--cursor-file cursor").await.assert_success();
    let streamed = record_with(&cluster, "cart", "", &[create_event("unflushed", 0)]).await.remove(0);
    let selection = close_window(&cluster, start, &["cart"]).await;
    wait_until_logged(&cluster, &selection).await;
    cluster.run("backup --output backup").await.assert_success();
    let events = list_recorded_fields(&run_query(&cluster, &selection).await);
    // Until the machine restarts, its boot clock dates the spooled event by the nodes' shifted clocks.
    let spooled_selection = "--site plant --from 2020-01-01T00:00:00Z --to 2120-01-01T00:00:00Z";
    let expected = json!({
        "time": Timestamp::now(),
        "selection": selection,
        "events": events,
        "spooled": spooled["hash"],
        "spooled_selection": spooled_selection,
        "robot_with_loss": "relay",
        "case": "incident",
        "erasure": "DSR-17",
        "witness_key": witness_key,
        "streamed": streamed["hash"],
    });
    std::fs::write(cluster.get_path("expected.json"), format!("{expected}\n")).unwrap();
    for index in 0..3 {
        cluster.nodes.kill_node(index).await.unwrap();
    }
    witness.kill().await.unwrap();
    // Each repeated export has kept the bundle before it.
    let kept_bundles = (1..).map(|number| cluster.get_path(format!("incident.{number}.cbb")));
    kept_bundles.take_while(|path| path.exists()).for_each(|path| std::fs::remove_file(path).unwrap());
    copy_files(&cluster.get_path(""), &target);
}

/// Makes the nodes run one day after the set was written, so that its token never expires.
fn set_clocks_after(workspace: &Workspace, expected: &Value) {
    let age = Timestamp::now().duration_since(expected["time"].as_str().unwrap().parse().unwrap());
    let faults = NodeFaults { clock_offset_ns: DAY_NS - age.as_nanos() as i64, ..NodeFaults::default() };
    faults.write_file(&workspace.get_path("cluster/faults.json")).unwrap();
}

async fn check_fixture(directory: &Path) {
    let workspace = Workspace::new();
    copy_files(directory, &workspace.get_path(""));
    let expected: Value = serde_json::from_slice(&std::fs::read(directory.join("expected.json")).unwrap()).unwrap();
    let selection = expected["selection"].as_str().unwrap();
    workspace.run("verify incident.cbb --trust-root cluster/trust-root.json").await.assert_success();
    let offline_answer = run_query(&workspace, &format!("{selection} {OFFLINE_OPTIONS}")).await;
    assert_eq!(list_recorded_fields(&offline_answer), expected["events"]);
    workspace.run("restore backup --config cluster/node-1/node.toml --node node-1").await.assert_success();

    set_clocks_after(&workspace, &expected);
    let cluster = TestCluster::start_in(workspace, 3, "").await;
    let answer = run_query(&cluster, selection).await;
    assert_eq!(list_recorded_fields(&answer), expected["events"]);
    assert!(list_reasons(&answer).contains(&"cart expired".into()));
    let mut witness = None;
    if let Some(key) = expected["witness_key"].as_str() {
        witness = Some(serve_witness(&cluster, "insurer", key).await);
        wait_for_attestation(&cluster, "witnessed_size").await;
    }
    assert!(is_logged(&export_and_verify(&cluster, selection).await));
    drop(witness);
    if let Some(hash) = expected["streamed"].as_str() {
        let output = run_tail(&cluster, "--cursor-file cursor --type unflushed").await.assert_success().stdout;
        assert!(output.contains(hash), "{output}");
    }
    assert!(cluster.run("scrub").await.assert_success().stdout.contains(" 0 damaged"));
    assert!(cluster.run("hold list").await.assert_success().stdout.contains("claim"));
    assert!(cluster.run("audit").await.assert_success().stdout.contains("hold.create"));
    assert_eq!(list_finding_kinds(&cluster).await, [""; 0]);
    if let Some(reason) = expected["erasure"].as_str() {
        let output = cluster.run("retention list").await.assert_success().stdout;
        assert!(output.contains(reason) && output.contains("7777d"), "{output}");
    }

    wait_for_pending(&cluster, 1).await;
    record_with(&cluster, "door", "", &[]).await;
    wait_for_pending(&cluster, 0).await;
    let spooled_selection = expected["spooled_selection"].as_str().unwrap_or(selection);
    let answer = run_query(&cluster, &format!("{spooled_selection} --robot door")).await;
    assert_eq!(answer["events"][0]["hash"], expected["spooled"], "{}", directory.display());
    if let Some(robot) = expected["robot_with_loss"].as_str() {
        let answer = run_query(&cluster, &format!("{spooled_selection} --robot {robot}")).await;
        assert!(list_reasons(&answer).contains(&format!("{robot} overflow")));
    }

    let check_case = async || {
        let Some(name) = expected["case"].as_str() else { return };
        assert!(cluster.run(&format!("case show {name}")).await.assert_success().stdout.contains("braked-late"));
        cluster.run(&format!("case export {name} --saved --output case.cbb")).await.assert_success();
        cluster.run("verify case.cbb --trust-root cluster/trust-root.json").await.assert_success();
        assert!(cluster.run("trigger list").await.assert_success().stdout.contains("https://pager.invalid"));
    };
    check_case().await;

    // The backup's own control state, on empty disks.
    archive_everything(&cluster).await;
    for index in 0..3 {
        destroy_node(&cluster, index).await;
    }
    restore_cluster(&cluster).await;
    let mut answer = run_query(&cluster, &format!("{selection} --robot cart")).await;
    answer["events"].as_array_mut().unwrap().retain(|event| event["hash"] != expected["spooled"]);
    let expected_events = expected["events"].as_array().unwrap().iter().filter(|fields| fields[0] == "cart");
    assert_eq!(list_recorded_fields(&answer), Value::from_iter(expected_events.cloned()));
    assert!(cluster.run("hold list").await.assert_success().stdout.contains("claim"));
    check_case().await;
}

#[tokio::test]
async fn opens_every_committed_format_version() {
    let _lock = lock_addresses();
    let paths = std::fs::read_dir(FIXTURES_DIRECTORY).unwrap().map(|entry| entry.unwrap().path());
    let directories: Vec<_> = paths.filter(|path| path.is_dir()).collect();
    assert_eq!(directories.len(), 6);
    for directory in directories {
        check_fixture(&directory).await;
    }
}

#[tokio::test]
async fn imports_a_data_directory_of_every_committed_format_version() {
    let _lock = lock_addresses();
    let paths = std::fs::read_dir(FIXTURES_DIRECTORY).unwrap().map(|entry| entry.unwrap().path());
    for directory in paths.filter(|path| path.is_dir()) {
        let workspace = Workspace::new();
        copy_files(&directory, &workspace.get_path(""));
        let expected: Value = serde_json::from_slice(&std::fs::read(directory.join("expected.json")).unwrap()).unwrap();
        for (id, option) in [(1, "--control-state"), (2, ""), (3, "")] {
            let node_directory = workspace.get_path(format!("cluster/node-{id}"));
            std::fs::rename(node_directory.join("data"), workspace.get_path(format!("disk-{id}"))).unwrap();
            let restore = format!("restore backup --config cluster/node-{id}/node.toml --node node-{id} {option}");
            workspace.run(&restore).await.assert_success();
        }
        set_clocks_after(&workspace, &expected);
        let cluster = TestCluster::start_in(workspace, 3, "").await;
        let list_events =
            async || list_recorded_fields(&run_query(&cluster, expected["selection"].as_str().unwrap()).await);
        assert_ne!(list_events().await, expected["events"]);
        for id in [1, 2] {
            cluster.run(&format!("node import disk-{id}")).await.assert_success();
        }
        assert_eq!(list_events().await, expected["events"], "{}", directory.display());
    }
}

#[tokio::test]
async fn archive_without_a_marker_is_adopted_only_where_its_objects_are() {
    let (_lock, workspace) = (lock_addresses(), Workspace::new());
    let directory = Path::new(FIXTURES_DIRECTORY).join("version-1");
    copy_files(&directory, &workspace.get_path(""));
    let expected: Value = serde_json::from_slice(&std::fs::read(directory.join("expected.json")).unwrap()).unwrap();
    set_clocks_after(&workspace, &expected);
    let (archive, volume) = (workspace.get_path("53538f6ec26604bf43126ed4e1bddedd"), workspace.get_path("volume"));
    std::fs::rename(&archive, &volume).unwrap();
    let cluster = TestCluster::start_in(workspace, 3, "").await;
    super::identity::wait_for_problem(&cluster, "sampled objects").await;
    cluster.run("archive run --all").await.assert_error(1, "check the mount");
    assert!(!archive.exists());

    std::fs::rename(&volume, &archive).unwrap();
    archive_everything(&cluster).await;
    let answer = run_query(&cluster, expected["selection"].as_str().unwrap()).await;
    assert_eq!(list_recorded_fields(&answer), expected["events"]);
}

/// Replaces each sealed stream of a stopped node by one tombstone, as the retention of release 0.1.0 did.
async fn delete_without_boundary_entry(data_directory: &Path) {
    let config = cbb_storage::StoreConfig::new(data_directory.join("store"));
    let store = cbb_storage::Store::open(cbb_platform::Platform::system(), config).await.unwrap();
    for stream in store.list_all_streams() {
        let summaries = store.read_summaries(&stream.key, cbb_format::SequenceRange::ALL).await.unwrap();
        if summaries.iter().any(|summary| summary.flags.intersects(cbb_format::SummaryFlags::SHUTDOWN)) {
            let mut merged = summaries[0].clone();
            summaries[1..].iter().for_each(|summary| merged.merge(summary));
            store.remove_robot(stream.key.robot).await.unwrap();
            let tombstone = cbb_format::StoredRecord::new_tombstone(merged);
            store.insert(vec![tombstone], cbb_storage::Priority::Bulk).await.unwrap();
        }
    }
    store.close().await;
}

#[tokio::test]
async fn tombstone_of_0_1_0_makes_no_later_window_expired() {
    let cluster = start_with_robots("", &["cart"]).await;
    let deleted = Incident::record(&cluster, &[json!({"type": "lidar"})]).await;
    crate::investigation::wait_for_event_age(&cluster, "--robot cart --include-system", 1).await;
    cluster.nodes.stop().await.unwrap();
    for index in 0..3 {
        delete_without_boundary_entry(cluster.nodes.get_node_data_directory(index)).await;
    }
    restart_nodes(&cluster, |_| ()).await;
    let start = Timestamp::now();
    let selection = format!("--site plant --from {start} --to {}", start + jiff::SignedDuration::from_millis(1));
    // The deleted shutdown entry was the only evidence that the robot was off.
    for _ in 0..2 {
        assert_eq!(list_reasons(&run_query(&cluster, &selection).await), ["cart not_sealed"]);
        assert_eq!(list_reasons(&run_query(&cluster, &deleted.selection).await), ["cart expired"]);
        record_with(&cluster, "cart", "", &[]).await;
    }
}

/// Replaces the chain that a stopped node received after `min_time` by one tombstone, as release 0.1.0 did.
/// With `has_rebooted`, the tombstone's monotonic clock starts at its first anchor.
async fn delete_later_chain(data_directory: &Path, min_time: Timestamp, has_rebooted: bool) {
    let config = cbb_storage::StoreConfig::new(data_directory.join("store"));
    let store = cbb_storage::Store::open(cbb_platform::Platform::system(), config).await.unwrap();
    let mut records = Vec::new();
    for stream in store.list_all_streams() {
        let page = store.read_records(&stream.key, cbb_format::SequenceRange::ALL, usize::MAX).await.unwrap();
        records.extend(page.records);
    }
    let mut summaries = records.iter().map(|record| record.get_summary());
    let robot =
        summaries.find(|summary| summary.flags.intersects(cbb_format::SummaryFlags::SHUTDOWN)).unwrap().stream.robot;
    records.retain(|record| record.get_summary().stream.robot == robot);
    let is_later =
        |record: &mut cbb_format::StoredRecord| record.get_summary().received_at > min_time.as_nanosecond() as i64;
    let deleted = Vec::from_iter(records.extract_if(.., is_later));
    let mut merged = deleted[0].get_summary().clone();
    deleted[1..].iter().for_each(|record| merged.merge(record.get_summary()));
    let uptime_ns = if has_rebooted { merged.anchors[0].request_monotonic_time } else { 0 };
    merged.last.monotonic_time -= uptime_ns;
    for anchor in &mut merged.anchors {
        anchor.request_monotonic_time -= uptime_ns;
        anchor.reply_monotonic_time -= uptime_ns;
    }
    records.push(cbb_format::StoredRecord::new_tombstone(merged));
    store.remove_robot(robot).await.unwrap();
    store.insert(records, cbb_storage::Priority::Bulk).await.unwrap();
    store.close().await;
}

#[tokio::test]
async fn tombstone_of_0_1_0_does_not_expire_a_window_before_its_reboot() {
    // Without a reboot, the deleted chain can have started offline before the window.
    for (has_rebooted, expected) in [(true, &["cart not_sealed"][..]), (false, &["cart not_sealed", "cart expired"])] {
        let cluster = start_with_robots("", &["cart"]).await;
        Incident::record(&cluster, &[json!({"type": "start"})]).await;
        let time = Timestamp::now() + jiff::SignedDuration::from_secs(1);
        let selection = format!("--site plant --from {time} --to {time}");
        let has_passed = async || (time.duration_until(Timestamp::now()).as_secs() >= 2).then_some(());
        wait_until("the window has passed", has_passed).await;
        std::fs::remove_dir_all(cluster.get_path("cart/spool")).unwrap();
        record_with(&cluster, "cart", "", &[json!({"type": "lidar"})]).await;
        crate::investigation::wait_for_event_age(&cluster, "--type lidar", 2).await;
        cluster.nodes.stop().await.unwrap();
        for index in 0..3 {
            delete_later_chain(cluster.nodes.get_node_data_directory(index), time, has_rebooted).await;
        }
        restart_nodes(&cluster, |_| ()).await;
        record_with(&cluster, "cart", "", &[json!({"type": "park"})]).await;
        let mut reasons = list_reasons(&run_query(&cluster, &selection).await);
        reasons.sort_by(|left, right| right.cmp(left));
        assert_eq!(reasons, expected);
    }
}
