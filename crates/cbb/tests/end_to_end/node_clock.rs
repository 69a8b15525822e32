//! One node's wall clock is wrong.

use cbb_api::Method;
use cbb_fleet_simulator::NodeFaults;
use jiff::{SignedDuration, Timestamp};
use serde_json::{Value, json};

use crate::harness::{TestCluster, list_field, wait_until};
use crate::http::{get_loopback_address, read_administrator_token, send_request};
use crate::node_faults::{FAULT_SETTING, set_faults, wait_for_problem};
use crate::robot_session::{enroll_robot, run_agent, run_query};

fn set_clock_offset(cluster: &TestCluster, index: usize, offset_days: i64) {
    set_faults(
        cluster,
        index,
        NodeFaults { clock_offset_ns: offset_days * 86_400_000_000_000, ..NodeFaults::default() },
    );
}

#[tokio::test]
async fn node_with_a_wrong_clock_dates_changes_and_checks_tokens_by_the_confirmed_time() {
    for offset_days in [-40, 40] {
        let (start, cluster) = (Timestamp::now(), TestCluster::start_with(3, FAULT_SETTING).await);
        let create_token = async |lifetime| {
            cluster
                .run(&format!("token create user --role monitor --expires-in {lifetime}"))
                .await
                .assert_success()
                .stdout
        };
        let get_status = async |index, token: &str| {
            send_request(get_loopback_address(&cluster, index), Method::GET, "/v1/caller", token.trim(), "").await.0
        };
        let (valid_token, expired_token) = (create_token("1h").await, create_token("1s").await);
        wait_until("the token expires", async || (get_status(0, &expired_token).await == 401).then_some(())).await;
        set_clock_offset(&cluster, 0, offset_days);
        wait_for_problem(&cluster, 0, "clock disagrees").await;
        let client = cluster.nodes.client().with_single_endpoint(0);
        enroll_robot(&cluster, "cart").await;
        let robot: Value =
            client.post_json("/v1/robots/revoke", &json!({"name": "cart", "reason": "stolen"})).await.unwrap();
        assert_eq!([get_status(0, &valid_token).await, get_status(0, &expired_token).await], [200, 401]);
        client.post_json::<Value>("/v1/tokens/join", &json!({"lifetime_seconds": 60})).await.unwrap();
        assert_eq!(get_status(0, &valid_token).await, 200, "creating a token deleted a valid one");

        let audit = cluster.run("audit --format json").await.parse_json();
        let key_times = ["added_at", "revoked_at"].map(|field| robot["keys"][0][field].as_str().unwrap());
        let expected_times = start..Timestamp::now() + SignedDuration::from_secs(1);
        for time in list_field(&audit["entries"], "time").into_iter().chain(key_times) {
            assert!(
                expected_times.contains(&time.parse::<Timestamp>().unwrap()),
                "{time} is not in {expected_times:?}"
            );
        }
    }
}

#[tokio::test]
async fn without_a_confirmed_time_reads_continue_and_dated_changes_are_refused() {
    let cluster = TestCluster::start_with(3, FAULT_SETTING).await;
    enroll_robot(&cluster, "cart").await;
    cluster.nodes.stop().await.unwrap();
    for index in 0..3 {
        set_clock_offset(&cluster, index, -(index as i64));
        cluster.nodes.start_node(index).await.unwrap();
    }
    let has_leader = async || cluster.run("node list").await.stdout.contains("leader").then_some(());
    wait_until("a read shows a leader", has_leader).await;
    wait_for_problem(&cluster, 1, "no other node confirms").await;
    let (address, token) = (get_loopback_address(&cluster, 1), read_administrator_token(&cluster));
    wait_until("the retirement is refused for lack of a confirmed time", async || {
        let (status, body) =
            send_request(address, Method::POST, "/v1/robots/retire", &token, r#"{"name": "cart"}"#).await;
        assert_eq!(status, 503, "{body}");
        body.contains("cannot date a change").then_some(())
    })
    .await;
}

#[tokio::test]
async fn chain_that_starts_without_a_confirmed_time_hides_no_lost_span() {
    let cluster = TestCluster::start_with(3, FAULT_SETTING).await;
    enroll_robot(&cluster, "cart").await;
    run_agent(&cluster, "cart", "", r#"{"type": "scan"}"#).await.assert_success();
    cluster.nodes.stop().await.unwrap();
    let lost_start = Timestamp::now();
    run_agent(&cluster, "cart", "--offline", r#"{"type": "collision"}"#).await.assert_success();
    let lost_window = format!("--site plant --from {lost_start} --to {}", Timestamp::now());
    std::fs::remove_dir_all(cluster.get_path("cart/spool")).unwrap();
    for index in 0..3 {
        set_clock_offset(&cluster, index, -1 - index as i64);
        cluster.nodes.start_node(index).await.unwrap();
    }
    wait_until("there is a leader", async || cluster.run("node list").await.stdout.contains("leader").then_some(()))
        .await;
    run_agent(&cluster, "cart", "", r#"{"type": "scan"}"#).await.assert_success();
    (0..3).for_each(|index| set_clock_offset(&cluster, index, 0));

    wait_until("a window of the new chain is covered", async || {
        run_agent(&cluster, "cart", "", "").await.assert_success();
        let time = Timestamp::now();
        run_agent(&cluster, "cart", "", "").await.assert_success();
        let answer = run_query(&cluster, &format!("--site plant --from {time} --to {time}")).await;
        (answer["covered"] == json!(["cart"])).then_some(())
    })
    .await;
    assert_eq!(run_query(&cluster, &lost_window).await["covered"], json!([]));
}

#[tokio::test]
async fn token_stays_expired_on_a_node_that_restarts_alone_with_a_slow_clock() {
    let cluster = TestCluster::start_with(3, &format!("{FAULT_SETTING}[http.limits]\nisolation_s = 1440\n")).await;
    let create_token = async |lifetime| {
        let command = format!("token create alice --role investigator --expires-in {lifetime}");
        cluster.run(&command).await.assert_success().stdout.trim().to_owned()
    };
    let (valid_token, expired_token) = (create_token("1h").await, create_token("1s").await);
    let address = get_loopback_address(&cluster, 0);
    let get_status = async |token: &str| send_request(address, Method::GET, "/v1/sites", token, "").await.0;
    wait_until("the token expires", async || (get_status(&expired_token).await == 401).then_some(())).await;
    let path = cluster.nodes.get_node_data_directory(0).join("revocations.json");
    // The first write can have started before the expiry.
    for _ in 0..2 {
        let record = std::fs::read(&path).ok();
        wait_until("the node saves its time", async || (std::fs::read(&path).ok() != record).then_some(())).await;
    }
    cluster.nodes.stop().await.unwrap();
    set_clock_offset(&cluster, 0, -1);
    cluster.nodes.start_node(0).await.unwrap();
    let client = cluster.nodes.client().with_single_endpoint(0);
    wait_until("the node answers", async || client.get_json::<Value>("/v1/sites").await.ok()).await;
    assert_eq!([get_status(&valid_token).await, get_status(&expired_token).await], [200, 503]);
}
