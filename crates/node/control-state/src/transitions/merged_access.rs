//! Takes over the uses of tokens in another history, and what it knows of the audit log.

use crate::{Access, AccessCommand, AccessToken, Command, ControlState};

impl ControlState {
    /// Returns the commands that add what only `other` has in its [`Access`] and its `audit_periods`.
    pub(crate) fn list_access_commands(&self, other: &Self) -> Vec<Command> {
        // The cursor counts the findings of one history. `list_lost_revocations` has the revocations of the tokens.
        let Access { tokens, audit_heads, later_authorities: _, webhook_cursor: _ } = &other.access;
        // A token that only `other` has is not added, because a later state of that history can have revoked it.
        let mut commands = Vec::from_iter(tokens.values().filter_map(|token| self.create_token_use_command(token)));
        if self.precedes(other) {
            commands.extend(self.access.list_authority_commands(&other.access));
        }
        // A head makes `cbb audit` seek the chain on the nodes and in the archive, and report what it cannot find.
        let heads = Vec::from_iter(audit_heads.values().filter(|head| {
            self.access.audit_heads.get(&head.chain).is_none_or(|known| known.entry_count < head.entry_count)
        }));
        // A period is true only once the heads are committed, so it waits for the next pass.
        let attestations = if heads.is_empty() { self.list_attestations(other) } else { Vec::new() };
        commands.extend(heads.into_iter().cloned().map(AccessCommand::AdvanceAuditHead));
        commands.into_iter().map(Command::Access).chain(attestations).collect()
    }

    /// Returns the command that spends the one-use token `old`, if this state still accepts it.
    fn create_token_use_command(&self, old: &AccessToken) -> Option<AccessCommand> {
        let known = self.access.tokens.get(&old.digest)?;
        let is_unspent = known.used_by.is_none() && known.revoked_at.is_none() && old.revoked_at.is_none();
        Some(AccessCommand::UseToken { digest: old.digest, public_key: old.used_by.filter(|_| is_unspent)? })
    }

    fn list_attestations(&self, other: &Self) -> Vec<Command> {
        let nodes = other.nodes.iter().filter(|old| self.nodes.get(old.id).is_some_and(|own| own.name == old.name));
        let periods = nodes.flat_map(|node| other.audit_periods.get(node.id).iter().map(|period| (node.id, *period)));
        let missing = periods.filter(|(node, period)| {
            self.audit_periods.get(*node).iter().all(|known| known.from > period.from || known.to < period.to)
        });
        missing.map(|(node, period)| Command::AttestAudit { node, period }).collect()
    }
}
