//! Generates backlogs and preloaded history ahead of the timed part, on all cores.

use std::time::{Duration, Instant};

use rayon::prelude::*;

use crate::robot::SimulatedRobot;
use crate::token_board::{BROADCAST_INTERVAL_NS, RECENT_BROADCAST_COUNT};

/// All robots finish one slice of history before any starts the next. So a robot that is ahead of
/// another still has a recent broadcast from before the other's time, which that one can cite.
const SLICE_NS: i64 = BROADCAST_INTERVAL_NS * (RECENT_BROADCAST_COUNT as i64 - 4);
const PROGRESS_LOG_INTERVAL: Duration = Duration::from_secs(10);

/// Records every event before run time 0.
pub fn generate_history(robots: &mut [SimulatedRobot]) {
    let mut active_robots: Vec<&mut SimulatedRobot> =
        robots.iter_mut().filter(|robot| robot.get_due_time_ns() < 0).collect();
    let mut last_log = Instant::now();
    while let Some(start_ns) =
        active_robots.iter().map(|robot| robot.get_due_time_ns()).min().filter(|&time_ns| time_ns < 0)
    {
        let end_ns = (start_ns + SLICE_NS).min(-1);
        active_robots.par_iter_mut().with_max_len(1).for_each(|robot| robot.record_history(end_ns));
        if last_log.elapsed() >= PROGRESS_LOG_INTERVAL {
            eprintln!("History: {} s left to generate", -end_ns / 1_000_000_000);
            last_log = Instant::now();
        }
    }
    active_robots.par_iter_mut().for_each(|robot| robot.finish_history());
}
