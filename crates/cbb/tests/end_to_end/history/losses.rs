//! An archive object of which no copy is left.

use super::formats::copy_files;
use super::*;

#[tokio::test]
async fn destroyed_object_is_recorder_loss_until_its_file_returns() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    let earlier = Incident::record(&cluster, &[json!({"type": "start"})]).await;
    archive_everything(&cluster).await;
    let earlier_files = find_files(&cluster, "/objects/");
    let incident = Incident::record(&cluster, &create_events("lidar")).await;
    archive_everything(&cluster).await;
    let (_, path) = find_files(&cluster, "/objects/").into_iter().find(|it| !earlier_files.contains(it)).unwrap();
    let hidden_path = cluster.get_path("hidden-object");
    restart_nodes(&cluster, |_| drop(std::fs::rename(&path, &hidden_path))).await;
    assert_eq!(cluster.run("scrub").await.status, 1);
    assert!(list_finding_kinds(&cluster).await.contains(&"recorder_loss".to_owned()));

    for is_erased in [false, true] {
        if is_erased {
            erase_stores(&cluster).await;
        }
        let is_lost = async || {
            (list_reasons(&run_query(&cluster, &incident.selection).await) == ["cart recorder_loss"]).then_some(())
        };
        wait_until("the span is lost", is_lost).await;
        assert!(run_query(&cluster, &earlier.selection).await["events"] == earlier.events);
    }
    std::fs::rename(hidden_path, path).unwrap();
    cluster.run("scrub").await.assert_success();
    let answer = run_query(&cluster, &incident.selection).await;
    assert_eq!((list_types(&answer["events"]), &answer["incomplete"]), (list_types(&incident.events), &json!([])));
}

#[tokio::test]
async fn robot_uploads_its_copy_of_a_destroyed_object() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    let start = Timestamp::now();
    record_with(&cluster, "cart", "--offline", &create_events("resent")).await;
    copy_files(&cluster.get_path("cart"), &cluster.get_path("image"));
    cluster.run("robot salvage image").await.assert_success();
    archive_everything(&cluster).await;
    let remove_objects = |_: &Path| {
        find_files(&cluster, "/objects/").iter().for_each(|(_, path)| std::fs::remove_file(path).unwrap());
    };
    restart_nodes(&cluster, remove_objects).await;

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
