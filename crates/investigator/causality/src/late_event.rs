//! Bounds an event that was recorded later than the `delay` of its entry can express.

use cbb_format::EntryDelay;

use crate::interval::EventDelay;
use crate::{ChainEntry, EntryKind};

/// Follows consecutive entries of one chain.
///
/// The greatest `delay` also stands for every longer one. Such an event happened after the start of the last declared
/// loss before it, if that declaration names a source. Earlier releases named none, and made no such promise.
#[derive(Clone, Copy, Debug, Default)]
pub struct LateEvents {
    /// The boot of the last declaration, and the monotonic time at which its loss began.
    loss_start: Option<(u32, i64)>,
}

impl LateEvents {
    /// Takes the next entry, and returns the delay of its event.
    pub fn add_entry(&mut self, entry: &ChainEntry) -> EventDelay {
        self.loss_start = match entry.kind {
            EntryKind::Loss { age_ms, has_source, .. } => (has_source && age_ms != u32::MAX)
                .then(|| (entry.boot, entry.monotonic_time.saturating_sub(i64::from(age_ms) * 1_000_000))),
            _ => self.loss_start.filter(|&(boot, _)| entry.is_linked && boot == entry.boot),
        };
        let delay = EventDelay::from(entry.delay);
        match self.loss_start {
            _ if entry.delay != EntryDelay::MAX => delay,
            Some((_, start)) => {
                let age_ns = crate::ClockPolicy::add_drift(entry.monotonic_time.saturating_sub(start));
                EventDelay { stated_ns: delay.stated_ns.max(age_ns), ..delay }
            }
            None => EventDelay { is_bounded: false, ..delay },
        }
    }
}
