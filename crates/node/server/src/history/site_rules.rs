//! Turns the retention rules of sites into those of robots, which can move between sites.

use std::collections::BTreeMap;
use std::sync::Arc;

use cbb_api::history::ChangeRetention;
use cbb_archive::SiteRule;
use cbb_causality::{ClockPolicy, Window};
use cbb_control_state::{Command, CommandError, ControlState, ExpiryCutoffs, RetentionChange, RetentionCommand};
use cbb_format::{RobotId, SiteId};

/// Returns the command that makes the change of `request` at `time`.
pub fn create_rule_command(
    state: &ControlState,
    request: &ChangeRetention,
    time: i64,
) -> Result<Command, CommandError> {
    let change = RetentionChange { types: request.types.clone(), max_age_seconds: request.max_age_seconds };
    Ok(Command::Retention(match &request.site {
        None => RetentionCommand::ChangeRulesWithGrace { change, time },
        Some(name) => {
            let site = state.sites.get_by_name(name).ok_or_else(|| CommandError::not_found("site", name))?.id;
            RetentionCommand::ChangeSiteRules { site, change, time: Some(time) }
        }
    }))
}

fn create_rule(cutoffs: &ExpiryCutoffs, excluded_windows: Vec<(Window, ClockPolicy)>) -> SiteRule {
    SiteRule { type_cutoffs: cutoffs.type_cutoffs.clone(), default_cutoff: cutoffs.default_cutoff, excluded_windows }
}

/// Returns [`cbb_archive::RetentionPlan::site_rules`] at `now`. A site without `site_cutoffs` has `fleet_cutoffs`.
///
/// An event follows the site in which it was recorded. A record that can have events of two sites expires only when
/// the rules of all of its robot's sites say so.
pub(super) fn list_site_rules(
    state: &ControlState,
    fleet_cutoffs: &ExpiryCutoffs,
    site_cutoffs: &BTreeMap<SiteId, ExpiryCutoffs>,
    now: i64,
) -> BTreeMap<RobotId, Arc<[SiteRule]>> {
    let mut rules = BTreeMap::new();
    for (&site, cutoffs) in site_cutoffs {
        let shared_rules = Arc::<[SiteRule]>::from([create_rule(cutoffs, Vec::new())]);
        for robot in state.robots.iter_site(site) {
            let history = &robot.site_history;
            let stays = history.iter().enumerate().map(|(index, stay)| {
                let from = if index == 0 { 0 } else { stay.since };
                let to = history.get(index + 1).map_or(now.max(from), |next| next.since);
                let error_bound_ns = state.sites.get(stay.site).map_or(0, |site| site.clock_error_bound_ns);
                let window = (Window { from, to }, ClockPolicy::new(error_bound_ns, robot.enrolled_at));
                (site_cutoffs.get(&stay.site).unwrap_or(fleet_cutoffs), window)
            });
            let (stays, mut distinct) = (Vec::from_iter(stays), Vec::new());
            for (cutoffs, _) in &stays {
                if !distinct.contains(cutoffs) {
                    distinct.push(*cutoffs);
                }
            }
            let list_rules = || {
                let earliest = distinct.iter().fold(cutoffs.clone(), |left, right| left.combine(right, i64::min));
                let create_own_rule = |own: &&ExpiryCutoffs| {
                    create_rule(own, stays.iter().filter(|(other, _)| other != own).map(|stay| stay.1).collect())
                };
                [create_rule(&earliest, Vec::new())].into_iter().chain(distinct.iter().map(create_own_rule)).collect()
            };
            rules.insert(robot.id, if distinct.len() == 1 { shared_rules.clone() } else { list_rules() });
        }
    }
    rules
}
