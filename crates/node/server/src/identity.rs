//! What makes a process a particular node. It is kept outside the data
//! directory, so that a node whose disk is replaced can rejoin.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use cbb_api::nodes::{Membership, NodeContact};
use cbb_control_state::ControlState;
use cbb_format::{Hash, SigningKey};
use cbb_platform::{Platform, WorkClass};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::config::NodeConfigError;

/// The most seeds that an identity file lists.
const MAX_SEED_COUNT: usize = 16;

/// The contents of the identity file. It holds secrets, so it has no `Debug`.
#[derive(Clone, Serialize, Deserialize)]
pub struct NodeIdentity {
    /// The seed of the node's Ed25519 key.
    pub key_seed: Hash,
    /// Former keys, which robots that were offline still pin, and a key that is being introduced.
    #[serde(default)]
    pub other_key_seeds: Vec<Hash>,
    /// The node's id, and how it finds the cluster.
    pub membership: Membership,
}

impl NodeIdentity {
    /// Reads the identity file at `path`.
    pub fn load(path: &Path) -> Result<Self, NodeConfigError> {
        let build_error =
            |cause: String| NodeConfigError::for_key("identity_file", format!("{}: {cause}", path.display()));
        let text = cbb_api::read_secret_file(path).map_err(|error| match error.kind() {
            std::io::ErrorKind::NotFound => build_error("does not exist; `cbb init` or `cbb join` creates it".into()),
            _ => build_error(error.to_string()),
        })?;
        // The message of a JSON error may quote a secret.
        serde_json::from_str(&text).map_err(|error| {
            build_error(format!("is damaged at line {}; restore it, or remove the node and join again", error.line()))
        })
    }

    /// Returns the node's key.
    pub fn get_signing_key(&self) -> SigningKey {
        SigningKey::from_seed(self.key_seed.0)
    }

    /// Gives `mesh` the node's keys.
    pub(crate) fn install_keys(&self, mesh: &cbb_protocol::Mesh) {
        let others = self.other_key_seeds.iter();
        let others: Vec<_> = others.map(|seed| SigningKey::from_seed(seed.0)).collect();
        mesh.set_keys(self.get_signing_key(), &others);
    }

    pub(crate) fn to_json(&self) -> Vec<u8> {
        serde_json::to_vec_pretty(self).expect("an identity has no maps")
    }
}

/// Returns the members from which a node with an empty data directory fetches the control state.
pub fn list_seeds(state: &ControlState) -> Vec<NodeContact> {
    state.nodes.iter_members().take(MAX_SEED_COUNT).map(|node| cbb_consensus::get_contact(node)).collect()
}

/// A running node's identity and its file.
pub struct IdentityFile {
    platform: Platform,
    path: PathBuf,
    current: watch::Sender<Arc<NodeIdentity>>,
    write_lock: tokio::sync::Mutex<()>,
}

impl IdentityFile {
    pub(crate) fn new(platform: Platform, path: PathBuf, identity: NodeIdentity) -> Self {
        Self { platform, path, current: watch::Sender::new(Arc::new(identity)), write_lock: Default::default() }
    }

    /// Returns the current identity.
    pub fn get(&self) -> Arc<NodeIdentity> {
        self.current.borrow().clone()
    }

    pub fn subscribe(&self) -> watch::Receiver<Arc<NodeIdentity>> {
        self.current.subscribe()
    }

    /// Applies `change` and durably rewrites the file.
    pub async fn update(&self, change: impl FnOnce(&mut NodeIdentity)) -> std::io::Result<()> {
        let _guard = self.write_lock.lock().await;
        let mut identity = NodeIdentity::clone(&self.get());
        change(&mut identity);
        let (file_system, path, json) = (self.platform.file_system.clone(), self.path.clone(), identity.to_json());
        self.platform.run_blocking(WorkClass::Disk, move || file_system.replace_file(&path, &json)).await?;
        self.current.send_replace(Arc::new(identity));
        Ok(())
    }
}
