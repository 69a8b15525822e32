//! The retention rules of single sites, which override those of the fleet.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{RetentionGrace, RetentionRules};

/// The retention state of a site that has had a rule of its own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SiteRetention {
    /// The site's own rules.
    pub rules: Arc<RetentionRules>,
    /// Its periods have the results of [`ControlState::resolve_rules`], because a change of either kind of rule starts one.
    pub(crate) grace: RetentionGrace,
}
