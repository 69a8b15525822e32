//! Named threads with a scheduling weight.

use rustix::process::{getpid, getpriority_process, setpriority_process};

#[derive(Debug, Clone, Copy)]
pub(crate) struct ThreadKind {
    pub name: &'static str,
    /// Added to the nice value of the process's main thread.
    pub nice_increment: i32,
}

impl ThreadKind {
    /// Calls `run` on a new thread of this kind.
    pub fn spawn(self, run: impl FnOnce() + Send + 'static) {
        let start = move || {
            // Linux applies the value to the calling thread alone. A refusal only affects fairness.
            let _ = setpriority_process(None, getpriority_process(Some(getpid())).unwrap_or(0) + self.nice_increment);
            run();
        };
        std::thread::Builder::new().name(self.name.into()).spawn(start).expect("cannot start a thread");
    }
}
