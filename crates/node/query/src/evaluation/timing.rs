//! How long the phases of one query took.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Divides the time since its creation into named phases.
pub(crate) struct PhaseTimer(Mutex<(Instant, Vec<(&'static str, Duration)>)>);

impl PhaseTimer {
    pub(crate) fn new() -> Self {
        Self(Mutex::new((Instant::now(), Vec::new())))
    }

    /// Adds the time since the previous call to the phase `name`.
    pub(crate) fn end_phase(&self, name: &'static str) {
        let (start, phases) = &mut *self.0.lock();
        let duration = std::mem::replace(start, Instant::now()).elapsed();
        tracing::debug!(name, ?duration, "a phase of a query has ended");
        match phases.iter_mut().find(|(phase, _)| *phase == name) {
            Some((_, total)) => *total += duration,
            None => phases.push((name, duration)),
        }
    }

    /// Returns the time since the timer's creation.
    pub(crate) fn get_elapsed_ns(&self) -> i64 {
        let (start, phases) = &*self.0.lock();
        phases.iter().fold(start.elapsed(), |total, (_, duration)| total + *duration).as_nanos() as i64
    }

    /// Returns the phases as the value of a `Server-Timing` header.
    pub(crate) fn format_server_timing(&self) -> String {
        let format = |(name, duration): &(&str, Duration)| format!("{name};dur={:.1}", duration.as_secs_f64() * 1e3);
        self.0.lock().1.iter().map(format).collect::<Vec<_>>().join(", ")
    }
}
