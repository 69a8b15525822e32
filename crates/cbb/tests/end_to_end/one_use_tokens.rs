//! Repetitions of a join or an enrolment, and the audit of refusals.

use cbb_api::nodes::NodeDescription;
use cbb_api::robots::EnrolledRobot;
use cbb_api::{ClientConfig, Method};
use cbb_format::SigningKey;
use serde_json::{Value, json};

use crate::harness::{TestCluster, wait_until};
use crate::http::{get_loopback_address, read_administrator_token, send_request};
use crate::robot_session::{enroll_robot, run_agent};

async fn create_one_use_token(cluster: &TestCluster, command_line: &str) -> String {
    let invitation = cluster.run(command_line).await.assert_success().stdout;
    ClientConfig::from_invitation(&invitation).unwrap().token.unwrap().expose_text().to_owned()
}

async fn post_json(cluster: &TestCluster, path: &str, token: &str, body: Value) -> (u16, String) {
    send_request(get_loopback_address(cluster, 0), Method::POST, path, token, &body.to_string()).await
}

async fn list_denied_routes(cluster: &TestCluster, expected_unreachable_nodes: &[&str]) -> Vec<Value> {
    let output = cluster.run("audit --action access.denied --format json").await;
    assert_eq!(output.status, if expected_unreachable_nodes.is_empty() { 0 } else { 3 }, "{output:#?}");
    let audit: Value = serde_json::from_str(&output.stdout).unwrap();
    assert_eq!(audit["unreachable_nodes"], json!(expected_unreachable_nodes));
    audit["entries"].as_array().unwrap().iter().map(|entry| entry["details"]["route"].clone()).collect()
}

#[tokio::test]
async fn spent_join_token_repeats_only_the_same_join_for_the_holder_of_the_key() {
    let cluster = TestCluster::start().await;
    let token = create_one_use_token(&cluster, "token create-join").await;
    let [address, api_address, _] = cbb_cluster::reserve_addresses(&cluster.get_path("")).unwrap();
    let [key, other_key] = [1, 2].map(|seed| SigningKey::from_seed([seed; 32]));
    let join = async |failure_domain: &str, signer: &SigningKey| {
        let description =
            json!({"name": "new", "address": address, "api_address": api_address, "failure_domain": failure_domain});
        let message = serde_json::from_value::<NodeDescription>(description.clone()).unwrap().build_join_message();
        let request =
            json!({"description": description, "public_key": key.get_public_key(), "signature": signer.sign(&message)});
        let (status, body) = post_json(&cluster, "/v1/join", &token, request).await;
        (status, body.contains("PRIVATE KEY"))
    };
    assert_eq!(join("rack", &other_key).await, (400, false));
    assert_eq!(join("rack", &key).await, (200, true));
    assert_eq!(join("rack", &other_key).await, (409, false));
    assert_eq!(join("other-rack", &key).await, (409, false));
    assert_eq!(join("rack", &key).await, (200, true));
    assert_eq!(list_denied_routes(&cluster, &["new"]).await, ["POST /v1/join"; 2]);
    assert!(!cluster.run("audit --format json").await.stdout.contains("signature"));
}

#[tokio::test]
async fn enrollment_token_adds_no_chain_to_a_registered_key() {
    let cluster = TestCluster::start().await;
    let token = create_one_use_token(&cluster, "robot invite cart --site plant").await;
    let unspent_token = create_one_use_token(&cluster, "robot invite cart --site plant").await;
    let enroll = async |token: &str, chain_byte: &str| {
        let keys =
            json!({"public_key": SigningKey::from_seed([1; 32]).get_public_key(), "chain": chain_byte.repeat(32)});
        post_json(&cluster, "/v1/enrollment", token, keys).await
    };
    // The cluster's position advances between two responses. It starts with its format, its era and its version.
    let split_response = |(status, body): (_, String)| {
        assert_eq!(status, 200, "{body}");
        let position = serde_json::from_str::<EnrolledRobot>(&body).unwrap().decode_position();
        let mut reader = cbb_format::codec::Reader::new("position", &position);
        let [_, _, version] = [(); 3].map(|()| reader.read_varint().unwrap());
        let mut response: Value = serde_json::from_str(&body).unwrap();
        response["position_base64"].take();
        (response, version)
    };
    let (first_response, first_version) = split_response(enroll(&token, "aa").await);
    assert_eq!([enroll(&token, "bb").await.0, enroll(&unspent_token, "cc").await.0], [409; 2]);
    let (response, version) = split_response(enroll(&token, "aa").await);
    assert_eq!(response, first_response);
    assert!(0 < first_version && first_version <= version, "first_version={first_version} version={version}");
    assert_eq!(list_denied_routes(&cluster, &[]).await, ["POST /v1/enrollment"]);
}

#[tokio::test]
async fn enrollment_with_a_proof_of_the_key_repeats_only_with_that_proof() {
    let cluster = TestCluster::start().await;
    let invitation = cluster.run("robot invite cart --site plant").await.assert_success().stdout;
    std::fs::write(cluster.get_path("cart.token"), &invitation).unwrap();
    let token = ClientConfig::from_invitation(&invitation).unwrap().token.unwrap();
    let enrolment = "robot enroll --token-file cart.token --robot-dir cart";
    cluster.run(enrolment).await.assert_success();
    let (platform, path) = (cbb_platform::Platform::system(), cluster.get_path("cart"));
    let fleet = cbb_client::RobotDirectory::new(&platform, &path).read_config().unwrap().fleet;
    let cbb_client::Enrollment { public_key, chain, .. } =
        cbb_client::Enrollment::prepare(&platform, &path, fleet, "cart").unwrap();
    let keys = cbb_api::robots::RobotKeys { public_key, chain };
    let other_signature = SigningKey::from_seed([1; 32]).sign(&keys.build_enrollment_message());
    for path in ["/v1/enrollment".into(), format!("/v1/enrollment?signature={other_signature}")] {
        assert_eq!(post_json(&cluster, &path, token.expose_text(), json!(keys)).await.0, 409, "{path}");
    }
    cluster.run(enrolment).await.assert_success();
}

#[tokio::test]
async fn refusals_of_a_wrong_kind_of_token_and_of_a_hidden_finding_are_audited() {
    let cluster = TestCluster::start().await;
    cluster.run("site create depot").await.assert_success();
    enroll_robot(&cluster, "cart").await;
    for _ in 0..2 {
        run_agent(&cluster, "cart", "", r#"{"type": "scan"}"#).await.assert_success();
        std::fs::remove_dir_all(cluster.get_path("cart/spool")).unwrap();
    }
    let annotate = async |token: &str| {
        let id = cluster.run("findings --format json").await.parse_json()["findings"][0]["id"].clone();
        post_json(&cluster, "/v1/findings/annotate", token, json!({"id": id, "text": "note"})).await.0
    };
    let administrator_token = read_administrator_token(&cluster);
    wait_until("the finding is recorded", async || (annotate(&administrator_token).await == 200).then_some(())).await;
    let token = cluster.run("token create alice --role investigator --site depot").await.assert_success().stdout;
    let join_token = create_one_use_token(&cluster, "token create-join").await;
    assert_eq!(annotate(token.trim()).await, 404);
    assert_eq!(post_json(&cluster, "/v1/join", token.trim(), json!({})).await.0, 403);
    assert_eq!(post_json(&cluster, "/v1/query", &join_token, json!({})).await.0, 401);
    assert_eq!(
        list_denied_routes(&cluster, &[]).await,
        ["POST /v1/findings/annotate", "POST /v1/join", "POST /v1/query"]
    );
}
