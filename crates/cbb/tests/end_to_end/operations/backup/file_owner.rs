//! The owner of the files that a restore writes.

use std::os::unix::fs::MetadataExt;

use super::*;

const NOBODY: u32 = 65534;

#[tokio::test]
async fn restore_writes_files_of_the_user_who_owns_the_data_directory() {
    let cluster = TestCluster::start().await;
    cluster.run("backup --output backup").await.assert_success();
    cluster.nodes.stop().await.unwrap();
    destroy_node(&cluster, 0).await;
    std::fs::create_dir(cluster.nodes.get_node_data_directory(0)).unwrap();
    let list_paths =
        || walkdir::WalkDir::new(cluster.get_path("cluster")).into_iter().map(|entry| entry.unwrap().into_path());
    // Only root can give files away, and only root's restore could write them under another owner.
    let own_id = rustix::process::geteuid().as_raw();
    let expected_owner = if own_id == 0 { NOBODY } else { own_id };
    std::fs::set_permissions(cluster.get_path(""), std::fs::Permissions::from_mode(0o755)).unwrap();
    list_paths().for_each(|path| std::os::unix::fs::lchown(path, Some(expected_owner), None).unwrap());

    restore_directories(&cluster, 0).await;
    assert!(cluster.nodes.get_node_config(0).identity_file.exists());
    let foreign_paths = list_paths().filter(|path| path.symlink_metadata().unwrap().uid() != expected_owner);
    assert_eq!(Vec::from_iter(foreign_paths), Vec::<std::path::PathBuf>::new());
}
