//! Roles, credentials and the heads of the audit log.

use std::collections::BTreeSet;
use std::sync::Arc;

use cbb_format::{Hash, NodeId, PublicKey};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{CommandError, validate_name};

/// The most unexpired tokens of all kinds.
pub const MAX_TOKEN_COUNT: usize = 200_000;

/// What a route requires of its caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Permission {
    /// Read cluster status, metrics, sites, robots and the trust root.
    ReadStatus,
    /// List findings.
    ReadFindings,
    /// Annotate findings.
    AnnotateFindings,
    /// Query, explain and export recorded events.
    Investigate,
    /// Create and release holds.
    ManageHolds,
    /// Create sites; enroll, move, revoke, retire and salvage robots.
    ManageRobots,
    /// Drain, remove and scrub nodes.
    ManageNodes,
    /// Read the audit log.
    ReadAudit,
    /// Manage credentials, keys, retention and backups, and admit nodes.
    Administer,
}

/// A named set of permissions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Has every permission.
    Administrator,
    /// Runs the fleet and the cluster, and cannot read events.
    Operator,
    /// Reads events and places holds.
    Investigator,
    /// Reads the audit log and findings, and changes nothing.
    Auditor,
    /// Reads status and metrics; the role of a monitoring system.
    Monitor,
}

impl Role {
    /// Every role.
    pub const ALL: [Self; 5] = [Self::Administrator, Self::Operator, Self::Investigator, Self::Auditor, Self::Monitor];

    /// Returns the role as the API spells it.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Administrator => "administrator",
            Self::Operator => "operator",
            Self::Investigator => "investigator",
            Self::Auditor => "auditor",
            Self::Monitor => "monitor",
        }
    }

    /// Returns whether this role includes `permission`.
    pub fn has_permission(self, permission: Permission) -> bool {
        use Permission::*;
        match self {
            Self::Administrator => true,
            Self::Operator => {
                matches!(permission, ReadStatus | ReadFindings | AnnotateFindings | ManageRobots | ManageNodes)
            }
            Self::Investigator => {
                matches!(permission, ReadStatus | ReadFindings | AnnotateFindings | Investigate | ManageHolds)
            }
            Self::Auditor => matches!(permission, ReadStatus | ReadFindings | ReadAudit),
            Self::Monitor => permission == ReadStatus,
        }
    }
}

/// What the holder of a token may do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Grant {
    /// Call the API with `role` at `sites`, or everywhere if `sites` is empty.
    Api { role: Role, sites: BTreeSet<String> },
    /// Add one node to the cluster.
    JoinNode,
    /// Enroll the robot that the token is named after. With `replace`, that robot may exist already.
    EnrollRobot { site: String, replace: bool },
}

/// A credential. Only the digest of its secret is stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessToken {
    /// The digest of the secret.
    pub digest: Hash,
    /// The user or robot that the token is for.
    pub name: String,
    /// What it permits.
    pub grant: Grant,
    /// The user who created it.
    pub created_by: String,
    /// When it was created.
    pub created_at: i64,
    /// From when on it is refused.
    pub expires_at: i64,
    /// When it was revoked.
    pub revoked_at: Option<i64>,
    /// The key that a one-use token has registered.
    pub used_by: Option<PublicKey>,
}

/// The agreed length and last hash of one chain of the audit log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditHead {
    /// The chain's id.
    pub chain: Hash,
    /// The node that writes it.
    pub node: NodeId,
    /// The number of its entries.
    pub entry_count: u64,
    /// The length of its file.
    pub byte_count: u64,
    /// The hash of its last entry.
    pub last_hash: Hash,
    /// The earliest time of its entries.
    pub min_time: i64,
    /// The latest time of its entries.
    pub max_time: i64,
}

/// A certificate authority of the HTTP API. Only nodes may see its key.
#[derive(Clone, Serialize, Deserialize)]
pub struct ApiAuthority {
    /// The subject's common name.
    pub name: String,
    /// The certificate in PEM.
    pub certificate: String,
    /// The private key in PEM.
    pub private_key: String,
    /// The number of nodes that had been removed when it was generated. None of them has its key.
    pub removed_node_count: usize,
}

impl std::fmt::Debug for ApiAuthority {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("ApiAuthority").field("name", &self.name).finish_non_exhaustive()
    }
}

/// Each earlier authority adds one certificate to the TLS handshake.
const MAX_LATER_AUTHORITIES: usize = 32;

/// A change of [`Access`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AccessCommand {
    /// Adds tokens, and forgets those that expired before `time`.
    CreateTokens { tokens: Vec<AccessToken>, time: i64 },
    /// Revokes a token. The first revocation stands.
    RevokeToken { digest: Hash, time: i64 },
    /// Spends a one-use token on `public_key`. Repeating it with the same key is allowed.
    UseToken { digest: Hash, public_key: PublicKey },
    /// Advances the head of an audit chain. A head never moves backwards or changes its hash.
    AdvanceAuditHead(AuditHead),
    /// Records that the webhook has accepted this many findings. The count never decreases.
    AdvanceWebhookCursor(u64),
    /// Makes this the current authority, unless that one already excludes as many removed nodes.
    ReplaceAuthority(ApiAuthority),
    /// Adds an authority that a restore has lost, before those that exclude more removed nodes. Idempotent.
    RecoverAuthority(ApiAuthority),
    /// Repeats the revocation of a token in another history, and revokes what its user has issued here since `time`.
    /// It has no effect on a token that is already revoked.
    RecoverRevocation { digest: Hash, time: i64 },
    /// Revokes the tokens that the user `issuer` has created since `time`, and those that their users have created.
    RevokeIssuedTokens { issuer: String, time: i64 },
}

/// Returns the user name of a request that the key of the node `node_name` authenticates.
pub fn format_node_principal(node_name: &str) -> String {
    format!("node:{node_name}")
}

/// The tables of tokens and audit heads.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Access {
    /// The tokens by digest.
    #[serde(deserialize_with = "crate::index::deserialize_map")]
    pub tokens: OrdMap<Hash, Arc<AccessToken>>,
    /// The audit heads by chain.
    #[serde(deserialize_with = "crate::index::deserialize_map")]
    pub audit_heads: OrdMap<Hash, AuditHead>,
    /// The number of findings that the webhook has accepted.
    pub webhook_cursor: u64,
    /// The successors of the authority that the cluster was created with, oldest first.
    pub later_authorities: Arc<Vec<ApiAuthority>>,
}

impl Access {
    pub(crate) fn apply(&mut self, command: AccessCommand) -> Result<(), CommandError> {
        match command {
            AccessCommand::CreateTokens { tokens, time } => self.create_tokens(tokens, time),
            AccessCommand::RevokeToken { digest, time } => {
                self.get_token_mut(digest)?.revoked_at.get_or_insert(time);
                Ok(())
            }
            AccessCommand::RecoverRevocation { digest, time } => {
                self.revoke_with_issued_tokens(vec![(digest, time)]);
                Ok(())
            }
            AccessCommand::RevokeIssuedTokens { issuer, time } => {
                self.revoke_with_issued_tokens(self.iter_issued_tokens(&issuer, time).collect());
                Ok(())
            }
            AccessCommand::UseToken { digest, public_key } => {
                let token = self.get_token_mut(digest)?;
                if token.revoked_at.is_some() || *token.used_by.get_or_insert(public_key) != public_key {
                    return Err(CommandError::Conflict(format!(
                        "the one-use token for {:?} is already used or revoked; create a new one",
                        token.name
                    )));
                }
                Ok(())
            }
            AccessCommand::AdvanceWebhookCursor(count) => {
                self.webhook_cursor = self.webhook_cursor.max(count);
                Ok(())
            }
            AccessCommand::ReplaceAuthority(authority) => {
                let current = self.later_authorities.last();
                if current.is_none_or(|current| current.removed_node_count < authority.removed_node_count) {
                    self.insert_authority(authority);
                }
                Ok(())
            }
            AccessCommand::RecoverAuthority(authority) => {
                if self.find_authority(&authority.certificate).is_none() {
                    self.insert_authority(authority);
                }
                Ok(())
            }
            AccessCommand::AdvanceAuditHead(head) => {
                let current = self.audit_heads.get(&head.chain);
                if current.is_none_or(|current| current.entry_count < head.entry_count) {
                    self.audit_heads.insert(head.chain, head);
                }
                Ok(())
            }
        }
    }

    /// Iterates over the digest and the creation time of each unrevoked token that `issuer` has created since `time`.
    pub(crate) fn iter_issued_tokens(&self, issuer: &str, time: i64) -> impl Iterator<Item = (Hash, i64)> {
        let tokens = self.tokens.values().filter(move |token| token.created_by == issuer && token.created_at >= time);
        tokens.filter(|token| token.revoked_at.is_none()).map(|token| (token.digest, token.created_at))
    }

    /// Applies each of `revocations`, which are digests with times. A token records only the name of its creator, so this
    /// also revokes what another token of the same name has issued since then.
    fn revoke_with_issued_tokens(&mut self, mut revocations: Vec<(Hash, i64)>) {
        while let Some((digest, time)) = revocations.pop() {
            let Some(token) = self.tokens.get_mut(&digest).filter(|token| token.revoked_at.is_none()) else { continue };
            Arc::make_mut(token).revoked_at = Some(time);
            if matches!(token.grant, Grant::Api { role, .. } if role.has_permission(Permission::ManageRobots)) {
                let issuer = token.name.clone();
                revocations.extend(self.iter_issued_tokens(&issuer, time));
            }
        }
    }

    fn find_authority(&self, certificate: &str) -> Option<&ApiAuthority> {
        self.later_authorities.iter().find(|authority| authority.certificate == certificate)
    }

    fn insert_authority(&mut self, authority: ApiAuthority) {
        let authorities = Arc::make_mut(&mut self.later_authorities);
        let index = authorities.partition_point(|other| other.removed_node_count <= authority.removed_node_count);
        authorities.insert(index, authority);
        authorities.drain(..authorities.len().saturating_sub(MAX_LATER_AUTHORITIES));
    }

    /// Returns the commands that add the authorities which only `superseded` has. A restore has undone their removals,
    /// so they exclude no more nodes than their predecessor, and a repeated removal replaces them.
    pub(crate) fn list_authority_commands(&self, superseded: &Self) -> Vec<AccessCommand> {
        let (mut commands, mut removed_node_count) = (Vec::new(), 0);
        for old in superseded.later_authorities.iter() {
            match self.find_authority(&old.certificate) {
                Some(known) => removed_node_count = known.removed_node_count,
                None => {
                    commands.push(AccessCommand::RecoverAuthority(ApiAuthority { removed_node_count, ..old.clone() }))
                }
            }
        }
        commands
    }

    fn create_tokens(&mut self, tokens: Vec<AccessToken>, time: i64) -> Result<(), CommandError> {
        let previous = self.tokens.clone();
        for token in previous.values().filter(|token| token.expires_at < time) {
            self.tokens.remove(&token.digest);
        }
        for token in tokens {
            validate_name("name", &token.name)?;
            self.tokens.entry(token.digest).or_insert_with(|| Arc::new(token));
        }
        crate::names::validate_length("token list", self.tokens.len(), MAX_TOKEN_COUNT)
    }

    fn get_token_mut(&mut self, digest: Hash) -> Result<&mut AccessToken, CommandError> {
        let token = self.tokens.get_mut(&digest).map(Arc::make_mut);
        token.ok_or_else(|| CommandError::not_found("token", digest))
    }
}
