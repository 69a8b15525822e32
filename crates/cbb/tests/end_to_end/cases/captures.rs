//! Which robots a capture asks and awaits.

use super::*;

const DEFERRAL: &str = "--defer-type camera --defer-for 1h";

/// Starts a cluster in whose zone `dock-7` nobody is, and the agent of `cart`, which is saved in another zone.
async fn start_outside_zone() -> (TestCluster, RunningAgent) {
    let cluster = start_with_robots("", &["cart"]).await;
    let mut cart = RunningAgent::start(&cluster, "cart", DEFERRAL);
    for zone in ["dock-7", "aisle-3"] {
        cart.save_event(json!({"type": "enter", "zone": zone})).await;
    }
    crate::investigation::wait_for_event_age(&cluster, "--robot cart --type enter", 2).await;
    (cluster, cart)
}

fn create_frame() -> Value {
    json!({"type": "camera", "zone": "dock-7", "payload": "frame"})
}

async fn wait_for_frame(cluster: &TestCluster, selection: &str) {
    let has_frame = async || {
        let answer = run_query(cluster, selection).await;
        list_events(&answer)
            .iter()
            .any(|event| event["type"] == "camera" && event["payload_base64"].is_string())
            .then_some(())
    };
    wait_until("the frame is saved", has_frame).await;
}

#[tokio::test]
async fn capture_asks_and_awaits_a_robot_that_has_just_gone_offline() {
    let ((cluster, mut cart), start) = (start_outside_zone().await, Timestamp::now());
    cart.send_request(json!({"command": "pause_upload"})).await;
    cart.send_request(create_frame()).await;
    let selection = format!("--site plant --zone dock-7 --from {start} --to {}", Timestamp::now());
    cluster.run(&format!("capture {selection}")).await.assert_error(3, "cart can have more payloads");

    cart.send_request(json!({"command": "resume_upload"})).await;
    wait_for_frame(&cluster, &selection).await;
    cart.finish().await;
}

#[tokio::test]
async fn capture_asks_a_suspended_robot() {
    let (cluster, cart) = start_outside_zone().await;
    cart.finish().await;
    cluster.run("robot suspend cart").await.assert_success();
    let start = Timestamp::now() + jiff::SignedDuration::from_secs(1);
    wait_until("the window has started", async || (Timestamp::now() > start).then_some(())).await;
    record_with(&cluster, "cart", &format!("--offline {DEFERRAL}"), &[create_frame()]).await;
    let selection = format!("--site plant --zone dock-7 --from {start} --to {}", Timestamp::now());
    let report = cluster.run(&format!("capture {selection} --format json")).await.parse_json();
    assert_eq!(report["asked_robot_count"], 1);

    let cart = RunningAgent::start(&cluster, "cart", DEFERRAL);
    wait_for_frame(&cluster, &selection).await;
    cart.finish().await;
}

#[tokio::test]
async fn capture_request_outlasts_a_rolling_restart() {
    let ((cluster, mut cart), start) = (start_outside_zone().await, Timestamp::now());
    cart.save_event(create_frame()).await;
    cart.finish().await;
    let selection = format!("--site plant --robot cart --from {start} --to {}", Timestamp::now());
    cluster.run(&format!("capture {selection}")).await.assert_error(3, "pending");
    for index in 0..2 {
        cluster.nodes.kill_node(index).await.unwrap();
        cluster.nodes.start_node(index).await.unwrap();
        crate::harness::wait_until_settled(&cluster, &[0, 1, 2]).await;
    }
    cluster.nodes.kill_node(2).await.unwrap();

    let cart = RunningAgent::start(&cluster, "cart", DEFERRAL);
    wait_for_frame(&cluster, &selection).await;
    cart.finish().await;
}
