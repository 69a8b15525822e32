//! Credentials, roles, site scopes and limits.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use cbb_api::Method;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::{TestCluster, list_field, wait_until};
use crate::http::{get_loopback_address, read_administrator_token, send_request};
use crate::robot_session::{run_agent, run_query, select_since};

const WINDOW: &str = "--from 2027-01-01T00:00:00Z --to 2027-01-01T00:00:30Z";

async fn create_token(cluster: &TestCluster, arguments: &str) -> String {
    cluster.run(&format!("token create {arguments}")).await.assert_success().stdout.trim().to_owned()
}

/// Returns the method and path of each operation in the node's OpenAPI document.
async fn list_operations(cluster: &TestCluster) -> Vec<(Method, String)> {
    let document: Value = cluster.nodes.client().get_json("/v1/openapi.json").await.unwrap();
    let paths = document["paths"].as_object().unwrap().iter();
    let operations = paths.flat_map(|(path, item)| {
        item.as_object().unwrap().keys().map(|method| (method.to_uppercase().parse().unwrap(), path.clone()))
    });
    operations.collect()
}

#[tokio::test]
async fn every_route_but_health_refuses_a_missing_or_wrong_credential() {
    let cluster = TestCluster::start().await;
    let address = get_loopback_address(&cluster, 0);
    let unknown_token = format!("cbb_{}_0", "0".repeat(64));
    let future_token = format!("cbb_{}_{}", "0".repeat(64), u64::MAX);
    let forged_node_credential =
        format!("cbbnode_1_{}_{}", jiff::Timestamp::now().as_nanosecond() + 60_000_000_000, "0".repeat(128));
    let operations = list_operations(&cluster).await;
    assert!(operations.len() > 25, "{operations:?}");
    for (method, path) in operations {
        for token in ["", "secret", &unknown_token, &future_token, &forged_node_credential] {
            let (status, body) = send_request(address, method.clone(), &path, token, "{}").await;
            let expected_status = if path.starts_with("/health") { 200 } else { 401 };
            assert_eq!(status, expected_status, "{method} {path} with {token:?}: {body}");
        }
    }
}

#[tokio::test]
async fn one_use_token_reaches_only_its_own_route() {
    let cluster = TestCluster::start().await;
    let invitation = cluster.run("robot invite cart --site plant").await.assert_success().stdout;
    let token = cbb_api::ClientConfig::from_invitation(&invitation).unwrap().token.unwrap();
    let node = json!({"name": "n", "address": "127.0.0.1:1", "api_address": "127.0.0.1:2", "failure_domain": "d"});
    let body = json!({"description": node, "public_key": "0".repeat(64)}).to_string();
    for (method, path) in list_operations(&cluster).await {
        let (status, text) =
            send_request(get_loopback_address(&cluster, 0), method, &path, token.expose_text(), &body).await;
        match path.as_str() {
            "/health" | "/health/ready" | "/v1/enrollment" => {}
            "/v1/join" => assert_eq!(status, 403, "{text}"),
            _ => assert_eq!(status, 401, "{path}: {text}"),
        }
    }
}

#[tokio::test]
async fn each_role_can_do_exactly_its_job() {
    let cluster = TestCluster::start().await;
    let query = format!("query --site plant {WINDOW}");
    let export = format!("export --site plant {WINDOW} --output bundle");
    let capture = format!("capture --site plant {WINDOW}");
    let expectations: [(&str, &[&str]); 10] = [
        ("status", &["administrator", "operator", "investigator", "auditor", "monitor"]),
        ("findings", &["administrator", "operator", "investigator", "auditor"]),
        (&query, &["administrator", "investigator"]),
        (&export, &["administrator", "investigator"]),
        (&capture, &["administrator", "investigator"]),
        ("tail --exit-when-idle 0", &["administrator", "investigator"]),
        ("robot invite cart --site plant", &["administrator", "operator"]),
        ("audit", &["administrator", "auditor"]),
        ("token create other --role monitor", &["administrator"]),
        ("token create-join", &["administrator"]),
    ];
    for role in expectations[0].1 {
        create_token(&cluster, &format!("{role}-user --role {role} --output {role}.toml")).await;
        for (command, permitted_roles) in expectations {
            let output = cluster.run(&format!("{command} --config {role}.toml")).await;
            match permitted_roles.contains(role) {
                true => output.assert_success(),
                false => output.assert_error(1, "lacks permission"),
            };
        }
    }
}

#[tokio::test]
async fn site_scope_hides_and_protects_other_sites() {
    let cluster = TestCluster::start().await;
    cluster.run("site create depot").await.assert_success();
    cluster.run("robot enroll cart --site plant --robot-dir cart").await.assert_success();
    cluster.run("robot enroll lift --site depot --robot-dir lift").await.assert_success();
    create_token(&cluster, "local --role administrator --site plant --output local.toml").await;
    let run = async |command: &str| cluster.run(&format!("{command} --config local.toml")).await;

    assert_eq!(list_field(&run("site list --format json").await.parse_json()["sites"], "name"), ["plant"]);
    assert_eq!(list_field(&run("status --format json").await.parse_json()["sites"], "name"), ["plant"]);
    assert_eq!(list_field(&run("robot list --format json").await.parse_json()["robots"], "name"), ["cart"]);
    assert_eq!(list_field(&run("audit --format json").await.parse_json()["entries"], "site"), ["plant"; 3]);
    assert_eq!(list_field(&run("token list --format json").await.parse_json()["tokens"], "name"), ["local"]);
    run(&format!("query --site plant {WINDOW}")).await.assert_success();
    for command in [
        &format!("query --site depot {WINDOW}"),
        "robot move cart --site depot",
        "robot invite other --site depot",
        "token create wider --role investigator --site plant --site depot",
    ] {
        run(command).await.assert_error(1, "no access to site \"depot\"");
    }
    for command in ["robot revoke lift", "robot move lift --site plant"] {
        run(command).await.assert_error(1, "no access to the site of robot \"lift\"");
    }
    run("robot enroll lift --site plant --replace --robot-dir stolen").await.assert_error(2, "at another site");
    run("token create wider --role investigator").await.assert_error(1, "restricted to sites");
    run("token create-join").await.assert_error(1, "restricted to sites");
    let denials = cluster.run("audit --action access.denied --format json").await.parse_json();
    assert_eq!(list_field(&denials["entries"], "user"), ["local"; 8]);
}

#[tokio::test]
async fn site_scope_hides_what_a_robot_recorded_before_it_moved_there() {
    let cluster = TestCluster::start().await;
    cluster.run("site create depot").await.assert_success();
    cluster.run("robot enroll cart --site depot --robot-dir cart").await.assert_success();
    let receipts = run_agent(&cluster, "cart", "", r#"{"type": "scan"}"#).await.parse_json_lines();
    let sequence = receipts.iter().find_map(|line| line["sequence"].as_u64()).unwrap();
    for site in ["plant", "depot"] {
        create_token(&cluster, &format!("{site} --role investigator --site {site} --output {site}.toml")).await;
    }
    let explain =
        async |site: &str| cluster.run(&format!("explain cart:{sequence} --format json --config {site}.toml")).await;
    let events = explain("depot").await.parse_json()["events"].take();
    let latest: jiff::Timestamp = list_field(&events, "latest").pop().unwrap().parse().unwrap();
    wait_until("the event's interval has ended", async || (jiff::Timestamp::now() > latest).then_some(())).await;
    cluster.run("robot move cart --site plant").await.assert_success();
    explain("depot").await.assert_success();
    explain("plant").await.assert_error(1, "outside the caller's sites");
}

#[tokio::test]
async fn site_scope_redacts_cited_events_of_other_sites() {
    let (cluster, start) = (TestCluster::start().await, jiff::Timestamp::now());
    cluster.run("site create depot").await.assert_success();
    cluster.run("robot enroll cart --site plant --robot-dir cart").await.assert_success();
    cluster.run("robot enroll lift --site depot --robot-dir lift").await.assert_success();
    let receipts =
        run_agent(&cluster, "lift", "", r#"{"type": "order", "payload": "secret"}"#).await.parse_json_lines();
    let token = receipts.iter().find_map(|line| line["token"].as_str()).unwrap();
    let reply = json!({"type": "reply", "payload": "public", "citations": [token]});
    run_agent(&cluster, "cart", "", &reply.to_string()).await.assert_success();
    create_token(&cluster, "local --role investigator --site plant --output local.toml").await;

    for (config, expected_payload) in [("cluster/client.toml", json!("c2VjcmV0")), ("local.toml", Value::Null)] {
        let selection = format!("{} --config {config}", select_since(start));
        cluster.run(&format!("export {selection} --output a.cbb")).await.assert_success();
        for options in [&selection, "--bundle a.cbb --trust-root cluster/trust-root.json"] {
            let events = run_query(&cluster, options).await["events"].take();
            assert_eq!(list_field(&events, "type"), ["order", "reply"]);
            assert_eq!(
                (&events[0]["payload_base64"], &events[1]["payload_base64"]),
                (&expected_payload, &json!("cHVibGlj"))
            );
        }
    }
}

#[tokio::test]
async fn misspelled_redaction_is_refused_instead_of_disclosing_payloads() {
    let (cluster, start) = (TestCluster::start().await, jiff::Timestamp::now());
    cluster.run("robot enroll cart --site plant --robot-dir cart").await.assert_success();
    run_agent(&cluster, "cart", "", r#"{"type": "camera", "payload": "a face"}"#).await.assert_success();
    let export = async |option: &str| cluster.run(&format!("export {} -o a.cbb {option}", select_since(start))).await;
    export("--redact-type Camera").await.assert_error(2, "cannot redact type \"Camera\"");
    export("--redact-robot Cart").await.assert_error(2, "unknown robot");
    assert!(!cluster.get_path("a.cbb").exists());
    export("--redact-type camera").await.assert_success();
}

#[tokio::test]
async fn token_works_on_every_node_until_it_expires_or_is_revoked() {
    let cluster = TestCluster::start().await;
    let token = create_token(&cluster, "alice --role investigator").await;
    let call_node = async |index, token: &str| {
        send_request(get_loopback_address(&cluster, index), Method::GET, "/v1/caller", token, "").await
    };
    for index in 0..3 {
        assert_eq!(call_node(index, &token).await.0, 200);
    }
    let list = cluster.run("token list --format json").await.parse_json();
    assert!(!list.to_string().contains(&token[4..68]));
    cluster.run(&format!("token revoke {}", list["tokens"][1]["id"].as_str().unwrap())).await.assert_success();
    for index in 0..3 {
        wait_until("the revocation applies", async || {
            call_node(index, &token).await.1.contains("revoked").then_some(())
        })
        .await;
    }
    let token = create_token(&cluster, "bob --role investigator --expires-in 1s").await;
    wait_until("the token expires", async || call_node(0, &token).await.1.contains("expired at").then_some(())).await;
    cluster.run("token create carol --role auditor --expires-in 400d").await.assert_error(2, "366 days");
}

#[tokio::test]
async fn node_without_a_leader_asks_its_peers_for_revocations_and_accepts_tokens_for_a_limited_time() {
    let cluster = TestCluster::start().await;
    let [revoked, valid] =
        [create_token(&cluster, "alice --role auditor").await, create_token(&cluster, "bob --role auditor").await];
    let call_node =
        async |token: &str| send_request(get_loopback_address(&cluster, 0), Method::GET, "/v1/caller", token, "").await;
    let start_node = async || {
        cluster.nodes.start_node(0).await.unwrap();
        let address = get_loopback_address(&cluster, 0);
        wait_until("the node listens", async || tokio::net::TcpStream::connect(address).await.ok()).await;
    };
    assert_eq!(call_node(&valid).await.0, 200);
    cluster.nodes.kill_node(0).await.unwrap();
    let list = cluster.run("token list --format json").await.parse_json();
    let alice = list["tokens"].as_array().unwrap().iter().find(|token| token["name"] == "alice").unwrap();
    cluster.run(&format!("token revoke {}", alice["id"].as_str().unwrap())).await.assert_success();
    // The restarted node cannot vote without the third, so there is no majority.
    cluster.nodes.kill_node(crate::monitoring::find_leader_index(&cluster).await).await.unwrap();
    start_node().await;
    wait_until("the revocation applies", async || call_node(&revoked).await.1.contains("revoked at").then_some(()))
        .await;
    assert_eq!(call_node(&valid).await.0, 200);

    cluster.nodes.kill_node(0).await.unwrap();
    let path = cluster.get_path("cluster/node-1/node.toml");
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap() + "\n[http.limits]\nisolation_s = 1").unwrap();
    start_node().await;
    wait_until("the limit applies", async || call_node(&valid).await.1.contains("isolation_s=1").then_some(())).await;
}

#[tokio::test]
async fn removing_a_node_replaces_the_certificate_authority_that_it_holds() {
    let cluster = TestCluster::start_in(crate::harness::Workspace::new(), 4, "").await;
    let load_config = |path: &str| cbb_api::ClientConfig::load(&cluster.get_path(path)).unwrap();
    let old_config = load_config("cluster/client.toml");
    for command_line in ["node drain node-4", "node remove node-4", "discover --output new.toml"] {
        cluster.run(command_line).await.assert_success();
    }
    let new_certificate = load_config("new.toml").ca_certificate;
    assert_ne!(new_certificate, old_config.ca_certificate);
    let call_node = async |index: usize, ca_certificate: &str| {
        let (endpoints, ca_certificate) = (vec![old_config.endpoints[index].clone()], ca_certificate.to_owned());
        let config = cbb_api::ClientConfig { endpoints, ca_certificate, ..old_config.clone() };
        cbb_api::write_secret_file(&cluster.get_path("single.toml"), config.to_toml().as_bytes()).unwrap();
        cluster.run("site list --config single.toml").await
    };
    for index in 0..3 {
        let probe = async || (call_node(index, &new_certificate).await.status == 0).then_some(());
        wait_until("the node has the new authority", probe).await;
        call_node(index, &old_config.ca_certificate).await.assert_success();
    }
    call_node(3, &new_certificate).await.assert_error(1, "UnknownIssuer");
    let removed_identity = std::fs::read_to_string(cluster.get_path("cluster/node-4/identity.json")).unwrap();
    assert_eq!(removed_identity.matches("BEGIN PRIVATE KEY").count(), 1);
}

#[tokio::test]
async fn node_key_recovers_a_lost_administrator_token() {
    let cluster = TestCluster::start().await;
    cluster.run("token create rescue --role administrator --as-node cluster/node-2/node.toml --output rescue.toml --config absent.toml").await.assert_success();
    let audit = cluster.run("audit --action token --format json --config rescue.toml").await.parse_json();
    assert_eq!(list_field(&audit["entries"], "user"), ["node:node-2"]);
}

#[tokio::test]
async fn client_trusts_only_its_own_cluster() {
    let cluster = TestCluster::start().await;
    cluster
        .run("init --config-dir other --data-dir other-data --host 127.0.0.1 --failure-domain a")
        .await
        .assert_success();
    let load_config = |path: &str| cbb_api::ClientConfig::load(&cluster.get_path(path)).unwrap();
    let config = cbb_api::ClientConfig {
        ca_certificate: load_config("other/client.toml").ca_certificate,
        ..load_config("cluster/client.toml")
    };
    std::fs::write(cluster.get_path("mixed.toml"), config.to_toml()).unwrap();
    cluster.run("status --config mixed.toml").await.assert_error(1, "UnknownIssuer").assert_error(1, "chmod 600");
}

fn get_mode(path: &Path) -> u32 {
    path.metadata().unwrap().permissions().mode() & 0o777
}

#[tokio::test]
async fn secrets_are_private_files_and_never_logged() {
    let cluster = TestCluster::start().await;
    create_token(&cluster, "alice --role auditor --output alice.toml").await;
    for name in ["alice.toml", "cluster/client.toml", "cluster/node-1/identity.json"] {
        assert_eq!(get_mode(&cluster.get_path(name)), 0o600, "{name}");
    }
    assert_eq!(get_mode(cluster.nodes.get_node_data_directory(0)), 0o700);

    cluster.nodes.stop_node(0).await.unwrap();
    let mut command = cluster.build_command(["cluster", "start", "--data-dir", "cluster"]);
    let start = command.env("CBB_LOG", "debug").output().await.unwrap();
    assert!(start.status.success(), "{start:?}");
    let audit = cluster.run("audit --format json").await.assert_success().stdout;
    let identity_path = cluster.get_path("cluster/node-1/identity.json");
    let key_seed = cbb_server::NodeIdentity::load(&identity_path).unwrap().key_seed.to_string();
    let log = std::fs::read_to_string(cluster.nodes.get_node_log_path(0)).unwrap();
    assert!(log.contains("served a request"));
    for text in [log, audit, String::from_utf8(start.stderr).unwrap()] {
        for secret in [&read_administrator_token(&cluster)[4..68], &key_seed, "PRIVATE KEY", "secret_seed"] {
            assert!(!text.contains(secret), "{secret} in {text}");
        }
    }

    std::fs::set_permissions(identity_path, PermissionsExt::from_mode(0o644)).unwrap();
    cluster.run("node --check --config cluster/node-1/node.toml").await.assert_error(2, "chmod 600");
}

#[tokio::test]
async fn refuses_requests_beyond_the_size_and_connection_limits() {
    let cluster =
        TestCluster::start_with(3, "http.limits = { request_bytes = 10000, connections_per_address = 16 }").await;
    let (address, token) = (get_loopback_address(&cluster, 0), read_administrator_token(&cluster));
    let create_site = async |body: &str| send_request(address, Method::POST, "/v1/sites", &token, body).await;
    assert_eq!(create_site(&json!({"name": "x".repeat(11_000)}).to_string()).await.0, 413);
    assert_eq!(create_site("{\"name\": ").await.0, 400);
    assert!(create_site("{\"nmae\": \"x\"}").await.1.contains("unknown field `nmae`"));

    let mut idle_connections = Vec::new();
    for _ in 0..64 {
        idle_connections.push(TcpStream::connect(address).await.unwrap());
        assert_eq!(send_request(address, Method::GET, "/health", "", "").await.0, 200);
    }
    assert_eq!(idle_connections[0].read(&mut [0]).await.unwrap(), 0);

    // The node may count an earlier connection when it refuses one of these, and then free its slot.
    let headers = format!(
        "POST /v1/sites HTTP/1.1\r\nhost: localhost\r\nauthorization: Bearer {token}\r\n\
         content-length: 10\r\nexpect: 100-continue\r\n\r\n"
    );
    let mut connections = Vec::new();
    let body = wait_until("a connection is refused", async || {
        let mut connection = TcpStream::connect(address).await.unwrap();
        connection.write_all(headers.as_bytes()).await.unwrap();
        connection.read_exact(&mut [0; 12]).await.unwrap();
        connections.push(connection);
        let (status, body) = send_request(address, Method::GET, "/health", "", "").await;
        (status == 429).then_some(body)
    })
    .await;
    assert!(body.contains("connections_per_address=16") && connections.len() <= 20, "{} {body}", connections.len());
    drop(connections);
    wait_until("connections are accepted again", async || {
        (create_site("{\"name\": \"depot\"}").await.0 == 200).then_some(())
    })
    .await;
}

#[tokio::test]
async fn refuses_a_body_of_too_many_values_and_too_many_large_bodies_at_once() {
    let cluster = TestCluster::start().await;
    let (address, token) = (get_loopback_address(&cluster, 0), read_administrator_token(&cluster));
    let body = json!({"selection": {"site": "plant", "types": vec!["a"; 200_001]}}).to_string();
    let (status, response) = send_request(address, Method::POST, "/v1/query", &token, &body).await;
    assert!(status == 413 && response.contains("200000 JSON values"), "{status} {response}");

    let headers = format!(
        "POST /v1/query HTTP/1.1\r\nhost: localhost\r\nauthorization: Bearer {token}\r\n\
         content-length: {}\r\nexpect: 100-continue\r\n\r\n",
        32 << 20
    );
    let mut connections = Vec::new();
    for expected_status in [100, 100, 100, 100, 503] {
        let (mut connection, mut status_line) = (TcpStream::connect(address).await.unwrap(), [0; 12]);
        connection.write_all(headers.as_bytes()).await.unwrap();
        connection.read_exact(&mut status_line).await.unwrap();
        assert_eq!(String::from_utf8_lossy(&status_line), format!("HTTP/1.1 {expected_status}"));
        connections.push(connection);
    }
    assert_eq!(send_request(address, Method::POST, "/v1/sites", &token, r#"{"name": "depot"}"#).await.0, 200);
}

#[tokio::test]
async fn one_user_over_the_rate_limit_does_not_affect_another() {
    let cluster = TestCluster::start_with(3, "http.limits = { requests_per_second = 1, request_burst = 300 }").await;
    let (greedy_token, other_token) =
        (create_token(&cluster, "greedy --role monitor").await, create_token(&cluster, "other --role monitor").await);
    let address = get_loopback_address(&cluster, 0);
    let client = crate::http::create_http_client();
    let mut accepted_count = 0;
    let refusal = loop {
        let response =
            client.get(format!("http://{address}/v1/caller")).bearer_auth(&greedy_token).send().await.unwrap();
        if response.status() != 200 {
            break response;
        }
        accepted_count += 1;
        assert!(accepted_count < 1000);
    };
    assert!(accepted_count >= 300);
    assert_eq!(refusal.status(), 429);
    assert!(refusal.text().await.unwrap().contains("requests_per_second=1"));
    assert_eq!(send_request(address, Method::GET, "/v1/caller", &other_token, "").await.0, 200);
}
