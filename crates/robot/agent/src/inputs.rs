//! Connections that relay events, such as the ROS 2 node's. Those events continue without them.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use cbb_client::{LostInput, Robot};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::stream::InputStream;

pub(crate) const MAX_INPUT_COUNT: usize = 1024;

#[derive(Default)]
struct InputStatus {
    connection_count: usize,
    /// The monotonic time of the last request of the connections that have ended.
    end_time: Option<u64>,
    /// Set if the last connection ended without closing the input.
    failure: Option<LostInput>,
}

/// The inputs that have been opened, by name.
#[derive(Clone, Default)]
pub(crate) struct InputTable(Arc<Mutex<HashMap<String, InputStatus>>>);

/// An input with a connection. Dropping it without [`OpenInput::close`] is a failure.
pub(crate) struct OpenInput {
    name: String,
    robot: Robot,
    inputs: InputTable,
    /// The monotonic time of the last request, which is the last evidence that the relay was running.
    pub request_time: u64,
    is_closed: bool,
}

impl InputTable {
    pub(crate) fn open_input(&self, name: String, robot: &Robot, request_time: u64) -> OpenInput {
        let mut inputs = self.0.lock();
        let status = inputs.entry(name.clone()).or_default();
        if let Some(end_time) = status.end_time.take() {
            robot.report_loss_since(end_time);
        }
        (status.connection_count, status.failure) = (status.connection_count + 1, None);
        OpenInput { name, robot: robot.clone(), inputs: self.clone(), request_time, is_closed: false }
    }
}

impl OpenInput {
    pub(crate) fn close(mut self) {
        self.is_closed = true;
    }
}

impl Drop for OpenInput {
    fn drop(&mut self) {
        let mut inputs = self.inputs.0.lock();
        if !self.is_closed {
            self.robot.report_loss_since(self.request_time);
        }
        let status = inputs.get_mut(&self.name).expect("an input with a connection stays in the table");
        status.connection_count -= 1;
        if status.connection_count > 0 {
            return;
        }
        if inputs.len() > MAX_INPUT_COUNT {
            // Past the limit, one entry that no input reopens stands for all further failures.
            inputs.remove(&std::mem::replace(&mut self.name, "\0".into()));
        }
        let status = inputs.entry(std::mem::take(&mut self.name)).or_default();
        status.end_time = Some(self.request_time);
        if !self.is_closed {
            status.failure = Some(self.robot.report_lost_input());
        }
    }
}

/// Makes the robot incomplete while a relay that is still connected sends no request, as when it hangs.
pub(crate) struct InputWatchdog {
    /// The monotonic time of the last request. Its task ends with it.
    request_time: watch::Sender<u64>,
}

impl InputWatchdog {
    pub(crate) fn start(robot: Robot, stream: Arc<InputStream>, timeout: Duration, request_time: u64) -> Self {
        let (request_time, mut requests) = watch::channel(request_time);
        tokio::spawn(async move {
            loop {
                match tokio::time::timeout(timeout, requests.changed()).await {
                    Ok(Ok(())) => {}
                    Ok(Err(_)) => return,
                    // The agent itself has stalled. It dates or declares the waiting requests.
                    Err(_) if stream.find_loss_start().is_some() => {}
                    Err(_) if !matches!(requests.has_changed(), Ok(false)) => {}
                    Err(_) => {
                        tracing::warn!(?timeout, "an input has sent no request within its timeout");
                        robot.report_loss_since(*requests.borrow());
                        let _failure = robot.report_lost_input();
                        let _ = requests.changed().await;
                    }
                }
            }
        });
        Self { request_time }
    }

    pub(crate) fn add_request(&self, time: u64) {
        self.request_time.send_replace(time);
    }
}
