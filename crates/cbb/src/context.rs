//! The options that all commands share.

use std::path::{Path, PathBuf};

use cbb_api::gaps::UnarchivedChange;
use cbb_api::{Client, ClientConfig, ConfigError};
use cbb_warning::Warning;

use crate::warnings::print_warnings;

fn report_unarchived_change(change: UnarchivedChange) {
    static WARNING: std::sync::Once = std::sync::Once::new();
    WARNING.call_once(|| {
        eprintln!(
            "warning: the change is in force, but the archive has no marker of it yet. Until the archive \
             works again, a rollback of the nodes' disks could undo it unnoticed"
        );
    });
    if change == UnarchivedChange::Protection {
        crate::exit::mark_incomplete();
    }
}

/// Gives a command its cluster, from `--config` or `CBB_CONFIG`.
pub struct CommandContext {
    config_path: Option<PathBuf>,
}

impl CommandContext {
    /// Creates a context. The file is read only by commands that need it.
    pub fn new(config_path: Option<PathBuf>) -> Self {
        Self { config_path }
    }

    /// Returns the path of `client.toml`.
    pub fn get_config_path(&self) -> Result<&Path, ConfigError> {
        self.config_path.as_deref().ok_or(ConfigError::Unspecified)
    }

    /// Reads `client.toml`.
    pub fn load_config(&self) -> Result<ClientConfig, ConfigError> {
        ClientConfig::load(self.get_config_path()?)
    }

    /// Returns a client of the configured cluster.
    pub fn create_client(&self) -> Result<Client, ConfigError> {
        static WARNING: std::sync::Once = std::sync::Once::new();
        let print_warning = || WARNING.call_once(|| print_warnings([&Warning::from_unconfirmed_registry()]));
        Ok(Client::new(&self.load_config()?)?
            .with_cached_response_handler(print_warning)
            .with_unarchived_change_handler(report_unarchived_change))
    }
}
