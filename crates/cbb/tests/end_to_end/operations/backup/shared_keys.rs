//! Robots whose name is not that of their key's owner: two histories have enrolled the key, or the name was edited.

use super::import::{restore_without_disks, wait_for_copies};
use super::{enroll_robot, record_event};
use crate::harness::{TestCluster, list_field};
use crate::operations::workload::query_site;
use crate::robot_session::{list_finding_kinds, run_agent};

/// Enrols the robot `name` with the key of `cart`, which the cluster must not know.
async fn enroll_with_shared_key(cluster: &TestCluster, name: &str) {
    std::fs::create_dir(cluster.get_path(name)).unwrap();
    std::fs::copy(cluster.get_path("cart/identity.key"), cluster.get_path(name).join("identity.key")).unwrap();
    enroll_robot(cluster, name).await;
}

#[tokio::test]
async fn both_robots_of_one_key_upload_after_an_import_without_a_false_finding() {
    let cluster = TestCluster::start().await;
    cluster.run("backup --output backup").await.assert_success();
    enroll_robot(&cluster, "cart").await;
    record_event(&cluster, "cart", "before").await;
    wait_for_copies(&cluster).await;
    restore_without_disks(&cluster).await;
    enroll_with_shared_key(&cluster, "lift").await;
    let output = run_agent(&cluster, "cart", "--drain-timeout 1", r#"{"type": "spooled"}"#).await;
    assert_eq!(output.status, 3, "the history that has enrolled cart is not imported: {output:?}");
    for index in 0..3 {
        cluster.run(&format!("node import disk-{index}")).await.assert_success();
    }
    let earlier_kinds = list_finding_kinds(&cluster).await;

    record_event(&cluster, "cart", "after").await;
    // The agent starts a new chain, which identifies no robot.
    std::fs::remove_dir_all(cluster.get_path("lift/spool")).unwrap();
    record_event(&cluster, "lift", "lifted").await;
    let mut kinds = list_finding_kinds(&cluster).await;
    kinds.retain(|kind| kind != "chain_restart");
    assert_eq!(kinds, earlier_kinds);
    let events = query_site(&cluster).await["events"].take();
    let pairs = Vec::from_iter(list_field(&events, "robot").into_iter().zip(list_field(&events, "type")));
    assert_eq!(pairs, [("cart", "before"), ("cart", "spooled"), ("cart", "after"), ("lift", "lifted")]);
}

#[tokio::test]
async fn robot_with_an_edited_name_continues_its_chain() {
    let cluster = TestCluster::start().await;
    enroll_robot(&cluster, "cart").await;
    record_event(&cluster, "cart", "before").await;
    let path = cluster.get_path("cart/robot.toml");
    let config = std::fs::read_to_string(&path).unwrap();
    assert!(config.contains("\"cart\""));
    std::fs::write(path, config.replace("\"cart\"", "\"wagon\"")).unwrap();
    record_event(&cluster, "cart", "after").await;
    assert_eq!(list_field(&query_site(&cluster).await["events"], "robot"), ["cart"; 2]);
    assert_eq!(list_finding_kinds(&cluster).await, [""; 0]);
}
