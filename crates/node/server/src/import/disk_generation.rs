//! Detects that a data directory has returned to an earlier image.
//!
//! The directory has a counter, its generation. A file beside the identity file gets each value after the directory does,
//! so a directory with a lower value is an image from before that write.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Weak;
use std::time::Duration;

use cbb_control_state::DiskOwner;
use cbb_platform::{FileSystem, Platform, WorkClass};
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use crate::Node;
use crate::config::NodeConfig;

/// The interval while a member is down. The events that the node acknowledges then can have only one other copy.
const DEGRADED_INTERVAL: Duration = Duration::from_millis(500);
const HEALTHY_INTERVAL: Duration = Duration::from_secs(60);
/// Beyond this many disks, the generation of the oldest is forgotten.
const MAX_DISK_COUNT: usize = 16;

/// The last generation of each disk of the node, by [`DiskOwner::since`].
type KnownGenerations = BTreeMap<i64, u64>;

/// Returns the path of the directory's generation, and that of the [`KnownGenerations`].
fn get_paths(config: &NodeConfig) -> (PathBuf, PathBuf) {
    (config.data_directory.join("generation.json"), config.identity_file.with_added_extension("disks"))
}

/// Returns the default value if the file is missing or damaged. It blocks.
fn read_json<T: DeserializeOwned + Default>(file_system: &dyn FileSystem, path: &Path) -> T {
    file_system.read_file(path).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok()).unwrap_or_default()
}

/// Whether the disk of `owner` has had a later generation than the data directory has now.
pub(super) async fn is_disk_rolled_back(platform: &Platform, config: &NodeConfig, owner: DiskOwner) -> bool {
    let (file_system, (own_path, known_path)) = (platform.file_system.clone(), get_paths(config));
    let compare = move || {
        let known: KnownGenerations = read_json(&*file_system, &known_path);
        known.get(&owner.since).is_some_and(|known| read_json::<u64>(&*file_system, &own_path) < *known)
    };
    platform.run_blocking(WorkClass::Disk, compare).await
}

/// Makes every existing image of the data directory detectable.
pub(super) async fn advance_generation(platform: &Platform, config: &NodeConfig, owner: DiskOwner) -> io::Result<()> {
    let (file_system, (own_path, known_path)) = (platform.file_system.clone(), get_paths(config));
    let write = move || {
        let mut known: KnownGenerations = read_json(&*file_system, &known_path);
        let generation = read_json::<u64>(&*file_system, &own_path).max(known.remove(&owner.since).unwrap_or(0)) + 1;
        file_system.replace_file(&own_path, &serde_json::to_vec(&generation)?)?;
        if known.len() >= MAX_DISK_COUNT {
            known.pop_first();
        }
        known.insert(owner.since, generation);
        file_system.replace_file(&known_path, &serde_json::to_vec(&known)?)
    };
    platform.run_blocking(WorkClass::Disk, write).await
}

/// Advances the generation for as long as `node` runs.
pub(super) async fn advance_generations(node: Weak<Node>, owner: DiskOwner) -> Option<()> {
    let mut advanced_at = Instant::now();
    loop {
        tokio::time::sleep(DEGRADED_INTERVAL).await;
        let node = node.upgrade()?;
        let state = node.control.get_state();
        let mut members = state.nodes.iter_members().filter(|member| !member.status.is_gone());
        if advanced_at.elapsed() >= HEALTHY_INTERVAL || members.any(|member| !node.control.is_node_live(member.id)) {
            let (platform, config) = (node.platform.clone(), node.config.clone());
            // A disk that hangs must not keep the node alive.
            drop(node);
            if let Err(error) = advance_generation(&platform, &config, owner).await {
                tracing::debug!(%error, "cannot record the generation of data_directory");
            }
            advanced_at = Instant::now();
        }
    }
}
