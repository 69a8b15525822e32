//! How independent parts of an evaluation are run.

use std::sync::atomic::{AtomicU32, Ordering};

use rayon::prelude::*;

/// The id of the process that has first used the global thread pool, or 0.
static POOL_PROCESS_ID: AtomicU32 = AtomicU32::new(0);

/// Applies a function to many items. Calls may be nested.
pub trait Executor: Sync {
    /// Returns the result of `function` for each of `items`, in the same order.
    fn map<T: Send, R: Send>(&self, items: Vec<T>, function: impl Fn(T) -> R + Sync + Send) -> Vec<R>;

    /// Like [`Executor::map`], but returns the error of the first item that fails.
    fn try_map<T: Send, R: Send, E: Send>(
        &self,
        items: Vec<T>,
        function: impl Fn(T) -> Result<R, E> + Sync + Send,
    ) -> Result<Vec<R>, E> {
        self.map(items, function).into_iter().collect()
    }
}

/// Runs everything on the calling thread.
#[derive(Clone, Copy, Debug, Default)]
pub struct Serial;

impl Executor for Serial {
    fn map<T: Send, R: Send>(&self, items: Vec<T>, function: impl Fn(T) -> R + Sync + Send) -> Vec<R> {
        items.into_iter().map(function).collect()
    }
}

/// Runs on the process's global thread pool, which has one thread per core. The child of a `fork` lacks the threads of
/// its parent's pool, and runs everything on the calling thread.
#[derive(Clone, Copy, Debug, Default)]
pub struct Threads;

impl Threads {
    /// Creates the executor.
    pub fn new() -> Self {
        Self
    }
}

impl Executor for Threads {
    fn map<T: Send, R: Send>(&self, items: Vec<T>, function: impl Fn(T) -> R + Sync + Send) -> Vec<R> {
        let process_id = std::process::id();
        match POOL_PROCESS_ID.compare_exchange(0, process_id, Ordering::Relaxed, Ordering::Relaxed) {
            Err(owner_id) if owner_id != process_id => Serial.map(items, function),
            _ => items.into_par_iter().with_max_len(1).map(function).collect(),
        }
    }
}
