//! Histories in which the anchors of an entry are not the nearest stored ones, compared through every route.

use cbb_api::query::{SEARCH_PATH, SearchRequest, SearchResponse, SelectionRequest};
use cbb_client::Event;
use cbb_format::Pose;

use super::*;
use crate::faults::World;
use crate::question::Route;
use crate::site::ZONES;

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

/// Compares the routes in a window of one second at each of `offsets_s` from the start of the run: for the whole site,
/// and for one robot.
async fn compare_windows(simulation: &Simulation, offsets_s: std::ops::Range<i64>, stage: Stage) {
    for from in offsets_s.map(|offset_s| START_TIME + offset_s * NANOSECONDS_PER_SECOND) {
        let question = Question::new(Route::QueryFromNode, from..=from + NANOSECONDS_PER_SECOND);
        let mut questions = [question.clone(), question];
        questions[1].request.selection.robots = vec![format_robot_name(0)];
        for question in questions {
            simulation.investigator.check_agreement(question, stage, &mut None).await.unwrap();
        }
    }
}

/// Runs `schedule` on four clusters with an archive, and returns their failures.
fn list_failures(schedule: impl AsyncFnOnce(&mut Simulation) + Copy + Send + Sync + 'static) -> Vec<String> {
    let setup = Setup { has_archive: true, has_other_site: true, ..Setup::default() };
    let outcomes = crate::map_in_parallel(0..4, |seed| run_schedule(seed, Variant::default(), setup, schedule));
    outcomes.iter().filter_map(Outcome::describe_failure).collect()
}

/// The idle branch has an anchor in every third entry, and the busy one in about every thirtieth.
#[test]
fn routes_agree_on_a_busy_branch_beside_an_idle_one() {
    let schedule = async |simulation: &mut Simulation| {
        record_events(simulation, Duration::from_secs(3)).await;
        let images =
            Vec::from_iter(simulation.world.robots.iter().map(|robot| robot.machine.disk.copy_after_power_loss(0)));
        record_events(simulation, Duration::from_secs(5)).await;
        for (robot, image) in simulation.world.robots.iter_mut().zip(images) {
            robot.restore_image(image).unwrap();
            robot.boot();
        }
        tokio::time::sleep(Duration::from_secs(40)).await;
        compare_windows(simulation, 3..8, Stage::Recovered).await;
    };
    assert_eq!(list_failures(schedule), [""; 0]);
}

/// The live entries of the new branch arrive first. They follow the old branch after a hole, and have the new one's first anchor.
#[test]
fn routes_agree_on_a_branch_that_started_offline() {
    let schedule = async |simulation: &mut Simulation| {
        record_events(simulation, Duration::from_secs(2)).await;
        let image = simulation.world.robots[0].machine.disk.copy_after_power_loss(0);
        record_events(simulation, Duration::from_secs(8)).await;
        let World { robots, fabric, .. } = &mut simulation.world;
        let host = robots[0].machine.host;
        fabric.set_silent(host, true);
        robots[0].restore_image(image).unwrap();
        robots[0].boot();
        record_events(simulation, Duration::from_secs(12)).await;
        simulation.world.fabric.set_silent(host, false);
        tokio::time::sleep(3 * ANCHORING_DURATION).await;
        compare_windows(simulation, 2..6, Stage::Recovered).await;
    };
    assert_eq!(list_failures(schedule), [""; 0]);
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

/// One branch has events between two poses in the dock. The other has poses outside the dock at the same sequences.
#[test]
#[should_panic(expected = "the count of the dock is")]
fn known_issue_search_of_an_area_locates_an_event_by_the_poses_of_its_own_branch() {
    const EVENT_COUNT: u64 = 20;
    let outcome = run_schedule(0, Variant::default(), Setup::default(), async |simulation| {
        let create_pose =
            |x| Event { event_type: "pose", pose: Pose::from_metres(x, 5.0, 0.0).ok(), ..Event::default() };
        let robot = &mut simulation.world.robots[0];
        tokio::time::sleep(ANCHORING_DURATION).await;
        let image = robot.machine.disk.copy_after_power_loss(0);
        let brakes = (0..EVENT_COUNT).map(|_| Event { event_type: "brake", ..Event::default() });
        for event in [create_pose(5.0)].into_iter().chain(brakes).chain([create_pose(5.0)]) {
            robot.running.as_ref().unwrap().record(&event).unwrap();
        }
        tokio::time::sleep(ANCHORING_DURATION).await;
        robot.restore_image(image).unwrap();
        robot.boot();
        (0..3 * EVENT_COUNT).for_each(|_| _ = robot.running.as_ref().unwrap().record(&create_pose(25.0)).unwrap());
        tokio::time::sleep(ANCHORING_DURATION).await;
        let mut selection = SelectionRequest::new(SITE, START_TIME, simulation.investigator.true_clock.get_wall_time());
        (selection.zones, selection.types) = (vec![ZONES[0].to_owned()], vec!["brake".to_owned()]);
        let request = SearchRequest { selection, count_by: Some(Vec::new()), ..SearchRequest::default() };
        let response: SearchResponse = simulation.investigator.client.post_json(SEARCH_PATH, &request).await.unwrap();
        if response.total_count != Some(EVENT_COUNT) {
            simulation.report_violation(format!("the count of the dock is {:?}", response.total_count));
        }
    });
    assert_eq!(outcome.violations, [""; 0]);
}
