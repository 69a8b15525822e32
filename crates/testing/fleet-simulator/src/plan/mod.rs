//! The plan of a run: every site, robot and timed action, derived from a scenario and its seed.
//! All partitions of a run derive the same plan.
//!
//! Times in the plan are *run time*: nanoseconds since the start of the warm-up. Negative run times
//! lie in the history that is generated before the run.

mod fleet;
pub mod profile;
pub mod site;
#[cfg(test)]
mod tests;
mod timeline;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use cbb_cluster::format_node_name;
use profile::{Profile, ProfileBuilder};
use site::SiteLayout;
pub use timeline::{Action, PlannedAction};

use crate::random::{Stream, derive_stream_seed};
use crate::scenario::fleet::SiteSpec;
use crate::scenario::queries::{QueryCommand, SelectionKind};
use crate::scenario::servers::ServerFaultKind;
use crate::scenario::{Scenario, ScenarioError, require, seconds_to_ns};

/// One site of the fleet.
pub struct SitePlan {
    /// The registered name.
    pub name: String,
    /// The entry of the scenario file that describes the site.
    pub spec: SiteSpec,
    /// The floor plan.
    pub layout: SiteLayout,
    /// Indexes of the robots that start here.
    pub robot_indexes: std::ops::Range<usize>,
    /// Indexes of its controllers.
    pub controller_indexes: Vec<usize>,
    /// Indexes of the robots that start elsewhere and move here.
    pub visitor_indexes: BTreeSet<usize>,
}

impl SitePlan {
    /// Returns the error of a wall clock that the recorder may assume in this site.
    pub fn get_clock_error_bound_ns(&self) -> i64 {
        i64::from(self.spec.clock_error_bound_ms) * 1_000_000
    }

    /// Iterates over the indexes of all robots that are ever in the site.
    pub fn iter_robot_indexes(&self) -> impl Iterator<Item = usize> + '_ {
        self.robot_indexes.clone().chain(self.visitor_indexes.iter().copied())
    }
}

/// One robot of the fleet.
pub struct RobotPlan {
    /// The registered name.
    pub name: String,
    /// Index of the site in which it starts.
    pub site_index: usize,
    /// Its settings at the start.
    pub profile: Arc<Profile>,
    /// Run time at which its chain starts.
    pub start_time_ns: i64,
    /// Whether it starts offline, with a backlog.
    pub has_backlog: bool,
    /// Its actions, by time.
    pub actions: Vec<PlannedAction>,
}

impl RobotPlan {
    /// Returns the profile of the action `action_index`, or the first profile for `None`.
    pub fn get_profile(&self, action_index: Option<u32>) -> &Profile {
        match action_index.map(|index| &self.actions[index as usize].action) {
            Some(Action::SetProfile(profile) | Action::Emit(profile)) => profile,
            _ => &self.profile,
        }
    }

    /// Returns the run time at which its backlog is released, if it has one and that ever happens.
    pub fn get_release_time_ns(&self) -> Option<i64> {
        let reconnect = self.actions.iter().find(|planned| matches!(planned.action, Action::Reconnect));
        reconnect.filter(|_| self.has_backlog).map(|planned| planned.time_ns)
    }
}

/// Everything that is decided before a run starts.
pub struct Plan {
    /// The source of the plan.
    pub scenario: Scenario,
    /// All sites.
    pub sites: Vec<SitePlan>,
    /// All robots, ordered by site.
    pub robots: Vec<RobotPlan>,
    /// The index of each robot, by name.
    pub robot_indexes: HashMap<String, usize>,
    /// Sorted robot indexes of each class and group.
    pub groups: BTreeMap<String, Vec<usize>>,
    /// Run time of each phase and named timeline entry.
    pub marks: BTreeMap<String, i64>,
    /// Run time at which the warm-up ends.
    pub warm_up_end_ns: i64,
    /// Run time at which the load ends, unless a backlog is still draining.
    pub load_end_ns: i64,
}

impl Plan {
    /// Derives the plan and checks every name and setting that the scenario uses.
    pub fn new(scenario: Scenario) -> Result<Self, ScenarioError> {
        let run = &scenario.run;
        require!(run.scale > 0.0 && run.scale.is_finite(), "scale must be positive, found {}", run.scale);
        let phase_durations = run.phases.iter().map(|phase| ("phases.duration_s", phase.duration_s));
        for (name, value) in phase_durations.chain([
            ("warm_up_s", run.warm_up_s),
            ("duration_s", run.duration_s),
            ("history_s", run.history_s),
            ("drain_timeout_s", run.drain_timeout_s),
            ("clock_tolerance_ms", run.clock_tolerance_ms),
        ]) {
            require!(value >= 0.0, "run.{name} must be at least 0, found {value}");
        }
        let warm_up_end_ns = seconds_to_ns(run.warm_up_s);
        let mut marks = BTreeMap::from([("start".to_owned(), 0)]);
        let mut load_end_ns = warm_up_end_ns;
        for phase in &run.phases {
            require!(
                marks.insert(phase.name.clone(), load_end_ns).is_none(),
                "phase {:?} is defined twice",
                phase.name
            );
            load_end_ns = load_end_ns.saturating_add(seconds_to_ns(phase.duration_s));
        }
        if run.phases.is_empty() {
            load_end_ns += seconds_to_ns(run.duration_s);
        }
        let (sites, robots, robot_indexes, groups) = Default::default();
        let mut plan = Self {
            scenario: scenario.clone(),
            sites,
            robots,
            robot_indexes,
            groups,
            marks,
            warm_up_end_ns,
            load_end_ns,
        };
        let mut profiles = ProfileBuilder::new(scenario.path.clone());
        fleet::add_fleet(&mut plan, &scenario, &mut profiles)?;
        timeline::add_actions(&mut plan, &scenario, &mut profiles)?;
        plan.check_references(&profiles)?;
        Ok(plan)
    }

    /// Returns the run's seed.
    pub fn get_seed(&self) -> u64 {
        self.scenario.run.seed
    }

    /// Returns the seed from which a robot's event types and payloads derive.
    pub fn get_content_seed(&self, robot_index: usize) -> u64 {
        derive_stream_seed(self.get_seed(), Stream::Content, robot_index)
    }

    /// Returns the sorted robot indexes of the class or group `name`.
    pub fn get_group(&self, name: &str) -> Result<&[usize], ScenarioError> {
        self.groups.get(name).map(Vec::as_slice).ok_or_else(|| describe_unknown_name("group", name, self.groups.keys()))
    }

    /// Returns the run time of the phase or timeline entry `name`, or 0 for `None`.
    pub fn get_mark(&self, name: Option<&str>) -> Result<i64, ScenarioError> {
        let name = name.unwrap_or("start");
        let create_error = || describe_unknown_name("phase or timeline entry", name, self.marks.keys());
        self.marks.get(name).copied().ok_or_else(create_error)
    }

    /// Returns the index of the site that the scenario calls `name`.
    pub fn get_site_index(&self, name: &str) -> Result<usize, ScenarioError> {
        let full_name = format!("{}{name}", self.scenario.run.name_prefix);
        (self.sites.iter().position(|site| site.name == full_name))
            .ok_or_else(|| describe_unknown_name("site", name, self.sites.iter().map(|site| &site.name)))
    }

    fn check_references(&self, profiles: &ProfileBuilder) -> Result<(), ScenarioError> {
        for settings in profiles.list_profiles().map(|profile| &profile.settings) {
            for group in settings.citations.targets.as_slice().iter().filter_map(|target| target.group.as_ref()) {
                self.get_group(group)?;
            }
        }
        for robot in &self.robots {
            let site = &self.sites[robot.site_index];
            if let Some(zone) = &robot.profile.settings.movement.start_zone {
                require!(site.layout.find_zone(zone).is_some(), "site {:?} has no start_zone {zone:?}", site.name);
            }
        }
        if let Some(queries) = &self.scenario.queries {
            require!(queries.rate_hz > 0.0, "queries.rate_hz must be positive, found {}", queries.rate_hz);
            for class in queries.classes.as_slice() {
                require!(
                    class.limit.is_none() || matches!(class.command, QueryCommand::Search | QueryCommand::Explain),
                    "query class {:?}: `limit` is limited to the commands `search` and `explain`",
                    class.name
                );
                let is_explanation = matches!(class.command, QueryCommand::Explain | QueryCommand::ExplainPair);
                require!(
                    !is_explanation
                        || class.types.is_empty()
                            && matches!(class.selection, SelectionKind::Robots | SelectionKind::Site),
                    "query class {:?}: an explanation needs the selection `robots` or `site`, and no `types`",
                    class.name
                );
                self.get_group(class.group.as_deref().unwrap_or(ALL_GROUP))?;
                self.get_mark(class.window_end.as_deref().filter(|name| !["now", "ingesting"].contains(name)))?;
            }
        }
        for incident in &self.scenario.incidents {
            let members = self.get_group(&incident.group)?;
            let [first_site, last_site] =
                [members.first(), members.last()].map(|index| index.map(|&index| self.robots[index].site_index));
            require!(
                first_site.is_some() && first_site == last_site,
                "group {:?} of incident {:?} must have robots of exactly one site",
                incident.group,
                incident.name
            );
            require!(incident.window_s > 0.0, "incident {:?} needs window_s > 0", incident.name);
            self.get_mark(Some(&incident.around))?;
            self.get_mark(Some(&incident.start))?;
        }
        let servers = &self.scenario.servers;
        require!(
            (3..=MAX_NODE_COUNT).contains(&servers.count),
            "servers.count must be from 3 to {MAX_NODE_COUNT}, found {}",
            servers.count
        );
        require!(
            servers.cores.is_none_or(|cores| cores > 0.0 && cores <= 1024.0),
            "servers.cores must be above 0 and at most 1024"
        );
        for fault in &self.scenario.server_faults {
            self.get_mark(fault.after.as_deref())?;
            let join_count =
                self.scenario.server_faults.iter().filter(|fault| fault.kind == ServerFaultKind::Join).count();
            let node_count = servers.count + join_count;
            let node = fault.node.as_deref().unwrap_or("random");
            require!(
                ["random", "leader", "all"].contains(&node)
                    || (0..node_count).any(|index| format_node_name(index) == node),
                "unknown node {node:?}; expected random, leader, all or node-1 to node-{node_count}"
            );
            self.get_group(fault.holding.as_deref().unwrap_or(ALL_GROUP))?;
        }
        Ok(())
    }
}

/// Most nodes of a local cluster.
const MAX_NODE_COUNT: usize = 256;
/// The predefined group of all robots.
pub const ALL_GROUP: &str = "all";

fn describe_unknown_name<'a>(kind: &str, name: &str, known: impl Iterator<Item = &'a String>) -> ScenarioError {
    let known_names: Vec<&str> = known.take(20).map(String::as_str).collect();
    ScenarioError::Invalid(format!("unknown {kind} {name:?}; expected one of: {}", known_names.join(", ")))
}
