//! The retention policy, and the record of what it has deleted.

use std::collections::BTreeMap;
use std::sync::Arc;

use cbb_format::limits::MAX_NAME_BYTES;
use cbb_format::system::is_system_type;
use cbb_format::{Hash, NodeId, ShardId};
use serde::{Deserialize, Serialize};

use crate::{CommandError, ExpiryCutoffs, Holds, RetentionGrace};

/// The most event types with a rule of their own.
pub const MAX_RETENTION_RULES: usize = 1024;
/// Older expiries remain in the transparency log only.
const MAX_LISTED_EXPIRIES: usize = 256;

/// For this long after a change of the rules, scheduled retention deletes nothing that the earlier rules kept.
pub const RULE_GRACE_NS: i64 = 7 * 86_400 * cbb_format::NANOSECONDS_PER_SECOND;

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

    /// Returns for how many seconds events of `event_type` are kept. `u64::MAX` is for ever.
    pub(crate) fn get_max_age(&self, event_type: &str) -> u64 {
        self.type_max_ages.get(event_type).copied().or(self.default_max_age).unwrap_or(u64::MAX)
    }

    /// Returns the receipts before which events have expired at `time`.
    pub fn compute_cutoffs(&self, time: i64) -> ExpiryCutoffs {
        let compute_cutoff = |seconds: u64| {
            time.saturating_sub_unsigned(seconds.saturating_mul(cbb_format::NANOSECONDS_PER_SECOND as u64))
        };
        let type_cutoffs = self.type_max_ages.iter().map(|(name, age)| (name.clone(), compute_cutoff(*age)));
        ExpiryCutoffs { type_cutoffs: type_cutoffs.collect(), default_cutoff: self.default_max_age.map(compute_cutoff) }
    }

    /// Returns the rules that keep whatever these rules or `other` keep.
    pub(crate) fn merge_longest(&self, other: &Self) -> Self {
        let default_max_age = self.default_max_age.zip(other.default_max_age).map(|(left, right)| left.max(right));
        let type_max_ages = (self.type_max_ages.keys().chain(other.type_max_ages.keys()))
            .map(|name| (name.clone(), self.get_max_age(name).max(other.get_max_age(name))))
            .filter(|(_, max_age)| *max_age != u64::MAX || default_max_age.is_some());
        Self { type_max_ages: type_max_ages.collect(), default_max_age }
    }

    /// Returns the changes after which these rules also keep whatever `other` keeps.
    pub(crate) fn list_extensions(&self, other: &Self) -> Vec<RetentionChange> {
        let merged = self.merge_longest(other);
        let default_change = RetentionChange { types: Vec::new(), max_age_seconds: merged.default_max_age };
        let names = std::collections::BTreeSet::from_iter(self.type_max_ages.keys().chain(merged.type_max_ages.keys()));
        let type_changes = names.into_iter().filter_map(|name| {
            let max_age_seconds = merged.type_max_ages.get(name).copied();
            (max_age_seconds != self.type_max_ages.get(name).copied())
                .then(|| RetentionChange { types: vec![name.clone()], max_age_seconds })
        });
        type_changes.chain((merged.default_max_age != self.default_max_age).then_some(default_change)).collect()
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
    /// Changes some rules at `time`, and starts their [`RetentionGrace`].
    ChangeRulesWithGrace {
        /// The change.
        change: RetentionChange,
        /// The present time.
        time: i64,
    },
    /// Notes the cutoffs of an expiry. Only a release without the expiry set writes this command.
    AdvanceCutoffs(ExpiryCutoffs),
    /// Adds to the expiry set.
    ExtendExpirySet {
        /// [`Retention::get_policy_version`] of the rules and holds that decided `changes`, if a pass decided them.
        policy_version: Option<u64>,
        /// The additions.
        changes: Vec<cbb_expiry::ExpiryChange>,
    },
}

/// The retention state.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Retention {
    /// The rules in force.
    pub rules: Arc<RetentionRules>,
    /// The latest expiries, oldest first.
    pub expiries: imbl::Vector<Expiry>,
    pub(crate) change_count: u64,
}

impl Retention {
    /// Returns about the latest receipt of an entry that has expired, or `i64::MIN` if none has.
    pub fn estimate_deleted_until(&self) -> i64 {
        let min_age = self.rules.type_max_ages.values().copied().chain(self.rules.default_max_age).min().unwrap_or(0);
        let min_age_ns = i64::try_from(min_age).unwrap_or(i64::MAX).saturating_mul(cbb_format::NANOSECONDS_PER_SECOND);
        self.expiries.back().map_or(i64::MIN, |expiry| expiry.time.saturating_sub(min_age_ns))
    }

    /// Returns a number that increases with every change of the rules and every new hold.
    pub fn get_policy_version(&self, holds: &Holds) -> u64 {
        self.change_count + holds.iter().len() as u64
    }

    /// Fails if a rule has changed or a hold was created since `policy_version`.
    pub(crate) fn check_policy_version(&self, policy_version: u64, holds: &Holds) -> Result<(), CommandError> {
        let reason = "a rule or a hold has changed since the expiry was planned";
        (policy_version == self.get_policy_version(holds)).then_some(()).ok_or(CommandError::Conflict(reason.into()))
    }

    pub(crate) fn apply(
        &mut self,
        command: RetentionCommand,
        holds: &Holds,
        grace: &mut RetentionGrace,
    ) -> Result<(), CommandError> {
        match command {
            RetentionCommand::ChangeRulesWithGrace { change, time } => {
                let earlier_rules = self.rules.clone();
                self.apply(RetentionCommand::ChangeRules(change), holds, grace)?;
                // Setting the same rule every day must not postpone it for ever.
                if self.rules != earlier_rules {
                    grace.start_period(earlier_rules, time);
                }
            }
            RetentionCommand::ExtendExpirySet { .. } => unreachable!("the control state has the expiry set"),
            RetentionCommand::AdvanceCutoffs(cutoffs) => grace.advance_cutoffs(&cutoffs),
            RetentionCommand::ChangeRules(change) => {
                Arc::make_mut(&mut self.rules).apply_change(&change)?;
                self.change_count += 1;
                // What a longer rule keeps must not become due again when a later change shortens the rule.
                if let Some(time) = self.expiries.iter().map(|expiry| expiry.time).max() {
                    grace.limit_cutoffs(&self.rules.compute_cutoffs(time));
                }
            }
            RetentionCommand::RecordExpiry(expiry) => {
                self.check_policy_version(expiry.policy_version, holds)?;
                self.expiries.push_back(expiry);
                if self.expiries.len() > MAX_LISTED_EXPIRIES {
                    self.expiries.pop_front();
                }
            }
        }
        Ok(())
    }
}
