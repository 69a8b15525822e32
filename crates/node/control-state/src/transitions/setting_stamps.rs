//! States for each command how its effect reaches another history, and stamps the settings that it changes.

use std::collections::BTreeSet;

use crate::command::setting_stamps::{Setting, SettingStamp};
use crate::positions::EraMark;
use crate::{
    AccessCommand, Command, CommandError, ControlState, HoldCommand, LogSettingsChange, NodeStatus, NodeUpdate,
    SiteUpdate, TableCommand, TransparencyCommand, TriggerCommand,
};

impl ControlState {
    /// Stamps the settings that `command` is about to change.
    pub(crate) fn stamp_settings(&mut self, command: &Command) {
        for setting in self.list_changed_settings(command) {
            let (head, previous) = (self.get_head(), self.setting_stamps.get(&setting));
            let time = previous.map_or(head.time, |previous| head.time.max(previous.mark.time.saturating_add(1)));
            let subject_id = match command {
                Command::Trigger(TriggerCommand::Create(trigger)) => trigger.id,
                Command::Table(TableCommand::Create(table)) => table.id,
                _ => previous.map_or(0, |previous| previous.subject_id),
            };
            self.setting_stamps
                .insert(setting, SettingStamp { mark: EraMark { time, ..head }, subject_id, fork_era: None });
        }
    }

    /// Applies `commands`, and gives `setting` the `stamp` of the history in which the change was made.
    pub(crate) fn merge_setting(
        &mut self,
        setting: Setting,
        stamp: Option<SettingStamp>,
        commands: Vec<Command>,
    ) -> Result<(), CommandError> {
        let stamps = self.setting_stamps.alter(|_| stamp, setting);
        self.apply_at(self.version, Command::Atomic(commands))?;
        self.setting_stamps = stamps;
        Ok(())
    }

    /// No arm has a wildcard, so a new command does not compile until it is in one of the three groups.
    fn list_changed_settings(&self, command: &Command) -> Vec<Setting> {
        match command {
            // These overwrite or remove a value. `list_setting_commands` merges them by their stamps.
            Command::SetPlacementSettings(_) => vec![Setting::Placement],
            Command::UpdateSite(update) => self.list_site_settings(update),
            Command::UpdateNode(update) => self.list_node_settings(update),
            Command::SetNodeStatus { node, status, .. } => {
                // The leader reactivates a lost node that reports again.
                let is_act = match status {
                    NodeStatus::Active => !self.nodes.is_gone(*node),
                    NodeStatus::Draining | NodeStatus::Removed => true,
                    NodeStatus::Lost => false,
                };
                Vec::from_iter(is_act.then_some(Setting::NodeMembership(*node)))
            }
            Command::Transparency(TransparencyCommand::Configure(change)) => list_log_settings(change),
            Command::Trigger(TriggerCommand::Create(trigger)) => Vec::from_iter(
                self.triggers.get(&trigger.name).is_none().then(|| Setting::Trigger(trigger.name.clone())),
            ),
            Command::Trigger(TriggerCommand::Delete { name }) => vec![Setting::Trigger(name.clone())],
            Command::Trigger(TriggerCommand::SetWebhookOrigin { origin, .. }) => {
                vec![Setting::WebhookOrigin(origin.clone())]
            }
            Command::Table(TableCommand::Create(table)) => {
                Vec::from_iter(self.tables.get(&table.name).is_none().then(|| Setting::Table(table.name.clone())))
            }
            Command::Table(TableCommand::Delete { name }) => vec![Setting::Table(name.clone())],

            // `list_merge_commands` takes the union of what these have added. A hold, an open case and a longer retention
            // rule win over their end, since a deletion cannot be undone.
            Command::CreateSite(_)
            | Command::ObserveZones { .. }
            | Command::EnrollRobot(_)
            | Command::RegisterChain { .. }
            | Command::RegisterProvenChain { .. }
            | Command::AddRobotKey { .. }
            | Command::IntroduceRobotKey { .. }
            | Command::TransferRobotKey { .. }
            | Command::RevokeRobotKey { .. }
            | Command::ReplaceRobotKeys { .. }
            | Command::AddRevocationHeads(_)
            | Command::MoveRobot { .. }
            | Command::RetireRobot { .. }
            | Command::SetFixedLocation { .. }
            | Command::ChangeService { .. }
            | Command::AddNode(_)
            | Command::JoinNode(_)
            | Command::AnnounceNodeKey { .. }
            | Command::RotateNodeKey { .. }
            | Command::ReportFinding(_)
            | Command::AnnotateFinding { .. }
            | Command::AttestAudit { .. }
            | Command::Hold(HoldCommand::Create(_) | HoldCommand::Release { .. })
            | Command::Retention(_)
            | Command::Case(_)
            | Command::Table(TableCommand::RequestExpiry)
            | Command::Access(
                AccessCommand::CreateTokens { .. }
                | AccessCommand::RevokeToken { .. }
                | AccessCommand::RecoverRevocation { .. }
                | AccessCommand::RevokeIssuedTokens { .. }
                | AccessCommand::UseToken { .. }
                | AccessCommand::AdvanceAuditHead(_)
                | AccessCommand::ReplaceAuthority(_)
                | AccessCommand::RecoverAuthority(_),
            )
            | Command::RecoverSite { .. }
            | Command::RecoverRobots { .. }
            | Command::RecoverNodeKeys(_)
            | Command::ImportRobot(_)
            | Command::MergeRobotHistory { .. }
            | Command::PrependRobotSites { .. }
            | Command::MergeFixedLocations { .. }
            | Command::MergeServiceChanges { .. } => Vec::new(),

            // These are the progress of one history's own nodes, and are no act of a user. Each part of `Atomic` is
            // dispatched by itself.
            Command::Atomic(_)
            | Command::SetRobotLoad { .. }
            | Command::SetNodeDown { .. }
            | Command::SetShardReplicas { .. }
            | Command::SetShardReplicasInTwoDomains { .. }
            | Command::ShardCopied { .. }
            | Command::SplitShard { .. }
            | Command::RecoverShard(_)
            | Command::RecoverReplicas { .. }
            | Command::Move(_)
            | Command::Group(_)
            | Command::AdoptArchive { .. }
            | Command::ReserveArchiveNumber
            | Command::RecordRollback
            | Command::CompleteRestoration { .. }
            | Command::AddPlaceholderRobot { .. }
            | Command::Lineage(_)
            | Command::Import(_)
            | Command::Access(AccessCommand::AdvanceWebhookCursor(_))
            | Command::Trigger(TriggerCommand::Advance { .. })
            | Command::Table(TableCommand::FinishDeletion { .. } | TableCommand::SetFieldType { .. })
            | Command::Transparency(
                TransparencyCommand::Advance(_)
                | TransparencyCommand::Attest { .. }
                | TransparencyCommand::Resume(_)
                | TransparencyCommand::ResumeEarlierBranch { .. },
            ) => Vec::new(),
        }
    }

    fn list_site_settings(&self, update: &SiteUpdate) -> Vec<Setting> {
        // A merge takes every map and the larger bound.
        let SiteUpdate { site, time_zone, backlog_bytes_per_second, placement_labels, map: _, clock_error_bound_ns: _ } =
            update;
        let Some(name) = self.sites.get(*site).map(|site| &site.name) else { return Vec::new() };
        let settings = [
            time_zone.as_ref().map(|_| Setting::SiteTimeZone(name.clone())),
            backlog_bytes_per_second.map(|_| Setting::SiteBacklogBudget(name.clone())),
            placement_labels.as_ref().map(|_| Setting::SitePlacementLabels(name.clone())),
        ];
        settings.into_iter().flatten().collect()
    }

    fn list_node_settings(&self, update: &NodeUpdate) -> Vec<Setting> {
        // The nodes of this history reach each other under this history's addresses.
        let NodeUpdate { node, failure_domain, labels, address: _, api_address: _ } = update;
        let mut settings = BTreeSet::from_iter(failure_domain.as_ref().map(|_| Setting::NodeFailureDomain(*node)));
        if let Some((new, old)) = labels.as_ref().zip(self.nodes.get(*node).map(|node| &node.labels)) {
            let keys = new.keys().chain(old.keys()).filter(|key| new.get(*key) != old.get(*key));
            settings.extend(keys.map(|key| Setting::NodeLabel(*node, key.clone())));
        }
        settings.into_iter().collect()
    }
}

fn list_log_settings(change: &LogSettingsChange) -> Vec<Setting> {
    match change {
        LogSettingsChange::SetWitness(witness) => {
            vec![Setting::Witness(witness.key.name().to_owned()), Setting::WitnessThreshold]
        }
        LogSettingsChange::RemoveWitness { name } => vec![Setting::Witness(name.clone()), Setting::WitnessThreshold],
        LogSettingsChange::SetWitnessThreshold(_) => vec![Setting::WitnessThreshold],
        LogSettingsChange::SetTimestampService(_) => vec![Setting::TimestampService],
        // `LogSettings::list_merge_changes` takes the union of the keys, the retirements and the authorities.
        LogSettingsChange::AddKey { .. }
        | LogSettingsChange::RetireOldKeys
        | LogSettingsChange::AddRetiredKey { .. }
        | LogSettingsChange::MergeKeys(_)
        | LogSettingsChange::AddTimestampAuthority(_) => Vec::new(),
    }
}
