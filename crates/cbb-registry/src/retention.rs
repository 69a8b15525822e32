//! The retention policy.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::CommandError;

/// How long one class of events is kept.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetentionRule {
    /// The event types of the class.
    pub event_types: Vec<String>,
    pub max_age_seconds: u64,
}

/// A change of the retention policy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RetentionCommand {
    /// Replaces all rules.
    SetRules(Vec<RetentionRule>),
}

/// The retention policy. Without rules, nothing expires.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Retention {
    pub rules: Arc<Vec<RetentionRule>>,
}

impl Retention {
    pub(crate) fn apply(&mut self, command: RetentionCommand) -> Result<(), CommandError> {
        let RetentionCommand::SetRules(rules) = command;
        self.rules = Arc::new(rules);
        Ok(())
    }
}
