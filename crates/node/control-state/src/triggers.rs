//! Triggers: readers of the event stream whose cursors are in the control state.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use cbb_format::{NANOSECONDS_PER_SECOND, ShardId};
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use crate::names::validate_length;
use crate::{CommandError, validate_name};

/// The most triggers of a cluster.
pub const MAX_TRIGGER_COUNT: usize = 200;
/// The longest time before or after a match that a trigger keeps.
pub const MAX_TRIGGER_WINDOW_NS: i64 = 3600 * NANOSECONDS_PER_SECOND;
/// The name of a trigger starts the names of its cases.
const MAX_TRIGGER_NAME_BYTES: usize = 200;
const MAX_TRIGGER_TEXT_BYTES: usize = 16 << 10;
/// A hold's margin of 5 s, and 5 s in which an event enters the transparency log.
const RETENTION_MARGIN_NS: i64 = 10 * NANOSECONDS_PER_SECOND;

/// The receiver of a trigger's cases.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TriggerWebhook {
    /// It can contain a secret, so no response and no log shows it.
    pub url: String,
    /// The scheme, host and port of `url`.
    pub origin: String,
    /// Whether an administrator of all sites has named `url`. Otherwise `origin` must be allowed.
    pub is_approved: bool,
}

impl fmt::Debug for TriggerWebhook {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("TriggerWebhook").field("origin", &self.origin).finish_non_exhaustive()
    }
}

/// Which events a trigger matches, and what the case of a match keeps.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TriggerRule {
    /// The event types.
    pub types: Vec<String>,
    /// The only site, or `None` for each site of the trigger's scope.
    pub site: Option<String>,
    /// Conditions on the payload, as in a search.
    pub fields: Vec<String>,
    /// A case starts this long before its match.
    pub before_ns: i64,
    /// A case ends this long after its match.
    pub after_ns: i64,
    /// In metres around the matching robot. Without it, a case has the zone or the site of its match.
    pub radius: Option<f64>,
    /// Receives each case.
    pub webhook: Option<TriggerWebhook>,
}

/// How far a trigger has read the event stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TriggerProgress {
    /// Increases with each commit, so that only one reader can continue from `cursor`.
    pub revision: u64,
    /// The text of the stream's cursor.
    pub cursor: String,
    /// The time at which `cursor` was at the head of the log, except for `delayed_shards`.
    pub read_until: i64,
    /// The shards that are behind, each with its own earlier time.
    pub delayed_shards: BTreeMap<ShardId, i64>,
    /// The number of matches.
    pub match_count: u64,
    /// The number of gaps that the stream has reported.
    pub gap_count: u64,
    /// The message of the latest gap.
    pub last_gap: Option<String>,
}

impl TriggerProgress {
    /// Returns the earliest time up to which a shard has been read.
    pub fn get_min_read_time(&self) -> i64 {
        self.delayed_shards.values().copied().fold(self.read_until, i64::min)
    }
}

/// A rule that opens a case for each matching event.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Trigger {
    /// Unique among the present triggers.
    pub name: String,
    /// Random, so that a later trigger with the same name differs.
    pub id: u64,
    /// What it matches and keeps.
    pub rule: TriggerRule,
    /// The user who created it, and who owns its cases.
    pub owner: String,
    /// The sites that `owner` could read then; empty means all.
    pub scope: BTreeSet<String>,
    /// When it was created.
    pub created_at: i64,
    /// Its position in the event stream.
    pub progress: TriggerProgress,
}

impl Trigger {
    /// Whether the trigger reads the events of `site`.
    pub fn reads_site(&self, site: &str) -> bool {
        (self.scope.is_empty() || self.scope.contains(site)) && self.rule.site.as_ref().is_none_or(|own| own == site)
    }

    /// Returns the earliest receipt that the case of a match after `read_until` can need, unless the match is late.
    pub(crate) fn get_retention_limit(&self, read_until: i64) -> i64 {
        read_until.saturating_sub(self.rule.before_ns + RETENTION_MARGIN_NS)
    }

    pub(crate) fn validate(&self) -> Result<(), CommandError> {
        let TriggerRule { types, fields, before_ns, after_ns, radius, webhook, .. } = &self.rule;
        validate_name("trigger name", &self.name)?;
        validate_length("trigger name", self.name.len(), MAX_TRIGGER_NAME_BYTES)?;
        types.iter().try_for_each(|name| validate_name("event type", name))?;
        let texts = types.iter().chain(fields).chain(webhook.iter().map(|webhook| &webhook.url));
        validate_length("trigger", texts.map(|text| text.len() + 1).sum(), MAX_TRIGGER_TEXT_BYTES)?;
        let reason = if types.is_empty() {
            "it names no event type".to_owned()
        } else if [before_ns, after_ns].iter().any(|duration| !(0..=MAX_TRIGGER_WINDOW_NS).contains(duration)) {
            format!("before and after are limited to {} s", MAX_TRIGGER_WINDOW_NS / NANOSECONDS_PER_SECOND)
        } else if let Some(radius) = radius.filter(|radius| !(f64::MIN_POSITIVE..=1e9).contains(radius)) {
            format!("radius={radius} is not a positive number of metres")
        } else {
            return Ok(());
        };
        Err(CommandError::invalid("trigger", reason))
    }
}

/// A change of the triggers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TriggerCommand {
    /// Adds a trigger. Repeating its name, owner and rule changes nothing.
    Create(Box<Trigger>),
    /// Removes a trigger. Its cases stay.
    Delete {
        /// The trigger's name.
        name: String,
    },
    /// Replaces the progress of a trigger. It fails unless `progress` has the next revision.
    Advance {
        /// [`Trigger::id`].
        id: u64,
        /// The new progress.
        progress: TriggerProgress,
    },
    /// Allows or forbids webhooks to one scheme, host and port.
    SetWebhookOrigin {
        /// As [`TriggerWebhook::origin`].
        origin: String,
        /// Whether every user's triggers may call it.
        is_allowed: bool,
    },
}

/// The table of triggers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Triggers {
    #[serde(deserialize_with = "crate::index::deserialize_map")]
    pub(crate) by_name: OrdMap<String, Arc<Trigger>>,
    /// The destinations that an administrator has allowed.
    pub webhook_origins: OrdSet<String>,
}

impl Triggers {
    /// Returns the trigger named `name`.
    pub fn get(&self, name: &str) -> Option<&Arc<Trigger>> {
        self.by_name.get(name)
    }

    /// Returns the trigger that has `id`.
    pub fn find_by_id(&self, id: u64) -> Option<&Arc<Trigger>> {
        self.iter().find(|trigger| trigger.id == id)
    }

    /// Iterates over the triggers in name order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Arc<Trigger>> {
        self.by_name.values()
    }

    /// Whether a node may call `webhook`.
    pub fn allows_webhook(&self, webhook: &TriggerWebhook) -> bool {
        webhook.is_approved || self.webhook_origins.contains(&webhook.origin)
    }
}
