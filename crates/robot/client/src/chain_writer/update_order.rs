//! Orders the events that replace a zone, a pose or a retained value, which can arrive in any order.

use std::collections::BTreeMap;

use cbb_format::Name;

use crate::MAX_EVENT_DELAY;

/// Libraries of earlier releases round ages, and state none below 10 ms. So times that are closer than this show no order.
const ORDER_MARGIN_NS: u64 = 20_000_000;

/// When an event happened, on the monotonic clock.
#[derive(Clone, Copy)]
pub(crate) struct Update<'a> {
    /// 0 for a redelivered event.
    pub earliest: u64,
    pub latest: u64,
    /// `None` for lost events, which can be of any source.
    pub source: Option<&'a str>,
    /// Whether it can be older than [`MAX_EVENT_DELAY`].
    pub is_late: bool,
    pub is_redelivered: bool,
    /// Whether it can be older than an entry of an earlier boot, whose updates' times are unknown.
    pub precedes_boot: bool,
}

/// How an update relates to all that arrived before it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum UpdateOrder {
    Newer,
    Older,
    Unknown,
}

impl UpdateOrder {
    /// Returns the zone in force after an event that names `zone`, unless it is that one.
    pub fn find_other_zone(self, current_zone: &str, zone: &str) -> Option<Name> {
        match self {
            Self::Newer => None,
            _ if current_zone == zone => None,
            Self::Older => Some(current_zone.into()),
            Self::Unknown => Some(Name::default()),
        }
    }
}

/// Bounds on the time of the newest update of one value.
#[derive(Default)]
pub(crate) struct NewestUpdate {
    earliest: u64,
    latest: u64,
    /// `None` if it is unknown which update is the newest.
    source: Option<Name>,
}

impl NewestUpdate {
    /// Where the times show no order, that of the arrivals holds for one source and for updates that did not wait.
    pub fn add_update(&mut self, update: Update<'_>) -> UpdateOrder {
        if update.latest + ORDER_MARGIN_NS < self.earliest {
            return UpdateOrder::Older;
        }
        let is_same_source = self.source.as_deref() == update.source;
        let has_waited = update.is_late || update.is_redelivered;
        let is_unordered = update.precedes_boot || (has_waited && update.earliest < self.latest && !is_same_source);
        (self.earliest, self.latest) = (self.earliest.max(update.earliest), self.latest.max(update.latest));
        if !is_same_source {
            self.source = update.source.filter(|_| !is_unordered).map(Name::from);
        }
        if is_unordered { UpdateOrder::Unknown } else { UpdateOrder::Newer }
    }
}

/// The newest retained event of each type and source, as far as an event that is not late can precede it.
#[derive(Default)]
pub(crate) struct RecentValues {
    /// The updates since `period_start_time`, and those of the period before it.
    periods: [BTreeMap<(Name, Name), u64>; 2],
    period_start_time: u64,
}

impl RecentValues {
    /// Returns whether `update` is older than a recent one of `event_type` and its source.
    pub fn add_update(&mut self, event_type: &str, update: Update<'_>) -> bool {
        let [current, previous] = &mut self.periods;
        if update.latest > self.period_start_time + MAX_EVENT_DELAY.as_nanos() as u64 {
            (*previous, self.period_start_time) = (std::mem::take(current), update.latest);
        }
        let key = (event_type.into(), update.source.unwrap_or_default().into());
        let newest_time = current.get(&key).or(previous.get(&key)).copied().unwrap_or(0);
        if update.latest + ORDER_MARGIN_NS < newest_time {
            return true;
        }
        current.insert(key, newest_time.max(update.earliest));
        false
    }
}
