//! The reference scenarios describe the fleets that they claim to.

use std::path::Path;

use super::{Action, Plan};
use crate::scenario::Scenario;

fn load_plan(name: &str, overrides: &[&str]) -> Plan {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../scenarios").join(name);
    let overrides: Vec<String> = overrides.iter().map(ToString::to_string).collect();
    Plan::new(Scenario::load(&path, &overrides).unwrap_or_else(|error| panic!("{name}: {error}"))).unwrap()
}

fn count_robots(plan: &Plan) -> usize {
    plan.robots.len() - plan.groups["controller"].len()
}

#[test]
fn every_reference_scenario_has_a_plan_at_full_and_small_scale() {
    for entry in std::fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../scenarios")).unwrap() {
        let name = entry.unwrap().file_name().into_string().unwrap();
        let lacks_recordings = name == "peak-recorded.toml" && std::env::var_os("CBB_TEST_DATA").is_none();
        let payloads = if lacks_recordings { "robots.payload.generators = [{ kind = 'random' }]" } else { "" };
        for scale in ["run.scale = 1", "run.scale = 0.01"] {
            assert!(!load_plan(&name, &[scale, payloads]).robots.is_empty());
        }
    }
}

#[test]
fn reference_fleets_have_their_stated_sizes() {
    let steady = load_plan("steady.toml", &[]);
    assert_eq!((count_robots(&steady), steady.sites.len()), (6_000, 15));
    assert_eq!(count_robots(&load_plan("steady.toml", &["run.scale = 0.1"])), 600);

    let large = load_plan("large-fleet.toml", &[]);
    assert_eq!((count_robots(&large), large.sites.len(), large.sites[0].robot_indexes.len()), (60_000, 150, 4_001));
}

#[test]
fn peak_releases_800_backlogs_of_45_minutes_within_5_seconds() {
    let plan = load_plan("peak.toml", &[]);
    let storm: Vec<_> = plan.robots.iter().filter(|robot| robot.has_backlog).collect();
    assert_eq!(storm.len(), 800);
    for robot in storm {
        assert_eq!((robot.start_time_ns, robot.site_index < 2), (-2_700_000_000_000, true));
        assert!((0..=5_000_000_000).contains(&(robot.get_release_time_ns().unwrap() - plan.warm_up_end_ns)));
    }
}

#[test]
fn later_settings_replace_single_keys_of_earlier_ones() {
    let text = "\u{feff}sites = [{ name = 'site', robots = 2 }]\r\n\
        robots.citations = { share = 0.1, count = 3 }\r\n\r\n\
        groups = [{ name = 'group', count = 1, settings.citations.share = 0.2 }]\r\n\
        timeline = [{ at_s = 1, action = { kind = 'set', settings.movement.pose_share = 0.3 } }]\r\n";
    let plan = Plan::new(Scenario::parse(text).unwrap()).unwrap();
    let Action::SetProfile(profile) = &plan.robots[plan.groups["group"][0]].actions[0].action else {
        panic!("the timeline sets a profile");
    };
    let settings = &profile.settings;
    assert_eq!((settings.citations.share, settings.movement.pose_share), (0.2, 0.3));
    assert_eq!(settings.citations.count.sample(&mut rand::rng()), 3.0);
}

#[test]
fn override_of_a_node_setting_keeps_the_other_node_settings() {
    let overrides = ["servers.config.archive.interval_s = 7", "servers.config.worker_threads = 2"];
    let expected = toml::toml! {
        worker_threads = 2
        archive = { directory = "..", hot_period_s = 5, interval_s = 7 }
    };
    assert_eq!(load_plan("steady-archive.toml", &overrides).scenario.servers.config, expected);
}
