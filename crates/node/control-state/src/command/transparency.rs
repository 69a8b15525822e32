//! The agreed state of the transparency log: its head, its keys and witnesses, and references to
//! the records that hold its history as shard data.

use std::sync::Arc;

use cbb_format::ShardId;
use cbb_merkle::Frontier;
use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};

use crate::log_commands::{AttestationKind, SurvivingHead, TransparencyCommand};
use crate::log_records::{History, RecordAddress, RecordLink, TreeAddress};
use crate::log_settings::LogSettings;
use crate::names::validate_length;
use crate::{Command, CommandError};

/// A committed change that waits to enter the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PendingChange {
    Command(Command),
    LogSettings(String),
    /// A restore. While it is the first change, the log waits for [`TransparencyCommand::Resume`].
    Restoration,
}

/// The replicated state of the transparency log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Transparency {
    pub settings: Arc<LogSettings>,
    pub frontier: Arc<Frontier>,
    /// The batches of log entries.
    pub rounds: Arc<History>,
    /// The latest round that has rosters.
    pub roster_round: Option<RecordLink>,
    /// Each shard's trees. A split shard starts with its parent's.
    #[serde(deserialize_with = "crate::index::deserialize_map")]
    pub trees: OrdMap<ShardId, Arc<History>>,
    cosignatures: Arc<History>,
    timestamps: Arc<History>,
    /// The findings before this index are in the log.
    pub logged_finding_count: usize,
    /// Each with the version that made it.
    pub pending_changes: Vector<Arc<(u64, PendingChange)>>,
}

impl Transparency {
    /// Returns the attested checkpoints of `kind`.
    pub fn get_attestations(&self, kind: AttestationKind) -> &Arc<History> {
        match kind {
            AttestationKind::Cosignatures => &self.cosignatures,
            AttestationKind::Timestamp => &self.timestamps,
        }
    }

    /// Returns the trees of `shard`.
    pub fn get_trees(&self, shard: ShardId) -> Arc<History> {
        self.trees.get(&shard).cloned().unwrap_or_default()
    }

    /// Returns `address` in the form that a [`LogAdvance`] from this state takes.
    pub fn abbreviate_address(&self, RecordAddress { shard, chain, sequence }: RecordAddress) -> TreeAddress {
        let latest_chain = self.get_trees(shard).get_latest().map(|link| link.address.chain);
        TreeAddress { shard, chain: (latest_chain != Some(chain)).then_some(chain), sequence }
    }

    /// Whether the cluster has been restored, and the head may name records that are lost. Nothing signs that head.
    pub fn is_suspended(&self) -> bool {
        self.pending_changes.front().is_some_and(|change| matches!(change.1, PendingChange::Restoration))
    }

    pub(crate) fn suspend_log(&mut self, version: u64) {
        if !self.is_suspended() {
            self.pending_changes.push_front(Arc::new((version, PendingChange::Restoration)));
        }
        (self.frontier, self.roster_round) = Default::default();
    }

    fn resume_log(&mut self, head: SurvivingHead, version: u64) -> Result<(), CommandError> {
        if !self.is_suspended() {
            return Err(CommandError::Conflict("the log is not suspended".to_owned()));
        }
        self.pending_changes.pop_front();
        let description = format!("resumed the log at size {} after a restore", head.frontier.get_size());
        self.queue_change(version, PendingChange::LogSettings(description));
        (self.frontier, self.rounds) = (head.frontier.into(), head.rounds.into());
        (self.cosignatures, self.timestamps) = (head.cosignatures.into(), head.timestamps.into());
        self.trees = head.trees.into_iter().map(|(shard, history)| (shard, Arc::new(history))).collect();
        self.logged_finding_count = head.logged_finding_count;
        Ok(())
    }

    pub(crate) fn queue_change(&mut self, version: u64, change: PendingChange) {
        self.pending_changes.push_back(Arc::new((version, change)));
    }

    pub(crate) fn apply(&mut self, command: TransparencyCommand, version: u64) -> Result<(), CommandError> {
        match command {
            TransparencyCommand::Advance(advance) => {
                let size = advance.frontier.get_size();
                check_growth(self.frontier.get_size(), advance.expected_size, size)?;
                validate_length("list of logged changes", advance.change_count, self.pending_changes.len())?;
                for (log_index, TreeAddress { shard, chain, sequence }) in (advance.expected_size..).zip(advance.trees)
                {
                    let history = Arc::make_mut(self.trees.entry(shard).or_default());
                    let chain = chain.or(history.get_latest().map(|link| link.address.chain));
                    let chain = chain.ok_or_else(|| CommandError::not_found("latest tree of shard", shard))?;
                    history.push(RecordAddress { shard, chain, sequence }, log_index, advance.time_ns);
                }
                Arc::make_mut(&mut self.rounds).push(advance.address, size, advance.time_ns);
                if advance.has_rosters {
                    self.roster_round = self.rounds.get_latest();
                }
                self.frontier = Arc::new(advance.frontier);
                self.logged_finding_count += advance.finding_count;
                self.pending_changes = self.pending_changes.skip(advance.change_count);
            }
            TransparencyCommand::Attest { kind, expected_size, size, address, time_ns } => {
                let history = match kind {
                    AttestationKind::Cosignatures => &mut self.cosignatures,
                    AttestationKind::Timestamp => &mut self.timestamps,
                };
                check_growth(history.get_log_position(), expected_size, size)?;
                Arc::make_mut(history).push(address, size, time_ns);
            }
            TransparencyCommand::Resume(head) | TransparencyCommand::ResumeEarlierBranch { head, .. } => {
                self.resume_log(*head, version)?
            }
            TransparencyCommand::Configure(change) => {
                let description = Arc::make_mut(&mut self.settings).apply(change)?;
                self.queue_change(version, PendingChange::LogSettings(description));
            }
        }
        Ok(())
    }
}

fn check_growth(size: u64, expected_size: u64, new_size: u64) -> Result<(), CommandError> {
    if size != expected_size || new_size <= size {
        return Err(CommandError::Conflict(format!(
            "the log has size {size} and cannot advance from {expected_size} to {new_size}"
        )));
    }
    Ok(())
}
