//! Expected failures of `docs/known-issues.md`. Once its bug is fixed, a test moves to the module of its subject.

use jiff::Timestamp;

use crate::investigation::{list_reasons, record_with, start_with_robots};
use crate::robot_session::{run_query, select_since};

#[tokio::test]
#[should_panic(expected = "the retired robot is incomplete")]
async fn known_issue_salvage_covers_the_time_from_a_shutdown_to_a_retirement() {
    let (cluster, start) = (start_with_robots("", &["cart"]).await, Timestamp::now());
    record_with(&cluster, "cart", "", &[]).await;
    cluster.run("robot salvage cart").await.assert_success();
    cluster.run("robot retire cart").await.assert_success();
    let answer = run_query(&cluster, &select_since(start)).await;
    assert_eq!(list_reasons(&answer), [""; 0], "the retired robot is incomplete");
}
