//! The decisions about matches, bundles and retention, on a control state without a cluster.

use cbb_cases::policy::*;
use cbb_control_state::*;
use cbb_evidence::SiteScope;
use cbb_format::{FleetId, Hash, NANOSECONDS_PER_SECOND as SECOND, TimeInterval};

const NOW: i64 = 1_800_000_000 * SECOND;

fn create_state(radius: Option<f64>) -> ControlState {
    let mut state = ControlState::new(Fleet { name: "test".into(), id: FleetId([1; 16]), secret_seed: [2; 32] });
    (0..15).for_each(|index| _ = state.apply(Command::CreateSite(NewSite::new(format!("site-{index}")))).unwrap());
    let rule = TriggerRule {
        types: vec!["stop".into()],
        before_ns: 60 * SECOND,
        after_ns: 30 * SECOND,
        radius,
        ..Default::default()
    };
    let progress = TriggerProgress { read_until: NOW, ..Default::default() };
    let trigger = Trigger { name: "stops".into(), id: 7, rule, progress, ..Default::default() };
    state.apply(Command::Trigger(TriggerCommand::Create(trigger.into()))).unwrap();
    state
}

fn create_match(sequence: u64, time: i64, zone: &str) -> Match {
    let hash: Hash = cbb_crypto::sha256(&[&sequence.to_le_bytes()]);
    Match {
        event: CaseEvent { robot: "cart".into(), sequence, hash },
        site: "site-0".into(),
        zones: vec![zone.into()],
        position: None,
        interval: TimeInterval { earliest: time, latest: time },
        entry_interval: TimeInterval { earliest: time, latest: time },
        wall_time: time,
        loss_start: None,
    }
}

/// Returns the command of one batch with `matches` at `time`.
fn plan_batch(state: &ControlState, matches: Vec<Match>, time: i64) -> Command {
    let trigger = state.triggers.get("stops").unwrap();
    let mut planner =
        BatchPlanner::new(state, trigger, &matches.iter().map(|other_match| other_match.event.hash).collect(), time);
    matches.into_iter().for_each(|event| planner.add_match(event));
    let progress = TriggerProgress { revision: trigger.progress.revision + 1, read_until: time, ..Default::default() };
    let advance = Command::Trigger(TriggerCommand::Advance { id: trigger.id, progress });
    Command::Atomic(planner.finish().0.into_iter().map(Command::Case).chain([advance]).collect())
}

fn apply_batch(state: &mut ControlState, matches: Vec<Match>, time: i64) {
    state.apply(plan_batch(state, matches, time)).unwrap();
}

fn list_sequences(state: &ControlState) -> Vec<Vec<u64>> {
    state.cases.iter().map(|case| case.matches.iter().map(|other_match| other_match.event.sequence).collect()).collect()
}

#[test]
fn repeated_match_opens_no_second_case_also_after_a_close_or_from_a_former_leader() {
    let mut state = create_state(None);
    let former_leader_command = plan_batch(&state, vec![create_match(2, NOW, "aisle")], NOW);
    apply_batch(&mut state, vec![create_match(1, NOW, "dock"), create_match(1, NOW, "dock")], NOW);
    assert!(state.apply(former_leader_command).is_err());
    let name = state.cases.iter().next().unwrap().name.clone();
    assert_eq!(name, "stops-20270115-080000");
    state.apply(Command::Case(CaseCommand::Close { name, time: NOW })).unwrap();
    apply_batch(&mut state, vec![create_match(1, NOW, "dock"), create_match(3, NOW, "dock")], NOW);
    assert_eq!(list_sequences(&state), [[1], [3]]);
}

#[test]
fn export_during_one_outage_replaces_no_bundle_of_another() {
    let saved = CaseCoverage { event_count: 100, incomplete_count: 1, unavailable_span_count: 1, ..Default::default() };
    assert!(!CaseCoverage { event_count: 120, ..saved.clone() }.supersedes(&saved));
    assert!(CaseCoverage { event_count: 120, unavailable_span_count: 0, ..saved.clone() }.supersedes(&saved));
}

#[test]
fn count_of_matches_includes_the_unlisted_ones() {
    let mut state = create_state(None);
    apply_batch(&mut state, vec![create_match(1, NOW, "dock")], NOW);
    let case = Case { unlisted_match_count: 2, ..Case::clone(state.cases.iter().next().unwrap()) };
    assert_eq!(case.count_matches(), 3);
}

#[test]
fn nearby_match_extends_a_case_up_to_its_size_limit() {
    let mut state = create_state(Some(10.0));
    let locate = |sequence, seconds: i64, x| Match {
        position: Some([x, 0.0]),
        ..create_match(sequence, NOW + seconds * SECOND, "dock")
    };
    let matches =
        vec![locate(1, 0, 0.0), locate(2, 80, 6.0), locate(3, 1, 11.0), locate(4, 120, 0.0), locate(5, 121, 0.0)];
    matches.into_iter().for_each(|event| apply_batch(&mut state, vec![event], NOW));
    assert_eq!(list_sequences(&state), [vec![1, 2, 4], vec![3], vec![5]]);
    let HoldSelection { from, to, near, .. } = state.cases.iter().next().unwrap().selection;
    assert_eq!((from, to, near), (NOW - 60 * SECOND, NOW + 150 * SECOND, Some([0.0, 0.0, 16.0])));
}

#[test]
fn match_without_close_bounds_gets_a_window_of_ordinary_length() {
    for (wall_time, expected_time) in [(NOW - 5000 * SECOND, NOW - 5000 * SECOND), (NOW + SECOND, NOW)] {
        let (mut state, interval) = (create_state(None), TimeInterval { earliest: i64::MIN, latest: NOW });
        apply_batch(
            &mut state,
            vec![Match { interval, entry_interval: interval, ..create_match(1, wall_time, "dock") }],
            NOW,
        );
        let case = state.cases.iter().next().unwrap();
        assert_eq!(
            (case.selection.from, case.selection.to),
            (expected_time - 60 * SECOND, expected_time + 30 * SECOND)
        );
        assert!(case.matches[0].is_time_uncertain);
    }
}

#[test]
fn window_of_a_late_match_surrounds_the_event() {
    for (age_s, expected_end_s, is_uncertain) in [(5, 30, false), (66, 30, false), (7200, -7170, true)] {
        let (mut state, time) = (create_state(None), NOW - age_s * SECOND);
        let interval = TimeInterval { earliest: time, latest: NOW };
        apply_batch(&mut state, vec![Match { interval, ..create_match(1, NOW, "dock") }], NOW);
        apply_batch(&mut state, vec![create_match(2, time, "dock")], NOW);
        assert_eq!(list_sequences(&state), [[1, 2]]);
        let case = state.cases.iter().next().unwrap();
        assert_eq!((case.selection.from, case.selection.to), (time - 60 * SECOND, NOW + expected_end_s * SECOND));
        assert_eq!((case.matches[0].time, case.matches[0].is_time_uncertain), (time, is_uncertain));
    }
}

#[test]
fn redated_match_is_in_one_case_also_after_the_import_of_an_earlier_manifest() {
    for (clock_error_s, expected) in [(10, vec![vec![1]]), (9000, vec![vec![], vec![1]])] {
        let (mut state, interval) = (create_state(None), TimeInterval { earliest: i64::MIN, latest: NOW });
        let event = create_match(1, NOW - clock_error_s * SECOND, "dock");
        apply_batch(&mut state, vec![Match { interval, entry_interval: interval, ..event }], NOW);
        let (case, trigger) = (state.cases.iter().next().unwrap().clone(), state.triggers.get("stops").unwrap());
        let planner = BatchPlanner::new(&state, trigger, &Default::default(), NOW);
        let commands = planner.redate_match(&case, create_match(1, NOW, "dock"));
        state.apply(Command::Atomic(commands.into_iter().map(Command::Case).collect())).unwrap();
        assert!(state.create_case_import_command(&case).is_none());
        assert_eq!(list_sequences(&state), expected);
        let last = state.cases.iter().last().unwrap();
        assert_eq!((last.selection.to, last.matches[0].is_time_uncertain), (NOW + 30 * SECOND, false));
        assert_eq!(state.cases.get(&case.name).unwrap().notes.len(), expected.len() - 1);
    }
}

#[test]
fn ninety_matches_a_second_give_bounded_cases_and_abort_no_pass_of_retention() {
    let mut state = create_state(None);
    let (hold_version, duration_s) = (state.cases.get_hold_version(), 8000);
    for second in (0..duration_s).step_by(10) {
        let time = NOW + second as i64 * SECOND;
        let create_stop = |sequence: u64| {
            let zone = format!("zone-{}", sequence / 15 % 10);
            Match { site: format!("site-{}", sequence % 15), ..create_match(sequence, time, &zone) }
        };
        apply_batch(&mut state, (90 * second..90 * (second + 10)).map(create_stop).collect(), time);
    }
    let match_count: u64 = state.cases.iter().map(|case| case.matches.len() as u64 + case.unlisted_match_count).sum();
    let held_ns: i64 = list_held_selections(&state, 0).iter().map(|(_, selection)| selection.to - selection.from).sum();
    let state_bytes = postcard::to_stdvec(&state.cases).unwrap().len();
    eprintln!(
        "{} cases hold {} s of each site, in {state_bytes} bytes",
        state.cases.iter().len(),
        held_ns / SECOND / 15
    );
    assert_eq!((match_count, state.cases.get_hold_version()), (90 * duration_s, hold_version));
    assert!(state.cases.iter().len() <= 1015 && held_ns / 15 < 1800 * SECOND && state_bytes < 8 << 20);
    let problems =
        list_problems(&state, &SiteScope::Sites(["site-3".to_owned()].into()), NOW + duration_s as i64 * SECOND);
    assert!(matches!(&problems[..], [problem] if problem.contains("exceeded its quota")), "{problems:?}");
}

#[test]
fn cases_of_a_flood_start_together_and_end_at_different_times() {
    let mut state = create_state(None);
    for second in 0..=120 {
        let time = NOW + second as i64 * SECOND;
        let matches = (0..10).map(|zone| create_match(10 * second + zone, time, &format!("zone-{zone}")));
        apply_batch(&mut state, matches.collect(), time);
    }
    let first_cases = state.cases.iter().filter(|case| case.opened_at == NOW);
    let ends = std::collections::BTreeSet::from_iter(first_cases.map(|case| (case.selection.to - NOW) / SECOND));
    assert!(ends.len() >= 7 && ends.iter().all(|end| (90..=150).contains(end)), "{ends:?}");
}

#[test]
fn late_match_makes_a_planned_expiry_evaluate_its_case() {
    let mut state = create_state(None);
    let planned_version = state.cases.get_hold_version();
    apply_batch(&mut state, vec![create_match(1, NOW, "dock"), create_match(2, NOW - 3600 * SECOND, "dock")], NOW);
    assert!(state.apply(Command::Case(CaseCommand::CheckHoldVersion(planned_version))).is_err());
    let selections = list_held_selections(&state, planned_version + 1);
    assert_eq!(Vec::from_iter(selections.iter().map(|(_, selection)| selection.to)), [NOW - 3570 * SECOND]);
}

#[test]
fn unread_shard_keeps_its_time_while_the_others_advance() {
    let (state, shard) = (create_state(None), cbb_format::ShardId(4));
    let advance = |progress: &TriggerProgress, read_at, unread_shards: &[_]| {
        let unread_shards = unread_shards.iter().copied().collect();
        advance_progress(
            &state,
            progress,
            ReadOutcome { cursor: String::new(), read_at, unread_shards, match_count: 0, gaps: vec![] },
        )
    };
    let progress = advance(&state.triggers.get("stops").unwrap().progress, Some(NOW + 1), &[shard]);
    let progress = advance(&advance(&progress, Some(NOW + 2), &[shard]), None, &[]);
    assert_eq!((progress.read_until, progress.get_min_read_time()), (NOW + 2, NOW));
    assert_eq!(advance(&progress, Some(NOW + 3), &[]).get_min_read_time(), NOW + 3);
}

#[test]
fn bundle_is_never_replaced_by_one_that_has_lost_evidence() {
    let saved = CaseCoverage { event_count: 100, incomplete_count: 2, is_verifiable: true, ..Default::default() };
    for (new, is_expected) in [
        // An upload has shown that a robot was elsewhere.
        (CaseCoverage { event_count: 90, incomplete_count: 1, ..saved.clone() }, true),
        (CaseCoverage { event_count: 120, incomplete_count: 3, ..saved.clone() }, true),
        (CaseCoverage { event_count: 90, incomplete_count: 3, ..saved.clone() }, false),
        (CaseCoverage { event_count: 90, lost_span_count: 1, ..saved.clone() }, false),
        (CaseCoverage { event_count: 120, unavailable_span_count: 1, ..saved.clone() }, false),
        (CaseCoverage { is_verifiable: false, ..saved.clone() }, false),
        (CaseCoverage { history_id: 1, incomplete_count: 1, ..saved.clone() }, false),
        (CaseCoverage { history_id: 1, event_count: 90, is_complete: true, ..saved.clone() }, false),
        (CaseCoverage { history_id: 1, event_count: 100, is_complete: true, ..saved.clone() }, true),
        (CaseCoverage { history_id: 1, event_count: 120, ..saved.clone() }, false),
    ] {
        assert_eq!(new.supersedes(&saved), is_expected, "{new:?}");
    }
}

#[test]
fn import_merges_the_notes_and_the_window_of_another_history_once() {
    let mut state = create_state(None);
    apply_batch(&mut state, vec![create_match(1, NOW, "dock")], NOW);
    let (mut other, name) = (state.clone(), state.cases.iter().next().unwrap().name.clone());
    apply_batch(&mut other, vec![create_match(2, NOW + SECOND, "dock"), create_match(3, NOW, "aisle")], NOW + 1);
    for (history, text, time) in [(&mut state, "later", 2), (&mut other, "earlier", 1)] {
        let note = CaseNote { author: "alice".into(), time, text: text.into(), event: None };
        history.apply(Command::Case(CaseCommand::Change(name.clone(), CaseChange::AddNote(note)))).unwrap();
    }
    state.list_recovery_commands(&other).into_iter().for_each(|command| _ = state.apply(command).unwrap());
    let case = state.cases.get(&name).unwrap();
    assert_eq!((list_sequences(&state), case.selection.to), (vec![vec![1, 2], vec![3]], NOW + 31 * SECOND));
    assert_eq!(Vec::from_iter(case.notes.iter().map(|note| &note.text)), ["earlier", "later"]);
    assert!(state.list_recovery_commands(&other).is_empty());
}
