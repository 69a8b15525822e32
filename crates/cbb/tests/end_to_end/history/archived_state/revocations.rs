//! Credentials whose revocation a rollback has undone.

use super::gaps::import_old_directories;
use super::*;
use crate::history::identity::wait_for_problem;

async fn create_administrator(cluster: &TestCluster, name: &str, options: &str) -> crate::harness::Output {
    cluster.run(&format!("token create {name} --role administrator --output {name}.toml {options}")).await
}

/// Revokes the administrator `former` after a snapshot of the data directories.
async fn revoke_administrator_after_snapshot(cluster: &TestCluster) {
    create_administrator(cluster, "former", "").await.assert_success();
    save_data_directories(cluster).await;
    let tokens = cluster.run("token list --format json").await.parse_json()["tokens"].take();
    let token = tokens.as_array().unwrap().iter().find(|token| token["name"] == "former").unwrap();
    cluster.run(&format!("token revoke {}", token["id"].as_str().unwrap())).await.assert_success();
}

/// Returns once the archive has a copy of the present control state.
async fn wait_for_archived_state(cluster: &TestCluster) {
    cluster.run("archive run --all").await.assert_success();
    cluster.run("scrub").await.assert_success();
}

#[tokio::test]
async fn archived_revocations_and_holds_apply_before_an_import() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    revoke_administrator_after_snapshot(&cluster).await;
    cluster.run("robot revoke cart --reason stolen").await.assert_success();
    let selection = crate::robot_session::select_since(Timestamp::now());
    cluster.run(&format!("hold create claim {selection}")).await.assert_success();
    wait_for_archived_state(&cluster).await;
    restart_nodes(&cluster, swap_with_old_directory).await;

    for command_line in [&format!("query {selection}"), "backup --output stolen"] {
        cluster.run(&format!("{command_line} --config former.toml")).await.assert_error(1, "revoked");
    }
    create_administrator(&cluster, "derived", "--config former.toml").await.assert_error(1, "revoked");
    wait_for_problem(&cluster, "rolled back").await;
    let has_hold = async || cluster.run("hold list").await.stdout.contains("claim").then_some(());
    wait_until("the hold is listed", has_hold).await;
    assert!(cluster.run("robot list").await.assert_success().stdout.contains("revoked"));
    cluster.run("backup --output backup").await.assert_success();
}

#[tokio::test]
async fn node_without_a_majority_refuses_a_token_that_only_the_archive_has_revoked() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &[]).await;
    revoke_administrator_after_snapshot(&cluster).await;
    wait_for_archived_state(&cluster).await;
    cluster.nodes.stop().await.unwrap();
    swap_with_old_directory(cluster.nodes.get_node_data_directory(0));
    cluster.nodes.start_node(0).await.unwrap();
    cluster.run("token list --config former.toml").await.assert_error(1, "revoked");
}

#[tokio::test]
async fn administrator_gets_no_keys_and_no_lasting_token_while_the_archive_is_unread() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    revoke_administrator_after_snapshot(&cluster).await;
    wait_for_archived_state(&cluster).await;
    let directory = list_state_copies(&cluster)[0].parent().unwrap().parent().unwrap().to_owned();
    let hidden_directory = directory.with_extension("hidden");
    cluster.nodes.stop().await.unwrap();
    std::fs::rename(&directory, &hidden_directory).unwrap();
    std::fs::write(&directory, "").unwrap();
    restart_nodes(&cluster, swap_with_old_directory).await;

    cluster.run("backup --output stolen --config former.toml").await.assert_error(1, "no node has read the archive");
    cluster.run("backup --output backup --as-node cluster/node-1/node.toml").await.assert_error(3, "may be missing");
    create_administrator(&cluster, "derived", "--config former.toml").await.assert_success();
    create_administrator(&cluster, "second", "--config derived.toml").await.assert_success();
    std::fs::remove_file(&directory).unwrap();
    std::fs::rename(&hidden_directory, &directory).unwrap();

    let is_refused =
        async || cluster.run("token list --config second.toml").await.stderr.contains("revoked").then_some(());
    wait_until("the derived tokens are revoked", is_refused).await;
    cluster.run("token list --config derived.toml").await.assert_error(1, "revoked");
}

#[tokio::test]
async fn import_revokes_the_tokens_that_a_revoked_administrator_has_created() {
    let cluster = start_with_robots(NO_ARCHIVE, &[]).await;
    revoke_administrator_after_snapshot(&cluster).await;
    restart_nodes(&cluster, swap_with_old_directory).await;
    create_administrator(&cluster, "derived", "--config former.toml").await.assert_success();
    import_old_directories(&cluster).await;
    cluster.run("token list --config derived.toml").await.assert_error(1, "revoked");
}

#[tokio::test]
async fn archived_removal_refuses_the_key_of_its_node_and_returns_its_certificate_authority() {
    let cluster = TestCluster::start_with(4, DIRECTORY_ARCHIVE).await;
    cluster.nodes.stop().await.unwrap();
    let directories = [0, 1, 2, 3].map(|index| cluster.nodes.get_node_data_directory(index));
    directories.iter().for_each(|directory| copy_files(directory, &directory.with_extension("old")));
    cluster.run("cluster start --data-dir cluster").await.assert_success();
    for command_line in ["node drain node-4", "node remove node-4", "discover --output later.toml"] {
        cluster.run(command_line).await.assert_success();
    }
    wait_for_archived_state(&cluster).await;
    cluster.nodes.stop().await.unwrap();
    directories.into_iter().for_each(swap_with_old_directory);
    futures::future::try_join_all((0..4).map(|index| cluster.nodes.start_node(index))).await.unwrap();
    wait_for_problem(&cluster, "rolled back").await;

    let identity = cbb_server::NodeIdentity::load(&cluster.nodes.get_node_config(3).identity_file).unwrap();
    let token =
        Some(cbb_server::credentials::create_node_credential(&identity, Timestamp::now().as_nanosecond() as i64));
    let config = cbb_api::ClientConfig::load(&cluster.get_path("cluster/client.toml")).unwrap();
    let client = cbb_api::Client::new(&cbb_api::ClientConfig { token, ..config }).unwrap().with_single_endpoint(0);
    let error = client.fetch_bytes(&cbb_api::Request::get("/v1/backup")).await.map(drop).unwrap_err();
    assert!(error.to_string().contains("node-4 has been removed"), "{error}");
    // The file trusts only the authority of the removal and has no token, so a node that it trusts answers with this error.
    let is_trusted =
        async || cluster.run("status --config later.toml").await.stderr.contains("no credential").then_some(());
    wait_until("the later client trusts the nodes", is_trusted).await;
    create_administrator(&cluster, "rescue", "--as-node cluster/node-1/node.toml").await.assert_success();
}

#[tokio::test]
#[should_panic(expected = "the revoked token has taken a backup")]
async fn known_issue_revoked_administrator_gets_no_backup_after_a_rollback_without_an_archive() {
    let cluster = start_with_robots(NO_ARCHIVE, &[]).await;
    revoke_administrator_after_snapshot(&cluster).await;
    restart_nodes(&cluster, swap_with_old_directory).await;
    cluster.run("backup --output stolen --config former.toml").await;
    assert!(!cluster.get_path("stolen").exists(), "the revoked token has taken a backup");
}

#[tokio::test]
#[should_panic(expected = "the removed node's state decrypts a later copy")]
async fn known_issue_disk_of_a_removed_node_decrypts_no_later_control_state() {
    let cluster = TestCluster::start_with(4, DIRECTORY_ARCHIVE).await;
    wait_for_archived_state(&cluster).await;
    // A backup has nothing that each node's disk lacks.
    cluster.run("backup --output backup").await.assert_success();
    for command_line in ["node drain node-4", "node remove node-4", "site create depot"] {
        cluster.run(command_line).await.assert_success();
    }
    wait_for_archived_state(&cluster).await;
    let bytes = std::fs::read(cluster.get_path("backup")).unwrap();
    let mut backup = cbb_server::operations::backup::Backup::decode(&bytes).unwrap();
    backup.update_from_archive(&cbb_platform::Platform::system(), cluster.nodes.get_node_config(3)).await.unwrap();
    assert!(backup.state.sites.get_by_name("depot").is_none(), "the removed node's state decrypts a later copy");
}
