//! The archive in an S3 bucket.

use std::sync::atomic::Ordering;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};

use super::faulty_proxy::{Fault, FaultyProxy};
use super::seaweed::Seaweed;
use super::*;

pub async fn find_objects(bucket: &AmazonS3, pattern: &str) -> Vec<Path> {
    let mut paths: Vec<Path> = bucket.list(None).map_ok(|object| object.location).try_collect().await.unwrap();
    paths.retain(|path| path.as_ref().contains(pattern));
    paths
}

#[tokio::test]
async fn replicas_keep_their_copies_until_an_upload_is_read_back() {
    let Some(store) = Seaweed::start(false).await else { return };
    let (proxy, url) = FaultyProxy::start(&store).await;
    let cluster = start_with_robots(&store.format_settings(&url), &["cart"]).await;
    let incident = Incident::record(&cluster, &create_events("lidar")).await;
    for (fault, expected_message) in [
        (Fault::Outage, "503"),
        (Fault::PartialUpload, "cannot read back"),
        (Fault::WrongBytes, "differ from the upload"),
    ] {
        proxy.set_fault(Some(fault));
        cluster.run("archive run --all").await.assert_error(1, expected_message);
        assert!(sum_file_bytes(&cluster, ".data") > 3 * EVENT_COUNT * PAYLOAD_BYTES, "{fault:?}");
        let mut paths = find_objects(&store.create_client(), "cbb/").await;
        paths.retain(|path| !["/identity/", "/control/", "/audit/"].iter().any(|name| path.as_ref().contains(name)));
        // A node marks its position in the control state apart from any pass.
        paths.retain(|path| !path.as_ref().contains("/positions/"));
        assert_eq!(paths, [], "{fault:?}");
        incident.assert_unchanged(&cluster).await;
    }
    proxy.set_fault(Some(Fault::LostCommitReply));
    cluster.run("archive run --all").await.assert_error(1, "cannot upload catalog/");
    proxy.set_fault(None);
    cluster.run("archive run --all").await.assert_success();
    assert!(sum_file_bytes(&cluster, ".data") < EVENT_COUNT * PAYLOAD_BYTES);
    restart_nodes(&cluster, |_| ()).await;
    proxy.set_fault(Some(Fault::StalledRead));
    incident.assert_unchanged(&cluster).await;
    cluster.run("scrub").await.assert_success();
    assert_eq!(list_finding_kinds(&cluster).await, [""; 0]);
}

#[tokio::test]
async fn outage_is_reported_and_stops_neither_restarts_nor_recording() {
    let Some(store) = Seaweed::start(false).await else { return };
    let (proxy, url) = FaultyProxy::start(&store).await;
    let cluster =
        start_with_robots(&format!("[archive]\ninterval_s = 3\n{}", store.format_settings(&url)), &["cart"]).await;
    let old = Incident::record(&cluster, &create_events("old")).await;
    archive_everything(&cluster).await;
    Incident::record(&cluster, &[json!({"type": "hot"})]).await;
    proxy.set_fault(Some(Fault::Outage));
    restart_nodes(&cluster, |_| ()).await;

    let answer = run_query(&cluster, &old.selection).await;
    assert_eq!(list_reasons(&answer), ["cart replicas_unavailable"]);
    let start = Timestamp::now();
    record_with(&cluster, "cart", "", &[json!({"type": "new"})]).await;
    let new_selection = close_window(&cluster, start, &["cart"]).await;
    let answer = run_query(&cluster, &new_selection).await;
    assert_eq!((list_types(&answer["events"]), &answer["incomplete"]), (vec!["new".to_owned()], &json!([])));
    let has_problem = |status: &NodeStatus| status.problems.iter().any(|problem| problem.contains("archiving"));
    wait_for_all_nodes(&cluster, "the outage is a problem", has_problem).await;

    proxy.set_fault(None);
    wait_for_all_nodes(&cluster, "the problem is gone", |status| !has_problem(status)).await;
    // The old window's bundle passes it by the greatest delay, which on a fast machine reaches the runs of the outage.
    wait_until_logged(&cluster, &new_selection).await;
    old.assert_unchanged(&cluster).await;
    assert_eq!(list_finding_kinds(&cluster).await, [""; 0]);
}

#[tokio::test]
async fn catalogue_is_read_beyond_the_first_page_of_its_listing() {
    let Some(store) = Seaweed::start(false).await else { return };
    let ((proxy, url), bucket) = (FaultyProxy::start(&store).await, store.create_client());
    let cluster = start_with_robots(&store.format_settings(&url), &["cart"]).await;
    Incident::record(&cluster, &[json!({"type": "first"})]).await;
    archive_everything(&cluster).await;
    let path = find_objects(&bucket, "/catalog/").await.remove(0);
    let entry = bucket.get(&path).await.unwrap().bytes().await.unwrap();
    let second = Incident::record(&cluster, &[json!({"type": "second"})]).await;
    archive_everything(&cluster).await;

    // Copies of the first entry fill the page of 1,000 keys before the second one.
    let copy_entry = async |suffix: u32| {
        let copy_path = format!("{}-{suffix:016x}", path.as_ref().rsplit_once('-').unwrap().0);
        bucket.put(&copy_path.into(), entry.clone().into()).await.unwrap();
    };
    stream::iter(0..1000).for_each_concurrent(8, copy_entry).await;
    erase_stores(&cluster).await;
    assert!(proxy.continuation_count.load(Ordering::Relaxed) > 0);
    assert_eq!(run_query(&cluster, &second.selection).await["events"], second.events);

    // They also fill the first page of versions.
    store.enable_versioning().await;
    for path in find_objects(&bucket, "/000000000001-").await {
        bucket.delete(&path).await.unwrap();
    }
    erase_stores(&cluster).await;
    assert_eq!(run_query(&cluster, &second.selection).await["events"], second.events);
}

#[tokio::test]
async fn locked_and_encrypted_objects_survive_overwrites_and_deletions() {
    let Some(store) = Seaweed::start(true).await else { return };
    let (settings, bucket) = (store.format_settings(&store.endpoint), store.create_client());
    let cluster = start_with_robots(&format!("{NO_ARCHIVE}{settings}encrypt = true"), &["cart"]).await;
    let incident = Incident::record(&cluster, &create_events("lidar")).await;
    archive_everything(&cluster).await;
    let object = find_objects(&bucket, "/objects/").await.remove(0);
    let headers = store.send_request(&format!("/{object}"), &["--head"]).await.unwrap().to_lowercase();
    assert!(headers.contains("server-side-encryption: aes256") && headers.contains("lock-mode: compliance"));

    bucket.put(&object, "overwritten".into()).await.unwrap();
    for path in find_objects(&bucket, "cbb/").await {
        bucket.delete(&path).await.unwrap();
    }
    restart_nodes(&cluster, |_| ()).await;
    incident.assert_unchanged(&cluster).await;
    let report = cluster.run("scrub").await.assert_success().stdout;
    for prefix in ["identity/", "catalog/", "parity/", "objects/"] {
        assert!(report.contains(prefix) && !find_objects(&bucket, prefix).await.is_empty(), "{prefix}: {report}");
    }
    assert!(cluster.run("scrub").await.assert_success().stdout.contains(" 0 damaged"));
    erase_stores(&cluster).await;
    assert!(run_query(&cluster, &incident.selection).await["events"] == incident.events);

    advance_clocks(&cluster, 2).await;
    cluster.run("retention set --type lidar --max-age 1d").await.assert_success();
    assert_eq!(run_job(&cluster, "retention apply", "redacted_events").await, EVENT_COUNT);
    assert_eq!(list_reasons(&run_query(&cluster, &incident.selection).await), ["cart expired"]);
}

#[tokio::test]
async fn lost_version_is_restored_from_a_damaged_copy_with_another_version() {
    let Some(store) = Seaweed::start(false).await else { return };
    store.enable_versioning().await;
    let (cluster, bucket) =
        (start_with_robots(&store.format_settings(&store.endpoint), &["cart"]).await, store.create_client());
    let incident = Incident::record(&cluster, &create_events("lidar")).await;
    archive_everything(&cluster).await;
    let path = find_objects(&bucket, "/objects/").await.remove(0);
    let object = bucket.get(&path).await.unwrap();
    let (version, original) = (object.meta.version.clone().unwrap(), object.bytes().await.unwrap());
    let mut copy = original.to_vec();
    copy[original.len() / 2] ^= 1;
    bucket.put(&path, copy.into()).await.unwrap();
    store.send_request(&format!("/{path}?versionId={version}"), &["-X", "DELETE"]).await.unwrap();

    for _ in 0..2 {
        restart_nodes(&cluster, |_| ()).await;
        incident.assert_unchanged(&cluster).await;
        assert!(bucket.get(&path).await.unwrap().bytes().await.unwrap() == original);
    }
    cluster.run("scrub").await.assert_success();
}

/// Deletes or overwrites the only object, has `repair` run, and removes the old version as a lifecycle rule does.
async fn check_noncurrent_version(settings: &str, is_overwritten: bool, repair: impl AsyncFn(&TestCluster)) {
    let Some(store) = Seaweed::start(false).await else { return };
    store.enable_versioning().await;
    let (settings, bucket) = (format!("{settings}{}", store.format_settings(&store.endpoint)), store.create_client());
    let cluster = start_with_robots(&settings, &["cart"]).await;
    let incident = Incident::record(&cluster, &create_events("lidar")).await;
    archive_everything(&cluster).await;
    let path = find_objects(&bucket, "/objects/").await.remove(0);
    let version = bucket.head(&path).await.unwrap().version.unwrap();
    match is_overwritten {
        true => drop(bucket.put(&path, "overwritten".into()).await.unwrap()),
        false => bucket.delete(&path).await.unwrap(),
    }
    repair(&cluster).await;
    let has_finding = async || (list_finding_kinds(&cluster).await == ["storage_damage"]).then_some(());
    wait_until("the repair is a finding", has_finding).await;
    assert!(cluster.run("scrub").await.assert_success().stdout.contains(" 0 damaged"));
    store.send_request(&format!("/{path}?versionId={version}"), &["-X", "DELETE"]).await.unwrap();
    restart_nodes(&cluster, |_| ()).await;
    incident.assert_unchanged(&cluster).await;
}

#[tokio::test]
async fn scrub_makes_a_deleted_or_overwritten_object_current_again() {
    for is_overwritten in [false, true] {
        let scrub = async |cluster: &TestCluster| {
            assert!(cluster.run("scrub").await.assert_success().stdout.contains("1 damaged, 1 repaired"));
        };
        check_noncurrent_version("", is_overwritten, scrub).await;
    }
}

#[tokio::test]
async fn delete_marker_is_undone_without_a_scrub() {
    // The first search for deleted files follows a node's start.
    let restart = async |cluster: &TestCluster| restart_nodes(cluster, |_| ()).await;
    check_noncurrent_version("[archive]\ninterval_s = 3\n", false, restart).await;
}

#[tokio::test]
async fn archive_is_readable_in_a_store_that_refuses_its_version_ids() {
    let Some(store) = Seaweed::start(false).await else { return };
    store.enable_versioning().await;
    let (proxy, url) = FaultyProxy::start(&store).await;
    let cluster = start_with_robots(&store.format_settings(&url), &["cart"]).await;
    let incident = Incident::record(&cluster, &create_events("lidar")).await;
    archive_everything(&cluster).await;
    proxy.set_fault(Some(Fault::UnknownVersions));
    restart_nodes(&cluster, |_| ()).await;
    incident.assert_unchanged(&cluster).await;
    erase_stores(&cluster).await;
    assert!(run_query(&cluster, &incident.selection).await["events"] == incident.events);
    assert!(cluster.run("scrub").await.assert_success().stdout.contains(" 0 damaged"));
    assert_eq!(list_finding_kinds(&cluster).await, [""; 0]);
}

#[tokio::test]
async fn wrong_credentials_are_named_without_the_secret() {
    let Some(store) = Seaweed::start(false).await else { return };
    let settings = store.format_settings(&store.endpoint).replace("'recorder'", "'unknown'");
    let cluster = start_with_robots(&settings, &["cart"]).await;
    record_with(&cluster, "cart", "", &[json!({"type": "brake"})]).await;
    let output = cluster.run("archive run --all").await.assert_error(1, "InvalidAccessKeyId");
    assert!(!output.stderr.contains("secret-of-this-test"));
}

#[tokio::test]
async fn hung_store_is_reported_and_fails_commands() {
    let Some(store) = Seaweed::start(false).await else { return };
    let (proxy, url) = FaultyProxy::start(&store).await;
    let cluster = start_with_robots(&store.format_settings(&url), &["cart"]).await;
    record_with(&cluster, "cart", "", &[json!({"type": "brake"})]).await;
    archive_everything(&cluster).await;
    proxy.set_fault(Some(Fault::Hang));
    let (scrub, ()) = tokio::join!(cluster.run("scrub"), super::identity::wait_for_problem(&cluster, "no reply in"));
    scrub.assert_error(1, "no reply in");
    proxy.set_fault(None);
    super::identity::wait_until_healthy(&cluster).await;
}

#[tokio::test]
async fn every_node_exports_a_witnessed_hot_window_during_an_outage() {
    let Some(store) = Seaweed::start(false).await else { return };
    let (proxy, url) = FaultyProxy::start(&store).await;
    let cluster = start_with_robots(&store.format_settings(&url), &["cart", "gate"]).await;
    let _witness = crate::transparency::start_witness(&cluster, "insurer").await;
    // No export may cache the round with the roster's bytes.
    let advance_log = async || {
        for _ in 0..3 {
            record_with(&cluster, "cart", "", &[json!({"type": "step"})]).await;
            crate::transparency::wait_for_attestation(&cluster, "witnessed_size").await;
        }
    };
    advance_log().await;
    let read_log = |index| std::fs::read_to_string(cluster.nodes.get_node_log_path(index)).unwrap();
    let mut attempts = 0..20;
    // The outage must begin while archived entries are in no tree.
    while !(0..3).any(|index| read_log(index).contains("cannot read a stream for its shard tree")) {
        attempts.next().expect("each attempt logged its entries before the outage");
        proxy.set_fault(None);
        super::identity::wait_until_healthy(&cluster).await;
        record_with(&cluster, "cart", "", &[json!({"type": "step"})]).await;
        archive_everything(&cluster).await;
        proxy.set_fault(Some(Fault::Outage));
        // The gate's trees make the builder read the cart's entries too.
        for _ in 0..2 {
            let get_size = async || cluster.run("log status --format json").await.parse_json()["size"].as_u64();
            let size = get_size().await;
            record_with(&cluster, "gate", "", &[json!({"type": "step"})]).await;
            wait_until("the log grows", async || (get_size().await > size).then_some(())).await;
        }
    }
    advance_log().await;
    crate::investigation::wait_for_event_age(&cluster, "--robot cart --include-system", 6).await;
    advance_log().await;
    let start = Timestamp::now();
    record_with(&cluster, "cart", "", &[json!({"type": "collision"})]).await;
    let selection = close_window(&cluster, start, &["cart"]).await + " --robot cart";
    let path = cluster.get_path("cluster/client.toml");
    let config: toml::Table = std::fs::read_to_string(&path).unwrap().parse().unwrap();
    for endpoint in config["endpoints"].as_array().unwrap() {
        let mut config = config.clone();
        config["endpoints"] = vec![endpoint.clone()].into();
        std::fs::write(&path, config.to_string()).unwrap();
        assert!(is_logged(&export_and_verify(&cluster, &selection).await));
    }
}
