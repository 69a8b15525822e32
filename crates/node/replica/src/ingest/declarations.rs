//! Keeps a robot's admission of a gap on disk until it is a finding, because the robot may never reconnect.

use std::io;
use std::path::Path;
use std::sync::Arc;

use cbb_format::RobotId;
use cbb_platform::{FileSystem, WorkClass};
use cbb_protocol::robot::Holdings;
use serde::{Deserialize, Serialize};

use crate::local_node::LocalNode;

const FILE_SUFFIX: &str = ".holdings";

/// What a robot said that it holds.
#[derive(Serialize, Deserialize)]
pub(super) struct Declaration {
    pub robot: RobotId,
    pub submitted_by: String,
    pub holdings: Holdings,
    /// Whether the robot has just sent `holdings`, and they reach the last entry that this node has of its last chain.
    /// Those of an old image do not, and its fork can have no finding yet.
    #[serde(skip)]
    pub is_current: bool,
}

impl Declaration {
    fn get_file_name(&self) -> String {
        format!("{}-{}{FILE_SUFFIX}", self.robot, self.holdings.chain)
    }
}

/// The declarations on disk, one file for each chain.
pub(super) struct DeclarationFiles {
    node: Arc<LocalNode>,
}

impl DeclarationFiles {
    pub fn new(node: &Arc<LocalNode>) -> Arc<Self> {
        Arc::new(Self { node: node.clone() })
    }

    pub(super) async fn save_declaration(&self, declaration: &Declaration) {
        let name = declaration.get_file_name();
        let mut bytes = postcard::to_stdvec(declaration).expect("a Vec has no size limit");
        bytes.extend(cbb_crypto::sha256(&[&bytes]).0);
        self.access_declarations(move |file_system, directory| {
            file_system.create_directories(directory)?;
            file_system.replace_file(&directory.join(name), &bytes)
        })
        .await
    }

    pub(super) async fn remove_declaration(&self, declaration: &Declaration) {
        let name = declaration.get_file_name();
        self.access_declarations(move |file_system, directory| file_system.remove_file(&directory.join(name))).await
    }

    /// Returns the saved declarations that are intact.
    pub(super) async fn load_declarations(&self) -> Vec<Declaration> {
        self.access_declarations(|file_system, directory| {
            let read_declaration = |name: &String| {
                let bytes = file_system.read_file(&directory.join(name)).ok()?;
                let (body, digest) = bytes.split_last_chunk()?;
                postcard::from_bytes(body).ok().filter(|_| cbb_crypto::sha256(&[body]).0 == *digest)
            };
            let names = file_system.list_directory(directory)?;
            Ok(names.iter().filter(|name| name.ends_with(FILE_SUFFIX)).filter_map(read_declaration).collect())
        })
        .await
    }

    async fn access_declarations<T: Default + Send + 'static>(
        &self,
        access: impl FnOnce(&dyn FileSystem, &Path) -> io::Result<T> + Send + 'static,
    ) -> T {
        let (file_system, directory) =
            (self.node.platform.file_system.clone(), self.node.options.quarantine_directory.clone());
        let result = self.node.platform.run_blocking(WorkClass::Disk, move || access(&*file_system, &directory)).await;
        if let Err(error) = &result
            && error.kind() != io::ErrorKind::NotFound
        {
            tracing::warn!(%error, "cannot access the saved declarations of gaps");
        }
        result.unwrap_or_default()
    }
}
