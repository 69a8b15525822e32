//! What a node must remember across a restart to refuse credentials that its control state still accepts.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use cbb_api::window::format_time;
use cbb_control_state::ControlState;
use cbb_format::{Hash, NodeId, PublicKey};
use cbb_platform::{Platform, WorkClass};
use serde::{Deserialize, Serialize};

const FILE_NAME: &str = "revocations.json";

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RevocationRecord {
    /// The wall time at which the node last had a leader.
    pub(crate) leader_seen_at: Option<i64>,
    /// For how long the node has run without a leader since then. It needs no wall clock.
    pub(crate) isolated_run_time: Duration,
    /// The revocations that peers or the archive have reported and the node's control state lacks.
    pub(crate) reported: Vec<(Credential, String)>,
    /// A time that had certainly passed, so that a token which had expired stays so if the clock is set back.
    pub(crate) passed_time: Option<i64>,
}

pub(crate) struct RevocationFile {
    platform: Platform,
    path: PathBuf,
}

impl RevocationFile {
    pub(crate) fn new(platform: Platform, data_directory: &Path) -> Self {
        Self { platform, path: data_directory.join(FILE_NAME) }
    }

    /// An unreadable file counts as an unbounded isolation, which ends when the node has a leader.
    pub(crate) async fn read_record(&self) -> RevocationRecord {
        let (file_system, path) = (self.platform.file_system.clone(), self.path.clone());
        let read = move || io::Result::Ok(serde_json::from_slice(&file_system.read_file(&path)?)?);
        match self.platform.run_blocking(WorkClass::Disk, read).await {
            Ok(record) => record,
            Err(error) if error.kind() == io::ErrorKind::NotFound => RevocationRecord::default(),
            Err(error) => {
                tracing::warn!(%error, "cannot read {FILE_NAME}; tokens are refused until the node has a leader");
                RevocationRecord { isolated_run_time: Duration::MAX, ..RevocationRecord::default() }
            }
        }
    }

    pub(crate) async fn write_record(&self, record: RevocationRecord) -> io::Result<()> {
        let (file_system, path) = (self.platform.file_system.clone(), self.path.clone());
        let write = move || file_system.replace_file(&path, &serde_json::to_vec(&record)?);
        self.platform.run_blocking(WorkClass::Disk, write).await
    }
}

/// A credential that the control state can revoke.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Credential {
    /// The digest of a token.
    Token(Hash),
    NodeKey(NodeId, PublicKey),
}

impl Credential {
    /// Returns a description of the credential's revocation, if `state` has one.
    pub fn find_revocation(self, state: &ControlState) -> Option<String> {
        match self {
            Self::Token(digest) => {
                let revoked_at = state.access.tokens.get(&digest)?.revoked_at?;
                Some(format!("the token was revoked at {}", format_time(revoked_at)))
            }
            Self::NodeKey(id, public_key) => {
                let node = state.nodes.get(id)?;
                state
                    .is_node_key_revoked(id, public_key)
                    .then(|| format!("node {} has been removed, or has replaced this key", node.name))
            }
        }
    }
}
