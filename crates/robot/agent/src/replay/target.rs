//! The source `replay`, in a robot of this process or in a running agent.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use cbb_client::{ClientError, Event, EventTime, Omissions, Registration, Robot, Source, SourceRole};
use cbb_format::SourceTimeBasis;
use tokio::time::{Instant, sleep};

use crate::connection_sources::describe_source;
use crate::{AgentError, DEFAULT_RESPONSE_TIMEOUT, Recorder};

const SOURCE_NAME: &str = "replay";
const POLL_INTERVAL: Duration = Duration::from_millis(10);

enum Backend {
    Embedded { robot: Robot, source: Source },
    Agent { recorder: Box<Recorder>, stall_timeout: Duration, is_stalled: AtomicBool },
}

/// Records the events of a replay. Each event has the time of its call.
pub struct ReplayTarget(Backend);

impl ReplayTarget {
    /// Registers the source in `robot`.
    pub fn register(robot: &Robot) -> Self {
        let description = describe_source(SOURCE_NAME, "embedded", SourceTimeBasis::Call);
        let registration = Registration { description, role: SourceRole::Producer, session: None };
        let source = robot.register_source(registration, robot.get_monotonic_time()).expect("the description is valid");
        source.follow_input();
        Self(Backend::Embedded { robot: robot.clone(), source })
    }

    /// Registers the source in the agent at `socket_path`. The replay waits at most `stall_timeout` for that agent.
    pub fn connect(socket_path: &Path, stall_timeout: Duration) -> Result<Self, AgentError> {
        let recorder = Box::new(Recorder::connect(socket_path, Some(SOURCE_NAME), DEFAULT_RESPONSE_TIMEOUT)?);
        Ok(Self(Backend::Agent { recorder, stall_timeout, is_stalled: false.into() }))
    }

    pub(super) fn record_event(&self, event: &Event<'_>, omissions: &mut Omissions) -> Result<(), AgentError> {
        match &self.0 {
            Backend::Embedded { source, .. } => Ok(source.record(event, EventTime::Now, omissions).map(drop)?),
            Backend::Agent { recorder, .. } => recorder.record_with_omissions(event, omissions).map(drop),
        }
    }

    /// Declares an unknown number of messages as lost since `age` ago.
    pub fn report_loss(&self, age: Duration) {
        let start_time = Recorder::read_clock().saturating_sub(age.as_nanos() as u64);
        match &self.0 {
            Backend::Embedded { source, .. } => source.report_loss(0, start_time.cast_signed()),
            Backend::Agent { recorder, .. } => {
                recorder.report_loss(0, start_time).expect("the replay does not fork");
            }
        }
    }

    /// Waits until the spool has space for `payload_bytes`. An agent is waited for only if the replay `is_unpaced`,
    /// because the library's buffer bridges a stall of a paced one. A stall is waited for only once.
    pub(super) async fn wait_for_capacity(&self, payload_bytes: usize, is_unpaced: bool) -> Result<(), ClientError> {
        match &self.0 {
            Backend::Embedded { robot, .. } => return wait_for_spool(robot, payload_bytes).await,
            Backend::Agent { recorder, stall_timeout, is_stalled } if is_unpaced => {
                let start = Instant::now();
                while !recorder.is_idle() && !is_stalled.load(Ordering::Relaxed) && start.elapsed() < *stall_timeout {
                    sleep(POLL_INTERVAL).await;
                }
                is_stalled.store(!recorder.is_idle(), Ordering::Relaxed);
            }
            Backend::Agent { .. } => {}
        }
        Ok(())
    }

    /// Ends the source. Returns `false` if an agent has not made every event durable within its `stall_timeout`, and
    /// the number of events that the agent has refused after their calls had succeeded.
    pub fn close(self) -> Result<(bool, u64), AgentError> {
        match self.0 {
            Backend::Embedded { source, .. } => source.close(),
            Backend::Agent { recorder, stall_timeout, .. } => {
                return Ok((recorder.drain_and_close(stall_timeout)?, recorder.get_late_refusal_count()));
            }
        }
        Ok((true, 0))
    }
}

async fn wait_for_spool(robot: &Robot, payload_bytes: usize) -> Result<(), ClientError> {
    if robot.is_write_buffer_congested() {
        robot.flush().await?;
    }
    while robot.get_free_spool_bytes() < payload_bytes as u64 + (64 << 10) {
        let status = robot.get_status();
        if !status.is_connected || status.unsaved_entry_count == 0 {
            break;
        }
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
