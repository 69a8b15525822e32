//! Decides when the sources are polled for a watermark.

use std::time::Duration;

/// The shortest interval between two watermarks of an active robot. Each joins a seal that is due anyway.
const WATERMARK_INTERVAL: Duration = Duration::from_millis(500);

/// The times are monotonic.
#[derive(Default)]
pub(super) struct WatermarkSchedule {
    /// The lowest watermark that this boot signs.
    min_watermark: u64,
    /// When the sources were last polled for a watermark.
    poll_time: u64,
    /// Whether the last seal was that of an idle robot.
    follows_idle_entry: bool,
}

impl WatermarkSchedule {
    pub fn start_boot(&mut self, start_time: u64) {
        (self.min_watermark, self.poll_time) = (start_time, start_time);
    }

    /// Whether `watermark` is in this boot.
    pub fn allows_watermark(&self, watermark: u64) -> bool {
        watermark >= self.min_watermark
    }

    pub fn record_poll(&mut self, now: u64) {
        self.poll_time = now;
    }

    pub fn record_idle_entry(&mut self) {
        self.follows_idle_entry = true;
    }

    pub fn get_poll_age(&self, now: u64) -> Duration {
        Duration::from_nanos(now.saturating_sub(self.poll_time))
    }

    /// Returns the poll age from which the next seal of an active robot gets a watermark.
    ///
    /// The first seal after an idle entry always gets one, and so replaces the next idle entry.
    pub fn take_interval(&mut self) -> Duration {
        if std::mem::take(&mut self.follows_idle_entry) { Duration::ZERO } else { WATERMARK_INTERVAL }
    }
}
