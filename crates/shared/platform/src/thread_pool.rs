//! A pool that gives each job to the thread that finished last.
//!
//! That thread's stack, scratch buffers and allocator cache are still in its core's cache. Tokio's
//! blocking pool wakes the thread that has been idle longest (`journal/decisions/ingest-speed.md`).

#![allow(clippy::disallowed_methods, reason = "the simulation starts no threads")]

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::thread::Thread;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};

use crate::thread::{ThreadKind, get_cpu_time};

/// The flow of the jobs that belong to no user.
pub(crate) const DEFAULT_FLOW: u64 = 0;
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_PAUSE: Duration = Duration::from_millis(500);
/// The part of the measured times that remains after each call of [`ThreadPool::adapt_limit`].
const USAGE_DECAY: f64 = 0.85;
/// The measured times start with this much undelayed work, so that a few short jobs decide nothing.
const PRIOR_USAGE: Duration = Duration::from_millis(10);

/// The jobs of one user.
struct FlowQueue {
    flow: u64,
    jobs: VecDeque<Job>,
    running_count: usize,
}

#[derive(Default)]
struct State {
    /// The default flow and those with a job. The flow that last started a job is last.
    queues: Vec<FlowQueue>,
    idle_threads: Vec<Thread>,
    /// When each thread was woken that has yet to get a core, in that order.
    wake_times: VecDeque<Instant>,
    thread_count: usize,
    /// How far [`ThreadPool::adapt_limit`] has lowered the number of threads that may run.
    withheld_count: usize,
    /// The pause after a job, as a multiple of its CPU time.
    pause_ratio: f64,
    /// The CPU time of recent jobs, and their duration with the waits for a core.
    cpu_time: Duration,
    wall_time: Duration,
}

impl State {
    /// Counts the threads that run or are withheld.
    fn count_unavailable_threads(&self) -> usize {
        self.thread_count - self.idle_threads.len() + self.withheld_count
    }

    fn find_queue(&self, flow: u64) -> Option<usize> {
        self.queues.iter().position(|queue| queue.flow == flow)
    }

    fn finish_job(&mut self, flow: u64) {
        let index = self.find_queue(flow).expect("a flow with a running job has a queue");
        let queue = &mut self.queues[index];
        queue.running_count -= 1;
        if flow != DEFAULT_FLOW && queue.running_count == 0 && queue.jobs.is_empty() {
            self.queues.remove(index);
        }
    }
}

/// Threads start on demand and end when idle. The flow with the fewest running jobs starts its oldest one.
///
/// A job cannot be interrupted. So a user without a running job gets a thread beyond the limit, and does not wait for
/// the long jobs of others. That at most doubles the running threads, and ends while they pause for live segments.
pub(crate) struct ThreadPool {
    kind: ThreadKind,
    max_thread_count: usize,
    is_measured: bool,
    state: Mutex<State>,
}

impl ThreadPool {
    pub fn new(kind: ThreadKind, max_thread_count: usize) -> Self {
        Self { kind, max_thread_count, is_measured: false, state: Mutex::default() }
    }

    /// Measures the jobs for [`Self::estimate_core_count`], which costs two system calls for each.
    pub fn with_measurement(self) -> Self {
        Self { is_measured: true, ..self }
    }

    pub fn submit(&'static self, flow: u64, job: Job) {
        let mut state = self.state.lock();
        let index = state.find_queue(flow).unwrap_or_else(|| {
            state.queues.push(FlowQueue { flow, jobs: VecDeque::new(), running_count: 0 });
            state.queues.len() - 1
        });
        state.queues[index].jobs.push_back(job);
        let queue = &state.queues[index];
        // A thread has already been woken for an earlier job of the flow.
        let limit = if queue.jobs.len() == 1 { self.get_flow_limit(&state, queue) } else { self.max_thread_count };
        self.wake_thread(state, limit);
    }

    /// Halves the number of threads that may run, or else raises it by one, within `bounds`.
    /// Each thread then pauses after a job for `pause_ratio` times its CPU time.
    pub fn adapt_limit(&'static self, is_congested: bool, bounds: RangeInclusive<usize>, pause_ratio: f64) {
        let mut state = self.state.lock();
        state.pause_ratio = pause_ratio;
        (state.cpu_time, state.wall_time) = (state.cpu_time.mul_f64(USAGE_DECAY), state.wall_time.mul_f64(USAGE_DECAY));
        let limit = self.max_thread_count - state.withheld_count;
        let limit = if is_congested { limit / 2 } else { limit + 1 };
        state.withheld_count = self.max_thread_count.saturating_sub(limit.clamp(*bounds.start(), *bounds.end()));
        if state.queues.iter().any(|queue| !queue.jobs.is_empty()) {
            self.wake_thread(state, self.max_thread_count);
        }
    }

    /// Returns the cores' worth of CPU time that the pool would get now if it had enough jobs.
    /// For example, 2 threads that wait for a core as long as they run, and do not pause, get 1.0.
    pub fn estimate_core_count(&self) -> f64 {
        let state = self.state.lock();
        let slowdown = (state.wall_time + PRIOR_USAGE).div_duration_f64(state.cpu_time + PRIOR_USAGE);
        (self.max_thread_count - state.withheld_count) as f64 / (slowdown + state.pause_ratio)
    }

    /// Returns the greatest number of unavailable threads with which the next job of `queue` may run.
    fn get_flow_limit(&self, state: &State, queue: &FlowQueue) -> usize {
        let has_extra_thread = queue.flow != DEFAULT_FLOW && queue.running_count == 0 && state.pause_ratio == 0.0;
        self.max_thread_count + if has_extra_thread { self.max_thread_count - state.withheld_count } else { 0 }
    }

    fn wake_thread(&'static self, mut state: MutexGuard<'_, State>, limit: usize) {
        if state.count_unavailable_threads() >= limit {
            return;
        }
        state.wake_times.extend(self.is_measured.then(Instant::now));
        if let Some(thread) = state.idle_threads.pop() {
            drop(state);
            thread.unpark();
        } else {
            state.thread_count += 1;
            drop(state);
            self.kind.spawn(|| self.run_jobs());
        }
    }

    /// Returns the flow whose turn it is and its oldest job, if the calling thread may run that.
    fn take_job(&self, state: &mut State) -> Option<(u64, Job)> {
        let can_run = |queue: &FlowQueue| {
            !queue.jobs.is_empty() && state.count_unavailable_threads() <= self.get_flow_limit(state, queue)
        };
        let indexes = (0..state.queues.len()).filter(|&index| can_run(&state.queues[index]));
        let index = indexes.min_by_key(|&index| state.queues[index].running_count)?;
        state.queues[index..].rotate_left(1);
        let queue = state.queues.last_mut()?;
        queue.running_count += 1;
        queue.jobs.pop_front().map(|job| (queue.flow, job))
    }

    fn run_jobs(&self) {
        let thread = std::thread::current();
        let mut state = self.state.lock();
        let mut woken_at = state.wake_times.pop_front();
        loop {
            if let Some((flow, job)) = self.take_job(&mut state) {
                let pause_ratio = state.pause_ratio;
                drop(state);
                let start = (self.is_measured || pause_ratio > 0.0)
                    .then(|| (get_cpu_time(), woken_at.take().unwrap_or_else(Instant::now)));
                // The job's caller notices a panic, because it gets no result.
                drop(catch_unwind(AssertUnwindSafe(job)));
                let times = start.map(|(cpu_time, started_at)| (get_cpu_time() - cpu_time, started_at.elapsed()));
                let (cpu_time, wall_time) = times.unwrap_or_default();
                if pause_ratio > 0.0 {
                    std::thread::sleep(cpu_time.mul_f64(pause_ratio).min(MAX_PAUSE));
                }
                state = self.state.lock();
                (state.cpu_time, state.wall_time) = (state.cpu_time + cpu_time, state.wall_time + wall_time);
                state.finish_job(flow);
                continue;
            }
            state.idle_threads.push(thread.clone());
            drop(state);
            std::thread::park_timeout(IDLE_TIMEOUT);
            state = self.state.lock();
            // `submit` removes the thread that it wakes from `idle_threads`. If this thread is still listed, no job
            // needs the thread.
            if let Some(index) = state.idle_threads.iter().position(|idle| idle.id() == thread.id()) {
                state.idle_threads.remove(index);
                state.thread_count -= 1;
                return;
            }
            woken_at = state.wake_times.pop_front();
        }
    }
}

/// A unit of blocking work.
pub type Job = Box<dyn FnOnce() + Send>;

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::{Arc, Barrier, mpsc};

    use super::*;

    fn create_pool(max_thread_count: usize) -> &'static ThreadPool {
        Box::leak(Box::new(ThreadPool::new(ThreadKind { name: "test", nice_increment: 0 }, max_thread_count)))
    }

    #[test]
    fn runs_every_job_on_exactly_the_maximum_number_of_threads() {
        let (pool, barrier) = (create_pool(3), Arc::new(Barrier::new(3)));
        let (sender, receiver) = mpsc::channel();
        for _ in 0..300 {
            let (sender, barrier) = (sender.clone(), barrier.clone());
            pool.submit(
                DEFAULT_FLOW,
                Box::new(move || {
                    barrier.wait();
                    sender.send(std::thread::current().id()).unwrap();
                }),
            );
        }
        drop(sender);
        let thread_ids: Vec<_> = receiver.iter().collect();
        assert_eq!((thread_ids.len(), thread_ids.iter().collect::<HashSet<_>>().len()), (300, 3));
    }

    #[test]
    fn starts_a_queued_job_only_when_the_congestion_has_ended() {
        let (pool, barrier, (sender, receiver)) = (create_pool(4), Arc::new(Barrier::new(2)), mpsc::channel());
        (0..5).for_each(|_| pool.adapt_limit(true, 1..=4, 0.0));
        for _ in 0..2 {
            let (sender, barrier) = (sender.clone(), barrier.clone());
            pool.submit(DEFAULT_FLOW, Box::new(move || sender.send(barrier.wait()).unwrap()));
        }
        assert_eq!(pool.state.lock().thread_count, 1);
        pool.adapt_limit(false, 1..=4, 0.0);
        assert_eq!(receiver.iter().take(2).count(), 2);
    }

    /// Submits a job of `flow` that runs until the returned sender is dropped, and waits for its start.
    fn start_long_job(pool: &'static ThreadPool, flow: u64) -> mpsc::Sender<()> {
        let ((start_sender, start), (release_sender, release)) = (mpsc::channel(), mpsc::channel());
        pool.submit(flow, Box::new(move || _ = (start_sender.send(()), release.recv())));
        start.recv_timeout(Duration::from_secs(60)).expect("the job waits for that of another flow");
        release_sender
    }

    #[test]
    fn starts_the_job_of_a_second_user_beside_long_ones_and_at_most_doubles_the_threads() {
        let pool = create_pool(2);
        let _release_senders = [1, 1, 2, 3].map(|flow| start_long_job(pool, flow));
        [1, 2, 4, DEFAULT_FLOW].into_iter().for_each(|flow| pool.submit(flow, Box::new(|| {})));
        assert_eq!(pool.state.lock().thread_count, 4);
    }

    #[test]
    fn serves_users_in_turn_on_one_thread_while_it_pauses() {
        let (pool, (sender, receiver)) = (create_pool(1), mpsc::channel());
        pool.adapt_limit(true, 1..=1, 1.0);
        let release_sender = start_long_job(pool, 1);
        for flow in [1, 1, 1, 2, 2] {
            let sender = sender.clone();
            pool.submit(flow, Box::new(move || sender.send(flow).unwrap()));
        }
        drop((release_sender, sender));
        assert_eq!(Vec::from_iter(receiver), [1, 2, 1, 2, 1]);
    }

    #[test]
    fn estimates_fewer_cores_with_a_lower_limit_pauses_or_jobs_that_get_no_cpu() {
        let pool = ThreadPool::new(ThreadKind { name: "test", nice_increment: 0 }, 4).with_measurement();
        let pool: &'static ThreadPool = Box::leak(Box::new(pool));
        let estimate_after = |is_congested, pause_ratio| {
            (0..100).for_each(|_| pool.adapt_limit(is_congested, 1..=4, pause_ratio));
            (pool.estimate_core_count() * 100.0).round()
        };
        assert_eq!(
            [estimate_after(true, 3.0), estimate_after(false, 0.0), estimate_after(true, 0.0)],
            [25.0, 400.0, 100.0]
        );
        pool.submit(DEFAULT_FLOW, Box::new(|| std::thread::sleep(20 * PRIOR_USAGE)));
        drop(start_long_job(pool, DEFAULT_FLOW));
        assert!(pool.estimate_core_count() < 0.1);
    }

    #[test]
    fn runs_later_jobs_after_one_panics() {
        let (pool, (sender, receiver)) = (create_pool(1), mpsc::channel());
        pool.submit(DEFAULT_FLOW, Box::new(|| panic!("planted")));
        pool.submit(DEFAULT_FLOW, Box::new(move || sender.send(7).unwrap()));
        assert_eq!(receiver.recv(), Ok(7));
    }
}
