//! Appends what the sources state: their list, their losses, and the minimum of their watermarks.
//!
//! A watermark follows each declaration that it depends on. A crash that loses a declaration therefore also loses
//! the entry that would cover its span.

use std::time::Duration;

use cbb_format::system::SystemEvent;
use cbb_format::{LossOrigin, SourceDescription, SourceList, Watermark};

use super::ChainWriter;
use super::losses::{Loss, MAX_NAMED_SOURCE_COUNT};
use super::schemas::SchemaTable;
use crate::locators::LocationField;
use crate::source_file::SourceState;
use crate::source_list::FURTHER_SOURCES_NAME;
use crate::source_table::{Restart, SourceId, SourceTable};
use crate::{CLOCK_START_TIME, Event, MAX_EVENT_DELAY};

/// Returns `name` as a declaration can state it.
pub(super) fn format_loss_name(name: &str) -> String {
    let mut source = name[..name.floor_char_boundary(SourceDescription::MAX_NAME_BYTES)].to_owned();
    if LossOrigin::parse(&source).contradicted_watermark.is_some() {
        // A name such as `a behind_watermark=5` must not read as a contradicted watermark.
        source.push('_');
    }
    source
}

impl ChainWriter {
    /// Continues `state`, and appends the source list, which promises that this boot has watermarks.
    pub fn start_sources(&mut self, mut state: SourceState, has_same_clock: bool, required_names: Vec<String>) {
        let restart = match (has_same_clock, self.boot.follows_shutdown) {
            (true, true) => Restart::Clean,
            (true, false) => Restart::Unclean,
            (false, _) => Restart::Reboot,
        };
        if !self.boot.follows_shutdown {
            // The earlier location excludes the robot from no area.
            state.table.locators = Default::default();
            state.retained_keys.clear();
        }
        self.confirmations.has_stored_keys = !state.retained_keys.is_empty();
        self.confirmations.keys = state.retained_keys;
        let (input_start_time, previous_watermark) = (self.input.get_start_time(), self.input.get_previous_watermark());
        let (start_time, watermark) = (self.head.monotonic_time, previous_watermark.unwrap_or(0));
        self.sources =
            SourceTable::restore(state.table, restart, required_names, watermark, input_start_time, start_time);
        // Boot 0 only creates the chain, so it has no location.
        if self.boot.number <= 1 {
            self.sources.remove_unknown_locators();
        }
        if restart == Restart::Unclean {
            self.sources.add_lost_span(previous_watermark.unwrap_or(input_start_time), start_time);
        }
        self.schemas = SchemaTable::restore(state.schema_types, self.boot.follows_shutdown);
        self.sources.set_signed_watermark(watermark);
        self.watermark_schedule.start_boot(start_time);
        let list = self.sources.take_changed_list().unwrap_or_default();
        self.append_source_list(list);
        self.collect_source_losses();
    }

    fn append_source_list(&mut self, list: SourceList) {
        let payload = &list.encode();
        self.append_marker(&Event { event_type: SourceList::TYPE, payload, ..Event::default() });
        self.source_list = Some(list);
    }

    pub(super) fn append_changed_source_list(&mut self) {
        if let Some(list) = self.sources.take_changed_list()
            && self.source_list.as_ref().is_some_and(|current| *current != list)
        {
            self.append_source_list(list);
        }
    }

    /// Calls `update` with the source table and the present monotonic time.
    pub fn update_sources<T>(&mut self, update: impl FnOnce(&mut SourceTable, u64) -> T) -> T {
        let result = update(&mut self.sources, self.clock.get_monotonic_time());
        self.collect_source_losses();
        result
    }

    fn collect_source_losses(&mut self) {
        let now = self.clock.get_monotonic_time();
        for loss in self.sources.take_losses() {
            if let Some(latest_event_time) = loss.latest_event_time {
                self.location.add_loss(loss.start_time.min(latest_event_time), latest_event_time);
                self.schemas.add_loss();
            }
            // A watermark can be older than the signed one, if its source registered with a long `max_age_ms`.
            let start_time = if loss.can_precede_watermark {
                loss.start_time
            } else {
                loss.start_time.max(self.sources.get_signed_watermark())
            };
            let mut pending = self.create_loss(None, 0, start_time.min(now).cast_signed(), now);
            (pending.source, pending.includes_downtime) = (loss.name.into(), loss.includes_downtime);
            self.losses.add_loss(pending);
        }
    }

    /// Counts `event_count` unknown events of the source as lost from `start_time` to `end_time`, or else to the present.
    /// Any of them can have named another zone or schema. An `event_count` of 0 is an unknown number.
    pub fn report_loss(&mut self, source_id: SourceId, event_count: u64, start_time: i64, end_time: Option<u64>) {
        let now = self.clock.get_monotonic_time();
        self.location.add_loss(start_time.max(0).cast_unsigned(), now);
        self.schemas.add_loss();
        self.add_loss(Some(source_id), event_count, start_time, end_time.unwrap_or(now));
    }

    /// Like [`ChainWriter::report_loss`], for a loss that the declaration attributes to `name`.
    pub fn report_named_loss(&mut self, source_id: SourceId, name: &str, event_count: u64, start_time: i64) {
        if !self.boot.is_shut_down {
            let now = self.clock.get_monotonic_time();
            self.location.add_loss(start_time.max(0).cast_unsigned(), now);
            self.schemas.add_loss();
            let loss = self.create_loss(Some(source_id), event_count, start_time.min(now.cast_signed()), now);
            self.losses.add_loss(Loss { source: format_loss_name(name).into(), ..loss });
        }
    }

    /// Counts a loss of `source_id`, or of the robot itself, for the next `cbb.overflow` entry. The events happened from
    /// `start_time` to `end_time`.
    pub(super) fn add_loss(&mut self, source_id: Option<SourceId>, event_count: u64, start_time: i64, end_time: u64) {
        if !self.boot.is_shut_down {
            let now = self.clock.get_monotonic_time();
            let start_time = if self.is_in_ended_loss(start_time, end_time) { now.cast_signed() } else { start_time };
            let loss = self.create_loss(source_id, event_count, start_time.min(now.cast_signed()), now);
            self.losses.add_loss(loss);
        }
    }

    /// Whether the chain is already incomplete at the monotonic times from `earliest` to `latest`.
    pub(super) fn is_incomplete(&self, earliest: i64, latest: u64) -> bool {
        self.losses.is_declared(earliest, latest) || self.sources.get_lost_spans().contains_times(earliest, latest)
    }

    /// Whether the times from `earliest` to `latest` are incomplete, and a later time is covered. Every declaration
    /// runs until its entry, so one of those times would withdraw that coverage. For example, a library wakes at
    /// second 60 with an event of second 10, and was declared lost from second 9 to 15.
    pub(super) fn is_in_ended_loss(&self, earliest: i64, latest: u64) -> bool {
        let watermark = self.sources.get_signed_watermark();
        latest < watermark && self.is_incomplete(earliest, latest) && !self.is_incomplete(earliest, watermark)
    }

    /// Appends the entries that declare `loss`. With `must_state_start`, a `cbb.loss` entry is among them even if the
    /// loss began after the head.
    pub(super) fn append_declaration(&mut self, loss: &Loss, must_state_start: bool) {
        let origin =
            LossOrigin { source: &loss.source, contradicted_watermark: loss.contradicted_watermark }.to_string();
        let first_monotonic_time = loss.start_time.max(0).cast_unsigned();
        // The span of a `cbb.loss` entry starts at the stated time, and that of an overflow entry at the head.
        let span_start_time =
            if must_state_start { first_monotonic_time } else { first_monotonic_time.min(self.head.monotonic_time) };
        let watermark = self.sources.get_signed_watermark();
        let is_retraction = span_start_time < watermark && !self.losses.is_declared(loss.start_time, watermark);
        let boot_count = self.anchors.count_reachable_boots(first_monotonic_time);
        // The time 0 stands for any earlier time, and `boot_count` stops the span at the last entry of the earlier clock.
        let is_since_shutdown = loss.includes_downtime && first_monotonic_time == CLOCK_START_TIME;
        let first_monotonic_time = if is_since_shutdown { 0 } else { first_monotonic_time };
        if must_state_start || loss.start_time < self.head.monotonic_time.cast_signed() {
            // Nodes of earlier releases ignore a negative time, so it has an entry of its own.
            let negative_start = (loss.start_time < 0).then_some((loss.start_time, 0));
            for (start_time, boot_count) in
                [(first_monotonic_time.cast_signed(), boot_count)].into_iter().chain(negative_start)
            {
                let max_age_ns = self.clock.get_monotonic_time().cast_signed().abs_diff(start_time);
                let entry =
                    SystemEvent::Loss { first_monotonic_time: start_time.cast_unsigned(), max_age_ns, boot_count };
                // If the entry ends its segment, that resets the start.
                self.losses.set_named_start_time(Some(start_time).filter(|_| !loss.source.is_empty()));
                self.append_named_system_event(&entry, &origin);
            }
        }
        let (refused_count, last_monotonic_time) = (loss.event_count, loss.end_time);
        let entry = SystemEvent::Overflow { refused_count, first_monotonic_time, last_monotonic_time };
        self.append_named_system_event(&entry, &origin);
        // No pose is trusted across that entry.
        self.sources.set_locator(LocationField::Pose, None);
        self.losses.add_declaration(span_start_time..=self.head.monotonic_time);
        if is_retraction {
            self.segments.mark_retraction(self.next_sequence);
        }
    }

    /// Returns the time since the sources were last polled for a watermark. It is `None` in a boot without watermarks.
    pub fn get_watermark_age(&self) -> Option<Duration> {
        self.has_watermarks().then(|| self.watermark_schedule.get_poll_age(self.clock.get_monotonic_time()))
    }

    fn has_watermarks(&self) -> bool {
        self.source_list.is_some()
    }

    /// Records a watermark among the events of an active robot, if one is due.
    pub fn record_due_watermark(&mut self, spool_bytes: u64) {
        let interval = self.watermark_schedule.take_interval();
        if self.get_watermark_age().is_some_and(|age| age >= interval) {
            self.record_watermark(spool_bytes);
        }
    }

    /// Records the entry that an idle robot seals: a watermark, or a heartbeat if the sources allow none.
    pub fn record_idle_entry(&mut self, spool_bytes: u64) {
        let has_watermark = self.has_watermarks() && self.record_watermark(spool_bytes);
        self.watermark_schedule.record_idle_entry();
        // Without an entry, waiting input can be dated back.
        if !has_watermark && !self.input.has_waiting_input() {
            // A full spool refuses heartbeats, and the overflow entry will account for that span.
            let _ = self.record_system_event(&SystemEvent::Heartbeat, spool_bytes);
        }
    }

    /// Returns whether a watermark was appended.
    fn record_watermark(&mut self, spool_bytes: u64) -> bool {
        if self.boot.is_shut_down {
            return false;
        }
        let watermark = self.poll_sources(MAX_EVENT_DELAY);
        self.check_space(Event::default().estimate_stored_bytes(), false, spool_bytes).is_ok()
            && self.append_watermark(watermark)
    }

    /// Returns the watermark, if the callers that are no source record no event above `max_age`.
    fn poll_sources(&mut self, max_age: Duration) -> u64 {
        let poll_time = self.clock.get_monotonic_time();
        self.watermark_schedule.record_poll(poll_time);
        let input_time = self.input.get_executed_time(poll_time);
        let watermark = self.update_sources(|sources, now| sources.poll_watermark(input_time, now));
        watermark.min(input_time.saturating_sub(max_age.as_nanos() as u64))
    }

    /// Appends the last watermark of the boot, which only the sources hold back.
    pub(super) fn append_final_watermark(&mut self) {
        if self.has_watermarks() {
            let watermark = self.poll_sources(Duration::ZERO);
            self.append_watermark(watermark);
        }
    }

    /// Returns whether `watermark` states any progress, and so was appended.
    fn append_watermark(&mut self, watermark: u64) -> bool {
        if watermark <= self.sources.get_signed_watermark() || !self.watermark_schedule.allows_watermark(watermark) {
            return false;
        }
        // The entry has the earliest possible time, so that it keeps no later event from being dated back.
        let entry_time = watermark.max(self.head.monotonic_time).max(self.losses.get_pending_end_time());
        let Some(entry) = Watermark::new(watermark, entry_time) else {
            return false;
        };
        self.entry_time = Some(entry_time);
        self.append_deferred_entries();
        self.end_outlived_location(None);
        for (event_type, source) in self.confirmations.take_due_confirmations(self.clock.get_monotonic_time()) {
            self.append_event(&Event {
                event_type: &event_type,
                source: Some(&source),
                retained: true,
                ..Event::default()
            });
        }
        self.append_system_event(&SystemEvent::Watermark(entry));
        self.entry_time = None;
        self.sources.set_signed_watermark(watermark);
        true
    }

    /// Whether a loss that is not in the chain yet contradicts the signed watermark.
    pub fn has_pending_retraction(&self) -> bool {
        self.losses.has_undeclared_loss_before(self.sources.get_signed_watermark())
    }

    /// Whether a crash can still lose the declaration of such a loss, which would leave its span covered.
    pub fn has_unsynced_retraction(&self) -> bool {
        self.has_pending_retraction() || self.segments.has_unsynced_retraction()
    }

    pub fn set_schema_program(&mut self, source_id: SourceId, program: &str) {
        self.schemas.set_program(source_id, program);
    }

    pub fn forget_schemas(&mut self, source_id: SourceId) {
        self.schemas.forget_source(source_id);
    }

    /// Returns a number that grows with each change which the next run must know.
    pub fn get_source_revision(&self) -> u64 {
        self.sources.get_revision() + self.schemas.get_revision() + u64::from(self.confirmations.has_stored_keys)
    }

    /// Returns what the next run must know.
    pub fn get_source_state(&self) -> SourceState {
        let retained_keys =
            if self.losses.has_pending_loss() { Default::default() } else { self.confirmations.keys.clone() };
        SourceState { table: self.sources.to_stored(), schema_types: self.schemas.to_stored(), retained_keys }
    }

    pub fn list_lost_sources(&self) -> Vec<String> {
        let mut names = self.sources.iter_lost_names();
        let mut listed_names = Vec::from_iter(names.by_ref().take(MAX_NAMED_SOURCE_COUNT).map(String::from));
        listed_names.extend(names.next().map(|_| FURTHER_SOURCES_NAME.into()));
        listed_names
    }
}
