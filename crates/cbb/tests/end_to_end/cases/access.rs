//! Who may read and end cases, triggers and holds.

use super::*;

#[tokio::test]
async fn roles_sites_and_owners_limit_cases_triggers_and_holds() {
    let (cluster, start) = (start_with_robots("archive.directory = '../..'", &["cart"]).await, Timestamp::now());
    cluster.run("site create depot").await.assert_success();
    cluster.run("robot enroll lift --site depot --robot-dir lift").await.assert_success();
    for (user, grant) in [
        ("alice", "investigator --site plant"),
        ("bob", "investigator"),
        ("dora", "administrator --site depot"),
        ("otto", "operator"),
    ] {
        cluster.run(&format!("token create {user} --role {grant} --output {user}.toml")).await.assert_success();
    }
    let run_as = async |user: &str, command: &str| cluster.run(&format!("{command} --config {user}.toml")).await;
    let selection = close_window(&cluster, start, &["cart"]).await;
    run_as("alice", &format!("case create claim {selection}")).await.assert_success();
    run_as("alice", &format!("hold create audit {selection}")).await.assert_success();
    run_as("bob", &format!("case create fleet-wide {selection}")).await.assert_success();
    run_as("alice", "trigger create crash --type collision").await.assert_success();
    run_as("alice", "trigger create other --type collision --site depot").await.assert_error(1, "no access");

    let foreign_event = record_event(&cluster, "lift", json!({"type": "collision"})).await;
    wait_for_match(&cluster, &record_event(&cluster, "cart", json!({"type": "collision"})).await).await;
    assert!(list_cases(&cluster, "").await.iter().all(|case| case["site"] == "plant"));
    let foreign_pin = format!("case pin claim lift:{}", foreign_event["sequence"]);
    run_as("bob", &foreign_pin).await.assert_error(2, "is not of site");

    let ends = ["case close claim", "hold release audit", "trigger delete crash"];
    for command in ["case show claim", "case note claim text", "case export claim -o out"].iter().chain(&ends) {
        run_as("otto", command).await.assert_error(1, "lacks permission");
        assert!(!run_as("dora", command).await.assert_error(1, "no access").stderr.contains("plant"));
    }
    for command in ["case list", "trigger list"] {
        run_as("otto", command).await.assert_error(1, "lacks permission");
        assert_eq!(run_as("dora", command).await.assert_success().stdout.lines().count(), 1);
    }
    for command in ends {
        run_as("bob", command).await.assert_error(1, "is not the owner");
    }
    run_as("bob", "case note claim shared").await.assert_success();

    wait_for_case(&cluster, "the bundle is saved", |case| case["name"] == "fleet-wide" && case["bundle_saved"] == true)
        .await;
    run_as("alice", "case export fleet-wide --saved -o out").await.assert_error(1, "other sites");
    run_as("alice", "case export fleet-wide -o out").await.assert_success();
    for command in ends {
        run_as("alice", command).await.assert_success();
    }
    cluster.run("case close fleet-wide").await.assert_success();

    let create_trigger = "trigger create page --type collision --webhook https://pager.invalid/secret-path";
    run_as("alice", create_trigger).await.assert_error(1, "allow-webhook https://pager.invalid`");
    run_as("dora", create_trigger).await.assert_error(1, "not allowed");
    run_as("dora", "trigger allow-webhook https://pager.invalid").await.assert_error(1, "restricted to sites");
    cluster.run("trigger allow-webhook https://pager.invalid/path").await.assert_error(2, "scheme, host and port");
    cluster.run("trigger allow-webhook https://PAGER.invalid:443/").await.assert_success();
    run_as("alice", &create_trigger.replace("invalid/", "invalid:444/")).await.assert_error(1, "not allowed");
    run_as("alice", create_trigger).await.assert_success();

    let audit = cluster.run("audit --format json").await.parse_json();
    let entries = audit["entries"].as_array().unwrap();
    for action in ["case.create", "case.open", "case.save", "case.export", "case.note", "case.close", "trigger.delete"]
    {
        assert!(entries.iter().any(|entry| entry["action"] == action && entry["site"] == "plant"), "{action}");
    }
    let triggers = cluster.run("trigger list --format json").await.parse_json();
    assert!(![audit, triggers].iter().any(|document| document.to_string().contains("secret-path")));
}
