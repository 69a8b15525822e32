//! What retention may delete without an operator's command.

use std::sync::Arc;

use cbb_format::NANOSECONDS_PER_SECOND;
use serde::{Deserialize, Serialize};

use crate::retention_rules::ExpiryCutoffs;
use crate::{RULE_GRACE_NS, RetentionRules};

/// Periods that end in the same step are merged, which bounds their number.
const PERIOD_STEP_NS: i64 = 3600 * NANOSECONDS_PER_SECOND;

/// Until `ends_at`, scheduled retention keeps whatever `rules` keep.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Period {
    rules: Arc<RetentionRules>,
    ends_at: i64,
}

/// The times in which an operator can correct a rule before it deletes anything by itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "EncodedGrace", into = "EncodedGrace")]
pub struct RetentionGrace {
    /// One for each recent change, in order.
    periods: Vec<Period>,
    applied_cutoffs: Arc<ExpiryCutoffs>,
}

/// The first two variants are the `Option` with which version 2 was released.
#[derive(Serialize, Deserialize)]
enum EncodedPeriods {
    None,
    Single(i64),
    Extended(Vec<Period>, Arc<ExpiryCutoffs>),
}

/// The rules are those of [`EncodedPeriods::Single`].
#[derive(Serialize, Deserialize)]
struct EncodedGrace(Arc<RetentionRules>, EncodedPeriods);

impl From<EncodedGrace> for RetentionGrace {
    fn from(EncodedGrace(rules, periods): EncodedGrace) -> Self {
        match periods {
            EncodedPeriods::None => Self::default(),
            EncodedPeriods::Single(ends_at) => Self { periods: vec![Period { rules, ends_at }], ..Self::default() },
            EncodedPeriods::Extended(periods, applied_cutoffs) => Self { periods, applied_cutoffs },
        }
    }
}

impl From<RetentionGrace> for EncodedGrace {
    fn from(RetentionGrace { periods, applied_cutoffs }: RetentionGrace) -> Self {
        match (&periods[..], *applied_cutoffs == ExpiryCutoffs::default()) {
            ([], true) => Self(Arc::default(), EncodedPeriods::None),
            ([period], true) => Self(period.rules.clone(), EncodedPeriods::Single(period.ends_at)),
            _ => Self(Arc::default(), EncodedPeriods::Extended(periods, applied_cutoffs)),
        }
    }
}

impl RetentionGrace {
    /// Returns the rules that scheduled retention applies at `time`, when `rules` are the latest.
    pub fn get_scheduled_rules(&self, rules: &RetentionRules, time: i64) -> RetentionRules {
        let periods = self.periods.iter().filter(|period| period.ends_at > time);
        periods.fold(rules.clone(), |merged, period| period.rules.merge_longest(&merged))
    }

    /// Returns when scheduled retention starts to apply all of `rules`, unless it does at `time`.
    pub fn get_end(&self, rules: &RetentionRules, time: i64) -> Option<i64> {
        let delays_rules = |period: &&Period| {
            let merged = period.rules.merge_longest(rules);
            let is_delayed = |name: &String| merged.get_max_age(name) != rules.get_max_age(name);
            let mut names = merged.type_max_ages.keys().chain(rules.type_max_ages.keys());
            period.ends_at > time && (merged.default_max_age != rules.default_max_age || names.any(is_delayed))
        };
        self.periods.iter().filter(delays_rules).map(|period| period.ends_at).max()
    }

    /// Returns the latest cutoffs that a release without the expiry set has applied.
    pub fn get_applied_cutoffs(&self) -> &Arc<ExpiryCutoffs> {
        &self.applied_cutoffs
    }

    pub(crate) fn advance_cutoffs(&mut self, cutoffs: &ExpiryCutoffs) {
        self.applied_cutoffs = self.applied_cutoffs.combine(cutoffs, i64::max).into();
    }

    pub(crate) fn limit_cutoffs(&mut self, cutoffs: &ExpiryCutoffs) {
        self.applied_cutoffs = self.applied_cutoffs.combine(cutoffs, i64::min).into();
    }

    /// Keeps whatever `rules` keep for [`RULE_GRACE_NS`] from `time`, at which they have been replaced.
    pub(crate) fn start_period(&mut self, mut rules: Arc<RetentionRules>, time: i64) {
        let ends_at = time.saturating_add(RULE_GRACE_NS);
        self.periods.retain(|period| period.ends_at > time);
        // A later step is the work of a fast clock.
        while let Some(last) = self.periods.pop_if(|last| last.ends_at / PERIOD_STEP_NS >= ends_at / PERIOD_STEP_NS) {
            rules = last.rules.merge_longest(&rules).into();
        }
        self.periods.push(Period { rules, ends_at });
    }
}
