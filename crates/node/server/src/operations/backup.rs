//! Backup and restore of the control state and the keys. Recorded data is in the archive.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use cbb_api::backup::HEADER_PREFIX;
use cbb_api::nodes::{CertificateAuthority, Membership};
use cbb_archive::{ArchiveError, EncryptedObjects};
use cbb_consensus::ControlError;
pub use cbb_consensus::save_superseded_state;
use cbb_control_state::{
    Command, CommandError, ControlState, RECOVERY_PASS_COUNT, Restoration, Version1State, Version2State, Version3State,
};
use cbb_crypto::sha256;
use cbb_format::{Hash, NodeId, PublicKey};
use cbb_platform::{Platform, WorkClass};
use cbb_protocol::{Rpc, TrafficClass};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::state_copies::{ArchivedState, list_copies, read_latest_copy};
use crate::config::NodeConfig;
use crate::identity::list_seeds;
use crate::{Node, NodeIdentity};

/// A backup file is this line, the SHA-256 of the rest, and a [`Backup`] in postcard.
const HEADER: &str = "cbb backup 4\n";
const VERSION_3_HEADER: &str = "cbb backup 3\n";
const VERSION_2_HEADER: &str = "cbb backup 2\n";
const VERSION_1_HEADER: &str = "cbb backup 1\n";
const PEER_TIMEOUT: Duration = Duration::from_secs(2);

/// A backup cannot be read or restored.
#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    /// The file is something else.
    #[error("the file is not a cbb backup")]
    NotBackup,
    /// The file was written by another release.
    #[error("the backup has another format version; this release reads up to {:?}", HEADER.trim_end())]
    UnsupportedVersion,
    /// The file is truncated or changed.
    #[error("the backup is damaged: {0}")]
    Damaged(String),
    /// The backup has no such node, or cannot be restored once more.
    #[error(transparent)]
    Command(#[from] CommandError),
    /// The identity file is another node's.
    #[error("{0} exists and is not the identity of this node of this cluster; move it away")]
    ForeignIdentity(PathBuf),
    /// A restore would replace the state of a cluster that is running.
    #[error("node {0} is running; stop all nodes before --control-state, and use it on one node only")]
    NodeRunning(String),
    /// A restore would change the files of a node that is running.
    #[error("node {0} is running; stop it and repeat this command")]
    OwnNodeRunning(String),
    /// A file could not be written.
    #[error("cannot write {path}: {cause}")]
    Io {
        /// The file.
        path: PathBuf,
        /// The cause.
        cause: std::io::Error,
    },
    /// The archive could not be read.
    #[error("{0}. If the archive is lost too, restore with a node.toml that has no archive")]
    Archive(#[from] ArchiveError),
    /// The control state could not be written.
    #[error(transparent)]
    Control(#[from] ControlError),
}

#[derive(Clone, Serialize, Deserialize)]
struct NodeKeys {
    key_seed: Hash,
    other_key_seeds: Vec<Hash>,
}

#[derive(Serialize, Deserialize)]
struct ReadKeys;

impl Rpc for ReadKeys {
    const METHOD: &'static str = "operations.read_keys";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Response = Result<NodeKeys, String>;
}

fn derive_public_key(seed: &Hash) -> PublicKey {
    cbb_format::SigningKey::from_seed(seed.0).get_public_key()
}

impl NodeKeys {
    fn get_public_key(&self) -> PublicKey {
        derive_public_key(&self.key_seed)
    }
}

pub(super) fn register_handler(node: &Arc<Node>) {
    super::register(node, |node, ReadKeys| async move {
        let identity = node.identity.get();
        Ok(NodeKeys { key_seed: identity.key_seed, other_key_seeds: identity.other_key_seeds.clone() })
    });
}

/// Everything but the recorded data that a cluster needs to start again. It holds secrets.
#[derive(Serialize, Deserialize)]
pub struct Backup {
    /// When `state` was the latest.
    pub time: i64,
    /// Whether a Raft majority confirmed that `state` was the latest.
    pub is_confirmed: bool,
    /// The nodes that did not answer. A restore gives them new keys.
    pub unreachable_nodes: Vec<String>,
    /// The control state.
    pub state: ControlState,
    authority: CertificateAuthority,
    /// Robots pin these keys, so a restored node must have them.
    keys: BTreeMap<NodeId, NodeKeys>,
}

/// The fields of a [`Backup`] whose state has an earlier format version.
type EarlierFields<State> = (i64, bool, Vec<String>, State, CertificateAuthority, BTreeMap<NodeId, NodeKeys>);

/// Returns the contents of a backup file. It works without a Raft majority.
pub async fn create_backup(node: &Node, is_confirmed: bool) -> Result<Vec<u8>, CommandError> {
    let state = node.control.get_state();
    let mut backup = Backup {
        time: node.get_wall_time(),
        is_confirmed,
        unreachable_nodes: Vec::new(),
        state: ControlState::clone(&state),
        authority: node.identity.get().membership.authority.clone(),
        keys: BTreeMap::new(),
    };
    let calls =
        state.nodes.iter_members().map(|member| node.mesh.call_with_retries(member.id, &ReadKeys, PEER_TIMEOUT));
    for (member, response) in state.nodes.iter_members().zip(join_all(calls).await) {
        let keys = response.ok().and_then(Result::ok).unwrap_or_else(|| {
            backup.unreachable_nodes.push(member.name.clone());
            NodeKeys { key_seed: Hash(node.platform.generate_random()), other_key_seeds: Vec::new() }
        });
        backup.insert_keys(member, keys)?;
    }
    Ok(node.platform.run_blocking(WorkClass::Query, move || backup.encode()).await)
}

impl Backup {
    /// Announces the key of `member` if it is new, which keeps the old one valid in case the node survives.
    fn insert_keys(&mut self, member: &cbb_control_state::Node, keys: NodeKeys) -> Result<(), CommandError> {
        let public_key = keys.get_public_key();
        if public_key != member.key.public_key {
            let announcement = Command::AnnounceNodeKey { node: member.id, public_key, time: self.time };
            self.state.apply_at(self.state.version, announcement)?;
        }
        self.keys.insert(member.id, keys);
        Ok(())
    }

    /// Takes the latest intact control state from the archive that `config` names, if it is later
    /// than the backup's. Returns the paths of the later copies that are damaged.
    pub async fn update_from_archive(
        &mut self,
        platform: &Platform,
        config: &NodeConfig,
    ) -> Result<Vec<String>, BackupError> {
        let (fleet, archive_id) = (self.state.fleet.clone(), self.state.archive_id);
        let backend = config.archive.create_backend(&config.data_directory, fleet.id)?;
        let Some(objects) = EncryptedObjects::new(platform.clone(), backend, &fleet.secret_seed, move || archive_id)
        else {
            // The nodes would otherwise wait for that archive.
            self.state.archive_id = None;
            return Ok(Vec::new());
        };
        let get_position = |state: &ControlState| (state.state_archive.reserved_number, state.version);
        objects.undelete_identity_marker().await?;
        let copies = list_copies(&objects).await?;
        let (latest, damaged_paths) = read_latest_copy(&objects, &copies).await?;
        if let Some(copy) = latest.filter(|copy| get_position(&copy.state) > get_position(&self.state)) {
            self.replace_state(copy);
        }
        self.update_keys()?;
        let reserved_number = &mut self.state.state_archive.reserved_number;
        *reserved_number = copies.last().map_or(0, |(number, _)| *number).max(*reserved_number);
        Ok(damaged_paths)
    }

    fn replace_state(&mut self, ArchivedState { time, mut state, .. }: ArchivedState) {
        // The backup of a cluster that was rolled back has changes that the archive lacks.
        for _ in 0..RECOVERY_PASS_COUNT {
            for command in state.list_recovery_commands(&self.state) {
                // Where the two conflict, the archive's state stands.
                let _ = state.apply_at(state.version, command);
            }
        }
        if !state.descends_from(&self.state.get_head()) {
            let _ = state.apply_at(state.version, self.state.create_merge_history_command(None));
        }
        (self.time, self.is_confirmed, self.state) = (time, true, state);
    }

    /// Gives a new key to each member that lacks a valid one. The archive has no node's key.
    fn update_keys(&mut self) -> Result<(), BackupError> {
        // Each machine must derive the same new keys.
        let secret = postcard::to_stdvec(&self.keys).expect("serialization to a Vec cannot fail");
        for member in self.state.nodes.clone().iter_members() {
            let keys = self.keys.remove(&member.id);
            let mut seeds = keys.map_or_else(Vec::new, |keys| [vec![keys.key_seed], keys.other_key_seeds].concat());
            let valid_keys = cbb_consensus::get_contact(member).public_keys;
            let key_seed = match seeds.iter().position(|seed| valid_keys.contains(&derive_public_key(seed))) {
                Some(index) => seeds.remove(index),
                None => sha256(&[b"cbb restored node key v1\0", &secret, member.key.public_key.to_string().as_bytes()]),
            };
            self.insert_keys(member, NodeKeys { key_seed, other_key_seeds: seeds })?;
        }
        Ok(())
    }

    fn encode(&self) -> Vec<u8> {
        let body = postcard::to_stdvec(self).expect("serialization to a Vec cannot fail");
        [HEADER.as_bytes(), &sha256(&[&body]).0, &body].concat()
    }

    /// Checks and decodes the contents of a backup file.
    pub fn decode(bytes: &[u8]) -> Result<Self, BackupError> {
        let mut headers = [HEADER, VERSION_3_HEADER, VERSION_2_HEADER, VERSION_1_HEADER].into_iter();
        let (header, contents) = match headers.find_map(|header| Some((header, bytes.strip_prefix(header.as_bytes())?)))
        {
            Some(parts) => parts,
            None if bytes.starts_with(HEADER_PREFIX.as_bytes()) => return Err(BackupError::UnsupportedVersion),
            None => return Err(BackupError::NotBackup),
        };
        let backup = match contents.split_first_chunk() {
            Some((digest, body)) if *digest == sha256(&[body]).0 => match header {
                VERSION_1_HEADER => postcard::from_bytes(body)
                    .map(|fields: EarlierFields<Version1State>| Self::from_earlier_version(fields)),
                VERSION_2_HEADER => postcard::from_bytes(body)
                    .map(|fields: EarlierFields<Version2State>| Self::from_earlier_version(fields)),
                VERSION_3_HEADER => postcard::from_bytes(body)
                    .map(|fields: EarlierFields<Version3State>| Self::from_earlier_version(fields)),
                _ => postcard::from_bytes(body),
            },
            _ => return Err(BackupError::Damaged("its checksum does not match".to_owned())),
        };
        backup.map_err(|error| BackupError::Damaged(error.to_string()))
    }

    fn from_earlier_version(fields: EarlierFields<impl Into<ControlState>>) -> Self {
        let (time, is_confirmed, unreachable_nodes, state, authority, keys) = fields;
        Self { time, is_confirmed, unreachable_nodes, state: state.into(), authority, keys }
    }

    /// Writes the identity file of the stopped node called `name`. Returns `false` if the node keeps its own key.
    pub async fn restore_identity(
        &self,
        platform: &Platform,
        name: &str,
        config: &NodeConfig,
    ) -> Result<bool, BackupError> {
        let path = &config.identity_file;
        let build_error = || BackupError::ForeignIdentity(path.clone());
        let existing = path.exists().then(|| NodeIdentity::load(path).map_err(|_| build_error())).transpose()?;
        let (identity, has_own_key) = self.build_identity(name, existing, path)?;
        if platform.network.connect(&config.listen_address.to_string()).await.is_ok() {
            return Err(BackupError::OwnNodeRunning(name.to_owned()));
        }
        cbb_api::write_secret_file(path, &identity.to_json())
            .map_err(|cause| BackupError::Io { path: path.clone(), cause })?;
        Ok(!has_own_key)
    }

    /// Returns the restored identity of the node called `name`, and whether the node keeps the key of `existing`,
    /// which is the contents of the identity file at `path`.
    pub fn build_identity(
        &self,
        name: &str,
        existing: Option<NodeIdentity>,
        path: &Path,
    ) -> Result<(NodeIdentity, bool), BackupError> {
        let node = self.state.nodes.get_by_name(name).ok_or_else(|| {
            let names: Vec<&str> = self.state.nodes.iter_members().map(|node| node.name.as_str()).collect();
            CommandError::not_found("node", format!("{name:?}; the backup has {}", names.join(", ")))
        })?;
        let keys = self.keys.get(&node.id).ok_or_else(|| BackupError::Damaged(format!("it has no key of {name}")))?;
        let mut identity = NodeIdentity {
            key_seed: keys.key_seed,
            other_key_seeds: keys.other_key_seeds.clone(),
            membership: Membership {
                fleet: self.state.fleet.id,
                node_id: node.id,
                api_address: node.api_address.clone(),
                seeds: list_seeds(&self.state),
                authority: self.authority.clone(),
                later_authorities: crate::certificates::list_later_authorities(&self.state),
            },
        };

        let mut has_own_key = false;
        if let Some(existing) = existing {
            if (existing.membership.fleet, existing.membership.node_id) != (self.state.fleet.id, node.id) {
                return Err(BackupError::ForeignIdentity(path.to_owned()));
            }
            // Robots may have pinned any key of the backup or of the file.
            let mut seeds = BTreeSet::from([identity.key_seed, existing.key_seed]);
            seeds.extend(identity.other_key_seeds.iter().chain(&existing.other_key_seeds));
            has_own_key = derive_public_key(&existing.key_seed) == node.key.public_key;
            if has_own_key {
                // The node fetches the restored state from its seeds, to which the backup may give new keys.
                let membership = Membership { seeds: identity.membership.seeds, ..existing.membership };
                identity = NodeIdentity { membership, ..existing };
            }
            seeds.remove(&identity.key_seed);
            identity.other_key_seeds = Vec::from_iter(seeds);
        }
        Ok((identity, has_own_key))
    }

    /// Fails if a node of the backup accepts connections.
    pub async fn check_cluster_stopped(&self, platform: &Platform) -> Result<(), BackupError> {
        let probes = self.state.nodes.iter_members().map(async |node| {
            let connection = tokio::time::timeout(PEER_TIMEOUT, platform.network.connect(&node.address)).await;
            matches!(connection, Ok(Ok(_))).then(|| BackupError::NodeRunning(node.name.clone()))
        });
        join_all(probes).await.into_iter().flatten().next().map_or(Ok(()), Err)
    }

    /// Makes the backup the control state of the node with `config`, from which the other nodes fetch
    /// it. A previous control directory is renamed. Returns the restored state.
    pub async fn restore_control_state(
        &self,
        platform: &Platform,
        config: &NodeConfig,
    ) -> Result<ControlState, BackupError> {
        let mut state = self.state.clone();
        let restoration = Restoration {
            id: platform.generate_random(),
            time: platform.clock.get_wall_time(),
            backup_version: state.version,
            // An unconfirmed state can be much older than its backup.
            backup_time: if self.is_confirmed { self.time } else { self.time.min(state.get_head().time) },
        };
        let directory = config.get_control_directory();
        if directory.exists() {
            let path = directory.with_added_extension(format!("before-restore-{}", restoration.time));
            std::fs::rename(&directory, &path).map_err(|cause| BackupError::Io { path, cause })?;
        }
        state.mark_restored(restoration)?;
        cbb_consensus::restore_directory(platform, &directory, &state).await?;
        Ok(state)
    }
}
