//! Random fleets, queried through summaries and exported, against their true history.

use std::collections::{BTreeMap, BTreeSet};

use cbb_evidence::{Answer, Event, Interval, Selection, TimeBasis};
use cbb_format::{Hash, SequenceRange, SequenceSet, Token};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::recorder::{export_answer, export_witnessed, parse, query, select, to_json, verify};
use crate::robot::{Input, Robot};
use crate::{SECOND, at};

const ZONES: [&str; 3] = ["dock", "aisle", "charger"];
const DURATION_MS: i64 = 40_000;

struct TrueEvent {
    robot: usize,
    time: i64,
    zone: &'static str,
    token: Token,
    ancestors: BTreeSet<usize>,
}

/// Robots reboot, start offline, have wrong clocks and lose segments. With `has_faulty_clocks`, wall
/// clocks exceed the site's error bound, and restarts are frequent and can keep the monotonic clock.
fn generate_fleet(random: &mut StdRng, has_faulty_clocks: bool) -> (Vec<Robot>, Vec<TrueEvent>) {
    let mut robots: Vec<Robot> = (0..5).map(|index| Robot::enroll(&format!("robot-{index}"), at(0))).collect();
    for robot in &mut robots {
        (robot.wall_offset, robot.drift_ppm) = (random.random_range(-SECOND..SECOND), random.random_range(-199..200));
        robot.wall_offset *= if has_faulty_clocks { 20 } else { 1 };
        robot.offline_until = at([0, 0, 30_000][random.random_range(0..3)]);
        robot.boot(at(1));
    }
    let (mut events, mut zones) = (Vec::<TrueEvent>::new(), [ZONES[0], ZONES[1], ZONES[2], ZONES[1], ZONES[2]]);
    for time in (100..DURATION_MS).step_by(100).map(at) {
        let index = random.random_range(0..robots.len());
        let robot = &mut robots[index];
        match random.random_range(0..100) {
            0 => robot.boot(time),
            1 => {
                robot.shut_down(time);
                robot.boot(time + 1);
            }
            2..=4 => zones[index] = ZONES[random.random_range(0..3)],
            5..=25 if time > robot.offline_until => robot.anchor(time),
            5..=50 => robot.seal(),
            51..=60 if has_faulty_clocks => {
                robot.shut_down(time - SECOND / 20);
                [Robot::boot, Robot::restart_agent][random.random_range(0..2)](robot, time);
            }
            _ => {}
        }
        let cited = (!events.is_empty() && random.random_bool(0.3))
            .then(|| events.len() - 1 - random.random_range(0..events.len().min(20)));
        let tokens: Vec<Token> = cited.iter().map(|&cited| events[cited].token).collect();
        let token = robot.record(time + 2, Input { citations: &tokens, ..Input::in_zone("event", zones[index]) });
        let parents = cited.into_iter().chain(events.iter().rposition(|event| event.robot == index));
        let ancestors = parents.flat_map(|parent| events[parent].ancestors.iter().copied().chain([parent])).collect();
        events.push(TrueEvent { robot: index, time: time + 2, zone: zones[index], token, ancestors });
    }
    for robot in &mut robots {
        if random.random_bool(0.8) {
            robot.anchor(at(DURATION_MS));
        }
        if random.random_bool(0.4) {
            let start = random.random_range(0..robot.segments.len());
            robot.segments.drain(start..robot.segments.len().min(start + random.random_range(1..12)));
        }
    }
    (robots, events)
}

fn check_answer(answer: &Answer, robots: &[Robot], events: &[TrueEvent]) {
    let (selection, summary) = (&answer.get_header().selection, answer.get_summary());
    let indexes: BTreeMap<Hash, usize> =
        events.iter().enumerate().map(|(index, event)| (event.token.hash, index)).collect();
    let order: Vec<usize> = answer.events().map(|event| indexes[&event.hash()]).collect();
    for (position, event) in answer.events().enumerate() {
        let true_event = &events[order[position]];
        assert!(event.interval().contains(true_event.time), "{event:?} has a wrong interval");
        assert!(
            !order[position..].iter().any(|later| true_event.ancestors.contains(later)),
            "{event:?} precedes an ancestor"
        );
    }
    for finding in &summary.findings {
        let robot = robots.iter().find(|robot| robot.record.name == finding.robot).unwrap();
        assert!(finding.detail.contains("wall clock is wrong") && robot.wall_offset.abs() > SECOND, "{finding:?}");
    }
    for name in robots.iter().map(|robot| &robot.record.name) {
        let is_incomplete = summary.incomplete.iter().any(|span| span.robot == *name);
        assert_eq!(
            usize::from(is_incomplete) + usize::from(summary.covered.contains(name)),
            usize::from(selection.accepts_robot(name))
        );
    }
    for (index, event) in
        events.iter().enumerate().filter(|(_, event)| (selection.from..=selection.to).contains(&event.time))
    {
        let name = &robots[event.robot].record.name;
        let is_in_zone = selection.zones.is_empty() || selection.zones == [event.zone];
        if summary.selected.contains(name) || (selection.accepts_robot(name) && is_in_zone) {
            let is_named = summary
                .incomplete
                .iter()
                .any(|span| span.robot == *name && (span.from..=span.to).contains(&event.time));
            assert!(is_named || order.contains(&index), "{name}:{} is missing and not named", event.token.sequence);
        }
    }
}

/// Checks that the events of `complete` are the same without the segments that have no listed entry and date none.
fn check_without_unlisted_segments(complete: &Answer, robots: &[Robot]) {
    let selection = &complete.get_header().selection;
    let is_needed = |event: &Event<'_>| {
        let previous = event.predecessor().unwrap_or(*event);
        let span = Interval::new(previous.interval().earliest, event.interval().latest);
        event.is_listed()
            || event.event_type() != "event"
            || event.time_basis() != TimeBasis::Estimated
            || span.overlaps(selection.window().add_max_delay())
    };
    let needed =
        BTreeSet::from_iter(complete.loaded_events().filter(is_needed).map(|event| (event.chain(), event.sequence())));
    let mut robots = robots.to_vec();
    for robot in &mut robots {
        let chain = robot.get_chain();
        let held: SequenceSet = robot.segments.iter().map(|segment| parse(segment).sequences).collect();
        let head = held.get_ranges().last().map_or(0, |range| range.last);
        // After a hole, the seals stand for the missing anchors.
        robot.segments.retain(|segment| {
            let SequenceRange { first, last } = parse(segment).sequences;
            let (first, last) = (first.saturating_sub(1), last + 1);
            needed.range((chain, first)..=(chain, last)).next().is_some() || last > head || held.get_count() <= head
        });
    }
    let reduced = crate::recorder::evaluate_all(&robots, selection.clone());
    assert_eq!(reduced.get_summary(), complete.get_summary());
    to_json(&reduced).iter().zip(to_json(complete)).for_each(|(actual, expected)| assert_eq!(*actual, expected));
}

fn check_seed(seed: u64, has_faulty_clocks: bool) {
    let random = &mut StdRng::seed_from_u64(seed);
    let (robots, events) = generate_fleet(random, has_faulty_clocks);
    for _ in 0..4 {
        let from = random.random_range(0..DURATION_MS);
        let mut selection: Selection = select(from, from + random.random_range(0..8000));
        match random.random_range(0..3) {
            0 => selection.zones.push(ZONES[0].to_owned()),
            1 => selection.robots.extend([0, 3].map(|index| robots[index].record.name.clone())),
            _ => {}
        }
        let answer = query(&robots, selection.clone());
        check_answer(&answer, &robots, &events);
        let complete = crate::recorder::evaluate_all(&robots, selection.clone());
        check_answer(&complete, &robots, &events);
        check_without_unlisted_segments(&complete, &robots);
        let is_covered = |name| answer.get_summary().covered.contains(name);
        assert!(complete.get_summary().covered.iter().all(is_covered), "narrowing lost coverage");

        let bundle = verify(&export_answer(&answer, Default::default(), &Default::default()), 0).unwrap();
        assert_eq!((bundle.answer.get_summary(), to_json(&bundle.answer)), (answer.get_summary(), to_json(&answer)));
        let witnessed = export_witnessed(&robots, selection);
        check_answer(&verify(&witnessed, 2).unwrap().answer, &robots, &events);
        crate::parts::check_streamed_export(&robots, &witnessed, seed);
    }
}

#[test]
fn answers_and_bundles_agree_with_the_true_history() {
    check_seeds(false);
}

#[test]
fn answers_and_bundles_agree_with_the_true_history_whatever_the_wall_clocks() {
    check_seeds(true);
}

fn check_seeds(has_faulty_clocks: bool) {
    let seed_count = std::env::var("CBB_SEED_COUNT").map_or(40, |count| count.parse().unwrap());
    let failed: Vec<u64> = (0..seed_count)
        .filter(|&seed| std::panic::catch_unwind(|| check_seed(seed, has_faulty_clocks)).is_err())
        .collect();
    assert!(failed.is_empty(), "failed seeds: {failed:?}");
}
