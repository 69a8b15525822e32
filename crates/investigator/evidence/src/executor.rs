//! How independent parts of an evaluation are run.

use rayon::prelude::*;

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

/// Runs on the process's global thread pool, which has one thread per core.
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
        items.into_par_iter().with_max_len(1).map(function).collect()
    }
}
