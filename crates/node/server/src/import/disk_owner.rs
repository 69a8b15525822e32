//! The file that says which node has used a data directory, and since when. The identity file is kept elsewhere.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Weak;
use std::time::Duration;

use cbb_control_state::{Command, ControlState, DiskOwner, ImportCommand};
use cbb_format::NodeId;
use cbb_platform::{Platform, WorkClass};
use futures::FutureExt;

use super::disk_generation::{advance_generation, advance_generations, is_disk_rolled_back};
use crate::Node;
use crate::audit::{AUDIT_DIRECTORY_NAME, rank_members};
use crate::config::NodeConfig;

const FILE_NAME: &str = "owner.json";
/// In release 0.1.0, two peers observed each node, and each peer listed its observed nodes in this file.
const GENERATION_FILE_NAME: &str = "generation";
const OBSERVER_COUNT: usize = 2;
const REPORT_INTERVAL: Duration = Duration::from_millis(200);

/// Returns the owner of `data_directory`. Earlier releases recorded none.
pub(super) async fn read_disk_owner(platform: &Platform, data_directory: &Path) -> Option<DiskOwner> {
    let (file_system, path) = (platform.file_system.clone(), data_directory.join(FILE_NAME));
    serde_json::from_slice(&platform.run_blocking(WorkClass::Disk, move || file_system.read_file(&path)).await.ok()?)
        .ok()
}

/// Returns the only node of `state` that can have listed `observed_nodes` in release 0.1.0.
fn find_observer(state: &ControlState, observed_nodes: &BTreeSet<NodeId>) -> Option<NodeId> {
    let is_observer = |observer: NodeId, node: NodeId| {
        let replica_nodes = rank_members(state, cbb_crypto::sha256(&[&node.0.to_le_bytes()]), node);
        replica_nodes.into_iter().filter(|holder| *holder != node).take(OBSERVER_COUNT).any(|holder| holder == observer)
    };
    let members = || state.nodes.iter_members().map(|node| node.id);
    let mut candidates = Vec::new();
    for candidate in members().filter(|node| !observed_nodes.contains(node)) {
        let expected_nodes = BTreeSet::from_iter(members().filter(|node| is_observer(candidate, *node)));
        // The file also keeps the nodes that were observed before a change of the members.
        candidates.extend(expected_nodes.is_subset(observed_nodes).then_some((expected_nodes.len(), candidate)));
    }
    let (max_count, observer) = *candidates.iter().max()?;
    (candidates.iter().filter(|(count, _)| *count == max_count).count() == 1).then_some(observer)
}

/// Returns the owner of a `data_directory` of release 0.1.0, which has `states`, if its files identify one node.
pub(super) async fn infer_disk_owner(
    platform: &Platform,
    data_directory: &Path,
    states: &[&ControlState],
) -> Option<DiskOwner> {
    let file_system = platform.file_system.clone();
    let path = data_directory.join(AUDIT_DIRECTORY_NAME).join(GENERATION_FILE_NAME);
    let bytes = platform.run_blocking(WorkClass::Disk, move || file_system.read_file(&path)).await.ok()?;
    let (_, generations): (u64, Vec<(NodeId, u64)>) = serde_json::from_slice(&bytes).ok()?;
    let state = states.iter().max_by_key(|state| state.version)?;
    let node = find_observer(state, &generations.into_iter().map(|(node, _)| node).collect())?;
    Some(DiskOwner { node, since: 0 })
}

/// Records that `node` uses the data directory of `config`, and returns since when, or 0 if that is unknown. An earlier
/// image of the directory counts as a new disk, since it lacks what the node has acknowledged later. Call this before the
/// store is opened.
pub(crate) async fn claim_disk(platform: &Platform, config: &NodeConfig, node: NodeId) -> i64 {
    let known_owner = read_disk_owner(platform, &config.data_directory).await.filter(|owner| owner.node == node);
    let since = match known_owner {
        Some(owner) if !is_disk_rolled_back(platform, config, owner).await => owner.since,
        _ => write_new_owner(platform, &config.data_directory, node, known_owner).await,
    };
    if let Err(error) = advance_generation(platform, config, DiskOwner { node, since }).await {
        tracing::warn!(%error, "cannot record the generation of data_directory, so its rollback may not be detected");
    }
    since
}

/// Returns the `since` of the new owner. `rolled_back` is the owner that an earlier image of the directory has.
async fn write_new_owner(
    platform: &Platform,
    data_directory: &Path,
    node: NodeId,
    rolled_back: Option<DiskOwner>,
) -> i64 {
    if rolled_back.is_some() {
        tracing::warn!("data_directory is an earlier image, so it counts as a new disk");
    }
    let (file_system, directory) = (platform.file_system.clone(), data_directory.to_owned());
    let now = platform.clock.get_wall_time();
    let write = move || -> io::Result<i64> {
        let has_store = file_system.list_directory(&directory.join("store")).is_ok_and(|names| !names.is_empty());
        let since = rolled_back.map_or(if has_store { 0 } else { now }, |owner| now.max(owner.since + 1));
        let owner = DiskOwner { node, since };
        file_system.create_directories(&directory)?;
        file_system.replace_file(&directory.join(FILE_NAME), &serde_json::to_vec(&owner)?)?;
        Ok(owner.since)
    };
    let result = platform.run_blocking(WorkClass::Disk, write).await;
    result.inspect_err(|error| tracing::warn!(%error, "cannot record the owner of data_directory")).unwrap_or(0)
}

/// Commits what the control state lacks about the disk of `owner`. Returns true once it lacks nothing.
async fn report_disk_state(node: &Node, owner: DiskOwner) -> Result<bool, cbb_consensus::ControlError> {
    node.control.confirm_version().await?;
    let state = node.control.get_state();
    let command = match state.imports.get_disk(node.id).filter(|disk| disk.since == owner.since) {
        None => ImportCommand::ReportDisk(owner),
        Some(disk) if !disk.is_recovering => return Ok(true),
        Some(_) => {
            if !state.shards.iter_node(node.id).all(|shard| node.replica.is_up_to_date(shard.id)) {
                return Ok(false);
            }
            ImportCommand::FinishDiskRecovery(owner)
        }
    };
    node.control.propose(Command::Import(command)).await.map(|_| false)
}

/// Tells the control state when the node has a new disk, and when that has been refilled. Also advances its generation.
pub(crate) async fn report_own_disk(node: Weak<Node>) -> Option<()> {
    let (platform, directory) =
        node.upgrade().map(|node| (node.platform.clone(), node.config.data_directory.clone()))?;
    let owner = read_disk_owner(&platform, &directory).await?;
    node.upgrade()?.tasks.spawn(advance_generations(node.clone(), owner).map(drop));
    while !report_disk_state(&*node.upgrade()?, owner).await.unwrap_or(false) {
        tokio::time::sleep(REPORT_INTERVAL).await;
    }
    Some(())
}
