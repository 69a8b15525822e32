//! `client.toml`: the cluster's addresses, its certificate and a credential.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::Secret;

/// The contents of `client.toml`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientConfig {
    /// Base URLs of the nodes, such as `https://10.0.0.1:7443`.
    pub endpoints: Vec<String>,
    /// API token or OIDC ID token, sent as a bearer credential.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token: Option<Secret>,
    /// PEM certificate of the only authority that the client trusts.
    pub ca_certificate: String,
}

/// A missing or invalid client configuration.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// No file was named.
    #[error("no client configuration: pass --config FILE or set CBB_CONFIG to a client.toml")]
    Unspecified,
    /// The file could not be read.
    #[error("cannot read client configuration {path}")]
    Read {
        /// The file.
        path: PathBuf,
        /// The cause.
        source: std::io::Error,
    },
    /// The file is not a valid `client.toml`.
    #[error("invalid client configuration {path}, line {line_number}: {message}")]
    Parse {
        /// The file.
        path: PathBuf,
        /// The line of the error, from 1.
        line_number: usize,
        /// The cause, without the line's text, which may hold the token.
        message: String,
    },
    /// A key has an unusable value.
    #[error("invalid client configuration: key `{key}`: {message}")]
    Value {
        /// The key.
        key: &'static str,
        /// The cause and the fix.
        message: String,
    },
}

impl ClientConfig {
    /// Reads and parses the file at `path`.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let text = std::fs::read_to_string(path).map_err(|source| ConfigError::Read {
            path: path.to_owned(),
            source,
        })?;
        toml::from_str(&text).map_err(|error| {
            let offset = error.span().map_or(0, |span| span.start);
            let newline_count = text.bytes().take(offset).filter(|&b| b == b'\n').count();
            ConfigError::Parse {
                path: path.to_owned(),
                line_number: newline_count + 1,
                message: error.message().to_owned(),
            }
        })
    }

    /// Returns the text of the file, including the token.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("strings and string arrays are valid TOML")
    }
}
