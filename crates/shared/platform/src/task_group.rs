//! Background tasks that end with their owner.

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::task::JoinSet;

/// A set of tasks that are aborted on [`TaskGroup::stop`] or on drop.
#[derive(Debug)]
pub struct TaskGroup(Mutex<Option<JoinSet<()>>>);

impl Default for TaskGroup {
    fn default() -> Self {
        Self(Mutex::new(Some(JoinSet::new())))
    }
}

impl TaskGroup {
    /// Starts `task`, unless the group has been stopped.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.spawn_on(&Handle::current(), task);
    }

    /// As [`TaskGroup::spawn`], on `runtime`.
    pub fn spawn_on(&self, runtime: &Handle, task: impl Future<Output = ()> + Send + 'static) {
        if let Some(tasks) = self.0.lock().as_mut() {
            while tasks.try_join_next().is_some() {}
            tasks.spawn_on(task, runtime);
        }
    }

    /// Aborts all tasks and refuses new ones.
    pub fn stop(&self) {
        let tasks = self.0.lock().take();
        drop(tasks);
    }
}
