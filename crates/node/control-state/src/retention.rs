//! The retention policy, and the record of what it has deleted.

use std::sync::Arc;

use cbb_format::{ChainId, Hash, NodeId, ShardId};
use serde::{Deserialize, Serialize};

use crate::retention_rules::{RetentionChange, RetentionRules};
use crate::{CommandError, ExpiryCutoffs, Holds, RetentionGrace};

/// Older expiries remain in the transparency log only.
const MAX_LISTED_EXPIRIES: usize = 256;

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
    /// Changes some rules of one site.
    ChangeSiteRules {
        /// The site.
        site: cbb_format::SiteId,
        /// The change.
        change: RetentionChange,
        /// The present time, if the change starts a grace period.
        time: Option<i64>,
    },
    /// Adds an erasure. Repeating its id and selection changes nothing.
    CreateErasure(Box<crate::Erasure>),
    /// Records that the expiry set has what an evaluation of an erasure has selected.
    SetErasureEvaluation {
        /// [`crate::Erasure::id`].
        id: u64,
        /// The result.
        evaluation: crate::ErasureEvaluation,
    },
    /// Records where the chains of a spool end, all of which a salvage has saved.
    RecordSalvage(Vec<(ChainId, SalvagedEnd)>),
    /// Records that the files can have payloads which the erasure with this id has just expired.
    RequestPurge(u64),
    /// Records the success of a purge that began after [`crate::Erasures::list_purge_requests`] had this result.
    CompletePurge(Vec<crate::PurgeRequest>),
}

/// The end of a chain in a spool that is salvaged in full. Holds wait for no later entry from before `time`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SalvagedEnd {
    /// The sequence of the spool's last entry.
    pub last_sequence: u64,
    /// When the salvage ended.
    pub time: i64,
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
            RetentionCommand::ExtendExpirySet { .. }
            | RetentionCommand::ChangeSiteRules { .. }
            | RetentionCommand::CreateErasure(_)
            | RetentionCommand::RecordSalvage(_)
            | RetentionCommand::RequestPurge(_)
            | RetentionCommand::CompletePurge(_)
            | RetentionCommand::SetErasureEvaluation { .. } => unreachable!("the control state applies this command"),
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
