//! Connections that relay events, such as the ROS 2 node's. Those events continue without them.

use std::collections::HashMap;
use std::sync::Arc;

use cbb_client::{LostInput, Robot};
use parking_lot::Mutex;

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
