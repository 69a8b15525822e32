//! Bundles whose robots overflow, move, change their chain or lack a quorum. The window is from second 10 to second 14.

use cbb_evidence::{
    Answer, BundleVersion, DecodeOptions, DefectRecord, Evidence, EvidenceHeader, Placement, Reason, Redaction,
    RobotEvidence, Selection, SelectionError, Serial, evaluate,
};
use cbb_format::system::{RECOVERY, SystemEvent, UNCONFIRMED_ZONE};
use cbb_format::{FindingKind, StreamClass};
use cbb_merkle::LogProofs;

use super::Suite;
use super::forgery::forge;
use crate::location::{create_robot, record_reports, select_disc};
use crate::recorder::{create_header, evaluate_all, export_answer, parse, select, to_strings, verify};
use crate::robot::{Input, Robot, SITE};
use crate::{START, at};

const OVERFLOW: SystemEvent =
    SystemEvent::Overflow { refused_count: 1, first_monotonic_time: 0, last_monotonic_time: 0 };

fn record_pose(robot: &mut Robot, time: i64, x: i32) {
    record_reports(robot, &[(time, None, Some(x))], &[]);
}

fn record_limit(robot: &mut Robot, time: i64) {
    robot.record(at(time), Input { is_retained: true, ..Input::new("speed_limit") });
}

/// Returns the chain that follows that of `robot` from `time` until after the window.
fn create_successor(robot: &Robot, time: i64, record: impl FnOnce(&mut Robot)) -> Robot {
    let mut successor = robot.restart_chain(at(time));
    successor.anchor(at(time + 100));
    record(&mut successor);
    successor.anchor(at(50_000));
    successor
}

/// Each robot starts outside the disc.
fn record_locations() -> Vec<Robot> {
    let create = |name, record: &dyn Fn(&mut Robot)| {
        create_robot(name, |robot| {
            record_pose(robot, 1000, 50);
            record(robot);
        })
    };
    let record_ticks =
        |robot: &mut Robot, count| (0..count).for_each(|_| _ = robot.record(at(2000), Input::new("tick")));
    let mut cloned = create("cloned", &|robot| record_pose(robot, 15_000, 50));
    cloned.add_chain(create_successor(&cloned, 3000, |robot| record_pose(robot, 11_000, 2)), at(3000));
    let mut replaced = create("replaced-later", &|_| {});
    replaced.add_chain(create_successor(&replaced, 40_000, |robot| record_pose(robot, 41_000, 60)), at(40_000));
    let mut moving = create("replaced-moving", &|_| {});
    moving.add_chain(create_successor(&moving, 40_000, |robot| record_pose(robot, 41_000, -50)), at(40_000));
    vec![
        cloned,
        replaced,
        moving,
        create("old-pose", &|robot| record_ticks(robot, 4097)),
        create("oldest-usable-pose", &|robot| record_ticks(robot, 4096)),
        create("overflow", &|robot| _ = robot.record_system(at(2000), &OVERFLOW)),
        create("pose-after-overflow", &|robot| {
            robot.record_system(at(2000), &OVERFLOW);
            record_pose(robot, 3000, 50);
        }),
        create("returned", &|robot| {
            let stays = [(SITE, START, Some(at(2000))), ("south", at(2000), Some(at(3000))), (SITE, at(3000), None)];
            robot.record.placements = stays.map(|(site, from, to)| Placement { site: site.into(), from, to }).into();
        }),
        create("salvaged", &|robot| {
            robot.seal();
            let mut tail = robot.clone();
            record_pose(&mut tail, 2000, 2);
            tail.salvage();
            robot.segments = tail.segments;
            robot.boot(at(3000));
            record_pose(robot, 4000, 50);
        }),
    ]
}

fn record_retained_values() -> Vec<Robot> {
    let replace = |name, record: &dyn Fn(&mut Robot)| {
        let mut robot = Robot::start(name);
        record_limit(&mut robot, 1000);
        robot.anchor(at(2000));
        robot.add_chain(create_successor(&robot, 3000, record), at(3000));
        robot
    };
    let overflow = |name, is_restated| {
        create_robot(name, |robot| {
            record_limit(robot, 1000);
            robot.record_system(at(2000), &OVERFLOW);
            if is_restated {
                record_limit(robot, 4000);
            }
        })
    };
    vec![
        create_robot("healthy", |robot| record_limit(robot, 1000)),
        overflow("overflow", false),
        overflow("overflow-restated", true),
        replace("replaced", &|_| {}),
        replace("replaced-restated", &|robot| record_limit(robot, 4000)),
    ]
}

fn evaluate_coverage() -> Answer {
    let create_stopped = |name| {
        let mut robot = Robot::start(name);
        robot.anchor(at(1000));
        let mut second = robot.restart_chain(at(2000));
        second.shut_down(at(2500));
        (robot, second)
    };
    let (mut reversed, second) = create_stopped("reversed");
    reversed.add_chain(create_successor(&second, 3000, |_| {}), at(3100));
    reversed.add_chain(second, at(3200));
    let (mut revoked, mut second) = create_stopped("revoked");
    revoked.add_chain(create_successor(&revoked, 3000, |_| {}), at(3000));
    second.segments.iter_mut().for_each(|segment| segment.class = StreamClass::AfterRevocation);
    revoked.add_chain(second, at(4000));

    let create = |name| {
        create_robot(name, |robot| {
            for time in [9000, 11_000, 12_000, 13_000] {
                robot.record(at(time), Input::new("tick"));
                robot.seal();
            }
        })
    };
    let [mut unreadable, mut expired, mut reused] = ["unreadable", "expired-payload", "reused-sequences"].map(create);
    let sequence = parse(&unreadable.segments.remove(4)).sequences.first;
    for (robot, reason) in [(&mut unreadable, Reason::ReplicasUnavailable), (&mut reused, Reason::Expired)] {
        let chain = robot.get_chain();
        robot.record.defects.push(DefectRecord { chain, reason, first_sequence: sequence, last_sequence: sequence });
    }
    expired.record.expired_payloads = vec![(expired.get_chain(), sequence, sequence)];
    let robots = [expired, create("no-quorum"), reused, reversed, revoked, unreadable];
    evaluate_with(robots.into(), create_header(select(10_000, 14_000)))
}

fn evaluate_with(robots: Vec<Robot>, header: EvidenceHeader) -> Answer {
    let describe = |Robot { record, segments, .. }| RobotEvidence {
        segments,
        is_available: record.name != "no-quorum",
        ..RobotEvidence::new(record)
    };
    let robots = robots.into_iter().map(describe).collect();
    evaluate(Evidence { header, robots }, DecodeOptions::default(), &Serial).unwrap()
}

fn export(answer: &Answer) -> Vec<u8> {
    export_answer(answer, Redaction::default(), &LogProofs::default())
}

fn export_locations(version: BundleVersion) -> Vec<u8> {
    export_in_version(record_locations(), select_disc(), version)
}

pub(super) fn export_in_version(robots: Vec<Robot>, selection: Selection, version: BundleVersion) -> Vec<u8> {
    let mut file = export(&evaluate_with(robots, EvidenceHeader { version, ..create_header(selection) }));
    file[b"cbb bundle\n".len()] = version.into();
    file
}

/// Each robot names a zone at 1 s, moves to the site at 2 s, and then makes its reports.
fn evaluate_moved_zones() -> Answer {
    let create = |name, zone, reports: &[_]| {
        create_robot(name, |robot| {
            record_reports(robot, &[(1000, Some(zone), None)], &[]);
            record_reports(robot, reports, &[]);
            let stays = [("south", START, Some(at(2000))), (SITE, at(2000), None)];
            robot.record.placements = stays.map(|(site, from, to)| Placement { site: site.into(), from, to }).into();
        })
    };
    let robots = [
        create("named-again", "aisle-9", &[(3000, Some("office"), None)]),
        create("named-early", "aisle-9", &[(1500, Some("office"), None), (3000, None, None)]),
        create("old-zone", "office", &[(3000, None, None)]),
        create("old-zone-with-pose", "office", &[(3000, None, Some(65))]),
        create("selected-zone", "bay", &[(3000, None, None)]),
    ];
    evaluate_all(&robots, crate::incident::select_dock())
}

#[test]
fn zone_from_before_a_move_excludes_no_robot() {
    let answer = evaluate_moved_zones();
    assert_eq!(answer.get_summary().elsewhere, ["named-again", "old-zone-with-pose"]);
    assert_eq!(answer.get_summary().unlocated, ["named-early", "old-zone"]);
}

/// Each robot reports a location at 1 s, restarts uncleanly at 2 s, and marks its zone at `marker_time`.
fn evaluate_recoveries() -> Answer {
    let create = |name, zone, [x, later_x]: [Option<i32>; 2], marker_time: Option<i64>| {
        create_robot(name, |robot| {
            record_reports(robot, &[(1000, zone, x)], &[]);
            record_limit(robot, 1100);
            robot.restart_agent(at(2000));
            robot.record(at(2000), Input::new(RECOVERY));
            robot.anchor(at(2100));
            record_reports(robot, &[(3000, None, later_x)], &[]);
            if let Some(time) = marker_time {
                robot.record(at(time), Input::new(UNCONFIRMED_ZONE));
                record_reports(robot, &[(time + 100, zone, None)], &[]);
            }
        })
    };
    let register = |mut robot: Robot| {
        let location = cbb_control_state::FixedLocation { since: crate::START, zone: "office".into(), point: None };
        robot.record.fixed_locations.push(location);
        robot
    };
    let robots = [
        register(create("registered", Some("office"), [None; 2], Some(15_000))),
        register(create("registered-confirmed", Some("office"), [None; 2], Some(4000))),
        create("confirmed", Some("office"), [None; 2], Some(4000)),
        create("lost-pose", None, [Some(65), None], None),
        create("new-pose", None, [Some(65); 2], None),
        create("selected-zone", Some("bay"), [None; 2], Some(15_000)),
        create("unconfirmed", Some("office"), [None; 2], Some(15_000)),
        create("unconfirmed-with-pose", Some("office"), [None, Some(65)], Some(15_000)),
        create_robot("later-restart", |robot| {
            record_reports(robot, &[(1000, Some("office"), None), (15_000, None, None)], &[]);
            robot.restart_agent(at(16_000));
            for event_type in [RECOVERY, UNCONFIRMED_ZONE] {
                robot.record(at(16_000), Input::new(event_type));
            }
        }),
    ];
    evaluate_all(&robots, crate::incident::select_dock())
}

#[test]
fn state_from_before_an_unclean_restart_is_unknown() {
    let summary = evaluate_recoveries().get_summary().clone();
    assert_eq!(
        summary.elsewhere,
        ["confirmed", "later-restart", "new-pose", "registered-confirmed", "unconfirmed-with-pose"]
    );
    assert_eq!(summary.unlocated, ["lost-pose", "registered", "unconfirmed"]);
    let findings = Vec::from_iter(summary.findings.iter().map(|finding| (&*finding.robot, finding.kind)));
    assert_eq!(
        findings,
        ["lost-pose", "registered", "selected-zone", "unconfirmed"]
            .map(|name| (name, FindingKind::RetainedUnconfirmed))
    );
}

fn export_dating() -> Vec<u8> {
    use crate::intervals::{record_late_loss, record_offline_successor, record_paused_clock};
    let robots = [
        record_paused_clock("paused", 2 * crate::SECOND),
        record_paused_clock("not-paused", 0),
        record_offline_successor("enrolled", true),
        record_offline_successor("restarted", false),
        record_late_loss("loss", Robot::restart_agent, 18),
        record_late_loss("loss-after-reboot", Robot::boot, 18),
        record_late_loss("short-loss", Robot::boot, 3),
    ];
    export(&evaluate_all(&robots, select(10_000, 14_000)))
}

fn export_omitted_target() -> Vec<u8> {
    let robot = create_robot("cart", |robot| {
        let causes = [8000, 9000].map(|time| robot.record(at(time), Input::new("plan")));
        robot.record(at(11_000), Input::citing("brake", &causes));
    });
    let mut header = create_header(select(10_000, 14_000));
    header.omitted_targets.extend(robot.get_chain(), [3]);
    let answer = evaluate_with(vec![robot], header);
    assert_eq!((answer.get_summary().context_count, answer.get_summary().omitted_context_count), (1, 1));
    export(&answer)
}

impl Suite {
    pub(super) fn add_discontinuity_cases(&mut self) {
        let (file, description) = (export_locations(BundleVersion::default()), "Poses from before a discontinuity");
        let forged = forge(&file, |contents| contents.manifest.claims.selected.retain(|name| name != "overflow"));
        self.reject(
            "overflow-as-elsewhere",
            "A pose from before an overflow excludes a robot",
            0,
            "selected robots",
            forged,
        );
        self.accept("discontinuities", description, 0, file);
        self.accept("discontinuities-version-2", description, 0, export_locations(BundleVersion::V2));
        let file = export(&evaluate_all(&record_retained_values(), select(10_000, 14_000)));
        self.accept("retained-values", "Retained entries from before an overflow or another chain", 0, file);
        let description = "Chains out of order, a revoked chain, expiry, an unreadable range and a missing quorum";
        self.accept("chain-coverage", description, 0, export(&evaluate_coverage()));
        let file = export(&evaluate_all(&[crate::intervals::record_slow_anchors()], select(10_000, 14_000)));
        self.accept(
            "omitted-loaded-target",
            "A cited entry that is included, but omitted from the context",
            0,
            export_omitted_target(),
        );
        self.accept("moved-zones", "Zones that were named before and after a move", 0, export(&evaluate_moved_zones()));
        self.accept("recoveries", "Zones and poses from before an unclean restart", 0, export(&evaluate_recoveries()));
        self.accept("dating", "Paused clocks, offline successors and losses across a restart", 0, export_dating());
        let delayed = export(&evaluate_all(&crate::intervals::record_delayed_obstacle(400), select(10_000, 14_000)));
        self.accept("delayed-event", "An event of the window, whose entry is after it", 0, delayed);
        let robots = [0, 1, 2].map(crate::intervals::record_unanchored_loss);
        let limited = export(&evaluate_all(&robots, select(10_000, 14_000)));
        self.accept("loss-since-reboot", "Unanchored losses that state how many boots they reach", 0, limited);
        self.accept("slow-anchors", "Events between slow anchors, beyond which there are tighter ones", 0, file);
    }
}

#[test]
fn pose_excludes_a_robot_only_across_an_unbroken_chain() {
    let summary = verify(&export_locations(BundleVersion::default()), 0).unwrap().answer.get_summary().clone();
    assert_eq!(summary.elsewhere, ["oldest-usable-pose", "pose-after-overflow", "replaced-later", "salvaged"]);
    assert_eq!(summary.selected, ["cloned", "old-pose", "overflow", "replaced-moving", "returned"]);
    assert_eq!(summary.unlocated, ["old-pose", "overflow", "returned"]);
}

#[test]
fn version_2_bundle_verifies_without_its_unproven_absences() {
    let summary = verify(&export_locations(BundleVersion::V2), 0).unwrap().answer.get_summary().clone();
    assert_eq!(summary.elsewhere, ["oldest-usable-pose", "pose-after-overflow", "replaced-later"]);
    assert_eq!(summary.unlocated, ["cloned", "old-pose", "overflow", "returned"]);
}

#[test]
fn retained_value_is_known_only_across_an_unbroken_chain() {
    let answer = evaluate_all(&record_retained_values(), select(10_000, 14_000));
    assert_eq!(answer.get_summary().context_count, 5);
    for event in answer.events() {
        assert_eq!(event.interval().earliest > at(3000), event.robot().ends_with("restated"), "{}", event.robot());
    }
    let findings = answer.get_summary().findings.iter().map(|finding| (&*finding.robot, finding.kind));
    let expected = ["overflow", "replaced"].map(|robot| (robot, FindingKind::RetainedUnconfirmed));
    assert_eq!(Vec::from_iter(findings), expected);
}

#[test]
fn confirmation_restores_a_retained_value_after_an_overflow_but_not_after_a_hole() {
    let is_confirmed = |event_type, confirmation_time, has_hole: bool| {
        let mut last_sequence = 0;
        let Robot { record, segments, .. } = create_robot("cart", |robot| {
            record_limit(robot, 1000);
            for time in [2000, 3000, 4000] {
                if time == confirmation_time {
                    robot.record(at(time), Input { is_retained: true, ..Input::new(event_type) });
                } else if time == 3000 {
                    last_sequence = robot.record(at(time), Input::new("tick")).sequence;
                    robot.record_system(at(time), &OVERFLOW);
                }
            }
        });
        let finding = cbb_evidence::FindingRecord {
            id: None,
            kind: FindingKind::RetainedUnconfirmed,
            robot: record.name.clone(),
            chain: Some(parse(&segments[0]).chain),
            sequence: Some(if has_hole { last_sequence } else { 0 }),
            last_sequence: Some(last_sequence),
            other_robot: None,
            blames_robot: false,
            detail: String::new(),
            reported_at: None,
        };
        let robots = vec![RobotEvidence { segments, findings: vec![finding], ..RobotEvidence::new(record) }];
        let evidence = Evidence { header: create_header(select(10_000, 14_000)), robots };
        let answer = evaluate(evidence, DecodeOptions::default(), &Serial).unwrap();
        let findings = &answer.get_summary().findings;
        assert_eq!(&verify(&export(&answer), 0).unwrap().answer.get_summary().findings, findings);
        findings.is_empty()
    };
    assert!(is_confirmed("cbb.confirm:speed_limit", 4000, false));
    assert!(!is_confirmed("cbb.confirm:speed_limit", 4000, true));
    assert!(!is_confirmed("cbb.confirm:speed_limit", 2000, false));
    assert!(!is_confirmed("cbb.confirm:map", 4000, false));
}

#[test]
fn coverage_follows_the_order_of_chains_and_needs_a_quorum() {
    let summary = evaluate_coverage().get_summary().clone();
    assert_eq!(summary.covered, ["reused-sequences", "reversed", "revoked"]);
    let round = |time: i64| (time - START + 500_000_000) / 1_000_000_000;
    let spans = summary.incomplete.iter().map(|span| (&*span.robot, span.reason, round(span.from), round(span.to)));
    let expected = [
        ("expired-payload", Reason::Expired, 12, 12),
        ("no-quorum", Reason::ReplicasUnavailable, 10, 14),
        ("unreadable", Reason::ReplicasUnavailable, 11, 13),
    ];
    assert_eq!(Vec::from_iter(spans), expected);
}

#[test]
fn narrowed_answer_refuses_an_unknown_zone() {
    let reselect = |zone| {
        let robot = create_robot("cart", |robot| record_reports(robot, &[(1000, Some("undrawn"), None)], &[]));
        let selection = select(10_000, 14_000);
        evaluate_all(&[robot], selection.clone()).reselect(Selection { zones: to_strings(&[zone]), ..selection })
    };
    assert!(reselect("dock-7").is_ok() && reselect("undrawn").is_ok());
    assert!(
        reselect("dock7").unwrap_err().to_string().contains(&SelectionError::UnknownZone("dock7".into()).to_string())
    );
}

#[test]
fn narrowed_answer_has_only_the_attested_holes_of_its_window() {
    let file = include_bytes!("../../../../../../test-vectors/bundles-version-2/attested-holes.cbb");
    let answer = verify(file, 0).unwrap().answer;
    let (selection, spans) = (answer.get_header().selection.clone(), &answer.get_summary().incomplete);
    for time in (selection.from..selection.to).step_by(500_000_000) {
        let narrowed = answer.clone().reselect(Selection { from: time, to: time, ..selection.clone() }).unwrap();
        let expected = spans.iter().filter(|span| (span.from..=span.to).contains(&time)).map(|span| &span.robot);
        let actual = narrowed.get_summary().incomplete.iter().map(|span| &span.robot);
        assert_eq!(Vec::from_iter(actual), Vec::from_iter(expected), "time={time}");
    }
}

#[test]
fn zone_added_to_a_disc_keeps_the_absence_from_the_disc() {
    let answer = evaluate_all(&[create_robot("cart", |robot| record_pose(robot, 1000, 50))], select_disc());
    let narrowed = answer.reselect(Selection { zones: to_strings(&["dock-7"]), ..select_disc() }).unwrap();
    assert_eq!(narrowed.get_summary().elsewhere, ["cart"]);
}
