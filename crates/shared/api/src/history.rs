//! Holds, retention, and the jobs that scrub, archive and expire stored history.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::query::SelectionRequest;

/// `GET` a [`HoldList`], or `POST` [`CreateHold`].
pub const HOLDS_PATH: &str = "/v1/holds";
/// `POST` [`ReleaseHold`].
pub const RELEASE_HOLD_PATH: &str = "/v1/holds/release";
/// `GET` the [`RetentionPolicy`], or `POST` [`ChangeRetention`].
pub const RETENTION_PATH: &str = "/v1/retention";
/// `POST` [`ReleaseWithheld`], for the [`RetentionPolicy`].
pub const RELEASE_WITHHELD_PATH: &str = "/v1/retention/release";
/// `POST` [`StartJob`], or `GET` with [`JobId`]. Both return a [`JobStatus`].
pub const JOBS_PATH: &str = "/v1/storage/jobs";

/// Keeps a selection, and everything that its bundle needs, whatever the retention rules.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateHold {
    /// A name that no other hold has had.
    pub name: String,
    /// What to keep.
    pub selection: SelectionRequest,
    /// Why it is kept.
    #[serde(default)]
    pub reason: String,
}

/// Ends a hold.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReleaseHold {
    /// The hold's name.
    pub name: String,
}

/// A hold.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HoldInfo {
    /// Its name.
    pub name: String,
    /// What it keeps, with times in RFC 3339.
    pub selection: SelectionRequest,
    /// Why.
    pub reason: String,
    /// Who created it.
    pub created_by: String,
    /// When it was created.
    pub created_at: String,
    /// When it ended.
    pub released_at: Option<String>,
}

/// A new hold.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CreatedHold {
    /// The hold.
    pub hold: HoldInfo,
    /// The robots of which a part of the selection had already expired, as far as could be checked.
    pub expired_robots: Vec<String>,
}

/// The holds of the caller's sites.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HoldList {
    /// In name order, released ones included.
    pub holds: Vec<HoldInfo>,
}

/// Sets or removes retention rules.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ChangeRetention {
    /// The site whose own rules change. Without it, those of the fleet change.
    #[serde(default)]
    pub site: Option<String>,
    /// The event types whose rules change. An empty list changes the rule for all other types.
    pub types: Vec<String>,
    /// For how long after their receipt the events are kept; `null` removes the rules.
    pub max_age_seconds: Option<u64>,
    /// Accepts a new rule for a type that no robot has recorded yet.
    #[serde(default)]
    pub allow_unrecorded_types: bool,
}

/// The retention rules, and what they deleted last.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RetentionPolicy {
    /// The age limit of each event type that has one, in seconds.
    pub type_max_age_seconds: BTreeMap<String, u64>,
    /// The age limit of all other types.
    pub default_max_age_seconds: Option<u64>,
    /// The own rules of each of the caller's sites that has any.
    #[serde(default)]
    pub sites: BTreeMap<String, SiteRules>,
    /// The erasures of the sites that the caller administers, oldest first.
    #[serde(default)]
    pub erasures: Vec<crate::erasure::ErasureInfo>,
    /// If a recent change deletes more than the rules before it: when the daily pass starts to apply it.
    #[serde(default)]
    pub scheduled_from: Option<String>,
    /// After a restore or a witness's refusal: the earliest time at which the daily pass deletes anything again.
    #[serde(default)]
    pub paused_until: Option<String>,
    /// After a change: its new types that no robot has recorded.
    #[serde(default)]
    pub unrecorded_types: Vec<String>,
    /// The latest expiries, oldest first. The transparency log has all of them.
    pub expiries: Vec<ExpiryInfo>,
}

/// The rules of one site. They replace the fleet's rule for the same type, and that for other types.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SiteRules {
    /// The age limit of each event type that has one, in seconds.
    pub type_max_age_seconds: BTreeMap<String, u64>,
    /// The age limit of the types that have no rule of the site or of the fleet.
    pub default_max_age_seconds: Option<u64>,
}

/// One commit of retention.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ExpiryInfo {
    /// When it was logged.
    pub time: String,
    /// The shard.
    pub shard: u32,
    /// The node that rewrote the records.
    pub node: u32,
    /// Events of which the header and the payload's digest remain.
    pub redacted_events: u64,
    /// Entries of which nothing remains.
    pub deleted_entries: u64,
    /// The SHA-256 of the catalogue entry that names the ranges.
    pub catalog_digest: String,
}

/// What a job does on each node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum JobKind {
    /// Verifies all stored history, and waits for the repair of what is damaged.
    Scrub,
    /// Moves records to the cold tier.
    Archive {
        /// Only those received at least this long ago.
        min_age_seconds: u64,
    },
    /// Applies the retention rules.
    Expire,
    /// Counts what the retention rules would delete.
    PreviewExpiry {
        /// A change to assume.
        change: Option<ChangeRetention>,
    },
    /// Frees the local copies of what other nodes have archived or expired.
    ReleaseCopies,
}

/// Starts a job on every node. Repeating the request starts nothing new.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StartJob {
    /// A random number that the caller chooses.
    pub id: u64,
    /// What to do.
    pub kind: JobKind,
}

/// Names a job.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
pub struct JobId {
    /// [`StartJob::id`].
    pub id: u64,
}

/// Damage that a scrub found.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DamageInfo {
    /// The file or object.
    pub path: String,
    /// What is wrong with it.
    pub reason: String,
    /// Whether it has been rebuilt, or refilled from other replicas.
    pub repaired: bool,
}

/// Serves the payloads that a robot has uploaded so far for sequences that had already expired.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReleaseWithheld {
    /// The robot's name.
    pub robot: String,
}

/// What one node has done of a job.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct NodeJobStatus {
    /// The node's name.
    pub node: String,
    /// Whether the job has ended on this node.
    pub finished: bool,
    /// Why it failed. With `finished` false, why the node did not answer.
    pub error: Option<String>,
    /// The bytes that a scrub has verified.
    pub checked_bytes: u64,
    /// The bytes that a scrub is known to need to verify.
    pub total_bytes: u64,
    /// What a scrub found.
    pub damage: Vec<DamageInfo>,
    /// Objects written to the cold tier.
    pub written_objects: u64,
    /// Their size.
    pub written_bytes: u64,
    /// The entries in them.
    pub written_entries: u64,
    /// Objects deleted from the cold tier.
    pub deleted_objects: u64,
    /// Events of which the header and the payload's digest remain.
    pub redacted_events: u64,
    /// Entries of which nothing remains.
    pub deleted_entries: u64,
    /// The uncompressed size of the payloads of both.
    pub expired_payload_bytes: u64,
    /// Entries that are old enough for a rule, and that a hold keeps.
    pub held_entries: u64,
    /// The holds that can keep those entries, each with the cause for which it keeps every entry of the fleet that can
    /// precede its end, if it does.
    #[serde(default)]
    pub holds: BTreeMap<String, Option<String>>,
    /// The robots with payloads that arrived after their sequences had expired, and that are neither proven copies nor
    /// proven forks. Those payloads are stored and not served.
    #[serde(default)]
    pub withheld_robots: Vec<String>,
}

/// A job on all nodes.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct JobStatus {
    /// Whether all nodes use one archive. If not, each has a cold tier on its own disk.
    pub shared_archive: bool,
    /// One row per node.
    pub nodes: Vec<NodeJobStatus>,
}
