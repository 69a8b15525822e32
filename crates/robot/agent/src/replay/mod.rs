//! Records the messages of MCAP files as live events.

mod channel;
mod directory;
mod files;
mod reader;
mod records;
mod ros;
mod target;

use std::collections::HashMap;
use std::io::{self, Read};
use std::sync::Arc;
use std::time::Duration;

use cbb_client::{ClientError, Event, Omissions};
use cbb_format::ChannelSchema;
use cbb_platform::{Clock, SystemClock};
use tokio::time::Instant;

pub use channel::Channel;
pub use directory::list_recording_files;
pub use files::RecordingFile;
pub use reader::{Message, MessageReader, Verification};
pub use records::McapDamage;
pub use target::ReplayTarget;

use crate::AgentError;

/// A failure that ends a replay. The messages before it are recorded.
#[derive(Debug, thiserror::Error)]
pub enum ReplayError {
    /// The file cannot be read.
    #[error("cannot read the recording: {0}")]
    Read(#[from] io::Error),
    /// The file is not MCAP, or is damaged.
    #[error("invalid MCAP file: {0}")]
    Format(#[from] McapDamage),
    /// The files of a rosbag2 directory cannot be determined, or some are missing.
    #[error("invalid rosbag2 directory: {0}")]
    Directory(String),
    /// The input is a recording of another kind. The text names it, and its conversion.
    #[error("{0}")]
    Unsupported(String),
    /// The spool cannot be written.
    #[error(transparent)]
    Client(#[from] ClientError),
}

/// How messages become events.
pub struct ReplayOptions {
    /// A multiple of the recorded rate, or 0 for no delay.
    pub speed: f64,
    /// A longer pause between two log times is shortened to this.
    pub max_pause: Duration,
    /// The topic whose messages have the robot's pose in the site's frame.
    pub pose_topic: Option<String>,
}

/// The totals of a replay.
#[derive(Debug, Default)]
pub struct ReplayTotals {
    /// The messages that were recorded whole.
    pub recorded_count: u64,
    /// The messages that were refused wholly or in part; each was logged and makes its span incomplete.
    pub refused_count: u64,
    /// The messages that were recorded with a pose.
    pub pose_count: u64,
}

/// Records files one after the other, as fast as the options, the spool and the uplink allow.
pub struct Replay<'a> {
    target: &'a ReplayTarget,
    options: ReplayOptions,
    /// Current also after an error or a cancellation.
    pub totals: ReplayTotals,
    channels_in_force: HashMap<String, Arc<Channel>>,
    /// The latest log time, and when its message is due.
    schedule: Option<(u64, Instant)>,
}

impl<'a> Replay<'a> {
    /// Creates a replay into `target`.
    pub fn new(target: &'a ReplayTarget, options: ReplayOptions) -> Self {
        Self { target, options, totals: ReplayTotals::default(), channels_in_force: HashMap::new(), schedule: None }
    }

    /// Records the messages of `reader` that `verification` of the same file found intact.
    /// Damage, an error or a cancellation is declared as a loss.
    pub async fn replay_file(
        &mut self,
        mut reader: MessageReader<impl Read>,
        verification: Verification,
    ) -> Result<(), ReplayError> {
        /// Declares a loss from `start_time` on, or else from now on, unless it is forgotten.
        struct LossGuard<'a>(&'a ReplayTarget, Option<Instant>);
        impl Drop for LossGuard<'_> {
            fn drop(&mut self) {
                self.0.report_loss(self.1.map_or(Duration::ZERO, |time| time.elapsed()));
            }
        }
        // Messages can be missing between the intact ones of a file whose damage has no known offset.
        let is_unlocated = matches!(verification.damage, Some(McapDamage::Unlocated(_)));
        let guard = LossGuard(self.target, is_unlocated.then(Instant::now));
        for _ in 0..verification.intact_count {
            let message = reader.read_message()?.ok_or(McapDamage::Truncated)?;
            self.wait_until_due(message.times.log_time).await;
            self.target.wait_for_capacity(message.payload.len(), self.options.speed == 0.0).await?;
            let index = self.totals.recorded_count + self.totals.refused_count;
            tracing::debug!(index, wall_time_ns = SystemClock.get_wall_time(), "recording a message");
            let mut omissions = Omissions::default();
            let result = self.record_message(&message, &mut omissions);
            omissions.check("message", result);
            if omissions.is_empty() {
                self.totals.recorded_count += 1;
            } else {
                tracing::error!(index, topic = ?message.channel.topic, %omissions, "cannot record a whole message");
                self.totals.refused_count += 1;
            }
            tokio::task::coop::consume_budget().await;
        }
        if let Some(damage) = verification.damage {
            return Err(damage.into());
        }
        std::mem::forget(guard);
        Ok(())
    }

    async fn wait_until_due(&mut self, log_time: u64) {
        let ReplayOptions { speed, max_pause, .. } = self.options;
        if speed == 0.0 {
            return;
        }
        let (latest_log_time, due_time) = self.schedule.get_or_insert((log_time, Instant::now()));
        let distance = Duration::from_nanos(log_time.abs_diff(*latest_log_time));
        if log_time > *latest_log_time {
            if distance > max_pause {
                tracing::warn!(log_time, pause = ?distance, ?max_pause, "shortening a pause of the recording");
            }
            *due_time += Duration::from_nanos((distance.min(max_pause).as_nanos() as f64 / speed) as u64);
        }
        // A small step back is a message out of order. A large one is a clock that was set.
        if log_time > *latest_log_time || distance > max_pause {
            *latest_log_time = log_time;
        }
        if *due_time > Instant::now() {
            tokio::time::sleep_until(*due_time).await;
        }
    }

    fn record_message(&mut self, message: &Message, omissions: &mut Omissions) -> Result<(), AgentError> {
        let Message { channel, payload, times } = message;
        let is_in_force = |current: &Arc<Channel>| Arc::ptr_eq(current, channel) || current == channel;
        if !self.channels_in_force.get(&channel.topic).is_some_and(is_in_force) {
            let (event_type, payload) = (&ChannelSchema::get_entry_type(&channel.topic), &channel.schema.encode());
            let event = Event { event_type, payload, retained: true, ..Event::default() };
            self.target.record_event(&event, &mut Omissions::default())?;
            self.channels_in_force.insert(channel.topic.clone(), channel.clone());
        }
        let has_pose = self.options.pose_topic.as_ref().is_some_and(|topic| *topic == channel.topic);
        let pose = has_pose.then(|| omissions.check("pose", ros::decode_pose(&channel.schema, payload))).flatten();
        let publisher = channel.is_latched.then(|| ros::identify_publisher(channel, payload));
        let source = format!("{}{times}", publisher.as_deref().unwrap_or_default());
        let (event_type, retained) = (&channel.topic, channel.is_latched);
        let event = Event { event_type, payload, pose, source: Some(&source), retained, ..Event::default() };
        self.target.record_event(&event, omissions)?;
        self.totals.pose_count += u64::from(pose.is_some());
        Ok(())
    }
}
