//! Keeps the triggers in the mirror, and recovers those that a restore has lost. The archive has the whole control state.

use std::collections::BTreeSet;

use cbb_control_state::{Command, ControlState, Trigger, TriggerCommand};
use serde::{Deserialize, Serialize};

use super::Components;

/// The triggers of one history of the cluster.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct TriggerCopy {
    /// [`ControlState::get_history_id`]. A trigger that the same history lacks was deleted.
    history_id: u64,
    triggers: Vec<Trigger>,
    webhook_origins: BTreeSet<String>,
}

impl TriggerCopy {
    pub fn new(state: &ControlState) -> Self {
        Self {
            history_id: state.get_history_id(),
            triggers: state.triggers.iter().map(|trigger| Trigger::clone(trigger)).collect(),
            webhook_origins: state.triggers.webhook_origins.iter().cloned().collect(),
        }
    }

    /// Whether this has the triggers of `state`, whatever their cursors.
    pub fn is_current(&self, state: &ControlState) -> bool {
        self.history_id == state.get_history_id()
            && self.triggers.iter().map(|trigger| trigger.id).eq(state.triggers.iter().map(|trigger| trigger.id))
            && self.webhook_origins.iter().eq(&state.triggers.webhook_origins)
    }

    /// Returns one command for each trigger that `state` has lost. The trigger's cursor then reports the lost period.
    fn list_recovery_commands(&self, state: &ControlState) -> Vec<Command> {
        let is_lost = |trigger: &&Trigger| {
            // A trigger is changed by deleting it and creating it again, so the backup can have an earlier one of its name.
            self.history_id != state.get_history_id()
                && state.triggers.get(&trigger.name).is_none_or(|known| known.created_at < trigger.created_at)
        };
        let create_command = |trigger: &Trigger| {
            let origin = trigger.rule.webhook.as_ref().and_then(|webhook| self.webhook_origins.get(&webhook.origin));
            let permission =
                origin.cloned().map(|origin| TriggerCommand::SetWebhookOrigin { origin, is_allowed: true });
            let deletion =
                state.triggers.get(&trigger.name).map(|_| TriggerCommand::Delete { name: trigger.name.clone() });
            let commands =
                permission.into_iter().chain(deletion).chain([TriggerCommand::Create(Box::new(trigger.clone()))]);
            Command::Atomic(commands.map(Command::Trigger).collect())
        };
        self.triggers.iter().filter(is_lost).map(create_command).collect()
    }
}

impl Components {
    /// Recovers the triggers that only the mirror has, and then writes the present ones there. Returns the mirror's copy.
    pub(super) async fn synchronize_triggers(&self) -> Result<TriggerCopy, String> {
        let stored = self.stores.read_triggers().await?.unwrap_or_default();
        for command in stored.list_recovery_commands(&self.control.get_state()) {
            tracing::info!("recovering a trigger from the mirror");
            self.propose(command).await?;
        }
        // A former leader must not write an outdated list.
        self.control.confirm_version().await.map_err(|error| error.to_string())?;
        let state = self.control.get_state();
        if stored.is_current(&state) {
            return Ok(stored);
        }
        let current = TriggerCopy::new(&state);
        self.stores.write_triggers(&current).await.map(|()| current)
    }
}
