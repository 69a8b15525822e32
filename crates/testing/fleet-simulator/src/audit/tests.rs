//! Each check passes on a right answer and fails on a planted defect.

use base64::Engine as _;
use cbb_api::findings::FindingInfo;
use cbb_api::query::Circle;
use cbb_evidence::format_time;
use cbb_format::{ChainId, FindingKind, SequenceRange, SequenceSet};
use serde_json::{Value, json};

use super::answer::{AnswerAudit, ListedCitation, ListedEvent};
use super::coverage::{Coverage, MissingSpan};
use super::explain::{audit_ancestors, audit_relation};
use super::findings::check_findings;
use super::json::{ParseError, audit_query};
use super::search::audit_search;
use super::selection::{SavedSnapshot, Selection};
use super::violation::{AuditResult, Check};
use crate::audit::context::AuditContext;
use crate::audit::violation::AreaCounts;
use crate::plan::Plan;
use crate::scenario::Scenario;
use crate::truth::event_log::{CitationTruth, EventId, EventLog};
use crate::truth::track::Waypoint;
use crate::truth::{BootTruth, ExpectedFinding, FleetTruth, ZoneInterval};

const SECOND: i64 = 1_000_000_000;
const EVENT_COUNT: u64 = 20;

fn get_time_ns(robot_index: usize, sequence: u64) -> i64 {
    sequence as i64 * SECOND + robot_index as i64 * 10_000_000
}

fn get_event_id(robot_index: usize, sequence: u64) -> EventId {
    EventId { robot_index: robot_index as u32, boot_index: 0, sequence }
}

/// Three robots record one event per second in zone `dock-1`. In second 10, robot 1 cites robot 0
/// and robot 2 cites robot 1. The window is seconds 8 to 12.
struct Fixture {
    plan: Plan,
    truth: FleetTruth,
    payloads: Vec<Vec<Vec<u8>>>,
    selection: Selection,
    coverage: Coverage,
}

impl Fixture {
    fn new() -> Self {
        Self::from_scenario("sites = [{ name = 'site', robots = 3 }]")
    }

    fn from_scenario(text: &str) -> Self {
        let plan = Plan::new(Scenario::parse(text).unwrap()).unwrap();
        let truth = FleetTruth::new(3);
        let mut payloads = vec![vec![Vec::new(); EVENT_COUNT as usize]; 3];
        for (robot_index, payloads) in payloads.iter_mut().enumerate() {
            let mut events = EventLog::default();
            for sequence in 0..EVENT_COUNT {
                let citation = (sequence == 10 && robot_index > 0).then(|| {
                    CitationTruth::Genuine(EventId { robot_index: robot_index as u32 - 1, boot_index: 0, sequence })
                });
                events.append_event(sequence, sequence, get_time_ns(robot_index, sequence), citation.as_slice());
                let profile = &plan.robots[robot_index].profile;
                profile.generate_event(plan.get_content_seed(robot_index), sequence, &mut payloads[sequence as usize]);
            }
            let mut robot = truth.lock_robot(robot_index);
            let saved = SequenceSet::from(vec![SequenceRange::new(0, EVENT_COUNT - 1)]);
            robot.boots.push(BootTruth {
                chain: ChainId([robot_index as u8; 32]),
                boot: 1,
                first_sequence: 0,
                events,
                saved,
            });
            robot.zone_intervals.push(ZoneInterval {
                first_event: get_event_id(robot_index, 0),
                first_event_index: 0,
                time_ns: 0,
                site_index: 0,
                zone_index: 0,
            });
        }
        let coverage = Coverage { covered: plan.robot_indexes.keys().cloned().collect(), ..Coverage::default() };
        Self { plan, truth, payloads, selection: Selection::new(0, 8 * SECOND..=12 * SECOND + SECOND / 2), coverage }
    }

    /// Returns the events of `robot_indexes` in the window, in order of true time.
    fn list_events(&self, robot_indexes: &[usize]) -> Vec<ListedEvent<'_>> {
        let create_event = |robot_index: usize, sequence: u64| {
            let time_ns = get_time_ns(robot_index, sequence);
            let cited_robot =
                (sequence == 10 && robot_index > 0).then(|| self.plan.robots[robot_index - 1].name.as_str());
            ListedEvent {
                robot: &self.plan.robots[robot_index].name,
                chain: ChainId([robot_index as u8; 32]),
                boot: 1,
                sequence,
                event_type: "telemetry",
                zone: "dock-1",
                payload: Some(&self.payloads[robot_index][sequence as usize]),
                interval_ns: time_ns - 5_000..=time_ns + 5_000,
                proven_interval_ns: i64::MIN..=time_ns + SECOND,
                is_context: false,
                citations: cited_robot
                    .map(|robot| ListedCitation { robot: Some(robot), sequence, status: "resolved" })
                    .into_iter()
                    .collect(),
            }
        };
        (8..=12).flat_map(|sequence| robot_indexes.iter().map(move |&index| create_event(index, sequence))).collect()
    }

    fn audit_events(&self, events: &[ListedEvent]) -> AuditResult {
        let saved = SavedSnapshot::new(&self.plan, &self.truth, 0);
        let mut audit = AnswerAudit::new(AuditContext {
            plan: &self.plan,
            truth: &self.truth,
            selection: &self.selection,
            saved: &saved,
        });
        events.iter().for_each(|event| audit.check_event(event));
        audit.finish(&self.coverage)
    }

    /// Returns the JSON of the events at `positions`, each a robot index and a sequence.
    fn list_rows(&self, positions: &[(usize, u64)]) -> Vec<Value> {
        let create_row = |&(robot_index, sequence): &(usize, u64)| {
            let event = self.list_events(&[robot_index]).remove(sequence as usize - 8);
            let citations = event.citations.iter().map(
                |citation| json!({"robot": citation.robot, "sequence": citation.sequence, "hash": "", "status": citation.status}),
            );
            json!({
                "robot": event.robot, "chain": event.chain.to_string(), "boot": 1, "sequence": sequence, "hash": "",
                "type": event.event_type, "zone": event.zone, "saved": true, "context": false, "wall_time": "",
                "earliest": format_time(*event.interval_ns.start()), "latest": format_time(*event.interval_ns.end()),
                "payload_base64": base64::engine::general_purpose::STANDARD.encode(event.payload.unwrap()),
                "citations": Vec::from_iter(citations),
            })
        };
        positions.iter().map(create_row).collect()
    }

    fn run_audit(&self, audit: impl FnOnce(AuditContext) -> Result<AuditResult, ParseError>) -> Vec<Check> {
        let saved = SavedSnapshot::new(&self.plan, &self.truth, 0);
        let context = AuditContext { plan: &self.plan, truth: &self.truth, selection: &self.selection, saved: &saved };
        list_failed_checks(audit(context).unwrap())
    }

    fn set_incomplete(&mut self, robot_index: usize, from_s: i64) {
        let name = self.plan.robots[robot_index].name.clone();
        self.coverage.covered.remove(&name);
        self.coverage
            .incomplete
            .insert(name, vec![MissingSpan { reason: "not_sealed".into(), times_ns: from_s * SECOND..=i64::MAX }]);
    }
}

fn list_failed_checks(result: AuditResult) -> Vec<Check> {
    result.violation_counts.into_keys().collect()
}

#[test]
fn right_answer_passes_and_is_counted() {
    let fixture = Fixture::new();
    let result = fixture.audit_events(&fixture.list_events(&[0, 1, 2]));
    assert!(result.violations.is_empty(), "{:?}", result.violations);
    assert_eq!(result.audited_event_count, 15);
}

#[test]
fn each_planted_defect_fails_its_check() {
    type PlantDefect = fn(&mut Vec<ListedEvent>);
    let defects: [(Check, PlantDefect); 15] = [
        (Check::LostEvent, |events| drop(events.remove(4))),
        (Check::UnknownEvent, |events| events.insert(1, events[0].clone())),
        (Check::UnknownEvent, |events| events.push(ListedEvent { sequence: 99, ..events[0].clone() })),
        (Check::ChangedEvent, |events| events[0].payload = events[1].payload),
        (Check::ChangedEvent, |events| events[0].payload = None),
        (Check::ChangedEvent, |events| events[0].event_type = "brake"),
        (Check::ChangedEvent, |events| events[0].zone = "dock-2"),
        (Check::ChangedEvent, |events| events[7].citations.clear()),
        (Check::ChangedEvent, |events| events[7].citations[0].sequence = 9),
        (Check::WrongCitationStatus, |events| events[7].citations[0].status = "pending"),
        (Check::WrongCitationStatus, |events| {
            (events[7].is_context, events[7].citations[0].status) = (true, "unchecked")
        }),
        (Check::WrongTime, |events| events[0].interval_ns = events[1].interval_ns.clone()),
        (Check::WrongTime, |events| events[3].proven_interval_ns = 0..=8 * SECOND),
        (Check::WrongOrder, |events| events.swap(0, 3)),
        (Check::WrongOrder, |events| events.swap(6, 7)),
    ];
    let fixture = Fixture::new();
    for (index, (expected_check, plant_defect)) in defects.into_iter().enumerate() {
        let mut events = fixture.list_events(&[0, 1, 2]);
        plant_defect(&mut events);
        assert_eq!(list_failed_checks(fixture.audit_events(&events)), [expected_check], "defect_index={index}");
    }
}

#[test]
fn order_holds_through_an_omitted_robot_only_along_stored_paths() {
    let mut fixture = Fixture::new();
    fixture.selection.robot_indexes = vec![0, 2];
    let mut events = fixture.list_events(&[0, 2]);
    events.swap(0, 1);
    assert_eq!(list_failed_checks(fixture.audit_events(&events)), [], "concurrent events may come in any order");
    events.swap(4, 5);
    assert_eq!(list_failed_checks(fixture.audit_events(&events)), [Check::WrongOrder]);
    fixture.truth.lock_robot(1).boots[0].saved = SequenceSet::default();
    assert_eq!(list_failed_checks(fixture.audit_events(&events)), []);
}

#[test]
fn missing_events_need_an_incomplete_row_whose_span_contains_them() {
    let mut fixture = Fixture::new();
    fixture.truth.lock_robot(2).boots[0].saved.remove(SequenceRange::new(12, EVENT_COUNT));
    let audit = |fixture: &Fixture| list_failed_checks(fixture.audit_events(&fixture.list_events(&[0, 1, 2])[..14]));
    assert_eq!(audit(&fixture), [Check::FalseCoverage]);
    fixture.set_incomplete(2, 13);
    assert_eq!(audit(&fixture), [Check::FalseCoverage]);
    fixture.set_incomplete(2, 11);
    assert_eq!(audit(&fixture), []);
    fixture.set_incomplete(0, 11);
    assert_eq!(audit(&fixture), [Check::FalseIncompleteness]);
    fixture.coverage.incomplete.remove(&fixture.plan.robots[0].name);
    assert_eq!(audit(&fixture), [Check::FalseCoverage]);
}

#[test]
fn event_of_unavailable_replicas_is_unreadable_and_not_lost() {
    let mut fixture = Fixture::new();
    let audit = |fixture: &Fixture| list_failed_checks(fixture.audit_events(&fixture.list_events(&[0, 1])));
    fixture.set_incomplete(2, 0);
    assert_eq!(audit(&fixture), [Check::LostEvent, Check::FalseIncompleteness]);
    fixture.coverage.incomplete.values_mut().flatten().for_each(|span| span.reason = "replicas_unavailable".into());
    assert_eq!(audit(&fixture), [Check::FalseIncompleteness, Check::UnreadableEvent]);
}

#[test]
fn slow_anchor_delays_the_required_coverage() {
    let mut fixture = Fixture::new();
    fixture.set_incomplete(0, 11);
    for (uncertainty_ns, expected) in [(50_000_000, &[Check::FalseIncompleteness][..]), (30_000_000_000, &[])] {
        fixture.truth.lock_robot(0).max_time_uncertainty_ns = uncertainty_ns;
        assert_eq!(list_failed_checks(fixture.audit_events(&fixture.list_events(&[0, 1, 2]))), expected);
    }
}

#[test]
fn zone_query_must_return_the_robots_that_were_in_the_zone() {
    let mut fixture = Fixture::new();
    fixture.selection.zone_indexes = vec![0];
    assert_eq!(list_failed_checks(fixture.audit_events(&fixture.list_events(&[0, 1]))), [Check::LostEvent]);
    fixture.truth.lock_robot(2).zone_intervals[0].zone_index = 1;
    assert_eq!(list_failed_checks(fixture.audit_events(&fixture.list_events(&[0, 1]))), []);
}

/// Robot 0 is in `zone_index` if it reports zones, and drives along `path`, whose elements are a
/// second, a point, and whether that second's event has a pose. The area is `zone`, or else a
/// circle of 2 m around (15, 15).
fn create_area_fixture(zone_index: Option<u32>, path: &[(u64, [f32; 2], bool)], zone: Option<usize>) -> Fixture {
    let mut fixture = Fixture::from_scenario(&format!(
        "robots.movement.reports_zone = {}
        [[sites]]
        name = 'site'
        robots = 3
        zones = [
          {{ name = 'yard', bounds = [20, 0, 40, 20] }},
          {{ name = 'hall', bounds = [0, 0, 20, 20] }},
          {{ name = 'charger', bounds = [14, 14, 16, 16] }},
        ]",
        zone_index.is_some()
    ));
    let mut robot = fixture.truth.lock_robot(0);
    robot.zone_intervals[0].zone_index = zone_index.unwrap_or(0);
    for &(second, point, has_pose) in path {
        let waypoint = Waypoint { time_ns: get_time_ns(0, second), site_index: 0, point };
        robot.track.start_leg(waypoint);
        if has_pose {
            robot.track.add_pose(waypoint, get_event_id(0, second), second);
        }
    }
    drop(robot);
    fixture.selection.robot_indexes = vec![0];
    fixture.selection.zone_indexes.extend(zone);
    fixture.selection.near = zone.is_none().then_some(Circle { x: 15.0, y: 15.0, radius: 2.0 });
    fixture.coverage.elsewhere.insert(fixture.plan.robots[0].name.clone());
    fixture
}

#[test]
fn robot_that_was_in_the_area_must_not_be_elsewhere() {
    let (inside, west, east) = ([15.0, 15.0], [5.0, 15.0], [25.0, 15.0]);
    for (name, zone_index, path, zone) in [
        ("no location", None, vec![(0, inside, false)], None),
        ("no location yet", None, vec![(0, inside, false), (14, inside, false), (19, west, true)], None),
        ("pose in a zone", None, vec![(9, inside, true)], Some(1)),
        ("zone inside the circle", Some(2), vec![(0, inside, false)], None),
        ("zone around the circle", Some(1), vec![(0, inside, false)], None),
        ("zone inside a zone", Some(2), vec![(0, inside, false)], Some(1)),
        ("zone around a zone", Some(1), vec![(0, inside, false)], Some(2)),
        ("circle between poses", None, vec![(0, west, true), (19, east, true)], None),
        ("zone between poses", Some(1), vec![(0, west, true), (19, east, true)], Some(2)),
        ("parked, then leaves", None, vec![(0, inside, true), (9, inside, false), (10, west, true)], None),
    ] {
        let mut fixture = create_area_fixture(zone_index, &path, zone);
        assert_eq!(list_failed_checks(fixture.audit_events(&[])), [Check::FalseElsewhere], "{name}");
        fixture.coverage.elsewhere.clear();
        assert_eq!(list_failed_checks(fixture.audit_events(&[])), [Check::LostEvent], "{name}");
    }
}

#[test]
fn needless_selections_and_unreported_visits_are_counted() {
    let (west, corner, south) = ([5.0, 15.0], [15.0, 15.0], [15.0, 5.0]);
    let audit = |fixture: &Fixture| {
        let zone = if fixture.plan.robots[0].profile.settings.movement.reports_zone { "hall" } else { "" };
        let events = fixture.list_events(&Vec::from_iter(fixture.coverage.selected.iter().map(|_| 0)));
        let result =
            fixture.audit_events(&Vec::from_iter(events.into_iter().map(|event| ListedEvent { zone, ..event })));
        assert!(result.violations.is_empty(), "{:?}", result.violations);
        result.area_counts.into_values().next().unwrap()
    };
    let one_robot = AreaCounts { robots: 1, ..AreaCounts::default() };

    let fixture = create_area_fixture(None, &[(0, west, true), (10, corner, false), (19, south, true)], None);
    assert_eq!(audit(&fixture), AreaCounts { unreported: 1, ..one_robot });
    let fixture = create_area_fixture(None, &[(0, corner, true), (7, west, true)], None);
    assert_eq!(audit(&fixture), one_robot, "it left before the window");
    let fixture =
        create_area_fixture(Some(1), &[(0, corner, true), (5, [25.0, 15.0], false), (10, corner, false)], None);
    let zone_interval = ZoneInterval {
        first_event: get_event_id(0, 5),
        first_event_index: 5,
        time_ns: 5 * SECOND,
        site_index: 0,
        zone_index: 0,
    };
    fixture.truth.lock_robot(0).zone_intervals.push(zone_interval);
    assert_eq!(audit(&fixture), AreaCounts { unreported: 1, ..one_robot }, "it named another zone, and returned");
    let mut fixture = create_area_fixture(Some(1), &[(0, west, false)], None);
    fixture.coverage.selected = std::mem::take(&mut fixture.coverage.elsewhere);
    assert_eq!(audit(&fixture), AreaCounts { selected: 1, needless: 1, ..one_robot });
}

#[test]
fn query_response_is_audited_like_a_bundle() {
    let mut fixture = Fixture::new();
    fixture.selection.robot_indexes = vec![1];
    let audit = |sequences: &[u64]| {
        let names = [&fixture.plan.robots[1].name];
        let summary = json!({"summary": {"covered": names, "selected": names, "elsewhere": [], "incomplete": [], "fork_absence_confirmed": true}});
        let rows = fixture.list_rows(&Vec::from_iter(sequences.iter().map(|&sequence| (1, sequence))));
        let body = String::from_iter([summary].iter().chain(&rows).map(|line| format!("{line}\n")));
        fixture.run_audit(|context| audit_query(context, body.as_bytes()))
    };
    assert_eq!(audit(&[8, 9, 10, 11, 12]), []);
    assert_eq!(audit(&[8, 9, 11, 12]), [Check::LostEvent]);
    assert_eq!(audit(&[9, 8, 10, 11, 12]), [Check::WrongOrder]);
}

#[test]
fn search_must_return_its_first_matches_and_no_other_event() {
    let mut fixture = Fixture::new();
    (fixture.selection.robot_indexes, fixture.selection.zone_indexes) = (vec![0], vec![0]);
    let audit = |limit, truncated: bool, positions: &[(usize, u64)]| {
        let events = fixture.list_rows(positions);
        let response = json!({"time_zone": "", "truncated": truncated, "timed_out": false, "possibly_incomplete": [], "events": events});
        fixture.run_audit(|context| audit_search(context, limit, &serde_json::from_value(response)?))
    };
    assert_eq!(audit(9, false, &[(0, 8), (0, 9), (0, 10), (0, 11), (0, 12)]), []);
    assert_eq!(audit(2, true, &[(0, 8), (0, 9)]), []);
    assert_eq!(audit(2, false, &[(0, 8), (0, 9)]), [Check::LostEvent]);
    assert_eq!(audit(2, true, &[(0, 8), (0, 12)]), [Check::LostEvent]);
    assert_eq!(audit(2, true, &[(0, 8), (1, 8)]), [Check::UnknownEvent]);
    assert_eq!(audit(3, true, &[(0, 8), (0, 9)]), [Check::FailedQuery]);
}

#[test]
fn ancestors_must_lead_to_the_event_and_include_its_causes() {
    let fixture = Fixture::new();
    let audit = |positions: &[(usize, u64)]| {
        let events = fixture.list_rows(positions);
        let response = json!({"robot": "", "sequence": 10, "time_zone": "", "truncated": true, "events": events});
        fixture
            .run_audit(|context| audit_ancestors(context, get_event_id(2, 10), 1, &serde_json::from_value(response)?))
    };
    assert_eq!(audit(&[(0, 9), (0, 10), (1, 10), (2, 10)]), []);
    assert_eq!(audit(&[(0, 11), (1, 10), (2, 10)]), [Check::WrongOrder]);
    assert_eq!(audit(&[(2, 9), (2, 10)]), [Check::LostEvent]);
    assert_eq!(audit(&[(0, 10), (1, 10)]), [Check::LostEvent]);
}

#[test]
fn fold_must_count_the_true_ancestors() {
    let fixture = Fixture::new();
    // Sequences 1 to 9 are in the examined span and are not listed. Sequence 0 is at its start.
    let audit = |count: u64| {
        let robot = &fixture.plan.robots[0].name;
        let fold = json!({
            "robot": robot, "type": "telemetry", "count": count, "last_event": format!("{robot}:9@00"),
            "earliest": format_time(SECOND / 2), "latest": format_time(10 * SECOND),
        });
        let response = json!({
            "robot": robot, "sequence": 10, "time_zone": "", "truncated": true, "search_complete": true,
            "folded": [fold], "events": fixture.list_rows(&[(0, 10)]),
        });
        fixture
            .run_audit(|context| audit_ancestors(context, get_event_id(0, 10), 1, &serde_json::from_value(response)?))
    };
    assert_eq!(audit(9), []);
    assert_eq!(audit(8), [Check::LostEvent]);
    assert_eq!(audit(10), [Check::UnknownEvent]);
}

#[test]
fn relation_must_agree_with_the_true_paths_and_times() {
    let fixture = Fixture::new();
    let audit = |ends: [(usize, u64); 2], relation: &str, path: &[(usize, u64)]| {
        let response = json!({
            "relation": relation, "time_zone": "", "search_complete": true, "proven_by_hashes": true, "edges": [],
            "path": fixture.list_rows(path),
        });
        let ids = ends.map(|(robot_index, sequence)| get_event_id(robot_index, sequence));
        fixture.run_audit(|context| audit_relation(context, ids, &serde_json::from_value(response)?))
    };
    let (ordered, concurrent, path) =
        ([(0, 9), (2, 11)], [(0, 11), (2, 12)], [(0, 9), (0, 10), (1, 10), (2, 10), (2, 11)]);
    assert_eq!(audit(ordered, "happened_before", &path), []);
    assert_eq!(audit(concurrent, "earlier_by_time", &[]), []);
    assert_eq!(audit(ordered, "happened_after", &path), [Check::WrongOrder]);
    assert_eq!(audit(ordered, "earlier_by_time", &[]), [Check::WrongOrder]);
    assert_eq!(audit([ordered[1], ordered[0]], "unknown", &[]), [Check::WrongOrder]);
    assert_eq!(audit(concurrent, "happened_before", &concurrent), [Check::WrongOrder]);
    assert_eq!(audit(concurrent, "later_by_time", &[]), [Check::WrongOrder]);
}

#[test]
fn findings_must_match_the_defects() {
    let Fixture { plan, truth, .. } = Fixture::new();
    let fork: [FindingInfo; 1] = serde_json::from_value(serde_json::json!([{
        "id": "00".repeat(16), "kind": "fork", "robot": plan.robots[1].name, "blames_robot": true, "detail": "",
        "submitted_by": "", "reported_by": "", "reported_at": "", "annotations": [],
    }]))
    .unwrap();

    assert_eq!(list_failed_checks(check_findings(&plan, &truth, &fork)), [Check::FalseFinding]);

    let evidence = Some(vec![EventId { robot_index: 1, boot_index: 0, sequence: 5 }]);
    truth.lock_robot(1).expected_findings.push(ExpectedFinding { kind: FindingKind::Fork, evidence });
    assert_eq!(list_failed_checks(check_findings(&plan, &truth, &fork)), []);
    assert_eq!(list_failed_checks(check_findings(&plan, &truth, &[])), [Check::MissedFinding]);
}
