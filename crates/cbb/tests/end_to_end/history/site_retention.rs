//! The retention rules of single sites.

use super::*;
use crate::robot_session::list_events;

#[tokio::test]
async fn event_follows_the_rules_of_the_site_in_which_it_was_recorded() {
    let (cluster, start) = (start_with_robots(DIRECTORY_ARCHIVE, &["cart", "door"]).await, Timestamp::now());
    cluster.run("site create depot").await.assert_success();
    cluster.run("robot enroll lift --site depot --robot-dir lift").await.assert_success();
    let events = [json!({"type": "camera", "payload": "frame"}), json!({"type": "brake", "payload": "hard"})];
    let separate_records = async || {
        record_with(&cluster, "cart", "", &[]).await;
        crate::investigation::wait_for_event_age(&cluster, "--robot door --include-system", 2).await;
        record_with(&cluster, "cart", "", &[]).await;
    };
    for robot in ["cart", "lift", "door"] {
        record_with(&cluster, robot, "", &events).await;
    }
    separate_records().await;
    cluster.run("robot move cart --site depot").await.assert_success();
    record_with(&cluster, "door", "", &[]).await;
    separate_records().await;
    record_with(&cluster, "cart", "", &events).await;
    let end = Timestamp::now();
    let list_payloads = async |site: &str| {
        let answer = run_query(&cluster, &format!("--site {site} --from {start} --to {end}")).await;
        let events = list_events(&answer).into_iter().filter(|event| event["payload_base64"].is_string());
        let mut names =
            Vec::from_iter(events.map(|event| format!("{} {}", event["robot"], event["type"]).replace('"', "")));
        names.sort();
        names
    };
    advance_clocks(&cluster, 40).await;

    for dry_run in ["--dry-run", ""] {
        cluster
            .run(&format!("retention set --site dock --type camera --max-age 1d {dry_run}"))
            .await
            .assert_error(2, "dock");
        cluster
            .run(&format!("retention set --site depot --type camra --max-age 1d {dry_run}"))
            .await
            .assert_error(2, "camra");
    }
    let rule = "retention set --site plant --type camera --max-age 30d";
    assert_eq!(run_job(&cluster, &format!("{rule} --dry-run"), "redacted_events").await, 2);
    assert!(cluster.run(rule).await.assert_success().stdout.contains("The latest changes delete nothing before"));
    cluster.run("retention set --site depot --type brake --max-age 1y").await.assert_success();
    cluster.run("retention set --type brake --max-age 30d").await.assert_success();
    cluster.run("retention apply").await.assert_success();
    assert_eq!(list_payloads("plant").await, [""; 0]);
    assert_eq!(list_payloads("depot").await, ["cart brake", "cart camera", "lift brake", "lift camera"]);

    let policy = cluster.run("retention remove --site depot --type brake --format json").await.parse_json();
    let expected = json!({"type_max_age_seconds": {"camera": 30 * 86_400}, "default_max_age_seconds": null});
    assert_eq!(policy["sites"], json!({"plant": expected}));
    cluster.run("retention apply").await.assert_success();
    assert_eq!(list_payloads("depot").await, ["cart camera", "lift camera"]);
}

#[tokio::test]
async fn rule_of_the_earlier_site_keeps_the_source_list_of_a_boot_that_spans_a_move() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    cluster.run("site create depot").await.assert_success();
    // The list of the first boot is in a leaf with the genesis entry, whose headers stay.
    record_with(&cluster, "cart", "", &[]).await;
    wait_until_logged(&cluster, &close_window(&cluster, Timestamp::now(), &["cart"]).await).await;
    let mut agent = crate::robot_session::RunningAgent::start(&cluster, "cart", "");
    // Retention keeps the headers within seconds of the move.
    let mut record_for = async |duration_s: i64| {
        let end = Timestamp::now() + jiff::SignedDuration::from_secs(duration_s);
        while Timestamp::now() < end {
            agent.save_event(json!({"type": "tick"})).await;
        }
    };
    record_for(8).await;
    cluster.run("robot move cart --site depot").await.assert_success();
    record_for(4).await;
    let start = Timestamp::now();
    record_for(1).await;
    let selection = format!("--site depot --from {start} --to {}", Timestamp::now());
    agent.finish().await;
    let expected = wait_until("the window is covered", async || {
        record_with(&cluster, "cart", "", &[]).await;
        let mut answer = run_query(&cluster, &selection).await;
        (answer["covered"] == json!(["cart"])).then(|| answer["sources"].take())
    })
    .await;
    assert!(expected["cart"][0].is_object(), "{expected}");
    advance_clocks(&cluster, 2).await;
    cluster.run("retention set --site plant --other-types --max-age 1d").await.assert_success();
    assert!(run_job(&cluster, "retention apply", "deleted_entries").await > 0);
    assert_eq!(run_query(&cluster, &selection).await["sources"], expected);
}
