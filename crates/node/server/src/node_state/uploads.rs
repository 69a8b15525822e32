//! How the uploads of connected robots progress: their backlog, their latency, and whether anything is saved.
//!
//! Progress is read from the store, which also has what other replicas coordinate, so it needs no help from the robot.

use std::collections::BTreeMap;
use std::time::Duration;

use cbb_format::RobotId;
use cbb_replica::{ConnectedRobot, Replica};
use cbb_storage::Store;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// Exceeds the time in which a node closes the connection of a robot that has left the network.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_secs(120);
/// A robot that reconnects within this time counts as connected throughout, because a stalled robot keeps reconnecting.
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_REPORT_AGE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Backlog {
    pub bytes: u64,
    pub events: u64,
}

/// What one or more nodes know of the uploads of a connected robot.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct UploadStatus {
    pub backlog: Backlog,
    connected_duration: Duration,
    /// The time since the store last changed for the robot, if it has changed during `connected_duration`.
    save_age: Option<Duration>,
    heartbeat_interval: Duration,
    /// The age of the robot's report, and the latency in it.
    reported_latency: Option<(Duration, Duration)>,
}

impl UploadStatus {
    /// Adds what another node knows. A robot has connections to several nodes, and reports to one at a time.
    pub fn merge(&mut self, other: Self) {
        *self = Self {
            backlog: self.backlog.max(other.backlog),
            connected_duration: self.connected_duration.max(other.connected_duration),
            save_age: self.save_age.into_iter().chain(other.save_age).min(),
            heartbeat_interval: self.heartbeat_interval.max(other.heartbeat_interval),
            reported_latency: self.reported_latency.into_iter().chain(other.reported_latency).min(),
        };
    }

    /// Whether not even a heartbeat has been saved for [`STALL_TIMEOUT`].
    pub fn is_stalled(&self) -> bool {
        self.save_age.unwrap_or(self.connected_duration) > STALL_TIMEOUT + self.heartbeat_interval
    }

    /// Returns the time from a seal to its acknowledgement, if the robot has reported it recently.
    pub fn get_latency(&self) -> Option<Duration> {
        self.reported_latency.filter(|(age, _)| *age < MAX_REPORT_AGE).map(|(_, latency)| latency)
    }
}

struct Progress {
    store_version: u64,
    connected_at: Instant,
    sampled_at: Instant,
    saved_at: Option<Instant>,
}

/// The progress of the robots that have been connected to this node within [`RECONNECT_TIMEOUT`].
#[derive(Default)]
pub(crate) struct ProgressTable(Mutex<BTreeMap<RobotId, Progress>>);

impl ProgressTable {
    /// Updates the table from `store`, and returns the status of each robot that is connected to `replica`.
    pub fn sample_uploads(&self, replica: &Replica, store: &Store) -> Vec<(RobotId, UploadStatus)> {
        let mut table = self.0.lock();
        let (robots, now) = (replica.get_status().connected_robots, Instant::now());
        table.retain(|_, progress| now - progress.sampled_at < RECONNECT_TIMEOUT);
        let sample_robot = |robot: ConnectedRobot| {
            let store_version = store.get_robot_version(robot.robot);
            let new_progress = Progress { store_version, connected_at: now, sampled_at: now, saved_at: None };
            let progress = table.entry(robot.robot).or_insert(new_progress);
            progress.sampled_at = now;
            if std::mem::replace(&mut progress.store_version, store_version) != store_version {
                progress.saved_at = Some(now);
            }
            let heartbeat_interval_ms = robot.report.map_or(0, |(report, _)| report.heartbeat_interval_ms);
            let status = UploadStatus {
                backlog: Backlog { bytes: robot.backlog_bytes, events: robot.backlog_entries },
                connected_duration: now - progress.connected_at,
                save_age: progress.saved_at.map(|saved_at| now - saved_at),
                heartbeat_interval: Duration::from_millis(heartbeat_interval_ms.into()),
                reported_latency: (robot.report)
                    .and_then(|(report, time)| Some((now - time, Duration::from_micros(report.latency_us?.into())))),
            };
            (robot.robot, status)
        };
        robots.into_iter().map(sample_robot).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_status(connected_seconds: u64, save_age_seconds: Option<u64>) -> UploadStatus {
        let save_age = save_age_seconds.map(Duration::from_secs);
        UploadStatus { connected_duration: Duration::from_secs(connected_seconds), save_age, ..Default::default() }
    }

    #[test]
    fn robot_is_stalled_only_if_no_node_has_saved_within_its_timeout() {
        let rare_heartbeats = UploadStatus { heartbeat_interval: Duration::from_secs(600), ..create_status(1, None) };
        for (mut status, other, expected) in [
            (create_status(100, None), create_status(5, None), false),
            (create_status(130, None), create_status(5, None), true),
            (create_status(900, Some(130)), create_status(5, None), true),
            (create_status(900, Some(130)), create_status(900, Some(2)), false),
            (create_status(900, Some(700)), rare_heartbeats, false),
            (create_status(900, Some(730)), rare_heartbeats, true),
        ] {
            status.merge(other);
            assert_eq!(status.is_stalled(), expected, "save_age={:?}", status.save_age);
        }
    }
}
