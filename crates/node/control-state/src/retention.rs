//! The retention policy, and the record of what it has deleted.

use std::collections::BTreeMap;
use std::sync::Arc;

use cbb_format::limits::MAX_NAME_BYTES;
use cbb_format::system::is_system_type;
use cbb_format::{Hash, NodeId, ShardId};
use serde::{Deserialize, Serialize};

use crate::{CommandError, Holds};

/// The most event types with a rule of their own.
pub const MAX_RETENTION_RULES: usize = 1024;
/// Older expiries remain in the transparency log only.
const MAX_LISTED_EXPIRIES: usize = 256;

/// For how many seconds after their receipt events are kept. Without a rule, nothing expires.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetentionRules {
    /// By event type.
    pub type_max_ages: BTreeMap<String, u64>,
    /// For all other types.
    pub default_max_age: Option<u64>,
}

/// A change of some rules.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetentionChange {
    /// The event types whose rules change; if there is none, the default rule changes.
    pub types: Vec<String>,
    /// The new age in seconds, or nothing to remove the rules.
    pub max_age_seconds: Option<u64>,
}

impl RetentionRules {
    /// Whether there is no rule.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Applies `change`. After an error the rules may be partly changed.
    pub fn apply_change(&mut self, change: &RetentionChange) -> Result<(), CommandError> {
        if change.max_age_seconds == Some(0) {
            return Err(CommandError::invalid("max_age_seconds", "it is 0"));
        }
        if change.types.is_empty() {
            self.default_max_age = change.max_age_seconds;
        }
        for name in &change.types {
            if name.is_empty() || name.len() > MAX_NAME_BYTES || is_system_type(name) {
                let reason =
                    format!("{name:?} is empty, longer than {MAX_NAME_BYTES} bytes, or reserved for the recorder");
                return Err(CommandError::invalid("event type", reason));
            }
            match change.max_age_seconds {
                Some(seconds) => self.type_max_ages.insert(name.clone(), seconds),
                None => self.type_max_ages.remove(name),
            };
        }
        if self.type_max_ages.len() > MAX_RETENTION_RULES {
            let reason = format!("the limit is {MAX_RETENTION_RULES} rules");
            return Err(CommandError::invalid("retention policy", reason));
        }
        Ok(())
    }
}

/// One commit of retention.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expiry {
    /// The shard whose records were rewritten.
    pub shard: ShardId,
    /// The node that rewrote them.
    pub node: NodeId,
    /// When it did.
    pub time: i64,
    /// [`Retention::get_policy_version`] of the rules and holds that it applied.
    pub policy_version: u64,
    /// Events of which the header and the payload's digest remain.
    pub redacted_events: u64,
    /// Entries of which nothing remains.
    pub deleted_entries: u64,
    /// The SHA-256 of the catalogue entry that names the rewritten ranges.
    pub catalog_digest: Hash,
}

/// A change of the retention state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RetentionCommand {
    /// Changes some rules.
    ChangeRules(RetentionChange),
    /// Permits and logs an expiry, unless a rule has changed or a hold was created since its plan.
    RecordExpiry(Expiry),
}

/// The retention state.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Retention {
    /// The rules in force.
    pub rules: Arc<RetentionRules>,
    /// The latest expiries, oldest first.
    pub expiries: imbl::Vector<Expiry>,
    change_count: u64,
}

impl Retention {
    /// Returns a number that increases with every change of the rules and every new hold.
    pub fn get_policy_version(&self, holds: &Holds) -> u64 {
        self.change_count + holds.iter().len() as u64
    }

    pub(crate) fn apply(&mut self, command: RetentionCommand, holds: &Holds) -> Result<(), CommandError> {
        match command {
            RetentionCommand::ChangeRules(change) => {
                Arc::make_mut(&mut self.rules).apply_change(&change)?;
                self.change_count += 1;
            }
            RetentionCommand::RecordExpiry(expiry) => {
                if expiry.policy_version != self.get_policy_version(holds) {
                    let reason = "a rule or a hold has changed since the expiry was planned";
                    return Err(CommandError::Conflict(reason.into()));
                }
                self.expiries.push_back(expiry);
                if self.expiries.len() > MAX_LISTED_EXPIRIES {
                    self.expiries.pop_front();
                }
            }
        }
        Ok(())
    }
}
