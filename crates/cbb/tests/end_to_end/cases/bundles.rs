//! The saved bundle of a case.

use std::path::{Path, PathBuf};

use super::*;
use crate::operations::backup::{destroy_node, restore_cluster};

const ARCHIVE_LINE: &str = "directory = \"../../archive\"\n";

/// Starts a cluster with the directories `archive` and `mirror`, and the site `plant` with `robots`.
async fn start_with_stores(robots: &[&str]) -> TestCluster {
    let workspace = Workspace::new();
    ["archive", "mirror"].iter().for_each(|name| std::fs::create_dir(workspace.get_path(name)).unwrap());
    let settings = format!("[archive]\n{ARCHIVE_LINE}mirror.directory = '../../mirror'");
    let cluster = TestCluster::start_in(workspace, 3, &settings).await;
    cluster.run("site create plant").await.assert_success();
    for robot in robots {
        crate::robot_session::enroll_robot(&cluster, robot).await;
    }
    cluster
}

fn list_case_files(directory: &Path) -> Vec<PathBuf> {
    let entries = walkdir::WalkDir::new(directory).sort_by_file_name().into_iter().flatten();
    let files = entries.filter(|entry| entry.file_type().is_file()).map(|entry| entry.into_path());
    files.filter(|path| path.to_str().unwrap().contains("/cases/")).collect()
}

/// Waits until each store has `expected_count` objects of cases.
async fn wait_for_file_count(cluster: &TestCluster, expected_count: usize) {
    for store in ["archive", "mirror"] {
        let has_count = async || (list_case_files(&cluster.get_path(store)).len() == expected_count).then_some(());
        wait_until(&format!("the {store} has {expected_count} objects of cases"), has_count).await;
    }
}

#[tokio::test]
async fn bundle_is_saved_again_after_a_late_upload_and_deleted_at_close() {
    let cluster = start_with_stores(&["cart", "lift"]).await;
    cluster.run("trigger create crash --type collision --before 1min --after 1s").await.assert_success();
    record_with(&cluster, "lift", "--offline", &[json!({"type": "swerve", "zone": "dock-7"})]).await;
    let mut cart = RunningAgent::start(&cluster, "cart", "");
    cart.save_event(json!({"type": "collision", "zone": "dock-7", "payload": "plain-text-marker"})).await;
    let is_waiting =
        |value: &Value| value["bundle_saved"] == true && value["coverage"]["incomplete_robots"] == json!(["lift"]);
    let case = wait_for_case(&cluster, "the bundle lacks only the offline robot", is_waiting).await;
    assert_eq!((&case["complete"], &case["bundle"]["stores"]), (&json!(false), &json!(["archive", "mirror"])));
    let arguments = format!("{} --saved", get_name(&case));
    assert_eq!(list_types(&export_case(&cluster, &arguments).await["events"]), ["collision"]);

    let lift = RunningAgent::start(&cluster, "lift", "");
    wait_for_case(&cluster, "the complete bundle is saved", |case| {
        case["complete"] == true && case["bundle_saved"] == true
    })
    .await;
    let mut types = list_types(&export_case(&cluster, &arguments).await["events"]);
    types.sort();
    assert_eq!(types, ["collision", "swerve"]);
    futures::join!(cart.finish(), lift.finish());
    // One part and the manifest.
    wait_for_file_count(&cluster, 2).await;
    let files = list_case_files(&cluster.get_path("archive"));
    let mut contents = files.iter().map(|path| String::from_utf8_lossy(&std::fs::read(path).unwrap()).into_owned());
    assert!(!contents.any(|text| text.contains("plain-text-marker") || text.contains("dock-7")));

    std::fs::write(&files[0], b"damaged").unwrap();
    assert_eq!(list_events(&export_case(&cluster, &arguments).await).len(), 2);
    cluster.run(&format!("case close {}", get_name(&case))).await.assert_success();
    wait_for_file_count(&cluster, 0).await;
}

async fn destroy_region_and_restore(cluster: &TestCluster) {
    for index in 0..3 {
        destroy_node(cluster, index).await;
        let path = cluster.nodes.get_node_config_path(index);
        let config = std::fs::read_to_string(&path).unwrap();
        assert!(config.contains(ARCHIVE_LINE), "{config}");
        std::fs::write(path, config.replace(ARCHIVE_LINE, "")).unwrap();
    }
    std::fs::remove_dir_all(cluster.get_path("archive")).unwrap();
    restore_cluster(cluster).await;
}

/// Loses every node and the archive, and restores a backup from before the trigger or from before the saved bundle.
async fn check_loss_of_the_region(has_case_in_backup: bool) {
    let cluster = start_with_stores(&["cart"]).await;
    cluster.run("backup --output backup").await.assert_success();
    cluster.run("trigger create crash --type collision --before 1min --after 5s").await.assert_success();
    let mut cart = RunningAgent::start(&cluster, "cart", "");
    let collision = cart.save_event(json!({"type": "collision", "payload": "impact"})).await;
    let name = get_name(&wait_for_match(&cluster, &collision).await).to_owned();
    if has_case_in_backup {
        cluster.run("backup --output backup").await.assert_success();
    }
    wait_for_case(&cluster, "the bundle is saved", |case| case["complete"] == true && case["bundle_saved"] == true)
        .await;
    wait_for_file_count(&cluster, 2).await;
    // A manifest is encrypted, and another save of the bundle rewrites it too. So only its size shows that it has the note.
    let note = String::from_iter((0..128u8).map(|index| cbb_crypto::sha256(&[&[index]]).to_string()));
    let has_note = |path: &PathBuf| {
        path.ends_with("manifest") && path.metadata().is_ok_and(|metadata| metadata.len() as usize > note.len() / 2)
    };
    let find_manifest = async || list_case_files(&cluster.get_path("mirror")).into_iter().find(has_note);
    assert_eq!(find_manifest().await, None);
    cluster.run(&format!("case note {name} {note}")).await.assert_success();
    wait_until("the mirror has the note", find_manifest).await;
    cart.kill().await;

    destroy_region_and_restore(&cluster).await;

    let is_recovered =
        |value: &Value| value["bundle_saved"] == true && value["complete"] == true && value["notes"] != json!([]);
    let case = wait_for_case(&cluster, "the case is recovered", is_recovered).await;
    assert_eq!((get_name(&case), list_field(&case["notes"], "text")), (&*name, vec![&*note]));
    let window =
        format!("--site plant --from {} --to {}", case["from"].as_str().unwrap(), case["to"].as_str().unwrap());
    assert_eq!(run_query(&cluster, &window).await["events"], json!([]));
    let answer = export_case(&cluster, &name).await;
    assert_eq!((decode_payload(list_events(&answer)[0]), &answer["covered"]), (b"impact".to_vec(), &json!(["cart"])));
}

#[tokio::test]
async fn case_that_the_backup_lacks_outlives_every_node_and_the_archive() {
    check_loss_of_the_region(false).await;
}

#[tokio::test]
async fn restored_case_keeps_its_bundle_although_the_cluster_has_lost_the_events() {
    check_loss_of_the_region(true).await;
}

/// Runs each of `commands` after `cbb trigger`, and waits until the mirror has its change.
async fn change_triggers(cluster: &TestCluster, commands: &[&str]) {
    let read_copy = || {
        let mut entries = walkdir::WalkDir::new(cluster.get_path("mirror")).into_iter().flatten();
        std::fs::read(entries.find(|entry| entry.file_name() == "triggers")?.path()).ok()
    };
    for command in commands {
        let previous_copy = read_copy();
        cluster.run(&format!("trigger {command}")).await.assert_success();
        wait_until("the mirror has the change", async || {
            read_copy().filter(|copy| Some(copy) != previous_copy.as_ref())
        })
        .await;
    }
}

#[tokio::test]
async fn trigger_of_the_mirror_replaces_an_earlier_one_of_its_name_in_the_backup() {
    let cluster = start_with_stores(&["cart"]).await;
    change_triggers(&cluster, &["create crash --type bump"]).await;
    cluster.run("backup --output backup").await.assert_success();
    change_triggers(&cluster, &["delete crash", "create crash --type collision"]).await;
    destroy_region_and_restore(&cluster).await;

    let collision = record_event(&cluster, "cart", json!({"type": "collision"})).await;
    assert_eq!(wait_for_match(&cluster, &collision).await["trigger"], "crash");
}

#[tokio::test]
async fn trigger_that_the_backup_lacks_is_recovered_from_the_mirror() {
    let cluster = start_with_stores(&["cart"]).await;
    cluster.run("backup --output backup").await.assert_success();
    change_triggers(&cluster, &["create crash --type collision", "create stops --type stop", "delete stops"]).await;
    destroy_region_and_restore(&cluster).await;

    let collision = record_event(&cluster, "cart", json!({"type": "collision"})).await;
    assert_eq!(wait_for_match(&cluster, &collision).await["trigger"], "crash");
    let triggers = cluster.run("trigger list --format json").await.parse_json();
    assert_eq!(list_field(&triggers["triggers"], "name"), ["crash"]);
    assert!(triggers["triggers"][0]["last_gap"].as_str().unwrap().contains("restored"), "{triggers}");
}

/// Restores a cluster whose case awaits the robots `lift` and `tug`, and uploads the backlog of `lift`.
/// With `is_collision_resent`, the robot of the collision uploads it again.
async fn restore_incomplete_case(is_collision_resent: bool) -> (TestCluster, String) {
    let cluster = start_with_stores(&["cart", "lift", "tug"]).await;
    cluster.run("trigger create crash --type collision --before 5min --after 1s").await.assert_success();
    cluster.run("backup --output backup").await.assert_success();
    record_with(&cluster, "lift", "--offline", &[json!({"type": "swerve"})]).await;
    record_with(&cluster, "cart", "--offline", &[json!({"type": "collision"})]).await;
    let copy =
        std::process::Command::new("cp").arg("-a").args(["cart", "image"].map(|name| cluster.get_path(name))).status();
    assert!(copy.unwrap().success());
    record_with(&cluster, "cart", "", &[]).await;
    let name =
        get_name(&wait_for_case(&cluster, "the bundle is saved", |case| case["bundle_saved"] == true).await).to_owned();
    destroy_region_and_restore(&cluster).await;
    wait_for_case(&cluster, "the case is recovered", |case| case["bundle_saved"] == true).await;
    // The restored cluster signs with a new key.
    let trust_root = cluster.run("trust-root").await.assert_success().stdout;
    std::fs::write(cluster.get_path("cluster/trust-root.json"), trust_root).unwrap();
    if is_collision_resent {
        cluster.run("robot salvage --robot cart image").await.assert_success();
    }
    record_with(&cluster, "lift", "", &[]).await;
    (cluster, name)
}

/// Waits until the saved bundle of a case whose name starts with `prefix` has exactly the sorted `expected_types`.
async fn wait_for_saved_types(cluster: &TestCluster, prefix: &str, expected_types: &[&str]) {
    let has_types = async || {
        let is_saved = |case: &Value| get_name(case).starts_with(prefix) && case["bundle_saved"] == true;
        let case = wait_for_case(cluster, "the bundle is saved", is_saved).await;
        (list_exported_types(cluster, &format!("{} --saved", get_name(&case))).await == expected_types).then_some(())
    };
    wait_until(&format!("the bundle of {prefix} has {expected_types:?}"), has_types).await;
}

#[tokio::test]
async fn bundle_is_saved_again_after_the_upload_of_a_suspended_robot() {
    let cluster = start_with_stores(&["cart", "lift"]).await;
    record_with(&cluster, "lift", "", &[]).await;
    cluster.run("robot suspend lift").await.assert_success();
    let start = Timestamp::now() + jiff::SignedDuration::from_secs(1);
    wait_until("the window has started", async || (Timestamp::now() > start).then_some(())).await;
    record_with(&cluster, "lift", "--offline", &[json!({"type": "swerve"})]).await;
    record_with(&cluster, "cart", "", &[json!({"type": "collision"})]).await;
    let selection = close_window(&cluster, start, &["cart"]).await;
    cluster.run(&format!("case create claim {selection}")).await.assert_success();
    wait_for_case(&cluster, "the bundle is saved", |case| case["complete"] == true && case["bundle_saved"] == true)
        .await;

    record_with(&cluster, "lift", "", &[]).await;
    wait_for_saved_types(&cluster, "claim", &["collision", "swerve"]).await;
}

#[tokio::test]
async fn restored_bundle_improves_while_it_is_incomplete() {
    let (cluster, name) = restore_incomplete_case(true).await;
    wait_for_saved_types(&cluster, &name, &["collision", "swerve"]).await;
    assert_eq!(list_cases(&cluster, "").await[0]["complete"], false);
}

#[tokio::test]
async fn second_case_saves_a_late_upload_if_a_restore_has_lost_events_of_the_bundle() {
    let (cluster, name) = restore_incomplete_case(false).await;
    wait_for_saved_types(&cluster, &format!("{name}-supplement"), &["swerve"]).await;
    wait_for_saved_types(&cluster, &name, &["collision"]).await;
    assert!(cluster.run(&format!("case show {name}")).await.stdout.contains("-supplement-"));
}

#[tokio::test]
async fn complete_overflow_case_is_saved_again_when_a_payload_arrives() {
    let cluster = start_with_stores(&["cart"]).await;
    let mut cart = RunningAgent::start(&cluster, "cart", "--defer-type camera --defer-for 1h");
    cluster.run("trigger create stops --type stop --type camera --before 0s --after 0s").await.assert_success();
    for index in 0..25 {
        cart.send_request(json!({"type": "stop", "zone": format!("aisle-{index}")})).await;
    }
    wait_until("the quota is used", async || (list_cases(&cluster, "").await.len() == 25).then_some(())).await;
    cart.save_event(json!({"type": "camera", "zone": "dock", "payload": "frame"})).await;
    let find_overflow = async |condition: &dyn Fn(&Value) -> bool| {
        let is_saved =
            |value: &Value| value["overflow"] == true && value["bundle_saved"] == true && value["complete"] == true;
        wait_for_case(&cluster, "the overflow case is saved", |case| is_saved(case) && condition(&case["coverage"]))
            .await
    };
    let case = find_overflow(&|coverage| coverage["absent_payload_count"] == 1).await;
    let [from, to] = ["from", "to"].map(|name| case[name].as_str().unwrap());
    cluster.run(&format!("capture --site plant --from {from} --to {to}")).await.assert_success();
    find_overflow(&|coverage| coverage["captured_payload_count"] == 1).await;
    cart.finish().await;
}

#[tokio::test]
async fn missing_mirror_is_a_problem_and_gets_the_bundle_when_it_returns() {
    let (cluster, start) = (start_with_stores(&["cart"]).await, Timestamp::now());
    let selection = close_window(&cluster, start, &["cart"]).await;
    // A file in place of the directory fails every request, also of a node that has opened the store.
    let block_mirror = async || {
        let _ = std::fs::remove_dir_all(cluster.get_path("mirror"));
        std::fs::write(cluster.get_path("mirror"), b"").ok()
    };
    wait_until("the mirror is a file", block_mirror).await;
    cluster.run(&format!("case create claim {selection}")).await.assert_success();
    let case = wait_for_case(&cluster, "the case has an error", |case| case["error"].is_string()).await;
    assert_eq!((&case["bundle_saved"], &case["bundle"]["stores"]), (&json!(false), &json!(["archive"])));
    let problems = cluster.run("status --format json").await.stdout;
    assert!(problems.contains("the bundle of claim is not up to date: mirror"), "{problems}");

    std::fs::remove_file(cluster.get_path("mirror")).unwrap();
    std::fs::create_dir_all(cluster.get_path("mirror")).unwrap();
    wait_for_case(&cluster, "both stores have the bundle", |case| {
        case["bundle_saved"] == true && case["error"].is_null()
    })
    .await;
    wait_for_file_count(&cluster, 2).await;
}

#[tokio::test]
async fn saved_bundle_gets_the_deferred_frames_of_neighbours_also_of_one_that_connects_later() {
    let cluster = start_with_stores(&["cart", "lift", "tug"]).await;
    cluster.run("trigger create crash --type collision --before 1min --after 1s").await.assert_success();
    let (deferral, mut agents) = ("--defer-type camera --defer-for 1h", Vec::new());
    let create_frame = |zone: &str, payload: &str| json!({"type": "camera", "zone": zone, "payload": payload});
    record_with(&cluster, "tug", deferral, &[create_frame("dock-7", "tug")]).await;
    agents.push(RunningAgent::start(&cluster, "lift", deferral));
    agents[0].save_event(create_frame("dock-7", "lift")).await;
    record_event(&cluster, "cart", json!({"type": "collision", "zone": "dock-7"})).await;
    let wait_for_frame = async |payload: &str| {
        let has_frame = async || {
            let case = wait_for_case(&cluster, "a bundle is saved", |case| case["bundle"].is_object()).await;
            let answer = export_case(&cluster, &format!("{} --saved", get_name(&case))).await;
            let frames = list_events(&answer).into_iter().filter(|event| event["payload_base64"].is_string());
            frames.map(decode_payload).any(|frame| frame == payload.as_bytes()).then_some(())
        };
        wait_until(&format!("the saved bundle has the frame of {payload}"), has_frame).await;
    };
    wait_for_frame("lift").await;
    agents.push(RunningAgent::start(&cluster, "tug", deferral));
    wait_for_frame("tug").await;
    futures::future::join_all(agents.into_iter().map(RunningAgent::finish)).await;
}

#[tokio::test]
async fn case_names_the_deferred_frames_that_a_crash_has_destroyed() {
    let (cluster, deferral) = (start_with_stores(&["cart", "lift"]).await, "--defer-type camera --defer-for 1h");
    cluster.run("trigger create crash --type collision --before 5min --after 1s").await.assert_success();
    let mut lift = RunningAgent::start(&cluster, "lift", deferral);
    let frame = lift.save_event(json!({"type": "camera", "zone": "dock-7", "payload": "frame"})).await;
    lift.kill().await;
    let lift = RunningAgent::start(&cluster, "lift", deferral);
    record_event(&cluster, "cart", json!({"type": "collision", "zone": "dock-7"})).await;
    let case = wait_for_case(&cluster, "the bundle is saved", |case| case["bundle_saved"] == true).await;
    let expected_line = format!("lift: 1 payload, at sequences {0} to {0}", frame["sequence"]);
    let names_frame = async || {
        let text = cluster.run(&format!("case show {}", get_name(&case))).await.stdout;
        text.contains(&expected_line).then_some(text)
    };
    assert_eq!(wait_until("the case names the frame", names_frame).await.matches("are gone").count(), 1);
    lift.finish().await;
}

#[tokio::test]
async fn capture_prints_no_date_for_a_missing_bound() {
    let (cluster, start) = (start_with_stores(&["cart"]).await, Timestamp::now());
    let events = [json!({"type": "camera", "payload": "frame"}), json!({"type": "collision"})];
    record_with(&cluster, "cart", "--offline --defer-type camera --capture-on collision", &events).await;
    cluster.run("robot salvage --robot cart cart").await.assert_success();
    let output = cluster.run(&format!("capture {} --timeout 0", crate::robot_session::select_since(start))).await;
    assert!(output.stdout.contains("unbounded") && !output.stdout.contains("1677-"), "{}", output.stdout);
}

/// Opens the case `claim` for `selection`, and waits until its saved bundle is complete.
async fn save_complete_case(cluster: &TestCluster, selection: &str) {
    cluster.run(&format!("case create claim {selection}")).await.assert_success();
    wait_for_case(cluster, "the bundle is saved", |case| case["complete"] == true && case["bundle_saved"] == true)
        .await;
}

#[tokio::test]
async fn complete_bundle_is_saved_again_when_a_cited_event_arrives() {
    let cluster = start_with_stores(&["cart", "lift"]).await;
    let (grant, start) =
        (record_with(&cluster, "lift", "--offline", &[json!({"type": "grant"})]).await, Timestamp::now());
    record_event(&cluster, "cart", json!({"type": "collision", "citations": [grant[0]["token"]]})).await;
    save_complete_case(&cluster, &format!("{} --robot cart", close_window(&cluster, start, &["cart"]).await)).await;

    record_with(&cluster, "lift", "", &[]).await;
    let has_cause = async || {
        let answer = export_case(&cluster, "claim --saved").await;
        list_field(&answer["events"], "type").contains(&"grant").then_some(())
    };
    wait_until("the saved bundle has the cited event", has_cause).await;
}

#[tokio::test]
async fn complete_bundle_is_saved_again_when_an_observer_uploads() {
    let (cluster, start) = (start_with_stores(&["cart", "controller"]).await, Timestamp::now());
    let mut controller = RunningAgent::start(&cluster, "controller", "");
    controller.save_event(json!({"type": "start"})).await;
    controller.send_request(json!({"command": "pause_upload"})).await;
    controller.send_request(json!({"type": "order", "subjects": ["cart"]})).await;
    record_event(&cluster, "cart", json!({"type": "collision"})).await;
    save_complete_case(&cluster, &format!("{} --robot cart", close_window(&cluster, start, &["cart"]).await)).await;

    controller.send_request(json!({"command": "resume_upload"})).await;
    wait_for_saved_types(&cluster, "claim", &["collision", "order"]).await;
    controller.finish().await;
}

#[tokio::test]
async fn complete_case_becomes_incomplete_when_a_loss_is_declared_later() {
    let (cluster, start) = (start_with_stores(&["cart"]).await, Timestamp::now());
    record_event(&cluster, "cart", json!({"type": "collision"})).await;
    save_complete_case(&cluster, &close_window(&cluster, start, &["cart"]).await).await;

    let mut cart = RunningAgent::start(&cluster, "cart", "");
    cart.save_event(json!({"type": "start"})).await;
    let age_ms = Timestamp::now().duration_since(start).as_millis() as u64;
    cart.send_request(json!({"command": "report_dropped_events", "event_count": 1, "age_ms": age_ms})).await;
    wait_for_case(&cluster, "the loss is saved", |case| case["complete"] == false && case["bundle_saved"] == true)
        .await;
    assert!(list_reasons(&export_case(&cluster, "claim --saved").await).contains(&"cart overflow".to_owned()));
    cart.finish().await;
}

/// Saves the incomplete case `claim`, whose `collision` cites an archived `grant` of a robot of another site.
/// Then it destroys the archive's objects, and uploads the `swerve` of the incomplete robot.
async fn destroy_cause_of_saved_case(is_loss_reported: bool) -> TestCluster {
    let cluster = start_with_stores(&["door"]).await;
    let grant = record_event(&cluster, "door", json!({"type": "grant"})).await;
    crate::history::wait_until_logged(&cluster, &close_window(&cluster, Timestamp::now(), &["door"]).await).await;
    cluster.run("archive run --all").await.assert_success();
    cluster.run("site create depot").await.assert_success();
    for robot in ["tug", "crane"] {
        cluster.run(&format!("robot enroll {robot} --site depot --robot-dir {robot}")).await.assert_success();
    }
    let start = Timestamp::now();
    record_with(&cluster, "crane", "--offline", &[json!({"type": "swerve"})]).await;
    record_event(&cluster, "tug", json!({"type": "collision", "citations": [grant["token"]]})).await;
    let selection = format!("--site depot --from {start} --to {}", Timestamp::now());
    let seal_window = async |robot: &str| {
        record_with(&cluster, robot, "", &[]).await;
        crate::robot_session::is_sealed(&run_query(&cluster, &selection).await, robot).then_some(())
    };
    wait_until("the tug has sealed the window", async || seal_window("tug").await).await;
    cluster.run(&format!("case create claim {selection}")).await.assert_success();
    wait_for_saved_types(&cluster, "claim", &["collision", "grant*"]).await;

    let objects = crate::history::find_files(&cluster, "/objects/");
    let remove_objects = |_: &Path| objects.iter().for_each(|(_, path)| drop(std::fs::remove_file(path)));
    crate::history::restart_nodes(&cluster, remove_objects).await;
    if is_loss_reported {
        assert_eq!(cluster.run("scrub").await.status, 1);
    }
    wait_until("the crane has sealed the window", async || seal_window("crane").await).await;
    cluster
}

/// Returns the sorted types of the bundle that `cbb case export` writes with `arguments`.
async fn list_exported_types(cluster: &TestCluster, arguments: &str) -> Vec<String> {
    let mut types = list_types(&export_case(cluster, arguments).await["events"]);
    types.sort();
    types
}

#[tokio::test]
async fn bundle_keeps_a_cause_that_is_unreadable() {
    let cluster = destroy_cause_of_saved_case(false).await;
    // The export applies the rule of the replacement to an evaluation of its own.
    assert_eq!(list_exported_types(&cluster, "claim").await, ["collision", "grant*"]);
    assert_eq!(list_exported_types(&cluster, "claim --saved").await, ["collision", "grant*"]);
}

#[tokio::test]
async fn bundle_keeps_a_cause_that_the_cluster_has_lost_and_a_second_case_saves_a_late_upload() {
    let cluster = destroy_cause_of_saved_case(true).await;
    let is_upload_saved = |case: &Value| case["complete"] == true && case["bundle_saved"] == true;
    let case = wait_for_case(&cluster, "a bundle has the late upload", is_upload_saved).await;
    for arguments in ["claim --saved", "claim"] {
        assert_eq!(list_exported_types(&cluster, arguments).await, ["collision", "grant*"]);
    }
    assert_eq!(list_exported_types(&cluster, &format!("{} --saved", get_name(&case))).await, ["collision", "swerve"]);
}
