//! The rules that say at which age payloads and entries expire.

use std::collections::BTreeMap;

use cbb_format::limits::MAX_NAME_BYTES;
use cbb_format::system::is_system_type;
use serde::{Deserialize, Serialize};

use crate::CommandError;

/// The most event types with a rule of their own.
pub const MAX_RETENTION_RULES: usize = 1024;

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

/// The receipt before which events expire.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpiryCutoffs {
    /// By event type.
    pub type_cutoffs: BTreeMap<String, i64>,
    /// For all other types.
    pub default_cutoff: Option<i64>,
}

impl ExpiryCutoffs {
    /// Returns the result of `choose` for the cutoffs of each type. A type that never expires has `i64::MIN`.
    pub fn combine(&self, other: &Self, choose: impl Fn(i64, i64) -> i64) -> Self {
        let choose =
            |left: Option<i64>, right: Option<i64>| choose(left.unwrap_or(i64::MIN), right.unwrap_or(i64::MIN));
        let get_cutoff = |cutoffs: &Self, name| cutoffs.type_cutoffs.get(name).copied().or(cutoffs.default_cutoff);
        let default_cutoff =
            Some(choose(self.default_cutoff, other.default_cutoff)).filter(|cutoff| *cutoff != i64::MIN);
        let type_cutoffs = (self.type_cutoffs.keys().chain(other.type_cutoffs.keys()))
            .map(|name| (name.clone(), choose(get_cutoff(self, name), get_cutoff(other, name))))
            .filter(|(_, cutoff)| *cutoff != default_cutoff.unwrap_or(i64::MIN));
        Self { type_cutoffs: type_cutoffs.collect(), default_cutoff }
    }
}
