//! The transparency log, witnesses and timestamps on a running cluster.

mod leaf_reading;
#[path = "../../../shared/merkle/tests/merkle/openssl_authority.rs"]
mod openssl_authority;
mod unusual_histories;

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::body::Bytes;
use base64::prelude::{BASE64_STANDARD, Engine};
use cbb_api::parts::EXPORT_PLAN_PATH;
use cbb_api::query::{ExportRequest, SelectionRequest};
use cbb_format::{DecodedSegment, Segment, SequenceRange, StoredRecord};
use cbb_merkle::merkle::{compute_root, hash_leaf};
use cbb_merkle::{Checkpoint, Note};
use cbb_platform::Platform;
use cbb_storage::{Priority, Store, StoreConfig};
use jiff::Timestamp;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Child;

use crate::harness::{Output, TestCluster, list_field, wait_until};
use crate::http::start_mock_server;
use crate::monitoring::find_leader_index;
use crate::robot_session::{
    RunningAgent, enroll_robot, list_events, list_finding_kinds, run_agent, run_query, select_since,
};
use openssl_authority::OpensslAuthority;

async fn save_trust_root(cluster: &TestCluster, path: &str) {
    std::fs::write(cluster.get_path(path), cluster.run("trust-root").await.assert_success().stdout).unwrap();
}

/// Starts the witness whose name and directory are `name`, and registers it with the log.
pub async fn start_witness(cluster: &TestCluster, name: &str) -> Child {
    save_trust_root(cluster, "witness-root.json").await;
    let key = cluster.run(&format!("witness init {name} --data-dir {name}")).await.assert_success().stdout;
    serve_witness(cluster, name, &key).await
}

/// Starts the witness in the directory `name` on a new port, and registers that.
pub async fn serve_witness(cluster: &TestCluster, name: &str, key: &str) -> Child {
    let command_line = format!("witness serve --data-dir {name} --trust-root witness-root.json --listen 127.0.0.1:0");
    let mut child = cluster.build_command(command_line.split_whitespace()).spawn().unwrap();
    let line = BufReader::new(child.stdout.take().unwrap()).lines().next_line().await.unwrap().unwrap();
    cluster.run(&format!("log add-witness {key} --url {}", line.rsplit(' ').next().unwrap())).await.assert_success();
    child
}

async fn get_log_status(cluster: &TestCluster) -> Value {
    cluster.run("log status --format json").await.parse_json()
}

fn parse_checkpoint(note: &Value) -> Checkpoint {
    note.as_str().unwrap().parse::<Note>().unwrap().text.parse().unwrap()
}

/// Waits until the status field `name` reaches the log's present size.
pub async fn wait_for_attestation(cluster: &TestCluster, name: &str) {
    let size = get_log_status(cluster).await["size"].as_u64();
    wait_until(name, async || (get_log_status(cluster).await[name].as_u64() >= size).then_some(())).await;
}

/// Records one event, and returns a selection that ends before the robot's last seal.
async fn record_event(cluster: &TestCluster, robot: &str) -> String {
    let start = Timestamp::now();
    run_agent(cluster, robot, "", r#"{"type": "brake"}"#).await.assert_success();
    select_since(start)
}

async fn verify_bundle(cluster: &TestCluster, bundle: &str, trust_root: &str) -> Output {
    cluster.run(&format!("verify {bundle} --trust-root {trust_root} --format json")).await
}

/// Exports `selection` until `field` is set for every range, and returns the verifier's output.
/// An export waits only so long for the log, and a loaded machine can take longer.
pub async fn export_until(cluster: &TestCluster, selection: &str, bundle: &str, field: &str) -> Value {
    save_trust_root(cluster, "root.json").await;
    wait_until(field, async || {
        let export = cluster.run(&format!("export {selection} --output {bundle}")).await;
        let output = verify_bundle(cluster, bundle, "root.json").await;
        if export.status != 0 {
            export.assert_error(3, "witness");
            output.assert_error(1, "witness");
            return None;
        }
        let document = output.parse_json();
        let ranges = document["ranges"].as_array().unwrap();
        assert!(!ranges.is_empty());
        ranges.iter().all(|range| range[field].is_string()).then_some(document)
    })
    .await
}

fn parse_time(value: &Value) -> Timestamp {
    value.as_str().unwrap().parse().unwrap()
}

#[tokio::test]
async fn log_stays_one_witnessed_tree_while_leaders_die_and_lose_their_disks() {
    let cluster = TestCluster::start().await;
    let _witness = start_witness(&cluster, "insurer").await;
    enroll_robot(&cluster, "cart").await;
    let start = Timestamp::now();
    let mut agent = RunningAgent::start(&cluster, "cart", "");
    let mut checkpoints = Vec::new();
    let mut save_witnessed_events = async |zone: &str| {
        for _ in 0..2 {
            agent.save_event(json!({"type": "move", "zone": zone})).await;
            let size = get_log_status(&cluster).await["size"].as_u64();
            let status = wait_until("a later checkpoint is witnessed", async || {
                Some(get_log_status(&cluster).await).filter(|status| status["witnessed_size"].as_u64() > size)
            })
            .await;
            checkpoints.extend(["checkpoint", "witnessed_checkpoint"].map(|field| parse_checkpoint(&status[field])));
        }
    };
    save_witnessed_events("aisle").await;
    let early_selection = select_since(start);
    for zone in ["dock", "gate"] {
        let leader_index = find_leader_index(&cluster).await;
        cluster.nodes.kill_node(leader_index).await.unwrap();
        std::fs::remove_dir_all(cluster.nodes.get_node_data_directory(leader_index)).unwrap();
        save_witnessed_events(zone).await;
        cluster.nodes.start_node(leader_index).await.unwrap();
        cluster.nodes.wait_until_ready().await.unwrap();
    }
    let selection = select_since(start);
    agent.finish().await;

    let entries = cluster.run("log entries").await.parse_json_lines();
    let hash_entry =
        |entry: &Value| hash_leaf(&BASE64_STANDARD.decode(entry["leaf_base64"].as_str().unwrap()).unwrap());
    let leaf_hashes: Vec<_> = entries.iter().map(hash_entry).collect();
    for checkpoint in checkpoints {
        assert_eq!(compute_root(&leaf_hashes[..checkpoint.size as usize]), checkpoint.root, "size {}", checkpoint.size);
    }
    let enrollment_count =
        entries.iter().filter(|entry| entry["content"]["command"]["EnrollRobot"]["name"] == "cart").count();
    assert_eq!(enrollment_count, 1);
    assert_eq!(
        BTreeSet::from_iter(list_field(&entries.into(), "kind")),
        ["registry_change", "roster", "shard_root"].into()
    );
    assert_eq!(list_finding_kinds(&cluster).await, [""; 0]);

    let document = export_until(&cluster, &selection, "all.cbb", "witnessed_before").await;
    assert_eq!((&document["event_count"], &document["covered"]), (&json!(6), &json!(["cart"])), "{document}");
    // A witness is late after 60 s, which a loaded machine can take.
    let can_be_late = Timestamp::now().duration_since(start).as_secs() >= 60;
    let codes = list_field(&document["unwitnessed"], "code");
    assert!(codes.iter().all(|code| can_be_late && code.starts_with("late_")), "{document}");
    // A later export still shows when the early events were first witnessed. Witness times are whole seconds.
    let export_time = Timestamp::now() + jiff::SignedDuration::from_secs(1);
    wait_until("the witness's clock passes export_time", async || (Timestamp::now() > export_time).then_some(())).await;
    let size = get_log_status(&cluster).await["size"].as_u64();
    enroll_robot(&cluster, "forklift").await;
    let is_witnessed = async || (get_log_status(&cluster).await["witnessed_size"].as_u64() > size).then_some(());
    wait_until("a later checkpoint is witnessed", is_witnessed).await;
    let early_document = export_until(&cluster, &early_selection, "early.cbb", "witnessed_before").await;
    assert!(parse_time(&early_document["ranges"][0]["witnessed_before"]) < export_time);
}

fn is_shard_tree(record: &StoredRecord) -> bool {
    let mut decoded = DecodedSegment::default();
    decoded.decode_unverified(&Segment::parse(record.segment.clone()).unwrap()).unwrap();
    decoded.iter_entries().any(|entry| entry.event_type.starts_with("cbb.log.tree"))
}

/// Restarts all nodes without the first shard tree that was received at or after `min_time`.
async fn remove_first_tree(cluster: &TestCluster, min_time: i64) {
    for index in 0..3 {
        cluster.nodes.kill_node(index).await.unwrap();
    }
    let mut replicas = Vec::new();
    for index in 0..3 {
        let config = StoreConfig::new(cluster.nodes.get_node_data_directory(index).join("store"));
        let (store, mut records) = (Store::open(Platform::system(), config).await.unwrap(), Vec::new());
        for stream in store.list_all_streams() {
            let page = store.read_records(&stream.key, SequenceRange::new(0, u64::MAX), usize::MAX).await.unwrap();
            records.extend(page.records);
        }
        replicas.push((store, records));
    }
    let trees = replicas.iter().flat_map(|(_, records)| records).filter(|record| is_shard_tree(record));
    let trees = trees.filter(|record| record.get_summary().received_at >= min_time);
    let first_tree = trees.min_by_key(|record| record.get_summary().received_at).unwrap().clone();
    let recorder = first_tree.get_summary().stream.robot;
    for (store, mut records) in replicas {
        records.retain(|record| record.get_summary().stream.robot == recorder && record.segment != first_tree.segment);
        store.remove_robot(recorder).await.unwrap();
        store.insert(records, Priority::Bulk).await.unwrap();
        store.close().await;
    }
    for index in 0..3 {
        cluster.nodes.start_node(index).await.unwrap();
    }
    cluster.nodes.wait_until_ready().await.unwrap();
}

#[tokio::test]
async fn ranges_are_logged_again_if_every_replica_loses_an_earlier_tree() {
    let cluster = TestCluster::start().await;
    let _witness = start_witness(&cluster, "insurer").await;
    enroll_robot(&cluster, "cart").await;
    let start = Timestamp::now();
    for _ in 0..2 {
        record_event(&cluster, "cart").await;
        export_until(&cluster, &select_since(start), "before.cbb", "witnessed_before").await;
    }
    let selection = select_since(start);
    remove_first_tree(&cluster, i64::MIN).await;

    let document = export_until(&cluster, &selection, "after.cbb", "witnessed_before").await;
    assert_eq!((&document["event_count"], &document["first_version"]["first"]), (&json!(2), &json!(["cart"])));
    let read_log = |index| std::fs::read_to_string(cluster.nodes.get_node_log_path(index)).unwrap();
    assert!((0..3).any(|index| read_log(index).contains("logging ranges without a proof again")));
}

#[tokio::test]
async fn verifier_enforces_the_threshold_and_bundles_survive_key_rotation() {
    let cluster = TestCluster::start().await;
    enroll_robot(&cluster, "cart").await;
    let selection = record_event(&cluster, "cart").await;
    let insurer = start_witness(&cluster, "insurer").await;
    export_until(&cluster, &selection, "one.cbb", "witnessed_before").await;
    save_trust_root(&cluster, "one-witness.json").await;

    let regulator = start_witness(&cluster, "regulator").await;
    cluster.run("log set-threshold 3").await.assert_error(2, "exceeds the 2 listed witnesses");
    cluster.run("log set-threshold 2").await.assert_success();
    export_until(&cluster, &selection, "two.cbb", "witnessed_before").await;
    verify_bundle(&cluster, "one.cbb", "root.json").await.assert_error(1, "witness");

    // While both keys sign, witnesses and verifiers that know only the old one keep working.
    cluster.run("log rotate-key").await.assert_success();
    let selection = record_event(&cluster, "cart").await;
    export_until(&cluster, &selection, "both-keys.cbb", "witnessed_before").await;
    verify_bundle(&cluster, "both-keys.cbb", "one-witness.json").await.assert_success();

    for mut witness in [insurer, regulator] {
        witness.kill().await.unwrap();
    }
    cluster.run("log retire-keys").await.assert_success();
    assert_eq!(get_log_status(&cluster).await["active_keys"].as_array().unwrap().len(), 1);
    let _witnesses = [start_witness(&cluster, "insurer").await, start_witness(&cluster, "regulator").await];
    let selection = record_event(&cluster, "cart").await;
    export_until(&cluster, &selection, "new-key.cbb", "witnessed_before").await;
    verify_bundle(&cluster, "two.cbb", "root.json").await.assert_success();
    verify_bundle(&cluster, "new-key.cbb", "one-witness.json").await.assert_error(1, "the trust root does not list");

    // A verifier that trusts only the new recorder key refuses the old one, and still needs the new log key.
    let read_json = |path| serde_json::from_slice::<Value>(&std::fs::read(cluster.get_path(path)).unwrap()).unwrap();
    let mut edited_root = read_json("one-witness.json");
    edited_root["recorder_keys"] = json!([read_json("root.json")["recorder_keys"][1]]);
    std::fs::write(cluster.get_path("edited.json"), edited_root.to_string()).unwrap();
    verify_bundle(&cluster, "both-keys.cbb", "edited.json").await.assert_error(1, "the trust root does not list");
    verify_bundle(&cluster, "new-key.cbb", "edited.json").await.assert_error(1, "not signed by a trusted log key");
    cluster.run("witness reports --data-dir insurer").await.assert_success();
}

#[tokio::test]
async fn every_branch_of_a_fork_is_witnessed() {
    let cluster = TestCluster::start().await;
    let _witness = start_witness(&cluster, "insurer").await;
    enroll_robot(&cluster, "cart").await;
    let start = Timestamp::now();
    for copy in ["second", "third"] {
        let mut command = std::process::Command::new("cp");
        assert!(command.arg("-a").args(["cart", copy].map(|name| cluster.get_path(name))).status().unwrap().success());
    }
    for (branch_count, directory) in (1..).zip(["cart", "second", "third"]) {
        record_event(&cluster, directory).await;
        let document = export_until(&cluster, &select_since(start), "fork.cbb", "witnessed_before").await;
        assert_eq!(document["event_count"], branch_count);
        assert_eq!(list_field(&document["incomplete"], "reason").contains(&"fork"), branch_count > 1);
    }
}

/// The log counts by sequence number, so it cannot say that it has yet to reach the second branch.
#[tokio::test]
async fn export_is_witnessed_if_a_branch_arrives_just_before_it_or_between_its_plan_and_its_parts() {
    const EVENT_COUNT: usize = 24_000;
    let cluster = TestCluster::start().await;
    let _witness = start_witness(&cluster, "insurer").await;
    enroll_robot(&cluster, "cart").await;
    let mut command = std::process::Command::new("cp");
    assert!(command.arg("-a").args(["cart", "clone"].map(|name| cluster.get_path(name))).status().unwrap().success());
    let record_events = async |directory: &str, count| {
        let line = json!({"type": "move", "payload": directory.repeat(100)}).to_string() + "\n";
        run_agent(&cluster, directory, "", &line.repeat(count)).await.assert_success();
    };
    record_events("cart", EVENT_COUNT).await;
    let (from, to) = ("2020-01-01T00:00:00Z", "2200-01-01T00:00:00Z");
    let options = format!("--site plant --from {from} --to {to}");
    export_until(&cluster, &options, "first.cbb", "witnessed_before").await;
    let request = ExportRequest::new(SelectionRequest {
        site: "plant".into(),
        from: from.into(),
        to: to.into(),
        ..SelectionRequest::default()
    });
    let client = cluster.nodes.client();
    let plan = client.fetch_bytes(&cbb_retrieval::build_plan_request(EXPORT_PLAN_PATH, &request)).await.unwrap();

    record_events("clone", EVENT_COUNT / 2).await;
    cluster.run(&format!("export {options} --output fork.cbb")).await.assert_success();
    let document = verify_bundle(&cluster, "fork.cbb", "root.json").await.parse_json();
    assert_eq!(document["event_count"], EVENT_COUNT + EVENT_COUNT / 2);
    assert!(list_field(&document["incomplete"], "reason").contains(&"fork"), "{document}");

    let bundle = crate::http::fetch_planned_bundle(&cluster, plan.clone(), &request).await;
    assert!(bundle.len() > plan.len(), "the plan has no parts");
    std::fs::write(cluster.get_path("planned.cbb"), bundle).unwrap();
    assert_eq!(verify_bundle(&cluster, "planned.cbb", "root.json").await.parse_json()["event_count"], EVENT_COUNT);
}

#[tokio::test]
async fn bundles_verify_while_the_registry_changes() {
    let cluster = TestCluster::start().await;
    enroll_robot(&cluster, "cart").await;
    record_event(&cluster, "cart").await;
    let selection = "--site plant --from 2020-01-01T00:00:00Z --to 2200-01-01T00:00:00Z";
    let change_and_export = async |prefix: &str| {
        for index in 0..3 {
            let change_registry = async {
                enroll_robot(&cluster, &format!("{prefix}-{index}")).await;
                record_event(&cluster, "cart").await;
            };
            let export = async || {
                let output = cluster.run(&format!("export {selection} --output open.cbb")).await;
                assert!(!output.stderr.contains("contradicts"), "{output:?}");
                verify_bundle(&cluster, "open.cbb", "cluster/trust-root.json").await.assert_success();
            };
            tokio::join!(change_registry, export());
            cluster.run(&format!("robot retire {prefix}-{index}")).await.assert_success();
            export().await;
        }
    };
    change_and_export("unwitnessed").await;
    let _witness = start_witness(&cluster, "insurer").await;
    change_and_export("witnessed").await;
    let document = export_until(&cluster, selection, "open.cbb", "witnessed_before").await;
    assert!(list_field(&document["unwitnessed"], "code").contains(&"early_roster"), "{document}");
}

#[tokio::test]
async fn export_is_witnessed_whichever_replica_has_a_full_disk() {
    let cluster = TestCluster::start().await;
    let _witness = start_witness(&cluster, "insurer").await;
    enroll_robot(&cluster, "cart").await;
    for index in 0..3 {
        let path = cluster.get_path(format!("cluster/node-{}/node.toml", index + 1));
        let config = std::fs::read_to_string(&path).unwrap();
        let restart_node = async |settings: &str| {
            cluster.nodes.kill_node(index).await.unwrap();
            std::fs::write(&path, format!("{config}\n{settings}")).unwrap();
            cluster.nodes.start_node(index).await.unwrap();
        };
        restart_node("[storage]\nreserved_disk_mib = 4000000000").await;
        let selection = record_event(&cluster, "cart").await;
        export_until(&cluster, &selection, "full.cbb", "witnessed_before").await;
        restart_node("").await;
        cluster.nodes.wait_until_ready().await.unwrap();
    }
}

/// Writes `insurer.json`, a trust root whose only witness is the insurer, and returns that witness's key.
pub async fn save_insurer_trust_root(cluster: &TestCluster) -> String {
    let mut trust_root = cluster.run("trust-root").await.parse_json();
    let keys = trust_root["log"]["witnesses"].as_array_mut().unwrap();
    keys.retain(|key| key.as_str().unwrap().starts_with("insurer"));
    let key = keys[0].as_str().unwrap().to_owned();
    std::fs::write(cluster.get_path("insurer.json"), trust_root.to_string()).unwrap();
    key
}

/// Waits until the latest cosigned checkpoint has a cosignature of the insurer exactly if `is_running`.
pub async fn wait_for_insurer_state(cluster: &TestCluster, is_running: bool) {
    wait_until("the insurer's state shows in the latest checkpoint", async || {
        let note = get_log_status(cluster).await["witnessed_checkpoint"].take();
        (note.as_str().unwrap().contains(" insurer ") == is_running).then_some(())
    })
    .await;
}

#[tokio::test]
async fn trust_root_with_one_witness_accepts_a_window_of_its_outage() {
    let cluster = TestCluster::start().await;
    let _operator = start_witness(&cluster, "operator").await;
    let mut insurer = start_witness(&cluster, "insurer").await;
    let key = save_insurer_trust_root(&cluster).await;
    insurer.kill().await.unwrap();
    enroll_robot(&cluster, "cart").await;
    let selection = record_event(&cluster, "cart").await;
    // The window ends after the shutdown, so its bundle extends into this next boot.
    record_event(&cluster, "cart").await;
    export_until(&cluster, &selection, "outage.cbb", "witnessed_before").await;
    verify_bundle(&cluster, "outage.cbb", "insurer.json").await.assert_error(1, "witness");

    // The latest checkpoint has no cosignature of the insurer either, because of a second outage.
    insurer = serve_witness(&cluster, "insurer", &key).await;
    for is_running in [true, false] {
        wait_for_insurer_state(&cluster, is_running).await;
        insurer.kill().await.unwrap();
        cluster.run(&format!("site create site-{is_running}")).await.assert_success();
    }
    export_until(&cluster, &selection, "later.cbb", "witnessed_before").await;
    verify_bundle(&cluster, "later.cbb", "insurer.json").await.assert_success();
}

/// An export extends each run to the end of a leaf, which adds the events saved since its index lookup.
#[tokio::test]
async fn bundle_resolves_the_citations_of_events_saved_during_the_export() {
    let cluster = TestCluster::start().await;
    let _witness = start_witness(&cluster, "insurer").await;
    tokio::join!(enroll_robot(&cluster, "door"), enroll_robot(&cluster, "cart"));
    let [mut door, mut cart] = ["door", "cart"].map(|robot| RunningAgent::start(&cluster, robot, ""));
    let mut record_reaction = async || {
        let receipt = door.save_event(json!({"type": "open", "urgent": true})).await;
        cart.save_event(json!({"type": "react", "citations": [receipt["token"]], "urgent": true})).await;
    };
    record_reaction().await;
    let export_repeatedly = async {
        let selection = "--site plant --robot cart --from 2020-01-01T00:00:00Z --to 2200-01-01T00:00:00Z";
        for _ in 0..8 {
            export_until(&cluster, selection, "open.cbb", "witnessed_before").await;
            let answer = run_query(&cluster, "--bundle open.cbb --trust-root root.json").await;
            let statuses = list_events(&answer).into_iter().flat_map(|event| list_field(&event["citations"], "status"));
            assert_eq!(BTreeSet::from_iter(statuses), ["resolved"].into());
        }
    };
    tokio::select! {
        () = export_repeatedly => {}
        () = async { loop { record_reaction().await } } => {}
    }
}

/// The operator puts back a copy of every node's disk, to erase what was recorded since.
#[tokio::test]
async fn witness_refuses_and_reports_a_cluster_that_was_rolled_back() {
    let cluster = TestCluster::start().await;
    let _witness = start_witness(&cluster, "insurer").await;
    enroll_robot(&cluster, "cart").await;
    let restart_cluster = async |script: &str| {
        for index in 0..3 {
            cluster.nodes.kill_node(index).await.unwrap();
        }
        for index in 0..3 {
            let mut command = tokio::process::Command::new("sh");
            assert!(
                command
                    .args(["-c", script])
                    .arg(cluster.nodes.get_node_data_directory(index))
                    .status()
                    .await
                    .unwrap()
                    .success()
            );
            cluster.nodes.start_node(index).await.unwrap();
        }
        cluster.nodes.wait_until_ready().await.unwrap();
    };
    // After the rollback, the witness can open a gap at any moment, which refuses enrolments.
    enroll_robot(&cluster, "forklift").await;
    restart_cluster(r#"cp -a "$0" "$0.copy""#).await;
    let selection = record_event(&cluster, "cart").await;
    export_until(&cluster, &selection, "true.cbb", "witnessed_before").await;
    wait_for_attestation(&cluster, "witnessed_size").await;

    restart_cluster(r#"rm -r "$0" && mv "$0.copy" "$0""#).await;
    let has_refusal =
        async || list_finding_kinds(&cluster).await.iter().any(|kind| kind == "witness_refusal").then_some(());
    wait_until("the refusal is a finding", has_refusal).await;
    let output = cluster.run("witness reports --data-dir insurer").await;
    assert!(output.status == 1 && output.stdout.contains("cbb/"), "{output:?}");
    let is_logged = |entry: &Value| entry["kind"] == "finding" && entry["content"]["kind"] == "witness_refusal";
    wait_until("the finding is in the log", async || {
        cluster.run("log entries").await.parse_json_lines().iter().any(is_logged).then_some(())
    })
    .await;

    let selection = record_event(&cluster, "forklift").await;
    cluster.run(&format!("export {selection} --output false.cbb")).await.assert_error(3, "does not verify");
    verify_bundle(&cluster, "false.cbb", "root.json").await.assert_error(1, "witness");
    verify_bundle(&cluster, "true.cbb", "root.json").await.assert_success();
}

#[tokio::test]
async fn bundle_carries_the_timestamp_of_an_openssl_authority() {
    let cluster = TestCluster::start().await;
    let authority = Arc::new(OpensslAuthority::new("ec -pkeyopt ec_paramgen_curve:P-256", "signer_digest = sha256"));
    std::fs::copy(authority.get_certificate_path(), cluster.get_path("tsa.pem")).unwrap();
    let answer = move |request: Bytes| async move { authority.answer_request(&request) };
    let url = start_mock_server(|_| axum::Router::new().route("/", axum::routing::post(answer))).await;
    let enable = async |certificate: &str| {
        cluster.run(&format!("log enable-timestamps --url {url} --certificate {certificate} --interval 3s")).await
    };
    enable("cluster/trust-root.json").await.assert_error(2, "no PEM certificate");
    enable("tsa.pem").await.assert_success();

    enroll_robot(&cluster, "cart").await;
    let selection = record_event(&cluster, "cart").await;
    let document = export_until(&cluster, &selection, "bundle.cbb", "timestamped_before").await;
    let range = &document["ranges"][0];
    assert!(parse_time(&range["received_at"]) < parse_time(&range["timestamped_before"]), "{range}");
    // The first trust root names no authority.
    let document = verify_bundle(&cluster, "bundle.cbb", "cluster/trust-root.json").await.parse_json();
    assert_eq!(
        (&document["ranges"][0]["logged"], &document["ranges"][0]["timestamped_before"]),
        (&json!(true), &Value::Null)
    );
}

#[tokio::test]
async fn changed_timestamp_settings_apply_before_the_old_interval_ends() {
    let cluster = TestCluster::start().await;
    let authority = OpensslAuthority::new("rsa:2048", "signer_digest = sha256");
    let (sender, mut paths) = tokio::sync::mpsc::unbounded_channel();
    let note_path = move |uri: axum::http::Uri| async move { _ = sender.send(uri.path().to_owned()) };
    let url = start_mock_server(|_| axum::Router::new().fallback(note_path)).await;
    enroll_robot(&cluster, "cart").await;
    for path in ["/mistyped", "/corrected"] {
        let options = format!("--url {url}{path} --certificate {}", authority.get_certificate_path().display());
        cluster.run(&format!("log enable-timestamps {options} --interval 1d")).await.assert_success();
        wait_until(path, async || paths.try_recv().ok().filter(|requested| requested.ends_with(path))).await;
    }
}

#[tokio::test]
async fn failed_timestamp_request_is_repeated_and_reported_without_a_witness() {
    let cluster = TestCluster::start().await;
    let authority = OpensslAuthority::new("rsa:2048", "signer_digest = sha256");
    let (sender, requests) = tokio::sync::mpsc::unbounded_channel();
    let url = start_mock_server(|_| axum::Router::new().fallback(async move || _ = sender.send(()))).await;
    enroll_robot(&cluster, "cart").await;
    let options = format!("--url {url} --certificate {}", authority.get_certificate_path().display());
    cluster.run(&format!("log enable-timestamps {options} --interval 1d")).await.assert_success();
    let is_reported = async || {
        let is_listed =
            cluster.run("status").await.stdout.contains("the timestamp authority has attested no checkpoint");
        (is_listed && requests.len() >= 3).then_some(())
    };
    wait_until("the status names the authority", is_reported).await;
}

#[tokio::test]
async fn rejects_bad_settings_with_their_cause() {
    let cluster = TestCluster::start().await;
    let key = cluster.run("witness init insurer --data-dir insurer").await.assert_success().stdout;
    let log_key = get_log_status(&cluster).await["active_keys"][0].take();
    for (command_line, expected) in [
        ("log add-witness insurer --url http://127.0.0.1:1".to_owned(), "name+key_id+key"),
        (format!("log add-witness {} --url http://127.0.0.1:1", log_key.as_str().unwrap()), "signature type 0x04"),
        (format!("log add-witness {key} --url witness"), "https://"),
        ("log remove-witness insurer".to_owned(), "unknown witness"),
        ("witness init other --data-dir insurer".to_owned(), "already holds the key"),
        ("witness init a+b --data-dir other".to_owned(), "'+'"),
        (format!("witness serve --data-dir insurer --log-key {key}"), "signature type 0x01"),
        ("witness reports --data-dir other".to_owned(), "cbb witness init"),
    ] {
        cluster.run(&command_line).await.assert_error(2, expected);
    }
    assert_eq!(get_log_status(&cluster).await["witnesses"], json!([]));
}
