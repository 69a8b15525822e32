//! Nodes that do not see the cluster's archive.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use cbb_api::status::NodeState;

use super::*;
use crate::harness::Workspace;
use crate::robot_session::enroll_robot;

const PROBLEM: &str = "cannot use the archive";

async fn start_with_mounted_archive() -> TestCluster {
    let workspace = Workspace::new();
    std::fs::create_dir(workspace.get_path("mount")).unwrap();
    let cluster = TestCluster::start_in(workspace, 3, "[archive]\ndirectory = '../../mount'\n").await;
    cluster.run("site create plant").await.assert_success();
    enroll_robot(&cluster, "cart").await;
    cluster
}

/// Waits until `cbb status --check` names a problem with `message`.
pub async fn wait_for_problem(cluster: &TestCluster, message: &str) {
    let probe = async || {
        let output = cluster.run("status --check").await;
        (output.status == 3 && output.stdout.contains(message)).then_some(())
    };
    wait_until(message, probe).await;
}

pub async fn wait_until_healthy(cluster: &TestCluster) {
    wait_until("there is no problem", async || (cluster.run("status --check").await.status == 0).then_some(())).await;
}

/// Restarts a node with `directory` as its archive, or without one.
pub async fn configure_node(cluster: &TestCluster, index: usize, directory: Option<&str>) {
    cluster.nodes.stop_node(index).await.unwrap();
    let path = cluster.nodes.get_node_config_path(index);
    let mut config: toml::Table = std::fs::read_to_string(&path).unwrap().parse().unwrap();
    config.remove("archive");
    if let Some(directory) = directory {
        std::fs::create_dir_all(cluster.get_path(directory)).unwrap();
        config.extend(format!("archive.directory = '../../{directory}'").parse::<toml::Table>().unwrap());
    }
    std::fs::write(&path, config.to_string()).unwrap();
    cluster.nodes.start_node(index).await.unwrap();
}

#[tokio::test]
async fn unmounted_directory_is_reported_and_neither_written_to_nor_taken_for_damage() {
    let cluster = start_with_mounted_archive().await;
    let old = Incident::record(&cluster, &create_events("old")).await;
    archive_everything(&cluster).await;
    let new = Incident::record(&cluster, &create_events("new")).await;
    let (mount, volume) = (cluster.get_path("mount"), cluster.get_path("volume"));
    std::fs::rename(&mount, &volume).unwrap();
    std::fs::create_dir(&mount).unwrap();
    for is_restarted in [false, true] {
        if is_restarted {
            // A real volume is another file system, to which no node has links.
            restart_nodes(&cluster, |directory| std::fs::remove_dir_all(directory.join("archive-links")).unwrap())
                .await;
            assert_eq!(list_reasons(&run_query(&cluster, &old.selection).await), ["cart replicas_unavailable"]);
        }
        wait_for_problem(&cluster, PROBLEM).await;
        for command in ["archive run --all", "scrub"] {
            cluster.run(command).await.assert_error(1, "check the mount");
        }
    }

    // This fails unless the directory is still empty.
    std::fs::rename(&volume, &mount).unwrap();
    wait_until_healthy(&cluster).await;
    archive_everything(&cluster).await;
    for incident in [old, new] {
        incident.assert_unchanged(&cluster).await;
    }
    assert_eq!(list_finding_kinds(&cluster).await, [""; 0]);
}

#[tokio::test]
async fn node_without_the_archive_is_reported_and_copies_no_history() {
    let cluster = start_with_mounted_archive().await;
    let incident = Incident::record(&cluster, &create_events("lidar")).await;
    archive_everything(&cluster).await;
    for directory in [None, Some("other")] {
        cluster.nodes.stop_node(0).await.unwrap();
        std::fs::remove_dir_all(cluster.nodes.get_node_data_directory(0)).unwrap();
        configure_node(&cluster, 0, directory).await;
        wait_for_problem(&cluster, &format!("node-1: it {PROBLEM}")).await;
        assert!(run_query(&cluster, &incident.selection).await["events"] == incident.events);
        cluster.run("archive run --all").await.assert_error(1, "node-1: this is not the cluster's archive");
        assert!(sum_file_bytes(&cluster, "node-1/data/store/") < EVENT_COUNT * PAYLOAD_BYTES / 2);
        assert_eq!([find_files(&cluster, "/cold/"), find_files(&cluster, "/other/")].concat(), []);
    }
    configure_node(&cluster, 0, Some("mount")).await;
    wait_until_healthy(&cluster).await;
    incident.assert_unchanged(&cluster).await;
}

#[tokio::test]
async fn archive_is_adopted_only_when_no_node_sees_another() {
    let cluster = start_with_robots("", &["cart"]).await;
    let incident = Incident::record(&cluster, &create_events("lidar")).await;
    for (index, directory) in ["unmounted", "mount"].into_iter().enumerate() {
        configure_node(&cluster, index, Some(directory)).await;
    }
    configure_node(&cluster, 2, Some("mount")).await;
    cluster.nodes.wait_until_ready().await.unwrap();
    wait_for_problem(&cluster, "node-1 does not see this archive").await;
    cluster.run("archive run --all").await.assert_error(1, "does not see this archive");
    assert_eq!(find_files(&cluster, "/objects/"), []);

    configure_node(&cluster, 0, Some("mount")).await;
    wait_until_healthy(&cluster).await;
    archive_everything(&cluster).await;
    incident.assert_unchanged(&cluster).await;
}

#[tokio::test]
async fn outdated_copy_of_the_archive_is_not_written_to() {
    let cluster = start_with_mounted_archive().await;
    Incident::record(&cluster, &[json!({"type": "first"})]).await;
    archive_everything(&cluster).await;
    super::formats::copy_files(&cluster.get_path("mount"), &cluster.get_path("copy"));
    Incident::record(&cluster, &[json!({"type": "second"})]).await;
    archive_everything(&cluster).await;
    std::fs::remove_dir_all(cluster.get_path("mount")).unwrap();
    std::fs::rename(cluster.get_path("copy"), cluster.get_path("mount")).unwrap();
    record_with(&cluster, "cart", "", &[json!({"type": "third"})]).await;
    cluster.run("archive run --all").await.assert_error(1, "complete the copy");
    assert_eq!(find_files(&cluster, "/objects/").len(), 1);
}

#[tokio::test]
async fn nodes_start_and_record_while_the_directory_is_missing() {
    // A directory that has never existed is not adopted.
    let cluster = start_with_robots("[archive]\ndirectory = '../../mount'\n", &["cart"]).await;
    let (mount, volume) = (cluster.get_path("mount"), cluster.get_path("volume"));
    std::fs::create_dir(&volume).unwrap();
    for _ in 0..2 {
        wait_for_problem(&cluster, "check the mount").await;
        record_with(&cluster, "cart", "", &[json!({"type": "brake"})]).await;
        assert!(!mount.exists());
        std::fs::rename(&volume, &mount).unwrap();
        wait_until_healthy(&cluster).await;
        archive_everything(&cluster).await;
        cluster.nodes.stop().await.unwrap();
        std::fs::rename(&mount, &volume).unwrap();
        restart_nodes(&cluster, |_| ()).await;
    }
}

#[tokio::test]
async fn replaced_disk_is_refilled_while_the_archive_has_never_worked() {
    let cluster = start_with_robots("[archive]\ndirectory = '../../mount'\n", &["cart"]).await;
    let incident = Incident::record(&cluster, &create_events("lidar")).await;
    for index in 0..3 {
        cluster.nodes.kill_node(index).await.unwrap();
        std::fs::remove_dir_all(cluster.nodes.get_node_data_directory(index)).unwrap();
        cluster.nodes.start_node(index).await.unwrap();
        cluster.nodes.wait_until_ready().await.unwrap();
    }
    incident.assert_unchanged(&cluster).await;

    std::fs::create_dir(cluster.get_path("mount")).unwrap();
    wait_until_healthy(&cluster).await;
    archive_everything(&cluster).await;
    restart_nodes(&cluster, |_| ()).await;
    incident.assert_unchanged(&cluster).await;
}

/// Starts a cluster whose object store denies each request, and answers none once the returned flag is set.
async fn start_with_unusable_store() -> (TestCluster, Arc<AtomicBool>) {
    let (workspace, is_hung) = (Workspace::new(), Arc::new(AtomicBool::new(false)));
    let is_server_hung = is_hung.clone();
    let handle_request = move || async move {
        if is_server_hung.load(Ordering::Relaxed) {
            std::future::pending::<()>().await;
        }
        axum::http::StatusCode::FORBIDDEN
    };
    let endpoint = crate::http::start_mock_server(|_| axum::Router::new().fallback(handle_request)).await;
    cbb_api::write_secret_file(&workspace.get_path("secret"), b"secret-of-this-test").unwrap();
    let settings = format!(
        "[archive.s3]\nendpoint = '{endpoint}'\nregion = 'us-east-1'\nbucket = 'fleet'\n\
         access_key_id = 'recorder'\nsecret_access_key_file = '../../secret'\n"
    );
    let cluster = TestCluster::start_in(workspace, 3, &settings).await;
    cluster.run("site create plant").await.assert_success();
    enroll_robot(&cluster, "cart").await;
    (cluster, is_hung)
}

#[tokio::test]
async fn replaced_disk_recovers_while_an_unadopted_store_hangs() {
    const RECOVERY_TIMEOUT: Duration = Duration::from_secs(4);
    let (cluster, is_hung) = start_with_unusable_store().await;
    record_with(&cluster, "cart", "", &[json!({"type": "brake"})]).await;
    is_hung.store(true, Ordering::Relaxed);
    // The import waits only if it starts before the adoption fails, which depends on the order of the node's tasks.
    for _ in 0..3 {
        cluster.nodes.kill_node(0).await.unwrap();
        std::fs::remove_dir_all(cluster.nodes.get_node_data_directory(0)).unwrap();
        cluster.nodes.start_node(0).await.unwrap();
        wait_until("the node is up, or its adoption has failed", async || {
            let status = cluster.nodes.get_node_status(0).await.ok()?;
            let has_problem = status.details?.problems.iter().any(|problem| problem.contains(PROBLEM));
            (has_problem || status.state == NodeState::Up).then_some(())
        })
        .await;
        let is_up = async || (cluster.nodes.get_node_status(0).await.ok()?.state == NodeState::Up).then_some(());
        let result = tokio::time::timeout(RECOVERY_TIMEOUT, wait_until("the node is up", is_up)).await;
        assert!(result.is_ok(), "the replaced disk stays recovering");
    }
}

#[tokio::test]
async fn events_that_were_archived_below_a_missing_mount_are_served_after_it_returns() {
    // The empty directory stands for a mount point that `/etc/fstab` lacks.
    let cluster = start_with_mounted_archive().await;
    let incident = Incident::record(&cluster, &[json!({"type": "brake"})]).await;
    wait_until_healthy(&cluster).await;
    archive_everything(&cluster).await;
    std::fs::rename(cluster.get_path("mount"), cluster.get_path("hidden")).unwrap();
    std::fs::create_dir(cluster.get_path("mount")).unwrap();
    restart_nodes(&cluster, |_| ()).await;
    let answer = run_query(&cluster, &incident.selection).await;
    assert_eq!(list_types(&answer["events"]), ["brake"], "the mount hides the archived events");
    wait_for_problem(&cluster, PROBLEM).await;
}
