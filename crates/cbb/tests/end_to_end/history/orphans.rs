//! Objects of interrupted and of repeated passes.

use object_store::ObjectStoreExt;

use super::bucket::find_objects;
use super::faulty_proxy::{Fault, FaultyProxy};
use super::seaweed::Seaweed;
use super::*;

#[tokio::test]
async fn object_of_a_killed_pass_is_deleted_after_a_day_and_a_committed_one_is_kept() {
    let Some(store) = Seaweed::start(false).await else { return };
    let ((proxy, url), bucket) = (FaultyProxy::start(&store).await, store.create_client());
    let cluster = start_with_robots(&format!("{NO_ARCHIVE}{}", store.format_settings(&url)), &["cart"]).await;
    let incident = Incident::record(&cluster, &create_events("lidar")).await;
    proxy.set_fault(Some(Fault::StalledCommit));
    let mut command = cluster.build_command("archive run --all".split(' ')).spawn().unwrap();
    wait_until("the object is uploaded", async || find_objects(&bucket, "/objects/").await.pop()).await;
    command.kill().await.unwrap();
    restart_nodes(&cluster, |_| ()).await;
    let orphans = find_objects(&bucket, "/objects/").await;
    // This pass also leaves its marker, but its entry is committed.
    proxy.set_fault(Some(Fault::LostCommitReply));
    cluster.run("archive run --all").await.assert_error(1, "cannot upload catalog/");
    proxy.set_fault(None);
    assert_eq!(run_job(&cluster, "archive run --all", "deleted_objects").await, 0, "its writer could still commit");
    assert_eq!(find_objects(&bucket, "/uploads/").await.len(), 2);

    advance_clocks(&cluster, 2).await;
    let mut deleted = find_objects(&bucket, "/objects/").await;
    assert_eq!(run_job(&cluster, "archive run --all", "deleted_objects").await, orphans.len() as u64);
    let remaining = find_objects(&bucket, "/objects/").await;
    deleted.retain(|path| !remaining.contains(path));
    assert_eq!(deleted, orphans);
    assert_eq!(find_objects(&bucket, orphans[0].filename().unwrap()).await, []);
    assert_eq!(find_objects(&bucket, "/uploads/").await, []);
    incident.assert_unchanged(&cluster).await;
    assert!(cluster.run("scrub").await.assert_success().stdout.contains(" 0 damaged"));

    let expired = find_objects(&bucket, "/objects/").await;
    cluster.run("retention set --type lidar --max-age 1d").await.assert_success();
    assert_eq!(run_job(&cluster, "retention apply", "deleted_objects").await, 1);
    let remaining = find_objects(&bucket, "/objects/").await;
    assert_eq!(expired.iter().filter(|path| !remaining.contains(path)).count(), 1);
}

/// Archives everything, and then restarts the nodes with their earlier stores, after calling `change_archive`.
async fn archive_without_import(cluster: &TestCluster, change_archive: impl FnOnce()) {
    let run_script = |script: &str, directory: &Path| {
        let status = std::process::Command::new("sh").args(["-c", script]).current_dir(directory).status();
        assert!(status.unwrap().success());
    };
    restart_nodes(cluster, |directory| run_script("cp -a store ../saved-store", directory)).await;
    archive_everything(cluster).await;
    cluster.nodes.stop().await.unwrap();
    change_archive();
    restart_nodes(cluster, |directory| run_script("rm -r store && mv ../saved-store store", directory)).await;
}

#[tokio::test]
async fn replicas_archive_their_copies_again_if_a_committed_object_is_missing() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    let incident = Incident::record(&cluster, &create_events("lidar")).await;
    archive_without_import(&cluster, || std::fs::remove_file(&find_files(&cluster, "/objects/")[0].1).unwrap()).await;
    archive_everything(&cluster).await;
    assert!(run_query(&cluster, &incident.selection).await["events"] == incident.events);
    erase_stores(&cluster).await;
    assert!(run_query(&cluster, &incident.selection).await["events"] == incident.events);
}

#[tokio::test]
async fn expiry_deletes_the_duplicate_of_a_second_primary_and_a_partial_upload() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    let incident = Incident::record(&cluster, &[create_events("lidar"), vec![json!({"type": "brake"})]].concat()).await;
    // The first entry appears only after a second pass has archived the same records.
    let (hidden_path, mut entry_path) = (cluster.get_path("hidden-entry"), PathBuf::new());
    archive_without_import(&cluster, || {
        entry_path = find_files(&cluster, "/catalog/").remove(0).1;
        std::fs::rename(&entry_path, &hidden_path).unwrap();
        std::fs::remove_file(&find_files(&cluster, "/mirror/")[0].1).unwrap();
        // A pass keeps its marker until it has committed.
        let object_path = find_files(&cluster, "/objects/").remove(0).1;
        std::fs::write(object_path.to_str().unwrap().replace("/objects/", "/uploads/") + "_0", "").unwrap();
    })
    .await;
    archive_everything(&cluster).await;
    std::fs::rename(hidden_path, &entry_path).unwrap();
    // What a kill during an upload to a directory leaves.
    let root = entry_path.ancestors().nth(3).unwrap();
    std::fs::copy(&find_files(&cluster, "/objects/")[0].1, root.join("objects/1/0000000000000007#1")).unwrap();
    std::fs::write(root.join("uploads/1/0000000000000007_0"), "").unwrap();
    let count_copies = || sum_file_bytes(&cluster, "/objects/") / (EVENT_COUNT * PAYLOAD_BYTES);
    cluster.run("archive run --all").await.assert_success();
    assert_eq!(count_copies(), 3, "the marker is new by the store's clock");

    advance_clocks(&cluster, 40).await;
    cluster.run("retention set --type lidar --max-age 30d").await.assert_success();
    for _ in 0..2 {
        cluster.run("retention apply").await.assert_success();
    }
    assert_eq!(count_copies(), 0);
    assert_eq!(find_files(&cluster, "/parity/").len(), find_files(&cluster, "/objects/").len());
    assert_eq!(run_job(&cluster, "retention apply", "written_objects").await, 0);
    let answer = run_query(&cluster, &format!("{} --type brake", incident.selection)).await;
    assert_eq!((list_types(&answer["events"]), &answer["incomplete"]), (vec!["brake".to_owned()], &json!([])));
}

#[tokio::test]
async fn upload_that_completes_after_its_failure_stops_no_recovery() {
    let Some(store) = Seaweed::start(false).await else { return };
    let ((proxy, url), bucket) = (FaultyProxy::start(&store).await, store.create_client());
    let cluster = start_with_robots(&store.format_settings(&url), &["cart"]).await;
    let incident = Incident::record(&cluster, &create_events("lidar")).await;
    proxy.set_fault(Some(Fault::LateUpload));
    cluster.run("archive run --all").await.assert_error(1, "504");
    proxy.set_fault(None);
    let (path, body) = proxy.late_uploads.lock().unwrap().pop_first().unwrap();
    bucket.put(&path.into(), body.into()).await.unwrap();
    archive_everything(&cluster).await;
    erase_stores(&cluster).await;
    assert!(run_query(&cluster, &incident.selection).await["events"] == incident.events);

    // Earlier releases deleted the marker at once.
    bucket.delete(&find_objects(&bucket, "/uploads/").await[0]).await.unwrap();
    assert!(cluster.run("scrub").await.assert_success().stdout.contains("marked as unused"));
    erase_stores(&cluster).await;
    assert!(cluster.run("scrub").await.assert_success().stdout.contains(" 0 damaged"));
}

#[tokio::test]
async fn retention_deletes_the_replaced_object_of_a_damaged_entry() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    let incident = Incident::record(&cluster, &create_events("lidar")).await;
    archive_everything(&cluster).await;
    let object = find_files(&cluster, "/objects/").remove(0).1;
    for (_, path) in [find_files(&cluster, "/catalog/"), find_files(&cluster, "/mirror/")].concat() {
        std::fs::write(path, "damaged").unwrap();
    }
    advance_clocks(&cluster, 2).await;
    cluster.run("retention set --type lidar --max-age 1d").await.assert_success();
    assert_eq!(run_job(&cluster, "retention apply", "redacted_events").await, EVENT_COUNT);
    assert!(!object.exists());
    erase_stores(&cluster).await;
    assert_eq!(list_reasons(&run_query(&cluster, &incident.selection).await), ["cart expired"]);
}
