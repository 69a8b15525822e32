//! True time, and robot clocks that deviate from it.

use std::time::{Duration, Instant};

use cbb_platform::{Clock, SystemClock};
use parking_lot::Mutex;

/// Monotonic time at which every simulated boot starts.
const BOOT_DURATION_NS: i64 = 20_000_000_000;

/// The simulator's reference clock: nanoseconds since 1970, never decreasing.
#[derive(Clone, Copy, Debug)]
pub struct TrueClock {
    origin: Instant,
    origin_time_ns: i64,
    exposes_machine_error: bool,
}

impl TrueClock {
    /// Like [`Self::new`], but this machine's wall clock is wrong, and robots share its error and its jumps.
    pub fn from_remote(offset_ns: i64) -> Self {
        Self { exposes_machine_error: true, ..Self::new(offset_ns) }
    }

    fn get_machine_error_ns(&self) -> i64 {
        if self.exposes_machine_error { SystemClock.get_wall_time() - self.get_time_ns() } else { 0 }
    }

    /// Creates a clock that runs `offset_ns` ahead of this machine's wall clock.
    pub fn new(offset_ns: i64) -> Self {
        // A preemption between the two readings would become an error of every true time.
        let read_clocks = |_| {
            let origin = Instant::now();
            let origin_time_ns = SystemClock.get_wall_time() + offset_ns;
            (origin.elapsed(), Self { origin, origin_time_ns, exposes_machine_error: false })
        };
        (0..5).map(read_clocks).min_by_key(|(uncertainty, _)| *uncertainty).expect("five readings were taken").1
    }

    /// Returns the true time.
    pub fn get_time_ns(&self) -> i64 {
        self.origin_time_ns + self.origin.elapsed().as_nanos() as i64
    }

    /// Waits until the true time `time_ns`.
    pub async fn sleep_until(&self, time_ns: i64) {
        tokio::time::sleep(Duration::from_nanos(time_ns.saturating_sub(self.get_time_ns()).max(0) as u64)).await;
    }
}

/// A clock's reading as a linear function of true time, which can be stopped for a while.
#[derive(Clone, Copy)]
struct Oscillator {
    /// The clock shows `origin_reading_ns` at, and before, this true time.
    origin_time_ns: i64,
    origin_reading_ns: i64,
}

impl Oscillator {
    fn read(&self, time_ns: i64, drift: f64) -> i64 {
        let elapsed_ns = (time_ns - self.origin_time_ns).max(0);
        self.origin_reading_ns + elapsed_ns + (elapsed_ns as f64 * drift) as i64
    }

    fn freeze(&mut self, time_ns: i64, duration_ns: i64, drift: f64) {
        *self = Self { origin_reading_ns: self.read(time_ns, drift), origin_time_ns: time_ns + duration_ns };
    }
}

struct ClockState {
    pinned_time_ns: Option<i64>,
    drift: f64,
    monotonic: Oscillator,
    wall: Oscillator,
}

/// The injected clock of one robot.
pub struct RobotClock {
    true_clock: TrueClock,
    state: Mutex<ClockState>,
}

impl RobotClock {
    /// Creates a clock, pinned at the true time `time_ns`, whose wall time is off by `offset_ns`.
    pub fn new(true_clock: TrueClock, time_ns: i64, offset_ns: i64, drift_ppm: f64) -> Self {
        let state = ClockState {
            pinned_time_ns: Some(time_ns),
            drift: (drift_ppm / 1e6).max(-1.0),
            monotonic: Oscillator { origin_time_ns: time_ns, origin_reading_ns: BOOT_DURATION_NS },
            wall: Oscillator { origin_time_ns: time_ns, origin_reading_ns: time_ns + offset_ns },
        };
        Self { true_clock, state: Mutex::new(state) }
    }

    /// Makes all readings those of the true time `time_ns`, or of the present if it is `None`.
    /// Pinning gives each recorded event an exactly known true time, and lets history be generated.
    pub fn pin_time(&self, time_ns: Option<i64>) {
        self.state.lock().pinned_time_ns = time_ns;
    }

    /// Returns wall time minus true time at `time_ns`.
    pub fn get_wall_error_ns(&self, time_ns: i64) -> i64 {
        let state = self.state.lock();
        state.wall.read(time_ns, state.drift) - time_ns
    }

    /// Steps the wall clock at `time_ns` so that it is off by `error_ns`.
    pub fn set_wall_error(&self, time_ns: i64, error_ns: i64) {
        self.state.lock().wall = Oscillator { origin_time_ns: time_ns, origin_reading_ns: time_ns + error_ns };
    }

    /// Stops the wall clock, and optionally the monotonic one, from `time_ns` for `duration_ns`.
    pub fn freeze(&self, time_ns: i64, duration_ns: i64, includes_monotonic: bool) {
        let ClockState { drift, monotonic, wall, .. } = &mut *self.state.lock();
        wall.freeze(time_ns, duration_ns, *drift);
        if includes_monotonic {
            monotonic.freeze(time_ns, duration_ns, *drift);
        }
    }

    /// Restarts the monotonic clock at `time_ns`, as a reboot does.
    pub fn restart_monotonic_clock(&self, time_ns: i64) {
        self.state.lock().monotonic = Oscillator { origin_time_ns: time_ns, origin_reading_ns: BOOT_DURATION_NS };
    }

    fn read_oscillator(&self, select: impl Fn(&ClockState) -> Oscillator) -> i64 {
        let state = self.state.lock();
        select(&state).read(state.pinned_time_ns.unwrap_or_else(|| self.true_clock.get_time_ns()), state.drift)
    }
}

impl Clock for RobotClock {
    fn get_monotonic_time(&self) -> u64 {
        self.read_oscillator(|state| state.monotonic) as u64
    }

    fn get_wall_time(&self) -> i64 {
        self.read_oscillator(|state| state.wall) + self.true_clock.get_machine_error_ns()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: i64 = 1_000_000_000;

    #[test]
    fn applies_offset_drift_and_freeze() {
        let clock = RobotClock::new(TrueClock::new(0), 0, 2 * SECOND, 100.0);
        let start = clock.get_monotonic_time() as i64;
        clock.pin_time(Some(10 * SECOND));
        assert_eq!(clock.get_wall_time(), 12 * SECOND + 1_000_000);

        clock.freeze(10 * SECOND, 10 * SECOND, false);
        clock.pin_time(Some(20 * SECOND));
        assert_eq!(clock.get_wall_time(), 12 * SECOND + 1_000_000);
        assert_eq!(clock.get_monotonic_time() as i64 - start, 20 * SECOND + 2_000_000);
    }
}
