//! Roles, tokens and login.

use std::collections::BTreeSet;

pub use cbb_control_state::{Permission, Role};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Secret;

/// `GET` the caller's [`CallerInfo`].
pub const CALLER_PATH: &str = "/v1/caller";
/// `GET` a [`TokenList`], or `POST` [`CreateApiToken`].
pub const TOKENS_PATH: &str = "/v1/tokens";
/// `POST` [`CreateJoinToken`].
pub const JOIN_TOKENS_PATH: &str = "/v1/tokens/join";
/// `POST` [`CreateEnrollmentTokens`].
pub const ENROLLMENT_TOKENS_PATH: &str = "/v1/tokens/enrollment";
/// `POST` [`RevokeToken`].
pub const REVOKE_TOKEN_PATH: &str = "/v1/tokens/revoke";

/// The longest lifetime of a token: 366 days.
pub const MAX_TOKEN_LIFETIME_SECONDS: u64 = 366 * 86_400;

/// Who the cluster takes the caller to be.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CallerInfo {
    /// The name in the audit log.
    pub name: String,
    /// The caller's role.
    #[schema(value_type = String)]
    pub role: Role,
    /// The sites that the role applies to; empty means all.
    pub sites: BTreeSet<String>,
    /// Whether the role may read recorded events.
    #[serde(default)]
    pub can_investigate: bool,
    /// Whether the role may list findings.
    #[serde(default)]
    pub can_read_findings: bool,
}

/// Creates an API token.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateApiToken {
    /// The person or program that will use it.
    pub name: String,
    /// `administrator`, `operator`, `investigator`, `auditor` or `monitor`.
    #[schema(value_type = String)]
    pub role: Role,
    /// The sites that the role applies to; empty means all.
    #[serde(default)]
    pub sites: BTreeSet<String>,
    /// The time until it expires.
    pub lifetime_seconds: u64,
}

/// Creates a token with which one node joins.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateJoinToken {
    /// The time until it expires.
    pub lifetime_seconds: u64,
}

/// A robot's name and site.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RobotPlacement {
    /// The robot's name.
    pub name: String,
    /// The name of its site.
    pub site: String,
}

/// Creates one enrolment token for each robot, or none at all.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateEnrollmentTokens {
    /// At most [`crate::robots::MAX_ROBOTS_PER_REQUEST`] robots.
    pub robots: Vec<RobotPlacement>,
    /// Allows robots that exist already; enrolment then revokes their old keys.
    #[serde(default)]
    pub replace: bool,
    /// Makes every check, and creates no token.
    #[serde(default)]
    pub dry_run: bool,
    /// The time until the tokens expire.
    pub lifetime_seconds: u64,
}

/// A new token. Its secret cannot be read again.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CreatedToken {
    /// Names the token in lists and for revocation.
    pub id: String,
    /// The bearer credential.
    pub token: Secret,
    /// When it expires.
    pub expires_at: String,
}

/// New tokens, in the order of the request, and where to use them.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CreatedTokens {
    /// The tokens.
    pub tokens: Vec<CreatedToken>,
    /// Base URLs of the cluster's current nodes.
    pub endpoints: Vec<String>,
}

/// Revokes a token.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RevokeToken {
    /// The token's id.
    pub id: String,
}

/// A token without its secret.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TokenInfo {
    /// Its id.
    pub id: String,
    /// The user or robot that it is for.
    pub name: String,
    /// A role, `join` or `enrollment`.
    pub grant: String,
    /// The sites that it applies to; empty means all.
    pub sites: BTreeSet<String>,
    /// `valid`, `used`, `revoked` or `expired`.
    pub state: String,
    /// Who created it.
    pub created_by: String,
    /// When it expires.
    pub expires_at: String,
}

/// The tokens that the cluster remembers.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TokenList {
    /// The tokens, oldest first.
    pub tokens: Vec<TokenInfo>,
}

/// Where to obtain an ID token. A node with OIDC configured sends it with every 401 response.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LoginSettings {
    /// The OpenID Connect issuer URL.
    pub issuer: String,
    /// The public client registered there.
    pub client_id: String,
    /// The scopes to request.
    pub scopes: Vec<String>,
    /// The claims that the node reads. If the ID token lacks one, append `~` and the access token to it,
    /// and the node asks the provider's UserInfo endpoint.
    #[serde(default)]
    pub claims: Vec<String>,
}

/// Separates an ID token from its access token in a credential.
pub const ACCESS_TOKEN_SEPARATOR: char = '~';
