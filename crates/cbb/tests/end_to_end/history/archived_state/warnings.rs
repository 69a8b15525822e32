//! What lists, the audit log, the stream and bundles say about a history that was lost, or that has returned.

use super::gaps::{import_old_directories, list_gap_states};
use super::*;
use crate::history::identity::wait_for_problem;
use crate::stream::{RunningTail, run_tail};

const UNCONFIRMED_WARNING: &str = "could not confirm that its registry is current";

async fn assert_lists_warn(cluster: &TestCluster) {
    for command_line in ["robot list", "hold list", "token list", "findings"] {
        cluster.run(command_line).await.assert_error(0, UNCONFIRMED_WARNING);
    }
}

#[tokio::test]
async fn lists_and_the_audit_log_warn_from_a_rollback_until_its_gap_is_closed() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &[]).await;
    save_data_directories(&cluster).await;
    enroll_robot(&cluster, "door").await;
    let markers = find_files(&cluster, "/identity/");
    cluster.nodes.stop().await.unwrap();
    markers.iter().for_each(|(_, path)| std::fs::remove_file(path).unwrap());
    restart_nodes(&cluster, swap_with_old_directory).await;
    assert_lists_warn(&cluster).await;
    cluster.run("audit").await.assert_error(3, "no node has read the archive");

    markers.iter().for_each(|(_, path)| std::fs::write(path, "").unwrap());
    wait_for_problem(&cluster, "rolled back").await;
    assert_lists_warn(&cluster).await;

    import_old_directories(&cluster).await;
    let lists_robot = async || {
        let output = cluster.run("robot list").await.assert_success();
        (output.stdout.contains("door") && output.stderr.is_empty()).then_some(())
    };
    wait_until("the list has the robot and no warning", lists_robot).await;
}

/// Rolls back a log that the witness has cosigned, and stops the witness. Returns the witness's key.
async fn roll_back_witnessed_log(cluster: &TestCluster) -> String {
    let mut witness = start_witness(cluster, "insurer").await;
    wait_for_attestation(cluster, "witnessed_size").await;
    save_data_directories(cluster).await;
    for index in 0..5 {
        cluster.run(&format!("site create site-{index}")).await.assert_success();
        wait_until_audit_committed(cluster).await;
    }
    wait_for_attestation(cluster, "witnessed_size").await;
    witness.kill().await.unwrap();
    restart_nodes(cluster, swap_with_old_directory).await;
    cluster.run("witness init insurer --data-dir insurer").await.assert_success().stdout
}

#[tokio::test]
async fn witness_that_refuses_the_log_after_a_gap_is_closed_opens_no_other_and_leaves_no_warning() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    let key = roll_back_witnessed_log(&cluster).await;
    wait_for_problem(&cluster, "rolled back").await;
    import_old_directories(&cluster).await;
    let _witness = crate::transparency::serve_witness(&cluster, "insurer", &key).await;
    wait_for_problem(&cluster, "refuses the log").await;

    wait_until("the audit log is complete", async || (cluster.run("audit").await.status == 0).then_some(())).await;
    assert_eq!(list_gap_states(&cluster).await, ["closed"]);
    assert!(!cluster.run("retention list").await.assert_success().stdout.contains("is paused"));
}

#[tokio::test]
async fn import_closes_a_gap_that_only_a_witness_has_shown() {
    let cluster = start_with_robots(NO_ARCHIVE, &["cart"]).await;
    let key = roll_back_witnessed_log(&cluster).await;
    let _witness = crate::transparency::serve_witness(&cluster, "insurer", &key).await;
    wait_for_problem(&cluster, "witness insurer has seen").await;
    import_old_directories(&cluster).await;
    wait_until("the gap is closed", async || (list_gap_states(&cluster).await == ["closed"]).then_some(())).await;
}

#[tokio::test]
async fn restore_on_the_cosigned_branch_reports_no_loss_of_the_other_branch() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    Incident::record(&cluster, &[json!({"type": "before"})]).await;
    roll_back_witnessed_log(&cluster).await;
    import_old_directories(&cluster).await;
    let mut tail = RunningTail::start(&cluster, "cursor", "").await;
    tail.read_until(&[crate::investigation::record_event(&cluster, "cart", json!({"type": "after"})).await]).await;
    tail.kill().await;
    cluster.run("backup --output backup").await.assert_success();
    cluster.nodes.stop().await.unwrap();
    restore_cluster(&cluster).await;

    // The stream starts only once the log has resumed, which would report the loss.
    let has_resumed = async || (run_tail(&cluster, "").await.status == 0).then_some(());
    wait_until("the log has resumed", has_resumed).await;
    let findings = cluster.run("findings").await.assert_success().stdout;
    assert!(!findings.contains("may be lost"), "{findings}");
}

#[tokio::test]
async fn stream_names_a_gap_once_after_a_restore_without_a_loss() {
    let cluster = start_with_robots(NO_ARCHIVE, &["cart"]).await;
    cluster.run("backup --output backup").await.assert_success();
    cluster.nodes.stop().await.unwrap();
    restore_cluster(&cluster).await;
    wait_until("the log has resumed", async || (run_tail(&cluster, "").await.status == 0).then_some(())).await;
    assert_eq!(list_gap_states(&cluster).await, [""; 0]);
    RunningTail::start(&cluster, "cursor", "").await.kill().await;
    save_data_directories(&cluster).await;
    enroll_robot(&cluster, "door").await;
    roll_back_data_directories(&cluster).await;
    let door = RunningAgent::start(&cluster, "door", "--drain-timeout 0");
    wait_for_problem(&cluster, "rolled back").await;
    drop(door);
    cluster.run("gap accept 2 --reason overwritten").await.assert_success();
    let output = run_tail(&cluster, "--cursor-file cursor").await;
    assert_eq!((output.status, output.stderr.matches("rolled back").count()), (3, 1), "{output:?}");
    run_tail(&cluster, "--cursor-file cursor").await.assert_success();
}

#[tokio::test]
async fn branch_that_only_the_witness_has_read_makes_only_its_robot_incomplete() {
    let cluster = start_with_robots(NO_ARCHIVE, &["cart", "controller"]).await;
    let mut witness = start_witness(&cluster, "insurer").await;
    cluster.run("backup --output backup").await.assert_success();
    copy_files(&cluster.get_path("controller"), &cluster.get_path("image"));
    let start = Timestamp::now();
    record_with(&cluster, "controller", "", &[json!({"type": "stranded"})]).await;
    export_until(&cluster, &crate::robot_session::select_since(start), "stranded.cbb", "witnessed_before").await;
    witness.kill().await.unwrap();
    for index in 0..3 {
        destroy_node(&cluster, index).await;
    }
    restore_cluster(&cluster).await;
    let _witness = start_witness(&cluster, "insurer").await;

    let start = Timestamp::now();
    record_with(&cluster, "image", "", &vec![json!({"type": "order"}); 20]).await;
    record_with(&cluster, "cart", "", &[json!({"type": "brake"})]).await;
    let selection = crate::robot_session::select_since(start);
    record_with(&cluster, "cart", "", &[]).await;
    export_until(&cluster, &selection, "site.cbb", "witnessed_before").await;
    let reasons = list_reasons(&run_query(&cluster, &selection).await);
    assert!(
        reasons.contains(&"controller fork".to_owned()) && !reasons.contains(&"cart fork".to_owned()),
        "{reasons:?}"
    );
}
