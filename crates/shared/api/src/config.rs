//! `client.toml`: the cluster's addresses, its certificate and a credential.

use std::path::{Path, PathBuf};

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};

use crate::Secret;

const INVITATION_PREFIX: &str = "cbb-invitation-1.";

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
    /// The text is not an invitation.
    #[error("invalid or truncated one-use token: expected one line that starts with {INVITATION_PREFIX:?}")]
    Invitation,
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
        let text =
            std::fs::read_to_string(path).map_err(|source| ConfigError::Read { path: path.to_owned(), source })?;
        let config: Self = toml::from_str(&text).map_err(|error| ConfigError::Parse {
            path: path.to_owned(),
            line_number: find_line_number(&text, &error),
            message: error.message().to_owned(),
        })?;
        if config.token.is_some()
            && let Err(error) = crate::secret::check_file_mode(path)
        {
            tracing::warn!("{}: {error}", path.display());
        }
        Ok(config)
    }

    /// Encodes the configuration as one line, which is how a one-use token is handed to a
    /// machine that does not yet know where the cluster is or which certificate to trust.
    pub fn to_invitation(&self) -> Secret {
        let json = serde_json::to_vec(self).expect("strings and string arrays are valid JSON");
        format!("{INVITATION_PREFIX}{}", BASE64_URL_SAFE_NO_PAD.encode(json)).into()
    }

    /// Decodes the result of [`Self::to_invitation`], ignoring a byte order mark and surrounding whitespace.
    pub fn from_invitation(text: &str) -> Result<Self, ConfigError> {
        let encoded = text.trim_start_matches('\u{feff}').trim().strip_prefix(INVITATION_PREFIX);
        let json = encoded.and_then(|encoded| BASE64_URL_SAFE_NO_PAD.decode(encoded).ok());
        json.and_then(|json| serde_json::from_slice(&json).ok()).ok_or(ConfigError::Invitation)
    }

    /// Returns the text of the file, including the token.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("strings and string arrays are valid TOML")
    }
}

/// Returns the line of `text` at which `error` starts, from 1. The `Display` of
/// `error` quotes that line, which may hold a secret.
pub fn find_line_number(text: &str, error: &toml::de::Error) -> usize {
    let offset = error.span().map_or(0, |span| span.start);
    text.bytes().take(offset).filter(|&byte| byte == b'\n').count() + 1
}
