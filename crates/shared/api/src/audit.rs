//! The audit log.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// `GET` an [`AuditList`], with an [`AuditFilter`] as query parameters.
pub const AUDIT_PATH: &str = "/v1/audit";
/// The number of entries listed unless `limit` says otherwise.
pub const DEFAULT_AUDIT_LIMIT: usize = 1000;
/// The most entries in one response.
pub const MAX_AUDIT_LIMIT: usize = 100_000;

/// Selects entries.
#[derive(Clone, Debug, Default, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AuditFilter {
    /// Only entries from this RFC 3339 time on.
    pub from: Option<String>,
    /// Only entries up to this RFC 3339 time.
    pub to: Option<String>,
    /// Only this user's entries.
    pub user: Option<String>,
    /// Only this action, or the actions that start with it and a dot.
    pub action: Option<String>,
    /// Only entries that concern this site.
    pub site: Option<String>,
    /// How many of the newest matching entries to return.
    pub limit: Option<usize>,
    /// Only the entries that the answering node wrote.
    #[serde(default)]
    pub local: bool,
}

/// One recorded request. It is written before the act, which may then have failed.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AuditEntryInfo {
    /// The time on the node that served the request.
    pub time: String,
    /// Who made the request.
    pub user: String,
    /// With which role.
    pub role: String,
    /// Such as `query`, `export` or `robot.revoke`.
    pub action: String,
    /// The site that it concerns, if it is a single one.
    pub site: Option<String>,
    /// The parameters of the act.
    #[schema(value_type = Object)]
    pub details: serde_json::Value,
    /// The node that served it.
    pub node: String,
    /// The id of the chain that holds the entry.
    pub chain: String,
    /// Its position there, from 0.
    pub sequence: u64,
    /// Its hash.
    pub hash: String,
    /// Whether the control plane has recorded a head that covers it, after which removal is evident.
    pub committed: bool,
}

/// A period for which no process of a node has attested its entries, for example around a crash or a restart.
/// An entry that only this node had can be missing.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct UnverifiedPeriodInfo {
    /// The node's name.
    pub node: String,
    /// The start of the period.
    pub from: String,
    /// The end of the period.
    pub to: String,
}

/// Verified entries of the audit log.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AuditList {
    /// The entries, oldest first.
    pub entries: Vec<AuditEntryInfo>,
    /// Whether older entries may match too, beyond `limit`.
    pub truncated: bool,
    /// Why entries may be missing: each names a chain without an intact copy, or unreachable nodes.
    pub problems: Vec<String>,
    /// The periods that overlap the filter's times and are not attested, or whose chain has no intact copy.
    #[serde(default)]
    pub unverified: Vec<UnverifiedPeriodInfo>,
    /// The node that answered.
    pub node: String,
    /// The nodes that it did not reach. Each can have written entries of which it has the only copy.
    pub unreachable_nodes: Vec<String>,
}

impl AuditList {
    /// Replaces `unreachable_nodes`, and the problem that names them.
    pub fn set_unreachable_nodes(&mut self, names: Vec<String>) {
        let describe = |names: &[String]| {
            format!("{} did not answer, and may hold the only copies of recent entries", names.join(", "))
        };
        self.problems.retain(|problem| *problem != describe(&self.unreachable_nodes));
        self.problems.extend((!names.is_empty()).then(|| describe(&names)));
        self.unreachable_nodes = names;
    }

    /// Adds `local_list`, the answer to the same filter with `local`, if it is that of an unreachable node.
    pub fn merge_local_list(&mut self, local_list: Self, limit: usize) {
        let (reached, others): (Vec<_>, _) =
            self.unreachable_nodes.iter().cloned().partition(|name| *name == local_list.node);
        if reached.is_empty() {
            return;
        }
        if local_list.problems.iter().all(|problem| self.problems.contains(problem))
            && local_list.unreachable_nodes.is_empty()
        {
            self.set_unreachable_nodes(others);
            self.unverified.retain(|period| period.node != local_list.node);
            self.unverified.extend(local_list.unverified);
        }
        self.entries.extend(local_list.entries);
        self.entries.sort_by_cached_key(|entry| {
            (entry.time.parse::<jiff::Timestamp>().ok(), entry.chain.clone(), entry.sequence)
        });
        self.entries.dedup_by(|entry, previous| entry.hash == previous.hash);
        self.truncated |= local_list.truncated || self.entries.len() > limit;
        self.entries.drain(..self.entries.len().saturating_sub(limit));
    }
}
