//! Boots that never connected.

use cbb_causality::{list_undated_entries, narrow_window};
use cbb_evidence::{
    BundleContents, BundleVersion, DefectRecord, EvidenceHeader, Reason, Serial, TimeBasis, read_bundle,
    write_unchecked_bundle,
};
use cbb_format::FindingKind;

use crate::evaluation::{list_reasons, list_types, run_empty_agent};
use crate::recorder::{
    create_header, create_trust_root, evaluate_all, export_answer, parse, query, query_with_header, select, summarize,
    verify,
};
use crate::robot::{Input, Robot, derive_key};
use crate::{MILLISECOND, SECOND, at};

/// Connects until 5 s, runs offline from 25 s to 35 s with a collision at 30 s, and connects again at 37 s.
pub fn record_offline_boot(name: &str, wall_offset: i64, start_boot: fn(&mut Robot, i64)) -> Robot {
    let mut robot = Robot::start(name);
    robot.anchor(at(4000));
    robot.shut_down(at(5000));
    (robot.wall_offset, robot.offline_until) = (wall_offset, at(37_000));
    start_boot(&mut robot, at(25_000));
    for time in (25_500..35_000).step_by(500) {
        robot.record(at(time), Input::new(if time == 30_000 { "collision" } else { "odometry" }));
        robot.seal();
    }
    robot.shut_down(at(35_000));
    start_boot(&mut robot, at(37_000));
    robot.anchor(at(37_010));
    robot.shut_down(at(37_020));
    run_empty_agent(&mut robot, 60_000);
    robot
}

/// Returns the version 1 bundle of a window that a slow wall clock places the collision before.
pub fn export_false_version_1_bundle() -> Vec<u8> {
    let header = EvidenceHeader { version: BundleVersion::V1, ..create_header(select(19_000, 31_000)) };
    let answer = query_with_header(&[record_offline_boot("cart", -15 * SECOND, Robot::boot)], header);
    let mut file = export_answer(&answer, Default::default(), &Default::default());
    file[b"cbb bundle\n".len()] = 1;
    let mut contents: BundleContents = read_bundle(&file.into(), &create_trust_root(0), &Serial).unwrap();
    (contents.manifest.claims.covered, contents.manifest.claims.incomplete) = (vec!["cart".to_owned()], Vec::new());
    write_unchecked_bundle(&contents, &derive_key("recorder"))
}

#[test]
fn lists_all_that_can_be_in_the_window_whatever_the_wall_clock() {
    for wall_offset in [0, -15 * SECOND, 15 * SECOND, -crate::START] {
        let answer = query(&[record_offline_boot("cart", wall_offset, Robot::boot)], select(29_900, 30_100));
        assert_eq!(answer.get_summary().covered, ["cart"]);
        let collision = answer.events().find(|event| event.event_type() == "collision").unwrap();
        // The boot lasted 10 s, and lies between 5 s and 37 s.
        let interval = collision.interval();
        assert!((at(9980)..at(10_000)).contains(&interval.earliest), "{interval:?}");
        assert!((at(32_000)..at(32_030)).contains(&interval.latest), "{interval:?}");
        assert_eq!(collision.time_basis(), TimeBasis::Unanchored);
        assert_eq!(answer.len(), 14, "{:?}", list_types(&answer));
    }
}

#[test]
fn reports_a_wall_clock_only_if_the_bounds_refute_it() {
    for (wall_offset, expected) in [(0, None), (-15 * SECOND, None), (15 * SECOND, Some(FindingKind::ClockAnomaly))] {
        let answer = evaluate_all(&[record_offline_boot("cart", wall_offset, Robot::boot)], select(29_900, 30_100));
        assert_eq!(answer.get_summary().findings.first().map(|finding| finding.kind), expected);
    }
}

#[test]
fn dates_an_offline_run_by_a_later_anchor_of_the_same_clock() {
    let answer = query(&[record_offline_boot("cart", -15 * SECOND, Robot::restart_agent)], select(29_900, 30_100));
    assert_eq!((list_types(&answer), list_reasons(&answer)), (vec!["collision"], vec![]));
    let (interval, basis) = (answer.get_event(0).interval(), answer.get_event(0).time_basis());
    assert!(interval.contains(at(30_000)) && interval.latest - interval.earliest < 10 * MILLISECOND);
    assert_eq!(basis, TimeBasis::Estimated);
}

#[test]
fn names_the_span_of_undated_entries_that_are_left_out() {
    let (mut robot, selection) = (record_offline_boot("cart", 0, Robot::boot), select(28_400, 28_600));
    let summaries = Vec::from_iter(robot.segments.iter().map(summarize));
    let (summaries, window) = (Vec::from_iter(&summaries), selection.window());
    let policy = robot.record.get_clock_policy(&create_header(selection.clone()));
    let undated = list_undated_entries(&summaries, &narrow_window(&summaries, window, &policy), window, &policy);
    robot.segments.retain(|segment| !undated.overlaps(parse(segment).sequences));
    let chain = robot.get_chain();
    robot.record.defects.extend(undated.get_ranges().iter().map(|range| DefectRecord {
        chain,
        reason: Reason::TimeUnknown,
        first_sequence: range.first,
        last_sequence: range.last,
    }));
    let answer = evaluate_all(&[robot], selection);
    assert_eq!(list_reasons(&answer), [("cart", Reason::TimeUnknown)]);
    assert!(list_types(&answer).contains(&"collision"));
}

#[test]
fn version_1_bundle_stays_authentic_without_its_wall_clock_coverage() {
    let bundle = verify(&export_false_version_1_bundle(), 0).unwrap();
    assert_eq!(bundle.manifest.claims.covered, ["cart"]);
    assert!(!list_types(&bundle.answer).contains(&"collision"));
    assert_eq!(list_reasons(&bundle.answer), [("cart", Reason::TimeUnknown)]);
    assert!(bundle.create_report().proven.iter().all(|statement| statement.code != "covered"));
}
