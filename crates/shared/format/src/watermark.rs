//! The entry that states up to which time a chain has every event of every source.
//!
//! The type, `cbb.watermark:MILLISECONDS`, bounds the lag of that time behind the entry. An index therefore
//! finds the watermark that closes a window from its summaries' types, without reading a payload.

use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

use crate::{NameHash, Summary};

/// The type of a watermark without a lag. The type is as long as `cbb.heartbeat`, and the payload is empty too.
pub const TYPE_WITHOUT_LAG: &str = "cbb.watermark";
/// The longest lag that a watermark can state.
pub const MAX_LAG_NS: u64 = 65_536_000_000;
const MIN_LAG_BOUND_MS: u64 = 512;

/// Each type with its hash and its bound in nanoseconds, in ascending order.
static TYPES: LazyLock<[(String, NameHash, u64); 9]> = LazyLock::new(|| {
    std::array::from_fn(|index| {
        let bound_ms = index.checked_sub(1).map_or(0, |exponent| MIN_LAG_BOUND_MS << exponent);
        let entry_type = if index == 0 { TYPE_WITHOUT_LAG.into() } else { format!("{TYPE_WITHOUT_LAG}:{bound_ms}") };
        let hash = NameHash::new(&entry_type);
        (entry_type, hash, bound_ms * 1_000_000)
    })
});

/// States that every event of every source from before a monotonic time is earlier in the chain, or in a loss
/// that an earlier entry declares.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermark {
    /// The bound that the entry's type states.
    max_lag_ns: u64,
    /// The payload. Unused if `max_lag_ns` is 0.
    monotonic_time: u64,
}

impl Watermark {
    /// The watermark at its entry's own monotonic time.
    pub const WITHOUT_LAG: Self = Self { max_lag_ns: 0, monotonic_time: 0 };

    /// Returns the watermark at `monotonic_time`, for an entry whose monotonic time is exactly `entry_time`.
    /// Returns `None` if the lag exceeds [`MAX_LAG_NS`].
    pub fn new(monotonic_time: u64, entry_time: u64) -> Option<Self> {
        let lag_ns = entry_time.saturating_sub(monotonic_time);
        let &(.., max_lag_ns) = TYPES.iter().find(|(.., bound_ns)| lag_ns <= *bound_ns)?;
        Some(if max_lag_ns == 0 { Self::WITHOUT_LAG } else { Self { max_lag_ns, monotonic_time } })
    }

    /// Returns how far the watermark is behind its entry, whose monotonic time is `entry_time`.
    /// The lag is never above the type's bound, so an index and a verifier agree whatever the payload says.
    pub fn get_lag_ns(self, entry_time: u64) -> u64 {
        entry_time.saturating_sub(self.monotonic_time).min(self.max_lag_ns)
    }

    pub(crate) fn get_entry_type(self) -> &'static str {
        &TYPES.iter().find(|(.., bound_ns)| self.max_lag_ns <= *bound_ns).unwrap_or(&TYPES[TYPES.len() - 1]).0
    }

    pub(crate) fn write(self, output: &mut Vec<u8>) {
        if self.max_lag_ns > 0 {
            output.extend(self.monotonic_time.to_le_bytes());
        }
    }

    /// Returns the watermark that an entry of `entry_type` states. Every payload is valid, as in version 1 of the
    /// record: one that is not a `u64` states the type's bound.
    pub(crate) fn decode(entry_type: &str, payload: &[u8]) -> Option<Self> {
        let max_lag_ns = find_max_lag_ns(entry_type)?;
        let monotonic_time = payload.try_into().ok().filter(|_| max_lag_ns > 0).map_or(0, u64::from_le_bytes);
        Some(Self { max_lag_ns, monotonic_time })
    }
}

/// Returns the bound of the lag that `entry_type` states, if it is the type of a watermark.
pub fn find_max_lag_ns(entry_type: &str) -> Option<u64> {
    TYPES.iter().find(|(known_type, ..)| known_type == entry_type).map(|(.., bound_ns)| *bound_ns)
}

/// Returns the lowest bound of the lag among the watermarks of `summary`, or `None` if it has no watermark.
pub fn find_min_lag_bound_ns(summary: &Summary) -> Option<u64> {
    TYPES.iter().find(|(_, hash, _)| summary.types.contains(hash)).map(|(.., bound_ns)| *bound_ns)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::system::SystemEvent;

    const ENTRY_TIME: u64 = 100_000_000_000;

    #[test]
    fn type_bounds_the_lag_and_payload_states_it() {
        for (lag_ns, expected_type) in [
            (0, "cbb.watermark"),
            (1, "cbb.watermark:512"),
            (512_000_001, "cbb.watermark:1024"),
            (MAX_LAG_NS, "cbb.watermark:65536"),
        ] {
            let watermark = Watermark::new(ENTRY_TIME - lag_ns, ENTRY_TIME).unwrap();
            let event = SystemEvent::Watermark(watermark);
            assert_eq!((event.get_type(), watermark.get_lag_ns(ENTRY_TIME)), (expected_type, lag_ns));
            assert_eq!(SystemEvent::decode(expected_type, &event.encode()).unwrap(), Some(event));
        }
        assert_eq!(Watermark::new(ENTRY_TIME - MAX_LAG_NS - 1, ENTRY_TIME), None);
    }

    #[test]
    fn watermark_without_lag_is_as_small_as_a_heartbeat() {
        let get_size = |event: SystemEvent| event.get_type().len() + event.encode().len();
        assert_eq!(get_size(SystemEvent::Watermark(Watermark::WITHOUT_LAG)), get_size(SystemEvent::Heartbeat));
    }

    #[test]
    fn any_payload_stays_between_the_bound_and_the_entry() {
        let get_lag_ns =
            |payload: &[u8]| Watermark::decode("cbb.watermark:512", payload).unwrap().get_lag_ns(ENTRY_TIME);
        assert_eq!([get_lag_ns(b"text"), get_lag_ns(&[0; 8]), get_lag_ns(&[255; 8])], [512_000_000, 512_000_000, 0]);
    }
}
