//! Connections that relay events, such as the ROS 2 node's. Those events continue without them.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use cbb_client::{LostInput, Robot};
use parking_lot::Mutex;

const MAX_CLOSED_INPUT_COUNT: usize = 1024;

/// When an input ended, and its failure unless it was closed.
type InputEnd = (Instant, Option<LostInput>);

/// The inputs without a connection, by name.
#[derive(Clone, Default)]
pub(crate) struct ClosedInputs(Arc<Mutex<HashMap<String, InputEnd>>>);

/// An input with a connection. Dropping it without [`OpenInput::close`] is a failure.
pub(crate) struct OpenInput {
    name: String,
    robot: Robot,
    closed_inputs: ClosedInputs,
    is_closed: bool,
}

impl ClosedInputs {
    pub(crate) fn open_input(&self, name: String, robot: &Robot) -> OpenInput {
        if let Some((end_time, _failure)) = self.0.lock().remove(&name) {
            robot.report_dropped_events(0, end_time.elapsed());
        }
        OpenInput { name, robot: robot.clone(), closed_inputs: self.clone(), is_closed: false }
    }
}

impl OpenInput {
    pub(crate) fn close(mut self) {
        self.is_closed = true;
    }
}

impl Drop for OpenInput {
    fn drop(&mut self) {
        let mut inputs = self.closed_inputs.0.lock();
        // Past the limit, one entry that no input reopens stands for all further failures.
        let name = if inputs.len() < MAX_CLOSED_INPUT_COUNT { std::mem::take(&mut self.name) } else { "\0".into() };
        let (_, failure) = inputs.entry(name).or_insert((Instant::now(), None));
        if !self.is_closed {
            *failure = Some(self.robot.report_lost_input());
        }
    }
}
