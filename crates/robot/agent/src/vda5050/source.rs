//! The bridge as a registered source of its robot.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use cbb_client::{
    Event, EventTime, InputQueue, MAX_SOURCE_LAG_MS, OfflineRobot, Omissions, Registration, Robot, Source, SourceRole,
};
use cbb_format::{SourceDescription, SourceTimeBasis, Token};
use cbb_platform::{Clock, Platform, SystemClock};

use super::mapper::SOURCE_NAME;
use super::timestamp::compute_max_transit;
use super::{EventSink, read_clock};
use crate::AgentError;
use crate::connection_sources::describe_source;

/// The standard sets no interval for these topics, so only a later `headerId` reveals a lost message.
const SPORADIC_TOPICS: [&str; 7] =
    ["connection", "factsheet", "instantActions", "order", "responses", "visualization", "zoneSet"];
/// The most that the uncertainty of true time adds to a message's age. A long outage of the cluster must not make
/// every message late.
const MAX_CLOCK_MARGIN_NS: i64 = 50_000_000;

/// When the bridge last stated its watermark. The chain signs no later one, also before and after the registration.
#[derive(Default)]
struct PollTime(AtomicU64);

impl InputQueue for PollTime {
    fn is_empty(&self) -> bool {
        true
    }

    fn get_executed_time(&self) -> u64 {
        self.0.load(Ordering::Acquire)
    }
}

/// Dropping the source declares the span from its watermark as lost.
pub(super) struct BridgeSource {
    robot: Robot,
    source: Source,
    poll_time: Arc<PollTime>,
}

impl BridgeSource {
    /// Starts the robot in `robot_directory`, and registers a source that has no event before `start_time`.
    pub fn open(
        robot_directory: &Path,
        start_time: i64,
        max_clock_error: Option<Duration>,
    ) -> Result<(Self, Robot), AgentError> {
        let poll_time = Arc::<PollTime>::default();
        let robot = OfflineRobot::open_for_remote_source(Platform::system(), robot_directory)?;
        let robot = robot.without_socket().with_input_queue(poll_time.clone()).with_writer_thread().start(Arc::new(()));
        let defaults = describe_source(SOURCE_NAME, SOURCE_NAME, SourceTimeBasis::Receipt);
        let description = SourceDescription {
            // The mapper applies the shorter timeout of each vehicle.
            timeout_ms: MAX_SOURCE_LAG_MS - defaults.max_age_ms,
            max_transit_ms: max_clock_error.and_then(|lag| compute_max_transit(lag).as_millis().try_into().ok()),
            sporadic_topics: SPORADIC_TOPICS.map(String::from).into(),
            ..defaults
        };
        // The next run need not expect a relay, because the span until that run is an unclean restart.
        let registration = Registration { description, role: SourceRole::Producer, session: None };
        let source = robot.register_source(registration, start_time.cast_unsigned())?;
        Ok((Self { robot: robot.clone(), source, poll_time }, robot))
    }

    /// States that each message from before `watermark` is recorded or declared lost.
    pub fn advance_watermark(&self, watermark: i64) {
        self.source.advance_watermark(watermark.max(0).cast_unsigned());
        self.poll_time.0.store(read_clock().cast_unsigned(), Ordering::Release);
    }

    /// Returns true time less monotonic time: by the cluster's last anchor, or else by this machine's wall clock.
    /// A result that is too high only widens an event's interval.
    pub fn estimate_clock_offset(&self) -> i64 {
        let now = read_clock();
        let true_time = self.robot.estimate_time(now.cast_unsigned()).map_or_else(
            || SystemClock.get_wall_time(),
            |time| time.latest.min(time.earliest.midpoint(time.latest).saturating_add(MAX_CLOCK_MARGIN_NS)),
        );
        true_time.saturating_sub(now)
    }
}

impl EventSink for BridgeSource {
    fn record_event(&mut self, event: &Event<'_>, time: EventTime) -> Option<Token> {
        let mut omissions = Omissions::default();
        let result = self.source.record(event, time, &mut omissions);
        match &result {
            Err(error) => tracing::error!(source = ?event.source, %error, "cannot record a message"),
            Ok(_) if omissions.is_empty() => {}
            Ok(_) => tracing::error!(source = ?event.source, %omissions, "recorded a message in part"),
        }
        Some(result.ok()?.token)
    }

    fn report_loss(&mut self, name: &str, message_count: u64, start_time: i64) {
        self.source.report_named_loss(name, message_count, start_time);
    }

    fn withdraw_transit_bound(&mut self) {
        self.source.withdraw_transit_bound();
    }
}
