//! The dependent round trips between nodes that an export takes, counted in virtual time under a fixed link delay.

use std::ops::RangeInclusive;
use std::time::Duration;

use cbb_format::NANOSECONDS_PER_SECOND;
use tokio::time::Instant;

use crate::load::{Load, STEP};
use crate::network::PacketDelay;
use crate::question::{Question, Route};
use crate::run::{Variant, run_schedule};
use crate::simulation::Setup;
use crate::site::ZONES;
use crate::truth::{START_TIME, format_robot_name};

/// This seed has six nodes.
const SEED: u64 = 0;
/// With the random delays, a round trip is still shorter than the hedge delay of a read.
const LINK_DELAY: Duration = Duration::from_millis(30);
const LOAD_DURATION: Duration = Duration::from_secs(10);
const BURST: RangeInclusive<i64> = START_TIME + 2 * NANOSECONDS_PER_SECOND..=START_TIME + 6 * NANOSECONDS_PER_SECOND;
/// Exports in a row, which start at each node in turn.
const EXPORT_COUNT: usize = 13;

/// Returns the median duration of an export of most of [`BURST`], whose selection `narrow` changes.
fn measure_export(link_delay: Option<Duration>, narrow: fn(&mut Question)) -> Duration {
    let (sender, median) = std::sync::mpsc::channel();
    let setup = Setup { link_delay, ..Setup::default() };
    let outcome = run_schedule(SEED, Variant::default(), setup, async move |simulation| {
        let load = Load::draw(&simulation.world, std::iter::empty(), &mut simulation.random);
        let mut load = Load { fault_probability: 0.0, question_probability: 0.0, burst: Some(BURST), ..load };
        for _ in 0..LOAD_DURATION.div_duration_f64(STEP) as usize {
            tokio::time::sleep(STEP).await;
            load.run_step(&mut simulation.world, &simulation.investigator, &mut simulation.random);
        }
        // Most large exports have a retransmission, which would add up to four round trips to either median.
        for server in &simulation.world.servers {
            simulation
                .world
                .fabric
                .set_packet_delay(server.machine.host, Some(PacketDelay { probability: 0.0, max_ms: 0 }));
        }
        let mut durations = Vec::new();
        for nonce in 0..EXPORT_COUNT {
            let window = *BURST.start()..=*BURST.end() - NANOSECONDS_PER_SECOND / 10;
            let (mut question, start) =
                (Question { nonce, ..Question::new(Route::ExportInParts, window) }, Instant::now());
            narrow(&mut question);
            simulation.investigator.fetch_reply(&question).await.unwrap();
            durations.push(start.elapsed());
        }
        durations.sort_unstable();
        sender.send(durations[EXPORT_COUNT / 2]).unwrap();
    });
    assert_eq!(outcome.describe_failure(), None);
    median.recv().unwrap()
}

fn count_round_trips(narrow: fn(&mut Question)) -> f64 {
    let [delayed, direct] = [Some(LINK_DELAY), None].map(|link_delay| measure_export(link_delay, narrow));
    let round_trip_count = (delayed - direct).div_duration_f64(2 * LINK_DELAY);
    println!("delayed={delayed:?} direct={direct:?} round_trip_count={round_trip_count:.1}");
    round_trip_count
}

#[test]
fn export_by_robot_takes_few_round_trips() {
    let select_robots =
        |question: &mut Question| question.request.selection.robots = [0, 2].map(format_robot_name).into();
    assert!(count_round_trips(select_robots) < 7.5);
}

#[test]
fn export_by_zone_takes_few_round_trips() {
    assert!(count_round_trips(|question| question.request.selection.zones.push(ZONES[0].into())) < 10.5);
}
