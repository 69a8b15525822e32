//! The threads that run robots. Each has a single-threaded runtime, so that a robot's events,
//! timers and connections never run at the same time, and its true times are exact.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior};

use crate::SimError;
use crate::measurements::{Measurements, Progress};
use crate::robot::SimulatedRobot;
use crate::world::World;

/// Time between passes over a worker's robots.
const TICK_INTERVAL: Duration = Duration::from_millis(2);
/// Shortest time between two wake-ups of a worker. On loopback, the sender of each acknowledgement
/// would otherwise pay for waking the worker, which no node pays for a real robot.
const WAKE_INTERVAL: Duration = Duration::from_millis(1);
/// Time between updates of a worker's progress.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(20);
/// Tasks that run between two polls of timers and sockets. Backlog uploads have long polls, so a low
/// value keeps the tick punctual.
const EVENT_INTERVAL: u32 = 16;
/// Robots that a worker connects per tick, which spreads their handshakes and seal timers.
const STARTS_PER_TICK: usize = 1;

#[derive(Default)]
struct Signals {
    is_load_over: AtomicBool,
    is_run_over: AtomicBool,
}

/// The robots of one thread.
pub struct WorkerRobots {
    /// The robots.
    pub robots: Vec<SimulatedRobot>,
    /// Where they record their measurements.
    pub measurements: Arc<Mutex<Measurements>>,
}

struct Worker {
    world: Arc<World>,
    signals: Arc<Signals>,
    progress: Arc<Mutex<Progress>>,
    /// A slot is empty while its robot performs an action that waits.
    robots: Vec<Option<SimulatedRobot>>,
    due_times_ns: Vec<i64>,
    /// The last known progress of each robot.
    robot_progress: Vec<Progress>,
    actions: JoinSet<(usize, Result<SimulatedRobot, SimError>)>,
}

impl Worker {
    async fn run(mut self) -> Result<(), SimError> {
        let mut ticks = tokio::time::interval(TICK_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        for robots in self.robots.chunks_mut(STARTS_PER_TICK) {
            ticks.tick().await;
            robots.iter_mut().flatten().for_each(SimulatedRobot::start_uploader);
        }
        let mut next_progress = Instant::now();
        while !self.signals.is_run_over.load(Ordering::Relaxed) || !self.actions.is_empty() {
            let now = ticks.tick().await;
            while let Some(outcome) = self.actions.try_join_next() {
                let (slot, robot) = outcome.expect("a robot's action panicked");
                self.due_times_ns[slot] = 0;
                self.robots[slot] = Some(robot?);
            }
            if !self.signals.is_load_over.load(Ordering::Relaxed) {
                self.advance_robots();
            }
            if now >= next_progress {
                next_progress = now + PROGRESS_INTERVAL;
                self.publish_progress();
            }
            // An overdue tick is ready at once, and would starve the robots' own tasks.
            tokio::task::yield_now().await;
        }
        join_all(self.robots.into_iter().flatten().map(SimulatedRobot::finish)).await;
        Ok(())
    }

    fn advance_robots(&mut self) {
        let now_ns = self.world.get_run_time_ns();
        for (slot, due_time_ns) in
            self.due_times_ns.iter_mut().enumerate().filter(|(_, due_time_ns)| **due_time_ns <= now_ns)
        {
            let Some(robot) = &mut self.robots[slot] else {
                continue;
            };
            let waiting_action = robot.advance(now_ns);
            *due_time_ns = robot.get_due_time_ns();
            if let Some((action, robot)) = waiting_action.and_then(|action| Some((action, self.robots[slot].take()?))) {
                self.actions.spawn(async move { (slot, robot.perform_waiting_action(action).await) });
            }
        }
    }

    fn publish_progress(&mut self) {
        for (robot, progress) in self.robots.iter_mut().zip(&mut self.robot_progress) {
            *progress = match robot {
                Some(robot) => robot.get_progress(),
                None => Progress { connecting_robot_count: 1, ..*progress },
            };
        }
        *self.progress.lock() = self.robot_progress.iter().copied().sum();
    }
}

/// The handle of all worker threads of a process. Dropping it stops them.
pub struct Workers {
    signals: Arc<Signals>,
    threads: Vec<WorkerThread>,
}

struct WorkerThread {
    handle: JoinHandle<Result<(), SimError>>,
    progress: Arc<Mutex<Progress>>,
    measurements: Arc<Mutex<Measurements>>,
}

impl Workers {
    /// Starts one thread for each item of `groups`. The robots connect at once, and emit events
    /// from run time 0.
    pub fn start(world: &Arc<World>, groups: Vec<WorkerRobots>) -> Result<Self, SimError> {
        let mut workers = Self { signals: Arc::default(), threads: Vec::new() };
        for WorkerRobots { robots, measurements } in groups {
            let progress =
                Arc::new(Mutex::new(Progress { connecting_robot_count: robots.len() as u64, ..Progress::default() }));
            let worker = Worker {
                world: world.clone(),
                signals: workers.signals.clone(),
                progress: progress.clone(),
                due_times_ns: vec![0; robots.len()],
                robot_progress: vec![Progress::default(); robots.len()],
                robots: robots.into_iter().map(Some).collect(),
                actions: JoinSet::new(),
            };
            let runtime = cbb_platform::configure_event_loop(WAKE_INTERVAL).event_interval(EVENT_INTERVAL).build();
            let runtime = runtime.map_err(SimError::from_io("create a worker runtime"))?;
            let handle =
                std::thread::Builder::new().name("cbb-sim-robots".into()).spawn(move || runtime.block_on(worker.run()));
            let handle = handle.map_err(SimError::from_io("start a worker thread"))?;
            workers.threads.push(WorkerThread { handle, progress, measurements });
        }
        Ok(workers)
    }

    /// Returns the sum of all robots' progress.
    pub fn get_progress(&self) -> Progress {
        self.threads.iter().map(|thread| *thread.progress.lock()).sum()
    }

    /// Returns whether a worker has failed, which [`Self::finish`] then reports.
    pub fn has_failed(&self) -> bool {
        self.threads.iter().any(|thread| thread.handle.is_finished())
    }

    /// Ends the emission of events, and returns once the progress includes all of them.
    pub async fn end_load(&self) {
        self.signals.is_load_over.store(true, Ordering::Relaxed);
        tokio::time::sleep(2 * PROGRESS_INTERVAL).await;
    }

    /// Shuts the robots down and returns their measurements.
    pub async fn finish(&mut self) -> Result<Measurements, SimError> {
        self.stop();
        let mut total = Measurements::default();
        for WorkerThread { handle, measurements, .. } in std::mem::take(&mut self.threads) {
            tokio::task::spawn_blocking(move || handle.join().expect("a worker panicked"))
                .await
                .expect("a worker panicked")?;
            total.merge(std::mem::take(&mut measurements.lock()));
        }
        Ok(total)
    }

    fn stop(&self) {
        self.signals.is_load_over.store(true, Ordering::Relaxed);
        self.signals.is_run_over.store(true, Ordering::Relaxed);
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        self.stop();
    }
}
