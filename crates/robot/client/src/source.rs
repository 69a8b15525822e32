//! The handle of a registered source.

use std::sync::Arc;

use crate::shared::Shared;
use crate::source_table::SourceId;
use crate::{Event, EventTime, Omissions, Receipt, RecordError};

/// A source of events, from [`Robot::register_source`](crate::Robot::register_source). All times are monotonic.
///
/// The robot is covered only up to the source's watermark. Dropping the handle is a failure of the source, which
/// declares the span from that watermark as lost.
pub struct Source {
    shared: Arc<Shared>,
    id: SourceId,
    is_reopened: bool,
    has_ended: bool,
}

impl Source {
    pub(crate) fn new(shared: Arc<Shared>, id: SourceId, is_reopened: bool) -> Self {
        Self { shared, id, is_reopened, has_ended: false }
    }

    /// Whether the registration has ended a span in which a source of this name was missing.
    pub fn is_reopened(&self) -> bool {
        self.is_reopened
    }

    /// Like [`Robot::record_with_omissions`](crate::Robot::record_with_omissions), for an event of `time`.
    /// The event is decoded with the schema that this source has recorded for its type.
    pub fn record(
        &self,
        event: &Event<'_>,
        time: EventTime,
        omissions: &mut Omissions,
    ) -> Result<Receipt, RecordError> {
        self.shared.update_chain(|chain, spool_bytes| chain.record_event(event, self.id, time, omissions, spool_bytes))
    }

    /// Declares `event_count` events as lost from `start_time` until now. An `event_count` of 0 is an unknown number.
    /// `start_time` is negative before the clock's start.
    pub fn report_loss(&self, event_count: u64, start_time: i64) {
        self.shared.update_chain(|chain, _| chain.report_loss(self.id, event_count, start_time, None));
    }

    /// Like [`Source::report_loss`], for events that happened no later than `end_time`. If those times are already
    /// incomplete, the time since then stays covered.
    pub fn report_ended_loss(&self, event_count: u64, start_time: i64, end_time: u64) {
        self.shared.update_chain(|chain, _| chain.report_loss(self.id, event_count, start_time, Some(end_time)));
    }

    /// Like [`Source::report_loss`], for a relay of many senders. The missing span names the sender `name`.
    pub fn report_named_loss(&self, name: &str, event_count: u64, start_time: i64) {
        self.shared.update_chain(|chain, _| chain.report_named_loss(self.id, name, event_count, start_time));
    }

    /// Removes the `max_transit_ms` of the registration, before an event for which that bound does not hold.
    pub fn withdraw_transit_bound(&self) {
        self.shared.update_sources(|sources, _| sources.withdraw_transit_bound(self.id));
    }

    /// States that each event of the source before `time` is recorded or reported as lost.
    pub fn advance_watermark(&self, time: u64) {
        self.shared.update_sources(|sources, now| sources.advance_watermark(self.id, time, now));
    }

    /// Has the watermark follow the robot's [`InputQueue`](crate::InputQueue), or else its clock, by `max_age_ms`.
    /// [`Source::advance_watermark`] ends that.
    pub fn follow_input(&self) {
        self.shared.update_sources(|sources, now| sources.follow_input(self.id, now));
    }

    /// States whether the source can have events that the recorder has not read. With such a backlog, a silent
    /// producer stays a source.
    pub fn set_backlog(&self, has_backlog: bool) {
        self.shared.update_sources(|sources, _| sources.set_backlog(self.id, has_backlog));
    }

    /// For a source that cannot repeat its schemas after a restart of the recorder: keeps those that a source with
    /// the same `program` has declared in an earlier run.
    pub fn inherit_schemas(&self, program: &str) {
        self.shared.recording.lock().chain.set_schema_program(self.id, program);
    }

    /// Replaces the `timeout_ms` of the registration.
    pub fn set_timeout(&self, timeout_ms: u64) {
        self.shared.update_sources(|sources, _| sources.set_timeout(self.id, timeout_ms));
    }

    /// Ends the source on purpose, after its last event.
    pub fn close(self) {
        self.end_source(true);
    }

    /// Ends a producer that has delivered all its events, and whose connection has ended without an announcement.
    pub fn disconnect(self) {
        self.end_source(false);
    }

    fn end_source(mut self, is_announced: bool) {
        self.shared.update_sources(|sources, now| sources.close_source(self.id, is_announced, now));
        self.has_ended = true;
    }

    /// Ends a relay on purpose, and keeps expecting it. If a shutdown follows, the time until the reboot is covered.
    pub fn exit(self) {
        self.shared.update_sources(|sources, now| sources.announce_exit(self.id, now));
    }

    /// Ends the source's connection because the recorder stops. The next run declares the span from the source's
    /// watermark as lost, unless the source resumes its session.
    pub fn suspend(mut self) {
        self.shared.update_sources(|sources, now| sources.suspend_source(self.id, now));
        self.has_ended = true;
    }
}

impl Drop for Source {
    fn drop(&mut self) {
        if !self.has_ended {
            self.shared.update_sources(|sources, now| sources.fail_source(self.id, now));
        }
        self.shared.recording.lock().chain.forget_schemas(self.id);
    }
}
