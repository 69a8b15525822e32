//! Retention rules and holds.

use super::*;

const TYPE_BYTES: u64 = EVENT_COUNT * PAYLOAD_BYTES;

/// Returns how many times [`TYPE_BYTES`] are on all disks and in the archive.
fn count_stored_types(cluster: &TestCluster) -> u64 {
    (sum_file_bytes(cluster, "/objects/") + sum_file_bytes(cluster, ".data")) / TYPE_BYTES
}

async fn check_expiry(node_settings: &str, copy_count: u64) {
    let cluster = start_with_robots(node_settings, &["cart", "door"]).await;
    // Its extent shares an object with those that expire.
    record_with(&cluster, "door", "", &[json!({"type": "open"})]).await;
    let old = Incident::record(&cluster, &[create_events("lidar"), create_events("brake")].concat()).await;
    archive_everything(&cluster).await;
    advance_clocks(&cluster, 40).await;
    assert_eq!(run_job(&cluster, "retention apply", "expired_payload_bytes").await, 0, "there is no rule");

    let rule = "retention set --type lidar --max-age 30d";
    assert_eq!(run_job(&cluster, &format!("{rule} --dry-run"), "redacted_events").await, EVENT_COUNT);
    old.assert_unchanged(&cluster).await;
    assert_eq!(count_stored_types(&cluster), 2 * copy_count);
    cluster.run(rule).await.assert_success();
    cluster.run("retention set --other-types --max-age 300d").await.assert_success();
    assert_eq!(run_job(&cluster, "retention apply", "redacted_events").await, EVENT_COUNT);
    assert_eq!(count_stored_types(&cluster), copy_count);
    assert_eq!(run_job(&cluster, "retention apply", "deleted_objects").await, 0, "a second pass rewrites nothing");

    let lidar = format!("{} --type lidar", old.selection);
    let answer = run_query(&cluster, &lidar).await;
    assert_eq!(list_reasons(&answer), ["cart expired"]);
    for event in &old.events.as_array().unwrap()[..EVENT_COUNT as usize] {
        let overlaps = |span: &Value| {
            span["from"].as_str() <= event["latest"].as_str() && event["earliest"].as_str() <= span["to"].as_str()
        };
        assert!(answer["incomplete"].as_array().unwrap().iter().any(overlaps), "{}", answer["incomplete"]);
    }
    assert_eq!(list_reasons(&export_and_verify(&cluster, &lidar).await), ["cart expired"]);
    let events = old.events.as_array().unwrap()[EVENT_COUNT as usize..].into();
    Incident { selection: format!("{} --type brake", old.selection), events }.assert_unchanged(&cluster).await;

    advance_clocks(&cluster, 301).await;
    assert!(run_job(&cluster, "retention apply", "deleted_entries").await > 2 * EVENT_COUNT);
    assert_eq!(count_stored_types(&cluster), 0);
    // An emptied replica neither brings the events back nor misses them.
    cluster.nodes.kill_node(0).await.unwrap();
    std::fs::remove_dir_all(cluster.nodes.get_node_data_directory(0)).unwrap();
    cluster.nodes.start_node(0).await.unwrap();
    cluster.nodes.wait_until_ready().await.unwrap();
    let answer = run_query(&cluster, &old.selection).await;
    assert_eq!((&answer["events"], list_reasons(&answer)), (&json!([]), vec!["cart expired".to_owned()]));
    assert_eq!(list_reasons(&export_and_verify(&cluster, &old.selection).await), ["cart expired"]);
    let is_logged = async || cluster.run("log entries").await.stdout.contains("RecordExpiry").then_some(());
    wait_until("the expiry is in the transparency log", is_logged).await;
    assert_eq!(list_finding_kinds(&cluster).await, [""; 0]);
    cluster.run("scrub").await.assert_success();
}

#[tokio::test]
async fn expiry_frees_the_archive_and_is_named_in_answers() {
    check_expiry(DIRECTORY_ARCHIVE, 1).await;
}

#[tokio::test]
async fn expiry_frees_the_disks_of_a_cluster_without_an_archive() {
    check_expiry(NO_ARCHIVE, 3).await;
}

#[tokio::test]
async fn hold_keeps_its_bundle_and_later_proofs_survive_the_expiry_around_it() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart", "door"]).await;
    // A hold keeps 5 s on each side of its window, and the next whole block with an anchor.
    let leave_margin = async || {
        archive_everything(&cluster).await;
        record_with(&cluster, "cart", "", &[]).await;
        archive_everything(&cluster).await;
        crate::investigation::wait_for_event_age(&cluster, "--robot cart --include-system", 6).await;
    };
    // The map's leaf of the transparency log goes on into later segments, which expire.
    let mut agent = crate::robot_session::RunningAgent::start(&cluster, "cart", "");
    agent.save_event(json!({"type": "map", "retained": true, "payload": "v1"})).await;
    for _ in 0..5 {
        agent.save_event(json!({"type": "step"})).await;
    }
    agent.finish().await;
    let open = record_with(&cluster, "door", "", &[json!({"type": "open", "payload": "wide"})]).await.remove(0);
    let before = Incident::record(&cluster, &create_events("before")).await;
    leave_margin().await;
    let held = Incident::record(&cluster, &[json!({"type": "crash", "citations": [open["token"]]})]).await;
    assert_eq!(list_types(&held.events), ["map*", "open*", "crash"]);
    // A hold waits for every robot of its site.
    close_window(&cluster, Timestamp::now(), &["door"]).await;
    cluster.run(&format!("hold create claim {}", held.selection)).await.assert_success();
    cluster.run(&format!("hold create claim {}", before.selection)).await.assert_error(2, "claim");
    leave_margin().await;

    cluster.run("retention set --other-types --max-age 1s").await.assert_success();
    assert!(run_job(&cluster, "retention apply", "deleted_entries").await >= EVENT_COUNT);
    held.assert_unchanged(&cluster).await;
    assert!(cluster.run("retention apply --dry-run").await.assert_success().stdout.contains(r#"holds are ["claim"]"#));
    assert_eq!(list_reasons(&run_query(&cluster, &before.selection).await), ["cart expired"]);
    let late_hold = cluster.run(&format!("hold create late {}", before.selection)).await;
    late_hold.assert_error(0, "has already expired");

    for name in ["claim", "late"] {
        cluster.run(&format!("hold release {name}")).await.assert_success();
    }
    assert_eq!(cluster.run("hold list").await.assert_success().stdout.matches("released").count(), 2);
    assert!(run_job(&cluster, "retention apply", "deleted_entries").await > 0);
    assert_eq!(list_reasons(&run_query(&cluster, &held.selection).await), ["cart expired"]);

    // Coverage needs an entry before the window that has not expired.
    record_with(&cluster, "cart", "", &[]).await;
    let later = Incident::record(&cluster, &[json!({"type": "later", "citations": [open["token"]]})]).await;
    assert_eq!(list_types(&later.events), ["map*", "later"]);
    later.assert_unchanged(&cluster).await;
    wait_for_all_nodes(&cluster, "everything is stitched", |status| status.unstitched_events == 0).await;
    assert_eq!(list_finding_kinds(&cluster).await, [""; 0]);
}

fn list_statuses(answer: &Value) -> Vec<&str> {
    let events = crate::robot_session::list_events(answer).into_iter();
    events.map(|event| event["citations"][0]["status"].as_str().unwrap()).collect()
}

#[tokio::test]
async fn hold_keeps_the_causes_that_its_answer_omits_and_other_targets_are_expired() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["door", "gate", "cart"]).await;
    let mut selections = Vec::new();
    for robot in ["door", "gate"] {
        let receipts = record_with(&cluster, robot, "", &vec![json!({"type": "open"}); 220_000]).await;
        let cite = |receipt: &Value| json!({"type": "react", "citations": [receipt["token"]]});
        selections.push(Vec::from_iter(receipts.iter().step_by(500).map(cite)));
    }
    let held = Incident::record(&cluster, &selections[0]).await;
    assert_eq!(run_query(&cluster, &held.selection).await["omitted_context_count"], 440);
    // A hold waits for every robot of its site.
    close_window(&cluster, Timestamp::now(), &["door", "gate"]).await;
    cluster.run(&format!("hold create claim {}", held.selection)).await.assert_success();
    cluster.run("retention set --other-types --max-age 20d").await.assert_success();
    advance_clocks(&cluster, 40).await;
    assert!(run_job(&cluster, "retention apply", "deleted_entries").await > 220_000);
    let answer = run_query(&cluster, &format!("{} --all-context", held.selection)).await;
    assert_eq!((list_statuses(&answer), &answer["context_count"]), (vec!["resolved"; 440], &json!(440)));

    // Few targets are loaded, and many are looked up in the indexes.
    for citation_count in [1, 440] {
        let start = get_shifted_time(40);
        let receipts = record_with(&cluster, "cart", "", &selections[1][..citation_count]).await;
        let selection = format!("--site plant --robot cart --from {start} --to {}", get_shifted_time(41));
        let answer = run_query(&cluster, &selection).await;
        let statuses = list_statuses(&answer);
        assert!(statuses.len() >= citation_count && statuses.iter().all(|status| *status == "expired"), "{statuses:?}");
        let verdict = export_and_verify(&cluster, &selection).await.to_string();
        assert!(verdict.contains("expired_citations") && !verdict.contains("pending_citations"), "{verdict}");
        let explanation =
            cluster.run(&format!("explain cart:{} --format json", receipts[0]["sequence"])).await.assert_success();
        assert!(explanation.stdout.contains(r#""status":"expired""#), "{}", explanation.stdout);
    }
    assert!(cluster.run("explain gate:1000").await.stderr.contains("has expired"));
    let is_stitched = |status: &NodeStatus| status.unstitched_events + status.pending_citations == 0;
    wait_for_all_nodes(&cluster, "no citation is pending", is_stitched).await;
    assert!(list_finding_kinds(&cluster).await.iter().all(|kind| kind == "clock_anomaly"));
}

#[tokio::test]
async fn robot_that_was_off_across_the_cutoff_is_covered_in_a_recent_window() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    Incident::record(&cluster, &[json!({"type": "park"})]).await;
    advance_clocks(&cluster, 50).await;
    cluster.run("retention set --other-types --max-age 20d").await.assert_success();
    assert!(run_job(&cluster, "retention apply", "deleted_entries").await > 0);
    let selection = format!("--site plant --from {} --to {}", get_shifted_time(45), get_shifted_time(46));
    assert_eq!(list_reasons(&run_query(&cluster, &selection).await), ["cart not_sealed"]);
    record_with(&cluster, "cart", "", &[]).await;
    assert_eq!(run_query(&cluster, &selection).await["covered"], json!(["cart"]));
    assert_eq!(export_and_verify(&cluster, &selection).await["covered"], json!(["cart"]));
    wait_until_logged(&cluster, &selection).await;
}

#[tokio::test]
async fn fork_at_expired_sequences_is_listed_and_reported() {
    let cluster = start_with_robots(NO_ARCHIVE, &["cart"]).await;
    record_with(&cluster, "cart", "", &[]).await;
    let copy =
        std::process::Command::new("cp").args(["-r", "cart", "image"]).current_dir(cluster.get_path("")).status();
    assert!(copy.unwrap().success());
    Incident::record(&cluster, &create_events("original")).await;
    advance_clocks(&cluster, 40).await;
    cluster.run("retention set --other-types --max-age 20d").await.assert_success();
    assert!(run_job(&cluster, "retention apply", "deleted_entries").await > EVENT_COUNT);

    let start = get_shifted_time(39);
    record_with(&cluster, "image", "", &[json!({"type": "collision"})]).await;
    let find_fork = async || {
        let list = cluster.run("findings --kind fork --format json").await.parse_json();
        list["findings"].get(0).cloned()
    };
    assert_eq!(wait_until("the fork is reported", find_fork).await["blames_robot"], false);
    let selection = format!("--site plant --from {start} --to {}", get_shifted_time(41));
    let answer = run_query(&cluster, &selection).await;
    assert_eq!(list_types(&answer["events"]), ["collision"]);
    assert!(list_reasons(&answer).contains(&"cart fork".to_owned()), "{}", answer["incomplete"]);
    assert_eq!(export_and_verify(&cluster, &selection).await["covered"], json!([]));
}

pub(super) async fn wait_for_scheduled_retention(cluster: &TestCluster) {
    // Each scheduled round applies the rules after it has archived, so the third follows a whole one.
    for _ in 0..3 {
        let archived_bytes = get_node_status(cluster, 0).await.archived_bytes;
        record_with(cluster, "cart", "", &[]).await;
        let is_archived = async || (get_node_status(cluster, 0).await.archived_bytes > archived_bytes).then_some(());
        wait_until("a scheduled pass has ended", is_archived).await;
    }
}

#[tokio::test]
async fn new_rule_is_checked_and_deletes_nothing_by_itself_for_a_week() {
    let settings = format!("{DIRECTORY_ARCHIVE}hot_period_s = 1\ninterval_s = 1\nretention_interval_s = 1\n");
    let cluster = start_with_robots(&settings, &["cart"]).await;
    let incident = Incident::record(&cluster, &[json!({"type": "brake", "payload": "hard"})]).await;
    advance_clocks(&cluster, 2).await;
    cluster.run("retention set --other-types --max-age 13m").await.assert_error(2, "ambiguous");
    let mistyped_rule = "retention set --type brake,crash --max-age 10y";
    cluster.run(mistyped_rule).await.assert_error(2, "no robot has recorded");
    cluster.run(&format!("{mistyped_rule} --allow-unrecorded-types")).await.assert_error(0, "warning");
    let output = cluster.run("retention set --type brake --max-age 1d").await.assert_success();
    for text in ["delete nothing before", "the payloads of 1 more"] {
        assert!(output.stdout.contains(text), "{}", output.stdout);
    }
    wait_for_scheduled_retention(&cluster).await;
    // The clocks' jump makes the bundle extend over the runs of that wait.
    wait_until_logged(&cluster, &incident.selection).await;
    incident.assert_unchanged(&cluster).await;
    advance_clocks(&cluster, 10).await;
    let is_expired = async || list_reasons(&run_query(&cluster, &incident.selection).await).pop();
    assert_eq!(wait_until("the rule is applied", is_expired).await, "cart expired");
}

#[tokio::test]
async fn hold_is_placed_during_an_election() {
    let cluster = start_with_robots("", &["cart"]).await;
    let request = json!({"name": "claim", "selection": {"site": "plant", "from": "2027-01-01T00:00:00Z", "to": "2027-01-01T00:01:00Z"}});
    let leader_index = crate::monitoring::find_leader_index(&cluster).await;
    cluster.nodes.kill_node(leader_index).await.unwrap();
    let client = cluster.nodes.client().with_single_endpoint((leader_index + 1) % 3);
    let created: Value = client.post_json(cbb_api::history::HOLDS_PATH, &request).await.unwrap();
    assert_eq!(created["hold"]["name"], "claim");
}

#[tokio::test]
async fn evidence_of_a_finding_has_no_entry() {
    let cluster = start_with_robots("", &["cart"]).await;
    record_with(&cluster, "cart", "--offline", &[json!({"type": "camera", "payload": "face"})]).await;
    cluster.run("robot revoke cart").await.assert_success();
    record_with(&cluster, "cart", "", &[]).await;
    let find_evidence = async || {
        let list = cluster.run("findings --kind after_revocation --evidence --format json").await.parse_json();
        list["findings"][0]["evidence_base64"].as_str().map(str::to_owned)
    };
    use base64::prelude::{BASE64_STANDARD, Engine};
    let evidence = BASE64_STANDARD.decode(wait_until("the finding is reported", find_evidence).await).unwrap();
    assert!(evidence.len() > 100 && cbb_format::Segment::get_envelope_bytes(&evidence) == evidence);
    assert!(cbb_format::Segment::parse_prefix(evidence.into()).is_err());
}

#[tokio::test]
async fn hold_warns_of_an_expiry_that_its_node_has_missed() {
    let cluster = start_with_robots(NO_ARCHIVE, &["cart"]).await;
    let incident =
        Incident::record(&cluster, &[json!({"type": "lidar", "payload": 1}), json!({"type": "brake"})]).await;
    cluster.run("retention set --type lidar --max-age 1s").await.assert_success();
    cluster.nodes.kill_node(0).await.unwrap();
    let expire_payload = async || {
        cluster.run("retention apply").await;
        (list_reasons(&run_query(&cluster, &incident.selection).await) == ["cart expired"]).then_some(())
    };
    wait_until("the payload has expired", expire_payload).await;
    cluster.nodes.start_node(0).await.unwrap();
    cluster.nodes.wait_until_ready().await.unwrap();
    for (name, is_expired) in [("lidar", true), ("brake", false)] {
        let output = cluster.run(&format!("hold create {name} {} --type {name}", incident.selection)).await;
        assert_eq!(output.assert_success().stderr.contains("already expired"), is_expired, "{name}");
    }
}

#[tokio::test]
async fn hold_warns_of_an_expiry_at_a_site_whose_robots_moved_in() {
    let cluster = TestCluster::start_with(3, NO_ARCHIVE).await;
    for command in
        ["site create depot", "robot enroll cart --site depot --robot-dir cart", "robot move cart --site plant"]
    {
        cluster.run(command).await.assert_success();
    }
    let incident =
        Incident::record(&cluster, &[json!({"type": "lidar", "payload": 1}), json!({"type": "brake"})]).await;
    cluster.run("retention set --type lidar --max-age 1s").await.assert_success();
    let expire_payload = async || {
        cluster.run("retention apply").await.assert_success();
        (list_reasons(&run_query(&cluster, &incident.selection).await) == ["cart expired"]).then_some(())
    };
    wait_until("the payload has expired", expire_payload).await;
    for (name, is_expired) in [("lidar", true), ("brake", false)] {
        let output = cluster.run(&format!("hold create {name} {} --type {name}", incident.selection)).await;
        assert_eq!(output.assert_success().stderr.contains("already expired"), is_expired, "{name}");
    }
}

#[tokio::test]
async fn rule_is_refused_without_a_confirmed_time() {
    use crate::node_faults::{FAULT_SETTING, set_faults, wait_for_problem};
    let cluster = TestCluster::start_with(3, FAULT_SETTING).await;
    cluster.nodes.stop().await.unwrap();
    for index in 0..3 {
        set_faults(&cluster, index, NodeFaults { clock_offset_ns: -10 * index as i64 * DAY_NS, ..Default::default() });
        cluster.nodes.start_node(index).await.unwrap();
    }
    wait_for_problem(&cluster, 1, "no other node confirms").await;
    let address = crate::http::get_loopback_address(&cluster, 1);
    let (token, rule) = (crate::http::read_administrator_token(&cluster), r#"{"types": [], "max_age_seconds": 1}"#);
    wait_until("the rule is refused for lack of a confirmed time", async || {
        let (status, body) =
            crate::http::send_request(address, cbb_api::Method::POST, "/v1/retention", &token, rule).await;
        assert_eq!(status, 503, "{body}");
        body.contains("cannot date a change").then_some(())
    })
    .await;
}

#[tokio::test]
async fn expired_events_of_a_revoked_key_are_named() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    record_with(&cluster, "cart", "", &[]).await;
    cluster.run("robot enroll cart --site plant --replace --robot-dir successor").await.assert_success();
    record_with(&cluster, "cart", "", &[json!({"type": "start"})]).await;
    crate::investigation::wait_for_event_age(&cluster, "--type start", 1).await;
    let start = Timestamp::now();
    record_with(&cluster, "cart", "", &[json!({"type": "lidar", "payload": 1})]).await;
    let selection = format!("--site plant --from {start} --to {}", Timestamp::now());
    for _ in 0..3 {
        record_with(&cluster, "cart", "", &[]).await;
    }
    let later_selection = format!("--site plant --from {} --to {}", get_shifted_time(1), get_shifted_time(2));
    advance_clocks(&cluster, 40).await;
    record_with(&cluster, "successor", "", &[]).await;
    assert_eq!(list_types(&run_query(&cluster, &format!("{selection} --require-complete")).await["events"]), ["lidar"]);
    for (rule, counter) in [("--type lidar", "redacted_events"), ("--other-types", "deleted_entries")] {
        cluster.run(&format!("retention set {rule} --max-age 30d")).await.assert_success();
        assert!(run_job(&cluster, "retention apply", counter).await > 0);
        assert_eq!(list_reasons(&run_query(&cluster, &selection).await), ["cart expired"], "{rule}");
        assert_eq!(list_reasons(&export_and_verify(&cluster, &selection).await), ["cart expired"], "{rule}");
        assert_eq!(list_reasons(&run_query(&cluster, &later_selection).await), [""; 0], "{rule}");
    }
    let search = cluster.run(&format!("search {selection} --type lidar --format json")).await.parse_json();
    assert_eq!(search["incomplete"], true);
}
