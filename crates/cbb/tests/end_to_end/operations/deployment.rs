//! Nodes under a service manager or an orchestrator, and on changing networks.

use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use axum::http::{HeaderMap, StatusCode};
use cbb_cluster::reserve_addresses;
use rustix::process::{Pid, Signal, kill_process};

use crate::bootstrap::{format_node_options, start_node, wait_until_up};
use crate::harness::{TestCluster, Workspace, wait_until};
use crate::http::{get_loopback_address, read_administrator_token, send_request, start_mock_server};

/// Creates a cluster of one node in `cluster/`, with `settings` appended to its `node.toml`.
async fn initialize_node(settings: &str) -> Workspace {
    let workspace = Workspace::new();
    workspace.run(&format!("init {}", format_node_options(&workspace, "cluster"))).await.assert_success();
    edit_file(&workspace.get_path("cluster/node.toml"), |text| text + settings);
    workspace
}

fn edit_file(path: &std::path::Path, edit: impl FnOnce(String) -> String) {
    std::fs::write(path, edit(std::fs::read_to_string(path).unwrap())).unwrap();
}

fn send_signal(process: &tokio::process::Child, signal: Signal) {
    kill_process(Pid::from_raw(process.id().unwrap() as i32).unwrap(), signal).unwrap();
}

#[tokio::test]
async fn node_works_and_stops_with_a_full_log_pipe_group_access_and_a_hangup() {
    let workspace = initialize_node("").await;
    std::fs::set_permissions(workspace.get_path("cluster/identity.json"), PermissionsExt::from_mode(0o660)).unwrap();
    let (_reader, mut writer) = std::io::pipe().unwrap();
    writer.write_all(&vec![b'x'; rustix::pipe::fcntl_getpipe_size(&writer).unwrap()]).unwrap();
    let mut command = workspace.build_command(["node", "--exit-with-parent", "--config", "cluster/node.toml"]);
    let mut node = command.stderr(writer).spawn().unwrap();
    wait_until_up(&workspace, 1).await;
    send_signal(&node, Signal::HUP);
    workspace.run("site create plant").await.assert_success();
    send_signal(&node, Signal::TERM);
    assert!(wait_until("the node has stopped", async || node.try_wait().unwrap()).await.success());
}

#[tokio::test]
async fn occupied_address_is_a_failure_that_a_service_manager_retries() {
    let workspace = initialize_node("").await;
    let config = cbb_server::config::NodeConfig::load(&workspace.get_path("cluster/node.toml")).unwrap();
    for address in [config.listen_address, config.http.listen_address] {
        let _listener = std::net::TcpListener::bind(address).unwrap();
        workspace.run("node --config cluster/node.toml").await.assert_error(1, &format!("cannot listen on {address}"));
    }
}

#[tokio::test]
async fn check_refuses_what_a_start_would() {
    let bucket = "[archive.s3]\nendpoint = 'http://127.0.0.1:1'\nregion = 'r'\nbucket = 'b'\n";
    for (settings, expected_message) in [
        ("extra_hosts = ['é']".to_owned(), "http.extra_hosts"),
        ("[webhook]\nurl = 'http://127.0.0.1:1'\nsecret_file = 'absent'".to_owned(), "webhook.secret_file"),
        (format!("{bucket}credentials_file = 'absent'"), "credentials_file"),
        (format!("{bucket}access_key_id = 'a'"), "set either"),
        (
            "[http.public]\nlisten_address = '127.0.0.1:1'\ncertificate_file = 'node.toml'\nkey_file = 'k'".into(),
            "no PEM",
        ),
    ] {
        let workspace = initialize_node(&settings).await;
        workspace.run("node --check --config cluster/node.toml").await.assert_error(2, expected_message);
    }
}

#[tokio::test]
async fn dry_run_of_an_invitation_refuses_what_the_real_run_would() {
    let cluster = TestCluster::start().await;
    cluster.run("robot enroll cart --site plant --robot-dir cart").await.assert_success();
    let invite = async |row: &str| {
        std::fs::write(cluster.get_path("fleet.csv"), format!("name,site\n{row}\n")).unwrap();
        cluster.run("robot invite --csv fleet.csv --dry-run").await
    };
    invite("lift,Plant").await.assert_error(2, "Plant");
    invite("cart,plant").await.assert_error(2, "cart");
    assert!(invite("lift,plant").await.assert_success().stdout.contains("lift"));
    assert!(!cluster.run("token list").await.assert_success().stdout.contains("lift"));
}

#[tokio::test]
async fn bucket_gets_rotated_credentials_directly_despite_a_proxy() {
    let (sender, mut tokens) = tokio::sync::mpsc::unbounded_channel();
    let record_token = async move |headers: HeaderMap| {
        let _ = sender.send(headers["x-amz-security-token"].clone());
        StatusCode::NOT_FOUND
    };
    let endpoint = start_mock_server(|_| axum::Router::new().fallback(record_token)).await;
    let proxied_count = Arc::new(AtomicUsize::new(0));
    let counter = proxied_count.clone();
    let count_request = async move || _ = counter.fetch_add(1, Ordering::Relaxed);
    let proxy = start_mock_server(|_| axum::Router::new().fallback(count_request)).await;
    let settings =
        format!("[archive.s3]\nendpoint = '{endpoint}'\nregion = 'r'\nbucket = 'b'\ncredentials_file = 's3.json'");
    let workspace = initialize_node(&settings).await;
    let mut node = None;
    for token in ["first", "second"] {
        let text = serde_json::json!({"AccessKeyId": "a", "SecretAccessKey": "b", "SessionToken": token}).to_string();
        cbb_api::write_secret_file(&workspace.get_path("cluster/s3.json"), text.as_bytes()).unwrap();
        let mut command = workspace.build_command(["node", "--exit-with-parent", "--config", "cluster/node.toml"]);
        node.get_or_insert_with(|| {
            command.env("http_proxy", &proxy).env_remove("no_proxy").env_remove("NO_PROXY").spawn().unwrap()
        });
        wait_until(token, async || std::iter::from_fn(|| tokens.try_recv().ok()).find(|sent| sent == token)).await;
    }
    assert_eq!(proxied_count.load(Ordering::Relaxed), 0);
}

#[tokio::test]
async fn public_listener_serves_the_certificate_of_the_operator_and_its_renewal() {
    let workspace = initialize_node("").await;
    let [address, ..] = reserve_addresses(&workspace.get_path("")).unwrap();
    let settings =
        format!("[http.public]\nlisten_address = '{address}'\ncertificate_file = 'tls.crt'\nkey_file = 'tls.key'");
    edit_file(&workspace.get_path("cluster/node.toml"), |text| text + &settings);
    let mut node = None;
    for _ in 0..2 {
        let arguments = "req -x509 -newkey rsa:2048 -nodes -keyout tls.key -out tls.crt -subj /CN=recorder \
            -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE";
        let mut openssl = tokio::process::Command::new("openssl");
        assert!(
            openssl
                .args(arguments.split_whitespace())
                .current_dir(workspace.get_path("cluster"))
                .output()
                .await
                .unwrap()
                .status
                .success()
        );
        node.get_or_insert_with(|| start_node(&workspace, "cluster"));
        let config = cbb_api::ClientConfig {
            endpoints: vec![format!("https://{address}")],
            ca_certificate: std::fs::read_to_string(workspace.get_path("cluster/tls.crt")).unwrap(),
            ..cbb_api::ClientConfig::load(&workspace.get_path("cluster/client.toml")).unwrap()
        };
        cbb_api::write_secret_file(&workspace.get_path("public.toml"), config.to_toml().as_bytes()).unwrap();
        let is_served = async || (workspace.run("site list --config public.toml").await.status == 0).then_some(());
        wait_until("the certificate is served", is_served).await;
        workspace.run("site list").await.assert_success();
    }
}

#[tokio::test]
async fn all_nodes_move_to_new_addresses_at_once() {
    let cluster = TestCluster::start().await;
    cluster.nodes.stop().await.unwrap();
    let plan_move = |index| {
        (cluster.nodes.get_node_config(index).listen_address, reserve_addresses(&cluster.get_path("")).unwrap()[0])
    };
    let moves = [0, 1, 2].map(plan_move);
    let table = moves.map(|(old, new)| format!("'{old}' = '{new}'\n")).concat();
    for (index, (old, new)) in moves.iter().enumerate() {
        let edit = |text: String| text.replace(&old.to_string(), &new.to_string()) + "\n[moved_addresses]\n" + &table;
        edit_file(&cluster.nodes.get_node_config_path(index), edit);
        cluster.nodes.start_node(index).await.unwrap();
    }
    for (index, (_, new)) in moves.iter().enumerate() {
        cluster.nodes.wait_until_node_ready(index).await.unwrap();
        cluster.run(&format!("node update node-{} --address {new}", index + 1)).await.assert_success();
    }
    cluster.run("robot enroll cart --site plant --robot-dir cart").await.assert_success();
    cluster
        .run_with_input(["agent", "--robot-dir", "cart", "--stdio"], "{\"type\": \"brake\"}\n")
        .await
        .assert_success();
}

#[tokio::test]
async fn node_update_moves_all_nodes_without_a_majority() {
    // One of four nodes has no vote, so no leader sends it the state.
    let cluster = TestCluster::start_with(4, "").await;
    cluster.nodes.stop().await.unwrap();
    let addresses = [0; 4].map(|_| reserve_addresses(&cluster.get_path("")).unwrap()[0].to_string());
    for (index, address) in addresses.iter().enumerate() {
        let old_address = cluster.nodes.get_node_config(index).listen_address.to_string();
        edit_file(&cluster.nodes.get_node_config_path(index), |text: String| text.replace(&old_address, address));
        cluster.nodes.start_node(index).await.unwrap();
    }
    for (index, address) in addresses.iter().enumerate() {
        wait_until("the address is registered or pending", async || {
            let output = cluster.run(&format!("node update node-{} --address {address}", index + 1)).await;
            (output.status == 0 || output.stderr.contains("is not registered yet")).then_some(())
        })
        .await;
    }
    cluster.nodes.wait_until_ready().await.unwrap();
    wait_until("every address is registered", async || {
        let nodes = super::list_nodes(&cluster).await;
        nodes.iter().zip(&addresses).all(|(node, address)| node["address"] == **address).then_some(())
    })
    .await;
    cluster.run("robot enroll cart --site plant --robot-dir cart").await.assert_success();
    crate::robot_session::run_agent(&cluster, "cart", "", r#"{"type": "brake"}"#).await.assert_success();
}

#[tokio::test]
async fn node_serves_an_ipv6_host_in_brackets() {
    if std::net::TcpListener::bind("[::1]:0").is_err() {
        return eprintln!("SKIPPED: the machine has no IPv6 loopback address");
    }
    let workspace = Workspace::new();
    let options = format_node_options(&workspace, "cluster").replace("127.0.0.1", "[::1]");
    workspace.run(&format!("init {options}")).await.assert_success();
    let _node = start_node(&workspace, "cluster");
    wait_until_up(&workspace, 1).await;
}

#[tokio::test]
async fn failing_background_job_is_a_problem_with_its_cause_and_a_metric_until_it_succeeds() {
    let is_accepting = Arc::new(std::sync::atomic::AtomicBool::new(false));
    let flag = is_accepting.clone();
    let answer = async move || if flag.load(Ordering::Relaxed) { StatusCode::OK } else { StatusCode::IM_A_TEAPOT };
    let url = start_mock_server(|_| axum::Router::new().fallback(answer)).await;
    let cluster = TestCluster::start_with(3, &format!("[webhook]\nurl = '{url}'")).await;
    crate::monitoring::cause_finding(&cluster, "cart").await;
    let find_problem = async || {
        let status = cluster.run("status").await.stdout;
        status.lines().find(|line| line.contains("webhook.url has failed")).map(str::to_owned)
    };
    assert!(wait_until("the status has the problem", find_problem).await.contains("418"));
    let (token, mut metrics) = (read_administrator_token(&cluster), String::new());
    for index in 0..3 {
        metrics +=
            &send_request(get_loopback_address(&cluster, index), cbb_api::Method::GET, "/metrics", &token, "").await.1;
    }
    assert!(metrics.contains("cbb_failing_jobs{kind=\"webhook\"} 1"), "{metrics}");
    is_accepting.store(true, Ordering::Relaxed);
    wait_until("the problem has ended", async || find_problem().await.is_none().then_some(())).await;
}
