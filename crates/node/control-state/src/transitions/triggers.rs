//! Applies the commands that change triggers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_format::ShardId;

use crate::names::validate_length;
use crate::triggers::{MAX_TRIGGER_COUNT, Trigger, TriggerCommand};
use crate::{CommandError, ControlState, validate_name};

const MAX_WEBHOOK_ORIGIN_COUNT: usize = 1000;

impl ControlState {
    /// Returns the receipt from which on nothing may expire, for each shard that a trigger reads.
    pub fn list_retention_limits(&self) -> BTreeMap<ShardId, i64> {
        let mut limits = BTreeMap::new();
        for shard in self.shards.iter().filter(|_| self.triggers.iter().len() > 0) {
            let intervals = self.robots.iter_shard(shard.id).flat_map(|robot| &robot.site_history);
            let site_ids = BTreeSet::from_iter(intervals.map(|interval| interval.site));
            let sites = Vec::from_iter(site_ids.into_iter().filter_map(|id| self.sites.get(id)));
            let shard_ids = [vec![shard.id], self.list_shard_ancestors(shard.id)].concat();
            let get_limit = |trigger: &Arc<Trigger>| {
                let delays = shard_ids.iter().filter_map(|id| trigger.progress.delayed_shards.get(id).copied());
                trigger.get_retention_limit(delays.fold(trigger.progress.read_until, i64::min))
            };
            let readers =
                self.triggers.iter().filter(|trigger| sites.iter().any(|site| trigger.reads_site(&site.name)));
            limits.extend(readers.map(get_limit).min().map(|limit| (shard.id, limit)));
        }
        limits
    }

    pub(crate) fn apply_trigger_command(&mut self, command: TriggerCommand) -> Result<(), CommandError> {
        let triggers = &mut self.triggers;
        match command {
            TriggerCommand::Create(trigger) => {
                trigger.validate()?;
                if let Some(existing) = triggers.get(&trigger.name) {
                    let is_same = (&existing.rule, &existing.owner) == (&trigger.rule, &trigger.owner);
                    return is_same.then_some(()).ok_or_else(|| CommandError::already_exists("trigger", &trigger.name));
                }
                if triggers.by_name.len() >= MAX_TRIGGER_COUNT {
                    return Err(CommandError::invalid("trigger", format!("the limit is {MAX_TRIGGER_COUNT} triggers")));
                }
                triggers.by_name.insert(trigger.name.clone(), trigger.into());
                // A running pass of retention does not stay behind the new cursor.
                self.cases.hold_version += 1;
            }
            TriggerCommand::Delete { name } => {
                triggers.by_name.remove(&name).ok_or_else(|| CommandError::not_found("trigger", &name))?;
            }
            TriggerCommand::Advance { id, progress } => {
                let trigger = triggers.find_by_id(id).ok_or_else(|| CommandError::not_found("trigger", id))?;
                if trigger.progress.revision + 1 != progress.revision {
                    return Err(CommandError::Conflict(format!(
                        "another reader has advanced trigger {}",
                        trigger.name
                    )));
                }
                let trigger = Trigger { progress, ..Trigger::clone(trigger) };
                triggers.by_name.insert(trigger.name.clone(), trigger.into());
            }
            TriggerCommand::SetWebhookOrigin { origin, is_allowed: true } => {
                validate_name("webhook destination", &origin)?;
                triggers.webhook_origins.insert(origin);
                validate_length(
                    "list of webhook destinations",
                    triggers.webhook_origins.len(),
                    MAX_WEBHOOK_ORIGIN_COUNT,
                )?;
            }
            TriggerCommand::SetWebhookOrigin { origin, is_allowed: false } => {
                triggers.webhook_origins.remove(&origin);
            }
        }
        Ok(())
    }
}
