use cbb_evidence::{Answer, Circle, CitationStatus, Placement, Reason, RelationKind, Selection, format_time};
use cbb_format::system::SystemEvent;
use cbb_format::{FindingKind, Hash, StreamClass, Token};
use serde_json::json;

use crate::incident::{record_incident, select_dock};
use crate::recorder::{evaluate_all, export, query, select, to_json, to_strings, verify};
use crate::robot::{Input, Robot};
use crate::{SECOND, START, at};

pub fn list_types(answer: &Answer) -> Vec<&str> {
    answer.events().map(|event| event.event_type()).collect()
}

pub fn list_reasons(answer: &Answer) -> Vec<(&str, Reason)> {
    answer.get_summary().incomplete.iter().map(|span| (&*span.robot, span.reason)).collect()
}

/// Runs the agent with no input: it boots, anchors and shuts down.
pub fn run_empty_agent(robot: &mut Robot, milliseconds: i64) {
    robot.boot(at(milliseconds));
    robot.anchor(at(milliseconds + 5));
    robot.shut_down(at(milliseconds + 6));
}

#[test]
fn answers_a_zone_query_with_subjects_context_and_exact_coverage() {
    let answer = query(&record_incident("brake"), select_dock());
    let summary = answer.get_summary();
    assert_eq!(summary.selected, ["cart", "forklift", "tug"]);
    assert_eq!(summary.covered, ["cart", "controller", "forklift", "picker"]);
    assert_eq!(summary.elsewhere, ["controller", "picker"]);
    assert_eq!(list_reasons(&answer), [("sweeper", Reason::NotSealed), ("tug", Reason::Gap)]);
    assert_eq!(summary.incomplete[0].last_zone.as_deref(), Some("aisle-9"));
    assert!(summary.incomplete[1].from > at(11_000) && summary.incomplete[1].to < at(13_100));
    let events = answer.events().filter(|event| event.event_type() != "odometry");
    let events: Vec<_> = events.map(|event| (event.event_type(), event.is_context())).collect();
    let expected = ["software_version", "pallet_ready", "dispatch", "horn", "reaction", "camera", "impact"];
    assert_eq!(events, expected.map(|event_type| (event_type, expected[..2].contains(&event_type))));
}

#[test]
fn writes_the_documented_json_fields() {
    let answer = query(&record_incident("brake"), Selection { types: to_strings(&["reaction"]), ..select_dock() });
    let reaction = answer.events().find(|event| !event.is_context()).unwrap();
    let citations: Vec<_> = ["cart", "picker"]
        .iter()
        .zip(reaction.citations())
        .map(|(robot, citation)| json!({"robot": robot, "sequence": citation.token.sequence, "hash": citation.token.hash, "status": "resolved"}))
        .collect();
    let expected = json!({
        "robot": "forklift", "chain": reaction.chain(), "boot": 1, "sequence": reaction.sequence(), "hash": reaction.hash(),
        "type": "reaction", "zone": "dock-7", "saved": true, "context": false, "time_basis": "estimated",
        "earliest": format_time(reaction.interval().earliest), "latest": format_time(reaction.interval().latest),
        "wall_time": "2027-01-15T08:00:09.900000000Z", "payload_base64": "YnJha2U=", "citations": citations,
    });
    assert_eq!(to_json(&answer).last(), Some(&expected));
}

#[test]
fn writes_any_name_and_time_as_valid_json() {
    let mut robot = Robot::start("a \"robot\"\n");
    robot.wall_offset = -START - 90 * SECOND - 1;
    robot.record(at(1000), Input::in_zone("\\\u{1b}", "zoné"));
    robot.seal();
    let event = to_json(&evaluate_all(&[robot], select(0, 2000))).remove(0);
    assert_eq!((&event["robot"], &event["type"]), (&json!("a \"robot\"\n"), &json!("\\\u{1b}")));
    assert_eq!(event["wall_time"], "1969-12-31T23:58:30.999999999Z");
}

#[test]
fn covers_a_brief_run_once_a_later_run_has_sealed_past_the_window() {
    let mut robot = Robot::start("cart");
    robot.record(at(10), Input::new("brake"));
    robot.anchor(at(20));
    robot.shut_down(at(21));
    let answer = query(std::slice::from_ref(&robot), select(-60_000, 1000));
    assert_eq!((list_types(&answer), list_reasons(&answer)), (vec!["brake"], vec![("cart", Reason::NotSealed)]));
    run_empty_agent(&mut robot, 1001);
    assert_eq!(query(&[robot], select(-60_000, 1000)).get_summary().covered, ["cart"]);
}

#[test]
fn keeps_the_events_of_a_boot_in_1970_and_reports_the_clock() {
    let mut robot = Robot::enroll("cart", START);
    (robot.wall_offset, robot.offline_until) = (-START, at(60_000));
    robot.boot(at(1));
    robot.record(at(10_000), Input::new("brake"));
    robot.shut_down(at(10_001));
    run_empty_agent(&mut robot, 60_000);
    let answer = query(&[robot], select(9000, 11_000));
    assert!(answer.get_event(0).interval().contains(at(10_000)));
    assert_eq!(answer.get_summary().covered, ["cart"]);
    assert_eq!(answer.get_summary().findings[0].kind, FindingKind::ClockAnomaly);
}

#[test]
fn names_unclean_restart_and_overflow_only_in_their_own_windows() {
    let mut robot = Robot::start("cart");
    robot.anchor(at(1000));
    robot.boot(at(5000));
    robot.anchor(at(5010));
    robot.record(at(8000), Input::new("brake"));
    robot.record_system(
        at(9000),
        &SystemEvent::Overflow { refused_count: 3, first_monotonic_time: 0, last_monotonic_time: 0 },
    );
    robot.anchor(at(12_000));
    let robots = [robot];
    assert_eq!(
        list_reasons(&query(&robots, select(0, 11_000))),
        [("cart", Reason::UncleanRestart), ("cart", Reason::Overflow)]
    );
    assert_eq!(query(&robots, select(6000, 7000)).get_summary().covered, ["cart"]);
}

#[test]
fn names_an_expired_span_once_unless_a_kept_event_divides_it() {
    for (divider, expected_count) in [(None, 1), (Some("kept"), 2)] {
        let mut robot = Robot::start("cart");
        robot.anchor(at(1000));
        let [first, second] = [2000, 3000].map(|time| robot.record(at(time), Input::new("scan")).sequence);
        robot.anchor(at(4000));
        divider.map(|event_type| robot.record(at(5000), Input::new(event_type)));
        let last = robot.record(at(6000), Input::new("scan")).sequence;
        robot.anchor(at(12_000));
        for (first_sequence, last_sequence) in [(first, second), (second, second), (last, last)] {
            let chain = robot.get_chain();
            robot.record.expired_payloads.push((chain, first_sequence, last_sequence));
        }
        let answer = query(&[robot], select(0, 11_000));
        assert_eq!(list_reasons(&answer), vec![("cart", Reason::Expired); expected_count]);
        let spans = &answer.get_summary().incomplete;
        assert!(spans[0].from <= at(2000) && spans[expected_count - 1].to >= at(6000));
    }
}

#[test]
fn accounts_for_robots_only_while_they_belong_to_the_site() {
    let (mut inside, mut after) = (Robot::enroll("inside", at(5000)), Robot::enroll("after", at(20_000)));
    run_empty_agent(&mut inside, 15_000);
    run_empty_agent(&mut after, 21_000);
    let mut never_ran = Robot::enroll("never-ran", at(7000));
    never_ran.segments.clear();
    let mut moved = Robot::start("moved");
    moved.record.placements[0].to = Some(at(3000));
    moved.record.placements.push(Placement { site: "south".to_owned(), from: at(3000), to: None });
    moved.record(at(2000), Input::new("here"));
    moved.record(at(4000), Input::new("there"));
    moved.anchor(at(4001));
    let robots = [inside, after, never_ran, moved];
    let answer = query(&robots, select(0, 10_000));
    assert_eq!(answer.get_summary().covered, ["inside", "moved"]);
    assert_eq!(list_reasons(&answer), [("never-ran", Reason::NotSealed)]);
    assert_eq!(answer.get_summary().incomplete[0].from, at(7000));
    assert_eq!(list_types(&answer), ["here"]);
    assert_eq!(
        query(&robots, Selection { robots: to_strings(&["after"]), ..select(0, 10_000) }).get_summary().not_in_site,
        ["after"]
    );
}

#[test]
fn lists_both_branches_of_a_fork_and_each_duplicate_once() {
    let mut robot = Robot::start("cart");
    robot.record(at(1000), Input::new("common"));
    let mut clone = robot.clone();
    robot.seal();
    let left = robot.record(at(2000), Input::new("left"));
    robot.anchor(at(9000));
    // The clone's segment repeats the common entry, with other boundaries.
    clone.record(at(3000), Input::new("right"));
    clone.anchor(at(9000));
    robot.segments.extend(clone.segments);
    let answer = evaluate_all(std::slice::from_ref(&robot), select(0, 5000));
    assert_eq!(list_types(&answer), ["common", "left", "right"]);
    assert_eq!(list_reasons(&answer), [("cart", Reason::Fork)]);
    assert_eq!(answer.get_summary().findings[0].sequence, Some(left.sequence));
    assert_eq!(answer.find_events("cart", left.sequence).len(), 2);
    assert_eq!(answer.relate(answer.get_event(0).id(), answer.get_event(2).id()).kind, RelationKind::HappenedBefore);
    robot.segments.reverse();
    assert_eq!(to_json(&evaluate_all(std::slice::from_ref(&robot), select(0, 5000))), to_json(&answer));
    let bundle = verify(&crate::recorder::export_answer(&answer, Default::default(), &Default::default()), 0).unwrap();
    assert_eq!(to_json(&bundle.answer), to_json(&answer));
}

#[test]
fn shows_unsealed_and_revoked_entries_without_coverage() {
    let mut destroyed_robot = Robot::start("wreck");
    destroyed_robot.anchor(at(1000));
    destroyed_robot.record(at(2000), Input::new("impact"));
    destroyed_robot.record(at(9000), Input::new("last"));
    destroyed_robot.offline_until = at(40_000);
    destroyed_robot.salvage();
    let mut revoked = Robot::start("revoked");
    revoked.anchor(at(1000));
    revoked.record(at(3000), Input::new("suspect"));
    revoked.anchor(at(9000));
    revoked.segments.last_mut().unwrap().class = StreamClass::AfterRevocation;
    let answer = evaluate_all(&[destroyed_robot, revoked], select(1500, 5000));
    let marks: Vec<_> =
        answer.events().map(|event| (event.event_type(), event.is_unsealed(), event.is_after_revocation())).collect();
    assert_eq!(marks, [("impact", true, false), ("suspect", false, true)]);
    assert_eq!(list_reasons(&answer), [("revoked", Reason::NotSealed), ("wreck", Reason::NotSealed)]);
}

/// A node that has not seen a revocation yet saves a live segment as sealed, ahead of the backlog.
#[test]
fn claims_no_pending_backlog_for_entries_uploaded_after_a_revocation() {
    let mut robot = Robot::start("cart");
    robot.anchor(at(1000));
    robot.record(at(3000), Input::new("suspect"));
    robot.anchor(at(4000));
    robot.segments.last_mut().unwrap().class = StreamClass::AfterRevocation;
    robot.anchor(at(9000));
    assert_eq!(list_reasons(&evaluate_all(&[robot], select(1500, 5000))), [("cart", Reason::NotSealed)]);
}

#[test]
fn marks_entries_of_a_not_sealed_defect_and_takes_no_coverage_from_them() {
    let mut robot = Robot::start("cart");
    robot.anchor(at(1000));
    robot.record(at(3000), Input::new("suspect"));
    robot.anchor(at(9000));
    let answer = evaluate_all(std::slice::from_ref(&robot), select(1500, 5000));
    assert_eq!(list_reasons(&answer), []);
    let event = answer.events().next().unwrap();
    assert!(!event.is_after_revocation());
    robot.record.defects.push(cbb_evidence::DefectRecord {
        chain: event.chain(),
        reason: Reason::NotSealed,
        first_sequence: event.sequence(),
        last_sequence: event.sequence(),
    });
    let answer = evaluate_all(std::slice::from_ref(&robot), select(1500, 5000));
    assert!(answer.events().next().unwrap().is_after_revocation());
    for (from, to) in [(1500, 2000), (1500, 5000), (4000, 5000)] {
        let answer = evaluate_all(std::slice::from_ref(&robot), select(from, to));
        assert_eq!(list_reasons(&answer), [("cart", Reason::NotSealed)]);
    }
}

#[test]
fn distinguishes_pending_lost_and_mismatched_citations() {
    let mut sender = Robot::start("sender");
    let sealed = sender.record(at(500), Input::new("sealed"));
    sender.anchor(at(1000));
    let lost = sender.clone().record(at(1100), Input::new("lost"));
    sender.boot(at(2000));
    sender.anchor(at(2010));
    let pending = sender.record(at(2100), Input::new("unsent"));
    let mut receiver = Robot::start("receiver");
    let tokens = [sealed, lost, pending, Token { hash: Hash::ZERO, ..sealed }, Token { hlc: sealed.hlc + 1, ..sealed }];
    receiver.record(at(3000), Input::citing("act", &tokens));
    receiver.anchor(at(5000));
    let answer = query(&[sender, receiver], Selection { robots: to_strings(&["receiver"]), ..select(2500, 3500) });
    let statuses: Vec<_> = answer.events().next_back().unwrap().citations().map(|citation| citation.status).collect();
    use CitationStatus::{LostTail, Mismatch, Pending, Resolved};
    assert_eq!(statuses, [Resolved, LostTail, Pending, Mismatch, Mismatch]);
}

#[test]
fn claims_no_lost_tail_if_the_target_can_have_been_on_an_expired_branch() {
    let mut sender = Robot::start("sender");
    sender.anchor(at(1000));
    let cited = sender.clone().record(at(1100), Input::new("cited"));
    sender.boot(at(2000));
    sender.anchor(at(2010));
    let Token { chain, sequence, .. } = cited;
    sender.record.defects.extend([Reason::Fork, Reason::Expired].map(|reason| cbb_evidence::DefectRecord {
        chain,
        reason,
        first_sequence: sequence,
        last_sequence: sequence,
    }));
    let mut receiver = Robot::start("receiver");
    receiver.record(at(3000), Input::citing("act", &[cited]));
    receiver.anchor(at(5000));
    let answer = query(&[sender, receiver], Selection { robots: to_strings(&["receiver"]), ..select(2500, 3500) });
    assert_eq!(answer.events().next_back().unwrap().citations().next().unwrap().status, CitationStatus::Expired);
}

#[test]
fn orders_events_through_an_omitted_branch_and_claims_no_mismatch() {
    let mut door = Robot::start("door");
    door.anchor(at(100));
    let cause = door.record(at(3000), Input::new("cause"));
    door.anchor(at(9000));
    let mut forked = Robot::start("forked");
    forked.anchor(at(100));
    let omitted = forked.clone().record(at(3010), Input::citing("relay", &[cause]));
    forked.record(at(200), Input::new("other_branch"));
    forked.anchor(at(9000));
    // Without an anchor, the effect's interval starts before the cause's.
    let mut cart = Robot::start("cart");
    cart.offline_until = at(60_000);
    cart.record(at(3020), Input::citing("receive", &[omitted]));
    cart.record(at(3030), Input::new("effect"));
    cart.shut_down(at(3040));
    let selection = Selection { types: to_strings(&["cause", "effect"]), ..select(0, 5000) };
    let answer = evaluate_all(&[door, forked, cart], selection);
    assert_eq!(list_types(&answer), ["cause", "effect"]);
    let statuses = answer.loaded_events().flat_map(|event| event.citations()).map(|citation| citation.status);
    assert_eq!(Vec::from_iter(statuses), [CitationStatus::Unchecked]);
}

#[test]
fn lists_only_the_retained_entry_in_force() {
    let mut robot = Robot::start("cart");
    for (time, payload) in [(100, b"v1"), (200, b"v2"), (8000, b"v3")] {
        robot.record(at(time), Input { is_retained: true, payload, ..Input::new("map") });
        robot.anchor(at(time + 1));
    }
    let answer = query(&[robot], select(4000, 5000));
    assert_eq!(answer.len(), 1);
    assert_eq!(answer.payload_reader().read(&answer.get_event(0)).unwrap(), Some(&b"v2"[..]));
}

#[test]
fn selects_by_radius_also_a_robot_that_stands_still() {
    let near = Some(Circle { x: 20.0, y: 12.0, radius: 3.0 });
    let mut robots = record_incident("brake");
    let mut door = Robot::start("door");
    door.record(at(10), Input { pose: Some((21, 12)), ..Input::new("installed") });
    (1..20).for_each(|second| door.anchor(at(second * 1000)));
    robots.push(door);
    let selection = Selection { near, ..select(10_000, 14_000) };
    assert_eq!(query(&robots, selection.clone()).get_summary().selected, ["door", "forklift"]);
    assert_eq!(verify(&export(&robots, selection), 0).unwrap().answer.get_summary().selected, ["door", "forklift"]);
}

#[test]
fn narrows_a_selection_but_refuses_to_widen_it() {
    let answer = query(&record_incident("brake"), select_dock());
    let inner = Selection { from: at(11_450), to: at(11_650), robots: to_strings(&["forklift"]), ..select_dock() };
    assert_eq!(list_types(&answer.clone().reselect(inner).unwrap()), ["camera", "impact"]);
    let error = answer.reselect(select(10_000, 14_000)).unwrap_err();
    assert!(error.to_string().contains("its zones are"), "{error}");
}
