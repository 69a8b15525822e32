//! Derives sites, robots, classes and groups from a scenario.

use std::collections::BTreeSet;

use rand::seq::SliceRandom;

use super::profile::ProfileBuilder;
use super::site::SiteLayout;
use super::{ALL_GROUP, Plan, RobotPlan, SitePlan};
use crate::random::{Stream, create_rng};
use crate::scenario::fleet::{ClassSpec, GroupSpec, SiteSpec};
use crate::scenario::{Scenario, ScenarioError, require, seconds_to_ns};

/// Most robots, and most sites, in one plan.
const MAX_ROBOT_COUNT: usize = 2_000_000;

/// Fills in `plan.sites`, `plan.robots` and `plan.groups`.
pub fn add_fleet(plan: &mut Plan, scenario: &Scenario, profiles: &mut ProfileBuilder) -> Result<(), ScenarioError> {
    require!(!scenario.sites.is_empty(), "a scenario needs at least one [[sites]] entry");
    let default_classes = [ClassSpec {
        name: "robot".into(),
        weight: 1.0,
        per_site: None,
        controller: false,
        name_pattern: None,
        settings: toml::Table::new(),
    }];
    let classes = if scenario.classes.is_empty() { &default_classes[..] } else { &scenario.classes };
    let base_profile = profiles.apply_overrides(None, &scenario.robots)?;
    let mut class_profiles = Vec::new();
    for class in classes {
        require!(class.weight >= 0.0, "class {:?} has weight {}, below 0", class.name, class.weight);
        add_group(plan, &class.name, Vec::new())?;
        class_profiles.push(match class.settings.is_empty() {
            true => base_profile.clone(),
            false => profiles.apply_overrides(Some(&base_profile), &class.settings)?,
        });
    }
    for spec in &scenario.sites {
        require!(
            spec.count.unwrap_or(1) <= MAX_ROBOT_COUNT,
            "site {:?} has a count above {MAX_ROBOT_COUNT}",
            spec.name
        );
        for number in 1..=spec.count.unwrap_or(1) {
            let name = spec.count.map_or_else(|| spec.name.clone(), |_| format!("{}-{number:02}", spec.name));
            let site_index = plan.sites.len();
            let (mut site, class_indexes) = create_site(plan, spec, &name, classes)?;
            for class_index in class_indexes {
                let class = &classes[class_index];
                let members = plan.groups.entry(class.name.clone()).or_default();
                members.push(plan.robots.len());
                if class.controller {
                    site.controller_indexes.push(plan.robots.len());
                }
                let robot_name = (class.name_pattern.as_deref().unwrap_or("{class}-{index}"))
                    .replace("{class}", &class.name)
                    .replace("{site}", &name)
                    .replace("{index}", &format!("{:04}", members.len()));
                plan.robots.push(RobotPlan {
                    name: format!("{}{robot_name}", scenario.run.name_prefix),
                    site_index,
                    profile: class_profiles[class_index].clone(),
                    start_time_ns: -seconds_to_ns(scenario.run.history_s),
                    has_backlog: false,
                    actions: Vec::new(),
                });
            }
            plan.sites.push(site);
        }
    }
    require!(!plan.robots.is_empty(), "the scenario has no robots");
    require_unique_names("site", plan.sites.iter().map(|site| &site.name))?;
    require_unique_names("robot", plan.robots.iter().map(|robot| &robot.name))?;
    plan.robot_indexes = plan.robots.iter().enumerate().map(|(index, robot)| (robot.name.clone(), index)).collect();
    add_group(plan, ALL_GROUP, (0..plan.robots.len()).collect())?;
    for (group_index, group) in scenario.groups.iter().enumerate() {
        let members = select_members(plan, group, group_index)?;
        profiles.apply_overrides(Some(&base_profile), &group.settings)?;
        for &index in &members {
            plan.robots[index].profile =
                profiles.apply_overrides(Some(&plan.robots[index].profile), &group.settings)?;
        }
        add_group(plan, &group.name, members)?;
    }
    for (index, robot) in plan.robots.iter_mut().enumerate() {
        if let Some(duration_s) = &robot.profile.settings.backlog.duration_s {
            let mut rng = create_rng(scenario.run.seed, Stream::Robot, index);
            robot.start_time_ns = robot.start_time_ns.min(-duration_s.sample_seconds_as_ns(&mut rng));
            robot.has_backlog = true;
        }
    }
    Ok(())
}

fn require_unique_names<'a>(kind: &str, names: impl Iterator<Item = &'a String>) -> Result<(), ScenarioError> {
    let mut seen_names = BTreeSet::new();
    for name in names {
        require!(seen_names.insert(name), "{kind} name {name:?} is used twice");
    }
    Ok(())
}

fn add_group(plan: &mut Plan, name: &str, members: Vec<usize>) -> Result<(), ScenarioError> {
    require!(plan.groups.insert(name.to_owned(), members).is_none(), "group or class {name:?} is defined twice");
    Ok(())
}

/// Multiplies `count` by `scale`, keeping at least one of a non-zero count.
fn scale_count(count: usize, scale: f64) -> usize {
    ((count as f64 * scale).round() as usize).max(count.min(1))
}

/// Returns the next site and the class index of each of its robots.
fn create_site(
    plan: &Plan,
    spec: &SiteSpec,
    name: &str,
    classes: &[ClassSpec],
) -> Result<(SitePlan, Vec<usize>), ScenarioError> {
    let run = &plan.scenario.run;
    let mut rng = create_rng(run.seed, Stream::Site, plan.sites.len());
    let robot_count = scale_count(spec.robots.sample_count(&mut rng), run.scale);
    let total_count = classes.iter().filter_map(|class| class.per_site).fold(robot_count, usize::saturating_add);
    require!(total_count <= MAX_ROBOT_COUNT - plan.robots.len(), "the scenario has more than {MAX_ROBOT_COUNT} robots");
    for link in spec.uplink.iter().chain(&spec.access_points) {
        require!(
            link.bandwidth_mbit_s > 0.0 && link.count != Some(0),
            "site {name:?}: a shared link needs bandwidth_mbit_s > 0 and count > 0"
        );
    }
    let total_weight: f64 = classes.iter().filter(|class| class.per_site.is_none()).map(|class| class.weight).sum();
    require!(total_weight > 0.0 || robot_count == 0, "site {name:?} has robots, but no class has a weight");
    let (mut class_indexes, mut cumulative_weight, mut assigned_count) = (Vec::new(), 0.0, 0);
    for (class_index, class) in classes.iter().enumerate() {
        let count = class.per_site.unwrap_or_else(|| {
            cumulative_weight += class.weight;
            let previous_count = assigned_count;
            assigned_count = (robot_count as f64 * cumulative_weight / total_weight).round() as usize;
            assigned_count - previous_count
        });
        class_indexes.extend(std::iter::repeat_n(class_index, count));
    }
    let site = SitePlan {
        name: format!("{}{name}", run.name_prefix),
        spec: spec.clone(),
        layout: match spec.zones.is_empty() {
            true => SiteLayout::generate_grid(&spec.grid, robot_count, &mut rng)?,
            false => SiteLayout::from_zones(&spec.zones)?,
        },
        robot_indexes: plan.robots.len()..plan.robots.len() + class_indexes.len(),
        controller_indexes: Vec::new(),
        visitor_indexes: BTreeSet::new(),
    };
    Ok((site, class_indexes))
}

fn select_members(plan: &Plan, group: &GroupSpec, group_index: usize) -> Result<Vec<usize>, ScenarioError> {
    let mut site_indexes: Vec<usize> = match group.sites.is_empty() {
        true => (0..plan.sites.len()).collect(),
        false => group.sites.iter().map(|name| plan.get_site_index(name)).collect::<Result<_, _>>()?,
    };
    site_indexes.sort_by_key(|&index| (std::cmp::Reverse(plan.sites[index].robot_indexes.len()), index));
    site_indexes.dedup();
    site_indexes.truncate(group.largest_sites.unwrap_or(usize::MAX));
    let get_groups = |names: &[String]| names.iter().map(|name| plan.get_group(name)).collect::<Result<Vec<_>, _>>();
    let (within, mut except) = (get_groups(&group.within)?, get_groups(&group.except)?);
    let exclusive_groups =
        plan.scenario.groups[..group_index].iter().filter(|earlier| earlier.exclusive && group.exclusive);
    except.extend(exclusive_groups.map(|earlier| plan.groups[&earlier.name].as_slice()));
    let is_in_any =
        |groups: &[&[usize]], index: &usize| groups.iter().any(|members| members.binary_search(index).is_ok());
    let mut members: Vec<usize> = (site_indexes.iter())
        .flat_map(|&site_index| plan.sites[site_index].robot_indexes.clone())
        .filter(|index| (within.is_empty() || is_in_any(&within, index)) && !is_in_any(&except, index))
        .collect();
    members.shuffle(&mut create_rng(plan.get_seed(), Stream::Membership, group_index));
    if let Some(share) = group.share {
        require!((0.0..=1.0).contains(&share), "group {:?} has share {share}, outside 0 to 1", group.name);
        members.truncate((members.len() as f64 * share).ceil() as usize);
    }
    members.truncate(group.count.map_or(usize::MAX, |count| scale_count(count, plan.scenario.run.scale)));
    members.sort_unstable();
    Ok(members)
}
