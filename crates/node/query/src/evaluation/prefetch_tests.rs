//! An answer is the same with no prefetch, a random one, that of a replica, and everything loaded.

#[allow(dead_code)]
#[path = "../../../../investigator/evidence/tests/evidence/robot.rs"]
mod robot;

use std::sync::Arc;

use cbb_evidence::{
    Circle, DecodeOptions, Evaluator, Event, EvidenceHeader, EvidenceSegment, Inventory, Request, RobotEvidence,
    Selection, SiteRecord, Step, TimeBasis, assemble, decode_robot,
};
use cbb_format::system::SystemEvent;
use cbb_format::{
    DecodedSegment, EntryDelay, RobotId, Segment, SequenceRange, SequenceSet, SourceDescription, SourceList,
    StoredRecord, StreamClass, StreamKey, Summary, SummaryFlags, Watermark,
};
use cbb_storage::{Store, StreamIndex, StreamStatus};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use robot::{FLEET, Input, Robot, SITE, derive_key};

use crate::lookup::messages::{ReadRequest, RobotReadRequest, StreamSearch};
use crate::lookup::record_search::RecordSearch;
use crate::lookup::scope::LookupScope;
use crate::lookup::window_lookup::{LookupContext, Subject, look_up_window};
use crate::testing::open_store_with;

const MILLISECOND: i64 = 1_000_000;
const START: i64 = 1_800_000_000_000 * MILLISECOND;
const DURATION_MS: i64 = 60_000;

fn at(milliseconds: i64) -> i64 {
    START + milliseconds * MILLISECOND
}

/// Each seed has its own rates of restarts, anchors, poses and losses, and can be a bridge or lack watermarks.
fn generate_robot(random: &mut StdRng) -> Robot {
    let mut choose = |shares: &[f64]| shares[random.random_range(0..shares.len())];
    let (restart_share, anchor_share) = (choose(&[0.0, 0.0, 0.002]), choose(&[0.003, 0.02, 0.1]));
    let (pose_share, loss_share) = (choose(&[0.0, 0.003, 0.5]), choose(&[0.0, 0.0, 0.003]));
    let (has_watermarks, is_bridge) = (random.random_bool(0.6), random.random_bool(0.15));
    let mut robot = Robot::enroll("cart", at(0));
    (robot.drift_ppm, robot.offline_until) =
        (random.random_range(-199..200), at([0, 0, 20_000][random.random_range(0..3)]));
    let (mut is_new_boot, mut x, mut zone) = (true, 0, "");
    robot.boot(at(1));
    for time in (30..DURATION_MS).step_by(30).map(at) {
        if random.random_bool(restart_share) {
            random.random_bool(0.5).then(|| robot.shut_down(time));
            [Robot::boot, Robot::restart_agent][random.random_range(0..2)](&mut robot, time);
            is_new_boot = true;
        }
        if has_watermarks && (std::mem::take(&mut is_new_boot) || random.random_bool(0.001)) {
            let source = SourceDescription { name: format!("source-{time}"), ..SourceDescription::default() };
            robot.record(
                time,
                Input { payload: &SourceList { sources: vec![source] }.encode(), ..Input::new(SourceList::TYPE) },
            );
        }
        let monotonic_time = robot.get_monotonic_time(time) as u64;
        let get_earlier_time = |age_ms: u64| monotonic_time.saturating_sub(age_ms * MILLISECOND as u64).max(1);
        if time > robot.offline_until && random.random_bool(anchor_share) && monotonic_time > 400 * MILLISECOND as u64 {
            let [request_delay, reply_delay] = [(); 2].map(|()| [1, 1, 150][random.random_range(0..3)] * MILLISECOND);
            robot.anchor_with_delays(time, request_delay, reply_delay);
        }
        if has_watermarks && random.random_bool(0.05) {
            let watermark =
                Watermark::new(get_earlier_time([600, 600, 5000][random.random_range(0..3)]), monotonic_time);
            robot.record_system(time, &SystemEvent::Watermark(watermark.unwrap()));
        }
        if random.random_bool(loss_share) {
            let first_monotonic_time = get_earlier_time(random.random_range(0..8000));
            let max_age_ns = monotonic_time.saturating_sub(first_monotonic_time);
            robot.record_system(time, &SystemEvent::Loss { first_monotonic_time, max_age_ns, boot_count: 0 });
            let last_monotonic_time = monotonic_time;
            robot.record_system(
                time,
                &SystemEvent::Overflow { refused_count: 1, first_monotonic_time, last_monotonic_time },
            );
        }
        if random.random_bool(0.004) {
            zone = ["dock", "aisle", ""][random.random_range(0..3)];
        }
        let has_pose = random.random_bool(pose_share);
        x = if has_pose && random.random_bool(0.003 / pose_share) { random.random_range(-30..30) } else { x };
        let vehicles = [["first", "second"][usize::from(random.random_bool(0.05))]];
        let input = Input {
            zone: Some(zone),
            pose: has_pose.then_some((x, 0)),
            subjects: if is_bridge { &vehicles } else { &[] },
            is_observed: is_bridge,
            is_retained: random.random_bool(0.002),
            delay: EntryDelay::from_nanoseconds(if random.random_bool(0.02) { 400_000_000 } else { 0 }),
            ..Input::new(["move", "brake"][random.random_range(0..2)])
        };
        robot.record(time, input);
        random.random_bool(0.25).then(|| robot.seal());
    }
    if random.random_bool(0.3) {
        let start = random.random_range(0..robot.segments.len());
        robot.segments.drain(start..robot.segments.len().min(start + random.random_range(1..60)));
    }
    robot
}

fn create_header(random: &mut StdRng) -> EvidenceHeader {
    let from = random.random_range(-1000..DURATION_MS + 1000);
    let mut selection = Selection::new(SITE, at(from), at(from + random.random_range(0..15_000)));
    match random.random_range(0..3) {
        0 => selection.zones.push("dock".into()),
        1 => selection.near = Some(Circle { x: 0.0, y: 0.0, radius: 5.0 }),
        _ => {}
    }
    let site = SiteRecord { name: SITE.into(), time_zone: "UTC".into(), clock_error_bound_ns: 2000 * MILLISECOND };
    let node_keys = vec![derive_key("node").get_public_key()];
    EvidenceHeader { fleet: FLEET, selection, site, node_keys, context_depth: 1, ..EvidenceHeader::default() }
}

/// One replica of one robot.
struct Replica {
    robot: Robot,
    records: Vec<StoredRecord>,
    store: Store,
    status: StreamStatus,
}

impl Replica {
    async fn new(robot: Robot) -> Self {
        let stream = StreamKey { robot: RobotId(1), chain: robot.get_chain(), class: StreamClass::Sealed };
        let create_record = |segment: &EvidenceSegment| {
            let (parsed, mut decoded) = (Segment::parse(segment.bytes.clone()).unwrap(), DecodedSegment::default());
            decoded.decode(&parsed).unwrap();
            let summary = Summary::extract(stream, &parsed, &decoded, segment.received_at, |_| true);
            StoredRecord::new(summary, &parsed, &decoded, Some(0))
        };
        let records = Vec::from_iter(robot.segments.iter().map(create_record));
        let store = open_store_with(Vec::new()).await;
        for block in records.chunks(25) {
            store.insert(block.to_vec(), cbb_storage::Priority::Live).await.unwrap();
            store.flush().await.unwrap();
        }
        Self { status: store.list_streams(stream.robot).remove(0), robot, records, store }
    }

    fn select_records(&self, mut predicate: impl FnMut(&Summary) -> bool) -> StreamSearch {
        let summaries = self.records.iter().map(StoredRecord::get_summary).filter(|summary| predicate(summary));
        StreamSearch { needed: summaries.map(|summary| summary.range.sequences).collect(), ..StreamSearch::default() }
    }

    async fn look_up_window(&self, header: &EvidenceHeader) -> StreamSearch {
        let selection = &header.selection;
        let scope = LookupScope {
            window: selection.window(),
            zones: selection.zones.clone(),
            circle: selection.near,
            maps: Vec::new(),
            needs_proofs: false,
            needs_source_lists: false,
            subjects: Vec::new(),
            types: Vec::new(),
            clock_error_bound_ns: header.site.clock_error_bound_ns,
            max_entry_count: u64::MAX,
            min_attested_entries: 0,
            max_undated_entries: u64::MAX,
            retention_cutoff: i64::MIN,
        };
        let robot = RobotReadRequest {
            window_chain: None,
            robot: self.status.key.robot,
            enrolled_at: START,
            moved_at: i64::MIN,
            left_at: i64::MAX,
            needs_genesis: false,
            later_chains: Vec::new(),
            read_request: ReadRequest::Window { accepts_seals: false },
            revocations: Default::default(),
            lookup_node: None,
            lost_ranges: Vec::new(),
        };
        let context = LookupContext::new(scope, Arc::default());
        let subject = Subject::new(0, robot, false, self.status.clone(), None);
        let look_up = move |index: &StreamIndex<'_>, (): &()| {
            Ok(look_up_window(index, &context, &subject).ok().flatten().unwrap())
        };
        self.store.search_streams(vec![(self.status.key, ())], look_up).await.unwrap().remove(0)
    }

    async fn answer_requests(&self, requests: Vec<Request>) -> StreamSearch {
        let status = self.status.clone();
        let answer = move |index: &StreamIndex<'_>, requests: &Vec<Request>| {
            let (records, mut search) = (RecordSearch::new(index, &status), StreamSearch::default());
            requests.iter().try_for_each(|request| records.answer_request(request, &mut search)).map(|()| search)
        };
        self.store.search_streams(vec![(self.status.key, requests)], answer).await.unwrap().remove(0)
    }

    /// Runs the loop from the reply `search`. Returns the answer's summary and events, and the number of further rounds.
    async fn evaluate(&self, header: &EvidenceHeader, mut search: StreamSearch) -> (Vec<String>, usize) {
        let evidence = RobotEvidence::new(self.robot.record.clone());
        let mut robot =
            decode_robot(header, evidence, DecodeOptions { verify_seals: false, ..Default::default() }).unwrap();
        let (mut evaluator, StreamKey { chain, class, .. }) = (Evaluator::default(), self.status.key);
        evaluator.select_windows(vec![header.selection.window()], false);
        for round_count in 0..crate::evaluation::loader::MAX_ROUNDS {
            let records =
                self.records.iter().filter(|record| search.needed.overlaps(record.get_summary().range.sequences));
            robot
                .add_segments(header, records.map(|record| EvidenceSegment::from_record(record, true)).collect())
                .unwrap();
            let held = SequenceSet::from_iter(self.status.ranges.iter().map(|range| range.sequences));
            evaluator.add_inventory(Inventory { chain, class, held, is_forked: false, searches: search.searches });
            let Step::Read(requests) = evaluator.poll(header, &mut robot).unwrap() else {
                let answer = assemble(header.clone(), vec![robot]).unwrap();
                // Any loaded receipt of a boot without an anchor bounds its entries, which is a known issue.
                let describe = |event: Event<'_>| match event.time_basis() {
                    TimeBasis::Unanchored => format!("{} from {}", event.sequence(), event.interval().earliest),
                    basis => format!("{} {:?} {basis:?}", event.sequence(), event.interval()),
                };
                let events = answer.events().map(describe);
                return ([format!("{:?}", answer.get_summary())].into_iter().chain(events).collect(), round_count);
            };
            search = self.answer_requests(requests.into_iter().map(|(_, request)| request).collect()).await;
        }
        panic!("the loop does not end");
    }
}

/// Returns whether the window lookup must return `summary` if it can concern the window.
fn is_always_returned(summary: &Summary) -> bool {
    cbb_format::loss::is_declared(summary) || summary.flags.intersects(SummaryFlags::RETAINED)
}

#[tokio::test(start_paused = true)]
async fn prefetch_does_not_change_an_answer() {
    let seed_count = std::env::var("CBB_SEED_COUNT").map_or(30, |count| count.parse().unwrap());
    let (mut differences, mut round_counts) = (Vec::new(), [0; 3]);
    for seed in 0..seed_count {
        let random = &mut StdRng::seed_from_u64(seed);
        let replica = Replica::new(generate_robot(random)).await;
        for _ in 0..4 {
            let header = create_header(random);
            let (expected, _) = replica.evaluate(&header, replica.select_records(|_| true)).await;
            let mut hinted = replica.look_up_window(&header).await;
            let required = replica.select_records(is_always_returned);
            required.needed.get_ranges().iter().for_each(|&range| hinted.needed.insert(range));
            let some = replica.select_records(|summary| is_always_returned(summary) || random.random_bool(0.2));
            for (index, (name, search)) in
                [("no", required), ("random", some), ("replica", hinted)].into_iter().enumerate()
            {
                let (actual, round_count) = replica.evaluate(&header, search).await;
                round_counts[index] += round_count;
                let difference = actual.iter().zip(&expected).find(|(actual, expected)| actual != expected);
                differences
                    .extend(difference.map(|pair| format!("seed={seed} prefetch={name}\n{}\n{}", pair.0, pair.1)));
            }
        }
    }
    assert!(differences.is_empty(), "{} differences:\n{}", differences.len(), differences.join("\n"));
    let [without_prefetch, _, with_prefetch] = round_counts;
    assert!(with_prefetch * 10 < without_prefetch, "round_counts={round_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn regular_window_needs_no_second_round_and_no_distant_anchor() {
    let mut robot = Robot::start("cart");
    for time in (10..DURATION_MS).step_by(10) {
        robot.record(at(time), Input { pose: Some((1, 0)), ..Input::in_zone("move", "dock") });
        match time {
            _ if time % 2000 == 0 => robot.anchor(at(time + 1)),
            _ if time % 100 == 0 => robot.seal(),
            _ => {}
        }
    }
    let (replica, mut header) = (Replica::new(robot).await, create_header(&mut StdRng::seed_from_u64(0)));
    header.selection = Selection { zones: vec!["dock".into()], ..Selection::new(SITE, at(11_000), at(40_500)) };
    let search = replica.look_up_window(&header).await;
    // The window with the greatest delay has the entries from 1107 to 4123, and anchors are 201 entries apart.
    let allowed = SequenceSet::from_iter([
        SequenceRange::new(990, 1010),
        SequenceRange::new(1080, 4150),
        SequenceRange::new(4210, 4230),
    ]);
    assert_eq!(search.needed.subtract(&allowed), SequenceSet::default());
    assert_eq!(replica.evaluate(&header, search).await.1, 0);
}
