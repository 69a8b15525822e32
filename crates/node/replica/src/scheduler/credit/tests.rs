//! Runs the queue against a model of one core and of robots that follow their credit.

use std::collections::VecDeque;

use super::*;

/// The model's core processes this many bytes per millisecond, and each segment costs [`SEGMENT_OVERHEAD_BYTES`] more.
const BYTES_PER_MS: usize = 15_000;
const WINDOW_BYTES: usize = 512 << 10;
const DURATION_MS: usize = 40_000;
/// The results cover the time after this.
const WARM_UP_MS: usize = 20_000;

#[derive(Clone, Default)]
struct ModelRobot {
    seal_interval_ms: usize,
    segment_bytes: usize,
    is_urgent: bool,
    ignores_credit: bool,
    unsent_bytes: usize,
    unanswered_count: usize,
    saved_bytes: usize,
    max_latency_ms: usize,
}

fn create_robots(count: usize, seal_interval_ms: usize, segment_bytes: usize) -> Vec<ModelRobot> {
    vec![ModelRobot { seal_interval_ms, segment_bytes, ..ModelRobot::default() }; count]
}

fn run_model(robots: &mut [ModelRobot]) {
    let (mut queue, start) = (CreditQueue::new(WINDOW_BYTES), Instant::now());
    let (mut admitted_segments, mut spare_bytes) = (VecDeque::new(), 0);
    for time_ms in 0..DURATION_MS {
        let now = start + Duration::from_millis(time_ms as u64);
        if time_ms % 100 == 0 {
            queue.update_limits(WINDOW_BYTES, robots.len());
        }
        for (index, robot) in robots.iter_mut().enumerate() {
            if (time_ms + index) % robot.seal_interval_ms == 0 {
                robot.unsent_bytes += robot.segment_bytes;
            }
            if robot.unsent_bytes > 0 && (robot.unanswered_count == 0 || robot.ignores_credit) {
                let length = robot.unsent_bytes.min(queue.get_batch_limit());
                robot.unsent_bytes -= length;
                robot.unanswered_count += 1;
                let id = AccountId { robot: RobotId(index as u32), is_urgent: robot.is_urgent };
                admitted_segments.extend(queue.push_segment(id, length, (index, length, time_ms), now));
            }
        }
        spare_bytes = if admitted_segments.is_empty() { 0 } else { spare_bytes + BYTES_PER_MS };
        while let Some((index, length, sent_at_ms)) =
            admitted_segments.pop_front_if(|(_, length, _)| SEGMENT_OVERHEAD_BYTES + *length <= spare_bytes)
        {
            spare_bytes -= SEGMENT_OVERHEAD_BYTES + length;
            queue.release_window(get_window_cost(length));
            let robot = &mut robots[index];
            robot.unanswered_count -= 1;
            if time_ms >= WARM_UP_MS {
                robot.saved_bytes += length;
                robot.max_latency_ms = robot.max_latency_ms.max(time_ms - sent_at_ms);
            }
        }
        admitted_segments.extend(std::iter::from_fn(|| queue.pop_segment(now)));
    }
}

/// Returns the share of the core that saved payload bytes.
fn get_efficiency(robots: &[ModelRobot]) -> f64 {
    let saved_bytes: usize = robots.iter().map(|robot| robot.saved_bytes).sum();
    saved_bytes as f64 / (BYTES_PER_MS * (DURATION_MS - WARM_UP_MS)) as f64
}

#[test]
fn robots_above_their_share_wait_equally_and_send_large_batches() {
    let mut robots = [create_robots(300, 100, 2000), create_robots(300, 100, 3500)].concat();
    run_model(&mut robots);
    let latencies = Vec::from_iter(robots.iter().map(|robot| robot.max_latency_ms));
    let (min_ms, max_ms) = (latencies.iter().min().unwrap(), latencies.iter().max().unwrap());
    assert!(*min_ms > 1000 && *max_ms < min_ms * 3 / 2, "min_ms={min_ms}, max_ms={max_ms}");
    assert!(get_efficiency(&robots) > 0.9, "efficiency={}", get_efficiency(&robots));
}

#[test]
fn robot_below_its_share_waits_only_for_the_window() {
    for (is_urgent, ignores_credit) in [(false, false), (true, false), (true, true)] {
        let flooding_robots = create_robots(200, 100, 8000).into_iter();
        let flooding_robots = flooding_robots.map(|robot| ModelRobot { is_urgent, ignores_credit, ..robot });
        let mut robots = Vec::from_iter(create_robots(2, 2000, 500).into_iter().chain(flooding_robots));
        robots[1].is_urgent = true;
        run_model(&mut robots);
        let latencies = [0, 1, 2].map(|index| robots[index].max_latency_ms);
        let description = format!("is_urgent={is_urgent}, ignores_credit={ignores_credit}, latencies={latencies:?}");
        assert!(latencies[0].max(latencies[1]) < 100 && latencies[2] > 500, "{description}");
    }
}

#[test]
fn few_fast_robots_leave_an_ordinary_robot_its_latency() {
    let mut robots = [create_robots(20, 100, 2500), create_robots(10, 100, 1 << 20)].concat();
    run_model(&mut robots);
    let [ordinary_ms, fast_ms] = [0, 20].map(|index| robots[index].max_latency_ms);
    assert!(ordinary_ms * 2 < fast_ms, "ordinary_ms={ordinary_ms}, fast_ms={fast_ms}");
}

#[test]
fn robot_that_ignores_its_credit_gets_no_larger_share() {
    let mut robots = create_robots(100, 100, 50_000);
    robots[0].ignores_credit = true;
    run_model(&mut robots);
    let [ignoring_bytes, following_bytes] = [0, 1].map(|index| robots[index].saved_bytes);
    assert!(ignoring_bytes < following_bytes * 3 / 2, "{ignoring_bytes} and {following_bytes} bytes");
}

#[test]
fn small_segment_passes_a_full_window_until_its_account_is_spent() {
    let (mut queue, now) = (CreditQueue::new(MIN_BATCH_BYTES), Instant::now());
    let mut is_admitted = |robot, length| {
        queue.push_segment(AccountId { robot: RobotId(robot), is_urgent: false }, length, (), now).is_some()
    };
    assert_eq!([0, 0, 1].map(|robot| is_admitted(robot, MAX_WINDOW_COST_BYTES)), [true, false, false]);
    // Three segments count as quiet, and the account pays for three more.
    assert_eq!([2; 8].map(|robot| is_admitted(robot, 500)), [true, true, true, true, true, true, false, false]);
}

/// The overheads of the quiet robot's segments are about twice its share of the core.
#[test]
fn quiet_robot_waits_only_for_the_window_when_its_overheads_exceed_its_share() {
    let mut robots = [create_robots(1, 650, 500), create_robots(4000, 100, 2000)].concat();
    run_model(&mut robots);
    let [quiet_ms, busy_ms] = [0, 1].map(|index| robots[index].max_latency_ms);
    assert!(quiet_ms < 100 && busy_ms > 10_000, "quiet_ms={quiet_ms}, busy_ms={busy_ms}");
    assert!(get_efficiency(&robots) > 0.9, "efficiency={}", get_efficiency(&robots));
}

#[test]
fn many_quiet_robots_leave_most_of_the_core_to_batches() {
    let mut robots = [create_robots(3000, 650, 500), create_robots(3000, 100, 2000)].concat();
    run_model(&mut robots);
    assert!(get_efficiency(&robots) > 0.7, "efficiency={}", get_efficiency(&robots));
}

#[test]
fn urgent_segment_passes_a_full_window_until_the_bypass_is_spent() {
    let (mut queue, now) = (CreditQueue::new(WINDOW_BYTES), Instant::now());
    let mut is_admitted = |robot, is_urgent| {
        queue.push_segment(AccountId { robot: RobotId(robot), is_urgent }, 60 << 10, (), now).is_some()
    };
    let admitted_count = (0..100).filter(|robot| is_admitted(*robot, false)).count();
    assert!(admitted_count < 10, "admitted_count={admitted_count}");
    // A quarter of the window pays for two segments with their overhead.
    assert_eq!([0, 1, 2].map(|robot| is_admitted(robot, true)), [true, true, false]);
}

#[test]
fn large_urgent_segment_passes_the_first_round_of_an_overload() {
    let (mut queue, now) = (CreditQueue::new(0), Instant::now());
    for index in 0..=100 {
        let id = AccountId { robot: RobotId(index), is_urgent: index == 100 };
        assert_eq!(queue.push_segment(id, 6000, index, now), None);
    }
    queue.update_limits(WINDOW_BYTES, 101);
    assert_eq!(queue.pop_segment(now), Some(100));
}

#[test]
fn dropped_segments_free_the_memory_of_the_queue() {
    let (mut queue, now) = (CreditQueue::new(0), Instant::now());
    for index in 0..2 {
        let id = AccountId { robot: RobotId(index), is_urgent: false };
        assert_eq!(queue.push_segment(id, MAX_WAITING_BYTES / 2, index, now), None);
    }
    assert_eq!([MIN_BATCH_BYTES, MIN_BATCH_BYTES + 1].map(|bytes| queue.has_memory_for(bytes)), [true, false]);
    queue.drop_segments(|index| *index == 0);
    assert!(queue.has_memory_for(usize::MAX));
    queue.update_limits(WINDOW_BYTES, 1);
    assert_eq!([queue.pop_segment(now), queue.pop_segment(now)], [Some(1), None]);
}
