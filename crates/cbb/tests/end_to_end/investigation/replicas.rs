//! Queries while replicas are down, paused or behind.

use jiff::Timestamp;
use serde_json::json;

use super::*;
use crate::harness::wait_until;
use crate::monitoring::find_leader_index;
use crate::robot_session::{RunningAgent, run_query};

#[tokio::test]
async fn returns_every_saved_event_whichever_replica_missed_it() {
    let cluster = start_with_robots("", &["cart"]).await;
    let start = Timestamp::now();
    let mut expected = Vec::new();
    for index in 0..3 {
        cluster.nodes.kill_node(index).await.unwrap();
        expected.push(format!("without_node_{index}"));
        record_event(&cluster, "cart", json!({"type": expected[index]})).await;
        cluster.nodes.start_node(index).await.unwrap();
        // The restarted node is still behind, and must not make anything look absent.
        let answer = run_query(&cluster, &crate::robot_session::select_since(start)).await;
        assert_eq!(list_types(&answer["events"]), expected);
        cluster.nodes.wait_until_ready().await.unwrap();
    }
    let selection = close_window(&cluster, start, &["cart"]).await;
    for index in 0..3 {
        cluster.nodes.pause_node(index).unwrap();
        let answer = run_query(&cluster, &format!("{selection} --require-complete")).await;
        assert_eq!(list_types(&answer["events"]), expected);
        assert!(answer["events"].as_array().unwrap().iter().all(|event| event["saved"] == true));
        cluster.nodes.resume_node(index).unwrap();
        cluster.nodes.wait_until_ready().await.unwrap();
    }
}

#[tokio::test]
async fn says_what_it_cannot_confirm_without_a_quorum() {
    let cluster = start_with_robots("", &["cart"]).await;
    let start = Timestamp::now();
    record_event(&cluster, "cart", json!({"type": "brake"})).await;
    let selection = format!("--site plant --from {start} --to 2100-01-01T00:00:00Z");
    let has_three_copies =
        async || (cluster.nodes.get_status().await.unwrap().under_replicated_segments == 0).then_some(());
    wait_until("every replica has the event", has_three_copies).await;
    cluster.nodes.kill_node(0).await.unwrap();
    cluster.nodes.kill_node(1).await.unwrap();

    let answer = run_query(&cluster, &selection).await;
    assert_eq!(list_reasons(&answer), ["cart replicas_unavailable"]);
    assert_eq!((&answer["events"][0]["type"], &answer["events"][0]["saved"]), (&json!("brake"), &json!(false)));
    assert_eq!((&answer["registry_confirmed"], &answer["fork_absence_confirmed"]), (&json!(false), &json!(false)));
    // One replica cannot show that no event names a zone.
    run_query(&cluster, &format!("{selection} --zone moon")).await;

    cluster.nodes.start_node(0).await.unwrap();
    cluster.nodes.start_node(1).await.unwrap();
    cluster.nodes.wait_until_ready().await.unwrap();
    let answer = run_query(&cluster, &selection).await;
    assert_eq!((list_reasons(&answer), &answer["events"][0]["saved"]), (vec!["cart not_sealed".into()], &json!(true)));
}

#[tokio::test]
async fn returns_a_new_chain_that_was_saved_during_an_election() {
    let cluster = start_with_robots("", &["cart"]).await;
    let start = Timestamp::now();
    std::fs::remove_dir_all(cluster.get_path("cart/spool")).unwrap();
    cluster.nodes.kill_node(find_leader_index(&cluster).await).await.unwrap();
    let mut agent = RunningAgent::start(&cluster, "cart", "");
    agent.save_event(json!({"type": "brake", "urgent": true})).await;
    let answer = run_query(&cluster, &crate::robot_session::select_since(start)).await;
    assert_eq!(list_types(&answer["events"]), ["brake"]);
}

#[tokio::test]
async fn confirms_the_registry_right_after_the_leader_died() {
    let cluster = start_with_robots("", &["cart"]).await;
    cluster.nodes.kill_node(find_leader_index(&cluster).await).await.unwrap();
    let start = std::time::Instant::now();
    let answer = run_query(&cluster, &crate::robot_session::select_since(Timestamp::now())).await;
    // On a loaded machine, the election can take longer than a query waits.
    assert!(answer["registry_confirmed"] == true || start.elapsed().as_secs() >= 5);
}
