//! An archive object of which no copy is left.

use super::formats::copy_files;
use super::*;

const HIDDEN_OBJECT: &str = "hidden-object";

/// Archives the hot records, moves the largest new object to [`HIDDEN_OBJECT`], and returns its original path.
async fn archive_and_hide_object(cluster: &TestCluster) -> PathBuf {
    let earlier_files = find_files(cluster, "/objects/");
    archive_everything(cluster).await;
    let (_, path) = find_files(cluster, "/objects/").into_iter().find(|file| !earlier_files.contains(file)).unwrap();
    restart_nodes(cluster, |_| drop(std::fs::rename(&path, cluster.get_path(HIDDEN_OBJECT)))).await;
    path
}

async fn remove_objects(cluster: &TestCluster) {
    let remove_files = |_: &Path| {
        find_files(cluster, "/objects/").iter().for_each(|(_, path)| std::fs::remove_file(path).unwrap());
    };
    restart_nodes(cluster, remove_files).await;
}

async fn wait_for_reasons(cluster: &TestCluster, selection: &str, expected: &[&str]) {
    let has_reasons = async || (list_reasons(&run_query(cluster, selection).await) == expected).then_some(());
    wait_until(&format!("the reasons are {expected:?}"), has_reasons).await;
}

#[tokio::test]
async fn destroyed_object_is_recorder_loss_until_its_file_returns() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    let earlier = Incident::record(&cluster, &[json!({"type": "start"})]).await;
    archive_everything(&cluster).await;
    let incident = Incident::record(&cluster, &create_events("lidar")).await;
    let path = archive_and_hide_object(&cluster).await;
    assert_eq!(cluster.run("scrub").await.status, 1);
    assert!(list_finding_kinds(&cluster).await.contains(&"recorder_loss".to_owned()));

    for is_erased in [false, true] {
        if is_erased {
            erase_stores(&cluster).await;
        }
        wait_for_reasons(&cluster, &incident.selection, &["cart recorder_loss"]).await;
        assert!(run_query(&cluster, &earlier.selection).await["events"] == earlier.events);
    }
    std::fs::rename(cluster.get_path(HIDDEN_OBJECT), path).unwrap();
    cluster.run("scrub").await.assert_success();
    let answer = run_query(&cluster, &incident.selection).await;
    assert_eq!((list_types(&answer["events"]), &answer["incomplete"]), (list_types(&incident.events), &json!([])));
    // The roster of a later window has the finding's defect.
    let _witness = crate::transparency::start_witness(&cluster, "insurer").await;
    let later = Incident::record(&cluster, &create_events("later")).await;
    export_until(&cluster, &later.selection.replace("--robot cart", ""), "later.cbb", "witnessed_before").await;
}

#[tokio::test]
async fn log_continues_without_the_object_of_its_latest_tree() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    let _witness = crate::transparency::start_witness(&cluster, "insurer").await;
    let start = Timestamp::now();
    let incident = Incident::record(&cluster, &create_events("lidar")).await;
    // No tree follows the one with the cart's last entry.
    wait_until_logged(&cluster, &crate::robot_session::select_since(start)).await;
    let earlier_proof = export_and_verify(&cluster, &incident.selection).await;
    let path = archive_and_hide_object(&cluster).await;

    crate::robot_session::enroll_robot(&cluster, "gate").await;
    let start = Timestamp::now();
    record_with(&cluster, "gate", "", &[json!({"type": "open"})]).await;
    let export = format!("export {} --robot gate --output gate.cbb", close_window(&cluster, start, &["gate"]).await);
    wait_until("the hot window is witnessed", async || (cluster.run(&export).await.status == 0).then_some(())).await;

    std::fs::rename(cluster.get_path(HIDDEN_OBJECT), path).unwrap();
    assert_eq!(export_and_verify(&cluster, &incident.selection).await["ranges"], earlier_proof["ranges"]);
}

#[tokio::test]
async fn unreadable_checkpoint_hides_no_cosignature_of_an_absent_witness() {
    use crate::transparency::{
        save_insurer_trust_root, serve_witness, start_witness, wait_for_attestation, wait_for_insurer_state,
    };

    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart", "door", "gate", "lift"]).await;
    let _operator = start_witness(&cluster, "operator").await;
    let mut insurer = start_witness(&cluster, "insurer").await;
    let key = save_insurer_trust_root(&cluster).await;
    // Each robot runs only once, so that its bundle cannot extend into later checkpoints.
    let record_witnessed_event = async |robot: &str| {
        let start = Timestamp::now();
        record_with(&cluster, robot, "", &[json!({"type": "brake"})]).await;
        let selection = format!("{} --robot {robot}", crate::robot_session::select_since(start));
        let export = format!("export {selection} --output {robot}.cbb");
        wait_until("the event is witnessed", async || (cluster.run(&export).await.status == 0).then_some(())).await;
        selection
    };
    let verify_for_insurer = async |selection: &str| {
        export_until(&cluster, selection, "insurer.cbb", "witnessed_before").await;
        cluster.run("verify insurer.cbb --trust-root insurer.json").await
    };
    // A witness reads the leaves only after it has cosigned their checkpoint.
    let wait_until_read = async |selection: &str| {
        let is_verified = async || (verify_for_insurer(selection).await.status == 0).then_some(());
        wait_until("the insurer has read the selection", is_verified).await;
    };
    insurer.kill().await.unwrap();
    let cosigned_selection = record_witnessed_event("cart").await;
    insurer = serve_witness(&cluster, "insurer", &key).await;
    wait_for_insurer_state(&cluster, true).await;
    wait_until_read(&cosigned_selection).await;
    insurer.kill().await.unwrap();
    let later_selection = record_witnessed_event("door").await;
    verify_for_insurer(&cosigned_selection).await.assert_success();
    wait_for_attestation(&cluster, "witnessed_size").await;

    let path = archive_and_hide_object(&cluster).await;
    record_witnessed_event("gate").await;
    std::fs::rename(cluster.get_path(HIDDEN_OBJECT), path).unwrap();
    verify_for_insurer(&cosigned_selection).await.assert_success();
    verify_for_insurer(&later_selection).await.assert_error(1, "witness");

    // The record after the unreadable one overstates what the insurer had cosigned, and must not end the search.
    insurer = serve_witness(&cluster, "insurer", &key).await;
    wait_for_insurer_state(&cluster, true).await;
    wait_until_read(&later_selection).await;
    insurer.kill().await.unwrap();
    record_witnessed_event("lift").await;
    wait_for_insurer_state(&cluster, false).await;
    verify_for_insurer(&later_selection).await.assert_success();
}

#[tokio::test]
async fn robot_uploads_its_copy_of_a_destroyed_object() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    let start = Timestamp::now();
    record_with(&cluster, "cart", "--offline", &create_events("resent")).await;
    copy_files(&cluster.get_path("cart"), &cluster.get_path("image"));
    cluster.run("robot salvage image").await.assert_success();
    archive_everything(&cluster).await;
    remove_objects(&cluster).await;

    record_with(&cluster, "cart", "--offline", &create_events("new")).await;
    let selection = close_window(&cluster, start, &["cart"]).await;
    let expected = [["resent"; EVENT_COUNT as usize], ["new"; EVENT_COUNT as usize]].concat();
    let is_listed = async || (list_types(&run_query(&cluster, &selection).await["events"]) == expected).then_some(());
    wait_until("every event is listed", is_listed).await;
    archive_everything(&cluster).await;
    erase_stores(&cluster).await;
    assert_eq!(list_types(&run_query(&cluster, &selection).await["events"]), expected);
    assert!(!list_finding_kinds(&cluster).await.contains(&"fork".to_owned()));
}

/// Applies retention under a hold of `held_robot`, while the object with the cart's citing event is missing.
async fn assert_hold_keeps_cause_of_lost_event(held_robot: &str) {
    let robots = ["cart", "door", "planner"];
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &robots).await;
    let order = record_with(&cluster, "planner", "", &[json!({"type": "order"})]).await.remove(0);
    // The hold's margin and the records that bracket it then exclude the order.
    for _ in 0..3 {
        record_with(&cluster, "planner", "", &[json!({"type": "park"})]).await;
    }
    crate::investigation::wait_for_event_age(&cluster, "--robot planner --include-system", 6).await;
    archive_everything(&cluster).await;
    let (start, mut events) = (Timestamp::now(), create_events("lidar"));
    events.push(json!({"type": "follow", "subjects": ["door"], "citations": [order["token"]]}));
    record_with(&cluster, "cart", "", &events).await;
    let window = close_window(&cluster, start, &["cart"]).await;
    // The hold must not wait for a robot that never runs, which would keep the order for another reason.
    cluster.run("robot retire door").await.assert_success();
    let selection = format!("{window} --robot {held_robot} --type follow");
    cluster.run(&format!("hold create claim {selection}")).await.assert_success();
    assert_eq!(list_types(&run_query(&cluster, &selection).await["events"]), ["order*", "follow"]);
    let path = archive_and_hide_object(&cluster).await;
    assert_eq!(cluster.run("scrub").await.status, 1);
    wait_for_reasons(&cluster, &format!("{window} --robot cart"), &["cart recorder_loss"]).await;

    advance_clocks(&cluster, 1).await;
    // The first block with a beacon after the window is held too.
    record_with(&cluster, "planner", "", &[json!({"type": "park"})]).await;
    archive_everything(&cluster).await;
    record_with(&cluster, "planner", "", &create_events("later")).await;
    advance_clocks(&cluster, 40).await;
    cluster.run("retention set --other-types --max-age 30d").await.assert_success();
    assert!(run_job(&cluster, "retention apply", "deleted_entries").await >= EVENT_COUNT);
    std::fs::rename(cluster.get_path(HIDDEN_OBJECT), path).unwrap();
    cluster.run("scrub").await.assert_success();
    for _ in 0..2 {
        assert_eq!(list_types(&run_query(&cluster, &selection).await["events"]), ["order*", "follow"]);
        cluster.run("retention apply").await.assert_success();
    }
    let earlier = format!("--site plant --from {} --to {start} --type park", get_shifted_time(-1));
    assert!(list_types(&run_query(&cluster, &earlier).await["events"]).len() < 3, "the hold keeps uncited events");
}

#[tokio::test]
async fn hold_keeps_what_the_events_of_a_missing_object_cite() {
    assert_hold_keeps_cause_of_lost_event("cart").await;
}

#[tokio::test]
async fn hold_keeps_what_a_missing_event_about_its_robot_cites() {
    assert_hold_keeps_cause_of_lost_event("door").await;
}

#[tokio::test]
async fn window_is_not_covered_while_the_declaration_of_its_loss_is_missing() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    let mut agent = crate::robot_session::RunningAgent::start(&cluster, "cart", "");
    agent.save_event(json!({"type": "drive"})).await;
    let start = Timestamp::now();
    agent.save_event(json!({"type": "brake"})).await;
    let selection = format!("--site plant --from {start} --to {}", Timestamp::now());
    crate::investigation::wait_for_event_age(&cluster, "--type brake", 5).await;
    archive_everything(&cluster).await;
    let age_ms = start.duration_until(Timestamp::now()).as_millis() + 1000;
    agent.send_request(json!({"command": "report_dropped_events", "event_count": 1, "age_ms": age_ms})).await;
    agent.finish().await;
    record_with(&cluster, "cart", "", &create_events("lidar")).await;
    assert_eq!(list_reasons(&run_query(&cluster, &selection).await), ["cart overflow"]);

    let path = archive_and_hide_object(&cluster).await;
    for is_dropped in [false, true] {
        if is_dropped {
            assert_eq!(cluster.run("scrub").await.status, 1);
            erase_stores(&cluster).await;
        }
        assert_eq!(list_reasons(&run_query(&cluster, &selection).await), ["cart replicas_unavailable"], "{is_dropped}");
        let search = cluster.run(&format!("search {selection} --type brake --format json")).await.parse_json();
        assert_eq!(search["incomplete"], true, "is_dropped={is_dropped}");
    }
    std::fs::rename(cluster.get_path(HIDDEN_OBJECT), path).unwrap();
    wait_for_reasons(&cluster, &selection, &["cart overflow"]).await;
}

#[tokio::test]
async fn returned_object_that_expires_is_expired() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    let incident = Incident::record(&cluster, &create_events("lidar")).await;
    let path = archive_and_hide_object(&cluster).await;
    assert_eq!(cluster.run("scrub").await.status, 1);
    wait_for_reasons(&cluster, &incident.selection, &["cart recorder_loss"]).await;
    std::fs::rename(cluster.get_path(HIDDEN_OBJECT), path).unwrap();
    cluster.run("scrub").await.assert_success();
    advance_clocks(&cluster, 40).await;
    cluster.run("retention set --other-types --max-age 30d").await.assert_success();
    assert!(run_job(&cluster, "retention apply", "deleted_entries").await >= EVENT_COUNT);
    assert_eq!(list_reasons(&run_query(&cluster, &incident.selection).await), ["cart expired"]);
    assert_eq!(list_reasons(&export_and_verify(&cluster, &incident.selection).await), ["cart expired"]);
    let output = cluster.run(&format!("hold create claim {}", incident.selection)).await.assert_success();
    assert!(output.stderr.contains("warning"), "{output:?}");
}

#[tokio::test]
async fn loss_is_the_reason_of_its_own_window_and_not_of_expired_ones() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    let earlier = Incident::record(&cluster, &[json!({"type": "start"})]).await;
    archive_everything(&cluster).await;
    let lost = Incident::record(&cluster, &create_events("lidar")).await;
    archive_and_hide_object(&cluster).await;
    assert_eq!(cluster.run("scrub").await.status, 1);
    wait_for_reasons(&cluster, &lost.selection, &["cart recorder_loss"]).await;
    record_with(&cluster, "cart", "", &[json!({"type": "park"})]).await;
    crate::investigation::wait_for_event_age(&cluster, "--type park", 2).await;
    let start = Timestamp::now();
    record_with(&cluster, "cart", "", &[json!({"type": "stop"})]).await;
    let later = close_window(&cluster, start, &["cart"]).await;
    advance_clocks(&cluster, 40).await;
    cluster.run("retention set --other-types --max-age 30d").await.assert_success();
    assert!(run_job(&cluster, "retention apply", "deleted_entries").await > 0);
    for (selection, expected) in
        [(earlier.selection, "cart expired"), (lost.selection, "cart recorder_loss"), (later, "cart expired")]
    {
        assert_eq!(list_reasons(&run_query(&cluster, &selection).await), [expected]);
        assert_eq!(list_reasons(&export_and_verify(&cluster, &selection).await), [expected]);
    }
}

#[tokio::test]
async fn salvage_supplies_a_destroyed_object_that_had_expired_payloads() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    let (start, events) = (Timestamp::now(), ["lidar", "brake"].map(|name| json!({"type": name, "payload": name})));
    record_with(&cluster, "cart", "--offline", &events).await;
    copy_files(&cluster.get_path("cart"), &cluster.get_path("image"));
    let selection = format!("{} --type brake", close_window(&cluster, start, &["cart"]).await);
    advance_clocks(&cluster, 2).await;
    cluster.run("retention set --type lidar --max-age 1d").await.assert_success();
    assert_eq!(run_job(&cluster, "retention apply", "redacted_events").await, 1);
    remove_objects(&cluster).await;
    cluster.run("robot salvage image").await.assert_success();
    assert_eq!(list_types(&run_query(&cluster, &selection).await["events"]), ["brake"]);
}

#[tokio::test]
async fn window_before_a_wiped_spool_does_not_expire_with_the_next_chain() {
    for should_remove_clock in [false, true] {
        let cluster = start_with_robots(NO_ARCHIVE, &["cart"]).await;
        Incident::record(&cluster, &[json!({"type": "start"})]).await;
        let start = Timestamp::now() + jiff::SignedDuration::from_secs(1);
        let lost = format!("--site plant --from {start} --to {}", start + jiff::SignedDuration::from_millis(100));
        wait_until("the window has passed", async || {
            (start.duration_until(Timestamp::now()).as_secs() >= 1).then_some(())
        })
        .await;
        std::fs::remove_dir_all(cluster.get_path("cart/spool")).unwrap();
        if should_remove_clock {
            std::fs::remove_file(cluster.get_path("cart/clock.toml")).unwrap();
        }
        record_with(&cluster, "cart", "", &create_events("lidar")).await;
        wait_for_reasons(&cluster, &lost, &["cart not_sealed"]).await;
        wait_until("the new chain covers a window", async || {
            let time = Timestamp::now();
            record_with(&cluster, "cart", "", &[]).await;
            let answer = run_query(&cluster, &format!("--site plant --from {time} --to {time}")).await;
            (answer["covered"] == json!(["cart"])).then_some(())
        })
        .await;
        Incident::record(&cluster, &create_events("lidar")).await;
        advance_clocks(&cluster, 40).await;
        cluster.run("retention set --other-types --max-age 30d").await.assert_success();
        assert!(run_job(&cluster, "retention apply", "deleted_entries").await > 0);
        let answer = run_query(&cluster, &format!("{lost} --include-system")).await;
        assert_eq!(list_reasons(&answer), ["cart not_sealed"], "{answer}");
        assert_eq!(list_reasons(&export_and_verify(&cluster, &lost).await), ["cart not_sealed"]);
    }
}

/// Destroys the object of a branch with `lost_event_count` events, beside an intact branch with 50, and later hides that branch's object.
/// With `is_prefix_archived`, the intact branch's extent starts at the fork.
async fn assert_destroyed_branch_is_lost(lost_event_count: usize, is_prefix_archived: bool) {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    record_with(&cluster, "cart", "", &[json!({"type": "start"})]).await;
    copy_files(&cluster.get_path("cart"), &cluster.get_path("image"));
    if is_prefix_archived {
        archive_everything(&cluster).await;
    }
    let start = Timestamp::now();
    record_with(&cluster, "cart", "", &create_events("tick")[..50]).await;
    let intact_end = Timestamp::now();
    let intact_selection = format!("--site plant --from {start} --to {intact_end}");
    archive_everything(&cluster).await;
    let (_, intact_path) = find_files(&cluster, "/objects/").remove(0);
    let has_passed = async || (intact_end.duration_until(Timestamp::now()).as_secs() >= 2).then_some(());
    wait_until("no delayed event of the other branch can be in that window", has_passed).await;
    let start = Timestamp::now();
    record_with(&cluster, "image", "", &create_events("lidar")[..lost_event_count]).await;
    let selection = format!("--site plant --from {start} --to {}", Timestamp::now());
    wait_for_reasons(&cluster, &selection, &["cart fork"]).await;
    let path = archive_and_hide_object(&cluster).await;
    assert_eq!(list_reasons(&run_query(&cluster, &selection).await), ["cart fork", "cart replicas_unavailable"]);
    assert_eq!(cluster.run("scrub").await.status, 1);
    // The open end of the intact branch can be a second span with that reason.
    let has_loss = async || {
        let reasons = std::collections::BTreeSet::from_iter(list_reasons(&run_query(&cluster, &selection).await));
        reasons.iter().eq(["cart fork", "cart recorder_loss"]).then_some(())
    };
    wait_until("the branch is reported as lost", has_loss).await;
    assert!(list_reasons(&export_and_verify(&cluster, &selection).await).contains(&"cart recorder_loss".to_owned()));

    let hidden_path = cluster.get_path("unreadable-object");
    restart_nodes(&cluster, |_| drop(std::fs::rename(&intact_path, &hidden_path))).await;
    let answer = run_query(&cluster, &intact_selection).await;
    assert_eq!(answer["events"], json!([]));
    let reasons = list_reasons(&answer);
    // The reported loss then has all sequences of the missing extent, and no replica can tell whether its object will return.
    let is_lost = is_prefix_archived && reasons.contains(&"cart recorder_loss".to_owned());
    assert!(is_lost || reasons == ["cart fork", "cart replicas_unavailable"], "{answer}");
    std::fs::rename(hidden_path, intact_path).unwrap();
    let has_returned = async || {
        let answer = run_query(&cluster, &format!("{intact_selection} --type tick")).await;
        (answer["events"].as_array()?.len() == 50).then_some(())
    };
    wait_until("the intact branch is served again", has_returned).await;
    wait_until("the restarted replicas report the lost branch", has_loss).await;

    std::fs::rename(cluster.get_path(HIDDEN_OBJECT), path).unwrap();
    wait_for_reasons(&cluster, &selection, &["cart fork"]).await;
}

#[tokio::test]
async fn destroyed_shorter_branch_is_recorder_loss() {
    assert_destroyed_branch_is_lost(20, false).await;
}

#[tokio::test]
async fn destroyed_longer_branch_is_recorder_loss() {
    assert_destroyed_branch_is_lost(100, false).await;
}

#[tokio::test]
async fn missing_object_inside_the_loss_of_another_branch_is_lost_until_it_returns() {
    assert_destroyed_branch_is_lost(100, true).await;
}
