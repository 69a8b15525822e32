//! The files of a robot directory, apart from its spool.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cbb_format::{KeyId, SigningKey};
use cbb_platform::{FileSystem, OpenMode, Platform};
use cbb_protocol::robot::NodeContact;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::spool::SpoolDirectory;
use crate::{ClientError, RobotConfig};

pub(crate) const CONFIG_FILE_NAME: &str = "robot.toml";
const IDENTITY_FILE_NAME: &str = "identity.key";
const PLACEMENT_FILE_NAME: &str = "placement.toml";
const LOCK_FILE_NAME: &str = "lock";
const RUN_MARKER_FILE_NAME: &str = "run.marker";

#[derive(Serialize, Deserialize)]
struct PlacementFile {
    #[serde(default)]
    epoch: u64,
    replicas: Vec<NodeContact>,
}

/// The directory that enrolment creates. Every method blocks on the disk.
#[derive(Clone)]
pub struct RobotDirectory {
    file_system: Arc<dyn FileSystem>,
    path: PathBuf,
    /// Serializes the writes of the placement, which share one temporary file.
    placement_lock: Arc<parking_lot::Mutex<()>>,
}

fn get_signing_key_file_name(key_id: KeyId) -> String {
    format!("signing-{key_id}.key")
}

fn parse_key(text: &[u8]) -> Option<SigningKey> {
    let mut seed = [0; 32];
    hex::decode_to_slice(text.trim_ascii(), &mut seed).ok()?;
    Some(SigningKey::from_seed(seed))
}

impl RobotDirectory {
    /// Refers to the directory at `path`, which need not exist.
    pub fn new(platform: &Platform, path: &Path) -> Self {
        Self { file_system: platform.file_system.clone(), path: path.into(), placement_lock: Arc::default() }
    }

    /// Reads `robot.toml`.
    pub fn read_config(&self) -> Result<RobotConfig, ClientError> {
        let config: Option<RobotConfig> = self.read_toml(CONFIG_FILE_NAME)?;
        let config = config.ok_or_else(|| ClientError::NotEnrolled(self.path.clone()))?;
        config.validate().map_err(|reason| self.create_invalid_file_error(CONFIG_FILE_NAME, reason))?;
        Ok(config)
    }

    /// Durably replaces `robot.toml`.
    pub fn write_config(&self, config: &RobotConfig) -> Result<(), ClientError> {
        config.validate().map_err(|reason| self.create_invalid_file_error(CONFIG_FILE_NAME, reason))?;
        self.write_toml(CONFIG_FILE_NAME, config)
    }

    /// Reads the key that authenticates the robot's connections and starts its chains.
    pub fn read_identity_key(&self) -> Result<SigningKey, ClientError> {
        let key = self.read_key(IDENTITY_FILE_NAME)?;
        key.ok_or_else(|| self.create_invalid_file_error(IDENTITY_FILE_NAME, "the robot's private key is missing"))
    }

    /// Creates the directory and the identity key, unless they exist.
    pub(crate) fn create_identity_key(&self, platform: &Platform) -> Result<SigningKey, ClientError> {
        self.file_system.create_directories(&self.path).map_err(ClientError::from_io(&self.path))?;
        if let Some(key) = self.read_key(IDENTITY_FILE_NAME)? {
            return Ok(key);
        }
        let key = SigningKey::from_seed(platform.generate_random());
        self.write_key(IDENTITY_FILE_NAME, &key)?;
        Ok(key)
    }

    /// Returns `None` if the key's file is missing or damaged.
    pub(crate) fn read_signing_key(&self, key_id: KeyId) -> Result<Option<SigningKey>, ClientError> {
        let path = self.path.join(get_signing_key_file_name(key_id));
        let key = match self.file_system.salvage_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            result => parse_key(&result.map_err(ClientError::from_io(&path))?.0),
        };
        Ok(key.filter(|key| key.get_key_id() == key_id))
    }

    pub(crate) fn write_signing_key(&self, key: &SigningKey) -> Result<(), ClientError> {
        self.write_key(&get_signing_key_file_name(key.get_key_id()), key)
    }

    /// Removes a key that has been rotated out, so that it cannot sign again.
    pub(crate) fn remove_signing_key(&self, key_id: KeyId) -> Result<(), ClientError> {
        self.remove_file(&get_signing_key_file_name(key_id))
    }

    pub(crate) fn get_run_marker_path(&self) -> PathBuf {
        self.path.join(RUN_MARKER_FILE_NAME)
    }

    pub(crate) fn remove_run_marker(&self) -> Result<(), ClientError> {
        self.remove_file(RUN_MARKER_FILE_NAME)
    }

    pub(crate) fn remove_file(&self, name: &str) -> Result<(), ClientError> {
        let path = self.path.join(name);
        match self.file_system.remove_file(&path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(ClientError::from_io(&path)(error)),
            _ => Ok(()),
        }
    }

    /// Removes the files that a crash during a rotation left beside the key in use.
    pub(crate) fn remove_other_signing_keys(&self, key_id: KeyId) -> Result<(), ClientError> {
        let names = self.file_system.list_directory(&self.path).map_err(ClientError::from_io(&self.path))?;
        let mut others =
            names.iter().filter(|name| name.starts_with("signing-") && **name != get_signing_key_file_name(key_id));
        others
            .try_for_each(|name| self.file_system.remove_file(&self.path.join(name)))
            .map_err(ClientError::from_io(&self.path))
    }

    /// Returns the replicas that a node last named. A damaged file is a cache miss.
    pub(crate) fn read_replicas(&self) -> Vec<NodeContact> {
        let placement: Option<PlacementFile> = self.read_toml(PLACEMENT_FILE_NAME).unwrap_or_default();
        placement.map_or_else(Vec::new, |placement| placement.replicas)
    }

    /// Keeps the replicas of a later epoch: a node with an old disk can name only removed nodes.
    pub(crate) fn write_replicas(&self, epoch: u64, replicas: Vec<NodeContact>) -> Result<(), ClientError> {
        let _guard = self.placement_lock.lock();
        let placement: Option<PlacementFile> = self.read_toml(PLACEMENT_FILE_NAME).unwrap_or_default();
        if placement.is_some_and(|placement| placement.epoch > epoch) {
            return Ok(());
        }
        self.write_toml(PLACEMENT_FILE_NAME, &PlacementFile { epoch, replicas })
    }

    /// Locks the directory, because two writers would fork the chain, and returns its spool.
    pub(crate) fn lock_spool(&self) -> Result<Arc<SpoolDirectory>, ClientError> {
        let path = self.path.join(LOCK_FILE_NAME);
        let lock = self.file_system.open(&path, OpenMode::Write).map_err(ClientError::from_io(&path))?;
        if !lock.try_lock().map_err(ClientError::from_io(&path))? {
            return Err(ClientError::Locked(self.path.clone()));
        }
        Ok(Arc::new(SpoolDirectory::new(self.file_system.clone(), &self.path, Some(lock))))
    }

    pub(crate) fn create_invalid_file_error(&self, name: &str, reason: impl ToString) -> ClientError {
        ClientError::from_invalid_file(&self.path.join(name), reason)
    }

    pub(crate) fn read_file(&self, name: &str) -> Result<Option<Vec<u8>>, ClientError> {
        let path = self.path.join(name);
        match self.file_system.read_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result.map(Some).map_err(ClientError::from_io(&path)),
        }
    }

    pub(crate) fn write_file(&self, name: &str, contents: &[u8]) -> Result<(), ClientError> {
        let path = self.path.join(name);
        self.file_system.replace_file(&path, contents).map_err(ClientError::from_io(&path))
    }

    pub(crate) fn read_toml<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>, ClientError> {
        let parse =
            |bytes: Vec<u8>| toml::from_slice(&bytes).map_err(|error| self.create_invalid_file_error(name, error));
        self.read_file(name)?.map(parse).transpose()
    }

    pub(crate) fn write_toml(&self, name: &str, value: &impl Serialize) -> Result<(), ClientError> {
        let text = toml::to_string(value).map_err(|error| self.create_invalid_file_error(name, error))?;
        self.write_file(name, text.as_bytes())
    }

    fn read_key(&self, name: &str) -> Result<Option<SigningKey>, ClientError> {
        let Some(text) = self.read_file(name)? else {
            return Ok(None);
        };
        parse_key(&text).map(Some).ok_or_else(|| self.create_invalid_file_error(name, "expected 64 hex digits"))
    }

    fn write_key(&self, name: &str, key: &SigningKey) -> Result<(), ClientError> {
        self.write_file(name, format!("{}\n", hex::encode(key.get_seed())).as_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn concurrent_writes_leave_the_latest_placement_intact() {
        let temporary_directory = tempfile::tempdir().unwrap();
        let directory = &RobotDirectory::new(&Platform::system(), temporary_directory.path());
        let barrier = &std::sync::Barrier::new(16);
        std::thread::scope(|scope| {
            for exponent in 0..16 {
                scope.spawn(move || {
                    barrier.wait();
                    directory.write_replicas(10_u64.pow(exponent), Vec::new()).unwrap();
                });
            }
        });
        let placement: PlacementFile = directory.read_toml(PLACEMENT_FILE_NAME).unwrap().unwrap();
        assert_eq!(placement.epoch, 10_u64.pow(15));
    }
}
