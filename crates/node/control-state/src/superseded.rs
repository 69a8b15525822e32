//! Carries over what a restore would forget, from a state that it has superseded.

use std::sync::Arc;

use cbb_format::{RobotId, SiteId};

use crate::*;

/// How often [`ControlState::list_recovery_commands`] is applied: robots need their sites, and findings their robots.
pub const RECOVERY_PASS_COUNT: usize = 3;

impl ControlState {
    /// Returns the commands that add the sites, robots, findings, holds and log keys which only `superseded` has.
    /// They undo no later change, so `superseded` may be of any age. One that conflicts with such a change fails.
    pub fn list_recovery_commands(&self, superseded: &Self) -> Vec<Command> {
        let mut commands = Vec::new();
        for LogKey { verifier_key, recorder_key, .. } in superseded.transparency.settings.keys.iter().cloned() {
            if self.transparency.settings.keys.iter().all(|key| key.verifier_key != verifier_key) {
                let change = LogSettingsChange::AddRetiredKey { verifier_key, recorder_key };
                commands.push(Command::Transparency(TransparencyCommand::Configure(change)));
            }
        }
        commands.extend(superseded.sites.iter().flat_map(|site| self.list_site_commands(site)));
        let robots = superseded.robots.iter().filter(|robot| !robot.is_recorder);
        commands.extend(robots.filter_map(|robot| self.list_robot_commands(superseded, robot)).flatten());
        let is_same_robot = |id| self.get_robot_name(id) == superseded.get_robot_name(id);
        for FindingRecord { id, finding, annotations, .. } in superseded.findings.iter().map(Arc::as_ref) {
            if !self.findings.contains(finding)
                && finding.robot.into_iter().chain(finding.other_robot).all(is_same_robot)
            {
                let notes =
                    annotations.iter().cloned().map(|annotation| Command::AnnotateFinding { finding: *id, annotation });
                commands.extend([Command::ReportFinding(Box::new(finding.clone()))].into_iter().chain(notes));
            }
        }
        for hold in superseded.holds.iter().filter(|hold| self.holds.get(&hold.name).is_none()) {
            if let Some(site) = self.find_same_site(superseded, hold.selection.site) {
                let hold = Hold { selection: HoldSelection { site, ..hold.selection.clone() }, ..Hold::clone(hold) };
                commands.push(Command::Hold(HoldCommand::Create(Box::new(hold))));
            }
        }
        commands
    }

    fn find_same_site(&self, superseded: &Self, id: SiteId) -> Option<SiteId> {
        Some(self.sites.get_by_name(&superseded.sites.get(id)?.name)?.id)
    }

    fn get_robot_name(&self, id: RobotId) -> Option<&str> {
        Some(&self.robots.get(id)?.name)
    }

    fn list_site_commands(&self, old: &Site) -> Vec<Command> {
        let Some(site) = self.sites.get_by_name(&old.name) else {
            return vec![Command::CreateSite(NewSite {
                name: old.name.clone(),
                time_zone: old.time_zone.clone(),
                map: None,
                clock_error_bound_ns: old.clock_error_bound_ns,
                backlog_bytes_per_second: old.backlog_bytes_per_second,
                placement_labels: old.placement_labels.clone(),
            })];
        };
        let maps = old.maps.iter().filter(|map| !site.maps.contains(map)).cloned();
        maps.map(|map| Command::UpdateSite(SiteUpdate { map: Some(map), ..SiteUpdate::new(site.id) })).collect()
    }

    /// Returns `None` while this state lacks a site of `old`, or if its id is another robot's.
    fn list_robot_commands(&self, superseded: &Self, old: &Robot) -> Option<Vec<Command>> {
        let convert = |interval: &SiteInterval| {
            Some(SiteInterval { site: self.find_same_site(superseded, interval.site)?, ..*interval })
        };
        let site_history: Vec<_> = old.site_history.iter().map(convert).collect::<Option<_>>()?;
        let Some(known) = self.robots.get(old.id) else {
            return Some(vec![Command::RecoverRobot(Box::new(Robot { site_history, ..old.clone() }))]);
        };
        let robot = (known.name == old.name).then_some(old.id)?;
        let mut commands = Vec::from_iter(old.keys.iter().filter_map(|key| create_key_command(known, key)));
        let chains = old.chains.iter().filter(|chain| self.robots.get_by_chain(&chain.id).is_none());
        commands.extend(chains.map(|chain| Command::RegisterChain {
            robot,
            chain: chain.id,
            time: chain.registered_at,
        }));
        let moves = site_history.strip_prefix(&known.site_history[..]).unwrap_or_default();
        commands.extend(moves.iter().map(|&SiteInterval { site, since }| Command::MoveRobot {
            robot,
            site,
            time: since,
        }));
        let locations = superseded.get_fixed_locations(robot).strip_prefix(self.get_fixed_locations(robot));
        commands.extend(
            locations.into_iter().flatten().cloned().map(|location| Command::SetFixedLocation { robot, location }),
        );
        let retirement = old.retired_at.filter(|_| known.retired_at.is_none());
        commands.extend(retirement.map(|time| Command::RetireRobot { robot, time }));
        Some(commands)
    }
}

/// Returns the command that gives `known` the `key` and its revocation, unless it has both.
fn create_key_command(known: &Robot, key: &RobotKey) -> Option<Command> {
    let robot = known.id;
    let revoke = |Revocation { time, reason }| Command::RevokeRobotKey { robot, key: Some(key.id), time, reason };
    if let Some(known_key) = known.get_key(key.id) {
        return key.revocation.clone().filter(|_| known_key.revocation.is_none()).map(revoke);
    }
    // A revocation since the restore could not name this key.
    let mut revocations = known.keys.iter().filter_map(|other| other.revocation.clone());
    let revocation = key.revocation.clone().or_else(|| revocations.find(|revocation| revocation.time > key.added_at));
    let addition = Command::AddRobotKey { robot, public_key: key.public_key, time: key.added_at };
    Some(Command::Atomic([addition].into_iter().chain(revocation.map(revoke)).collect()))
}
