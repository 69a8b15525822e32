//! Histories in which the anchors of an entry are not the nearest stored ones, compared through every route.

use super::*;
use crate::question::Route;

/// Lets each robot record about 15 events a second for `duration`, without faults and questions.
async fn record_events(simulation: &mut Simulation, duration: Duration) {
    let Simulation { world, investigator, random, .. } = simulation;
    let mut load = Load::draw(world, std::iter::empty(), random);
    (load.question_probability, load.burst) = (0.0, None);
    for _ in 0..duration.div_duration_f64(STEP) as usize {
        tokio::time::sleep(STEP).await;
        load.run_step(world, investigator, random);
    }
}

/// Compares the routes in a window of one second at each of `offsets_s` from the start of the run.
async fn compare_windows(simulation: &Simulation, offsets_s: std::ops::Range<i64>, stage: Stage) {
    for from in offsets_s.map(|offset_s| START_TIME + offset_s * NANOSECONDS_PER_SECOND) {
        let question = Question::new(Route::QueryFromNode, from..=from + NANOSECONDS_PER_SECOND);
        simulation.investigator.check_agreement(question, stage, &mut None).await.unwrap();
    }
}

/// Runs `schedule` on four clusters with an archive, and returns their failures.
fn list_failures(schedule: impl AsyncFnOnce(&mut Simulation) + Copy + Send + Sync + 'static) -> Vec<String> {
    let setup = Setup { has_archive: true, has_other_site: true, ..Setup::default() };
    let outcomes = crate::map_in_parallel(0..4, |seed| run_schedule(seed, Variant::default(), setup, schedule));
    outcomes.iter().filter_map(Outcome::describe_failure).collect()
}

/// Retention keeps the first leaf of a running boot, which has its list of sources, and deletes the next anchors.
#[test]
fn routes_agree_on_kept_entries_whose_next_anchor_has_expired() {
    let schedule = async |simulation: &mut Simulation| {
        record_events(simulation, Duration::from_secs(14)).await;
        tokio::time::sleep(ANCHORING_DURATION).await;
        let (operator, random) = (Operator::new(&simulation.investigator), &mut simulation.random);
        let expiry = Expiry { event_type: None, cutoff: START_TIME + 9 * NANOSECONDS_PER_SECOND };
        operator.expire_events(expiry, random).await.unwrap();
        compare_windows(simulation, 0..2, Stage::Expired).await;
    };
    assert_eq!(list_failures(schedule), [""; 0]);
}
