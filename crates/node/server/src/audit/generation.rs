//! A counter in the data directory. Peers observe it, and so can tell a starting node that its directory is old.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use cbb_format::NodeId;
use cbb_platform::{Platform, WorkClass};
use parking_lot::Mutex;

const FILE_NAME: &str = "generation";
const INCREMENT_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) struct DiskGeneration {
    platform: Platform,
    directory: PathBuf,
    durable_value: AtomicU64,
    /// The last values of the observed nodes. They are saved with the counter.
    peer_values: Mutex<BTreeMap<NodeId, u64>>,
}

impl DiskGeneration {
    /// Reads the counter in `directory`. It is 0, and so older than any other, if its file is missing or unreadable.
    pub(crate) async fn open(platform: Platform, directory: PathBuf) -> Arc<Self> {
        let (file_system, path) = (platform.file_system.clone(), directory.join(FILE_NAME));
        let read = move || serde_json::from_slice(&file_system.read_file(&path).ok()?).ok();
        let (value, peer_values): (u64, Vec<(NodeId, u64)>) =
            platform.run_blocking(WorkClass::Disk, read).await.unwrap_or_default();
        let peer_values = Mutex::new(peer_values.into_iter().collect());
        Arc::new(Self { platform, directory, durable_value: value.into(), peer_values })
    }

    pub(super) fn get_peer_value(&self, node: NodeId) -> u64 {
        self.peer_values.lock().get(&node).copied().unwrap_or(0)
    }

    pub(super) fn note_peer_value(&self, node: NodeId, value: u64) {
        self.peer_values.lock().insert(node, value);
    }

    pub(super) fn get_value(&self) -> u64 {
        self.durable_value.load(Ordering::Relaxed)
    }

    pub(super) async fn increment_periodically(&self) {
        loop {
            let (file_system, directory) = (self.platform.file_system.clone(), self.directory.clone());
            let value = self.get_value().saturating_add(1);
            let contents = (value, Vec::from_iter(self.peer_values.lock().clone()));
            let write = move || {
                file_system.create_directories(&directory)?;
                file_system.replace_file(&directory.join(FILE_NAME), &serde_json::to_vec(&contents)?)
            };
            if self.platform.run_blocking(WorkClass::Disk, write).await.is_ok() {
                self.durable_value.store(value, Ordering::Relaxed);
            }
            tokio::time::sleep(INCREMENT_INTERVAL).await;
        }
    }
}
