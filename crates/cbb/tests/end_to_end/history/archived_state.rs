//! The control state and the audit log after a restore or a rollback.

mod erasures;
mod gaps;
mod revocations;
mod warnings;

use super::formats::copy_files;
use super::*;
use crate::harness::list_field;
use crate::operations::backup::{destroy_node, restore_cluster};
use crate::robot_session::{RunningAgent, enroll_robot, run_agent};
use crate::transparency::{start_witness, wait_for_attestation};

async fn list_audit_entries(cluster: &TestCluster) -> Value {
    serde_json::from_str::<Value>(&cluster.run("audit --format json").await.stdout).unwrap()["entries"].take()
}

async fn wait_until_audit_committed(cluster: &TestCluster) -> Vec<Value> {
    let list_committed = async || {
        let entries = list_audit_entries(cluster).await.as_array().unwrap().clone();
        entries.iter().all(|entry| entry["committed"] == true).then_some(entries)
    };
    wait_until("every audit entry is committed", list_committed).await
}

/// Returns the archived copies of the control state, oldest first.
fn list_state_copies(cluster: &TestCluster) -> Vec<PathBuf> {
    let mut paths: Vec<_> = find_files(cluster, "/control/0").into_iter().map(|(_, path)| path).collect();
    paths.retain(|path| !path.to_str().unwrap().contains('#'));
    paths.sort();
    paths
}

async fn save_data_directories(cluster: &TestCluster) {
    restart_nodes(cluster, |directory| copy_files(directory, &directory.with_extension("old"))).await;
}

async fn roll_back_data_directories(cluster: &TestCluster) {
    let roll_back = |directory: &Path| {
        std::fs::remove_dir_all(directory).unwrap();
        std::fs::rename(directory.with_extension("old"), directory).unwrap();
    };
    restart_nodes(cluster, roll_back).await;
}

fn swap_paths(left: &Path, right: &Path) {
    let temporary = left.with_extension("temporary");
    for (source, destination) in [(left, &*temporary), (right, left), (&temporary, right)] {
        std::fs::rename(source, destination).unwrap();
    }
}

fn swap_with_old_directory(directory: &Path) {
    swap_paths(directory, &directory.with_extension("old"));
}

#[tokio::test]
async fn restore_recovers_robots_holds_revocations_and_audit_entries_since_the_backup() {
    let cluster = TestCluster::start_with(3, DIRECTORY_ARCHIVE).await;
    cluster.run("token create alice --role auditor --output alice.toml").await.assert_success();
    cluster.run("backup --output backup").await.assert_success();
    enroll_robot(&cluster, "cart").await;
    let incident = Incident::record(&cluster, &create_events("brake")).await;
    cluster.run(&format!("hold create secret-claim {}", incident.selection)).await.assert_success();
    let tokens = cluster.run("token list --format json").await.parse_json()["tokens"].take();
    let alice = tokens.as_array().unwrap().iter().find(|token| token["name"] == "alice").unwrap();
    cluster.run(&format!("token revoke {}", alice["id"].as_str().unwrap())).await.assert_success();
    cluster.run("node rotate-key node-2").await.assert_success();
    let entries = wait_until_audit_committed(&cluster).await;
    archive_everything(&cluster).await;
    // The leader archives a change by itself. The restore must then skip that copy, which is damaged.
    let intact_copy = list_state_copies(&cluster).pop();
    cluster.run("site create depot").await.assert_success();
    wait_until("the site is archived", async || (list_state_copies(&cluster).pop() > intact_copy).then_some(())).await;

    for index in 0..3 {
        destroy_node(&cluster, index).await;
    }
    std::fs::write(list_state_copies(&cluster).pop().unwrap(), "damaged").unwrap();
    let backup = cbb_server::operations::backup::Backup::decode(&std::fs::read(cluster.get_path("backup")).unwrap());
    let secret = backup.unwrap().state.fleet.secret_seed;
    for (_, path) in [find_files(&cluster, "/control/"), find_files(&cluster, "/audit/")].concat() {
        let bytes = std::fs::read(&path).unwrap();
        let contains = |text: &[u8]| memchr::memmem::find(&bytes, text).is_some();
        assert!(!contains(&secret) && !contains(b"secret-claim") && !contains(b"\x28\xb5\x2f\xfd"), "{path:?}");
    }
    restore_cluster(&cluster).await;

    let restored_entries = list_audit_entries(&cluster).await;
    assert_eq!(restored_entries.as_array().unwrap()[..entries.len()], entries);
    let output = cluster.run("audit").await.assert_error(3, "the cluster was restored");
    assert_eq!(output.stderr.matches("incomplete:").count(), 1, "{output:?}");
    cluster.run(&format!("audit --from {}", Timestamp::now())).await.assert_success();
    cluster.run("audit --config alice.toml").await.assert_error(1, "revoked");
    assert!(cluster.run("hold list").await.assert_success().stdout.contains("secret-claim"));
    record_with(&cluster, "cart", "", &[]).await;
    wait_until_logged(&cluster, &incident.selection).await;
    incident.assert_unchanged(&cluster).await;
    archive_everything(&cluster).await;
}

#[tokio::test]
async fn archives_no_record_until_the_archive_has_its_robot() {
    let cluster = TestCluster::start_with(3, DIRECTORY_ARCHIVE).await;
    let copy = wait_until("the state is archived", async || list_state_copies(&cluster).pop()).await;
    let directory = copy.parent().unwrap();
    let block_directory = |_: &Path| {
        _ = std::fs::remove_dir_all(directory);
        std::fs::write(directory, "").unwrap();
    };
    restart_nodes(&cluster, block_directory).await;
    enroll_robot(&cluster, "cart").await;
    record_with(&cluster, "cart", "", &create_events("brake")).await;
    assert_ne!(cluster.run("archive run --all").await.status, 0);
    assert_eq!(find_files(&cluster, "/objects/"), []);
    let is_reported = async || cluster.run("status").await.stdout.contains("a restore would lose").then_some(());
    wait_until("the status has the problem", is_reported).await;

    std::fs::remove_file(directory).unwrap();
    archive_everything(&cluster).await;
    assert!(!list_state_copies(&cluster).is_empty());
}

#[tokio::test]
async fn scrub_repairs_the_archived_audit_log_which_then_refills_the_nodes() {
    let cluster = TestCluster::start_with(3, DIRECTORY_ARCHIVE).await;
    let entries = wait_until_audit_committed(&cluster).await;
    cluster.run("archive run --all").await.assert_success();
    let chain_prefix = format!("audit/{}/", entries[0]["chain"].as_str().unwrap());
    let (_, piece) = find_files(&cluster, &format!("{chain_prefix}0000000000-")).remove(0);
    std::fs::write(piece, "damaged").unwrap();
    assert!(cluster.run("scrub").await.assert_success().stdout.contains("1 damaged, 1 repaired"));

    wait_until_audit_committed(&cluster).await;
    cluster.run("archive run --all").await.assert_success();
    // The entry of that command is then committed, but not archived.
    wait_until_audit_committed(&cluster).await;
    restart_nodes(&cluster, |directory| _ = std::fs::remove_dir_all(directory.join("audit"))).await;
    assert_eq!(list_audit_entries(&cluster).await[0], entries[0]);
    let file_name = format!("{}.log", chain_prefix.trim_end_matches('/'));
    let is_refilled = async || (find_files(&cluster, &file_name).len() == 3).then_some(());
    wait_until("the nodes have the chain again", is_refilled).await;
}

#[tokio::test]
async fn rollback_behind_the_archive_is_reported_and_a_restore_undoes_it() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["door"]).await;
    save_data_directories(&cluster).await;
    enroll_robot(&cluster, "cart").await;
    let incident = Incident::record(&cluster, &create_events("brake")).await;
    wait_until_audit_committed(&cluster).await;
    archive_everything(&cluster).await;
    roll_back_data_directories(&cluster).await;

    let is_reported = async || cluster.run("status").await.stdout.contains("rolled back").then_some(());
    wait_until("the status has the problem", is_reported).await;
    cluster.run("audit").await.assert_error(3, "rolled back");
    cluster.run("robot enroll lift --site plant --robot-dir lift").await.assert_error(2, "rolled back");
    assert_ne!(cluster.run("archive run --all").await.status, 0);
    assert_eq!(run_query(&cluster, &incident.selection.replace("--robot cart", "")).await["registry_confirmed"], false);
    assert_eq!(list_finding_kinds(&cluster).await, ["recorder_loss"]);

    cluster.run("backup --output backup").await.assert_success();
    cluster.nodes.stop().await.unwrap();
    restore_cluster(&cluster).await;
    record_with(&cluster, "cart", "", &[]).await;
    wait_until_logged(&cluster, &incident.selection).await;
    incident.assert_unchanged(&cluster).await;
    assert!(list_field(&list_audit_entries(&cluster).await, "action").contains(&"export"));
    enroll_robot(&cluster, "lift").await;
}

#[tokio::test]
async fn restore_after_a_rollback_continues_the_log_that_was_cosigned() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    let mut witness = start_witness(&cluster, "insurer").await;
    save_data_directories(&cluster).await;
    let incident = Incident::record(&cluster, &[json!({"type": "brake"})]).await;
    export_until(&cluster, &incident.selection, "before.cbb", "witnessed_before").await;
    export_until(&cluster, &crate::robot_session::select_since(Timestamp::now()), "all.cbb", "witnessed_before").await;
    archive_everything(&cluster).await;
    // Without the witness, only a cosignature from before the rollback can make the bundle verify.
    witness.kill().await.unwrap();
    roll_back_data_directories(&cluster).await;
    let get_log_size = async || cluster.run("log status --format json").await.parse_json()["size"].as_u64();
    let size = get_log_size().await;
    let is_reported = async || cluster.run("status").await.stdout.contains("rolled back").then_some(());
    wait_until("the status has the problem", is_reported).await;
    cluster.run(&format!("hold create claim {}", incident.selection)).await.assert_success();
    wait_until("the rolled-back log has a later round", async || (get_log_size().await > size).then_some(())).await;

    cluster.run("backup --output backup").await.assert_success();
    cluster.nodes.stop().await.unwrap();
    restore_cluster(&cluster).await;
    export_until(&cluster, &incident.selection, "after.cbb", "witnessed_before").await;
}

#[tokio::test]
async fn rolled_back_cluster_enrols_nobody_without_its_archive_and_keeps_findings_and_holds_through_the_restore() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["door"]).await;
    record_with(&cluster, "door", "", &[]).await;
    archive_everything(&cluster).await;
    save_data_directories(&cluster).await;
    enroll_robot(&cluster, "cart").await;
    let incident = Incident::record(&cluster, &[json!({"type": "brake"})]).await;
    archive_everything(&cluster).await;
    let markers = find_files(&cluster, "/identity/");
    markers.iter().for_each(|(_, path)| std::fs::remove_file(path).unwrap());
    roll_back_data_directories(&cluster).await;

    let enrolment = "robot enroll lift --site plant --robot-dir lift";
    cluster.run(enrolment).await.assert_error(1, "cannot rule out a rollback");
    assert_eq!(run_query(&cluster, &incident.selection.replace("--robot cart", "")).await["registry_confirmed"], false);
    markers.iter().for_each(|(_, path)| std::fs::write(path, "").unwrap());
    cluster.run(enrolment).await.assert_error(2, "rolled back");
    cluster
        .run(&format!("hold create late-claim {}", incident.selection.replace("--robot cart", "")))
        .await
        .assert_success();

    cluster.run("backup --output backup").await.assert_success();
    cluster.nodes.stop().await.unwrap();
    // Only the backup has the finding and the hold.
    (0..3).for_each(|index| std::fs::remove_dir_all(cluster.nodes.get_node_data_directory(index)).unwrap());
    restore_cluster(&cluster).await;
    assert_eq!(list_finding_kinds(&cluster).await, ["recorder_loss"]);
    assert!(cluster.run("hold list").await.assert_success().stdout.contains("late-claim"));
    cluster.run(enrolment).await.assert_success();
}

#[tokio::test]
async fn rolled_back_cluster_serves_the_events_that_were_archived_since() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    record_with(&cluster, "cart", "", &[]).await;
    archive_everything(&cluster).await;
    save_data_directories(&cluster).await;
    let incident = Incident::record(&cluster, &[json!({"type": "brake"})]).await;
    archive_everything(&cluster).await;
    roll_back_data_directories(&cluster).await;

    let _agent = RunningAgent::start(&cluster, "cart", "");
    wait_until("the event is served", async || {
        let answer = run_query(&cluster, &incident.selection).await;
        assert!(!list_reasons(&answer).contains(&"cart recorder_loss".to_owned()), "{answer}");
        (list_types(&answer["events"]) == ["brake"]).then_some(())
    })
    .await;
}

#[tokio::test]
async fn rolled_back_cluster_serves_the_archived_events_of_a_later_shard() {
    let robots = ["cart", "door"];
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &robots).await;
    close_window(&cluster, Timestamp::now(), &robots).await;
    archive_everything(&cluster).await;
    save_data_directories(&cluster).await;
    super::restore::split_shard(&cluster).await;
    let start = Timestamp::now();
    for robot in robots {
        record_with(&cluster, robot, "", &[json!({"type": "brake"})]).await;
    }
    let selection = close_window(&cluster, start, &robots).await;
    archive_everything(&cluster).await;
    roll_back_data_directories(&cluster).await;

    let _agents = robots.map(|robot| RunningAgent::start(&cluster, robot, ""));
    wait_until("the events are served", async || {
        let answer = run_query(&cluster, &selection).await;
        assert!(list_reasons(&answer).iter().all(|reason| !reason.ends_with("recorder_loss")), "{answer}");
        (list_types(&answer["events"]) == ["brake"; 2]).then_some(())
    })
    .await;
}

/// Starts a cluster with copies of its data directories that are behind its archive.
async fn start_with_old_directories() -> TestCluster {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    record_with(&cluster, "cart", "", &[]).await;
    archive_everything(&cluster).await;
    save_data_directories(&cluster).await;
    enroll_robot(&cluster, "door").await;
    record_with(&cluster, "door", "", &[]).await;
    archive_everything(&cluster).await;
    cluster
}

#[tokio::test]
async fn archives_nothing_while_a_node_uses_a_copy_of_the_archive() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    record_with(&cluster, "cart", "", &[json!({"type": "brake"})]).await;
    let state_copy = wait_until("the state is archived", async || list_state_copies(&cluster).pop()).await;
    let (archive, config_path) = (state_copy.ancestors().nth(2).unwrap(), cluster.get_path("cluster/node-2/node.toml"));
    let config = std::fs::read_to_string(&config_path).unwrap();
    let use_copy = |_: &Path| {
        copy_files(archive, &cluster.get_path("copy").join(archive.file_name().unwrap()));
        std::fs::write(&config_path, config.replace("\"../..\"", "\"../../copy\"")).unwrap();
    };
    restart_nodes(&cluster, use_copy).await;
    let output = cluster.run("archive run --all").await;
    assert!(output.status != 0 && format!("{output:?}").contains("uses another copy"), "{output:?}");
    assert_eq!(find_files(&cluster, "/objects/"), []);

    restart_nodes(&cluster, |_| std::fs::write(&config_path, &config).unwrap()).await;
    archive_everything(&cluster).await;
}

#[tokio::test]
async fn witness_reveals_the_rollback_of_an_idle_cluster_without_an_archive() {
    let cluster = start_with_robots("", &["cart"]).await;
    let _witness = start_witness(&cluster, "insurer").await;
    wait_until_audit_committed(&cluster).await;
    wait_for_attestation(&cluster, "witnessed_size").await;
    save_data_directories(&cluster).await;
    // More entries than the rolled-back log can gain from its rosters.
    for index in 0..5 {
        cluster.run(&format!("token create user-{index} --role auditor")).await.assert_success();
        wait_until_audit_committed(&cluster).await;
    }
    wait_for_attestation(&cluster, "witnessed_size").await;
    cluster.run("audit").await.assert_success();
    roll_back_data_directories(&cluster).await;

    let is_refused = async || {
        let output = cluster.run("status --check").await;
        (output.status == 3 && output.stdout.contains("refuses the log")).then_some(())
    };
    wait_until("the witness refuses", is_refused).await;
    cluster.run("audit").await.assert_error(3, "were rolled back: witness insurer has seen");
}

#[tokio::test]
async fn retention_pauses_for_a_week_after_a_witness_has_shown_a_rollback() {
    let settings = format!("{DIRECTORY_ARCHIVE}hot_period_s = 1\ninterval_s = 1\nretention_interval_s = 1\n");
    let cluster = start_with_robots(&settings, &["cart"]).await;
    let mut witness = start_witness(&cluster, "insurer").await;
    let incident = Incident::record(&cluster, &[json!({"type": "brake", "payload": "hard"})]).await;
    cluster.run("retention set --type brake --max-age 1d").await.assert_success();
    save_data_directories(&cluster).await;
    for index in 0..5 {
        cluster.run(&format!("hold create claim-{index} {}", incident.selection)).await.assert_success();
        wait_until_audit_committed(&cluster).await;
    }
    wait_for_attestation(&cluster, "witnessed_size").await;
    advance_clocks(&cluster, 5).await;
    // The archive makes the scheduled passes observable, and must not reveal the rollback.
    cluster.nodes.stop().await.unwrap();
    let markers = find_files(&cluster, "/positions/").into_iter().map(|(_, path)| path);
    markers.chain(list_state_copies(&cluster)).for_each(|path| std::fs::remove_file(path).unwrap());
    roll_back_data_directories(&cluster).await;
    let is_refused = async || list_finding_kinds(&cluster).await.iter().any(|kind| kind == "witness_refusal");
    wait_until("the witness refuses", async || is_refused().await.then_some(())).await;
    super::identity::wait_for_problem(&cluster, "witness insurer has seen").await;
    cluster.run("gap accept 1 --reason overwritten").await.assert_success();

    advance_clocks(&cluster, 8).await;
    super::retention::wait_for_scheduled_retention(&cluster).await;
    assert_eq!(list_reasons(&run_query(&cluster, &incident.selection).await), [""; 0]);
    advance_clocks(&cluster, 13).await;
    let is_expired = async || list_reasons(&run_query(&cluster, &incident.selection).await).pop();
    assert_eq!(wait_until("the rule is applied", is_expired).await, "cart expired");

    // The recorded refusal says nothing about what the witness has cosigned since.
    witness.kill().await.unwrap();
    restart_nodes(&cluster, |_| ()).await;
    super::identity::wait_for_problem(&cluster, "too few witnesses have cosigned since the start").await;
}

#[tokio::test]
async fn scheduled_retention_without_an_archive_waits_for_a_witness_after_a_restart() {
    assert_retention_waits_for_a_witness(&format!("{NO_ARCHIVE}[archive]\n")).await;
}

#[tokio::test]
async fn scheduled_retention_with_an_archive_waits_for_a_witness_after_a_restart() {
    assert_retention_waits_for_a_witness(DIRECTORY_ARCHIVE).await;
}

async fn assert_retention_waits_for_a_witness(archive_settings: &str) {
    let settings = format!("{archive_settings}interval_s = 1\nretention_interval_s = 1\n");
    let cluster = start_with_robots(&settings, &["cart"]).await;
    let mut witness = start_witness(&cluster, "insurer").await;
    let incident = Incident::record(&cluster, &[json!({"type": "brake", "payload": "hard"})]).await;
    cluster.run("retention set --type brake --max-age 1d").await.assert_success();
    wait_for_attestation(&cluster, "witnessed_size").await;
    witness.kill().await.unwrap();
    restart_nodes(&cluster, |_| ()).await;
    advance_clocks(&cluster, 8).await;

    let get_reason = async || list_reasons(&run_query(&cluster, &incident.selection).await).pop();
    wait_until("the status names the wait", async || {
        let is_named = cluster.run("status").await.stdout.contains("retention fails");
        assert_eq!(get_reason().await, None);
        is_named.then_some(())
    })
    .await;
    let _witness = start_witness(&cluster, "notary").await;
    assert_eq!(wait_until("the rule is applied", get_reason).await, "cart expired");
}

#[tokio::test]
async fn rollback_that_loses_only_events_is_reported() {
    let cluster = start_with_robots(&format!("{DIRECTORY_ARCHIVE}interval_s = 1\n"), &["cart"]).await;
    wait_until_audit_committed(&cluster).await;
    wait_until("the state is archived", async || list_state_copies(&cluster).pop()).await;
    save_data_directories(&cluster).await;
    // The first copy can still be that of the enrolment.
    for _ in 0..3 {
        let previous_copy = list_state_copies(&cluster).pop();
        record_with(&cluster, "cart", "", &[json!({"type": "brake"})]).await;
        let has_later_copy = async || (list_state_copies(&cluster).pop() > previous_copy).then_some(());
        wait_until("the log's growth is archived", has_later_copy).await;
    }
    roll_back_data_directories(&cluster).await;
    let is_reported = async || cluster.run("status").await.stdout.contains("rolled back").then_some(());
    wait_until("the status has the problem", is_reported).await;
}

#[tokio::test]
async fn rollback_to_after_the_latest_state_copy_is_reported_and_a_restore_keeps_its_events() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    wait_until("the state is archived", async || list_state_copies(&cluster).pop()).await;
    let find_last_marker = || {
        let paths = find_files(&cluster, "/positions/").into_iter().map(|(_, path)| path);
        paths.filter(|path| !path.to_str().unwrap().contains('#')).max()
    };
    // A copy from after the snapshot would show the rollback by itself.
    wait_until("only a marker is later than the snapshot", async || {
        let copies = list_state_copies(&cluster);
        cluster.nodes.stop().await.unwrap();
        let marker = find_last_marker();
        (0..3).for_each(|index| {
            _ = std::fs::remove_dir_all(cluster.nodes.get_node_data_directory(index).with_extension("old"))
        });
        save_data_directories(&cluster).await;
        record_with(&cluster, "cart", "", &[json!({"type": "lost"})]).await;
        wait_until("a marker is written", async || (find_last_marker() > marker).then_some(())).await;
        cluster.nodes.stop().await.unwrap();
        (list_state_copies(&cluster) == copies).then_some(())
    })
    .await;
    roll_back_data_directories(&cluster).await;
    let is_reported = async || cluster.run("status").await.stdout.contains("rolled back").then_some(());
    wait_until("the status has the problem", is_reported).await;
    let start = Timestamp::now();
    record_with(&cluster, "cart", "", &[json!({"type": "brake"})]).await;

    cluster.run("backup --output backup").await.assert_success();
    cluster.nodes.stop().await.unwrap();
    restore_cluster(&cluster).await;
    let answer = run_query(&cluster, &close_window(&cluster, start, &["cart"]).await).await;
    assert_eq!(list_types(&answer["events"]), ["brake"]);
    assert_eq!(answer["registry_confirmed"], true);
}

#[tokio::test]
async fn rolling_restart_during_an_outage_of_the_archive_keeps_the_registry_confirmed() {
    let (cluster, start) = (start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await, Timestamp::now());
    record_with(&cluster, "cart", "", &[]).await;
    archive_everything(&cluster).await;
    find_files(&cluster, "/identity/").iter().for_each(|(_, path)| std::fs::remove_file(path).unwrap());
    let query = json!({"selection": {"site": "plant", "from": start.to_string(), "to": Timestamp::now().to_string()}});
    for index in 0..3 {
        cluster.nodes.stop_node(index).await.unwrap();
        cluster.nodes.start_node(index).await.unwrap();
        cluster.nodes.wait_until_ready().await.unwrap();
        let client = cluster.nodes.client().with_single_endpoint(index);
        wait_until("the registry is confirmed", async || {
            let answer: Value = client.post_json("/v1/query", &query).await.ok()?;
            (answer["registry_confirmed"] == true).then_some(())
        })
        .await;
    }
}
