//! The grace period of retention rules.

use cbb_control_state::*;

use crate::fixtures::*;

fn change_rule(state: &mut ControlState, types: &[&str], max_age_seconds: Option<u64>, time: i64) {
    let change = RetentionChange { types: types.iter().map(|name| name.to_string()).collect(), max_age_seconds };
    state.apply(Command::Retention(RetentionCommand::ChangeRulesWithGrace { change, time })).unwrap();
}

/// Returns the scheduled ages of `crash` and of other types, and the end of the grace period.
fn get_schedule(state: &ControlState, time: i64) -> (Option<u64>, Option<u64>, Option<i64>) {
    let rules = state.retention_grace.get_scheduled_rules(&state.retention.rules, time);
    let end = state.retention_grace.get_end(&state.retention.rules, time);
    (rules.type_max_ages.get("crash").copied(), rules.default_max_age, end)
}

#[test]
fn only_changes_that_delete_more_wait_for_the_grace_period() {
    const GRACE: i64 = RULE_GRACE_NS;
    let mut state = create_state(3, 3);
    change_rule(&mut state, &["crash"], Some(1000), 0);
    change_rule(&mut state, &[], Some(10), 1);
    change_rule(&mut state, &[], Some(10), GRACE);
    assert_eq!(get_schedule(&state, GRACE), (None, None, Some(GRACE + 1)));
    assert_eq!(get_schedule(&state, GRACE + 1), (Some(1000), Some(10), None));

    change_rule(&mut state, &[], Some(20), 2 * GRACE);
    assert_eq!(get_schedule(&state, 2 * GRACE), (Some(1000), Some(20), None));
    change_rule(&mut state, &["crash"], None, 4 * GRACE);
    assert_eq!(get_schedule(&state, 4 * GRACE), (Some(1000), Some(20), Some(5 * GRACE)));
    assert_eq!(get_schedule(&state, 5 * GRACE), (None, Some(20), None));
}

#[test]
fn later_changes_of_another_rule_postpone_nothing() {
    const STEP: i64 = RULE_GRACE_NS / 7 * 6;
    let mut state = create_state(3, 3);
    change_rule(&mut state, &["crash"], Some(10), 0);
    for step in 1..4 {
        change_rule(&mut state, &["camera"], Some(100 - step as u64), step * STEP);
        state = postcard::from_bytes(&postcard::to_stdvec(&state).unwrap()).unwrap();
        let expected_age = (step > 1).then_some(10);
        assert_eq!(get_schedule(&state, step * STEP), (expected_age, None, Some(step * STEP + RULE_GRACE_NS)));
    }
    let rules = state.retention_grace.get_scheduled_rules(&state.retention.rules, 3 * STEP);
    assert_eq!(rules.type_max_ages["camera"], 99);
}

#[test]
fn released_encoding_of_a_grace_period_is_read() {
    let rules = |max_age| RetentionRules { default_max_age: Some(max_age), ..RetentionRules::default() };
    let bytes = postcard::to_stdvec(&(rules(20), Some(5_i64))).unwrap();
    let grace: RetentionGrace = postcard::from_bytes(&bytes).unwrap();
    assert_eq!([4, 5].map(|time| grace.get_scheduled_rules(&rules(10), time)), [rules(20), rules(10)]);
}

#[test]
fn longer_rule_lowers_the_applied_cutoff_and_a_shorter_one_does_not_raise_it() {
    const SECOND: i64 = cbb_format::NANOSECONDS_PER_SECOND;
    let mut state = create_state(3, 3);
    change_rule(&mut state, &["crash", "lidar", "pose"], Some(10), 0);
    let expiry = Expiry {
        shard: Default::default(),
        node: Default::default(),
        time: 100 * SECOND,
        policy_version: state.retention.get_policy_version(&state.holds),
        redacted_events: 1,
        deleted_entries: 0,
        catalog_digest: cbb_format::Hash::ZERO,
    };
    let cutoffs = state.retention.rules.compute_cutoffs(expiry.time);
    for command in [RetentionCommand::RecordExpiry(expiry), RetentionCommand::AdvanceCutoffs(cutoffs)] {
        state.apply(Command::Retention(command)).unwrap();
    }
    change_rule(&mut state, &["crash"], Some(60), 200 * SECOND);
    change_rule(&mut state, &["pose"], None, 200 * SECOND);
    change_rule(&mut state, &["crash", "lidar", "pose"], Some(1), 300 * SECOND);
    let expected = [("crash".into(), 40 * SECOND), ("lidar".into(), 90 * SECOND)];
    assert_eq!(state.retention_grace.get_applied_cutoffs().type_cutoffs, expected.into());
}

#[test]
fn site_rules_override_those_of_the_fleet_and_have_the_same_grace_period() {
    const GRACE: i64 = RULE_GRACE_NS;
    let mut state = create_state(3, 3);
    let site = populate_site(&mut state, 1);
    let change_site_rule = |state: &mut ControlState, types: &[&str], max_age_seconds, time| {
        let change = RetentionChange { types: types.iter().map(|name| name.to_string()).collect(), max_age_seconds };
        state.apply(Command::Retention(RetentionCommand::ChangeSiteRules { site, change, time: Some(time) })).unwrap();
    };
    let get_site_schedule = |state: &ControlState, time| {
        let rules = state.resolve_scheduled_rules(Some(site), time);
        (rules.type_max_ages.get("crash").copied(), rules.default_max_age, state.find_grace_end(time))
    };
    change_rule(&mut state, &["crash"], Some(1000), 0);
    change_site_rule(&mut state, &[], Some(10), GRACE);
    assert_eq!(get_site_schedule(&state, GRACE), (Some(1000), None, Some(2 * GRACE)));
    assert_eq!(get_site_schedule(&state, 2 * GRACE), (Some(1000), Some(10), None));
    assert_eq!(get_schedule(&state, 2 * GRACE), (Some(1000), None, None));

    // The removal of the fleet's rule keeps more elsewhere, and less in the site.
    change_rule(&mut state, &["crash"], None, 3 * GRACE);
    assert_eq!(get_site_schedule(&state, 3 * GRACE), (Some(1000), Some(10), Some(4 * GRACE)));
    assert_eq!(get_site_schedule(&state, 4 * GRACE), (None, Some(10), None));

    // A history that has since removed the site's rule keeps everything.
    let mut later = state.clone();
    change_site_rule(&mut later, &[], None, 5 * GRACE);
    state.list_recovery_commands(&later).into_iter().for_each(|command| _ = state.apply(command).unwrap());
    assert_eq!(state.resolve_rules(Some(site)).default_max_age, Some(u64::MAX));
}
