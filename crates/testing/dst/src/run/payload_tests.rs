//! Robots that defer one event type, and captures beside the random faults.
//!
//! The ordinary checks then require the bytes of each payload that a capture has reported as saved, on every route.

use std::ops::RangeInclusive;

use cbb_api::capture::{CAPTURE_PATH, CaptureReport, PayloadStatus};
use cbb_api::workbench::SelectionBody;
use cbb_client::DeferralOptions;
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::*;
use crate::investigator::{Investigator, is_caused_by_faults};
use crate::question::Route;
use crate::truth::Truth;

/// Notes the saved payloads of `report`. One may be gone only if its robot has crashed since.
fn check_report(report: &CaptureReport, truth: &mut Truth, [asked_at, answered_at]: [i64; 2]) {
    for (capture, span) in report.robots.iter().flat_map(|robot| robot.spans.iter().map(move |span| (robot, span))) {
        let indexes = Vec::from_iter((0..truth.events.len()).filter(|&index| {
            let event = &truth.events[index];
            (span.first_sequence..=span.last_sequence).contains(&event.token.sequence)
                && truth.is_deferred(event)
                && event.saved_at.is_some_and(|time| time < asked_at)
                && !truth.has_abandoned_history(event.robot)
                && format_robot_name(event.robot) == capture.robot
        }));
        // A span can skip events that the answer lacks.
        let is_exact = indexes.len() as u64 == span.payload_count;
        for index in indexes.into_iter().filter(|_| is_exact) {
            let (event, deferral) = (&truth.events[index], &truth.deferral);
            let can_be_gone = !truth.administration.disasters.is_empty()
                || (deferral.crash_times[&event.robot] >= event.time
                    && truth.can_lack_deferred_payload(index, asked_at));
            match span.status {
                PayloadStatus::Saved if deferral.saved_times.contains_key(&index) => {}
                PayloadStatus::Saved => {
                    truth.deferral.saved_times.insert(index, answered_at);
                    truth.count("saved payloads", 1);
                }
                PayloadStatus::Gone if can_be_gone => truth.count("gone payloads", 1),
                PayloadStatus::Expired
                    if truth.can_lack_payload(event) || truth.administration.iter_passes().count() > 0 => {}
                PayloadStatus::Pending => truth.count("pending payloads", 1),
                _ => drop(truth.violations.insert(format!("capture: {} has {span:?} at {answered_at}", capture.robot))),
            }
        }
    }
}

async fn capture_window(
    investigator: &Investigator,
    window: RangeInclusive<i64>,
    node: usize,
) -> Result<CaptureReport, String> {
    let request = SelectionBody { selection: Question::new(Route::QueryFromNode, window).request.selection };
    let asked_at = investigator.true_clock.get_wall_time();
    let result = investigator.client.with_preferred_endpoint(node).post_json(CAPTURE_PATH, &request).await;
    let mut truth = investigator.truth.lock();
    match &result {
        Ok(report) => check_report(report, &mut truth, [asked_at, investigator.true_clock.get_wall_time()]),
        Err(error) if is_caused_by_faults(error) || !truth.administration.disasters.is_empty() => {}
        Err(error) => drop(truth.violations.insert(format!("capture: unexpected error: {error}"))),
    }
    result.map_err(|error| error.to_string())
}

/// Asks twice for each of many windows, some of which end in the future.
async fn capture_randomly(investigator: Investigator, mut random: StdRng) {
    loop {
        let to = random.random_range(START_TIME..investigator.true_clock.get_wall_time() + 2 * NANOSECONDS_PER_SECOND);
        let window = to - random.random_range(1..5 * NANOSECONDS_PER_SECOND)..=to;
        for _ in 0..2 {
            tokio::time::sleep(Duration::from_millis(random.random_range(100..1500))).await;
            let _ = capture_window(&investigator, window.clone(), random.random_range(0..6)).await;
        }
    }
}

/// Runs the schedule of `seed`, and then captures everything. With `is_defective`, the gone payloads count as saved.
fn run_with_captures(seed: u64, is_extended: bool, is_defective: bool) -> Outcome {
    let is_recovery = is_recovery_seed(seed) && !is_extended;
    let setup = Setup { has_archive: is_extended, has_other_site: is_extended, ..Setup::default() };
    let setup = if is_recovery { draw_setup(seed) } else { setup };
    run_schedule(seed, Variant { is_extended, ..Variant::default() }, setup, async move |simulation| {
        let (investigator, mut random) = (simulation.investigator.clone(), StdRng::seed_from_u64(seed));
        let [deferred_type, capture_type] = [(); 2].map(|()| EVENT_TYPES.choose(&mut random).unwrap().to_string());
        let capture_on = Vec::from_iter(random.random_bool(0.3).then_some(capture_type));
        investigator.truth.lock().deferral.options =
            DeferralOptions { types: vec![deferred_type], capture_on, duration_s: 3600, ..DeferralOptions::default() };
        for robot in &mut simulation.world.robots {
            robot.crash();
            robot.boot();
        }
        let captures = tokio::task::spawn_local(capture_randomly(investigator.clone(), random));
        if is_recovery {
            run_recovery(simulation).await;
            return captures.abort();
        }
        let end_time = simulation.run_until_recovered(is_extended).await;
        captures.abort();
        let capture_everything = async |simulation: &Simulation| {
            let report = capture_window(&investigator, START_TIME..=end_time, simulation.get_first_member()).await?;
            report.is_settled().then_some(()).ok_or_else(|| format!("the capture is not settled: {report:?}"))
        };
        simulation.wait_until(capture_everything).await;
        if is_defective {
            let mut truth = investigator.truth.lock();
            let indexes = 0..truth.events.len();
            truth.deferral.saved_times.extend(indexes.map(|index| (index, end_time)));
        }
        simulation.wait_until(async |simulation| simulation.check_recovery(end_time).await).await;
        simulation.check_recovered_cluster(is_extended, end_time).await;
    })
}

/// `CBB_PAYLOAD_SEEDS=FIRST..END` replaces `seeds`, for a sweep or a replay.
fn check_seeds(seeds: std::ops::Range<u64>, is_extended: bool) {
    let (mut counts, mut failures) = (BTreeMap::<_, u64>::new(), Vec::new());
    for seed in super::tests::read_seeds("CBB_PAYLOAD_SEEDS").unwrap_or(seeds) {
        let outcome = run_with_captures(seed, is_extended, false);
        failures.extend(outcome.violations.first().map(|violation| format!("seed {seed}: {violation}")));
        let payload_counts = outcome.counts.into_iter().filter(|(name, _)| name.contains("payloads"));
        payload_counts.for_each(|(name, count)| *counts.entry(name).or_default() += count);
    }
    eprintln!("{counts:?}");
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(counts["saved payloads"] > 0);
}

#[test]
fn captured_payloads_stay_readable_in_ordinary_and_recovery_runs() {
    check_seeds(0..8, false);
}

#[test]
fn captured_payloads_stay_readable_in_extended_runs() {
    check_seeds(0..3, true);
}

#[test]
fn finds_a_payload_that_is_reported_as_saved_and_is_not() {
    let mut violations = (0..3).flat_map(|seed| run_with_captures(seed, false, true).violations);
    assert!(violations.any(|violation| violation.contains("has a payload of length None")));
}
