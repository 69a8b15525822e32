//! Readers of the event stream beside the random faults, and the check that each gets every saved event at least once.
//!
//! The readers change the schedule of a seed, so these runs are separate from the ordinary ones.

use std::collections::BTreeSet;
use std::sync::Arc;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use cbb_api::query::EventRow;
use cbb_api::stream::{GapReason, ReceivedBatch, StreamGap, StreamReader, StreamRequest};
use cbb_api::window::format_time;
use cbb_format::SequenceRange;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::*;
use crate::checks::{accepts_name, describe_event};
use crate::investigator::Investigator;
use crate::listing::parse_time;
use crate::truth::{TrueEvent, Truth};

/// An event is acknowledged at most this long after the receipt by which a gap dates it, unless its robot is cut off.
const ACKNOWLEDGEMENT_DELAY_NS: i64 = NANOSECONDS_PER_SECOND;

/// What one reader has received, across its crashes.
#[derive(Default)]
struct Deliveries {
    types: Vec<String>,
    /// The indexes of events of the truth.
    events: BTreeSet<usize>,
    gaps: Vec<StreamGap>,
    /// Whether the reader discards its second batch with events, to show that the check finds that.
    is_defective: bool,
    /// A robot whose records the test has removed from every replica.
    lost_robot: Option<String>,
}

impl Deliveries {
    /// Every delivered event happened, matches, and has its bytes and a true interval.
    fn add_batch(&mut self, batch: ReceivedBatch, truth: &mut Truth) -> Result<(), String> {
        if !batch.events.is_empty() && !self.events.is_empty() && std::mem::take(&mut self.is_defective) {
            return Ok(());
        }
        for json in &batch.events {
            let row: EventRow = serde_json::from_slice(json).map_err(|error| error.to_string())?;
            let index = row.hash.parse().ok().and_then(|hash: Hash| truth.indexes.get(&hash).copied());
            let index = index.ok_or_else(|| format!("{} was never recorded", row.hash))?;
            let (event, interval) =
                (&truth.events[index], parse_time(&row.earliest).unwrap()..=parse_time(&row.latest).unwrap());
            let has_payload = match &row.payload_base64 {
                Some(text) => *text == BASE64_STANDARD.encode(&event.payload),
                None => truth.can_lack_payload(event),
            };
            if !(has_payload
                && row.saved
                && interval.contains(&event.time)
                && accepts_name(&self.types, event.event_type))
            {
                return Err(format!("{} is delivered as {}", describe_event(event), String::from_utf8_lossy(json)));
            }
            truth.count(if self.events.insert(index) { "streamed events" } else { "repeated streamed events" }, 1);
        }
        for gap in batch.gaps {
            let has_cause = match gap.reason {
                GapReason::Expired => truth.expiry.is_some(),
                GapReason::Restored | GapReason::LogUnreadable | GapReason::RecorderLoss => {
                    !truth.administration.disasters.is_empty()
                        || (gap.reason == GapReason::RecorderLoss
                            && gap.robot.is_some()
                            && gap.robot == self.lost_robot)
                }
                // A replica can log entries that are never acknowledged, and then lose its disk.
                GapReason::Absent => true,
                GapReason::Undecodable => false,
            };
            has_cause.then_some(()).ok_or_else(|| format!("nothing has caused {gap:?}"))?;
            truth.count("stream gaps", 1);
            self.gaps.push(gap);
        }
        truth.count("delayed stream batches", usize::from(batch.position.delayed_count > 0));
        Ok(())
    }

    /// Returns whether a gap names `event`, and the run has a cause for its loss.
    fn is_reported(&self, event: &TrueEvent, saved_at: i64, truth: &Truth) -> bool {
        let has_disaster = !truth.administration.disasters.is_empty();
        self.gaps.iter().any(|gap| {
            let has_sequence = gap.chain == Some(event.token.chain.to_string())
                && (gap.first_sequence..=gap.last_sequence).contains(&Some(event.token.sequence));
            let get_time = |text: &Option<String>| parse_time(text.as_ref().expect("the gap has a period")).unwrap();
            match gap.reason {
                GapReason::Expired => has_sequence && truth.can_lack_header(event),
                GapReason::Undecodable => false,
                GapReason::Absent | GapReason::RecorderLoss => has_sequence && has_disaster,
                GapReason::Restored | GapReason::LogUnreadable => {
                    get_time(&gap.from) <= saved_at + ACKNOWLEDGEMENT_DELAY_NS && event.time <= get_time(&gap.to)
                }
            }
        })
    }

    /// Fails with the first acknowledged match that is neither delivered nor reported.
    fn check_completeness(&self, truth: &Truth) -> Result<(), String> {
        let missing = truth.events.iter().enumerate().find(|(index, event)| {
            accepts_name(&self.types, event.event_type)
                && !self.events.contains(index)
                && event.saved_at.is_some_and(|saved_at| !self.is_reported(event, saved_at, truth))
        });
        missing.map_or(Ok(()), |(_, event)| {
            let (description, gaps) = (describe_event(event), &self.gaps);
            Err(format!("stream: {description}, saved at {:?}, is missing; gaps={gaps:?}", event.saved_at))
        })
    }
}

/// Reads the stream from the start of the run. The reader crashes at random times, and resumes on a random node from
/// the last cursor that it has stored.
async fn read_stream(investigator: Investigator, deliveries: Arc<Mutex<Deliveries>>, mut random: StdRng) {
    let (types, from) = (deliveries.lock().types.clone(), Some(format_time(START_TIME - NANOSECONDS_PER_SECOND)));
    let mut request = StreamRequest { types, from, ..StreamRequest::default() };
    loop {
        let client = investigator.client.with_preferred_endpoint(random.random_range(0..6));
        let mut reader = StreamReader::new(client, request.clone(), None);
        let crash_time = Instant::now() + Duration::from_millis(random.random_range(100..20_000));
        while let Ok(Ok(batch)) = tokio::time::timeout_at(crash_time, reader.read_batch()).await {
            if random.random_bool(0.7) {
                request.cursor = Some(batch.position.cursor.clone());
            }
            let mut truth = investigator.truth.lock();
            if let Err(violation) = deliveries.lock().add_batch(batch, &mut truth) {
                truth.violations.insert(format!("stream: {violation}"));
            }
        }
        tokio::time::sleep(Duration::from_millis(random.random_range(100..5000))).await;
    }
}

/// Runs the schedule of `seed` with a reader of all events and one of a single type. A third starts after the run.
fn run_with_readers(seed: u64, is_extended: bool, is_defective: bool) -> Outcome {
    let is_recovery = is_recovery_seed(seed) && !is_extended;
    let setup = Setup { has_archive: is_extended, has_other_site: is_extended, ..Setup::default() };
    let setup = if is_recovery { draw_setup(seed) } else { setup };
    run_schedule(seed, Variant { is_extended, ..Variant::default() }, setup, async move |simulation| {
        let (investigator, mut random) = (simulation.investigator.clone(), StdRng::seed_from_u64(seed));
        let mut tasks = tokio::task::JoinSet::new();
        let mut start_reader = |types: &[&str]| {
            let types = types.iter().map(|name| name.to_string()).collect();
            let deliveries = Arc::new(Mutex::new(Deliveries { types, is_defective, ..Deliveries::default() }));
            tasks.spawn_local(read_stream(investigator.clone(), deliveries.clone(), StdRng::from_rng(&mut random)));
            deliveries
        };
        let mut readers = vec![start_reader(&[]), start_reader(&EVENT_TYPES[2..])];
        match is_recovery {
            true => run_recovery(simulation).await,
            false => simulation.run(is_extended).await,
        }
        readers.push(start_reader(&[]));
        let check_readers = async |_: &Simulation| {
            let truth = investigator.truth.lock();
            readers.iter().enumerate().try_for_each(|(index, deliveries)| {
                deliveries.lock().check_completeness(&truth).map_err(|cause| format!("{cause}; reader={index}"))
            })
        };
        if !simulation.has_violation() {
            simulation.wait_until(check_readers).await;
        }
    })
}

/// `CBB_STREAM_SEEDS=FIRST..END` replaces `seeds`, for a sweep or a replay.
fn check_seeds(seeds: std::ops::Range<u64>, is_extended: bool) {
    let seeds = super::tests::read_seeds("CBB_STREAM_SEEDS").unwrap_or(seeds);
    let (mut counts, mut failures) = (BTreeMap::<_, u64>::new(), Vec::new());
    for seed in seeds {
        let outcome = run_with_readers(seed, is_extended, false);
        failures.extend(outcome.violations.first().map(|violation| format!("seed {seed}: {violation}")));
        let stream_counts = outcome.counts.into_iter().filter(|(name, _)| name.contains("stream"));
        stream_counts.for_each(|(name, count)| *counts.entry(name).or_default() += count);
    }
    eprintln!("{counts:?}");
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(counts["streamed events"] > 0);
}

#[test]
fn stream_delivers_each_saved_event_in_ordinary_and_recovery_runs() {
    check_seeds(0..8, false);
}

#[test]
fn stream_delivers_each_saved_event_in_extended_runs() {
    check_seeds(10..14, true);
}

#[test]
fn finds_a_stream_that_skips_a_batch() {
    // A reader can get the discarded events again after a crash.
    let mut violations = (0..3).flat_map(|seed| run_with_readers(seed, false, true).violations);
    assert!(violations.any(|violation| violation.contains("stream:") && violation.contains("is missing")));
}

#[test]
fn logged_range_that_no_replica_holds_delays_no_other_and_arrives_when_it_returns() {
    let outcome = run_schedule(0, Variant::default(), Setup::default(), async |simulation| {
        let Simulation { world, investigator, random, .. } = simulation;
        tokio::time::sleep(ANCHORING_DURATION).await;
        for robot in &mut world.robots {
            (0..20).for_each(|_| robot.record_event(random, investigator.robot_count, false));
        }
        tokio::time::sleep(ANCHORING_DURATION).await;
        let nodes = Vec::from_iter(world.servers.iter().filter_map(crate::cluster::Server::get_node));
        let robot = nodes[0].control.get_state().robots.get_by_name(&format_robot_name(0)).unwrap().id;
        let source = nodes.iter().find(|node| !node.store.list_streams(robot).is_empty()).unwrap();
        let stream = source.store.list_streams(robot)[0].key;
        let records = source.store.read_records(&stream, SequenceRange::ALL, usize::MAX).await.unwrap().records;
        futures::future::try_join_all(nodes.iter().map(|node| node.store.remove_robot(robot))).await.unwrap();

        let request = StreamRequest { from: Some(format_time(START_TIME)), ..StreamRequest::default() };
        let (mut reader, mut deliveries) =
            (StreamReader::new(investigator.client.clone(), request, None), Deliveries::default());
        deliveries.lost_robot = Some(format_robot_name(0));
        // Returns the robots whose events have arrived, the reasons of the gaps, and whether the stream is delayed.
        let mut read_for = async |seconds| {
            let (end, mut is_delayed) = (Instant::now() + Duration::from_secs(seconds), false);
            while Instant::now() < end {
                let batch = reader.read_batch().await.unwrap();
                is_delayed = batch.position.delayed_count > 0;
                deliveries.add_batch(batch, &mut investigator.truth.lock()).unwrap();
            }
            let truth = investigator.truth.lock();
            let robots = BTreeSet::from_iter(deliveries.events.iter().map(|index| truth.events[*index].robot));
            (robots, BTreeSet::from_iter(deliveries.gaps.iter().map(|gap| gap.reason)), is_delayed)
        };
        let other_robots = BTreeSet::from_iter(1..investigator.robot_count);
        let (robots, reasons, is_delayed) = read_for(5).await;
        assert_eq!((&robots, reasons.contains(&GapReason::Absent), is_delayed), (&other_robots, false, true));
        // On a new connection, the robot declares that it has discarded these entries. That makes their loss a finding.
        for is_paused in [true, false] {
            world.robots[0].running.as_ref().unwrap().set_upload_paused(is_paused);
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        assert_eq!(read_for(70).await, (other_robots, [GapReason::Absent, GapReason::RecorderLoss].into(), false));
        source.replica.save_records(records).await.unwrap();
        read_for(15).await;
        assert_eq!(deliveries.check_completeness(&investigator.truth.lock()), Ok(()));
    });
    assert_eq!(outcome.describe_failure(), None);
}
