//! The text of bearer credentials.
//!
//! | Form | Meaning |
//! |---|---|
//! | `cbb_SECRET_VERSION` | A token. The control state holds the digest of `SECRET` from `VERSION` on |
//! | `cbbnode_NODE_EXPIRY_SIGNATURE` | Proof of a node's key, with which an administrator recovers access |

use std::sync::Arc;

use cbb_api::Secret;
use cbb_control_state::{AccessToken, ControlState, Grant, Node};
use cbb_crypto::sha256;
use cbb_format::{FleetId, Hash, NANOSECONDS_PER_SECOND, NodeId, Signature};
use cbb_platform::Platform;

use crate::NodeIdentity;

/// The lifetime of a node credential, and the clock error that it tolerates.
const NODE_CREDENTIAL_LIFETIME_NS: i64 = 300 * NANOSECONDS_PER_SECOND;

/// The random part of a token.
pub struct TokenSecret(Hash);

impl TokenSecret {
    /// Generates a secret, and the record of a token that is valid for `lifetime_seconds` from now.
    pub fn generate(
        platform: &Platform,
        name: &str,
        grant: Grant,
        created_by: &str,
        lifetime_seconds: u64,
    ) -> (Self, AccessToken) {
        let secret = Self(Hash(platform.generate_random()));
        let token = secret.create_token(platform, name, grant, created_by, lifetime_seconds);
        (secret, token)
    }

    /// Derives the secret of the token `name` from `seed`.
    pub(crate) fn derive(seed: &Hash, name: &str) -> Self {
        Self(sha256(&[b"cbb derived token v1\0", &seed.0, name.as_bytes()]))
    }

    /// Returns the record of a token with this secret that is valid for `lifetime_seconds` from now.
    pub(crate) fn create_token(
        &self,
        platform: &Platform,
        name: &str,
        grant: Grant,
        created_by: &str,
        lifetime_seconds: u64,
    ) -> AccessToken {
        let created_at = platform.clock.get_wall_time();
        AccessToken {
            digest: self.compute_digest(),
            name: name.to_owned(),
            grant,
            created_by: created_by.to_owned(),
            created_at,
            expires_at: created_at
                .saturating_add_unsigned(lifetime_seconds.saturating_mul(NANOSECONDS_PER_SECOND as u64)),
            revoked_at: None,
            used_by: None,
        }
    }

    pub fn compute_digest(&self) -> Hash {
        sha256(&[b"cbb access token v1\0", &self.0.0])
    }

    /// Returns the credential. `version` lets a node that lags tell "not yet known" from "unknown".
    pub fn format_credential(&self, version: u64) -> Secret {
        format!("cbb_{}_{version}", self.0).into()
    }

    /// Parses the result of [`Self::format_credential`].
    pub fn parse_credential(text: &str) -> Option<(Self, u64)> {
        let (secret, version) = text.strip_prefix("cbb_")?.split_once('_')?;
        Some((Self(secret.parse().ok()?), version.parse().ok()?))
    }
}

/// Returns the id under which a token is listed and revoked.
pub fn format_token_id(digest: &Hash) -> String {
    hex::encode(&digest.0[..8])
}

fn build_node_message(fleet: FleetId, node: NodeId, expires_at: i64) -> Vec<u8> {
    format!("cbb node credential v1\0{fleet} {node} {expires_at}").into_bytes()
}

/// Returns a short-lived administrator's credential. Whoever can read a node's
/// identity file can read its data too, so this grants nothing new.
pub fn create_node_credential(identity: &NodeIdentity, now: i64) -> Secret {
    let (fleet, node) = (identity.membership.fleet, identity.membership.node_id);
    let expires_at = now.saturating_add(NODE_CREDENTIAL_LIFETIME_NS);
    let signature = identity.get_signing_key().sign(&build_node_message(fleet, node, expires_at));
    format!("cbbnode_{node}_{expires_at}_{signature}").into()
}

/// Returns the member that signed `text`, if it is a valid node credential.
pub fn verify_node_credential(state: &ControlState, text: &str, now: i64) -> Option<Arc<Node>> {
    let (node, remainder) = text.strip_prefix("cbbnode_")?.split_once('_')?;
    let (expires_at, signature) = remainder.split_once('_')?;
    let (node, expires_at, signature): (NodeId, i64, Signature) =
        (node.parse().ok()?, expires_at.parse().ok()?, signature.parse().ok()?);
    let node = state.nodes.iter_members().find(|member| member.id == node)?;
    let is_current = (0..=2 * NODE_CREDENTIAL_LIFETIME_NS).contains(&expires_at.saturating_sub(now));
    let message = build_node_message(state.fleet.id, node.id, expires_at);
    (is_current && node.key.public_key.verify(&message, &signature)).then(|| node.clone())
}
