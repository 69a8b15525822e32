//! The file that says which node has used a data directory, and since when. The identity file is kept elsewhere.

use std::io;
use std::path::Path;

use cbb_control_state::DiskOwner;
use cbb_format::NodeId;
use cbb_platform::{Platform, WorkClass};

const FILE_NAME: &str = "owner.json";

/// Returns the owner of `data_directory`. Earlier releases recorded none.
pub(super) async fn read_disk_owner(platform: &Platform, data_directory: &Path) -> Option<DiskOwner> {
    let (file_system, path) = (platform.file_system.clone(), data_directory.join(FILE_NAME));
    serde_json::from_slice(&platform.run_blocking(WorkClass::Disk, move || file_system.read_file(&path)).await.ok()?)
        .ok()
}

/// Records that `node` uses `data_directory`. Call it before the store is opened.
pub(crate) async fn claim_disk(platform: &Platform, data_directory: &Path, node: NodeId) {
    if read_disk_owner(platform, data_directory).await.is_some_and(|owner| owner.node == node) {
        return;
    }
    let (file_system, directory) = (platform.file_system.clone(), data_directory.to_owned());
    let now = platform.clock.get_wall_time();
    let write = move || -> io::Result<()> {
        let has_store = file_system.list_directory(&directory.join("store")).is_ok_and(|names| !names.is_empty());
        let owner = DiskOwner { node, since: if has_store { 0 } else { now } };
        file_system.create_directories(&directory)?;
        file_system.replace_file(&directory.join(FILE_NAME), &serde_json::to_vec(&owner)?)
    };
    if let Err(error) = platform.run_blocking(WorkClass::Disk, write).await {
        tracing::warn!(%error, "cannot record the owner of data_directory");
    }
}
