//! Takes over the settings that another history has changed.
//!
//! A change replaces each change that its history had seen. Of two concurrent changes, a removal wins, then the higher
//! witness threshold, and otherwise the later one. Two triggers or tables that were created under one name both stay.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::sync::Arc;

use cbb_format::NodeId;

use crate::command::setting_stamps::{Setting, SettingStamp};
use crate::{
    Command, ControlState, ImportCommand, LogSettingsChange, MERGE_ACTOR, Node, NodeStatus, NodeUpdate, Site,
    SiteUpdate, Table, TableCommand, TransparencyCommand, Trigger, TriggerCommand,
};

/// Leaves room for a suffix in the name of a trigger or a table.
const MAX_ALIAS_PREFIX_BYTES: usize = 90;

/// How the other history's last change of a setting relates to this history's.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ChangeOrder {
    Earlier,
    Later,
    Concurrent {
        is_later: bool,
    },
    /// An earlier release has stamped nothing, so either history can have changed the setting.
    Unknown,
}

impl ChangeOrder {
    /// Whether the value `other` replaces `own`. In a conflict, the value with the higher `get_rank` wins.
    fn selects_other<T: PartialEq, R: Ord>(self, own: &T, other: &T, get_rank: impl Fn(&T) -> R) -> bool {
        match self {
            Self::Earlier => false,
            Self::Later => true,
            Self::Concurrent { is_later } => match get_rank(other).cmp(&get_rank(own)) {
                Ordering::Equal => is_later && own != other,
                ordering => ordering.is_gt(),
            },
            Self::Unknown => get_rank(other) > get_rank(own),
        }
    }

    /// Ranks an optional value. Its absence wins only if that is known to be a removal.
    fn rank_absence<T>(self) -> impl Fn(&Option<T>) -> bool {
        move |value| value.is_none() != (self == Self::Unknown)
    }

    /// Returns the commands that replace `own` with `other`, or `None` if `own` wins.
    fn replace_value<T: PartialEq, R: Ord>(
        self,
        (own, other): (T, T),
        get_rank: impl Fn(&T) -> R,
        create_command: impl FnOnce(T) -> Command,
    ) -> Option<Vec<Command>> {
        self.selects_other(&own, &other, get_rank)
            .then(|| Vec::from_iter((own != other).then(|| create_command(other))))
    }
}

/// A trigger or a table.
trait Definition: Sized {
    fn find<'a>(state: &'a ControlState, name: &str) -> Option<&'a Arc<Self>>;
    fn is_equivalent(&self, other: &Self) -> bool;
    /// Returns the command that creates this under `name`, with `id_mask` applied to its id.
    fn create_copy_command(&self, name: &str, id_mask: u64) -> Command;
    fn create_delete_command(name: &str) -> Command;

    /// Returns the commands after which `name` has `target` in `state`.
    fn list_replacement_commands(
        state: &ControlState,
        name: &str,
        target: Option<&Arc<Self>>,
        id_mask: u64,
    ) -> Vec<Command> {
        let own = Self::find(state, name);
        if own.zip(target).is_some_and(|(own, target)| own.is_equivalent(target)) {
            return Vec::new();
        }
        let creation = target.map(|target| target.create_copy_command(name, id_mask));
        own.map(|_| Self::create_delete_command(name)).into_iter().chain(creation).collect()
    }
}

impl Definition for Trigger {
    fn find<'a>(state: &'a ControlState, name: &str) -> Option<&'a Arc<Self>> {
        state.triggers.get(name)
    }

    fn is_equivalent(&self, other: &Self) -> bool {
        (&self.rule, &self.owner) == (&other.rule, &other.owner)
    }

    fn create_copy_command(&self, name: &str, id_mask: u64) -> Command {
        let copy = Self { name: name.to_owned(), id: self.id ^ id_mask, ..self.clone() };
        Command::Trigger(TriggerCommand::Create(Box::new(copy)))
    }

    fn create_delete_command(name: &str) -> Command {
        Command::Trigger(TriggerCommand::Delete { name: name.to_owned() })
    }
}

impl Definition for Table {
    fn find<'a>(state: &'a ControlState, name: &str) -> Option<&'a Arc<Self>> {
        state.tables.get(name)
    }

    fn is_equivalent(&self, other: &Self) -> bool {
        self.has_same_definition(other)
    }

    fn create_copy_command(&self, name: &str, id_mask: u64) -> Command {
        Command::Table(TableCommand::Create(Box::new(Self {
            name: name.to_owned(),
            id: self.id ^ id_mask,
            ..self.clone()
        })))
    }

    fn create_delete_command(name: &str) -> Command {
        Command::Table(TableCommand::Delete { name: name.to_owned() })
    }
}

fn create_log_command(change: LogSettingsChange) -> Command {
    Command::Transparency(TransparencyCommand::Configure(change))
}

impl ControlState {
    /// Returns the commands that take over each setting whose change in `other` wins.
    pub(crate) fn list_setting_commands(&self, other: &Self) -> Vec<Command> {
        let mut settings = Vec::from_iter(BTreeSet::from_iter(self.iter_settings().chain(other.iter_settings())));
        // The removal of a witness lowers the threshold if too few remain, so it follows the additions.
        settings.sort_by_key(|setting| matches!(setting, Setting::Witness(name) if other.find_witness(name).is_none()));
        let (mut commands, fork_era) = (Vec::new(), self.find_fork_era(other));
        for setting in settings {
            let order = self.compare_changes(other, &setting);
            let stamp = other.setting_stamps.get(&setting).map(|stamp| SettingStamp { fork_era, ..*stamp });
            if order != ChangeOrder::Earlier
                && let Some(changes) = self.list_changes(other, &setting, order, &mut commands)
                && (!changes.is_empty() || stamp.is_some())
            {
                commands.push(Command::Import(ImportCommand::MergeSetting { setting, stamp, commands: changes }));
            }
        }
        commands
    }

    /// Iterates over the settings that have a value or a stamp.
    fn iter_settings(&self) -> impl Iterator<Item = Setting> {
        let nodes = self.nodes.iter().flat_map(|node| {
            let labels = node.labels.keys().map(|key| Setting::NodeLabel(node.id, key.clone()));
            labels.chain([Setting::NodeFailureDomain(node.id), Setting::NodeMembership(node.id)])
        });
        let site_settings = [Setting::SiteTimeZone, Setting::SiteBacklogBudget, Setting::SitePlacementLabels];
        let sites = self.sites.iter().flat_map(move |site| site_settings.map(|create| create(site.name.clone())));
        let witnesses = self.transparency.settings.witnesses.iter();
        [Setting::Placement, Setting::WitnessThreshold, Setting::TimestampService]
            .into_iter()
            .chain(nodes.chain(sites))
            .chain(witnesses.map(|witness| Setting::Witness(witness.key.name().to_owned())))
            .chain(self.setting_stamps.keys().cloned())
    }

    fn compare_changes(&self, other: &Self, setting: &Setting) -> ChangeOrder {
        let (own_stamp, other_stamp) = (self.setting_stamps.get(setting), other.setting_stamps.get(setting));
        let is_own_seen = own_stamp.is_none_or(|stamp| other.contains_mark(&stamp.mark));
        let is_other_seen = other_stamp.is_none_or(|stamp| self.contains_mark(&stamp.mark));
        let is_later = match own_stamp.zip(other_stamp) {
            Some((own, other)) if own.mark == other.mark => return ChangeOrder::Earlier,
            Some((own, other)) => own.mark.time < other.mark.time,
            // An earlier release has stamped nothing, so any change that only `other` has can be one of this setting.
            None => self.precedes(other) && !self.contains_history(other),
        };
        let is_same_history =
            || own_stamp.and_then(|stamp| stamp.fork_era).is_some_and(|era| self.find_fork_era(other) == Some(era));
        match (is_own_seen, is_other_seen) {
            (false, false) if is_same_history() && !is_later => ChangeOrder::Earlier,
            (false, false) => ChangeOrder::Concurrent { is_later },
            (true, false) => ChangeOrder::Later,
            (true, true) if is_later => ChangeOrder::Unknown,
            (_, true) => ChangeOrder::Earlier,
        }
    }

    /// Returns the commands that give `setting` its value in `other`, or `None` if this state keeps its value and its
    /// stamp. Appends to `alias_commands` what keeps the other value under another name.
    fn list_changes(
        &self,
        other: &Self,
        setting: &Setting,
        order: ChangeOrder,
        alias_commands: &mut Vec<Command>,
    ) -> Option<Vec<Command>> {
        let (own_log, other_log) = (&self.transparency.settings, &other.transparency.settings);
        let create_node_update =
            |node| NodeUpdate { node, address: None, api_address: None, failure_domain: None, labels: None };
        match setting {
            Setting::Placement => {
                order.replace_value((self.settings, other.settings), |_| (), Command::SetPlacementSettings)
            }
            Setting::NodeFailureDomain(id) => {
                let (own, old) = self.find_same_member(other, *id)?;
                let commands = order.replace_value(
                    (&own.failure_domain, &old.failure_domain),
                    |_| (),
                    |domain| {
                        Command::UpdateNode(NodeUpdate {
                            failure_domain: Some(domain.clone()),
                            ..create_node_update(*id)
                        })
                    },
                )?;
                commands.iter().all(|command| self.check_write_quorums(command).is_ok()).then_some(commands)
            }
            Setting::NodeLabel(id, key) => {
                let (own, old) = self.find_same_member(other, *id)?;
                order.replace_value((own.labels.get(key), old.labels.get(key)), order.rank_absence(), |value| {
                    Command::Import(ImportCommand::SetNodeLabel { node: *id, key: key.clone(), value: value.cloned() })
                })
            }
            Setting::NodeMembership(id) => self.list_membership_changes(other, *id, order),
            Setting::SiteTimeZone(name) => {
                let (own, old) = self.find_comparable_sites(other, name, setting)?;
                order.replace_value(
                    (&own.time_zone, &old.time_zone),
                    |_| (),
                    |time_zone| {
                        Command::UpdateSite(SiteUpdate {
                            time_zone: Some(time_zone.clone()),
                            ..SiteUpdate::new(own.id)
                        })
                    },
                )
            }
            Setting::SiteBacklogBudget(name) => {
                let (own, old) = self.find_comparable_sites(other, name, setting)?;
                order.replace_value(
                    (own.backlog_bytes_per_second, old.backlog_bytes_per_second),
                    |_| (),
                    |budget| {
                        Command::UpdateSite(SiteUpdate {
                            backlog_bytes_per_second: Some(budget),
                            ..SiteUpdate::new(own.id)
                        })
                    },
                )
            }
            Setting::SitePlacementLabels(name) => {
                let (own, old) = self.find_comparable_sites(other, name, setting)?;
                order.replace_value(
                    (&own.placement_labels, &old.placement_labels),
                    |_| (),
                    |labels| {
                        Command::UpdateSite(SiteUpdate {
                            placement_labels: Some(labels.clone()),
                            ..SiteUpdate::new(own.id)
                        })
                    },
                )
            }
            Setting::Witness(name) => {
                let (own, old) = (self.find_witness(name), other.find_witness(name));
                let mut commands = order.replace_value((own, old), order.rank_absence(), |witness| {
                    let create_removal = || LogSettingsChange::RemoveWitness { name: name.clone() };
                    create_log_command(witness.cloned().map_or_else(create_removal, LogSettingsChange::SetWitness))
                })?;
                if own.zip(old).is_some_and(|(own, old)| !own.key.is_same_key(&old.key)) {
                    commands.insert(0, create_log_command(LogSettingsChange::RemoveWitness { name: name.clone() }));
                    commands
                        .push(create_log_command(LogSettingsChange::SetWitnessThreshold(own_log.witness_threshold)));
                }
                Some(commands)
            }
            // A change of a witness changes the threshold too, so the threshold waits for the next pass.
            Setting::WitnessThreshold if self.has_witness_changes(other) => None,
            Setting::WitnessThreshold => order.replace_value(
                (own_log.witness_threshold, other_log.witness_threshold.min(own_log.witnesses.len())),
                |threshold| *threshold,
                |threshold| create_log_command(LogSettingsChange::SetWitnessThreshold(threshold)),
            ),
            Setting::TimestampService => order.replace_value(
                (own_log.timestamp_service.as_ref(), other_log.timestamp_service.as_ref()),
                order.rank_absence(),
                |service| create_log_command(LogSettingsChange::SetTimestampService(service.cloned())),
            ),
            Setting::WebhookOrigin(origin) => order.replace_value(
                (self.triggers.webhook_origins.contains(origin), other.triggers.webhook_origins.contains(origin)),
                |is_allowed| !is_allowed,
                |is_allowed| Command::Trigger(TriggerCommand::SetWebhookOrigin { origin: origin.clone(), is_allowed }),
            ),
            Setting::Trigger(name) => {
                self.list_definition_changes::<Trigger>(other, setting, name, order, alias_commands)
            }
            Setting::Table(name) => self.list_definition_changes::<Table>(other, setting, name, order, alias_commands),
        }
    }

    fn find_witness(&self, name: &str) -> Option<&crate::Witness> {
        self.transparency.settings.witnesses.iter().find(|witness| witness.key.name() == name)
    }

    fn has_witness_changes(&self, other: &Self) -> bool {
        [self, other].iter().flat_map(|state| &state.transparency.settings.witnesses).any(|witness| {
            let name = witness.key.name();
            let (own, old) = (self.find_witness(name), other.find_witness(name));
            let order = self.compare_changes(other, &Setting::Witness(name.to_owned()));
            own != old && order.selects_other(&own, &old, order.rank_absence())
        })
    }

    /// Returns the member `id` of this state, and the same node of `other`.
    fn find_same_member<'a>(&'a self, other: &'a Self, id: NodeId) -> Option<(&'a Node, &'a Node)> {
        let (own, old) = (self.nodes.get(id)?, other.nodes.get(id)?);
        (own.name == old.name && own.status != NodeStatus::Removed).then_some((own, old))
    }

    /// Returns the sites called `name`, unless each history has created its own and `other` has never changed `setting`.
    fn find_comparable_sites<'a>(
        &'a self,
        other: &'a Self,
        name: &str,
        setting: &Setting,
    ) -> Option<(&'a Site, &'a Site)> {
        let (own, old) = (self.sites.get_by_name(name)?, other.sites.get_by_name(name)?);
        (own.id == old.id || other.setting_stamps.contains_key(setting)).then_some((own, old))
    }

    /// Returns the status that an operator has chosen for `node`. It is `None` for a node that has joined only another
    /// history, which a merge registers as removed.
    fn get_chosen_status(&self, node: &Node) -> Option<NodeStatus> {
        match node.status {
            NodeStatus::Removed => {
                node.status_history.last().map(|change| change.status).filter(|last| *last == node.status)
            }
            _ if self.merged_removals.contains(&node.id) => Some(NodeStatus::Removed),
            NodeStatus::Draining => Some(NodeStatus::Draining),
            NodeStatus::Active | NodeStatus::Lost => Some(NodeStatus::Active),
        }
    }

    fn list_membership_changes(&self, other: &Self, node: NodeId, order: ChangeOrder) -> Option<Vec<Command>> {
        let (own, old) = self.find_same_member(other, node)?;
        let statuses = (self.get_chosen_status(own)?, other.get_chosen_status(old)?);
        let time = old.status_history.last().map_or(self.get_passed_time(), |change| change.time);
        let get_rank = |status: &NodeStatus| (*status == NodeStatus::Removed, *status == NodeStatus::Draining);
        let commands = order.replace_value(statuses, get_rank, |status| match status {
            NodeStatus::Removed => Command::Import(ImportCommand::ScheduleRemoval(node)),
            status => Command::SetNodeStatus { node, status, time, actor: MERGE_ACTOR.to_owned() },
        })?;
        // A lost node stays lost, and a drain can need a node that has joined only the other history.
        let is_possible = |command: &Command| match command {
            Command::SetNodeStatus { .. } => {
                own.status != NodeStatus::Lost && self.clone().apply(command.clone()).is_ok()
            }
            _ => true,
        };
        commands.iter().all(is_possible).then_some(commands)
    }

    fn list_definition_changes<T: Definition>(
        &self,
        other: &Self,
        setting: &Setting,
        name: &str,
        order: ChangeOrder,
        alias_commands: &mut Vec<Command>,
    ) -> Option<Vec<Command>> {
        let (own, old) = (T::find(self, name), T::find(other, name));
        let [own_subject, old_subject] =
            [self, other].map(|state| state.setting_stamps.get(setting).map(|stamp| stamp.subject_id));
        if order != ChangeOrder::Later {
            if let Some(own) = own.filter(|_| own_subject != old_subject) {
                let era = self.find_fork_era(other)?;
                let alias = format!("{}-{:08x}", &name[..name.floor_char_boundary(MAX_ALIAS_PREFIX_BYTES)], era >> 32);
                let target = old.filter(|old| !old.is_equivalent(own));
                let commands = T::list_replacement_commands(self, &alias, target, era);
                alias_commands.extend((!commands.is_empty()).then_some(Command::Atomic(commands)));
                return None;
            }
            // A deletion concerns only the trigger or table that its history had.
            if old.is_some() == (own_subject == old_subject) || own.is_none() && old.is_none() {
                return None;
            }
        }
        Some(T::list_replacement_commands(self, name, old, 0))
    }
}
