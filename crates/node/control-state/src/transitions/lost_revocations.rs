//! Repeats the revocations of another history, and ends the access that the revoked credentials have created since.

use std::sync::Arc;

use crate::access::format_node_principal;
use crate::{AccessCommand, Command, ControlState, HoldCommand, Node, NodeStatus, Revocation, Robot};

impl ControlState {
    /// Returns the commands that apply the revocations and holds of `lost` before its disks are imported. They include its
    /// certificate authorities, without which a client that trusts only the latest one reaches no node.
    pub fn list_protection_commands(&self, lost: &Self) -> Vec<Command> {
        let is_urgent = |command: &Command| {
            matches!(
                command,
                Command::Hold(HoldCommand::Create(_)) | Command::Access(AccessCommand::RecoverAuthority(_))
            )
        };
        let other_commands = self.list_import_commands(lost).into_iter().filter(is_urgent);
        self.list_lost_revocations(lost).into_iter().chain(other_commands).collect()
    }

    /// Returns the members whose current key `lost` has revoked. If that holds for all members, it returns none, because
    /// a node's key is the last credential with which an administrator can recover the cluster.
    pub fn list_revoked_members(&self, lost: &Self) -> Vec<&Arc<Node>> {
        let is_revoked = |node: &&Arc<Node>| {
            lost.nodes.get(node.id).is_some_and(|old| old.name == node.name && old.has_revoked_key(node.key.public_key))
        };
        let members = Vec::from_iter(self.nodes.iter_members().filter(is_revoked));
        if members.len() < self.nodes.count_members() { members } else { Vec::new() }
    }

    /// Returns the commands that revoke the tokens and robot keys which only `lost` has revoked, and the credentials which
    /// those or a node that only `lost` has removed have created since.
    pub(crate) fn list_lost_revocations(&self, lost: &Self) -> Vec<Command> {
        // No version may have a revocation without its heads.
        let mut commands = self.revocation_heads.list_add_commands(lost.revocation_heads.iter());
        let valid_tokens = self.access.tokens.values().filter(|token| token.revoked_at.is_none());
        commands.extend(valid_tokens.filter_map(|token| {
            let (digest, time) = (token.digest, lost.access.tokens.get(&token.digest)?.revoked_at?);
            Some(Command::Access(AccessCommand::RecoverRevocation { digest, time }))
        }));
        commands.extend(self.list_revoked_members(lost).into_iter().filter_map(|node| {
            let changes = &lost.nodes.get(node.id)?.status_history;
            let time = changes.iter().find(|change| change.status == NodeStatus::Removed)?.time;
            let issuer = format_node_principal(&node.name);
            let has_issued_token = self.access.iter_issued_tokens(&issuer, time).next().is_some();
            has_issued_token.then_some(Command::Access(AccessCommand::RevokeIssuedTokens { issuer, time }))
        }));
        let robots = lost.robots.iter().filter(|old| old.keys.iter().any(|key| key.revocation.is_some()));
        commands.extend(robots.filter_map(|old| create_key_revocations(self.find_imported_robot(old)?, old)));
        commands
    }
}

/// Returns the command that revokes the keys of `robot` that `old` has revoked, and the keys that only those can have
/// introduced. A key that an operator has enrolled as a replacement follows no valid key, and so stays.
fn create_key_revocations(robot: &Robot, old: &Robot) -> Option<Command> {
    let (mut revocations, mut commands) = (Vec::<Option<&Revocation>>::new(), Vec::new());
    for key in &robot.keys {
        let precedes_key = |revocation: &&Revocation| revocation.time <= key.added_at;
        let introducers = robot.keys.iter().zip(&revocations);
        let introducers = introducers.filter(|(earlier, _)| earlier.revocation.as_ref().filter(precedes_key).is_none());
        let inherited = introducers.map(|(_, revocation)| revocation.filter(precedes_key)).collect::<Option<Vec<_>>>();
        let revocation = match old.get_key(key.id) {
            Some(old_key) => old_key.revocation.as_ref(),
            None => inherited.into_iter().flatten().max_by_key(|revocation| revocation.time),
        };
        revocations.push(revocation);
        if let Some(Revocation { time, reason }) = revocation.filter(|_| key.revocation.is_none()).cloned() {
            commands.push(Command::RevokeRobotKey { robot: robot.id, key: Some(key.id), time, reason });
        }
    }
    (!commands.is_empty()).then_some(Command::Atomic(commands))
}
