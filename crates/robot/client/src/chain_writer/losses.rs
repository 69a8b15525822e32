//! The losses that the chain has yet to declare, and the times that it has declared.

use std::ops::RangeInclusive;

use cbb_format::Name;

use crate::source_list::FURTHER_SOURCES_NAME;

/// Further sources share one declaration, so that the failure of many sources takes a bounded number of entries.
pub(super) const MAX_NAMED_SOURCE_COUNT: usize = 64;

/// Events that were refused, lost or late.
pub(super) struct Loss {
    /// Empty if the loss is the robot's own.
    pub source: Name,
    /// The signed watermark that the loss precedes although its source had guaranteed otherwise.
    pub contradicted_watermark: Option<u64>,
    /// 0 is an unknown number.
    pub event_count: u64,
    /// A monotonic time, which is negative before the clock's start.
    pub start_time: i64,
    pub end_time: u64,
    /// A loss since the start of this monotonic clock also includes the time since the last entry of the earlier clock.
    pub includes_downtime: bool,
}

#[derive(Default)]
pub(super) struct LossLog {
    pending: Vec<Loss>,
    /// The monotonic times that the latest adjacent overflow entries make incomplete.
    declared_times: Option<RangeInclusive<u64>>,
    /// The start that the last `cbb.loss` entry states, if that entry names a source and is in the open segment.
    /// The interval of a late event reaches back to it.
    named_start_time: Option<i64>,
    /// Whether the last `cbb.loss` entry of this boot names a source, in whichever segment.
    has_named_start: bool,
    refused_event_count: u64,
    overflow_entry_count: u64,
}

impl LossLog {
    pub fn add_loss(&mut self, mut loss: Loss) {
        self.refused_event_count = self.refused_event_count.saturating_add(loss.event_count);
        if self.pending.len() >= MAX_NAMED_SOURCE_COUNT
            && self.pending.iter().all(|pending| pending.source != loss.source)
        {
            loss.source = FURTHER_SOURCES_NAME.into();
        }
        let Some(pending) = self.pending.iter_mut().find(|pending| pending.source == loss.source) else {
            return self.pending.push(loss);
        };
        pending.contradicted_watermark = pending.contradicted_watermark.or(loss.contradicted_watermark);
        pending.includes_downtime |= loss.includes_downtime;
        pending.event_count = pending.event_count.saturating_add(loss.event_count);
        (pending.start_time, pending.end_time) =
            (pending.start_time.min(loss.start_time), pending.end_time.max(loss.end_time));
    }

    pub fn has_pending_loss(&self) -> bool {
        !self.pending.is_empty()
    }

    /// Returns the time before which no further entry can be dated.
    pub fn get_pending_end_time(&self) -> u64 {
        self.pending.iter().map(|loss| loss.end_time).max().unwrap_or(0)
    }

    /// Whether a pending loss began before `time`, outside the declared times.
    pub fn has_undeclared_loss_before(&self, time: u64) -> bool {
        self.pending.iter().any(|loss| loss.start_time < time.cast_signed() && !self.is_declared(loss.start_time, time))
    }

    pub fn take_pending_losses(&mut self) -> Vec<Loss> {
        std::mem::take(&mut self.pending)
    }

    /// Whether overflow entries already make the monotonic times from `earliest` to `latest` incomplete.
    pub fn is_declared(&self, earliest: i64, latest: u64) -> bool {
        let times = self.declared_times.as_ref().zip(u64::try_from(earliest).ok());
        times.is_some_and(|(times, earliest)| times.contains(&earliest) && times.contains(&latest))
    }

    /// Notes an overflow entry that makes `times` incomplete.
    pub fn add_declaration(&mut self, times: RangeInclusive<u64>) {
        let adjacent_times = self.declared_times.take().filter(|declared| declared.contains(times.start()));
        self.declared_times = Some(*adjacent_times.as_ref().unwrap_or(&times).start()..=*times.end());
        self.overflow_entry_count += 1;
    }

    pub fn set_named_start_time(&mut self, start_time: Option<i64>) {
        self.named_start_time = start_time;
        self.has_named_start |= start_time.is_some();
    }

    /// Returns whether a reader would bound a late event by an earlier loss. The caller must then declare an unnamed one.
    pub fn take_named_start(&mut self) -> bool {
        std::mem::take(&mut self.has_named_start)
    }

    /// Whether the interval of a late event that is appended now would reach back to `earliest`.
    pub fn can_date_late_event(&self, earliest: i64) -> bool {
        self.named_start_time.is_some_and(|start_time| start_time <= earliest)
    }

    pub fn get_refused_event_count(&self) -> u64 {
        self.refused_event_count
    }

    pub fn get_overflow_entry_count(&self) -> u64 {
        self.overflow_entry_count
    }
}
