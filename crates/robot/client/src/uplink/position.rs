//! Keeps the latest position of the cluster's control state that this robot has seen.
//!
//! The robot presents it on each live connection, which shows a cluster that it has been rolled back. The bytes are
//! opaque and authenticated, so a missing or damaged file only means that this robot witnesses nothing.

use std::sync::Arc;

use cbb_platform::WorkClass;
use cbb_protocol::robot::{MAX_POSITION_BYTES, RobotMessage};
use parking_lot::Mutex;

use super::link::Link;
use crate::shared::Shared;
use crate::{ClientError, RobotDirectory};

const FILE_NAME: &str = "position";

impl RobotDirectory {
    /// Stores the `position` of an enrolment. A stored one stays, until a node has accounted for it.
    pub fn initialize_position(&self, position: &[u8]) -> Result<(), ClientError> {
        match position.is_empty() || self.read_file(FILE_NAME)?.is_some() {
            true => Ok(()),
            false => self.write_file(FILE_NAME, position),
        }
    }
}

pub(super) struct StoredPosition {
    bytes: Vec<u8>,
    /// The position that the next write takes. Writes can start in any order.
    unwritten: Arc<Mutex<Option<Vec<u8>>>>,
    write_lock: Arc<Mutex<()>>,
}

impl StoredPosition {
    pub async fn read(shared: &Shared) -> Self {
        let directory = shared.directory.clone();
        let bytes = shared.platform.run_blocking(WorkClass::Disk, move || directory.read_file(FILE_NAME)).await;
        let bytes = bytes.ok().flatten().filter(|bytes| bytes.len() <= MAX_POSITION_BYTES).unwrap_or_default();
        Self { bytes, unwritten: Arc::default(), write_lock: Arc::default() }
    }

    pub fn get_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Stores `position`, unless the stored one is no longer `replaced`. Returns whether it does.
    pub fn replace(&mut self, shared: &Shared, replaced: &[u8], position: Vec<u8>) -> bool {
        if self.bytes != replaced || position.len() > MAX_POSITION_BYTES {
            return false;
        }
        self.bytes = position;
        // A slow disk gets one queued write, however often the position changes.
        if self.unwritten.lock().replace(self.bytes.clone()).is_none() {
            let (directory, unwritten, write_lock) =
                (shared.directory.clone(), self.unwritten.clone(), self.write_lock.clone());
            drop(shared.platform.run_blocking(WorkClass::Disk, move || {
                let _write_lock = write_lock.lock();
                let bytes = unwritten.lock().take();
                if let Some(Err(error)) = bytes.map(|bytes| directory.write_file(FILE_NAME, &bytes)) {
                    tracing::debug!(%error, "cannot store the position of the cluster");
                }
            }));
        }
        true
    }

    /// Sends the position, if `link` has presented another.
    pub fn present(&self, link: &mut Link) {
        if link.presented_position.as_ref().is_some_and(|presented| *presented != self.bytes) {
            link.presented_position = Some(self.bytes.clone());
            link.send_message(&RobotMessage::Position(self.bytes.clone()));
        }
    }
}
