//! The allocator of the commands that evaluate answers.

use serde_json::json;
use tokio::io::AsyncReadExt;

use super::*;

/// Huge pages for one command need custom extent hooks, with which jemalloc can deadlock when a thread ends.
#[tokio::test]
async fn query_installs_no_extent_hooks_for_huge_pages() {
    let (cluster, start) = (start_with_robots("", &["cart"]).await, Timestamp::now());
    record_with(&cluster, "cart", "", &vec![json!({"type": "scan", "payload": "x".repeat(10_000)}); 1500]).await;
    let window = close_window(&cluster, start, &["cart"]).await;
    let mut query = cluster.build_command(format!("query {window} --format json").split_whitespace()).spawn().unwrap();
    // The command now waits for room in the pipe.
    query.stdout.as_mut().unwrap().read_u8().await.unwrap();
    let mappings = std::fs::read_to_string(format!("/proc/{}/smaps", query.id().unwrap())).unwrap();
    let flags = Vec::from_iter(mappings.lines().filter(|line| line.starts_with("VmFlags:")));
    assert!(!flags.is_empty() && !flags.iter().any(|line| line.contains(" hg")), "{flags:?}");
    assert!(query.wait_with_output().await.unwrap().status.success());
}
