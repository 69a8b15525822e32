//! Expands the timeline into each robot's list of actions.

use std::sync::Arc;

use rand::rngs::SmallRng;

use super::profile::{Profile, ProfileBuilder};
use super::{ALL_GROUP, Plan};
use crate::random::{Stream, create_rng, derive_seed};
use crate::scenario::distribution::Distribution;
use crate::scenario::timeline::{ActionSpec, CutMode, Defect};
use crate::scenario::{Scenario, ScenarioError, require, seconds_to_ns};

/// Shortest time between repetitions of a timeline entry.
const MIN_REPEAT_NS: i64 = 10_000_000;

/// An action with all its parameters drawn.
#[derive(Clone)]
pub enum Action {
    /// Use this profile from now on.
    SetProfile(Arc<Profile>),
    /// Record one event with this profile.
    Emit(Arc<Profile>),
    /// Cut the link.
    Cut(CutMode),
    /// Restore the link.
    Reconnect,
    /// Stop the robot until `PowerOn`.
    PowerOff {
        /// False for an orderly shutdown.
        is_power_loss: bool,
    },
    /// Start the next boot.
    PowerOn,
    /// Shut down, drain and retire.
    Retire,
    /// Rotate the signing key.
    RotateKey,
    /// Wipe the spool and start a new chain.
    NewChain,
    /// Move to the site with this index.
    MoveSite(usize),
    /// Step the wall clock by this many nanoseconds.
    StepClock(i64),
    /// Stop the clocks for `duration_ns`.
    FreezeClock {
        /// Length of the freeze.
        duration_ns: i64,
        /// Whether the monotonic clock stops too.
        includes_monotonic: bool,
    },
    /// Set the wall clock to 1970.
    ResetClock,
    /// Commit a defect.
    Defect(Defect),
}

/// An action and its run time.
#[derive(Clone)]
pub struct PlannedAction {
    /// Run time of the action.
    pub time_ns: i64,
    /// The action.
    pub action: Action,
}

impl Plan {
    /// Returns `first_ns` and the times of its repetitions before the end of the load.
    pub(crate) fn list_repetitions(
        &self,
        first_ns: i64,
        repeat_s: &Option<Distribution>,
        rng: &mut SmallRng,
    ) -> Vec<i64> {
        let draw_next = |time_ns: &i64| {
            let next_ns = repeat_s.is_some().then(|| time_ns + sample_duration_ns(repeat_s, rng).max(MIN_REPEAT_NS));
            next_ns.filter(|next_ns| *next_ns < self.load_end_ns)
        };
        std::iter::successors(Some(first_ns), draw_next).collect()
    }
}

/// Fills in `plan.marks` and the actions of `plan.robots`.
pub fn add_actions(plan: &mut Plan, scenario: &Scenario, profiles: &mut ProfileBuilder) -> Result<(), ScenarioError> {
    let mut occurrences: Vec<Vec<(i64, usize)>> = vec![Vec::new(); plan.robots.len()];
    for (entry_index, entry) in scenario.timeline.iter().enumerate() {
        let entry_time_ns = plan.get_mark(entry.after.as_deref())? + seconds_to_ns(entry.at_s);
        if let Some(name) = &entry.name {
            require!(plan.marks.insert(name.clone(), entry_time_ns).is_none(), "timeline name {name:?} is used twice");
        }
        require!(
            entry_time_ns >= 0 || is_possible_in_history(&entry.action),
            "timeline entry {} lies before the run, where only set, emit and clock actions are possible",
            entry_index + 1
        );
        let mut rng = create_rng(plan.get_seed(), Stream::Timeline, entry_index);
        for &robot_index in plan.get_group(entry.group.as_deref().unwrap_or(ALL_GROUP))? {
            let first_ns = entry_time_ns + sample_duration_ns(&entry.delay_s, &mut rng);
            let times_ns = plan.list_repetitions(first_ns, &entry.repeat_s, &mut rng);
            occurrences[robot_index].extend(times_ns.into_iter().map(|time_ns| (time_ns, entry_index)));
        }
    }
    for (robot_index, mut occurrences) in occurrences.into_iter().enumerate() {
        occurrences.sort_unstable();
        add_robot_actions(plan, scenario, profiles, robot_index, &occurrences)?;
    }
    Ok(())
}

fn is_possible_in_history(action: &ActionSpec) -> bool {
    use ActionSpec::{ClockFreeze, ClockReset, ClockStep, Emit, Set};
    matches!(action, Set { .. } | Emit { .. } | ClockStep { .. } | ClockFreeze { .. } | ClockReset {})
}

fn sample_duration_ns(duration_s: &Option<Distribution>, rng: &mut SmallRng) -> i64 {
    duration_s.as_ref().map_or(0, |duration_s| duration_s.sample_seconds_as_ns(rng).max(0))
}

fn add_robot_actions(
    plan: &mut Plan,
    scenario: &Scenario,
    profiles: &mut ProfileBuilder,
    robot_index: usize,
    occurrences: &[(i64, usize)],
) -> Result<(), ScenarioError> {
    let seed = plan.get_seed();
    let mut rng = create_rng(derive_seed(seed, 1), Stream::Timeline, robot_index);
    let mut profile = plan.robots[robot_index].profile.clone();
    let mut actions = Vec::new();
    for &(time_ns, entry_index) in occurrences {
        let mut add_action =
            |delay_ns: i64, action| actions.push(PlannedAction { time_ns: time_ns + delay_ns, action });
        match &scenario.timeline[entry_index].action {
            ActionSpec::Set { settings } => {
                profile = profiles.apply_overrides(Some(&profile), settings)?;
                add_action(0, Action::SetProfile(profile.clone()));
            }
            ActionSpec::Emit { settings } => {
                add_action(0, Action::Emit(profiles.apply_overrides(Some(&profile), settings)?))
            }
            ActionSpec::Cut { mode, duration_s } => {
                add_action(0, Action::Cut(*mode));
                if duration_s.is_some() {
                    add_action(sample_duration_ns(duration_s, &mut rng), Action::Reconnect);
                }
            }
            ActionSpec::Reconnect {} => add_action(0, Action::Reconnect),
            ActionSpec::Enroll {} => {
                let robot = &mut plan.robots[robot_index];
                require!(!robot.has_backlog, "robot {:?} cannot both have a backlog and enrol later", robot.name);
                robot.start_time_ns = time_ns;
            }
            ActionSpec::Reboot { power_loss, downtime_s } => {
                add_action(0, Action::PowerOff { is_power_loss: *power_loss });
                add_action(sample_duration_ns(downtime_s, &mut rng), Action::PowerOn);
            }
            ActionSpec::Retire {} => add_action(0, Action::Retire),
            ActionSpec::Vanish {} => add_action(0, Action::PowerOff { is_power_loss: true }),
            ActionSpec::RotateKey {} => add_action(0, Action::RotateKey),
            ActionSpec::NewChain {} => add_action(0, Action::NewChain),
            ActionSpec::MoveSite { site } => {
                let site_index = plan.get_site_index(site)?;
                if site_index != plan.robots[robot_index].site_index {
                    plan.sites[site_index].visitor_indexes.insert(robot_index);
                }
                add_action(0, Action::MoveSite(site_index));
            }
            ActionSpec::ClockStep { step_ms, correlated } => {
                let mut shared_rng = create_rng(derive_seed(seed, 2), Stream::Timeline, entry_index);
                add_action(
                    0,
                    Action::StepClock(step_ms.sample_ms_as_ns(if *correlated { &mut shared_rng } else { &mut rng })),
                );
            }
            ActionSpec::ClockFreeze { duration_s, monotonic } => {
                let duration_ns = duration_s.sample_seconds_as_ns(&mut rng).max(0);
                add_action(0, Action::FreezeClock { duration_ns, includes_monotonic: *monotonic });
            }
            ActionSpec::ClockReset {} => add_action(0, Action::ResetClock),
            ActionSpec::Defect { defect } => add_action(0, Action::Defect(*defect)),
        }
    }
    actions.sort_by_key(|action| action.time_ns);
    plan.robots[robot_index].actions = actions;
    Ok(())
}
