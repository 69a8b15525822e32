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
    /// Whether the robot is known to have something to save: it reports its heartbeat interval, or has declared unsaved
    /// entries since the last save. An agent of 0.3.1 or earlier can be idle for an hour without a report.
    is_save_expected: bool,
    /// The time for which the robot has had credit on one node without sending a backlog segment.
    unused_credit_duration: Duration,
    /// The time since a backlog segment last arrived, if one has during `connected_duration`.
    backlog_age: Option<Duration>,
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
            is_save_expected: self.is_save_expected || other.is_save_expected,
            unused_credit_duration: self.unused_credit_duration.max(other.unused_credit_duration),
            backlog_age: self.backlog_age.into_iter().chain(other.backlog_age).min(),
            reported_latency: self.reported_latency.into_iter().chain(other.reported_latency).min(),
        };
    }

    /// Whether not even a heartbeat has been saved for [`STALL_TIMEOUT`], or no backlog has arrived for that long although
    /// the robot had credit. The second happens on a path that carries only small packets.
    pub fn is_stalled(&self) -> bool {
        let save_age = self.save_age.unwrap_or(self.connected_duration);
        let is_backlog_stalled = self.backlog.bytes > 0
            && self.unused_credit_duration > STALL_TIMEOUT
            && self.backlog_age.is_none_or(|age| age > STALL_TIMEOUT);
        is_backlog_stalled || self.is_save_expected && save_age > STALL_TIMEOUT + self.heartbeat_interval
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
    unsaved_declared_at: Option<Instant>,
    backlog_received_at: Option<Instant>,
    /// The latest sample in which the robot had credit for backlog.
    credited_at: Instant,
    unused_credit_duration: Duration,
}

impl Progress {
    fn new(store_version: u64, now: Instant) -> Self {
        let (saved_at, unsaved_declared_at, backlog_received_at, unused_credit_duration) = Default::default();
        Self {
            store_version,
            connected_at: now,
            sampled_at: now,
            saved_at,
            unsaved_declared_at,
            backlog_received_at,
            credited_at: now,
            unused_credit_duration,
        }
    }

    fn add_sample(&mut self, robot: &ConnectedRobot, store_version: u64, now: Instant) -> UploadStatus {
        let elapsed = now - std::mem::replace(&mut self.sampled_at, now);
        if std::mem::replace(&mut self.store_version, store_version) != store_version {
            self.saved_at = Some(now);
        }
        self.unsaved_declared_at = self.unsaved_declared_at.max(robot.unsaved_declared_at);
        if robot.backlog_received_at > self.backlog_received_at || now - self.credited_at > STALL_TIMEOUT {
            self.backlog_received_at = self.backlog_received_at.max(robot.backlog_received_at);
            self.unused_credit_duration = Duration::ZERO;
        } else if robot.has_backlog_credit {
            self.unused_credit_duration += elapsed;
        }
        if robot.has_backlog_credit {
            self.credited_at = now;
        }
        let heartbeat_interval_ms = robot.report.map_or(0, |(report, _)| report.heartbeat_interval_ms);
        UploadStatus {
            backlog: Backlog { bytes: robot.backlog_bytes, events: robot.backlog_entries },
            connected_duration: now - self.connected_at,
            save_age: self.saved_at.map(|saved_at| now - saved_at),
            heartbeat_interval: Duration::from_millis(heartbeat_interval_ms.into()),
            is_save_expected: robot.sends_reports
                || self.unsaved_declared_at > self.saved_at.or(Some(self.connected_at)),
            unused_credit_duration: self.unused_credit_duration,
            backlog_age: self.backlog_received_at.map(|received_at| now - received_at),
            reported_latency: (robot.report)
                .and_then(|(report, time)| Some((now - time, Duration::from_micros(report.latency_us?.into())))),
        }
    }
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
            let progress = table.entry(robot.robot).or_insert_with(|| Progress::new(store_version, now));
            (robot.robot, progress.add_sample(&robot, store_version, now))
        };
        robots.into_iter().map(sample_robot).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_status(connected_seconds: u64, save_age_seconds: Option<u64>) -> UploadStatus {
        let save_age = save_age_seconds.map(Duration::from_secs);
        UploadStatus {
            connected_duration: Duration::from_secs(connected_seconds),
            save_age,
            is_save_expected: true,
            ..Default::default()
        }
    }

    /// Returns the status after 130 s, in which `update` sets the robot and the store's version every 5 s.
    fn sample_robot(update: impl Fn(&mut ConnectedRobot, &mut u64, Instant)) -> UploadStatus {
        let mut robot = ConnectedRobot {
            robot: RobotId(1),
            backlog_entries: 0,
            backlog_bytes: 0,
            report: None,
            sends_reports: false,
            has_backlog_credit: false,
            backlog_received_at: None,
            unsaved_declared_at: None,
        };
        let (start, mut store_version) = (Instant::now(), 0);
        let mut progress = Progress::new(store_version, start);
        let samples = (1..=26).map(|index| {
            let now = start + Duration::from_secs(5 * index);
            update(&mut robot, &mut store_version, now);
            progress.add_sample(&robot, store_version, now)
        });
        Vec::from_iter(samples).pop().unwrap()
    }

    #[test]
    fn robot_with_heartbeats_is_stalled_if_it_sends_no_backlog_despite_its_credit() {
        let sample = |has_credit: bool, sends_backlog: bool| {
            sample_robot(|robot, store_version, now| {
                *store_version += 1;
                (robot.backlog_bytes, robot.has_backlog_credit) = (3000, has_credit);
                robot.backlog_received_at = sends_backlog.then_some(now);
            })
        };
        assert!(!sample(false, false).is_stalled() && !sample(true, true).is_stalled());
        let mut status = sample(true, false);
        assert!(status.is_stalled());
        status.merge(sample(true, true));
        assert!(!status.is_stalled(), "the backlog goes to another replica");
    }

    #[test]
    fn idle_agent_without_reports_is_stalled_only_if_it_declares_unsaved_entries() {
        assert!(!sample_robot(|_, _, _| {}).is_stalled());
        assert!(sample_robot(|robot, _, now| robot.unsaved_declared_at = Some(now)).is_stalled());
        assert!(sample_robot(|robot, _, _| robot.sends_reports = true).is_stalled());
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
