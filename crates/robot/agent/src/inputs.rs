//! Connections that relay events, such as the ROS 2 node's. Those events continue without them.

use std::collections::HashMap;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use cbb_client::{LostInput, Robot};
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};

use crate::input_file::InputFile;
use crate::relays::{MissingRelays, RELAY_REMOVAL_DELAY, RelayNames};
use crate::session::STOP_TIMEOUT;
use crate::stream::InputStream;

pub(crate) const MAX_INPUT_COUNT: usize = 1024;

#[derive(Default)]
struct InputStatus {
    connection_count: usize,
    /// The monotonic time of the last request of the connections that have ended.
    end_time: Option<u64>,
    /// Set if the last connection ended without closing the input.
    failure: Option<LostInput>,
    /// As in [`RelayNames`].
    relay: Option<String>,
    /// Set if the last connection closed the input.
    closed_at: Option<Instant>,
}

struct Inputs {
    /// Those that this run has opened.
    statuses: HashMap<String, InputStatus>,
    /// The monotonic end times of those that only earlier runs have opened.
    earlier_end_times: HashMap<String, u64>,
    missing_relays: MissingRelays,
}

impl Inputs {
    fn is_empty(&self) -> bool {
        self.statuses.is_empty() && self.earlier_end_times.is_empty()
    }

    /// Returns the end time of each input, or `None` if it is open. At the limit, the oldest are omitted.
    fn list_end_times(&self) -> HashMap<String, Option<u64>> {
        let mut earlier = Vec::from_iter(self.earlier_end_times.iter().map(|(name, &time)| (name.clone(), Some(time))));
        earlier.sort_by_key(|&(_, end_time)| std::cmp::Reverse(end_time));
        earlier.truncate(MAX_INPUT_COUNT);
        self.statuses.iter().map(|(name, status)| (name.clone(), status.end_time)).chain(earlier).collect()
    }

    /// Adds the input `name`, and the relay that had it before, to the relay of `first_input`.
    fn merge_relays(&mut self, name: &str, first_input: &str) {
        let get_relay = |input| self.statuses.get(input).and_then(|status| status.relay.clone());
        let (previous, relay) = (get_relay(name), get_relay(first_input).unwrap_or_else(|| first_input.into()));
        for (input, status) in &mut self.statuses {
            if input == name || (previous.is_some() && status.relay == previous) {
                status.relay = Some(relay.clone());
            }
        }
    }

    /// Returns the relays that are expected after a reboot at `time`.
    fn list_expected_relays(&self, time: Instant) -> RelayNames {
        let is_expected = |status: &InputStatus| status.closed_at.is_none_or(|it| time < it + RELAY_REMOVAL_DELAY);
        let started = self.statuses.iter().filter(|(_, status)| is_expected(status));
        let started = started.filter_map(|(name, status)| Some((name.clone(), status.relay.clone()?)));
        self.missing_relays.get_names().clone().into_iter().chain(started).collect()
    }
}

/// The inputs that a robot's agents have opened, by name.
#[derive(Clone)]
pub struct InputTable {
    inputs: Arc<Mutex<Inputs>>,
    /// Each message has the file written. Its sender is dropped after that.
    write_requests: mpsc::Sender<oneshot::Sender<()>>,
}

/// An input with a connection. Dropping it without [`OpenInput::close`] is a failure.
pub(crate) struct OpenInput {
    name: String,
    /// The first input of its connection.
    pub relay: String,
    robot: Robot,
    table: InputTable,
    /// The monotonic time of the last request, which is the last evidence that the relay was running.
    pub request_time: u64,
    /// Whether it had ended before, so that opening it declared a loss.
    pub is_reopened: bool,
    is_closed: bool,
}

impl InputTable {
    /// Continues the table in `robot_directory`, which `robot` has locked. No request waits for its writes.
    pub fn open(robot_directory: &Path, robot: &Robot) -> Self {
        let (file, (write_requests, requests)) = (InputFile::new(robot_directory), mpsc::channel());
        let (earlier_end_times, relays) = file.read_inputs(robot.get_monotonic_time());
        let missing_relays = MissingRelays::new(relays, robot);
        let inputs = Arc::new(Mutex::new(Inputs { statuses: HashMap::new(), earlier_end_times, missing_relays }));
        let table = Self { inputs: inputs.clone(), write_requests };
        std::thread::spawn(move || {
            for _request in &requests {
                let _further_requests = Vec::from_iter(requests.try_iter());
                let (end_times, relays) = {
                    let inputs = inputs.lock();
                    (inputs.list_end_times(), inputs.list_expected_relays(Instant::now()))
                };
                file.write_inputs(end_times, relays);
            }
        });
        if !table.inputs.lock().is_empty() {
            // The end time of an input that was open at a crash is this run's start, also for later runs.
            table.start_write();
        }
        table
    }

    /// Returns a future that completes once the file has the present table.
    fn start_write(&self) -> oneshot::Receiver<()> {
        let (request, completion) = oneshot::channel();
        // A panic of the writer has been printed.
        let _ = self.write_requests.send(request);
        completion
    }

    /// Waits at most [`STOP_TIMEOUT`] until the next run can read this run's inputs.
    pub async fn flush(&self) {
        if !self.inputs.lock().is_empty() {
            let _ = tokio::time::timeout(STOP_TIMEOUT, self.start_write()).await;
        }
    }

    pub(crate) fn open_input(&self, name: String, relay: String, robot: &Robot, request_time: u64) -> OpenInput {
        let mut inputs = self.inputs.lock();
        inputs.missing_relays.remove_relay(&name);
        let earlier_end_time = inputs.earlier_end_times.remove(&name);
        let status = inputs.statuses.entry(name.clone()).or_default();
        let end_time = status.end_time.take().or(earlier_end_time);
        if let Some(end_time) = end_time {
            robot.report_loss_since(end_time);
        }
        (status.connection_count, status.failure) = (status.connection_count + 1, None);
        status.closed_at = None;
        inputs.merge_relays(&name, &relay);
        self.start_write();
        OpenInput {
            name,
            relay,
            robot: robot.clone(),
            table: self.clone(),
            request_time,
            is_reopened: end_time.is_some(),
            is_closed: false,
        }
    }
}

impl OpenInput {
    pub(crate) fn close(mut self) {
        self.is_closed = true;
        let table = self.table.clone();
        drop(self);
        // The relay must not be expected after a later power cut.
        tokio::spawn(async move {
            tokio::time::sleep(RELAY_REMOVAL_DELAY).await;
            table.start_write();
        });
    }
}

impl Drop for OpenInput {
    fn drop(&mut self) {
        let inputs = &mut self.table.inputs.lock().statuses;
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
        (status.end_time, status.closed_at) = (Some(self.request_time), self.is_closed.then(Instant::now));
        if !self.is_closed {
            status.failure = Some(self.robot.report_lost_input());
        }
        self.table.start_write();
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn expects_no_relay_that_was_closed_long_before_a_reboot() {
        let now = Instant::now();
        let create_status = |(name, closed_at): (&str, _)| {
            (name.to_owned(), InputStatus { relay: Some(name.into()), closed_at, ..InputStatus::default() })
        };
        let statuses = [("open", None), ("closed", Some(now))].map(create_status).into();
        let inputs = Inputs { statuses, earlier_end_times: HashMap::new(), missing_relays: MissingRelays::default() };
        assert_eq!(inputs.list_expected_relays(now + RELAY_REMOVAL_DELAY / 2).len(), 2);
        assert_eq!(Vec::from_iter(inputs.list_expected_relays(now + RELAY_REMOVAL_DELAY).into_keys()), ["open"]);
    }
}
