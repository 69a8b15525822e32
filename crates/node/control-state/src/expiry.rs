//! The commands that extend the expiry set.

use cbb_expiry::{ExpiryChange, Release, TypeSelection};
use cbb_format::{ChainId, SequenceSet, StreamClass};

use crate::{Command, CommandError, ControlState, RetentionCommand};

/// A command ends at about this size, which is well below Raft's limit.
const COMMAND_BYTES: usize = 1 << 20;

/// Returns an upper bound on the encoded size of `change`.
fn estimate_length(change: &ExpiryChange) -> usize {
    let count_name_bytes = |types: &TypeSelection| types.named_types.keys().map(|name| name.len() + 3).sum::<usize>();
    let (sequences, name_bytes) = match change {
        ExpiryChange::Expire { ranges, .. } => (&ranges.sequences, count_name_bytes(&ranges.types)),
        ExpiryChange::Erase { ranges, .. } => (&ranges.sequences, count_name_bytes(&ranges.types)),
        ExpiryChange::SetPendingErasure { pending, .. } => {
            (&pending.sequences, count_name_bytes(&pending.types) + 4 * pending.subjects.len())
        }
        ExpiryChange::Release { release, .. } => (&release.sequences, 0),
        ExpiryChange::AddForeignDeletions { deletions, .. } => (&deletions.sequences, 0),
        ExpiryChange::AddDueRuns { runs, .. } => return 100 + 100 * runs.len(),
    };
    100 + name_bytes + 20 * sequences.get_ranges().len()
}

/// Splits `changes` into parts of which each fits in one command.
pub fn split_changes(changes: &[ExpiryChange]) -> impl Iterator<Item = &[ExpiryChange]> {
    let mut byte_count = 0;
    changes.chunk_by(move |change, _| {
        byte_count += estimate_length(change);
        let is_full = byte_count >= COMMAND_BYTES;
        byte_count = if is_full { 0 } else { byte_count };
        !is_full
    })
}

/// Returns the commands that commit `changes`. With a `policy_version`, they fail after a change of a rule or a hold.
pub fn create_expiry_commands(policy_version: Option<u64>, changes: &[ExpiryChange]) -> Vec<Command> {
    let create_command = |changes: &[ExpiryChange]| {
        Command::Retention(RetentionCommand::ExtendExpirySet { policy_version, changes: changes.to_vec() })
    };
    split_changes(changes).map(create_command).collect()
}

impl ControlState {
    /// Returns the changes that serve what `chain` has withheld among `sequences`, if it was received by `time`.
    pub fn list_release_changes(&self, chain: ChainId, sequences: &SequenceSet, time: i64) -> Vec<ExpiryChange> {
        let sequences = self.expiry_set.get_chain(&chain).list_sequences().intersect(sequences);
        let classes = [StreamClass::Sealed, StreamClass::AfterRevocation, StreamClass::Unsealed];
        let releases = classes.map(|class| Release { class, sequences: sequences.clone(), received_until: time });
        let releases = releases.into_iter().filter(|release| !release.sequences.is_empty());
        releases.map(|release| ExpiryChange::Release { chain, release }).collect()
    }

    /// Applies a command of retention, which also has the commands of the expiry set and of erasures.
    pub(crate) fn apply_retention_command(&mut self, command: RetentionCommand) -> Result<(), CommandError> {
        let earlier = match command {
            RetentionCommand::ChangeRulesWithGrace { time, .. }
            | RetentionCommand::ChangeSiteRules { time: Some(time), .. } => Some((self.clone(), time)),
            _ => None,
        };
        match command {
            RetentionCommand::ExtendExpirySet { policy_version, changes } => {
                if let Some(policy_version) = policy_version {
                    self.check_deletion()?;
                    self.retention.check_policy_version(policy_version, &self.holds)?;
                }
                changes.into_iter().for_each(|change| _ = self.expiry_set.apply_change(change));
            }
            RetentionCommand::ChangeSiteRules { site, change, .. } => self.change_site_rules(site, &change)?,
            RetentionCommand::CreateErasure(erasure) => self.erasures.insert(*erasure)?,
            RetentionCommand::SetErasureEvaluation { id, evaluation } => {
                self.erasures.set_evaluation(id, evaluation)?
            }
            RetentionCommand::RequestPurge(id) => self.erasures.request_purge(id)?,
            RetentionCommand::CompletePurge(requests) => self.erasures.complete_purge(&requests),
            RetentionCommand::RecordSalvage(ends) => {
                for (chain, end) in ends {
                    self.salvaged_ends.entry(chain).and_modify(|known| *known = end.max(*known)).or_insert(end);
                }
            }
            command => self.retention.apply(command, &self.holds, &mut self.retention_grace)?,
        }
        if let Some((earlier, time)) = earlier {
            self.start_site_grace_periods(&earlier, time);
        }
        Ok(())
    }
}
