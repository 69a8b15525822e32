//! A counter in the data directory. Peers observe it, and so can tell a starting node that its directory is old.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use cbb_platform::{Platform, WorkClass};

const FILE_NAME: &str = "generation";
const INCREMENT_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) struct DiskGeneration {
    platform: Platform,
    directory: PathBuf,
    durable_value: AtomicU64,
}

impl DiskGeneration {
    /// Reads the counter in `directory`. It is 0, and so older than any other, if its file is missing or unreadable.
    pub(crate) async fn open(platform: Platform, directory: PathBuf) -> Arc<Self> {
        let (file_system, path) = (platform.file_system.clone(), directory.join(FILE_NAME));
        let read = move || serde_json::from_slice(&file_system.read_file(&path).ok()?).ok();
        let value: Option<u64> = platform.run_blocking(WorkClass::Disk, read).await;
        Arc::new(Self { platform, directory, durable_value: value.unwrap_or(0).into() })
    }

    pub(super) fn get_value(&self) -> u64 {
        self.durable_value.load(Ordering::Relaxed)
    }

    pub(super) async fn increment_periodically(&self) {
        loop {
            let (file_system, directory) = (self.platform.file_system.clone(), self.directory.clone());
            let value = self.get_value().saturating_add(1);
            let write = move || {
                file_system.create_directories(&directory)?;
                file_system.replace_file(&directory.join(FILE_NAME), value.to_string().as_bytes())
            };
            if self.platform.run_blocking(WorkClass::Disk, write).await.is_ok() {
                self.durable_value.store(value, Ordering::Relaxed);
            }
            tokio::time::sleep(INCREMENT_INTERVAL).await;
        }
    }
}
