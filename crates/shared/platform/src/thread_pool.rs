//! A pool that gives each job to the thread that finished last.
//!
//! That thread's stack, scratch buffers and allocator cache are still in its core's cache. Tokio's
//! blocking pool wakes the thread that has been idle longest (`journal/decisions/ingest-speed.md`).

#![allow(clippy::disallowed_methods, reason = "the simulation starts no threads")]

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::thread::Thread;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};

use crate::thread::{ThreadKind, get_cpu_time};

const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_PAUSE: Duration = Duration::from_millis(500);

#[derive(Default)]
struct State {
    jobs: VecDeque<Job>,
    idle_threads: Vec<Thread>,
    thread_count: usize,
    /// How far [`ThreadPool::adapt_limit`] has lowered the number of threads that may run.
    withheld_count: usize,
    /// The pause after a job, as a multiple of its CPU time.
    pause_ratio: f64,
}

impl State {
    /// Counts the threads that run or are withheld.
    fn count_unavailable_threads(&self) -> usize {
        self.thread_count - self.idle_threads.len() + self.withheld_count
    }
}

/// Threads start on demand and end when idle. Jobs start in the order of their submission.
pub(crate) struct ThreadPool {
    kind: ThreadKind,
    max_thread_count: usize,
    state: Mutex<State>,
}

impl ThreadPool {
    pub fn new(kind: ThreadKind, max_thread_count: usize) -> Self {
        Self { kind, max_thread_count, state: Mutex::default() }
    }

    pub fn submit(&'static self, job: Job) {
        let mut state = self.state.lock();
        state.jobs.push_back(job);
        self.wake_thread(state);
    }

    /// Halves the number of threads that may run, or else raises it by one, within `bounds`.
    /// Each thread then pauses after a job for `pause_ratio` times its CPU time.
    pub fn adapt_limit(&'static self, is_congested: bool, bounds: RangeInclusive<usize>, pause_ratio: f64) {
        let mut state = self.state.lock();
        state.pause_ratio = pause_ratio;
        let limit = self.max_thread_count - state.withheld_count;
        let limit = if is_congested { limit / 2 } else { limit + 1 };
        state.withheld_count = self.max_thread_count.saturating_sub(limit.clamp(*bounds.start(), *bounds.end()));
        self.wake_thread(state);
    }

    fn wake_thread(&'static self, mut state: MutexGuard<'_, State>) {
        if state.jobs.is_empty() || state.count_unavailable_threads() >= self.max_thread_count {
            return;
        }
        if let Some(thread) = state.idle_threads.pop() {
            drop(state);
            thread.unpark();
        } else {
            state.thread_count += 1;
            drop(state);
            self.kind.spawn(|| self.run_jobs());
        }
    }

    fn run_jobs(&self) {
        let thread = std::thread::current();
        let mut state = self.state.lock();
        loop {
            if state.count_unavailable_threads() <= self.max_thread_count
                && let Some(job) = state.jobs.pop_front()
            {
                let pacing = (state.pause_ratio > 0.0).then(|| (state.pause_ratio, get_cpu_time()));
                drop(state);
                // The job's caller notices a panic, because it gets no result.
                drop(catch_unwind(AssertUnwindSafe(job)));
                if let Some((ratio, start)) = pacing {
                    std::thread::sleep((get_cpu_time() - start).mul_f64(ratio).min(MAX_PAUSE));
                }
                state = self.state.lock();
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
            pool.submit(Box::new(move || {
                barrier.wait();
                sender.send(std::thread::current().id()).unwrap();
            }));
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
            pool.submit(Box::new(move || sender.send(barrier.wait()).unwrap()));
        }
        assert_eq!(pool.state.lock().thread_count, 1);
        pool.adapt_limit(false, 1..=4, 0.0);
        assert_eq!(receiver.iter().take(2).count(), 2);
    }

    #[test]
    fn runs_later_jobs_after_one_panics() {
        let (pool, (sender, receiver)) = (create_pool(1), mpsc::channel());
        pool.submit(Box::new(|| panic!("planted")));
        pool.submit(Box::new(move || sender.send(7).unwrap()));
        assert_eq!(receiver.recv(), Ok(7));
    }
}
