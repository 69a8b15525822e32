//! Confirms the libraries' retained values after overflow entries that only declare late events.
//!
//! A reader trusts no retained value across an overflow entry. The chain itself knows when no event was lost.

use std::collections::BTreeSet;

use cbb_format::Name;
use cbb_format::limits::MAX_NAME_BYTES;
use cbb_format::system::{CONFIRMATION_PREFIX, is_system_type};

use crate::Event;

/// Further values stay unconfirmed.
const MAX_KEY_COUNT: usize = 256;
/// The confirmations wait until no event has been late for this long.
const CONFIRMATION_DELAY_NS: u64 = 1_000_000_000;

#[derive(Default)]
pub(super) struct Confirmations {
    /// The type and the source of each retained value that no lost event can have replaced.
    pub keys: BTreeSet<(Name, Name)>,
    /// The previous run has stored keys, so a shutdown must replace them even by none.
    pub has_stored_keys: bool,
    /// The monotonic time of the last declaration of a late event, unless confirmations have followed it.
    late_time: Option<u64>,
}

impl Confirmations {
    /// Notes an event that is in the chain.
    pub fn add_event(&mut self, event: &Event<'_>) {
        let event_type = event.event_type.strip_prefix(CONFIRMATION_PREFIX).unwrap_or(event.event_type);
        let can_confirm = !is_system_type(event_type) && CONFIRMATION_PREFIX.len() + event_type.len() <= MAX_NAME_BYTES;
        if can_confirm && self.keys.len() < MAX_KEY_COUNT {
            self.keys.insert((event_type.into(), event.source.unwrap_or_default().into()));
        }
    }

    pub fn add_late_event(&mut self, now: u64) {
        self.late_time = Some(now);
    }

    /// Returns the type and the source of each confirmation that is due at `now`.
    pub fn take_due_confirmations(&mut self, now: u64) -> Vec<(String, Name)> {
        let is_due = self.late_time.take_if(|time| now >= *time + CONFIRMATION_DELAY_NS).is_some();
        let keys = is_due.then_some(&self.keys).into_iter().flatten();
        keys.map(|(event_type, source)| (format!("{CONFIRMATION_PREFIX}{event_type}"), source.clone())).collect()
    }
}
